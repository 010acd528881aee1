//! The clients of the ledger daemon, and the messages between them.
//!
//! - [`LedgerClient`] is a node's reconnecting connection.
//! - [`LeaderSearch`] finds the leader for it, and for a relay.
//! - [`AdminClient`] queries the ledger and starts its clock.

mod client;
pub mod protocol;

pub use client::{AdminClient, AdminError, ClientEvent, ClientKind, LeaderSearch, LedgerClient, Replicas};
pub use protocol::LedgerStatus;
