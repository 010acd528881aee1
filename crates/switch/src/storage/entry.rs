//! The entries of the current format.

use std::{borrow::Cow, collections::BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::Reputation;
use sablewire_api::ForwardEvent;
use sablewire_proto::{
    Msat, NodeId, Preimage, Scid, Tick, Timestamp, ledger::DiskTokenPair, onion::OnionPacket, proof::SettledHtlc,
};

use crate::{
    accounting::{
        BooksRecord, FeedRecord, HistoryManifest, MovementManifest, TimeOrder, TotalsDelta, TotalsRecord,
        UnknownOutcomeIndex,
    },
    channel::{LinkEvent, LinkInfo},
    forwarding::{Fingerprint, HtlcKey, IncomingDelta, IncomingHtlc, OutgoingDelta, OutgoingHtlc},
    ledger::{OwnershipRecord, ReceivedSettlesRecord, SignedCheckpoint},
    liquidity::LiquidityEntry,
    policy::{AdmissionEvent, ReplayTag},
    receiving::{InvoiceExtension, InvoiceParts, InvoiceRecord},
    recovery::{FirstGrant, RecoveryRecord},
    runtime::NodeTime,
    sending::{DeadlineTerms, OwnSettle, PaidInvoice, PartState, PaymentExtension, PaymentRecord},
};

/// The format that this release writes. It reads every earlier one.
pub const STORAGE_VERSION: u16 = 5;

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
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Entry<'a> {
    /// Starts each record, in every format. Since it is an entry, a concatenation of records is a record too.
    Version(u16) = 0,
    Progress(NodeTime, TotalsRecord) = 1,
    Settings(Cow<'a, Settings>) = 2,
    Link(Cow<'a, LinkInfo>) = 3,
    LinkEvent(Scid, LinkEvent) = 4,
    Incoming(HtlcKey, Option<Cow<'a, IncomingHtlc>>) = 5,
    Outgoing(HtlcKey, Option<Cow<'a, OutgoingHtlc>>) = 6,
    Invoice(Cow<'a, InvoiceRecord>) = 7,
    Payment(Cow<'a, PaymentRecord>) = 8,
    PaidInvoice(PaidInvoice) = 9,
    AdmissionEvent(AdmissionEvent) = 10,
    Reputation(Cow<'a, Reputation>) = 11,
    Forward(ForwardEvent) = 12,
    HistoryPosition {
        next_forward_index: u64,
        prebooked_fee: Msat,
    } = 13,
    Recovery(Cow<'a, RecoveryRecord>) = 14,
    OrphanSettle(Fingerprint, Option<SettledHtlc>) = 15,
    Ownership(Cow<'a, OwnershipRecord>) = 16,
    /// The last entry of a process to which this channel has shown a rollback of its memory.
    Rollback(Scid) = 17,
    ArchivedInvoices(Box<HistoryManifest>) = 18,
    ArchivedPayments(Box<HistoryManifest>) = 19,
    ReplayTags(Cow<'a, [ReplayTag]>) = 20,
    /// The network whose ledger has answered this node.
    Network(NodeId) = 21,
    FirstNewIncarnation(u64) = 22,
    UnwitnessedChannels(Cow<'a, BTreeSet<Scid>>) = 23,
    LedgerCheckpoint(Cow<'a, SignedCheckpoint>) = 24,
    ReceivedSettles(ReceivedSettlesRecord) = 25,
    /// The wall time of tick 0, as of before any recent downtime of the ledger.
    TickOrigin(Timestamp) = 26,
    /// Follows each `Incoming` entry of an HTLC that has a `failed_event`.
    FailedForward(HtlcKey, Box<ForwardEvent>) = 27,
    SupersededForward {
        settled_index: u64,
        failed_event: ForwardEvent,
    } = 28,
    OwnSettle(HtlcKey, Option<Cow<'a, OwnSettle>>) = 29,
    /// Follows each `Payment` that has an attempt, whose encoding is that of format 3.
    AttemptDetails {
        payment_index: u64,
        final_expiry: Option<Tick>,
        preimage: Option<Preimage>,
    } = 30,
    MaxLostInvoiceTime(Timestamp) = 31,
    /// Follows each `Payment` that has a `reservation_expiry`.
    GrantedReservation {
        payment_index: u64,
        expiry: Tick,
    } = 32,
    DiskTokens(DiskTokenPair) = 33,
    /// Follows each `Outgoing` entry of an HTLC whose `onion` is retained.
    OutgoingOnion(HtlcKey, OnionPacket) = 34,
    /// The records through this sequence were durable when this one was committed.
    DurableSequence(u64) = 35,
    ProgressDelta(NodeTime, TotalsDelta) = 36,
    IncomingDelta(HtlcKey, IncomingDelta) = 37,
    OutgoingDelta(HtlcKey, OutgoingDelta) = 38,
    /// Follows each active `Payment`.
    DeadlineTerms(u64, DeadlineTerms) = 39,
    /// Follows each active `Payment` that has parts or `max_parts`.
    PaymentParts(u64, Cow<'a, PartState>) = 50,
    /// Follows each `Invoice` that has accepted parts.
    InvoiceParts(u64, Cow<'a, InvoiceParts>) = 51,
    /// Follows the `Invoice` with this index.
    InvoiceExtension(u64, Cow<'a, InvoiceExtension>) = 60,
    /// Follows the `Payment` with this index.
    PaymentExtension(u64, Cow<'a, PaymentExtension>) = 61,
    InvoiceFeed(Cow<'a, FeedRecord>) = 62,
    PaymentFeed(Cow<'a, FeedRecord>) = 63,
    FirstGrant(FirstGrant) = 64,
    Books(Cow<'a, BooksRecord>) = 65,
    /// An encoded `Movement`.
    Movement(Cow<'a, [u8]>) = 66,
    Movements(Box<MovementManifest>) = 67,
    /// Follows each `Recovery` entry whose record has `has_missed_grant`.
    MissedGrant = 79,
    Liquidity(LiquidityEntry) = 80,
    /// Of the invoices and of the payments. It follows their manifests.
    TimeOrders([TimeOrder; 2]) = 68,
    /// The same.
    UnknownOutcomes(Box<[UnknownOutcomeIndex; 2]>) = 69,
}
