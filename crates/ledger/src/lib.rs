//! The ledger daemon. [`LedgerServer`] runs one replica of the rules in [`sablewire_ledger_core`].

mod config;
mod consensus;
mod key_file;
mod server;

pub use config::{LedgerConfig, ReplicationConfig};
#[doc(hidden)]
pub use consensus::fuzz;
pub use key_file::{load_or_create_keys, read_keys};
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
