//! What an HTLC in the reserve must prepay, the credit that replaces that, and the limit on long HTLCs.

use foldhash::HashMap;

use super::decision::describe_channel;
use crate::{
    config::AdmissionConfig,
    context::Context,
    decay::{Decay, DecayingSum},
    excess::CreditLock,
    occupancy::Exposure,
    reputation::{Reputation, prune_lower_half},
    tuning::TUNING,
    types::{Grant, Pair, Request, Resolution},
    unsettled::WithheldLoad,
};

/// A sum of credit locks below this is a rounding error.
const MIN_LOCK: f64 = 1e-6;

/// What a forward has prepaid, and what the channel's advertised fees allow.
#[derive(Clone, Copy, Debug)]
pub struct PrepaymentTerms {
    /// The part of the upfront fee beyond the required one.
    pub prepaid_msat: u64,
    /// The prepayment for the HTLC's amount.
    pub required_msat: u64,
    /// The highest minimum that senders accept in a quote.
    pub max_slot_prepayment_msat: u64,
    /// The fees that pay for the registration of one forward.
    pub claim_cost_msat: u64,
    pub withheld_load: Option<WithheldLoad>,
}

/// Why an HTLC with a [`Grant`] is refused. `min_prepayment_msat` is the minimum to quote, which is 0 unless slots are scarce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrepaymentRefusal {
    Unpaid {
        required_msat: u64,
        min_prepayment_msat: u64,
    },
    /// The HTLC is long, and `long_count` such HTLCs are pending.
    LongHold {
        long_count: u32,
        limit: u32,
        min_prepayment_msat: u64,
    },
}

/// The credit that each pair has used up, in typical fees. It is not stored, so a restart forgives it.
#[derive(Default)]
pub(crate) struct CreditDebts(HashMap<Pair, DecayingSum>);

impl CreditDebts {
    /// Returns the pair's credit, and its debt once the credit beyond `max_prepayment_credit` is written off.
    fn compute_credit(&self, reputation: &Reputation, pair: Pair, decay: Decay) -> (f64, f64) {
        let earned =
            TUNING.prepayment_credit_share * reputation.get_pair_fees_msat(pair, decay) / TUNING.nominal_fee_msat;
        let debt =
            self.0.get(&pair).map_or(0.0, |debt| debt.get_value(decay)).max(earned - TUNING.max_prepayment_credit);
        (earned - debt, debt)
    }

    /// Charges the part of its longest hold for which `grant` was pending. Only a fulfill within the resolution period is free.
    /// That of an unclaimable forward is charged in full until its settle.
    pub fn record_resolution(
        &mut self,
        config: &AdmissionConfig,
        reputation: &Reputation,
        grant: &Grant,
        pair: Pair,
        resolution: &Resolution,
        decay: Decay,
    ) {
        let Some(CreditLock { amount, max_hold_ms }) = grant.excess.credit_lock else { return };
        let is_free = resolution.is_fulfilled && config.count_periods(resolution.hold_ms) <= 1.0;
        let hold_share = if is_free { 0.0 } else { (resolution.hold_ms as f64 / f64::from(max_hold_ms)).min(1.0) };
        let share = hold_share + f64::from(resolution.is_fulfilled && grant.is_unclaimable());
        if share > 0.0 {
            let (_, debt) = self.compute_credit(reputation, pair, decay);
            self.0.entry(pair).or_default().update_value(decay, |_| debt + share * f64::from(amount));
            prune_lower_half(&mut self.0, |debt| debt.get_value(decay));
        }
    }

    /// Returns what the fulfill of `grant` has been charged until its settle.
    pub fn record_settle(&mut self, grant: &Grant, pair: Pair, decay: Decay) {
        if let Some(lock) = grant.excess.credit_lock.filter(|_| grant.is_unclaimable())
            && let Some(debt) = self.0.get_mut(&pair)
        {
            debt.subtract_value(decay, lock.amount.into());
        }
    }
}

