//! The ledger daemon and its clients. The rules that the daemon runs are in [`sablewire_proto::ledger`].
//!
//! - [`LedgerServer`] runs one replica from a [`LedgerConfig`].
//! - [`LedgerClient`] is a node's reconnecting connection.
//! - [`AdminClient`] queries the ledger and starts its clock.

mod client;
mod config;
mod consensus;
mod key_file;
mod protocol;
mod server;

pub use client::{AdminClient, AdminError, ClientEvent, LedgerClient};
pub use config::{LedgerConfig, ReplicationConfig};
pub use key_file::{load_or_create_keys, read_keys};
pub use protocol::LedgerStatus;
pub use server::{LedgerServer, trust_disk};

#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    /// The configuration, the genesis or the key file is invalid, or does not match the data directory.
    #[error("{0}")]
    InvalidInput(String),
    #[error(transparent)]
    Failed(#[from] anyhow::Error),
}

impl LedgerError {
    fn in_file(path: &std::path::Path, reason: impl std::fmt::Display) -> Self {
        Self::InvalidInput(format!("{}: {reason}", path.display()))
    }
}
