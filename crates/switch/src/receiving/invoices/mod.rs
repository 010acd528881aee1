//! The node's invoices and their states.

mod creation;
mod parts;
mod record;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use record::{LockTerms, ReservationState};
use sablewire_api::{CommandError, HoldAction};
use sablewire_archive::Directory;
use sablewire_proto::{
    MAX_EXPIRY_TICKS, Msat, NodeId, PayerId, PaymentHash, PaymentSecret, Tick,
    invoice::{InvoiceTerms, set_repeat_flag},
    lock::{LockKind, PaymentId, Reservation},
    onion::FailureCode,
    proof::{Htlc, SettledHtlc},
};

use crate::{
    accounting::History,
    forwarding::{HtlcKey, MIN_EXPIRY_TICKS},
    recovery::LostPeriod,
    resolution::measure_ms_until_margin,
    runtime::{Context, NodeTime, Output, Task},
};

pub(crate) use creation::compute_default_claim_window_ms;
pub(crate) use parts::InvoiceParts;
pub(crate) use record::{InvoiceExtension, InvoiceRecord, InvoiceState};

/// A later expiry is awaited in several steps.
const MAX_EXPIRY_DELAY_MS: u64 = 30 * 86_400_000;

pub(crate) struct InvoiceRegistry {
    history: History<InvoiceRecord>,
    /// The invoices without a final state.
    open_count: usize,
    /// Those of them whose cancellation waits for the lease or for the end of a reservation.
    expired_indices: BTreeSet<u64>,
    /// Until when a reveal waits for the unpaid HTLCs of each peer.
    pub(super) reveal_blocks: BTreeMap<NodeId, NodeTime>,
}

impl InvoiceRegistry {
    pub fn new(result_directory: &Arc<dyn Directory>) -> Self {
        let (open_count, expired_indices, reveal_blocks) = Default::default();
        Self { history: History::new(result_directory), open_count, expired_indices, reveal_blocks }
    }

    pub fn history(&self) -> &History<InvoiceRecord> {
        &self.history
    }

    pub fn history_mut(&mut self) -> &mut History<InvoiceRecord> {
        &mut self.history
    }

    pub fn find_record(&self, payment_hash: &PaymentHash) -> Result<InvoiceRecord, CommandError> {
        let record = self.history.find_by_hash(payment_hash);
        record.ok_or_else(|| CommandError::NotFound(format!("no invoice has payment_hash {payment_hash}")))
    }

    /// Returns the invoice that `htlc` pays in full.
    pub fn match_htlc(
        &self,
        htlc: &Htlc,
        payment_hash: &PaymentHash,
        payment_secret: PaymentSecret,
    ) -> Option<InvoiceRecord> {
        self.history.find_by_hash(payment_hash).filter(|record| {
            let is_keysend_secret = |flag| {
                record.extension.is_keysend && record.invoice.payment_secret == set_repeat_flag(payment_secret, flag)
            };
            (record.invoice.payment_secret == payment_secret || [false, true].into_iter().any(is_keysend_secret))
                && htlc.amount >= record.invoice.amount_msat.max(Msat(1))
        })
    }

    /// Grants `reservation` for the invoice `record`, unless an HTLC of another payer can still become owed.
    pub fn reserve_invoice(
        &mut self,
        context: &Context,
        record: &InvoiceRecord,
        htlc: &Htlc,
        mut reservation: Reservation,
    ) -> Result<(), FailureCode> {
        check_payable(context, record, htlc)?;
        // No honest sender needs more. The bound keeps others from blocking a cancellation for good.
        reservation.expiry = reservation.expiry.min(htlc.lock.expiry.saturating_add(2 * MAX_EXPIRY_TICKS));
        if let LockTerms::Reserved { reservation: previous, .. } = record.lock_terms {
            if previous.payer_id != reservation.payer_id && context.ticks.confirmed_tick < previous.expiry {
                return Err(FailureCode::InvoicePaymentPending);
            }
            reservation.expiry = reservation.expiry.max(previous.expiry);
        }
        self.history.get_mut(record.index).expect("an open invoice is in memory").lock_terms = LockTerms::Reserved {
            requested: record.lock_terms.get_requested_lock(),
            reservation,
            state: ReservationState::Unused,
        };
        Ok(())
    }

