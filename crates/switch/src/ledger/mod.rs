//! The node's session with the ledger.

mod absences;
mod checkpoint;
mod disk_token;
mod events;
mod grants;
mod graph;
mod lost_blocks;
mod ownership;
mod received_settles;
mod session;
mod submissions;

pub(crate) use checkpoint::{LedgerCheckpoint, SignedCheckpoint};
pub(crate) use disk_token::DiskTokenExchange;
pub use grants::{ConnectError, ExitReason};
pub(crate) use ownership::{NodeOwnership, OwnershipRecord};
pub(crate) use received_settles::{ReceivedSettles, ReceivedSettlesRecord};
pub(crate) use session::{LedgerSession, MAX_HEARTBEAT_AGE_TICKS};
pub(crate) use submissions::{Purpose, Submissions};
