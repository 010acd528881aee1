//! Makes the two legs of a swap atomic. The outgoing leg expires first, has the plain lock of the incoming leg, and is paid
//! only if that lock is registered in time. The same registration makes the incoming leg owed.

use sablewire_proto::{
    LockHash, PaymentHash, Preimage, Tick,
    ledger::Claim,
    lock::{LockKind, Opening},
    onion::FailureCode,
    proof::HashLock,
};

use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef, IncomingHtlc, IncomingState, MIN_EXPIRY_TICKS, Placement, Source, Successor},
    receiving::{InvoiceRecord, InvoiceState},
    recovery::LostPeriod,
    runtime::Task,
    sending::ActivePayment,
};

/// How often an outgoing leg checks whether the channel of its incoming leg is verified.
const VERIFICATION_INTERVAL_MS: u64 = 100;

/// The HTLC that pays this node for one of its own payments.
#[derive(Clone, Copy)]
enum IncomingLeg {
    /// It has not arrived, or its channel has not been rebuilt.
    Expected,
    Held {
        key: HtlcKey,
        expiry: Tick,
    },
    /// It is cancelled, but not released yet.
    Cancelling {
        expiry: Tick,
    },
    /// It is released, expired or detached.
    Ended,
    /// A data loss hides its state.
    Unknown,
}

impl Switch {
    /// Restricts the lock and the expiry of the next attempt of the payment `index`, if that is the outgoing leg of a swap.
    /// Returns whether the payment waits or fails instead.
    pub(crate) fn block_outgoing_swap_leg(&mut self, index: u64) -> bool {
        let Some(active) = self.state.payments.get_active(index).filter(|active| !active.has_attempt()) else {
            return false;
        };
        let (leg, final_expiry) = (self.find_incoming_leg(active), active.terms.expiry.get_final_expiry());
        let Self { context, state, .. } = self;
        let code = match leg {
            None => return false,
            Some(IncomingLeg::Expected) => {
                state.payments.restrict_swap_leg(index, None);
                return false;
            }
            // A lost period may have released the HTLC.
            Some(IncomingLeg::Held { key, .. }) if !state.recovery.is_verified(key.scid) => {
                context.schedule_after(Task::Payment { index }, VERIFICATION_INTERVAL_MS);
                return true;
            }
            // The payee may rely on the requested order of the expiries, so it is not reversed.
            Some(IncomingLeg::Held { expiry, .. }) if final_expiry >= Some(expiry) => FailureCode::ExpiryOutOfRange,
            Some(IncomingLeg::Held { expiry, .. }) => {
                state.payments.restrict_swap_leg(index, Some(Tick(expiry.0.saturating_sub(MIN_EXPIRY_TICKS))));
                return false;
            }
            Some(IncomingLeg::Cancelling { .. } | IncomingLeg::Ended | IncomingLeg::Unknown) => {
                FailureCode::PaymentRejected
            }
        };
        state.payments.fail_payment(context, state.recovery.lost_period(), index, code);
        true
    }

    /// Registers the `opening` of the HTLC `key` of the payment `index`, if that is the outgoing leg of a swap. Returns
    /// whether it is.
    pub(crate) fn register_swap(&mut self, index: u64, key: HtlcKey, expiry: Tick, opening: Opening) -> bool {
        let Some(active) = self.state.payments.get_active(index) else { return false };
        let deadline = match self.find_incoming_leg(active) {
            None if !active.terms.expiry.is_bounded() => return false,
            None | Some(IncomingLeg::Expected | IncomingLeg::Unknown) => expiry,
            Some(
                IncomingLeg::Held { expiry: incoming_expiry, .. } | IncomingLeg::Cancelling { expiry: incoming_expiry },
            ) => expiry.min(incoming_expiry),
            // The receipt still shows an earlier registration.
            Some(IncomingLeg::Ended) => Tick(0),
        };
        let htlc = HtlcRef::Outgoing(key);
        // An attempt that precedes the invoice, or was stored in format 3, can have an attempt lock.
        if self.claim_htlc_before(htlc, opening, deadline) && opening.attempt_secret.is_some() {
            self.registry.queue_claim(htlc, Claim { opening: Opening::plain(opening.preimage), deadline });
        }
        true
    }

    /// Fulfills the incoming leg of the own payment that `preimage` has just settled, even if it is being cancelled.
    pub(crate) fn fulfill_incoming_leg(&mut self, payment_hash: PaymentHash, preimage: Preimage) {
        if let Some(key) = self.find_accepted_leg(payment_hash) {
            self.fulfill_incoming(key, Opening::plain(preimage));
        }
    }