    /// Cancels the open invoice `index`. If a plain lock can still arrive, that HTLC or the reservation must end first.
    pub fn cancel_open_invoice(&mut self, context: &mut Context, index: u64) {
        let record = self.history.get(index).expect("an open invoice is in memory");
        if self.may_receive_plain_lock(context, record) {
            let reservation = match record.lock_terms {
                LockTerms::Reserved { reservation, .. } => reservation,
                _ => Reservation { payer_id: PayerId([0; _]), expiry: Tick(0) },
            };
            let requested = record.lock_terms.get_requested_lock();
            self.history.get_mut(index).expect("an open invoice is in memory").lock_terms =
                LockTerms::Reserved { requested, reservation, state: ReservationState::Cancelled };
            self.expire_invoice(context, index);
        } else {
            self.set_state(context, index, InvoiceState::Cancelled);
        }
    }

    /// Starts the hold of the invoice `record` for the HTLC `key`, which has passed `check_acceptance`. The caller rejects the
    /// hold of a cancelled reservation, whose invoice then ends with the HTLC.
    pub fn accept_htlc(
        &mut self,
        context: &mut Context,
        record: &InvoiceRecord,
        key: HtlcKey,
        htlc: &Htlc,
        payment_id: Option<PaymentId>,
    ) {
        let (now, index) = (context.clock.wall_time(), record.index);
        let record = self.history.get_mut(index).expect("an open invoice is in memory");
        record.accepted_at = Some(now);
        record.parts.iter_mut().filter(|_| !htlc.lock.hash.is_part()).for_each(|parts| parts.keys.clear());
        let total = record.parts.as_ref().filter(|_| htlc.lock.hash.is_part()).map(|parts| parts.total);
        record.set_received_amount(total.unwrap_or(htlc.amount));
        if let LockTerms::Reserved { state: state @ ReservationState::Unused, .. } = &mut record.lock_terms {
            *state = ReservationState::Used;
        }
        let hold_ticks = htlc.lock.expiry.ticks_since(context.estimate_latest_tick()).saturating_sub(MIN_EXPIRY_TICKS);
        let max_hold_ms = htlc.lock.hash.claim_deadline().map_or(context.ticks.to_ms(hold_ticks), |deadline| {
            measure_ms_until_margin(context, deadline.to_tick()).saturating_sub(record.get_min_claim_window_ms())
        });
        record.deadline = Some((htlc.lock.expiry, now.add_ms(max_hold_ms)));
        record.lock_terms.set_payment_id(payment_id);
        context.schedule_after(Task::Invoice { index }, record.invoice.hold_ms);
        self.set_state(context, index, InvoiceState::Accepted(key));
    }

    /// Makes the accepted invoice `index` refuse retries, and end with its HTLC.
    pub fn forget_payment_id(&mut self, index: u64) {
        if self.history.get(index).is_some_and(|record| record.lock_terms.get_payment_id().is_some()) {
            self.history.get_mut(index).expect("an accepted invoice is in memory").lock_terms.set_payment_id(None);
        }
    }

    /// Records a payment of `amount` for the invoice `index`. Returns false if the invoice cannot take it.
    pub fn settle_invoice(&mut self, context: &mut Context, lost_period: LostPeriod, index: u64, amount: Msat) -> bool {
        self.history.load_entry(index);
        let is_payable = self.history.get(index).is_some_and(|record| match record.state {
            InvoiceState::Settled => false,
            // Only a rollback of the disk can have hidden the fulfill. An own preimage proves one, but others can know
            // that of a given hash.
            InvoiceState::Cancelled => {
                index < self.history.first_new_index()
                    && (record.preimage.is_some()
                        || record.is_provisional
                        || index < lost_period.first_new_invoice_index)
            }
            _ => true,
        });
        if is_payable {
            self.history.get_mut(index).expect("the invoice is loaded").set_received_amount(amount);
            self.set_state(context, index, InvoiceState::Settled);
        }
        is_payable
    }

