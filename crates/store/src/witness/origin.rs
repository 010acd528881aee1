//! The file in a log's directory that says which files the log was written to, and how it was last closed.

use std::{
    fs, io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
    time::SystemTime,
};

use borsh::{BorshDeserialize, BorshSerialize};

use super::verdict::StaleReason;
use crate::{Segment, StoreError, WalPosition, files};

pub const ORIGIN_FILE_NAME: &str = "wal.origin";

/// A file system reuses inode numbers at once. The device number is omitted because a reboot can change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FileId {
    inode: u64,
    /// `None` if the file system does not record it.
    birth_time_ns: Option<u128>,
}

/// Stored with a CRC-32 after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub log_id: u64,
    /// Names the counter. All copies of the directory share it.
    pub counter_id: u64,
    /// Raised by the opening of a copy or an old version of the directory, and by the first opening after that of another.
    pub epoch: u64,
    pub file_ids: [FileId; 2],
    /// Set from a clean stop until the next opening.
    pub stop_position: Option<WalPosition>,
    /// A shared log may hold the newest records.
    pub has_shared_tail: bool,
    /// Set until the log's owner has acknowledged it.
    pub stale_reason: Option<StaleReason>,
}

pub fn read_file_ids(directory: &Path) -> io::Result<[FileId; 2]> {
    let read_file_id = |segment: Segment| {
        let metadata = directory.join(segment.get_file_name()).metadata()?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        io::Result::Ok(FileId { inode: metadata.ino(), birth_time_ns: birth_time.map(|time| time.as_nanos()) })
    };
    Ok([read_file_id(Segment::Even)?, read_file_id(Segment::Odd)?])
}

impl Origin {
    pub fn new(directory: &Path, log_id: u64, file_ids: [FileId; 2]) -> Self {
        // Not random, so that a copy from before the first origin file finds the counter if it returns to `directory`.
        let counter_id = log_id ^ u64::from(crc32fast::hash(directory.as_os_str().as_bytes()));
        Self { log_id, counter_id, epoch: 0, file_ids, stop_position: None, has_shared_tail: false, stale_reason: None }
    }

    /// A birth time counts only if both sides have one: a kernel, a sandbox or a mount option can hide it.
    pub fn has_files(&self, file_ids: [FileId; 2]) -> bool {
        self.file_ids.iter().zip(file_ids).all(|(stored, actual)| {
            let birth_times = [stored, &actual].map(|id| id.birth_time_ns.unwrap_or(0));
            stored.inode == actual.inode && (birth_times.contains(&0) || birth_times[0] == birth_times[1])
        })
    }

    /// Fails with `InvalidData` if the file is damaged.
    pub fn read_file(directory: &Path) -> io::Result<Self> {
        match fs::read(directory.join(ORIGIN_FILE_NAME))?.split_last_chunk() {
            Some((bytes, checksum)) if crc32fast::hash(bytes).to_le_bytes() == *checksum => borsh::from_slice(bytes),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    pub fn write_file(&self, directory: &Path) -> Result<(), StoreError> {
        let path = directory.join(ORIGIN_FILE_NAME);
        let mut bytes = borsh::to_vec(self).expect("writing to a vector cannot fail");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        files::replace_private_file(&path, &bytes).map_err(|error| StoreError::Write { path, error })
    }
}
