//! The invoices or the payments of a node. Live entries are in memory, and finished ones move to archives in batches.
//!
//! An entry leaves the memory when its segment is durable, and the next snapshot has the segment in place of the entry.
//! A restart before that snapshot finds the entry in the WAL. An entry in memory overrides an archived one.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Write},
    mem::take,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_archive::{
    Archive, Directory, Job, JobOutcome, Manifest, NewRecord, RebuildInput, TimeBounds, merge_sorted,
};
use sablewire_proto::{PaymentHash, Timestamp};

use super::{
    UnknownOutcomeIndex,
    feed::{Feed, FeedIndex},
};
use crate::runtime::Context;

/// Bounds the time for which encoding a batch delays a cycle.
pub(super) const MAX_BATCH_SIZE: usize = 4096;

/// Each class has its own archive and size limit, so failures cannot displace payments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ResultClass {
    /// Includes unknown outcomes.
    Paid,
    Unpaid,
}

impl ResultClass {
    pub const ALL: [Self; 2] = [Self::Paid, Self::Unpaid];
}

pub(crate) trait HistoryEntry: Clone + BorshSerialize + BorshDeserialize {
    /// The prefix of the archives' file names.
    const NAME: &str;
    /// Whether a data loss can change a finished entry.
    const IS_REVISABLE: bool;
    /// The fields that storage format 5 has added, which the entry's own encoding skips. Unless they have their default
    /// values, they follow it in an archive, and in an `Entry` of their own.
    type Extension: Clone + Default + PartialEq + BorshSerialize + BorshDeserialize;
    fn extension(&self) -> &Self::Extension;
    fn extension_mut(&mut self) -> &mut Self::Extension;
    fn feed_index(&self) -> FeedIndex;
    fn feed_index_mut(&mut self) -> &mut FeedIndex;
    fn index(&self) -> u64;
    fn payment_hash(&self) -> PaymentHash;
    /// A payment's key, or an invoice's label.
    fn idempotency_key(&self) -> Option<&str>;
    /// `None` while the entry is live, which includes a provisional result.
    fn classify_result(&self) -> Option<ResultClass>;
    fn is_outcome_unknown(&self) -> bool;
    /// When the entry was created, and when its invoice expires.
    fn get_times(&self) -> TimeBounds;
    /// Of two archived versions of an entry, that with the higher rank is the later one.
    fn rank_version(&self) -> u8 {
        0
    }
    fn find_stored_extension(&self) -> Option<&Self::Extension> {
        Some(self.extension()).filter(|extension| **extension != Self::Extension::default())
    }
}

#[derive(Clone, Copy, PartialEq, BorshSerialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Key<'a> {
    Hash(PaymentHash) = 0,
    Idempotency(&'a str) = 1,
}

/// The part of a snapshot that stands for the archived entries.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryManifest {
    next_index: u64,
    /// By `ResultClass`.
    archives: [Manifest; 2],
}

/// From `first_index` on, no entry is older than its predecessor, so a time range takes two binary searches.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TimeOrder {
    pub first_index: u64,
    last_time_ms: u64,
}

struct Partition {
    archive: Archive,
    /// Finished entries whose last change is in a WAL record.
    waiting_indices: BTreeSet<u64>,
    /// The entries of the running batch that have not changed since.
    batch_indices: BTreeSet<u64>,
}

pub(crate) struct History<T> {
    entries: BTreeMap<u64, Box<T>>,
    next_index: u64,
    /// Entries with a lower index were read from the disk, or may be from a memory snapshot.
    first_new_index: u64,
    /// The newest of `entries` for each hash.
    indices_by_hash: foldhash::HashMap<PaymentHash, u64>,
    indices_by_idempotency_key: foldhash::HashMap<String, u64>,
    /// Entries that changed since the last WAL record.
    changed_indices: Vec<u64>,
    /// By `ResultClass`.
    partitions: [Partition; 2],
    has_loaded_manifest: bool,
    pub feed: Feed,
    /// Only snapshots store it.
    pub time_order: TimeOrder,
    /// Only snapshots store it, as they do the archives' manifests.
    pub unknown_outcomes: UnknownOutcomeIndex,
}

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    value.serialize(&mut bytes).expect("serialization into a Vec cannot fail");
    bytes
}

