//! Queries over the segment files. They share no state with the writer and run on any thread.

use std::{io, ops::Range, path::Path};

use sablewire_api::{
    FeeInterval, FeeReport, ForwardEvent, ForwardQuery, ForwardStatus, Page, SupersededForwards, TimeRange,
};
use sablewire_proto::{Scid, Timestamp};

use super::{fees, index::SegmentIndex, scan::Scan, segment::Gap};

/// Bounds the latency of one page. A page that reaches it is short, and its `next_index` continues the scan.
const MAX_SCANNED_SEGMENT_COUNT: usize = 8;

/// A view of the segments that existed when it was opened.
pub struct HistoryReader {
    pub(super) index: SegmentIndex,
}

impl HistoryReader {
    /// The writer has flushed every event before `end_index`, so the absence of one is a gap.
    pub fn open(directory: &Path, end_index: u64) -> io::Result<Self> {
        Ok(Self { index: SegmentIndex::open(directory, end_index)? })
    }

    /// Removes `superseded`, which must be current at `end_index`, and all later events from the view.
    pub fn exclude_superseded(mut self, superseded: &SupersededForwards) -> Self {
        self.index.superseded_events = Some(superseded.values().map(|event| (event.index, event.clone())).collect());
        // A page must not continue after events that it has omitted.
        let segment_count = self.index.first_indices.partition_point(|index| *index <= self.index.end_index);
        self.index.first_indices.truncate(segment_count.max(1));
        self
    }

    /// Fails if `index` is in a gap.
    pub fn find_event(&self, index: u64) -> io::Result<Option<ForwardEvent>> {
        if !self.index.is_listed(index) {
            return Ok(None);
        }
        let find_file = |first_indices: &[u64]| first_indices.partition_point(|first| *first <= index).checked_sub(1);
        let (events, gaps) = match (find_file(&self.index.first_indices), find_file(&self.index.compacted_indices)) {
            (Some(segment_index), _) => {
                self.index.read_segment(segment_index).map(|(segment, gaps)| (segment.events, gaps))?
            }
            (_, Some(file_index)) => self.index.read_compacted_file(file_index, &ForwardQuery::default())?,
            _ => (Vec::new(), Vec::from_iter(self.index.deleted.find_gap(self.index.get_compacted_bound(0)))),
        };
        let event = events.into_iter().find(|event| event.index == index);
        match gaps.iter().find(|gap| gap.indices.contains(&index)) {
            Some(gap) if event.is_none() => Err(io::Error::other(gap.to_string())),
            _ => Ok(event),
        }
    }

    /// Describes the forwards that retention has removed, and that `query` could have matched.
    pub fn describe_retention(&self, query: &ForwardQuery) -> io::Result<Vec<String>> {
        let min_index = query.start_index.filter(|_| !query.reverse).unwrap_or(0);
        let (index, start_ms) = (&self.index, query.start_ms.unwrap_or_default());
        let compacted = index.get_compacted_bound(0)..index.get_compacted_bound(index.compacted_indices.len());
        let mut notices = Vec::new();
        if min_index < index.deleted.end_index && start_ms <= index.deleted.max_resolved_at {
            let cause = "they exceeded history.max_size_mib or history.max_age_days".to_owned();
            notices.push(Gap::new(0..index.deleted.end_index, cause).to_string());
        }
        if min_index.max(compacted.start) < compacted.end
            && query.status != Some(ForwardStatus::Settled)
            && index.has_events_before_segments(start_ms)?
        {
            notices.push(describe_compaction(compacted));
        }
        Ok(notices)
    }

    pub fn read_page(&self, query: &ForwardQuery) -> io::Result<Page<ForwardEvent>> {
        let mut scan = Scan::start(&self.index, query)?;
        let mut items = Vec::new();
        for _ in 0..MAX_SCANNED_SEGMENT_COUNT {
            let Some(events) = scan.read_next_segment()? else { break };
            items.extend(events.into_iter().take(query.limit + 1 - items.len()));
            if items.len() > query.limit {
                break;
            }
        }
        let next_index = items.get(query.limit).map(|event| event.index).or_else(|| scan.get_next_index());
        items.truncate(query.limit);
        // Later gaps belong to later pages.
        scan.gaps.retain(|gap| next_index.is_none_or(|index| (gap.indices.start > index) == query.reverse));
        let start_index = if query.reverse { next_index.map(|index| index + 1) } else { query.start_index };
        let notices = self.describe_retention(&ForwardQuery { start_index, reverse: false, ..*query })?;
        Ok(Page { items, next_index, warnings: scan.gaps.iter().map(ToString::to_string).chain(notices).collect() })
    }

    pub fn compute_fee_report(&self, range: TimeRange) -> io::Result<FeeReport> {
        fees::compute_fee_report(&self.index, range)
    }

    /// Returns the totals of each interval between the ascending `times`.
    pub fn compute_fee_series(&self, times: &[Timestamp], outgoing_scid: Option<Scid>) -> io::Result<Vec<FeeInterval>> {
        fees::compute_fee_series(&self.index, times, outgoing_scid)
    }
}

pub(super) fn describe_compaction(indices: Range<u64>) -> String {
    format!(
        "of forwards {} to {}, only the settled ones remain: the others exceeded history.max_size_mib",
        indices.start,
        indices.end - 1
    )
}
