//! A log's newest durable position, in a mapped tmpfs file that outlives the process but not the boot.
//!
//! | bytes | field |
//! | --- | --- |
//! | 0..32 | epoch, generation, frame index and tail length, as native-endian `u64` |
//! | 32..68 | the boot id |
//! | 68.. | the path of the log's directory |

use std::{
    ffi::OsStr,
    fs::{self, DirBuilder, File, TryLockError},
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, SystemTime},
};

use memmap2::MmapRaw;

use super::origin::Origin;
use crate::{StoreError, WalPosition};

/// The environment variable that overrides [`get_counter_directory`].
pub const DIRECTORY_VARIABLE: &str = "SABLEWIRE_WITNESS_DIRECTORY";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const BOOT_ID_OFFSET: usize = size_of::<Fields>();
const PATH_OFFSET: usize = BOOT_ID_OFFSET + 36;
/// Its modification time is that of the last garbage collection.
const COLLECTION_FILE_NAME: &str = "last-collection";
const COLLECTION_INTERVAL: Duration = Duration::from_secs(600);
/// The modification time of a counter that the last garbage collection found without its log.
const ORPHAN_TIME: SystemTime = SystemTime::UNIX_EPOCH;

type Fields = [AtomicU64; 4];

/// Returns the directory of this user's counters.
pub fn get_counter_directory() -> PathBuf {
    let default_directory = || format!("/dev/shm/sablewire-{}", rustix::process::geteuid().as_raw()).into();
    std::env::var_os(DIRECTORY_VARIABLE).unwrap_or_else(default_directory).into()
}

#[derive(Debug)]
pub struct Counter {
    mapping: MmapRaw,
    _lock: File,
}

impl Counter {
    /// Returns `None` if `counter_directory` is unusable. A new counter, or one of another boot, is zero.
    pub fn open(counter_directory: &Path, counter_id: u64, log_directory: &Path) -> Result<Option<Self>, StoreError> {
        let path = counter_directory.join(format_file_name(counter_id));
        let Ok(file) = ensure_private_directory(counter_directory).and_then(|()| open_private_file(&path)) else {
            return Ok(None);
        };
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            let other_directory = read_log_directory(&path).unwrap_or_default();
            return Err(StoreError::CopyInUse { directory: log_directory.to_owned(), other_directory });
        }
        let counter = Self::map_file(file, log_directory).ok();
        let _ = collect_garbage(counter_directory, counter_id);
        Ok(counter)
    }

    fn map_file(file: File, log_directory: &Path) -> io::Result<Self> {
        let (mut header, mut stored_header) = ([0; PATH_OFFSET], [0; PATH_OFFSET]);
        File::open(BOOT_ID_PATH)?.read_exact_at(&mut header[BOOT_ID_OFFSET..], 0)?;
        if file.read_exact_at(&mut stored_header, 0).is_ok()
            && stored_header[BOOT_ID_OFFSET..] == header[BOOT_ID_OFFSET..]
        {
            header = stored_header;
        }
        let content = [&header, log_directory.as_os_str().as_bytes()].concat();
        // The write allocates the page, so that a full tmpfs is an error here and not a SIGBUS later.
        file.write_all_at(&content, 0)?;
        file.set_len(content.len() as u64)?;
        Ok(Self { mapping: MmapRaw::map_raw(&file)?, _lock: file })
    }

    #[allow(unsafe_code)]
    fn get_fields(&self) -> &Fields {
        // SAFETY: the mapping is page-aligned, longer than `Fields` and lives as long as `self`. Only the holder of
        // the file's lock writes or truncates the file, and it accesses the mapping only through these atomics.
        unsafe { &*self.mapping.as_mut_ptr().cast() }
    }

    /// Returns the epoch and the position.
    pub fn load(&self) -> (u64, WalPosition) {
        let [epoch, generation, frame_index, tail_length] =
            self.get_fields().each_ref().map(|field| field.load(Ordering::Acquire));
        (epoch, WalPosition { generation, frame_index, tail_length })
    }

    pub fn store(&self, (epoch, position): (u64, WalPosition)) {
        let values = [epoch, position.generation, position.frame_index, position.tail_length];
        // The least significant field is first, so a kill in between never leaves a value above the new one.
        for (field, value) in self.get_fields().iter().zip(values).rev() {
            field.store(value, Ordering::Release);
        }
    }
}

fn format_file_name(counter_id: u64) -> String {
    format!("{counter_id:016x}.counter")
}

fn parse_file_name(file_name: &OsStr) -> Option<u64> {
    u64::from_str_radix(file_name.to_str()?.strip_suffix(".counter")?, 16).ok()
}

/// Anyone can create entries in /dev/shm, so an existing `directory` must be checked.
fn ensure_private_directory(directory: &Path) -> io::Result<()> {
    let _ = DirBuilder::new().mode(0o700).create(directory);
    let metadata = directory.symlink_metadata()?;
    let is_private = metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o077 == 0;
    if metadata.is_dir() && is_private { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

fn open_private_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn read_log_directory(counter_path: &Path) -> io::Result<PathBuf> {
    Ok(OsStr::from_bytes(fs::read(counter_path)?.get(PATH_OFFSET..).unwrap_or_default()).into())
}

/// Deletes the counters that two consecutive collections find without their log. The interval gives a directory time
/// to be moved or replaced, and keeps the start of many nodes from taking quadratic time.
fn collect_garbage(counter_directory: &Path, own_counter_id: u64) -> io::Result<()> {
    let file = open_private_file(&counter_directory.join(COLLECTION_FILE_NAME))?;
    if file.try_lock().is_err() || file.metadata()?.modified()?.elapsed().is_ok_and(|age| age < COLLECTION_INTERVAL) {
        return Ok(());
    }
    file.set_modified(SystemTime::now())?;
    for entry in fs::read_dir(counter_directory)?.flatten() {
        if let Some(counter_id) = parse_file_name(&entry.file_name()).filter(|id| *id != own_counter_id) {
            let _ = collect_counter(&entry.path(), counter_id);
        }
    }
    Ok(())
}

fn collect_counter(path: &Path, counter_id: u64) -> io::Result<()> {
    let file = File::open(path)?;
    if Origin::read_file(&read_log_directory(path)?).is_ok_and(|origin| origin.counter_id == counter_id) {
        file.set_modified(SystemTime::now())
    } else if file.metadata()?.modified()? == ORPHAN_TIME {
        fs::remove_file(path)
    } else {
        file.set_modified(ORPHAN_TIME)
    }
}
