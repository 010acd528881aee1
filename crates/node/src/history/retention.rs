//! Enforces the history's limits. Failed forwards cost their sender almost nothing, so they are dropped first.

use std::{fs, io, ops::Range, path::Path};

use sablewire_api::ForwardStatus;
use sablewire_proto::Timestamp;
use sablewire_store::files;

use super::{
    compacted::{self, CompactedFile, CompactedHeader, get_compacted_path},
    content::describe_file_error,
    corrections::keep_uncounted_segment,
    layout::{DeletedPrefix, Layout, list_files},
    quarantine::{quarantine_file, sum_quarantined_bytes},
    segment::{get_segment_path, list_segments, read_header, read_segment, read_segment_before, read_segment_start},
};
use crate::config::HistoryConfig;

const DAY_MS: u64 = 86_400_000;
/// The size limit deletes settled forwards only while they alone exceed this share of it.
const SETTLED_QUOTA_PERCENT: u64 = 75;
/// The encoded size of a settled forward without optional fields.
const MIN_SETTLED_EVENT_BYTES: u64 = 69;

/// One pass over the history.
pub struct Retention<'a> {
    directory: &'a Path,
    config: HistoryConfig,
    running_time_ms: u64,
    layout: Layout,
    segment_bytes: u64,
    compacted_bytes: u64,
    quarantined_bytes: u64,
}

/// The end of a file.
struct FileEnd {
    prefix: DeletedPrefix,
    running_time_ms: u64,
}

fn read_file_size(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.len())
}

fn delete_file(path: &Path) -> io::Result<()> {
    fs::remove_file(path).map_err(describe_file_error("delete", path))
}

/// Also subtracts the file's size from `total_bytes`.
fn remove_file(path: &Path, total_bytes: &mut u64) -> io::Result<()> {
    *total_bytes = total_bytes.saturating_sub(read_file_size(path));
    delete_file(path)
}

/// Removes a segment that starts before the end of `compacted_range`, which follows the deleted forwards. Its later events
/// get a segment of their own. It is deleted only if a compacted file has each of its settled forwards in that range.
pub fn remove_obsolete_segment(directory: &Path, first_index: u64, compacted_range: Range<u64>) -> io::Result<()> {
    let (path, mut segment) = (get_segment_path(directory, first_index), read_segment(directory, first_index)?);
    let mut events = Vec::from_iter(segment.events.extract_if(.., |event| event.index < compacted_range.end));
    let mut is_redundant = segment.is_intact();
    if let Some(event) = segment.events.first() {
        segment.header.iter_mut().for_each(|header| header.add_events(&events));
        let later_indices = event.index..segment.get_next_index();
        if list_segments(directory)?.iter().any(|index| later_indices.contains(index)) {
            is_redundant = false;
        } else {
            files::create_private_file(&get_segment_path(directory, event.index), &segment.encode())?;
        }
    }
    events.retain(|event| event.status == ForwardStatus::Settled && compacted_range.contains(&event.index));
    let compacted_indices = list_files(directory, compacted::FILE_SUFFIX)?;
    if let Some(&index) = compacted_indices.iter().rfind(|index| **index <= first_index) {
        let copies = CompactedFile::read_file(directory, index)?.events;
        events.retain(|event| copies.get(copies.partition_point(|copy| copy.index < event.index)) != Some(event));
    }
    if is_redundant && events.is_empty() {
        return delete_file(&path);
    }
    quarantine_file(&path, "retention has replaced it, but it may have the only copy of some forwards")
}

