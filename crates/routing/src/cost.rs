//! The cost, in msat, that the searches minimize.

use std::ops::Add;

use sablewire_proto::Msat;

use crate::graph::EdgeCost;

/// The cost of one hop's latency and risk of failure: a fixed part in msat and a share of the amount.
const HOP_COST_MSAT: f32 = 10_000.0;
const HOP_COST_RATE: f32 = 0.002;
/// The share is lower beyond this amount. A large payment would otherwise pay almost any fee to save a hop.
const LARGE_AMOUNT_MSAT: f32 = 20_000_000.0;
const LARGE_HOP_COST_RATE: f32 = 0.0001;
/// The cost in msat of one tick of expiry delta.
const EXPIRY_COST_MSAT: f32 = 2.0;
/// The cost, in hops, of an amount that equals the channel's in-flight cap. It falls with the square of the ratio.
const FULL_AMOUNT_COST: f32 = 4.0;
/// One side of a channel often has less than this share, so a larger amount costs one more hop.
const DEPLETED_SHARE: f32 = 0.05;
/// The round trip that costs as much as one hop.
const HOP_TIME_MS: f32 = 250.0;
/// Times count in whole steps, so that the noise of a measurement does not decide between equal routes.
const TIME_STEP_MS: f32 = 10.0;

/// Returns the cost of `time_ms` in hops.
#[inline]
pub(crate) fn price_time(time_ms: f32) -> f32 {
    (time_ms / TIME_STEP_MS) as u32 as f32 * (TIME_STEP_MS / HOP_TIME_MS)
}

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

impl CostTerms {
    /// Returns the cost of sending the same amount in `part_count` HTLCs.
    pub fn repeat_fixed_costs(self, part_count: f32) -> Self {
        Self { fixed_cost: self.fixed_cost * part_count, hop_count: self.hop_count * part_count, ..self }
    }
}

impl CostModel {
    pub fn new(amount: Msat) -> Self {
        let amount = amount.0 as f32;
        let excess = (amount - LARGE_AMOUNT_MSAT).max(0.0);
        Self {
            amount,
            hop_cost: HOP_COST_MSAT + HOP_COST_RATE * amount.min(LARGE_AMOUNT_MSAT) + LARGE_HOP_COST_RATE * excess,
        }
    }

    #[inline]
    pub fn compute_terms(self, edge: &EdgeCost, is_first_hop: bool) -> CostTerms {
        let share = if self.amount < edge.max_in_flight { self.amount / edge.max_in_flight } else { 1.0 };
        let mut terms = self.compute_fixed_terms(edge, is_first_hop);
        terms.hop_count += FULL_AMOUNT_COST * share * share;
        if !is_first_hop {
            terms.hop_count += (share / DEPLETED_SHARE).min(1.0).powi(2);
        }
        terms
    }

    /// Returns the terms without the risk that the edge is too small.
    #[inline]
    pub fn compute_fixed_terms(self, edge: &EdgeCost, is_first_hop: bool) -> CostTerms {
        // The source has measured its own channels.
        if is_first_hop {
            return CostTerms { hop_count: 1.0, ..CostTerms::default() };
        }
        let fixed_cost = edge.base_fee + EXPIRY_COST_MSAT * f32::from(edge.expiry_delta_ticks);
        CostTerms { fixed_cost, fee_rate: edge.fee_rate, hop_count: 1.0 + price_time(edge.round_trip_ms.into()) }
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
