//! Feeds a link's [`PeerDelay`](super::PeerDelay) with the answers of its peer.

use sablewire_proto::wire::{PeerMessage, RouteQueue, RouteTiming};

use super::Link;
use crate::runtime::{Context, NodeTime, Task};

/// From a late answer to the comparison with the other peers, whose answers to the same event may still be queued.
const REVIEW_DELAY_MS: u64 = 100;

impl Link {
    /// The peer has not answered within a timeout that follows the round trip, or it has often been late.
    pub fn is_stalled_or_slow(&self, now: NodeTime) -> bool {
        self.delay.is_stalled_or_slow(now)
    }

    /// A further add would make settles wait too long behind the unacknowledged ones.
    pub fn is_backlog_full(&self, now: NodeTime) -> bool {
        self.backlog.is_full(now, self.staged.adds.len(), self.delay.is_stalled(now))
    }

    /// Returns the number of adds that the peer has not acknowledged and their limit, if there is one.
    pub fn get_backlog_usage(&self, now: NodeTime) -> Option<(u64, u64)> {
        self.backlog.get_usage(now, self.staged.adds.len())
    }

    pub fn is_on_probation(&self, now: NodeTime) -> bool {
        self.delay.is_on_probation(now)
    }

    /// Returns the least round trip of the current session.
    pub fn find_round_trip_ms(&self) -> Option<u16> {
        self.round_trip.has_sample().then(|| self.get_round_trip_ms())
    }

    pub fn get_mean_delay_ms(&self) -> u64 {
        self.delay.get_mean_ms()
    }

    pub fn get_delay_sample_time(&self) -> NodeTime {
        self.delay.get_sample_time()
    }

    pub fn end_probation(&mut self) {
        self.delay.end_probation();
    }

    /// Pings the peer unless it owes an answer. It does not start the timeout of `peer_timeout_ms`.
    pub fn sample_delay(&mut self, context: &mut Context) {
        if !self.delay.is_waiting() {
            self.record_ping(context);
            self.send_message(context, PeerMessage::Ping { scid: self.scid() });
        }
    }

    /// Returns the queue of the route from this link on, for an HTLC from `added_at` that is fulfilled with `timing`.
    pub fn measure_queue(
        &mut self,
        context: &mut Context,
        added_at: NodeTime,
        timing: RouteTiming,
    ) -> Option<RouteQueue> {
        let queue = self.round_trip.record_fulfill(context.now(), added_at, timing)?;
        context.typical_delays.record_response(context.now().ms_since(added_at));
        let delay_ms = queue.delay_ms.saturating_sub(timing.queue.delay_ms).into();
        self.backlog.record_delay(context.now(), delay_ms);
        self.record_delay(context, delay_ms);
        if !self.is_on_probation(context.now()) {
            context.typical_delays.record_route_delay(timing.queue.delay_ms);
        }
        Some(queue)
    }

    pub(super) fn record_ping(&mut self, context: &Context) {
        self.round_trip.record_ping(context.now());
        if self.round_trip.has_sample() {
            let due_at = context.now().add_ms(self.round_trip.get_minimum_ms());
            let stall_ms = context.typical_delays.compute_stall_ms(self.round_trip.get_minimum_ms());
            self.delay.start_wait(due_at, due_at.add_ms(stall_ms));
        }
    }

    /// Reports that the peer has been unreachable for `duration_ms`.
    pub(super) fn record_silence(&mut self, now: NodeTime, duration_ms: u64) {
        self.delay.start_wait(NodeTime(now.0.saturating_sub(duration_ms)), now);
    }

    pub(super) fn record_answer(&mut self, context: &mut Context) {
        if let Some(delay_ms) = self.delay.finish_wait(context.now()) {
            self.backlog.record_answer(context.now(), delay_ms);
            self.record_delay(context, delay_ms);
        }
    }

    fn record_delay(&mut self, context: &mut Context, delay_ms: u64) {
        if self.delay.record_sample(context.now(), delay_ms, self.compute_lateness_ms(context))
            && !std::mem::replace(&mut context.typical_delays.is_review_scheduled, true)
        {
            context.schedule_after(Task::ReviewPeers, REVIEW_DELAY_MS);
        }
    }

    fn compute_lateness_ms(&self, context: &Context) -> u64 {
        context.typical_delays.compute_lateness_ms(self.round_trip.get_minimum_ms())
    }
}
