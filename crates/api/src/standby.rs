//! The view of a node's primary and standby.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The response header with the API address of the other member.
pub const PARTNER_HEADER: &str = "sablewire-partner";
/// The response header with [`StandbyStatus::incarnation`].
pub const INCARNATION_HEADER: &str = "sablewire-incarnation";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum MemberRole {
    #[default]
    Primary,
    Standby,
    /// The process waits for the ledger to decide which member is the primary.
    Candidate,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum StandbyState {
    /// The node has no standby.
    #[default]
    Absent,
    Disconnected,
    CatchingUp,
    /// The standby has every confirmed record, and takes over if the primary fails.
    InSync,
}

/// What one member knows about the pair.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StandbyStatus {
    /// Of the process that answers.
    pub role: MemberRole,
    pub state: StandbyState,
    /// Rises with each start of a primary and each takeover.
    pub incarnation: u64,
    /// The announced address of the other member.
    pub partner_address: Option<String>,
    pub partner_api_address: Option<String>,
    /// The records whose outputs wait for the standby.
    pub awaited_record_count: u64,
    /// Why the loss of a machine would now stop the node or lose data.
    pub warning: Option<String>,
}
