//! Bounds on the liquidity of other nodes' channels, learned from this node's attempts.
//!
//! The bounds only add to an edge's cost, so a wrong bound never hides a route.

use foldhash::HashMap;
use sablewire_proto::{Scid, Timestamp};

/// The time in which the confidence in an observation falls linearly to 0.
const MEMORY_DURATION_MS: u64 = 600_000;
/// A full table drops its older half.
const MAX_ENTRY_COUNT: usize = 4096;
/// The penalty, in hops, for an amount that has just failed.
const DEPLETED_PENALTY: f32 = 32.0;
/// The penalty, in hops, of an untried channel if every untried channel fails.
const UNTRIED_PENALTY: f32 = 8.0;
/// The number of untried channels over which the failure rate is averaged.
const MAX_SAMPLE_COUNT: u32 = 64;

/// A channel and the index of its payer.
pub(crate) type Direction = (Scid, u32);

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
}

#[derive(Default)]
pub(crate) struct LiquidityTable {
    /// Empty unless a failure is remembered, so that a node whose payments succeed spends no memory or lookups.
    entries: HashMap<Direction, Bounds>,
    last_failure_at: Timestamp,
    /// The share of recent hops that lacked the balance, among those for which no bound predicted the result.
    failure_rate: f32,
    sample_count: u32,
}

fn compute_confidence(now: Timestamp, observed_at: Timestamp) -> f32 {
    MEMORY_DURATION_MS.saturating_sub(now.ms_since(observed_at)) as f32 / MEMORY_DURATION_MS as f32
}

impl Bounds {
    fn predicts_result(&self, now: Timestamp, amount: f32) -> bool {
        let is_current = |bound: Bound| compute_confidence(now, bound.observed_at) > 0.0;
        self.lower.is_some_and(|lower| amount <= lower.amount && is_current(lower))
            || self.upper.is_some_and(|upper| amount >= upper.amount && is_current(upper))
    }

    fn updated_at(&self) -> Option<Timestamp> {
        self.lower.iter().chain(&self.upper).map(|bound| bound.observed_at).max()
    }
}

impl LiquidityTable {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the cost, in hops, of the risk that `direction` lacks `amount`.
    pub fn get_penalty(&self, now: Timestamp, direction: Direction, amount: f32) -> f32 {
        let mut penalty = UNTRIED_PENALTY * self.failure_rate * compute_confidence(now, self.last_failure_at);
        let Some(bounds) = self.entries.get(&direction) else { return penalty };
        let mut proven_amount = 0.0;
        if let Some(lower) = bounds.lower {
            proven_amount = lower.amount.min(amount) * compute_confidence(now, lower.observed_at);
            penalty *= 1.0 - proven_amount / amount.max(1.0);
        }
        if let Some(upper) = bounds.upper {
            let failure_probability = ((amount - proven_amount) / (upper.amount - proven_amount).max(1.0)).min(1.0);
            penalty += DEPLETED_PENALTY * failure_probability * compute_confidence(now, upper.observed_at);
        }
        penalty
    }

    /// Returns when `direction` last lacked `amount` or less, if that is still remembered.
    pub fn find_failure_time(&self, now: Timestamp, direction: Direction, amount: f32) -> Option<Timestamp> {
        let upper = self.entries.get(&direction)?.upper?;
        (amount >= upper.amount && compute_confidence(now, upper.observed_at) > 0.0).then_some(upper.observed_at)
    }

    /// Records whether `direction` had the balance for `amount`.
    pub fn record_result(&mut self, now: Timestamp, direction: Direction, amount: f32, has_failed: bool) {
        if !self.entries.get(&direction).is_some_and(|bounds| bounds.predicts_result(now, amount)) {
            self.sample_count = (self.sample_count + 1).min(MAX_SAMPLE_COUNT);
            self.failure_rate += (f32::from(has_failed) - self.failure_rate) / self.sample_count as f32;
        }
        if has_failed {
            self.last_failure_at = now;
            let bounds = self.insert_entry(direction);
            bounds.upper = Some(Bound { amount, observed_at: now });
            bounds.lower.take_if(|lower| lower.amount >= amount);
        } else {
            self.raise_lower_bound(now, direction, amount);
        }
    }

    pub fn raise_lower_bound(&mut self, now: Timestamp, direction: Direction, amount: f32) {
        if self.is_empty() || amount <= 0.0 {
            return;
        }
        let bounds = self.insert_entry(direction);
        let earlier_amount =
            bounds.lower.map_or(0.0, |lower| lower.amount * compute_confidence(now, lower.observed_at));
        bounds.lower = Some(Bound { amount: amount.max(earlier_amount), observed_at: now });
        bounds.upper.take_if(|upper| upper.amount <= amount);
    }

    /// Adds `change`, which is negative for the payer of a settled HTLC, to both bounds.
    pub fn shift_bounds(&mut self, direction: Direction, change: f32) {
        if let Some(bounds) = self.entries.get_mut(&direction) {
            for bound in bounds.lower.iter_mut().chain(&mut bounds.upper) {
                bound.amount = (bound.amount + change).max(0.0);
            }
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        if !self.is_empty() && compute_confidence(now, self.last_failure_at) == 0.0 {
            self.entries = HashMap::default();
        }
    }

    fn insert_entry(&mut self, direction: Direction) -> &mut Bounds {
        if self.entries.len() >= MAX_ENTRY_COUNT {
            let mut keys: Vec<_> = self.entries.iter().map(|(key, bounds)| (bounds.updated_at(), *key)).collect();
            for (_, key) in keys.select_nth_unstable(MAX_ENTRY_COUNT / 2).0 {
                self.entries.remove(key);
            }
        }
        self.entries.entry(direction).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_keeps_the_newest_entries_within_its_limit_and_empties_after_the_last_failure() {
        let mut table = LiquidityTable::default();
        let last_index = 3 * MAX_ENTRY_COUNT as u64;
        for index in 0..=last_index {
            table.record_result(Timestamp(index), (Scid(index), 0), 1000.0, index % 2 == 0);
            assert!(table.entries.len() <= MAX_ENTRY_COUNT);
        }
        let first_index = last_index - MAX_ENTRY_COUNT as u64 / 2;
        assert!((first_index..=last_index).all(|index| table.entries.contains_key(&(Scid(index), 0))));

        let now = Timestamp(last_index + MEMORY_DURATION_MS);
        table.remove_expired(now);
        table.record_result(now, (Scid(1), 0), 1000.0, false);
        assert!(table.is_empty());
    }
}
