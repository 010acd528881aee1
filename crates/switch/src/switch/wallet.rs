//! Connects the node's own invoices and payments to their HTLCs.

use sablewire_api::{CommandError, ForwardError, HoldAction, InvoiceRequest, InvoiceView, PaymentOptions, PaymentView};
use sablewire_proto::{
    LockHash, PaymentHash, Preimage, Scid, Tick,
    invoice::Invoice,
    lock::{LockKind, Opening},
    onion::{FailureCode, HopPayload},
    proof::Htlc,
};

use super::Switch;
use crate::{
    admission_control::Load,
    circuit::{HtlcKey, HtlcRef, IncomingHtlc, IncomingState, MIN_EXPIRY_TICKS, Placement, Source, Successor},
    clock::NodeTime,
    invoices::InvoiceState,
    payments::validate_request,
    recovery::LostPeriod,
    waits::{Deadline, Task},
};

/// How often a finished hold, or a payment from before the start or a drain, checks whether it can continue.
const RETRY_INTERVAL_MS: u64 = 100;
/// How long after a start or a pause a new payment waits for the ledger's heartbeat.
const SYNC_TIMEOUT_MS: u64 = 10_000;

impl Switch {
    /// Creates an invoice. `Invoice::encode` turns the view's `invoice` into the text for the payer.
    pub fn create_invoice(&mut self, request: InvoiceRequest) -> Result<InvoiceView, CommandError> {
        Ok(self.create_invoices(vec![request]).map_err(|(_, error)| error)?.remove(0))
    }

    /// Creates all invoices or none. The error has the index of the first refused request.
    pub fn create_invoices(
        &mut self,
        requests: Vec<InvoiceRequest>,
    ) -> Result<Vec<InvoiceView>, (usize, CommandError)> {
        let tick_ms = self.state.tick_ms();
        self.state.invoices.create_invoices(&mut self.context, requests, tick_ms)
    }

    /// Ends the hold of an accepted invoice. `preimage` is required if the invoice was created from a hash.
    pub fn settle_invoice(
        &mut self,
        payment_hash: &PaymentHash,
        preimage: Option<Preimage>,
    ) -> Result<InvoiceView, CommandError> {
        let record = self.state.invoices.find_record(payment_hash)?;
        let Some(preimage) = preimage.or(record.preimage).filter(|preimage| preimage.compute_hash() == *payment_hash)
        else {
            return Err(CommandError::InvalidArgument(format!("preimage is missing or does not match {payment_hash}")));
        };
        let view = record.to_view();
        // An invoice that settles by itself has paid for nothing, and its cancellation has not waited for an HTLC.
        let is_unknown = record.state == InvoiceState::OutcomeUnknown && record.hold_action != HoldAction::Settle;
        let restored_keys = if is_unknown { self.adopt_swap_legs(&view) } else { Vec::new() };
        match record.state {
            InvoiceState::Accepted(key) => self.reveal_preimage(key, preimage)?,
            InvoiceState::Settled => {}
            _ if !restored_keys.is_empty() => {
                let results: Vec<_> =
                    restored_keys.into_iter().map(|key| self.reveal_preimage(key, preimage)).collect();
                results.into_iter().reduce(Result::or).expect("restored_keys is not empty")?
            }
            _ if is_unknown
                && record.preimage.is_none()
                && record.accepted_at.is_none()
                && self.state.recovery.is_stale() =>
            {
                return Err(CommandError::Unavailable(format!(
                    "a channel that has not been rebuilt since the restore may hold the HTLC of invoice {payment_hash}"
                )));
            }
            _ => {
                return Err(CommandError::Conflict(format!(
                    "invoice {payment_hash} is {:?}, not Accepted",
                    view.status
                )));
            }
        }
        Ok(view)
    }

