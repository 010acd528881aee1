//! The tails of many nodes in one log. Memory holds only the location of each entry.
//!
//! It is a [`Wal`] whose snapshot is the index of the tails, and whose records are batches of changes. The file of each
//! generation has a second name, under which it stays for as long as a tail has an entry in it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs, io,
    path::{Path, PathBuf},
    time::Instant,
};

use borsh::{BorshDeserialize, BorshSerialize};

use super::entries::{EntryReader, GENERATION_FILE_PREFIX, Location, get_generation_path};
use crate::{
    StoreError, Wal, WalOptions,
    witness::{Counter, REPAIR_INTERVAL},
};

/// The retained files may be this many times as large as the entries that they still hold.
const MAX_SPACE_AMPLIFICATION: u64 = 3;
const MIN_RETAINED_GENERATION_COUNT: u64 = 2;
const MAX_RETAINED_BATCH_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug)]
pub struct TailLogOptions {
    /// The records of one generation.
    pub generation_bytes: usize,
    /// No entry is moved while the retained files have at most this many bytes for each tail.
    pub retained_bytes_per_tail: u64,
}

impl Default for TailLogOptions {
    fn default() -> Self {
        Self { generation_bytes: 32 << 20, retained_bytes_per_tail: 1 << 20 }
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Tail {
    user_id: u32,
    is_stale: bool,
    first_index: u64,
    byte_count: u64,
    locations: VecDeque<Location>,
}

impl Tail {
    fn is_consistent(&self) -> bool {
        self.first_index <= u64::MAX / 2
            && self.byte_count == self.locations.iter().map(|location| u64::from(location.length)).sum::<u64>()
    }

    fn find_location(&self, index: u64) -> Option<&Location> {
        self.locations.get(index.checked_sub(self.first_index)? as usize)
    }
}

/// In a batch, it follows the tail's id, and is followed by the length and the bytes of an entry.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Change {
    Create { user_id: u32 } = 0,
    Delete = 1,
    Append = 2,
    Trim { first_index: u64 } = 3,
    Move { index: u64 } = 4,
}

/// The work that follows a rotation. It belongs on another thread.
#[derive(Debug)]
pub struct Compaction {
    pub obsolete_paths: Vec<PathBuf>,
    /// The tail id and the index of each of `entries`, for [`TailLog::move_entry`].
    pub keys: Vec<(u64, u64)>,
    pub entries: io::Result<EntryReader>,
}

/// Changes apply at once, and are durable after the next [`Self::write_batch`]. After an error, drop it.
pub struct TailLog {
    directory: PathBuf,
    options: TailLogOptions,
    wal: Wal,
    counter: Option<Counter>,
    /// Rises after each rollback, so that the log outranks its abandoned versions.
    epoch: u64,
    counter_repaired_at: Instant,
    tails: BTreeMap<u64, Tail>,
    retained_generations: BTreeSet<u64>,
    /// A generation has started since the last [`Compaction`]. An opening starts one too.
    is_compaction_due: bool,
    /// Starts with its own offset in the file, as a `u64`.
    batch: Vec<u8>,
}

impl TailLog {
    /// Marks every tail as stale if `is_stale`, or if the witness in `counter_directory` shows that writes are missing.
    pub fn open(
        directory: &Path,
        counter_directory: Option<&Path>,
        is_stale: bool,
        options: TailLogOptions,
    ) -> Result<Self, StoreError> {
        let (wal, recovered) = Wal::open(directory, WalOptions { min_log_bytes: 0, ..WalOptions::default() })?;
        let wrap_error = |error| StoreError::Open { path: directory.to_owned(), error };
        let directory = directory.canonicalize().map_err(wrap_error)?;
        let counter = counter_directory
            .map(|counter_directory| Counter::open(counter_directory, wal.next_id.log_id, &directory))
            .transpose()
            .map_err(|other_directory| StoreError::CopyInUse { directory: directory.clone(), other_directory })?;
        let index = recovered.snapshot.map(|bytes| borsh::from_slice(&bytes)).transpose().map_err(wrap_error)?;
        let (epoch, tails): (u64, BTreeMap<u64, Tail>) = index.unwrap_or_default();
        if !tails.values().all(Tail::is_consistent) {
            return Err(wrap_error(io::Error::other("the index has a tail with an invalid first_index or byte_count")));
        }
        let confirmed = counter
            .as_ref()
            .map(|counter| counter.value.confirmed)
            .filter(|confirmed| *confirmed > (epoch, wal.get_position()));
        let mut log = Self {
            retained_generations: list_generations(&directory).map_err(wrap_error)?,
            epoch: confirmed.map_or(epoch, |(epoch, _)| epoch + 1),
            counter_repaired_at: Instant::now(),
            is_compaction_due: false,
            batch: Vec::new(),
            directory,
            options,
            wal,
            counter,
            tails,
        };
        recovered.records.iter().try_for_each(|batch| log.replay_batch(batch)).map_err(wrap_error)?;
        log.tails.values_mut().for_each(|tail| tail.is_stale |= is_stale || confirmed.is_some());
        // A restore can leave files under these names that are not the log's own.
        let later_generations = log.retained_generations.split_off(&log.wal.next_id.generation);
        let mut paths = log.take_obsolete_paths();
        paths.extend(later_generations.into_iter().map(|generation| get_generation_path(&log.directory, generation)));
        paths.iter().try_for_each(fs::remove_file).map_err(wrap_error)?;
        log.retain_generation()?;
        log.start_generation()?;
        Ok(log)
    }

