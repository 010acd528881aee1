//! The cost of a flow on one edge: its fees and its risk of lacking the balance, as a convex, piecewise linear function.

use sablewire_proto::Scid;

use crate::{frontier::PathEdge, graph::EdgeCost, knowledge::Pair, liquidity::BalanceEstimate, scorer::EdgeScorer};

/// The cost, in hops, of dividing a payment's probability of success by e.
pub(crate) const RISK_COST: f32 = 32.0;
/// Approximates `-ln(1 - x)`, where `x` is the share of the uncertain balance that a flow takes: each segment's end and slope.
const RISK_SEGMENTS: [(f32, f32); 4] = [(0.5, 1.39), (0.8, 3.05), (0.95, 9.24), (1.0, 60.0)];

/// Flows are counted in units. A slope is what the whole amount would cost at the price of one unit.
#[derive(Clone, Copy)]
pub(crate) struct FlowCost {
    /// The units that the edge is known to carry, and the most that it can.
    bounds: [f32; 2],
    certain_slope: f32,
    /// Added beyond the lower bound, for the chance that the channel is empty.
    empty_slope: f32,
    risk_slope: f32,
}

/// Prices the edges for a flow of the scorer's amount in `unit_count` units.
pub(crate) struct FlowPricer<'a> {
    pub scorer: EdgeScorer<'a>,
    pub unit_count: u32,
    /// The share of a channel's limits that is left for the later hops' fees.
    pub fee_share: f32,
}

impl FlowCost {
    /// Returns the slope of the unit after the first `flow` units, and the flow at which that slope ends.
    #[inline]
    pub fn find_segment(&self, flow: u32) -> Option<(f32, u32)> {
        let [lower, upper] = self.bounds;
        if flow < lower as u32 {
            return Some((self.certain_slope, lower as u32));
        }
        let mut segments = RISK_SEGMENTS.iter().map(|(share, slope)| (slope, (lower + share * (upper - lower)) as u32));
        let (slope, end) = segments.find(|(_, end)| flow < *end)?;
        Some((self.certain_slope + self.empty_slope + slope * self.risk_slope, end))
    }
}

impl FlowPricer<'_> {
    /// Returns whether the channels of the source, and those of the target, have room for all units.
    pub fn can_ends_carry_amount(&self) -> bool {
        let graph = self.scorer.graph;
        self.scorer.endpoints.into_iter().zip([true, false]).all(|(node, is_forward)| {
            let adjacency = graph.get_adjacency(node);
            let edges = if is_forward { adjacency.outgoing } else { adjacency.incoming };
            let mut unit_count = 0;
            edges.iter().enumerate().any(|(edge_index, edge)| {
                let path_edge = PathEdge::new(is_forward, node, edge.neighbor, edge_index);
                let cost = self.price_edge((path_edge.payer, path_edge.payee), edge, || path_edge.get_scid(graph));
                unit_count += cost.map_or(0, |cost| (cost.bounds[1] as u32).min(self.unit_count));
                unit_count >= self.unit_count
            })
        })
    }

    /// Returns `None` if the edge cannot carry one unit. Every slope is at least the hop cost.
    #[inline]
    pub fn price_edge(&self, pair: Pair, edge: &EdgeCost, get_scid: impl Fn() -> Scid) -> Option<FlowCost> {
        let (scorer, model) = (&self.scorer, self.scorer.model);
        let unit = model.amount / self.unit_count as f32;
        // Every hop but the last also carries the fees of later ones.
        let gross_unit = if pair.1 == scorer.endpoints[1] { unit } else { unit * (1.0 + self.fee_share) };
        if edge.max_amount < gross_unit || edge.min_amount > model.amount {
            return None;
        }
        let penalty = scorer.get_fixed_penalty(pair, &get_scid)?;
        let BalanceEstimate { lower, upper, empty_probability } = scorer.estimate_balance(pair, edge, get_scid);
        if upper < gross_unit {
            return None;
        }
        // A part pays the fixed costs once, whatever its amount. They are spread over the largest part that fits.
        let part_count = (model.amount / upper.min(edge.max_amount)).max(1.0);
        let mut terms = model.compute_fixed_terms(edge, pair.0 == scorer.endpoints[0]);
        terms.hop_count += penalty;
        let risk_cost = RISK_COST * model.hop_cost;
        Some(FlowCost {
            bounds: [lower / gross_unit, upper / gross_unit],
            certain_slope: model.evaluate_terms(terms.repeat_fixed_costs(part_count)),
            empty_slope: risk_cost * part_count * empty_probability / (1.0 - empty_probability / 2.0),
            risk_slope: risk_cost * model.amount / (upper - lower).max(1.0),
        })
    }
}