    /// Cancels an invoice whose preimage has not been revealed, and fails its HTLC. An accepted one becomes `Cancelled`
    /// once its payer has removed the HTLC or the HTLC has expired, because until then a backup could still settle it.
    pub fn cancel_invoice(&mut self, payment_hash: &PaymentHash) -> Result<InvoiceView, CommandError> {
        let record = self.state.invoices.find_record(payment_hash)?;
        match record.state {
            InvoiceState::Open if record.is_reservation_cancelled() => {}
            InvoiceState::Open if !self.context.has_lease() => {
                self.request_heartbeat();
                return Err(CommandError::Unavailable(
                    "the ledger has not confirmed that only this process runs the node".into(),
                ));
            }
            InvoiceState::Open => self.state.invoices.cancel_open_invoice(&mut self.context, record.index),
            InvoiceState::Accepted(key)
                if self.state.circuits.get_incoming(key).and_then(IncomingHtlc::opening).is_none() =>
            {
                self.reject_hold(key)
            }
            InvoiceState::Cancelled => {}
            InvoiceState::Accepted(_) | InvoiceState::Settled => {
                return Err(CommandError::Conflict(format!("invoice {payment_hash} is already fulfilled")));
            }
            InvoiceState::OutcomeUnknown => {
                return Err(CommandError::Conflict(format!(
                    "invoice {payment_hash} may have been paid before a data loss"
                )));
            }
        }
        Ok(self.state.invoices.find_record(payment_hash)?.to_view())
    }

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
    pub(super) fn advance_payment(&mut self, index: u64) {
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
        let (scid, upfront_fee, lock_kind) = (offer.scid, offer.upfront_fee, offer.lock.hash.kind());
        match self.offer_htlc(Source::Payment { index }, offer) {
            Ok(_) => {
                self.send_invoice_time(scid, index);
                self.state.accounting.book_attempt(upfront_fee);
                self.state.payments.start_attempt(self.context.now(), index, attempt, upfront_fee, lock_kind);
            }
            Err(error) => self.state.payments.refuse_attempt(&mut self.context, lost_period, index, scid, &error),
        }
    }

    /// Matches the last hop's HTLC to an invoice.
    pub(super) fn receive_htlc(&mut self, key: HtlcKey, htlc: Htlc, payload: HopPayload) {
        let (HopPayload::Receive { payment_secret, payment_hash, .. }
        | HopPayload::Reserve { payment_secret, payment_hash, .. }) = payload
        else {
            return;
        };
        let limit_check = self.state.admission_control.check_incoming_limits(self.build_admission_input(), key.scid);
        let limit_check = limit_check.map_err(|error| error.failure_code());
        let Self { context, state, .. } = self;
        // The lost period may have claimed a retransmitted add, for an invoice that is now missing or unknown.
        let is_retransmitted = !state.recovery.is_verified(key.scid);
        let record = state.invoices.match_htlc(&htlc, &payment_hash, payment_secret);
        let Some(record) = record.filter(|record| is_intact(&htlc, payload, record.lock_terms.get_requested_kind()))
        else {
            let is_missing = state.invoices.history().find_by_hash(&payment_hash).is_none();
            let may_be_lost = is_missing
                && (state.recovery.lost_period() != LostPeriod::default()
                    || state.invoices.history().list_damage().next().is_some());
            let code = if may_be_lost { FailureCode::InvoiceOutcomeUnknown } else { FailureCode::PaymentRejected };
            return self.reject_incoming(key, code, is_retransmitted && is_missing);
        };
        let attempt_secret = match payload {
            HopPayload::Reserve { reservation, .. } => {
                let result =
                    limit_check.and_then(|()| state.invoices.reserve_invoice(context, &record, &htlc, reservation));
                return self.fail_incoming_with_code(key, result.err().unwrap_or(FailureCode::InvoiceReserved));
            }
            HopPayload::Receive { attempt_secret, .. } if htlc.lock.hash.kind() == LockKind::Attempt => {
                Some(attempt_secret)
            }
            _ => None,
        };
        let index = record.index;
        let may_be_claimed = is_retransmitted
            && (matches!(record.state, InvoiceState::Open | InvoiceState::OutcomeUnknown)
                || state.invoices.is_provisionally_cancelled(index));
        let result = limit_check.and_then(|()| state.invoices.accept_htlc(context, &record, key, &htlc));
        if result.is_ok() || may_be_claimed {
            state
                .circuits
                .update_incoming(key, |incoming| incoming.successor = Successor::Invoice { index, attempt_secret });
        }
        match result {
            Ok(()) if record.is_reservation_cancelled() => self.reject_hold(key),
            Ok(()) => context.waits.schedule(Task::Htlc(HtlcRef::Incoming(key)), Deadline::Tick(htlc.lock.expiry)),
            Err(code) => self.reject_incoming(key, code, may_be_claimed),
        }
    }

