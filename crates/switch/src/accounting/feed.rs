//! The order in which invoices were settled, or payments got their results. See journal/feeds.md.
//!
//! An entry stores its own feed index, so a feed has no record or file of its own. No index is assigned twice: a process
//! that may lack a write of its predecessor continues in the range of its own incarnation.

use std::{collections::BTreeMap, mem::take, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};

/// Exceeds the number of entries that a node can add in its life.
const INDICES_PER_INCARNATION: u64 = 1_000_000_000_000;
const MAX_LOSS_COUNT: usize = 64;

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum FeedIndex {
    #[default]
    Absent = 0,
    /// The entry gets its index at the next grant.
    Pending = 1,
    Assigned(u64) = 2,
}

impl FeedIndex {
    pub fn get(self) -> Option<u64> {
        if let Self::Assigned(index) = self { Some(index) } else { None }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FeedRecord {
    next_index: u64,
    /// The unused indices that stand for the newest data losses.
    loss_indices: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct Feed {
    record: FeedRecord,
    /// The changed entries do not imply `record`.
    is_changed: bool,
    /// The first index of this process's incarnation, once it has had a grant.
    first_own_index: Option<u64>,
    /// The index of each entry in memory, by feed index.
    live_indices: BTreeMap<u64, u64>,
}

impl Feed {
    pub fn next_index(&self) -> u64 {
        self.record.next_index
    }

    /// Returns the feed index for the entry `index`.
    pub(super) fn append_entry(&mut self, index: u64) -> FeedIndex {
        let feed_index = if self.first_own_index.is_some() {
            FeedIndex::Assigned(self.record.next_index)
        } else {
            FeedIndex::Pending
        };
        self.track_entry(feed_index, index);
        feed_index
    }

    /// Call it when the entry `index` enters the memory.
    pub(super) fn track_entry(&mut self, feed_index: FeedIndex, index: u64) {
        if let Some(feed_index) = feed_index.get() {
            self.record.next_index = self.record.next_index.max(feed_index + 1);
            self.live_indices.insert(feed_index, index);
        }
    }

    /// Call it when an entry leaves the memory.
    pub(super) fn untrack_entry(&mut self, feed_index: FeedIndex) {
        if let Some(feed_index) = feed_index.get() {
            self.live_indices.remove(&feed_index);
        }
    }

    pub(super) fn withdraw_entry(&mut self, feed_index: FeedIndex) {
        self.untrack_entry(feed_index);
        self.is_changed |= feed_index.get().is_some();
    }

    pub(super) fn list_live_indices(&self, start_index: u64) -> impl Iterator<Item = u64> {
        self.live_indices.range(start_index..).map(|(_, index)| *index)
    }

    /// Starts to assign indices. Unless the disk `is_continuous`, they exceed all that earlier incarnations can have used.
    pub(super) fn open(&mut self, incarnation: u64, is_continuous: bool) {
        let first_index = incarnation.saturating_sub(1).saturating_mul(INDICES_PER_INCARNATION);
        if !is_continuous && first_index > self.record.next_index {
            (self.record.next_index, self.is_changed) = (first_index, true);
        }
        self.first_own_index = Some(first_index);
    }

    /// Makes the next page of every consumer report a data loss. Before the grant it has no effect.
    pub fn record_loss(&mut self) {
        let FeedRecord { next_index, loss_indices } = &mut self.record;
        let Some(first_own_index) = self.first_own_index else { return };
        // The witness may have vouched for a disk that had lost writes.
        *next_index = first_own_index.max(*next_index);
        if loss_indices.last().is_none_or(|index| index + 1 < *next_index) {
            if loss_indices.len() == MAX_LOSS_COUNT {
                loss_indices.remove(0);
            }
            loss_indices.push(*next_index);
            (*next_index, self.is_changed) = (*next_index + 1, true);
        }
    }

    pub fn list_losses(&self, range: Range<u64>) -> impl Iterator<Item = u64> {
        self.record.loss_indices.iter().copied().filter(move |index| range.contains(index))
    }

    pub fn record(&self) -> &FeedRecord {
        &self.record
    }

    pub fn restore_record(&mut self, record: FeedRecord) {
        self.record = record;
    }

    pub fn has_changes(&self) -> bool {
        self.is_changed
    }

    pub fn take_change(&mut self) -> Option<&FeedRecord> {
        take(&mut self.is_changed).then_some(&self.record)
    }
}