impl<'a> Retention<'a> {
    /// No file may be misnamed. `end_index` is the index of the next forward.
    pub fn open(directory: &'a Path, config: HistoryConfig, running_time_ms: u64, end_index: u64) -> io::Result<Self> {
        let mut layout = Layout::read_directory(directory)?;
        for &index in &layout.obsolete_compacted_indices {
            delete_file(&get_compacted_path(directory, index))?;
        }
        for &index in &layout.obsolete_segment_indices {
            remove_obsolete_segment(directory, index, layout.deleted.end_index..layout.compacted_end)?;
        }
        if !layout.obsolete_segment_indices.is_empty() {
            layout = Layout::read_directory(directory)?;
        }
        layout.segment_indices.retain(|index| *index <= end_index);
        if layout.segment_indices.last() > Some(&0)
            && DeletedPrefix::read_file(directory).is_none_or(|prefix| prefix.end_index != layout.deleted.end_index)
        {
            layout.deleted.write_file(directory)?;
        }
        let sum_sizes = |indices: &[u64], get_path: fn(&Path, u64) -> std::path::PathBuf| -> u64 {
            indices.iter().map(|index| read_file_size(&get_path(directory, *index))).sum()
        };
        let segment_bytes = sum_sizes(&layout.segment_indices, get_segment_path);
        let compacted_bytes = sum_sizes(&layout.compacted_indices, get_compacted_path);
        let quarantined_bytes = sum_quarantined_bytes(directory);
        Ok(Self { directory, config, running_time_ms, layout, segment_bytes, compacted_bytes, quarantined_bytes })
    }

