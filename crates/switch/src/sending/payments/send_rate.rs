//! How many payments may start, from the rate at which they settle. See journal/overload-control.md.

use crate::runtime::NodeTime;

/// A payment is slow if it has waited longer than this in the queues of its route.
pub(super) const SLOW_DELAY_MS: u16 = 300;
/// Two payments with a longer delay start a congestion. A sender with few payments would otherwise need seconds to notice it.
const SEVERE_DELAY_MS: u16 = 600;
const SEVERE_SAMPLE_WEIGHT: f32 = 0.33;
/// The time constant of the counts of recent payments.
const RATE_PERIOD_MS: f32 = 500.0;
/// The time constant of the highest recent rate, and of the usual delay.
const PEAK_PERIOD_MS: f32 = 5000.0;
/// So many payments may start in one `RATE_PERIOD_MS` without any result.
const INITIAL_START_COUNT: f32 = 32.0;
/// Each payment that settles lets this many start. Queues grow for up to a second before the slow payments return.
const STARTS_PER_SETTLE: f32 = 2.0;
/// The least number of settles for each request in a queue that drains. The usual load after an overload gives fewer.
const DRAINING_RATIO: f32 = 4.0;
/// A lower `settle_count` means that no payment has settled for some seconds.
const MIN_DRAINING_SETTLE_COUNT: f32 = 0.01;
/// The weight of one payment in the averages.
const SAMPLE_WEIGHT: f32 = 0.125;
/// The share of slow payments at which a congestion starts, and that below which it can end.
const SLOW_SHARES: [f32; 2] = [0.5, 0.25];
/// The demand includes the rate that would start the waiting payments in this time.
const BACKLOG_PERIOD_MS: f32 = 2000.0;
/// The least target. Otherwise it is twice the usual delay, and at most `SLOW_DELAY_MS`.
const MIN_TARGET_MS: f32 = 150.0;
/// The most by which unmet demand multiplies the target.
const MAX_TARGET_FACTOR: f32 = 1.5;
/// If payments stay slow for this long, a lower rate does not help: the delay is a disk's, or other senders ignore it.
const MAX_RESPONSE_MS: u64 = 3000;
/// The target is then `SLOW_DELAY_MS`, and unmet demand multiplies it by at most this.
const MAX_UNRESPONSIVE_FACTOR: f32 = 2.5;

#[derive(Default)]
pub(super) struct SendRate {
    /// Counts that decay with `RATE_PERIOD_MS`.
    request_count: f32,
    start_count: f32,
    settle_count: f32,
    failure_count: f32,
    /// The payments that have left the window. One that has not settled counts by the time that it has spent there.
    exit_count: f32,
    /// The highest recent `start_count`.
    peak_start_count: f32,
    decayed_at: NodeTime,
    /// The duration of a payment without its queueing delay.
    base_duration_ms: f32,
    slow_share: f32,
    slow_since: Option<NodeTime>,
    is_congested: bool,
}

/// The mean queueing delay outside a congestion, with the time of its last sample.
#[derive(Clone, Copy, Default)]
pub(super) struct UsualDelay(Option<(f32, NodeTime)>);

impl UsualDelay {
    /// Samples count by time, so that the many at the start of an overload change little.
    pub fn record_delay(&mut self, now: NodeTime, delay_ms: u16) {
        let delay_ms = f32::from(delay_ms.min(SLOW_DELAY_MS));
        let (mean_ms, sampled_at) = self.0.unwrap_or((delay_ms, now));
        let weight = (now.ms_since(sampled_at) as f32 / PEAK_PERIOD_MS).min(SAMPLE_WEIGHT);
        self.0 = Some((mean_ms + weight * (delay_ms - mean_ms), now));
    }

    fn get_ms(self) -> f32 {
        self.0.map_or(SLOW_DELAY_MS.into(), |(mean_ms, _)| mean_ms)
    }
}

