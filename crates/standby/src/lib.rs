//! Replication to a standby and its takeover, without I/O. The node, the simulator and the model check run this code.
//!
//! The primary's [`Replicator`] decides which records are confirmed, and the standby's [`Follower`] decides when to ask
//! for the node. `sablewire_proto::ledger::StandbyRecord` has the ledger's rules. Time only triggers requests: no safety
//! property depends on a clock. See docs/standby.md.

mod follower;
mod replicator;

pub use follower::{Follower, ReplicaState};
pub use replicator::{ReplicationState, Replicator};

/// The timeouts of a pair, all derived from how long a standby tolerates a silent primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Timeouts {
    pub failure_ms: u64,
}

impl Timeouts {
    pub const DEFAULT: Self = Self { failure_ms: 400 };

    pub fn heartbeat_interval_ms(self) -> u64 {
        self.failure_ms / 5
    }

    /// Shorter than `failure_ms`, so that a cut between the two members alone causes no takeover.
    pub fn acknowledgement_ms(self) -> u64 {
        self.failure_ms * 3 / 4
    }

    /// Bounds a silence that delays no output, and a switchover.
    pub fn session_ms(self) -> u64 {
        self.failure_ms * 10
    }

    /// The pause between a standby's requests to the ledger.
    pub fn query_interval_ms(self) -> u64 {
        self.failure_ms / 2
    }
}
