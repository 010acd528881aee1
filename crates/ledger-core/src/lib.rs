//! The ledger's rules, without I/O. The daemon and the simulator drive the same code.
//!
//! [`LedgerState`] is a deterministic function of the genesis and the blocks. [`LedgerService`] adds the volatile
//! parts: connections, subscriptions, leases and the mempool.

mod checkpoints;
mod claim_queue;
mod close;
mod disk_tokens;
pub mod format_1;
pub mod format_2;
pub mod format_3;
mod free_rules;
mod genesis;
mod grants;
mod mempool;
mod operations;
mod ownership;
mod payout;
mod presence;
mod reconnections;
mod service;
mod signatures;
mod splices;
mod state;
mod storage_fee;
#[cfg(test)]
mod tests;
pub mod watchtowers;

pub use checkpoints::CheckpointHistory;
pub use ownership::{ConnectionId, MAX_CONNECTIONS_PER_IDENTITY};
pub use payout::compute_payouts;
pub use presence::RelayId;
pub use reconnections::MAX_RECONNECTION_WAIT_MS;
pub use service::LedgerService;
pub use signatures::{SignatureResult, SignatureTask};
pub use state::{Block, ClockAction, LedgerState, RuleSet};