    pub(super) fn end_hold(&mut self, index: u64) {
        let Some(record) = self.state.invoices.history().get(index) else { return };
        match (record.state, record.hold_action, record.preimage) {
            (InvoiceState::Accepted(key), HoldAction::Settle, Some(preimage)) => {
                if let Err(CommandError::Unavailable(_)) = self.reveal_preimage(key, preimage) {
                    self.context.schedule_after(Task::Invoice { index }, RETRY_INTERVAL_MS);
                }
            }
            (InvoiceState::Accepted(key), HoldAction::Fail, _) => self.reject_hold(key),
            (InvoiceState::Open, ..) => self.state.invoices.expire_invoice(&mut self.context, index),
            _ => {}
        }
    }

    /// The lost period may have revealed the preimage of such an invoice.
    pub(super) fn is_invoice_restored(&self, index: u64) -> bool {
        index < self.state.recovery.lost_period().first_new_invoice_index
    }

    /// Gives up on the invoice of the HTLC `key`, if that may have left its channel in a lost period.
    pub(super) fn mark_restored_hold_unknown(&mut self, key: HtlcKey) {
        let Some(&IncomingHtlc { successor: Successor::Invoice { index, .. }, .. }) =
            self.state.circuits.get_incoming(key)
        else {
            return;
        };
        let invoices = &self.state.invoices;
        let has_skipped_updates =
            self.state.links.get(key.scid).is_rebuilt_since_start() && index < invoices.history().first_new_index();
        if (has_skipped_updates || self.is_invoice_restored(index))
            && (invoices.is_accepted_for(index, key) || invoices.is_provisionally_cancelled(index))
        {
            self.state.invoices.set_state(&mut self.context, index, InvoiceState::OutcomeUnknown);
        }
    }

    /// Returns the index of the invoice that has accepted the HTLC `key`.
    pub(super) fn find_hold(&self, key: HtlcKey) -> Option<(u64, &IncomingHtlc)> {
        let incoming = self.state.circuits.get_incoming(key)?;
        let Successor::Invoice { index, .. } = incoming.successor else { return None };
        self.state.invoices.is_accepted_for(index, key).then_some((index, incoming))
    }

    /// Fulfills the HTLC unless it is too late to register the preimage, which the payer would then get for free.
    fn reveal_preimage(&mut self, key: HtlcKey, preimage: Preimage) -> Result<(), CommandError> {
        let incoming = self.state.circuits.get_incoming(key).filter(|incoming| incoming.opening().is_none());
        let Some(incoming) = incoming else { return Ok(()) };
        let attempt_secret =
            if let Successor::Invoice { attempt_secret, .. } = incoming.successor { attempt_secret } else { None };
        if !matches!(incoming.state, IncomingState::Pending) {
            return Err(CommandError::Conflict(format!("the HTLC of invoice {} has failed", preimage.compute_hash())));
        }
        if !self.ledger.has_recent_heartbeat(self.context.now()) {
            return Err(CommandError::Unavailable("the ledger is unreachable".into()));
        }
        // Once the other leg of a swap is paid, the preimage is no secret.
        let is_paid_swap = || attempt_secret.is_none() && self.state.payments.is_settled(preimage.compute_hash());
        if self.state.recovery.is_channel_stale(key.scid) && !is_paid_swap() {
            return Err(CommandError::Unavailable(format!(
                "channel {} has not been rebuilt since the restore",
                key.scid
            )));
        }
        let expiry = incoming.htlc.lock.expiry;
        let is_too_late = |tick| expiry.ticks_since(tick) < MIN_EXPIRY_TICKS - 1 && !is_paid_swap();
        if is_too_late(self.context.tick()) {
            // Another node may have paid the other leg of a swap, whose registration then settles the invoice.
            if incoming.placement == Placement::InChannel
                && self.state.invoices.find_record(&preimage.compute_hash())?.preimage.is_none()
            {
                self.ask_registry(HtlcRef::Incoming(key), Tick(0));
                return Err(CommandError::Unavailable(format!(
                    "the HTLC expires at tick {expiry}, too soon to be claimed, and the ledger may already have its preimage"
                )));
            }
            // The estimate overtakes a paused ledger, so only the ledger's answer makes the refusal final.
            if is_too_late(self.context.ticks.confirmed_tick) {
                // A release would void a registration by the other leg of a swap, so the expiry decides the HTLC.
                return Err(CommandError::Conflict(format!(
                    "the HTLC expires at tick {expiry}, too soon to be claimed"
                )));
            }
        }
        if is_too_late(self.context.estimate_latest_tick()) {
            self.request_heartbeat();
            return Err(CommandError::Unavailable(format!(
                "the ledger has not reported its tick, and may have reached the HTLC's expiry at tick {expiry}"
            )));
        }
        self.fulfill_incoming(key, Opening { preimage, attempt_secret });
        Ok(())
    }

