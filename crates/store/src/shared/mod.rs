//! A log that the nodes of one machine share, so that the records of many become durable in one write.
//!
//! The records after a node's last snapshot, its *tail*, are durable only in a [`TailLog`] of the host daemon. A
//! [`Checkpoint`] in the tail names the frame of the node's own log that the later records continue. Every opening of a
//! node's log moves the old tail into it, and starts a tail under a new, secret id. A copy of the directory therefore
//! cannot overwrite it. See journal/host-daemon.md.

mod client;
mod directory;
mod entries;
mod marker;
mod tail_log;

pub use client::{Checkpoint, RECORD_TAG, SharedWal, TailContent, TailServer};
pub use directory::SharedDirectory;
pub use entries::EntryReader;
pub(crate) use tail_log::is_tail_log;
pub use tail_log::{Compaction, TailLog, TailLogOptions};
