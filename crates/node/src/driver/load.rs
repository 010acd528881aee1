//! Tells a standing input queue from a burst or a stall of the process. See journal/overload-control.md.

use std::time::Duration;

use sablewire_proto::Timestamp;
use sablewire_switch::Load;

/// The queue delays between which the refused share of the unendorsed forwards rises from none to all.
const UNENDORSED_DELAYS_MS: [f32; 2] = [300.0, 600.0];
/// The same for the endorsed ones. A refusal wastes the work of every earlier hop, so these exceed the delay at which senders
/// slow down. An add, its fulfill and its settle each wait in the queue, and together must meet the claim deadline.
const ENDORSED_DELAYS_MS: [f32; 2] = [600.0, 1200.0];
/// A shorter queue is late because the process did not run, and refusing would not help.
const MIN_QUEUE_LENGTH: usize = 32;
const MIN_BACKLOG_DURATION_MS: u64 = 500;

#[derive(Default)]
pub struct LoadEstimator {
    backlog_since: Option<Timestamp>,
}

impl LoadEstimator {
    /// `queue_delay` is the age of the oldest input at the start of a cycle, and `queue_length` the number of inputs or
    /// of adds, whichever is greater.
    pub fn estimate_load(&mut self, now: Timestamp, queue_delay: Duration, queue_length: usize) -> Load {
        let delay_ms = queue_delay.as_millis() as f32;
        if delay_ms <= UNENDORSED_DELAYS_MS[0] || queue_length < MIN_QUEUE_LENGTH {
            self.backlog_since = None;
            return Load::default();
        }
        if now.ms_since(*self.backlog_since.get_or_insert(now)) < MIN_BACKLOG_DURATION_MS {
            return Load::default();
        }
        let compute_share =
            |[start_ms, end_ms]: [f32; 2]| ((delay_ms - start_ms) / (end_ms - start_ms)).clamp(0.0, 1.0);
        Load {
            unendorsed_share: compute_share(UNENDORSED_DELAYS_MS),
            endorsed_share: compute_share(ENDORSED_DELAYS_MS),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_load_requires_a_standing_queue() {
        let mut estimator = LoadEstimator::default();
        for (time_ms, delay_ms, queue_length, (unendorsed_share, endorsed_share)) in [
            (0, 3000, 500, (0.0, 0.0)),
            (499, 450, 500, (0.0, 0.0)),
            (500, 450, 500, (0.5, 0.0)),
            (700, 750, 500, (1.0, 0.25)),
            (800, 3000, 500, (1.0, 1.0)),
            (900, 3000, 31, (0.0, 0.0)),
            (2000, 3000, 500, (0.0, 0.0)),
            (3000, 300, 500, (0.0, 0.0)),
            (3001, 3000, 500, (0.0, 0.0)),
        ] {
            let load = estimator.estimate_load(Timestamp(time_ms), Duration::from_millis(delay_ms), queue_length);
            assert_eq!(load, Load { unendorsed_share, endorsed_share }, "at {time_ms} ms");
        }
    }
}
