//! Acquires the node from the ledger, refuses the superseded processes of peers, and stops if it is one itself.

use sablewire_proto::{
    InstanceId, NodeId, Scid,
    ledger::{DiskClaim, DiskTokenPair, NodeGrant, Ownership},
    proof::Signed,
};

use crate::{Switch, channel::Link};

/// Why the driver must end the process. It first stores the record of the last commit, and writes no snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExitReason {
    /// A service manager must not restart the process, or it would take over at the other one's next restart.
    #[error(
        "another process is running this node, so this one can only be its standby: any other copy of the seed stops"
    )]
    Superseded,
    /// The driver starts a new process, which finds its disk stale.
    #[error("channel {0} has a signature of this node that its memory lacks, as after a return to a snapshot")]
    Rollback(Scid),
    /// The driver starts a new process, which the ledger refuses or finds stale.
    #[error("the ledger has seen a write that this process lacks, as after a return to a snapshot or beside a clone")]
    MissingDiskToken,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectError {
    #[error("the peer's grant is for another node, or lacks the ledger's signature")]
    InvalidGrant,
    /// The driver sends the newer grant as a `PeerMessage::Superseded`.
    #[error("incarnation {} has superseded the peer's process", .0.body.incarnation)]
    Superseded(Box<Signed<NodeGrant>>),
}

impl Switch {
    /// Returns what this process presents to its peers. Without a grant it must connect to none.
    pub fn get_grant(&self) -> Option<&Signed<NodeGrant>> {
        self.state.ownership.get_grant().filter(|_| self.exit_reason.is_none())
    }

    /// Returns the incarnation of the last grant to a process of this disk, or 0.
    pub fn get_disk_incarnation(&self) -> u64 {
        self.state.ownership.get_disk_incarnation()
    }

    pub fn get_instance_id(&self) -> InstanceId {
        self.state.ownership.instance_id()
    }

    pub fn get_disk_tokens(&self) -> DiskTokenPair {
        self.state.ownership.disk_tokens.get_pair()
    }

    /// Returns whether the ledger has just shown that the disk lacks a write. Its grant or refusal is the next event.
    pub fn is_disk_token_missing(&self) -> bool {
        self.state.ownership.disk_tokens.missing_token.is_some()
    }

    pub fn get_exit_reason(&self) -> Option<ExitReason> {
        self.exit_reason
    }

    /// Sets the claim of a standby that takes over, or of a forced start. Call it before the ledger is connected.
    pub fn set_disk_claim(&mut self, disk_claim: DiskClaim) {
        self.state.ownership.disk_claim = disk_claim;
    }

    /// Returns whether the disk is stale or empty, and no process of it has had a grant since.
    pub fn is_disk_unconfirmed(&self) -> bool {
        self.state.recovery.record().is_channel_list_stale
    }

    pub(super) fn handle_granted_instance(&mut self, instance_id: Option<InstanceId>) {
        if self.ledger.is_connected() && self.state.ownership.has_excess_instances() {
            self.state.ownership.prune_instances(instance_id);
            self.acquire_node();
        }
    }

    pub(super) fn acquire_node(&mut self) {
        if self.state.ownership.has_excess_instances() {
            return self.ledger.query_granted_instance(&mut self.context);
        }
        self.state.ownership.record_instance();
        let address = self.context.identity.address.clone();
        let acquisition = self.state.ownership.build_acquisition(address, self.is_disk_unconfirmed());
        self.ledger.acquire_node(&mut self.context, acquisition);
    }

