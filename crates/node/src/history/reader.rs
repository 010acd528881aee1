//! Queries over the segment files. They share no state with the writer and run on any thread.

use std::{io, path::Path};

use sablewire_api::{FeeReport, ForwardEvent, ForwardQuery, Page, TimeRange};

use super::{fees, index::SegmentIndex, scan::Scan};

/// Bounds the latency of one page. A page that reaches it is short, and its `next_index` continues the scan.
const MAX_SCANNED_SEGMENT_COUNT: usize = 8;

/// A view of the segments that existed when it was opened.
pub struct HistoryReader {
    index: SegmentIndex,
}

impl HistoryReader {
    /// The writer has flushed every event before `end_index`, so the absence of one is a gap.
    pub fn open(directory: &Path, end_index: u64) -> io::Result<Self> {
        Ok(Self { index: SegmentIndex::open(directory, end_index)? })
    }

    /// Fails if `index` is in a gap.
    pub fn find_event(&self, index: u64) -> io::Result<Option<ForwardEvent>> {
        let segment_count = self.index.first_indices.partition_point(|first_index| *first_index <= index);
        let Some(segment_index) = segment_count.checked_sub(1) else { return Ok(None) };
        let (segment, gaps) = self.index.read_segment(segment_index)?;
        match gaps.iter().find(|gap| gap.indices.contains(&index)) {
            Some(gap) => Err(io::Error::other(gap.to_string())),
            None => Ok(segment.events.into_iter().find(|event| event.index == index)),
        }
    }

    pub fn read_page(&self, query: &ForwardQuery) -> io::Result<Page<ForwardEvent>> {
        let mut scan = self.start_scan(query)?;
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
        Ok(Page { items, next_index, warnings: scan.gaps.iter().map(ToString::to_string).collect() })
    }

    pub(super) fn start_scan<'a>(&'a self, query: &'a ForwardQuery) -> io::Result<Scan<'a>> {
        Scan::start(&self.index, query)
    }

    pub fn compute_fee_report(&self, range: TimeRange) -> io::Result<FeeReport> {
        fees::compute_fee_report(&self.index, range)
    }
}
