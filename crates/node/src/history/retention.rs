//! Enforces the history's limits. Failed forwards cost their sender almost nothing, so they are dropped first.

use std::{fs, io, ops::Range, path::Path};

use sablewire_api::ForwardStatus;
use sablewire_proto::Timestamp;
use sablewire_store::files;

use super::{
    compacted::{CompactedFile, CompactedHeader, get_compacted_path},
    layout::{DeletedPrefix, Layout},
    segment::{get_segment_path, read_header, read_segment},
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
}

/// The end of a file.
struct FileEnd {
    prefix: DeletedPrefix,
    running_time_ms: u64,
}

fn read_file_size(path: &Path) -> io::Result<u64> {
    Ok(path.metadata()?.len())
}

/// Also subtracts the file's size from `total_bytes`.
fn remove_file(path: &Path, total_bytes: &mut u64) -> io::Result<()> {
    *total_bytes = total_bytes.saturating_sub(read_file_size(path)?);
    fs::remove_file(path)
}

impl<'a> Retention<'a> {
    pub fn open(directory: &'a Path, config: HistoryConfig, running_time_ms: u64) -> io::Result<Self> {
        let layout = Layout::read_directory(directory)?;
        layout.obsolete_paths.iter().try_for_each(fs::remove_file)?;
        if layout.segment_indices.last() > Some(&0) && DeletedPrefix::read_file(directory).is_none() {
            layout.deleted.write_file(directory)?;
        }
        let sum_sizes = |indices: &[u64], get_path: fn(&Path, u64) -> std::path::PathBuf| -> io::Result<u64> {
            indices.iter().map(|index| read_file_size(&get_path(directory, *index))).sum()
        };
        let segment_bytes = sum_sizes(&layout.segment_indices, get_segment_path)?;
        let compacted_bytes = sum_sizes(&layout.compacted_indices, get_compacted_path)?;
        Ok(Self { directory, config, running_time_ms, layout, segment_bytes, compacted_bytes })
    }

    /// Never touches the newest segment. A compacted file grows until it has `compacted_event_count` events.
    pub fn enforce_limits(mut self, compacted_event_count: usize) -> io::Result<()> {
        let HistoryConfig { max_size_mib, max_age_days } = self.config;
        let max_bytes = u64::from(max_size_mib) << 20;
        while let Some(end) = self.read_oldest_file_end() {
            if self.running_time_ms.saturating_sub(end.running_time_ms) > u64::from(max_age_days) * DAY_MS {
                self.delete_oldest_file(end.prefix, &format!("history.max_age_days {max_age_days}"))?;
            } else if self.segment_bytes + self.compacted_bytes <= max_bytes {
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
            Some(CompactedHeader { max_resolved_at, running_times_ms: [_, running_time_ms], .. }) => {
                FileEnd { prefix: DeletedPrefix { end_index, max_resolved_at }, running_time_ms }
            }
            None => self.read_segment_end(end_index),
        })
    }

    /// Without an intact header at `end_index`, a file has no age, and only the size limit removes it.
    fn read_segment_end(&self, end_index: u64) -> FileEnd {
        let (max_resolved_at, running_time_ms) = read_header(self.directory, end_index)
            .map_or((Timestamp(u64::MAX), self.running_time_ms), |header| {
                (header.max_resolved_at, header.running_time_ms)
            });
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

    fn delete_oldest_file(&mut self, prefix: DeletedPrefix, limit: &str) -> io::Result<()> {
        let (first_index, last_index) = (self.layout.deleted.end_index, prefix.end_index.saturating_sub(1));
        tracing::warn!("deleting forwards {first_index} to {last_index} from the history, which exceeds {limit}");
        prefix.write_file(self.directory)?;
        self.layout.deleted = prefix;
        if self.layout.compacted_indices.is_empty() {
            let path = get_segment_path(self.directory, self.layout.segment_indices.remove(0));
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
        let (segment, end) = (read_segment(self.directory, indices.start)?, self.read_segment_end(indices.end));
        let lost_ranges = segment.list_gaps(indices.end).into_iter().map(|gap| gap.indices);
        let last_file =
            self.layout.compacted_indices.last().map(|index| CompactedFile::read_file(self.directory, *index));
        let (mut header, mut events) = match last_file.transpose()? {
            // A file has the age of its newest segment, so it spans at most a day.
            Some(CompactedFile { header: Some(header), events, is_damaged: false, first_index })
                if header.indices.end == indices.start
                    && events.len() < compacted_event_count
                    && end.running_time_ms.saturating_sub(header.running_times_ms[0]) <= DAY_MS =>
            {
                let size = read_file_size(&get_compacted_path(self.directory, first_index))?;
                self.compacted_bytes = self.compacted_bytes.saturating_sub(size);
                self.layout.compacted_indices.pop();
                (header, events)
            }
            _ => (CompactedHeader::new(indices.start, end.running_time_ms), Vec::new()),
        };
        events.extend(segment.events.into_iter().filter(|event| event.status == ForwardStatus::Settled));
        header.indices.end = indices.end;
        header.lost_ranges.extend(lost_ranges);
        header.min_resolved_at = events.iter().map(|event| event.resolved_at_ms).fold(header.min_resolved_at, Ord::min);
        header.max_resolved_at = end.prefix.max_resolved_at;
        header.running_times_ms[1] = end.running_time_ms;

        let first_index = header.indices.start;
        let content = CompactedFile { first_index, header: Some(header), events, is_damaged: false }.encode();
        files::replace_private_file(&get_compacted_path(self.directory, first_index), &content)?;
        self.compacted_bytes += content.len() as u64;
        self.layout.compacted_indices.push(first_index);
        remove_file(&get_segment_path(self.directory, self.layout.segment_indices.remove(0)), &mut self.segment_bytes)
    }
}
