//! Lets a busy sender plan a payment without searching.
//!
//! While the router has a [`SearchLog`], a call that would search records its query there, and fails. The caller lets a
//! [`RouterCopy`](crate::RouterCopy) answer it on another thread, and then plans again with the same log. An answer is only a
//! proposal: the router checks it against its current state, in a time that does not depend on the size of the graph.

use std::sync::Arc;

use sablewire_proto::{Msat, NodeId, Scid, Timestamp};

use crate::{
    parts::PaymentPlan,
    query::{AttemptKind, ExpiryLimits, Limit, RouteQuery},
    route::{RouteHop, check_path, trace_route},
    router::Router,
    scorer::EdgeScorer,
    search::FoundRoute,
    search_job::{FirstHop, FirstHops},
};

/// The increase of a route's cost, in hops, that causes one further search. Every failure that is learned adds more.
const COST_TOLERANCE: f32 = 3.0;
/// After this many answers for one attempt, the router searches itself, so that planning ends.
const MAX_ANSWER_COUNT: usize = 8;

/// The terms of a [`RouteQuery`] that an answer must have been found for.
#[derive(PartialEq)]
pub(crate) struct QueryTerms {
    pub source: NodeId,
    pub target: NodeId,
    amount: Msat,
    max_fee: Msat,
    upfront_fee_count: u64,
    max_hop_count: usize,
    max_upfront_fee_ppm: u32,
    pending_amount: Msat,
    excluded_channels: Vec<Scid>,
    kind: AttemptKind,
    has_extra_first_hops: bool,
}

pub(crate) enum Operation {
    Route { may_probe: bool },
    Split { route: Result<Vec<RouteHop>, Limit>, max_part_count: usize },
}

pub(crate) struct SearchRequest {
    pub operation: Operation,
    pub query: QueryTerms,
    /// It can change with every tick, so an answer is priced again instead.
    expiry: ExpiryLimits,
    /// Unless they are those of the router's copy.
    pub first_hops: Option<Arc<FirstHops>>,
    /// Its time grows with the graph.
    pub is_slow: bool,
}

pub(crate) enum SearchResult {
    Route(Result<FoundRoute, Limit>),
    Split(Result<PaymentPlan, Limit>),
}

struct Answer {
    query: QueryTerms,
    result: SearchResult,
    first_hops: Arc<FirstHops>,
}

/// The deferred searches for one attempt of a payment.
#[derive(Default)]
pub struct SearchLog {
    pub(crate) pending: Option<SearchRequest>,
    answers: Vec<Answer>,
    has_skipped_search: bool,
}

impl QueryTerms {
    fn new(query: &RouteQuery) -> Self {
        let &RouteQuery { source, target, amount, max_fee, upfront_fee_count, max_hop_count, kind, .. } = query;
        Self {
            source,
            target,
            amount,
            max_fee,
            upfront_fee_count,
            max_hop_count,
            max_upfront_fee_ppm: query.max_upfront_fee_ppm,
            pending_amount: query.pending_amount,
            excluded_channels: query.excluded_channels.to_vec(),
            kind,
            has_extra_first_hops: query.has_extra_first_hops,
        }
    }
}

impl SearchRequest {
    fn new(scorer: &EdgeScorer, operation: Operation) -> Self {
        let &EdgeScorer { graph, query, endpoints: [source, _], .. } = scorer;
        let first_hops = query.has_extra_first_hops.then(|| {
            let adjacency = graph.get_adjacency(source);
            let first_hops = adjacency.edges.iter().zip(adjacency.outgoing).filter_map(|(edge, terms)| {
                let (scid, peer) = (Scid(edge.scid), graph.get_keys(terms.neighbor).0);
                let (balance, round_trip_ms) = ((query.get_spendable_balance)(scid)?, (query.get_round_trip_ms)(scid));
                Some((scid, FirstHop { peer, balance, round_trip_ms, forwarding_round_trip_ms: round_trip_ms }))
            });
            Arc::new(first_hops.collect())
        });
        let is_slow = matches!(operation, Operation::Split { .. });
        Self { operation, query: QueryTerms::new(query), expiry: query.expiry, first_hops, is_slow }
    }

    pub fn to_query<'a>(
        &'a self,
        now: Timestamp,
        get_spendable_balance: &'a dyn Fn(Scid) -> Option<Msat>,
        get_round_trip_ms: &'a dyn Fn(Scid) -> u16,
    ) -> RouteQuery<'a> {
        let QueryTerms { source, target, amount, max_fee, upfront_fee_count, max_hop_count, kind, .. } = self.query;
        RouteQuery {
            source,
            target,
            amount,
            now,
            max_fee,
            upfront_fee_count,
            max_hop_count,
            max_upfront_fee_ppm: self.query.max_upfront_fee_ppm,
            pending_amount: self.query.pending_amount,
            expiry: self.expiry,
            excluded_channels: &self.query.excluded_channels,
            kind,
            has_extra_first_hops: self.query.has_extra_first_hops,
            get_spendable_balance,
            get_round_trip_ms,
        }
    }
}

