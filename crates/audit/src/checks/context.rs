//! The records of a run, with the indices and sums that the checks share.

use foldhash::HashMap;
use sablewire_api::InvoiceStatus;
use sablewire_proto::{Msat, Scid, onion::FailureCode};
use sablewire_scenario::{Channel, Fault, FaultTarget, NodeIndex, Scenario};

use crate::{ChannelEnd, NodeRecord, Row, Rows, RunRecords, verdict::Violations};

pub(super) const MAX_RESTART_MS: u64 = 1000;

/// Sums of recorded amounts are signed and cannot overflow, whatever the records hold.
pub(super) fn widen(amount: Msat) -> i128 {
    amount.0.into()
}

/// The sums over a node's rows.
#[derive(Clone, Default)]
pub(super) struct Flows {
    pub sent_msat: i128,
    pub received_msat: i128,
    pub success_fee_msat: i128,
    pub upfront_fee_msat: i128,
    pub unknown_row_count: usize,
}

pub(super) struct Context<'a> {
    pub scenario: &'a Scenario,
    pub records: &'a RunRecords,
    pub rows: Rows<'a>,
    /// By node, the other end of each of its channels.
    pub peers: Vec<Vec<NodeIndex>>,
    pub ends: HashMap<(Scid, NodeIndex), &'a ChannelEnd>,
    /// By node. It follows from the scenario's faults, never from a node's own claim.
    pub has_lost_history: Vec<bool>,
    /// By node: its host has left no records. It also counts as having lost its history.
    pub is_lost: Vec<bool>,
    /// By node. An HTLC that such a peer owes or is owed stays in its channel until a force-close, days later.
    pub has_lost_peer: Vec<bool>,
    /// By node.
    pub flows: Vec<Flows>,
    /// The node outages of at least `max_stall_ticks`, after which a peer may close a channel.
    pub long_outages: Vec<Fault>,
    /// By sender, the sorted times at which rows have failed with `node_overloaded`, if the run has stale periods.
    pub overload_times_ms: Vec<Vec<u64>>,
}

impl<'a> Context<'a> {
    pub fn new(scenario: &'a Scenario, records: &'a RunRecords, rows: Rows<'a>) -> Self {
        let node_count = scenario.topology.node_count();
        let mut is_lost = vec![false; node_count];
        for (host, _) in
            (0..).zip(&scenario.placement.host_names).filter(|(_, name)| records.run.lost_hosts.contains(name))
        {
            scenario
                .placement
                .list_nodes(FaultTarget::Host(host))
                .into_iter()
                .for_each(|node| is_lost[node as usize] = true);
        }
        let mut peers = vec![Vec::new(); node_count];
        for [first, second] in scenario.topology.channels.iter().map(|channel| channel.nodes) {
            peers[first as usize].push(second);
            peers[second as usize].push(first);
        }
        let has_lost_peer = peers.iter().map(|peers| peers.iter().any(|&peer| is_lost[peer as usize])).collect();
        let mut has_lost_history = is_lost.clone();
        for fault in scenario.faults.iter().filter(|fault| fault.action.loses_history()) {
            if let FaultTarget::Node(node) = fault.target {
                has_lost_history[node as usize] |= !records.run.has_standbys || scenario.attackers.contains(&node);
            }
        }
        let ends = records.channels.iter().map(|end| ((end.scid, end.node), end)).collect();
        let long_outages = list_long_outages(scenario, records.run.max_stall_ticks);
        let mut context = Self {
            scenario,
            records,
            rows,
            peers,
            ends,
            has_lost_history,
            is_lost,
            has_lost_peer,
            flows: Vec::new(),
            long_outages,
            overload_times_ms: Vec::new(),
        };
        let (mut flows, mut overload_times_ms) = (vec![Flows::default(); node_count], vec![Vec::new(); node_count]);
        rows.visit(|row| {
            let is_overloaded = || row.result.failure_reason.as_deref() == Some(FailureCode::NodeOverloaded.as_str());
            if !records.run.stale_periods.is_empty() && is_overloaded() {
                overload_times_ms[row.payment.sender as usize]
                    .push(row.payment.time_ms.saturating_add(row.result.latency_ms));
            }
            let amount_msat = widen(row.payment.amount_msat);
            let sender = &mut flows[row.payment.sender as usize];
            sender.sent_msat += if row.result.is_settled() { amount_msat } else { 0 };
            sender.success_fee_msat += widen(row.result.success_fee_msat);
            sender.upfront_fee_msat += widen(row.result.upfront_fee_msat);
            sender.unknown_row_count += usize::from(context.is_result_lost(&row));
            // The receiver's record counts only where the sender's does not determine the outcome.
            let is_received = if context.is_result_lost(&row) {
                row.invoice == Some(InvoiceStatus::Settled)
            } else {
                row.result.is_settled()
            };
            flows[row.payment.receiver as usize].received_msat += if is_received { amount_msat } else { 0 };
        });
        overload_times_ms.iter_mut().for_each(|times_ms| times_ms.sort_unstable());
        (context.flows, context.overload_times_ms) = (flows, overload_times_ms);
        context
    }

