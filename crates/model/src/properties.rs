//! What must hold in a quiescent state, and the exceptions that docs/protocol.md lists under "Limits".

use sablewire_proto::lock::LockKind;

use crate::{
    configuration::{Configuration, Endpoint, Hop},
    ledger::PaidRange,
    state::{OutgoingState, PAYER, Proof, Release, State, Status},
};

impl Configuration {
    /// No honest node pays one HTLC twice, or pays a forward or the leg of a swap whose incoming HTLC is unpaid.
    pub(crate) fn are_funds_safe(&self, state: &State) -> bool {
        self.hops.iter().enumerate().all(|(hop, &Hop { payer, is_first, .. })| {
            let paid = self.compute_paid_range(state, hop).max;
            let has_source = !is_first || (self.is_outgoing_swap_leg(hop) && !self.is_swap_opening_lost(state, hop));
            paid == 0 || !self.is_honest(payer) || (paid == 1 && (!has_source || self.is_paid(state, hop - 1)))
        })
    }

    /// Each forwarder, and the node between the legs of a swap, passes on what it receives.
    pub(crate) fn is_every_hop_or_none_paid(&self, state: &State) -> bool {
        (0..self.hops.len()).all(|hop| {
            // A restored node can have lost the fulfill that preceded its registration.
            let is_swap = self.is_registered_swap_leg(hop + 1) && state.restore_count == 0;
            (self.hops[hop].is_last && !is_swap)
                || self.is_paid(state, hop) == self.is_paid(state, hop + 1)
                || self.is_second_payer_charged(state, hop)
                || self.is_late_settle_lost(state, hop)
                || self.is_released_htlc_claimed(state, hop + 1)
        })
    }

    pub(crate) fn are_invoices_paid_once(&self, state: &State) -> bool {
        self.has_parts
            || !self.is_invoice_paid_twice(state)
            || self.is_invoice_accepted_again(state)
            || (0..self.hops.len()).any(|hop| self.is_second_payer_charged(state, hop))
    }

    /// Every final status that an honest endpoint has ever reported is true. One with an intact disk also knows of
    /// every payment that it has made or received.
    pub(crate) fn are_statuses_true(&self, state: &State) -> bool {
        self.endpoints.iter().enumerate().filter(|(_, endpoint)| self.is_honest(endpoint.node)).all(
            |(index, endpoint)| {
                let (Endpoint { node, is_invoice, hops }, history) = (endpoint, &state.histories[index]);
                let paid = self.sum_paid(state, hops);
                // A cheater can pay a receiver that has not revealed the preimage, pay without saying for what, or pay
                // despite its notice.
                let may_be_donation = *is_invoice
                    && self.cheater.is_some()
                    && (!history.has_revealed_preimage
                        || !history.has_reported_failed
                        || history.has_notice_of_cheater
                        || self.is_failed_attempt_paid(state, hops));
                // A cheater can also refuse a settle, which the sender then owes until the channel resumes or closes.
                let is_settle_refused = !is_invoice
                    && self.find_cheating_side(hops[0]).is_some()
                    && state.payers[hops[0]].htlc.state == OutgoingState::Settling;
                let is_settled_true = !history.has_reported_settled
                    || paid.min >= if self.has_parts { hops.len() as u64 } else { 1 }
                    || is_settle_refused
                    || self.is_settle_lost(state, index);
                let is_surplus = *is_invoice
                    && paid.max == 1
                    && hops
                        .iter()
                        .any(|&hop| state.payees[hop].has_booked_surplus && self.is_second_payer_charged(state, hop));
                let is_failed_true = !history.has_reported_failed || paid.max == 0;
                // Another node's data loss can leave an invoice with one part.
                let is_part_reported = paid.max == 1
                    && self.has_parts
                    && matches!(state.endpoints[index].status, Status::OutcomeUnknown | Status::Pending);
                let is_payment_known = history.has_reported_settled
                    || paid.max == 0
                    || self.has_rolled_back(state, *node)
                    || (is_part_reported && state.restore_count > 0);
                (is_settled_true && (may_be_donation || is_surplus || (is_failed_true && is_payment_known)))
                    || is_lost_period_contradicted(state, index)
                    || (*is_invoice && hops.iter().any(|&hop| self.is_released_htlc_claimed(state, hop)))
            },
        )
    }

