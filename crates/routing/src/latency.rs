//! The time that hops and forwarders take, learned from the round trips of this node's own attempts.
//!
//! A round trip has two parts. Its path rarely changes, and is split among the hops. Its queue is reported by the forwarders,
//! changes within seconds, and is charged to all of them that could have made up the report.

use foldhash::HashMap;
use sablewire_proto::{Timestamp, wire::RouteQueue};

use crate::knowledge::{Pair, limit_entry_count, remap_pair};

/// A shorter time for each hop is noise. A sender that sees no longer one keeps no table.
const MIN_SIGNIFICANT_MS: f32 = 20.0;
/// A smaller difference from the typical hop or queue is not worth a higher fee.
const TOLERANCE_MS: f32 = 50.0;
/// The standard deviations of an unmeasured hop, of the best known hop, and of one measurement.
const PRIOR_DEVIATION_MS: f32 = 80.0;
const MIN_DEVIATION_MS: f32 = 20.0;
const SAMPLE_DEVIATION_MS: f32 = 10.0;
/// Anyone on a route can add a delay, so this share of an unexpected one counts as noise. That bounds a sample's effect.
const OUTLIER_SHARE: f32 = 0.25;
const PATH_MEMORY_MS: u64 = 600_000;
/// The time in which a forwarder's delay falls linearly to 0.
const QUEUE_MEMORY_MS: u64 = 30_000;
const MAX_QUEUE_DELAY_MS: f32 = 3000.0;
/// The weight of one attempt in the typical values.
const SAMPLE_WEIGHT: f32 = 1.0 / 16.0;

/// What the sender has measured for a fulfilled attempt that its receiver did not announce to hold.
#[derive(Clone, Copy, Debug)]
pub struct AttemptTiming {
    /// The least round trip of the first hop.
    pub first_hop_ms: u16,
    /// Untrusted, apart from the first hop's part.
    pub queue: RouteQueue,
}

/// How much longer than published a hop's round trip is.
#[derive(Clone, Copy)]
struct PathExcess {
    mean_ms: f32,
    variance: f32,
    updated_at: Timestamp,
}

#[derive(Clone, Copy, Default)]
struct QueueDelay {
    delay_ms: f32,
    /// The typical queue at that time. The delay no longer counts as far as that has risen since.
    typical_ms: f32,
    updated_at: Timestamp,
}

#[derive(Clone, Default)]
pub(crate) struct LatencyTable {
    /// The pair of a receiver with itself stands for its response time.
    paths: HashMap<Pair, PathExcess>,
    /// The estimate for a hop without an entry.
    typical_excess_ms: f32,
    queues: HashMap<u32, QueueDelay>,
    /// Of a whole route. In a general overload a detour would only add to it, so only longer queues are charged.
    typical_queue_ms: f32,
    pruned_at: Timestamp,
}

impl QueueDelay {
    fn evaluate(&self, now: Timestamp) -> f32 {
        self.delay_ms * QUEUE_MEMORY_MS.saturating_sub(now.ms_since(self.updated_at)) as f32 / QUEUE_MEMORY_MS as f32
    }
}

impl LatencyTable {
    pub fn has_queues(&self) -> bool {
        !self.queues.is_empty()
    }

    /// Returns the time that a forward over `pair` is expected to take beyond its published round trip.
    #[inline]
    pub fn estimate_delay_ms(&self, now: Timestamp, pair: Pair) -> f32 {
        let difference_ms = self.paths.get(&pair).map_or(0.0, |excess| excess.mean_ms - self.typical_excess_ms);
        let significant_ms = difference_ms - difference_ms.clamp(-TOLERANCE_MS, TOLERANCE_MS);
        self.typical_excess_ms + significant_ms + self.get_queue_ms(now, pair.0)
    }

