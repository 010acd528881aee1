//! Where the entries of the tails are stored, and reading them back.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::files;

pub(super) const GENERATION_FILE_PREFIX: &str = "generation.";

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Location {
    pub generation: u64,
    pub offset: u32,
    pub length: u32,
    pub checksum: u32,
}

pub(super) fn get_generation_path(directory: &Path, generation: u64) -> PathBuf {
    directory.join(format!("{GENERATION_FILE_PREFIX}{generation}"))
}

/// Yields a list of entries on any thread, even after the log has deleted their files.
#[derive(Debug)]
pub struct EntryReader {
    directory: PathBuf,
    files: BTreeMap<u64, File>,
    locations: std::vec::IntoIter<Location>,
}

impl EntryReader {
    pub(super) fn open(directory: &Path, locations: Vec<Location>) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        for location in &locations {
            if let Entry::Vacant(entry) = files.entry(location.generation) {
                let path = get_generation_path(directory, location.generation);
                let file = File::open(&path).map_err(|error| describe_error(&path, error))?;
                files::drop_cached_pages(entry.insert(file))?;
            }
        }
        Ok(Self { directory: directory.to_owned(), files, locations: locations.into_iter() })
    }

    fn read_entry(&self, Location { generation, offset, length, checksum }: Location) -> io::Result<Vec<u8>> {
        let mut entry = vec![0; length as usize];
        self.files[&generation].read_exact_at(&mut entry, offset.into())?;
        if crc32fast::hash(&entry) != checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("the entry at offset {offset} is damaged")));
        }
        Ok(entry)
    }
}

fn describe_error(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
}

impl Iterator for EntryReader {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        let location = self.locations.next()?;
        let describe = |error| describe_error(&get_generation_path(&self.directory, location.generation), error);
        Some(self.read_entry(location).map_err(describe))
    }
}