fn encode_entry(entry: &impl HistoryEntry) -> Vec<u8> {
    entry.find_stored_extension().map_or_else(|| encode_value(entry), |extension| encode_value(&(entry, extension)))
}

fn decode_entry<T: HistoryEntry>(mut bytes: &[u8]) -> T {
    const REASON: &str = "the snapshot's checksums cover each archived entry";
    let mut entry = T::deserialize(&mut bytes).expect(REASON);
    if !bytes.is_empty() {
        *entry.extension_mut() = borsh::from_slice(bytes).expect(REASON);
    }
    entry
}

fn list_keys(entry: &impl HistoryEntry) -> impl Iterator<Item = Key<'_>> {
    entry.idempotency_key().map(Key::Idempotency).into_iter().chain([Key::Hash(entry.payment_hash())])
}

fn encode_record(entry: &impl HistoryEntry) -> NewRecord {
    let keys = list_keys(entry).map(|key| encode_value(&key)).collect();
    let sequence = entry.feed_index().get();
    NewRecord { index: entry.index(), keys, sequence, times: entry.get_times(), value: encode_entry(entry) }
}

impl<T: HistoryEntry> History<T> {
    pub fn new(directory: &Arc<dyn Directory>) -> Self {
        Self {
            entries: BTreeMap::new(),
            next_index: 0,
            first_new_index: 0,
            indices_by_hash: Default::default(),
            indices_by_idempotency_key: Default::default(),
            changed_indices: Vec::new(),
            partitions: ["paid", "unpaid"].map(|class_name| Partition {
                archive: Archive::new(directory.clone(), format!("{}-{class_name}", T::NAME))
                    .with_version_rank(|value| decode_entry::<T>(value).rank_version()),
                waiting_indices: BTreeSet::new(),
                batch_indices: BTreeSet::new(),
            }),
            has_loaded_manifest: false,
            feed: Feed::default(),
            time_order: TimeOrder::default(),
            unknown_outcomes: UnknownOutcomeIndex::default(),
        }
    }

    pub fn next_index(&self) -> u64 {
        self.next_index
    }

    pub fn first_new_index(&self) -> u64 {
        self.first_new_index
    }

    pub fn live_count(&self) -> usize {
        self.entries.len()
    }

    pub fn insert(&mut self, entry: T) {
        let index = entry.index();
        if index >= self.next_index {
            let (order, time_ms) = (&mut self.time_order, entry.get_times().created_at_ms);
            order.first_index = if time_ms < order.last_time_ms { index } else { order.first_index };
            (order.last_time_ms, self.next_index) = (time_ms, index + 1);
        }
        let keep_newest = |newest_index: &mut u64| *newest_index = index.max(*newest_index);
        keep_newest(self.indices_by_hash.entry(entry.payment_hash()).or_default());
        if let Some(key) = entry.idempotency_key() {
            keep_newest(self.indices_by_idempotency_key.entry(key.into()).or_default());
        }
        self.changed_indices.push(index);
        let feed_index = entry.feed_index();
        if let Some(previous) = self.entries.insert(index, Box::new(entry)) {
            self.feed.untrack_entry(previous.feed_index());
        }
        self.feed.track_entry(feed_index, index);
    }

    /// Completes the entry `index`, which the preceding `Entry` has restored.
    pub fn restore_extension(&mut self, index: u64, extension: T::Extension) {
        if let Some(mut entry) = self.entries.remove(&index) {
            *entry.extension_mut() = extension;
            self.insert(*entry);
        }
    }

    /// Removes the entry `index`, which is in memory, from the feed. If it `is_listed`, it is appended again.
    pub fn update_feed(&mut self, index: u64, is_listed: bool) -> &mut T {
        let feed_index = if is_listed { self.feed.append_entry(index) } else { FeedIndex::Absent };
        self.feed.withdraw_entry(self.entries[&index].feed_index());
        let entry = self.get_mut(index).expect("the entry was just read");
        *entry.feed_index_mut() = feed_index;
        entry
    }

    /// Call it at each grant. See [`Feed::open`] and [`Feed::record_loss`].
    pub fn open_feed(&mut self, incarnation: u64, is_continuous: bool, follows_loss: bool) {
        self.feed.open(incarnation, is_continuous);
        if follows_loss {
            self.feed.record_loss();
        }
        for index in self.update_matching(|entry| entry.feed_index() == FeedIndex::Pending, |_| {}) {
            self.update_feed(index, true);
        }
    }

