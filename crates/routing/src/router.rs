//! Route selection, and the feedback that attempts give to it.

use std::{mem::take, sync::Arc};

use sablewire_proto::{Msat, NodeId, Scid, Timestamp, graph::GraphUpdate};

use crate::{
    cache::RouteCache,
    deferral::{Operation, SearchLog},
    graph::{Edge, Graph},
    knowledge::{AttemptOutcome, Hop, HopResult, Knowledge},
    latency::AttemptTiming,
    overlay::GraphOverlay,
    parts::{NEGLIGIBLE_SHARE_DIVISOR, PaymentPlan, is_likely, plan_parts},
    probes::ProbeBudget,
    query::{AttemptKind, Limit, RouteQuery},
    route::{HtlcTerms, Path, RouteHop, check_path, price_path},
    scorer::EdgeScorer,
    search::{ExactSearchUse, search_route},
    search_job::CopyCache,
    slot_queues::SlotQueues,
};

pub struct Router {
    pub graph: GraphOverlay,
    pub(crate) knowledge: Knowledge,
    pub(crate) cache: RouteCache,
    probe_budget: ProbeBudget,
    pub(crate) search_log: Option<SearchLog>,
    pub(crate) copy_cache: CopyCache,
    search_counts: SearchCounts,
    pub(crate) slot_queues: SlotQueues,
}

/// The searches that a router has run or deferred.
#[derive(Clone, Copy, Default)]
pub struct SearchCounts {
    pub fast: u32,
    /// Exact searches and splits. A deferred search that turns out to be exact counts as fast.
    pub slow: u32,
}

impl Router {
    pub fn new(graph: Arc<Graph>) -> Self {
        Self::with_knowledge(GraphOverlay::new(graph), Knowledge::default())
    }

    /// Returns a router with the same graph and knowledge, for a search on another thread. It shares the graph's bulk.
    pub fn copy_without_cache(&self) -> Self {
        Self::with_knowledge(self.graph.clone(), self.knowledge.clone())
    }

    fn with_knowledge(graph: GraphOverlay, knowledge: Knowledge) -> Self {
        let (cache, probe_budget, search_log, copy_cache, search_counts, slot_queues) = Default::default();
        Self { graph, knowledge, cache, probe_budget, search_log, copy_cache, search_counts, slot_queues }
    }

    /// Continues with `graph`, and keeps what attempts have shown about the nodes that it has.
    pub fn replace_graph(&mut self, graph: GraphOverlay) {
        self.knowledge = take(&mut self.knowledge).remap_nodes(&self.graph, &graph);
        (self.graph, self.cache, self.copy_cache) = (graph, RouteCache::default(), CopyCache::default());
    }

    /// Changes the graph. A channel with a new capacity has been spliced, so its learned bounds no longer hold.
    pub fn apply_update(&mut self, update: GraphUpdate) {
        if let GraphUpdate::UpsertChannel(channel) = &update
            && !self.knowledge.liquidity.is_empty()
            && self.graph.find_channel(channel.scid).is_some_and(|previous| previous.capacity != channel.capacity)
            && let [Some(first), Some(second)] = channel.nodes.map(|node_id| self.graph.find_node_index(&node_id))
        {
            for pair in [(first, second), (second, first)] {
                self.knowledge.liquidity.remove_bounds((pair, channel.scid));
            }
        }
        self.graph.apply_update(update);
    }

    /// Returns a route of low cost that meets every limit of `query` and repeats no node.
    pub fn find_route(&mut self, query: &RouteQuery) -> Result<Vec<RouteHop>, Limit> {
        let Self { graph, knowledge, cache, probe_budget, search_log, copy_cache, search_counts, .. } = self;
        knowledge.remove_expired(query.now);
        cache.remove_expired(query.now, graph.revision);
        let scorer = EdgeScorer::new(graph, knowledge, query)?;
        let answer = search_log.as_ref().and_then(|log| log.find_route(&scorer));
        copy_cache.is_outdated |= matches!(answer, Some(None));
        let found = if let Some(Some(result)) = answer {
            result?
        } else {
            let may_probe = query.kind == AttemptKind::First
                && match search_log.as_ref().is_some_and(SearchLog::has_answers) {
                    true => probe_budget.has_probe(),
                    false => probe_budget.count_attempt(query.now),
                };
            let cached_path = query.is_cacheable().then(|| cache.find_path(&scorer)).flatten();
            if let Some(route) = cached_path.and_then(|path| check_path(graph, query, &path).ok()) {
                return Ok(route);
            }
            search_counts.fast += 1;
            if search_log.as_mut().is_some_and(|log| log.defer_search(&scorer, Operation::Route { may_probe })) {
                return Err(Limit::Connectivity);
            }
            let mut exact_search = ExactSearchUse { is_allowed: true, is_needed: false };
            let result = search_route(&scorer, may_probe, &mut exact_search);
            search_counts.slow += u32::from(exact_search.is_needed);
            result?
        };
        if let Some(probe) = found.probe.filter(|_| probe_budget.has_probe()) {
            probe_budget.spend_probe();
            cache.remove_paths(&scorer);
            return Ok(probe);
        }
        if let Some((nodes, cost)) = found.cheapest_nodes.zip(found.cost).filter(|_| query.is_cacheable()) {
            cache.insert_path(&scorer, nodes, cost);
        }
        Ok(found.route)
    }

