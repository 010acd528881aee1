//! The node's own payments: idempotency, attempts and results.

mod absences;
mod attempt;
mod backlog;
mod deadline;
mod overload;
mod parts;
mod prepayment;
mod record;
mod request_checks;
mod reservation;
mod restarts;
mod retry_budget;
mod route;
mod route_history;
mod send_rate;
mod send_window;
mod slots;
mod slow_peers;
mod split;
mod vouchers;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
};

use rand::Rng;
use sablewire_api::{ForwardError, PaymentOptions, PaymentView};
use sablewire_archive::Directory;
use sablewire_proto::{
    Msat, PaymentHash, Preimage, Scid, Tick, Timestamp,
    invoice::{Invoice, InvoiceTerms},
    lock::LockKind,
    onion::{BuildResult, Failure, FailureCode, FailurePacket},
    proof::HashLock,
    wire::RouteQueue,
};
use sablewire_routing::{AttemptOutcome, Router};

use self::{
    absences::AbsenceWaits,
    attempt::{Step, UNAVAILABLE_RETRY_DELAY_MS},
    deadline::{PaymentIdSource, RouteDelays},
    prepayment::PrepaidReceivers,
    retry_budget::RetryBudget,
    send_window::SendWindow,
};
use crate::{
    accounting::{History, Key, ResultClass},
    channel::LinkTable,
    forwarding::Offer,
    policy::is_expiry_undecided,
    recovery::LostPeriod,
    runtime::{Context, Deadline, NodeTime, Output, Task},
};

pub(crate) use attempt::PlannedAttempt;
pub(crate) use deadline::DeadlineTerms;
pub(crate) use parts::{PartBooking, PartState};
pub(crate) use record::{
    ActivePayment, Attempt, PaymentExtension, PaymentRecord, PaymentState, compute_default_fee_limit,
};
pub(crate) use request_checks::validate_request;
pub(crate) use reservation::compute_reservation_expiry;
pub(crate) use route::{compute_default_expiry, list_first_hops};

/// How long a payment waits for the ledger's graph changes.
const GRAPH_TIMEOUT_MS: u64 = 1000;
/// The longest that a payment waits for its node to sync, for a channel to connect or for a node to restart.
const MAX_DELAY_MS: u64 = 10_000;
const MAX_WAKES_PER_MS: u64 = 4;
/// Exceeds the interval at which other nodes redial the ledger.
const RECONNECTION_DELAY_MS: u64 = 500;
/// The most that a receiver's clock is assumed to be ahead of this node's.
pub(crate) const MAX_CLOCK_SKEW_MS: u64 = 3_600_000;

/// The expiry time and the hash of a paid invoice.
pub(crate) type PaidInvoice = (Timestamp, PaymentHash);

pub(crate) struct OutboundPayments {
    history: History<PaymentRecord>,
    /// Unexpired, paid invoices whose payments a release without archives has dropped.
    paid_invoices: BTreeSet<PaidInvoice>,
    active_count: usize,
    /// Payments that wait for a newer graph.
    waiting_indices: Vec<u64>,
    /// Until when each payment that has been delayed may be delayed again before its next attempt.
    delay_deadlines: BTreeMap<u64, NodeTime>,
    /// No event continues those payments before then.
    next_wake_time: NodeTime,
    /// What remained of `MAX_DELAY_MS` at the last attempt of each payment that has been delayed.
    remaining_delays_ms: BTreeMap<u64, u64>,
    /// Payments whose expiry is valid only if the unreachable ledger has stopped.
    undecided_indices: BTreeSet<u64>,
    /// The earliest time of the next attempt, by payment index.
    retry_times: BTreeMap<u64, NodeTime>,
    /// The failures that wait for the lease, by payment index.
    withheld_failures: BTreeMap<u64, Step>,
    retry_budget: RetryBudget,
    absence_waits: AbsenceWaits,
    window: SendWindow,
    /// Until then, a payment waits for a slot if its only usable channels are full.
    catching_up_until: NodeTime,
    payment_ids: PaymentIdSource,
    prepaid_receivers: PrepaidReceivers,
    pub route_delays: RouteDelays,
}

