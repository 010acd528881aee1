//! Route selection with a memory of recent failures.

use std::sync::Arc;

use foldhash::HashMap;
use sablewire_proto::{Msat, NodeId, OnionKey, Scid, Timestamp, graph::ChannelPolicy};

use crate::{
    graph::{Edge, Graph},
    overlay::GraphOverlay,
    search::{PathEdge, Search},
};

/// The time in which a penalty falls linearly to 0.
const PENALTY_DURATION_MS: u64 = 10_000;
/// Penalties are in hops. They add up over repeated failures.
const CHANNEL_FAILURE_PENALTY: f32 = 4.0;
/// A node keeps the upfront fees of what it refuses, so each failure also counts against its other channels.
const REFUSING_NODE_PENALTY: f32 = 0.02;
const UNAVAILABLE_NODE_PENALTY: f32 = 8.0;
/// A node with few channels costs an attacker little. From a payment's second failure on, each failure adds this
/// penalty, divided by the forwarder's channel count.
const SMALL_NODE_PENALTY: f32 = 4.0;
const MAX_PENALTY: f32 = 32.0;

/// One channel of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouteHop {
    pub scid: Scid,
    /// The payer's policy.
    pub policy: ChannelPolicy,
    pub payee: NodeId,
    /// `None` if the payee has not announced itself, which makes the hop unusable.
    pub onion_key: Option<OnionKey>,
}

pub struct RouteQuery<'a> {
    pub source: NodeId,
    pub target: NodeId,
    pub amount: Msat,
    pub now: Timestamp,
    /// The cost of a hop relative to fees: 1 by default, and less to prefer a cheaper, longer route.
    pub hop_weight: f32,
    pub excluded_channels: &'a [Scid],
    /// Returns whether a channel of `source` can carry `amount` now.
    pub is_first_hop_usable: &'a dyn Fn(Scid) -> bool,
}

#[derive(Clone, Copy, Default)]
struct Penalty {
    hop_count: f32,
    updated_at: Timestamp,
    /// Smaller amounts are not affected.
    min_amount: Msat,
}

pub struct Router {
    pub graph: GraphOverlay,
    search: Search,
    /// Keyed by payer and payee index.
    edge_penalties: HashMap<(u32, u32), Penalty>,
    node_penalties: HashMap<u32, Penalty>,
    pruned_at: Timestamp,
}

impl Penalty {
    fn evaluate(&self, now: Timestamp, amount: Msat) -> f32 {
        let remaining_ms = PENALTY_DURATION_MS.saturating_sub(now.ms_since(self.updated_at));
        if amount < self.min_amount { 0.0 } else { self.hop_count * remaining_ms as f32 / PENALTY_DURATION_MS as f32 }
    }

    fn increase(&mut self, now: Timestamp, hop_count: f32, min_amount: Msat) {
        let hop_count = (self.evaluate(now, self.min_amount) + hop_count).min(MAX_PENALTY);
        *self = Self { hop_count, updated_at: now, min_amount };
    }
}

impl Router {
    pub fn new(graph: Arc<Graph>) -> Self {
        Self {
            graph: GraphOverlay::new(graph),
            search: Search::default(),
            edge_penalties: HashMap::default(),
            node_penalties: HashMap::default(),
            pruned_at: Timestamp(0),
        }
    }

