//! How a payment waits for its [window](super::send_window), and what follows a refusal with `node_overloaded`.

use rand::Rng;
use sablewire_api::{CommandError, PaymentOptions};
use sablewire_proto::{invoice::Invoice, onion::FailureCode, wire::RouteQueue};

use super::{
    OutboundPayments,
    attempt::{Step, UNAVAILABLE_RETRY_DELAY_MS},
    record::{ActivePayment, is_endorsed},
    send_window::{RouteSample, WindowDecision, WindowRequest},
};
use crate::{
    channel::Link,
    recovery::LostPeriod,
    runtime::{Context, NodeTime},
};

/// The longest that a payment without `timeout_seconds` waits for its window, unless the queue is getting shorter.
const MAX_WAIT_MS: u64 = 10_000;
/// The mean wait before the second attempt after a refusal. It doubles with each further one.
const BASE_BACKOFF_MS: u64 = 200;
const MAX_DOUBLING_COUNT: u32 = 4;
/// So many recent payments in flight can fill a channel's slots by themselves.
pub(super) const MIN_BURST_COUNT: usize = 128;
/// An older payment waits for a slot only once the requests have slowed down. Otherwise all would wait in an overload.
pub(super) const BURST_DURATION_MS: u64 = 2000;
/// Each refusal by a forwarder costs an upfront fee.
const MAX_BURST_ATTEMPT_COUNT: u32 = 4;

/// Returns the wait before the retry of a payment whose `attempt_count` attempts have been refused.
pub(super) fn choose_overload_backoff(context: &mut Context, attempt_count: u32) -> Step {
    let mean_ms = BASE_BACKOFF_MS << attempt_count.saturating_sub(1).min(MAX_DOUBLING_COUNT);
    Step::RetryLater { delay_ms: context.rng.random_range(mean_ms / 2..=mean_ms * 3 / 2) }
}

impl ActivePayment {
    /// Returns until when the payment waits for `link`, if that is unusable and starts its only route. A payment that this
    /// node has queued also waits for a peer that does not answer, since the earlier adds may be what delays the answer.
    pub(super) fn find_link_deadline(&self, now: NodeTime, link: &Link) -> Option<NodeTime> {
        let may_wait = (self.has_awaited_window || self.has_awaited_backlog)
            && now.ms_since(self.deadline_terms.requested_at) < MAX_WAIT_MS;
        let awaits_answer = may_wait && link.is_in_service() && link.is_active() && !link.is_usable(now);
        link.find_connect_deadline(now).or(awaits_answer.then(|| now.add_ms(UNAVAILABLE_RETRY_DELAY_MS)))
    }
}

impl OutboundPayments {
    /// Fails if so many payments wait for the window that a new one could not start in time.
    pub fn check_queue_capacity(
        &mut self,
        context: &Context,
        invoice: &Invoice,
        options: &PaymentOptions,
    ) -> Result<(), CommandError> {
        let is_windowed = options.route.is_none() && invoice.hold_ms == 0;
        if is_windowed && !self.window.accept_request(context.now(), &invoice.receiver, is_endorsed(invoice, options)) {
            return Err(CommandError::Unavailable(sablewire_api::SEND_QUEUE_FULL.into()));
        }
        Ok(())
    }

