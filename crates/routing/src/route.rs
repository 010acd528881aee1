//! The exact amounts, fees and expiries of a route, and their check against a query.

use sablewire_proto::{MAX_EXPIRY_TICKS, Msat, NodeId, OnionKey, Scid, graph::ChannelPolicy};

use crate::{
    graph::{Edge, find_edge_index},
    knowledge::Hop,
    overlay::GraphOverlay,
    query::{Limit, RouteQuery},
};

/// One channel of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouteHop {
    pub scid: Scid,
    /// The payer's policy.
    pub policy: ChannelPolicy,
    pub payee: NodeId,
    pub onion_key: OnionKey,
    pub htlc: HtlcTerms,
}

/// The HTLC on one hop, including the fees and expiry deltas of all later hops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HtlcTerms {
    pub amount: Msat,
    pub upfront_fee: Msat,
    /// The ticks from now to the expiry.
    pub expiry_ticks: u64,
}

/// Each edge from the source to the target, with its payee's index.
pub(crate) type Path<'a> = Vec<(&'a Edge, u32)>;

impl HtlcTerms {
    /// Returns the HTLC that a forwarder with `policy` requires in order to send this one.
    pub(crate) fn add_forwarder(self, policy: &ChannelPolicy) -> Self {
        let upfront_fee = policy.compute_upfront_fee(self.amount, self.expiry_ticks.min(MAX_EXPIRY_TICKS));
        Self {
            amount: self.amount.saturating_add(policy.compute_success_fee(self.amount)),
            upfront_fee: self.upfront_fee.saturating_add(upfront_fee),
            expiry_ticks: self.expiry_ticks.saturating_add(policy.expiry_delta_ticks()),
        }
    }

    /// Returns what the HTLC takes from its payer's balance.
    pub fn compute_debit(self) -> Msat {
        self.amount.saturating_add(self.upfront_fee)
    }
}

/// Works backwards from the target. Returns `None` if a payee has not announced its onion key.
pub(crate) fn price_path(graph: &GraphOverlay, query: &RouteQuery, path: &Path) -> Option<Vec<RouteHop>> {
    let total_delta: u64 = path.iter().skip(1).map(|(edge, _)| edge.to_policy().expiry_delta_ticks()).sum();
    let max_final_ticks = query.expiry.max_ticks.saturating_sub(total_delta);
    let expiry_ticks = query.expiry.final_ticks.min(max_final_ticks).max(query.expiry.min_final_ticks);
    let mut htlc = HtlcTerms { amount: query.amount, upfront_fee: Msat::ZERO, expiry_ticks };
    let mut route: Vec<RouteHop> = Vec::with_capacity(path.len());
    for &(edge, payee_index) in path.iter().rev() {
        if let Some(next_hop) = route.last() {
            htlc = htlc.add_forwarder(&next_hop.policy);
        }
        let (payee, onion_key) = graph.get_keys(payee_index);
        route.push(RouteHop { scid: Scid(edge.scid), policy: edge.to_policy(), payee, onion_key: onion_key?, htlc });
    }
    route.reverse();
    Some(route)
}

/// Returns the nodes and the edges of `route` from `source`, or `None` if `graph` lacks one of its channels.
pub(crate) fn trace_route<'a>(
    graph: &'a GraphOverlay,
    source: u32,
    route: &[RouteHop],
) -> Option<(Vec<u32>, Path<'a>)> {
    let (mut payer, mut path) = (source, Path::with_capacity(route.len()));
    for hop in route {
        let adjacency = graph.get_adjacency(payer);
        let index = find_edge_index(adjacency.edges, hop.scid).ok()?;
        payer = Some(adjacency.outgoing[index].neighbor).filter(|payee| graph.get_keys(*payee).0 == hop.payee)?;
        path.push((&adjacency.edges[index], payer));
    }
    Some((std::iter::once(source).chain(path.iter().map(|(_, payee)| *payee)).collect(), path))
}

/// As `trace_route`, for the tables of the router's knowledge.
pub(crate) fn trace_hops(graph: &GraphOverlay, source: &NodeId, route: &[RouteHop]) -> Option<Vec<Hop>> {
    let (nodes, _) = trace_route(graph, graph.find_node_index(source)?, route)?;
    Some(nodes.windows(2).zip(route).map(|(pair, hop)| ((pair[0], pair[1]), hop.scid)).collect())
}

/// Prices a path that is not empty. The error is the first limit that it violates.
pub(crate) fn check_path(graph: &GraphOverlay, query: &RouteQuery, path: &Path) -> Result<Vec<RouteHop>, Limit> {
    let route = price_path(graph, query, path).ok_or(Limit::Connectivity)?;
    let debit = query.compute_required_balance(route[0].htlc);
    let violations = [
        (Limit::HopCount, route.len() > query.max_hop_count),
        (Limit::Balance, (query.get_spendable_balance)(route[0].scid).is_none_or(|balance| debit > balance)),
        (Limit::ChannelMaximum, route.iter().zip(path).any(|(hop, (edge, _))| hop.htlc.amount > edge.max_amount())),
        (Limit::ChannelMinimum, route.iter().any(|hop| hop.htlc.amount < hop.policy.min_htlc_msat)),
        (Limit::UpfrontFeeRate, route[1..].iter().any(|hop| hop.policy.upfront_fee_ppm > query.max_upfront_fee_ppm)),
        (Limit::Expiry, route[0].htlc.expiry_ticks > query.expiry.max_ticks),
        (Limit::Fee, query.compute_fee(route[0].htlc) > query.max_fee),
    ];
    violations.into_iter().find(|(_, is_violated)| *is_violated).map_or(Ok(route), |(limit, _)| Err(limit))
}
