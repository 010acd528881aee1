//! Lets forwarders refuse an attempt whose next node is stalled or slow, as long as that cannot fail the payment.

use sablewire_proto::onion::HopPayload;

use super::{record::ActivePayment, route::PricedRoute};

/// After this many such refusals, a payment takes its route as it is.
const MAX_REFUSAL_COUNT: usize = 3;
/// These last attempts of a payment are kept for other failures.
const RESERVED_ATTEMPT_COUNT: u32 = 4;

impl ActivePayment {
    /// Sets `AVOID_SLOW_PEER` for each hop of `route` to a forwarder. A forwarder that was reported as slow, and is on the
    /// route again, cannot be avoided. Call it only if the payment can retry.
    pub(super) fn mark_avoidable_hops(&self, route: &mut PricedRoute, attempt_count: u32) {
        if self.slow_nodes.len() >= MAX_REFUSAL_COUNT
            || self.count_remaining_attempts(attempt_count) <= RESERVED_ATTEMPT_COUNT
        {
            return;
        }
        for ((_, payload), next_hop) in route.payloads.iter_mut().zip(&route.hops[1..]) {
            if let HopPayload::Forward { flags, .. } = payload
                && next_hop.payee != self.invoice.receiver
                && !self.slow_nodes.contains(&next_hop.payee)
            {
                *flags |= HopPayload::AVOID_SLOW_PEER;
            }
        }
    }
}
