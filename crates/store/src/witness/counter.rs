//! A log's newest confirmed position, in a locked tmpfs file that outlives the process.
//!
//! | bytes | field |
//! | --- | --- |
//! | 0..64 | [`CounterValue`] |
//! | 64..68 | its CRC-32 |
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
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{garbage_collection::collect_garbage, verdict::CounterFault};
use crate::WalPosition;
use crate::file_lock::LockedFile;

/// The environment variable that overrides [`get_counter_directory`].
pub const DIRECTORY_VARIABLE: &str = "SABLEWIRE_WITNESS_DIRECTORY";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const CHECKSUM_OFFSET: usize = 64;
const PATH_OFFSET: usize = CHECKSUM_OFFSET + size_of::<u32>();
/// A garbage collection holds a counter's lock for a few system calls.
const LOCK_ATTEMPT_COUNT: usize = 20;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// A prefix of the kernel's boot id.
type BootId = [u8; 24];

/// Returns the directory of this user's counters.
pub fn get_counter_directory() -> PathBuf {
    let default_directory = || format!("/dev/shm/sablewire-{}", rustix::process::geteuid().as_raw()).into();
    std::env::var_os(DIRECTORY_VARIABLE).unwrap_or_else(default_directory).into()
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct CounterValue {
    /// The epoch and the position of the newest confirmed write, or zero before the first.
    pub confirmed: (u64, WalPosition),
    /// The highest epoch that any version of the directory has taken.
    pub max_epoch: u64,
    /// The boot in which `confirmed` was stored.
    boot_id: BootId,
}

impl CounterValue {
    fn encode_header(&self) -> [u8; PATH_OFFSET] {
        let mut header = [0; PATH_OFFSET];
        let (value, checksum) = header.split_at_mut(CHECKSUM_OFFSET);
        borsh::to_writer(&mut *value, self).expect("the value has CHECKSUM_OFFSET bytes");
        checksum.copy_from_slice(&crc32fast::hash(value).to_le_bytes());
        header
    }

    fn read_header(file: &File) -> Option<Self> {
        let mut header = [0; PATH_OFFSET];
        file.read_exact_at(&mut header, 0).ok()?;
        Self::try_from_slice(&header[..CHECKSUM_OFFSET]).ok().filter(|value| value.encode_header() == header)
    }
}

#[derive(Debug)]
pub struct Counter {
    pub path: PathBuf,
    pub value: CounterValue,
    /// The latest fault since the opening.
    pub fault: Option<CounterFault>,
    log_directory: PathBuf,
    boot_id: Option<BootId>,
    /// Locked. `None` while the counter is unavailable.
    file: Option<LockedFile>,
}

impl Counter {
    /// A missing, damaged or unavailable counter is zero. Fails only if another process holds the counter's lock, with
    /// the log directory of that process.
    pub fn open(counter_directory: &Path, counter_id: u64, log_directory: &Path) -> Result<Self, PathBuf> {
        let path = counter_directory.join(format_file_name(counter_id));
        let is_new = !path.exists();
        let mut result = open_locked_file(&path);
        for _ in 1..LOCK_ATTEMPT_COUNT {
            if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                std::thread::sleep(LOCK_RETRY_INTERVAL);
                result = open_locked_file(&path);
            }
        }
        let boot_id = fs::read(BOOT_ID_PATH).ok().and_then(|text| text.first_chunk().copied());
        let value = result.as_ref().ok().and_then(|file| CounterValue::read_header(file));
        let fault = match (&result, value) {
            (Err(error), _) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(read_log_directory(&path).unwrap_or_default());
            }
            (Err(error), _) => Some(CounterFault::Unavailable(error.to_string())),
            (_, None) if is_new => Some(CounterFault::Missing),
            (_, None) => Some(CounterFault::Damaged),
            (_, Some(value)) if value.confirmed == Default::default() => Some(CounterFault::Missing),
            (_, Some(value)) => (Some(value.boot_id) != boot_id).then_some(CounterFault::OtherBoot),
        };
        let (value, log_directory) = (value.unwrap_or_default(), log_directory.to_owned());
        let mut counter = Self { path, value, fault, log_directory, boot_id, file: result.ok() };
        counter.write_content();
        if counter.file.is_some() {
            let _ = collect_garbage(counter_directory);
        }
        Ok(counter)
    }

    pub fn set_confirmed(&mut self, epoch: u64, position: WalPosition) {
        self.value.confirmed = (epoch, position);
        self.value.boot_id = self.boot_id.unwrap_or_default();
        self.set_max_epoch(epoch);
    }

    /// Like [`Self::set_confirmed`], but the next opening reads the counter as one of another boot.
    pub fn set_lower_bound(&mut self, epoch: u64, position: WalPosition) {
        (self.value.confirmed, self.value.boot_id) = ((epoch, position), BootId::default());
        self.set_max_epoch(epoch);
    }

    pub fn set_max_epoch(&mut self, epoch: u64) {
        self.value.max_epoch = epoch;
        let header = self.value.encode_header();
        self.write_file(|file| file.write_all_at(&header, 0));
    }

    /// Writes the file again if it was deleted, changed or unavailable.
    pub fn repair_file(&mut self) {
        let is_linked = self.file.as_ref().is_some_and(|file| is_file_at(file, &self.path));
        if is_linked && fs::read(&self.path).is_ok_and(|content| content == self.encode_content()) {
            return;
        }
        if !is_linked {
            match open_locked_file(&self.path) {
                Ok(file) => self.file = Some(file),
                Err(error) => return self.fault = Some(CounterFault::Unavailable(error.to_string())),
            }
        }
        self.fault = Some(CounterFault::Rewritten);
        self.write_content();
    }

    fn encode_content(&self) -> Vec<u8> {
        [&self.value.encode_header(), self.log_directory.as_os_str().as_bytes()].concat()
    }

    fn write_content(&mut self) {
        let content = self.encode_content();
        self.write_file(|file| file.write_all_at(&content, 0).and_then(|()| file.set_len(content.len() as u64)));
    }

    fn write_file(&mut self, write: impl FnOnce(&File) -> io::Result<()>) {
        if let Some(file) = &self.file
            && let Err(error) = write(file)
        {
            // An outdated value would match an outdated directory.
            let _ = file.set_len(0);
            self.fault = Some(CounterFault::Unavailable(error.to_string()));
        }
    }
}

