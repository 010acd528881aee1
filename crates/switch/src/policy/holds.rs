//! Finds the slow forwards that hold a channel's slots or balance.

use std::collections::BTreeMap;

use sablewire_api::{AlertKind, ForwardError};
use sablewire_proto::{Msat, NodeId, Scid};

use crate::{
    channel::Link,
    forwarding::{OutgoingHtlc, Source, Usage},
    policy::AdmissionInput,
    runtime::NodeTime,
};

/// Bounds the scans that a flood of refusals causes.
const SCAN_INTERVAL_MS: u64 = 250;
/// Of the general bucket, because the admission policy keeps a jam from taking much more.
const MIN_HELD_PERCENT: u64 = 75;
/// Any HTLC holds most of a depleted channel's balance, so a jam must also hold this part of the capacity.
const MIN_CAPACITY_PERCENT: u64 = 1;

/// The forwards of one outgoing channel that are older than the resolution period.
struct HeldBalance {
    amount: Msat,
    first_added_at: NodeTime,
    /// The incoming peer with the largest part of `amount`.
    peer: NodeId,
}

/// The latest scan of each channel that has lacked balance.
#[derive(Default)]
pub(crate) struct HoldCache(foldhash::HashMap<Scid, (NodeTime, Option<HeldBalance>)>);

impl HoldCache {
    /// Replaces `InsufficientBalance` with `BalanceHeld` if slow forwards on `scid` hold the missing amount.
    pub fn attribute_refusal(&mut self, input: AdmissionInput, scid: Scid, error: ForwardError) -> ForwardError {
        let ForwardError::InsufficientBalance { balance_msat, required_msat } = error else { return error };
        let (deficit, now) = (required_msat - balance_msat, input.context.now());
        if input.circuits.get_counters(scid).outgoing.amount < deficit {
            return error;
        }
        if self.0.get(&scid).is_none_or(|(scanned_at, _)| now.ms_since(*scanned_at) >= SCAN_INTERVAL_MS) {
            self.0.insert(scid, (now, measure_held_balance(input, scid)));
        }
        match self.0[&scid].1 {
            Some(HeldBalance { amount: held_msat, first_added_at, peer }) if held_msat >= deficit => {
                let age_ms = now.ms_since(first_added_at);
                ForwardError::BalanceHeld { balance_msat, required_msat, held_msat, age_ms, peer }
            }
            _ => error,
        }
    }
}

/// Returns the resource of `link` that forwards older than `min_age_ms` jam, and the incoming scid of each of them.
pub(crate) fn detect_slow_jam(input: AdmissionInput, link: &Link, min_age_ms: u64) -> Option<(AlertKind, Vec<Scid>)> {
    let (config, pending) = (&input.context.config.admission, input.circuits.get_counters(link.scid()).outgoing);
    let cap = link.info().policy.max_in_flight_msat;
    let compute_threshold = |limit: u64, percent: u8| {
        limit.saturating_mul(u64::from(percent) * MIN_HELD_PERCENT / 100).div_ceil(100).max(1)
    };
    let min_count = compute_threshold(link.slot_limit().into(), config.general_slot_percent);
    let liquidity = (link.spendable_balance() + pending.amount).min(cap);
    let min_msat = compute_threshold(liquidity.0, config.general_liquidity_percent)
        .max(link.channel().capacity().min(cap).0 / 100 * MIN_CAPACITY_PERCENT);
    let classify_usage = |usage: Usage| {
        if u64::from(usage.htlc_count) >= min_count {
            Some(AlertKind::SlotsHeld)
        } else {
            (usage.amount.0 >= min_msat).then_some(AlertKind::LiquidityHeld)
        }
    };
    // The counters rule out most channels without a scan.
    classify_usage(pending)?;
    let (mut held, mut incoming_scids) = (Usage::default(), Vec::new());
    for (incoming_scid, outgoing) in list_held_forwards(input, link.scid(), min_age_ms) {
        held.add(outgoing.htlc.amount);
        incoming_scids.push(incoming_scid);
    }
    Some((classify_usage(held)?, incoming_scids))
}

fn measure_held_balance(input: AdmissionInput, scid: Scid) -> Option<HeldBalance> {
    let (mut amounts_by_peer, mut first_added_at) = (BTreeMap::<NodeId, Msat>::new(), input.context.now());
    for (incoming_scid, outgoing) in
        list_held_forwards(input, scid, input.context.config.admission.resolution_period_ms)
    {
        *amounts_by_peer.entry(input.links.get(incoming_scid).peer()).or_default() += outgoing.htlc.amount;
        first_added_at = first_added_at.min(outgoing.added_at);
    }
    let peer = *amounts_by_peer.iter().max_by_key(|(_, amount)| **amount)?.0;
    Some(HeldBalance { amount: amounts_by_peer.into_values().sum(), first_added_at, peer })
}

/// Returns each pending forward to `scid` that is at least `min_age_ms` old, with its incoming scid.
fn list_held_forwards(
    input: AdmissionInput<'_>,
    scid: Scid,
    min_age_ms: u64,
) -> impl Iterator<Item = (Scid, &OutgoingHtlc)> {
    let now = input.context.now();
    input.circuits.list_outgoing(scid).filter_map(move |(_, outgoing)| {
        let Source::Forward(key) = outgoing.source else { return None };
        (outgoing.holds_slot() && now.ms_since(outgoing.added_at) >= min_age_ms).then_some((key.scid, outgoing))
    })
}
