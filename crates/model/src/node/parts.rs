//! A payment in two parts. Each part has a payment endpoint of its own, whose status is that part's result.

use super::Node;
use crate::{
    rules::Rule,
    state::{IncomingState, Status, WaitingPart},
};

impl Node<'_> {
    /// Fails the part that waits for the other one of the invoice `index`.
    pub fn fail_incomplete_set(&mut self, index: usize) {
        let may_be_claimed =
            std::mem::take(&mut self.state.endpoints[index].waiting_part) == WaitingPart::Retransmitted;
        for hop in self.list_pending_parts(index) {
            self.reject_incoming(hop, may_be_claimed);
        }
    }

    /// Adds the part of `hop` to its set, and returns whether that is complete.
    pub(super) fn collect_part(&mut self, hop: usize, may_be_claimed: bool) -> bool {
        let index = self.get_invoice_index(hop);
        let is_complete = !self.has_rule(Rule::ReceiverAwaitsTotal)
            || (self.state.endpoints[index].waiting_part != WaitingPart::None
                && self.list_pending_parts(index).len() == 2);
        self.state.endpoints[index].waiting_part = match (is_complete, may_be_claimed) {
            (true, _) => WaitingPart::None,
            (false, true) => WaitingPart::Retransmitted,
            (false, false) => WaitingPart::New,
        };
        is_complete
    }

    pub(super) fn reveal_to_parts(&mut self, index: usize) {
        let hops = self.list_pending_parts(index);
        let is_revealable = |&hop: &usize| {
            !self.state.payees[hop].link.is_stale && !self.state.is_expired(&self.configuration.hops[hop])
        };
        if (hops.len() == 2 || !self.has_rule(Rule::ReceiverAwaitsTotal)) && hops.iter().all(is_revealable) {
            self.state.histories[index].has_revealed_preimage = true;
            self.state.histories[index].has_acted_in_hidden_rollback |= self.get_recovery().is_rollback_hidden;
            hops.into_iter().for_each(|hop| self.fulfill_incoming(hop));
        }
    }

    pub(super) fn reject_parts(&mut self, index: usize) {
        let hops = &self.configuration.endpoints[index].hops;
        if hops.iter().all(|&hop| !self.state.payees[hop].htlc.has_opening()) {
            self.state.endpoints[index].has_payment_id = false;
            for hop in self.list_pending_parts(index) {
                self.reject_incoming(hop, self.state.endpoints[index].is_stored);
            }
        }
    }

    pub(super) fn credit_part(&mut self, index: usize) {
        let invoice = &mut self.state.endpoints[index];
        invoice.paid_part_count += 1;
        let (status, is_paid) = (invoice.status, invoice.paid_part_count == 2);
        if is_paid || !self.has_rule(Rule::InvoiceAwaitsEveryPart) {
            self.set_status(index, Status::Settled);
        } else if matches!(status, Status::Open | Status::Failed) {
            self.set_status(index, Status::OutcomeUnknown);
        }
    }

    /// Returns whether the invoice of the last `hop` has accepted another part that still has a record.
    pub(super) fn has_other_part(&self, hop: usize) -> bool {
        let hops = &self.configuration.endpoints[self.get_invoice_index(hop)].hops;
        self.configuration.has_parts && hops.iter().any(|&other| other != hop && self.is_hold(other))
    }

    pub(super) fn settle_fulfilled_parts(&mut self, fulfilled_hop: usize) {
        let hops = &self.configuration.first_hops;
        let is_ready = |&hop: &usize| {
            let outgoing = &self.state.payers[hop].htlc;
            (outgoing.is_undecided() && outgoing.is_fulfilled)
                || self.state.endpoints[self.get_payment_index(hop)].status == Status::Settled
        };
        if !self.has_rule(Rule::SenderAwaitsEveryFulfill) {
            self.settle_outgoing(fulfilled_hop);
        } else if hops.iter().all(is_ready) {
            hops.iter().for_each(|&hop| self.settle_outgoing(hop));
        }
    }

    fn list_pending_parts(&self, index: usize) -> Vec<usize> {
        let is_pending = |&hop: &usize| {
            let incoming = &self.state.payees[hop].htlc;
            (incoming.state, incoming.successor) == (IncomingState::Pending, crate::state::Successor::Invoice)
                && !incoming.is_detached
        };
        self.configuration.endpoints[index].hops.iter().copied().filter(is_pending).collect()
    }
}
