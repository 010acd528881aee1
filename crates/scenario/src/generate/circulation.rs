//! Demand that unpadded channels can carry for any duration.
//!
//! Each row is replayed on a model of the balances, and stays only if a flow carries it. Whether one exists depends on the
//! nodes' total balances, and not on the routes of earlier rows. Payouts return money from the nodes that accumulate it to
//! those that run dry.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
};

use rand::Rng;
use sablewire_proto::Msat;

use super::{Random, traffic::MIN_AMOUNT_MSAT};
use crate::{MAX_ROUTE_HOP_COUNT, NodeIndex, Outcome, Payment, Topology};

/// The model leaves this fraction of each initial balance for fees.
const RESERVE_DIVISOR: u64 = 10;
/// A node gets or makes a payout once its net flow has used this fraction of its initial balance on one side.
const PAYOUT_DIVISOR: u64 = 4;
/// After this time and its hold, the amount of a row can be spent again.
const SETTLEMENT_MS: u64 = 1000;
const MAX_PART_COUNT: u64 = 8;
/// The most that one payout to or from a hot node moves. Such a node turns its balance over in seconds, so one failed
/// payout of all of it would fail thousands of rows.
const MAX_HOT_PAYOUT_MSAT: u64 = 10_000_000_000;
/// Such a payout is halved only down to this fraction, and then goes to another node.
const MIN_HOT_PAYOUT_DIVISOR: u64 = 4;
/// The share of the rows for which an amount above the capacity of each of the sender's channels is tried.
const LARGE_PAYMENT_SHARE: f64 = 0.0004;

/// Edge `2 * channel_index + side` is that side's direction, so `edge ^ 1` is the opposite one.
struct BalanceModel {
    balances_msat: Vec<u64>,
    /// By node, each outgoing edge with its payee.
    neighbors: Vec<Vec<(u32, NodeIndex)>>,
    payees: Vec<NodeIndex>,
    /// The time, edge and amount of each future credit.
    credits: BinaryHeap<Reverse<(u64, u32, u64)>>,
    /// For the search from the sender and that from the receiver, by node: the number of the last search that reached it,
    /// and the edge by which it did.
    visits: [Vec<(u64, u32)>; 2],
    search_count: u64,
}

impl BalanceModel {
    fn new(topology: &Topology) -> Self {
        let (mut balances_msat, mut payees) = (Vec::new(), Vec::new());
        let mut neighbors = vec![Vec::new(); topology.node_count()];
        for (channel, side) in topology.channels.iter().flat_map(|channel| [(channel, 0), (channel, 1)]) {
            neighbors[channel.nodes[side] as usize].push((payees.len() as u32, channel.nodes[1 - side]));
            payees.push(channel.nodes[1 - side]);
            let balance_msat = channel.compute_deposits()[side].0;
            balances_msat.push(balance_msat - balance_msat / RESERVE_DIVISOR);
        }
        let visits = [(); 2].map(|()| vec![(0, 0); topology.node_count()]);
        Self { balances_msat, neighbors, payees, credits: BinaryHeap::new(), visits, search_count: 0 }
    }

    fn advance_time(&mut self, time_ms: u64) {
        while let Some(&Reverse((due_ms, edge, amount_msat))) = self.credits.peek()
            && due_ms <= time_ms
        {
            self.credits.pop();
            self.balances_msat[edge as usize] += amount_msat;
        }
    }

    /// Returns the node's outbound and inbound balance.
    fn sum_balances(&self, node: NodeIndex) -> [u64; 2] {
        let edges = &self.neighbors[node as usize];
        [0, 1].map(|direction| edges.iter().map(|(edge, _)| self.balances_msat[(edge ^ direction) as usize]).sum())
    }

