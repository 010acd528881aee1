//! Runs the deferred searches of a busy sender on another thread, on a recent copy of its router.

use std::{borrow::Cow, sync::Arc};

use foldhash::HashMap;
use sablewire_proto::{Msat, NodeId, Scid, Timestamp};

use crate::{
    deferral::{Operation, SearchLog, SearchRequest, SearchResult},
    knowledge::Knowledge,
    overlay::GraphOverlay,
    parts::plan_parts,
    route::trace_hops,
    router::Router,
    scorer::EdgeScorer,
    search::{ExactSearchUse, search_route},
};

/// A copy takes as long as several searches.
const MAX_COPY_AGE_MS: u64 = 10;
/// So many searches of one job count each other's routes as in flight. Fewer do not justify a further copy.
const MIN_SPREAD_SEARCH_COUNT: usize = 16;

/// A usable channel of the source.
#[derive(Clone, Copy)]
pub struct FirstHop {
    pub peer: NodeId,
    pub balance: Msat,
    pub round_trip_ms: u16,
    /// What the round trip is taken to be if `peer` is not the target.
    pub forwarding_round_trip_ms: u16,
}

impl FirstHop {
    pub fn get_round_trip_ms(&self, target: &NodeId) -> u16 {
        if self.peer == *target { self.round_trip_ms } else { self.forwarding_round_trip_ms }
    }
}

pub(crate) type FirstHops = HashMap<Scid, FirstHop>;

pub struct RouterCopy {
    graph: Arc<GraphOverlay>,
    knowledge: Knowledge,
    first_hops: Arc<FirstHops>,
    created_at: Timestamp,
}

/// The last copy of a router.
#[derive(Default)]
pub(crate) struct CopyCache {
    copy: Option<Arc<RouterCopy>>,
    /// The next search needs a new one.
    pub is_outdated: bool,
    /// An attempt has failed since.
    pub lacks_failure: bool,
}

impl Router {
    /// Returns a copy that has the current graph, and the knowledge and the first hops of at most 10 ms ago.
    pub fn copy_for_searches<I>(&mut self, now: Timestamp, list_first_hops: impl FnOnce() -> I) -> Arc<RouterCopy>
    where
        I: Iterator<Item = (Scid, FirstHop)>,
    {
        let previous = self.copy_cache.copy.as_ref().filter(|copy| copy.graph.revision == self.graph.revision);
        if let Some(copy) = previous
            && !self.copy_cache.is_outdated
            && now.ms_since(copy.created_at) < MAX_COPY_AGE_MS
        {
            return Arc::clone(copy);
        }
        let copy = Arc::new(RouterCopy {
            graph: previous.map_or_else(|| Arc::new(self.graph.clone()), |copy| Arc::clone(&copy.graph)),
            knowledge: self.knowledge.copy_for_search(),
            first_hops: Arc::new(list_first_hops().collect()),
            created_at: now,
        });
        self.copy_cache = CopyCache { copy: Some(Arc::clone(&copy)), ..CopyCache::default() };
        copy
    }
}

impl RouterCopy {
    /// Answers the pending search of each log, or marks it as slow.
    pub fn run_searches<'a>(&self, logs: impl ExactSizeIterator<Item = &'a mut SearchLog>) {
        let (mut knowledge, spreads_routes) = (Cow::Borrowed(&self.knowledge), logs.len() >= MIN_SPREAD_SEARCH_COUNT);
        for (log, id) in logs.zip(0..) {
            let Some(request) = &mut log.pending else { continue };
            let first_hops = Arc::clone(request.first_hops.as_ref().unwrap_or(&self.first_hops));
            let Some(result) = self.run_search(&knowledge, request, &first_hops) else {
                request.is_slow = true;
                continue;
            };
            if let (true, SearchResult::Route(Ok(found))) = (spreads_routes, &result)
                && let Some(hops) = trace_hops(&self.graph, &request.query.source, &found.route)
            {
                let amount = found.route[0].htlc.amount;
                knowledge.to_mut().in_flight.insert_attempt(&self.graph, self.created_at, id, hops, amount);
            }
            log.record_answer(result, first_hops);
        }
    }

    /// Returns `None` if the search is slow, and `request` is not marked so.
    fn run_search(
        &self,
        knowledge: &Knowledge,
        request: &SearchRequest,
        first_hops: &FirstHops,
    ) -> Option<SearchResult> {
        let get_spendable_balance = |scid| first_hops.get(&scid).map(|hop| hop.balance);
        let get_round_trip_ms =
            |scid| first_hops.get(&scid).map_or(0, |hop| hop.get_round_trip_ms(&request.query.target));
        let query = request.to_query(self.created_at, &get_spendable_balance, &get_round_trip_ms);
        let scorer = EdgeScorer::new(&self.graph, knowledge, &query);
        match &request.operation {
            &Operation::Route { may_probe } => {
                let mut exact_search = ExactSearchUse { is_allowed: request.is_slow, is_needed: false };
                let result = scorer.and_then(|scorer| search_route(&scorer, may_probe, &mut exact_search));
                (exact_search.is_allowed || !exact_search.is_needed).then_some(SearchResult::Route(result))
            }
            Operation::Split { route, max_part_count } => {
                Some(SearchResult::Split(scorer.and_then(|scorer| plan_parts(&scorer, route.clone(), *max_part_count))))
            }
        }
    }
}
