//! Decides which nodes are absent. Only a node's own heartbeat requests count, so no peer can report it. See journal/absences.md.
//!
//! A node is *probed* by an unrequested heartbeat, which makes it request one. It is absent once that has not happened in
//! time. A machine fails with all its nodes, so those behind a relay are also absent while the probes of several go unanswered.

use std::collections::BTreeMap;

use sablewire_proto::NodeId;

use crate::ConnectionId;

pub(crate) const REVIEW_INTERVAL_MS: u64 = 250;
/// Covers the commit that precedes a probe, and a round trip between regions. A node whose session ends gets as long.
const PROBE_TIMEOUT_MS: u64 = 1000;
/// The default heartbeat interval, and its way to the ledger.
const MIN_SILENCE_LIMIT_MS: u64 = 4500;
/// A smaller relay would need more probes than its nodes send heartbeats.
const MIN_RELAY_NODE_COUNT: usize = 4;
/// A longer time between two reviews is a stall of the ledger.
const STALL_THRESHOLD_MS: u64 = 1500;
/// A node that has been silent for longer does not show that the ledger is at fault.
const RECENT_SILENCE_MS: u64 = 60_000;
/// After a start, nodes are still arriving while this share of them sends its first heartbeat within `PROBE_TIMEOUT_MS`.
const ARRIVAL_DIVISOR: usize = 64;

/// Chosen by the driver for each connection of a relay, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RelayId(pub u64);

#[derive(Clone)]
struct NodeRecord {
    node_id: NodeId,
    /// The session of the last heartbeat request, while it is open.
    session: Option<(ConnectionId, Option<RelayId>)>,
    heard_at_ms: u64,
    /// Follows the node's heartbeat interval.
    silence_limit_ms: u64,
    probed_at_ms: Option<u64>,
    has_arrived: bool,
    is_absent: bool,
}

#[derive(Clone, Default)]
struct RelayRecord {
    heard_at_ms: u64,
    first_probe_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Review {
    pub probed_connections: Vec<ConnectionId>,
    pub absent_nodes: Vec<NodeId>,
    pub returned_nodes: Vec<NodeId>,
}

#[derive(Clone, Default)]
pub(crate) struct PresenceTable {
    records: Vec<NodeRecord>,
    indices: BTreeMap<NodeId, usize>,
    relays: BTreeMap<RelayId, RelayRecord>,
    now_ms: u64,
    reviewed_at_ms: u64,
    /// The first heartbeats since `arrival_period_start_ms`.
    arrival_count: usize,
    arrival_period_start_ms: u64,
    /// Until then no node becomes absent.
    arrivals_end_ms: u64,
}

fn has_timed_out(probed_at_ms: Option<u64>, now_ms: u64) -> bool {
    probed_at_ms.is_some_and(|time_ms| time_ms + PROBE_TIMEOUT_MS <= now_ms)
}

impl PresenceTable {
    /// Returns a table for a service that starts at `now_ms`, whose nodes have yet to connect.
    pub fn new(now_ms: u64) -> Self {
        Self { now_ms, reviewed_at_ms: now_ms, arrivals_end_ms: now_ms + 2 * PROBE_TIMEOUT_MS, ..Self::default() }
    }

    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    pub fn get_review_time_ms(&self) -> u64 {
        self.reviewed_at_ms + REVIEW_INTERVAL_MS
    }

    /// Watches `node_id` from now on. It has `MIN_SILENCE_LIMIT_MS` for its next heartbeat unless it `is_awaited`.
    pub fn add_node(&mut self, node_id: NodeId, is_awaited: bool) {
        self.indices.entry(node_id).or_insert_with(|| {
            self.records.push(NodeRecord {
                node_id,
                session: None,
                heard_at_ms: self.now_ms,
                silence_limit_ms: MIN_SILENCE_LIMIT_MS,
                probed_at_ms: is_awaited.then_some(self.now_ms),
                has_arrived: !is_awaited,
                is_absent: false,
            });
            self.records.len() - 1
        });
    }

    /// Call it for each heartbeat request of the process that owns `node_id`.
    pub fn record_heartbeat(&mut self, node_id: &NodeId, connection_id: ConnectionId, relay_id: Option<RelayId>) {
        let Some(record) = self.indices.get(node_id).map(|index| &mut self.records[*index]) else { return };
        let silence_ms = self.now_ms.saturating_sub(std::mem::replace(&mut record.heard_at_ms, self.now_ms));
        // A node with a longer interval answers its probes, which then become rare.
        record.silence_limit_ms =
            if record.is_absent { MIN_SILENCE_LIMIT_MS } else { MIN_SILENCE_LIMIT_MS.max(silence_ms / 4 * 5) };
        (record.session, record.probed_at_ms) = (Some((connection_id, relay_id)), None);
        self.arrival_count += usize::from(!std::mem::replace(&mut record.has_arrived, true));
        if let Some(relay_id) = relay_id {
            self.relays.insert(relay_id, RelayRecord { heard_at_ms: self.now_ms, first_probe_ms: None });
        }
    }