impl SendRate {
    /// Call it before any other method at a new time. A congestion does not end while payments wait.
    pub fn set_time(&mut self, now: NodeTime, has_waiters: bool) {
        let elapsed_ms = now.ms_since(std::mem::replace(&mut self.decayed_at, now)) as f32;
        let factor = 1.0 / (1.0 + elapsed_ms / RATE_PERIOD_MS);
        let Self { request_count, start_count, settle_count, failure_count, exit_count, .. } = self;
        for count in [request_count, start_count, settle_count, failure_count, exit_count] {
            *count *= factor;
        }
        self.peak_start_count /= 1.0 + elapsed_ms / PEAK_PERIOD_MS;
        if elapsed_ms >= PEAK_PERIOD_MS {
            self.slow_share = 0.0;
        }
        self.is_congested &= has_waiters || self.slow_share > SLOW_SHARES[1];
    }

    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// Returns whether payments settle much faster than they are requested, as after a burst.
    pub fn is_draining(&self) -> bool {
        self.settle_count > (DRAINING_RATIO * self.request_count).max(MIN_DRAINING_SETTLE_COUNT)
    }

    pub fn get_peak_starts_per_ms(&self) -> f32 {
        self.peak_start_count / RATE_PERIOD_MS
    }

    /// Returns whether the recent results allow another start. A failure replaces its payment, and a settle adds one.
    pub fn has_start_budget(&self) -> bool {
        self.start_count < INITIAL_START_COUNT + STARTS_PER_SETTLE * self.settle_count + self.failure_count
    }

    /// Returns the limit on the payments in flight, if there is a congestion.
    ///
    /// By Little's law, the rate of the exits stays as it is while the delay meets the target, and otherwise moves towards it.
    /// A sender that meets less of its demand has a higher target, and so gains on the others.
    pub fn compute_window(&self, waiter_count: usize, usual_delay: UsualDelay) -> Option<f32> {
        self.is_congested.then(|| {
            let slow_ms = f32::from(SLOW_DELAY_MS);
            let demand = self.request_count + waiter_count as f32 * RATE_PERIOD_MS / BACKLOG_PERIOD_MS;
            let (target_ms, max_factor) = match self.slow_since {
                Some(since) if self.decayed_at.ms_since(since) >= MAX_RESPONSE_MS => (slow_ms, MAX_UNRESPONSIVE_FACTOR),
                _ => ((2.0 * usual_delay.get_ms()).clamp(MIN_TARGET_MS, slow_ms), MAX_TARGET_FACTOR),
            };
            let factor = ((demand + 1.0) / (self.start_count + 1.0)).clamp(1.0, max_factor);
            let duration_ms = self.base_duration_ms + factor * target_ms;
            1.0 + self.exit_count * duration_ms / RATE_PERIOD_MS
        })
    }

    pub fn record_request(&mut self) {
        self.request_count += 1.0;
    }

    pub fn record_start(&mut self) {
        self.start_count += 1.0;
        self.peak_start_count = self.peak_start_count.max(self.start_count);
    }

    /// Records a payment that leaves the window unsettled after `duration_ms`. The window grows by the room that it has
    /// taken, so that such payments do not reduce the rate of the others.
    pub fn record_failure(&mut self, duration_ms: u64) {
        self.failure_count += 1.0;
        self.exit_count += (duration_ms as f32 / (self.base_duration_ms + f32::from(SLOW_DELAY_MS))).min(1.0);
    }

    /// Records a payment that has settled after `duration_ms` in the window, and has waited `delay_ms` in queues.
    pub fn record_settle(&mut self, duration_ms: Option<u64>, delay_ms: u16, is_retry: bool) {
        self.settle_count += 1.0;
        // Under load the waits that no fulfill reports grow too, and would enlarge the window.
        if let Some(duration_ms) = duration_ms.filter(|_| !is_retry && delay_ms <= SLOW_DELAY_MS / 2) {
            let base_ms = duration_ms.saturating_sub(delay_ms.into()) as f32;
            self.base_duration_ms += SAMPLE_WEIGHT * (base_ms - self.base_duration_ms);
        }
        self.record_sample(delay_ms);
    }

    /// Call it for each settled payment that `record_failure` has not counted.
    pub fn record_exit(&mut self) {
        self.exit_count += 1.0;
    }

    pub fn record_sample(&mut self, delay_ms: u16) {
        let weight = if delay_ms > SEVERE_DELAY_MS { SEVERE_SAMPLE_WEIGHT } else { SAMPLE_WEIGHT };
        self.slow_share += weight * (f32::from(delay_ms > SLOW_DELAY_MS) - self.slow_share);
        let is_mostly_slow = self.slow_share > SLOW_SHARES[0];
        self.slow_since = is_mostly_slow.then(|| self.slow_since.unwrap_or(self.decayed_at));
        self.is_congested |= is_mostly_slow;
    }
}
