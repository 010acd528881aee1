//! Bounds how many nodes pass their relays at once.
//!
//! A node cannot tell a slow ledger from a hostile relay. If all nodes of a large network then dialled the replicas, their
//! packets alone would keep the replicas from each other. See journal/global-runs.md.

use std::time::Duration;

use tokio::time::Instant;

/// It covers a handshake at a long round trip, and the request for a follower's relay after that.
pub(super) const TURN_DURATION: Duration = Duration::from_secs(6);
const NODES_PER_TURN: f64 = 1000.0;
/// Anyone can add nodes to the graph for a fee.
const MAX_PERIOD: Duration = Duration::from_secs(120);

/// The periodic times at which this node may start direct attempts.
pub(super) struct TurnSchedule {
    origin: Instant,
    /// A random share of the period.
    phase: f64,
    period: Duration,
}

impl TurnSchedule {
    pub fn new() -> Self {
        Self { origin: Instant::now(), phase: rand::random(), period: TURN_DURATION }
    }

    pub fn set_node_count(&mut self, node_count: usize) {
        self.period = TURN_DURATION.mul_f64(node_count as f64 / NODES_PER_TURN).clamp(TURN_DURATION, MAX_PERIOD);
    }

    /// Returns whether any time is outside this node's turns.
    pub fn has_gaps(&self) -> bool {
        self.period > TURN_DURATION
    }

    /// Returns the start of the next turn, or `None` during one.
    pub fn find_next_turn(&self, now: Instant) -> Option<Instant> {
        let age = now - self.origin + self.period.mul_f64(self.phase);
        let offset = Duration::from_nanos((age.as_nanos() % self.period.as_nanos()) as u64);
        (offset >= TURN_DURATION).then(|| now + (self.period - offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn about_1000_nodes_have_a_turn_at_once_and_each_has_one_within_the_period() {
        for (node_count, expected_counts, max_wait_seconds) in
            [(1000, 1000..=1000, 0), (5000, 800..=1200, 24), (20_000, 800..=1200, 114), (40_000, 1700..=2300, 114)]
        {
            let mut turn_count = 0;
            for index in 0..node_count {
                let mut schedule = TurnSchedule { phase: index as f64 / node_count as f64, ..TurnSchedule::new() };
                schedule.set_node_count(node_count);
                let now = schedule.origin + Duration::from_secs(77);
                let start_time = schedule.find_next_turn(now).unwrap_or(now);
                assert!(start_time <= now + Duration::from_secs(max_wait_seconds));
                assert_eq!(schedule.find_next_turn(start_time), None);
                turn_count += usize::from(start_time == now);
            }
            assert!(expected_counts.contains(&turn_count), "{turn_count} of {node_count}");
        }
    }
}
