//! The clients of the ledger daemon, and the messages between them.
//!
//! - [`LedgerClient`] is a node's reconnecting connection.
//! - [`AdminClient`] queries the ledger and starts its clock.

mod client;
pub mod protocol;

pub use client::{AdminClient, AdminError, ClientEvent, LedgerClient};
pub use protocol::LedgerStatus;
