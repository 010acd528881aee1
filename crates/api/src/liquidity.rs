//! The requests that move a node's funds between its ledger account and its channels.

use sablewire_proto::{Msat, Scid, Timestamp};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::ChannelView;

/// Moves funds between the ledger account and an open channel. The account pays the ledger's base fee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SpliceRequest {
    pub amount_msat: Msat,
    /// A repeated request with the same key moves nothing more.
    pub idempotency_key: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum RebalanceMethod {
    /// A withdrawal and a deposit, for two base fees of the ledger.
    Splice,
    /// A payment to this node, for the forwarders' fees.
    Circular,
}

/// Moves funds from one channel of this node to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RebalanceRequest {
    /// Pays the amount and the fee.
    pub from_scid: Scid,
    pub to_scid: Scid,
    pub amount_msat: Msat,
    /// The most to spend, failed attempts included. The default is the cost of two splices.
    pub fee_limit_msat: Option<Msat>,
    /// The default is the cheaper one.
    pub method: Option<RebalanceMethod>,
    /// A repeated request with the same key completes the first one, and moves nothing more.
    pub idempotency_key: Option<String>,
    /// When `idempotency_key` was first used. A key from before a data loss is refused if it may have made a circular payment.
    /// The default is a day ago.
    pub key_created_at_ms: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RebalanceResult {
    pub method: RebalanceMethod,
    pub amount_msat: Msat,
    pub fee_msat: Msat,
    pub from: ChannelView,
    pub to: ChannelView,
}
