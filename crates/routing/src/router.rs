//! Route selection, and the feedback that attempts give to it.

use std::sync::Arc;

use sablewire_proto::{Msat, NodeId, Scid, Timestamp};

use crate::{
    cost::CostModel,
    exact_search::find_exact_path,
    fast_search::{AmountFilter, FastSearch, PathEdge},
    graph::{Edge, Graph},
    liquidity::LiquidityTable,
    overlay::GraphOverlay,
    penalties::Penalties,
    query::{Limit, RouteQuery},
    route::{HtlcTerms, Path, RouteHop, check_path, price_path},
};

/// A node with few channels costs an attacker little. From a payment's second failure on, each failure adds this
/// penalty in hops, divided by the forwarder's channel count.
const SMALL_NODE_PENALTY: f32 = 4.0;

/// What an attempt shows about the liquidity of its channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptOutcome {
    Settled,
    /// The payer of hop `hop_index` lacked the balance.
    InsufficientBalance {
        hop_index: usize,
    },
    /// The HTLC crossed `hop_count` channels and then failed for another reason.
    Failed {
        hop_count: usize,
    },
}

pub struct Router {
    pub graph: GraphOverlay,
    fast_search: FastSearch,
    penalties: Penalties,
    liquidity: LiquidityTable,
}

/// Rates edges for one query.
struct EdgeScorer<'a> {
    graph: &'a GraphOverlay,
    penalties: &'a Penalties,
    liquidity: &'a LiquidityTable,
    query: &'a RouteQuery<'a>,
    source: u32,
}

impl EdgeScorer<'_> {
    /// Returns an extra cost in hops, which is infinite for an unusable edge. `get_scid` can cost a cache miss.
    #[inline]
    fn get_penalty(&self, payer: u32, payee: u32, get_scid: impl Fn() -> Scid) -> f32 {
        let (query, is_first_hop) = (self.query, payer == self.source);
        let mut penalty = self.penalties.get_penalty(query.now, payer, payee);
        if !is_first_hop && query.excluded_channels.is_empty() && self.liquidity.is_empty() {
            return penalty;
        }
        let scid = get_scid();
        if query.excluded_channels.contains(&scid) || (is_first_hop && (query.get_spendable_balance)(scid).is_none()) {
            return f32::INFINITY;
        }
        if !is_first_hop {
            penalty += self.liquidity.get_penalty(query.now, (scid, payer), query.amount.0 as f32);
            if query.excluded_channels.len() > 1 {
                let channel_count = self.graph.get_adjacency(payer).edges.len();
                penalty += SMALL_NODE_PENALTY * (query.excluded_channels.len() - 1) as f32 / channel_count as f32;
            }
        }
        penalty
    }
}

impl Router {
    pub fn new(graph: Arc<Graph>) -> Self {
        Self {
            graph: GraphOverlay::new(graph),
            fast_search: FastSearch::default(),
            penalties: Penalties::default(),
            liquidity: LiquidityTable::default(),
        }
    }

    /// Returns a route of low cost that meets every limit of `query` and repeats no node.
    ///
    /// The fast search usually finds one. While a path violates a limit, the next search enforces all limits up to
    /// that one, so the search that finds nothing identifies the limit that stops the payment.
    pub fn find_route(&mut self, query: &RouteQuery) -> Result<Vec<RouteHop>, Limit> {
        self.remove_expired(query.now);
        let Self { graph, fast_search, penalties, liquidity } = self;
        let graph = &*graph;
        let endpoints @ [source, _] = match [query.source, query.target].map(|node| graph.find_node_index(&node)) {
            [Some(source), Some(target)] if source != target && graph.get_keys(target).1.is_some() => [source, target],
            _ => return Err(Limit::Connectivity),
        };
        let (scorer, model) = (EdgeScorer { graph, penalties, liquidity, query, source }, CostModel::new(query.amount));
        // It ignores fees, so a failure is conclusive unless it enforces the channels' minimums.
        let mut find_fast_path = |last_limit: Limit| {
            let get_penalty = |edge: PathEdge| {
                let lacks_balance = edge.payer == source
                    && last_limit >= Limit::Balance
                    && (query.get_spendable_balance)(edge.get_scid(graph)) < Some(query.amount);
                match lacks_balance {
                    true => f32::INFINITY,
                    false => scorer.get_penalty(edge.payer, edge.payee, || edge.get_scid(graph)),
                }
            };
            fast_search.find_path(graph, endpoints, model, AmountFilter::new(model.amount, last_limit), get_penalty)
        };
        let mut path = find_fast_path(Limit::Fee).or_else(|| find_fast_path(Limit::Connectivity));
        let mut limit = Limit::Connectivity;
        loop {
            match check_path(graph, query, &path.ok_or(limit)?) {
                Ok(route) => return Ok(route),
                Err(violated_limit) => limit = violated_limit,
            }
            path = None;
            if matches!(limit, Limit::Balance | Limit::ChannelMaximum) {
                let meets_limit = |path: &Path| check_path(graph, query, path).err().is_none_or(|next| next > limit);
                path = Some(find_fast_path(limit).ok_or(limit)?).filter(meets_limit);
            }
            let get_penalty = |payer, payee, scid| scorer.get_penalty(payer, payee, || scid);
            path = path.or_else(|| find_exact_path(graph, query, endpoints, limit, get_penalty));
        }
    }

