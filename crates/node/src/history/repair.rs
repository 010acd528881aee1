//! Puts the forwards that the primary has lost back into a standby's history.

use std::{io, ops::Range, path::Path};

use sablewire_api::{ForwardEvent, ForwardStatus};
use sablewire_proto::Timestamp;
use sablewire_store::files;

use super::{
    compacted::{CompactedFile, CompactedHeader, get_compacted_path},
    content::read_content,
    coverage::parse_first_index,
    layout::Layout,
    power_loss::record_synced_position,
    running_time::RunningTime,
    segment::{self, Gap, HistoryPosition, Segment, get_segment_path, list_segments, read_header, read_segment},
    writer::build_header,
};

/// An earlier version of a file.
struct Source {
    /// A compacted file has no `header` here.
    segment: Segment,
    /// The indices of which it has every settled forward.
    complete_ranges: Vec<Range<u64>>,
}

/// Returns the name and the content of a segment with the consecutive `events`, as an input of [`restore_forwards`].
pub fn encode_forwards(events: Vec<ForwardEvent>) -> Option<(String, Vec<u8>)> {
    let segment = build_segment(events.first()?.index, events);
    Some((segment::format_file_name(segment.first_index), segment.encode()))
}

/// Adds to `directory` the `missing_events` of `path`, an earlier version of the file `name`. Its forwards from `end_index` on
/// are unconfirmed. While `is_following`, the primary appends to the last segment. Returns whether a forward must wait for that reason.
pub fn restore_forwards(
    directory: &Path,
    (path, name): (&Path, &str),
    mut missing_events: Vec<ForwardEvent>,
    end_index: u64,
    is_following: bool,
) -> io::Result<bool> {
    let Some(first_index) = parse_first_index(name) else { return Ok(false) };
    let source = Source::decode(first_index..end_index, name, &read_content(path)?);
    let Layout { compacted_indices, segment_indices, deleted, .. } = Layout::read_directory(directory)?;
    let file_indices = [&compacted_indices[..], &segment_indices].concat();
    let count_files = |event: &ForwardEvent| file_indices.partition_point(|index| *index <= event.index);
    missing_events.retain(|event| event.index < end_index);
    for events in missing_events.chunk_by(|event, next| count_files(event) == count_files(next)) {
        let file_count = count_files(&events[0]);
        let (file_index, next_index) =
            (file_indices[..file_count].last().copied(), file_indices.get(file_count).copied());
        if is_following && next_index.is_none() {
            return Ok(true);
        }
        let segment =
            file_index.filter(|_| file_count > compacted_indices.len()).map(|index| read_segment(directory, index));
        let is_whole_segment = source.segment.header.is_some() && events[0].index == first_index;
        match segment.transpose()? {
            Some(segment)
                if !is_whole_segment
                    || segment.first_index == first_index
                    || segment.get_next_index() > first_index =>
            {
                source.repair_segment(directory, segment, events)?
            }
            None if file_count < compacted_indices.len()
                || !name.ends_with(segment::FILE_SUFFIX)
                || is_compacted(directory, file_index, events[0].index) =>
            {
                let indices = file_index.unwrap_or(deleted.end_index)..next_index.unwrap_or(end_index);
                source.repair_compacted_file(directory, indices, events, segment_indices.first())?
            }
            _ => source.repair_segment(directory, build_segment(events[0].index, Vec::new()), events)?,
        }
    }
    Ok(false)
}

/// Like [`restore_forwards`], for a damaged header of the file `name`.
pub fn restore_header(
    directory: &Path,
    (path, name): (&Path, &str),
    end_index: u64,
    is_following: bool,
) -> io::Result<bool> {
    let Some(first_index) = parse_first_index(name).filter(|index| *index < end_index) else { return Ok(false) };
    let is_segment = name.ends_with(segment::FILE_SUFFIX);
    let is_intact = match is_segment {
        true => read_header(directory, first_index).is_ok(),
        false => CompactedHeader::read_file(directory, first_index).is_some(),
    };
    if is_intact || !directory.join(name).exists() {
        return Ok(false);
    }
    let Layout { compacted_indices, segment_indices, .. } = Layout::read_directory(directory)?;
    let next_index = compacted_indices.iter().chain(&segment_indices).find(|index| **index > first_index);
    let content = read_content(path)?;
    let source = Source::decode(first_index..end_index, name, &content);
    if source.segment.header.is_some() && segment_indices.contains(&first_index) {
        if is_following && next_index.is_none() {
            return Ok(true);
        }
        source.repair_segment(directory, read_segment(directory, first_index)?, &[])?;
    } else if !is_segment
        && let Some(header) = CompactedFile::decode(first_index, &content).header
        && next_index == Some(&header.indices.end)
    {
        source.repair_compacted_file(directory, header.indices, &[], segment_indices.first())?;
    }
    Ok(false)
}

