//! The generator's prediction of routes: the fewest hops, then the lowest fee.

use sablewire_proto::{Msat, graph::ChannelPolicy};

use crate::{NodeIndex, Topology};

/// The amount at which fees are compared, and the median of honest amounts.
pub(super) const TYPICAL_AMOUNT: Msat = Msat(20_000_000);
/// A direction that charges more for `TYPICAL_AMOUNT` is treated as disabled.
const MAX_TYPICAL_FEE: Msat = Msat(400_000);
const NO_EDGE: u32 = u32::MAX;

/// One direction of a channel. Its index is twice the channel's index plus the payer's side.
pub struct Edge {
    pub payer: NodeIndex,
    pub payee: NodeIndex,
    pub balance: Msat,
    pub policy: ChannelPolicy,
}

#[derive(Clone)]
pub struct Neighbor {
    pub node: NodeIndex,
    pub edge_index: u32,
    fee_msat: u32,
}

pub struct PathFinder {
    pub edges: Vec<Edge>,
    /// By payer, without the disabled directions.
    pub neighbors: Vec<Vec<Neighbor>>,
    /// By source: the last edge of the path to each node. Empty until the source is first used.
    trees: Vec<Vec<u32>>,
}

impl PathFinder {
    pub fn new(topology: &Topology) -> Self {
        let (mut edges, mut neighbors) = (Vec::new(), vec![Vec::new(); topology.node_count()]);
        for (channel, side) in topology.channels.iter().flat_map(|channel| [(channel, 0), (channel, 1)]) {
            let (payer, payee, policy) = (channel.nodes[side], channel.nodes[1 - side], channel.policies[side]);
            let fee = policy.compute_success_fee(TYPICAL_AMOUNT);
            if policy.max_htlc_count > 0 && fee <= MAX_TYPICAL_FEE {
                let neighbor = Neighbor { node: payee, edge_index: edges.len() as u32, fee_msat: fee.0 as u32 };
                neighbors[payer as usize].push(neighbor);
            }
            edges.push(Edge { payer, payee, balance: channel.compute_deposits()[side], policy });
        }
        Self { edges, neighbors, trees: vec![Vec::new(); topology.node_count()] }
    }

    /// Returns the edge indices from `source` to `target`, or none if there is no path.
    pub fn find_path(&mut self, source: NodeIndex, target: NodeIndex) -> Vec<usize> {
        if self.trees[source as usize].is_empty() {
            self.trees[source as usize] = self.build_tree(source);
        }
        let tree = &self.trees[source as usize];
        let (mut path, mut edge_index) = (Vec::new(), tree[target as usize]);
        while edge_index != NO_EDGE {
            path.push(edge_index as usize);
            edge_index = tree[self.edges[edge_index as usize].payer as usize];
        }
        path.reverse();
        path
    }

    /// A breadth-first search. A cost holds the hop count in its high bits and the fee in its low bits.
    fn build_tree(&self, source: NodeIndex) -> Vec<u32> {
        const HOP_COST: u64 = 1 << 40;
        let (mut tree, mut costs) = (vec![NO_EDGE; self.neighbors.len()], vec![u64::MAX; self.neighbors.len()]);
        costs[source as usize] = 0;
        let mut queue = std::collections::VecDeque::from([source]);
        while let Some(payer) = queue.pop_front() {
            let base_cost = costs[payer as usize] + HOP_COST;
            for neighbor in &self.neighbors[payer as usize] {
                let cost = base_cost + if payer == source { 0 } else { u64::from(neighbor.fee_msat) };
                let best_cost = &mut costs[neighbor.node as usize];
                if cost < *best_cost {
                    if *best_cost == u64::MAX {
                        queue.push_back(neighbor.node);
                    }
                    (*best_cost, tree[neighbor.node as usize]) = (cost, neighbor.edge_index);
                }
            }
        }
        tree
    }
}
