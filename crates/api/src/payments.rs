//! The options and views of a node's own payments.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::Headroom;
use sablewire_proto::{Msat, NodeId, PaymentHash, Preimage, Scid, Tick, Timestamp};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const MAX_IDEMPOTENCY_KEY_BYTES: usize = 128;
/// The `failure_reason` of a payment whose outcome a stale disk lost. Its status stays pending, and `resolved_at_ms` is set.
pub const OUTCOME_UNKNOWN: &str = "outcome_unknown";
/// The message of the `unavailable` error for a payment that could not leave the sender's queue in time.
pub const SEND_QUEUE_FULL: &str = "node_overloaded: more payments wait than the network can take in time";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PaymentOptions {
    /// What the receiver gets. A keysend and an invoice without an amount need it, and any other invoice must have this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount_msat: Option<Msat>,
    /// A repeated request with the same key returns the first payment. After a data loss, an unknown key for an earlier
    /// invoice gives 409; omit it to pay that invoice. The default is unique to each try of an invoice.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<String>,
    /// The limit on success and upfront fees together. The default is 1% of the amount plus 50,000 msat.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fee_limit_msat: Option<Msat>,
    /// The default is true unless the invoice has a plain lock or announces a hold of more than one second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub endorsed: Option<bool>,
    /// The last hop's expiry. That of a swap's outgoing leg can be earlier.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expiry_tick: Option<Tick>,
    /// The latest expiry of the first hop. It marks the outgoing leg of a swap whose incoming leg another node holds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_expiry_tick: Option<Tick>,
    /// The nodes after the sender. A given route is attempted once, and again only to make a quoted prepayment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub route: Option<Vec<NodeId>>,
    /// The default is 8, plus one for each 32 s of `timeout_seconds`, plus up to 8 that fail with `insufficient_balance`,
    /// and at most 64.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_attempt_count: Option<u32>,
    /// No attempt starts later than this long after the request, and each has a claim deadline if its invoice allows one.
    /// From 1 to 86,400.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_seconds: Option<u32>,
    /// The most parts into which the payment is split if one route is unlikely to carry it. From 1 to 16, the default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_parts: Option<u32>,
    /// Replaces the first hop's congestion signal, to test that forwarders do not trust it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub headroom: Option<Headroom>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    Pending,
    Settled,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PaymentView {
    /// The position in this node's payment history, for paging.
    pub index: u64,
    /// The position in the feed of results. Null while `resolved_at_ms` is, or if release 0.4 finished the payment.
    pub result_index: Option<u64>,
    pub idempotency_key: String,
    pub payment_hash: PaymentHash,
    /// Null for a payment that finished under storage format 1.
    pub receiver: Option<NodeId>,
    pub amount_msat: Msat,
    pub status: PaymentStatus,
    pub attempt_count: u32,
    /// Of the last attempt, or of its longest part.
    pub hop_count: u32,
    /// 0 unless settled.
    pub success_fee_msat: Msat,
    /// Of all attempts, and of their reservations if the lock is plain.
    pub upfront_fee_msat: Msat,
    pub preimage: Option<Preimage>,
    /// A `FailureCode` in snake case, or `no_route`, `fee_limit_exceeded`, `invoice_expired`, `timeout` or
    /// `unreadable_failure`. `outcome_unknown` if a data loss hides the outcome: the status then stays `pending`, and
    /// `resolved_at_ms` is set.
    pub failure_reason: Option<String>,
    /// The limit that no remaining route met, if that ended the payment: `connectivity`, `hop_count`, `local_balance`,
    /// `channel_maximum`, `channel_minimum`, `upfront_fee_rate`, `expiry` or `fee`.
    pub route_limit: Option<Box<str>>,
    /// Those in flight, those that have paid, or the last one that has failed. A payment in parts has several. It is empty
    /// for a payment that an earlier release has finished.
    #[serde(default)]
    pub routes: Vec<PaymentRoute>,
    /// Where the route of a failed payment has failed. Null if the sender itself could not start an attempt.
    pub failed_hop: Option<FailedHop>,
    pub created_at_ms: Timestamp,
    pub resolved_at_ms: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
pub struct PaymentRoute {
    /// What the receiver gets.
    pub amount_msat: Msat,
    /// What the forwarders get if the route is paid.
    pub success_fee_msat: Msat,
    /// The channels from the sender on. A forwarder may have used a parallel one.
    pub scids: Vec<Scid>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
pub struct FailedHop {
    /// The index of `scid` in the route.
    pub hop_index: u32,
    /// The channel that has not carried the HTLC, or the last one if the receiver has refused it.
    pub scid: Scid,
    /// The node that has reported the failure. For an `unreadable_failure`, it or the node before it is at fault.
    pub node_id: NodeId,
}

pub fn validate_idempotency_key(key: &str) -> Result<(), String> {
    match key.len() {
        1..=MAX_IDEMPOTENCY_KEY_BYTES => Ok(()),
        length => Err(format!("idempotency_key length {length} is outside 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes")),
    }
}