    fn reject_hold(&mut self, key: HtlcKey) {
        if let Some((index, incoming @ IncomingHtlc { state: IncomingState::Pending, .. })) = self.find_hold(key) {
            // A release would void the registration by which the outgoing leg of a swap can still be paid.
            if self.find_outgoing_leg_expiry(key, incoming).is_some() {
                return self.reject_incoming(key, FailureCode::PaymentRejected, true);
            }
            let is_stored = index < self.state.invoices.history().first_new_index();
            self.reject_incoming(key, FailureCode::PaymentRejected, is_stored);
        }
    }

    /// Applies the release delay of a stale channel to the last hops that were rejected before the disk was found stale.
    pub(super) fn delay_rejected_swap_legs(&mut self) {
        let htlcs = self.state.links.iter().flat_map(|link| self.state.circuits.list_incoming(link.scid()));
        let rejected = htlcs.filter(|(key, incoming)| {
            matches!(incoming.state, IncomingState::Rejected(_))
                && matches!(incoming.successor, Successor::None | Successor::Invoice { .. })
                && self.find_hold(*key).is_none()
        });
        let keys: Vec<_> = rejected.map(|(key, _)| key).collect();
        for key in keys {
            self.state.circuits.update_incoming(key, IncomingHtlc::delay_release_if_plain);
        }
    }

    /// Fails the last hop `key` with `code`. If it `may_be_claimed`, as in a lost period, the registry is asked first.
    fn reject_incoming(&mut self, key: HtlcKey, code: FailureCode, may_be_claimed: bool) {
        if may_be_claimed {
            // The operator's own cancellation of a hold needs no delay.
            let may_be_swap_leg = self.state.recovery.is_channel_stale(key.scid) && self.find_hold(key).is_none();
            self.state.circuits.update_incoming(key, |incoming| {
                incoming.state = IncomingState::Rejected(code);
                if may_be_swap_leg {
                    incoming.delay_release_if_plain();
                }
            });
            self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
        } else {
            self.fail_incoming_with_code(key, code);
        }
    }
}

/// Returns whether `htlc` has the terms that its sender has put in `payload`, and a plain lock or one of `requested_kind`.
pub(super) fn is_intact(htlc: &Htlc, payload: HopPayload, requested_kind: LockKind) -> bool {
    let HopPayload::Receive { amount, expiry, payment_hash, attempt_secret, .. } = payload else { return true };
    let kind = htlc.lock.hash.kind();
    htlc.amount >= amount
        && htlc.lock.expiry >= expiry
        && htlc.lock.hash == LockHash::new(payment_hash, (kind == LockKind::Attempt).then_some(attempt_secret))
        && [LockKind::Plain, requested_kind].contains(&kind)
}
