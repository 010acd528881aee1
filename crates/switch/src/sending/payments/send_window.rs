//! The queue of a node's own payments. See journal/overload-control.md.
//!
//! Refusing an add costs a forwarder nearly as much as forwarding it, so an overload is cheap only at the senders. The
//! payments that [`SendRate`] does not let start wait here, without a route or an onion.
//! Receivers can report any queue, so the payments to those that have been slow have a lane of their own.

use std::collections::{BTreeSet, VecDeque};

use foldhash::{HashMap, HashSet};
use sablewire_proto::NodeId;

use super::send_rate::{SLOW_DELAY_MS, SendRate, UsualDelay};
use crate::runtime::{Deadline, NodeTime, Task, WaitQueue};

/// A receiver is no longer slow after a payment with at most this queueing delay.
const PROMPT_DELAY_MS: u16 = SLOW_DELAY_MS / 3;
/// Nor is it after this long without a slow payment. The payment that would be prompt may never start in their lane.
const SLOW_RECEIVER_DURATION_MS: u64 = 5000;
const MAX_SLOW_RECEIVER_COUNT: usize = 16_384;
/// An older payment is held or stalled, and uses no capacity.
const MAX_COUNTED_AGE_MS: u64 = 3000;
/// Nor does a payment that has started this long before one that has settled without being slow: they share no queue.
const MAX_REORDERING_MS: u64 = SLOW_DELAY_MS as u64;
/// How often the queues are examined while no payment finishes.
const POLL_INTERVAL_MS: u64 = 100;
/// A congested lane queues as many payments as it starts in this many ms, and at least the second number.
const QUEUE_CAPACITY: (f32, f32) = (5000.0, 256.0);
/// The same while unrelated hops have queues. The backlogs of many small senders would outlast the overload by minutes.
const WIDESPREAD_CAPACITY: (f32, f32) = (3000.0, 16.0);
/// The same while it overflows.
const OVERFLOW_CAPACITY: (f32, f32) = (500.0, 16.0);
/// The longest wait in a lane that overflows. A longer backlog would keep the network congested after an overload.
/// It applies once the lane has refused requests for this long, since a shorter overflow is a burst.
const OVERFLOW_WAIT_MS: u64 = 1500;
/// A lane overflows for this long after it has lost a payment.
const OVERFLOW_DURATION_MS: u64 = 2000;
/// The longest wait of a payment without `timeout_seconds` in a queue that is getting shorter.
const MAX_DRAIN_WAIT_MS: u64 = 60_000;
const DRAIN_CHECK_INTERVAL_MS: u64 = 1000;
/// Unendorsed payments get this share of the capacity.
const UNENDORSED_SHARE: f32 = 0.75;
/// The least window while one node or two hops explain the queues. A path that has become longer looks like such a queue.
const MIN_LOCAL_WINDOW: f32 = 16.0;
/// It also applies for this long after a prompt payment, which shows that the other receivers' queues are not general.
const PROMPT_DURATION_MS: u64 = 2000;
const WIDESPREAD_HOP_COUNT: usize = 3;
const MAX_QUEUED_HOP_COUNT: usize = 8;

/// A payer and its payee. Their channels share one connection, and so its queue.
pub(super) type Hop = [NodeId; 2];

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum WindowDecision {
    Start,
    Wait,
    /// The payment has waited until its deadline.
    Fail,
}

#[derive(Clone, Copy)]
pub(super) struct WindowRequest {
    pub receiver: NodeId,
    pub is_endorsed: bool,
    /// How long the payment may wait.
    pub max_wait_ms: u64,
    /// The payer has chosen `max_wait_ms`, and an overflow does not shorten it.
    pub has_timeout: bool,
    /// It waits only in a congestion.
    pub is_retry: bool,
}

/// What the fulfill of a settled payment has reported.
#[derive(Clone, Copy)]
pub(super) struct RouteSample {
    pub delay_ms: u16,
    /// Where most of that delay was.
    pub hop: Hop,
    pub is_retry: bool,
}

struct Waiter {
    request: WindowRequest,
    since: NodeTime,
}

