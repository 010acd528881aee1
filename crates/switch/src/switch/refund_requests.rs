//! Corrects a payout by a stale closer's evidence that has underpaid a peer which missed the dispute window.

use std::collections::btree_map::Entry;

use sablewire_proto::{
    Msat, Scid,
    ledger::{LateSettle, LedgerRequest, PayoutAnswer},
    wire::{PeerMessage, RefundRequest},
};

use super::Switch;
use crate::{
    link::LinkPhase,
    outbox::Output,
    recovery::{has_valid_evidence, plan_refund},
    waits::Task,
};

impl Switch {
    /// Returns whether the stale closer of the channel `scid` can owe this node a refund or an HTLC.
    pub(super) fn may_be_underpaid(&self, scid: Scid) -> bool {
        let has_detached_htlc = || self.state.circuits.get_counters(scid).detached_incoming_count > 0;
        self.state.recovery.get_overpayment(scid).is_some_and(|overpayment| overpayment < 0 || has_detached_htlc())
    }

    /// Sends this node's request for the paid-out channel `scid`, or asks the ledger about the peer's.
    pub(super) fn advance_refund_request(&mut self, scid: Scid) {
        let peer = self.state.links.get(scid).peer();
        if self.may_be_underpaid(scid) && self.state.links.find_connection_mut(&peer).is_some() {
            let Self { context, state, .. } = self;
            let underpayment = -state.recovery.get_overpayment(scid).unwrap_or_default();
            let channel = state.links.get(scid).channel();
            let message = PeerMessage::RefundRequest(Box::new(RefundRequest {
                scid,
                amount: Msat(underpayment.try_into().unwrap_or(0)),
                evidence: channel.sign_evidence(&*context.keyring, &context.identity.network_id),
            }));
            context.outbox.push_durable(Output::Message { peer, message });
        }
        if let Some(request) = self.find_refund_request(scid).filter(|_| self.ledger.is_ready()) {
            let proof = &request.evidence[self.state.links.get(scid).info().side.index()].proof;
            let lock_hashes = proof.htlcs.iter().map(|htlc| htlc.lock.hash).collect();
            self.context.outbox.push_immediate(Output::Ledger(LedgerRequest::QueryPayout { scid, lock_hashes }));
        }
    }

    /// Retains one `request` for each channel until its connection ends.
    pub(super) fn handle_refund_request(&mut self, request: Box<RefundRequest>) {
        if let Entry::Vacant(entry) = self.refund_requests.entry(request.scid)
            && has_valid_evidence(&self.context, self.state.links.get(request.scid), &request.evidence)
        {
            self.context.waits.wake(Task::Link(request.scid));
            entry.insert(request);
        }
    }

    /// Pays the peer's request, if it has made one. The ledger ignores a late settle that it has applied before.
    pub(super) fn pay_refund_request(&mut self, answer: &PayoutAnswer) {
        let scid = answer.scid;
        let Some(request) = self.find_refund_request(scid) else { return };
        let plan = plan_refund(self.state.links.get(scid), request, answer);
        plan.omitted_outgoing.into_iter().for_each(|settle| self.add_late_settle(scid, settle));
        self.add_refund(scid, LateSettle::compute_refund_id(None), plan.amount);
    }

    fn find_refund_request(&self, scid: Scid) -> Option<&RefundRequest> {
        let (request, link) = (self.refund_requests.get(&scid)?, self.state.links.get(scid));
        (link.info().phase == LinkPhase::PaidOut && link.has_submitted() && !link.has_peer_submitted())
            .then_some(request)
    }
}