    /// Returns the entries of the feed from its `start_index` on, which the memory and the archives of `classes` have.
    pub fn list_feed(&self, start_index: u64, classes: &[ResultClass]) -> impl Iterator<Item = T> {
        let live = self.feed.list_live_indices(start_index).map(|index| T::clone(&self.entries[&index]));
        let mut sources: Vec<Box<dyn Iterator<Item = T>>> = vec![Box::new(live)];
        for archive in classes.iter().map(|class| self.get_archive(*class)) {
            let entries = archive.read_sequence(start_index..self.feed.next_index()).map(|value| decode_entry(&value));
            sources.push(Box::new(entries.filter(|entry: &T| !self.entries.contains_key(&entry.index()))));
        }
        merge_sorted(sources, |entry| entry.feed_index().get())
    }

    /// Returns an entry that is in memory, as every unfinished one is.
    pub fn get(&self, index: u64) -> Option<&T> {
        self.entries.get(&index).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, index: u64) -> Option<&mut T> {
        let entry = self.entries.get_mut(&index)?;
        if self.changed_indices.last() != Some(&index) {
            self.changed_indices.push(index);
        }
        if let Some(class) = entry.classify_result() {
            self.partitions[class as usize].waiting_indices.remove(&index);
            self.partitions[class as usize].batch_indices.remove(&index);
        }
        Some(entry)
    }

    /// Reads the entry `index` back into memory if it is archived.
    pub fn load_entry(&mut self, index: u64) {
        if !self.entries.contains_key(&index) {
            self.find_by_index(index).into_iter().for_each(|entry| self.insert(entry));
        }
    }

    pub fn find_by_index(&self, index: u64) -> Option<T> {
        let values = self.list_archives().filter_map(|archive| archive.read_values(index).next());
        let find_archived = || values.map(|value| decode_entry::<T>(&value)).find(|entry| entry.index() == index);
        self.get(index).cloned().or_else(find_archived)
    }

    pub fn find_by_hash(&self, payment_hash: &PaymentHash) -> Option<T> {
        self.find_newest(Key::Hash(*payment_hash), &ResultClass::ALL)
    }

    /// Searches the memory and the archives of `classes`.
    pub fn find_newest(&self, key: Key, classes: &[ResultClass]) -> Option<T> {
        let index = match key {
            Key::Hash(payment_hash) => self.indices_by_hash.get(&payment_hash),
            Key::Idempotency(key) => self.indices_by_idempotency_key.get(key),
        };
        let entry = index.and_then(|index| self.get(*index)).cloned();
        let entries = entry.into_iter().chain(self.find_archived(key, classes));
        entries.reduce(|newest, other| if other.index() > newest.index() { other } else { newest })
    }

    /// Returns the entries in memory, oldest first.
    pub fn list_live(&self) -> impl Iterator<Item = &T> {
        self.entries.values().map(Box::as_ref)
    }

    /// Returns the live and the archived entries from `start_index` on, oldest first.
    pub fn list_from(&self, start_index: u64) -> impl Iterator<Item = T> {
        self.list_classes(start_index, &ResultClass::ALL)
    }

    /// Like [`Self::list_from`], with only the archives of `classes`.
    pub fn list_classes(&self, start_index: u64, classes: &[ResultClass]) -> impl Iterator<Item = T> {
        let live = self.entries.range(start_index..).map(|(_, entry)| T::clone(entry));
        let mut sources: Vec<Box<dyn Iterator<Item = T>>> = vec![Box::new(live)];
        for class in classes {
            sources.push(Box::new(self.list_archived(start_index, *class)));
        }
        merge_sorted(sources, T::index)
    }

    /// Includes the entries that another version overrides.
    pub fn list_archived(&self, start_index: u64, class: ResultClass) -> impl Iterator<Item = T> {
        self.get_archive(class).read_values(start_index).map(|value| decode_entry(&value))
    }