#[derive(Default)]
struct Lane {
    rate: SendRate,
    /// The receiver and the start time, by payment index.
    in_flight: HashMap<u64, (NodeId, NodeTime)>,
    /// The indices that may be in `in_flight`, in the order of their start.
    start_order: VecDeque<u64>,
    /// The indices of the unendorsed and of the endorsed payments that wait.
    queues: [BTreeSet<u64>; 2],
    /// A long queue loses nothing to a burst. Once it has lost a payment it only delays the others, and is short until then.
    overflow_end: NodeTime,
    overflow_start: NodeTime,
    /// Until then `OVERFLOW_WAIT_MS` applies.
    short_wait_end: NodeTime,
    /// The hops that slow payments have last reported, the newest first.
    queued_hops: Vec<Hop>,
    /// A refusal or a queue at unrelated hops has shown that the congestion is real.
    is_overload_confirmed: bool,
    /// `PROMPT_DURATION_MS` after the last prompt payment.
    prompt_end: NodeTime,
}

#[derive(Default)]
pub(crate) struct SendWindow {
    /// For the other receivers, and for `slow_receivers`.
    lanes: [Lane; 2],
    /// With the time of their last slow payment.
    slow_receivers: HashMap<NodeId, NodeTime>,
    usual_delay: UsualDelay,
    /// The active payments that have left their window because of `MAX_REORDERING_MS`.
    overtaken_indices: HashSet<u64>,
    /// By payment index.
    waiters: HashMap<u64, Waiter>,
}

impl Lane {
    fn has_room(&self, now: NodeTime, usual_delay: UsualDelay) -> bool {
        let min_window = if self.is_overload_confirmed && self.prompt_end <= now { 1.0 } else { MIN_LOCAL_WINDOW };
        let window = self.rate.compute_window(self.count_waiters(), usual_delay);
        self.rate.has_start_budget()
            && window.is_none_or(|window| (self.in_flight.len() + 1) as f32 <= window.max(min_window))
    }

    /// Records a refused request, or a payment that `has_waited` in vain.
    fn record_loss(&mut self, now: NodeTime, has_waited: bool) {
        if self.overflow_end <= now {
            self.overflow_start = now;
        }
        self.overflow_end = now.add_ms(OVERFLOW_DURATION_MS);
        let is_burst = !self.is_overload_confirmed && now.ms_since(self.overflow_start) < OVERFLOW_WAIT_MS;
        if has_waited || now < self.short_wait_end || !is_burst {
            self.short_wait_end = self.overflow_end;
        }
    }

    fn count_waiters(&self) -> usize {
        self.queues.iter().map(BTreeSet::len).sum()
    }

    fn start_payment(&mut self, now: NodeTime, index: u64, receiver: NodeId) {
        self.in_flight.insert(index, (receiver, now));
        self.start_order.push_back(index);
        self.rate.record_start();
    }

    /// Removes a payment that has started at least `age_ms` before `time`, and returns its index, receiver and start time.
    fn pop_older_payment(&mut self, time: NodeTime, age_ms: u64) -> Option<(u64, NodeId, NodeTime)> {
        loop {
            let index = *self.start_order.front()?;
            if self.in_flight.get(&index).is_some_and(|(_, start)| time.ms_since(*start) < age_ms) {
                return None;
            }
            self.start_order.pop_front();
            if let Some((receiver, start)) = self.in_flight.remove(&index) {
                return Some((index, receiver, start));
            }
        }
    }

    fn record_queued_hop(&mut self, hop: Hop) {
        self.queued_hops.retain(|queued_hop| *queued_hop != hop);
        self.queued_hops.truncate(MAX_QUEUED_HOP_COUNT - 1);
        self.queued_hops.insert(0, hop);
        self.is_overload_confirmed |= self.has_unrelated_queues();
    }

    fn has_unrelated_queues(&self) -> bool {
        let is_shared = |node| self.queued_hops.iter().all(|hop| hop.contains(node));
        self.queued_hops.len() >= WIDESPREAD_HOP_COUNT && !self.queued_hops[0].iter().any(is_shared)
    }

    /// Returns how many payments may wait in a congestion.
    fn compute_capacity(&self, now: NodeTime) -> f32 {
        let (duration_ms, min_count) = if now < self.overflow_end {
            OVERFLOW_CAPACITY
        } else if self.has_unrelated_queues() {
            WIDESPREAD_CAPACITY
        } else {
            QUEUE_CAPACITY
        };
        (self.rate.get_peak_starts_per_ms() * duration_ms).max(min_count)
    }
}

