//! A bounded list of invoices or payments, indexed by payment hash.

use std::collections::BTreeMap;

use sablewire_proto::PaymentHash;

pub(crate) trait HistoryEntry {
    fn index(&self) -> u64;
    fn payment_hash(&self) -> PaymentHash;
}

pub(crate) struct History<T> {
    entries: BTreeMap<u64, Box<T>>,
    next_index: u64,
    /// Entries with a lower index were read from the disk.
    first_new_index: u64,
    /// The newest entry for each hash.
    indices_by_hash: foldhash::HashMap<PaymentHash, u64>,
    /// Entries that changed since the last WAL record.
    changed_indices: Vec<u64>,
    skipped_eviction_count: usize,
}

impl<T> Default for History<T> {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            next_index: 0,
            first_new_index: 0,
            indices_by_hash: Default::default(),
            changed_indices: Vec::new(),
            skipped_eviction_count: 0,
        }
    }
}

impl<T: HistoryEntry> History<T> {
    pub fn next_index(&self) -> u64 {
        self.next_index
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn insert(&mut self, entry: T) {
        let index = entry.index();
        self.next_index = self.next_index.max(index + 1);
        self.indices_by_hash.insert(entry.payment_hash(), index);
        self.changed_indices.push(index);
        self.entries.insert(index, Box::new(entry));
    }

    pub fn get(&self, index: u64) -> Option<&T> {
        self.entries.get(&index).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, index: u64) -> Option<&mut T> {
        let entry = self.entries.get_mut(&index)?;
        self.changed_indices.push(index);
        Some(entry)
    }

    pub fn find_by_hash(&self, payment_hash: &PaymentHash) -> Option<&T> {
        self.get(*self.indices_by_hash.get(payment_hash)?)
    }

    pub fn iter_from(&self, start_index: u64) -> impl DoubleEndedIterator<Item = &T> {
        self.entries.range(start_index..).map(|(_, entry)| &**entry)
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_indices.is_empty()
    }

    pub fn drain_changes(&mut self) -> impl Iterator<Item = &T> {
        self.changed_indices.sort_unstable();
        self.changed_indices.dedup();
        self.changed_indices.drain(..).filter_map(|index| self.entries.get(&index).map(Box::as_ref))
    }

    pub fn finish_recovery(&mut self) {
        self.first_new_index = self.next_index;
        self.indices_by_hash = self.entries.iter().map(|(index, entry)| (entry.payment_hash(), *index)).collect();
    }

    pub fn first_new_index(&self) -> u64 {
        self.first_new_index
    }

    /// Removes and returns the oldest finished entries beyond `limit`. It acts once in `limit / 64` calls, so that
    /// passing over old, unfinished entries takes constant amortized time.
    pub fn evict(&mut self, limit: usize, is_finished: impl Fn(&T) -> bool) -> Vec<T> {
        self.skipped_eviction_count += 1;
        if self.entries.len() <= limit || self.skipped_eviction_count <= limit / 64 {
            return Vec::new();
        }
        self.skipped_eviction_count = 0;
        // An entry stays until its last change is in the WAL.
        self.changed_indices.sort_unstable();
        let is_evictable =
            |entry: &&T| is_finished(entry) && self.changed_indices.binary_search(&entry.index()).is_err();
        let indices: Vec<u64> = self.iter_from(0).filter(is_evictable).take(self.len() - limit).map(T::index).collect();
        let evicted: Vec<T> =
            indices.iter().filter_map(|index| self.entries.remove(index)).map(|entry| *entry).collect();
        for entry in &evicted {
            if self.indices_by_hash.get(&entry.payment_hash()) == Some(&entry.index()) {
                self.indices_by_hash.remove(&entry.payment_hash());
            }
        }
        evicted
    }

    /// Applies `update` to each entry that `is_selected`, and returns their indices.
    pub fn update_matching(&mut self, is_selected: impl Fn(&T) -> bool, update: impl Fn(&mut T)) -> Vec<u64> {
        let indices: Vec<_> = self.iter_from(0).filter(|entry| is_selected(entry)).map(T::index).collect();
        indices.iter().for_each(|index| update(self.get_mut(*index).expect("the entry was listed")));
        indices
    }
}
