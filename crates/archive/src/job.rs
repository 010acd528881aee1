//! The writes of an archive. Each creates one segment, and changes nothing that a look-up reads.

use std::{io, sync::Arc};

use crate::{
    Directory, RankVersion, Segment, TimeBounds,
    block::{KeyEntry, Record},
    manifest::SegmentInfo,
    merge::merge_records,
    merge_sorted,
    segment::write_segment,
};

pub struct NewRecord {
    /// Unique in the archive.
    pub index: u64,
    /// Several records can share a key.
    pub keys: Vec<Vec<u8>>,
    /// The record's position in a second order, for [`crate::Archive::read_sequence`].
    pub sequence: Option<u64>,
    /// Retention keeps the record until its `expires_at_ms`.
    pub times: TimeBounds,
    pub value: Vec<u8>,
}

/// Pass the result of [`Job::run`] to [`crate::Archive::finish_job`].
#[must_use]
pub struct Job {
    pub(crate) id: u64,
    pub(crate) directory: Arc<dyn Directory>,
    pub(crate) file_name: String,
    pub(crate) input: JobInput,
    pub(crate) rank_version: RankVersion,
}

pub(crate) enum JobInput {
    Batch(Vec<NewRecord>),
    Merge(Vec<Arc<Segment>>),
    /// Copies the records that expire after `now_ms`.
    Prune {
        segment: Arc<Segment>,
        now_ms: u64,
    },
}

#[must_use]
pub struct JobOutcome {
    pub(crate) id: u64,
    pub(crate) is_batch: bool,
    /// The new segment, and the bounds of the records that it omits.
    pub(crate) result: io::Result<(Segment, Option<TimeBounds>)>,
}

impl JobOutcome {
    pub fn is_batch(&self) -> bool {
        self.is_batch
    }

    pub fn get_error(&self) -> Option<&io::Error> {
        self.result.as_ref().err()
    }
}

impl JobInput {
    pub fn list_segments(&self) -> &[Arc<Segment>] {
        match self {
            Self::Batch(_) => &[],
            Self::Merge(segments) => segments,
            Self::Prune { segment, .. } => std::slice::from_ref(segment),
        }
    }
}

impl Job {
    /// Blocks until the new segment is durable.
    pub fn run(self) -> JobOutcome {
        let result = match &self.input {
            JobInput::Batch(batch) => self.write_batch(batch).map(|segment| (segment, None)),
            JobInput::Merge(segments) => self.merge_segments(segments).map(|segment| (segment, None)),
            JobInput::Prune { segment, now_ms } => self.prune_segment(segment, *now_ms),
        };
        let name_file = |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot write result file {}: {error}", self.file_name))
        };
        JobOutcome {
            id: self.id,
            is_batch: matches!(self.input, JobInput::Batch(_)),
            result: result.map_err(name_file),
        }
    }

    fn write_batch(&self, batch: &[NewRecord]) -> io::Result<Segment> {
        let (mut records, mut entries, mut bounds) = (Vec::new(), Vec::new(), TimeBounds::default());
        for record @ &NewRecord { index, times, ref value, .. } in batch {
            records.push(Record { index, expires_at_ms: times.expires_at_ms, value: value.clone() });
            entries.extend(KeyEntry::list_for_record(record));
            bounds = bounds.union(times);
        }
        records.sort_unstable_by_key(|record| record.index);
        entries.sort_unstable_by_key(KeyEntry::get_sort_key);
        let (record_count, key_count) =
            (records.len() as u64, batch.iter().map(|record| record.keys.len() as u64).sum());
        let info = SegmentInfo { batch_id: self.id, record_count, key_count, bounds, ..SegmentInfo::default() };
        self.create_segment(info, records.into_iter(), entries.into_iter())
    }

    fn merge_segments(&self, segments: &[Arc<Segment>]) -> io::Result<Segment> {
        let mut info = SegmentInfo::default();
        for segment in segments {
            info.batch_id = info.batch_id.max(segment.info.batch_id);
            info.record_count += segment.info.record_count;
            info.key_count += segment.info.key_count;
            info.bounds = info.bounds.union(segment.info.bounds);
        }
        let records = merge_records(segments.iter().map(|segment| segment.read_records(0)), self.rank_version);
        let keys = merge_sorted(segments.iter().map(|segment| segment.read_keys(0)), KeyEntry::get_sort_key);
        self.create_segment(info, records, keys)
    }

    fn prune_segment(&self, segment: &Segment, now_ms: u64) -> io::Result<(Segment, Option<TimeBounds>)> {
        let bounds = TimeBounds { expires_at_ms: 0, ..segment.info.bounds };
        let (mut retained_indices, mut dropped) = (Vec::new(), None);
        for Record { index, expires_at_ms, .. } in segment.read_records(0) {
            if expires_at_ms > now_ms {
                retained_indices.push(index);
            } else {
                TimeBounds { expires_at_ms, ..bounds }.add_to(&mut dropped);
            }
        }
        let read_keys =
            || segment.read_keys(0).filter(|entry| retained_indices.binary_search(&entry.get_record_index()).is_ok());
        let info = SegmentInfo {
            record_count: retained_indices.len() as u64,
            key_count: read_keys().filter(|entry| !entry.is_sequence()).count() as u64,
            bounds,
            ..segment.info
        };
        let records = segment.read_records(0).filter(|record| record.expires_at_ms > now_ms);
        Ok((self.create_segment(info, records, read_keys())?, dropped))
    }

    fn create_segment(
        &self,
        mut info: SegmentInfo,
        mut records: impl Iterator<Item = Record>,
        mut keys: impl Iterator<Item = KeyEntry>,
    ) -> io::Result<Segment> {
        info.id = self.id;
        self.directory.write_file(&self.file_name, &mut |writer| {
            write_segment(writer, &mut info, &mut records, &mut keys)?;
            // A copy without the damaged blocks would hide that records are missing.
            self.input.list_segments().iter().try_for_each(|segment| check_intact(segment))
        })?;
        let segment = Segment::open(&*self.directory, self.file_name.clone(), info);
        check_intact(&segment).map(|()| segment)
    }
}

fn check_intact(segment: &Segment) -> io::Result<()> {
    segment.get_damage().map_or(Ok(()), |damage| Err(io::Error::other(damage)))
}
