//! The `headroom` policy.
//!
//! A congested channel puts a price on each HTLC, and every later hop covers that price from the account of its pair
//! of channels: a small allowance, or collateral out of the fees that the pair has earned. A hop passes on the
//! fraction of the pair's reputation that it locked, and the next hop locks the same fraction of everything that
//! arrived over that channel. So a receiver can lock, or forfeit, only the reputation that its own payments earned
//! at each hop, however many honest nodes lie between it and the congested channel.

mod pricing;

use crate::{
    Admission, Grant, Refusal, Request, Resolution, Rule, Settlement,
    decay::Decay,
    occupancy::Exposure,
    reputation::{ChannelScore, Pair},
    signal::Price,
    types::{Charge, REFERENCE_AMOUNT_MSAT},
};

/// The part of an endorsed HTLC's fee that the incoming channel risks.
pub(crate) const ENDORSEMENT_RISK: f64 = 0.25;
/// The part of a pair's reputation that follows the outgoing channel's fees from all incoming channels.
const OUTGOING_CHANNEL_WEIGHT: f64 = 0.2;
/// The part of a pair's reputation that the next hop may divide among its own pairs.
const DELEGATED_SHARE: f64 = 0.8;
/// While no more than this part of a pair's reputation is locked, the next hop may still admit newcomers.
const SPONSORED_SHARE: f64 = 0.15;
/// Beyond that part, the price that is passed on exceeds a newcomer's allowance.
const MIN_UNSPONSORED_PRICE: f64 = 1.05;
/// The free part of a pair's reputation below which the allowance price that is passed on rises.
const ALLOWANCE_MARGIN: f64 = 0.5;
/// The part of a pair's reputation that unendorsed HTLCs may lock.
const UNENDORSED_SHARE: f64 = 0.5;
/// The credit that a slow HTLC forfeits for each unit of allowance.
const CREDIT_PENALTY: f64 = 4.0;
/// The least reputation that a settled payment of the reference amount earns.
const MIN_REFERENCE_VALUE_MSAT: f64 = 1000.0;
const MIN_CREDIT: f64 = -8.0;
/// The resolution periods for which a failed HTLC may be held without a penalty.
const FAILURE_GRACE_PERIODS: f64 = 0.25;

/// Returns the allowance of each pair that ends in the channel of `score`. It is 1 for a newcomer.
pub(crate) fn compute_allowance(score: &ChannelScore, decay: Decay) -> f64 {
    let credit = score.credit.get_value(decay);
    if credit >= 0.0 { 1.0 + credit.sqrt() } else { 1.0 / (1.0 - CREDIT_PENALTY * credit) }
}

impl Admission {
    pub(crate) fn evaluate_headroom(&self, request: &Request, pair: Pair, grant: Grant) -> Result<Grant, Refusal> {
        let decay = self.build_decay(request.now_ms, grant.tick_ms);
        let is_endorsed = request.is_endorsed
            && request.incoming.is_some_and(|link| link.peer != request.outgoing.peer)
            && self.compute_standing_msat(pair.0, decay) >= ENDORSEMENT_RISK * f64::from(grant.fee_msat);
        let exposure = self.occupancy.pairs.get_exposure(pair);
        let (charge, passed_price) = self.cover_price(request, pair, &exposure, is_endorsed, decay)?;
        let outgoing = self.occupancy.outgoing.get_exposure(pair.1);
        let (bucket, own_price) =
            pricing::price_forward(&self.config, request, is_endorsed, &outgoing, exposure.sum_usage())?;
        Ok(Grant { is_endorsed, headroom: passed_price.max(own_price).into(), bucket, charge, ..grant })
    }

    /// Keeps a receiver that holds this node's own payments from filling the first channel.
    pub(crate) fn grant_own_payment(&self, request: &Request, grant: Grant) -> Grant {
        let usage = self.occupancy.outgoing.get_exposure(request.outgoing.channel_id).sum_usage();
        let price = pricing::price_own_payment(&self.config, request, usage);
        if price.is_zero() { grant } else { Grant { headroom: price.max(request.headroom.into()).into(), ..grant } }
    }

