//! Lets other threads search for a busy sender, on a recent copy of its router.
//!
//! Their result is only a proposal. The router rates it again with what it knows by then, and otherwise searches itself.

use std::sync::Arc;

use foldhash::HashMap;
use sablewire_proto::{Msat, NodeId, Scid, Timestamp};

use crate::{
    cost::CostTerms,
    knowledge::Knowledge,
    overlay::GraphOverlay,
    query::{AttemptKind, RouteQuery},
    router::Router,
    scorer::EdgeScorer,
    search::{CheapestPath, find_cheapest_path},
};

/// A copy takes about as long as two searches.
const MAX_COPY_AGE_MS: u64 = 10;
/// The increase of a proposal's cost, in hops, that causes no new search. It allows for the attempts that have started meanwhile.
const COST_TOLERANCE: f32 = 0.5;

struct RouterCopy {
    graph: Arc<GraphOverlay>,
    knowledge: Knowledge,
    source: NodeId,
    /// The spendable balance and the round trip in ms of each usable channel.
    first_hops: HashMap<Scid, (Msat, u16)>,
    created_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct SearchAhead {
    copy: Option<Arc<RouterCopy>>,
    proposal: Option<ProposedPath>,
}

/// A search that any thread can run.
pub struct PathSearch {
    copy: Arc<RouterCopy>,
    target: NodeId,
    amount: Msat,
    may_probe: bool,
}

pub struct ProposedPath {
    /// `nodes` are indices in it.
    graph: Arc<GraphOverlay>,
    nodes: Vec<u32>,
    amount: Msat,
    cost: CostTerms,
}

impl PathSearch {
    /// Returns `None` if there is no path, or if the router has to decide on a probe.
    pub fn run(self) -> Option<ProposedPath> {
        let RouterCopy { graph, knowledge, source, first_hops, created_at } = &*self.copy;
        let query = RouteQuery {
            now: *created_at,
            get_spendable_balance: &|scid| first_hops.get(&scid).map(|(balance, _)| *balance),
            get_round_trip_ms: &|scid| first_hops.get(&scid).map_or(0, |(_, round_trip_ms)| *round_trip_ms),
            ..RouteQuery::new(*source, self.target, self.amount)
        };
        let scorer = EdgeScorer::new(graph, knowledge, &query).ok()?;
        let CheapestPath { nodes, cost, .. } = match self.may_probe {
            true => {
                find_cheapest_path(&scorer.ignore_stale_failures()).filter(|path| !path.is_probe(knowledge, query.now))
            }
            false => find_cheapest_path(&scorer),
        }?;
        Some(ProposedPath { graph: Arc::clone(graph), nodes, amount: self.amount, cost })
    }
}

impl SearchAhead {
    /// Returns the proposal for the query of `scorer`, with the cost that its search has found.
    pub fn take_path<'a>(&mut self, scorer: &EdgeScorer<'a>) -> Option<CheapestPath<'a>> {
        let ProposedPath { graph, nodes, amount, cost } = self.proposal.take()?;
        let is_current = Arc::ptr_eq(&graph, &self.copy.as_ref()?.graph) && graph.revision == scorer.graph.revision;
        if !is_current || [nodes[0], nodes[nodes.len() - 1]] != scorer.endpoints || amount != scorer.query.amount {
            return None;
        }
        let (model, (path, current_cost)) = (scorer.model, scorer.select_channels(&nodes)?);
        let max_cost = model.evaluate_terms(cost) + COST_TOLERANCE * model.hop_cost;
        (model.evaluate_terms(current_cost) <= max_cost).then_some(CheapestPath { nodes, path, cost })
    }
}

impl Router {
    /// Returns the search that `find_route` would begin with, unless it has a cached path or `query` is that of a retry.
    pub fn prepare_search(&mut self, query: &RouteQuery) -> Option<PathSearch> {
        let Self { graph, knowledge, cache, probe_budget, search_ahead, .. } = self;
        knowledge.remove_expired(query.now);
        cache.remove_expired(query.now, graph.revision);
        let scorer = EdgeScorer::new(graph, knowledge, query).ok().filter(|_| query.is_cacheable())?;
        if cache.find_path(&scorer).is_some() {
            return None;
        }
        let previous = search_ahead.copy.take().filter(|copy| copy.graph.revision == graph.revision);
        let copy = match previous {
            Some(copy) if copy.source == query.source && query.now.ms_since(copy.created_at) < MAX_COPY_AGE_MS => copy,
            previous => {
                let scids = graph.get_adjacency(scorer.endpoints[0]).edges.iter().map(|edge| Scid(edge.scid));
                let describe_hop =
                    |scid| Some((scid, ((query.get_spendable_balance)(scid)?, (query.get_round_trip_ms)(scid))));
                Arc::new(RouterCopy {
                    graph: previous.map_or_else(|| Arc::new(graph.clone()), |copy| Arc::clone(&copy.graph)),
                    knowledge: knowledge.copy_for_search(),
                    source: query.source,
                    first_hops: scids.filter_map(describe_hop).collect(),
                    created_at: query.now,
                })
            }
        };
        search_ahead.copy = Some(Arc::clone(&copy));
        let may_probe = query.kind == AttemptKind::First && probe_budget.has_probe() && !knowledge.liquidity.is_empty();
        Some(PathSearch { copy, target: query.target, amount: query.amount, may_probe })
    }

    /// The next `find_route` uses `path` if it suits that query.
    pub fn propose_path(&mut self, path: Option<ProposedPath>) {
        self.search_ahead.proposal = path;
    }
}