    /// Returns an index before which every entry was created before `time`.
    pub fn bound_first_index_since(&self, time: Timestamp) -> u64 {
        let segments = self.list_archives().flat_map(Archive::segments);
        let archived = segments.filter(|segment| segment.get_time_bounds().created_at_ms >= time.0);
        let live = self.entries.keys().next().copied();
        archived.filter_map(|segment| segment.get_first_index()).chain(live).min().unwrap_or(self.next_index)
    }

    /// Applies `update` to each live entry that `is_selected`, and returns their indices.
    pub fn update_matching(&mut self, is_selected: impl Fn(&T) -> bool, update: impl Fn(&mut T)) -> Vec<u64> {
        let indices: Vec<_> = self.list_live().filter(|entry| is_selected(entry)).map(T::index).collect();
        indices.iter().for_each(|index| update(self.get_mut(*index).expect("the entry was listed")));
        indices
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_indices.is_empty() || self.feed.has_changes()
    }

    pub fn drain_changes(&mut self) -> impl Iterator<Item = &T> {
        let mut indices = take(&mut self.changed_indices);
        indices.sort_unstable();
        indices.dedup();
        indices.into_iter().map(|index| &*self.entries[&index]).inspect(|entry| {
            if let Some(class) = entry.classify_result().filter(|_| entry.feed_index() != FeedIndex::Pending) {
                self.partitions[class as usize].waiting_indices.insert(entry.index());
            }
        })
    }

    pub fn build_manifest(&self) -> HistoryManifest {
        let archives = self.partitions.each_ref().map(|partition| partition.archive.build_manifest());
        HistoryManifest { next_index: self.next_index, archives }
    }

    pub fn load_manifest(&mut self, manifest: HistoryManifest) {
        (self.next_index, self.has_loaded_manifest) = (self.next_index.max(manifest.next_index), true);
        self.time_order = TimeOrder { first_index: self.next_index, last_time_ms: 0 };
        self.unknown_outcomes = UnknownOutcomeIndex::with_unmarked_entries(self.next_index);
        for (partition, manifest) in self.partitions.iter_mut().zip(manifest.archives) {
            partition.archive.load_manifest(manifest);
        }
    }

    pub fn finish_recovery(&mut self) {
        self.first_new_index = self.next_index;
    }

    /// Whether a release without archives has dropped entries. Call it directly after loading.
    pub fn has_unrecorded_gap(&self) -> bool {
        !self.has_loaded_manifest && (self.entries.len() as u64) < self.next_index
    }

    /// Records that entries whose invoices expire by `expires_at` were dropped without being archived.
    pub fn add_gap(&mut self, expires_at: Timestamp) {
        let bounds = TimeBounds { created_at_ms: 0, expires_at_ms: expires_at.0 };
        self.partitions[ResultClass::Paid as usize].archive.add_gap(bounds);
    }

    /// Returns the latest times among the live and the archived entries.
    pub fn compute_time_bounds(&self) -> TimeBounds {
        let archived = self.list_archives().flat_map(Archive::segments).map(|segment| segment.get_time_bounds());
        archived.chain(self.list_live().map(T::get_times)).fold(TimeBounds::default(), TimeBounds::union)
    }

    pub fn get_archive(&self, class: ResultClass) -> &Archive {
        &self.partitions[class as usize].archive
    }

    pub fn list_archives(&self) -> impl Iterator<Item = &Archive> {
        self.partitions.iter().map(|partition| &partition.archive)
    }

    /// Describes each file that a read has found damaged or missing.
    pub fn list_damage(&self) -> impl Iterator<Item = &str> {
        let damage = self.list_archives().flat_map(Archive::segments).filter_map(|segment| segment.get_damage());
        damage.chain(self.list_archives().filter_map(Archive::describe_loss))
    }

    /// Returns `None` if no archive has the file `file_name`.
    pub fn rebuild_file(
        &self,
        previous: &Self,
        file_name: &str,
        get_resolved_at: fn(&T) -> Option<Timestamp>,
        writer: &mut dyn Write,
    ) -> Option<io::Result<()>> {
        ResultClass::ALL.into_iter().find_map(|class| {
            let archive = self.get_archive(class);
            let segment = archive.segments().iter().find(|segment| segment.file_name() == file_name)?;
            let entries = previous.list_live().filter(|entry| entry.classify_result() == Some(class));
            let input = RebuildInput {
                previous_archive: previous.get_archive(class),
                previous_records: entries.map(encode_record).collect(),
                is_unarchived: &|index| self.entries.contains_key(&index),
                decode_record: |value| encode_record(&decode_entry::<T>(value)),
                get_resolved_at_ms: &|value| get_resolved_at(&decode_entry(value)).unwrap_or_default().0,
            };
            Some(archive.rebuild_segment(segment, &input, writer))
        })
    }

