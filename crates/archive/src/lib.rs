//! An indexed store for records that never change, in sorted immutable files (*segments*). All I/O goes through a
//! [`Directory`], and every write is a [`Job`] that can run on any thread.
//!
//! The archive has no log and no commit of its own. Its owner stores the [`Manifest`] atomically with its other state,
//! and can recover each record from elsewhere until then. The manifest's checksums cover every byte of every segment,
//! so a file that is missing, damaged or from another time is detected, and a file that it does not list is unused.

mod archive;
mod block;
mod directory;
mod filter;
mod job;
mod manifest;
mod merge;
mod rebuild;
mod segment;

pub use archive::{Archive, Reader};
pub use directory::{Directory, MemoryDirectory, ReadAt};
pub use job::{Job, JobOutcome, NewRecord};
pub use manifest::{Manifest, TimeBounds};
pub use merge::{RankVersion, merge_sorted};
pub use rebuild::RebuildInput;
pub use segment::{SECTOR_BYTES, Segment};
