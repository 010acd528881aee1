//! Lets batches grow with the load of the machine, where they save wake-ups, proofs and writes.

use std::{
    convert::Infallible,
    fs,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::Context;
use rustix::thread::{CpuSet, sched_getaffinity};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The interval rises from 0 to its maximum between these shares of busy CPU time.
const UTILIZATION_RANGE: [f64; 2] = [0.4, 0.9];
/// The weight of one sample.
const SAMPLE_WEIGHT: f64 = 0.4;

pub struct Pacing {
    max_interval: Duration,
    interval_us: AtomicU64,
}

impl Pacing {
    pub fn new(max_interval: Duration) -> Self {
        Self { max_interval, interval_us: AtomicU64::new(0) }
    }

    /// Returns the least time between two wake-ups of a node.
    pub fn get_interval(&self) -> Duration {
        Duration::from_micros(self.interval_us.load(Relaxed))
    }

    pub fn follow_load(&self) -> anyhow::Result<Infallible> {
        let (cores, mut previous, mut utilization) = (sched_getaffinity(None)?, None::<[u64; 2]>, 0.0);
        loop {
            let [idle, total] =
                sum_cpu_ticks(&fs::read_to_string("/proc/stat").context("cannot read /proc/stat")?, &cores);
            if let Some([previous_idle, previous_total]) = previous.replace([idle, total])
                && total > previous_total
            {
                let sample = 1.0 - idle.saturating_sub(previous_idle) as f64 / (total - previous_total) as f64;
                utilization += SAMPLE_WEIGHT * (sample - utilization);
                self.interval_us.store(compute_interval(self.max_interval, utilization).as_micros() as u64, Relaxed);
            }
            thread::sleep(SAMPLE_INTERVAL);
        }
    }
}

fn compute_interval(max_interval: Duration, utilization: f64) -> Duration {
    let [low, high] = UTILIZATION_RANGE;
    max_interval.mul_f64(((utilization - low) / (high - low)).clamp(0.0, 1.0))
}

/// Returns the idle and the total time of `cores`. The fields of a line are user, nice, system, idle, iowait, irq,
/// softirq and steal time.
fn sum_cpu_ticks(statistics: &str, cores: &CpuSet) -> [u64; 2] {
    let parse_line = |line: &str| {
        let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|core| *core < CpuSet::MAX_CPU && cores.is_set(*core))?;
        let ticks: Vec<u64> = fields.split(' ').take(8).filter_map(|field| field.parse().ok()).collect();
        Some([ticks.get(3..5)?.iter().sum::<u64>(), ticks.iter().sum()])
    };
    statistics.lines().filter_map(parse_line).fold([0; 2], |sum, ticks| [sum[0] + ticks[0], sum[1] + ticks[1]])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_utilization_of_the_permitted_cores() {
        let mut cores = CpuSet::new();
        cores.set(1);
        let statistics = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 1 1 1 1 1 1 1 0 0\ncpu1 50 5 10 30 5 0 0 0 7 0\nintr 1 2\n";
        assert_eq!(sum_cpu_ticks(statistics, &cores), [35, 100]);
        for (utilization, expected_ms) in [(0.0, 0), (0.4, 0), (0.66, 8), (1.0, 16)] {
            assert_eq!(compute_interval(Duration::from_millis(16), utilization).as_millis(), expected_ms);
        }
    }
}
