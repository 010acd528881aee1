//! The price that a congested outgoing channel sets for one more HTLC.

use crate::{AdmissionConfig, Bucket, Refusal, Request, Rule, Usage, occupancy::Exposure, signal::Price};

/// The remaining ticks above which a price grows in proportion.
const REFERENCE_EXPIRY_TICKS: f64 = 300.0;
const MAX_EXPIRY_FACTOR: f64 = 64.0;
/// The allowance that the smallest HTLC costs when half of the reserve is in use.
const ALLOWANCE_PER_HTLC: f64 = 2.5;
/// The further allowance that the whole liquidity reserve would cost at that level.
const ALLOWANCE_PER_RESERVE: f64 = 64.0;
/// An unendorsed HTLC never forfeits its collateral, so it locks more.
const UNENDORSED_COLLATERAL_FACTOR: f64 = 4.0;
/// The part of the reserve that unendorsed HTLCs may hold.
const CONGESTION_SHARE: f64 = 0.5;
/// A pair may hold no more than is free once fewer slots than this are free, within `PAIR_LIMIT_LEVELS`.
const PAIR_LIMIT_FREE_SLOT_COUNT: f64 = 4.0;
const PAIR_LIMIT_LEVELS: (f64, f64) = (0.8, 0.9);
/// An endorsed HTLC reuses a freed general slot up to this level, in a reserve of more than this size.
const MAX_REUSE_LEVEL: f64 = 0.6;
const MIN_REUSE_RESERVE_SIZE: f64 = 16.0;
/// A pair with no pending HTLC pays for a slot as if the reserve had this size, up to `MAX_IDLE_DISCOUNT`.
const IDLE_RESERVE_SIZE: f64 = 150.0;
const MAX_IDLE_DISCOUNT: f64 = 8.0;
/// A channel is quiet while at most this part of its liquidity is in flight.
const QUIET_SHARE: f64 = 0.3;
/// A quiet channel takes one large payment within these parts of its in-flight cap and of its liquidity.
const LARGE_PAYMENT_CAP_SHARE: f64 = 0.52;
const LARGE_PAYMENT_LIQUIDITY_SHARE: f64 = 0.85;
/// The part of the cap in flight after a large payment. Unfunded identities reach this level without the exception.
const LARGE_PAYMENT_TOTAL_CAP_SHARE: f64 = 0.68;
/// A payment within this part of the cap may take the whole balance of a quiet, nearly depleted channel.
const DEPLETED_CAP_SHARE: f64 = 0.05;
const LARGE_PAYMENT_MAX_TICKS: u64 = 1000;
const LARGE_PAYMENT_ALLOWANCE: f64 = 0.28;

/// One resource of a channel: a general part without a price, and the reserve above it.
struct Reserve {
    size: f64,
    /// The part of the reserve in use once the HTLC is added. Not positive within the general part.
    level: f64,
    /// The part of the reserve that the HTLC takes.
    demand: f64,
}

impl Reserve {
    fn new(limit: f64, general_percent: u8, used: f64, required: f64) -> Self {
        let general_limit = (limit * f64::from(general_percent.min(100)) / 100.0).ceil();
        // The extra unit keeps the price of the last slot finite.
        let size = limit - general_limit + 1.0;
        let level = (used + required - general_limit) / size;
        Self { size, level, demand: level.min(required / size).max(0.0) }
    }

    fn from_slots(config: &AdmissionConfig, request: &Request, usage: Usage) -> Self {
        Self::new(request.slot_limit.into(), config.general_slot_percent, usage.htlc_count.into(), 1.0)
    }

    fn has_pair_limit(&self) -> bool {
        self.level > (1.0 - PAIR_LIMIT_FREE_SLOT_COUNT / self.size).clamp(PAIR_LIMIT_LEVELS.0, PAIR_LIMIT_LEVELS.1)
    }

    fn compute_price(&self, config: &AdmissionConfig, request: &Request, is_endorsed: bool) -> Price {
        // With the mean before and after it, one HTLC locks about as much collateral as its parts would.
        let scarcity = compute_scarcity(self.level - self.demand).midpoint(compute_scarcity(self.level));
        let endorsement_factor = if is_endorsed { 1.0 } else { UNENDORSED_COLLATERAL_FACTOR };
        let scale = f64::from(config.collateral_price_percent.max(1)) / 100.0;
        // Even with the square root, the whole reserve costs about 1.5 times the channel's fees.
        let collateral =
            scarcity.min(scarcity.sqrt()) * self.demand * compute_expiry_factor(request) * endorsement_factor * scale;
        Price {
            allowance: scarcity * ALLOWANCE_PER_HTLC * f64::from(config.allowance_price_percent.max(1)) / 100.0,
            collateral,
            idle_collateral: collateral,
        }
    }
}

fn compute_scarcity(level: f64) -> f64 {
    level.max(0.0) / (1.0 - level).max(1e-9)
}