    /// Returns the searches since the last call.
    pub fn take_search_counts(&mut self) -> SearchCounts {
        take(&mut self.search_counts)
    }

    /// Returns the route of `find_route` if it is likely to succeed. Otherwise it may split the amount over at most
    /// `max_part_count` routes, which together meet every limit of `query`. The error is that of `find_route`.
    ///
    /// To replace failed parts, plan their amount with the other parts still in flight. A channel that has lacked the balance
    /// need not be excluded, because a smaller part may pass.
    pub fn plan_payment(&mut self, query: &RouteQuery, max_part_count: usize) -> Result<PaymentPlan, Limit> {
        let route = self.find_route(query);
        self.split_payment(query, route, max_part_count)
    }

    /// As [`Self::plan_payment`], for the `route` that `find_route` has returned.
    pub fn split_payment(
        &mut self,
        query: &RouteQuery,
        route: Result<Vec<RouteHop>, Limit>,
        max_part_count: usize,
    ) -> Result<PaymentPlan, Limit> {
        let scorer = EdgeScorer::new(&self.graph, &self.knowledge, query)?;
        if let Some(result) = self.search_log.as_ref().and_then(|log| log.find_split(query)) {
            return result.clone();
        }
        let needs_flow = max_part_count > 1 && !is_likely(&scorer, &route);
        self.search_counts.slow += u32::from(needs_flow);
        let is_deferred = needs_flow
            && (self.search_log.as_mut()).is_some_and(|log| {
                log.defer_search(&scorer, Operation::Split { route: route.clone(), max_part_count })
            });
        // A split may use a channel that has just failed, so it must know of that failure.
        self.copy_cache.is_outdated |= is_deferred && self.copy_cache.lacks_failure;
        plan_parts(&scorer, route, if is_deferred { 1 } else { max_part_count })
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
                let hop = ((payer, payee), scid);
                let failed_at = self.knowledge.liquidity.find_failure_time(query.now, hop, query.amount.0 as f32);
                (!is_usable, failed_at, policy.compute_success_fee(htlc.amount), scid)
            };
            let edge = self
                .graph
                .find_edges(payer, payee)
                .map(|(_, edge)| edge)
                .min_by_key(rank_edge)
                .ok_or(Limit::Connectivity)?;
            htlc = htlc.add_forwarder(&edge.to_policy());
            path.push((edge, payee));
        }
        path.reverse();
        let route = price_path(&self.graph, query, &path).ok_or(Limit::Connectivity)?;
        let fee = query.compute_fee(route.first().ok_or(Limit::Connectivity)?.htlc);
        if fee > query.max_fee { Err(Limit::Fee) } else { Ok(route) }
    }

    /// Counts an HTLC of `amount` against the slots and the liquidity of `hops`, each a channel with its payee, until
    /// `finish_attempt` or another attempt with the same `id`.
    pub fn start_attempt(&mut self, now: Timestamp, id: u64, source: NodeId, hops: &[(Scid, NodeId)], amount: Msat) {
        if let Some(hops) = self.index_hops(source, hops).collect() {
            self.knowledge.in_flight.insert_attempt(&self.graph, now, id, hops, amount);
        }
    }

    pub fn finish_attempt(&mut self, id: u64) {
        self.knowledge.in_flight.remove_attempt(id);
    }

    /// Finishes the attempt `id`, whose fulfill has arrived `now`, and learns from its round trip.
    pub fn record_fulfill(&mut self, now: Timestamp, id: u64, timing: AttemptTiming) {
        let Some(attempt) = self.knowledge.in_flight.remove_attempt(id) else { return };
        let get_published_ms = |hop_index: usize| {
            let (pair, scid) = attempt.hops[hop_index];
            self.graph.find_edge(pair, scid).map_or(0.0, |(edge, _)| edge.round_trip_ms.into())
        };
        let pairs: Vec<_> = attempt.hops.iter().map(|(pair, _)| *pair).collect();
        let round_trip_ms = now.ms_since(attempt.started_at) as f32;
        self.knowledge.latency.record_round_trip(now, &pairs, round_trip_ms, timing, get_published_ms);
    }

    /// Learns from an attempt to deliver `amount` over `hops`, which holds each channel with its payee.
    pub fn record_attempt(&mut self, now: Timestamp, hops: &[(Scid, NodeId)], amount: Msat, outcome: AttemptOutcome) {
        self.knowledge.remove_expired(now);
        self.copy_cache.lacks_failure |= outcome != AttemptOutcome::Settled;
        let observed_hop_count = match outcome {
            AttemptOutcome::Settled => hops.len(),
            AttemptOutcome::InsufficientBalance { hop_index } => hop_index + 1,
            AttemptOutcome::Failed { hop_count } => hop_count,
        };
        // The source knows the balance of the first hop.
        let [(_, first_payee), later_hops @ ..] = &hops[..observed_hop_count.min(hops.len())] else { return };
        let later_hops: Vec<_> = self.index_hops(*first_payee, later_hops).collect();
        // The failure comes first, because an empty table ignores successes.
        for (index, hop) in later_hops.into_iter().enumerate().rev() {
            let result = match outcome {
                AttemptOutcome::Settled => HopResult::Settled,
                AttemptOutcome::InsufficientBalance { hop_index } if hop_index == index + 1 => {
                    HopResult::InsufficientBalance
                }
                _ => HopResult::Forwarded,
            };
            if let Some(hop) = hop {
                self.knowledge.record_hop(&self.graph, now, hop, amount, result);
            }
        }
    }

    /// Records that the forwarder `payer` has found `amount` too much for the load of `hop`. Returns false, and records
    /// nothing, if the amount is too small a share of the channel to be the cause.
    pub fn record_excessive_amount(
        &mut self,
        now: Timestamp,
        payer: NodeId,
        hop: (Scid, NodeId),
        amount: Msat,
    ) -> bool {
        let Some(hop @ (pair, scid)) = self.index_hops(payer, &[hop]).next().flatten() else { return false };
        let held_amount = self.knowledge.in_flight.find_load(pair, || scid).map_or(Msat::ZERO, |load| load.amount);
        let total = amount.saturating_add(held_amount).0 as f32;
        let edge = self.graph.find_edge(pair, scid);
        let is_excessive = edge.is_some_and(|(edge, _)| total > edge.max_in_flight / NEGLIGIBLE_SHARE_DIVISOR as f32);
        if is_excessive {
            self.knowledge.liquidity.lower_upper_bound(now, hop, total);
        }
        is_excessive
    }

    /// Records that `payer` did not forward to `payee`, for another reason than its balance.
    pub fn penalize_pair(&mut self, now: Timestamp, payer: &NodeId, payee: &NodeId) {
        if let Some((payer, payee)) = self.graph.find_node_index(payer).zip(self.graph.find_node_index(payee)) {
            self.knowledge.penalties.penalize_pair(now, payer, payee);
            self.knowledge.penalties.penalize_refusing_node(now, payer);
        }
    }

    /// Records the claim of `reporter` that its peer `node_id` is unavailable or slow.
    pub fn record_unavailable_peer(&mut self, now: Timestamp, reporter: &NodeId, node_id: &NodeId) {
        let Some(pair @ (reporter, node)) =
            self.graph.find_node_index(reporter).zip(self.graph.find_node_index(node_id))
        else {
            return;
        };
        let edges = self.graph.get_adjacency(node).outgoing.iter();
        let capacity: f32 = edges.clone().map(|edge| edge.max_in_flight).sum();
        let shared_capacity: f32 = edges.filter(|edge| edge.neighbor == reporter).map(|edge| edge.max_in_flight).sum();
        self.knowledge.penalties.record_report(now, pair, shared_capacity / capacity.max(1.0));
    }

    /// Records that a node is unavailable as a forwarder, by its own word or by this node's observation.
    pub fn penalize_node(&mut self, now: Timestamp, node_id: &NodeId) {
        if let Some(node_index) = self.graph.find_node_index(node_id) {
            self.knowledge.penalties.penalize_unavailable_node(now, node_index);
        }
    }

    /// Yields `None` for a hop with an unknown node.
    fn index_hops(&self, first_payer: NodeId, hops: &[(Scid, NodeId)]) -> impl Iterator<Item = Option<Hop>> {
        hops.iter().scan(self.graph.find_node_index(&first_payer), |payer, (scid, payee)| {
            let payee = self.graph.find_node_index(payee);
            Some(std::mem::replace(payer, payee).zip(payee).map(|pair| (pair, *scid)))
        })
    }
}
