//! Promise 4: a channel never holds more than its slot limit and its in-flight cap, and refuses without queuing.

use sablewire_proto::onion::FailureCode;

use super::{Context, Violations};
use crate::Row;

/// Stated here again, so that a changed constant in the protocol cannot relax the check.
const PROMISED_SLOT_LIMIT: u32 = 483;
/// Covers the input queues of a route, which each hold a message for up to 250 ms.
const REFUSAL_MARGIN_MS: u64 = 2000;

pub(super) fn check_limits(context: &Context, violations: &mut Violations) -> String {
    let (mut highest_peak, mut full_count) = (0, 0);
    for (channel, side, end) in context.list_ends() {
        let policy = &channel.policies[side];
        let slot_limit = u32::from(policy.max_htlc_count).min(PROMISED_SLOT_LIMIT);
        let in_flight_limit = policy.max_in_flight_msat.min(channel.capacity_msat);
        let (peak_count, peak_amount) = (end.peak_outgoing_htlc_count, end.peak_outgoing_in_flight_msat);
        violations.require(peak_count <= slot_limit, || {
            format!("{}: {peak_count} HTLCs held a slot, and the limit is {slot_limit}", context.describe_end(end))
        });
        violations.require(peak_amount <= in_flight_limit, || {
            format!("{}: {peak_amount} msat was in flight, and the cap is {in_flight_limit}", context.describe_end(end))
        });
        highest_peak = highest_peak.max(peak_count);
        full_count += usize::from(slot_limit > 0 && peak_count >= slot_limit);
    }
    let max_refusal_ms = check_refusal_latency(context, violations);
    format!(
        "at most {highest_peak} slots were in use on one channel end; {full_count} ends reached their slot limit; \
         the slowest refusal took {max_refusal_ms} ms"
    )
}

/// A refusal makes part of the round trip of a settled payment, so those payments calibrate its limit for the run's links
/// and machine. Returns the highest latency of a refused single attempt that no fault overlaps.
fn check_refusal_latency(context: &Context, violations: &mut Violations) -> u64 {
    let is_uninterrupted_attempt = |row: &Row| {
        row.result.attempt_count == 1
            && !context.scenario.faults.iter().any(|fault| context.is_pending_during(row, fault))
    };
    let mut max_settled_ms = 0;
    context.rows.visit(|row| {
        let Row { payment, result, .. } = row;
        if result.latency_ms > max_settled_ms
            && result.is_settled()
            && payment.hold_ms == 0
            && is_uninterrupted_attempt(&row)
        {
            max_settled_ms = result.latency_ms;
        }
    });
    let limit_ms = max_settled_ms.saturating_mul(2).saturating_add(REFUSAL_MARGIN_MS);
    let is_refused = |row: &Row| row.result.failure_reason.as_deref() == Some(FailureCode::ChannelCongested.as_str());
    let mut max_refusal_ms = 0;
    context.rows.visit(|row| {
        if !is_refused(&row) || !is_uninterrupted_attempt(&row) {
            return;
        }
        let latency_ms = row.result.latency_ms;
        violations.require(latency_ms <= limit_ms, || {
            format!("row {}: the refusal took {latency_ms} ms, and the limit is {limit_ms} ms", row.index)
        });
        max_refusal_ms = max_refusal_ms.max(latency_ms);
    });
    max_refusal_ms
}
