//! Opens result files within the process's limit on descriptors. A full node has more files than a small limit allows.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use rustix::process::{Resource, getrlimit};
use sablewire_archive::ReadAt;
use sablewire_transport::RESERVED_DESCRIPTOR_COUNT;

use super::directory::FileSection;

static OPEN_FILE_COUNT: AtomicU64 = AtomicU64::new(0);
static PATH_USES: Mutex<BTreeMap<PathBuf, PathUse>> = Mutex::new(BTreeMap::new());

/// A file that keeps its descriptor.
struct OpenFile(FileSection);

/// A file that each read opens, with a reserved descriptor.
struct ClosedFile(PathBuf);

#[derive(Default)]
struct PathUse {
    closed_file_count: usize,
    /// The last [`ClosedFile`] deletes the file.
    is_obsolete: bool,
}

fn lock_path_uses() -> MutexGuard<'static, BTreeMap<PathBuf, PathUse>> {
    PATH_USES.lock().expect("no holder of the lock panics")
}

/// The result stays readable after [`delete_file`].
pub fn open_file(path: PathBuf) -> io::Result<Arc<dyn ReadAt>> {
    let (file, limit) = (File::open(&path)?, getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX));
    let max_count = limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT.into()) / crate::limits::RESULT_DESCRIPTOR_DIVISOR;
    // A file that stays open must leave the reserved descriptors to the WAL and the history.
    if OPEN_FILE_COUNT.fetch_add(1, Relaxed) < max_count
        && let Ok(descriptor) = rustix::io::fcntl_dupfd_cloexec(file, RESERVED_DESCRIPTOR_COUNT.into())
    {
        return Ok(Arc::new(OpenFile(FileSection { file: Arc::new(descriptor.into()), start_offset: 0 })));
    }
    OPEN_FILE_COUNT.fetch_sub(1, Relaxed);
    lock_path_uses().entry(path.clone()).or_default().closed_file_count += 1;
    Ok(Arc::new(ClosedFile(path)))
}

/// Succeeds if the file is missing.
pub fn delete_file(path: &Path) -> io::Result<()> {
    if let Some(path_use) = lock_path_uses().get_mut(path) {
        path_use.is_obsolete = true;
        return Ok(());
    }
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(io::Error::new(error.kind(), format!("cannot delete {}: {error}", path.display())))
        }
        _ => Ok(()),
    }
}

impl ReadAt for OpenFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        OPEN_FILE_COUNT.fetch_sub(1, Relaxed);
    }
}

impl ReadAt for ClosedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        FileSection { file: Arc::new(File::open(&self.0)?), start_offset: 0 }.read_exact_at(buffer, offset)
    }
}

impl Drop for ClosedFile {
    fn drop(&mut self) {
        let mut path_uses = lock_path_uses();
        let path_use = path_uses.get_mut(&self.0).expect("open_file has added the path");
        path_use.closed_file_count -= 1;
        if path_use.closed_file_count == 0 && path_uses.remove(&self.0).is_some_and(|path_use| path_use.is_obsolete) {
            drop(path_uses);
            _ = delete_file(&self.0).inspect_err(|error| tracing::warn!("{error}"));
        }
    }
}
