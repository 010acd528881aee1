//! Accepts the node's own payments, and starts their attempts.

use std::mem::take;

use sablewire_api::{CommandError, ForwardError, PaymentOptions, PaymentView};
use sablewire_proto::{
    Scid, Tick, Timestamp,
    invoice::Invoice,
    lock::LockKind,
    onion::{BuildResult, OnionPacket},
};

use crate::{
    Switch,
    runtime::{Deadline, NodeTime, Task},
    sending::{PlannedAttempt, jobs::AttemptProgress, validate_request},
};

/// How often a payment from before the start, or one in a drain, checks whether it can continue.
const RETRY_INTERVAL_MS: u64 = 100;
/// How long after a start or a pause a new payment waits for the ledger's heartbeat.
const SYNC_TIMEOUT_MS: u64 = 10_000;

impl Switch {
    /// Starts to pay a verified invoice, or returns the payment that an equal request started. If the returned
    /// `resolved_at_ms` is `None`, an [`crate::Output::PaymentResolved`] with the same index follows.
    pub fn send_payment(&mut self, invoice: Invoice, options: PaymentOptions) -> Result<PaymentView, CommandError> {
        let amount_msat = invoice.select_amount(options.amount_msat).map_err(CommandError::InvalidArgument)?;
        self.start_payment(Invoice { amount_msat, ..invoice }, options, false)
    }

    /// The receiver of a keysend detects a key that a data loss has dropped.
    pub(super) fn start_payment(
        &mut self,
        invoice: Invoice,
        options: PaymentOptions,
        is_keysend: bool,
    ) -> Result<PaymentView, CommandError> {
        let state = &mut self.state;
        if let Some(record) = state.payments.find_earlier_payment(
            &invoice,
            options.idempotency_key.as_deref(),
            self.context.clock.wall_time(),
        )? {
            return Ok(record.to_view());
        }
        validate_request(&invoice, &options).map_err(CommandError::InvalidArgument)?;
        if state.admission_control.is_draining() {
            return Err(CommandError::Unavailable("the node is draining".into()));
        }
        state.payments.check_queue_capacity(&self.context, &invoice, &options)?;
        if options.idempotency_key.is_some() && !is_keysend {
            self.check_unknown_key(&invoice)?;
        }
        self.ledger.watch_absences(&mut self.context);
        let state = &mut self.state;
        Ok(state.payments.create_payment(&mut self.context, state.recovery.lost_period(), invoice, options))
    }

    /// Returns whether payments wait for the send window. A new one is then likely to wait or be refused, which is cheap.
    pub fn has_waiting_payments(&self) -> bool {
        self.state.payments.has_window_waiters()
    }

    /// Starts the next attempt of the payment `index`, if it has none.
    pub(crate) fn advance_payment(&mut self, index: u64) {
        if !self.deferred_attempts.contains(index) && self.check_payment_readiness(index) {
            let progress = self.choose_jobs();
            self.start_next_attempt(index, progress);
        }
    }

    /// Returns whether the payment `index` may start an attempt now. Otherwise it delays or fails the payment.
    pub(super) fn check_payment_readiness(&mut self, index: u64) -> bool {
        if self.block_outgoing_swap_leg(index) {
            return false;
        }
        let Self { context, state, .. } = self;
        let task = Task::Payment { index };
        // A payment from before the start gives the channels time to come up.
        let awaits_channels = index < state.payments.history().first_new_index() && !state.recovery.is_complete();
        let sync_timeout_ms = SYNC_TIMEOUT_MS.saturating_sub(context.clock.measure_uptime_since(NodeTime(0)));
        let can_delay = state.payments.can_delay_payment(context.now(), index);
        match self.ledger.ready_since() {
            None if awaits_channels => context.waits.schedule(task, Deadline::Tick(Tick(0))),
            Some(since) if awaits_channels && context.now().ms_since(since) < context.config.peer_timeout_ms => {
                context.schedule_after(task, RETRY_INTERVAL_MS)
            }
            _ if sync_timeout_ms > 0 && !self.ledger.has_recent_heartbeat(context.now()) && can_delay => {
                state.payments.delay_payment(context, index, sync_timeout_ms)
            }
            // A planned restart ends the drain in time for the payment to continue.
            _ if state.admission_control.is_draining() && can_delay => {
                state.payments.delay_payment(context, index, RETRY_INTERVAL_MS)
            }
            _ if state.admission_control.is_draining() => {
                self.refuse_attempt(index, Scid::default(), &ForwardError::Draining)
            }
            _ => return state.payments.enter_window(context, state.recovery.lost_period(), index),
        }
        false
    }

    /// With `progress`, it leaves the searches to jobs, and the onion too unless the payment is the leg of a swap.
    pub(super) fn start_next_attempt(&mut self, index: u64, mut progress: Option<AttemptProgress>) {
        if let Some(progress) = progress.as_mut().filter(|_| self.defers_searches()) {
            self.router.set_search_log(take(&mut progress.searches));
        }
        let Self { context, state, router, .. } = self;
        if state.recovery.unwitnessed_scids().is_empty() {
            state.payments.confirm_reservation(index);
        }
        let plan = state.payments.plan_attempt(context, state.recovery.lost_period(), index, &state.links, router);
        if plan.is_none() {
            self.send_parts(index);
        }
        let Self { context, state, router, deferred_attempts, .. } = self;
        let searches = router.take_search_log();
        let Some(plan) = plan else {
            if let Some((mut progress, searches)) = progress.zip(searches) {
                progress.searches = searches;
                deferred_attempts.push_search(index, context.now(), progress);
            }
            return;
        };
        if let Some(progress) = progress {
            let hops = plan.list_hops();
            if let Some(refusal) = progress.refusal.as_ref().filter(|refusal| refusal.hops == hops) {
                return self.refuse_attempt(index, refusal.scid, &refusal.error);
            }
            if state.payments.awaits_attempt(index, LockKind::Attempt) {
                router.start_attempt(Timestamp(context.now().0), index, context.node_id, &hops, plan.amount());
                return deferred_attempts.push_onion(index, context.now(), plan, &progress);
            }
        }
        let onion = OnionPacket::build_batch(&*context.keyring, &[plan.to_onion_request()]).remove(0);
        if let Err((scid, error)) = self.offer_attempt(index, plan, onion) {
            self.refuse_attempt(index, scid, &error);
        }
    }

    /// The error is this node's own refusal of the first hop.
    pub(super) fn offer_attempt(
        &mut self,
        index: u64,
        plan: PlannedAttempt,
        onion: BuildResult,
    ) -> Result<(), (Scid, ForwardError)> {
        let Self { context, state, .. } = self;
        let Some((offer, attempt)) =
            state.payments.build_attempt(context, state.recovery.lost_period(), index, plan, onion)
        else {
            return Ok(());
        };
        let (scid, amount, upfront_fee, lock_kind) =
            (offer.scid, offer.amount, offer.upfront_fee, offer.lock.hash.kind());
        self.offer_own_htlc(index, offer).map_err(|error| (scid, error))?;
        self.send_invoice_time(scid, index);
        self.state.accounting.book_attempt(upfront_fee);
        let now = Timestamp(self.context.now().0);
        self.router.start_attempt(now, index, self.context.node_id, &attempt.hops, amount);
        self.state.payments.start_attempt(self.context.now(), index, attempt, upfront_fee, lock_kind);
        Ok(())
    }

    pub(super) fn refuse_attempt(&mut self, index: u64, scid: Scid, error: &ForwardError) {
        let Self { context, state, .. } = self;
        state.payments.refuse_attempt(context, state.recovery.lost_period(), index, scid, error);
    }
}
