//! The errors of the log.

use std::io;
use std::path::PathBuf;

use crate::Segment;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("a request to the host daemon failed: {0}")]
    Host(std::io::Error),
    #[error(
        "the newest records are with a host daemon that is not the configured one; set host_directory to its directory, or, if it is lost, delete {marker_path} to recover as from a backup"
    )]
    MissingTail { marker_path: PathBuf },
    #[error("cannot open {path}: {error}")]
    Open { path: PathBuf, error: io::Error },
    #[error(
        "{path} is missing or empty, but the log's other files show that it was in use; put the file back, or restore a backup"
    )]
    MissingFile { path: PathBuf },
    #[error("cannot write {path}: {error}")]
    Write { path: PathBuf, error: io::Error },
    #[error("another process runs a copy of {directory} from {other_directory}; only one copy may run at a time")]
    CopyInUse { directory: PathBuf, other_directory: PathBuf },
    #[error("directory {directory} is locked by another process")]
    Locked { directory: PathBuf },
    #[error("cannot {operation} {segment}: {error}")]
    Io { operation: &'static str, segment: Segment, error: io::Error },
    #[error("{segment} is corrupt: the frame at offset {offset} is invalid, but data written after it exists")]
    Corrupt { segment: Segment, offset: usize },
    #[error("{segment} has format version {version}, but this release reads version {supported_version}")]
    UnsupportedVersion { segment: Segment, version: u16, supported_version: u16 },
    #[error("payload_length {payload_length} exceeds the frame limit of {} bytes", u32::MAX)]
    PayloadTooLarge { payload_length: usize },
    #[error("an earlier write failed; the log must be reopened")]
    Poisoned,
}

impl StoreError {
    pub(crate) fn wrap_io(operation: &'static str, segment: Segment) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io { operation, segment, error }
    }
}