    /// Continues a cancellation that has waited for an attempt with `payment_hash`.
    pub(crate) fn wake_incoming_leg(&mut self, payment_hash: PaymentHash) {
        if let Some(key) = self.find_accepted_leg(payment_hash) {
            self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
        }
    }

    /// Returns the last expiry of a pending outgoing leg that `incoming` may pay for.
    pub(crate) fn find_outgoing_leg_expiry(&self, key: HtlcKey, incoming: &IncomingHtlc) -> Option<Tick> {
        let Successor::Invoice { index, attempt_secret: None } = incoming.successor else { return None };
        // A lost period may have sent the leg, even if the disk has only its reservation.
        let orphan_expiry = self.is_invoice_restored(index).then(|| self.find_last_claim_tick(&incoming.htlc, None));
        let expiry = self.find_stored_leg_expiry(incoming.htlc.lock).max(orphan_expiry);
        expiry.filter(|_| self.state.invoices.is_accepted_for(index, key))
    }

    /// An own payment that expires after the incoming `lock` is the first leg of the swap, and this node's application has
    /// its preimage.
    fn find_stored_leg_expiry(&self, lock: HashLock) -> Option<Tick> {
        let payment = self.state.payments.history().find_by_hash(&PaymentHash(lock.hash.0))?;
        let scid = payment.active()?.find_first_scid()?;
        let source = Source::Payment { index: payment.index };
        let (_, outgoing) = self.state.circuits.list_outgoing(scid).find(|(_, outgoing)| outgoing.source == source)?;
        let expiry = outgoing.htlc.lock.expiry;
        let is_second_leg = expiry < lock.expiry || outgoing.awaits_registration();
        is_second_leg.then_some(expiry.min(lock.expiry))
    }

    /// Returns `None` if the payment `active` is no swap, or if this node has already claimed the incoming leg.
    fn find_incoming_leg(&self, active: &ActivePayment) -> Option<IncomingLeg> {
        if active.invoice.receiver == self.context.node_id {
            return None;
        }
        let Some(record) = self.find_swap_invoice(active.invoice.payment_hash) else {
            return self.find_leg_of_lost_invoice(active);
        };
        match record.state {
            InvoiceState::Open => Some(IncomingLeg::Expected),
            InvoiceState::Settled => None,
            InvoiceState::Cancelled => record.accepted_at.map(|_| IncomingLeg::Ended),
            InvoiceState::OutcomeUnknown => Some(IncomingLeg::Unknown),
            InvoiceState::Accepted(key) => {
                let Some(incoming) = self.state.circuits.get_incoming(key) else { return Some(IncomingLeg::Ended) };
                let expiry = incoming.htlc.lock.expiry;
                match (&incoming.state, incoming.placement) {
                    _ if incoming.opening().is_some() => None,
                    (IncomingState::Pending, Placement::InChannel) => Some(IncomingLeg::Held { key, expiry }),
                    (IncomingState::Rejected(_), Placement::InChannel) => Some(IncomingLeg::Cancelling { expiry }),
                    _ => Some(IncomingLeg::Ended),
                }
            }
        }
    }

    /// Returns the incoming leg of the payment `active` if a lost period may have created and accepted its invoice.
    fn find_leg_of_lost_invoice(&self, active: &ActivePayment) -> Option<IncomingLeg> {
        let Self { state, .. } = self;
        if state.recovery.lost_period() == LostPeriod::default() {
            return None;
        }
        let orphan = state.circuits.find_swap_legs(LockHash::plain(active.invoice.payment_hash)).find(|(_, key)| {
            state.circuits.get_incoming(*key).is_some_and(|incoming| self.may_be_swap_leg(*key, incoming))
        });
        match orphan {
            Some((expiry, key)) => Some(IncomingLeg::Held { key, expiry }),
            None => {
                (active.lock_kind == LockKind::Plain && !state.recovery.is_complete()).then_some(IncomingLeg::Expected)
            }
        }
    }

    fn find_accepted_leg(&self, payment_hash: PaymentHash) -> Option<HtlcKey> {
        if let InvoiceState::Accepted(key) = self.find_swap_invoice(payment_hash)?.state { Some(key) } else { None }
    }

    /// Returns the invoice that was created from `payment_hash`.
    fn find_swap_invoice(&self, payment_hash: PaymentHash) -> Option<InvoiceRecord> {
        self.state.invoices.history().find_by_hash(&payment_hash).filter(|record| record.preimage.is_none())
    }
}
