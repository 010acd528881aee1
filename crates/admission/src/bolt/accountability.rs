//! `bolt-1280`: buckets on the incoming channel, and reputation of the outgoing channel. The `accountable` signal
//! travels in the headroom field.

use foldhash::HashMap;

use super::limits::{compute_bucket_limit, compute_max_hold_ms};
use crate::{
    config::{AdmissionConfig, PolicyKind},
    context::Context,
    decay::Decay,
    refusal::{Refusal, Resource, Rule},
    reputation::Reputation,
    signal::Headroom,
    types::{Bucket, Charge, Grant, Pair, Request, Resolution},
    usage::{Change, Usage},
};

const ACCOUNTABLE: Headroom = Headroom([u8::MAX, u8::MAX, u8::MAX, 0]);
/// Indexed by `Bucket`.
const BUCKET_PERCENTS: [u32; 3] = [40, 40, 20];
/// The general bucket of a 483-slot channel.
const MAX_GENERAL_SLOT_COUNT: u32 = 193;
const MIN_PAIR_SLOT_COUNT: u32 = 5;

type SlotFlags = [bool; MAX_GENERAL_SLOT_COUNT as usize];

/// The occupied general slots of each incoming channel that has any.
#[derive(Default)]
pub(crate) struct GeneralSlots(HashMap<u64, SlotFlags>);

impl GeneralSlots {
    pub fn apply_change(&mut self, change: Change, grant: &Grant, salt: u32) {
        if let (Some(incoming_id), Charge::Bolt1280 { slot_mask, general_slot_count, .. }) =
            (grant.incoming_channel_id, grant.charge)
        {
            let is_occupied = self.0.entry(incoming_id).or_insert([false; _]);
            let slots = assign_slots(salt, (incoming_id, grant.outgoing_channel_id), general_slot_count.into());
            for (bit_index, slot_index) in (0..u32::BITS - slot_mask.leading_zeros()).zip(slots) {
                if slot_mask & (1 << bit_index) != 0 {
                    is_occupied[slot_index] = change == Change::Occupy;
                }
            }
            if !is_occupied.contains(&true) {
                self.0.remove(&incoming_id);
            }
        }
    }
}

/// Returns the slot indices below `slot_count` in an order that depends only on `salt` and `pair`.
fn assign_slots(salt: u32, pair: Pair, slot_count: u32) -> impl Iterator<Item = usize> {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix_word = |state: u64, word: u64| (state.rotate_left(29) ^ word).wrapping_add(1).wrapping_mul(MULTIPLIER);
    let mut state = mix_word(mix_word(salt.into(), pair.0), pair.1);
    let mut indices: [u8; MAX_GENERAL_SLOT_COUNT as usize] = std::array::from_fn(|index| index as u8);
    (0..slot_count as usize).map(move |index| {
        state = mix_word(state, index as u64);
        indices.swap(index, index + (state >> 32) as usize % (slot_count as usize - index));
        indices[index].into()
    })
}

fn compute_limit(request: &Request, bucket: Bucket) -> Usage {
    let percent = BUCKET_PERCENTS[bucket as usize];
    compute_bucket_limit(request.incoming_slot_limit, request.incoming_liquidity_limit_msat, percent)
}

pub(crate) fn evaluate_forward(
    context: Context,
    occupied_slots: &GeneralSlots,
    request: &Request,
    pair: Pair,
    grant: Grant,
) -> Result<Grant, Refusal> {
    let risk_msat = compute_opportunity_cost_msat(context.config, &grant, compute_max_hold_ms(request));
    let decay = context.config.build_decay(request.now_ms, grant.tick_ms);
    let revenue_decay = context.config.build_revenue_decay(request.now_ms, grant.tick_ms);
    let reputation_check = Rule::OutgoingReputation.check_reputation(
        context.occupancy.outgoing.get_exposure(pair.1).locked_msat,
        risk_msat
            + context
                .reputation
                .get_score(PolicyKind::Bolt1280.compute_score_id(pair.0))
                .revenue
                .get_value(revenue_decay),
        context.reputation.get_score(PolicyKind::Bolt1280.compute_score_id(pair.1)).outgoing_fees.get_value(decay),
    );
    let buckets = context.occupancy.incoming.get_exposure(pair.0).buckets;
    let fits_bucket = |bucket: Bucket| {
        let usage = buckets[bucket as usize] + Usage::from_amount(request.amount_msat);
        let limit = compute_limit(request, bucket);
        usage.htlc_count <= limit.htlc_count && usage.amount_msat <= limit.amount_msat
    };
    let may_use_protected = reputation_check.is_ok() && fits_bucket(Bucket::Protected);
    let general_slot_count = compute_limit(request, Bucket::General).htlc_count.min(MAX_GENERAL_SLOT_COUNT);
    let general_slots = find_general_slots(context.config, occupied_slots, request, pair, general_slot_count);

    let is_accountable = request.headroom == ACCOUNTABLE;
    let (bucket, slot_mask) = if is_accountable {
        reputation_check?;
        if may_use_protected { (Bucket::Protected, 0) } else { (Bucket::General, general_slots?) }
    } else {
        match general_slots {
            Ok(slot_mask) => (Bucket::General, slot_mask),
            Err(_) if may_use_protected => (Bucket::Protected, 0),
            Err(_) if fits_bucket(Bucket::Congestion) && may_use_congestion(context, request) => {
                (Bucket::Congestion, 0)
            }
            Err(refusal) => return Err(refusal),
        }
    };
    let (headroom, risk_msat) = if is_accountable || bucket != Bucket::General {
        (ACCOUNTABLE, risk_msat as f32)
    } else {
        (Headroom::UNLIMITED, 0.0)
    };
    let charge = Charge::Bolt1280 { risk_msat, slot_mask, general_slot_count: general_slot_count as u16 };
    Ok(Grant { headroom, bucket, charge, ..grant })
}