    pub(super) fn handle_ownership(&mut self, ownership: Ownership) {
        match ownership {
            Ownership::Granted(grant) => {
                let is_takeover =
                    matches!(std::mem::take(&mut self.state.ownership.disk_claim), DiskClaim::Takeover(_));
                if is_takeover {
                    self.start_takeover_grace();
                }
                let has_all_writes =
                    !self.is_disk_unconfirmed() && (is_takeover || self.state.ownership.have_predecessors_ended());
                self.recovery_session.record_grant(self.context.now());
                // The first process after a known loss expects to lack the token of its lost period.
                let has_missed_write = self.state.ownership.disk_tokens.handle_grant(grant.body.incarnation)
                    && grant.body.incarnation > self.state.recovery.get_first_new_incarnation();
                let has_missed_grant = self.state.ownership.record_grant(grant);
                if has_missed_grant || has_missed_write {
                    // An unconfirmed disk has withdrawn them before, so its pending policies are newer than the loss.
                    if !self.is_disk_unconfirmed() {
                        self.withdraw_policies();
                    }
                    let evidence = if has_missed_grant {
                        "another process has run this node since"
                    } else {
                        "the ledger has seen a later write"
                    };
                    self.report_stale_disk(evidence.into());
                    self.withdraw_statements();
                    self.withdraw_keyed_payments();
                }
                if has_missed_grant {
                    self.state.recovery.record_missed_grant();
                    self.withdraw_acceptances();
                }
                let follows_loss =
                    has_missed_grant || has_missed_write || (self.is_disk_unconfirmed() && self.has_known_loss());
                self.open_feeds(has_all_writes, follows_loss);
                self.store_grant_time();
                self.state.recovery.take_last_results();
                self.ledger.subscribe(&mut self.context, self.state.received_settles.get_next_index());
                self.submissions.set_connected(&mut self.context, true);
            }
            Ownership::Contested => {}
            Ownership::StaleDisk(token) => self.state.ownership.disk_tokens.missing_token = Some(token),
            Ownership::StaleProcess => self.exit_reason = Some(ExitReason::MissingDiskToken),
            Ownership::Refused => self.exit_reason = Some(ExitReason::Superseded),
        }
    }

    pub(crate) fn admit_peer_process(&mut self, peer: NodeId, grant: &Signed<NodeGrant>) -> Result<(), ConnectError> {
        let (keyring, network_id) = (&*self.context.keyring, &self.context.identity.network_id);
        match self.state.ownership.find_peer_grant(&peer) {
            Some(known) if known == grant => {}
            Some(known) if known.body.incarnation > grant.body.incarnation => {
                return Err(ConnectError::Superseded(Box::new(known.clone())));
            }
            _ if grant.body.node_id != peer || !grant.is_signed_by(network_id, keyring, network_id) => {
                return Err(ConnectError::InvalidGrant);
            }
            _ => _ = self.record_peer_grant(grant),
        }
        Ok(())
    }

    /// Returns whether `grant` is the newest of its node.
    fn record_peer_grant(&mut self, grant: &Signed<NodeGrant>) -> bool {
        let is_newest = self.state.ownership.record_peer_grant(grant);
        // The new process has the disk of the old one, or its standby's.
        if is_newest && grant.body.base_incarnation < grant.body.incarnation {
            for scid in self.state.links.list_peer_scids(&grant.body.node_id).to_vec() {
                if self.state.recovery.is_verified(scid) {
                    self.state.links.get_mut(scid).expect_takeover(self.context.now());
                }
            }
        }
        is_newest
    }

    pub(super) fn handle_peer_grant(&mut self, grant: &Signed<NodeGrant>) {
        let peer = grant.body.node_id;
        if self.record_peer_grant(grant) && self.state.links.find_connection_mut(&peer).is_some() {
            self.close_connection(peer, format!("incarnation {} has superseded its process", grant.body.incarnation));
        }
    }

    /// Stops serving if `grant` is that of a later process, and lets the ledger confirm it.
    pub(crate) fn handle_superseded(&mut self, grant: Signed<NodeGrant>) {
        let reason = format!("incarnation {} has superseded this process", grant.body.incarnation);
        if grant.body.node_id == self.context.node_id && self.state.ownership.record_foreign_grant(grant) {
            self.ledger.age_heartbeat(&mut self.context, u64::MAX);
            for peer in self.state.links.iter().map(Link::peer).collect::<Vec<_>>() {
                self.close_connection(peer, reason.clone());
            }
            if self.ledger.is_connected() {
                self.handle_ledger_connected();
            }
        }
    }
}
