//! Restarts, stale disks and orphans.

use std::mem::take;

use sablewire_proto::{Tick, lock::LockKind};

use super::{Node, peer::Reestablish};
use crate::{
    configuration::Rollback,
    rules::Rule,
    state::{
        Backup, BackupPhase, IncomingState, Link, LinkPhase, OutgoingState, PAYEE, PAYER, PayeeEnd, Proof,
        RegistryProgress, Release, Source, Status, Successor,
    },
};

impl Node<'_> {
    pub fn take_backup(&mut self) {
        let (hops, state) = (&self.configuration.hops, &mut *self.state);
        (state.backup.phase, state.backup.node) = (BackupPhase::Taken, state.nodes[self.index]);
        let mut stored = *state;
        Node { state: &mut stored, ..*self }.discard_memory();
        for &hop in self.incoming_hops() {
            self.state.backup.payees[hops[hop].payment_index] = stored.payees[hop];
        }
        for &hop in self.outgoing_hops() {
            self.state.backup.payers[hops[hop].payment_index] = stored.payers[hop];
        }
    }

    pub fn restore_backup(&mut self, rollback: Rollback) {
        let (hops, backup) = (&self.configuration.hops, self.state.backup);
        self.state.backup = Backup { phase: BackupPhase::Restored, ..Backup::default() };
        self.state.nodes[self.index] = backup.node;
        self.state.nodes[self.index].has_unverified_channel = self.configuration.has_other_channel;
        // The ledger's channel list shows evidence that the lost period has submitted.
        let mut is_stale = rollback == Rollback::Known;
        for &hop in self.incoming_hops() {
            self.state.payees[hop] = backup.payees[hops[hop].payment_index];
            self.state.channels[hop].has_foreign_claim = take(&mut self.state.channels[hop].has_queued_claim[PAYEE]);
            is_stale |= self.state.channels[hop].has_submitted[PAYEE] && !self.state.payees[hop].link.is_frozen();
        }
        for &hop in self.outgoing_hops() {
            self.state.payers[hop] = backup.payers[hops[hop].payment_index];
            let surviving_proofs =
                [self.state.payees[hop].link.proof, self.state.channels[hop].submissions[PAYER].proof];
            self.state.channels[hop].is_detachment_lost =
                surviving_proofs.contains(&Proof::Detached) && self.state.payers[hop].link.proof != Proof::Detached;
            self.state.channels[hop].has_foreign_claim = take(&mut self.state.channels[hop].has_queued_claim[PAYER]);
            is_stale |= self.state.channels[hop].has_submitted[PAYER] && !self.state.payers[hop].link.is_frozen();
        }
        self.restart_process(is_stale);
    }

    /// Undoes the fulfill of the outgoing HTLC of `hop`, which the node has relayed without a write.
    pub fn forget_fulfill(&mut self, hop: usize) {
        let outgoing = &mut self.state.payers[hop].htlc;
        (outgoing.state, outgoing.is_fulfilled) = (OutgoingState::Offered, false);
        self.state.payees[hop - 1].htlc.state = IncomingState::Pending;
        // A claim leaves only after the write.
        self.state.channels[hop - 1].has_queued_claim[PAYEE] = false;
    }

    /// Starts the node from its disk, and gives it the ledger's channel list, before which it decides nothing.
    pub fn restart_process(&mut self, is_stale: bool) {
        self.discard_memory();
        // A forwarder has no payment or invoice, and only a sender that finds a loss reads the flag.
        self.state.nodes[self.index].is_stored =
            self.index == self.configuration.receiver || self.configuration.can_roll_back(self.index);
        if is_stale {
            self.mark_stale();
        }
        for &hop in self.incoming_hops() {
            self.state.channels[hop].is_connected = false;
            if self.state.channels[hop].is_disputed() {
                self.freeze_incoming(hop);
            }
        }
        for &hop in self.outgoing_hops() {
            let channel = &mut self.state.channels[hop];
            (channel.is_connected, channel.is_fulfill_in_flight) = (false, false);
            if channel.is_disputed() {
                self.freeze_outgoing(hop);
            }
        }
    }

    /// Verifies the channel that is on no route. If `is_loss_proven`, its peer shows a newer signature of this node.
    pub fn verify_other_channel(&mut self, is_loss_proven: bool) {
        if is_loss_proven {
            self.mark_stale();
        }
        self.state.nodes[self.index].has_unverified_channel = false;
    }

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
        }
        if link.release == Release::Named {
            self.expire_incoming(hop);
        }
        true
    }

    /// Handles this node's own signature on something that `link` lacks.
    pub(super) fn record_data_loss(&mut self, link: Link) {
        if !link.is_stale {
            self.mark_stale();
        }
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

    pub(super) fn credit_orphan(&mut self, hop: usize) {
        self.doubt_invoice();
        let end = &mut self.state.payees[hop];
        end.has_booked_surplus |= !self.state.nodes[self.index].has_lost_period;
        end.has_orphan_settle = true;
    }

    pub(super) fn pay_orphan(&mut self, hop: usize) {
        let outgoing = &self.state.payers[hop].htlc;
        if outgoing.source == Source::Unknown
            && (self.configuration.lock_kind == LockKind::Attempt || outgoing.is_fulfilled)
            && !self.state.payers[hop].link.is_unverified
            && self.has_rule(Rule::OrphanSettleIsPassedOn)
            && let Some(&paid_hop) = self.incoming_hops().iter().find(|&&other| {
                self.state.payees[other].has_orphan_settle
                    && self.has_same_lock(hop, other)
                    && self.get_expiry(other) > self.get_expiry(hop)
            })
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
        let latest_tick = Tick(self.get_expiry(hop).0 - 1);
        if !self.is_complete() {
            return latest_tick;
        }
        let is_claimable =
            |other: &&usize| self.is_outgoing_orphan(**other, hop) && self.state.payers[**other].htlc.is_undecided();
        let expiries = self.outgoing_hops().iter().filter(is_claimable).map(|&other| self.get_expiry(other));
        expiries.filter(|expiry| *expiry <= latest_tick).max().unwrap_or_default()
    }

    pub(super) fn may_have_orphan_source(&self, hop: usize) -> bool {
        let is_source =
            |&other: &usize| self.is_incoming_orphan(other, hop) && self.get_expiry(other) > self.get_expiry(hop);
        !self.is_complete() || self.incoming_hops().iter().any(is_source)
    }

    /// Returns whether the incoming HTLC of `hop` is an orphan with the lock of `lock_hop`.
    pub(super) fn is_incoming_orphan(&self, hop: usize, lock_hop: usize) -> bool {
        self.state.payees[hop].htlc.is_orphan() && self.has_same_lock(hop, lock_hop)
    }

    pub(super) fn is_outgoing_orphan(&self, hop: usize, lock_hop: usize) -> bool {
        self.state.payers[hop].htlc.source == Source::Unknown && self.has_same_lock(hop, lock_hop)
    }

    fn is_complete(&self) -> bool {
        !self.state.nodes[self.index].has_unverified_channel
            && self.incoming_hops().iter().all(|&hop| !self.state.payees[hop].link.is_unverified)
            && self.outgoing_hops().iter().all(|&hop| !self.state.payers[hop].link.is_unverified)
    }

    fn discard_memory(&mut self) {
        self.state.nodes[self.index].is_failure_presumed = false;
        let reset_link =
            |link: &mut Link| (link.is_active, link.is_unverified) = (false, link.phase != LinkPhase::PaidOut);
        for &hop in self.incoming_hops() {
            let end = &mut self.state.payees[hop];
            reset_link(&mut end.link);
            (end.retransmitted_sequence, end.htlc.registry, end.htlc.is_query_due) = (0, RegistryProgress::Idle, false);
        }
        for &hop in self.outgoing_hops() {
            let end = &mut self.state.payers[hop];
            reset_link(&mut end.link);
            (end.htlc.is_added_since_start, end.htlc.registry, end.htlc.task) = Default::default();
        }
    }

    fn mark_stale(&mut self) {
        let node = &mut self.state.nodes[self.index];
        (node.has_lost_period, node.is_restored) = (true, node.is_stored);
        if take(&mut node.is_failure_presumed) {
            node.status = Status::OutcomeUnknown;
        }
        self.doubt_invoice();
        for &hop in self.incoming_hops() {
            let PayeeEnd { link, htlc, .. } = &mut self.state.payees[hop];
            link.is_stale = link.is_unverified;
            if htlc.is_orphan() {
                htlc.successor = Successor::Unknown;
            }
        }
        for &hop in self.outgoing_hops() {
            let link = &mut self.state.payers[hop].link;
            link.is_stale = link.is_unverified;
        }
    }

    fn forget_outgoing(&mut self, hop: usize) {
        match self.state.payers[hop].htlc.source {
            Source::Forward => self.state.payees[hop - 1].htlc.successor = Successor::Unknown,
            Source::Payment => self.set_status(Status::OutcomeUnknown),
            Source::None | Source::Unknown => {}
        }
        self.delete_outgoing(hop);
    }
}
