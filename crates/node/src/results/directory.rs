//! The result files in the data directory.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufWriter, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use sablewire_archive::{Directory, ReadAt};
use sablewire_proto::Timestamp;
use sablewire_store::files;
use sablewire_switch::Switch;

use super::handles;

const WRITE_BUFFER_BYTES: usize = 64 << 10;
/// A merge syncs after this many bytes, so that a WAL write never queues behind all of its output.
const SYNC_INTERVAL_BYTES: usize = 8 << 20;
/// A merge gives up before it takes the last space from the WAL and the history, whose failed writes stop the node.
const MIN_FREE_BYTES: u64 = 64 << 20;

pub fn get_result_directory(data_directory: &Path) -> PathBuf {
    data_directory.join("results")
}

/// The first write creates the directory.
#[derive(Clone)]
pub struct ResultDirectory(PathBuf);

/// The content of `file` from `start_offset` on.
pub(super) struct FileSection {
    pub file: Arc<File>,
    pub start_offset: u64,
}

struct SyncingWriter {
    file: File,
    unsynced_bytes: usize,
}

impl ResultDirectory {
    pub fn new(data_directory: &Path) -> Self {
        Self(get_result_directory(data_directory))
    }

    pub fn from_path(path: PathBuf) -> Self {
        Self(path)
    }

    pub(super) fn delete_file(&self, name: impl AsRef<Path>) -> io::Result<()> {
        handles::delete_file(&self.0.join(name))
    }

    /// Logs the files that the newly recovered `switch` cannot read, and removes those that it does not use. Normally a
    /// crash has left these, and the WAL has their content. After a data loss they may be the only copy, and are moved.
    pub fn reconcile_files(&self, switch: &Switch, is_wal_current: bool, now: Timestamp) -> io::Result<()> {
        let damage: Vec<_> = switch.list_result_segments().filter_map(|segment| segment.get_damage()).collect();
        damage.iter().for_each(|damage| tracing::error!(directory = ?self.0, "{damage}"));
        let mut unused_names: BTreeSet<_> = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            entries => entries?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?,
        };
        unused_names.retain(|name| self.0.join(name).is_file());
        unused_names.retain(|name| switch.list_result_segments().all(|segment| name != segment.file_name()));
        if unused_names.is_empty() || (is_wal_current && damage.is_empty()) {
            return unused_names.iter().try_for_each(|name| self.delete_file(name));
        }
        let target_directory = self.0.with_extension(now.to_string());
        tracing::warn!(
            file_count = unused_names.len(),
            ?target_directory,
            "moving result files that the WAL does not list"
        );
        files::create_private_directory(&target_directory)?;
        unused_names.iter().try_for_each(|name| move_file(&self.0.join(name), &target_directory.join(name)))
    }
}

/// The result directory may be a volume of its own.
fn move_file(path: &Path, target_path: &Path) -> io::Result<()> {
    let result = match fs::rename(path, target_path) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => fs::copy(path, target_path)
            .and_then(|_| File::open(target_path)?.sync_all())
            .and_then(|()| files::sync_parent_directory(target_path))
            .and_then(|()| fs::remove_file(path)),
        result => result,
    };
    result.map_err(|error| io::Error::new(error.kind(), format!("cannot move {}: {error}", path.display())))
}

impl Directory for ResultDirectory {
    fn write_file(
        &self,
        name: &str,
        write_content: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        let path = self.0.join(name);
        files::create_private_directory(&self.0)?;
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, SyncingWriter { file, unsynced_bytes: 0 });
        write_content(&mut writer)
            .and_then(|()| writer.into_inner()?.file.sync_all())
            .and_then(|()| files::sync_parent_directory(&path))
            // On a full disk, the WAL needs the space.
            .inspect_err(|_| _ = self.delete_file(name))
            .map_err(files::explain_write_error)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadAt>> {
        handles::open_file(self.0.join(name))
    }
}

impl ReadAt for FileSection {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, self.start_offset + offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                io::Error::new(error.kind(), format!("the file ends before offset {}", offset + buffer.len() as u64))
            }
            _ => error,
        })
    }
}

impl Write for SyncingWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
            self.file.sync_data()?;
            self.unsynced_bytes = 0;
            let statistics = rustix::fs::fstatvfs(&self.file)?;
            if statistics.f_bavail.saturating_mul(statistics.f_frsize) < MIN_FREE_BYTES {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        self.file.write(bytes).inspect(|length| self.unsynced_bytes += length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
