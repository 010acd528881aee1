//! What the opening of a log's directory has found.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing indicates that a confirmed record is missing.
    Current,
    /// The log has no snapshot and no record: it is new, or its disk was lost.
    Empty,
    /// Confirmed records are, or may be, missing.
    Stale(StaleReason),
}

/// The origin file stores a variant's index, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, borsh::BorshSerialize, borsh::BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum StaleReason {
    #[error("the WAL lacks records that had been synced")]
    RecordsMissing = 0,
    #[error("the WAL files are copies that were not made after a clean stop")]
    Copied = 1,
    #[error("wal.origin is damaged or belongs to another WAL")]
    InvalidOrigin = 2,
    #[error("the newest records were with a host daemon that no longer has them")]
    SharedTailMissing = 3,
    #[error("the directory was restored from a backup")]
    Restored = 4,
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Current => formatter.write_str("current"),
            Self::Empty => formatter.write_str("empty"),
            Self::Stale(reason) => write!(formatter, "stale: {reason}"),
        }
    }
}

/// Why the counter gives less evidence than it should.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CounterFault {
    #[error(
        "was missing at the start, as after a reboot, a move or systemd's RemoveIPC, \
         so it could not reveal a rollback of the data directory"
    )]
    Missing,
    #[error(
        "was damaged or of an earlier release at the start, so it could not reveal a rollback of the data directory"
    )]
    Damaged,
    #[error("had another boot_id at the start, so it could not prove that the data directory is current")]
    OtherBoot,
    #[error("was deleted, changed or unavailable while the process ran, and has been written again")]
    Rewritten,
    #[error(
        "is unavailable, so it reveals neither a rollback nor a second copy of the data directory: {0}; \
         correct that, or set SABLEWIRE_WITNESS_DIRECTORY"
    )]
    Unavailable(String),
}
