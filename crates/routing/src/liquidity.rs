//! Bounds on the liquidity of other nodes' channels, learned from this node's attempts.
//!
//! For a payment's first attempt the bounds only add to an edge's cost, so a wrong bound never hides the only route.

use foldhash::HashMap;
use sablewire_proto::{Scid, Timestamp};
use smallvec::SmallVec;

use crate::knowledge::{Hop, Pair, limit_entry_count, remap_pair};

/// The time in which the confidence in an observation falls linearly to 0.
const MEMORY_DURATION_MS: u64 = 600_000;
/// A younger failure excludes its channel from retries, and an older one is due for a probe.
const STALE_AGE_MS: u64 = 3000;
/// The limit on the channels of one pair.
const MAX_PARALLEL_COUNT: usize = 64;
/// The penalty, in hops, for an amount that has just failed.
const DEPLETED_PENALTY: f32 = 32.0;
/// The penalty, in hops, for each parallel channel on which the amount has just failed. Traffic that empties one
/// channel to a peer usually empties the others too.
const PARALLEL_FAILURE_PENALTY: f32 = 1.5;
/// The penalty, in hops, of an untried channel if every untried channel fails.
const UNTRIED_PENALTY: f32 = 32.0;
/// The share of that penalty which a channel loses by carrying an HTLC.
const CARRIED_DISCOUNT: f32 = 0.8;
/// The number of untried channels over which the failure rate is averaged.
const MAX_SAMPLE_COUNT: u32 = 64;

/// The least and the greatest assumed share of channels that are nearly empty.
const EMPTY_SHARES: [f32; 2] = [0.05, 0.8];
/// A part takes at most this share of an amount that has just failed.
const BELOW_FAILURE_SHARE: f32 = 0.98;

/// A channel is nearly empty with `empty_probability`. Otherwise its balance is uniform between the bounds.
#[derive(Clone, Copy)]
pub(crate) struct BalanceEstimate {
    pub lower: f32,
    pub upper: f32,
    pub empty_probability: f32,
}

/// How a search treats a channel that has lacked the amount.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FailureView {
    /// Ignores a failure from `STALE_AGE_MS` on.
    Optimistic,
    /// Ignores every failure.
    Ignored,
    Neutral,
    /// Excludes the channel until `STALE_AGE_MS`.
    Strict,
}

#[derive(Clone, Copy)]
struct Bound {
    amount: f32,
    observed_at: Timestamp,
}

/// If both bounds exist, `lower` is below `upper`.
#[derive(Clone, Copy, Default)]
struct Bounds {
    /// An amount that the direction can carry.
    lower: Option<Bound>,
    /// An amount that it cannot carry.
    upper: Option<Bound>,
    /// It has carried an HTLC since its last failure, and was therefore not nearly empty.
    has_carried: bool,
}

#[derive(Clone, Default)]
pub(crate) struct LiquidityTable {
    /// Empty unless a failure is remembered, so that a node whose payments succeed spends no memory or lookups.
    /// A busy sender copies it often, so an entry with one channel has no allocation.
    entries: HashMap<Pair, SmallVec<[(Scid, Bounds); 1]>>,
    last_failure_at: Timestamp,
    /// The share of recent hops that lacked the balance, among those for which no bound predicted the result.
    failure_rate: f32,
    sample_count: u32,
}

fn compute_confidence(now: Timestamp, observed_at: Timestamp) -> f32 {
    MEMORY_DURATION_MS.saturating_sub(now.ms_since(observed_at)) as f32 / MEMORY_DURATION_MS as f32
}

impl BalanceEstimate {
    /// Returns the probability that a channel that is not empty has `amount`.
    pub fn compute_fit_probability(&self, amount: f32) -> f32 {
        if amount <= self.lower { 1.0 } else { ((self.upper - amount) / (self.upper - self.lower)).max(1e-3) }
    }

    pub fn compute_success_probability(&self, amount: f32) -> f32 {
        if amount <= self.lower { 1.0 } else { (1.0 - self.empty_probability) * self.compute_fit_probability(amount) }
    }
}

impl Bounds {
    fn predicts_result(&self, now: Timestamp, amount: f32) -> bool {
        let is_current = |bound: Bound| compute_confidence(now, bound.observed_at) > 0.0;
        self.lower.is_some_and(|lower| amount <= lower.amount && is_current(lower))
            || self.upper.is_some_and(|upper| amount >= upper.amount && is_current(upper))
    }

    /// Returns the factor on the risk that the channel is nearly empty. A settled HTLC uses up its lower bound, but not this.
    fn compute_empty_factor(&self, now: Timestamp, view: FailureView) -> f32 {
        // A probe asks whether the channel would be the best if it had been refilled.
        if view == FailureView::Optimistic
            && self.upper.is_some_and(|upper| now.ms_since(upper.observed_at) >= STALE_AGE_MS)
        {
            return 1.0 - CARRIED_DISCOUNT;
        }
        let lower = self.lower.filter(|_| self.has_carried);
        1.0 - lower.map_or(0.0, |lower| CARRIED_DISCOUNT * compute_confidence(now, lower.observed_at))
    }