impl SendWindow {
    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub fn count_recent_payments(&self) -> usize {
        self.lanes.iter().map(|lane| lane.in_flight.len()).sum()
    }

    pub fn is_draining(&mut self, now: NodeTime) -> bool {
        self.set_time(now);
        self.lanes.iter().any(|lane| lane.rate.is_draining())
    }

    /// Returns whether most payments meet queues at unrelated hops. A detour would then only add to them.
    pub fn is_overload_widespread(&self) -> bool {
        self.lanes.iter().any(|lane| lane.rate.is_congested() && lane.is_overload_confirmed)
    }

    /// Counts a request to pay `receiver`. Returns false if it could not start in time, and so should not be stored.
    pub fn accept_request(&mut self, now: NodeTime, receiver: &NodeId, is_endorsed: bool) -> bool {
        self.set_time(now);
        let lane = &mut self.lanes[usize::from(self.is_slow_receiver(now, receiver))];
        lane.rate.record_request();
        let share = if is_endorsed { 1.0 } else { UNENDORSED_SHARE };
        let is_full = lane.rate.is_congested() && lane.count_waiters() as f32 >= share * lane.compute_capacity(now);
        if is_full && (is_endorsed || lane.queues[1].is_empty()) {
            lane.record_loss(now, false);
        }
        !is_full
    }

    /// Decides whether the payment `index` may make an attempt. If it waits, its task runs again when it may, or
    /// at its deadline.
    pub(super) fn admit_payment(
        &mut self,
        now: NodeTime,
        waits: &mut WaitQueue,
        index: u64,
        request: WindowRequest,
    ) -> WindowDecision {
        if self.lanes.iter().any(|lane| lane.in_flight.contains_key(&index)) {
            return WindowDecision::Start;
        }
        self.set_time(now);
        let lane_index = usize::from(self.is_slow_receiver(now, &request.receiver));
        let lane = &mut self.lanes[lane_index];
        if !self.waiters.contains_key(&index) {
            if request.is_retry && !lane.rate.is_congested() {
                return WindowDecision::Start;
            }
            if lane.count_waiters() == 0 && lane.has_room(now, self.usual_delay) {
                lane.start_payment(now, index, request.receiver);
                return WindowDecision::Start;
            }
            if self.waiters.is_empty() {
                waits.schedule(Task::SendWindow, Deadline::Time(now.add_ms(POLL_INTERVAL_MS)));
            }
            lane.queues[usize::from(request.is_endorsed)].insert(index);
        }
        let Waiter { request, since } = self.waiters.entry(index).or_insert(Waiter { request, since: now });
        let mut deadline = since.add_ms(request.max_wait_ms);
        let is_draining = |lane: &Lane| {
            lane.rate.is_draining()
                && lane.short_wait_end <= *since
                && lane.queues[usize::from(request.is_endorsed)].contains(&index)
        };
        if deadline <= now && !request.has_timeout && self.lanes.iter().any(is_draining) {
            deadline = now.add_ms(DRAIN_CHECK_INTERVAL_MS).min(since.add_ms(MAX_DRAIN_WAIT_MS));
        }
        if now < deadline {
            waits.schedule(Task::Payment { index }, Deadline::Time(deadline));
            return WindowDecision::Wait;
        }
        // Unendorsed payments can starve, and a payer can choose any timeout.
        if request.is_endorsed && !request.has_timeout {
            self.lanes[lane_index].record_loss(now, true);
        }
        self.finish_payment(now, waits, index);
        WindowDecision::Fail
    }

    /// Frees the payment's entry in its window or its queue. Unless `record_settle` has preceded, it counts as a failure.
    pub fn finish_payment(&mut self, now: NodeTime, waits: &mut WaitQueue, index: u64) {
        self.overtaken_indices.remove(&index);
        if self.waiters.remove(&index).is_some() {
            self.lanes.iter_mut().flat_map(|lane| &mut lane.queues).for_each(|queue| _ = queue.remove(&index));
        } else if self.has_waiters() {
            waits.wake(Task::SendWindow);
        }
        for lane in &mut self.lanes {
            if let Some((_, start)) = lane.in_flight.remove(&index) {
                lane.rate.record_failure(now.ms_since(start));
            }
        }
    }