    pub fn remove_connection(&mut self, node_id: &NodeId, connection_id: ConnectionId) {
        let Some(record) = self.indices.get(node_id).map(|index| &mut self.records[*index]) else { return };
        if let Some((_, relay_id)) = record.session.take_if(|(id, _)| *id == connection_id) {
            let relay_probe_ms = relay_id.and_then(|relay_id| self.relays.get(&relay_id)?.first_probe_ms);
            record.probed_at_ms.get_or_insert(relay_probe_ms.unwrap_or(self.now_ms));
        }
    }

    /// Returns nothing before [`Self::get_review_time_ms`].
    pub fn review_nodes(&mut self) -> Review {
        let (now_ms, mut review) = (self.now_ms, Review::default());
        if now_ms < self.get_review_time_ms() {
            return review;
        }
        if now_ms > std::mem::replace(&mut self.reviewed_at_ms, now_ms) + STALL_THRESHOLD_MS {
            self.excuse_silence();
        }
        self.count_arrivals();
        self.probe_nodes(&mut review.probed_connections);

        let silent_relays: Vec<_> =
            self.relays.iter().filter(|(_, relay)| has_timed_out(relay.first_probe_ms, now_ms)).collect();
        let is_silent = |record: &NodeRecord| {
            let relay_id = record.session.and_then(|(_, relay_id)| relay_id);
            has_timed_out(record.probed_at_ms, now_ms)
                || relay_id
                    .is_some_and(|relay_id| silent_relays.binary_search_by_key(&relay_id, |(id, _)| **id).is_ok())
        };
        let recent_records = self.records.iter().filter(|record| now_ms < record.heard_at_ms + RECENT_SILENCE_MS);
        let (recent_count, silent_count) = recent_records.fold((0, 0), |(recent_count, silent_count), record| {
            (recent_count + 1, silent_count + usize::from(is_silent(record)))
        });
        // If most nodes are silent, the cause is the ledger, and their lists would add to its load.
        let may_list = 2 * silent_count <= recent_count && now_ms >= self.arrivals_end_ms;
        for record in &mut self.records {
            match (record.is_absent, is_silent(record)) {
                (true, false) => review.returned_nodes.push(record.node_id),
                (false, true) if may_list => review.absent_nodes.push(record.node_id),
                _ => continue,
            }
            record.is_absent = !record.is_absent;
        }
        review
    }

    fn excuse_silence(&mut self) {
        for record in self.records.iter_mut().filter(|record| !record.is_absent) {
            (record.heard_at_ms, record.probed_at_ms) = (self.now_ms, None);
        }
        self.relays.values_mut().for_each(|relay| relay.heard_at_ms = self.now_ms);
        self.arrivals_end_ms = self.now_ms + 2 * PROBE_TIMEOUT_MS;
    }

    fn count_arrivals(&mut self) {
        if self.now_ms >= self.arrival_period_start_ms + PROBE_TIMEOUT_MS / 2 {
            if 2 * std::mem::take(&mut self.arrival_count) > (self.records.len() / ARRIVAL_DIVISOR).max(2) {
                self.arrivals_end_ms = self.arrivals_end_ms.max(self.now_ms + PROBE_TIMEOUT_MS);
            }
            self.arrival_period_start_ms = self.now_ms;
        }
    }

    /// Probes each overdue node, and behind each quiet relay the node whose heartbeat is due next.
    fn probe_nodes(&mut self, connections: &mut Vec<ConnectionId>) {
        let now_ms = self.now_ms;
        // By quiet relay: the number of its nodes, and the oldest heartbeat and the index of one without a probe.
        let mut candidates: BTreeMap<RelayId, (usize, Option<(u64, usize)>)> = (self.relays.iter())
            .filter(|(_, relay)| relay.heard_at_ms + REVIEW_INTERVAL_MS <= now_ms)
            .map(|(relay_id, _)| (*relay_id, (0, None)))
            .collect();
        let mut probed_indices = Vec::new();
        for (index, record) in self.records.iter().enumerate() {
            let is_overdue = record.heard_at_ms + record.silence_limit_ms <= now_ms;
            probed_indices.extend((is_overdue && record.probed_at_ms.is_none()).then_some(index));
            if let Some((node_count, oldest)) = record.session.and_then(|(_, relay_id)| candidates.get_mut(&relay_id?))
            {
                *node_count += 1;
                if !is_overdue && record.probed_at_ms.is_none() {
                    *oldest = oldest.iter().copied().chain([(record.heard_at_ms, index)]).min();
                }
            }
        }
        for (relay_id, (node_count, oldest)) in candidates {
            if node_count < MIN_RELAY_NODE_COUNT {
                self.relays.remove(&relay_id);
            } else {
                self.relays.entry(relay_id).or_default().first_probe_ms.get_or_insert(now_ms);
                probed_indices.extend(oldest.map(|(_, index)| index));
            }
        }
        for index in probed_indices {
            self.records[index].probed_at_ms = Some(now_ms);
            connections.extend(self.records[index].session.map(|(connection_id, _)| connection_id));
        }
    }
}
