//! The sender's payment and the receiver's invoice.

use super::Node;
use crate::{
    rules::Rule,
    state::{BackupPhase, IncomingState, RegistryProgress, Source, Status, Successor},
};

impl Node<'_> {
    pub fn send_payment(&mut self, hop: usize) {
        if self.offer_htlc(hop, Source::Payment) {
            self.state.is_payment_started[self.configuration.hops[hop].payment_index] = true;
            let node = &mut self.state.nodes[self.index];
            (node.status, node.is_stored, node.is_restored) = (Status::Pending, false, false);
        }
    }

    pub fn reveal_preimage(&mut self) {
        let hop = self.state.nodes[self.index].accepted_hop.into();
        if self.is_hold(hop)
            && self.state.payees[hop].htlc.state == IncomingState::Pending
            && !self.state.payees[hop].link.is_stale
            && !self.state.is_expired(&self.configuration.hops[hop])
        {
            self.state.histories[self.index].has_revealed_preimage = true;
            self.state.histories[self.index].has_acted_in_hidden_rollback |= self.is_rollback_hidden();
            self.fulfill_incoming(hop);
        }
    }

    pub fn cancel_invoice(&mut self) {
        let node = self.state.nodes[self.index];
        let hop = node.accepted_hop.into();
        if node.status == Status::Open {
            self.set_status(Status::Failed);
        } else if self.is_hold(hop) && self.state.payees[hop].htlc.state == IncomingState::Pending {
            self.reject_incoming(hop, node.is_stored);
        }
    }

    pub(super) fn receive_htlc(&mut self, hop: usize, is_admitted: bool) {
        let status = self.get_status();
        let is_payable = status == Status::Open
            || (matches!(status, Status::Pending | Status::Settled) && !self.has_rule(Rule::InvoiceAcceptsOneHtlc));
        let is_accepted = is_admitted && is_payable && !self.state.is_expired(&self.configuration.hops[hop]);
        let may_be_claimed =
            self.state.payees[hop].link.is_unverified && matches!(status, Status::Open | Status::OutcomeUnknown);
        if is_accepted || may_be_claimed {
            self.state.payees[hop].htlc.successor = Successor::Invoice;
        }
        if is_accepted {
            self.set_status(Status::Pending);
            self.state.nodes[self.index].accepted_hop = hop as u8;
        } else {
            self.reject_incoming(hop, may_be_claimed);
        }
    }

    pub(super) fn fail_attempt(&mut self) {
        let may_be_paid =
            self.state.nodes[self.index].has_lost_period && self.has_rule(Rule::RestoredPaymentNeverFails);
        self.set_status(if may_be_paid { Status::OutcomeUnknown } else { Status::Failed });
    }

    pub(super) fn get_status(&self) -> Status {
        self.state.nodes[self.index].status
    }

    /// Changes the status of the payment or the invoice, and reports it.
    pub(super) fn set_status(&mut self, status: Status) {
        let (node, history) = (&mut self.state.nodes[self.index], &mut self.state.histories[self.index]);
        (node.status, node.accepted_hop) = (status, 0);
        node.is_failure_presumed = status == Status::Failed
            && node.is_stored
            && self.configuration.can_roll_back(self.index)
            && !node.has_lost_period;
        match status {
            Status::Settled => history.has_reported_settled = true,
            Status::Failed => history.has_reported_failed = true,
            Status::Pending => {}
            Status::Open | Status::OutcomeUnknown => return,
        }
        self.state.histories[self.index].has_acted_in_hidden_rollback |= self.is_rollback_hidden();
    }

    pub(super) fn is_restored(&self) -> bool {
        self.state.nodes[self.index].is_restored
    }

    /// Returns whether the invoice is accepted for the HTLC of `hop`.
    pub(super) fn is_hold(&self, hop: usize) -> bool {
        self.state.payees[hop].htlc.successor == Successor::Invoice
            && self.get_status() == Status::Pending
            && usize::from(self.state.nodes[self.index].accepted_hop) == hop
    }

    pub(super) fn doubt_invoice(&mut self) {
        if self.index == self.configuration.receiver
            && self.get_status() == Status::Open
            && self.state.nodes[self.index].is_stored
            && self.has_rule(Rule::RestoredInvoiceIsDoubted)
        {
            self.set_status(Status::OutcomeUnknown);
        }
    }

    pub(super) fn doubt_restored_hold(&mut self, hop: usize) {
        if self.is_hold(hop) && self.is_restored() {
            self.set_status(Status::OutcomeUnknown);
        }
    }

    pub(super) fn cancel_expired_hold(&mut self, hop: usize) {
        if self.is_hold(hop) && !self.is_restored() {
            match self.state.payees[hop].htlc.registry {
                RegistryProgress::Expired => self.set_status(Status::Failed),
                RegistryProgress::Owed => {}
                RegistryProgress::Idle => self.state.payees[hop].htlc.is_query_due = true,
            }
        }
    }

    fn is_rollback_hidden(&self) -> bool {
        self.configuration.can_roll_back(self.index)
            && self.state.backup.phase == BackupPhase::Restored
            && !self.state.nodes[self.index].has_lost_period
    }

    fn reject_incoming(&mut self, hop: usize, may_be_claimed: bool) {
        self.state.payees[hop].htlc.state =
            if may_be_claimed { IncomingState::Rejected } else { IncomingState::Failed };
    }
}