    /// Returns the part of `amount` that the lower bound still proves.
    fn compute_proven_amount(&self, now: Timestamp, amount: f32) -> f32 {
        self.lower.map_or(0.0, |lower| lower.amount.min(amount) * compute_confidence(now, lower.observed_at))
    }

    /// Returns the probability of a failure that the upper bound implies, which is infinite if `view` excludes the channel.
    fn estimate_failure(&self, now: Timestamp, amount: f32, view: FailureView) -> f32 {
        let Some(upper) = self.upper else { return 0.0 };
        match (view, now.ms_since(upper.observed_at)) {
            (FailureView::Optimistic, STALE_AGE_MS..) | (FailureView::Ignored, _) => 0.0,
            (FailureView::Strict, ..STALE_AGE_MS) if amount >= upper.amount => f32::INFINITY,
            _ => {
                let proven_amount = self.compute_proven_amount(now, amount);
                let probability = ((amount - proven_amount) / (upper.amount - proven_amount).max(1.0)).min(1.0);
                probability * compute_confidence(now, upper.observed_at)
            }
        }
    }

    fn updated_at(&self) -> Option<Timestamp> {
        self.lower.iter().chain(&self.upper).map(|bound| bound.observed_at).max()
    }
}

impl LiquidityTable {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the cost, in hops, of the risk that a channel of `pair` lacks `amount`.
    #[inline]
    pub fn get_penalty(
        &self,
        now: Timestamp,
        pair: Pair,
        get_scid: impl Fn() -> Scid,
        amount: f32,
        view: FailureView,
    ) -> f32 {
        if self.is_empty() {
            return 0.0;
        }
        let mut unproven_penalty = UNTRIED_PENALTY * self.failure_rate * compute_confidence(now, self.last_failure_at);
        let Some(channels) = self.entries.get(&pair) else { return unproven_penalty };
        let (scid, mut own_bounds) = (get_scid(), Bounds::default());
        for (other_scid, bounds) in channels {
            if *other_scid == scid {
                own_bounds = *bounds;
            } else {
                unproven_penalty += PARALLEL_FAILURE_PENALTY * bounds.estimate_failure(now, amount, view).min(1.0);
            }
        }
        unproven_penalty *= own_bounds.compute_empty_factor(now, view);
        unproven_penalty * (1.0 - own_bounds.compute_proven_amount(now, amount) / amount.max(1.0))
            + DEPLETED_PENALTY * own_bounds.estimate_failure(now, amount, view)
    }

    /// Estimates what remains of the balance of a channel of `pair`, of which own attempts hold `held_amount`.
    #[inline]
    pub fn estimate_balance(
        &self,
        now: Timestamp,
        pair: Pair,
        get_scid: impl Fn() -> Scid,
        [capacity, held_amount]: [f32; 2],
        view: FailureView,
    ) -> BalanceEstimate {
        let bounds = self.entries.get(&pair).and_then(|_| self.find_bounds((pair, get_scid())));
        let bounds = bounds.copied().unwrap_or_default();
        let lower = bounds.compute_proven_amount(now, capacity).max(held_amount);
        let upper = match bounds.upper.map(|upper| (upper, now.ms_since(upper.observed_at))) {
            Some((upper, ..STALE_AGE_MS)) => upper.amount * BELOW_FAILURE_SHARE,
            Some((upper, _)) if view != FailureView::Optimistic => {
                capacity + (upper.amount - capacity) * compute_confidence(now, upper.observed_at)
            }
            _ => capacity,
        };
        let upper = upper.min(capacity);
        // An empty channel fails for certain, and another one with the probability `upper / capacity`.
        let empty_share = if lower > 0.0 { 0.0 } else { self.failure_rate.clamp(EMPTY_SHARES[0], EMPTY_SHARES[1]) };
        let empty_share = empty_share * bounds.compute_empty_factor(now, view);
        let empty_probability = empty_share / (empty_share + (1.0 - empty_share) * (upper / capacity).max(1e-3));
        BalanceEstimate { lower: lower.min(upper) - held_amount, upper: upper - held_amount, empty_probability }
    }

    /// Returns when `hop` last lacked `amount` or less, if that is still remembered.
    pub fn find_failure_time(&self, now: Timestamp, hop: Hop, amount: f32) -> Option<Timestamp> {
        let upper = self.find_bounds(hop)?.upper?;
        (amount >= upper.amount && compute_confidence(now, upper.observed_at) > 0.0).then_some(upper.observed_at)
    }

