//! The settlement service's messages and rules.
//!
//! [`LedgerState`] is a deterministic function of the genesis and the blocks. [`LedgerService`] adds the volatile
//! parts: connections, subscriptions and the mempool.

mod close;
mod genesis;
mod mempool;
mod messages;
mod operations;
mod payout;
mod service;
mod state;
#[cfg(test)]
mod tests;

pub use genesis::{GenesisError, LedgerParameters};
pub use messages::*;
pub use payout::compute_payouts;
pub use service::{ConnectionId, LedgerService};
pub use state::{AccountRecord, Block, ClockAction, LedgerState, TransactionCounts};
