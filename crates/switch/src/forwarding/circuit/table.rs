//! The records of one direction of a channel, in order of id and without an allocation for each.
//!
//! Ids are consecutive and most HTLCs end in about that order, so a look-up computes its index, and a batch of HTLCs
//! reads adjacent memory. See journal/serial-path.md.

use std::collections::VecDeque;

use sablewire_memory::prefetch_value;
use sablewire_proto::HtlcId;

use super::Extent;

/// Removed records are dropped from the middle once they outnumber the others by this many.
const MAX_EXCESS_VACANT_COUNT: usize = 8;
/// A table that is not empty keeps this capacity.
const RETAINED_SLOT_COUNT: usize = 64;

struct Slot<T> {
    id: HtlcId,
    unsaved_extent: Option<Extent>,
    record: Option<T>,
}

pub(super) struct HtlcTable<T> {
    /// In ascending order of id. The first one has a record.
    slots: VecDeque<Slot<T>>,
    record_count: u32,
    /// Since the table was last empty. It is the capacity of the next allocation, for the next batch of that size.
    max_slot_count: u32,
}

impl<T> Default for HtlcTable<T> {
    fn default() -> Self {
        Self { slots: VecDeque::new(), record_count: 0, max_slot_count: 0 }
    }
}

/// Returns whether the record had no unsaved change.
pub(super) fn mark_unsaved(unsaved_extent: &mut Option<Extent>, extent: Extent) -> bool {
    unsaved_extent.replace(unsaved_extent.map_or(extent, |previous| previous.min(extent))).is_none()
}

impl<T> HtlcTable<T> {
    /// As `binary_search`.
    #[inline]
    fn find_index(&self, id: HtlcId) -> Result<usize, usize> {
        let Some(last_slot) = self.slots.back() else { return Err(0) };
        let Some(distance) = last_slot.id.0.checked_sub(id.0) else { return Err(self.slots.len()) };
        match (self.slots.len() as u64 - 1).checked_sub(distance) {
            Some(index) if self.slots[index as usize].id == id => Ok(index as usize),
            _ if id < self.slots[0].id => Err(0),
            _ => self.slots.binary_search_by_key(&id, |slot| slot.id),
        }
    }

    pub fn get(&self, id: HtlcId) -> Option<&T> {
        self.slots[self.find_index(id).ok()?].record.as_ref()
    }

    /// Returns the record, and how much of it has changed since the last WAL record.
    pub fn get_mut(&mut self, id: HtlcId) -> Option<(&mut T, &mut Option<Extent>)> {
        let index = self.find_index(id).ok()?;
        // A batch changes the following records next.
        self.slots.get(index + 2).into_iter().for_each(prefetch_value);
        let Slot { record, unsaved_extent, .. } = &mut self.slots[index];
        Some((record.as_mut()?, unsaved_extent))
    }

    /// `id` must have no record. The new one is wholly unsaved.
    pub fn insert(&mut self, id: HtlcId, record: T) {
        if self.slots.is_empty() {
            self.slots.reserve_exact(std::mem::take(&mut self.max_slot_count).max(1) as usize);
        } else if self.slots.len() == self.slots.capacity() {
            // `push_back` would start at four slots.
            self.slots.reserve_exact(self.slots.len());
        }
        let slot = Slot { id, unsaved_extent: Some(Extent::Whole), record: Some(record) };
        match self.find_index(id) {
            Ok(index) => assert!(std::mem::replace(&mut self.slots[index], slot).record.is_none(), "HTLC {id} exists"),
            Err(index) if index == self.slots.len() => self.slots.push_back(slot),
            Err(index) => self.slots.insert(index, slot),
        }
        self.record_count += 1;
        self.max_slot_count = self.max_slot_count.max(self.slots.len() as u32);
    }

    /// Returns the record, and whether it had an unsaved change.
    pub fn remove(&mut self, id: HtlcId) -> Option<(T, bool)> {
        let index = self.find_index(id).ok()?;
        let slot = &mut self.slots[index];
        let removed = (slot.record.take()?, slot.unsaved_extent.is_some());
        self.record_count -= 1;
        while self.slots.front().is_some_and(|slot| slot.record.is_none()) {
            self.slots.pop_front();
        }
        if self.slots.len() > 2 * self.record_count as usize + MAX_EXCESS_VACANT_COUNT {
            self.slots.retain(|slot| slot.record.is_some());
        }
        if self.slots.is_empty() {
            self.slots = VecDeque::new();
        } else if self.slots.capacity() > RETAINED_SLOT_COUNT.max(8 * self.slots.len()) {
            self.slots.shrink_to(RETAINED_SLOT_COUNT.max(2 * self.slots.len()));
            self.max_slot_count = self.max_slot_count.min(self.slots.capacity() as u32);
        }
        Some(removed)
    }

    pub fn iter(&self) -> impl Iterator<Item = (HtlcId, &T)> {
        self.slots.iter().filter_map(|slot| Some((slot.id, slot.record.as_ref()?)))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().filter_map(|slot| slot.record.as_mut())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Ids mostly ascend, as those of a channel do. Some are old, as in a rebuild, or extreme.
    #[test]
    fn table_matches_a_btree_and_bounds_its_memory() {
        for seed in 0..20 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (mut table, mut expected, mut next_id) = (HtlcTable::default(), BTreeMap::new(), 0_u64);
            for step in 0..3000_u32 {
                let is_growing = step / 500 % 2 == 0;
                let id = HtlcId(match rng.random_range(0..100) {
                    0 if seed % 2 == 0 => u64::MAX - rng.random_range(0..2),
                    0..10 => rng.random_range(0..=next_id),
                    10..70 if is_growing => next_id,
                    _ => expected
                        .keys()
                        .nth(rng.random_range(0..=seed as usize % 5 * 9))
                        .map_or(next_id, |id: &HtlcId| id.0),
                });
                next_id += u64::from(id.0 == next_id);
                assert_eq!(table.get(id), expected.get(&id), "seed {seed}, step {step}");
                assert_eq!(table.remove(id).map(|(value, _)| value), expected.get(&id).copied());
                if expected.remove(&id).is_none() {
                    table.insert(id, step);
                    expected.insert(id, step);
                }
                assert!(table.iter().eq(expected.iter().map(|(id, value)| (*id, value))), "seed {seed}, step {step}");
                assert!(table.slots.len() <= 2 * expected.len() + MAX_EXCESS_VACANT_COUNT);
                assert!(table.slots.capacity() <= RETAINED_SLOT_COUNT.max(8 * table.slots.len()));
            }
        }
    }
}
