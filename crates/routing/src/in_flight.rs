//! The slots and the liquidity that this node's own attempts hold on each channel.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use sablewire_proto::{Msat, Scid, Timestamp};

use crate::{
    knowledge::{Hop, Pair, remap_pair},
    overlay::GraphOverlay,
};

/// An attempt whose end has not been reported is dropped after one to two times this age.
const MAX_AGE_MS: u64 = 600_000;
/// The penalty, in hops, of holding nearly all of a channel's slots or liquidity. It falls with the square of the share.
const FULL_LOAD_PENALTY: f32 = 16.0;
/// The penalty, in hops, of a channel whose slots or in-flight cap the own attempts exhaust.
const EXHAUSTED_PENALTY: f32 = 32.0;
const START_PERIOD_MS: u64 = 1000;

/// A forwarder refuses most attempts that one sender adds beyond this.
pub(crate) fn compute_burst_limit(max_htlc_count: u16) -> u32 {
    (u32::from(max_htlc_count) * 4).div_ceil(5)
}

#[derive(Clone, Copy)]
pub(crate) struct Load {
    htlc_count: u32,
    /// The attempts that have started in the period before `last_period`, and in that one.
    start_counts: [u32; 2],
    last_period: u32,
    pub amount: Msat,
    max_htlc_count: u16,
    max_in_flight: Msat,
}

#[derive(Clone)]
pub(crate) struct Attempt {
    pub hops: Vec<Hop>,
    amount: Msat,
    pub started_at: Timestamp,
}

#[derive(Clone, Default)]
pub(crate) struct InFlightTable {
    attempts: HashMap<u64, Attempt>,
    loads: HashMap<Hop, Load>,
    /// The number of entries in `loads`, which spares a search the scid of most edges.
    channel_counts: HashMap<Pair, u32>,
    pruned_at: Timestamp,
}

fn compute_period(now: Timestamp) -> u32 {
    (now.0 / START_PERIOD_MS) as u32
}

impl Load {
    /// Returns how many more attempts a burst should start.
    pub fn count_free_slots(&self, now: Timestamp) -> u32 {
        // Held attempts are no part of a burst.
        let burst_count = self.htlc_count.min(self.get_start_counts(now).iter().sum());
        let free_count = u32::from(self.max_htlc_count).saturating_sub(self.htlc_count);
        free_count.min(compute_burst_limit(self.max_htlc_count).saturating_sub(burst_count))
    }

    fn get_start_counts(&self, now: Timestamp) -> [u32; 2] {
        match compute_period(now).wrapping_sub(self.last_period) {
            0 => self.start_counts,
            1 => [self.start_counts[1], 0],
            _ => [0; 2],
        }
    }

    /// Returns what this load adds, in hops, to the cost of one more HTLC of `amount`.
    pub fn compute_penalty(&self, amount: f32) -> f32 {
        let slot_share = self.htlc_count as f32 / f32::from(self.max_htlc_count);
        let [own_share, total_share] =
            [amount, amount + self.amount.0 as f32].map(|amount| amount / self.max_in_flight.0 as f32);
        if slot_share < 1.0 && total_share <= 1.0 {
            FULL_LOAD_PENALTY * (slot_share * slot_share + total_share * total_share - own_share * own_share)
        } else {
            EXHAUSTED_PENALTY
        }
    }
}

impl InFlightTable {
    /// Returns the loads without the attempts, which no search reads.
    pub fn copy_loads(&self) -> Self {
        Self { loads: self.loads.clone(), channel_counts: self.channel_counts.clone(), ..Self::default() }
    }

    #[inline]
    pub fn find_load(&self, pair: Pair, get_scid: impl Fn() -> Scid) -> Option<&Load> {
        self.channel_counts.get(&pair).and_then(|_| self.loads.get(&(pair, get_scid())))
    }

    /// Replaces any earlier attempt with `id`.
    pub fn insert_attempt(&mut self, graph: &GraphOverlay, now: Timestamp, id: u64, hops: Vec<Hop>, amount: Msat) {
        self.remove_attempt(id);
        for &(pair, scid) in &hops {
            let load = self.loads.entry((pair, scid)).or_insert_with(|| {
                *self.channel_counts.entry(pair).or_default() += 1;
                let policy = graph.find_edge(pair, scid).map(|(_, edge)| edge.to_policy()).unwrap_or_default();
                let (max_htlc_count, max_in_flight) = (policy.max_htlc_count, policy.max_in_flight_msat);
                Load {
                    htlc_count: 0,
                    start_counts: [0; 2],
                    last_period: 0,
                    amount: Msat::ZERO,
                    max_htlc_count,
                    max_in_flight,
                }
            });
            (load.htlc_count, load.amount) = (load.htlc_count + 1, load.amount.saturating_add(amount));
            let [previous_count, current_count] = load.get_start_counts(now);
            (load.start_counts, load.last_period) = ([previous_count, current_count + 1], compute_period(now));
        }
        self.attempts.insert(id, Attempt { hops, amount, started_at: now });
    }

    pub fn remove_attempt(&mut self, id: u64) -> Option<Attempt> {
        let attempt = self.attempts.remove(&id)?;
        for &hop @ (pair, _) in &attempt.hops {
            let load = self.loads.get_mut(&hop).expect("every hop of an attempt has a load");
            (load.htlc_count, load.amount) = (load.htlc_count - 1, load.amount.saturating_sub(attempt.amount));
            if load.htlc_count == 0 {
                self.loads.remove(&hop);
                if let Entry::Occupied(entry) = self.channel_counts.entry(pair).and_modify(|count| *count -= 1)
                    && *entry.get() == 0
                {
                    entry.remove();
                }
            }
        }
        Some(attempt)
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        if now.ms_since(self.pruned_at) >= MAX_AGE_MS {
            self.pruned_at = now;
            let expired = self.attempts.iter().filter(|(_, attempt)| now.ms_since(attempt.started_at) >= MAX_AGE_MS);
            for id in expired.map(|(id, _)| *id).collect::<Vec<_>>() {
                self.remove_attempt(id);
            }
        }
    }

    /// Returns the table for `graph`, in which the node `index` has the index `remap(index)`.
    pub fn remap_nodes(self, graph: &GraphOverlay, remap: &impl Fn(u32) -> Option<u32>) -> Self {
        let mut table = Self::default();
        for (id, Attempt { hops, amount, started_at }) in self.attempts {
            let hops = hops.into_iter().map(|(pair, scid)| Some((remap_pair(pair, remap)?, scid)));
            if let Some(hops) = hops.collect() {
                table.insert_attempt(graph, started_at, id, hops, amount);
            }
        }
        table
    }
}
