//! The node's session with the ledger.

mod session;
mod submissions;

pub(crate) use session::LedgerSession;
pub(crate) use submissions::{Purpose, Submissions};
