//! Congestion control for a node's own payments.
//!
//! Refusing an add costs a forwarder nearly as much as forwarding it, so only senders can end an overload. While most of
//! a sender's payments report a queue, it limits how many it has in flight, and fails further ones over a queued hop at
//! once, without fees. Other routes are never limited, because receivers can report any number of queues.

use std::collections::BTreeMap;

use sablewire_proto::NodeId;

use crate::runtime::NodeTime;

/// A payment is slow if it has waited longer than this in the queues of its route.
const QUEUE_DELAY_TARGET_MS: u16 = 400;
/// Most payments must be slow for this long before the window shrinks, so that the end of a stall does not shrink it.
const SHRINK_INTERVAL_MS: u64 = 500;
/// An older payment is held or stalled, and uses no capacity.
const MAX_COUNTED_AGE_MS: u64 = 4000;
const MIN_WINDOW: usize = 2;
const MAX_QUEUED_HOP_COUNT: usize = 64;
/// With queues at this many hops that share no node, the window can fall to `MIN_WINDOW`, and no detour is tried.
const WIDESPREAD_QUEUE_COUNT: usize = 3;
/// Otherwise it applies only to a sender with enough payments to be their cause.
const MIN_LOCAL_WINDOW: f32 = 16.0;
/// The weight of one payment in the share of slow payments.
const SAMPLE_WEIGHT: f32 = 0.125;

/// A payer and its payee. Their channels share one connection, and so its queue.
pub(crate) type Hop = [NodeId; 2];

#[derive(Default)]
pub(crate) struct SendWindow {
    /// Start times by payment index.
    in_flight: BTreeMap<u64, NodeTime>,
    /// The limit and the time of its last reduction. It lapses after `MAX_COUNTED_AGE_MS`.
    limit: Option<(f32, NodeTime)>,
    /// The hops that slow payments have last reported, the newest first.
    queued_hops: Vec<(Hop, NodeTime)>,
    slow_share: f32,
    slow_since: Option<NodeTime>,
}

impl SendWindow {
    /// Fails if the payment may not start on `route`, with the index of the queued hop if another route could avoid it.
    /// Unendorsed payments get half of the window.
    pub fn admit_payment(
        &mut self,
        now: NodeTime,
        payment_index: u64,
        is_endorsed: bool,
        mut route: impl Iterator<Item = Hop>,
    ) -> Result<(), Option<usize>> {
        while self.in_flight.first_key_value().is_some_and(|(_, start)| now.ms_since(*start) > MAX_COUNTED_AGE_MS) {
            self.in_flight.pop_first();
        }
        self.limit.take_if(|(_, reduced_at)| now.ms_since(*reduced_at) > MAX_COUNTED_AGE_MS);
        self.queued_hops.retain(|(_, reported_at)| now.ms_since(*reported_at) <= MAX_COUNTED_AGE_MS);
        let is_queued = |hop| self.queued_hops.iter().any(|(queued_hop, _)| *queued_hop == hop);
        let (limit, hop_index) = match self.limit.and_then(|(limit, _)| Some((limit, route.position(is_queued)?))) {
            Some((limit, _)) if self.has_widespread_queues() => (limit, None),
            Some((limit, index)) => (limit.max(MIN_LOCAL_WINDOW), Some(index)),
            None => (f32::INFINITY, None),
        };
        let is_admitted = (self.in_flight.len() as f32) < if is_endorsed { limit } else { limit / 2.0 }
            || self.in_flight.contains_key(&payment_index);
        if is_admitted {
            self.in_flight.insert(payment_index, now);
        }
        is_admitted.then_some(()).ok_or(hop_index)
    }

    pub fn finish_payment(&mut self, payment_index: u64) {
        self.in_flight.remove(&payment_index);
    }

    /// Returns whether no single slow node, and no two slow hops, explain the recent queues.
    pub fn has_widespread_queues(&self) -> bool {
        let is_shared = |node| self.queued_hops.iter().all(|(hop, _)| hop.contains(node));
        self.queued_hops.len() >= WIDESPREAD_QUEUE_COUNT && !self.queued_hops[0].0.iter().any(is_shared)
    }