    /// Returns whether `hop` has a failure that is due for a probe.
    pub fn has_stale_failure(&self, now: Timestamp, hop: Hop) -> bool {
        let upper = self.find_bounds(hop).and_then(|bounds| bounds.upper);
        upper.is_some_and(|upper| (STALE_AGE_MS..MEMORY_DURATION_MS).contains(&now.ms_since(upper.observed_at)))
    }

    /// Records whether `hop` had the balance for `amount`.
    pub fn record_result(&mut self, now: Timestamp, hop: Hop, amount: f32, has_failed: bool) {
        if !self.find_bounds(hop).is_some_and(|bounds| bounds.predicts_result(now, amount)) {
            self.sample_count = (self.sample_count + 1).min(MAX_SAMPLE_COUNT);
            self.failure_rate += (f32::from(has_failed) - self.failure_rate) / self.sample_count as f32;
        }
        if has_failed {
            self.lower_upper_bound(now, hop, amount);
        } else {
            self.raise_lower_bound(now, hop, amount);
            if !self.is_empty() {
                self.insert_entry(hop).has_carried = true;
            }
        }
    }

    pub fn lower_upper_bound(&mut self, now: Timestamp, hop: Hop, amount: f32) {
        self.last_failure_at = now;
        let bounds = self.insert_entry(hop);
        // A recent failure of a smaller amount says more, and keeps later payments from trying smaller parts again.
        if !bounds.upper.is_some_and(|upper| upper.amount < amount && now.ms_since(upper.observed_at) < STALE_AGE_MS) {
            bounds.upper = Some(Bound { amount, observed_at: now });
        }
        bounds.lower.take_if(|lower| lower.amount >= amount);
        bounds.has_carried = false;
    }

    pub fn raise_lower_bound(&mut self, now: Timestamp, hop: Hop, amount: f32) {
        if self.is_empty() || amount <= 0.0 {
            return;
        }
        let bounds = self.insert_entry(hop);
        let earlier_amount =
            bounds.lower.map_or(0.0, |lower| lower.amount * compute_confidence(now, lower.observed_at));
        bounds.lower = Some(Bound { amount: amount.max(earlier_amount), observed_at: now });
        bounds.upper.take_if(|upper| upper.amount <= amount);
    }

    /// Adds `change`, which is negative for the payer of a settled HTLC, to both bounds.
    pub fn shift_bounds(&mut self, (pair, scid): Hop, change: f32) {
        for (_, bounds) in self.entries.get_mut(&pair).into_iter().flatten().filter(|entry| entry.0 == scid) {
            for bound in bounds.lower.iter_mut().chain(&mut bounds.upper) {
                bound.amount = (bound.amount + change).max(0.0);
            }
        }
    }

    pub fn remove_bounds(&mut self, (pair, scid): Hop) {
        self.entries.get_mut(&pair).into_iter().for_each(|channels| channels.retain(|entry| entry.0 != scid));
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        if !self.is_empty() && compute_confidence(now, self.last_failure_at) == 0.0 {
            self.entries = HashMap::default();
        }
    }

    pub fn remap_nodes(self, remap: &impl Fn(u32) -> Option<u32>) -> Self {
        let entries = self.entries.into_iter().filter_map(|(pair, value)| Some((remap_pair(pair, remap)?, value)));
        Self { entries: entries.collect(), ..self }
    }

    fn find_bounds(&self, (pair, scid): Hop) -> Option<&Bounds> {
        self.entries.get(&pair)?.iter().find(|entry| entry.0 == scid).map(|(_, bounds)| bounds)
    }

    fn insert_entry(&mut self, (pair, scid): Hop) -> &mut Bounds {
        limit_entry_count(&mut self.entries, |channels| channels.iter().map(|(_, bounds)| bounds.updated_at()).max());
        let channels = self.entries.entry(pair).or_default();
        let index = channels.iter().position(|entry| entry.0 == scid).unwrap_or_else(|| {
            if channels.len() == MAX_PARALLEL_COUNT {
                channels.remove(0);
            }
            channels.push((scid, Bounds::default()));
            channels.len() - 1
        });
        &mut channels[index].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::knowledge::MAX_ENTRY_COUNT;

    #[test]
    fn table_keeps_the_newest_entries_within_its_limit_and_empties_after_the_last_failure() {
        let mut table = LiquidityTable::default();
        let last_index = 3 * MAX_ENTRY_COUNT as u64;
        for index in 0..=last_index {
            table.record_result(Timestamp(index), ((index as u32, 0), Scid(index)), 1000.0, index % 2 == 0);
            assert!(table.entries.len() <= MAX_ENTRY_COUNT);
        }
        let first_index = last_index - MAX_ENTRY_COUNT as u64 / 2;
        assert!((first_index..=last_index).all(|index| table.entries.contains_key(&(index as u32, 0))));

        let now = Timestamp(last_index + MEMORY_DURATION_MS);
        table.remove_expired(now);
        table.record_result(now, ((1, 0), Scid(1)), 1000.0, false);
        assert!(table.is_empty());
    }
}
