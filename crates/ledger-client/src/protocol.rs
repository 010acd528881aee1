//! The messages around [`sablewire_proto::ledger::LedgerRequest`]: session set-up and queries.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
pub use sablewire_proto::ledger::CheckpointStatement;
use sablewire_proto::{
    NodeId, Tick,
    ledger::{LedgerEvent, LedgerParameters, TransactionCounts},
    proof::Signed,
};
use serde::{Deserialize, Serialize};

/// The longest message from the ledger, which is a query result.
pub const MAX_RESPONSE_BYTES: usize = 1 << 30;
/// The longest pause of a client without a session between two attempts. The clock waits that long after an outage.
pub const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(300);

/// How long a session for claims stays open after its last claim, and how long a follower holds one.
pub const CLAIM_SESSION_DURATION: Duration = Duration::from_secs(5);

/// The newest statement that a client has.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ClientCheckpoint {
    None = 0,
    /// The process has received it. A ledger that lacks the checkpoint answers none of its requests.
    Received(Signed<CheckpointStatement>) = 1,
    /// An earlier process has stored it. A ledger whose operator has since accepted a loss of blocks ignores it.
    Stored(Signed<CheckpointStatement>) = 2,
}

impl ClientCheckpoint {
    pub fn get_statement(&self) -> Option<&Signed<CheckpointStatement>> {
        match self {
            Self::None => None,
            Self::Received(statement) | Self::Stored(statement) => Some(statement),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct EventMessage {
    /// Covers `event`. `None` if the session's previous statement does.
    pub statement: Option<Signed<CheckpointStatement>>,
    pub event: LedgerEvent,
}

/// A client's first message.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum SessionRequest {
    /// Answered once the replica is the leader, by its index as a `u64`. The client then sends its
    /// [`ClientCheckpoint`], after which requests and [`EventMessage`]s follow.
    Node = 0,
    /// Answered by one `Result<T, String>`, after which the connection closes.
    Admin(AdminRequest) = 1,
    /// Like `Node`, from a client that has a session with replica `leader_index`. That replica never answers, so a
    /// client that reaches it at two addresses does not keep moving between them.
    Standby { leader_index: u64 } = 2,
    /// Like `Node`, from a client that no replica has accepted in time. A follower that reaches the leader answers with
    /// its own index, and relays the session.
    Relay = 3,
    /// Like `Node` or `Standby`, from a relay. The connection then carries the streams of a
    /// [`sablewire_transport::Multiplexer`], each of which is a node's connection with the request `Node`.
    Uplink { leader_index: Option<u64> } = 4,
    /// Like `Node`, from a client that sends its checkpoint and its claims without waiting for the answer.
    Claims = 5,
}

impl SessionRequest {
    /// Returns the replica that serves the client already.
    pub fn get_leader_index(&self) -> Option<u64> {
        match *self {
            Self::Standby { leader_index } => Some(leader_index),
            Self::Uplink { leader_index } => leader_index,
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum AdminRequest {
    GetStatus = 0,
    GetAccount(NodeId) = 1,
    StartClock = 2,
    ListAccounts = 3,
    ListChannels = 4,
}

impl AdminRequest {
    pub fn requires_ledger_key(self) -> bool {
        !matches!(self, Self::GetStatus | Self::GetAccount(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LedgerStatus {
    pub tick: Tick,
    pub is_ticking: bool,
    pub parameters: LedgerParameters,
    /// The replica that answered.
    pub leader_index: u64,
    /// Connected nodes.
    pub connection_count: u64,
    /// Includes closed channels.
    pub channel_count: u64,
    pub registration_count: u64,
    pub graph_version: u64,
    pub pending_transaction_count: u64,
    pub transaction_counts: TransactionCounts,
}
