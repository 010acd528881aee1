//! Searches a busy sender's routes and builds its onions on blocking threads, which start on demand and exit when idle.

use sablewire_proto::Timestamp;
use sablewire_switch::{OnionJobOutcome, Switch};
use tokio::{sync::mpsc, task};

use super::Driver;
use crate::{affinity::CORE_COUNT, input::Input};

/// Four threads build about 100,000 onions a second, which is more than the driver can send.
pub const MAX_ONION_WORKER_COUNT: usize = 4;
/// Fewer attempts are not divided among threads. This many take about a millisecond.
const MIN_SPLIT_ATTEMPT_COUNT: usize = 24;
const PERIOD_MS: u64 = 100;
/// Below this many payments in a period, onions take under a tenth of the driver's time, and a job would only add latency.
const MIN_PAYMENTS_PER_PERIOD: usize = 200;

pub struct OnionWorkers {
    inputs: mpsc::Sender<Input>,
    running_count: usize,
    period_start: Timestamp,
    /// Of the previous period and of the current one.
    payment_counts: [usize; 2],
}

impl OnionWorkers {
    pub fn new(inputs: mpsc::Sender<Input>) -> Self {
        Self { inputs, running_count: 0, period_start: Timestamp(0), payment_counts: [0; 2] }
    }

    /// Counts a new payment, and returns whether the node is busy enough for jobs.
    fn record_payment(&mut self, now: Timestamp) -> bool {
        let elapsed_ms = now.ms_since(self.period_start);
        if elapsed_ms >= PERIOD_MS {
            self.payment_counts = [if elapsed_ms < 2 * PERIOD_MS { self.payment_counts[1] } else { 0 }, 0];
            self.period_start = now;
        }
        self.payment_counts[1] += 1;
        self.payment_counts.iter().any(|count| *count >= MIN_PAYMENTS_PER_PERIOD)
    }

    pub(super) fn start_jobs(&mut self, switch: &mut Switch) {
        if switch.count_queued_onions() == 0 {
            return;
        }
        // One core is left to the driver.
        let worker_count = (*CORE_COUNT - 1).clamp(1, MAX_ONION_WORKER_COUNT);
        // A thread finishes at most one job in a cycle, so the jobs must grow with the cycles.
        while let idle_count @ 1.. = worker_count - self.running_count
            && let attempt_count = switch.count_queued_onions().div_ceil(idle_count).max(MIN_SPLIT_ATTEMPT_COUNT)
            && let Some(job) = switch.start_onion_job(attempt_count)
        {
            self.running_count += 1;
            let inputs = self.inputs.clone();
            task::spawn_blocking(move || _ = inputs.blocking_send(Input::Onions(job.run())));
        }
    }
}

impl Driver {
    pub(super) fn finish_onion_job(&mut self, outcome: OnionJobOutcome) {
        self.onion_workers.running_count -= 1;
        self.switch.finish_onion_job(outcome);
    }

    /// Call it for each new payment. It decides where the next onions are built.
    pub fn record_payment(&mut self) {
        let is_busy = self.onion_workers.record_payment(self.now);
        self.switch.enable_onion_jobs(is_busy && *CORE_COUNT > 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_follow_the_payment_rate() {
        let mut workers = OnionWorkers::new(mpsc::channel(1).0);
        for (second, payments_per_ms, expected) in [(1, 1, false), (2, 3, true), (3, 1, false), (4, 3, true)] {
            let times = (0..1000 * payments_per_ms).map(|index| Timestamp(1000 * second + index / payments_per_ms));
            let results: Vec<_> = times.map(|time| workers.record_payment(time)).collect();
            assert!(results[results.len() / 4..].iter().all(|is_busy| *is_busy == expected), "second {second}");
        }
        assert!(!workers.record_payment(Timestamp(5200)));
    }
}
