//! Finds segments by time, from their names and headers.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use sablewire_api::{ForwardEvent, ForwardQuery};
use sablewire_proto::Timestamp;

use super::{
    compacted::{CompactedFile, CompactedHeader},
    header::Header,
    layout::{DeletedPrefix, Layout},
    segment::{self, Gap, Segment},
};

/// The segments that existed when it was opened. A search fails with `InvalidData` if it needs a damaged header.
pub struct SegmentIndex {
    pub directory: PathBuf,
    pub deleted: DeletedPrefix,
    /// The first index of each compacted file.
    pub compacted_indices: Vec<u64>,
    pub first_indices: Vec<u64>,
    /// Every event before this index should be in the files.
    pub end_index: u64,
    /// The failed events that a settled one before `end_index` has replaced, by their own index. If they are given, no
    /// query returns them, or any event from `end_index` on.
    pub superseded_events: Option<BTreeMap<u64, ForwardEvent>>,
}

/// The retained segments of one run.
pub struct RunSegments {
    pub segments: Range<usize>,
    /// `None` for the newest run, and if it is unknown.
    pub ended_at: Option<Timestamp>,
}

impl SegmentIndex {
    pub fn open(directory: &Path, end_index: u64) -> io::Result<Self> {
        let Layout { deleted, compacted_indices, segment_indices, .. } = Layout::read_directory(directory)?;
        Ok(Self {
            directory: directory.to_owned(),
            deleted,
            compacted_indices,
            first_indices: segment_indices,
            end_index,
            superseded_events: None,
        })
    }

    pub fn is_listed(&self, index: u64) -> bool {
        self.superseded_events.as_ref().is_none_or(|events| index < self.end_index && !events.contains_key(&index))
    }

    /// Returns `None` if the directory still has the same files.
    pub fn reopen_if_changed(&self) -> io::Result<Option<Self>> {
        let superseded_events = self.superseded_events.clone();
        let index = Self { superseded_events, ..Self::open(&self.directory, self.end_index)? };
        let is_changed = index.first_indices != self.first_indices || index.compacted_indices != self.compacted_indices;
        Ok(is_changed.then_some(index))
    }

    /// Returns whether an event before the first segment may have been resolved at `time` or later.
    pub fn has_events_before_segments(&self, time: Timestamp) -> io::Result<bool> {
        let first_index = self.get_compacted_bound(self.compacted_indices.len());
        if first_index == 0 || self.first_indices.is_empty() {
            return Ok(first_index > 0);
        }
        let Some(header) = ignore_damage(self.read_header(0))? else { return Ok(true) };
        // No header knows the times of lost events. They precede the next event.
        if header.omits_events(first_index) {
            let events = self.read_segment(0)?.0.events;
            return Ok(events.first().is_none_or(|event| time <= event.resolved_at_ms.max(header.max_resolved_at)));
        }
        Ok(time <= header.max_resolved_at)
    }

    /// Returns the first index of a compacted file, or of what follows the last one.
    pub fn get_compacted_bound(&self, file_index: usize) -> u64 {
        *self.compacted_indices.get(file_index).or(self.first_indices.first()).unwrap_or(&self.end_index)
    }

    /// Also returns the gaps up to the next file. Skips a file whose header excludes the times of `query`.
    pub fn read_compacted_file(
        &self,
        file_index: usize,
        query: &ForwardQuery,
    ) -> io::Result<(Vec<ForwardEvent>, Vec<Gap>)> {
        let (first_index, end_index) = (self.compacted_indices[file_index], self.get_compacted_bound(file_index + 1));
        if let Some(header) = CompactedHeader::read_file(&self.directory, first_index)
            && header.lost_ranges.is_empty()
            && header.indices.end == end_index
            && (query.start_ms > Some(header.max_resolved_at)
                || query.end_ms.is_some_and(|end_ms| end_ms <= header.min_resolved_at))
        {
            return Ok(Default::default());
        }
        let mut file = CompactedFile::read_file(&self.directory, first_index)?;
        // Retention may have added listed segments to the file. An intact header outranks the name of the next file.
        let first_segment_index = self.get_compacted_bound(self.compacted_indices.len());
        file.truncate_events(if file.header.is_some() { first_segment_index } else { end_index });
        let gaps = file.list_gaps(end_index);
        Ok((file.events, gaps))
    }

    /// Oldest first.
    pub fn list_runs(&self) -> io::Result<Vec<RunSegments>> {
        let (mut runs, mut end, mut ended_at) = (Vec::new(), self.first_indices.len(), None);
        while end > 0 {
            let run = self.read_header(end - 1)?.run;
            let start = self.first_indices[..end - 1].partition_point(|index| *index < run.first_index);
            if start > 0 && self.first_indices[start - 1..=start] != [run.previous_segment_first_index, run.first_index]
            {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a segment at the start of a run is missing"));
            }
            runs.push(RunSegments { segments: start..end, ended_at });
            // The omitted events may be the last ones of the previous run.
            let is_end_known = start > 0 && !self.read_header(start)?.omits_events(self.first_indices[start]);
            (end, ended_at) = (start, is_end_known.then_some(run.previous_ended_at));
        }
        runs.reverse();
        Ok(runs)
    }

    /// Returns the end of the leading segments of `run` that can hold an event earlier than `time`.
    pub fn find_segments_before(&self, run: &RunSegments, time: Timestamp) -> io::Result<usize> {
        find_partition_point(run.segments.clone(), |index| {
            let first_index = self.first_indices[index];
            // The preceding segment can have later events than a header that omits some.
            Ok(match segment::read_segment_start(&self.directory, first_index)? {
                (header, Some(event)) if header.omits_events(first_index) => event.resolved_at_ms < time,
                (header, _) => header.get_start_time(first_index) < time,
            })
        })
    }

    pub fn read_header(&self, segment_index: usize) -> io::Result<Header> {
        segment::read_header(&self.directory, self.first_indices[segment_index])
    }

    /// Also returns the gaps up to the next segment.
    pub fn read_segment(&self, segment_index: usize) -> io::Result<(Segment, Vec<Gap>)> {
        let (first_index, next_index) = (self.first_indices[segment_index], self.first_indices.get(segment_index + 1));
        let segment = segment::read_segment_before(&self.directory, first_index, *next_index.unwrap_or(&u64::MAX))?;
        let gaps = segment.list_gaps(*next_index.unwrap_or(&self.end_index));
        Ok((segment, gaps))
    }
}

/// Converts the failure of a search on a damaged header into `None`. The caller then reads every segment.
pub fn ignore_damage<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the first index of `range` for which `predicate` is false. `slice::partition_point` cannot return errors.
pub fn find_partition_point(
    mut range: Range<usize>,
    mut predicate: impl FnMut(usize) -> io::Result<bool>,
) -> io::Result<usize> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        range = if predicate(middle)? { middle + 1..range.end } else { range.start..middle };
    }
    Ok(range.start)
}