impl OutboundPayments {
    pub fn new(result_directory: &Arc<dyn Directory>) -> Self {
        let (paid_invoices, active_count, waiting_indices, delay_deadlines, withheld_failures, window) =
            Default::default();
        Self {
            history: History::new(result_directory),
            catching_up_until: NodeTime(0),
            paid_invoices,
            active_count,
            waiting_indices,
            delay_deadlines,
            next_wake_time: NodeTime(0),
            remaining_delays_ms: BTreeMap::new(),
            undecided_indices: BTreeSet::new(),
            retry_times: BTreeMap::new(),
            withheld_failures,
            retry_budget: RetryBudget::default(),
            absence_waits: AbsenceWaits::default(),
            window,
            payment_ids: PaymentIdSource::default(),
            prepaid_receivers: PrepaidReceivers::default(),
            route_delays: RouteDelays::default(),
        }
    }

    pub fn history_mut(&mut self) -> &mut History<PaymentRecord> {
        &mut self.history
    }

    pub fn history(&self) -> &History<PaymentRecord> {
        &self.history
    }

    pub fn paid_invoices(&self) -> &BTreeSet<PaidInvoice> {
        &self.paid_invoices
    }

    pub fn active_count(&self) -> usize {
        self.active_count
    }

    pub fn find_by_key(&self, idempotency_key: &str) -> Option<PaymentRecord> {
        self.history.find_newest(Key::Idempotency(idempotency_key), &ResultClass::ALL)
    }

    pub fn get_active(&self, index: u64) -> Option<&ActivePayment> {
        self.history.get(index)?.active()
    }

    /// Gives the further attempts of the payment `index` a plain lock, and a first hop that expires by `max_expiry`.
    pub fn restrict_swap_leg(&mut self, index: u64, max_expiry: Option<Tick>) {
        if let Some(active) = self.get_active_mut(index) {
            active.restrict_swap_leg(max_expiry);
        }
    }

    /// Sets the preimage that the active payment `index` shows.
    pub fn set_preimage(&mut self, index: u64, preimage: Option<Preimage>) {
        if let Some(attempt) = self.get_attempt_mut(index) {
            attempt.preimage = preimage;
        } else if let Some(set) = self.get_part_set_mut(index) {
            set.preimage = preimage;
        }
    }

    pub fn get_attempt_mut(&mut self, index: u64) -> Option<&mut Attempt> {
        self.get_active_mut(index)?.attempt.as_mut()
    }

    /// Returns whether the node has decided to pay `payment_hash`.
    pub fn is_settled(&self, payment_hash: PaymentHash) -> bool {
        let record = self.history.find_newest(Key::Hash(payment_hash), &[ResultClass::Paid]);
        record.is_some_and(|record| record.to_view().preimage.is_some())
    }

    pub fn create_payment(
        &mut self,
        context: &mut Context,
        lost_period: LostPeriod,
        invoice: Invoice,
        mut options: PaymentOptions,
    ) -> PaymentView {
        let (index, payment_hash) = (self.history.next_index(), invoice.payment_hash);
        let idempotency_key = options.idempotency_key.take().unwrap_or_else(|| {
            // Another process of this node can have the same `index`.
            format!("{}{:016x}", record::format_generated_key_prefix(payment_hash), context.rng.random::<u64>())
        });
        let active = ActivePayment::new(invoice, options, context.now());
        let record = PaymentRecord {
            index,
            idempotency_key,
            payment_hash,
            receiver: Some(active.invoice.receiver),
            amount: active.invoice.amount_msat,
            invoice_expiry: active.invoice.expires_at_ms,
            state: PaymentState::Active(Box::new(active)),
            is_provisional: false,
            attempt_count: 0,
            hop_count: 0,
            upfront_fee: Msat::ZERO,
            created_at: context.clock.wall_time(),
            resolved_at: None,
            extension: PaymentExtension::default(),
        };
        let view = record.to_view();
        self.history.insert(record);
        self.active_count += 1;
        self.take_step(context, lost_period, index, Step::Attempt);
        view
    }

