//! A sender's payment and a receiver's invoice. The parameter `index` is the index of an endpoint.

use sablewire_proto::Tick;

use super::Node;
use crate::{
    rules::Rule,
    state::{IncomingState, RegistryProgress, Source, Status, Successor},
};

impl Node<'_> {
    pub fn send_payment(&mut self, hop: usize) {
        if self.offer_htlc(hop, Source::Payment) {
            let index = self.get_payment_index(hop);
            self.state.is_payment_started[index] = true;
            self.state.has_common_payment_id |= self.configuration.has_retry
                && index == 1
                && (!self.state.endpoints[0].is_stored || !self.has_rule(Rule::RestartRenewsPaymentId));
            let payment = &mut self.state.endpoints[index];
            (payment.status, payment.is_stored, payment.is_restored) = (Status::Pending, false, false);
        }
    }

    pub fn reveal_preimage(&mut self, index: usize) {
        if self.configuration.has_parts {
            return self.reveal_to_parts(index);
        }
        let hop = self.state.endpoints[index].accepted_hop.into();
        let is_other_leg_paid = self.configuration.swap_hop == Some(hop)
            && self.state.endpoints[self.get_payment_index(hop + 1)].status == Status::Settled;
        if self.is_hold(hop)
            && self.state.payees[hop].htlc.state == IncomingState::Pending
            && (!self.state.payees[hop].link.is_stale || is_other_leg_paid)
            && !self.state.is_expired(&self.configuration.hops[hop])
        {
            self.state.histories[index].has_revealed_preimage = true;
            self.state.histories[index].has_acted_in_hidden_rollback |= self.get_recovery().is_rollback_hidden;
            self.fulfill_incoming(hop);
        }
    }

    pub fn cancel_invoice(&mut self, index: usize) {
        let invoice = self.state.endpoints[index];
        if self.configuration.has_parts && invoice.status == Status::Pending {
            return self.reject_parts(index);
        }
        let hop = usize::from(invoice.accepted_hop);
        self.state.endpoints[index].has_payment_id &= self.state.payees[hop].htlc.has_opening();
        if invoice.status == Status::Open {
            if !self.get_recovery().is_superseded {
                self.set_status(index, Status::Failed);
            }
        } else if self.is_hold(hop) && self.state.payees[hop].htlc.state == IncomingState::Pending {
            self.state.is_swap_cancelled |= self.configuration.swap_hop == Some(hop);
            self.reject_incoming(hop, invoice.is_stored || self.find_outgoing_leg_expiry(hop).is_some());
        }
    }

    pub(super) fn find_outgoing_leg_expiry(&self, hop: usize) -> Option<Tick> {
        let is_pending = self.configuration.is_registered_swap_leg(hop + 1)
            && self.state.payers[hop + 1].htlc.source == Source::Payment
            && self.is_hold(hop);
        (is_pending && self.has_rule(Rule::CancellationAwaitsOutgoingLeg)).then(|| self.get_expiry(hop + 1))
    }

    pub(super) fn receive_htlc(&mut self, hop: usize, is_admitted: bool) {
        let index = self.get_invoice_index(hop);
        let status = self.state.endpoints[index].status;
        let is_payable = status == Status::Open
            || self.is_retry(hop)
            || (matches!(status, Status::Pending | Status::Settled) && !self.has_rule(Rule::InvoiceAcceptsOneHtlc));
        let is_accepted = is_admitted && is_payable && !self.is_too_late(hop);
        let may_be_claimed = self.state.payees[hop].link.is_unverified
            && (matches!(status, Status::Open | Status::OutcomeUnknown)
                || (status == Status::Pending
                    && self.configuration.has_deadlines
                    && self.has_rule(Rule::RetransmittedRetryAsksRegistry)));
        if is_accepted || may_be_claimed {
            self.state.payees[hop].htlc.successor = Successor::Invoice;
        }
        if !is_accepted {
            self.reject_incoming(hop, may_be_claimed);
        } else if !self.configuration.has_parts || self.collect_part(hop, may_be_claimed) {
            self.set_status(index, Status::Pending);
            let invoice = &mut self.state.endpoints[index];
            (invoice.accepted_hop, invoice.has_payment_id) = (hop as u8, self.configuration.has_deadlines);
        }
    }

    /// A claim deadline is seconds away, so a receiver whose clock is behind by that much may accept an expired HTLC.
    fn is_too_late(&self, hop: usize) -> bool {
        !self.configuration.has_deadlines && self.state.is_expired(&self.configuration.hops[hop])
    }

    /// Returns whether the HTLC of `hop` replaces the one that its invoice has accepted.
    fn is_retry(&self, hop: usize) -> bool {
        let invoice = &self.state.endpoints[self.get_invoice_index(hop)];
        let is_later = self.get_deadline(hop) > self.get_deadline(invoice.accepted_hop.into());
        invoice.has_payment_id
            && (self.state.has_common_payment_id || !self.has_rule(Rule::RetryHasSamePaymentId))
            && (is_later || !self.has_rule(Rule::RetryHasLaterDeadline))
            && (!invoice.is_restored || !self.has_rule(Rule::RestoredInvoiceRefusesRetry))
    }

    /// Reopens or cancels the invoice whose accepted HTLC, that of `hop`, can no longer be paid.
    pub(super) fn end_unpaid_hold(&mut self, hop: usize, is_revealed: bool) {
        let index = self.get_invoice_index(hop);
        let invoice = self.state.endpoints[index];
        let status = if invoice.paid_part_count > 0
            || (self.configuration.has_deadlines
                && invoice.is_restored
                && self.has_rule(Rule::RestoredDeadlineHoldIsUnknown))
        {
            Status::OutcomeUnknown
        } else if invoice.has_payment_id || is_revealed {
            Status::Open
        } else {
            Status::Failed
        };
        self.set_status(index, status);
    }

    /// A superseded process has no lease, so its payment stays pending.
    pub(super) fn fail_attempt(&mut self, hop: usize) {
        let recovery = self.get_recovery();
        let may_be_paid = recovery.has_lost_period && self.has_rule(Rule::RestoredPaymentNeverFails);
        if !recovery.is_superseded {
            self.set_status(
                self.get_payment_index(hop),
                if may_be_paid { Status::OutcomeUnknown } else { Status::Failed },
            );
        }
    }

    pub(super) fn get_payment_index(&self, hop: usize) -> usize {
        self.configuration.hops[hop].payment_index
    }

    pub(super) fn get_invoice_index(&self, hop: usize) -> usize {
        self.configuration.hops[hop].invoice_index
    }

    /// Changes the status of a payment or an invoice, and reports it.
    pub(super) fn set_status(&mut self, index: usize, status: Status) {
        let (recovery, can_roll_back) = (self.get_recovery(), self.can_roll_back());
        let endpoint = &mut self.state.endpoints[index];
        (endpoint.status, endpoint.accepted_hop, endpoint.has_payment_id) = (status, 0, false);
        endpoint.is_failure_provisional =
            status == Status::Failed && endpoint.is_stored && can_roll_back && !recovery.has_lost_period;
        self.state.histories[index].has_acted_in_hidden_rollback |=
            recovery.is_rollback_hidden && !matches!(status, Status::Open | Status::OutcomeUnknown);
        self.report_status(index);
    }

    pub(super) fn report_status(&mut self, index: usize) {
        let (status, history) = (self.state.endpoints[index].status, &mut self.state.histories[index]);
        history.has_reported_settled |= status == Status::Settled;
        history.has_reported_failed |= status == Status::Failed;
    }

    pub(super) fn is_invoice_restored(&self, hop: usize) -> bool {
        self.state.endpoints[self.get_invoice_index(hop)].is_restored
    }

    /// Returns whether the invoice is accepted for the HTLC of `hop`.
    pub(super) fn is_hold(&self, hop: usize) -> bool {
        let invoice = &self.state.endpoints[self.get_invoice_index(hop)];
        self.state.payees[hop].htlc.successor == Successor::Invoice
            && invoice.status == Status::Pending
            && (usize::from(invoice.accepted_hop) == hop || self.configuration.has_parts)
    }

    pub(super) fn mark_invoices_unknown(&mut self) {
        for &index in self.endpoints() {
            if self.configuration.endpoints[index].is_invoice
                && self.state.endpoints[index].status == Status::Open
                && self.state.endpoints[index].is_stored
                && self.has_rule(Rule::RestoredInvoiceIsUnknown)
            {
                self.set_status(index, Status::OutcomeUnknown);
            }
        }
    }

    pub(super) fn mark_restored_hold_unknown(&mut self, hop: usize) {
        if self.is_hold(hop) && self.is_invoice_restored(hop) {
            self.set_status(self.get_invoice_index(hop), Status::OutcomeUnknown);
        }
    }

    pub(super) fn cancel_expired_hold(&mut self, hop: usize) {
        if self.is_hold(hop) && !self.is_invoice_restored(hop) {
            match self.state.payees[hop].htlc.registry {
                RegistryProgress::Expired => self.end_unpaid_hold(hop, false),
                RegistryProgress::Owed => {}
                RegistryProgress::Idle => self.state.payees[hop].htlc.is_query_due = true,
            }
        }
    }

    pub(super) fn reject_incoming(&mut self, hop: usize, may_be_claimed: bool) {
        self.state.payees[hop].htlc.state =
            if may_be_claimed { IncomingState::Rejected } else { IncomingState::Failed };
        if may_be_claimed && self.state.payees[hop].link.is_stale && !self.is_hold(hop) {
            self.delay_release_if_plain(hop);
        }
    }
}