/// Returns the credit that `grant` locks in place of a prepayment, if any.
pub(crate) fn check_prepayment(
    context: Context,
    debts: &CreditDebts,
    request: &Request,
    pair: Pair,
    grant: &Grant,
    terms: PrepaymentTerms,
) -> Result<Option<CreditLock>, PrepaymentRefusal> {
    let decay = context.config.build_decay(request.now_ms, grant.tick_ms);
    let (score, rank) = (context.reputation.get_score(pair.1), grant.headroom.decode_rank());
    let channel = describe_channel(context, request, &score, decay);
    let [needs_slot, needs_liquidity] = channel.find_contested_resources();
    let withheld_count = terms.withheld_load.filter(|load| load.takes_slots).map_or(0, |load| load.htlc_count);
    let needs_slot = needs_slot || withheld_count > 0;
    // Only a prepayment, or credit that the pair has earned, keeps one more settle from being withheld for free.
    let needs_claim = terms.withheld_load.is_some() && grant.excess.is_unclaimable;
    if !needs_slot && !needs_liquidity && !needs_claim {
        return Ok(None);
    }
    // A tiny HTLC has almost no fee, and takes a whole slot.
    let typical_fee_msat = request.compute_fee_msat(context.reputation.typical_amount.get_amount_msat(decay));
    let slot_prepayment_msat = if needs_slot { typical_fee_msat / 2.0 } else { 0.0 };
    let claim_prepayment_msat =
        terms.withheld_load.map_or(0.0, |_| terms.claim_cost_msat as f64 / TUNING.quote_tolerance);
    let min_prepayment_msat =
        (slot_prepayment_msat.max(claim_prepayment_msat).ceil() as u64).min(terms.max_slot_prepayment_msat);

    let required_msat = terms.required_msat.max(min_prepayment_msat);
    let is_prepaid =
        terms.prepaid_msat >= terms.required_msat.max((TUNING.quote_tolerance * min_prepayment_msat as f64) as u64);

    // Long HTLCs have a limit for slots. For liquidity they have none, and a withheld settle locks it until the expiry.
    let count_short_holds =
        |tick_count: u64| tick_count as f64 * request.tick_ms as f64 / request.short_hold_ms.max(1) as f64;
    let hold_count = if needs_liquidity { count_short_holds(request.remaining_ticks).max(1.0) } else { 1.0 };
    let amount = hold_count * required_msat as f64 / typical_fee_msat;
    let lock =
        CreditLock { amount: amount as f32, max_hold_ms: (hold_count * request.short_hold_ms.max(1) as f64) as f32 };
    let (credit, _) = debts.compute_credit(context.reputation, pair, decay);
    let locked_credit = context.occupancy.pairs.get_exposure(pair).locked_credit;

    // A quote costs a round trip, so the customers' usual load passes on the channel's credit, each pair by its share.
    let routine_count = channel.concurrency + TUNING.routine_deviation_count * channel.concurrency.sqrt();
    let channel_credit = routine_count + TUNING.min_channel_credit;
    let pair_share = context.reputation.get_pair_fees_msat(pair, decay) / score.outgoing_fees.get_value(decay).max(1.0);
    if grant.is_endorsed
        && !needs_claim
        && request.remaining_ticks <= TUNING.long_expiry_ticks
        && credit > -TUNING.max_pair_overdraft
        && channel.exposure.locked_credit + amount <= channel_credit
        && (locked_credit < MIN_LOCK
            || locked_credit + amount <= TUNING.max_pair_overdraft + 2.0 * pair_share * channel_credit)
    {
        return Ok((!is_prepaid || grant.excess.is_long).then_some(lock));
    }
    // A large HTLC pays as much for each second of a long hold as a short one does.
    let is_large = terms.required_msat as f64 >= count_short_holds(request.max_hold_ticks) * min_prepayment_msat as f64;
    if needs_slot && grant.excess.is_long && !is_large {
        let exposure =
            Exposure { long_count: channel.exposure.long_count + f64::from(withheld_count), ..channel.exposure };
        check_long_htlcs(&exposure, request.slot_limit.into(), rank.slots, min_prepayment_msat)?;
    }
    if is_prepaid {
        return Ok(None);
    }
    // A stranger must not use up the credit that the other senders behind its pair have earned.
    let is_stranger = rank.slots >= 1.0 / TUNING.min_sender_share;
    if !is_stranger && amount <= credit - locked_credit {
        return Ok(Some(lock));
    }
    Err(PrepaymentRefusal::Unpaid { required_msat, min_prepayment_msat })
}

fn check_long_htlcs(
    exposure: &Exposure,
    slot_limit: f64,
    rank: f64,
    min_prepayment_msat: u64,
) -> Result<(), PrepaymentRefusal> {
    let limit = TUNING.long_share * slot_limit;
    let protected_count = exposure.protected_long_count.min(exposure.long_count - limit);
    let free_share = 1.0 - protected_count / (TUNING.protected_long_share * slot_limit);
    if exposure.long_count < limit || rank <= TUNING.max_protected_rank * free_share {
        return Ok(());
    }
    let (long_count, limit) = (exposure.long_count as u32, limit.ceil() as u32);
    Err(PrepaymentRefusal::LongHold { long_count, limit, min_prepayment_msat })
}