    /// Returns the next attempt of the payment `index`, for `build_attempt`.
    pub fn plan_attempt(
        &mut self,
        context: &mut Context,
        lost_period: LostPeriod,
        index: u64,
        links: &LinkTable,
        router: &mut Router,
    ) -> Option<PlannedAttempt> {
        let &PaymentRecord { upfront_fee, attempt_count, .. } =
            self.history.get(index).filter(|_| !self.withheld_failures.contains_key(&index))?;
        if let Some(&retry_time) = self.retry_times.get(&index).filter(|time| context.now() < **time) {
            context.waits.schedule(Task::Payment { index }, Deadline::Time(retry_time));
            return None;
        }
        let can_delay = self.can_delay_payment(context.now(), index);
        let is_in_burst = self.window.count_recent_payments() >= overload::MIN_BURST_COUNT;
        let is_suspect = self.prepaid_receivers.is_suspect(context, &self.get_active(index)?.invoice.receiver);
        let active = self.get_active_mut(index).filter(|active| !active.has_attempt())?;
        active.quote_history.is_receiver_suspect = is_suspect;
        active.is_in_burst |= is_in_burst;
        context.waits.cancel(Task::Payment { index });
        let has_used_attempts = active.has_used_attempts(attempt_count);
        // The lost period may have reported a restored payment as failed.
        let result = if index < lost_period.first_new_payment_index {
            Err(Step::Fail(sablewire_api::OUTCOME_UNKNOWN))
        } else if has_used_attempts && active.reservation_expiry.is_none() {
            // The node stopped while the failure waited for the lease.
            Err(Step::Fail("no_route"))
        } else if active.has_timed_out(context) {
            Err(Step::Fail("timeout"))
        } else {
            match active.plan_route(
                context,
                links,
                router,
                active.terms.fee_limit.saturating_sub(upfront_fee),
                can_delay,
            ) {
                Err(step @ Step::FailAtLimit(..)) => {
                    let retry = active.retry_failed_routes(context, attempt_count);
                    Err(retry.or_else(|| self.wait_for_slot(context, index)).unwrap_or(step))
                }
                result => result,
            }
        };
        let result = result.and_then(|mut route| {
            if let Some(step) = self.queue_for_slot(context, router, index, &route) {
                return Err(step);
            }
            let route_ms = self.route_delays.estimate_duration_ms(context.now(), links, &route);
            let may_detour = !self.window.is_overload_widespread();
            let payment_id = self.payment_ids.derive_id(context, index);
            let active = self.get_active_mut(index).expect("the route was just planned");
            match active.find_missing_reservation(context, lost_period, route.expiry) {
                // The grant was delayed for longer than its margin.
                Some(_) if has_used_attempts && active.reservation_expiry < Some(route.expiry) => {
                    Err(Step::Fail(FailureCode::Expired.as_str()))
                }
                // The peers have not verified the disk that holds the grant.
                Some(_) if has_used_attempts && can_delay => {
                    Err(Step::RetryLater { delay_ms: UNAVAILABLE_RETRY_DELAY_MS })
                }
                Some(_) if has_used_attempts => Err(Step::Fail(FailureCode::NodeUnavailable.as_str())),
                // The router does not enforce the balance on a given route.
                Some(_) if route.lacks_balance_for_reservation(context, links) => {
                    Err(Step::Fail(FailureCode::InsufficientBalance.as_str()))
                }
                reservation => {
                    let fee_budget = active.terms.fee_limit.saturating_sub(upfront_fee);
                    let can_retry = !active.has_used_attempts(attempt_count + 1)
                        && active.can_afford_retries(links, &route, attempt_count, fee_budget);
                    // A plain lock that fails has spent its reservation.
                    if may_detour && can_retry && (reservation.is_some() || active.lock_kind == LockKind::Attempt) {
                        active.mark_avoidable_hops(&mut route, attempt_count);
                    }
                    let deadline = active.choose_deadline(context, &route, route_ms, can_retry, reservation.is_some());
                    if let Some(step) = deadline.and_then(|_| active.wait_for_backlog(context, links, &route)) {
                        return Err(step);
                    }
                    Ok(active.plan_onion(context, route, reservation, deadline.zip(Some(payment_id))))
                }
            }
        });
        result.map_err(|step| self.take_step(context, lost_period, index, step)).ok()
    }

    /// Returns whether the payment `index` has a lock of `lock_kind`, and neither an attempt nor a result.
    pub fn awaits_attempt(&self, index: u64, lock_kind: LockKind) -> bool {
        self.get_active(index).is_some_and(|active| !active.has_attempt() && active.lock_kind == lock_kind)
            && !self.withheld_failures.contains_key(&index)
    }

