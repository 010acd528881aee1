//! The parts of a history, in the order of their indices: deleted forwards, compacted files and segments.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::Timestamp;
use sablewire_store::files;

use super::{
    compacted::{self, CompactedHeader, get_compacted_path},
    header::Header,
    segment::{Gap, get_segment_path, list_segments, read_header},
};
use crate::frame::{encode_frame, read_frame};

const DELETED_PREFIX_FILE_NAME: &str = "deleted-prefix";

/// The forwards that retention has deleted. Any later forward that no file covers is a gap.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct DeletedPrefix {
    pub end_index: u64,
    pub max_resolved_at: Timestamp,
}

impl DeletedPrefix {
    pub fn read_file(directory: &Path) -> Option<Self> {
        read_frame(&mut File::open(directory.join(DELETED_PREFIX_FILE_NAME)).ok()?).ok()
    }

    pub fn write_file(&self, directory: &Path) -> io::Result<()> {
        files::replace_private_file(&directory.join(DELETED_PREFIX_FILE_NAME), &encode_frame(self))
    }

    /// For a history that has no record of the prefix. Retention keeps the totals of what it deletes; a loss does not.
    pub fn infer_from_segment(first_index: u64, header: Option<&Header>) -> Self {
        let header = header.filter(|header| header.summary.total.get_count(None) > 0);
        header.map_or_else(Self::default, |header| Self {
            end_index: first_index,
            max_resolved_at: header.max_resolved_at,
        })
    }

    /// `first_index` is that of the oldest file, or the end of a history without files.
    pub fn find_gap(&self, first_index: u64) -> Option<Gap> {
        let (indices, cause) = (self.end_index..first_index, "their files were deleted or emptied".to_owned());
        (!indices.is_empty()).then_some(Gap { indices, cause })
    }
}

pub struct Layout {
    pub deleted: DeletedPrefix,
    /// The first index of each compacted file.
    pub compacted_indices: Vec<u64>,
    /// The first index of each segment.
    pub segment_indices: Vec<u64>,
    /// The files that retention has replaced, and not yet removed.
    pub obsolete_paths: Vec<PathBuf>,
}

impl Layout {
    /// Reads the parts in the order in which retention moves a forward through them, so it may run concurrently.
    pub fn read_directory(directory: &Path) -> io::Result<Self> {
        let mut segment_indices = list_segments(directory)?;
        let mut compacted_indices = list_files(directory, compacted::FILE_SUFFIX)?;
        let last_header = compacted_indices.last().and_then(|index| CompactedHeader::read_file(directory, *index));
        let deleted = DeletedPrefix::read_file(directory).unwrap_or_else(|| match segment_indices.first() {
            Some(&index) if index > 0 && compacted_indices.is_empty() => {
                DeletedPrefix::infer_from_segment(index, read_header(directory, index).ok().as_ref())
            }
            _ => DeletedPrefix::default(),
        });
        let compacted_end = last_header.map_or(0, |header| header.indices.end).max(deleted.end_index);
        let min_segment_index = compacted_end.min(segment_indices.last().copied().unwrap_or(0));
        let obsolete_segments = segment_indices.extract_if(.., |index| *index < min_segment_index);
        let obsolete_files = compacted_indices.extract_if(.., |index| *index < deleted.end_index);
        let obsolete_paths = (obsolete_segments.map(|index| get_segment_path(directory, index)))
            .chain(obsolete_files.map(|index| get_compacted_path(directory, index)))
            .collect();
        Ok(Self { deleted, compacted_indices, segment_indices, obsolete_paths })
    }
}

/// Returns the number in each file name that ends with `suffix`, in ascending order. A missing `directory` has none.
pub fn list_files(directory: &Path, suffix: &str) -> io::Result<Vec<u64>> {
    let mut first_indices = Vec::new();
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(first_indices),
        result => result?,
    };
    for entry in entries {
        let file_name = entry?.file_name();
        first_indices.extend(file_name.to_str().and_then(|name| name.strip_suffix(suffix)?.parse::<u64>().ok()));
    }
    first_indices.sort_unstable();
    Ok(first_indices)
}
