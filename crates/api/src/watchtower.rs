//! What a watchtower copies from a node.

use sablewire_proto::NodeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WatchtowerResponses {
    pub node_id: NodeId,
    pub network_id: NodeId,
    /// One signed ledger transaction for each channel, in hexadecimal. It has an effect only while the peer force-closes.
    pub transactions: Vec<String>,
}