/// Returns whether the compacted file that starts at `file_index` may cover the forward `index`.
fn is_compacted(directory: &Path, file_index: Option<u64>, index: u64) -> bool {
    let header = file_index.map(|file_index| CompactedHeader::read_file(directory, file_index));
    header.is_some_and(|header| header.is_none_or(|header| index < header.indices.end))
}

fn build_segment(first_index: u64, events: Vec<ForwardEvent>) -> Segment {
    Segment { first_index, header: None, events, invalid_regions: Vec::new(), foreign_index: None }
}

pub fn subtract_ranges(ranges: Vec<Range<u64>>, removed_ranges: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    removed_ranges.fold(ranges, |ranges, removed| {
        let split_range =
            |range: Range<u64>| [range.start..range.end.min(removed.start), range.start.max(removed.end)..range.end];
        ranges.into_iter().flat_map(split_range).filter(|range| !range.is_empty()).collect()
    })
}

impl Source {
    fn decode(indices: Range<u64>, name: &str, content: &[u8]) -> Self {
        let (gaps, segment) = if name.ends_with(segment::FILE_SUFFIX) {
            let segment = Segment::decode(indices.start, content);
            (segment.list_gaps(u64::MAX), segment)
        } else {
            let file = CompactedFile::decode(indices.start, content);
            (file.list_gaps(u64::MAX), build_segment(indices.start, file.events))
        };
        Self { segment, complete_ranges: subtract_ranges(vec![indices], gaps.into_iter().map(|gap| gap.indices)) }
    }

    /// Returns false if `events` has another forward at one of the source's indices, as after a takeover that lacked it.
    fn merge_events(&self, events: &mut Vec<ForwardEvent>, missing_events: &[ForwardEvent]) -> bool {
        let is_consistent = self.segment.events.iter().all(|event| {
            let other = events.binary_search_by_key(&event.index, |other| other.index).ok().map(|index| &events[index]);
            other.is_none_or(|other| *other == ForwardEvent { resolved_at_ms: other.resolved_at_ms, ..event.clone() })
        });
        events.extend_from_slice(missing_events);
        events.sort_by_key(|event| event.index);
        events.dedup_by_key(|event| event.index);
        is_consistent
    }

    fn repair_segment(
        &self,
        directory: &Path,
        mut segment: Segment,
        missing_events: &[ForwardEvent],
    ) -> io::Result<()> {
        if !self.merge_events(&mut segment.events, missing_events) {
            return Ok(());
        }
        let header = self.segment.header.clone().filter(|_| self.segment.first_index == segment.first_index);
        segment.header = segment.header.or(header);
        if let (None, Some(event)) = (&segment.header, segment.events.first()) {
            // Retention takes the running time for the age of the preceding file, so it must not be too early.
            let mut later_indices = list_segments(directory)?.into_iter().filter(|index| *index > segment.first_index);
            let running_time_ms = (later_indices.find_map(|index| read_header(directory, index).ok()))
                .map_or_else(|| RunningTime::load(directory).initial_ms, |header| header.running_time_ms);
            segment.header = Some(build_header(directory, segment.first_index, event.resolved_at_ms, running_time_ms)?);
        }
        let (segment_first_index, content) = (segment.first_index, segment.encode());
        files::replace_private_file(&get_segment_path(directory, segment_first_index), &content)?;
        if list_segments(directory)?.last() != Some(&segment_first_index) {
            return Ok(());
        }
        record_synced_position(directory, HistoryPosition { segment_first_index, segment_length: content.len() as u64 })
    }

    /// Writes a file that covers `indices`.
    fn repair_compacted_file(
        &self,
        directory: &Path,
        indices: Range<u64>,
        missing_events: &[ForwardEvent],
        first_segment_index: Option<&u64>,
    ) -> io::Result<()> {
        let path = get_compacted_path(directory, indices.start);
        let file = CompactedFile::decode(indices.start, &if path.exists() { read_content(&path)? } else { Vec::new() });
        let lost_ranges = file.list_gaps(indices.end).into_iter().map(|Gap { indices, .. }| indices).collect();
        let CompactedFile { header, mut events, .. } = file;
        if !self.merge_events(&mut events, missing_events) {
            return Ok(());
        }
        events.retain(|event| event.status == ForwardStatus::Settled);
        // The first segment's header has upper bounds for the times of a file without its own.
        let (max_resolved_at, running_times_ms) = match header.filter(|header| header.indices == indices) {
            Some(header) => (header.max_resolved_at, header.running_times_ms),
            None => (first_segment_index.and_then(|index| read_header(directory, *index).ok()))
                .map_or((Timestamp(u64::MAX), [u64::MAX; 2]), |header| {
                    (header.max_resolved_at, [header.running_time_ms; 2])
                }),
        };
        let header = CompactedHeader {
            indices,
            lost_ranges: subtract_ranges(lost_ranges, self.complete_ranges.iter().cloned()),
            min_resolved_at: events.iter().map(|event| event.resolved_at_ms).fold(Timestamp(u64::MAX), Ord::min),
            max_resolved_at,
            running_times_ms,
        };
        files::replace_private_file(&path, &CompactedFile::new(header, events).encode())
    }
}
