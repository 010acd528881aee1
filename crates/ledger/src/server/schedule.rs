//! When the next block is due.

use std::time::Duration;

use tokio::time::Instant;

use sablewire_ledger_client::protocol::MAX_RETRY_INTERVAL;

/// A block that is later than this marks a stall, whose ticks are skipped. A smaller delay is made up.
const STALL_THRESHOLD: Duration = Duration::from_millis(400);
const MAX_RESUMPTION_DELAY: Duration = Duration::from_secs(10);

pub(super) struct TickSchedule {
    interval: Duration,
    /// When the next block is due on the drift-free schedule, or `None` if no block has been produced on it yet.
    scheduled_time: Option<Instant>,
    latest_resumption: Instant,
    pub next_block_time: Instant,
}

impl TickSchedule {
    /// Starts tick 0 at `now`.
    pub fn start(interval: Duration, now: Instant) -> Self {
        Self { interval, scheduled_time: Some(now + interval), latest_resumption: now, next_block_time: now + interval }
    }

    /// Resumes after an outage. The first block waits until nodes have had the time to reconnect and resubmit.
    pub fn resume(interval: Duration, now: Instant) -> Self {
        Self {
            interval,
            scheduled_time: None,
            latest_resumption: now + MAX_RESUMPTION_DELAY,
            next_block_time: now + MAX_RETRY_INTERVAL + interval,
        }
    }

    /// Delays the first block after an outage further. Returns false if it has been produced or can wait no longer.
    pub fn postpone_resumption(&mut self, now: Instant) -> bool {
        let can_postpone = self.scheduled_time.is_none() && now < self.latest_resumption;
        if can_postpone {
            self.next_block_time = now + MAX_RETRY_INTERVAL;
        }
        can_postpone
    }

    /// Returns how long the first block after an outage has waited, or `None` if it has been produced.
    pub fn measure_hold(&self, now: Instant) -> Option<Duration> {
        self.scheduled_time.is_none().then(|| now + MAX_RESUMPTION_DELAY - self.latest_resumption)
    }

    /// Schedules the block after the one that was proposed at `now`. Returns whether the ticks had stalled.
    pub fn advance(&mut self, now: Instant) -> bool {
        let timely_schedule = self.scheduled_time.filter(|scheduled_time| now <= *scheduled_time + STALL_THRESHOLD);
        let scheduled_time = timely_schedule.unwrap_or(now) + self.interval;
        self.scheduled_time = Some(scheduled_time);
        // A delay is made up at no more than twice the tick rate.
        self.next_block_time = scheduled_time.max(now + self.interval / 2);
        timely_schedule.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_block_after_an_outage_can_be_postponed() {
        let start = Instant::now();
        let mut schedule = TickSchedule::resume(Duration::from_millis(50), start);
        let first_time = schedule.next_block_time;
        assert!(schedule.postpone_resumption(first_time) && schedule.next_block_time > first_time);
        assert!(!schedule.postpone_resumption(start + MAX_RESUMPTION_DELAY));
        assert!(schedule.advance(schedule.next_block_time));
        assert!(!schedule.postpone_resumption(schedule.next_block_time));
    }

    #[test]
    fn delays_are_made_up_gradually_and_stalls_are_skipped() {
        let start = Instant::now();
        let mut schedule = TickSchedule::start(Duration::from_millis(50), start);
        for (proposal_ms, expected_stall, expected_next_ms) in [
            (60, false, 100),
            (170, false, 195),
            (195, false, 220),
            (220, false, 250),
            (5000, true, 5050),
            (5051, false, 5100),
        ] {
            assert_eq!(
                schedule.advance(start + Duration::from_millis(proposal_ms)),
                expected_stall,
                "{proposal_ms} ms"
            );
            assert_eq!(schedule.next_block_time - start, Duration::from_millis(expected_next_ms), "{proposal_ms} ms");
        }
    }
}
