//! Accepts the node's own payments, and starts their attempts.

use sablewire_api::{CommandError, ForwardError, PaymentOptions, PaymentView};
use sablewire_proto::{Scid, Tick, Timestamp, invoice::Invoice};

use crate::{
    Switch,
    forwarding::Source,
    policy::Load,
    runtime::{Deadline, NodeTime, Task},
    sending::validate_request,
};

/// How often a payment from before the start, or one in a drain, checks whether it can continue.
const RETRY_INTERVAL_MS: u64 = 100;
/// How long after a start or a pause a new payment waits for the ledger's heartbeat.
const SYNC_TIMEOUT_MS: u64 = 10_000;

impl Switch {
    /// Starts to pay a verified invoice, or returns the payment that an equal request started. If the returned
    /// `resolved_at_ms` is `None`, an [`crate::Output::PaymentResolved`] with the same index follows.
    pub fn send_payment(&mut self, invoice: Invoice, options: PaymentOptions) -> Result<PaymentView, CommandError> {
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
        if options.idempotency_key.is_some() {
            self.check_unknown_key(&invoice)?;
        }
        let state = &mut self.state;
        Ok(state.payments.create_payment(&mut self.context, state.recovery.lost_period(), invoice, options))
    }

    /// Starts the next attempt of the payment `index`, if it has none.
    pub(crate) fn advance_payment(&mut self, index: u64) {
        if self.block_outgoing_swap_leg(index) {
            return;
        }
        let Self { context, state, .. } = self;
        let (task, lost_period) = (Task::Payment { index }, state.recovery.lost_period());
        // A payment from before the start gives the channels time to come up.
        if index < state.payments.history().first_new_index() && !state.recovery.is_complete() {
            match self.ledger.ready_since() {
                None => return context.waits.schedule(task, Deadline::Tick(Tick(0))),
                Some(since) if context.now().ms_since(since) < context.config.peer_timeout_ms => {
                    return context.schedule_after(task, RETRY_INTERVAL_MS);
                }
                Some(_) => {}
            }
        }
        let sync_timeout_ms = SYNC_TIMEOUT_MS.saturating_sub(context.clock.measure_uptime_since(NodeTime(0)));
        if sync_timeout_ms > 0
            && !self.ledger.has_recent_heartbeat(context.now())
            && state.payments.can_delay_payment(context.now(), index)
        {
            return state.payments.delay_payment(context, index, sync_timeout_ms);
        }
        // A planned restart ends the drain in time for the payment to continue.
        if state.admission_control.is_draining() {
            return if state.payments.can_delay_payment(context.now(), index) {
                state.payments.delay_payment(context, index, RETRY_INTERVAL_MS)
            } else {
                state.payments.refuse_attempt(context, lost_period, index, Scid::default(), &ForwardError::Draining)
            };
        }
        if state.admission_control.load() == Load::Saturated {
            return state.payments.refuse_attempt(
                context,
                lost_period,
                index,
                Scid::default(),
                &ForwardError::Overloaded,
            );
        }
        if state.recovery.unwitnessed_scids().is_empty() {
            state.payments.confirm_reservation(index);
        }
        let Some((offer, attempt)) =
            state.payments.plan_attempt(context, lost_period, index, &state.links, &mut self.router)
        else {
            return;
        };
        let (scid, amount, upfront_fee, lock_kind) =
            (offer.scid, offer.amount, offer.upfront_fee, offer.lock.hash.kind());
        match self.offer_htlc(Source::Payment { index }, offer) {
            Ok(_) => {
                self.send_invoice_time(scid, index);
                self.state.accounting.book_attempt(upfront_fee);
                let now = Timestamp(self.context.now().0);
                self.router.start_attempt(now, index, self.context.node_id, &attempt.hops, amount);
                self.state.payments.start_attempt(self.context.now(), index, attempt, upfront_fee, lock_kind);
            }
            Err(error) => self.state.payments.refuse_attempt(&mut self.context, lost_period, index, scid, &error),
        }
    }
}
