//! `bolt-1071`: half of a channel is reserved for endorsed HTLCs from incoming channels whose reputation, less their
//! in-flight risk, reaches the outgoing channel's revenue.

use super::limits::{compute_bucket_limit, compute_max_hold_ms};
use crate::{
    config::{AdmissionConfig, PolicyKind},
    context::Context,
    decay::Decay,
    refusal::{Refusal, Rule},
    reputation::Reputation,
    types::{Bucket, Charge, Grant, Pair, Request, Resolution},
};

const GENERAL_PERCENT: u32 = 50;

pub(crate) fn evaluate_forward(
    context: Context,
    request: &Request,
    pair: Pair,
    grant: Grant,
) -> Result<Grant, Refusal> {
    let (decay, score) = (
        context.config.build_decay(request.now_ms, grant.tick_ms),
        context.reputation.get_score(PolicyKind::Bolt1071.compute_score_id(pair.0)),
    );
    let reputation_msat = score.incoming_fees.get_value(decay) - score.incoming_penalty.get_value(decay);
    let risk_msat = f64::from(grant.fee_msat) * context.config.count_periods(compute_max_hold_ms(request)).ceil();
    let total_risk_msat = context.occupancy.incoming.get_exposure(pair.0).locked_msat + risk_msat;
    let revenue_decay = context.config.build_revenue_decay(request.now_ms, grant.tick_ms);
    let threshold_msat =
        context.reputation.get_score(PolicyKind::Bolt1071.compute_score_id(pair.1)).revenue.get_value(revenue_decay);
    if request.is_endorsed && reputation_msat - total_risk_msat >= threshold_msat {
        let charge = Charge::Bolt1071 { risk_msat: risk_msat as f32 };
        return Ok(Grant { bucket: Bucket::Protected, charge, ..grant });
    }
    let usage = context.occupancy.outgoing.get_exposure(pair.1).buckets[Bucket::General as usize];
    let limit = compute_bucket_limit(request.slot_limit, request.compute_liquidity_limit_msat(), GENERAL_PERCENT);
    Rule::GeneralBucket.check_usage(usage, request.amount_msat, limit)?;
    Ok(Grant { is_endorsed: false, ..grant })
}

pub(crate) fn record_resolution(
    config: &AdmissionConfig,
    reputation: &mut Reputation,
    grant: &Grant,
    pair: Pair,
    resolution: &Resolution,
    decay: Decay,
) {
    let revenue_decay = config.build_revenue_decay(resolution.now_ms, grant.tick_ms);
    let fee_msat = f64::from(grant.fee_msat);
    let late_period_count = (config.count_periods(resolution.hold_ms) - 1.0).max(0.0).ceil();
    let incoming = reputation.get_score_mut(PolicyKind::Bolt1071.compute_score_id(pair.0));
    if grant.is_endorsed {
        incoming.incoming_penalty.add_value(decay, late_period_count * fee_msat);
    }
    if resolution.is_fulfilled {
        if grant.is_endorsed || late_period_count == 0.0 {
            incoming.incoming_fees.add_value(decay, fee_msat);
        }
        // A channel's revenue counts both directions.
        incoming.revenue.add_value(revenue_decay, fee_msat);
        reputation
            .get_score_mut(PolicyKind::Bolt1071.compute_score_id(pair.1))
            .revenue
            .add_value(revenue_decay, fee_msat);
    }
}