    /// No HTLC stays in a channel of two honest nodes, which hold the same proof if it is open. Without a cheater and a
    /// rollback, no detached record stays either.
    pub(crate) fn are_channels_drained(&self, state: &State) -> bool {
        (0..self.hops.len()).filter(|&hop| self.find_cheating_side(hop).is_none()).all(|hop| {
            let (payer, payee) = (&state.payers[hop], &state.payees[hop]);
            let has_final_proof =
                payer.link.proof.has_same_header(payee.link.proof) && payer.link.proof != Proof::Added;
            !payer.htlc.is_in_channel()
                && !payee.htlc.is_in_channel()
                && (state.channels[hop].is_closed || has_final_proof)
                && (!self.hops[hop].is_first || state.endpoints[self.hops[hop].payment_index].status != Status::Pending)
                && (self.cheater.is_some() || state.restore_count > 0 || !(payer.htlc.exists() || payee.htlc.exists()))
        })
    }

    /// Exception: the registration of a plain lock has charged a second payer, and the payee of `hop` has the surplus.
    pub(crate) fn is_second_payer_charged(&self, state: &State, hop: usize) -> bool {
        let first_hop = self.first_hops[self.hops[hop].payment_index];
        // A sender that knows of a close leaves the HTLC to the payout. It needs a late settle only if a fault has kept
        // an earlier decision out of its evidence.
        let sender = self.hops[first_hop].payer;
        let may_settle_late = self.can_miss_dispute_window
            || self.crashing_nodes.contains(&sender)
            || self.has_rolled_back(state, sender);
        self.lock_kind == LockKind::Plain
            && (may_settle_late || !state.channels[first_hop].has_late_settle)
            && state.is_payment_started[0]
            && state.is_payment_started[1]
            && state.is_registered_in_time(&self.hops[first_hop])
            && self.is_paid(state, hop)
            && (state.payees[hop].has_booked_surplus || self.has_rolled_back(state, self.hops[hop].payee))
    }

    /// Exception: the sender of the endpoint `index` has lost its disk after reporting `settled`, and its peer has not
    /// registered. The registration of a plain lock can be another payment's.
    pub(crate) fn is_settle_lost(&self, state: &State, index: usize) -> bool {
        let Endpoint { node, is_invoice, hops } = &self.endpoints[index];
        // A backup that has the settle cannot make it if another fork has removed the HTLC, or the payee never got the
        // add.
        let can_keep_status = state.restore_count > 1 || state.payees[hops[0]].link.proof == Proof::Initial;
        !is_invoice
            && self.has_rolled_back(state, *node)
            && state.histories[index].has_reported_settled
            && (state.endpoints[index].status != Status::Settled || can_keep_status)
            && ((self.lock_kind == LockKind::Plain && state.is_payment_started[0] && state.is_payment_started[1])
                || !state.is_registered_in_time(&self.hops[hops[0]]))
            && !self.is_paid(state, hops[0])
    }

    /// Exception: the payee of `hop` has lost its disk, and keeps a late settle. The lost period has detached the
    /// outgoing HTLC from an open channel, after which no signed statement has it. Or the payer has missed the dispute
    /// window, so that neither the payout nor a refund names the settle.
    pub(crate) fn is_late_settle_lost(&self, state: &State, hop: usize) -> bool {
        let Hop { payee, is_last, .. } = self.hops[hop];
        !is_last
            && (state.channels[hop + 1].is_detachment_lost
                || (state.channels[hop].is_closed
                    && !state.channels[hop].has_submitted[PAYER]
                    && state.payers[hop].link.proof == Proof::Settled))
            && self.has_rolled_back(state, payee)
            && state.is_expired(&self.hops[hop + 1])
            && self.is_paid(state, hop)
            && !self.is_paid(state, hop + 1)
    }

