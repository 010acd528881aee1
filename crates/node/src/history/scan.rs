//! Reads the events that match a query, and skips the segments that cannot hold any.

use std::{io, ops::Range};

use foldhash::HashMap;
use sablewire_api::{ForwardEvent, ForwardQuery};

use super::{
    index::{RunSegments, SegmentIndex, find_partition_point, ignore_damage},
    segment::Gap,
};

pub struct Scan<'a> {
    /// Those of the segments read so far.
    pub gaps: Vec<Gap>,
    index: &'a SegmentIndex,
    query: &'a ForwardQuery,
    /// The segments that remain. No range is empty, and the last is scanned next.
    ranges: Vec<Range<usize>>,
    /// A cache of `count_candidates_before`.
    candidate_counts: HashMap<usize, [u64; 2]>,
}

fn select_by_time(index: &SegmentIndex, query: &ForwardQuery) -> io::Result<Vec<Range<usize>>> {
    let select_in_run = |run: &RunSegments| {
        let mut segments = run.segments.clone();
        if let Some(start_ms) = query.start_ms {
            segments.start = segments.start.max(index.find_segments_before(run, start_ms)?.saturating_sub(1));
        }
        if let Some(end_ms) = query.end_ms {
            segments.end = index.find_segments_before(run, end_ms)?;
        }
        Ok(segments)
    };
    let reaches_start = |run: &&RunSegments| run.ended_at.is_none() || run.ended_at >= query.start_ms;
    index.list_runs()?.iter().filter(reaches_start).map(select_in_run).collect()
}

impl<'a> Scan<'a> {
    /// Starts a scan of all matching events, whatever the query's `limit`.
    pub fn start(index: &'a SegmentIndex, query: &'a ForwardQuery) -> io::Result<Self> {
        let has_time_range = query.start_ms.or(query.end_ms).is_some();
        let ranges = if has_time_range { ignore_damage(select_by_time(index, query))? } else { None };
        let mut ranges = ranges.unwrap_or_else(|| std::iter::once(0..index.first_indices.len()).collect());
        if let Some(start_index) = query.start_index {
            let segment_count = index.first_indices.partition_point(|first_index| *first_index <= start_index);
            for segments in &mut ranges {
                if query.reverse {
                    segments.end = segments.end.min(segment_count);
                } else {
                    segments.start = segments.start.max(segment_count.saturating_sub(1));
                }
            }
        }
        ranges.retain(|segments| !segments.is_empty());
        if !query.reverse {
            ranges.reverse();
        }
        let mut gaps = Vec::new();
        if index.first_indices.is_empty() && index.end_index > 0 {
            gaps.push(Gap { indices: 0..index.end_index, cause: "the history has no file".to_owned() });
        }
        Ok(Self { gaps, index, query, ranges, candidate_counts: HashMap::default() })
    }

    /// Returns the matching events of the next segment that can have any, in the query's order.
    pub fn read_next_segment(&mut self) -> io::Result<Option<Vec<ForwardEvent>>> {
        let Some(segment_index) = self.take_next_candidate()? else { return Ok(None) };
        let (segment, gaps) = self.index.read_segment(segment_index)?;
        let &ForwardQuery { start_index, reverse, .. } = self.query;
        self.gaps.extend(gaps.into_iter().filter(|Gap { indices, .. }| {
            start_index.is_none_or(|index| if reverse { indices.start <= index } else { indices.end > index })
        }));
        let mut events = segment.events;
        events.retain(|event| self.query.matches(event));
        if reverse {
            events.reverse();
        }
        Ok(Some(events))
    }

    fn take_next_candidate(&mut self) -> io::Result<Option<usize>> {
        while let Some(mut segments) = self.ranges.pop() {
            let Range { start, end } = segments;
            let segment_index = if self.query.reverse {
                let search = find_partition_point(start..end, |index| self.has_candidates(index..end));
                segments.end = ignore_damage(search)?.unwrap_or(end);
                segments.next_back()
            } else {
                let search = find_partition_point(start..end, |index| Ok(!self.has_candidates(start..index + 1)?));
                segments.start = ignore_damage(search)?.unwrap_or(start);
                segments.next()
            };
            if !segments.is_empty() {
                self.ranges.push(segments);
            }
            if segment_index.is_some() {
                return Ok(segment_index);
            }
        }
        Ok(None)
    }

    /// Valid after at least one segment was read.
    pub fn get_next_index(&self) -> Option<u64> {
        self.ranges.last().map(|segments| match self.query.reverse {
            true => self.index.first_indices[segments.end] - 1,
            false => self.index.first_indices[segments.start],
        })
    }

    fn has_candidates(&mut self, segments: Range<usize>) -> io::Result<bool> {
        // No header summarizes the last segment.
        if segments.end == self.index.first_indices.len() {
            return Ok(true);
        }
        let (start, end) = (self.count_candidates_before(segments.start)?, self.count_candidates_before(segments.end)?);
        Ok(end[0] > start[0] && end[1] > start[1])
    }

    /// Counts the earlier events that match the status and the incoming channel, and the status and the outgoing one.
    fn count_candidates_before(&mut self, segment_index: usize) -> io::Result<[u64; 2]> {
        if let Some(counts) = self.candidate_counts.get(&segment_index) {
            return Ok(*counts);
        }
        let header = self.index.read_header(segment_index)?.summary;
        // An event that was lost before a header counted it may have matched.
        let lost_count = self.index.first_indices[segment_index].saturating_sub(header.total.get_count(None));
        let incoming = self.query.incoming_scid.map_or(header.total, |scid| header.get_channel(scid).incoming);
        let outgoing = self.query.outgoing_scid.map_or(header.total, |scid| header.get_channel(scid).outgoing);
        let status = self.query.status;
        let counts =
            [incoming.get_count(status), outgoing.get_count(status) + header.unknown_outgoing.get_count(status)]
                .map(|count| count + lost_count);
        self.candidate_counts.insert(segment_index, counts);
        Ok(counts)
    }
}
