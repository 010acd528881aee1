//! Publishes the absent nodes: at once to their peers, and with each heartbeat to the senders that watch the list.

use std::collections::{BTreeMap, VecDeque};

use sablewire_proto::{
    Msat, NodeId, Side,
    ledger::{AbsenceChange, ChannelEnd, ChannelEndSet, ChannelStatus, LedgerEvent},
};

use super::{LedgerService, find_subscribers};
use crate::{ConnectionId, LedgerState, RelayId, presence::PresenceTable};

/// The changes of 64 s or more, which cover any usual heartbeat interval.
const MAX_CHANGE_COUNT: usize = 256;
/// The encoding of an [`AbsenceChange`] without its differences.
const CHANGE_OVERHEAD_BYTES: usize = 17;

#[derive(Clone, Default)]
pub(super) struct AbsenceList {
    ends: BTreeMap<NodeId, ChannelEnd>,
    /// The number of changes so far, of which `changes` has the last ones.
    version: u64,
    changes: VecDeque<AbsenceChange>,
    /// The encoding of `ends`, once a watcher has needed it.
    complete_change: Option<AbsenceChange>,
}

impl AbsenceList {
    /// Returns the changes that follow `version`, or the complete list if that is shorter.
    fn list_changes(&mut self, version: u64) -> Vec<AbsenceChange> {
        let first_index = self.changes.len().checked_sub((self.version - version) as usize);
        let count_bytes = |change: &AbsenceChange| {
            CHANGE_OVERHEAD_BYTES + change.absent_nodes.count_bytes() + change.returned_nodes.count_bytes()
        };
        let changes = first_index.map(|index| self.changes.range(index..)).filter(|changes| {
            changes.clone().map(count_bytes).sum::<usize>() <= CHANGE_OVERHEAD_BYTES + 2 * self.ends.len()
        });
        if let Some(changes) = changes {
            return changes.cloned().collect();
        }
        let encode_list = || {
            let absent_nodes = ChannelEndSet::new(self.ends.values().copied().collect());
            AbsenceChange { is_complete: true, absent_nodes, ..AbsenceChange::default() }
        };
        vec![self.complete_change.get_or_insert_with(encode_list).clone()]
    }

    fn record_change(&mut self, absent_ends: Vec<ChannelEnd>, returned_ends: Vec<ChannelEnd>) {
        if absent_ends.is_empty() && returned_ends.is_empty() {
            return;
        }
        if self.changes.len() == MAX_CHANGE_COUNT {
            self.changes.pop_front();
        }
        let [absent_nodes, returned_nodes] = [absent_ends, returned_ends].map(ChannelEndSet::new);
        self.changes.push_back(AbsenceChange { is_complete: false, absent_nodes, returned_nodes });
        (self.version, self.complete_change) = (self.version + 1, None);
    }
}

/// Returns each open channel of `node_id`, with its peer.
fn list_open_ends(state: &LedgerState, node_id: NodeId) -> impl Iterator<Item = (ChannelEnd, NodeId)> {
    state.find_channels(node_id).filter(|channel| channel.status == ChannelStatus::Open).map(move |channel| {
        let side = Side::BOTH[usize::from(channel.nodes[1] == node_id)];
        ((side, channel.scid), channel.nodes[side.opposite().index()])
    })
}

impl LedgerService {
    /// Reports that `connection_id` passes through a relay, whose nodes probably fail together.
    pub fn set_relay(&mut self, connection_id: ConnectionId, relay_id: RelayId) {
        if let Some(connection) = self.connections.get_mut(&connection_id) {
            connection.relay_id = Some(relay_id);
        }
    }

    /// Probes the silent nodes, and updates the list of the absent ones. Returns the time at which it is due again.
    pub fn review_absences(&mut self) -> Option<u64> {
        let review = self.presence.as_mut().filter(|_| self.state.is_ticking)?.review_nodes();
        review.probed_connections.into_iter().for_each(|connection_id| self.push_heartbeat(connection_id));
        let returned_ends = review.returned_nodes.iter().filter_map(|node_id| self.absences.ends.remove(node_id));
        let (returned_ends, mut absent_ends) = (returned_ends.collect(), Vec::new());
        let mut peer_scids = BTreeMap::<NodeId, Vec<_>>::new();
        for node_id in review.absent_nodes {
            let Some((end, _)) = list_open_ends(&self.state, node_id).next() else { continue };
            self.absences.ends.insert(node_id, end);
            absent_ends.push(end);
            for ((_, scid), peer) in list_open_ends(&self.state, node_id) {
                peer_scids.entry(peer).or_default().push(scid);
            }
        }
        self.absences.record_change(absent_ends, returned_ends);
        for (peer, scids) in peer_scids.into_iter().filter(|(peer, _)| !self.absences.ends.contains_key(peer)) {
            let subscribers = find_subscribers(&self.subscriptions, peer);
            self.events.extend(subscribers.map(|id| (id, LedgerEvent::AbsentPeers(scids.clone()))));
        }
        self.presence.as_ref().map(PresenceTable::get_review_time_ms)
    }

    pub(super) fn set_presence_time(&mut self, now_ms: u64) {
        let create_table = || {
            let mut table = PresenceTable::new(now_ms);
            let channel_ends = self.state.accounts.iter().filter(|(_, account)| account.credit_limit > Msat::ZERO);
            channel_ends.for_each(|(node_id, _)| table.add_node(*node_id, true));
            table
        };
        self.presence.get_or_insert_with(create_table).set_time(now_ms);
    }

    /// Call it before the answer to each heartbeat request.
    pub(super) fn send_absence_changes(&mut self, connection_id: ConnectionId) {
        let version = self.connections.get_mut(&connection_id).and_then(|watcher| watcher.absence_version.as_mut());
        if let Some(version) = version.filter(|version| **version < self.absences.version) {
            let changes = self.absences.list_changes(std::mem::replace(version, self.absences.version));
            self.events.push_back((connection_id, LedgerEvent::Absences(changes)));
        }
    }
}
