//! Tells whether a standby's history file is redundant, or has forwards that the primary has lost.

use std::{io, ops::Range, path::Path};

use sablewire_api::{ForwardEvent, ForwardStatus};

use super::{
    compacted::{self, CompactedFile},
    content::read_content,
    index::SegmentIndex,
    layout::DeletedPrefix,
    repair::subtract_ranges,
    segment::{self, Segment},
};

/// Far more than the forwards of one WAL fill.
const MAX_CHECKED_SEGMENT_COUNT: usize = 64;

pub fn parse_first_index(name: &str) -> Option<u64> {
    name.strip_suffix(segment::FILE_SUFFIX).or(name.strip_suffix(compacted::FILE_SUFFIX))?.parse().ok()
}

/// Returns the intact events, and the ranges from which retention has removed only the unsettled ones.
fn read_events(path: &Path, name: &str, first_index: u64) -> io::Result<(Vec<ForwardEvent>, Vec<Range<u64>>)> {
    let content = read_content(path)?;
    if name.ends_with(segment::FILE_SUFFIX) {
        return Ok((Segment::decode(first_index, &content).events, Vec::new()));
    }
    let file = CompactedFile::decode(first_index, &content);
    let ranges = subtract_ranges(
        std::iter::once(first_index..u64::MAX).collect(),
        file.list_gaps(u64::MAX).into_iter().map(|gap| gap.indices),
    );
    Ok((file.events, ranges))
}

/// Returns the forwards of `path`, a version of the file `name`, that retention has not deleted, and that the files
/// `retained_names` of `directory` lack.
pub fn list_unique_forwards(
    directory: &Path,
    retained_names: &[&str],
    path: &Path,
    name: &str,
) -> io::Result<Vec<ForwardEvent>> {
    let Some(first_index) = parse_first_index(name) else { return Ok(Vec::new()) };
    let (mut events, _) = read_events(path, name, first_index)?;
    let deleted_end = DeletedPrefix::read_file(directory).unwrap_or_default().end_index;
    events.retain(|event| event.index >= deleted_end);
    let mut files = Vec::from_iter(retained_names.iter().filter_map(|name| Some((parse_first_index(name)?, *name))));
    let start_index = files.iter().map(|(index, _)| *index).filter(|index| *index <= first_index).max();
    files.retain(|(index, _)| (start_index..=events.last().map(|event| event.index)).contains(&Some(*index)));
    for (index, name) in files {
        let (other_events, compacted_ranges) = read_events(&directory.join(name), name, index)?;
        events.retain(|event| {
            (event.status == ForwardStatus::Settled
                || !compacted_ranges.iter().any(|range| range.contains(&event.index)))
                && other_events.binary_search_by_key(&event.index, |other| other.index).is_err()
        });
    }
    Ok(events)
}

/// Returns whether the first `MAX_CHECKED_SEGMENT_COUNT` segments that should hold `indices` lack one of them.
pub fn has_missing_forwards(directory: &Path, indices: Range<u64>) -> io::Result<bool> {
    let index = SegmentIndex::open(directory, indices.end)?;
    let start = index.first_indices.partition_point(|first_index| *first_index <= indices.start);
    for segment_index in (start.saturating_sub(1)..index.first_indices.len()).take(MAX_CHECKED_SEGMENT_COUNT) {
        if !indices.is_empty() && index.read_segment(segment_index)?.1.iter().any(|gap| gap.indices.end > indices.start)
        {
            return Ok(true);
        }
    }
    Ok(start == 0 && !indices.is_empty())
}