    pub fn start_job(&mut self, context: &Context) -> Option<(ResultClass, Job)> {
        let limits_mib = [context.config.max_paid_results_mib, context.config.max_unpaid_results_mib];
        ResultClass::ALL.into_iter().zip(limits_mib).find_map(|(class, limit_mib)| {
            let archive = &mut self.partitions[class as usize].archive;
            let job = archive.start_compaction(u64::from(limit_mib) << 20, context.clock.retention_time().0);
            Some((class, job.or_else(|| self.start_batch(class, context.config.result_batch_size))?))
        })
    }

    pub fn finish_job(&mut self, class: ResultClass, outcome: JobOutcome) {
        let partition = &mut self.partitions[class as usize];
        let mut indices = if outcome.is_batch() { take(&mut partition.batch_indices) } else { BTreeSet::new() };
        if outcome.get_error().is_some() {
            partition.waiting_indices.append(&mut indices);
        }
        partition.archive.finish_job(outcome);
        indices.into_iter().for_each(|index| self.remove_entry(index));
        if self.indices_by_hash.capacity() > 8 * self.entries.len().max(MAX_BATCH_SIZE) {
            self.indices_by_hash.shrink_to_fit();
            self.indices_by_idempotency_key.shrink_to_fit();
        }
    }

    pub fn take_obsolete_files(&mut self) -> impl Iterator<Item = String> {
        self.partitions.iter_mut().flat_map(|partition| partition.archive.take_obsolete_files())
    }

    fn start_batch(&mut self, class: ResultClass, min_size: usize) -> Option<Job> {
        let Partition { archive, waiting_indices, .. } = &mut self.partitions[class as usize];
        if waiting_indices.len() < min_size || !archive.can_start_batch() {
            return None;
        }
        let indices: Vec<_> = std::iter::from_fn(|| waiting_indices.pop_first()).take(MAX_BATCH_SIZE).collect();
        let records: Vec<_> = indices.into_iter().filter_map(|index| self.prepare_record(index)).collect();
        let partition = &mut self.partitions[class as usize];
        partition.batch_indices = records.iter().map(|record| record.index).collect();
        (!records.is_empty()).then(|| partition.archive.start_batch(records))
    }

    /// Returns `None` for an entry that is or may be archived already. If it was revised, it stays in memory, because a
    /// second version could be dropped or damaged before the first.
    fn prepare_record(&mut self, index: u64) -> Option<NewRecord> {
        let entry = &*self.entries[&index];
        if entry.is_outcome_unknown() {
            self.unknown_outcomes.insert(index);
        }
        let (record, classes) = (encode_record(entry), if T::IS_REVISABLE { &ResultClass::ALL[..] } else { &[] });
        let archived =
            self.find_archived(Key::Hash(entry.payment_hash()), classes).find(|other| other.index() == index);
        let Some(archived) = archived else {
            if classes.iter().any(|class| self.get_archive(*class).may_hide_record(entry.get_times())) {
                return None;
            }
            return Some(record);
        };
        if encode_entry(&archived) == record.value {
            self.remove_entry(index);
        }
        None
    }

    fn find_archived(&self, key: Key, classes: &[ResultClass]) -> impl Iterator<Item = T> {
        let key_bytes = encode_value(&key);
        let decode_match = move |value: &[u8]| {
            Some(decode_entry::<T>(value)).filter(|entry| list_keys(entry).any(|other| other == key))
        };
        classes.iter().filter_map(move |class| self.get_archive(*class).find_record(&key_bytes, decode_match))
    }