    /// Starts the waiting payments for which their lane has room.
    pub fn wake_waiters(&mut self, now: NodeTime, waits: &mut WaitQueue) {
        self.set_time(now);
        self.expire_overflowing_waiters(now, waits);
        for lane_index in 0..self.lanes.len() {
            while self.lanes[lane_index].has_room(now, self.usual_delay)
                && let Some(index) = self.lanes[lane_index].queues.iter_mut().rev().find_map(BTreeSet::pop_first)
            {
                let WindowRequest { receiver, is_endorsed, .. } = self.waiters[&index].request;
                if lane_index == 0 && self.is_slow_receiver(now, &receiver) {
                    self.lanes[1].queues[usize::from(is_endorsed)].insert(index);
                } else {
                    self.waiters.remove(&index);
                    self.lanes[lane_index].start_payment(now, index, receiver);
                    waits.wake(Task::Payment { index });
                }
            }
        }
        if self.has_waiters() {
            waits.schedule(Task::SendWindow, Deadline::Time(now.add_ms(POLL_INTERVAL_MS)));
        }
    }

    /// Records that the payment `index` has settled.
    pub(super) fn record_settle(&mut self, now: NodeTime, index: u64, receiver: NodeId, sample: RouteSample) {
        let lane_index = self.select_sampled_lane(now, index, receiver, sample.delay_ms);
        if !self.lanes.iter().any(|lane| lane.rate.is_congested()) {
            self.usual_delay.record_delay(now, sample.delay_ms);
        }
        let entry = self.lanes.iter_mut().find_map(|lane| lane.in_flight.remove(&index));
        let lane = &mut self.lanes[lane_index];
        lane.rate.record_settle(entry.map(|(_, start)| now.ms_since(start)), sample.delay_ms, sample.is_retry);
        if entry.is_some() || !self.overtaken_indices.contains(&index) {
            lane.rate.record_exit();
        }
        if sample.delay_ms > SLOW_DELAY_MS {
            return lane.record_queued_hop(sample.hop);
        }
        while let Some((index, _, start)) =
            entry.and_then(|(_, start)| lane.pop_older_payment(start, MAX_REORDERING_MS))
        {
            self.overtaken_indices.insert(index);
            lane.rate.record_failure(now.ms_since(start));
        }
        if sample.delay_ms <= PROMPT_DELAY_MS {
            lane.prompt_end = now.add_ms(PROMPT_DURATION_MS);
        }
        if !lane.rate.is_congested() {
            lane.queued_hops.clear();
            lane.is_overload_confirmed = false;
        }
    }

    /// Records an attempt that has failed with `node_overloaded`. Returns whether its lane is congested.
    pub fn record_refusal(&mut self, now: NodeTime, index: u64, receiver: NodeId) -> bool {
        let lane_index = self.select_sampled_lane(now, index, receiver, u16::MAX);
        let lane = &mut self.lanes[lane_index];
        lane.rate.record_sample(u16::MAX);
        lane.is_overload_confirmed = true;
        lane.rate.is_congested()
    }

    /// Expiry goes in the order of the queue, so a payment with `timeout_seconds` also keeps the later ones.
    fn expire_overflowing_waiters(&mut self, now: NodeTime, waits: &mut WaitQueue) {
        let lanes = self.lanes.iter_mut().filter(|lane| now < lane.short_wait_end && lane.rate.is_congested());
        for queue in lanes.flat_map(|lane| &mut lane.queues) {
            while let Some(&index) = queue.first()
                && let Some(waiter) = self.waiters.get_mut(&index)
                && !waiter.request.has_timeout
                && now.ms_since(waiter.since) >= OVERFLOW_WAIT_MS
            {
                queue.pop_first();
                waiter.request.max_wait_ms = 0;
                waits.wake(Task::Payment { index });
            }
        }
    }

    /// Only the first slow payment to `receiver` counts against the other receivers.
    fn select_sampled_lane(&mut self, now: NodeTime, index: u64, receiver: NodeId, delay_ms: u16) -> usize {
        self.set_time(now);
        let is_slow_lane = self.lanes[1].in_flight.contains_key(&index)
            || (delay_ms > SLOW_DELAY_MS && self.is_slow_receiver(now, &receiver));
        if delay_ms <= PROMPT_DELAY_MS {
            self.slow_receivers.remove(&receiver);
        } else if delay_ms > SLOW_DELAY_MS {
            self.mark_slow_receiver(now, receiver);
        }
        is_slow_lane.into()
    }

