//! The storage of the log on a real file system.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
use std::io::{self, IoSlice};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, OFlags, StatxFlags};
use rustix::io::{Errno, ReadWriteFlags};
use rustix::process::{Resource, getrlimit};

use crate::{SECTOR_SIZE, Segment, Storage, StoreError, file_lock::LockedFile, files, witness::ORIGIN_FILE_NAME};

/// How a write is made durable. Both modes give the same guarantee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncMode {
    /// One `O_DIRECT` write with `RWF_DSYNC`. Behaves as `Buffered` where `statx` reports no direct I/O support, or
    /// an alignment above the page size.
    #[default]
    Direct,
    /// A page-aligned buffered write, then `fdatasync`. Works on every file system. Off by default because it takes
    /// a page per record, nearly tripling a small node's disk usage; select it where direct I/O is slow. See `journal/wal.md`.
    Buffered,
}

/// The log's two files in an exclusively locked directory.
#[derive(Debug)]
pub struct FileStorage {
    directory: PathBuf,
    directory_lock: LockedFile,
    files: [File; 2],
    /// `None` for buffered I/O.
    direct_alignment: Option<usize>,
    needs_sync: [bool; 2],
}

impl FileStorage {
    /// Creates `directory` (mode 0700) and the files (mode 0600) if they are missing.
    pub fn open(directory: &Path, sync_mode: SyncMode) -> Result<Self, StoreError> {
        let wrap_error = |error| StoreError::Open { path: directory.to_owned(), error };
        let directory = std::path::absolute(directory).map_err(wrap_error)?;
        let is_directory_new = !directory.is_dir();
        files::create_private_directory(&directory).map_err(wrap_error)?;
        let directory_lock = match LockedFile::try_new(File::open(&directory).map_err(wrap_error)?) {
            Ok(lock) => lock,
            Err(TryLockError::WouldBlock) => return Err(StoreError::Locked { directory }),
            Err(TryLockError::Error(error)) => return Err(wrap_error(error)),
        };
        // These are durable in this order: the even file, the odd file, the first write, and the origin file.
        let [even_path, odd_path] = Segment::ALL.map(|segment| directory.join(segment.get_file_name()));
        let read_length = |path: &Path| match path.metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(|metadata| Some(metadata.len())).map_err(wrap_error),
        };
        match (read_length(&even_path)?, read_length(&odd_path)?, read_length(&directory.join(ORIGIN_FILE_NAME))?) {
            (None, Some(_), _) | (None, _, Some(_)) | (Some(0), Some(0), Some(_)) => {
                return Err(StoreError::MissingFile { path: even_path });
            }
            (Some(1..), None, _) | (_, None, Some(_)) => return Err(StoreError::MissingFile { path: odd_path }),
            _ => {}
        }
        if !even_path.exists() {
            // Whoever created `directory` may not have synced its entry. A parent cannot be synced if it is
            // unreadable, or on a read-only file system such as SquashFS.
            match if is_directory_new { Ok(()) } else { files::sync_parent_directory(&directory) } {
                Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) => {}
                result => result.map_err(wrap_error)?,
            }
            open_segment(&directory, Segment::Even)?;
            directory_lock.sync_all().map_err(wrap_error)?;
        }
        let files = [open_segment(&directory, Segment::Even)?, open_segment(&directory, Segment::Odd)?];
        directory_lock.sync_all().map_err(wrap_error)?;
        let direct_alignment = match sync_mode {
            SyncMode::Direct => get_direct_alignment(&files[0]),
            SyncMode::Buffered => None,
        };
        if direct_alignment.is_some() {
            for file in &files {
                rustix::fs::fcntl_setfl(file, OFlags::DIRECT).map_err(|errno| wrap_error(errno.into()))?;
            }
        }
        // The previous process may have been killed between a write and its sync.
        let needs_sync = files.each_ref().map(|file| !file.metadata().is_ok_and(|metadata| metadata.len() == 0));
        Ok(Self { directory, directory_lock, files, direct_alignment, needs_sync })
    }

    pub(crate) fn duplicate_file(&self, segment: Segment) -> io::Result<File> {
        self.files[segment as usize].try_clone()
    }

    /// Durably replaces the file of `segment` with one of `length` zeros.
    pub(crate) fn replace_file(&mut self, segment: Segment, length: usize) -> io::Result<()> {
        let new_path = self.directory.join("wal.new");
        let file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&new_path)?;
        match rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, length as u64) {
            Err(Errno::OPNOTSUPP) => file.set_len(length as u64)?,
            result => result?,
        }
        file.sync_all()?;
        fs::rename(new_path, self.directory.join(segment.get_file_name()))?;
        self.directory_lock.sync_all()?;
        if self.direct_alignment.is_some() {
            rustix::fs::fcntl_setfl(&file, OFlags::DIRECT)?;
        }
        self.files[segment as usize] = file;
        Ok(())
    }
}

