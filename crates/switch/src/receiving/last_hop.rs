//! Matches the HTLC of a last hop to its invoice, and fulfills or rejects it.

use sablewire_api::{CommandError, HoldAction};
use sablewire_proto::{
    LockHash, Msat, Preimage, Tick,
    lock::{LockKind, Opening},
    onion::{FailureCode, HopPayload},
    proof::{HashLock, Htlc},
};

use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef, IncomingHtlc, IncomingState, MIN_EXPIRY_TICKS, Placement, Successor},
    receiving::{InvoiceState, invoices::check_acceptance, parts::PartTerms},
    recovery::LostPeriod,
    runtime::{Deadline, Task},
};

/// How often a finished hold checks whether it can continue.
const RETRY_INTERVAL_MS: u64 = 100;
impl Switch {
    /// Matches the last hop's HTLC to an invoice.
    pub(crate) fn receive_htlc(&mut self, key: HtlcKey, htlc: Htlc, payload: HopPayload) {
        let Some((payment_hash, payment_secret)) = payload.find_invoice() else { return };
        let limit_check = self.state.admission_control.check_incoming_limits(self.build_admission_input(), key.scid);
        let limit_check = limit_check.map_err(|error| error.failure_code());
        let state = &self.state;
        // The lost period may have claimed a retransmitted add, for an invoice that is now missing or unknown.
        let is_retransmitted = !state.recovery.is_verified(key.scid);
        let total = match payload {
            HopPayload::ReceiveByDeadline { amount, .. } if htlc.lock.hash.is_part() => amount,
            _ => htlc.amount,
        };
        let record = state.invoices.match_htlc(&Htlc { amount: total, ..htlc }, &payment_hash, payment_secret);
        let is_missing = record.is_none() && state.invoices.history().find_by_hash(&payment_hash).is_none();
        let record = match is_missing.then(|| self.create_keysend_invoice(&htlc, payload, is_retransmitted)).flatten() {
            Some(Err(code)) => return self.reject_incoming(key, code, is_retransmitted),
            Some(Ok(record)) => Some(record),
            None => record,
        };
        let Self { context, state, .. } = self;
        let Some(record) = record.filter(|record| is_intact(&htlc, payload, record.lock_terms.get_request().kind))
        else {
            let may_be_lost = is_missing
                && (state.recovery.lost_period() != LostPeriod::default()
                    || state.invoices.history().list_damage().next().is_some());
            let code = if may_be_lost { FailureCode::InvoiceOutcomeUnknown } else { FailureCode::PaymentRejected };
            return self.reject_incoming(key, code, is_retransmitted && is_missing);
        };
        let (attempt_secret, payment_id) = match payload {
            HopPayload::Reserve { reservation, .. } => {
                let result =
                    limit_check.and_then(|()| state.invoices.reserve_invoice(context, &record, &htlc, reservation));
                return self.fail_incoming_with_code(key, result.err().unwrap_or(FailureCode::InvoiceReserved));
            }
            HopPayload::Receive { attempt_secret, .. } if htlc.lock.hash.kind() == LockKind::Attempt => {
                (Some(attempt_secret), None)
            }
            HopPayload::ReceiveByDeadline { attempt_secret, payment_id, .. } => {
                (Some(attempt_secret), Some(payment_id))
            }
            _ => (None, None),
        };
        let index = record.index;
        // It may also have replaced or lost the accepted HTLC. The registration of a plain lock can be that HTLC's own.
        let may_be_replaced = matches!(record.state, InvoiceState::Accepted(_))
            && (attempt_secret.is_some() || record.lock_terms.get_payment_id().is_some());
        // A process that has resumed from a memory snapshot has verified the channel, and refuses a deadline that it has met.
        let may_predate_snapshot = payment_id.is_some() && state.links.get(key.scid).is_last_update_retransmitted();
        let may_be_claimed = (is_retransmitted || may_predate_snapshot)
            && (matches!(record.state, InvoiceState::Open | InvoiceState::OutcomeUnknown)
                || may_be_replaced
                || state.invoices.is_provisionally_cancelled(index));
        let is_deadline_expiry = htlc.lock.hash.is_part()
            && matches!(payload, HopPayload::ReceiveByDeadline { flags, .. } if flags & HopPayload::DEADLINE_IS_EXPIRY != 0);
        let result = limit_check
            .and_then(|()| check_acceptance(&self.context, &record, &htlc, self.is_retry(&record, &htlc, payment_id)))
            .and_then(|()| self.check_deadline(&record, key.scid, &htlc, is_deadline_expiry));
        let result = result.and_then(|()| {
            if htlc.lock.hash.is_part() {
                let terms = PartTerms { total, payment_id, is_deadline_expiry, may_be_claimed };
                return self.collect_part(&record, key, &htlc, terms);
            }
            self.state.invoices.accept_htlc(&mut self.context, &record, key, &htlc, payment_id);
            Ok(())
        });
        let Self { context, state, .. } = self;
        if result.is_ok() || may_be_claimed {
            state
                .circuits
                .update_incoming(key, |incoming| incoming.successor = Successor::Invoice { index, attempt_secret });
        }
        match result {
            Ok(()) if record.is_reservation_cancelled() => self.reject_hold(key),
            Ok(()) => context.waits.schedule(Task::Htlc(HtlcRef::Incoming(key)), Deadline::Tick(htlc.lock.deadline())),
            Err(code) => self.reject_incoming(key, code, may_be_claimed),
        }
    }

