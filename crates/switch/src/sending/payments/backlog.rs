//! Keeps a sender's adds from delaying its settles on a slow link past their claim deadlines. See journal/failover.md.

use rand::Rng;

use super::{attempt::Step, record::ActivePayment, route::PricedRoute};
use crate::{channel::LinkTable, runtime::Context};

/// A payment tries again after about an eighth of its age, and at least this.
const MIN_DELAY_MS: u64 = 200;
/// An older payment no longer waits.
const MAX_AGE_MS: u64 = 60_000;

impl ActivePayment {
    /// Returns the wait of an attempt on `route`, if the backlog of its first hop is full.
    pub(super) fn wait_for_backlog(
        &self,
        context: &mut Context,
        links: &LinkTable,
        route: &PricedRoute,
    ) -> Option<Step> {
        let age_ms = context.now().ms_since(self.deadline_terms.requested_at);
        let is_full = links.find(route.hops[0].scid)?.is_backlog_full(context.now());
        let mean_ms = (age_ms / 8).max(MIN_DELAY_MS);
        (is_full && age_ms < MAX_AGE_MS)
            .then(|| Step::AwaitBacklog { delay_ms: context.rng.random_range(mean_ms / 2..=mean_ms * 3 / 2) })
    }
}
