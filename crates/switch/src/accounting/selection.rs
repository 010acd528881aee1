//! Chooses the archived entries that can have a given status, so that a rare status costs no scan of the settled ones.

use std::{collections::BTreeSet, iter::once, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_archive::merge_sorted;

use super::{History, HistoryEntry, Key, ResultClass};

const BUCKET_WIDTH: u64 = 1024;

/// The indices at which the paid archive may have an unknown outcome.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnknownOutcomeIndex {
    /// Earlier releases have archived entries below this index without marking them.
    unmarked_end_index: u64,
    /// Each stands for `BUCKET_WIDTH` indices.
    buckets: BTreeSet<u64>,
}

impl UnknownOutcomeIndex {
    pub fn with_unmarked_entries(unmarked_end_index: u64) -> Self {
        Self { unmarked_end_index, buckets: BTreeSet::new() }
    }

    pub fn insert(&mut self, index: u64) {
        self.buckets.insert(index / BUCKET_WIDTH);
    }

    /// Returns disjoint ranges from `start_index` on, in order.
    fn list_ranges(&self, start_index: u64) -> impl Iterator<Item = Range<u64>> {
        let min_index = start_index.max(self.unmarked_end_index);
        let marked = (self.buckets.range(min_index / BUCKET_WIDTH..))
            .map(move |bucket| (bucket * BUCKET_WIDTH).max(min_index)..(bucket + 1) * BUCKET_WIDTH);
        once(start_index..self.unmarked_end_index).chain(marked).filter(|range| !range.is_empty())
    }
}

/// The archived entries that a list reads besides those in memory.
#[derive(Clone, Copy)]
pub(super) enum Selection {
    None,
    Paid,
    UnknownOutcomes,
    Unpaid,
    All,
}

impl Selection {
    /// Returns the newest version of at least the selected entries from `start_index` on, oldest first.
    pub fn list_entries<T: HistoryEntry>(self, history: &History<T>, start_index: u64) -> impl Iterator<Item = T> {
        let (classes, archived): (&[_], Option<Box<dyn Iterator<Item = T>>>) = match self {
            Self::None => (&[], None),
            Self::Paid => (&[ResultClass::Paid], None),
            Self::All => (&ResultClass::ALL, None),
            Self::UnknownOutcomes => (&[], Some(Box::new(list_unknown_outcomes(history, start_index)))),
            Self::Unpaid => (&[], Some(Box::new(list_unpaid(history, start_index)))),
        };
        let listed: Box<dyn Iterator<Item = T>> = Box::new(history.list_classes(start_index, classes));
        merge_sorted(once(listed).chain(archived), T::index)
    }
}

fn list_unknown_outcomes<T: HistoryEntry>(history: &History<T>, start_index: u64) -> impl Iterator<Item = T> {
    history.unknown_outcomes.list_ranges(start_index).flat_map(|range| {
        history.list_archived(range.start, ResultClass::Paid).take_while(move |entry| entry.index() < range.end)
    })
}

/// A paid version of an entry overrides an unpaid one. The filters of the paid archive exclude almost every hash.
fn list_unpaid<T: HistoryEntry>(history: &History<T>, start_index: u64) -> impl Iterator<Item = T> {
    history.list_archived(start_index, ResultClass::Unpaid).map(|entry| {
        let may_be_revised =
            T::IS_REVISABLE && history.find_newest(Key::Hash(entry.payment_hash()), &[ResultClass::Paid]).is_some();
        may_be_revised.then(|| history.find_by_index(entry.index())).flatten().unwrap_or(entry)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_cover_the_unmarked_and_the_marked_indices_once() {
        let mut index = UnknownOutcomeIndex::with_unmarked_entries(1500);
        [3, 1600, 1601, 5000].into_iter().for_each(|entry_index| index.insert(entry_index));
        assert_eq!(Vec::from_iter(index.list_ranges(7)), [7..1500, 1500..2048, 4096..5120]);
        assert_eq!(Vec::from_iter(index.list_ranges(2000)), [2000..2048, 4096..5120]);
        assert_eq!(index.list_ranges(5120).count(), 0);
    }
}
