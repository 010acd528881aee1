//! Fee reports: for each run, the difference between the cumulative totals at the range's two bounds.

use std::{collections::BTreeMap, io, thread};

use sablewire_api::{
    ChannelForwardTotals, FeeInterval, FeeReport, ForwardEvent, ForwardQuery, ForwardTotals, TimeRange,
};
use sablewire_proto::{Msat, Scid, Timestamp};

use super::{
    corrections::HeaderTotals,
    header::Header,
    index::{RunSegments, SegmentIndex, ignore_damage},
    scan::Scan,
    segment::Gap,
    summary::{Summary, get_known_outgoing_scid},
};

const MAX_SERIES_THREAD_COUNT: usize = 8;
const MIN_TIMES_PER_THREAD: usize = 4;

/// The channels for which a query needs totals.
#[derive(Clone, Copy)]
enum Channels {
    All,
    Outgoing(Option<Scid>),
}

/// The totals at one bound of a range.
#[derive(Clone)]
struct Bound {
    summary: Summary,
    /// The earlier events that `summary` omits. `None` if it counts too many.
    lost_count: Option<u64>,
    /// The bound may lie within a gap.
    is_at_gap: bool,
}

pub fn compute_fee_report(index: &SegmentIndex, range: TimeRange) -> io::Result<FeeReport> {
    ignore_damage(subtract_bounds(index, range))?.map_or_else(|| sum_events(index, range), Ok)
}

fn subtract_bounds(index: &SegmentIndex, TimeRange { start_ms, end_ms }: TimeRange) -> io::Result<FeeReport> {
    let last_segment_index = index.first_indices.len().checked_sub(1).ok_or(io::ErrorKind::InvalidData)?;
    let mut reader = BoundReader::new(index, Channels::All);
    let (origin, end) = (
        Bound { summary: Summary::default(), lost_count: Some(0), is_at_gap: false },
        end_ms.unwrap_or(Timestamp(u64::MAX)),
    );
    if start_ms.or(end_ms).is_none() {
        return Ok(build_report(&[[origin, reader.read_in_segment(last_segment_index, end)?]], true));
    }
    // The first header has the totals of all earlier events, but not of a part of them.
    let is_exact = !index.has_events_before_segments(start_ms.unwrap_or(end))?;
    let mut bounds = Vec::new();
    if !is_exact {
        let query = ForwardQuery { start_ms, end_ms, ..ForwardQuery::default() };
        let mut scan = Scan::start(index, &query)?;
        scan.skip_segments();
        bounds.push(summarize_scan(&mut scan)?);
    } else if start_ms.is_none() {
        bounds.push([origin, reader.read_at_header(0)?]);
    }
    let start = start_ms.unwrap_or_default().min(end);
    for run in index.list_runs()? {
        bounds.push([reader.find_bound(&run, start)?, reader.find_bound(&run, end)?]);
    }
    if !can_subtract(&bounds) {
        return sum_events(index, TimeRange { start_ms, end_ms });
    }
    Ok(build_report(&bounds, is_exact))
}

fn can_subtract(bounds: &[[Bound; 2]]) -> bool {
    let is_saturated = |ForwardTotals { settled_msat, success_fee_msat, upfront_fee_msat, .. }| {
        [settled_msat, success_fee_msat, upfront_fee_msat].contains(&Msat(u64::MAX))
    };
    // If only `start` omits an event, the difference has it, although it precedes the range.
    let is_too_high = |start: &Bound, end: &Bound| end.lost_count < start.lost_count;
    !bounds.iter().any(|[start, end]| is_saturated(end.summary.total) || is_too_high(start, end))
}

