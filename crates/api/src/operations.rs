//! What an operator monitors and controls.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::{BucketUsage, PeerReputation, PolicyKind};
use sablewire_proto::{Msat, NodeId, Scid, Timestamp, graph::ChannelPolicy};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    forwards::ForwardEvent,
    invoices::InvoiceView,
    node::{ChannelView, PeerLimits},
    payments::PaymentView,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct PeerView {
    pub node_id: NodeId,
    pub alias: String,
    pub address: String,
    pub is_connected: bool,
    /// All its channels are confirmed. Otherwise the HTLC counts and amounts may be stale.
    pub is_confirmed: bool,
    /// The channels that are not closed.
    pub scids: Vec<Scid>,
    /// HTLCs that hold a slot.
    pub incoming_htlc_count: u32,
    pub outgoing_htlc_count: u32,
    /// The amounts of those HTLCs.
    pub incoming_pending_msat: Msat,
    pub outgoing_pending_msat: Msat,
    pub limits: PeerLimits,
    pub reputation: PeerReputation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AdmissionView {
    pub policy: PolicyKind,
    pub is_observe_only: bool,
    /// The resolved HTLCs that only observe-only mode admitted.
    pub observed_refusal_count: u64,
    /// The channels that are not closed.
    pub channels: Vec<ChannelBuckets>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ChannelBuckets {
    pub scid: Scid,
    pub buckets: BucketUsage,
}

/// Changes the given fields of one channel's policy, or of every open channel's if `scid` is absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyUpdate {
    pub scid: Option<Scid>,
    pub base_fee_msat: Option<Msat>,
    pub fee_rate_ppm: Option<u32>,
    pub upfront_fee_ppm: Option<u32>,
    pub cltv_expiry_delta: Option<u16>,
    pub max_htlc_count: Option<u16>,
    pub min_htlc_msat: Option<Msat>,
    pub max_htlc_msat: Option<Msat>,
    pub max_in_flight_msat: Option<Msat>,
}

impl PolicyUpdate {
    pub fn apply_to(&self, policy: ChannelPolicy) -> ChannelPolicy {
        ChannelPolicy {
            base_fee_msat: self.base_fee_msat.unwrap_or(policy.base_fee_msat),
            fee_rate_ppm: self.fee_rate_ppm.unwrap_or(policy.fee_rate_ppm),
            upfront_fee_ppm: self.upfront_fee_ppm.unwrap_or(policy.upfront_fee_ppm),
            cltv_expiry_delta: self.cltv_expiry_delta.unwrap_or(policy.cltv_expiry_delta),
            max_htlc_count: self.max_htlc_count.unwrap_or(policy.max_htlc_count),
            min_htlc_msat: self.min_htlc_msat.unwrap_or(policy.min_htlc_msat),
            max_htlc_msat: self.max_htlc_msat.unwrap_or(policy.max_htlc_msat),
            max_in_flight_msat: self.max_in_flight_msat.unwrap_or(policy.max_in_flight_msat),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DrainRequest {
    pub is_draining: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Explanation {
    /// The identifier of the rule.
    pub rule: String,
    /// The rule with its numbers.
    pub reason: String,
    /// What would have admitted the HTLC.
    pub remedy: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ForwardView {
    #[serde(flatten)]
    pub event: ForwardEvent,
    /// Present if `refusal` is.
    pub explanation: Option<Explanation>,
    /// The index under which the forward was listed as failed before its settle arrived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub superseded_index: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
pub enum AlertKind {
    /// Many HTLCs were refused for congestion, or failed downstream while the general bucket was full.
    Congestion = 0,
    /// Many HTLCs, and at least half of those forwarded, failed downstream.
    FailureFlood = 1,
    /// Slow HTLCs hold most of the slots that the channel offers without a price.
    SlotsHeld = 2,
    /// Slow HTLCs hold most of the liquidity that the channel offers without a price.
    LiquidityHeld = 3,
    /// The channel lacks the balance for a forward that it has refused. That is no attack.
    Depleted = 10,
}

/// The forwards to an alert's channel, from the start of the alert to its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[derive(BorshSerialize, BorshDeserialize)]
#[serde(default)]
pub struct AlertCounts {
    /// All that have ended, refusals included.
    pub forward_count: u64,
    pub settled_count: u64,
    /// Refusals for congestion or held balance, including those that observe-only mode did not enforce.
    pub refused_count: u64,
    /// Downstream failures.
    pub failed_count: u64,
    /// What this node has earned. While the alert is active, it includes the pending forwards.
    pub upfront_fee_msat: Msat,
    pub success_fee_msat: Msat,
    /// The part of `upfront_fee_msat` that refused, failed and pending forwards have paid. It is what a jam has cost its
    /// senders here, unless the jam settles.
    #[serde(default)]
    #[borsh(skip)]
    pub unsettled_fee_msat: Msat,
}

impl AlertCounts {
    pub fn add_counts(&mut self, other: Self) {
        self.forward_count += other.forward_count;
        self.settled_count += other.settled_count;
        self.refused_count += other.refused_count;
        self.failed_count += other.failed_count;
        self.upfront_fee_msat = self.upfront_fee_msat.saturating_add(other.upfront_fee_msat);
        self.success_fee_msat = self.success_fee_msat.saturating_add(other.success_fee_msat);
        self.unsettled_fee_msat = self.unsettled_fee_msat.saturating_add(other.unsettled_fee_msat);
    }
}

/// A possible jam, or the depletion, of the outgoing channel `scid`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AttackAlert {
    pub scid: Scid,
    pub peer: NodeId,
    pub peer_alias: String,
    pub kind: AlertKind,
    pub is_active: bool,
    pub started_at_ms: Timestamp,
    pub updated_at_ms: Timestamp,
    #[serde(flatten)]
    pub counts: AlertCounts,
    /// An estimate: the fees that the channel usually earns in the alert's time, less those of the forwards that settled. Null
    /// in the alert's first 2 s, and under other policies than `headroom`.
    pub denied_fee_msat: Option<Msat>,
    /// The incoming channels, in descending order of what their peer has held, or in a flood of their failures.
    pub sources: Vec<AlertSource>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AlertSource {
    pub scid: Scid,
    pub peer: NodeId,
    pub peer_alias: String,
    #[serde(flatten)]
    pub counts: AlertCounts,
    /// The slots of the alert's channel that this source holds now. 0 once the alert has ended.
    pub pending_htlc_count: u64,
    pub pending_msat: Msat,
}

/// One line of `GET /v1/events`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    /// Resumes the stream after this event.
    pub cursor: u64,
    #[serde(flatten)]
    pub kind: EventKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "type", content = "data", rename_all = "snake_case")]
pub enum EventKind {
    /// The first line of every stream.
    Subscribed {},
    /// Events were lost, to a restart or to a slow reader. Read the lists again.
    Gap {},
    Payment(Box<PaymentView>),
    Invoice(Box<InvoiceView>),
    Channel(Box<ChannelView>),
    Attack(Box<AttackAlert>),
    Warning {
        message: String,
    },
}