    /// Adjusts the window to a payment that has waited `delay_ms` in queues, mostly at `hop`. Returns whether it was slow.
    pub fn record_queue_delay(&mut self, now: NodeTime, delay_ms: u16, hop: Hop) -> bool {
        let is_slow = delay_ms > QUEUE_DELAY_TARGET_MS;
        if is_slow {
            self.queued_hops.retain(|(queued_hop, _)| *queued_hop != hop);
            self.queued_hops.truncate(MAX_QUEUED_HOP_COUNT - 1);
            self.queued_hops.insert(0, (hop, now));
        }
        self.slow_share += SAMPLE_WEIGHT * (f32::from(is_slow) - self.slow_share);
        if self.slow_share < 0.25 {
            self.slow_since = None;
        } else if self.slow_share > 0.5 {
            self.slow_since.get_or_insert(now);
        }
        if is_slow && self.slow_since.is_some_and(|since| now.ms_since(since) >= SHRINK_INTERVAL_MS) {
            self.limit = Some(((self.in_flight.len() * 3 / 4).max(MIN_WINDOW) as f32, now));
            self.slow_since = Some(now);
        } else if let (false, Some((limit, _))) = (is_slow, &mut self.limit) {
            *limit += if self.slow_since.is_some() { 0.25 } else { 1.0 };
        }
        is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUEUED_HOP: [u8; 2] = [0, 1];

    fn build_hop(nodes: [u8; 2]) -> Hop {
        nodes.map(|node| NodeId([node; 32]))
    }

    fn admit_payment(window: &mut SendWindow, time_ms: u64, index: u64, is_endorsed: bool, hop: [u8; 2]) -> bool {
        window.admit_payment(NodeTime(time_ms), index, is_endorsed, [build_hop(hop)].into_iter()).is_ok()
    }

    /// Returns a window with 40 payments in flight that has seen slow ones at `times_ms`, on `hops` in turn.
    fn build_window(times_ms: impl Iterator<Item = u64>, hops: &[[u8; 2]]) -> SendWindow {
        let mut window = SendWindow::default();
        assert!((0..40).all(|index| admit_payment(&mut window, 0, index, true, QUEUED_HOP)));
        for (time_ms, hop) in times_ms.zip(hops.iter().cycle()) {
            assert!(window.record_queue_delay(NodeTime(time_ms), 1000, build_hop(*hop)));
        }
        window
    }

    #[test]
    fn the_end_of_a_stall_limits_nothing() {
        assert!(admit_payment(&mut build_window(1000..1100, &[QUEUED_HOP]), 1100, 40, false, QUEUED_HOP));
    }

    #[test]
    fn a_standing_queue_limits_unendorsed_payments_first() {
        let mut window = build_window(1000..1600, &[QUEUED_HOP]);
        assert!(!admit_payment(&mut window, 1600, 40, true, QUEUED_HOP));
        (0..20).for_each(|index| window.finish_payment(index));
        assert!(!admit_payment(&mut window, 1600, 41, false, QUEUED_HOP));
        assert!(admit_payment(&mut window, 1600, 42, true, QUEUED_HOP));
        assert!(
            (43..200).all(|index| admit_payment(&mut window, 6000, index, false, QUEUED_HOP)),
            "the limit has lapsed"
        );
    }

    #[test]
    fn queues_never_limit_other_routes() {
        let disjoint_hops: Vec<_> = (10..110).map(|node| [node, node + 100]).collect();
        for hops in
            [&[[0, 1], [2, 3]][..], &[[0, 1], [1, 2], [1, 3], [4, 1]], &[[8, 1], [8, 2], [3, 4]], &disjoint_hops]
        {
            let mut window = build_window(1000..1600, hops);
            assert!(admit_payment(&mut window, 1600, 40, true, [8, 9]), "hops {hops:?}");
            assert!(!admit_payment(&mut window, 1600, 41, true, hops[hops.len() - 1]), "hops {hops:?}");
        }
    }

    #[test]
    fn only_widespread_queues_limit_a_sender_with_few_payments() {
        for (hops, expected) in [
            (&[[0, 1], [2, 3]][..], true),
            (&[[0, 1], [1, 2], [1, 3], [4, 1]], true),
            (&[[0, 1], [1, 2], [2, 3]], false),
        ] {
            let mut window = build_window(1000..1600, hops);
            (8..40).for_each(|index| window.finish_payment(index));
            window.record_queue_delay(NodeTime(2100), 1000, build_hop(QUEUED_HOP));
            assert_eq!(admit_payment(&mut window, 2100, 40, true, QUEUED_HOP), expected, "hops {hops:?}");
        }
    }
}
