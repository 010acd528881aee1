//! The set of segments: look-ups, and the choice of what to merge and what to drop.

use std::{cmp::Reverse, collections::BTreeMap, mem::take, ops::Range, sync::Arc};

use crate::{
    Directory, Job, JobOutcome, Manifest, NewRecord, RankVersion, Segment, TimeBounds, filter::compute_fingerprint,
    job::JobInput, merge::merge_records, merge_sorted, segment::format_file_name,
};

/// This many segments of one tier are merged. A segment's tier is the logarithm of its length to this base.
const MERGE_FACTOR: u64 = 4;
/// A merged segment has at most this fraction of the archive's size limit, which is thus what retention drops at once.
const SEGMENTS_PER_LIMIT: u64 = 8;
const MAX_SEGMENT_BYTES: u64 = 1 << 30;
/// Small segments are merged while a large merge runs.
const MAX_COMPACTION_COUNT: usize = 2;
/// With this many segments that can still be merged, batches wait for the running compactions.
const MAX_MERGEABLE_COUNT: usize = 32;

pub struct Archive {
    /// Chooses among the versions of a record, which files of earlier releases can hold.
    pub(crate) rank_version: RankVersion,
    name: String,
    directory: Arc<dyn Directory>,
    next_id: u64,
    /// In order of `batch_id`.
    segments: Vec<Arc<Segment>>,
    dropped: Option<TimeBounds>,
    lost: Option<TimeBounds>,
    is_batch_running: bool,
    /// The ids of the input segments of each running merge or prune, by job id.
    compactions: BTreeMap<u64, Vec<u64>>,
    /// The segments have changed since `start_compaction` last found nothing to do.
    may_need_compaction: bool,
    mergeable_count: usize,
    obsolete_files: Vec<String>,
    reclaimable_bytes: u64,
}

/// The records that an archive had at one time, for any thread.
#[derive(Clone)]
pub struct Reader {
    segments: Vec<Arc<Segment>>,
    rank_version: RankVersion,
}

fn read_values(
    segments: &[Arc<Segment>],
    rank_version: RankVersion,
    start_index: u64,
) -> impl Iterator<Item = Vec<u8>> {
    let sources = segments.iter().map(move |segment| segment.read_records(start_index));
    merge_records(sources, rank_version).map(|record| record.value)
}

fn read_sequence(segments: &[Arc<Segment>], range: Range<u64>) -> impl Iterator<Item = Vec<u8>> {
    let sources = segments.iter().map(move |segment| segment.read_sequence(range.clone()));
    merge_sorted(sources, |(sequence, _)| *sequence).map(|(_, record)| record.value)
}

impl Reader {
    /// See [`Archive::read_sequence`].
    pub fn read_sequence(&self, range: Range<u64>) -> impl Iterator<Item = Vec<u8>> {
        read_sequence(&self.segments, range)
    }

    pub fn read_sequence_in_reverse(&self, range: Range<u64>) -> impl Iterator<Item = Vec<u8>> {
        let sources = self.segments.iter().map(move |segment| segment.read_sequence(range.clone()).rev());
        merge_sorted(sources, |(sequence, _)| Reverse(*sequence)).map(|(_, record)| record.value)
    }

    /// See [`Archive::read_values`].
    pub fn read_values(&self, start_index: u64) -> impl Iterator<Item = Vec<u8>> {
        read_values(&self.segments, self.rank_version, start_index)
    }

    /// Describes each file that a read has found damaged or missing.
    pub fn list_damage(&self) -> impl Iterator<Item = &str> {
        self.segments.iter().filter_map(|segment| segment.get_damage())
    }
}

impl Archive {
    /// The most jobs of one archive that run at once.
    pub const MAX_JOB_COUNT: usize = MAX_COMPACTION_COUNT + 1;

    /// Creates an empty archive. `name` is the prefix of its files.
    pub fn new(directory: Arc<dyn Directory>, name: String) -> Self {
        Self {
            rank_version: |_| 0,
            name,
            directory,
            next_id: 0,
            segments: Vec::new(),
            dropped: None,
            lost: None,
            is_batch_running: false,
            compactions: BTreeMap::new(),
            may_need_compaction: true,
            mergeable_count: 0,
            obsolete_files: Vec::new(),
            reclaimable_bytes: 0,
        }
    }

