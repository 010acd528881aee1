//! The entries of the current format.

use std::{borrow::Cow, collections::BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::Reputation;
use sablewire_api::ForwardEvent;
use sablewire_proto::{
    Msat, NodeId, Preimage, Scid, Tick, Timestamp, ledger::DiskTokenPair, onion::OnionPacket, proof::SettledHtlc,
};

use crate::{
    accounting::{HistoryManifest, TotalsRecord},
    channel::{LinkEvent, LinkInfo},
    forwarding::{Fingerprint, HtlcKey, IncomingHtlc, OutgoingHtlc},
    ledger::{OwnershipRecord, ReceivedSettlesRecord, SignedCheckpoint},
    policy::{AdmissionEvent, ReplayTag},
    receiving::InvoiceRecord,
    recovery::RecoveryRecord,
    runtime::NodeTime,
    sending::{OwnSettle, PaidInvoice, PaymentRecord},
};

/// The format that this release writes. It reads every earlier one.
pub const STORAGE_VERSION: u16 = 4;

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("stored data has format version {0}, and this release reads versions up to {STORAGE_VERSION}")]
    UnsupportedVersion(u16),
    #[error("stored data belongs to node {stored}, but the seed is that of node {actual}")]
    WrongNode { stored: NodeId, actual: NodeId },
    #[error("stored data belongs to network {stored}, but ledger.network_id is {actual}")]
    WrongNetwork { stored: NodeId, actual: NodeId },
    #[error("the stored channels were not signed on the network of ledger.network_id {0}")]
    ForeignProofs(NodeId),
    #[error("stored data is malformed: {0}")]
    Malformed(#[from] std::io::Error),
}

/// What the node last ran with.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settings {
    pub node_id: NodeId,

    /// The `AdmissionConfig`, as JSON, under which the following events are scored.
    pub admission_config: String,
    /// `None` until the ledger has answered once.
    pub tick_ms: Option<u64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry<'a> {
    /// Starts each record, in every format. Since it is an entry, a concatenation of records is a record too.
    Version(u16),
    Progress(NodeTime, TotalsRecord),
    Settings(Cow<'a, Settings>),
    Link(Cow<'a, LinkInfo>),
    LinkEvent(Scid, LinkEvent),
    Incoming(HtlcKey, Option<Cow<'a, IncomingHtlc>>),
    Outgoing(HtlcKey, Option<Cow<'a, OutgoingHtlc>>),
    Invoice(Cow<'a, InvoiceRecord>),
    Payment(Cow<'a, PaymentRecord>),
    PaidInvoice(PaidInvoice),
    AdmissionEvent(AdmissionEvent),
    Reputation(Cow<'a, Reputation>),
    Forward(ForwardEvent),
    HistoryPosition {
        next_forward_index: u64,
        prebooked_fee: Msat,
    },
    Recovery(Cow<'a, RecoveryRecord>),
    OrphanSettle(Fingerprint, Option<SettledHtlc>),
    Ownership(Cow<'a, OwnershipRecord>),
    /// The last entry of a process to which this channel has shown a rollback of its memory.
    Rollback(Scid),
    ArchivedInvoices(Box<HistoryManifest>),
    ArchivedPayments(Box<HistoryManifest>),
    ReplayTags(Cow<'a, [ReplayTag]>),
    /// The network whose ledger has answered this node.
    Network(NodeId),
    FirstNewIncarnation(u64),
    UnwitnessedChannels(Cow<'a, BTreeSet<Scid>>),
    LedgerCheckpoint(Cow<'a, SignedCheckpoint>),
    ReceivedSettles(ReceivedSettlesRecord),
    /// The wall time of tick 0, as of before any recent downtime of the ledger.
    TickOrigin(Timestamp),
    /// Follows each `Incoming` entry of an HTLC that has a `failed_event`.
    FailedForward(HtlcKey, Box<ForwardEvent>),
    SupersededForward {
        settled_index: u64,
        failed_event: ForwardEvent,
    },
    OwnSettle(HtlcKey, Option<Cow<'a, OwnSettle>>),
    /// Follows each `Payment` that has an attempt, whose encoding is that of format 3.
    AttemptDetails {
        payment_index: u64,
        final_expiry: Option<Tick>,
        preimage: Option<Preimage>,
    },
    MaxLostInvoiceTime(Timestamp),
    /// Follows each `Payment` that has a `reservation_expiry`.
    GrantedReservation {
        payment_index: u64,
        expiry: Tick,
    },
    DiskTokens(DiskTokenPair),
    /// Follows each `Outgoing` entry of an HTLC whose `onion` is retained.
    OutgoingOnion(HtlcKey, OnionPacket),
    /// The records through this sequence were durable when this one was committed.
    DurableSequence(u64),
}