    /// Exception: a restored node has paid `hop`, the outgoing leg of an unregistered swap, and its channel is closed.
    /// No `Reestablish` then returns the opening.
    pub(crate) fn is_swap_opening_lost(&self, state: &State, hop: usize) -> bool {
        self.has_unregistered_swap
            && self.is_outgoing_swap_leg(hop)
            && self.has_rolled_back(state, self.hops[hop].payer)
            && state.channels[hop].is_closed
            && !state.is_registered_in_time(&self.hops[hop - 1])
            && self.is_paid(state, hop)
            && !self.is_paid(state, hop - 1)
    }

    /// Exception: before anything revealed its rollback, the receiver has claimed the payment of `hop`, which its lost
    /// period and the payee of `hop` have released.
    pub(crate) fn is_released_htlc_claimed(&self, state: &State, hop: usize) -> bool {
        let history = &state.histories[self.hops[hop].invoice_index];
        history.has_acted_in_hidden_rollback
            && history.has_revealed_preimage
            && state.is_registered_in_time(&self.hops[hop])
            && [state.payers[hop].link.release, state.payees[hop].link.release].contains(&Release::Named)
    }

    /// Exception: before anything revealed its rollback, the receiver has accepted a second payment of its invoice.
    pub(crate) fn is_invoice_accepted_again(&self, state: &State) -> bool {
        state.histories[self.hops[0].invoice_index].has_acted_in_hidden_rollback && self.is_invoice_paid_twice(state)
    }

    /// Sets `is_detachment_lost`, by comparing the restored node's proofs with those of its payees and the ledger.
    pub(crate) fn record_lost_detachments(&self, state: &mut State) {
        for &hop in &self.outgoing_hops[self.get_rollback_node()] {
            let surviving_proofs = [state.payees[hop].link.proof, state.channels[hop].submissions[PAYER].proof];
            let stored_proof = state.payers[hop].link.proof;
            let is_removal_abandoned =
                state.restore_count > 1 && stored_proof == Proof::Removed && !surviving_proofs.contains(&stored_proof);
            state.channels[hop].is_detachment_lost |= is_removal_abandoned
                || (surviving_proofs.contains(&Proof::Detached) && stored_proof != Proof::Detached);
        }
    }

    pub(crate) fn is_paid(&self, state: &State, hop: usize) -> bool {
        self.compute_paid_range(state, hop).min > 0
    }

    /// Returns whether only a cheater has paid any of the last `hops` of two attempts. It can pay the one that has failed.
    fn is_failed_attempt_paid(&self, state: &State, hops: &[usize]) -> bool {
        let mut paid_hops = hops.iter().filter(|&&hop| self.compute_paid_range(state, hop).max > 0);
        self.has_retry && paid_hops.all(|&hop| self.find_cheating_side(hop).is_some())
    }

    fn is_invoice_paid_twice(&self, state: &State) -> bool {
        self.endpoints[self.hops[0].invoice_index].hops.len() > 1 && self.sum_paid(state, &self.first_hops).max > 1
    }

    pub(crate) fn has_rolled_back(&self, state: &State, node_index: usize) -> bool {
        self.can_roll_back(node_index) && state.restore_count > 0
    }

    fn sum_paid(&self, state: &State, hops: &[usize]) -> PaidRange {
        hops.iter().fold(PaidRange::default(), |sum, &hop| {
            let paid = self.compute_paid_range(state, hop);
            PaidRange { min: sum.min + paid.min, max: sum.max + paid.max }
        })
    }
}

/// Exception: before anything revealed its rollback, the node has contradicted a status of the lost period, or has
/// cancelled an invoice whose preimage that period revealed.
pub(crate) fn is_lost_period_contradicted(state: &State, endpoint_index: usize) -> bool {
    let history = &state.histories[endpoint_index];
    history.has_acted_in_hidden_rollback
        && history.has_reported_failed
        && (history.has_reported_settled || history.has_revealed_preimage)
}