    pub fn with_version_rank(self, rank_version: RankVersion) -> Self {
        Self { rank_version, ..self }
    }

    /// Opens the segments of `manifest`. One that is unreadable stays listed, so a later start can find it intact.
    pub fn load_manifest(&mut self, manifest: Manifest) {
        (self.next_id, self.dropped, self.lost) = (manifest.next_id, manifest.dropped, manifest.lost);
        self.segments = (manifest.segments.into_iter())
            .map(|info| Arc::new(Segment::open(&*self.directory, format_file_name(&self.name, info.id), info)))
            .collect();
    }

    pub fn build_manifest(&self) -> Manifest {
        let segments = self.segments.iter().map(|segment| segment.info).collect();
        Manifest { next_id: self.next_id, segments, dropped: self.dropped, lost: self.lost }
    }

    pub fn segments(&self) -> &[Arc<Segment>] {
        &self.segments
    }

    /// Returns the newest record with `key`. Fingerprints can collide, so `decode_match` must compare the key.
    pub fn find_record<T>(&self, key: &[u8], decode_match: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
        if self.segments.is_empty() {
            return None;
        }
        let fingerprint = compute_fingerprint(key);
        let matches = self.segments.iter().filter(|segment| segment.may_contain(fingerprint)).filter_map(|segment| {
            segment.find_records(fingerprint).find_map(|record| Some((decode_match(&record.value)?, record)))
        });
        matches.max_by_key(|(_, record)| (record.index, (self.rank_version)(&record.value))).map(|(value, _)| value)
    }

    /// Returns the values of the records from `start_index` on, in order of index.
    pub fn read_values(&self, start_index: u64) -> impl Iterator<Item = Vec<u8>> {
        read_values(&self.segments, self.rank_version, start_index)
    }

    pub fn create_reader(&self) -> Reader {
        Reader { segments: self.segments.clone(), rank_version: self.rank_version }
    }

    /// Returns the values of the records whose [`NewRecord::sequence`] is in `range`, in that order.
    pub fn read_sequence(&self, range: Range<u64>) -> impl Iterator<Item = Vec<u8>> {
        read_sequence(&self.segments, range)
    }

    /// Of the records that retention has dropped.
    pub fn get_dropped_bounds(&self) -> Option<TimeBounds> {
        self.dropped
    }

    /// Each record that was added, and that a preceding look-up has not found, is within one of these bounds.
    pub fn list_gaps(&self) -> impl Iterator<Item = TimeBounds> {
        let damaged = self.segments.iter().filter(|segment| segment.get_damage().is_some());
        damaged.map(|segment| segment.info.bounds).chain(self.dropped).chain(self.lost)
    }

    /// Returns whether a record with `times`, which a preceding look-up has not found, may be in a damaged segment.
    pub fn may_hide_record(&self, times: TimeBounds) -> bool {
        let mut damaged = self.segments.iter().filter(|segment| segment.get_damage().is_some());
        damaged.any(|segment| segment.info.bounds.union(times) == segment.info.bounds)
    }

    /// Describes the loss of unexpired records whose file is no longer listed.
    pub fn describe_loss(&self) -> Option<&str> {
        self.lost.map(|_| "a damaged result file was deleted before its invoices had expired")
    }

    /// Records that the owner has dropped expired records within `bounds` without adding them.
    pub fn add_gap(&mut self, bounds: TimeBounds) {
        bounds.add_to(&mut self.dropped);
    }

    pub fn can_start_batch(&self) -> bool {
        !self.is_batch_running && (self.mergeable_count < MAX_MERGEABLE_COUNT || self.compactions.is_empty())
    }

    pub fn start_batch(&mut self, records: Vec<NewRecord>) -> Job {
        self.is_batch_running = true;
        self.create_job(JobInput::Batch(records))
    }

    /// Returns the next merge or prune. Beyond `max_bytes`, it drops the oldest records that have expired by `now_ms`.
    pub fn start_compaction(&mut self, max_bytes: u64, now_ms: u64) -> Option<Job> {
        self.lost.take_if(|lost| lost.expires_at_ms <= now_ms).into_iter().for_each(|lost| self.add_gap(lost));
        if !take(&mut self.may_need_compaction) {
            return None;
        }
        let max_input_bytes =
            (max_bytes.max(self.sum_lengths()) / SEGMENTS_PER_LIMIT).min(MAX_SEGMENT_BYTES) / MERGE_FACTOR;
        self.mergeable_count = self.list_mergeable(max_input_bytes).count();
        if self.compactions.len() == MAX_COMPACTION_COUNT {
            return None;
        }
        let input = self.apply_retention(max_bytes, now_ms).or_else(|| self.plan_merge(max_input_bytes))?;
        let job = self.create_job(input);
        self.compactions.insert(job.id, job.input.list_segments().iter().map(|segment| segment.info.id).collect());
        self.may_need_compaction = true;
        Some(job)
    }

