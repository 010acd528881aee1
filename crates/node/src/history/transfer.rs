//! The history as a sequence of parts, which a backup stores, verifies and restores one at a time.

use std::{io, path::Path};

use sablewire_api::ForwardEvent;
use sablewire_store::files;

use super::{
    compacted::{CompactedFile, CompactedHeader, get_compacted_path},
    content::read_content,
    corrections::find_corrections,
    header::Header,
    index::SegmentIndex,
    layout::{DeletedPrefix, Layout},
    power_loss::record_synced_position,
    retention::remove_obsolete_segment,
    segment::{Gap, HistoryPosition, Segment, get_segment_path, list_segments, read_segment},
};
use crate::frame::{encode_frame, read_frame};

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

/// The history up to one moment. It holds the last segment, whose header has the totals of all earlier forwards, so
/// retention can compact that file while the others are read.
pub struct HistorySnapshot<'a> {
    directory: &'a Path,
    /// The first index of the last segment, or the end of the history if that segment is missing.
    prefix_end: u64,
    last_segment: Option<Vec<u8>>,
}

/// Returns the segment `content` with the corrections that need the uncounted files of `directory`, which a backup lacks.
fn add_corrections(directory: &Path, first_index: u64, mut content: &[u8]) -> Option<Vec<u8>> {
    let header: Header = read_frame(&mut content).ok()?;
    let mut index = SegmentIndex::open(directory, first_index).ok().filter(|_| header.omits_events(first_index))?;
    index.first_indices.retain(|index| *index <= first_index);
    index.read_header(index.first_indices.binary_search(&first_index).ok()?).ok()?;
    Some([&encode_frame(&Header { corrections: find_corrections(&index).ok()?, ..header }), content].concat())
}

impl<'a> HistorySnapshot<'a> {
    /// The history's next index was `end_index` at `end_position`.
    pub fn open(directory: &'a Path, end_position: Option<HistoryPosition>, end_index: u64) -> io::Result<Self> {
        if let Some(HistoryPosition { segment_first_index, segment_length }) = end_position
            && let path = get_segment_path(directory, segment_first_index)
            && let Some(mut content) = ignore_missing_file(read_content(&path))?
        {
            content.truncate(segment_length as usize);
            let content = add_corrections(directory, segment_first_index, &content).unwrap_or(content);
            return Ok(Self { directory, prefix_end: segment_first_index, last_segment: Some(content) });
        }
        Ok(Self { directory, prefix_end: end_index, last_segment: None })
    }

    /// Passes the segments, the compacted files and the deleted prefix to `handle_part`, in this order.
    pub fn read_parts(self, mut handle_part: impl FnMut(HistoryPart) -> io::Result<()>) -> io::Result<()> {
        let Self { directory, prefix_end, last_segment } = self;
        let is_in_prefix = |first_index: &u64| *first_index < prefix_end;
        for first_index in Layout::read_directory(directory)?.segment_indices.into_iter().filter(is_in_prefix) {
            if let Some(content) = ignore_missing_file(read_content(&get_segment_path(directory, first_index)))? {
                handle_part(HistoryPart::Segment { first_index, content })?;
            }
        }
        if let Some(content) = last_segment {
            handle_part(HistoryPart::Segment { first_index: prefix_end, content })?;
        }
        for first_index in Layout::read_directory(directory)?.compacted_indices.into_iter().filter(is_in_prefix) {
            if let Some(content) = ignore_missing_file(read_content(&get_compacted_path(directory, first_index)))? {
                let content = CompactedFile::truncate_content(first_index, content, prefix_end);
                handle_part(HistoryPart::Compacted { first_index, content })?;
            }
        }
        let deleted = Layout::read_directory(directory)?.deleted;
        handle_part(HistoryPart::Deleted(DeletedPrefix { end_index: deleted.end_index.min(prefix_end), ..deleted }))
    }
}

/// Writes an empty segment after the compacted file with `file_header` and `settled_events`, which covers the last segment
/// `first_index`. Only a segment has the lifetime totals.
fn write_totals_segment(
    directory: &Path,
    first_index: u64,
    file_header: &CompactedHeader,
    settled_events: &[ForwardEvent],
) -> io::Result<()> {
    let segment = read_segment(directory, first_index)?;
    let later_events =
        &settled_events[settled_events.partition_point(|event| event.index < segment.get_next_index())..];
    let Some(mut header) = segment.header.clone().filter(|_| segment.get_next_index() <= file_header.indices.end)
    else {
        return Ok(());
    };
    header.add_events(&segment.events);
    header.add_events(later_events);
    (header.max_resolved_at, header.running_time_ms) = (file_header.max_resolved_at, file_header.running_times_ms[1]);
    files::replace_private_file(&get_segment_path(directory, file_header.indices.end), &encode_frame(&header))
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
                files::create_private_file(&get_compacted_path(directory, first_index), content)?;
                // Retention may have compacted a segment after the backup had read it.
                let CompactedFile { header: Some(header), events, .. } = CompactedFile::decode(first_index, content)
                else {
                    return Ok(());
                };
                if let Some(index) = list_segments(directory)?.pop().filter(|index| header.indices.contains(index)) {
                    write_totals_segment(directory, index, &header, &events)?;
                }
                let mut indices = list_segments(directory)?.into_iter().filter(|index| header.indices.contains(index));
                indices.try_for_each(|index| remove_obsolete_segment(directory, index, header.indices.clone()))
            }
            Self::Deleted(prefix) => prefix.write_file(directory),
        }
    }
}

/// Finds the defects of a history from its parts.
#[derive(Default)]
pub struct HistoryVerifier {
    deleted: Option<DeletedPrefix>,
    /// Each segment's first index, and its gaps if no file followed it.
    segments: Vec<(u64, Vec<Gap>)>,
    /// The same for each compacted file.
    files: Vec<(u64, Vec<Gap>)>,
    header_warnings: Vec<String>,
}

impl HistoryVerifier {
    /// The parts must be in the order of [`HistorySnapshot::read_parts`].
    pub fn add_part(&mut self, part: &HistoryPart) {
        match *part {
            HistoryPart::Segment { first_index, ref content } => {
                let segment = Segment::decode(first_index, content);
                self.deleted.get_or_insert(DeletedPrefix::infer_from_segment(first_index, segment.header.as_ref()));
                self.header_warnings.extend(segment.describe_header_damage());
                self.segments.push((first_index, segment.list_gaps(u64::MAX)));
            }
            HistoryPart::Compacted { first_index, ref content } => {
                let file = CompactedFile::decode(first_index, content);
                if let Some(header) = &file.header {
                    self.segments.retain(|(index, _)| *index >= header.indices.end);
                }
                self.files.push((first_index, file.list_gaps(u64::MAX)));
            }
            HistoryPart::Deleted(prefix) => {
                self.segments.retain(|(index, _)| *index >= prefix.end_index);
                self.files.retain(|(index, _)| *index >= prefix.end_index);
                self.deleted = Some(prefix);
            }
        }
    }

    /// The history should reach `end_index`.
    pub fn describe_defects(mut self, end_index: u64) -> Vec<String> {
        self.files.append(&mut self.segments);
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
