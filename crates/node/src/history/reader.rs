//! Queries over the segment files. They share no state with the writer and run on any thread.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use foldhash::HashMap;
use sablewire_api::{ChannelForwardTotals, FeeReport, ForwardEvent, ForwardQuery, ForwardTotals, Page, TimeRange};
use sablewire_proto::Timestamp;

use super::segment::{self, Segment, Summary};

/// Bounds the latency of one page. A page that reaches it is short, and its `next_index` continues the scan.
const MAX_SCANNED_SEGMENT_COUNT: usize = 8;

/// A view of the segments that existed when it was opened.
pub struct HistoryReader {
    directory: PathBuf,
    first_indices: Vec<u64>,
}

impl HistoryReader {
    pub fn open(directory: &Path) -> io::Result<Self> {
        Ok(Self { directory: directory.to_owned(), first_indices: segment::list_segments(directory)? })
    }

    pub fn find_event(&self, index: u64) -> io::Result<Option<ForwardEvent>> {
        let query = ForwardQuery { start_index: Some(index), limit: 1, ..ForwardQuery::default() };
        Ok(self.read_page(&query)?.items.pop().filter(|event| event.index == index))
    }

    pub fn read_page(&self, query: &ForwardQuery) -> io::Result<Page<ForwardEvent>> {
        let mut scan = self.start_scan(query)?;
        let mut items = Vec::new();
        for _ in 0..MAX_SCANNED_SEGMENT_COUNT {
            let Some(events) = scan.read_next_segment()? else { break };
            items.extend(events.into_iter().take(query.limit + 1 - items.len()));
            if items.len() > query.limit {
                let next_index = items.pop().map(|event| event.index);
                return Ok(Page { items, next_index });
            }
        }
        Ok(Page { items, next_index: scan.get_next_index() })
    }

    /// Starts a scan of all matching events, whatever the query's `limit`.
    pub fn start_scan<'a>(&'a self, query: &'a ForwardQuery) -> io::Result<Scan<'a>> {
        let mut segments = 0..self.first_indices.len();
        if let Some(start_ms) = query.start_ms {
            segments.start = self.count_segments_before(start_ms)?.saturating_sub(1);
        }
        if let Some(end_ms) = query.end_ms {
            segments.end = self.count_segments_before(end_ms)?;
        }
        if let Some(start_index) = query.start_index {
            let segment_count = self.first_indices.partition_point(|first_index| *first_index <= start_index);
            if query.reverse {
                segments.end = segments.end.min(segment_count);
            } else {
                segments.start = segments.start.max(segment_count.saturating_sub(1));
            }
        }
        Ok(Scan { reader: self, query, segments, candidate_counts: HashMap::default() })
    }

    pub fn compute_fee_report(&self, range: TimeRange) -> io::Result<FeeReport> {
        let (end, is_end_exact) = self.summarize_events_before(range.end_ms.unwrap_or(Timestamp(u64::MAX)))?;
        let (start, is_start_exact) = match range.start_ms {
            Some(start_ms) => self.summarize_events_before(start_ms.min(end.last_resolved_at.add_ms(1)))?,
            None => (Summary::default(), true),
        };
        let channels = end.channels.iter().map(|channel| {
            let earlier = start.get_channel(channel.scid);
            ChannelForwardTotals {
                scid: channel.scid,
                incoming: channel.incoming.saturating_sub(earlier.incoming),
                outgoing: channel.outgoing.saturating_sub(earlier.outgoing),
            }
        });
        let zero = ForwardTotals::default();
        Ok(FeeReport {
            is_complete: is_start_exact && is_end_exact,
            total: end.total.saturating_sub(start.total),
            channels: channels.filter(|channel| channel.incoming != zero || channel.outgoing != zero).collect(),
        })
    }

