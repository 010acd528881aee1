//! Books the payout of a closed channel, and refunds what the stale evidence of its peer has overpaid.

use sablewire_proto::{
    HtlcId, Msat, Preimage, Scid, Tick,
    ledger::{LateSettle, PayoutAnswer},
    lock::{LockKind, Opening},
    proof::SettledHtlc,
};

use crate::{
    Switch,
    channel::LinkPhase,
    forwarding::{HtlcKey, OutgoingHtlc, Placement, Source, Successor},
    recovery::{has_missed_dispute, is_loss_claimed_by_payout, is_loss_proven_by_payout, plan_payout},
    runtime::{Deadline, Task},
    sending::PaymentState,
};

impl Switch {
    /// Books the payout of a closed channel. Every HTLC that it leaves unpaid is detached.
    pub(crate) fn book_payout(&mut self, answer: &PayoutAnswer) {
        let scid = answer.scid;
        let Some(link) =
            self.state.links.find(scid).filter(|link| link.is_closed() && link.info().phase != LinkPhase::PaidOut)
        else {
            return;
        };
        if is_loss_proven_by_payout(link, answer) {
            self.record_data_loss(scid);
        } else if is_loss_claimed_by_payout(link, answer) {
            self.record_unproven_loss(scid);
        }
        let (link, is_stale) = (self.state.links.get(scid), self.state.recovery.is_channel_stale(scid));
        let unmatched = self.state.recovery.get_overpayment(scid).unwrap_or_default();
        let mut plan = plan_payout(link, &self.state.circuits, is_stale, unmatched, answer);
        // A stale payee may still register an HTLC that the payout lacks or has voided.
        let unanswered = self.state.circuits.list_outgoing(scid).filter(|(key, outgoing)| {
            (key.id >= plan.next_outgoing_id || plan.voided_ids.binary_search(&key.id).is_ok())
                && outgoing.is_undecided()
                && outgoing.registry.to_answer().is_none()
        });
        if let Some(deadline) = unanswered.map(|(_, outgoing)| outgoing.htlc.lock.deadline()).max()
            && has_missed_dispute(link, is_stale)
        {
            let tick = deadline.max(self.context.tick()).saturating_add(1);
            return self.context.waits.schedule(Task::Link(scid), Deadline::Tick(tick));
        }
        if is_stale {
            // Another disk may have forwarded the source of an undelivered add on a parallel channel, which the settle is for.
            let may_be_replaced = link.has_peer_submitted() && self.has_parallel_channel(scid);
            let is_outcome_unknown = |key: HtlcKey, outgoing: &OutgoingHtlc| {
                // The paid proof may supersede the update that detached an HTLC.
                let may_be_pending = !plan.is_own_proof_paid && link.has_unacknowledged_removal(key.id);
                (outgoing.placement == Placement::InChannel || may_be_pending)
                    && (key.id < plan.next_outgoing_id || may_be_replaced)
            };
            let tags = &answer.outgoing_tags;
            let find_tag = |id| Some(tags[tags.binary_search_by_key(&id, |(id, _)| *id).ok()?].1);
            self.adopt_outgoing_htlcs(
                scid,
                self.collect_outgoing(scid, is_outcome_unknown),
                &plan.outgoing_htlcs,
                find_tag,
            );
        }
        // The ledger lacks this node's last proofs if the node missed the dispute window.
        self.repeat_signed_settles(scid, &plan.outgoing_htlcs);
        self.finish_removed_settles(scid, !is_stale || plan.is_own_proof_paid);
        let may_lack_release = is_stale && !self.state.links.get(scid).has_peer_submitted();
        for (id, opening) in plan.paid_outgoing {
            if may_lack_release {
                self.withdraw_unfulfilled_payment(HtlcKey { scid, id });
            }
            self.settle_outgoing(HtlcKey { scid, id }, opening);
            self.delete_outgoing(HtlcKey { scid, id });
            self.confirm_own_settle(HtlcKey { scid, id });
        }
        plan.omitted_outgoing
            .iter()
            .for_each(|settle| self.settle_outgoing(HtlcKey { scid, id: settle.id }, settle.opening));
        plan.undelivered_settles.into_iter().for_each(|settle| self.add_late_settle(scid, settle));
        self.collect_outgoing(scid, |_, _| true)
            .into_iter()
            .for_each(|htlc| self.detach_outgoing(HtlcKey { scid, id: htlc.id }));
        // An undone payout has booked the updates that never arrived.
        let is_repeated = self.state.links.get(scid).was_payout_undone();
        // Storage format 1 dropped the record of an owed HTLC when it booked it.
        let (proof, circuits) = (&self.state.links.get(scid).channel().incoming.proof, &self.state.circuits);
        plan.settles.retain(|&SettledHtlc { id, .. }| {
            (!is_repeated && proof.find_htlc(id).is_none()) || circuits.get_incoming(HtlcKey { scid, id }).is_some()
        });
        if may_lack_release {
            plan.settles.iter().for_each(|settle| self.withdraw_plain_receipt(HtlcKey { scid, id: settle.id }));
        }
        self.remove_incoming_htlcs(scid, plan.settles, |_| true);
        if !is_stale && !is_repeated {
            plan.upfront_fees.into_iter().for_each(|fee| self.book_undelivered_add(scid, fee));
            self.state.accounting.book_surplus(plan.surplus);
        }
        self.discard_unsubmitted_proofs(scid, plan.next_outgoing_id);
        self.state.links.get_mut(scid).set_phase(LinkPhase::PaidOut);
        self.book_channel_close(scid);
        self.state.recovery.set_overpayment(scid, plan.overpayment);
        self.refund_overpayment(scid, None);
        self.add_refund(scid, LateSettle::FEE_REFUND_ID, plan.unpaid_fee);
        self.verify_if_caught_up(scid);
        self.context.waits.wake(Task::Link(scid));
    }

