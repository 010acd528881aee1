//! Appends events.

use std::{
    cell::RefCell,
    fs::{File, OpenOptions},
    io::{self, Write},
    mem,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use sablewire_api::ForwardEvent;
use sablewire_proto::Timestamp;
use sablewire_store::files;

use super::{
    content::describe_file_error,
    corrections::find_corrections,
    header::{Header, Run},
    index::SegmentIndex,
    layout::Layout,
    power_loss::{read_synced_length, record_synced_position},
    quarantine::{NameChecker, quarantine_file},
    retention::Retention,
    running_time::RunningTime,
    segment::{HistoryPosition, get_segment_path, list_segments, read_segment},
};
use crate::{config::HistoryConfig, frame::encode_frame};

/// The events that share one `write` call.
pub const FRAME_EVENT_COUNT: usize = 64;
/// Retention deletes whole segments, so a small `max_size_mib` needs small segments.
const EVENT_COUNT_PER_RETAINED_MIB: usize = 2048;
/// An event that precedes its predecessor by at most this much takes the predecessor's time, and starts no new run.
const MAX_TIME_ADJUSTMENT_MS: u64 = 1000;

struct OpenSegment {
    file: File,
    first_index: u64,
    event_count: usize,
    last_resolved_at: Timestamp,
    needs_sync: bool,
    /// `None` if the file takes no further events, because it is damaged or overlaps a compacted file.
    appendable_inode: Option<u64>,
}

pub struct HistoryWriter {
    /// The events after which a new segment starts. A query decodes whole segments.
    pub segment_event_count: usize,
    pub running_time: RunningTime,
    config: HistoryConfig,
    directory: PathBuf,
    name_checker: RefCell<NameChecker>,
    segment: Option<OpenSegment>,
    unwritten_events: Vec<ForwardEvent>,
    next_index: u64,
    last_resolved_at: Timestamp,
}

fn choose_segment_event_count(config: HistoryConfig) -> usize {
    EVENT_COUNT_PER_RETAINED_MIB * config.max_size_mib.clamp(1, 8) as usize
}

/// Returns a header for the segment `first_index` that continues the earlier segments of `directory`.
pub(super) fn build_header(
    directory: &Path,
    first_index: u64,
    started_at: Timestamp,
    running_time_ms: u64,
) -> io::Result<Header> {
    // The newest segments, back to one whose header is intact.
    let (mut segments, mut header) = (Vec::new(), None);
    let mut end_index = first_index;
    for index in list_segments(directory)?.into_iter().rev().filter(|index| *index < first_index) {
        let mut segment = read_segment(directory, index)?;
        // Events that were unreadable at a start can be in two segments.
        segment.events.retain(|event| event.index < end_index);
        end_index = segment.events.first().map_or(end_index, |event| event.index);
        header = segment.header.take();
        segments.push(segment);
        if header.is_some() {
            break;
        }
    }
    let is_run_known = header.is_some() && segments.len() == 1;
    let mut header = Header { running_time_ms, ..header.unwrap_or_default() };
    segments.iter().rev().for_each(|segment| header.add_events(&segment.events));
    if header.omits_events(first_index) {
        let mut index = SegmentIndex::open(directory, first_index)?;
        index.first_indices.retain(|index| *index < first_index);
        header.corrections = find_corrections(&index)?;
    }
    let previous_ended_at = header.summary.last_resolved_at;
    if !is_run_known || started_at < previous_ended_at {
        let previous_segment_first_index = segments.first().map_or(0, |segment| segment.first_index);
        header.run = Run { first_index, started_at, previous_segment_first_index, previous_ended_at };
    }
    Ok(header)
}

impl HistoryWriter {
    /// Opens or creates the history, and drops what a crash left incomplete.
    pub fn open(directory: &Path, config: HistoryConfig) -> io::Result<Self> {
        files::create_private_directory(directory)?;
        let mut writer = Self {
            segment_event_count: choose_segment_event_count(config),
            config,
            running_time: RunningTime::load(directory),
            directory: directory.to_owned(),
            name_checker: RefCell::default(),
            segment: None,
            unwritten_events: Vec::new(),
            next_index: 0,
            last_resolved_at: Timestamp(0),
        };
        writer.name_checker.get_mut().quarantine_misnamed_files(directory)?;
        for first_index in list_segments(directory)?.into_iter().rev() {
            let path = get_segment_path(directory, first_index);
            let file =
                OpenOptions::new().read(true).append(true).open(&path).map_err(describe_file_error("open", &path))?;
            files::drop_cached_pages(&file)?;
            let mut segment = read_segment(directory, first_index)?;
            if segment.header.is_none() && segment.events.is_empty() {
                quarantine_file(&path, "it holds nothing valid")?;
                continue;
            }
            // The WAL replays what was not synced. Earlier damage stays, because intact frames may follow it.
            let synced_length = read_synced_length(directory, first_index).unwrap_or(1);
            if let Some(region) = segment.invalid_regions.iter().find(|region| region.offset >= synced_length) {
                tracing::warn!(?path, region.offset, "truncating a history segment at an incomplete frame");
                file.set_len(region.offset)?;
                segment.events.truncate(region.preceding_event_count);
            }
            // The previous process may have been killed between creating the file and syncing its directory.
            files::sync_parent_directory(&path)?;
            writer.next_index = segment.get_next_index();
            let header = segment.header.unwrap_or_default();
            let last_resolved_at =
                segment.events.last().map_or(header.get_start_time(first_index), |event| event.resolved_at_ms);
            writer.running_time.initial_ms = writer.running_time.initial_ms.max(header.running_time_ms);
            writer.last_resolved_at = last_resolved_at;
            let event_count = segment.events.len();
            // An append to an unreadable sector fails.
            let is_appendable = segment.invalid_regions.iter().all(|region| region.offset >= synced_length)
                && first_index >= Layout::read_directory(directory)?.compacted_end;
            let appendable_inode = is_appendable.then_some(file.metadata()?.ino());
            writer.segment = Some(OpenSegment {
                file,
                first_index,
                event_count,
                last_resolved_at,
                needs_sync: true,
                appendable_inode,
            });
            break;
        }
        Ok(writer)
    }

    pub fn set_config(&mut self, config: HistoryConfig) -> io::Result<()> {
        (self.config, self.segment_event_count) = (config, choose_segment_event_count(config));
        self.apply_retention()
    }

    pub fn next_index(&self) -> u64 {
        self.next_index
    }

    /// Ignores an event that is already stored.
    pub fn append(&mut self, mut event: ForwardEvent) {
        if event.index < self.next_index {
            return;
        }
        self.next_index = event.index + 1;
        if self.last_resolved_at.ms_since(event.resolved_at_ms) <= MAX_TIME_ADJUSTMENT_MS {
            event.resolved_at_ms = event.resolved_at_ms.max(self.last_resolved_at);
        }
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
        let is_same_run = |event: &ForwardEvent, next: &ForwardEvent| event.resolved_at_ms <= next.resolved_at_ms;
        events.chunk_by(is_same_run).try_for_each(|events| self.write_frame(events)).map_err(files::explain_write_error)
    }

    /// `events` is not empty, and in ascending order of time.
    fn write_frame(&mut self, events: &[ForwardEvent]) -> io::Result<()> {
        let can_continue = |segment: &OpenSegment| {
            segment.event_count < self.segment_event_count
                && segment.last_resolved_at <= events[0].resolved_at_ms
                && (segment.event_count > 0 || segment.first_index == events[0].index)
                // Events that are appended to a deleted, renamed or emptied file would be lost too.
                && (get_segment_path(&self.directory, segment.first_index).metadata())
                    .is_ok_and(|metadata| Some(metadata.ino()) == segment.appendable_inode && metadata.len() > 0)
        };
        if !self.segment.as_ref().is_some_and(can_continue) {
            self.start_segment(&events[0])?;
            self.apply_retention()?;
        }
        let segment = self.segment.as_mut().expect("start_segment opened a segment");
        segment.event_count += events.len();
        segment.last_resolved_at = events[events.len() - 1].resolved_at_ms;
        segment.needs_sync = true;
        segment.file.write_all(&encode_frame(&events))
    }

    /// Makes all events durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.flush()?;
        files::create_private_directory(&self.directory)?;
        if let Some(segment) = &mut self.segment
            && mem::take(&mut segment.needs_sync)
        {
            segment.file.sync_data()?;
            let position = self.get_end_position()?.expect("a segment is open");
            record_synced_position(&self.directory, position)?;
        }
        if self.segment.is_some() { self.running_time.save(&self.directory) } else { Ok(()) }
    }

    /// Returns the end of the flushed events, or `None` if there are none.
    pub fn get_end_position(&self) -> io::Result<Option<HistoryPosition>> {
        let Some(segment) = &self.segment else { return Ok(None) };
        let segment_length = segment.file.metadata()?.len();
        Ok(Some(HistoryPosition { segment_first_index: segment.first_index, segment_length }))
    }

    fn start_segment(&mut self, first_event: &ForwardEvent) -> io::Result<()> {
        let (first_index, started_at) = (first_event.index, first_event.resolved_at_ms);
        if let Some(previous) = &self.segment {
            previous.file.sync_data()?;
        }
        files::create_private_directory(&self.directory)?;
        let header = build_header(&self.directory, first_index, started_at, self.running_time.read_ms())?;
        // The header is durable before retention deletes the events that it summarizes. A segment of this name has none.
        let path = get_segment_path(&self.directory, first_index);
        files::replace_private_file(&path, &encode_frame(&header))?;
        let file = OpenOptions::new().append(true).open(path)?;
        let appendable_inode = Some(file.metadata()?.ino());
        self.segment = Some(OpenSegment {
            file,
            first_index,
            event_count: 0,
            last_resolved_at: started_at,
            needs_sync: false,
            appendable_inode,
        });
        Ok(())
    }

    pub fn apply_retention(&self) -> io::Result<()> {
        self.name_checker.borrow_mut().quarantine_misnamed_files(&self.directory)?;
        Retention::open(&self.directory, self.config, self.running_time.read_ms(), self.next_index)?
            .enforce_limits(self.segment_event_count / 2)
    }
}