    /// Cancels the open invoice `index` once it has expired and this process has the lease, without which another copy
    /// of the node may have been paid.
    pub fn expire_invoice(&mut self, context: &mut Context, index: u64) {
        let record = self.history.get(index).expect("an open invoice is in memory");
        if !record.is_cancellation_due(context.clock.wall_time()) {
            schedule_expiry(context, record);
        } else if self.may_receive_plain_lock(context, record) {
            self.expired_indices.insert(index);
        } else if context.has_lease() {
            self.set_state(context, index, InvoiceState::Cancelled);
        } else {
            self.expired_indices.insert(index);
            context.waits.wake(Task::Heartbeat);
        }
    }

    /// Returns whether the invoice `record` has an unused reservation, or is made from a hash and a rollback can hide one.
    fn may_receive_plain_lock(&self, context: &Context, record: &InvoiceRecord) -> bool {
        record.awaits_plain_lock(context.ticks.confirmed_tick)
            || (context.may_lack_reservations
                && record.preimage.is_none()
                && record.index < self.history.first_new_index())
    }

    /// Call it when a heartbeat has renewed the lease.
    pub fn cancel_expired_invoices(&mut self, context: &mut Context) {
        std::mem::take(&mut self.expired_indices).into_iter().for_each(|index| self.expire_invoice(context, index));
    }

    pub fn is_accepted_for(&self, index: u64, key: HtlcKey) -> bool {
        self.history.get(index).is_some_and(|record| {
            matches!(record.state, InvoiceState::Accepted(accepted_key)
                if accepted_key == key || record.parts.as_ref().is_some_and(|parts| parts.keys.contains(&key)))
        })
    }

    /// Records the detachment of the HTLC `key`, if the invoice `index` has accepted it.
    pub fn record_detachment(&mut self, context: &Context, index: u64, key: HtlcKey) {
        if self.is_accepted_for(index, key) {
            self.history.get_mut(index).expect("an accepted invoice is in memory").resolved_at =
                Some(context.clock.wall_time());
        }
    }

    /// Records that a registration has settled the invoice `index`, which a release of a lost period would void.
    pub fn mark_provisional(&mut self, index: u64) {
        self.history.load_entry(index);
        self.history.get_mut(index).into_iter().for_each(|record| record.is_provisional = true);
    }

    pub fn is_provisionally_cancelled(&self, index: u64) -> bool {
        self.history.get(index).is_some_and(|record| record.is_provisional && record.state == InvoiceState::Cancelled)
    }

    /// Clears every `is_provisional`, and returns the indices that had it.
    pub fn confirm_results(&mut self) -> Vec<u64> {
        self.history.update_matching(|record| record.is_provisional, |record| record.is_provisional = false)
    }

    /// Disables the invoices that were open at the start, which a lost period may have settled or cancelled.
    pub fn mark_stored_invoices_unknown(&mut self, context: &mut Context) {
        let mut indices = self.confirm_results();
        let stored = self.history.list_live().take_while(|record| record.index < self.history.first_new_index());
        indices.extend(stored.filter(|record| record.state == InvoiceState::Open).map(|record| record.index));
        indices.into_iter().for_each(|index| self.set_state(context, index, InvoiceState::OutcomeUnknown));
    }

    /// Does that for the one unpaid invoice that an HTLC without an onion has paid with `settle`.
    /// Unless that HTLC's channel `is_rebuilt`, it can be an earlier hop of the accepted one.
    pub fn mark_paid_invoice_unknown(&mut self, context: &mut Context, settle: &SettledHtlc, is_rebuilt: bool) {
        let Some(record) = self.history.find_by_hash(&settle.opening.preimage.compute_hash()) else { return };
        let is_unpaid = match record.state {
            InvoiceState::Open | InvoiceState::Cancelled => true,
            // The failure of the accepted HTLC would reopen or cancel the invoice. A swap must keep its accepted leg.
            InvoiceState::Accepted(_) => is_rebuilt && record.lock_terms.get_request().kind == LockKind::Attempt,
            _ => false,
        };
        if is_unpaid && (settle.opening.is_part || settle.amount >= record.invoice.amount_msat) {
            self.set_state(context, record.index, InvoiceState::OutcomeUnknown);
        }
    }