    fn is_slow_receiver(&self, now: NodeTime, receiver: &NodeId) -> bool {
        self.slow_receivers.get(receiver).is_some_and(|time| now.ms_since(*time) < SLOW_RECEIVER_DURATION_MS)
    }

    fn mark_slow_receiver(&mut self, now: NodeTime, receiver: NodeId) {
        if self.slow_receivers.len() >= MAX_SLOW_RECEIVER_COUNT {
            self.slow_receivers.clear();
        }
        self.slow_receivers.insert(receiver, now);
    }

    fn set_time(&mut self, now: NodeTime) {
        for lane_index in 0..self.lanes.len() {
            while let Some((_, receiver, _)) = self.lanes[lane_index].pop_older_payment(now, MAX_COUNTED_AGE_MS) {
                self.mark_slow_receiver(now, receiver);
            }
            let lane = &mut self.lanes[lane_index];
            lane.rate.set_time(now, lane.count_waiters() > 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW_RECEIVER: NodeId = NodeId([200; 32]);

    /// Returns how many of 20 payments to `receiver` start at once.
    fn count_starts(window: &mut SendWindow, time_ms: u64, receiver: NodeId) -> usize {
        let request =
            WindowRequest { receiver, is_endorsed: true, max_wait_ms: 10_000, has_timeout: false, is_retry: false };
        let first_index = 1000 * u64::from(receiver.0[0]);
        let mut admit = |index| window.admit_payment(NodeTime(time_ms), &mut WaitQueue::default(), index, request);
        (first_index..first_index + 20).filter(|index| admit(*index) == WindowDecision::Start).count()
    }

    /// Returns a window that has seen a slow payment to `SLOW_RECEIVER` at each of `times_ms`, on `hops` in turn.
    fn build_window(times_ms: impl Iterator<Item = u64>, hops: &[[u8; 2]]) -> SendWindow {
        let mut window = SendWindow::default();
        for (time_ms, hop) in times_ms.zip(hops.iter().cycle()) {
            let sample = RouteSample { delay_ms: 1000, hop: hop.map(|node| NodeId([node; 32])), is_retry: false };
            window.record_settle(NodeTime(time_ms), 0, SLOW_RECEIVER, sample);
        }
        window
    }

    #[test]
    fn the_end_of_a_stall_limits_nothing() {
        assert_eq!(count_starts(&mut build_window(1000..1100, &[[0, 1]]), 1100, SLOW_RECEIVER), 20);
    }

    #[test]
    fn only_widespread_queues_limit_a_sender_with_few_payments_and_never_for_another_receiver() {
        let disjoint_hops: Vec<_> = (10..110).map(|node| [node, node + 100]).collect();
        for (hops, expected) in [
            (&[[0, 1], [2, 3]][..], 16),
            (&[[0, 1], [1, 2], [1, 3], [4, 1]], 16),
            (&[[0, 1], [1, 2], [2, 3]], 1),
            (&disjoint_hops, 1),
        ] {
            let mut window = build_window((0..=10_000).step_by(1000), hops);
            assert_eq!(count_starts(&mut window, 10_000, SLOW_RECEIVER), expected, "hops {hops:?}");
            assert_eq!(count_starts(&mut window, 10_000, NodeId([9; 32])), 20, "hops {hops:?}");
        }
    }

    #[test]
    fn severe_delays_to_two_receivers_limit_a_sender() {
        for (delay_ms, expected) in [(600, 20), (601, 16)] {
            let mut window = SendWindow::default();
            for receiver in [1, 2].map(|byte| NodeId([byte; 32])) {
                let sample = RouteSample { delay_ms, hop: [receiver; 2], is_retry: false };
                window.record_settle(NodeTime(1000), 0, receiver, sample);
            }
            assert_eq!(count_starts(&mut window, 1000, NodeId([9; 32])), expected, "delay_ms {delay_ms}");
        }
    }

    #[test]
    fn limit_ends_without_slow_payments() {
        let mut window = build_window((0..=10_000).step_by(1000), &[[0, 1], [1, 2], [2, 3]]);
        assert_eq!(count_starts(&mut window, 15_000, SLOW_RECEIVER), 20);
    }
}