    /// Returns each recorded channel end with its channel and its index in the channel's arrays.
    pub fn list_ends(&self) -> impl Iterator<Item = (&'a Channel, usize, &'a ChannelEnd)> {
        let sides = self.scenario.topology.channels.iter().flat_map(|channel| [(channel, 0), (channel, 1)]);
        sides.filter_map(|(channel, side)| Some((channel, side, *self.ends.get(&(channel.scid, channel.nodes[side]))?)))
    }

    /// Returns the nodes whose totals are complete.
    pub fn list_intact_nodes(&self) -> impl Iterator<Item = (&'a NodeRecord, &Flows)> {
        let nodes = self.records.nodes.iter().filter(|record| !self.has_lost_history[record.node as usize]);
        nodes.map(|record| (record, &self.flows[record.node as usize]))
    }

    pub fn is_result_lost(&self, row: &Row) -> bool {
        self.has_lost_history[row.payment.sender as usize] && row.result.is_unknown()
    }

    /// A node that misses a dispute window keeps the upfront fees of the adds that never reached its peer.
    pub fn get_unpaid_upfront_fees(&self, record: &NodeRecord) -> i128 {
        if self.had_long_outage(record.node) { widen(record.totals.surplus_msat) } else { 0 }
    }

    pub fn had_long_outage(&self, node: NodeIndex) -> bool {
        self.long_outages.iter().any(|outage| outage.target == FaultTarget::Node(node))
    }

    /// Returns whether `fault` hits `target`, which is a node or the ledger, by itself or with its host or region.
    pub fn is_hit(&self, target: FaultTarget, fault: &Fault) -> bool {
        match target {
            FaultTarget::Node(node) => self.scenario.placement.contains_node(fault.target, node),
            _ => self.scenario.placement.contains_replica(fault.target),
        }
    }

    pub fn had_fault(&self, target: FaultTarget) -> bool {
        self.scenario.faults.iter().any(|fault| self.is_hit(target, fault))
    }

    /// A fault lasts until its target has restarted. A row whose result is lost has no known end.
    pub fn is_pending_during(&self, row: &Row, fault: &Fault) -> bool {
        row.payment.time_ms <= fault.compute_end_ms().saturating_add(MAX_RESTART_MS)
            && (self.is_result_lost(row) || fault.time_ms <= row.payment.time_ms.saturating_add(row.result.latency_ms))
    }

    pub fn count_unknown_rows(&self) -> usize {
        self.flows.iter().map(|flows| flows.unknown_row_count).sum()
    }

    pub fn describe_node(&self, node: NodeIndex) -> String {
        format!("node {:?}", self.scenario.topology.get_alias(node))
    }

    pub fn describe_end(&self, end: &ChannelEnd) -> String {
        format!("channel {} at {}", end.scid, self.describe_node(end.node))
    }

    /// Compares a sum over the senders' results with one over the nodes' totals. Lost totals can only lower `node_sum`,
    /// and lost results can only lower `row_sum`, so each loss waives one direction.
    pub fn is_difference_explained(&self, row_sum: i128, node_sum: i128) -> bool {
        (node_sum <= row_sum || self.count_unknown_rows() > 0)
            && (node_sum >= row_sum || self.has_lost_history.contains(&true))
    }

    /// Compares the fees of one kind that senders paid with those that nodes earned.
    pub fn check_fee_sums(&self, kind: &str, paid_msat: i128, earned_msat: i128, violations: &mut Violations) {
        violations.require(self.is_difference_explained(paid_msat, earned_msat), || {
            format!("senders paid {paid_msat} msat of {kind} fees, and nodes earned {earned_msat} msat")
        });
    }
}

/// Merges each node's overlapping faults and keeps those of at least `max_stall_ticks`.
fn list_long_outages(scenario: &Scenario, max_stall_ticks: u64) -> Vec<Fault> {
    let mut outages: Vec<_> = scenario.list_node_faults().map(|(_, fault)| fault).collect();
    outages.sort_by_key(|fault| (fault.target, fault.time_ms));
    outages.dedup_by(|later, earlier| earlier.absorb_overlap(later));
    outages.retain(|outage| outage.duration_ms / scenario.tick_ms >= max_stall_ticks);
    outages
}