    pub fn set_state(&mut self, context: &mut Context, index: u64, state: InvoiceState) {
        let may_be_paid = !context.is_disk_verified && index < self.history.first_new_index();
        self.history.load_entry(index);
        if self.history.get(index).is_none() {
            return;
        }
        let record = self.history.update_feed(index, state == InvoiceState::Settled);
        record.is_provisional = may_be_paid && state == InvoiceState::Cancelled;
        let is_final = state.is_final();
        self.expired_indices.remove(&index);
        self.open_count = self.open_count + usize::from(record.state.is_final()) - usize::from(is_final);
        let is_status_unchanged = record.is_reservation_cancelled() && !is_final;
        (record.state, record.resolved_at) = (state, is_final.then(|| context.clock.wall_time()));
        if state == InvoiceState::Open {
            (record.accepted_at, record.deadline) = (None, None);
            schedule_expiry(context, record);
        }
        if is_status_unchanged {
            return;
        }
        let update = Output::InvoiceUpdated(Box::new(record.to_view()));
        // An application that decides the hold waits for this event.
        if record.hold_action == HoldAction::Wait {
            context.outbox.push_durable(update);
        } else {
            context.outbox.push_notification(update);
        }
        if is_final {
            context.waits.cancel(Task::Invoice { index });
        }
    }

    pub fn restore_invoice(&mut self, record: InvoiceRecord) {
        self.history.insert(record);
    }

    pub fn drain_changes(&mut self) -> impl Iterator<Item = &InvoiceRecord> {
        self.history.drain_changes()
    }

    /// Continues the holds and the expiries after a start. The downtime counts towards them.
    pub fn resume_holds(&mut self, context: &mut Context) {
        self.history.finish_recovery();
        for record in self.history.list_live().filter(|record| !record.state.is_final()) {
            self.open_count += 1;
            if let (InvoiceState::Accepted(_), Some(accepted_at)) = (record.state, record.accepted_at) {
                let remaining_ms =
                    record.invoice.hold_ms.saturating_sub(context.clock.wall_time().ms_since(accepted_at));
                context.schedule_after(Task::Invoice { index: record.index }, remaining_ms);
            } else if record.state == InvoiceState::Open {
                schedule_expiry(context, record);
            }
        }
    }
}

/// Checks that the invoice `record` can accept the matching `htlc`. If `is_retry`, that may replace the accepted one.
pub(super) fn check_acceptance(
    context: &Context,
    record: &InvoiceRecord,
    htlc: &Htlc,
    is_retry: bool,
) -> Result<(), FailureCode> {
    let is_awaited = record.is_reservation_cancelled()
        && record.state == InvoiceState::Open
        && htlc.lock.hash.kind() == LockKind::Plain;
    if is_awaited || (is_retry && !record.is_cancellation_due(context.clock.wall_time())) {
        check_htlc_expiry(context, htlc)
    } else {
        check_payable(context, record, htlc)
    }
}

fn check_payable(context: &Context, record: &InvoiceRecord, htlc: &Htlc) -> Result<(), FailureCode> {
    match record.state {
        InvoiceState::Open if !record.is_cancellation_due(context.clock.wall_time()) => {
            check_htlc_expiry(context, htlc)
        }
        InvoiceState::Open | InvoiceState::Cancelled => Err(FailureCode::PaymentRejected),
        InvoiceState::Accepted(_) => Err(FailureCode::InvoicePaymentPending),
        InvoiceState::Settled => Err(FailureCode::InvoiceAlreadyPaid),
        InvoiceState::OutcomeUnknown => Err(FailureCode::InvoiceOutcomeUnknown),
    }
}

fn check_htlc_expiry(context: &Context, htlc: &Htlc) -> Result<(), FailureCode> {
    let remaining_ticks = htlc.lock.expiry.ticks_since(context.tick());
    if remaining_ticks >= MIN_EXPIRY_TICKS { Ok(()) } else { Err(FailureCode::ExpiryOutOfRange) }
}

/// A forward step of the wall clock does not shorten the wait, and prolongs it by at most the invoice's lifetime.
fn schedule_expiry(context: &mut Context, record: &InvoiceRecord) {
    let InvoiceTerms { created_at_ms, expires_at_ms, .. } = record.invoice;
    let start = context.clock.retention_time().max(created_at_ms).min(context.clock.wall_time());
    let delay_ms = if record.is_reservation_cancelled() { 0 } else { expires_at_ms.ms_since(start) };
    context.schedule_after(Task::Invoice { index: record.index }, delay_ms.min(MAX_EXPIRY_DELAY_MS));
}
