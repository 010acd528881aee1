//! A write-ahead log (WAL) with snapshots.
//!
//! The log alternates between two files. A *generation* occupies one file and consists of sector-aligned frames: a
//! snapshot, a commit marker written once the snapshot is durable, and the records appended since. A new generation
//! overwrites the other file in place, so the steady state needs no allocation, rename or metadata commit, and no
//! write touches a sector that holds confirmed data of the current generation.
//!
//! # Failures
//!
//! Every write is durable before its call returns, and there is no write buffer. A power loss therefore loses at most
//! the one write in progress, which was never confirmed. Killing a process differs from a power loss only in that this
//! write cannot be torn; the simulator covers torn writes by running this code on its own [`Storage`].
//!
//! Recovery drops an invalid last frame as a torn write. An invalid frame that has a valid successor, including the
//! newest snapshot, is [`StoreError::Corrupt`]. Media damage that destroys the end of the log and leaves no later frame
//! header is indistinguishable from a torn write, and only a [`witness`] can reveal it.

mod error;
mod file_lock;
mod file_storage;
pub mod files;
mod frame;
pub mod load_context;
mod owner;
mod recovery;
pub mod shared;
mod storage;
mod wal;
pub mod witness;

pub use error::StoreError;
pub use file_storage::{FileStorage, SyncMode};
pub use owner::run_as_owner;
pub use recovery::Recovered;
pub use shared::SharedWal;
pub use storage::{SECTOR_SIZE, Segment, Storage};
pub use wal::{LogSize, StagedSnapshot, Wal, WalOptions, WalPosition};