    pub(crate) fn end_hold(&mut self, index: u64) {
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
    pub(crate) fn is_invoice_restored(&self, index: u64) -> bool {
        index < self.state.recovery.lost_period().first_new_invoice_index
    }

    /// Gives up on the invoice of the HTLC `key`, if that may have left its channel in a lost period.
    pub(crate) fn mark_restored_hold_unknown(&mut self, key: HtlcKey) {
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
    pub(crate) fn find_hold(&self, key: HtlcKey) -> Option<(u64, &IncomingHtlc)> {
        let incoming = self.state.circuits.get_incoming(key)?;
        let Successor::Invoice { index, .. } = incoming.successor else { return None };
        self.state.invoices.is_accepted_for(index, key).then_some((index, incoming))
    }

    /// Fulfills the HTLC `key`, and the other parts of its payment.
    pub(super) fn reveal_preimage(&mut self, key: HtlcKey, preimage: Preimage) -> Result<(), CommandError> {
        match self.state.circuits.get_incoming(key).filter(|incoming| incoming.opening().is_none()) {
            None => Ok(()),
            Some(&IncomingHtlc { successor: Successor::Invoice { index, .. }, htlc, .. })
                if htlc.lock.hash.is_part() =>
            {
                self.reveal_to_parts(index, preimage)
            }
            Some(_) => self.prepare_opening(key, preimage).map(|opening| self.fulfill_incoming(key, opening)),
        }
    }

    /// Returns the opening of the HTLC `key`, unless it is too late to register that. The payer would then get it for free.
    pub(super) fn prepare_opening(&mut self, key: HtlcKey, preimage: Preimage) -> Result<Opening, CommandError> {
        let incoming = self.state.circuits.get_incoming(key).expect("the HTLC has a record");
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
        let Htlc { amount, lock: HashLock { hash, expiry }, .. } = incoming.htlc;
        if let (Some(_), &Successor::Invoice { index, .. }) = (hash.claim_deadline(), &incoming.successor) {
            self.check_claim_window(index, incoming.htlc.lock)?;
        }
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
        if hash.claim_deadline().is_some() && !hash.is_part() {
            self.check_exposure(key.scid, amount)?;
        }
        Ok(Opening { preimage, attempt_secret, claim_deadline: hash.claim_deadline(), is_part: hash.is_part() })
    }

    /// Rejects the accepted HTLC `key`, and the other parts of its payment.
    pub(super) fn reject_hold(&mut self, key: HtlcKey) {
        let Some((index, _)) = self.find_hold(key) else { return };
        self.state.invoices.forget_payment_id(index);
        let part_keys = self.state.invoices.get_parts(index).map(|parts| parts.keys.clone()).unwrap_or_default();
        let other_keys = part_keys.into_iter().filter(|other| *other != key);
        other_keys.chain([key]).for_each(|key| self.reject_accepted_htlc(key));
    }

    fn reject_accepted_htlc(&mut self, key: HtlcKey) {
        if let Some((index, incoming @ IncomingHtlc { state: IncomingState::Pending, .. })) = self.find_hold(key) {
            // A release would void the registration by which the outgoing leg of a swap can still be paid.
            if self.find_outgoing_leg_expiry(key, incoming).is_some() {
                return self.reject_incoming(key, FailureCode::PaymentRejected, true);
            }
            let is_stored = index < self.state.invoices.history().first_new_index();
            self.reject_incoming(key, FailureCode::PaymentRejected, is_stored);
        }
    }

    /// Fails the last hop `key` with `code`. If it `may_be_claimed`, as in a lost period, the registry is asked first.
    pub(super) fn reject_incoming(&mut self, key: HtlcKey, code: FailureCode, may_be_claimed: bool) {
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
pub(crate) fn is_intact(htlc: &Htlc, payload: HopPayload, requested_kind: LockKind) -> bool {
    let (hash, kind) = (htlc.lock.hash, htlc.lock.hash.kind());
    let (amount, min_expiry, expected_hash) = match payload {
        HopPayload::Receive { amount, expiry, payment_hash, .. } if kind == LockKind::Plain => {
            (amount, expiry, LockHash::plain(payment_hash))
        }
        HopPayload::Receive { amount, expiry, payment_hash, attempt_secret, .. } => {
            (amount, expiry, LockHash::derive_for_attempt(payment_hash, attempt_secret, None))
        }
        HopPayload::ReceiveByDeadline { amount, payment_hash, attempt_secret, .. } => {
            let Some(deadline) = hash.claim_deadline() else { return false };
            if hash.is_part() {
                (Msat::ZERO, deadline.to_tick(), LockHash::derive_for_part(payment_hash, attempt_secret, deadline))
            } else {
                (amount, deadline.to_tick(), LockHash::derive_for_attempt(payment_hash, attempt_secret, Some(deadline)))
            }
        }
        HopPayload::Forward { .. } | HopPayload::Reserve { .. } => return true,
    };
    htlc.amount >= amount
        && htlc.lock.expiry >= min_expiry
        && hash == expected_hash
        && [LockKind::Plain, requested_kind].contains(&kind)
}