/// Returns what a report has for each interval between the ascending `times`, without reading a segment again for each.
pub fn compute_fee_series(
    index: &SegmentIndex,
    times: &[Timestamp],
    outgoing_scid: Option<Scid>,
) -> io::Result<Vec<FeeInterval>> {
    let find_bounds = || index.list_runs()?.iter().map(|run| find_bounds(index, run, times, outgoing_scid)).collect();
    let bounds_by_run: Vec<_> = ignore_damage(find_bounds())?.unwrap_or_default();
    let (mut intervals, mut is_in_segments) = (Vec::new(), false);
    for (interval_index, (&start_ms, &end_ms)) in times.iter().zip(&times[1..]).enumerate() {
        is_in_segments = is_in_segments || !index.has_events_before_segments(start_ms)?;
        let bounds: Vec<_> =
            bounds_by_run.iter().map(|bounds| [0, 1].map(|offset| bounds[interval_index + offset].clone())).collect();
        let report = if is_in_segments && !bounds.is_empty() && can_subtract(&bounds) {
            build_report(&bounds, true)
        } else {
            compute_fee_report(index, TimeRange { start_ms: Some(start_ms), end_ms: Some(end_ms) })?
        };
        let find_channel = |scid| report.channels.iter().find(|channel| channel.scid == scid);
        let total = outgoing_scid
            .map_or(report.total, |scid| find_channel(scid).map(|channel| channel.outgoing).unwrap_or_default());
        intervals.push(FeeInterval { start_ms, is_complete: report.is_complete, total });
    }
    Ok(intervals)
}

/// On a busy node each time lies in another segment, which takes milliseconds to decode, so several threads share them.
fn find_bounds(
    index: &SegmentIndex,
    run: &RunSegments,
    times: &[Timestamp],
    outgoing_scid: Option<Scid>,
) -> io::Result<Vec<Bound>> {
    let find_chunk = |times: &[Timestamp]| -> io::Result<Vec<Bound>> {
        let mut reader = BoundReader::new(index, Channels::Outgoing(outgoing_scid));
        times.iter().map(|time| reader.find_bound(run, *time)).collect()
    };
    let mut chunks = times.chunks(times.len().div_ceil(MAX_SERIES_THREAD_COUNT).max(MIN_TIMES_PER_THREAD));
    thread::scope(|scope| {
        let first_chunk = chunks.next().unwrap_or_default();
        let threads: Vec<_> =
            chunks.map(|chunk| thread::Builder::new().spawn_scoped(scope, || find_chunk(chunk))).collect();
        let mut bounds = find_chunk(first_chunk)?;
        for thread in threads {
            bounds.extend(thread?.join().expect("a query does not panic")?);
        }
        Ok(bounds)
    })
}

/// The segment of the last bound, with the totals of its first `event_count` events and of all earlier segments.
struct Cursor {
    segment_index: usize,
    events: Vec<ForwardEvent>,
    gaps: Vec<Gap>,
    event_count: usize,
    summary: Summary,
}

/// Within a run, the times must ascend.
struct BoundReader<'a> {
    index: &'a SegmentIndex,
    totals: HeaderTotals<'a>,
    channels: Channels,
    cursor: Option<Cursor>,
}

impl<'a> BoundReader<'a> {
    fn new(index: &'a SegmentIndex, channels: Channels) -> Self {
        Self { index, totals: HeaderTotals::new(index), channels, cursor: None }
    }

    fn find_bound(&mut self, run: &RunSegments, time: Timestamp) -> io::Result<Bound> {
        if run.ended_at.is_some_and(|ended_at| ended_at < time) {
            return self.read_at_header(run.segments.end);
        }
        let mut remainder = RunSegments { segments: run.segments.clone(), ..*run };
        if let Some(cursor) = self.cursor.as_ref().filter(|cursor| run.segments.contains(&cursor.segment_index)) {
            let has_later_event = cursor.events.last().is_some_and(|event| event.resolved_at_ms >= time);
            let end = if has_later_event { cursor.segment_index + 1 } else { run.segments.end };
            remainder.segments = cursor.segment_index + 1..end;
        }
        match self.index.find_segments_before(&remainder, time)? {
            end if end == run.segments.start => self.read_at_header(end),
            end => self.read_in_segment(end - 1, time),
        }
    }

    fn compute_summary(&self, segment_index: usize, header: Header) -> io::Result<Summary> {
        let mut summary = self.totals.compute_summary(self.index.first_indices[segment_index], header)?;
        if let Channels::Outgoing(scid) = self.channels {
            summary.channels = Vec::from_iter(scid.map(|scid| summary.get_channel(scid)));
        }
        Ok(summary)
    }

    fn read_at_header(&self, segment_index: usize) -> io::Result<Bound> {
        let summary = self.compute_summary(segment_index, self.index.read_header(segment_index)?)?;
        Ok(build_bound(self.index, self.index.first_indices[segment_index], summary))
    }