fn open_segment(directory: &Path, segment: Segment) -> Result<File, StoreError> {
    let path = directory.join(segment.get_file_name());
    let result = OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(&path);
    result.map_err(|error| StoreError::Open { path, error })
}

fn get_direct_alignment(file: &File) -> Option<usize> {
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    let alignment = status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize;
    choose_direct_alignment(alignment).filter(|_| status.stx_mask & StatxFlags::DIOALIGN.bits() != 0)
}

/// Every record is padded to the alignment, and OpenZFS reports its record size of 128 KiB.
fn choose_direct_alignment(reported_alignment: usize) -> Option<usize> {
    (1..=rustix::param::page_size()).contains(&reported_alignment).then_some(reported_alignment.max(SECTOR_SIZE))
}

/// The kernel shortens a write that crosses the file size limit, and then rejects it as unaligned.
fn convert_direct_write_error(errno: Errno, end_offset: usize) -> io::Error {
    let exceeds_limit = getrlimit(Resource::Fsize).current.is_some_and(|limit| end_offset as u64 > limit);
    files::explain_write_error(if errno == Errno::INVAL && exceeds_limit { Errno::FBIG } else { errno }.into())
}

impl Storage for FileStorage {
    fn get_alignment(&self) -> usize {
        // Writeback rewrites whole pages, so buffered frames must not share one.
        self.direct_alignment.unwrap_or_else(rustix::param::page_size)
    }

    fn read_segment(&mut self, segment: Segment) -> io::Result<Vec<u8>> {
        files::drop_cached_pages(&self.files[segment as usize])?;
        fs::read(self.directory.join(segment.get_file_name()))
    }

    fn write_at(&mut self, segment: Segment, mut offset: usize, mut bytes: &[u8]) -> io::Result<()> {
        let file = &self.files[segment as usize];
        if self.direct_alignment.is_none() {
            self.needs_sync[segment as usize] = true;
            return file.write_all_at(bytes, offset as u64).map_err(files::explain_write_error);
        }
        while !bytes.is_empty() {
            // The per-write flag replaces `OFlags::DSYNC`, which rustix defines as `O_SYNC`: that would also commit
            // the file's modification time.
            let written_length = rustix::io::retry_on_intr(|| {
                rustix::io::pwritev2(file, &[IoSlice::new(bytes)], offset as u64, ReadWriteFlags::DSYNC)
            })
            .map_err(|errno| convert_direct_write_error(errno, offset + bytes.len()))?;
            if written_length == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            offset += written_length;
            bytes = &bytes[written_length..];
        }
        Ok(())
    }

    fn sync_segment(&mut self, segment: Segment) -> io::Result<()> {
        if self.needs_sync[segment as usize] {
            self.files[segment as usize].sync_data()?;
            self.needs_sync[segment as usize] = false;
        }
        Ok(())
    }

    fn truncate_segment(&mut self, segment: Segment, length: usize) -> io::Result<()> {
        self.needs_sync[segment as usize] = true;
        self.files[segment as usize].set_len(length as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direct_io_is_not_used_with_an_alignment_above_the_page_size() {
        for (alignment, expected) in [(0, None), (4, Some(512)), (4096, Some(4096)), (128 << 10, None)] {
            assert_eq!(choose_direct_alignment(alignment), expected, "alignment {alignment}");
        }
    }
}
