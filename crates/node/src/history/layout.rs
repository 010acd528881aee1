//! The parts of a history, in the order of their indices: deleted forwards, compacted files and segments.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::Timestamp;
use sablewire_store::files;

use super::{
    compacted::{self, CompactedHeader},
    content::describe_file_error,
    header::Header,
    segment::{Gap, list_segments, read_header},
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
        (!indices.is_empty()).then_some(Gap::new(indices, cause))
    }
}

pub struct Layout {
    pub deleted: DeletedPrefix,
    /// The first index of each compacted file.
    pub compacted_indices: Vec<u64>,
    /// The first index of each segment.
    pub segment_indices: Vec<u64>,
    /// The end of the deleted forwards and of the last compacted file with an intact header.
    pub compacted_end: u64,
    /// The first index of each segment that retention has replaced, and not yet removed.
    pub obsolete_segment_indices: Vec<u64>,
    /// The same for compacted files.
    pub obsolete_compacted_indices: Vec<u64>,
}

impl Layout {
    /// Reads the parts in the order in which retention moves a forward through them, so it may run concurrently.
    pub fn read_directory(directory: &Path) -> io::Result<Self> {
        let mut segment_indices = list_segments(directory)?;
        let mut compacted_indices = list_files(directory, compacted::FILE_SUFFIX)?;
        let last_header =
            compacted_indices.iter().rev().find_map(|index| CompactedHeader::read_file(directory, *index));
        // Retention never deletes the newest segment.
        let max_end_index = segment_indices.last().copied().unwrap_or(u64::MAX);
        let deleted = DeletedPrefix::read_file(directory).filter(|prefix| prefix.end_index <= max_end_index);
        let deleted = deleted.unwrap_or_else(|| match segment_indices.first() {
            Some(&index) if index > 0 && compacted_indices.is_empty() => {
                DeletedPrefix::infer_from_segment(index, read_header(directory, index).ok().as_ref())
            }
            _ => DeletedPrefix::default(),
        });
        let compacted_end = last_header.map_or(0, |header| header.indices.end).max(deleted.end_index);
        let obsolete_segment_indices =
            segment_indices.extract_if(.., |index| *index < compacted_end.min(max_end_index)).collect();
        let obsolete_compacted_indices = compacted_indices.extract_if(.., |index| *index < deleted.end_index).collect();
        compacted_indices.retain(|index| segment_indices.first().is_none_or(|first_index| index < first_index));
        Ok(Self {
            deleted,
            compacted_indices,
            segment_indices,
            compacted_end,
            obsolete_segment_indices,
            obsolete_compacted_indices,
        })
    }
}

/// Returns the number in each file name that consists of 20 digits and `suffix`, in ascending order. A missing
/// `directory` has none.
pub fn list_files(directory: &Path, suffix: &str) -> io::Result<Vec<u64>> {
    let mut first_indices = Vec::new();
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(first_indices),
        result => result.map_err(describe_file_error("list", directory))?,
    };
    let is_index = |text: &&str| text.len() == 20 && text.bytes().all(|byte| byte.is_ascii_digit());
    for entry in entries {
        let entry = entry.map_err(describe_file_error("list", directory))?;
        if entry.file_type().is_ok_and(|file_type| file_type.is_file()) || entry.path().is_file() {
            let file_name = entry.file_name();
            let digits = file_name.to_str().and_then(|name| name.strip_suffix(suffix)).filter(is_index);
            first_indices.extend(digits.and_then(|digits| digits.parse::<u64>().ok()));
        }
    }
    first_indices.sort_unstable();
    Ok(first_indices)
}
