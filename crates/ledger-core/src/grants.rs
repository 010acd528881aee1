//! The durable record of which process runs each node.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    NodeId,
    graph::GraphUpdate,
    ledger::{Acquisition, DiskClaim, NodeGrant, StandbyRecord, Succession},
    proof::Signed,
};

use crate::LedgerState;

/// The grant is kept for this many of the newest identities, and for every funded one.
pub(crate) const MAX_RECENT_IDENTITY_COUNT: usize = 16_384;

pub(crate) enum Verdict {
    /// The stored grant is the process's own.
    Resume,
    /// As `Resume`, but another process with the same instance id has replaced the disk token.
    Restart,
    Refuse,
    Issue {
        grant: NodeGrant,
        must_await_lease: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct GrantTable {
    grants: BTreeMap<NodeId, Signed<NodeGrant>>,
    /// The newest keys of `grants`, in the order of their insertion.
    recent_identities: VecDeque<NodeId>,
}

impl LedgerState {
    pub fn get_grant(&self, node_id: &NodeId) -> Option<&Signed<NodeGrant>> {
        self.grant_table.grants.get(node_id)
    }

    /// The signature of `acquisition.newest_grant` must have been verified.
    pub(crate) fn judge_acquisition(&self, node_id: NodeId, acquisition: &Acquisition) -> Verdict {
        let [shown, stored] =
            [acquisition.newest_grant.as_ref(), self.get_grant(&node_id)].map(|grant| Some(grant?.body));
        let instance_id = acquisition.instance_id;
        let token = self.get_disk_token(&node_id);
        let has_token = acquisition.disk_tokens.matches_token(token);
        // A process adopts a predecessor's token only when it receives its grant.
        let must_have_token =
            |grant: NodeGrant| acquisition.was_granted || token.matches_incarnation(grant.incarnation);
        // Of equal elements, `max_by_key` returns the last.
        match shown.into_iter().chain(stored).max_by_key(|grant| grant.incarnation) {
            Some(grant) if grant.instance_id == instance_id && !has_token && must_have_token(grant) => Verdict::Restart,
            Some(grant) if grant.instance_id == instance_id && stored == Some(grant) => Verdict::Resume,
            Some(grant) if grant.instance_id == instance_id => Verdict::Issue { grant, must_await_lease: false },
            _ if acquisition.was_granted => Verdict::Refuse,
            Some(previous) => {
                let predecessor = acquisition.predecessors.iter().find(|(id, _)| *id == previous.instance_id);
                // A witness that vouches for an old disk was copied with it, so it does not prove the end of a process either.
                let is_witness_wrong = acquisition.disk_claim == DiskClaim::Current && !has_token;
                let claim = match acquisition.disk_claim {
                    DiskClaim::Takeover(_) if !has_token => return Verdict::Refuse,
                    _ if is_witness_wrong => DiskClaim::Stale,
                    claim => claim,
                };
                let has_ended = predecessor.is_some_and(|(_, has_ended)| *has_ended)
                    || acquisition.ended_instance_id == Some(previous.instance_id);
                let record = self.get_standby_record(&node_id);
                let Some(succession) = record.judge_claim(claim, predecessor.is_some()) else {
                    return Verdict::Refuse;
                };
                let (incarnation, is_takeover) = (previous.incarnation + 1, succession == Succession::Takeover);
                let base_incarnation =
                    if is_takeover || predecessor.is_some() { previous.base_incarnation } else { incarnation };
                Verdict::Issue {
                    grant: NodeGrant { node_id, instance_id, incarnation, base_incarnation },
                    must_await_lease: !is_takeover && (!has_ended || is_witness_wrong),
                }
            }
            None if matches!(acquisition.disk_claim, DiskClaim::Takeover(_)) => Verdict::Refuse,
            None => Verdict::Issue {
                grant: NodeGrant { node_id, instance_id, incarnation: 1, base_incarnation: 1 },
                must_await_lease: false,
            },
        }
    }

    /// Returns the identity whose channel rules `grant` has displaced.
    pub(crate) fn store_grant(&mut self, grant: &Signed<NodeGrant>) -> Option<NodeId> {
        self.copy_tombstone(grant.body.node_id);
        let table = &mut self.grant_table;
        if table.grants.insert(grant.body.node_id, grant.clone()).is_none() {
            table.recent_identities.push_back(grant.body.node_id);
        }
        // Identities without funds cost nothing to create.
        if table.recent_identities.len() > MAX_RECENT_IDENTITY_COUNT
            && let Some(node_id) = table.recent_identities.pop_front()
            && !self.is_funded(&node_id)
        {
            self.grant_table.grants.remove(&node_id);
            self.standby_records.remove(&node_id);
            self.token_generations.remove(&node_id);
            self.disk_tokens.remove(&node_id);
            return self.drop_free_rules(&node_id).then_some(node_id);
        }
        None
    }

    /// Returns whether `node_id` has a grant, and only a token generation below `generation`.
    pub(crate) fn accepts_token_generation(&self, node_id: &NodeId, generation: u32) -> bool {
        self.get_grant(node_id).is_some() && generation > self.token_generations.get(node_id).copied().unwrap_or(0)
    }

    pub(crate) fn store_token_generation(&mut self, node_id: NodeId, generation: u32) {
        if self.accepts_token_generation(&node_id, generation) {
            self.token_generations.insert(node_id, generation);
        }
    }

    /// Returns a record of version 0 for a node that has never had a standby.
    pub fn get_standby_record(&self, node_id: &NodeId) -> StandbyRecord {
        let incarnation = self.get_grant(node_id).map_or(0, |grant| grant.body.incarnation);
        StandbyRecord { incarnation, ..self.standby_records.get(node_id).cloned().unwrap_or_default() }
    }

    /// Also announces the primary's address, for which a transaction would have to wait a tick.
    pub(crate) fn store_standby_record(&mut self, node_id: NodeId, record: &StandbyRecord) {
        if self.get_grant(&node_id).is_none() {
            return;
        }
        let previous = self.standby_records.insert(node_id, record.clone());
        if previous.is_some_and(|previous| previous.incarnation < record.incarnation)
            && let Some(node) = self.nodes.get_mut(&node_id).filter(|node| node.address != record.primary.address)
        {
            node.address.clone_from(&record.primary.address);
            let update = GraphUpdate::UpsertNode(node.clone());
            self.publish_graph_update(update);
        }
    }
}
