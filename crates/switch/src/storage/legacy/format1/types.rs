//! The stored types of format 1. Their fields and order are frozen.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use sablewire_admission::{Grant, Headroom, Reputation, Resolution, Settlement};
use sablewire_api::{ForwardEvent, HoldAction, PeerLimits};
use sablewire_proto::{
    HtlcId, Msat, NodeId, PaymentHash, Preimage, Scid, Side, Tick, Timestamp,
    channel::Channel,
    graph::ChannelPolicy,
    invoice::InvoiceTerms,
    ledger::{ChannelRecord, CloseReason},
    onion::{FailureCode, FailurePacket, HopSecret},
    proof::{Htlc, Release, Signed},
    wire::{ProofDelta, Update},
};

use crate::{
    forwarding::{HtlcKey, Offer, Usage},
    policy::ReplayKey,
    runtime::NodeTime,
};

pub(super) type Totals = [u64; 16];

#[derive(BorshDeserialize)]
pub(super) struct Snapshot {
    pub links: BTreeMap<Scid, Link>,
    pub invoices: History<InvoiceEntry>,
    pub payments: History<Payment>,
    pub paid_invoices: BTreeSet<(Timestamp, PaymentHash)>,
    pub forwarded_onions: BTreeSet<ReplayKey>,
    pub peer_limits: BTreeMap<NodeId, PeerLimits>,
    pub totals: Totals,
    pub next_forward_index: u64,
    pub has_lost_data: bool,
    pub lost_period_end: Timestamp,
    pub first_intact_payment_index: u64,
    pub unmatched_settles: Vec<UnmatchedSettle>,
    pub reputation: Reputation,
}

#[derive(BorshDeserialize)]
pub(super) enum Entry {
    Version(u16),
    Event(Event),
    Link(LinkInfo),
    Incoming(HtlcKey, Option<IncomingHtlc>),
    Outgoing(HtlcKey, Option<OutgoingHtlc>),
    Invoice(InvoiceEntry),
    Payment(Payment),
    Totals(Totals),
}

#[derive(BorshDeserialize)]
pub(super) enum Event {
    UpdateSent { update: Update, acknowledged_sequence: u64 },
    UpdateReceived(ProofDelta),
    ReleaseSent(Scid, Vec<HtlcId>),
    ReleaseReceived(Signed<Release>),
    ChannelRebuilt { channel: Box<Channel>, lost_period_end: Timestamp },
    OnionForwarded(ReplayKey),
    SlotFreed(Grant, Resolution),
    SettlementObserved(Grant, Settlement),
    ForwardFinished(ForwardEvent),
    PeerLimitsSet(NodeId, PeerLimits),
    UnmatchedSettleAdded(UnmatchedSettle),
    UnmatchedSettlesCleared,
}

#[derive(BorshDeserialize)]
pub(super) struct History<T> {
    pub entries: BTreeMap<u64, T>,
    /// The newest entry is never evicted.
    _next_index: u64,
}

#[derive(BorshDeserialize)]
pub(super) struct Link {
    pub info: LinkInfo,
    pub channel: Box<Channel>,
    pub incoming: BTreeMap<HtlcId, IncomingHtlc>,
    pub outgoing: BTreeMap<HtlcId, OutgoingHtlc>,
}

#[derive(BorshDeserialize)]
pub(super) enum CloseProgress {
    NotStarted,
    Shutdown { is_initiator: bool },
    Agreed { is_initiator: bool },
    ForceRequested { requested_at: NodeTime },
    Forced(CloseReason),
}

#[derive(BorshDeserialize)]
pub(super) struct LinkInfo {
    pub record: ChannelRecord,
    pub side: Side,
    pub policy: ChannelPolicy,
    pub is_policy_published: bool,
    pub previous_policies: Vec<(ChannelPolicy, NodeTime)>,
    pub close: CloseProgress,
    pub expected_payout: Option<Msat>,
    _sequence_at_close: u64,
    _has_late_proof: bool,
    pub rebuilt_at: Option<Tick>,
    pub may_be_stale: bool,
    _has_forgotten_evidence: bool,
    pub peak_usage: Usage,
}

