//! The recent forwards of one outgoing channel.

use std::collections::VecDeque;

use foldhash::HashMap;
use sablewire_api::{AlertCounts, AlertKind};
use sablewire_proto::{Scid, Timestamp};

pub const WINDOW_MS: u64 = 10_000;
/// The step by which a window slides.
const INTERVAL_MS: u64 = 100;
pub const MIN_CONGESTED_COUNT: u64 = 20;
pub const MIN_FAILED_COUNT: u64 = 100;

#[derive(Default)]
struct Interval {
    started_at: Timestamp,
    counts: AlertCounts,
    /// Refusals, and downstream failures outside the general bucket: a later hop refuses on this node's signal.
    congested_count: u64,
    counts_by_incoming_scid: HashMap<Scid, AlertCounts>,
}

/// The intervals that overlap the last `WINDOW_MS`, oldest first.
#[derive(Default)]
pub struct Window {
    intervals: VecDeque<Interval>,
    last_failure_at: Timestamp,
}

impl Window {
    pub fn add_counts(&mut self, incoming_scid: Scid, counts: AlertCounts, is_congested: bool, now: Timestamp) {
        let intervals = &mut self.intervals;
        while intervals.front().is_some_and(|interval| now.ms_since(interval.started_at) >= WINDOW_MS + INTERVAL_MS) {
            intervals.pop_front();
        }
        if intervals.back().is_none_or(|interval| now.ms_since(interval.started_at) >= INTERVAL_MS) {
            intervals.push_back(Interval { started_at: now, ..Interval::default() });
        }
        let interval = intervals.back_mut().expect("an interval contains `now`");
        interval.counts.add_counts(counts);
        interval.congested_count += u64::from(is_congested);
        interval.counts_by_incoming_scid.entry(incoming_scid).or_default().add_counts(counts);
        if counts.settled_count == 0 {
            self.last_failure_at = now;
        }
    }

    pub fn has_recent_failure(&self, now: Timestamp) -> bool {
        now.ms_since(self.last_failure_at) < WINDOW_MS + INTERVAL_MS
    }

    /// Returns the kind whose threshold the window has reached.
    pub fn classify_failures(&self) -> Option<AlertKind> {
        let sum_counts = |get_count: fn(&Interval) -> u64| self.intervals.iter().map(get_count).sum::<u64>();
        if sum_counts(|interval| interval.congested_count) >= MIN_CONGESTED_COUNT {
            return Some(AlertKind::Congestion);
        }
        let min_failed_count = MIN_FAILED_COUNT.max(sum_counts(|interval| interval.counts.settled_count));
        (sum_counts(|interval| interval.counts.failed_count) >= min_failed_count).then_some(AlertKind::FailureFlood)
    }

    /// Returns the start of the window, and its counts by incoming channel.
    pub fn summarize_sources(&self) -> (Timestamp, HashMap<Scid, AlertCounts>) {
        let mut sums = HashMap::<Scid, AlertCounts>::default();
        for (scid, counts) in self.intervals.iter().flat_map(|interval| &interval.counts_by_incoming_scid) {
            sums.entry(*scid).or_default().add_counts(*counts);
        }
        (self.intervals[0].started_at, sums)
    }
}
