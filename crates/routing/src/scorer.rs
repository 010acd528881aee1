//! Rates edges for one query.

use std::cell::Cell;

use sablewire_proto::Scid;

use crate::{
    cost::{CostModel, CostTerms, price_time},
    graph::EdgeCost,
    knowledge::{Knowledge, Pair},
    liquidity::{BalanceEstimate, FailureView},
    overlay::GraphOverlay,
    query::{AttemptKind, Limit, RouteQuery},
    route::Path,
};

/// A node with few channels costs an attacker little. From a payment's second failure on, each failure adds this
/// penalty in hops, divided by the forwarder's channel count.
const SMALL_NODE_PENALTY: f32 = 4.0;
/// The most, in hops, that breaking a tie adds to an edge. It is under 0.1 msat for a small payment.
const TIE_PENALTY: f32 = 1.0 / (1 << 17) as f32;

/// Selects edges by the range of amounts that they accept.
#[derive(Clone, Copy)]
pub(crate) struct AmountFilter {
    highest_minimum: f32,
    lowest_maximum: f32,
}

#[derive(Clone)]
pub(crate) struct EdgeScorer<'a> {
    pub graph: &'a GraphOverlay,
    pub query: &'a RouteQuery<'a>,
    /// The indices of the source and the target.
    pub endpoints: [u32; 2],
    pub model: CostModel,
    pub filter: AmountFilter,
    pub knowledge: &'a Knowledge,
    failure_view: FailureView,
    enforces_balance: bool,
    /// Excluded as the query's are, but without having failed.
    banned_channels: &'a [Scid],
    /// Differs between pairs of a sender and a receiver, which therefore choose differently among equal routes.
    salt: u64,
    has_refused_first_hop: Cell<bool>,
}

impl AmountFilter {
    /// Applies the limits up to `last_limit`. A disabled edge has the maximum 0, and so never passes.
    fn new(amount: f32, last_limit: Limit) -> Self {
        Self {
            highest_minimum: if last_limit >= Limit::ChannelMinimum { amount } else { f32::INFINITY },
            lowest_maximum: if last_limit >= Limit::ChannelMaximum { amount.max(1.0) } else { 1.0 },
        }
    }

    #[inline]
    pub fn accepts_edge(self, edge: &EdgeCost) -> bool {
        edge.min_amount <= self.highest_minimum && edge.max_amount >= self.lowest_maximum
    }
}

impl<'a> EdgeScorer<'a> {
    /// Returns a scorer that applies every limit to the delivered amount. It fails if an endpoint is unknown.
    pub fn new(graph: &'a GraphOverlay, knowledge: &'a Knowledge, query: &'a RouteQuery<'a>) -> Result<Self, Limit> {
        let endpoints = match [query.source, query.target].map(|node| graph.find_node_index(&node)) {
            [Some(source), Some(target)] if source != target && graph.get_keys(target).1.is_some() => [source, target],
            _ => return Err(Limit::Connectivity),
        };
        let model = CostModel::new(query.amount);
        let [source_bits, target_bits] =
            [query.source, query.target].map(|node| bytemuck::pod_read_unaligned::<u64>(&node.0[..8]));
        Ok(Self {
            graph,
            query,
            endpoints,
            model,
            filter: AmountFilter::new(model.amount, Limit::Fee),
            knowledge,
            failure_view: if query.kind == AttemptKind::Retry { FailureView::Strict } else { FailureView::Neutral },
            enforces_balance: true,
            banned_channels: &[],
            salt: source_bits ^ target_bits.rotate_left(29),
            has_refused_first_hop: Cell::new(false),
        })
    }

    /// Returns a scorer that ignores the limits after `last_limit`.
    pub fn relax_limits(&self, last_limit: Limit) -> Self {
        let filter = AmountFilter::new(self.model.amount, last_limit);
        Self { filter, enforces_balance: last_limit >= Limit::Balance, ..self.clone() }
    }

    /// Returns a scorer that excludes no channel for its size or its balance.
    pub fn ignore_sizes(&self) -> Self {
        Self { failure_view: FailureView::Ignored, ..self.relax_limits(Limit::Connectivity) }
    }

    pub fn scale_hop_cost(&self, factor: f32) -> Self {
        Self { model: CostModel { hop_cost: self.model.hop_cost * factor, ..self.model }, ..self.clone() }
    }

    /// Returns a scorer that ignores the balance failures that are due for a probe.
    pub fn ignore_stale_failures(&self) -> Self {
        Self { failure_view: FailureView::Optimistic, ..self.clone() }
    }

    /// Returns whether a search with this scorer has avoided something that may end at any time.
    pub fn has_transient_costs(&self) -> bool {
        self.has_refused_first_hop.get() || self.knowledge.has_transient_costs()
    }