    fn read_in_segment(&mut self, segment_index: usize, time: Timestamp) -> io::Result<Bound> {
        let index = self.index;
        let cursor = match self.cursor.take().filter(|cursor| cursor.segment_index == segment_index) {
            Some(cursor) => cursor,
            None => {
                let (segment, gaps) = index.read_segment(segment_index)?;
                let summary = self.compute_summary(segment_index, segment.header.ok_or(io::ErrorKind::InvalidData)?)?;
                Cursor { segment_index, events: segment.events, gaps, event_count: 0, summary }
            }
        };
        let Cursor { events, gaps, event_count, summary, .. } = self.cursor.insert(cursor);
        let end_index = if index.superseded_events.is_some() { index.end_index } else { u64::MAX };
        let remainder = &events[*event_count..];
        let added =
            &remainder[..remainder.partition_point(|event| event.resolved_at_ms < time && event.index < end_index)];
        match self.channels {
            Channels::All => summary.add_events(added),
            Channels::Outgoing(_) => {
                for event in added {
                    summary.total.add_event(event);
                    let channel = summary
                        .channels
                        .iter_mut()
                        .find(|channel| Some(channel.scid) == get_known_outgoing_scid(event));
                    channel.into_iter().for_each(|channel| channel.outgoing.add_event(event));
                }
            }
        }
        *event_count += added.len();
        let next_index =
            events[..*event_count].last().map_or(index.first_indices[segment_index], |event| event.index + 1);
        let is_at_gap = gaps.iter().any(|gap| gap.indices.start == next_index);
        Ok(Bound { is_at_gap, ..build_bound(index, next_index, summary.clone()) })
    }
}

/// `summary` has the totals of the stored events before `next_index`.
fn build_bound(index: &SegmentIndex, next_index: u64, mut summary: Summary) -> Bound {
    let lost_count = next_index.checked_sub(summary.total.get_count(None));
    let events = index.superseded_events.iter().flat_map(|events| events.range(..next_index));
    let mut superseded = Summary::default();
    superseded.add_events(&Vec::from_iter(events.map(|(_, event)| event.clone())));
    summary.combine_totals(&superseded, ForwardTotals::saturating_sub);
    Bound { summary, lost_count, is_at_gap: false }
}

/// Needs no header. The result omits the events that retention has deleted.
fn sum_events(index: &SegmentIndex, TimeRange { start_ms, end_ms }: TimeRange) -> io::Result<FeeReport> {
    let query = ForwardQuery { start_ms, end_ms, ..ForwardQuery::default() };
    let mut scan = Scan::start(index, &query)?;
    let bounds = summarize_scan(&mut scan)?;
    Ok(build_report(&[bounds], scan.gaps.is_empty() && !index.has_events_before_segments(Timestamp(0))?))
}

fn summarize_scan(scan: &mut Scan) -> io::Result<[Bound; 2]> {
    let mut summary = Summary::default();
    while let Some(events) = scan.read_next_segment()? {
        summary.add_events(&events);
    }
    Ok([Summary::default(), summary].map(|summary| Bound { summary, lost_count: Some(0), is_at_gap: false }))
}

fn build_report(bounds: &[[Bound; 2]], mut is_complete: bool) -> FeeReport {
    let zero = ForwardTotals::default();
    let (mut total, mut channels) = (zero, BTreeMap::new());
    for [start, end] in bounds {
        is_complete &= start.lost_count.is_some() && start.lost_count == end.lost_count;
        is_complete &= !start.is_at_gap && !end.is_at_gap;
        total = total.saturating_add(end.summary.total.saturating_sub(start.summary.total));
        for &ChannelForwardTotals { scid, incoming, outgoing } in &end.summary.channels {
            let earlier = start.summary.get_channel(scid);
            let channel = channels.entry(scid).or_insert(ChannelForwardTotals { scid, ..Default::default() });
            channel.incoming = channel.incoming.saturating_add(incoming.saturating_sub(earlier.incoming));
            channel.outgoing = channel.outgoing.saturating_add(outgoing.saturating_sub(earlier.outgoing));
        }
    }
    let channels = channels.into_values().filter(|channel| channel.incoming != zero || channel.outgoing != zero);
    FeeReport { is_complete, total, channels: channels.collect() }
}
