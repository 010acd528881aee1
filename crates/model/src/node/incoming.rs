//! The transitions of an incoming HTLC.

use std::mem::take;

use sablewire_proto::{Tick, lock::LockKind};
use sablewire_switch::resolution::{Answer, Circuit, Decision, Downstream, View};

use super::{Node, get_answer, get_sync_state};
use crate::{
    rules::Rule,
    state::{IncomingState, PAYEE, RegistryProgress, Source, Status, Successor},
};

impl Node<'_> {
    pub(super) fn advance_incoming(&mut self, hop: usize, open_answer: Option<Answer>) {
        self.state.payees[hop].htlc.is_query_due = false;
        let (incoming, link) = (self.state.payees[hop].htlc, self.state.payees[hop].link);
        let downstream = match incoming.state {
            _ if incoming.is_detached && self.may_be_paid_late(hop) => return,
            _ if incoming.is_detached => return self.delete_incoming(hop),
            IncomingState::None | IncomingState::Paid | IncomingState::Lapsed => return,
            IncomingState::Failed => return self.cancel_expired_hold(hop),
            IncomingState::Fulfilled => Downstream::Fulfilled,
            IncomingState::Rejected => Downstream::HiddenUntil(
                self.find_release_tick(hop).max(self.find_outgoing_leg_expiry(hop).unwrap_or_default()),
            ),
            IncomingState::Pending => self.describe_downstream(hop),
        };
        let circuit = Circuit {
            view: View::Incoming(downstream),
            deadline: self.get_deadline(hop),
            sync_state: get_sync_state(&link),
            is_endpoint: incoming.successor == Successor::Invoice,
        };
        match (self.resolve_circuit(circuit, get_answer(incoming.registry).or(open_answer)), incoming.registry) {
            (decision @ (Decision::Settle | Decision::Wait), RegistryProgress::Owed) => {
                self.fulfill_incoming(hop);
                if decision == Decision::Settle {
                    self.credit_incoming(hop);
                }
            }
            (Decision::Fail, _) => self.expire_incoming(hop),
            (Decision::Ask(_), _) => {
                let may_be_swap_leg = circuit.is_endpoint && self.configuration.lock_kind == LockKind::Plain;
                if incoming.state == IncomingState::Fulfilled && (!link.is_stale || may_be_swap_leg) {
                    self.claim_htlc(hop, PAYEE);
                }
                self.state.payees[hop].htlc.is_query_due = true;
            }
            _ => {}
        }
    }

    pub(super) fn fulfill_incoming(&mut self, hop: usize) {
        if matches!(self.state.payees[hop].htlc.state, IncomingState::Pending | IncomingState::Rejected) {
            self.state.payees[hop].htlc.state = IncomingState::Fulfilled;
            self.state.channels[hop].is_fulfill_in_flight |= self.is_payer_connected(hop);
        }
    }

    pub(super) fn credit_incoming(&mut self, hop: usize) {
        let incoming = self.state.payees[hop].htlc;
        if matches!(incoming.state, IncomingState::None | IncomingState::Paid) {
            return;
        }
        self.state.payees[hop].htlc.state = IncomingState::Paid;
        let invoice_index = self.get_invoice_index(hop);
        match incoming.successor {
            _ if self.has_successor(hop) => self.settle_outgoing(hop + 1),
            Successor::Prepaid => {}
            Successor::Invoice if self.configuration.has_parts => self.credit_part(invoice_index),
            Successor::Invoice
                if !matches!(self.state.endpoints[invoice_index].status, Status::Settled | Status::Failed) =>
            {
                self.set_status(invoice_index, Status::Settled)
            }
            Successor::Unknown | Successor::Deferred => self.credit_orphan(hop),
            _ => self.state.payees[hop].has_booked_surplus = true,
        }
    }

    pub(super) fn detach_incoming(&mut self, hop: usize) {
        if self.state.payees[hop].htlc.is_in_channel() {
            self.state.payees[hop].htlc.is_detached = true;
            self.mark_restored_hold_unknown(hop);
            self.advance_incoming(hop, None);
        }
    }

    pub fn delete_incoming(&mut self, hop: usize) {
        if self.state.payees[hop].link.is_stale {
            self.mark_restored_hold_unknown(hop);
        }
        let (has_successor, is_hold) = (self.has_successor(hop), self.is_hold(hop));
        let incoming = take(&mut self.state.payees[hop].htlc);
        if has_successor {
            self.state.payers[hop + 1].htlc.source = Source::None;
        } else if is_hold && !self.has_other_part(hop) {
            self.end_unpaid_hold(hop, incoming.has_opening());
        }
    }

    pub(super) fn expire_incoming(&mut self, hop: usize) {
        let incoming = &mut self.state.payees[hop].htlc;
        match incoming.state {
            IncomingState::Fulfilled => incoming.state = IncomingState::Lapsed,
            IncomingState::Pending | IncomingState::Rejected => incoming.state = IncomingState::Failed,
            _ => {}
        }
    }

    fn is_payer_connected(&self, hop: usize) -> bool {
        self.state.payees[hop].link.is_active && self.state.channels[hop].has_connection()
    }

    pub(super) fn has_successor(&self, hop: usize) -> bool {
        self.state.payees[hop].htlc.successor == Successor::Forward
            && self.state.payers[hop + 1].htlc.source == Source::Forward
    }

    fn describe_downstream(&self, hop: usize) -> Downstream {
        match self.state.payees[hop].htlc.successor {
            _ if self.has_successor(hop) && self.state.payers[hop + 1].htlc.is_undecided() => Downstream::Pending,
            Successor::Forward
                if self.state.payers[hop + 1].htlc.is_detached
                    && self.has_rule(Rule::DetachedSuccessorAsksRegistry) =>
            {
                Downstream::HiddenUntil(Tick(0))
            }
            Successor::Forward | Successor::None => Downstream::Failed,
            Successor::Prepaid => Downstream::HiddenUntil(Tick(0)),
            Successor::Invoice => Downstream::HiddenUntil(self.get_deadline(hop)),
            Successor::Unknown | Successor::Deferred => {
                Downstream::HiddenUntil(self.find_last_claim_tick(hop).max(self.find_release_tick(hop)))
            }
        }
    }

    fn may_be_paid_late(&self, hop: usize) -> bool {
        let incoming = &self.state.payees[hop].htlc;
        match incoming.successor {
            _ if incoming.state == IncomingState::Paid => false,
            Successor::Forward => self.has_successor(hop) && self.may_be_relayed(hop + 1),
            Successor::Invoice => incoming.has_opening() || self.is_invoice_restored(hop),
            Successor::Prepaid => true,
            Successor::None | Successor::Unknown | Successor::Deferred => false,
        }
    }
}
