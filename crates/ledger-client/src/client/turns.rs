//! Spreads the direct attempts of a large network's nodes, within a bound that does not depend on its size.
//!
//! A node cannot tell a slow ledger from a hostile relay. If all nodes then dialled the replicas at once, their packets alone
//! would keep the replicas from each other. See journal/global-runs.md.

use std::time::Duration;

use tokio::time::Instant;

use super::backoff::apply_jitter;

/// It covers a handshake at a long round trip, and the request for a follower's relay after that.
pub(super) const TURN_DURATION: Duration = Duration::from_secs(6);
/// No relay delays a node's direct attempts by more. A heartbeat stays recent for longer, even at ticks of 25 ms.
pub(super) const MAX_RELAY_WAIT: Duration = Duration::from_secs(16);
/// A turn without a session shows that the ledger is at fault. The wait then doubles, up to this factor.
const MAX_WAIT_FACTOR: u32 = 4;
const MAX_SMALL_NODE_COUNT: usize = 1000;
/// Up to `MAX_RELAY_WAIT`, at most 2,500 nodes start their turn in a second.
const WAIT_PER_NODE: Duration = Duration::from_micros(800);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    /// A node of a small network may always make direct attempts.
    Unlimited,
    EndsAt(Instant),
    StartsAt(Instant),
}

/// The times at which this node may make direct attempts.
#[derive(Default)]
pub(super) struct TurnSchedule {
    /// Zero in a small network.
    max_wait: Duration,
    /// Since when the node has lacked a session or an answer. A new session alone does not reset it.
    outage_start: Option<Instant>,
    turn: Option<Turn>,
    failed_turn_count: u32,
}

impl TurnSchedule {
    pub fn set_node_count(&mut self, node_count: usize) {
        let max_wait = MAX_RELAY_WAIT.min(WAIT_PER_NODE.mul_f64(node_count as f64));
        self.max_wait = if node_count > MAX_SMALL_NODE_COUNT { max_wait } else { Duration::ZERO };
    }

    /// Returns whether any time is outside this node's turns.
    pub fn has_gaps(&self) -> bool {
        !self.max_wait.is_zero()
    }

    /// Reports that the node waits for the ledger since `time`. Returns the start of that outage.
    pub fn record_wait(&mut self, time: Instant) -> Instant {
        *self.outage_start.get_or_insert(time)
    }

    pub fn record_answer(&mut self) {
        (self.outage_start, self.turn, self.failed_turn_count) = (None, None, 0);
    }

    /// Reports that no replica has accepted the node during a whole turn.
    pub fn record_failed_turn(&mut self) {
        self.failed_turn_count += 1;
    }

    /// Returns the current or the next turn. One that is due lasts from this call on.
    pub fn enter_turn(&mut self, now: Instant) -> Turn {
        let outage_start = self.record_wait(now);
        let start_time = match self.turn {
            _ if !self.has_gaps() => return Turn::Unlimited,
            Some(Turn::EndsAt(end_time)) if now < end_time => return Turn::EndsAt(end_time),
            Some(Turn::EndsAt(end_time)) => {
                end_time
                    + apply_jitter(self.max_wait * 2_u32.saturating_pow(self.failed_turn_count).min(MAX_WAIT_FACTOR))
            }
            Some(Turn::StartsAt(start_time)) => start_time,
            None | Some(Turn::Unlimited) => outage_start + apply_jitter(self.max_wait),
        };
        *self.turn.insert(if now < start_time { Turn::StartsAt(start_time) } else { Turn::EndsAt(now + TURN_DURATION) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_of_any_network_start_within_16_seconds_and_at_most_2500_of_20000_start_in_a_second() {
        for (node_count, max_wait_ms) in [(1001, 801), (5000, 4000), (20_000, 16_000), (100_000, 16_000)] {
            let (outage_start, mut start_counts) = (Instant::now(), [0; 17]);
            for _ in 0..node_count {
                let mut schedule = TurnSchedule::default();
                schedule.set_node_count(node_count);
                let mut wait_start = schedule.record_wait(outage_start);
                for turn_index in 0..2 {
                    let Turn::StartsAt(time) = schedule.enter_turn(wait_start) else { panic!("expected a wait") };
                    assert!(time - wait_start <= Duration::from_millis(max_wait_ms));
                    assert_eq!(schedule.enter_turn(time), Turn::EndsAt(time + TURN_DURATION));
                    start_counts[(time - wait_start).as_secs() as usize] += usize::from(turn_index == 0);
                    wait_start = time + TURN_DURATION;
                }
            }
            assert!(start_counts.iter().all(|count| *count < 2900.max(node_count / 7)), "{start_counts:?}");
        }
    }

    #[test]
    fn wait_doubles_after_each_turn_that_the_ledger_has_failed() {
        let (mut schedule, mut now) = (TurnSchedule::default(), Instant::now());
        schedule.set_node_count(20_000);
        for max_wait in [1, 2, 4, 4].map(|factor| factor * MAX_RELAY_WAIT) {
            let Turn::StartsAt(time) = schedule.enter_turn(now) else { panic!("expected a wait") };
            assert!((max_wait / 2..=max_wait).contains(&(time - now)));
            schedule.enter_turn(time);
            schedule.record_failed_turn();
            now = time + TURN_DURATION;
        }
    }

    #[test]
    fn only_an_answer_postpones_the_turn() {
        let (mut schedule, start_time) = (TurnSchedule::default(), Instant::now());
        assert_eq!(schedule.enter_turn(start_time), Turn::Unlimited);
        schedule.set_node_count(20_000);
        let now = start_time + MAX_RELAY_WAIT;
        assert_eq!(schedule.record_wait(now), start_time);
        assert_eq!(schedule.enter_turn(now), Turn::EndsAt(now + TURN_DURATION));
        schedule.record_answer();
        assert!(matches!(schedule.enter_turn(now), Turn::StartsAt(_)));
    }
}