    /// A breadth-first search from both ends, over the edges with at least `min_balance_msat`.
    fn find_path(&mut self, ends: [NodeIndex; 2], min_balance_msat: u64) -> Option<Vec<u32>> {
        self.search_count += 1;
        (0..2).for_each(|direction| self.visits[direction][ends[direction] as usize].0 = self.search_count);
        let mut frontiers = ends.map(|node| vec![node]);
        for _ in 0..MAX_ROUTE_HOP_COUNT {
            let count_edges =
                |nodes: &[NodeIndex]| nodes.iter().map(|&node| self.neighbors[node as usize].len()).sum::<usize>();
            let direction = usize::from(count_edges(&frontiers[1]) < count_edges(&frontiers[0]));
            for node in std::mem::take(&mut frontiers[direction]) {
                for &(edge, peer) in &self.neighbors[node as usize] {
                    let visit = &mut self.visits[direction][peer as usize];
                    if visit.0 != self.search_count && self.balances_msat[edge as usize ^ direction] >= min_balance_msat
                    {
                        *visit = (self.search_count, edge);
                        if self.visits[1 - direction][peer as usize].0 == self.search_count {
                            return Some(self.list_path_edges(ends, peer));
                        }
                        frontiers[direction].push(peer);
                    }
                }
            }
        }
        None
    }

    fn list_path_edges(&self, ends: [NodeIndex; 2], meeting_node: NodeIndex) -> Vec<u32> {
        let mut edges = Vec::new();
        for (direction, end) in ends.into_iter().enumerate() {
            let mut node = meeting_node;
            while node != end {
                let (_, edge) = self.visits[direction][node as usize];
                edges.push(edge ^ direction as u32);
                node = self.payees[edge as usize ^ 1];
            }
        }
        edges
    }

    /// Returns false, and changes nothing, unless it finds a flow of at most `MAX_PART_COUNT` paths.
    fn send_payment(&mut self, payment: &Payment) -> bool {
        let (mut remaining_msat, mut debits) = (payment.amount_msat.0, Vec::new());
        for part_count in (1..=MAX_PART_COUNT).rev() {
            let ends = [payment.sender, payment.receiver];
            let Some(path) = self.find_path(ends, remaining_msat.div_ceil(part_count)) else { break };
            let part_msat = path.iter().map(|&edge| self.balances_msat[edge as usize]).fold(remaining_msat, u64::min);
            for edge in path {
                self.balances_msat[edge as usize] -= part_msat;
                debits.push((edge, part_msat));
            }
            remaining_msat -= part_msat;
            if remaining_msat == 0 {
                let due_ms = payment.time_ms + payment.hold_ms + SETTLEMENT_MS;
                let direction = u32::from(payment.outcome == Outcome::Settle);
                self.credits
                    .extend(debits.into_iter().map(|(edge, amount)| Reverse((due_ms, edge ^ direction, amount))));
                return true;
            }
        }
        debits.into_iter().for_each(|(edge, amount_msat)| self.balances_msat[edge as usize] += amount_msat);
        false
    }
}

struct Circulation {
    model: BalanceModel,
    payments: Vec<Payment>,
    /// By node, what it has received less what it has sent.
    net_flows_msat: Vec<i64>,
    nodes_by_net_flow: BTreeSet<(i64, NodeIndex)>,
    /// By node, the net outflow and the net inflow that cause a payout.
    payout_thresholds_msat: Vec<[u64; 2]>,
    hot_nodes: Vec<NodeIndex>,
}

impl Circulation {
    fn add_payment(&mut self, payment: Payment) -> bool {
        if !self.model.send_payment(&payment) {
            return false;
        }
        let amount_msat = if payment.outcome == Outcome::Settle { payment.amount_msat.0 as i64 } else { 0 };
        for (node, change_msat) in [(payment.sender, -amount_msat), (payment.receiver, amount_msat)] {
            let net_flow_msat = &mut self.net_flows_msat[node as usize];
            self.nodes_by_net_flow.remove(&(*net_flow_msat, node));
            *net_flow_msat += change_msat;
            self.nodes_by_net_flow.insert((*net_flow_msat, node));
        }
        self.payments.push(payment);
        true
    }

    /// Halves the amount until a flow carries it, and drops the row if none carries `min_amount_msat`.
    fn add_reduced_payment(&mut self, mut payment: Payment, min_amount_msat: u64) {
        while payment.amount_msat.0 >= min_amount_msat.max(MIN_AMOUNT_MSAT) && !self.add_payment(payment.clone()) {
            payment.amount_msat.0 /= 2;
        }
    }