    /// Chooses a channel for each step from `query.source` through `nodes`. Among parallel channels it prefers one that
    /// accepts the HTLC, then one that has not lacked the balance, then the cheapest. It fails only if a step has no
    /// channel, a node has not announced itself, or the fees exceed `query.max_fee`.
    pub fn resolve_route(&self, query: &RouteQuery, nodes: &[NodeId]) -> Result<Vec<RouteHop>, Limit> {
        let find_index = |node_id| self.graph.find_node_index(node_id).ok_or(Limit::Connectivity);
        let indices: Vec<u32> =
            std::iter::once(&query.source).chain(nodes).map(find_index).collect::<Result<_, _>>()?;
        let mut htlc =
            HtlcTerms { amount: query.amount, upfront_fee: Msat::ZERO, expiry_ticks: query.expiry.final_ticks };
        let mut path = Path::with_capacity(nodes.len());
        for (&payer, &payee) in indices.iter().zip(&indices[1..]).rev() {
            let rank_edge = |edge: &&Edge| {
                let (scid, policy) = (Scid(edge.scid), edge.to_policy());
                let is_usable = policy.max_htlc_count > 0
                    && (policy.min_htlc_msat..=edge.max_amount()).contains(&htlc.amount)
                    && (payer != indices[0]
                        || (query.get_spendable_balance)(scid) >= Some(query.compute_required_balance(htlc)));
                let failed_at = self.liquidity.find_failure_time(query.now, (scid, payer), query.amount.0 as f32);
                (!is_usable, failed_at, policy.compute_success_fee(htlc.amount), scid)
            };
            let edge = self.graph.find_edges(payer, payee).min_by_key(rank_edge).ok_or(Limit::Connectivity)?;
            htlc = htlc.add_forwarder(&edge.to_policy());
            path.push((edge, payee));
        }
        path.reverse();
        let route = price_path(&self.graph, query, &path).ok_or(Limit::Connectivity)?;
        let fee = query.compute_fee(route.first().ok_or(Limit::Connectivity)?.htlc);
        if fee > query.max_fee { Err(Limit::Fee) } else { Ok(route) }
    }

    /// Learns from an attempt to deliver `amount` over `hops`, which holds each channel with its payee.
    pub fn record_attempt(&mut self, now: Timestamp, hops: &[(Scid, NodeId)], amount: Msat, outcome: AttemptOutcome) {
        self.remove_expired(now);
        let amount = amount.0 as f32;
        let observed_hop_count = match outcome {
            AttemptOutcome::Settled => hops.len(),
            AttemptOutcome::InsufficientBalance { hop_index } => hop_index + 1,
            AttemptOutcome::Failed { hop_count } => hop_count,
        };
        // The source knows the balance of the first hop. The failure comes first, because an empty table ignores successes.
        for hop_index in (1..observed_hop_count.min(hops.len())).rev() {
            let ((_, payer), (scid, payee)) = (hops[hop_index - 1], hops[hop_index]);
            let [Some(payer), Some(payee)] = [payer, payee].map(|node_id| self.graph.find_node_index(&node_id)) else {
                continue;
            };
            let has_failed = outcome == AttemptOutcome::InsufficientBalance { hop_index };
            self.liquidity.record_result(now, (scid, payer), amount, has_failed);
            if has_failed {
                self.penalties.penalize_refusing_node(now, payer);
                // The rest of the capacity, of which `max_amount` is a lower bound, is the payee's or in flight.
                let capacity = self.graph.find_edge(payer, payee, scid).map_or(0, |edge| edge.max_amount().0);
                self.liquidity.raise_lower_bound(now, (scid, payee), capacity as f32 - amount);
            } else if outcome == AttemptOutcome::Settled {
                self.liquidity.shift_bounds((scid, payer), -amount);
                self.liquidity.shift_bounds((scid, payee), amount);
                self.liquidity.raise_lower_bound(now, (scid, payee), amount);
            }
        }
    }

    /// Records that `payer` did not forward to `payee`, for another reason than its balance.
    pub fn penalize_pair(&mut self, now: Timestamp, payer: &NodeId, payee: &NodeId) {
        if let Some((payer, payee)) = self.graph.find_node_index(payer).zip(self.graph.find_node_index(payee)) {
            self.penalties.penalize_pair(now, payer, payee);
            self.penalties.penalize_refusing_node(now, payer);
        }
    }

    /// Records that a node is unavailable as a forwarder.
    pub fn penalize_node(&mut self, now: Timestamp, node_id: &NodeId) {
        if let Some(node_index) = self.graph.find_node_index(node_id) {
            self.penalties.penalize_unavailable_node(now, node_index);
        }
    }

    fn remove_expired(&mut self, now: Timestamp) {
        self.penalties.remove_expired(now);
        self.liquidity.remove_expired(now);
    }
}
