//! The limits that both proposals derive from a request.

use crate::{types::Request, usage::Usage};

/// Bounds the hold that an expiry allows, so that every risk is a finite `f32`. About 35 years.
const MAX_HOLD_MS: u64 = 1 << 40;

pub(super) fn compute_max_hold_ms(request: &Request) -> u64 {
    request.remaining_ticks.saturating_mul(request.tick_ms).min(MAX_HOLD_MS)
}

/// Returns `percent` of a channel's limits, with at least one slot.
pub(super) fn compute_bucket_limit(slot_limit: u32, liquidity_limit_msat: u64, percent: u32) -> Usage {
    Usage {
        htlc_count: (slot_limit.saturating_mul(percent) / 100).max(1),
        amount_msat: liquidity_limit_msat / 100 * u64::from(percent),
    }
}
