//! What must hold in a quiescent state, and the exceptions that docs/protocol.md lists under "Limits".

use sablewire_proto::lock::LockKind;

use crate::{
    configuration::{Configuration, Hop},
    ledger::PaidRange,
    state::{BackupPhase, OutgoingState, Proof, Release, State, Status},
};

impl Configuration {
    /// No honest node pays one HTLC twice, and no honest forwarder pays more than it receives.
    pub(crate) fn are_funds_safe(&self, state: &State) -> bool {
        (0..self.hops.len()).all(|hop| {
            let (payer, paid) = (self.hops[hop].payer, self.compute_paid_range(state, hop).max);
            let (incoming_hops, outgoing_hops) = (&self.incoming_hops[payer], &self.outgoing_hops[payer]);
            let is_funded = || self.sum_paid(state, incoming_hops).min >= self.sum_paid(state, outgoing_hops).max;
            paid == 0 || !self.is_honest(payer) || (paid == 1 && (incoming_hops.is_empty() || is_funded()))
        })
    }

    /// Each forwarder passes on what it receives.
    pub(crate) fn is_every_hop_or_none_paid(&self, state: &State) -> bool {
        (0..self.hops.len()).all(|hop| {
            self.hops[hop].payee == self.receiver
                || self.is_paid(state, hop) == self.is_paid(state, hop + 1)
                || self.is_second_payer_charged(state, hop)
                || self.is_late_settle_lost(state, hop)
                || self.is_released_htlc_claimed(state, hop + 1)
        })
    }

    pub(crate) fn is_invoice_paid_once(&self, state: &State) -> bool {
        self.sum_paid(state, &self.first_hops).max <= 1
            || self.is_invoice_accepted_again(state)
            || (0..self.hops.len()).any(|hop| self.is_second_payer_charged(state, hop))
    }

    /// Every final status that an honest endpoint has ever reported is true. One with an intact disk also knows of
    /// every payment that it has made or received.
    pub(crate) fn are_statuses_true(&self, state: &State) -> bool {
        let senders = self.first_hops.iter().map(|&hop| self.hops[hop].payer);
        senders.chain([self.receiver]).filter(|&index| self.is_honest(index)).all(|index| {
            let (history, is_receiver) = (&state.histories[index], index == self.receiver);
            let paid =
                self.sum_paid(state, &if is_receiver { &self.incoming_hops } else { &self.outgoing_hops }[index]);
            // A cheater can pay a receiver that has not revealed the preimage, or pay without saying for what.
            let may_be_donation = is_receiver
                && self.cheater.is_some()
                && (!history.has_revealed_preimage || !history.has_reported_failed);
            // A cheater can also refuse a settle, which the sender then owes until the channel resumes or closes.
            let is_settle_refused = self.outgoing_hops[index].iter().any(|&hop| {
                self.find_cheating_side(hop).is_some() && state.payers[hop].htlc.state == OutgoingState::Settling
            });
            let is_settled_true =
                !history.has_reported_settled || paid.min > 0 || is_settle_refused || self.is_settle_lost(state, index);
            let is_failed_true = !history.has_reported_failed || paid.max == 0;
            let is_payment_known = history.has_reported_settled || paid.max == 0 || self.has_rolled_back(state, index);
            (is_settled_true && (may_be_donation || (is_failed_true && is_payment_known)))
                || is_lost_period_contradicted(state, index)
                || self.incoming_hops[index].iter().any(|&hop| self.is_released_htlc_claimed(state, hop))
        })
    }

    /// No HTLC stays in a channel of two honest nodes, which hold the same proof if it is open.
    pub(crate) fn are_channels_drained(&self, state: &State) -> bool {
        (0..self.hops.len()).filter(|&hop| self.find_cheating_side(hop).is_none()).all(|hop| {
            let (payer, payee) = (&state.payers[hop], &state.payees[hop]);
            let has_final_proof = payer.link.proof == payee.link.proof && payer.link.proof != Proof::Added;
            !payer.htlc.is_in_channel()
                && !payee.htlc.is_in_channel()
                && (state.channels[hop].is_closed || has_final_proof)
                && state.nodes[self.hops[hop].payer].status != Status::Pending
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

    /// Exception: the sender `node_index` has lost its disk after reporting `settled`, and its peer has not
    /// registered. The registration of a plain lock can be another payment's.
    pub(crate) fn is_settle_lost(&self, state: &State, node_index: usize) -> bool {
        self.has_rolled_back(state, node_index)
            && state.histories[node_index].has_reported_settled
            && state.nodes[node_index].status != Status::Settled
            && self.outgoing_hops[node_index].iter().any(|&hop| {
                (self.lock_kind == LockKind::Plain || !state.is_registered_in_time(&self.hops[hop]))
                    && !self.is_paid(state, hop)
            })
    }

    /// Exception: the payee of `hop` has lost its disk, and keeps a late settle. Either the lock is plain, or the lost
    /// period has detached the outgoing HTLC from an open channel, after which no signed statement has it.
    pub(crate) fn is_late_settle_lost(&self, state: &State, hop: usize) -> bool {
        let Hop { payee, .. } = self.hops[hop];
        payee != self.receiver
            && (self.lock_kind == LockKind::Plain || state.channels[hop + 1].is_detachment_lost)
            && self.has_rolled_back(state, payee)
            && state.is_expired(&self.hops[hop + 1])
            && self.is_paid(state, hop)
            && !self.is_paid(state, hop + 1)
    }

    /// Exception: before anything revealed its rollback, the receiver has claimed the payment of `hop`, which its lost
    /// period and the payee of `hop` have released.
    pub(crate) fn is_released_htlc_claimed(&self, state: &State, hop: usize) -> bool {
        let history = &state.histories[self.receiver];
        history.has_acted_in_hidden_rollback
            && history.has_revealed_preimage
            && state.is_registered_in_time(&self.hops[hop])
            && [state.payers[hop].link.release, state.payees[hop].link.release].contains(&Release::Named)
    }

    /// Exception: before anything revealed its rollback, the receiver has accepted a second payment of its invoice.
    pub(crate) fn is_invoice_accepted_again(&self, state: &State) -> bool {
        state.histories[self.receiver].has_acted_in_hidden_rollback && self.sum_paid(state, &self.first_hops).min > 1
    }

    pub(crate) fn is_paid(&self, state: &State, hop: usize) -> bool {
        self.compute_paid_range(state, hop).min > 0
    }

    fn has_rolled_back(&self, state: &State, node_index: usize) -> bool {
        self.can_roll_back(node_index) && state.backup.phase == BackupPhase::Restored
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
pub(crate) fn is_lost_period_contradicted(state: &State, node_index: usize) -> bool {
    let history = &state.histories[node_index];
    history.has_acted_in_hidden_rollback
        && history.has_reported_failed
        && (history.has_reported_settled || history.has_revealed_preimage)
}
