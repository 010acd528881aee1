//! Corrects a payout by a stale closer's evidence that has underpaid a peer which missed the dispute window.
//!
//! The peer can hold one proof in which an HTLC is pending, and a later one that settles it. The closer therefore stores the
//! first evidence that has HTLCs beyond the paid proof as its channel, and answers no request with another proof.

use std::collections::btree_map::Entry;

use sablewire_proto::{
    HtlcId, MAX_EXPIRY_TICKS, Msat, Scid,
    channel::Channel,
    ledger::{ChannelStatus, LateSettle, LedgerRequest, PayoutAnswer},
    proof::Htlc,
    wire::{PeerMessage, RefundRequest},
};

use crate::{
    Switch,
    channel::{Link, LinkPhase},
    recovery::{has_valid_evidence, plan_refund},
    runtime::{Output, Task},
};

impl Switch {
    /// Returns whether the stale closer of the channel `scid` can owe this node a refund or an HTLC.
    pub(crate) fn may_be_underpaid(&self, scid: Scid) -> bool {
        let has_detached_htlc = || self.state.circuits.get_counters(scid).detached_incoming_count > 0;
        self.state.recovery.get_overpayment(scid).is_some_and(|overpayment| overpayment < 0 || has_detached_htlc())
    }

    /// Sends this node's request for the paid-out channel `scid`, or asks the ledger about the peer's.
    pub(crate) fn advance_refund_request(&mut self, scid: Scid) {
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
    pub(crate) fn handle_refund_request(&mut self, request: Box<RefundRequest>) {
        if let Entry::Vacant(entry) = self.recovery_session.refund_requests.entry(request.scid)
            && has_valid_evidence(&self.context, self.state.links.get(request.scid), &request.evidence)
        {
            self.context.waits.wake(Task::Link(request.scid));
            entry.insert(request);
        }
    }

    /// Call it for a late settle of the channel `scid`, for which the peer's request may wait.
    pub(crate) fn review_refund_request(&mut self, scid: Scid) {
        if self.find_refund_request(scid).is_some() {
            self.context.waits.wake(Task::Link(scid));
        }
    }

    /// Pays the peer's request, if it has made one. The ledger ignores a late settle that it has applied before.
    pub(crate) fn pay_refund_request(&mut self, answer: &PayoutAnswer) {
        let scid = answer.scid;
        let Some(request) = self.find_refund_request(scid) else { return };
        let link = self.state.links.get(scid);
        let Some(plan) = plan_refund(link, request, answer) else { return };
        let (stored, side) = (link.channel(), link.info().side);
        let [outgoing, incoming] = [side, side.opposite()].map(|payer| &request.evidence[payer.index()]);
        if stored.outgoing.proof.header.body.next_htlc_id > plan.first_omitted_id {
            if outgoing.proof.header.body != stored.outgoing.proof.header.body {
                return;
            }
        } else if outgoing.proof.header.body.next_htlc_id > plan.first_omitted_id {
            let mut channel = Channel::new(scid, side, stored.deposits);
            (channel.outgoing, channel.incoming, channel.splices) =
                (outgoing.clone(), incoming.clone(), stored.splices);
            if !channel.is_funded(&outgoing.proof, &incoming.proof) {
                return;
            }
            self.state.links.get_mut(scid).replace_channel(channel);
        }
        self.state.recovery.set_first_omitted_id(scid, Some(plan.first_omitted_id));
        plan.omitted_outgoing.into_iter().for_each(|settle| self.add_late_settle(scid, settle));
        self.add_refund(scid, LateSettle::compute_refund_id(None), plan.amount);
        self.repeat_detachment_queries();
    }

    /// Returns whether neither the payout of the channel `scid` nor a refund can have paid the outgoing `htlc`.
    pub(super) fn is_omitted_from_payout(&self, scid: Scid, htlc: &Htlc) -> bool {
        self.state.recovery.get_first_omitted_id(scid).is_some_and(|id| htlc.id >= id)
            && self.state.links.get(scid).channel().outgoing.proof.find_htlc(htlc.id) == Some(htlc)
    }

    /// Returns whether a payout by this node's stale evidence alone can lack the successor of the orphan `incoming`. Its
    /// payee can still register that HTLC, and then request its payment.
    pub(super) fn may_payout_omit_successor(&self, incoming: &Htlc) -> bool {
        let first_new_ids = &self.state.recovery.record().first_new_htlc_ids;
        let unrebuilt = first_new_ids.iter().filter(|(_, id)| **id == HtlcId(u64::MAX));
        unrebuilt.filter_map(|(scid, _)| self.state.links.find(*scid)).any(|link| {
            is_only_submitter(link)
                && matches!(link.info().record.status, ChannelStatus::Closed { tick, .. }
                    if incoming.lock.expiry.ticks_since(tick) <= 2 * MAX_EXPIRY_TICKS)
        })
    }

    /// Drops the stored proofs of the closed channel `scid` if they are from another disk than the close, and have HTLCs
    /// from `next_paid_id` on. They would pass for the evidence of an answered request.
    pub(crate) fn discard_unsubmitted_proofs(&mut self, scid: Scid, next_paid_id: HtlcId) {
        // An undone payout can have set it.
        self.state.recovery.set_first_omitted_id(scid, None);
        let link = self.state.links.get_mut(scid);
        let stored = link.channel();
        if is_only_submitter(link) && stored.outgoing.proof.header.body.next_htlc_id > next_paid_id {
            link.replace_channel(Channel::new(scid, stored.side, stored.deposits));
        }
    }

    fn find_refund_request(&self, scid: Scid) -> Option<&RefundRequest> {
        let (request, link) = (self.recovery_session.refund_requests.get(&scid)?, self.state.links.get(scid));
        (link.info().phase == LinkPhase::PaidOut && is_only_submitter(link)).then_some(request)
    }
}

fn is_only_submitter(link: &Link) -> bool {
    link.has_submitted() && !link.has_peer_submitted()
}
