//! Tells a link's queueing delay from the length of its path. See journal/overload.md.

use sablewire_proto::wire::{RouteQueue, RouteTiming};

use crate::runtime::NodeTime;

/// The least round trip grows by 1 ms in this many, so that it follows a path that has become longer.
const AGING_DIVISOR: u64 = 256;

/// The measurements of one session.
#[derive(Clone, Copy, Default)]
pub(super) struct RoundTripEstimator {
    session_start: NodeTime,
    /// The least round trip in ms, and when it was measured.
    minimum: Option<(u64, NodeTime)>,
    last_ping_at: NodeTime,
    unanswered_ping_count: u32,
}

impl RoundTripEstimator {
    pub fn new(session_start: NodeTime) -> Self {
        Self { session_start, ..Self::default() }
    }

    /// Returns 0 before the first sample.
    pub fn get_minimum_ms(&self) -> u64 {
        self.minimum.map_or(0, |(round_trip_ms, _)| round_trip_ms)
    }

    pub fn has_sample(&self) -> bool {
        self.minimum.is_some()
    }

    pub fn record_ping(&mut self, now: NodeTime) {
        (self.last_ping_at, self.unanswered_ping_count) = (now, self.unanswered_ping_count.saturating_add(1));
    }

    pub fn record_ack(&mut self, now: NodeTime) {
        if self.unanswered_ping_count == 1 {
            self.record_sample(now, now.ms_since(self.last_ping_at));
        }
        self.unanswered_ping_count = self.unanswered_ping_count.saturating_sub(1);
    }

    /// Returns the queue of the route from this link on, for an HTLC that was added at `added_at` and is fulfilled `now`.
    /// Returns `None` if its age includes a reconnection.
    pub fn record_fulfill(&mut self, now: NodeTime, added_at: NodeTime, timing: RouteTiming) -> Option<RouteQueue> {
        let round_trip_ms =
            now.ms_since(added_at).checked_sub(timing.response_ms.into()).filter(|_| added_at >= self.session_start)?;
        let link_delay_ms = self.record_sample(now, round_trip_ms);
        let (link_delay_ms, downstream) = (link_delay_ms.try_into().unwrap_or(u16::MAX), timing.queue);
        let is_downstream = downstream.delay_ms > link_delay_ms.max(RouteQueue::MIN_LOCATED_DELAY_MS);
        Some(RouteQueue {
            delay_ms: downstream.delay_ms.saturating_add(link_delay_ms),
            hop_index: if is_downstream { downstream.hop_index.saturating_add(1) } else { 0 },
        })
    }

    /// Returns the excess of `round_trip_ms` over the least round trip.
    fn record_sample(&mut self, now: NodeTime, round_trip_ms: u64) -> u64 {
        let aged_minimum_ms =
            self.minimum.map_or(u64::MAX, |(minimum_ms, time)| minimum_ms + now.ms_since(time) / AGING_DIVISOR);
        if round_trip_ms <= aged_minimum_ms {
            self.minimum = Some((round_trip_ms, now));
        }
        round_trip_ms.saturating_sub(aged_minimum_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_fulfill_excludes_the_path_and_the_response_time() {
        for (case_name, added_at, now, response_ms, downstream_delay_ms, expected) in [
            ("long path", 2000, 2600, 0, 0, Some((0, 0))),
            ("held by the receiver", 2000, 7600, 5000, 0, Some((0, 0))),
            ("queue on this link", 1100, 2200, 0, 0, Some((498, 0))),
            ("queue downstream", 2000, 3100, 500, 500, Some((500, 3))),
            ("short queue downstream", 2000, 2650, 50, 50, Some((50, 0))),
            ("added in an earlier session", 0, 2000, 0, 0, None),
            ("response time exceeds the age", 2000, 2600, 601, 0, None),
            ("path has become longer", 200_000, 201_100, 0, 0, Some((0, 0))),
        ] {
            let mut estimator = RoundTripEstimator::new(NodeTime(1000));
            estimator.record_ping(NodeTime(1000));
            estimator.record_ack(NodeTime(1600));
            let timing = RouteTiming { response_ms, queue: RouteQueue { delay_ms: downstream_delay_ms, hop_index: 2 } };
            let queue = estimator.record_fulfill(NodeTime(now), NodeTime(added_at), timing);
            assert_eq!(queue.map(|queue| (queue.delay_ms, queue.hop_index)), expected, "{case_name}");
        }
    }
}