/// Prices only the slots, because a node may spend its whole balance at once.
pub(crate) fn price_own_payment(config: &AdmissionConfig, request: &Request, usage: Usage) -> Price {
    Reserve::from_slots(config, request, usage).compute_price(config, request, request.is_endorsed)
}

pub(super) fn compute_expiry_factor(request: &Request) -> f64 {
    (request.remaining_ticks as f64 / REFERENCE_EXPIRY_TICKS).clamp(1.0, MAX_EXPIRY_FACTOR)
}

/// Chooses the bucket and the price for a forward over an outgoing channel whose pending HTLCs are `outgoing`.
pub(super) fn price_forward(
    config: &AdmissionConfig,
    request: &Request,
    is_endorsed: bool,
    outgoing: &Exposure,
    pair_usage: Usage,
) -> Result<(Bucket, Price), Refusal> {
    let usage = outgoing.sum_usage();
    let limit_msat = request.liquidity_limit_msat as f64;
    let (used_msat, amount_msat) = (usage.amount_msat as f64, request.amount_msat as f64);
    let mut slots = Reserve::from_slots(config, request, usage);
    let liquidity = Reserve::new(limit_msat, config.general_liquidity_percent, used_msat, amount_msat);
    let is_quiet = slots.level <= 0.0 && used_msat <= QUIET_SHARE * limit_msat;
    let mut has_general_slot = slots.level <= 0.0;
    if slots.size > MIN_REUSE_RESERVE_SIZE && slots.level <= MAX_REUSE_LEVEL {
        // Without reuse, every HTLC on a steadily busy channel would pay the price of the last slot in use.
        let general_usage = outgoing.buckets[Bucket::General as usize];
        has_general_slot |= is_endorsed && Reserve::from_slots(config, request, general_usage).level <= 0.0;
        // An HTLC that leaves the general bucket for its amount frees a general slot, so it pays for a reserve slot.
        let reserve_level = f64::from(usage.htlc_count - general_usage.htlc_count + 1) / slots.size;
        slots.level = slots.level.max(reserve_level.min(MAX_REUSE_LEVEL));
        slots.demand = 1.0 / slots.size;
    }
    if has_general_slot && liquidity.level <= 0.0 {
        return Ok((Bucket::General, Price::default()));
    }
    let mut liquidity_price = liquidity.compute_price(config, request, is_endorsed);
    liquidity_price.allowance *= 1.0 + ALLOWANCE_PER_RESERVE / ALLOWANCE_PER_HTLC * liquidity.demand;
    let mut slot_price = slots.compute_price(config, request, is_endorsed);
    // Liquidity has no discount, because an attacker would raise its amounts by the same factor.
    slot_price.idle_collateral /= (IDLE_RESERVE_SIZE / slots.size).clamp(1.0, MAX_IDLE_DISCOUNT);
    let price = slot_price.max(liquidity_price);
    let bucket = if is_endorsed { Bucket::Protected } else { Bucket::Congestion };

    let max_large_msat = (LARGE_PAYMENT_CAP_SHARE * request.max_in_flight_msat as f64)
        .min(LARGE_PAYMENT_TOTAL_CAP_SHARE * request.max_in_flight_msat as f64 - used_msat)
        .min(LARGE_PAYMENT_LIQUIDITY_SHARE * limit_msat - used_msat)
        .max(DEPLETED_CAP_SHARE * request.max_in_flight_msat as f64);
    if is_quiet && amount_msat <= max_large_msat && request.remaining_ticks <= LARGE_PAYMENT_MAX_TICKS {
        return Ok((Bucket::General, Price { allowance: price.allowance.min(LARGE_PAYMENT_ALLOWANCE), ..price }));
    }

    // A resource that is not scarce has no limit.
    let build_limit = |is_scarce: fn(&Reserve) -> bool, compute_limit: fn(&Reserve) -> f64| {
        let [htlc_count, amount_msat] =
            [&slots, &liquidity].map(|reserve| if is_scarce(reserve) { compute_limit(reserve) } else { f64::MAX });
        Usage { htlc_count: htlc_count.ceil() as u32, amount_msat: amount_msat.ceil() as u64 }
    };
    if !is_endorsed {
        let limit = build_limit(|reserve| reserve.level > 0.0, |reserve| CONGESTION_SHARE * reserve.size);
        let reserve_msat = (liquidity.demand * liquidity.size) as u64;
        Rule::CongestionBucket.check_usage(outgoing.buckets[bucket as usize], reserve_msat, limit)?;
    }
    let pair_limit =
        build_limit(Reserve::has_pair_limit, |reserve| (1.0 - reserve.level + reserve.demand) * reserve.size);
    Rule::PairLimit.check_usage(pair_usage, request.amount_msat, pair_limit)?;
    Ok((bucket, price))
}