#[derive(BorshDeserialize)]
pub(super) enum Role {
    Refused,
    Forward(HtlcKey),
    Receive { invoice_index: u64 },
    Unmatched { offer: Option<Box<Offer>> },
}

#[derive(BorshDeserialize)]
pub(super) enum IncomingState {
    Pending,
    Fulfilled(Preimage),
    Lapsed(Preimage),
    Owed(Preimage),
    Failed(FailurePacket),
}

#[derive(BorshDeserialize)]
pub(super) struct IncomingHtlc {
    pub htlc: Htlc,
    pub role: Role,
    pub state: IncomingState,
    pub secret: Option<HopSecret>,
    pub received_at: Timestamp,
    pub upfront_fee: Msat,
    pub is_endorsed: bool,
    pub has_forward_event: bool,
    pub deferred_failure: Option<FailureCode>,
}

#[derive(BorshDeserialize)]
pub(super) enum Source {
    Forward(HtlcKey),
    Payment { payment_index: u64 },
    Resolved,
    Unmatched,
}

#[derive(BorshDeserialize)]
pub(super) struct OutgoingHtlc {
    pub htlc: Htlc,
    pub source: Source,
    pub grant: Option<Grant>,
    pub holds_slot: bool,
    pub added_at: NodeTime,
    pub fulfilled_at: Option<NodeTime>,
    pub settle_preimage: Option<Preimage>,
}

#[derive(BorshDeserialize)]
pub(super) struct UnmatchedSettle {
    pub htlc: Htlc,
    pub preimage: Preimage,
    _event: ForwardEvent,
}

#[derive(Clone, Copy, BorshDeserialize)]
pub(super) enum InvoiceStatus {
    Open,
    Accepted,
    Settled,
    Cancelled,
    OutcomeUnknown,
}

#[derive(BorshDeserialize)]
pub(super) struct InvoiceEntry {
    pub index: u64,
    pub invoice: InvoiceTerms,
    pub status: InvoiceStatus,
    pub accepted_at: Option<Timestamp>,
    pub resolved_at: Option<Timestamp>,
    pub preimage: Option<Preimage>,
    pub hold_action: HoldAction,
    pub htlc_key: Option<HtlcKey>,
    pub unconfirmed_status: Option<InvoiceStatus>,
}

#[derive(BorshDeserialize)]
pub(super) enum PaymentStatus {
    Pending,
    Settled,
    Failed,
}

#[derive(BorshDeserialize)]
pub(super) struct Payment {
    pub index: u64,
    pub idempotency_key: String,
    pub payment_hash: PaymentHash,
    pub amount: Msat,
    pub status: PaymentStatus,
    pub attempt_count: u32,
    pub hop_count: u32,
    pub success_fee: Msat,
    pub upfront_fee: Msat,
    pub preimage: Option<Preimage>,
    pub failure_reason: Option<String>,
    pub created_at: Timestamp,
    pub resolved_at: Option<Timestamp>,
    pub invoice_expiry: Timestamp,
    pub active: Option<Box<ActivePayment>>,
}

#[derive(Clone, BorshDeserialize)]
pub(super) struct ActivePayment {
    pub invoice: InvoiceTerms,
    _idempotency_key: Option<String>,
    pub fee_limit_msat: Option<Msat>,
    pub endorsed: Option<bool>,
    pub expiry_tick: Option<Tick>,
    pub route: Option<Vec<NodeId>>,
    pub max_attempt_count: Option<u32>,
    pub headroom: Option<Headroom>,
    pub excluded_channels: Vec<Scid>,
    pub has_refreshed_graph: bool,
    pub last_failure: Option<String>,
    pub attempt: Option<Attempt>,
}

#[derive(Clone, BorshDeserialize)]
pub(super) struct Attempt {
    pub hops: Vec<(Scid, NodeId)>,
    pub secrets: Vec<HopSecret>,
    pub success_fee: Msat,
}