    /// Returns the fees of an incoming channel that neither penalties nor pending endorsed HTLCs take up.
    fn compute_standing_msat(&self, channel_id: u64, decay: Decay) -> f64 {
        let score = self.reputation.get_score(channel_id);
        let risk_msat = ENDORSEMENT_RISK * self.occupancy.incoming.get_exposure(channel_id).endorsed_fees_msat;
        score.incoming_fees.get_value(decay) - score.incoming_penalty.get_value(decay) - risk_msat
    }

    /// Charges the received price to `pair`, and returns the price that the next hop must cover in turn.
    fn cover_price(
        &self,
        request: &Request,
        pair: Pair,
        exposure: &Exposure,
        is_endorsed: bool,
        decay: Decay,
    ) -> Result<(Charge, Price), Refusal> {
        let price = Price::from(request.headroom);
        if price.is_zero() {
            return Ok((Charge::None, Price::default()));
        }
        let outgoing_score = self.reputation.get_score(pair.1);
        let revenue_msat = self.reputation.get_score(pair.0).revenue.get_value(decay).max(1.0);
        let pair_fees_msat = self.reputation.pair_fees.get(&pair).map_or(0.0, |fees| fees.get_value(decay));
        let outgoing_fees_msat = outgoing_score.outgoing_fees.get_value(decay).max(0.0);
        let outgoing_share = (outgoing_fees_msat / self.reputation.total_fees.get_value(decay).max(1.0)).min(1.0);
        let reputation_msat =
            (1.0 - OUTGOING_CHANNEL_WEIGHT) * pair_fees_msat + OUTGOING_CHANNEL_WEIGHT * outgoing_share * revenue_msat;
        // No pair covers more than the whole revenue, so the bound only keeps the number finite.
        let collateral_msat = price.collateral.min(2.0) * revenue_msat;
        let idle_collateral_msat = price.idle_collateral.min(2.0) * revenue_msat;
        let delegated_msat = DELEGATED_SHARE * reputation_msat;
        let passed_price = Price {
            collateral: collateral_msat / delegated_msat,
            idle_collateral: idle_collateral_msat / delegated_msat,
            ..price
        };

        let cost = price.allowance * pricing::compute_expiry_factor(request);
        let allowance = compute_allowance(&outgoing_score, decay);
        let free_allowance = allowance - exposure.allowance_cost;
        if cost <= free_allowance {
            // The price rises as this allowance fills, so the next hop refuses its newcomers before this pair runs out.
            let passed_price = Price { allowance: price.allowance * (allowance / free_allowance), ..passed_price };
            return Ok((Charge::Allowance { cost: cost as f32 }, passed_price));
        }
        // A pair with no pending HTLC may cover one at the discounted price, by locking all of its reputation.
        let is_discounted =
            is_endorsed && exposure.sum_usage().htlc_count == 0 && idle_collateral_msat <= reputation_msat;
        let collateral_msat = if is_discounted { collateral_msat.min(reputation_msat) } else { collateral_msat };
        let locked_fraction = collateral_msat / reputation_msat;
        Rule::Collateral.check_reputation(exposure.locked_msat, collateral_msat, reputation_msat)?;
        if !is_endorsed {
            let limit_msat = UNENDORSED_SHARE * reputation_msat;
            Rule::Collateral.check_reputation(exposure.unendorsed_locked_msat, collateral_msat, limit_msat)?;
        }
        let charge = Charge::Collateral {
            locked_msat: collateral_msat as f32,
            pair_msat: (locked_fraction.min(1.0) * pair_fees_msat) as f32,
            outgoing_msat: (locked_fraction.min(1.0) * outgoing_fees_msat) as f32,
        };
        let locked_share = (exposure.locked_msat + collateral_msat) / reputation_msat;
        if locked_share <= SPONSORED_SHARE {
            return Ok((charge, passed_price));
        }
        // Both prices diverge as the reputation runs out, so the next hop refuses before this pair has to.
        let compute_factor = |margin: f64, locked_share: f64| (margin / (1.0 - locked_share).max(0.0)).max(1.0);
        let allowance = price.allowance.max(MIN_UNSPONSORED_PRICE) * compute_factor(ALLOWANCE_MARGIN, locked_share);
        let collateral_factor = compute_factor(1.0 - DELEGATED_SHARE, locked_share - locked_fraction);
        Ok((
            charge,
            Price {
                allowance,
                collateral: passed_price.collateral * collateral_factor,
                idle_collateral: passed_price.idle_collateral * collateral_factor,
            },
        ))
    }

