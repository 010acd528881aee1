//! Which process runs this node, and which runs each of its peers. See journal/incarnations.md.

use std::mem::take;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    InstanceId, NodeId,
    ledger::{Acquisition, DiskClaim, MAX_PREDECESSOR_COUNT, NodeGrant},
    proof::Signed,
};

use super::DiskTokenExchange;

/// Stands for the last processes of a disk with a long list, while none of them has asked for a grant.
const UNLISTED_INSTANCE: (InstanceId, bool) = (InstanceId(0), false);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct OwnershipRecord {
    /// The processes of this disk from the last granted one on, each with whether it has provably ended.
    instances: Vec<(InstanceId, bool)>,
    /// Of the last grant to a process of this disk.
    incarnation: u64,
    /// To any process of this node.
    newest_grant: Option<Signed<NodeGrant>>,
}

#[derive(Default)]
pub(crate) struct NodeOwnership {
    record: OwnershipRecord,
    is_changed: bool,
    instance_id: InstanceId,
    ended_instance_id: Option<InstanceId>,
    was_granted: bool,
    pub disk_claim: DiskClaim,
    pub disk_tokens: DiskTokenExchange,
    /// Not stored, because the ledger lists them before any session starts.
    peer_grants: foldhash::HashMap<NodeId, Signed<NodeGrant>>,
}

impl NodeOwnership {
    pub fn start_instance(
        &mut self,
        instance_id: InstanceId,
        has_predecessor_ended: bool,
        ended_instance_id: Option<InstanceId>,
    ) {
        let instances = &mut self.record.instances;
        if instances.last() != Some(&UNLISTED_INSTANCE) {
            instances.last_mut().into_iter().for_each(|(_, has_ended)| *has_ended = has_predecessor_ended);
            instances.push(UNLISTED_INSTANCE);
        }
        (self.instance_id, self.ended_instance_id, self.is_changed) = (instance_id, ended_instance_id, true);
        // A backup from before the first ledger connection needs `instance_id`. The half that `prune_instances` keeps is
        // reserved for processes that have had a connection.
        if self.record.instances.len() <= MAX_PREDECESSOR_COUNT / 2 {
            self.record_instance();
        }
    }

    /// Returns whether the disk has had more processes since its last grant than an acquisition can list.
    pub fn has_excess_instances(&self) -> bool {
        self.record.instances.len() > MAX_PREDECESSOR_COUNT
    }

    /// Returns whether a witness has shown, at each start since the last grant, that the disk has every write.
    pub fn have_predecessors_ended(&self) -> bool {
        self.record.instances.iter().rev().skip(1).all(|(_, has_ended)| *has_ended)
    }

    /// Drops the older half of the processes, except `granted_id`. The others have no connection on which they could
    /// still get a grant.
    pub fn prune_instances(&mut self, granted_id: Option<InstanceId>) {
        let instances = &mut self.record.instances;
        let newer_instances = instances.split_off(instances.len() / 2);
        instances.retain(|(id, _)| Some(*id) == granted_id);
        instances.extend(newer_instances);
        self.is_changed = true;
    }

    /// Lists this process among those of the disk. The change must be durable before the ledger hears of its id.
    pub fn record_instance(&mut self) {
        if let Some(instance) = self.record.instances.last_mut().filter(|instance| **instance == UNLISTED_INSTANCE) {
            (instance.0, self.is_changed) = (self.instance_id, true);
        }
    }

    pub fn instance_id(&self) -> InstanceId {
        self.instance_id
    }

    pub fn get_disk_incarnation(&self) -> u64 {
        self.record.incarnation
    }

    /// Returns the grant of this process, unless it has none or has seen a newer one.
    pub fn get_grant(&self) -> Option<&Signed<NodeGrant>> {
        self.record.newest_grant.as_ref().filter(|grant| self.was_granted && grant.body.instance_id == self.instance_id)
    }

    /// Returns the incarnation of this process, or the lowest that it can get.
    pub fn get_min_incarnation(&self) -> u64 {
        self.record.incarnation + u64::from(!self.was_granted)
    }

    pub fn build_acquisition(&self, address: String, is_disk_stale: bool) -> Acquisition {
        let (predecessors, newest_grant) = (self.record.instances.clone(), self.record.newest_grant.clone());
        let Self { instance_id, ended_instance_id, was_granted, .. } = *self;
        let disk_claim =
            if is_disk_stale && self.disk_claim == DiskClaim::Current { DiskClaim::Stale } else { self.disk_claim };
        let disk_tokens = self.disk_tokens.get_pair();
        Acquisition {
            instance_id,
            was_granted,
            predecessors,
            ended_instance_id,
            newest_grant,
            address,
            disk_claim,
            disk_tokens,
        }
    }

    /// Handles the ledger's grant to this process. Returns whether a process of another disk has had one in between.
    pub fn record_grant(&mut self, grant: Signed<NodeGrant>) -> bool {
        let has_missed_grant = grant.body.base_incarnation > self.record.incarnation.max(1);
        self.is_changed |= self.get_grant() != Some(&grant);
        let (instances, incarnation) = (vec![(self.instance_id, false)], grant.body.incarnation);
        (self.record, self.was_granted) = (OwnershipRecord { instances, incarnation, newest_grant: Some(grant) }, true);
        has_missed_grant
    }

    /// Handles a grant for this node that a peer has shown. Returns whether it is the newest one.
    pub fn record_foreign_grant(&mut self, grant: Signed<NodeGrant>) -> bool {
        let is_newest = is_newer(&grant, self.record.newest_grant.as_ref());
        if is_newest {
            (self.record.newest_grant, self.is_changed) = (Some(grant), true);
        }
        is_newest
    }

    /// Returns whether `grant` is newer than any known one of its node.
    pub fn record_peer_grant(&mut self, grant: &Signed<NodeGrant>) -> bool {
        let is_newest = is_newer(grant, self.find_peer_grant(&grant.body.node_id));
        self.peer_grants.extend(is_newest.then(|| (grant.body.node_id, grant.clone())));
        is_newest
    }

    pub fn find_peer_grant(&self, peer: &NodeId) -> Option<&Signed<NodeGrant>> {
        self.peer_grants.get(peer)
    }

    pub fn record(&self) -> &OwnershipRecord {
        &self.record
    }

    pub fn restore_record(&mut self, record: OwnershipRecord) {
        self.record = record;
    }

    pub fn has_changes(&self) -> bool {
        self.is_changed || self.disk_tokens.has_changes()
    }

    pub fn take_change(&mut self) -> Option<&OwnershipRecord> {
        take(&mut self.is_changed).then_some(&self.record)
    }
}

fn is_newer(grant: &Signed<NodeGrant>, known: Option<&Signed<NodeGrant>>) -> bool {
    known.is_none_or(|known| grant.body.incarnation > known.body.incarnation)
}