    /// Takes a stale peer's refund, or its late settle that it may have paid in the channel already. Returns false for any other.
    pub(crate) fn count_overpayment(&mut self, settle @ LateSettle { scid, htlc }: LateSettle) -> bool {
        let (link, recovery) = (self.state.links.get(scid), &mut self.state.recovery);
        let (is_paid_out, previous) = (link.info().phase == LinkPhase::PaidOut, recovery.get_overpayment(scid));
        let is_counted = has_missed_dispute(link, recovery.is_channel_stale(scid))
            && (settle.is_refund() || htlc.id < link.channel().incoming.proof.header.body.next_htlc_id)
            && self.state.circuits.get_incoming(HtlcKey { scid, id: htlc.id }).is_none()
            && (previous.is_some() || !is_paid_out);
        if is_counted {
            recovery.set_overpayment(scid, Some(previous.unwrap_or_default() + i128::from(htlc.amount.0)));
            if is_paid_out {
                self.refund_overpayment(scid, Some(htlc.id));
            }
        }
        is_counted
    }

    /// Marks the payment of the paid HTLC `key` as unknown if another payment can have registered its lock. The lost period
    /// may then have reported its failure, and the peer refunds it.
    fn withdraw_unfulfilled_payment(&mut self, key: HtlcKey) {
        if let Some(&OutgoingHtlc { source: Source::Payment { index }, fulfilled_at: None, htlc, .. }) =
            self.state.circuits.get_outgoing(key)
            && htlc.lock.hash.kind() == LockKind::Plain
        {
            self.state.payments.resolve_payment(&mut self.context, index, PaymentState::OutcomeUnknown);
        }
    }

    /// Marks the invoice of the paid HTLC `key` as unknown if another payment can have registered its lock. The lost period
    /// may then have released it, and the peer requests a refund.
    fn withdraw_plain_receipt(&mut self, key: HtlcKey) {
        if let Some(incoming) = self.state.circuits.get_incoming(key)
            && matches!(incoming.successor, Successor::Invoice { attempt_secret: None, .. })
            && !incoming.is_paid()
        {
            self.mark_restored_hold_unknown(key);
            self.orphan_incoming(key, None);
        }
    }

    fn refund_overpayment(&mut self, scid: Scid, cause: Option<HtlcId>) {
        if let Some(Ok(amount_msat @ 1..)) = self.state.recovery.get_overpayment(scid).map(u64::try_from) {
            self.state.recovery.set_overpayment(scid, Some(0));
            self.add_refund(scid, LateSettle::compute_refund_id(cause), Msat(amount_msat));
        }
    }

    /// Stores the refund as a detached HTLC, so that it is retried and reported like any late settle.
    pub(crate) fn add_refund(&mut self, scid: Scid, id: HtlcId, amount: Msat) {
        if amount > Msat::ZERO {
            let opening = Opening::plain(Preimage([0; 32]));
            self.add_late_settle(scid, SettledHtlc { id, amount, expiry: Tick(0), opening });
        }
    }
}
