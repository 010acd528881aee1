//! Fee reports: for each run, the difference between the cumulative totals at the range's two bounds.

use std::{collections::BTreeMap, io};

use sablewire_api::{ChannelForwardTotals, FeeReport, ForwardQuery, ForwardTotals, TimeRange};
use sablewire_proto::{Msat, Timestamp};

use super::{
    corrections::HeaderTotals,
    index::{RunSegments, SegmentIndex, ignore_damage},
    scan::Scan,
    summary::Summary,
};

/// The totals at one bound of a range.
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
    let totals = &HeaderTotals::new(index);
    let (origin, end) = (
        Bound { summary: Summary::default(), lost_count: Some(0), is_at_gap: false },
        end_ms.unwrap_or(Timestamp(u64::MAX)),
    );
    if start_ms.or(end_ms).is_none() {
        return Ok(build_report(&[[origin, read_bound_in_segment(index, totals, last_segment_index, end)?]], true));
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
        bounds.push([origin, read_bound_at_header(index, totals, 0)?]);
    }
    let start = start_ms.unwrap_or_default().min(end);
    for run in index.list_runs()? {
        bounds.push([find_bound(index, totals, &run, start)?, find_bound(index, totals, &run, end)?]);
    }
    let is_saturated = |ForwardTotals { settled_msat, success_fee_msat, upfront_fee_msat, .. }| {
        [settled_msat, success_fee_msat, upfront_fee_msat].contains(&Msat(u64::MAX))
    };
    // If only `start` omits an event, the difference has it, although it precedes the range.
    let is_too_high = |start: &Bound, end: &Bound| end.lost_count < start.lost_count;
    if bounds.iter().any(|[start, end]| is_saturated(end.summary.total) || is_too_high(start, end)) {
        return sum_events(index, TimeRange { start_ms, end_ms });
    }
    Ok(build_report(&bounds, is_exact))
}

fn find_bound(index: &SegmentIndex, totals: &HeaderTotals, run: &RunSegments, time: Timestamp) -> io::Result<Bound> {
    if run.ended_at.is_some_and(|ended_at| ended_at < time) {
        return read_bound_at_header(index, totals, run.segments.end);
    }
    match index.find_segments_before(run, time)? {
        end if end == run.segments.start => read_bound_at_header(index, totals, end),
        end => read_bound_in_segment(index, totals, end - 1, time),
    }
}

fn read_bound_at_header(index: &SegmentIndex, totals: &HeaderTotals, segment_index: usize) -> io::Result<Bound> {
    let first_index = index.first_indices[segment_index];
    let summary = totals.compute_summary(first_index, index.read_header(segment_index)?)?;
    Ok(build_bound(index, first_index, summary))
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

fn read_bound_in_segment(
    index: &SegmentIndex,
    totals: &HeaderTotals,
    segment_index: usize,
    time: Timestamp,
) -> io::Result<Bound> {
    let (segment, gaps) = index.read_segment(segment_index)?;
    let header = segment.header.ok_or(io::ErrorKind::InvalidData)?;
    let mut summary = totals.compute_summary(segment.first_index, header)?;
    let end_index = if index.superseded_events.is_some() { index.end_index } else { u64::MAX };
    let event_count = segment.events.partition_point(|event| event.resolved_at_ms < time && event.index < end_index);
    let events = &segment.events[..event_count];
    summary.add_events(events);
    let next_index = events.last().map_or(segment.first_index, |event| event.index + 1);
    let is_at_gap = gaps.iter().any(|gap| gap.indices.start == next_index);
    Ok(Bound { is_at_gap, ..build_bound(index, next_index, summary) })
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
