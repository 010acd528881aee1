//! Takes files out of the history without deleting them, because they may be the last copy of some forwards.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Seek},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use borsh::BorshDeserialize;
use sablewire_api::ForwardEvent;
use sablewire_store::files;

use super::{
    compacted::{self, CompactedFile, CompactedHeader, get_compacted_path},
    content::describe_file_error,
    layout::list_files,
    segment::{get_segment_path, list_segments, read_segment},
};
use crate::frame::read_frame;

const EXTENSION: &str = "invalid";

/// Durably gives `path` an unused name that no reader lists.
pub fn quarantine_file(path: &Path, reason: &str) -> io::Result<()> {
    let build_path = |number: u64| {
        let mut name = path.as_os_str().to_owned();
        name.push(format!(".{number}.{EXTENSION}"));
        PathBuf::from(name)
    };
    let new_path = (0..u64::MAX).map(build_path).find(|path| !path.exists()).expect("a directory has fewer entries");
    tracing::warn!(?path, ?new_path, "setting aside a history file: {reason}");
    fs::rename(path, new_path).map_err(describe_file_error("rename", path))?;
    files::sync_parent_directory(path)
}

pub fn sum_quarantined_bytes(directory: &Path) -> u64 {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
    paths.filter_map(|path| Some(path.metadata().ok()?.len())).sum()
}

/// Compares the names of files with their content. Queries and retention take a name as the end of the preceding file.
#[derive(Default)]
pub struct NameChecker {
    /// The first index, the inode and the change time of each file at the previous check.
    checked_files: BTreeSet<(u64, u64, [i64; 2])>,
}

impl NameChecker {
    pub fn quarantine_misnamed_files(&mut self, directory: &Path) -> io::Result<()> {
        type GetPath = fn(&Path, u64) -> PathBuf;
        type FindForeignIndex = fn(&Path, u64) -> io::Result<Option<u64>>;
        let kinds: [(_, GetPath, FindForeignIndex); 2] = [
            (list_segments(directory)?, get_segment_path, find_foreign_segment_index),
            (list_files(directory, compacted::FILE_SUFFIX)?, get_compacted_path, find_foreign_compacted_index),
        ];
        let previous_files = std::mem::take(&mut self.checked_files);
        for (first_indices, get_path, find_foreign_index) in kinds {
            for first_index in first_indices {
                let path = get_path(directory, first_index);
                let Ok(metadata) = path.metadata() else { continue };
                let version = (first_index, metadata.ino(), [metadata.ctime(), metadata.ctime_nsec()]);
                if !previous_files.contains(&version)
                    && let Some(index) = find_foreign_index(directory, first_index)?
                {
                    quarantine_file(&path, &format!("it has the content of {}", get_path(directory, index).display()))?;
                } else {
                    self.checked_files.insert(version);
                }
            }
        }
        Ok(())
    }
}

/// Reads only one frame of a segment that has the right name.
fn find_foreign_segment_index(directory: &Path, first_index: u64) -> io::Result<Option<u64>> {
    let first_events = File::open(get_segment_path(directory, first_index)).and_then(|mut file| {
        let [header_length, _checksum] = <[u32; 2]>::deserialize_reader(&mut file)?;
        file.seek_relative(header_length.into())?;
        read_frame::<Vec<ForwardEvent>>(&mut file)
    });
    match first_events.as_deref() {
        Ok([event, ..]) if event.index == first_index => Ok(None),
        _ => Ok(read_segment(directory, first_index)?.foreign_index),
    }
}

fn find_foreign_compacted_index(directory: &Path, first_index: u64) -> io::Result<Option<u64>> {
    match CompactedHeader::read_file(directory, first_index) {
        Some(_) => Ok(None),
        None => Ok(CompactedFile::read_file(directory, first_index)?.foreign_index),
    }
}