    /// Makes the payouts that are due for `ends`. If `is_blocked`, no flow leads from the first to the second.
    fn add_due_payouts(&mut self, ends: [NodeIndex; 2], time_ms: u64, is_blocked: bool) {
        for (side, node) in ends.into_iter().enumerate() {
            let net_flow_msat = self.net_flows_msat[node as usize] * [-1, 1][side];
            if net_flow_msat > if is_blocked { 0 } else { self.payout_thresholds_msat[node as usize][side] as i64 } {
                self.add_payout(node, time_ms);
            }
        }
    }

    /// Settles the net flow of `node` with the node that has the greatest opposite one.
    fn add_payout(&mut self, node: NodeIndex, time_ms: u64) {
        let net_flow_msat = self.net_flows_msat[node as usize];
        let is_creditor = net_flow_msat > 0;
        let opposite = if is_creditor { self.nodes_by_net_flow.first() } else { self.nodes_by_net_flow.last() };
        let Some(&(opposite_flow_msat, opposite_node)) =
            opposite.filter(|(flow_msat, _)| flow_msat.signum() == -net_flow_msat.signum())
        else {
            return;
        };
        // A payment puts it back. Without one, a node that no flow reaches would block all later payouts.
        self.nodes_by_net_flow.remove(&(opposite_flow_msat, opposite_node));
        let [sender, receiver] = if is_creditor { [node, opposite_node] } else { [opposite_node, node] };
        let (mut amount_msat, mut min_amount_msat) =
            (net_flow_msat.unsigned_abs().min(opposite_flow_msat.unsigned_abs()), 0);
        if self.hot_nodes.contains(&sender) || self.hot_nodes.contains(&receiver) {
            amount_msat = amount_msat.min(MAX_HOT_PAYOUT_MSAT);
            min_amount_msat = amount_msat / MIN_HOT_PAYOUT_DIVISOR;
        }
        let payment = Payment { time_ms, sender, receiver, amount_msat: Msat(amount_msat), ..Payment::default() };
        self.add_reduced_payment(payment, min_amount_msat);
    }
}

/// `payments` are in the order of time, and so is the result.
pub(super) fn circulate_payments(
    topology: &Topology,
    hot_nodes: Option<[NodeIndex; 2]>,
    payments: Vec<Payment>,
    random: &mut Random,
) -> Vec<Payment> {
    let (model, node_count) = (BalanceModel::new(topology), topology.node_count());
    let compute_thresholds = |node| model.sum_balances(node).map(|balance_msat| balance_msat / PAYOUT_DIVISOR);
    let mut circulation = Circulation {
        payout_thresholds_msat: (0..node_count as NodeIndex).map(compute_thresholds).collect(),
        model,
        hot_nodes: hot_nodes.map(Vec::from).unwrap_or_default(),
        payments: Vec::with_capacity(payments.len()),
        net_flows_msat: vec![0; node_count],
        nodes_by_net_flow: BTreeSet::new(),
    };
    let mut max_capacities_msat = vec![0; node_count];
    for (channel, node) in topology.channels.iter().flat_map(|channel| channel.nodes.map(|node| (channel, node))) {
        max_capacities_msat[node as usize] = channel.capacity_msat.0.max(max_capacities_msat[node as usize]);
    }
    for payment in payments {
        let Payment { time_ms, sender, receiver, .. } = payment;
        circulation.model.advance_time(time_ms);
        let is_hot = circulation.hot_nodes.contains(&sender) || circulation.hot_nodes.contains(&receiver);
        let is_large = payment.is_honest_settle() && random.random_bool(LARGE_PAYMENT_SHARE) && !is_hot && {
            let amount_msat = Msat(max_capacities_msat[sender as usize] / 100 * random.random_range(101..=125));
            circulation.add_payment(Payment { amount_msat, ..payment.clone() })
        };
        let is_blocked = !is_large && !circulation.add_payment(payment.clone());
        if is_blocked {
            circulation.add_reduced_payment(payment, 0);
        }
        circulation.add_due_payouts([sender, receiver], time_ms, is_blocked);
    }
    circulation.payments
}