    /// Pass the result to `start_attempt` if its first hop is admitted, and call `refuse_attempt` otherwise.
    pub fn build_attempt(
        &mut self,
        context: &mut Context,
        lost_period: LostPeriod,
        index: u64,
        plan: PlannedAttempt,
        onion: BuildResult,
    ) -> Option<(Offer, Attempt)> {
        let result = self.get_active_mut(index)?.build_attempt(plan, onion);
        result.map_err(|step| self.take_step(context, lost_period, index, step)).ok()
    }

    /// Records an admitted first hop. One with a plain lock continues the attempt that its reservation has started.
    pub fn start_attempt(
        &mut self,
        now: NodeTime,
        index: u64,
        attempt: Attempt,
        upfront_fee: Msat,
        lock_kind: LockKind,
    ) {
        let record = self.history.get_mut(index).expect("an active payment is retained");
        record.attempt_count += u32::from(lock_kind == LockKind::Attempt);
        record.hop_count = attempt.hops.len() as u32;
        record.upfront_fee += upfront_fee;
        if let Some(active) = record.active().filter(|_| !attempt.prepayments.is_empty()) {
            self.prepaid_receivers.record_attempt(now, index, active);
        }
        self.pause_delay_budget(now, index);
        let active = self.get_active_mut(index).expect("the attempt was just planned");
        (active.attempt, active.reservation_expiry, active.is_reservation_restored) = (Some(attempt), None, false);
    }

    /// Handles this node's own refusal of a payment without an attempt. `scid` is the refused channel, if it matters.
    pub fn refuse_attempt(
        &mut self,
        context: &mut Context,
        lost_period: LostPeriod,
        index: u64,
        scid: Scid,
        error: &ForwardError,
    ) {
        let may_wait = context.now() < self.catching_up_until && error.failure_code() == FailureCode::ChannelCongested;
        if is_expiry_undecided(context, error) {
            self.undecided_indices.insert(index);
            self.window.finish_payment(context.now(), &mut context.waits, index);
        } else if let Some(active) = self.get_active_mut(index).filter(|active| !active.has_attempt()) {
            active.restart_waits.full_scids.extend(may_wait.then_some(scid));
            let step = active.interpret_refusal(scid, error);
            self.take_step(context, lost_period, index, step);
        }
    }

    /// Handles the release of the current first hop, which has `lock`, or its expiry if `packet` is a code. A retry
    /// shares its WAL record with that failure.
    pub fn fail_attempt(
        &mut self,
        context: &mut Context,
        lost_period: LostPeriod,
        index: u64,
        router: &mut Router,
        lock: HashLock,
        packet: Result<FailurePacket, FailureCode>,
    ) {
        let attempt_count = self.history.get(index).map_or(0, |record| record.attempt_count);
        let Some(receiver) = self.get_active(index).map(|active| active.invoice.receiver) else { return };
        self.prepaid_receivers.record_failure(context.now(), index, &receiver);
        let active = self.get_active_mut(index).expect("the payment is active");
        let attempt = active.attempt.take().expect("a payment with an outgoing HTLC has an attempt");
        let expiry_code = packet.as_ref().err().copied();
        let failure = packet.map_or(Failure::new(0, expiry_code), |packet| packet.decrypt(&attempt.secrets));
        if failure == Failure::new(attempt.hops.len() - 1, Some(FailureCode::InvoiceReserved))
            && (active.lock_kind, lock.hash.kind()) == (LockKind::Plain, LockKind::Attempt)
        {
            active.reservation_expiry = Some(compute_reservation_expiry(lock.expiry));
            active.quote_history.vouchers.record_failure(context.now(), &attempt, failure);
            return self.take_step(context, lost_period, index, Step::Attempt);
        }
        // Only the peers' `max_invoice_time` tells an expired attempt from a payment of the lost period.
        let may_be_expired_attempt = active.has_expired_attempt && context.is_disk_verified;
        // The other payment may be this node's own, under a forgotten idempotency key.
        let has_other_payment = failure.code == Some(FailureCode::InvoiceAlreadyPaid)
            || (failure.code == Some(FailureCode::InvoicePaymentPending) && !may_be_expired_attempt);
        if has_other_payment
            && failure.hop_index + 1 == attempt.hops.len()
            && may_predate_with_skew(&active.invoice, lost_period)
        {
            return self.resolve_payment(context, index, PaymentState::OutcomeUnknown);
        }
        let step = active.learn_from_failure(context, router, &attempt, failure, expiry_code);
        let step = active.adapt_to_deadline(
            context,
            attempt_count,
            (&attempt, lock.hash.claim_deadline().is_some()),
            failure,
            step,
        );
        let step = active.adapt_to_restart(&attempt, failure, step);
        let is_last = active.has_used_attempts(attempt_count);
        if matches!(failure.code, Some(FailureCode::PeerUnavailable | FailureCode::NodeUnavailable)) {
            self.catching_up_until = context.now().add_ms(restarts::CATCH_UP_MS);
        }
        let step = match failure.code {
            Some(FailureCode::NodeOverloaded) => self.pace_overload_retry(context, index, step),
            Some(FailureCode::PeerUnavailable) => self.apply_retry_budget(context.now(), index, is_last, step),
            _ => step,
        };
        let step = self.adapt_to_absence(context, router, index, (&attempt, failure), step);
        self.take_step(context, lost_period, index, if is_last { Step::Fail("no_route") } else { step });
    }

