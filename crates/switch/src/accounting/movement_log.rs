//! The stored movements. The newest are in memory and in the WAL, and move to an archive in batches, as results do.

use std::{
    collections::VecDeque,
    io::{self, Write},
    mem::take,
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::{Movement, MovementKind, MovementQuery, Page};
use sablewire_archive::{Archive, Directory, Job, JobOutcome, Manifest, NewRecord, Reader, RebuildInput, TimeBounds};
use sablewire_proto::{Timestamp, encode};

use super::{history::MAX_BATCH_SIZE, listing::find_first_index};
use crate::runtime::Context;

/// A movement is smaller than a result, and a payment causes more of them.
const BATCH_SIZE_FACTOR: usize = 2;
/// After a smaller step back of the wall clock, movements keep the time of the last one.
const MIN_CLOCK_STEP_MS: u64 = 1000;
/// So they do after this many larger steps.
const MAX_RUN_COUNT: usize = 256;
/// An archive's records are read only forwards, so a reverse page of all kinds reads windows of this many movements.
const WINDOW_WIDTH: u64 = 1024;

/// What the movements so far imply.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Position {
    next_index: u64,
    balance_msat: i64,
    last_time: Timestamp,
    /// The index of each movement that is older than its predecessor. The times rise within each *run* between them.
    run_starts: Vec<u64>,
}

/// The part of a snapshot that stands for the archived movements.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct MovementManifest {
    position: Position,
    archive: Manifest,
    /// The encoded movements that end at `position`.
    recent: VecDeque<Vec<u8>>,
}

pub(crate) struct MovementLog {
    position: Position,
    archive: Archive,
    recent: VecDeque<Vec<u8>>,
    /// The last ones of `recent` that no WAL record has.
    unsaved_count: usize,
    /// The first ones of `recent` that a job is writing.
    batch_count: usize,
}

fn decode_movement(bytes: &[u8]) -> Movement {
    borsh::from_slice(bytes).expect("a checksum covers each stored movement")
}

/// The archive's second order is by kind, and then by index.
fn compute_sequence(kind: MovementKind, index: u64) -> u64 {
    (kind as u64) << 56 | index
}

fn decode_record(bytes: &[u8]) -> NewRecord {
    let (index, time_ms, kind) =
        BorshDeserialize::deserialize(&mut &*bytes).expect("a movement starts with these fields");
    let times = TimeBounds { created_at_ms: time_ms, expires_at_ms: time_ms };
    NewRecord { index, keys: Vec::new(), sequence: Some(compute_sequence(kind, index)), times, value: bytes.into() }
}

