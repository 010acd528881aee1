//! Appends events and enforces the retention limits.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    mem,
    path::{Path, PathBuf},
};

use sablewire_api::ForwardEvent;
use sablewire_proto::Timestamp;

use super::segment::{HistoryPosition, Summary, get_segment_path, list_segments, read_header, read_segment};
use crate::{config::HistoryConfig, frame::encode_frame};

/// The events that share one `write` call.
const FRAME_EVENT_COUNT: usize = 64;
/// Retention deletes whole segments, so a small `max_size_mib` needs small segments.
const EVENT_COUNT_PER_RETAINED_MIB: usize = 2048;
const DAY_MS: u64 = 86_400_000;

struct OpenSegment {
    file: File,
    first_index: u64,
    event_count: usize,
    needs_sync: bool,
}

pub struct HistoryWriter {
    /// The events after which a new segment starts. A query decodes whole segments.
    pub segment_event_count: usize,
    directory: PathBuf,
    config: HistoryConfig,
    segment: Option<OpenSegment>,
    unwritten_events: Vec<ForwardEvent>,
    next_index: u64,
    last_resolved_at: Timestamp,
}

impl HistoryWriter {
    /// Opens or creates the history, and drops what a crash left incomplete.
    pub fn open(directory: &Path, config: HistoryConfig) -> io::Result<Self> {
        crate::files::create_private_directory(directory)?;
        let mut writer = Self {
            segment_event_count: EVENT_COUNT_PER_RETAINED_MIB * config.max_size_mib.clamp(1, 8) as usize,
            directory: directory.to_owned(),
            config,
            segment: None,
            unwritten_events: Vec::new(),
            next_index: 0,
            last_resolved_at: Timestamp(0),
        };
        for first_index in list_segments(directory)?.into_iter().rev() {
            let path = get_segment_path(directory, first_index);
            crate::files::drop_cached_pages(&File::open(&path)?)?;
            let segment = match read_segment(&path) {
                Err(error) if matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData) => {
                    tracing::warn!(?path, %error, "setting aside a history segment with an invalid header");
                    fs::rename(&path, path.with_extension("invalid"))?;
                    continue;
                }
                result => result?,
            };
            let file = OpenOptions::new().append(true).open(&path)?;
            if segment.has_invalid_tail {
                tracing::warn!(?path, segment.valid_length, "truncating a history segment at an invalid frame");
                file.set_len(segment.valid_length)?;
            }
            // The previous process may have been killed between creating the file and syncing its directory.
            crate::files::sync_parent_directory(&path)?;
            let last_event = segment.events.last();
            writer.next_index = last_event.map_or(first_index, |event| event.index + 1);
            writer.last_resolved_at = last_event.map_or(segment.header.last_resolved_at, |event| event.resolved_at_ms);
            writer.segment =
                Some(OpenSegment { file, first_index, event_count: segment.events.len(), needs_sync: true });
            break;
        }
        Ok(writer)
    }

    pub fn next_index(&self) -> u64 {
        self.next_index
    }

    /// Ignores an event that is already stored. Raises `resolved_at_ms` to the previous event's if the clock went back.
    pub fn append(&mut self, mut event: ForwardEvent) {
        if event.index < self.next_index {
            return;
        }
        self.next_index = event.index + 1;
        event.resolved_at_ms = event.resolved_at_ms.max(self.last_resolved_at);
        self.last_resolved_at = event.resolved_at_ms;
        self.unwritten_events.push(event);
    }

    /// Flushes if enough events have been appended to be worth a system call.
    pub fn flush_if_full(&mut self) -> io::Result<()> {
        if self.unwritten_events.len() >= FRAME_EVENT_COUNT { self.flush() } else { Ok(()) }
    }

    /// Makes all events visible to readers.
    pub fn flush(&mut self) -> io::Result<()> {
        let events = mem::take(&mut self.unwritten_events);
        let Some(first_event) = events.first() else { return Ok(()) };
        if self.segment.as_ref().is_none_or(|segment| segment.event_count >= self.segment_event_count) {
            self.start_segment(first_event.index)?;
            self.apply_retention(first_event.resolved_at_ms)?;
        }
        let segment = self.segment.as_mut().expect("start_segment opened a segment");
        segment.event_count += events.len();
        segment.needs_sync = true;
        segment.file.write_all(&encode_frame(&events))
    }

    /// Makes all events durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.flush()?;
        if let Some(segment) = &mut self.segment
            && mem::take(&mut segment.needs_sync)
        {
            segment.file.sync_data()?;
            let position = self.get_end_position()?.expect("a segment is open");
            super::power_loss::record_synced_position(&self.directory, position)?;
        }
        Ok(())
    }

    /// Returns the end of the flushed events, or `None` if there are none.
    pub fn get_end_position(&self) -> io::Result<Option<HistoryPosition>> {
        let Some(segment) = &self.segment else { return Ok(None) };
        let segment_length = segment.file.metadata()?.len();
        Ok(Some(HistoryPosition { segment_first_index: segment.first_index, segment_length }))
    }

    fn start_segment(&mut self, first_index: u64) -> io::Result<()> {
        let mut header = Summary::default();
        if let Some(previous) = &self.segment {
            previous.file.sync_data()?;
            let content = read_segment(&get_segment_path(&self.directory, previous.first_index))?;
            header = content.header;
            header.add_events(&content.events);
        }
        let path = get_segment_path(&self.directory, first_index);
        // The header is durable before retention deletes the events that it summarizes.
        let file = crate::files::create_private_file(&path, &encode_frame(&header))?;
        self.segment = Some(OpenSegment { file, first_index, event_count: 0, needs_sync: false });
        Ok(())
    }

    /// Deletes whole segments, oldest first, and never the open one.
    pub fn apply_retention(&self, now: Timestamp) -> io::Result<()> {
        let first_indices = list_segments(&self.directory)?;
        let paths: Vec<_> = first_indices.iter().map(|index| get_segment_path(&self.directory, *index)).collect();
        let sizes = paths.iter().map(|path| Ok(fs::metadata(path)?.len())).collect::<io::Result<Vec<_>>>()?;
        let mut total_size: u64 = sizes.iter().sum();
        for (pair, size) in paths.windows(2).zip(sizes) {
            // A damaged header has no age; the size limit deletes its predecessor.
            let age_ms = read_header(&pair[1]).map_or(0, |header| now.ms_since(header.last_resolved_at));
            if total_size <= u64::from(self.config.max_size_mib) << 20
                && age_ms <= u64::from(self.config.max_age_days) * DAY_MS
            {
                break;
            }
            fs::remove_file(&pair[0])?;
            total_size -= size;
        }
        Ok(())
    }
}
