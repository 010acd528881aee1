//! The requests that move a node's funds between its ledger account and its channels.

use sablewire_proto::Msat;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Moves funds between the ledger account and an open channel. The account pays the ledger's base fee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SpliceRequest {
    pub amount_msat: Msat,
    /// A repeated request with the same key moves nothing more.
    pub idempotency_key: Option<String>,
}
