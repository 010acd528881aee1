//! The search for one route under all limits of a query.

use sablewire_proto::{Scid, Timestamp};

use crate::{
    cost::CostTerms,
    exact_search::find_exact_path,
    fast_search::find_fast_path,
    knowledge::Knowledge,
    query::Limit,
    route::{Path, RouteHop, check_path},
    scorer::EdgeScorer,
};

/// A path over the fee limit is first searched again with these shares of the hop cost, which favour low fees.
const HOP_COST_FACTORS: [f32; 2] = [1.0 / 4.0, 1.0 / 32.0];

/// The cheapest path whose edges each accept the delivered amount.
pub(crate) struct CheapestPath<'a> {
    pub nodes: Vec<u32>,
    pub path: Path<'a>,
    pub cost: CostTerms,
}

impl CheapestPath<'_> {
    /// Returns whether a channel of the path has lacked the balance, and is due for a probe.
    pub fn is_probe(&self, knowledge: &Knowledge, now: Timestamp) -> bool {
        let mut hops =
            self.nodes.iter().zip(&self.path).map(|(payer, (edge, payee))| ((*payer, *payee), Scid(edge.scid)));
        hops.any(|hop| knowledge.liquidity.has_stale_failure(now, hop))
    }
}

pub(crate) fn find_cheapest_path<'a>(scorer: &EdgeScorer<'a>) -> Option<CheapestPath<'a>> {
    let nodes = find_fast_path(scorer)?;
    let (path, cost) = scorer.select_channels(&nodes)?;
    Some(CheapestPath { nodes, path, cost })
}

/// Returns a route of low cost that meets every limit and repeats no node. `path` is that of `find_cheapest_path`.
///
/// It usually meets them. While a path violates a limit, the next search enforces all limits up to that one, so the
/// search that finds nothing identifies the limit that stops the payment.
pub(crate) fn enforce_limits<'a>(scorer: &EdgeScorer<'a>, path: Option<Path<'a>>) -> Result<Vec<RouteHop>, Limit> {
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
        path = path.or_else(|| find_exact_path(scorer, limit));
    }
}
