//! Lets input accumulate between the cycles of a busy node, so that it shares a wake-up, a proof and a write.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

/// The input rate is measured over this many batch intervals.
const MEASURED_INTERVAL_COUNT: u32 = 32;
/// A batch of this many inputs has amortized its fixed costs, and a pause would only limit the throughput.
const FULL_BATCH_INPUT_COUNT: usize = 128;

/// The time before which the driver's thread does not poll its sockets.
#[derive(Clone, Default)]
pub struct ResumeTime(Arc<Mutex<Option<Instant>>>);

impl ResumeTime {
    /// Call it when the runtime has sent everything and is about to wait. Input does not wake a thread that sleeps here.
    pub fn sleep_until_reached(&self) {
        let resume_time = self.0.lock().unwrap().take();
        if let Some(time) = resume_time {
            std::thread::sleep(time.saturating_duration_since(Instant::now()));
        }
    }
}

pub struct Pacer {
    interval: Duration,
    resume_time: ResumeTime,
    period_start: Instant,
    /// Of the previous period and of the current one.
    input_counts: [usize; 2],
}

impl Pacer {
    pub fn new(interval: Duration, resume_time: ResumeTime) -> Self {
        Self { interval, resume_time, period_start: Instant::now(), input_counts: [0; 2] }
    }

    /// Returns whether the node receives at least one input per interval. Below that rate, batches would not form.
    pub fn is_active(&self) -> bool {
        !self.interval.is_zero() && self.input_counts.iter().any(|count| *count >= MEASURED_INTERVAL_COUNT as usize)
    }

    pub fn record_cycle(&mut self, start_time: Instant, input_count: usize) {
        let (period, elapsed) = (self.interval * MEASURED_INTERVAL_COUNT, start_time - self.period_start);
        if elapsed >= period {
            self.input_counts = [if elapsed < 2 * period { self.input_counts[1] } else { 0 }, 0];
            self.period_start = start_time;
        }
        self.input_counts[1] += input_count;
        let is_pausing = self.is_active() && input_count < FULL_BATCH_INPUT_COUNT;
        *self.resume_time.0.lock().unwrap() = is_pausing.then(|| start_time + self.interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_node_with_small_batches_pauses() {
        for (interval_ms, gap_ms, input_count, expected) in
            [(10, 5, 1, true), (10, 20, 1, false), (10, 5, FULL_BATCH_INPUT_COUNT, false), (0, 1, 100, false)]
        {
            let mut pacer = Pacer::new(Duration::from_millis(interval_ms), ResumeTime::default());
            let start_time = pacer.period_start;
            for index in 0..100 {
                pacer.record_cycle(start_time + Duration::from_millis(index * gap_ms), input_count);
            }
            assert_eq!(pacer.resume_time.0.lock().unwrap().is_some(), expected, "gap_ms {gap_ms}");
            pacer.record_cycle(start_time + Duration::from_secs(10), 1);
            assert!(!pacer.is_active());
        }
    }
}
