//! The Sablewire protocol without I/O: types, wire formats, the onion, the channel state machine and the ledger's messages.

pub mod channel;
pub mod crypto;
pub mod extension;
pub mod graph;
mod hex_text;
pub mod invoice;
pub mod ledger;
pub mod lock;
pub mod onion;
pub mod prepayment;
pub mod proof;
pub mod redaction;
pub mod splice;
mod types;
pub mod wire;

pub use types::*;
