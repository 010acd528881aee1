//! Searches a busy sender's routes and builds its onions on blocking threads, which start on demand and exit when idle.

use sablewire_switch::{JobKind, PaymentJobOutcome, Switch};
use tokio::{sync::mpsc, task};

use crate::{affinity::CORE_COUNT, input::Input};

/// Four threads build about 100,000 onions a second, which is more than the driver can send.
const MAX_FAST_JOB_COUNT: usize = 4;
pub const MAX_PAYMENT_WORKER_COUNT: usize = MAX_FAST_JOB_COUNT + MAX_FAST_JOB_COUNT.div_ceil(2);
/// The attempts of one job, by `JobKind`. A thread reports each of its jobs by itself, so that the hops of a route work on
/// different attempts at the same time.
const JOB_ATTEMPT_COUNTS: [usize; 2] = [32, 4];
/// The most jobs that a thread takes at once.
const MAX_THREAD_JOB_COUNTS: [usize; 2] = [8, 4];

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
            {
                // A thread is started at most once in a cycle, so its share must grow with the cycles.
                let attempt_count = JOB_ATTEMPT_COUNTS[kind as usize];
                let job_count =
                    queued_count.div_ceil(idle_count * attempt_count).min(MAX_THREAD_JOB_COUNTS[kind as usize]);
                let jobs = Vec::from_iter((0..job_count).map_while(|_| switch.start_payment_job(kind, attempt_count)));
                self.running_counts[kind as usize] += 1;
                let inputs = self.inputs.clone();
                task::spawn_blocking(move || {
                    for (remaining_count, job) in (0..jobs.len()).rev().zip(jobs) {
                        _ = inputs
                            .blocking_send(Input::PaymentJob { outcome: job.run(), is_last: remaining_count == 0 });
                    }
                });
            }
        }
    }

    /// `is_last` is set if the job's thread has no further one.
    pub fn finish_job(&mut self, switch: &mut Switch, outcome: PaymentJobOutcome, is_last: bool) {
        self.running_counts[outcome.kind as usize] -= usize::from(is_last);
        switch.finish_payment_job(outcome);
    }
}

fn compute_thread_count(kind: JobKind) -> usize {
    // One core is left to the driver.
    let thread_count = (*CORE_COUNT - 1).clamp(1, MAX_FAST_JOB_COUNT);
    if kind == JobKind::Fast { thread_count } else { thread_count.div_ceil(2) }
}
