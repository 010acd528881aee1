//! The format of WAL records and snapshots.
//!
//! A record holds the events of one commit and the new value of each entry that changed, or of its changed part. A snapshot is a record that
//! holds every entry. Replay makes no decision, so it depends neither on the configuration nor on the time.

mod entry;
mod legacy;
mod state;

pub use entry::{RecoveryError, STORAGE_VERSION};
pub(crate) use state::State;
