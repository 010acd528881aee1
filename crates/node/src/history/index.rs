//! Finds segments by time, from their names and headers.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use sablewire_proto::Timestamp;

use super::{
    header::Header,
    segment::{self, Gap, Segment},
};

/// The segments that existed when it was opened. A search fails with `InvalidData` if it needs a damaged header.
pub struct SegmentIndex {
    directory: PathBuf,
    pub first_indices: Vec<u64>,
    /// Every event before this index should be in the files.
    pub end_index: u64,
}

/// The retained segments of one run.
pub struct RunSegments {
    pub segments: Range<usize>,
    /// `None` for the newest run.
    pub ended_at: Option<Timestamp>,
}

impl SegmentIndex {
    pub fn open(directory: &Path, end_index: u64) -> io::Result<Self> {
        Ok(Self { directory: directory.to_owned(), first_indices: segment::list_segments(directory)?, end_index })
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
            (end, ended_at) = (start, Some(run.previous_ended_at));
        }
        runs.reverse();
        Ok(runs)
    }

    /// Returns the end of the leading segments of `run` that can hold an event earlier than `time`.
    pub fn find_segments_before(&self, run: &RunSegments, time: Timestamp) -> io::Result<usize> {
        find_partition_point(run.segments.clone(), |index| {
            Ok(self.read_header(index)?.get_start_time(self.first_indices[index]) < time)
        })
    }

    pub fn read_header(&self, segment_index: usize) -> io::Result<Header> {
        segment::read_header(&self.directory, self.first_indices[segment_index])
    }

    /// Also returns the gaps up to the next segment.
    pub fn read_segment(&self, segment_index: usize) -> io::Result<(Segment, Vec<Gap>)> {
        let segment = segment::read_segment(&self.directory, self.first_indices[segment_index])?;
        let gaps = segment.list_gaps(*self.first_indices.get(segment_index + 1).unwrap_or(&self.end_index));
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
