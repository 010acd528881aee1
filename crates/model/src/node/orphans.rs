//! The HTLCs whose other half a stale disk has lost.

use sablewire_proto::{Tick, lock::LockKind};

use super::Node;
use crate::{
    rules::Rule,
    state::{PAYEE, ReleaseDelay, Source},
};

impl Node<'_> {
    pub(super) fn credit_orphan(&mut self, hop: usize) {
        self.mark_invoices_unknown();
        let has_lost_period = self.get_recovery().has_lost_period;
        let end = &mut self.state.payees[hop];
        end.has_booked_surplus |= !has_lost_period;
        end.has_orphan_settle = true;
    }

    pub(super) fn pay_orphan(&mut self, hop: usize) {
        let outgoing = &self.state.payers[hop].htlc;
        if outgoing.source == Source::Unknown
            && !self.state.payers[hop].link.is_unverified
            && self.has_rule(Rule::OrphanSettleIsPassedOn)
            && let Some(&paid_hop) = self
                .incoming_hops()
                .iter()
                .find(|&&other| self.state.payees[other].has_orphan_settle && self.is_paired(other, hop))
        {
            self.state.payees[paid_hop].has_orphan_settle = false;
            self.settle_outgoing(hop);
        }
    }

    pub(super) fn prune_orphan_settles(&mut self) {
        for &hop in self.incoming_hops() {
            if self.state.payees[hop].has_orphan_settle && self.is_complete() {
                self.state.payees[hop].has_orphan_settle =
                    self.incoming_hops().iter().any(|&other| self.is_incoming_orphan(other, hop))
                        || self.outgoing_hops().iter().any(|&other| self.is_outgoing_orphan(other, hop));
            }
        }
    }

    pub(super) fn find_last_claim_tick(&self, hop: usize) -> Tick {
        let latest_tick = Tick(self.get_orphan_order(hop).0 - 1);
        if !self.is_complete() {
            return latest_tick;
        }
        let is_claimable =
            |other: &&usize| self.is_outgoing_orphan(**other, hop) && self.state.payers[**other].htlc.is_undecided();
        let expiries = self.outgoing_hops().iter().filter(is_claimable).map(|&other| self.get_expiry(other));
        expiries.filter(|expiry| *expiry <= latest_tick).max().unwrap_or_default()
    }

    /// All hops of an attempt have one claim deadline, so only the expiries show which of two precedes the other.
    fn get_orphan_order(&self, hop: usize) -> Tick {
        if self.has_rule(Rule::OrphansAreOrderedByExpiry) { self.get_expiry(hop) } else { self.get_deadline(hop) }
    }

    pub(super) fn may_have_orphan_source(&self, hop: usize) -> bool {
        let is_source = |&other: &usize| {
            self.is_incoming_orphan(other, hop) && self.get_orphan_order(other) > self.get_orphan_order(hop)
        };
        !self.is_complete() || self.incoming_hops().iter().any(is_source)
    }

    /// Returns whether the incoming HTLC of `hop` is an orphan with the lock of `lock_hop`.
    pub(super) fn is_incoming_orphan(&self, hop: usize, lock_hop: usize) -> bool {
        self.state.payees[hop].htlc.is_orphan() && self.has_same_lock(hop, lock_hop)
    }

    pub(super) fn is_outgoing_orphan(&self, hop: usize, lock_hop: usize) -> bool {
        self.state.payers[hop].htlc.source == Source::Unknown && self.has_same_lock(hop, lock_hop)
    }

    pub(super) fn delay_release_if_plain(&mut self, hop: usize) {
        if self.configuration.lock_kind == LockKind::Plain && self.has_rule(Rule::PossibleSwapLegIsHeld) {
            self.state.payees[hop].htlc.release_delay = ReleaseDelay::SwapLeg;
        }
    }

    pub(super) fn find_release_tick(&self, hop: usize) -> Tick {
        let is_successor = |&other: &usize| self.is_outgoing_orphan(other, hop) && self.is_paired(hop, other);
        match self.state.payees[hop].htlc.release_delay {
            ReleaseDelay::None if self.configuration.has_parts && self.has_rule(Rule::DoubtfulPartAwaitsDeadline) => {
                self.get_deadline(hop)
            }
            ReleaseDelay::UntilSuccessorExpiry => self.get_expiry(hop + 1),
            // The switch waits for the last tick before the expiry, which is the end of the model's last interval.
            ReleaseDelay::SwapLeg if !self.outgoing_hops().iter().any(is_successor) => self.get_expiry(hop),
            ReleaseDelay::SwapLeg | ReleaseDelay::None => Tick(0),
        }
    }

    /// Registers the opening of an own payment on `hop`, which its payee lists among the settles that it has received.
    pub(super) fn register_lost_payments(&mut self, hop: usize) {
        if self.configuration.lock_kind == LockKind::Plain
            && self.get_recovery().has_lost_period
            && self.configuration.hops[hop].is_first
        {
            // The claim's deadline is after every incoming expiry.
            for &other in self.incoming_hops() {
                self.claim_htlc(other, PAYEE);
            }
        }
    }

    /// Returns whether the circuit tag of the outgoing orphan of `outgoing_hop` names the HTLC of `incoming_hop`.
    fn is_paired(&self, incoming_hop: usize, outgoing_hop: usize) -> bool {
        let outgoing = &self.state.payers[outgoing_hop].htlc;
        if self.has_rule(Rule::OrphanIsPairedByTag) {
            incoming_hop + 1 == outgoing_hop
                && !self.configuration.hops[outgoing_hop].is_first
                && !outgoing.is_tag_missing
        } else {
            self.has_same_lock(incoming_hop, outgoing_hop)
                && self.get_expiry(incoming_hop) > self.get_expiry(outgoing_hop)
        }
    }

    fn is_complete(&self) -> bool {
        !self.get_recovery().has_unverified_channel
            && self.incoming_hops().iter().all(|&hop| !self.state.payees[hop].link.is_unverified)
            && self.outgoing_hops().iter().all(|&hop| !self.state.payers[hop].link.is_unverified)
    }
}
