//! Measures what a forward has prepaid, and turns a missing prepayment into a quote.

use sablewire_admission::{Admission, Bucket, Grant, PrepaymentRefusal, PrepaymentTerms, Request, Usage, WithheldLoad};
use sablewire_api::ForwardError;
use sablewire_proto::{Msat, Tick, graph::ChannelPolicy, prepayment::MAX_SLOT_AMOUNT};

use crate::{
    channel::Link,
    forwarding::{Counters, HtlcKey, IncomingHtlc, Offer},
    policy::AdmissionInput,
    runtime::Context,
};

/// How far ahead of this node a sender's estimate of the tick may be when it computes the upfront fee.
const CLOCK_TOLERANCE_TICKS: u64 = 60;

/// Returns the least upfront fee that this node keeps of a forward whose outgoing HTLC has `amount` and `expiry`.
pub(super) fn compute_required_fee(context: &Context, policy: &ChannelPolicy, amount: Msat, expiry: Tick) -> Msat {
    // After a stall of the ledger, a sender is ahead by that stall until its next heartbeat.
    let sender_tick = context.tick().saturating_add(context.ticks.estimate_sender_lead(context.now()));
    let remaining_ticks = expiry.ticks_since(sender_tick.max(context.estimate_latest_tick()));
    policy.compute_upfront_fee(amount, remaining_ticks.saturating_sub(CLOCK_TOLERANCE_TICKS))
}

/// Returns the part of the upfront fee of `incoming` beyond what `policy` requires for `offer`, plus its voucher.
pub(super) fn measure_prepayment(
    context: &Context,
    policy: &ChannelPolicy,
    incoming: &IncomingHtlc,
    offer: &Offer,
) -> Result<Msat, ForwardError> {
    let required_msat =
        offer.upfront_fee.saturating_add(compute_required_fee(context, policy, offer.amount, offer.lock.expiry));
    let offered_msat = incoming.unbooked_fee.unwrap_or_default();
    let prepayment = offered_msat.checked_sub(required_msat).map(|fee| fee + incoming.get_voucher_amount());
    prepayment.ok_or(ForwardError::UpfrontFeeInsufficient { offered_msat, required_msat })
}

/// Refuses the forward of `key` with a quote unless it has prepaid what `grant` requires. A channel without upfront fees takes
/// no prepayments either.
pub(super) fn require_prepayment(
    admission: &Admission,
    input: AdmissionInput,
    key: HtlcKey,
    (link, counters): (&Link, &Counters),
    offer: &Offer,
    request: &Request,
    grant: &mut Grant,
) -> Result<(), ForwardError> {
    let (context, info) = (input.context, link.info());
    let [pending, unclaimable] = [counters.outgoing, counters.unclaimable]
        .map(|usage| Usage { htlc_count: usage.htlc_count, amount_msat: usage.amount.0 });
    let withheld_load = WithheldLoad::detect_load(request, pending, unclaimable);
    // A sender that already withholds settles can space them, so that no two share a transaction.
    let claim_cost = input.claim_costs[usize::from(withheld_load.is_some())];
    // A channel can require no more than it accepts of its highest quote.
    let limit_claim_cost = || claim_cost.0.min(info.policy.compute_prepayment(MAX_SLOT_AMOUNT).0 / 4 * 3);
    if info.policy.base_fee_msat < claim_cost {
        grant.set_claim_cost(limit_claim_cost());
    }
    if grant.bucket == Bucket::General && withheld_load.is_none() {
        return Ok(());
    }
    let incoming = input.circuits.get_incoming(key).expect("the HTLC is pending");
    // The sender may still use an earlier policy, so the one that it comes closest to applies.
    let previous_policies = info.previous_policies.iter().filter(|(_, grace_end)| context.now() < *grace_end);
    let policies = previous_policies.map(|(policy, _)| policy).chain([&info.policy]);
    let build_terms = |policy: &ChannelPolicy| {
        Some(PrepaymentTerms {
            prepaid_msat: measure_prepayment(context, policy, incoming, offer).ok()?.0,
            required_msat: policy.compute_prepayment(offer.amount).0,
            max_slot_prepayment_msat: policy.compute_prepayment(MAX_SLOT_AMOUNT).0,
            claim_cost_msat: limit_claim_cost(),
            withheld_load,
        })
    };
    let terms =
        policies.filter_map(build_terms).min_by_key(|terms| terms.required_msat.saturating_sub(terms.prepaid_msat));
    let Some(terms) = terms.filter(|_| info.policy.upfront_fee_ppm > 0) else { return Ok(()) };
    admission.require_prepayment(request, terms, grant).map_err(|refusal| match refusal {
        PrepaymentRefusal::Unpaid { required_msat, min_prepayment_msat } => ForwardError::PrepaymentRequired {
            offered_msat: Msat(terms.prepaid_msat),
            required_msat: Msat(required_msat),
            min_prepayment_msat: Msat(min_prepayment_msat),
        },
        PrepaymentRefusal::LongHold { long_count, limit, min_prepayment_msat } => ForwardError::LongHoldLimit {
            hold_ms: request.max_hold_ticks.saturating_mul(request.tick_ms),
            short_hold_ms: request.short_hold_ms,
            long_count,
            limit,
            min_prepayment_msat: Msat(min_prepayment_msat),
        },
    })
}