    /// Puts the new segment in use. A failed job changes nothing.
    pub fn finish_job(&mut self, outcome: JobOutcome) {
        let input_ids = self.compactions.remove(&outcome.id).unwrap_or_default();
        self.is_batch_running &= !outcome.is_batch;
        self.may_need_compaction = true;
        let Ok((segment, dropped)) = outcome.result else {
            return self.obsolete_files.push(format_file_name(&self.name, outcome.id));
        };
        input_ids.into_iter().for_each(|id| self.remove_segment(id));
        dropped.into_iter().for_each(|bounds| self.add_gap(bounds));
        self.reclaimable_bytes += if outcome.is_batch { segment.info.length } else { 0 };
        let position = self.segments.partition_point(|other| other.info.batch_id < segment.info.batch_id);
        self.segments.insert(position, Arc::new(segment));
    }

    /// The bytes that storing the manifest would free: obsolete files, and the owner's copies of added records.
    pub fn reclaimable_bytes(&self) -> u64 {
        self.reclaimable_bytes
    }

    /// Returns the files to delete once the current manifest is durable.
    pub fn take_obsolete_files(&mut self) -> Vec<String> {
        self.reclaimable_bytes = 0;
        take(&mut self.obsolete_files)
    }

    fn create_job(&mut self, input: JobInput) -> Job {
        let id = self.next_id;
        self.next_id += 1;
        Job {
            id,
            directory: self.directory.clone(),
            file_name: format_file_name(&self.name, id),
            input,
            rank_version: self.rank_version,
        }
    }

    /// Skips the segments of which less than half has expired, so that pruning copies no more than it frees. A damaged
    /// segment cannot be pruned, and stays until all of it has expired.
    fn apply_retention(&mut self, max_bytes: u64, now_ms: u64) -> Option<JobInput> {
        let is_due = |segment: &&Arc<Segment>| match segment.get_damage() {
            Some(_) => segment.info.bounds.expires_at_ms <= now_ms,
            None => segment.info.median_expiry_ms <= now_ms,
        };
        while self.sum_lengths() > max_bytes {
            let segment = self.segments.iter().find(is_due)?.clone();
            if self.is_compacting(&segment) {
                return None;
            } else if segment.info.bounds.expires_at_ms > now_ms {
                return Some(JobInput::Prune { segment, now_ms });
            }
            self.add_gap(segment.info.bounds);
            self.remove_segment(segment.info.id);
        }
        None
    }

    fn plan_merge(&self, max_input_bytes: u64) -> Option<JobInput> {
        let mut tiers = BTreeMap::<u32, Vec<_>>::new();
        for segment in self.list_mergeable(max_input_bytes).filter(|segment| !self.is_compacting(segment)) {
            tiers.entry(segment.info.length.ilog(MERGE_FACTOR)).or_default().push(segment.clone());
        }
        tiers.values().find_map(|tier| tier.get(..MERGE_FACTOR as usize)).map(|inputs| JobInput::Merge(inputs.into()))
    }

    fn list_mergeable(&self, max_input_bytes: u64) -> impl Iterator<Item = &Arc<Segment>> {
        self.segments
            .iter()
            .filter(move |segment| segment.info.length <= max_input_bytes && segment.get_damage().is_none())
    }

    fn is_compacting(&self, segment: &Segment) -> bool {
        self.compactions.values().any(|input_ids| input_ids.contains(&segment.info.id))
    }

    fn sum_lengths(&self) -> u64 {
        self.segments.iter().map(|segment| segment.info.length).sum()
    }

    fn remove_segment(&mut self, id: u64) {
        for segment in self.segments.extract_if(.., |segment| segment.info.id == id) {
            self.reclaimable_bytes += segment.info.length;
            self.obsolete_files.push(segment.file_name().into());
        }
    }
}