fn format_file_name(counter_id: u64) -> String {
    format!("{counter_id:016x}.counter")
}

pub fn parse_file_name(file_name: &OsStr) -> Option<u64> {
    u64::from_str_radix(file_name.to_str()?.strip_suffix(".counter")?, 16).ok()
}

/// Fails with `WouldBlock` if another process holds the lock, or has just deleted the file.
fn open_locked_file(path: &Path) -> io::Result<LockedFile> {
    path.parent().map_or(Ok(()), ensure_private_directory)?;
    match LockedFile::try_new(open_private_file(path)?) {
        Ok(file) if is_file_at(&file, path) => Ok(file),
        Ok(_) | Err(TryLockError::WouldBlock) => {
            Err(io::Error::new(io::ErrorKind::WouldBlock, "another process holds its lock"))
        }
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn is_file_at(file: &File, path: &Path) -> bool {
    let get_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    file.metadata().map(get_id).is_ok_and(|id| path.metadata().map(get_id).ok() == Some(id))
}

/// Anyone can create entries in /dev/shm, so an existing `directory` must be checked.
fn ensure_private_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let (metadata, uid) = (directory.symlink_metadata()?, rustix::process::geteuid().as_raw());
    if metadata.is_dir() && metadata.uid() == uid && metadata.mode() & 0o022 == 0 {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "its parent has owner {} and mode {:04o}, but must be a directory that only its owner, uid {uid}, can write",
        metadata.uid(),
        metadata.mode() & 0o7777
    )))
}

pub fn open_private_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

pub fn read_log_directory(counter_path: &Path) -> io::Result<PathBuf> {
    Ok(OsStr::from_bytes(fs::read(counter_path)?.get(PATH_OFFSET..).unwrap_or_default()).into())
}