    /// Returns the amount and the success fee to book, or `None` if the payment was resolved before.
    pub fn settle_payment(
        &mut self,
        context: &mut Context,
        index: u64,
        router: &mut Router,
        preimage: Preimage,
        queue: Option<RouteQueue>,
    ) -> Option<(Msat, Msat)> {
        queue.into_iter().for_each(|queue| self.record_route_queue(context, index, queue));
        let record = self.history.get(index)?;
        let attempt = record.active()?.attempt.as_ref().expect("a payment with an outgoing HTLC has an attempt");
        let (amount, success_fee) = (record.amount, attempt.success_fee);
        self.prepaid_receivers.record_settlement(&record.active()?.invoice.receiver);
        router.record_attempt(Timestamp(context.now().0), &attempt.hops, amount, AttemptOutcome::Settled);
        self.resolve_payment(context, index, PaymentState::Settled { preimage, success_fee });
        Some((amount, success_fee))
    }

    /// Fails the active payment `index`, which must have no attempt, with `code`.
    pub fn fail_payment(&mut self, context: &mut Context, lost_period: LostPeriod, index: u64, code: FailureCode) {
        self.take_step(context, lost_period, index, Step::Fail(code.as_str()));
    }

    /// Gives an active payment its final `state`.
    pub fn resolve_payment(&mut self, context: &mut Context, index: u64, state: PaymentState) {
        self.withheld_failures.remove(&index);
        let Some(record) = self.history.get_mut(index).filter(|record| record.active().is_some()) else { return };
        record.extension.routes = record.active().expect("the payment is active").summarize_routes(&state);
        let has_failed = matches!(state, PaymentState::Failed { .. });
        (record.state, record.resolved_at) = (state, Some(context.clock.wall_time()));
        let record = self.history.update_feed(index, true);
        context.outbox.push_durable(Output::PaymentResolved(Box::new(record.to_view())));
        self.active_count -= 1;
        self.window.finish_payment(context.now(), &mut context.waits, index);
        self.delay_deadlines.remove(&index);
        self.remaining_delays_ms.remove(&index);
        self.retry_times.remove(&index);
        self.retry_budget.remove_payment(index);
        if self.absence_waits.remove_payment(index) && has_failed {
            self.retry_budget.renew_limit(context.now());
        }
    }

    pub fn can_delay_payment(&self, now: NodeTime, index: u64) -> bool {
        now < self.compute_delay_deadline(now, index)
    }

    /// The time of an attempt does not count towards `MAX_DELAY_MS`.
    fn pause_delay_budget(&mut self, now: NodeTime, index: u64) {
        if let Some(deadline) = self.delay_deadlines.remove(&index) {
            self.remaining_delays_ms.insert(index, deadline.ms_since(now));
        }
    }

    fn compute_delay_deadline(&self, now: NodeTime, index: u64) -> NodeTime {
        let remaining_ms = self.remaining_delays_ms.get(&index).copied().unwrap_or(MAX_DELAY_MS);
        self.delay_deadlines.get(&index).copied().unwrap_or(now.add_ms(remaining_ms))
    }