    /// The flag is false if retention has deleted events at or after `time`, which the summary then includes.
    fn summarize_events_before(&self, time: Timestamp) -> io::Result<(Summary, bool)> {
        if self.first_indices.is_empty() {
            return Ok((Summary::default(), true));
        }
        let segment_count = self.count_segments_before(time)?;
        let Segment { mut header, events, .. } = self.read_segment(segment_count.saturating_sub(1))?;
        let is_exact = segment_count > 0 || header.channels.is_empty();
        header.add_events(&events[..events.partition_point(|event| event.resolved_at_ms < time)]);
        Ok((header, is_exact))
    }

    /// Returns the number of leading segments that can hold an event earlier than `time`.
    fn count_segments_before(&self, time: Timestamp) -> io::Result<usize> {
        find_partition_point(0..self.first_indices.len(), |index| Ok(self.read_header(index)?.last_resolved_at < time))
    }

    fn read_header(&self, segment_index: usize) -> io::Result<Summary> {
        self.read_file(segment_index, segment::read_header)
    }

    fn read_segment(&self, segment_index: usize) -> io::Result<Segment> {
        self.read_file(segment_index, |path| {
            let segment = segment::read_segment(path)?;
            // The writer may be in the middle of a frame of the last segment.
            if segment.has_invalid_tail && segment_index + 1 < self.first_indices.len() {
                return Err(io::Error::other(format!("the frame at offset {} is damaged", segment.valid_length)));
            }
            Ok(segment)
        })
    }

    fn read_file<T>(&self, segment_index: usize, read: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = segment::get_segment_path(&self.directory, self.first_indices[segment_index]);
        read(&path).map_err(|error| io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
    }
}

pub struct Scan<'a> {
    reader: &'a HistoryReader,
    query: &'a ForwardQuery,
    /// The segments that remain.
    segments: Range<usize>,
    /// A cache of `count_candidates_before`.
    candidate_counts: HashMap<usize, [u64; 2]>,
}

impl Scan<'_> {
    /// Returns the matching events of the next segment that can have any, in the query's order.
    pub fn read_next_segment(&mut self) -> io::Result<Option<Vec<ForwardEvent>>> {
        let Range { start, end } = self.segments;
        let segment_index = if self.query.reverse {
            self.segments.end = find_partition_point(start..end, |index| self.has_candidates(index..end))?;
            self.segments.next_back()
        } else {
            self.segments.start =
                find_partition_point(start..end, |index| Ok(!self.has_candidates(start..index + 1)?))?;
            self.segments.next()
        };
        let Some(segment_index) = segment_index else { return Ok(None) };
        let mut events = self.reader.read_segment(segment_index)?.events;
        events.retain(|event| self.query.matches(event));
        if self.query.reverse {
            events.reverse();
        }
        Ok(Some(events))
    }

    /// Valid after at least one segment was read.
    fn get_next_index(&self) -> Option<u64> {
        let first_indices = &self.reader.first_indices;
        (!self.segments.is_empty()).then(|| match self.query.reverse {
            true => first_indices[self.segments.end] - 1,
            false => first_indices[self.segments.start],
        })
    }

    fn has_candidates(&mut self, segments: Range<usize>) -> io::Result<bool> {
        // No header summarizes the last segment.
        if segments.end == self.reader.first_indices.len() {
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
        let header = self.reader.read_header(segment_index)?;
        let incoming = self.query.incoming_scid.map_or(header.total, |scid| header.get_channel(scid).incoming);
        let outgoing = self.query.outgoing_scid.map_or(header.total, |scid| header.get_channel(scid).outgoing);
        let status = self.query.status;
        let counts =
            [incoming.get_count(status), outgoing.get_count(status) + header.unknown_outgoing.get_count(status)];
        self.candidate_counts.insert(segment_index, counts);
        Ok(counts)
    }
}

/// Returns the first index of `range` for which `predicate` is false. `slice::partition_point` cannot return errors.
fn find_partition_point(
    mut range: Range<usize>,
    mut predicate: impl FnMut(usize) -> io::Result<bool>,
) -> io::Result<usize> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        range = if predicate(middle)? { middle + 1..range.end } else { range.start..middle };
    }
    Ok(range.start)
}