/// Returns a mask of enough free slots, among those assigned to `pair`, to cover the amount.
fn find_general_slots(
    config: &AdmissionConfig,
    occupied_slots: &GeneralSlots,
    request: &Request,
    pair: Pair,
    slot_count: u32,
) -> Result<u32, Refusal> {
    let slot_msat = (compute_limit(request, Bucket::General).amount_msat / u64::from(slot_count)).max(1);
    let required = request.amount_msat.div_ceil(slot_msat).max(1);
    let scaled_count = (u32::from(config.bolt.pair_slot_count) * slot_count).div_ceil(MAX_GENERAL_SLOT_COUNT);
    let assigned_count = scaled_count.clamp(MIN_PAIR_SLOT_COUNT, u32::BITS).min(slot_count);
    let is_occupied = occupied_slots.0.get(&pair.0);
    let mut slot_mask = 0u32;
    for (bit_index, slot_index) in (0..assigned_count).zip(assign_slots(config.bolt.salt, pair, slot_count)) {
        slot_mask |= u32::from(is_occupied.is_none_or(|is_occupied| !is_occupied[slot_index])) << bit_index;
        if u64::from(slot_mask.count_ones()) == required {
            return Ok(slot_mask);
        }
    }
    let (used, limit) = ((assigned_count - slot_mask.count_ones()).into(), assigned_count.into());
    Err(Refusal { rule: Rule::GeneralBucket, resource: Resource::Slots, required, used, limit })
}

fn may_use_congestion(context: Context, request: &Request) -> bool {
    let (channel_id, limit) = (request.outgoing.channel_id, compute_limit(request, Bucket::Congestion));
    let window_ms = context.config.bolt.revenue_window_ticks.saturating_mul(request.tick_ms);
    let misused_at_ms =
        context.reputation.get_score(PolicyKind::Bolt1280.compute_score_id(channel_id)).congestion_misused_at_ms;
    request.amount_msat <= limit.amount_msat / u64::from(limit.htlc_count)
        && context.occupancy.outgoing.get_exposure(channel_id).buckets[Bucket::Congestion as usize].htlc_count == 0
        && misused_at_ms.is_none_or(|time_ms| request.now_ms.saturating_sub(time_ms) >= window_ms)
}

fn compute_opportunity_cost_msat(config: &AdmissionConfig, grant: &Grant, hold_ms: u64) -> f64 {
    f64::from(grant.fee_msat) * (config.count_periods(hold_ms) - 1.0).max(0.0)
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
    let cost_msat = compute_opportunity_cost_msat(config, grant, resolution.hold_ms);
    let (fee_msat, is_accountable) = (f64::from(grant.fee_msat), grant.headroom == ACCOUNTABLE);
    let outgoing = reputation.get_score_mut(PolicyKind::Bolt1280.compute_score_id(pair.1));
    if grant.bucket == Bucket::Congestion && cost_msat > 0.0 {
        outgoing.congestion_misused_at_ms = Some(resolution.now_ms);
    }
    if is_accountable {
        outgoing.outgoing_fees.add_value(decay, -cost_msat);
        outgoing.outgoing_penalty.add_value(decay, cost_msat);
    }
    if resolution.is_fulfilled {
        if is_accountable || cost_msat == 0.0 {
            outgoing.outgoing_fees.add_value(decay, fee_msat);
        }
        reputation
            .get_score_mut(PolicyKind::Bolt1280.compute_score_id(pair.0))
            .revenue
            .add_value(revenue_decay, fee_msat);
    }
}
