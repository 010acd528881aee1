//! The cost, in msat, that both searches minimize.

use sablewire_proto::Msat;

use crate::graph::EdgeCost;

/// The cost of one hop's latency and risk of failure: a fixed part in msat and a share of the amount.
const HOP_COST_MSAT: f32 = 10_000.0;
const HOP_COST_RATE: f32 = 0.002;
/// The cost in msat of one tick of expiry delta.
const EXPIRY_COST_MSAT: f32 = 2.0;
/// The cost, in hops, of an amount that equals the edge's maximum. It falls with the square of the ratio.
const FULL_EDGE_COST: f32 = 16.0;

/// Prices every edge at the delivered amount, without later hops' fees.
#[derive(Clone, Copy)]
pub(crate) struct CostModel {
    pub amount: f32,
    pub hop_cost: f32,
}

impl CostModel {
    pub fn new(amount: Msat) -> Self {
        let amount = amount.0 as f32;
        Self { amount, hop_cost: HOP_COST_MSAT + HOP_COST_RATE * amount }
    }

    /// Returns at least `hop_cost`.
    pub fn compute_cost(self, edge: &EdgeCost, is_first_hop: bool) -> f32 {
        let fixed_cost = edge.base_fee + EXPIRY_COST_MSAT * f32::from(edge.expiry_delta_ticks);
        let fee = if is_first_hop { 0.0 } else { fixed_cost + edge.fee_rate * self.amount };
        let fill_ratio = if self.amount < edge.max_amount { self.amount / edge.max_amount } else { 1.0 };
        fee + self.hop_cost * (1.0 + FULL_EDGE_COST * fill_ratio * fill_ratio)
    }
}
