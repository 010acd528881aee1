//! Queues the payments of a burst that fills a channel's slots by itself. See journal/busy-sender.md.
//!
//! An attempt on such a channel would cost an onion, and be refused.

use sablewire_proto::{Timestamp, onion::FailureCode};
use sablewire_routing::Router;

use super::{OutboundPayments, attempt::Step, overload::BURST_DURATION_MS, route::PricedRoute};
use crate::runtime::Context;

/// The longest wait, even while the queue is getting shorter.
const MAX_AGE_MS: u64 = 10_000;
/// How often a payment that has outlasted a burst checks that the queue still gets shorter.
const CHECK_INTERVAL_MS: u64 = 1000;

impl OutboundPayments {
    /// Returns the step of the payment `index` if `route` has no slot for it.
    pub(super) fn queue_for_slot(
        &mut self,
        context: &Context,
        router: &mut Router,
        index: u64,
        route: &PricedRoute,
    ) -> Option<Step> {
        let active = self.get_active(index).filter(|active| active.is_in_burst && active.is_windowed())?;
        let channel = router.find_busy_channel(Timestamp(context.now().0), index, &context.node_id, &route.hops)?;
        let age_ms = context.now().ms_since(active.deadline_terms.requested_at);
        // A granted reservation continues after the timeout.
        let timeout_ms = active.deadline_terms.timeout_seconds.map(|seconds| u64::from(seconds) * 1000);
        let timeout_ms = timeout_ms.filter(|timeout_ms| *timeout_ms > age_ms).unwrap_or(u64::MAX);
        let end_ms = match age_ms {
            ..BURST_DURATION_MS => BURST_DURATION_MS,
            _ if age_ms < MAX_AGE_MS && self.window.is_draining(context.now()) => age_ms + CHECK_INTERVAL_MS,
            _ => {
                let active = self.get_active_mut(index).filter(|_| channel.is_full)?;
                return Some(active.exclude_channel(channel.get_scid(), FailureCode::ChannelCongested.as_str()));
            }
        };
        router.queue_for_slot(index, channel);
        Some(Step::AwaitSlot { delay_ms: end_ms.min(timeout_ms) - age_ms })
    }
}
