//! Searches a busy sender's routes and builds its onions on blocking threads, which start on demand and exit when idle.

use sablewire_switch::{JobKind, PaymentJobOutcome, Switch};
use tokio::{sync::mpsc, task};

use crate::{affinity::CORE_COUNT, input::Input};

/// Four threads build about 100,000 onions a second, which is more than the driver can send.
const MAX_FAST_JOB_COUNT: usize = 4;
pub const MAX_PAYMENT_WORKER_COUNT: usize = MAX_FAST_JOB_COUNT + MAX_FAST_JOB_COUNT.div_ceil(2);
/// Fewer attempts are not divided among threads. This many take about a millisecond.
const MIN_FAST_ATTEMPT_COUNT: usize = 24;
const MAX_FAST_ATTEMPT_COUNT: usize = 256;
const MAX_SLOW_ATTEMPT_COUNT: usize = 16;

pub struct PaymentWorkers {
    inputs: mpsc::Sender<Input>,
    /// By `JobKind`.
    running_counts: [usize; 2],
}

impl PaymentWorkers {
    pub fn new(inputs: mpsc::Sender<Input>) -> Self {
        Self { inputs, running_counts: [0; 2] }
    }

    pub fn start_jobs(&mut self, switch: &mut Switch) {
        for kind in [JobKind::Fast, JobKind::Slow] {
            while let queued_count @ 1.. = switch.count_queued_attempts(kind)
                && let idle_count @ 1.. = compute_thread_count(kind) - self.running_counts[kind as usize]
                // A thread finishes at most one job in a cycle, so the jobs must grow with the cycles.
                && let attempt_count = queued_count.div_ceil(idle_count)
                && let Some(job) = switch.start_payment_job(kind, limit_attempt_count(kind, attempt_count))
            {
                self.running_counts[kind as usize] += 1;
                let inputs = self.inputs.clone();
                task::spawn_blocking(move || _ = inputs.blocking_send(Input::PaymentJob(job.run())));
            }
        }
    }

    pub fn finish_job(&mut self, switch: &mut Switch, outcome: PaymentJobOutcome) {
        self.running_counts[outcome.kind as usize] -= 1;
        switch.finish_payment_job(outcome);
    }
}

fn compute_thread_count(kind: JobKind) -> usize {
    // One core is left to the driver.
    let thread_count = (*CORE_COUNT - 1).clamp(1, MAX_FAST_JOB_COUNT);
    if kind == JobKind::Fast { thread_count } else { thread_count.div_ceil(2) }
}

fn limit_attempt_count(kind: JobKind, attempt_count: usize) -> usize {
    match kind {
        JobKind::Fast => attempt_count.clamp(MIN_FAST_ATTEMPT_COUNT, MAX_FAST_ATTEMPT_COUNT),
        JobKind::Slow => attempt_count.min(MAX_SLOW_ATTEMPT_COUNT),
    }
}
