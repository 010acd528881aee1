//! The file that exists in a log's directory while a shared log may hold its tail.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::files;

pub const MARKER_FILE_NAME: &str = "uses-shared-log";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Marker {
    pub server_id: u64,
    pub tail_id: u64,
    /// Tells the directory that wrote the marker from its copies.
    pub directory_id: DirectoryId,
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
            result => borsh::from_slice(&result?).map(Some),
        }
    }

    /// Durably replaces any previous marker.
    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        files::replace_private_file(path, &borsh::to_vec(self)?)
    }
}
