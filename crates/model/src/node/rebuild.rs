//! The rebuild of a channel.

use super::{Node, peer::Reestablish};
use crate::{
    rules::Rule,
    state::{IncomingState, OutgoingState, PayeeEnd, Proof, Release, ReleaseDelay, Source, Status, Successor},
};

impl Node<'_> {
    pub fn receive_late_settle(&mut self, hop: usize) {
        self.state.payees[hop].has_received_late_settle = true;
        self.apply_settle(hop);
    }

    /// Restates `plan_rebuild` and `rebuild_channel` for the payee. Returns false if it refuses `message`.
    pub(super) fn rebuild_incoming(&mut self, hop: usize, message: Reestablish) -> bool {
        let (PayeeEnd { link, htlc, .. }, proof) = (self.state.payees[hop], message.evidence.proof);
        let is_loss_proven = message.evidence.release == Release::Named && link.release == Release::Empty;
        let has_gap = link.proof.sequence() < message.acknowledged_sequence;
        if !is_loss_proven && !has_gap {
            return true;
        }
        let is_unpaid = has_gap && htlc.is_in_channel() && htlc.is_exposed() && proof != Proof::Settled;
        if is_unpaid && !(is_loss_proven && link.is_unverified) && self.has_rule(Rule::GapMustPayExposedHtlcs) {
            return false;
        }
        if is_loss_proven {
            self.record_data_loss(link);
            self.state.payees[hop].link.release = Release::Named;
        }
        if has_gap {
            self.state.payees[hop].link.proof = proof;
            if proof == Proof::Settled && message.has_recent_settles {
                self.apply_settle(hop);
            }
        }
        let PayeeEnd { link, htlc, .. } = &mut self.state.payees[hop];
        if link.proof != Proof::Added {
            self.detach_incoming(hop);
            return true;
        }
        if !htlc.exists() {
            (htlc.state, htlc.successor) = (IncomingState::Pending, Successor::Unknown);
            self.delay_release_if_plain(hop);
        }
        if self.state.payees[hop].link.release == Release::Named {
            self.expire_incoming(hop);
        }
        true
    }

    /// Adds an orphan if `proof` has the HTLC, and forgets the stored HTLC if `proof` has removed it.
    pub(super) fn adopt_outgoing_htlc(&mut self, hop: usize, proof: Proof) {
        let outgoing = &mut self.state.payers[hop].htlc;
        if proof == Proof::Added {
            if !outgoing.exists() {
                (outgoing.state, outgoing.source) = (OutgoingState::Offered, Source::Unknown);
            }
            outgoing.is_detached = false;
        } else if proof != Proof::Initial && outgoing.is_in_channel() {
            self.forget_outgoing(hop);
        }
    }

    pub(super) fn apply_settle(&mut self, hop: usize) {
        if self.state.payees[hop].htlc.exists() {
            self.credit_incoming(hop);
            self.delete_incoming(hop);
        } else {
            self.credit_orphan(hop);
        }
    }

    fn forget_outgoing(&mut self, hop: usize) {
        match self.state.payers[hop].htlc.source {
            Source::Forward => {
                let incoming = &mut self.state.payees[hop - 1].htlc;
                incoming.successor = Successor::Unknown;
                if self.state.payers[hop].htlc.is_undecided() {
                    incoming.release_delay = ReleaseDelay::UntilSuccessorExpiry;
                }
            }
            Source::Payment => self.set_status(self.get_payment_index(hop), Status::OutcomeUnknown),
            Source::None | Source::Unknown => {}
        }
        self.delete_outgoing(hop);
    }
}