    /// Returns whether the window lets the payment `index` start. Otherwise the payment waits or fails.
    pub fn enter_window(&mut self, context: &mut Context, lost_period: LostPeriod, index: u64) -> bool {
        let Some(record) = self.history.get(index) else { return true };
        let is_retry = record.attempt_count > 0;
        let is_due = self.retry_times.get(&index).is_none_or(|time| *time <= context.now());
        // A granted reservation continues its attempt.
        let active = record.active().filter(|active| is_due && active.reservation_expiry.is_none());
        // A payment that waits for its first hop's backlog has passed the window.
        let active =
            active.filter(|active| active.is_windowed() && !active.has_attempt() && !active.has_awaited_backlog);
        let Some(active) = active else { return true };
        let (now, terms) = (context.now(), active.deadline_terms);
        let timeout = terms.timeout_seconds.map(|seconds| terms.requested_at.add_ms(u64::from(seconds) * 1000));
        let request = WindowRequest {
            receiver: active.invoice.receiver,
            is_endorsed: active.terms.is_endorsed,
            max_wait_ms: timeout.map_or(MAX_WAIT_MS, |timeout| timeout.ms_since(now)),
            has_timeout: timeout.is_some(),
            is_retry,
        };
        let decision = match self.withheld_failures.contains_key(&index) {
            true => WindowDecision::Wait,
            false => self.window.admit_payment(now, &mut context.waits, index, request),
        };
        match decision {
            WindowDecision::Start => {}
            WindowDecision::Wait => {
                self.get_active_mut(index).expect("the payment is active").has_awaited_window = true
            }
            WindowDecision::Fail => self.fail_payment(context, lost_period, index, FailureCode::NodeOverloaded),
        }
        decision == WindowDecision::Start
    }

    pub fn has_window_waiters(&self) -> bool {
        self.window.has_waiters()
    }

    pub fn wake_window_waiters(&mut self, context: &mut Context) {
        self.window.wake_waiters(context.now(), &mut context.waits);
    }

    /// Reports to the window that the payment `index` settles, and that its fulfill has reported `queue`.
    pub(super) fn record_route_queue(&mut self, context: &Context, index: u64, queue: RouteQueue) {
        let Some(record) = self.history.get(index) else { return };
        let Some(active) = record.active().filter(|active| active.is_windowed()) else { return };
        let Some(attempt) = &active.attempt else { return };
        let hop_index = usize::from(queue.hop_index).min(attempt.hops.len() - 1);
        let payer = attempt.hops[..hop_index].last().map_or(context.node_id, |(_, node_id)| *node_id);
        let (_, payee) = attempt.hops[hop_index];
        let sample = RouteSample { delay_ms: queue.delay_ms, hop: [payer, payee], is_retry: record.attempt_count > 1 };
        self.window.record_settle(context.now(), index, active.invoice.receiver, sample);
    }

    /// Returns the wait of the payment `index`, which has no route left, if this node's own burst may have filled its last one.
    pub(super) fn wait_for_slot(&mut self, context: &mut Context, index: u64) -> Option<Step> {
        let (now, record) = (context.now(), self.history.get(index)?);
        let active = record.active()?;
        let age_ms = now.ms_since(active.deadline_terms.requested_at);
        let may_wait = active.is_in_burst
            && active.is_windowed()
            && !self.window.is_overload_widespread()
            && active.last_failure.as_deref() == Some(FailureCode::ChannelCongested.as_str())
            && record.attempt_count < MAX_BURST_ATTEMPT_COUNT
            && self.can_delay_payment(now, index)
            && (age_ms < BURST_DURATION_MS || self.window.is_draining(now));
        self.get_active_mut(index).filter(|_| may_wait)?.excluded_channels.pop()?;
        Some(choose_overload_backoff(context, 1 + (age_ms / BURST_DURATION_MS).min(2) as u32))
    }

    /// Replaces `step`, which follows a refusal of the payment `index` with `node_overloaded`.
    ///
    /// While refusals are rare, another route is tried at once. Otherwise the payment waits first, and keeps its entry in
    /// the window. Retries therefore displace first attempts, and add no load.
    pub(super) fn pace_overload_retry(&mut self, context: &mut Context, index: u64, step: Step) -> Step {
        let Some(record) = self.history.get(index) else { return step };
        let Some(active) = record.active() else { return step };
        let is_limited =
            active.is_windowed() && self.window.record_refusal(context.now(), index, active.invoice.receiver);
        match step {
            Step::Attempt if !self.can_delay_payment(context.now(), index) => {
                Step::Fail(FailureCode::NodeOverloaded.as_str())
            }
            Step::Attempt if is_limited || record.attempt_count > 1 => {
                choose_overload_backoff(context, record.attempt_count)
            }
            step => step,
        }
    }
}
