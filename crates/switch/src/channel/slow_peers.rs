//! Compares the delays of the node's peers, and keeps measuring those that get few HTLCs. See journal/failover.md.

use crate::{Switch, runtime::Task};

/// A hash of the time adds up to 1,023 ms, so that the pings do not follow the period of a peer's stalls.
const MIN_REVIEW_INTERVAL_MS: u64 = 500;
/// Besides the peers on probation, each review pings this many of those whose last answer is older than `MAX_SAMPLE_AGE_MS`.
const COMPARED_PEER_COUNT: usize = 2;
const MAX_SAMPLE_AGE_MS: u64 = 5000;

impl Switch {
    /// Runs at the end of each keepalive interval, and about once a second while a peer is on probation.
    pub(crate) fn review_peers(&mut self) {
        let Self { context, state, .. } = self;
        let (now, links) = (context.now(), state.links.iter().filter(|link| link.is_active()));
        let mut delays_ms: Vec<_> = links.clone().map(|link| link.get_mean_delay_ms()).collect();
        if let Some(last_index) = delays_ms.len().checked_sub(1) {
            context.typical_delays.queue_ms = *delays_ms.select_nth_unstable(last_index / 2).1;
        }
        let (late_links, prompt_links): (Vec<_>, Vec<_>) = links
            .map(|link| (link.get_delay_sample_time(), link.scid()))
            .partition(|(_, scid)| state.links.get(*scid).is_on_probation(now));
        // If most peers are late, the cause is this node or a general overload, and a detour would only add load.
        let has_exceptions = (1..=prompt_links.len()).contains(&late_links.len());
        context.typical_delays.is_review_scheduled = has_exceptions;
        if !has_exceptions {
            return late_links.into_iter().for_each(|(_, scid)| state.links.get_mut(scid).end_probation());
        }
        let list_unmeasured = |mut links: Vec<_>, age_ms: u64| {
            links.retain(|&(sampled_at, _)| now.ms_since(sampled_at) >= age_ms);
            links.sort_unstable();
            links.into_iter().map(|(_, scid)| scid)
        };
        let compared_scids = list_unmeasured(prompt_links, MAX_SAMPLE_AGE_MS).take(COMPARED_PEER_COUNT);
        for scid in list_unmeasured(late_links, MIN_REVIEW_INTERVAL_MS / 2).chain(compared_scids) {
            state.links.get_mut(scid).sample_delay(context);
        }
        let jitter_ms = now.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54;
        context.schedule_after(Task::ReviewPeers, MIN_REVIEW_INTERVAL_MS + jitter_ms);
    }
}