    /// Continues an active payment after `delay_ms`, or at the next session or heartbeat.
    pub fn delay_payment(&mut self, context: &mut Context, index: u64, delay_ms: u64) {
        if self.history.get(index).is_some_and(|record| record.active().is_some()) {
            let deadline = self.compute_delay_deadline(context.now(), index);
            self.delay_deadlines.insert(index, deadline);
            context.schedule_after(Task::Payment { index }, delay_ms.min(deadline.ms_since(context.now())));
        }
    }

    /// Continues every delayed payment, at a limited rate if sessions start more often than they can all plan.
    pub fn wake_delayed_payments(&mut self, context: &mut Context) {
        if context.now() < self.next_wake_time {
            return context.waits.schedule(Task::DelayedPayments, Deadline::Time(self.next_wake_time));
        }
        self.next_wake_time = context.now().add_ms(self.delay_deadlines.len() as u64 / MAX_WAKES_PER_MS);
        self.delay_deadlines.keys().for_each(|&index| context.waits.wake(Task::Payment { index }));
    }

    /// Sets `is_provisional` for the payment `index`.
    pub fn mark_provisional(&mut self, index: u64) {
        if let Some(record) = self.history.get_mut(index) {
            record.is_provisional = true;
        }
    }

    /// Clears every `is_provisional`, and returns the indices that had it.
    pub fn confirm_results(&mut self) -> Vec<u64> {
        self.history.update_matching(|record| record.is_provisional, |record| record.is_provisional = false)
    }

    /// Withdraws the provisional results that were reported before the disk turned out to be stale.
    pub fn mark_results_unknown(&mut self, context: &mut Context) {
        for index in self.confirm_results() {
            self.mark_outcome_unknown(context, index);
        }
    }

    /// Withdraws the result of the finished payment `index`.
    pub fn mark_outcome_unknown(&mut self, context: &mut Context, index: u64) {
        if let Some(record @ PaymentRecord { state: PaymentState::Failed { .. } | PaymentState::Settled { .. }, .. }) =
            self.history.get_mut(index)
        {
            record.state = PaymentState::OutcomeUnknown;
            let record = self.history.update_feed(index, true);
            context.outbox.push_durable(Output::PaymentResolved(Box::new(record.to_view())));
        }
    }

    /// Continues the payments that wait for a heartbeat.
    pub fn wake_waiting_payments(&mut self, context: &mut Context) {
        self.wake_delayed_payments(context);
        for index in take(&mut self.undecided_indices) {
            self.delay_deadlines.remove(&index);
            self.retry_times.insert(index, context.now().add_ms(RECONNECTION_DELAY_MS));
            context.waits.wake(Task::Payment { index });
        }
    }

    pub fn wake_graph_waiters(&mut self, context: &mut Context) {
        take(&mut self.waiting_indices).into_iter().for_each(|index| context.waits.wake(Task::Payment { index }));
    }

    pub fn report_withheld_failures(&mut self, context: &mut Context, lost_period: LostPeriod) {
        take(&mut self.withheld_failures)
            .into_iter()
            .for_each(|(index, step)| self.take_step(context, lost_period, index, step));
    }

    pub fn restore_payment(&mut self, record: PaymentRecord) {
        self.history.insert(record);
    }

    pub fn restore_reservation(&mut self, index: u64, expiry: Tick) {
        if let Some(active) = self.get_active_mut(index) {
            (active.reservation_expiry, active.is_reservation_restored) = (Some(expiry), true);
        }
    }

    /// Lets the payment `index` use its restored grant. Call it once the disk is known to have every write.
    pub fn confirm_reservation(&mut self, index: u64) {
        if self.get_active(index).is_some_and(|active| active.is_reservation_restored) {
            self.get_active_mut(index).expect("the payment is active").is_reservation_restored = false;
        }
    }

    pub fn restore_paid_invoice(&mut self, invoice: PaidInvoice) {
        self.paid_invoices.insert(invoice);
    }

    /// Records the payments that a release without archives has dropped as a gap. Call it directly after loading.
    pub fn migrate_dropped_payments(&mut self, now: Timestamp) {
        if self.history.has_unrecorded_gap() {
            self.history.add_gap(now);
        }
        while let Some(&(expiry, _)) = self.paid_invoices.first().filter(|(expiry, _)| *expiry <= now) {
            self.history.add_gap(expiry);
            self.paid_invoices.pop_first();
        }
    }