    pub(crate) fn resolve_headroom(&mut self, grant: &Grant, pair: Pair, resolution: &Resolution, decay: Decay) {
        let period_count = self.config.count_periods(resolution.hold_ms);
        let grace_periods = if resolution.is_fulfilled { 1.0 } else { FAILURE_GRACE_PERIODS };
        // The penalty is complete at four times the grace period.
        let max_severity = if resolution.was_peer_offline { 0.5 } else { 1.0 };
        let severity = ((period_count / grace_periods - 1.0) / 3.0).min(max_severity);
        if severity <= 0.0 {
            return;
        }
        let reputation = &mut self.reputation;
        if grant.is_endorsed && period_count > 1.0 && !resolution.was_peer_offline {
            let penalty_msat = severity * ENDORSEMENT_RISK * f64::from(grant.fee_msat);
            reputation.get_score_mut(pair.0).incoming_penalty.add_value(decay, penalty_msat);
        }
        match grant.charge {
            Charge::Allowance { cost } if grant.is_endorsed || !resolution.is_fulfilled => {
                let penalty = severity * CREDIT_PENALTY * f64::from(cost);
                let credit = &mut reputation.get_score_mut(pair.1).credit;
                credit.update_value(decay, |credit| (credit - penalty).max(MIN_CREDIT));
            }
            Charge::Collateral { pair_msat, outgoing_msat, .. } if grant.is_endorsed => {
                if let Some(pair_fees) = reputation.pair_fees.get_mut(&pair) {
                    let penalty_msat = pair_fees.subtract_value(decay, severity * f64::from(pair_msat));
                    reputation.get_score_mut(pair.0).revenue.subtract_value(decay, penalty_msat);
                }
                let score = reputation.get_score_mut(pair.1);
                let penalty_msat = score.outgoing_fees.subtract_value(decay, severity * f64::from(outgoing_msat));
                score.outgoing_penalty.add_value(decay, penalty_msat);
                reputation.total_fees.subtract_value(decay, penalty_msat);
            }
            _ => {}
        }
    }

    pub(crate) fn settle_headroom(&mut self, grant: &Grant, pair: Pair, settlement: &Settlement, decay: Decay) {
        let fee_msat = f64::from(grant.fee_msat);
        let incoming = self.reputation.get_score_mut(pair.0);
        if !settlement.is_paid {
            if !settlement.was_peer_offline {
                incoming.incoming_penalty.add_value(decay, ENDORSEMENT_RISK * fee_msat);
            }
            return;
        }
        // A forwarder settles only after its own payer has, so a late settle cancels its fee and costs no more.
        if self.config.count_periods(settlement.delay_ms) > 2.0 && !settlement.was_peer_offline {
            incoming.incoming_penalty.add_value(decay, fee_msat);
        }
        incoming.incoming_fees.add_value(decay, fee_msat);
        let value_msat = fee_msat.max(compute_min_value_msat(grant.amount_msat));
        incoming.revenue.add_value(decay, value_msat);
        self.reputation.total_fees.add_value(decay, value_msat);
        self.reputation.pair_fees.entry(pair).or_default().add_value(decay, value_msat);
        let outgoing = self.reputation.get_score_mut(pair.1);
        outgoing.outgoing_fees.add_value(decay, value_msat);
        // A forwarder shares the penalties of the receivers behind it, so any settled payment clears a negative credit.
        let (gain, max_credit) = (f64::from(grant.credit.max(grant.credit.sqrt())), f64::from(self.config.max_credit));
        outgoing.credit.update_value(decay, |credit| (credit.max(0.0) + gain).min(max_credit));
    }
}

/// Keeps the share of a channel with a very low fee from vanishing beside the node's other channels.
fn compute_min_value_msat(amount_msat: u64) -> f64 {
    MIN_REFERENCE_VALUE_MSAT * (amount_msat as f64 / REFERENCE_AMOUNT_MSAT as f64).sqrt().min(1.0)
}
