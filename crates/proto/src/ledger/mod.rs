//! The settlement service's messages and rules.
//!
//! [`LedgerState`] is a deterministic function of the genesis and the blocks. [`LedgerService`] adds the volatile
//! parts: connections, subscriptions, leases and the mempool.

mod checkpoint;
mod claim_queue;
mod close;
mod disk_token;
pub mod format_1;
pub mod format_2;
pub mod format_3;
mod free_rules;
mod genesis;
mod grants;
mod mempool;
mod messages;
mod operations;
mod ownership;
mod payout;
mod reconnections;
mod service;
mod signatures;
mod standby;
mod state;
mod storage_fee;
#[cfg(test)]
mod tests;

pub use checkpoint::{Checkpoint, CheckpointHistory, CheckpointStatement};
pub use disk_token::{DiskToken, DiskTokenPair};
pub use genesis::{GenesisError, LedgerParameters, SHORT_DISPUTE_WINDOW_TICKS, compute_outage_tolerance_ticks};
pub use grants::{Acquisition, NodeGrant};
pub use messages::*;
pub use ownership::{ConnectionId, DEFAULT_LEASE_MS, MAX_CONNECTIONS_PER_IDENTITY};
pub use payout::compute_payouts;
pub use reconnections::MAX_RECONNECTION_WAIT_MS;
pub use service::LedgerService;
pub use signatures::{SignatureResult, SignatureTask};
pub use standby::{DiskClaim, Member, SessionId, StandbyEvent, StandbyRecord, StandbyRequest, Succession};
pub use state::{AccountRecord, Block, ClockAction, LedgerState, RuleSet, TransactionCounts};
