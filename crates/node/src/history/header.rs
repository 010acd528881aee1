//! The first frame of a segment.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::ForwardEvent;
use sablewire_proto::Timestamp;

use super::summary::Summary;

/// Consecutive segments whose events are in ascending order of `resolved_at_ms`. A clock that steps back starts a new one.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub first_index: u64,
    pub started_at: Timestamp,
    /// The first index of the previous run's last segment.
    pub previous_segment_first_index: u64,
    pub previous_ended_at: Timestamp,
}

#[derive(Clone, Default, BorshSerialize)]
pub struct Header {
    /// Of all earlier events.
    pub summary: Summary,
    pub run: Run,
    /// Of all earlier events.
    pub max_resolved_at: Timestamp,
    /// The node's running time when the segment was started.
    pub running_time_ms: u64,
    pub corrections: Corrections,
}

/// The totals of events that were unreadable when a segment started, and readable later, by that segment's first index.
/// The `summary` of that segment and of every later one omits them.
pub type Corrections = BTreeMap<u64, Summary>;

impl BorshDeserialize for Header {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let summary = Summary::deserialize_reader(reader)?;
        let mut remainder = Vec::new();
        reader.read_to_end(&mut remainder)?;
        let mut remainder = &remainder[..];
        // A header of version 0.1.0 ends here. That version has one run, and measures ages by the wall clock.
        let (run, max_resolved_at, running_time_ms) = match remainder {
            [] => (Run::default(), summary.last_resolved_at, summary.last_resolved_at.0),
            _ => BorshDeserialize::deserialize(&mut remainder)?,
        };
        // A header of storage format 2 or 3 ends here.
        let corrections = if remainder.is_empty() { Corrections::new() } else { borsh::from_slice(remainder)? };
        Ok(Self { summary, run, max_resolved_at, running_time_ms, corrections })
    }
}

impl Header {
    pub fn add_events(&mut self, events: &[ForwardEvent]) {
        self.summary.add_events(events);
        self.max_resolved_at = events.iter().map(|event| event.resolved_at_ms).fold(self.max_resolved_at, Ord::max);
    }

    /// Returns whether an event before `first_index` was unreadable or missing when the header, or one that it continues, was written.
    pub fn omits_events(&self, first_index: u64) -> bool {
        self.summary.total.get_count(None) < first_index
    }

    /// Returns a lower bound on the times in the segment that starts at `first_index`.
    pub fn get_start_time(&self, first_index: u64) -> Timestamp {
        if first_index == self.run.first_index { self.run.started_at } else { self.summary.last_resolved_at }
    }
}