    /// Learns from an attempt over `pairs` that was fulfilled after `round_trip_ms`.
    pub fn record_round_trip(
        &mut self,
        now: Timestamp,
        pairs: &[Pair],
        round_trip_ms: f32,
        timing: AttemptTiming,
        get_published_ms: impl Fn(usize) -> f32,
    ) {
        let later_ms = (round_trip_ms - f32::from(timing.first_hop_ms)).max(0.0);
        // A reported queue counts only as far as the attempt has really waited.
        let queue_ms = f32::from(timing.queue.delay_ms).min(later_ms);
        let hop_index =
            (timing.queue.delay_ms > RouteQueue::MIN_LOCATED_DELAY_MS).then_some(timing.queue.hop_index.into());
        self.record_queue(now, pairs, queue_ms, hop_index);
        let (path_ms, later_pairs) = (later_ms - queue_ms, &pairs[1..]);
        let is_significant = |time_ms: f32| time_ms > MIN_SIGNIFICANT_MS * pairs.len() as f32;
        if !later_pairs.is_empty() && (!self.paths.is_empty() || is_significant(path_ms)) {
            let excess_ms = path_ms - (1..pairs.len()).map(get_published_ms).sum::<f32>();
            if !self.paths.is_empty() || is_significant(excess_ms) {
                self.record_path(now, later_pairs, excess_ms.max(0.0));
            }
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        if now.ms_since(self.pruned_at) >= QUEUE_MEMORY_MS {
            self.pruned_at = now;
            self.queues.retain(|_, queue| queue.evaluate(now) > 0.0);
            self.paths.retain(|_, excess| now.ms_since(excess.updated_at) < PATH_MEMORY_MS);
            if self.paths.is_empty() {
                self.typical_excess_ms = 0.0;
            }
        }
    }

    pub fn remap_nodes(self, remap: &impl Fn(u32) -> Option<u32>) -> Self {
        Self {
            paths: self.paths.into_iter().filter_map(|(pair, value)| Some((remap_pair(pair, remap)?, value))).collect(),
            queues: self.queues.into_iter().filter_map(|(node, value)| Some((remap(node)?, value))).collect(),
            ..self
        }
    }

    #[inline]
    fn get_queue_ms(&self, now: Timestamp, node: u32) -> f32 {
        let Some(queue) = self.queues.get(&node) else { return 0.0 };
        (queue.evaluate(now) - (self.typical_queue_ms - queue.typical_ms).max(0.0)).max(0.0)
    }

    /// One step of a Kalman filter without covariances: the error is split in proportion to the hops' variances.
    fn record_path(&mut self, now: Timestamp, pairs: &[Pair], excess_ms: f32) {
        let (_, receiver) = pairs[pairs.len() - 1];
        let priors = pairs.iter().map(|pair| (*pair, self.typical_excess_ms, PRIOR_DEVIATION_MS));
        let estimates: Vec<_> = priors
            .chain([((receiver, receiver), 0.0, PRIOR_DEVIATION_MS / 2.0)])
            .map(|(pair, mean_ms, deviation_ms)| {
                let prior = PathExcess { mean_ms, variance: deviation_ms * deviation_ms, updated_at: now };
                (pair, self.paths.get(&pair).copied().unwrap_or(prior))
            })
            .collect();
        let error_ms = excess_ms - estimates.iter().map(|(_, estimate)| estimate.mean_ms).sum::<f32>();
        let deviation_ms = SAMPLE_DEVIATION_MS + OUTLIER_SHARE * error_ms.max(0.0);
        let variance =
            deviation_ms * deviation_ms + estimates.iter().map(|(_, estimate)| estimate.variance).sum::<f32>();
        limit_entry_count(&mut self.paths, |excess| excess.updated_at);
        for (pair, estimate) in estimates {
            let gain = estimate.variance / variance;
            let mean_ms = (estimate.mean_ms + gain * error_ms).clamp(0.0, excess_ms);
            if !self.paths.contains_key(&pair) && pair.0 != pair.1 {
                self.typical_excess_ms += SAMPLE_WEIGHT * (mean_ms - self.typical_excess_ms);
            }
            let variance = (estimate.variance * (1.0 - gain)).max(MIN_DEVIATION_MS * MIN_DEVIATION_MS);
            self.paths.insert(pair, PathExcess { mean_ms, variance, updated_at: now });
        }
    }

    fn record_queue(&mut self, now: Timestamp, pairs: &[Pair], queue_ms: f32, hop_index: Option<usize>) {
        let usual_ms = 2.0 * self.typical_queue_ms + TOLERANCE_MS;
        self.typical_queue_ms += SAMPLE_WEIGHT * (queue_ms.min(usual_ms) - self.typical_queue_ms);
        // Each payee up to the reported hop can have written the report, so each is charged as much as the one that it names.
        let suspect_count = if queue_ms > usual_ms { hop_index.map_or(usize::MAX, |index| index + 1) } else { 0 };
        let (suspects, others) = pairs.split_at(suspect_count.min(pairs.len()));
        let known_ms: f32 = suspects.iter().map(|(_, node)| self.get_queue_ms(now, *node)).sum();
        let share_ms = (queue_ms.min(MAX_QUEUE_DELAY_MS) - usual_ms - known_ms) / suspects.len() as f32;
        limit_entry_count(&mut self.queues, |queue| queue.updated_at);
        for &(_, node) in suspects {
            let delay_ms = (self.get_queue_ms(now, node) + share_ms).max(0.0);
            self.queues.insert(node, QueueDelay { delay_ms, typical_ms: self.typical_queue_ms, updated_at: now });
        }
        for (_, node) in others {
            if let Some(queue) = self.queues.get_mut(node) {
                queue.delay_ms /= 2.0;
            }
        }
    }
}
