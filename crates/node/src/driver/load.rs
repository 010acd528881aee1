//! Tells a standing input queue from a burst or a stall of the process.

use std::time::Duration;

use sablewire_proto::Timestamp;
use sablewire_switch::Load;

const HIGH_QUEUE_DELAY: Duration = Duration::from_millis(50);
const SATURATED_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// A shorter queue is late because the process did not run, and refusing would not help.
const MIN_INPUT_COUNT: usize = 32;
const MIN_BACKLOG_DURATION_MS: u64 = 500;

#[derive(Default)]
pub struct LoadEstimator {
    backlog_since: Option<Timestamp>,
}

impl LoadEstimator {
    /// `queue_delay` is the age of the oldest of `input_count` queued inputs at the start of a cycle.
    pub fn estimate_load(&mut self, now: Timestamp, queue_delay: Duration, input_count: usize) -> Load {
        if queue_delay < HIGH_QUEUE_DELAY || input_count < MIN_INPUT_COUNT {
            self.backlog_since = None;
            Load::Normal
        } else if now.ms_since(*self.backlog_since.get_or_insert(now)) < MIN_BACKLOG_DURATION_MS {
            Load::Normal
        } else if queue_delay < SATURATED_QUEUE_DELAY {
            Load::High
        } else {
            Load::Saturated
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_load_requires_a_standing_queue() {
        let mut estimator = LoadEstimator::default();
        for (time_ms, delay_ms, input_count, expected) in [
            (0, 3000, 500, Load::Normal),
            (499, 60, 500, Load::Normal),
            (500, 60, 500, Load::High),
            (800, 250, 500, Load::Saturated),
            (900, 250, 31, Load::Normal),
            (2000, 250, 500, Load::Normal),
            (3000, 49, 500, Load::Normal),
        ] {
            let load = estimator.estimate_load(Timestamp(time_ms), Duration::from_millis(delay_ms), input_count);
            assert_eq!(load, expected, "at {time_ms} ms");
        }
    }
}
