//! The cost, in msat, that the searches minimize.

use std::ops::Add;

use sablewire_proto::Msat;

use crate::graph::EdgeCost;

/// The cost of one hop's latency and risk of failure: a fixed part in msat and a share of the amount.
const HOP_COST_MSAT: f32 = 10_000.0;
const HOP_COST_RATE: f32 = 0.002;
/// The cost in msat of one tick of expiry delta.
const EXPIRY_COST_MSAT: f32 = 2.0;
/// The cost, in hops, of using all of a channel's slots or liquidity. It falls with the square of the share used.
pub(crate) const FULL_EDGE_COST: f32 = 16.0;

/// Prices every edge at the delivered amount, without later hops' fees.
#[derive(Clone, Copy)]
pub(crate) struct CostModel {
    pub amount: f32,
    pub hop_cost: f32,
}

/// The cost of an edge or a path, in a form that can be evaluated for a similar amount.
#[derive(Clone, Copy, Default)]
pub(crate) struct CostTerms {
    fixed_cost: f32,
    fee_rate: f32,
    pub hop_count: f32,
}

impl Add for CostTerms {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            fixed_cost: self.fixed_cost + other.fixed_cost,
            fee_rate: self.fee_rate + other.fee_rate,
            hop_count: self.hop_count + other.hop_count,
        }
    }
}

impl CostModel {
    pub fn new(amount: Msat) -> Self {
        let amount = amount.0 as f32;
        Self { amount, hop_cost: HOP_COST_MSAT + HOP_COST_RATE * amount }
    }

    #[inline]
    pub fn compute_terms(self, edge: &EdgeCost, is_first_hop: bool) -> CostTerms {
        let fill_ratio = if self.amount < edge.max_amount { self.amount / edge.max_amount } else { 1.0 };
        let hop_count = 1.0 + FULL_EDGE_COST * fill_ratio * fill_ratio;
        if is_first_hop {
            return CostTerms { hop_count, ..CostTerms::default() };
        }
        let fixed_cost = edge.base_fee + EXPIRY_COST_MSAT * f32::from(edge.expiry_delta_ticks);
        CostTerms { fixed_cost, fee_rate: edge.fee_rate, hop_count }
    }

    #[inline]
    pub fn evaluate_terms(self, terms: CostTerms) -> f32 {
        terms.fixed_cost + terms.fee_rate * self.amount + self.hop_cost * terms.hop_count
    }

    /// Returns at least `hop_cost`.
    #[inline]
    pub fn compute_cost(self, edge: &EdgeCost, is_first_hop: bool) -> f32 {
        self.evaluate_terms(self.compute_terms(edge, is_first_hop))
    }
}