    pub fn drain_changes(&mut self) -> impl Iterator<Item = &PaymentRecord> {
        self.history.drain_changes()
    }

    pub fn resume_payments(&mut self) {
        self.history.finish_recovery();
        for record in self.history.list_live() {
            self.active_count += usize::from(record.active().is_some());
            self.waiting_indices.extend(record.active().filter(|active| !active.has_attempt()).map(|_| record.index));
        }
    }

    fn get_active_mut(&mut self, index: u64) -> Option<&mut ActivePayment> {
        if let PaymentState::Active(active) = &mut self.history.get_mut(index)?.state { Some(active) } else { None }
    }

    fn take_step(&mut self, context: &mut Context, lost_period: LostPeriod, index: u64, step: Step) {
        let requested_at = self.history.get(index).expect("an active payment is retained").created_at;
        let active = self.get_active_mut(index).expect("only an active payment takes a step");
        match step {
            Step::Attempt => context.waits.wake(Task::Payment { index }),
            Step::AwaitSearch => {}
            Step::AwaitSlot { delay_ms } => context.schedule_after(Task::Payment { index }, delay_ms),
            Step::Split(routes) => active.parts.planned_routes = routes,
            Step::Delay { delay_ms } => self.delay_payment(context, index, delay_ms),
            Step::RetryLater { delay_ms } => {
                let deadline = self.compute_delay_deadline(context.now(), index);
                self.retry_times.insert(index, context.now().add_ms(delay_ms).min(deadline));
                self.delay_payment(context, index, delay_ms);
            }
            Step::Backoff { delay_ms } => {
                self.retry_times.insert(index, context.now().add_ms(delay_ms));
                self.window.finish_payment(context.now(), &mut context.waits, index);
                context.schedule_after(Task::Payment { index }, delay_ms);
            }
            Step::AwaitBacklog { delay_ms } => {
                active.has_awaited_backlog = true;
                context.schedule_after(Task::Payment { index }, delay_ms);
            }
            Step::RefreshGraph => {
                active.has_refreshed_graph = true;
                // Without the ledger, the timeout continues the payments and nothing else clears this list.
                self.waiting_indices.truncate(self.active_count);
                self.waiting_indices.push(index);
                let is_loading = context.has_lease() && !context.has_loaded_graph;
                context
                    .schedule_after(Task::Payment { index }, if is_loading { MAX_DELAY_MS } else { GRAPH_TIMEOUT_MS });
                context.waits.wake(Task::Heartbeat);
            }
            Step::Fail(_) | Step::FailAtLimit(..) if !context.has_lease() => {
                self.withheld_failures.insert(index, step);
                context.waits.wake(Task::Heartbeat);
            }
            Step::Fail(reason) | Step::FailAtLimit(reason, _) => {
                // An invoice from the future shows that the receiver's clock is ahead.
                let created_at = active.invoice.created_at_ms;
                let may_be_paid = created_at < lost_period.end
                    || Some(created_at) <= lost_period.max_invoice_time
                    || (created_at > requested_at && may_predate_with_skew(&active.invoice, lost_period));
                let state = if may_be_paid || index < lost_period.first_new_payment_index {
                    PaymentState::OutcomeUnknown
                } else {
                    PaymentState::Failed {
                        reason: active.last_failure.take().unwrap_or_else(|| reason.into()),
                        route_limit: if let Step::FailAtLimit(_, limit) = step {
                            Some(limit.as_str().into())
                        } else {
                            None
                        },
                    }
                };
                let predates_start =
                    created_at < context.clock.compute_start_time() || index < self.history.first_new_index();
                self.history.get_mut(index).expect("an active payment is retained").is_provisional =
                    predates_start && !context.is_disk_verified;
                self.resolve_payment(context, index, state);
            }
        }
    }
}

fn may_predate_with_skew(invoice: &InvoiceTerms, lost_period: LostPeriod) -> bool {
    lost_period != LostPeriod::default() && invoice.created_at_ms < lost_period.end.add_ms(MAX_CLOCK_SKEW_MS)
}
