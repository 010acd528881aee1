//! The node daemon: it drives the switch with a WAL, peer connections, a ledger connection and an HTTP API.

pub mod config;
pub mod token;

pub use config::NodeConfig;
pub use token::{Scope, derive_token};
