//! Force-closes and payouts.

use super::Node;
use crate::{
    rules::Rule,
    state::{Channel, Evidence, Link, LinkPhase, OutgoingState, PAYEE, PAYER, PayerEnd, Proof, Release, Source, Task},
};

/// Ends the session and submits the evidence of `link`, unless the ledger has it already or has paid out without it.
fn freeze_link(link: &mut Link, channel: &mut Channel, side: usize) {
    if link.is_frozen() {
        return;
    }
    (link.phase, link.is_active) = (LinkPhase::Frozen, false);
    if !channel.is_closed && !channel.has_submitted[side] {
        (channel.has_submitted[side], channel.submissions[side]) = (true, link.to_evidence());
    }
}

fn finish_payout(link: &mut Link) {
    (link.phase, link.is_unverified, link.is_stale) = (LinkPhase::PaidOut, false, false);
}

impl Node<'_> {
    pub fn freeze_incoming(&mut self, hop: usize) {
        self.state.payees[hop].retransmitted_sequence = 0;
        freeze_link(&mut self.state.payees[hop].link, &mut self.state.channels[hop], PAYEE);
    }

    pub fn freeze_outgoing(&mut self, hop: usize) {
        let PayerEnd { link, htlc, .. } = &mut self.state.payers[hop];
        if !link.is_frozen() && !link.is_unverified && htlc.state == OutgoingState::Settling && !htlc.is_detached {
            htlc.task = Task::Settle;
            self.sign_updates(hop);
        }
        let (link, channel) = (&mut self.state.payers[hop].link, &mut self.state.channels[hop]);
        let had_submitted = channel.has_submitted[PAYER];
        freeze_link(link, channel, PAYER);
        channel.has_stale_proof |=
            !had_submitted && link.is_stale && channel.submissions[PAYER].proof != Proof::Initial;
    }

    /// Restates `plan_payout` and `book_payout` for the payer.
    pub fn book_outgoing_payout(&mut self, hop: usize) {
        let (proof, is_paid) = self.configuration.find_paid_proof(self.state, hop);
        let (link, payee_evidence) = (self.state.payers[hop].link, self.state.channels[hop].submissions[PAYEE]);
        if payee_evidence.proof.sequence() > link.proof.sequence() {
            self.record_data_loss(link);
        }
        if self.state.payers[hop].link.is_stale {
            if link.proof == Proof::Detached
                && !proof.has_same_header(link.proof)
                && self.has_rule(Rule::PayoutSupersedesDetachment)
            {
                self.state.payers[hop].htlc.is_detached = false;
            }
            self.adopt_outgoing_htlc(hop, proof);
            let has_tag = payee_evidence.proof == Proof::Added && self.has_rule(Rule::EvidenceListsTags);
            let outgoing = &mut self.state.payers[hop].htlc;
            outgoing.is_tag_missing = outgoing.source == Source::Unknown && link.proof == Proof::Initial && !has_tag;
        } else if proof == Proof::Initial {
            self.state.channels[hop].has_refund |=
                link.proof == Proof::Settled && self.has_rule(Rule::OverpaidNodeRefunds);
            if link.to_evidence() == (Evidence { proof: Proof::Added, release: Release::Empty })
                && self.is_owed(hop)
                && self.has_rule(Rule::MissedOwedHtlcIsPaid)
            {
                self.settle_outgoing(hop);
            }
        }
        if proof == Proof::Added && link.proof == Proof::Settled && self.has_rule(Rule::MissedSettleIsRepeated) {
            self.adopt_outgoing_htlc(hop, proof);
            self.settle_outgoing(hop);
        }
        if proof == Proof::Added && is_paid {
            self.settle_outgoing(hop);
            self.delete_outgoing(hop);
        }
        if !self.has_rule(Rule::PayoutDetaches) && !self.configuration.first_hops.contains(&hop) {
            self.delete_outgoing(hop);
        }
        let PayerEnd { link, htlc, .. } = &mut self.state.payers[hop];
        htlc.is_detached = htlc.exists();
        finish_payout(link);
    }

    /// Restates `plan_payout` and `book_payout` for the payee.
    pub fn book_incoming_payout(&mut self, hop: usize) {
        let (proof, is_paid) = self.configuration.find_paid_proof(self.state, hop);
        let (link, payer_evidence) = (self.state.payees[hop].link, self.state.channels[hop].submissions[PAYER]);
        if payer_evidence.release == Release::Named && link.release == Release::Empty {
            self.record_data_loss(link);
        }
        let is_owed = !self.state.payees[hop].link.is_stale
            && (link.proof, link.release) == (Proof::Added, Release::Empty)
            && self.is_owed(hop);
        let is_listed = payer_evidence.proof == Proof::Settled && self.has_rule(Rule::PayoutListsSettles);
        if is_paid && link.proof != Proof::Settled && (is_owed || is_listed || proof == Proof::Added) {
            self.apply_settle(hop);
        }
        self.detach_incoming(hop);
        finish_payout(&mut self.state.payees[hop].link);
    }
}
