//! The batches of replay tags that a busy node keeps outside its snapshots. Each file is written once, and its name has
//! the tick until which it is needed.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use sablewire_proto::Tick;
use sablewire_store::files;

#[derive(Clone)]
pub struct ReplayDirectory(PathBuf);

impl ReplayDirectory {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join("replay"))
    }

    pub fn write_batch(&self, last_expiry: Tick, record: &[u8]) -> io::Result<()> {
        files::create_private_directory(&self.0)?;
        files::replace_private_file(&self.0.join(format!("{last_expiry}.{:08x}", crc32fast::hash(record))), record)
    }

    /// Returns the intact batches. A damaged one lets a peer repeat its onions, which costs this node no funds.
    pub fn read_batches(&self) -> io::Result<impl Iterator<Item = Vec<u8>> + use<>> {
        Ok(self.list_files()?.into_iter().filter_map(|path| {
            let record = File::open(&path).ok().and_then(|file| read_batch(&path, &file));
            if record.is_none() && path.extension().is_some() {
                tracing::warn!(?path, "ignoring a damaged file of replay tags");
            }
            record
        }))
    }

    pub fn delete_expired_batches(&self, tick: Tick) -> io::Result<()> {
        let parse_expiry = |path: &Path| path.file_name()?.to_str()?.split('.').next()?.parse::<Tick>().ok();
        self.list_files()?.iter().filter(|path| parse_expiry(path) < Some(tick)).try_for_each(fs::remove_file)
    }

    fn list_files(&self) -> io::Result<Vec<PathBuf>> {
        match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries?.map(|entry| Ok(entry?.path())).collect(),
        }
    }
}

/// Returns the content of `file` if it has the checksum that its `path` states.
pub fn read_batch(path: &Path, mut file: &File) -> Option<Vec<u8>> {
    let (checksum, mut record) = (u32::from_str_radix(path.extension()?.to_str()?, 16).ok()?, Vec::new());
    file.read_to_end(&mut record).ok()?;
    (crc32fast::hash(&record) == checksum).then_some(record)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_intact_and_unexpired_batches_are_read() {
        let data_directory = tempfile::tempdir().unwrap();
        let directory = ReplayDirectory::new(data_directory.path());
        assert_eq!(directory.read_batches().unwrap().count(), 0);
        directory.write_batch(Tick(9), b"damaged").unwrap();
        fs::write(&directory.list_files().unwrap()[0], b"other").unwrap();
        directory.write_batch(Tick(4), b"expired").unwrap();
        directory.write_batch(Tick(5), b"current").unwrap();
        directory.delete_expired_batches(Tick(5)).unwrap();
        assert_eq!(Vec::from_iter(directory.read_batches().unwrap()), [b"current"]);
    }
}
