//! The search for one route under all limits of a query.

use sablewire_proto::{Scid, Timestamp};

use crate::{
    cost::CostTerms,
    exact_search::find_exact_path,
    fast_search::find_fast_path,
    knowledge::Knowledge,
    probes::justifies_probe,
    query::Limit,
    route::{Path, RouteHop, check_path, trace_route},
    scorer::EdgeScorer,
};

/// A path over the fee limit is first searched again with these shares of the hop cost, which favour low fees.
const HOP_COST_FACTORS: [f32; 2] = [1.0 / 4.0, 1.0 / 32.0];

/// The cheapest path whose edges each accept the delivered amount.
struct CheapestPath<'a> {
    nodes: Vec<u32>,
    path: Path<'a>,
    cost: CostTerms,
}

pub(crate) struct FoundRoute {
    pub route: Vec<RouteHop>,
    pub cost: Option<CostTerms>,
    /// The nodes of `route`, if it is the cheapest path.
    pub cheapest_nodes: Option<Vec<u32>>,
    /// A better route over a channel that has lacked the balance.
    pub probe: Option<Vec<RouteHop>>,
}

/// The time of the exact search grows with the graph.
pub(crate) struct ExactSearchUse {
    pub is_allowed: bool,
    /// If it is not allowed, the result then means nothing.
    pub is_needed: bool,
}

impl CheapestPath<'_> {
    /// Returns whether a channel of the path has lacked the balance, and is due for a probe.
    fn is_probe(&self, knowledge: &Knowledge, now: Timestamp) -> bool {
        let mut hops =
            self.nodes.iter().zip(&self.path).map(|(payer, (edge, payee))| ((*payer, *payee), Scid(edge.scid)));
        hops.any(|hop| knowledge.liquidity.has_stale_failure(now, hop))
    }
}

/// Returns a route of low cost that meets every limit and repeats no node.
pub(crate) fn search_route(
    scorer: &EdgeScorer,
    may_probe: bool,
    exact_search: &mut ExactSearchUse,
) -> Result<FoundRoute, Limit> {
    let &EdgeScorer { graph, query, knowledge, endpoints: [source, _], .. } = scorer;
    let may_probe = may_probe && !knowledge.liquidity.is_empty();
    let mut cheapest = if may_probe { find_cheapest_path(&scorer.ignore_stale_failures()) } else { None };
    let probe = cheapest.take_if(|path| path.is_probe(knowledge, query.now));
    if !may_probe || probe.is_some() {
        cheapest = find_cheapest_path(scorer);
    }
    let (route, cost, cheapest_nodes) = match cheapest.map(|path| (check_path(graph, query, &path.path), path)) {
        Some((Ok(route), CheapestPath { nodes, cost, .. })) => (route, Some(cost), Some(nodes)),
        cheapest => {
            let route = enforce_limits(scorer, cheapest.map(|(_, cheapest)| cheapest.path), exact_search)?;
            let rating = trace_route(graph, source, &route).and_then(|(nodes, _)| scorer.select_channels(&nodes));
            (route, rating.map(|(_, cost)| cost), None)
        }
    };
    let probe = probe.and_then(|probe| check_path(graph, query, &probe.path).ok()).filter(|probe| {
        let saving = route[0].htlc.amount.saturating_sub(probe[0].htlc.amount);
        probe.len() < route.len() || justifies_probe(saving, probe[0].htlc.upfront_fee)
    });
    Ok(FoundRoute { route, cost, cheapest_nodes, probe })
}

fn find_cheapest_path<'a>(scorer: &EdgeScorer<'a>) -> Option<CheapestPath<'a>> {
    let nodes = find_fast_path(scorer)?;
    let (path, cost) = scorer.select_channels(&nodes)?;
    Some(CheapestPath { nodes, path, cost })
}

/// Returns a route that meets every limit. `path` is that of `find_cheapest_path`.
///
/// While a path violates a limit, the next search enforces all limits up to that one, so the
/// search that finds nothing identifies the limit that stops the payment.
fn enforce_limits<'a>(
    scorer: &EdgeScorer<'a>,
    path: Option<Path<'a>>,
    exact_search: &mut ExactSearchUse,
) -> Result<Vec<RouteHop>, Limit> {
    let &EdgeScorer { graph, query, .. } = scorer;
    // It ignores fees, so a failure is conclusive unless it enforces the channels' minimums.
    let find_relaxed_path = |last_limit| Some(find_cheapest_path(&scorer.relax_limits(last_limit))?.path);
    let mut path = path.or_else(|| find_relaxed_path(Limit::Connectivity));
    let mut limit = Limit::Connectivity;
    loop {
        match check_path(graph, query, &path.ok_or(limit)?) {
            Ok(route) => return Ok(route),
            Err(violated_limit) => limit = violated_limit,
        }
        path = None;
        if matches!(limit, Limit::Balance | Limit::ChannelMaximum) {
            let meets_limit = |path: &Path| check_path(graph, query, path).err().is_none_or(|next| next > limit);
            path = Some(find_relaxed_path(limit).ok_or(limit)?).filter(meets_limit);
        }
        if limit == Limit::Fee {
            let find_path = |factor| Some(find_cheapest_path(&scorer.scale_hop_cost(factor))?.path);
            path =
                HOP_COST_FACTORS.into_iter().map_while(find_path).find(|path| check_path(graph, query, path).is_ok());
        }
        if path.is_none() {
            exact_search.is_needed = true;
            path = exact_search.is_allowed.then(|| find_exact_path(scorer, limit)).flatten();
        }
    }
}