    pub fn ban_channels<'b>(&self, banned_channels: &'b [Scid]) -> EdgeScorer<'b>
    where
        'a: 'b,
    {
        EdgeScorer { banned_channels, ..self.clone() }
    }

    /// Returns an extra cost in hops, which is infinite for an unusable edge. `get_scid` can cost a cache miss.
    #[inline]
    pub fn get_penalty(&self, payer: u32, payee: u32, get_scid: impl Fn() -> Scid) -> f32 {
        let (Self { query, knowledge, model, .. }, pair) = (self, (payer, payee));
        let load = knowledge.in_flight.find_load(pair, &get_scid);
        let liquidity_penalty = if payer == self.endpoints[0] {
            let balance = (query.get_spendable_balance)(get_scid());
            if balance.is_none_or(|balance| self.enforces_balance && balance < query.amount) {
                self.has_refused_first_hop.set(true);
                return f32::INFINITY;
            }
            0.0
        } else {
            let amount = model.amount + load.map_or(0.0, |load| load.amount.0 as f32);
            knowledge.liquidity.get_penalty(query.now, pair, &get_scid, amount, self.failure_view)
        };
        let load_penalty = load.map_or(0.0, |load| load.compute_penalty(model.amount));
        self.get_fixed_penalty(pair, get_scid)
            .map_or(f32::INFINITY, |penalty| penalty + liquidity_penalty + load_penalty)
    }

    /// Returns the part of the extra cost that does not depend on the amount, or `None` for an excluded channel.
    #[inline]
    pub fn get_fixed_penalty(&self, pair @ (payer, payee): Pair, get_scid: impl Fn() -> Scid) -> Option<f32> {
        let Self { query, knowledge, .. } = self;
        let is_listed = |channels: &[Scid]| !channels.is_empty() && channels.contains(&get_scid());
        if is_listed(query.excluded_channels) || is_listed(self.banned_channels) {
            return None;
        }
        let mut penalty = self.break_tie(u64::from(payer) << 32 | u64::from(payee))
            + knowledge.penalties.get_penalty(query.now, pair, query.kind == AttemptKind::Retry);
        if payer == self.endpoints[0] {
            // The sender also waits for its peer to confirm the settle.
            return Some(penalty + price_time(2.0 * f32::from((query.get_round_trip_ms)(get_scid()))));
        }
        penalty += knowledge.absences.get_penalty(payer);
        if let failure_count @ 2.. = query.excluded_channels.len() {
            let channel_count = self.graph.get_neighbors(payer).len();
            penalty += SMALL_NODE_PENALTY * (failure_count - 1) as f32 / channel_count as f32;
        }
        if !knowledge.quotes.is_empty() {
            let quote_cost = knowledge.quotes.estimate_cost(query.now, pair, self.model.amount);
            penalty += quote_cost / self.model.hop_cost + knowledge.quotes.get_loss_penalty(query.now, payer);
        }
        Some(penalty + price_time(knowledge.latency.estimate_delay_ms(query.now, pair)))
    }

    /// Estimates how much more `edge` can carry.
    #[inline]
    pub fn estimate_balance(&self, pair: Pair, edge: &EdgeCost, get_scid: impl Fn() -> Scid) -> BalanceEstimate {
        let Self { query, knowledge, .. } = self;
        let held_amount = knowledge.in_flight.find_load(pair, &get_scid).map_or(0.0, |load| load.amount.0 as f32);
        if pair.0 != self.endpoints[0] {
            let amounts = [edge.max_in_flight, held_amount];
            return knowledge.liquidity.estimate_balance(query.now, pair, get_scid, amounts, self.failure_view);
        }
        let balance = (query.get_spendable_balance)(get_scid()).map_or(0.0, |balance| balance.0 as f32);
        let upper = balance.min(edge.max_in_flight - held_amount);
        BalanceEstimate { lower: upper, upper, empty_probability: 0.0 }
    }

    /// Chooses the cheapest of the parallel channels for each step through `nodes`. Returns `None` if one has no usable channel.
    pub fn select_channels(&self, nodes: &[u32]) -> Option<(Path<'a>, CostTerms)> {
        let (mut path, mut total) = (Path::with_capacity(nodes.len()), CostTerms::default());
        for (&payer, &payee) in nodes.iter().zip(&nodes[1..]) {
            let (_, terms, edge) = self
                .graph
                .find_edges(payer, payee)
                .filter(|(edge_cost, _)| self.filter.accepts_edge(edge_cost))
                .map(|(edge_cost, edge)| {
                    let mut terms = self.model.compute_terms(edge_cost, payer == self.endpoints[0]);
                    terms.hop_count += self.get_penalty(payer, payee, || Scid(edge.scid)) + self.break_tie(edge.scid);
                    (self.model.evaluate_terms(terms), terms, edge)
                })
                .filter(|(cost, ..)| cost.is_finite())
                .min_by(|first, second| first.0.total_cmp(&second.0))?;
            path.push((edge, payee));
            total = total + terms;
        }
        Some((path, total))
    }

    /// Returns a pseudorandom penalty below `TIE_PENALTY`. It is the same in every process, as the simulator requires.
    #[inline]
    fn break_tie(&self, key: u64) -> f32 {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let hash = (key ^ self.salt).wrapping_mul(MULTIPLIER);
        let hash = (hash ^ (hash >> 32)).wrapping_mul(MULTIPLIER);
        f32::from((hash >> 48) as u16) * (TIE_PENALTY / 65_536.0)
    }
}