impl SearchLog {
    /// Returns `None` without a pending search, and otherwise whether that takes a time that grows with the graph.
    pub fn is_pending_search_slow(&self) -> Option<bool> {
        self.pending.as_ref().map(|request| request.is_slow)
    }

    /// Gives up the pending search. Every further search of this log fails, and every split returns its single route.
    pub fn skip_search(&mut self) {
        (self.pending, self.has_skipped_search) = (None, true);
    }

    pub(crate) fn record_answer(&mut self, result: SearchResult, first_hops: Arc<FirstHops>) {
        self.answers.extend(self.pending.take().map(|request| Answer { query: request.query, result, first_hops }));
    }

    /// Records a search unless one is pending or skipped. Returns false if the caller has to run it.
    pub(crate) fn defer_search(&mut self, scorer: &EdgeScorer, operation: Operation) -> bool {
        if self.pending.is_none() && !self.has_skipped_search {
            if self.answers.len() >= MAX_ANSWER_COUNT {
                return false;
            }
            self.pending = Some(SearchRequest::new(scorer, operation));
        }
        true
    }

    pub(crate) fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }

    /// Returns the answer to `find_route`, priced again. The inner `None` means that it is outdated.
    pub(crate) fn find_route(&self, scorer: &EdgeScorer) -> Option<Option<Result<FoundRoute, Limit>>> {
        let mut answers = self.list_answers(scorer.query).filter_map(|answer| match &answer.result {
            SearchResult::Route(result) => Some((result, &answer.first_hops)),
            SearchResult::Split(_) => None,
        });
        Some(match answers.next()? {
            (Ok(found), _) => revise_route(scorer, found, answers.next().is_some()).map(Ok),
            (Err(limit), first_hops) => (!has_new_first_hop(scorer, first_hops)).then_some(Err(*limit)),
        })
    }

    /// Returns the answer to `split_payment`. The first hops check a part's balance when it is sent.
    pub(crate) fn find_split(&self, query: &RouteQuery) -> Option<&Result<PaymentPlan, Limit>> {
        self.list_answers(query).find_map(|answer| match &answer.result {
            SearchResult::Split(result) => Some(result),
            SearchResult::Route(_) => None,
        })
    }

    /// The newest is the first.
    fn list_answers(&self, query: &RouteQuery) -> impl Iterator<Item = &Answer> {
        let terms = QueryTerms::new(query);
        self.answers.iter().rev().filter(move |answer| answer.query == terms)
    }
}

/// Returns `found` at the current prices, if it still meets the limits and, unless `accepts_any_cost`, is about as cheap.
fn revise_route(scorer: &EdgeScorer, found: &FoundRoute, accepts_any_cost: bool) -> Option<FoundRoute> {
    let &EdgeScorer { graph, query, model, endpoints: [source, _], .. } = scorer;
    let price_route = |route: &[RouteHop]| check_path(graph, query, &trace_route(graph, source, route)?.1).ok();
    let (nodes, path) = trace_route(graph, source, &found.route)?;
    let mut route = None;
    // It has no rating if a channel's minimum exceeds the delivered amount.
    if let Some(cost) = found.cost {
        let (selected_path, current_cost) = scorer.select_channels(&nodes)?;
        let max_cost = model.evaluate_terms(cost) + COST_TOLERANCE * model.hop_cost;
        if !accepts_any_cost && model.evaluate_terms(current_cost) > max_cost {
            return None;
        }
        route = check_path(graph, query, &selected_path).ok();
    }
    let route = route.or_else(|| check_path(graph, query, &path).ok())?;
    let cheapest_nodes = found.cheapest_nodes.as_ref().map(|_| nodes);
    Some(FoundRoute { route, cost: found.cost, cheapest_nodes, probe: found.probe.as_deref().and_then(price_route) })
}

/// Returns whether the source can now pay the amount on a channel on which it could not with `first_hops`.
fn has_new_first_hop(scorer: &EdgeScorer, first_hops: &FirstHops) -> bool {
    let &EdgeScorer { graph, query, endpoints: [source, _], .. } = scorer;
    graph.get_adjacency(source).edges.iter().map(|edge| Scid(edge.scid)).any(|scid| {
        let limit_balance = |balance: Msat| balance >= query.amount;
        (query.get_spendable_balance)(scid).map(limit_balance)
            > first_hops.get(&scid).map(|hop| limit_balance(hop.balance))
    })
}

impl Router {
    /// Defers the following searches to `log`, until [`Self::take_search_log`].
    pub fn set_search_log(&mut self, log: SearchLog) {
        self.search_log = Some(log);
    }

    pub fn take_search_log(&mut self) -> Option<SearchLog> {
        self.search_log.take()
    }

    /// Returns whether a search has been deferred. The results since then mean nothing.
    pub fn has_pending_search(&self) -> bool {
        self.search_log.as_ref().is_some_and(|log| log.pending.is_some())
    }

    /// Returns whether [`SearchLog::skip_search`] applies. A failed search then means nothing.
    pub fn has_skipped_search(&self) -> bool {
        self.search_log.as_ref().is_some_and(|log| log.has_skipped_search)
    }
}
