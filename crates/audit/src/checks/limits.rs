//! Promise 4: a channel never holds more than its slot limit and its in-flight cap.

use super::{Context, Violations};

/// Stated here again, so that a changed constant in the protocol cannot relax the check.
const PROMISED_SLOT_LIMIT: u32 = 483;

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
    format!("at most {highest_peak} slots were in use on one channel end; {full_count} ends reached their slot limit")
}