    /// Returns the id and the user of each tail.
    pub fn list_tails(&self) -> impl Iterator<Item = (u64, u32)> {
        self.tails.iter().map(|(tail_id, tail)| (*tail_id, tail.user_id))
    }

    /// Returns the index of the next entry, unless the tail is missing or stale.
    pub fn find_next_index(&self, tail_id: u64) -> Option<u64> {
        self.tails
            .get(&tail_id)
            .filter(|tail| !tail.is_stale)
            .map(|tail| tail.first_index + tail.locations.len() as u64)
    }

    /// Returns the bytes and the number of a tail's entries.
    pub fn measure_tail(&self, tail_id: u64) -> (u64, usize) {
        self.tails.get(&tail_id).map_or((0, 0), |tail| (tail.byte_count, tail.locations.len()))
    }

    /// Returns whether the tail is stale, and its entries. They can be read after the next [`Self::write_batch`].
    pub fn open_tail(&self, tail_id: u64) -> io::Result<Option<(bool, EntryReader)>> {
        let Some(tail) = self.tails.get(&tail_id) else { return Ok(None) };
        Ok(Some((tail.is_stale, EntryReader::open(&self.directory, tail.locations.iter().copied().collect())?)))
    }

    /// Replaces any tail with `tail_id`.
    pub fn create_tail(&mut self, tail_id: u64, user_id: u32) {
        self.stage_change(tail_id, Change::Create { user_id }, &[]);
    }

    pub fn delete_tail(&mut self, tail_id: u64) {
        self.stage_change(tail_id, Change::Delete, &[]);
    }

    pub fn append_entry(&mut self, tail_id: u64, entry: &[u8]) {
        self.stage_change(tail_id, Change::Append, entry);
    }

    /// Drops the entries before `first_index`.
    pub fn trim_tail(&mut self, tail_id: u64, first_index: u64) {
        if self.tails.get(&tail_id).is_some_and(|tail| tail.first_index < first_index && !tail.locations.is_empty()) {
            self.stage_change(tail_id, Change::Trim { first_index }, &[]);
        }
    }

    /// Stores `entry` again, unless it has been dropped since it was read.
    pub fn move_entry(&mut self, (tail_id, index): (u64, u64), entry: &[u8]) {
        // The tail may have been deleted and created again.
        if self.tails.get(&tail_id).is_some_and(|tail| tail.find_location(index).is_some()) {
            self.stage_change(tail_id, Change::Move { index }, entry);
        }
    }

    pub fn count_batch_bytes(&self) -> usize {
        self.batch.len()
    }

    /// Makes every change durable, and advances the witness.
    pub fn write_batch(&mut self) -> Result<(), StoreError> {
        if !self.batch.is_empty() {
            self.wal.append(&self.batch)?;
            self.batch.clear();
            self.batch.shrink_to(MAX_RETAINED_BATCH_BYTES);
            self.advance_counter();
        }
        Ok(())
    }

    /// Starts a new file if the current one is full. Returns one compaction for each new file.
    pub fn rotate_if_full(&mut self) -> Result<Option<Compaction>, StoreError> {
        self.write_batch()?;
        if self.wal.get_size().record_bytes >= self.options.generation_bytes {
            self.start_generation()?;
        }
        if !std::mem::take(&mut self.is_compaction_due) {
            return Ok(None);
        }
        let obsolete_paths = self.take_obsolete_paths();
        let live_bytes: u64 = self.tails.values().map(|tail| tail.byte_count).sum();
        let max_bytes =
            (MAX_SPACE_AMPLIFICATION * live_bytes).max(self.options.retained_bytes_per_tail * self.tails.len() as u64);
        let max_count = (max_bytes / self.options.generation_bytes as u64).max(MIN_RETAINED_GENERATION_COUNT);
        let first_kept = self.retained_generations.iter().nth_back(max_count as usize).copied().unwrap_or(0);
        let (keys, locations) = (self.tails.iter())
            .flat_map(|(tail_id, tail)| {
                (tail.first_index..).map(|index| (*tail_id, index)).zip(tail.locations.iter().copied())
            })
            .filter(|(_, location)| location.generation < first_kept)
            .unzip();
        let entries = EntryReader::open(&self.directory, locations);
        Ok(Some(Compaction { obsolete_paths, keys, entries }))
    }