    /// Never touches the newest segment. A compacted file grows until it has `compacted_event_count` events.
    pub fn enforce_limits(mut self, compacted_event_count: usize) -> io::Result<()> {
        let HistoryConfig { max_size_mib, max_age_days } = self.config;
        let max_bytes = u64::from(max_size_mib) << 20;
        while let Some(end) = self.read_oldest_file_end() {
            if self.running_time_ms.saturating_sub(end.running_time_ms) > u64::from(max_age_days) * DAY_MS {
                self.delete_oldest_file(end.prefix, &format!("history.max_age_days {max_age_days}"))?;
            } else if self.segment_bytes + self.compacted_bytes + self.quarantined_bytes <= max_bytes {
                break;
            } else if self.estimate_settled_bytes() >= max_bytes * SETTLED_QUOTA_PERCENT / 100 {
                self.delete_oldest_file(end.prefix, &format!("history.max_size_mib {max_size_mib}"))?;
            } else if let [first_index, end_index, ..] = self.layout.segment_indices[..] {
                self.compact_oldest_segment(first_index..end_index, compacted_event_count)?;
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Returns `None` if only the newest segment remains.
    fn read_oldest_file_end(&self) -> Option<FileEnd> {
        let Layout { compacted_indices, segment_indices, .. } = &self.layout;
        let end_index = *compacted_indices.iter().chain(segment_indices).nth(1)?;
        Some(match compacted_indices.first().and_then(|index| CompactedHeader::read_file(self.directory, *index)) {
            Some(CompactedHeader { indices, max_resolved_at, running_times_ms: [_, running_time_ms], .. }) => {
                let end_index = end_index.min(indices.end);
                FileEnd { prefix: DeletedPrefix { end_index, max_resolved_at }, running_time_ms }
            }
            None => self.read_segment_end(end_index),
        })
    }

    /// Without an intact header at `end_index`, a file has no age, and only the size limit removes it.
    fn read_segment_end(&self, end_index: u64) -> FileEnd {
        let (max_resolved_at, running_time_ms) = read_segment_start(self.directory, end_index).map_or(
            (Timestamp(u64::MAX), self.running_time_ms),
            |(header, event)| {
                // A repair may have restored the events that the header omits. They precede its segment.
                let start_time = event.filter(|_| header.omits_events(end_index)).map(|event| event.resolved_at_ms);
                (header.max_resolved_at.max(start_time.unwrap_or_default()), header.running_time_ms)
            },
        );
        FileEnd { prefix: DeletedPrefix { end_index, max_resolved_at }, running_time_ms }
    }

    /// A lower bound: it omits the newest segment, and all segments if a header is damaged.
    fn estimate_settled_bytes(&self) -> u64 {
        let count_settled =
            |index: Option<&u64>| Some(read_header(self.directory, *index?).ok()?.summary.total.settled_count);
        let indices = &self.layout.segment_indices;
        let counts = count_settled(indices.first()).zip(count_settled(indices.last()));
        self.compacted_bytes + counts.map_or(0, |(start, end)| end.saturating_sub(start)) * MIN_SETTLED_EVENT_BYTES
    }

    /// Returns the path of the oldest segment, which the caller then removes.
    fn take_oldest_segment(&mut self) -> std::path::PathBuf {
        let first_index = self.layout.segment_indices.remove(0);
        if let Err(error) = keep_uncounted_segment(self.directory, first_index) {
            tracing::warn!(first_index, %error, "cannot keep a history segment that the fee totals omit");
        }
        get_segment_path(self.directory, first_index)
    }

    fn delete_oldest_file(&mut self, prefix: DeletedPrefix, limit: &str) -> io::Result<()> {
        let (first_index, last_index) = (self.layout.deleted.end_index, prefix.end_index.saturating_sub(1));
        tracing::warn!("deleting forwards {first_index} to {last_index} from the history, which exceeds {limit}");
        prefix.write_file(self.directory)?;
        self.layout.deleted = prefix;
        if self.layout.compacted_indices.is_empty() {
            let path = self.take_oldest_segment();
            remove_file(&path, &mut self.segment_bytes)
        } else {
            let path = get_compacted_path(self.directory, self.layout.compacted_indices.remove(0));
            remove_file(&path, &mut self.compacted_bytes)
        }
    }

    fn compact_oldest_segment(&mut self, indices: Range<u64>, compacted_event_count: usize) -> io::Result<()> {
        tracing::info!(
            "deleting the failures among forwards {} to {} from the history, which exceeds history.max_size_mib {}",
            indices.start,
            indices.end - 1,
            self.config.max_size_mib
        );
        let segment = read_segment_before(self.directory, indices.start, indices.end)?;
        let end = self.read_segment_end(indices.end);
        let lost_ranges = segment.list_gaps(indices.end).into_iter().map(|gap| gap.indices);
        let last_file =
            self.layout.compacted_indices.last().map(|index| CompactedFile::read_file(self.directory, *index));
        let (mut header, mut events) = match last_file.transpose()? {
            // A file has the age of its newest segment, so it spans at most a day.
            Some(CompactedFile { header: Some(header), events, damage_positions, first_index, .. })
                if damage_positions.is_empty()
                    && header.indices.end == indices.start
                    && events.len() < compacted_event_count
                    && end.running_time_ms.saturating_sub(header.running_times_ms[0]) <= DAY_MS =>
            {
                let size = read_file_size(&get_compacted_path(self.directory, first_index));
                self.compacted_bytes = self.compacted_bytes.saturating_sub(size);
                self.layout.compacted_indices.pop();
                (header, events)
            }
            _ => {
                let path = get_compacted_path(self.directory, indices.start);
                if path.exists() {
                    quarantine_file(&path, "it overlaps a segment")?;
                }
                (CompactedHeader::new(indices.start, end.running_time_ms), Vec::new())
            }
        };
        let is_intact = segment.is_intact();
        events.extend(segment.events.into_iter().filter(|event| event.status == ForwardStatus::Settled));
        header.indices.end = indices.end;
        header.lost_ranges.extend(lost_ranges);
        header.min_resolved_at = events.iter().map(|event| event.resolved_at_ms).fold(header.min_resolved_at, Ord::min);
        header.max_resolved_at =
            events.iter().map(|event| event.resolved_at_ms).fold(end.prefix.max_resolved_at, Ord::max);
        header.running_times_ms[1] = end.running_time_ms;

        let first_index = header.indices.start;
        let content = CompactedFile::new(header, events).encode();
        files::replace_private_file(&get_compacted_path(self.directory, first_index), &content)?;
        self.compacted_bytes += content.len() as u64;
        self.layout.compacted_indices.push(first_index);
        let path = self.take_oldest_segment();
        // A read error can be transient. The file still counts towards the size limit.
        if is_intact { remove_file(&path, &mut self.segment_bytes) } else { quarantine_file(&path, "it is damaged") }
    }
}