impl MovementLog {
    pub fn new(directory: &Arc<dyn Directory>) -> Self {
        let archive = Archive::new(directory.clone(), "movements".into());
        Self { position: Position::default(), archive, recent: VecDeque::new(), unsaved_count: 0, batch_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.position.next_index == 0
    }

    pub fn balance_msat(&self) -> i64 {
        self.position.balance_msat
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Sets the index and the balance of `movement`.
    pub fn append_movement(&mut self, mut movement: Movement) {
        let Position { next_index, balance_msat, last_time, ref run_starts } = self.position;
        if last_time.ms_since(movement.time_ms) < MIN_CLOCK_STEP_MS || run_starts.len() == MAX_RUN_COUNT {
            movement.time_ms = movement.time_ms.max(last_time);
        }
        (movement.index, movement.balance_msat) = (next_index, balance_msat.wrapping_add(movement.amount_msat));
        self.push_movement(&movement, encode(&movement));
        self.unsaved_count += 1;
    }

    pub fn restore_movement(&mut self, bytes: Vec<u8>) -> io::Result<()> {
        self.push_movement(&borsh::from_slice(&bytes)?, bytes);
        Ok(())
    }

    pub fn has_changes(&self) -> bool {
        self.unsaved_count > 0
    }

    pub fn drain_changes(&mut self) -> impl Iterator<Item = &Vec<u8>> {
        self.recent.range(self.recent.len() - take(&mut self.unsaved_count)..)
    }

    pub fn build_manifest(&self) -> MovementManifest {
        MovementManifest {
            position: self.position.clone(),
            archive: self.archive.build_manifest(),
            recent: self.recent.clone(),
        }
    }

    pub fn load_manifest(&mut self, manifest: MovementManifest) {
        (self.position, self.recent) = (manifest.position, manifest.recent);
        self.archive.load_manifest(manifest.archive);
    }

    pub fn start_job(&mut self, context: &Context) -> Option<Job> {
        let max_bytes = u64::from(context.config.max_paid_results_mib) << 20;
        self.archive.start_compaction(max_bytes, context.clock.retention_time().0).or_else(|| {
            let saved_count = self.recent.len() - self.unsaved_count;
            if saved_count < BATCH_SIZE_FACTOR * context.config.result_batch_size || !self.archive.can_start_batch() {
                return None;
            }
            self.batch_count = saved_count.min(BATCH_SIZE_FACTOR * MAX_BATCH_SIZE);
            let records = self.recent.range(..self.batch_count).map(|bytes| decode_record(bytes)).collect();
            Some(self.archive.start_batch(records))
        })
    }

    pub fn finish_job(&mut self, outcome: JobOutcome) {
        if outcome.is_batch() && outcome.get_error().is_none() {
            self.recent.drain(..self.batch_count);
            self.recent.shrink_to(BATCH_SIZE_FACTOR * MAX_BATCH_SIZE);
        }
        self.archive.finish_job(outcome);
    }

    pub fn take_obsolete_files(&mut self) -> Vec<String> {
        self.archive.take_obsolete_files()
    }

    /// Returns `None` if the archive lacks the file `file_name`.
    pub fn rebuild_file(&self, previous: &Self, file_name: &str, writer: &mut dyn Write) -> Option<io::Result<()>> {
        let segment = self.archive.segments().iter().find(|segment| segment.file_name() == file_name)?;
        let first_recent_index = self.position.next_index - self.recent.len() as u64;
        let input = RebuildInput {
            previous_archive: &previous.archive,
            previous_records: previous.recent.iter().map(|bytes| decode_record(bytes)).collect(),
            is_unarchived: &|index| index >= first_recent_index,
            decode_record,
            get_resolved_at_ms: &|bytes| decode_record(bytes).index,
        };
        Some(self.archive.rebuild_segment(segment, &input, writer))
    }

    pub fn create_reader(&self) -> MovementReader {
        MovementReader {
            position: self.position.clone(),
            archive: self.archive.create_reader(),
            recent: self.recent.clone(),
            dropped_until: self.archive.get_dropped_bounds().map(|bounds| Timestamp(bounds.created_at_ms)),
        }
    }

    fn push_movement(&mut self, movement: &Movement, mut bytes: Vec<u8>) {
        let position = &mut self.position;
        position.run_starts.extend((movement.time_ms < position.last_time).then_some(movement.index));
        (position.next_index, position.balance_msat) = (movement.index + 1, movement.balance_msat);
        position.last_time = movement.time_ms;
        bytes.shrink_to_fit();
        self.recent.push_back(bytes);
    }
}

/// The movements that a node had at one time. It reads files, and works on any thread.
pub struct MovementReader {
    position: Position,
    archive: Reader,
    recent: VecDeque<Vec<u8>>,
    /// The time of the newest movement that retention has dropped.
    dropped_until: Option<Timestamp>,
}

impl MovementReader {
    pub fn read_page(&self, query: &MovementQuery) -> Page<Movement> {
        let mut movements = self.list_movements(query);
        let items = movements.by_ref().take(query.limit).collect();
        let next_index = movements.next().map(|movement| movement.index);
        Page {
            items,
            next_index,
            warnings: self.describe_retention(query).into_iter().chain(self.list_damage()).collect(),
        }
    }

    /// Describes the movements that retention has dropped, if `query` could have matched one.
    pub fn describe_retention(&self, query: &MovementQuery) -> Option<String> {
        let time = self.dropped_until.filter(|time| query.start_ms.unwrap_or_default() <= *time)?;
        Some(format!("the movements through time_ms {time} have exceeded switch.max_paid_results_mib"))
    }

    /// Describes each file that a read has found damaged or missing.
    pub fn list_damage(&self) -> impl Iterator<Item = String> {
        self.archive.list_damage().map(String::from)
    }

    /// Returns every match of `query`, whatever its `limit`.
    pub fn list_movements(&self, query: &MovementQuery) -> Box<dyn Iterator<Item = Movement> + '_> {
        let Position { next_index, ref run_starts, .. } = self.position;
        let (min_index, end_index) = match query.start_index {
            Some(index) if query.reverse => (0, index.saturating_add(1)),
            index => (index.unwrap_or(0), next_index),
        };
        let (bounds, query) = (Vec::from_iter([0].iter().chain(run_starts).chain([&next_index]).copied()), *query);
        let ranges = (1..bounds.len()).map(move |index| {
            let run = bounds[index - 1].max(min_index)..bounds[index].min(end_index);
            let read_next =
                |index| self.read_range(index..run.end).next().map(|movement| (movement.index, movement.time_ms));
            let find_index = |time| find_first_index(run.clone(), time, read_next);
            query.start_ms.map_or(run.start, find_index)..query.end_ms.map_or(run.end, find_index)
        });
        if let Some(kind) = query.kind {
            return self.list_kind(kind, ranges, query.reverse);
        } else if !query.reverse {
            return Box::new(ranges.flat_map(|range| self.read_range(range)));
        }
        let first_index = self.read_range(0..next_index).next().map_or(0, |movement| movement.index);
        let windows = ranges.rev().flat_map(move |range| {
            let start_index = range.start.max(first_index);
            let last_indices = (start_index..range.end).rev().step_by(WINDOW_WIDTH as usize);
            last_indices.map(move |index| (index + 1).saturating_sub(WINDOW_WIDTH).max(start_index)..index + 1)
        });
        Box::new(windows.flat_map(|window| Vec::from_iter(self.read_range(window)).into_iter().rev()))
    }

    fn list_kind<'a>(
        &'a self,
        kind: MovementKind,
        ranges: impl DoubleEndedIterator<Item = Range<u64>> + 'a,
        is_reverse: bool,
    ) -> Box<dyn Iterator<Item = Movement> + 'a> {
        let ranges = ranges.filter(|range| !range.is_empty()).map(move |range| {
            let sequences = compute_sequence(kind, range.start)..compute_sequence(kind, range.end);
            let recent = self.recent.iter().map(|bytes| decode_movement(bytes));
            (sequences, recent.filter(move |movement| movement.kind == kind && range.contains(&movement.index)))
        });
        let decode = |bytes: Vec<u8>| decode_movement(&bytes);
        if is_reverse {
            Box::new(ranges.rev().flat_map(move |(sequences, recent)| {
                recent.rev().chain(self.archive.read_sequence_in_reverse(sequences).map(decode))
            }))
        } else {
            Box::new(
                ranges.flat_map(move |(sequences, recent)| {
                    self.archive.read_sequence(sequences).map(decode).chain(recent)
                }),
            )
        }
    }

    fn read_range(&self, range: Range<u64>) -> impl Iterator<Item = Movement> + use<'_> {
        let first_recent_index = self.position.next_index - self.recent.len() as u64;
        let recent = self.recent.iter().skip(range.start.saturating_sub(first_recent_index) as usize);
        let archived = self.archive.read_values(range.start).map(|bytes| decode_movement(&bytes));
        archived
            .chain(recent.map(|bytes| decode_movement(bytes)))
            .take_while(move |movement| movement.index < range.end)
    }
}
