//! Congestion control for a node's own payments.
//!
//! Refusing an add costs a forwarder nearly as much as forwarding it, so only senders can end an overload. While most of
//! a sender's payments are slow, it limits how many it has in flight and fails the others at once, without fees.

use std::collections::BTreeMap;

use crate::clock::NodeTime;

/// A payment is slow if it takes this much longer than twice its route's least latency.
const QUEUE_DELAY_TARGET_MS: u64 = 400;
/// Most payments must be slow for this long before the window shrinks, so that the end of a stall does not shrink it.
const SHRINK_INTERVAL_MS: u64 = 500;
/// An older payment is held or stalled, and uses no capacity.
const MAX_COUNTED_AGE_MS: u64 = 4000;
const MIN_WINDOW: usize = 2;
/// The weight of one payment in the share of slow payments.
const SAMPLE_WEIGHT: f32 = 0.125;

#[derive(Default)]
pub(crate) struct SendWindow {
    /// Start times by payment index.
    in_flight: BTreeMap<u64, NodeTime>,
    /// The limit and the time of its last reduction. It lapses after `MAX_COUNTED_AGE_MS`.
    limit: Option<(f32, NodeTime)>,
    min_hop_latency_ms: Option<u64>,
    slow_share: f32,
    slow_since: Option<NodeTime>,
}

impl SendWindow {
    /// Returns whether the payment may start. Unendorsed payments get half of the window.
    pub fn admit_payment(&mut self, now: NodeTime, payment_index: u64, is_endorsed: bool) -> bool {
        while self.in_flight.first_key_value().is_some_and(|(_, start)| now.ms_since(*start) > MAX_COUNTED_AGE_MS) {
            self.in_flight.pop_first();
        }
        self.limit.take_if(|(_, reduced_at)| now.ms_since(*reduced_at) > MAX_COUNTED_AGE_MS);
        let share = if is_endorsed { 1.0 } else { 0.5 };
        let is_admitted = self.limit.is_none_or(|(limit, _)| (self.in_flight.len() as f32) < share * limit);
        if is_admitted {
            self.in_flight.insert(payment_index, now);
        }
        is_admitted
    }

    pub fn finish_payment(&mut self, payment_index: u64) {
        self.in_flight.remove(&payment_index);
    }

    /// Adjusts the window to the latency of a payment that settled at its first attempt.
    pub fn record_settle(&mut self, now: NodeTime, payment_index: u64, hop_count: u64) {
        let latency_ms = self.in_flight.get(&payment_index).map_or(MAX_COUNTED_AGE_MS, |start| now.ms_since(*start));
        self.record_latency(now, latency_ms, hop_count);
    }

    fn record_latency(&mut self, now: NodeTime, latency_ms: u64, hop_count: u64) {
        let min_hop_latency_ms = self.min_hop_latency_ms.unwrap_or(u64::MAX).min(latency_ms / hop_count);
        self.min_hop_latency_ms = Some(min_hop_latency_ms);
        let is_slow = latency_ms > 2 * hop_count * min_hop_latency_ms + QUEUE_DELAY_TARGET_MS;
        self.slow_share += SAMPLE_WEIGHT * (f32::from(is_slow) - self.slow_share);
        if self.slow_share < 0.25 {
            self.slow_since = None;
        } else if self.slow_share > 0.5 {
            self.slow_since.get_or_insert(now);
        }
        if is_slow && self.slow_since.is_some_and(|since| now.ms_since(since) >= SHRINK_INTERVAL_MS) {
            self.limit = Some(((self.in_flight.len() * 3 / 4).max(MIN_WINDOW) as f32, now));
            self.slow_since = Some(now);
            // If the delay is not caused by load, the least latency follows it.
            self.min_hop_latency_ms = Some(min_hop_latency_ms + 1);
        } else if let (false, Some((limit, _))) = (is_slow, &mut self.limit) {
            *limit += if self.slow_since.is_some() { 0.25 } else { 1.0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a window with 40 payments in flight that has seen one fast payment and then slow ones at `times_ms`.
    fn build_window(times_ms: impl Iterator<Item = u64>) -> SendWindow {
        let mut window = SendWindow::default();
        assert!((0..40).all(|index| window.admit_payment(NodeTime(0), index, true)));
        window.record_latency(NodeTime(0), 8, 4);
        times_ms.for_each(|time_ms| window.record_latency(NodeTime(time_ms), 1000, 4));
        window
    }

    #[test]
    fn the_end_of_a_stall_limits_nothing() {
        assert!(build_window(1000..1100).admit_payment(NodeTime(1100), 40, false));
    }

    #[test]
    fn a_standing_queue_limits_unendorsed_payments_first() {
        let mut window = build_window(1000..1600);
        assert!(!window.admit_payment(NodeTime(1600), 40, true));
        (0..20).for_each(|index| window.finish_payment(index));
        assert!(!window.admit_payment(NodeTime(1600), 41, false));
        assert!(window.admit_payment(NodeTime(1600), 42, true));
        assert!((43..200).all(|index| window.admit_payment(NodeTime(6000), index, false)), "the limit has lapsed");
    }
}
