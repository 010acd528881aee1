//! Crashes, backups and restores.

use std::mem::take;

use sablewire_proto::lock::LockKind;

use super::Node;
use crate::{
    actions::NextBackup,
    configuration::Rollback,
    rules::Rule,
    state::{
        Backup, IncomingState, Link, LinkPhase, NodeImage, OutgoingState, PAYEE, PAYER, PayeeEnd, Proof,
        RegistryProgress, Release, Status, Successor,
    },
};

impl Node<'_> {
    pub fn take_backup(&mut self) {
        self.state.backup = Backup { is_taken: true, has_missed_grant: false, image: self.read_disk() };
    }

    pub fn restore_backup(&mut self, rollback: Rollback, next_backup: NextBackup) {
        let (configuration, backup) = (self.configuration, self.state.backup);
        let keep_image = |image| Backup { is_taken: true, has_missed_grant: rollback == Rollback::Hidden, image };
        self.state.backup = match next_backup {
            NextBackup::None => Backup::default(),
            NextBackup::Same => keep_image(backup.image),
            NextBackup::AbandonedFork => keep_image(self.read_disk()),
        };
        self.state.restore_count += 1;
        let connections = self.state.channels;
        let mut predecessor = configuration.replace_image(self.state, backup.image);
        self.state.recovery.has_unverified_channel = configuration.has_other_channel;
        self.state.recovery.is_rollback_hidden = true;
        let mut is_stale =
            rollback == Rollback::Known || (backup.has_missed_grant && self.has_rule(Rule::MissedGrantIsStale));
        for hop in configuration.list_adjacent_hops(self.index) {
            let (side, link) = match configuration.hops[hop].payer == self.index {
                true => (PAYER, self.state.payers[hop].link),
                false => (PAYEE, self.state.payees[hop].link),
            };
            let channel = &mut self.state.channels[hop];
            channel.has_foreign_claim |= take(&mut channel.has_queued_claim[side]) && !configuration.has_unsent_claims;
            // The ledger's channel list shows evidence that the lost period has submitted.
            is_stale |= channel.has_submitted[side] && !link.is_frozen();
        }
        configuration.record_lost_detachments(self.state);
        self.restart_process(is_stale);
        for &index in self.endpoints() {
            self.report_status(index);
        }
        if configuration.has_two_processes {
            predecessor.recovery.is_superseded = true;
            (self.state.has_superseded_process, self.state.other_process) = (true, predecessor);
            for hop in configuration.list_adjacent_hops(self.index) {
                let channel = &mut self.state.channels[hop];
                channel.is_connected = connections[hop].is_connected;
                channel.is_fulfill_in_flight = connections[hop].is_fulfill_in_flight;
                (channel.is_with_other_process, channel.is_fenced) = (true, false);
            }
        }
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
        for &index in self.endpoints() {
            // A payment's flag is read only after a loss.
            self.state.endpoints[index].is_stored =
                self.configuration.endpoints[index].is_invoice || self.can_roll_back();
        }
        if is_stale {
            self.mark_stale();
            self.withdraw_statements();
        }
        for &hop in self.incoming_hops() {
            self.end_connection(hop, PAYEE);
            if self.state.channels[hop].is_disputed() {
                self.freeze_incoming(hop);
            }
        }
        for &hop in self.outgoing_hops() {
            self.end_connection(hop, PAYER);
            if self.state.channels[hop].is_disputed() {
                self.freeze_outgoing(hop);
            }
        }
    }

    /// Verifies the channel that is on no route. If `is_loss_proven`, its peer shows a newer signature of this node.
    pub fn verify_other_channel(&mut self, is_loss_proven: bool) {
        if is_loss_proven {
            self.mark_stale();
        }
        self.state.recovery.has_unverified_channel = false;
    }

    /// Handles this node's own signature on something that `link` lacks.
    pub(super) fn record_data_loss(&mut self, link: Link) {
        if !link.is_stale || self.get_recovery().is_rollback_hidden {
            self.mark_stale();
        }
    }

    /// Ends the connection of `hop`, of which this restarting process is the end `side`.
    fn end_connection(&mut self, hop: usize, side: usize) {
        let (ends, can_roll_back) = (&self.configuration.hops[hop], self.can_roll_back());
        let channel = &mut self.state.channels[hop];
        if can_roll_back && channel.is_with_other_process {
            return;
        }
        channel.is_connected = false;
        channel.is_fulfill_in_flight &= side == PAYEE;
        let peer = if side == PAYER { ends.payee } else { ends.payer };
        if self.state.has_superseded_process && self.configuration.can_roll_back(peer) {
            channel.is_fenced = self.configuration.has_rule(Rule::RestartedPeerReadsGrants);
        }
    }

    fn read_disk(&self) -> NodeImage {
        let mut stored = *self.state;
        Node { state: &mut stored, ..*self }.discard_memory();
        (stored.recovery.has_unverified_channel, stored.recovery.is_rollback_hidden) = (false, false);
        self.configuration.replace_image(&mut stored, NodeImage::default())
    }

    fn discard_memory(&mut self) {
        for &index in self.endpoints() {
            self.state.endpoints[index].is_failure_provisional = false;
            self.state.endpoints[index].waiting_part = Default::default();
        }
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
        assert!(self.can_roll_back(), "node {} has an intact disk and finds it stale", self.index);
        (self.state.recovery.has_lost_period, self.state.recovery.is_rollback_hidden) = (true, false);
        for &index in self.endpoints() {
            let endpoint = &mut self.state.endpoints[index];
            endpoint.is_restored = endpoint.is_stored;
            if take(&mut endpoint.is_failure_provisional) {
                endpoint.status = Status::OutcomeUnknown;
            }
        }
        self.mark_invoices_unknown();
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

    fn withdraw_statements(&mut self) {
        for &hop in self.incoming_hops() {
            let PayeeEnd { link, htlc, .. } = self.state.payees[hop];
            if link.is_stale && link.proof == Proof::Added && self.has_rule(Rule::StaleDiskWithdrawsReleases) {
                self.state.payees[hop].link.release = Release::Empty;
                if htlc.state == IncomingState::Failed {
                    self.withdraw_failure(hop);
                }
            }
        }
    }

    fn withdraw_failure(&mut self, hop: usize) {
        self.state.payees[hop].htlc.state = match self.state.payees[hop].htlc.successor {
            Successor::Forward | Successor::Prepaid if !self.has_rule(Rule::FailedForwardIsDecidedAgain) => return,
            Successor::Invoice if self.configuration.lock_kind == LockKind::Plain && self.is_hold(hop) => {
                IncomingState::Pending
            }
            Successor::Forward | Successor::Prepaid | Successor::Invoice => IncomingState::Rejected,
            Successor::None | Successor::Unknown | Successor::Deferred => {
                self.state.payees[hop].htlc.successor = Successor::Unknown;
                self.delay_release_if_plain(hop);
                IncomingState::Pending
            }
        };
    }
}
