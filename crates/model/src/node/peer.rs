//! The messages of a peer.

use super::Node;
use crate::{
    rules::Rule,
    state::{Evidence, IncomingHtlc, IncomingState, Link, PayeeEnd, PayerEnd, Proof, Release, Source, Successor},
};

/// What a payer's `Reestablish` shows to the payee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reestablish {
    pub evidence: Evidence,
    pub acknowledged_sequence: u8,
    pub has_recent_settles: bool,
}

impl Node<'_> {
    /// Handles the `Reestablish` of the payee of `hop`, which shows `evidence`.
    pub fn reestablish_outgoing(&mut self, hop: usize, evidence: Evidence) {
        let link = self.state.payers[hop].link;
        let is_forked =
            evidence.proof.sequence() == link.proof.sequence() && !evidence.proof.has_same_header(link.proof);
        if evidence.proof.sequence() > link.proof.sequence() || is_forked {
            self.record_data_loss(link);
            // The adopted proof supersedes the update that detached the HTLC.
            self.state.payers[hop].htlc.is_detached = false;
            self.adopt_outgoing_htlc(hop, evidence.proof);
            self.state.payers[hop].link.proof = evidence.proof;
        }
        self.acknowledge_sequence(hop, evidence.proof.sequence());
        let PayerEnd { link, acknowledged_sequence, is_onion_erased, .. } = &mut self.state.payers[hop];
        *is_onion_erased |= link.is_stale && link.proof != Proof::Initial && *acknowledged_sequence == 0;
        (link.is_active, link.is_unverified, link.is_stale) = (true, false, false);
        self.handle_release(hop, evidence.release);
        if evidence.proof == Proof::Settled && self.has_rule(Rule::ReestablishListsReceivedSettles) {
            self.register_lost_payments(hop);
        }
    }

    /// Handles the `Reestablish` of the payer of `hop`. Refusing it ends the connection.
    pub fn reestablish_incoming(&mut self, hop: usize, message: Reestablish) {
        if !self.rebuild_incoming(hop, message) {
            self.state.channels[hop].is_connected = false;
            return;
        }
        let end = &mut self.state.payees[hop];
        (end.link.is_active, end.retransmitted_sequence) = (true, message.evidence.proof.sequence());
        self.state.channels[hop].is_fulfill_in_flight = end.htlc.has_opening();
        self.verify_if_caught_up(hop);
    }

    pub fn accept_add(&mut self, hop: usize, is_admitted: bool) {
        let end = &mut self.state.payees[hop];
        end.link.proof = Proof::Added;
        end.htlc = IncomingHtlc { state: IncomingState::Pending, ..IncomingHtlc::default() };
        let link = end.link;
        let (is_new, can_wait) = (!link.is_unverified, self.has_rule(Rule::RetransmittedAddWaits));
        let incoming = &mut self.state.payees[hop].htlc;
        match (self.state.payers[hop].is_onion_erased, is_new) {
            (_, false) if !can_wait => incoming.state = IncomingState::Failed,
            (true, true) => incoming.state = IncomingState::Failed,
            (false, _) if self.configuration.hops[hop].is_last => self.receive_htlc(hop, is_admitted),
            (false, true) => self.forward_htlc(hop, is_admitted),
            (false, false) if !link.is_stale => incoming.successor = Successor::Deferred,
            (_, false) => incoming.successor = Successor::Unknown,
        }
        self.verify_if_caught_up(hop);
    }

    pub fn forward_htlc(&mut self, hop: usize, is_admitted: bool) {
        let is_offered = is_admitted && self.offer_htlc(hop + 1, Source::Forward);
        let incoming = &mut self.state.payees[hop].htlc;
        if is_offered {
            incoming.successor = Successor::Forward;
        } else {
            (incoming.state, incoming.successor) = (IncomingState::Failed, Successor::None);
        }
    }

    /// Handles the update that leads to `proof`. A violation is ignored, because the force-close that it causes is a
    /// separate action.
    pub fn handle_removal(&mut self, hop: usize, proof: Proof) {
        let is_justified = proof == Proof::Settled
            || self.state.payees[hop].link.release == Release::Named
            || self.state.is_expired(&self.configuration.hops[hop])
            || !self.has_rule(Rule::RemovalNeedsJustification);
        if !is_justified {
            return;
        }
        self.state.payees[hop].link.proof = proof;
        if proof == Proof::Settled {
            self.credit_incoming(hop);
        }
        if proof == Proof::Detached {
            self.detach_incoming(hop)
        } else {
            self.delete_incoming(hop)
        }
        self.verify_if_caught_up(hop);
    }

    pub fn handle_fulfill(&mut self, hop: usize) {
        self.state.channels[hop].is_fulfill_in_flight = false;
        if let Link { proof: Proof::Added, is_active, .. } = self.state.payers[hop].link {
            self.acknowledge_sequence(hop, is_active.into());
            self.fulfill_outgoing(hop);
        }
    }

    pub fn handle_release(&mut self, hop: usize, release: Release) {
        let link = self.state.payers[hop].link;
        let is_next = match release {
            Release::Empty => link.release == Release::Named && !self.has_rule(Rule::ReleaseIsIrrevocable),
            Release::Named => link.release == Release::Empty && link.proof != Proof::Initial,
            Release::Later => link.proof.sequence() == 2,
        };
        if is_next {
            self.state.payers[hop].link.release = release;
            self.acknowledge_sequence(hop, 1);
        }
    }

    pub fn acknowledge_sequence(&mut self, hop: usize, sequence: u8) {
        let end = &mut self.state.payers[hop];
        end.acknowledged_sequence = end.acknowledged_sequence.max(sequence);
    }

    fn verify_if_caught_up(&mut self, hop: usize) {
        let PayeeEnd { link, retransmitted_sequence, .. } = &mut self.state.payees[hop];
        if !link.is_unverified || link.proof.sequence() >= *retransmitted_sequence {
            (link.is_unverified, link.is_stale, *retransmitted_sequence) = (false, false, 0);
        }
    }
}
