//! The file that exists in a log's directory while a shared log may hold its tail.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::files;

pub const MARKER_FILE_NAME: &str = "uses-shared-log";
pub const MARKER_VERSION: u8 = 3;
/// Its tail exists only from the first record on.
pub const LEGACY_MARKER_VERSION: u8 = 2;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Marker {
    pub server_id: u64,
    pub tail_id: u64,
    /// Tells the directory that wrote the marker from its copies.
    pub directory_id: DirectoryId,
    /// Formats 1 and 2 lack it, and cannot read a marker that has it.
    pub version: u8,
}

/// The device and inode numbers.
pub type DirectoryId = (u64, u64);

pub fn get_directory_id(directory: &Path) -> io::Result<DirectoryId> {
    directory.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}

impl Marker {
    pub fn read_file(path: &Path) -> io::Result<Option<Self>> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => match Self::deserialize(&mut &[result?, vec![LEGACY_MARKER_VERSION]].concat()[..])? {
                marker if marker.version <= MARKER_VERSION => Ok(Some(marker)),
                marker => Err(io::Error::other(format!("its version {} exceeds {MARKER_VERSION}", marker.version))),
            },
        }
    }

    /// Durably replaces any previous marker.
    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        files::replace_private_file(path, &borsh::to_vec(self)?)
    }
}
