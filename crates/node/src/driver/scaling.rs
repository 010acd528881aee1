//! Starts the worker, WAL and history threads when the load needs them, and stops them afterwards.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use sablewire_proto::Timestamp;

use super::Driver;
use crate::{affinity::CORE_COUNT, limits::INPUT_BUDGET_BYTES_PER_WORKER};

const MAX_DEFAULT_WORKER_COUNT: usize = 8;
const PERIOD_MS: u64 = 50;
/// A node with a lower rate of inputs, adds and calls cannot fill a core, and does not read its CPU time.
const MIN_OPERATIONS_PER_SECOND: u64 = 1000;
/// The busy cores of the process at which the threads start. A node on a saturated machine rarely gets that many.
const START_CORE_USAGE: f64 = 0.5;
/// The threads stop after the process has stayed below this usage for `STOP_DELAY_MS`.
const STOP_CORE_USAGE: f64 = 0.3;
const STOP_DELAY_MS: u64 = 2000;

#[derive(Default)]
pub struct WorkerDemand {
    /// The `worker_threads` of the configuration.
    fixed_count: Option<usize>,
    period_start: Timestamp,
    /// At `period_start`, if the previous period had enough operations.
    start_cpu_time: Option<Duration>,
    operation_count: u64,
    /// `None` while one thread suffices.
    last_busy_time: Option<Timestamp>,
    /// What the workers have added to the input budget.
    budget_bytes: usize,
}

impl WorkerDemand {
    pub fn new(fixed_count: Option<usize>) -> Self {
        Self { fixed_count, ..Self::default() }
    }

    pub fn record_operations(&mut self, operation_count: usize) {
        self.operation_count += operation_count as u64;
    }

    /// Starts the workers for a burst whose CPU time would show only once it has delayed the driver.
    pub fn expect_load(&mut self, now: Timestamp) {
        self.last_busy_time = Some(now);
    }

    /// Returns whether the load needs workers.
    fn update_demand(&mut self, now: Timestamp, read_cpu_time: impl FnOnce() -> Duration) -> bool {
        let elapsed_ms = now.ms_since(self.period_start);
        if elapsed_ms >= PERIOD_MS {
            let cpu_time = (1000 * self.operation_count >= MIN_OPERATIONS_PER_SECOND * elapsed_ms).then(read_cpu_time);
            let used_time = cpu_time.zip(self.start_cpu_time).map_or(Duration::ZERO, |(end, start)| end - start);
            let core_usage = used_time.div_duration_f64(Duration::from_millis(elapsed_ms));
            if core_usage >= if self.last_busy_time.is_some() { STOP_CORE_USAGE } else { START_CORE_USAGE } {
                self.last_busy_time = Some(now);
            }
            self.last_busy_time.take_if(|time| now.ms_since(*time) >= STOP_DELAY_MS);
            (self.period_start, self.start_cpu_time, self.operation_count) = (now, cpu_time, 0);
        }
        self.last_busy_time.is_some()
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

impl Driver {
    /// Call it once in each cycle.
    pub(super) fn scale_threads(&mut self) -> anyhow::Result<()> {
        let (demand, network) = (&mut self.worker_demand, &self.network);
        let worker_count = demand.fixed_count.unwrap_or_else(|| match demand.update_demand(self.now, read_cpu_time) {
            true => (*CORE_COUNT - 1).min(MAX_DEFAULT_WORKER_COUNT),
            false => 0,
        });
        if worker_count != network.workers.count_threads() {
            tracing::info!(worker_count, "changed the number of worker threads");
            if worker_count == 0 {
                network.workers.stop_threads();
            } else {
                network.workers.start_threads(worker_count)?;
            }
            self.storage.set_threads(worker_count > 0)?;
            sablewire_memory::set_buffer_reuse(worker_count > 0);
        }
        // Queued messages can hold a part of the budget, which a later cycle then removes.
        let budget_bytes = worker_count * INPUT_BUDGET_BYTES_PER_WORKER;
        if budget_bytes > demand.budget_bytes {
            network.input_budget.add_permits(budget_bytes - demand.budget_bytes);
            demand.budget_bytes = budget_bytes;
        } else if budget_bytes < demand.budget_bytes {
            demand.budget_bytes -= network.input_budget.forget_permits(demand.budget_bytes - budget_bytes);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demand_follows_the_core_usage_with_hysteresis() {
        let (mut demand, mut now, mut cpu_time) = (WorkerDemand::default(), Timestamp(0), Duration::ZERO);
        for (duration_ms, operations_per_cycle, core_usage, expected) in [
            (1000, 5, 1.0, false),
            (1000, 100, 0.4, false),
            (60, 100, 0.6, true),
            (5000, 100, 0.4, true),
            (1900, 100, 0.2, true),
            (200, 100, 0.2, false),
            (110, 100, 3.0, true),
            (2100, 0, 0.0, false),
        ] {
            for _ in 0..duration_ms / 10 {
                (now, cpu_time) = (now.add_ms(10), cpu_time + Duration::from_millis(10).mul_f64(core_usage));
                demand.record_operations(operations_per_cycle);
                demand.update_demand(now, || cpu_time);
            }
            assert_eq!(demand.last_busy_time.is_some(), expected, "at {now:?}");
        }
    }

    #[test]
    fn small_node_does_not_read_its_cpu_time() {
        let mut demand = WorkerDemand::default();
        for index in 0..1000 {
            demand.record_operations(1);
            assert!(!demand.update_demand(Timestamp(2 * index), || panic!("cycle {index} has read the CPU time")));
        }
    }
}
