//! The history as a sequence of parts, which a backup stores, verifies and restores one at a time.

use std::{fs, io, path::Path};

use sablewire_store::files;

use super::{
    compacted::{CompactedFile, get_compacted_path},
    layout::{DeletedPrefix, Layout},
    power_loss::record_synced_position,
    segment::{Gap, HistoryPosition, Segment, get_segment_path},
};

pub enum HistoryPart {
    Segment { first_index: u64, content: Vec<u8> },
    Compacted { first_index: u64, content: Vec<u8> },
    Deleted(DeletedPrefix),
}

/// Retention may have removed a file since it was listed. A later part then covers its forwards.
fn ignore_missing_file<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Passes the history up to `end_position`, where its next index was `end_index`, to `handle_part`.
pub fn read_parts(
    directory: &Path,
    end_position: Option<HistoryPosition>,
    end_index: u64,
    mut handle_part: impl FnMut(HistoryPart) -> io::Result<()>,
) -> io::Result<()> {
    for first_index in Layout::read_directory(directory)?.segment_indices {
        let Some(end) = end_position.filter(|end| first_index <= end.segment_first_index) else { break };
        let Some(mut content) = ignore_missing_file(fs::read(get_segment_path(directory, first_index)))? else {
            continue;
        };
        if first_index == end.segment_first_index {
            content.truncate(end.segment_length as usize);
        }
        handle_part(HistoryPart::Segment { first_index, content })?;
    }
    for first_index in
        Layout::read_directory(directory)?.compacted_indices.into_iter().filter(|index| *index < end_index)
    {
        let Some(mut file) = ignore_missing_file(CompactedFile::read_file(directory, first_index))? else { continue };
        file.truncate_events(end_index);
        handle_part(HistoryPart::Compacted { first_index, content: file.encode() })?;
    }
    let deleted = Layout::read_directory(directory)?.deleted;
    handle_part(HistoryPart::Deleted(DeletedPrefix { end_index: deleted.end_index.min(end_index), ..deleted }))
}

impl HistoryPart {
    pub fn write_file(&self, directory: &Path) -> io::Result<()> {
        match *self {
            Self::Segment { first_index, ref content } => {
                files::create_private_file(&get_segment_path(directory, first_index), content)?;
                let position =
                    HistoryPosition { segment_first_index: first_index, segment_length: content.len() as u64 };
                record_synced_position(directory, position)
            }
            Self::Compacted { first_index, ref content } => {
                files::create_private_file(&get_compacted_path(directory, first_index), content).map(drop)
            }
            Self::Deleted(prefix) => prefix.write_file(directory),
        }
    }
}

/// Finds the defects of a history from its parts.
#[derive(Default)]
pub struct HistoryVerifier {
    deleted: Option<DeletedPrefix>,
    /// Each file's first index, and its gaps if no file followed it.
    files: Vec<(u64, Vec<Gap>)>,
    header_warnings: Vec<String>,
}

impl HistoryVerifier {
    /// The parts must be in the order of [`read_parts`].
    pub fn add_part(&mut self, part: &HistoryPart) {
        match *part {
            HistoryPart::Segment { first_index, ref content } => {
                let segment = Segment::decode(first_index, content);
                self.deleted.get_or_insert(DeletedPrefix::infer_from_segment(first_index, segment.header.as_ref()));
                self.header_warnings.extend(segment.describe_header_damage());
                self.files.push((first_index, segment.list_gaps(u64::MAX)));
            }
            HistoryPart::Compacted { first_index, ref content } => {
                let file = CompactedFile::decode(first_index, content);
                if let Some(header) = &file.header {
                    self.files.retain(|(index, _)| !header.indices.contains(index));
                }
                self.files.push((first_index, file.list_gaps(u64::MAX)));
            }
            HistoryPart::Deleted(prefix) => {
                self.files.retain(|(index, _)| *index >= prefix.end_index);
                self.deleted = Some(prefix);
            }
        }
    }

    /// The history should reach `end_index`.
    pub fn describe_defects(mut self, end_index: u64) -> Vec<String> {
        self.files.sort_by_key(|(first_index, _)| *first_index);
        let bounds = Vec::from_iter(self.files.iter().map(|(first_index, _)| *first_index).chain([end_index]));
        let mut gaps = Vec::from_iter(self.deleted.unwrap_or_default().find_gap(bounds[0]));
        for ((_, file_gaps), &end_index) in self.files.into_iter().zip(&bounds[1..]) {
            let clip_gap = |gap: Gap| Gap { indices: gap.indices.start..gap.indices.end.min(end_index), ..gap };
            gaps.extend(file_gaps.into_iter().map(clip_gap).filter(|gap| !gap.indices.is_empty()));
        }
        self.header_warnings.into_iter().chain(gaps.iter().map(ToString::to_string)).collect()
    }
}
