//! Reads the events that match a query, and skips the segments that cannot hold any.

use std::{io, ops::Range};

use foldhash::HashMap;
use sablewire_api::{ForwardEvent, ForwardQuery};

use super::{
    corrections::apply_corrections,
    header::Header,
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
    /// The compacted files that remain. They precede all segments.
    compacted_files: Range<usize>,
    /// A cache of `count_candidates_before`.
    candidate_counts: HashMap<usize, Option<[u64; 2]>>,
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

fn select_compacted_files(index: &SegmentIndex, query: &ForwardQuery) -> Range<usize> {
    let file_count = index.compacted_indices.len();
    let Some(start_index) = query.start_index else { return 0..file_count };
    let started_count = index.compacted_indices.partition_point(|first_index| *first_index <= start_index);
    match query.reverse {
        true => 0..started_count,
        false if start_index >= index.get_compacted_bound(file_count) => 0..0,
        false => started_count.saturating_sub(1)..file_count,
    }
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
        let (gaps, candidate_counts) = Default::default();
        let mut scan = Self { gaps, index, query, ranges, compacted_files: 0..0, candidate_counts };
        if index.has_events_before_segments(query.start_ms.unwrap_or_default())? {
            scan.compacted_files = select_compacted_files(index, query);
            scan.add_gaps(index.deleted.find_gap(index.get_compacted_bound(0)));
        }
        Ok(scan)
    }

    /// Limits the scan to the compacted files.
    pub fn skip_segments(&mut self) {
        self.ranges.clear();
    }

    /// Returns the matching events of the next file that can have any, in the query's order.
    pub fn read_next_segment(&mut self) -> io::Result<Option<Vec<ForwardEvent>>> {
        let reverse = self.query.reverse;
        let segment_index = if reverse || self.compacted_files.is_empty() { self.take_next_candidate()? } else { None };
        let (mut events, gaps) = match segment_index {
            Some(segment_index) => {
                self.index.read_segment(segment_index).map(|(segment, gaps)| (segment.events, gaps))?
            }
            None => match if reverse { self.compacted_files.next_back() } else { self.compacted_files.next() } {
                Some(file_index) => self.index.read_compacted_file(file_index, self.query)?,
                None => return Ok(None),
            },
        };
        self.add_gaps(gaps);
        events.retain(|event| self.query.matches(event) && self.index.is_listed(event.index));
        if reverse {
            events.reverse();
        }
        Ok(Some(events))
    }

    fn add_gaps(&mut self, gaps: impl IntoIterator<Item = Gap>) {
        let &ForwardQuery { start_index, reverse, .. } = self.query;
        self.gaps.extend(gaps.into_iter().filter(|Gap { indices, .. }| {
            start_index.is_none_or(|index| if reverse { indices.start <= index } else { indices.end > index })
        }));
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
        let compacted_files = Some(&self.compacted_files).filter(|files| !files.is_empty());
        if self.query.reverse {
            let end_index = self.ranges.last().map(|segments| self.index.first_indices[segments.end]);
            end_index.or(compacted_files.map(|files| self.index.get_compacted_bound(files.end)))?.checked_sub(1)
        } else {
            let first_index = compacted_files.map(|files| self.index.get_compacted_bound(files.start));
            first_index.or(self.ranges.last().map(|segments| self.index.first_indices[segments.start]))
        }
    }

    fn has_candidates(&mut self, segments: Range<usize>) -> io::Result<bool> {
        // No header summarizes the last segment.
        if segments.end == self.index.first_indices.len() {
            return Ok(true);
        }
        let (start, end) = (self.count_candidates_before(segments.start)?, self.count_candidates_before(segments.end)?);
        Ok(start.zip(end).is_none_or(|(start, end)| end[0] > start[0] && end[1] > start[1]))
    }

    /// Counts the earlier events that match the status and the incoming channel, and the status and the outgoing one.
    /// Returns `None` if the header omits events, since another header may omit other ones.
    fn count_candidates_before(&mut self, segment_index: usize) -> io::Result<Option<[u64; 2]>> {
        if let Some(counts) = self.candidate_counts.get(&segment_index) {
            return Ok(*counts);
        }
        let Header { summary, corrections, .. } = self.index.read_header(segment_index)?;
        let first_index = self.index.first_indices[segment_index];
        let header = apply_corrections(&corrections, first_index, summary);
        let incoming = self.query.incoming_scid.map_or(header.total, |scid| header.get_channel(scid).incoming);
        let outgoing = self.query.outgoing_scid.map_or(header.total, |scid| header.get_channel(scid).outgoing);
        let status = self.query.status;
        let counts =
            [incoming.get_count(status), outgoing.get_count(status) + header.unknown_outgoing.get_count(status)];
        let counts = (header.total.get_count(None) == first_index).then_some(counts);
        self.candidate_counts.insert(segment_index, counts);
        Ok(counts)
    }
}