    fn remove_entry(&mut self, index: u64) {
        let entry = self.entries.remove(&index).expect("a finished entry is in memory until its batch ends");
        self.feed.untrack_entry(entry.feed_index());
        if self.indices_by_hash.get(&entry.payment_hash()) == Some(&index) {
            self.indices_by_hash.remove(&entry.payment_hash());
        }
        if let Some(key) =
            entry.idempotency_key().filter(|key| self.indices_by_idempotency_key.get(*key) == Some(&index))
        {
            self.indices_by_idempotency_key.remove(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use sablewire_api::HoldAction;
    use sablewire_archive::MemoryDirectory;
    use sablewire_proto::{Msat, NodeId, PaymentSecret, Preimage, invoice::InvoiceTerms, lock::LockKind};

    use super::*;
    use crate::receiving::{InvoiceRecord, InvoiceState};

    fn build_invoice(index: u8, state: InvoiceState) -> InvoiceRecord {
        InvoiceRecord {
            index: index.into(),
            invoice: InvoiceTerms {
                receiver: NodeId([0; 32]),
                payment_hash: Preimage([index; 32]).compute_hash(),
                payment_secret: PaymentSecret(Default::default()),
                amount_msat: Msat(1),
                created_at_ms: Timestamp(index.into()),
                expires_at_ms: Timestamp(1000),
                hold_ms: 0,
                description: String::new(),
            },
            lock_terms: sablewire_proto::invoice::LockRequest::from(LockKind::Plain).into(),
            preimage: None,
            hold_action: HoldAction::Wait,
            state,
            is_provisional: false,
            accepted_at: None,
            resolved_at: None,
            deadline: None,
            extension: Default::default(),
            parts: None,
        }
    }

    fn open_history(
        directory: &Arc<MemoryDirectory>,
        previous: Option<History<InvoiceRecord>>,
    ) -> History<InvoiceRecord> {
        let mut history = History::new(&(directory.clone() as Arc<dyn Directory>));
        if let Some(previous) = previous {
            history.load_manifest(previous.build_manifest());
            previous.list_live().for_each(|record| history.insert(record.clone()));
        }
        history
    }

    /// Inserts an invoice, and runs the jobs that are then due.
    fn archive_invoice(history: &mut History<InvoiceRecord>, index: u8, state: InvoiceState) {
        history.insert(build_invoice(index, state));
        history.drain_changes().for_each(drop);
        for class in ResultClass::ALL {
            while let Some(job) = (history.start_batch(class, 1))
                .or_else(|| history.partitions[class as usize].archive.start_compaction(u64::MAX, 0))
            {
                history.finish_job(class, job.run());
            }
        }
    }

    #[track_caller]
    fn assert_first_invoice_is_settled(history: &History<InvoiceRecord>) {
        let payment_hash = Preimage([0; 32]).compute_hash();
        for record in [history.find_by_index(0), history.find_by_hash(&payment_hash), history.list_from(0).next()] {
            assert!(record.is_some_and(|record| record.index == 0 && record.state == InvoiceState::Settled));
        }
    }

    #[test]
    fn revised_invoice_stays_in_memory_while_its_file_is_missing() {
        for old_state in [InvoiceState::OutcomeUnknown, InvoiceState::Cancelled] {
            let directory = Arc::new(MemoryDirectory::default());
            let mut history = open_history(&directory, None);
            archive_invoice(&mut history, 0, old_state);
            let (name, content) = directory.list_files().pop_first().unwrap();
            directory.delete_file(&name);
            let mut history = open_history(&directory, Some(history));
            (0..3).for_each(|index| archive_invoice(&mut history, index, InvoiceState::Settled));
            assert_eq!(history.live_count(), 1);

            directory.list_files().keys().for_each(|name| directory.delete_file(name));
            directory.write_file(&name, &mut |writer| writer.write_all(&content)).unwrap();
            assert_first_invoice_is_settled(&open_history(&directory, Some(history)));
        }
    }

    #[test]
    fn settled_version_outranks_an_unknown_outcome_in_any_file_order() {
        let states = [InvoiceState::OutcomeUnknown, InvoiceState::Settled];
        for states in [states, [states[1], states[0]]] {
            let mut history = open_history(&Arc::default(), None);
            for record in states.map(|state| build_invoice(0, state)) {
                let record = encode_record(&record);
                let job = history.partitions[ResultClass::Paid as usize].archive.start_batch(vec![record]);
                history.finish_job(ResultClass::Paid, job.run());
            }
            for index in 1..20 {
                assert_first_invoice_is_settled(&history);
                archive_invoice(&mut history, index, InvoiceState::Settled);
            }
        }
    }
}