    fn start_generation(&mut self) -> Result<(), StoreError> {
        let index = borsh::to_vec(&(self.epoch, &self.tails)).expect("serialization into a Vec cannot fail");
        self.wal
            .replace_unused_file(index.len() + self.options.generation_bytes + self.options.generation_bytes / 32)?;
        self.wal.write_snapshot(&index)?;
        self.advance_counter();
        self.is_compaction_due = true;
        self.retain_generation()
    }

    /// The next `replace_unused_file` makes the new name durable, before a later one takes the first name away.
    fn retain_generation(&mut self) -> Result<(), StoreError> {
        let generation = self.wal.next_id.generation;
        let path = get_generation_path(&self.directory, generation);
        self.retained_generations.insert(generation);
        let current_path = self.directory.join(crate::Segment::from_generation(generation).get_file_name());
        fs::hard_link(current_path, &path).map_err(|error| StoreError::Write { path, error })
    }

    /// Call it only while every change is durable.
    fn take_obsolete_paths(&mut self) -> Vec<PathBuf> {
        let mut unused_generations = self.retained_generations.clone();
        unused_generations.remove(&self.wal.next_id.generation);
        for location in self.tails.values().flat_map(|tail| &tail.locations) {
            unused_generations.remove(&location.generation);
        }
        self.retained_generations.retain(|generation| !unused_generations.contains(generation));
        unused_generations.into_iter().map(|generation| get_generation_path(&self.directory, generation)).collect()
    }

    fn advance_counter(&mut self) {
        let Some(counter) = &mut self.counter else { return };
        counter.set_confirmed(self.epoch, self.wal.get_position());
        if self.counter_repaired_at.elapsed() >= REPAIR_INTERVAL {
            self.counter_repaired_at = Instant::now();
            counter.repair_file();
        }
    }

    fn stage_change(&mut self, tail_id: u64, change: Change, entry: &[u8]) {
        let batch_offset = self.wal.get_next_payload_offset();
        if self.batch.is_empty() {
            self.batch.extend((batch_offset as u64).to_le_bytes());
        }
        (tail_id, change, entry).serialize(&mut self.batch).expect("an entry is shorter than 4 GiB");
        self.apply_change(tail_id, change, entry, batch_offset + self.batch.len() - entry.len());
    }

    fn replay_batch(&mut self, mut batch: &[u8]) -> io::Result<()> {
        let end_offset = batch.len().saturating_add(u64::deserialize(&mut batch)? as usize);
        if u32::try_from(end_offset).is_err() {
            return Err(io::Error::other(format!("a batch has the invalid end_offset {end_offset}")));
        }
        while !batch.is_empty() {
            let (tail_id, change, entry) = <(u64, Change, Vec<u8>)>::deserialize(&mut batch)?;
            if let (Change::Move { index }, Some(tail)) = (change, self.tails.get(&tail_id))
                && tail.find_location(index).is_none()
            {
                return Err(io::Error::other(format!("a batch moves the missing entry {index}")));
            }
            self.apply_change(tail_id, change, &entry, end_offset - batch.len() - entry.len());
        }
        Ok(())
    }

    fn apply_change(&mut self, tail_id: u64, change: Change, entry: &[u8], offset: usize) {
        let location = Location {
            generation: self.wal.next_id.generation,
            offset: offset.try_into().expect("a generation is shorter than 4 GiB"),
            length: entry.len() as u32,
            checksum: crc32fast::hash(entry),
        };
        match (change, self.tails.get_mut(&tail_id)) {
            (Change::Create { user_id }, _) => _ = self.tails.insert(tail_id, Tail { user_id, ..Tail::default() }),
            (Change::Delete, _) => _ = self.tails.remove(&tail_id),
            (_, None) => {}
            (Change::Append, Some(tail)) => {
                tail.byte_count += entry.len() as u64;
                tail.locations.push_back(location);
            }
            (Change::Trim { first_index }, Some(tail)) => {
                while tail.first_index < first_index
                    && let Some(location) = tail.locations.pop_front()
                {
                    tail.first_index += 1;
                    tail.byte_count -= u64::from(location.length);
                }
            }
            (Change::Move { index }, Some(tail)) => {
                let previous = std::mem::replace(&mut tail.locations[(index - tail.first_index) as usize], location);
                tail.byte_count = tail.byte_count - u64::from(previous.length) + u64::from(location.length);
            }
        }
    }
}

pub(crate) fn is_tail_log(directory: &Path) -> bool {
    list_generations(directory).is_ok_and(|generations| !generations.is_empty())
}

fn list_generations(directory: &Path) -> io::Result<BTreeSet<u64>> {
    let parse_name =
        |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(GENERATION_FILE_PREFIX)?.parse().ok();
    fs::read_dir(directory)?.filter_map(|entry| entry.map(parse_name).transpose()).collect()
}
