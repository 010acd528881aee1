//! What the end of an incoming HTLC means for the invoice that it pays.

use sablewire_admission::Receipt;
use sablewire_proto::{Msat, Scid, lock::Opening, proof::Htlc};

use super::InvoiceState;
use crate::{
    Switch,
    forwarding::{HtlcKey, IncomingHtlc, IncomingState},
    policy::AdmissionEvent,
};

/// Books `htlc`, paid on the channel `scid`, for the invoice `index`. Returns false if that was settled already.
pub(crate) fn handle_htlc_settle(switch: &mut Switch, index: u64, scid: Scid, htlc: &Htlc) -> bool {
    let Switch { context, state, .. } = switch;
    let (amount, lost_period) = (htlc.amount, state.recovery.lost_period());
    let is_new = if htlc.lock.hash.is_part() {
        state.invoices.credit_part(context, lost_period, index, amount)
    } else {
        state.invoices.settle_invoice(context, lost_period, index, amount)
    };
    if is_new {
        let record = state.invoices.history().get(index).expect("the invoice was just changed");
        state.accounting.book_receipt(record.to_movement(), amount);
        let (now_ms, tick_ms) = (context.now().0, context.ticks.tick_ms);
        let receipt = Receipt { now_ms, tick_ms, channel_id: scid.0, amount_msat: amount.0 };
        state.admission_control.log_event(AdmissionEvent::PaymentReceived(receipt));
    }
    is_new
}

/// Handles the settle, with `opening`, of an HTLC of `amount` that is already booked for the invoice `index`.
pub(crate) fn confirm_htlc_settle(switch: &mut Switch, index: u64, opening: Opening, amount: Msat) {
    let Switch { context, state, .. } = switch;
    if opening.is_part {
        state.invoices.credit_part(context, state.recovery.lost_period(), index, Msat::ZERO);
    } else {
        state.invoices.settle_invoice(context, state.recovery.lost_period(), index, amount);
    }
}

/// Reopens or cancels the invoice `index` if it had accepted the unpaid HTLC `key`, whose last record is `incoming`.
pub(crate) fn handle_htlc_removal(switch: &mut Switch, index: u64, key: HtlcKey, incoming: &IncomingHtlc) {
    // The claim has neither arrived nor been answered. The removal must not make room for more under the exposure limit.
    if matches!(incoming.state, IncomingState::Fulfilled(opening) if opening.claim_deadline.is_some()) {
        switch.ledger.suspect_silence(&mut switch.context);
    }
    if switch.state.invoices.is_accepted_for(index, key) && !switch.state.invoices.remove_part(index, key) {
        let state = switch.select_state_after_failure(index, incoming);
        switch.state.invoices.set_state(&mut switch.context, index, state);
    }
}

impl Switch {
    /// Returns the state of the invoice `index` once its accepted HTLC `incoming` can no longer be paid.
    pub(super) fn select_state_after_failure(&self, index: u64, incoming: &IncomingHtlc) -> InvoiceState {
        let record = self.state.invoices.history().get(index).expect("an accepted invoice is in memory");
        if record.parts.as_ref().is_some_and(|parts| parts.paid_amount > Msat::ZERO) {
            // A node on a route has cheated or lost data, and only some parts were paid.
            InvoiceState::OutcomeUnknown
        } else if incoming.htlc.lock.hash.claim_deadline().is_some() && self.is_invoice_restored(index) {
            // The lost period may have accepted a retry while this HTLC was still in its channel.
            InvoiceState::OutcomeUnknown
        } else if incoming.opening().is_some() || record.lock_terms.get_payment_id().is_some() {
            // A receiver that has revealed its preimage, or has only missed a deadline, still wants to be paid.
            InvoiceState::Open
        } else {
            InvoiceState::Cancelled
        }
    }
}