    /// Returns the route of least cost. The search prices every edge at `query.amount`, without later hops' fees.
    pub fn find_route(&mut self, query: &RouteQuery) -> Option<Vec<RouteHop>> {
        let (source, target) = (self.graph.find_node_index(&query.source)?, self.graph.find_node_index(&query.target)?);
        if source == target {
            return None;
        }
        self.prune_penalties(query.now);
        let graph = &self.graph;
        let small_node_penalty = SMALL_NODE_PENALTY * query.excluded_channels.len().saturating_sub(1) as f32;
        let get_penalty = |edge: PathEdge| {
            if edge.payer == source || !query.excluded_channels.is_empty() {
                let scid = Scid(edge.get_scid(graph));
                if query.excluded_channels.contains(&scid)
                    || (edge.payer == source && !(query.is_first_hop_usable)(scid))
                {
                    return f32::INFINITY;
                }
            }
            let penalties = [self.edge_penalties.get(&(edge.payer, edge.payee)), self.node_penalties.get(&edge.payer)];
            let mut sum =
                penalties.into_iter().flatten().map(|penalty| penalty.evaluate(query.now, query.amount)).sum();
            if small_node_penalty > 0.0 && edge.payer != source {
                sum += small_node_penalty / graph.get_adjacency(edge.payer).edges.len() as f32;
            }
            sum
        };
        let path =
            self.search.find_path(graph, [source, target], query.amount.0 as f32, query.hop_weight, get_penalty)?;
        let to_hop = |path_edge: &PathEdge| {
            let scid = path_edge.get_scid(graph);
            let edge = self.find_edges(path_edge.payer, path_edge.payee).find(|edge| edge.scid == scid)?;
            Some(self.build_hop(edge, path_edge.payee))
        };
        path.iter().map(to_hop).collect()
    }

    /// Chooses a channel for each step from `query.source` through `nodes`. Among parallel channels it prefers the
    /// cheapest that accepts the amount. Returns `None` if a step has no channel.
    pub fn resolve_route(&self, query: &RouteQuery, nodes: &[NodeId]) -> Option<Vec<RouteHop>> {
        let source = self.graph.find_node_index(&query.source)?;
        let mut payer = source;
        let mut route = Vec::with_capacity(nodes.len());
        for node_id in nodes {
            let payee = self.graph.find_node_index(node_id)?;
            let edge = self.find_edges(payer, payee).min_by_key(|edge| {
                let policy = edge.to_policy();
                let is_usable = policy.max_htlc_count > 0
                    && (policy.min_htlc_msat..=policy.max_htlc_msat).contains(&query.amount)
                    && (payer != source || (query.is_first_hop_usable)(Scid(edge.scid)));
                (!is_usable, policy.compute_success_fee(query.amount), edge.scid)
            })?;
            route.push(self.build_hop(edge, payee));
            payer = payee;
        }
        Some(route)
    }

    /// Records that `payer` did not forward to `payee`, for a reason that applies from `min_amount` upwards.
    pub fn penalize_channel(&mut self, now: Timestamp, payer: &NodeId, payee: &NodeId, min_amount: Msat) {
        if let Some(key) = self.graph.find_node_index(payer).zip(self.graph.find_node_index(payee)) {
            self.edge_penalties.entry(key).or_default().increase(now, CHANNEL_FAILURE_PENALTY, min_amount);
            self.node_penalties.entry(key.0).or_default().increase(now, REFUSING_NODE_PENALTY, Msat::ZERO);
        }
    }

    /// Records that a node is unavailable as a forwarder.
    pub fn penalize_node(&mut self, now: Timestamp, node_id: &NodeId) {
        if let Some(node_index) = self.graph.find_node_index(node_id) {
            self.node_penalties.entry(node_index).or_default().increase(now, UNAVAILABLE_NODE_PENALTY, Msat::ZERO);
        }
    }

    fn prune_penalties(&mut self, now: Timestamp) {
        if now.ms_since(self.pruned_at) >= PENALTY_DURATION_MS {
            self.pruned_at = now;
            self.edge_penalties.retain(|_, penalty| now.ms_since(penalty.updated_at) < PENALTY_DURATION_MS);
            self.node_penalties.retain(|_, penalty| now.ms_since(penalty.updated_at) < PENALTY_DURATION_MS);
        }
    }

    fn find_edges(&self, payer: u32, payee: u32) -> impl Iterator<Item = &Edge> {
        let adjacency = self.graph.get_adjacency(payer);
        adjacency
            .outgoing
            .iter()
            .zip(adjacency.edges)
            .filter(move |(cost, _)| cost.neighbor == payee)
            .map(|(_, edge)| edge)
    }

    fn build_hop(&self, edge: &Edge, payee_index: u32) -> RouteHop {
        let (payee, onion_key) = self.graph.get_keys(payee_index);
        RouteHop { scid: Scid(edge.scid), policy: edge.to_policy(), payee, onion_key }
    }
}
