//! The format of a compacted file: the settled forwards of consecutive segments that retention has removed.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::ForwardEvent;
use sablewire_proto::Timestamp;

use super::{segment::Gap, writer::FRAME_EVENT_COUNT};
use crate::frame::{encode_frame, read_frame};

/// Ends with the format version.
pub const FILE_SUFFIX: &str = ".settled1";

/// The first frame. Frames of events follow.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CompactedHeader {
    /// The indices of the removed segments.
    pub indices: Range<u64>,
    /// The gaps that those segments had.
    pub lost_ranges: Vec<Range<u64>>,
    /// Of this file's events.
    pub min_resolved_at: Timestamp,
    /// Of all events before `indices.end`.
    pub max_resolved_at: Timestamp,
    /// The node's running times at the ends of the first and the last segment.
    pub running_times_ms: [u64; 2],
}

/// All that is intact in a compacted file.
pub struct CompactedFile {
    pub first_index: u64,
    /// `None` if it is damaged or belongs to another file.
    pub header: Option<CompactedHeader>,
    pub events: Vec<ForwardEvent>,
    /// Events after the last of `events` may be missing.
    pub is_damaged: bool,
}

pub fn get_compacted_path(directory: &Path, first_index: u64) -> PathBuf {
    directory.join(format_file_name(first_index))
}

fn format_file_name(first_index: u64) -> String {
    format!("{first_index:020}{FILE_SUFFIX}")
}

impl CompactedHeader {
    pub fn new(first_index: u64, running_time_ms: u64) -> Self {
        Self {
            indices: first_index..first_index,
            lost_ranges: Vec::new(),
            min_resolved_at: Timestamp(u64::MAX),
            max_resolved_at: Timestamp(0),
            running_times_ms: [running_time_ms; 2],
        }
    }

    /// Returns `None` if the header is unreadable.
    pub fn read_file(directory: &Path, first_index: u64) -> Option<Self> {
        Self::decode(first_index, &mut File::open(get_compacted_path(directory, first_index)).ok()?)
    }

    fn decode(first_index: u64, reader: &mut impl io::Read) -> Option<Self> {
        read_frame(reader).ok().filter(|header: &Self| header.indices.start == first_index)
    }
}

impl CompactedFile {
    pub fn read_file(directory: &Path, first_index: u64) -> io::Result<Self> {
        Ok(Self::decode(first_index, &fs::read(get_compacted_path(directory, first_index))?))
    }

    pub fn decode(first_index: u64, mut bytes: &[u8]) -> Self {
        let header = CompactedHeader::decode(first_index, &mut bytes);
        let mut file = Self { first_index, header, events: Vec::new(), is_damaged: true };
        while file.header.is_some()
            && let Ok(mut events) = read_frame::<Vec<_>>(&mut bytes)
        {
            file.is_damaged = !events.is_empty();
            file.events.append(&mut events);
        }
        file
    }

    /// An empty frame ends an undamaged file, so that a truncation between two frames is detected.
    pub fn encode(&self) -> Vec<u8> {
        let Some(header) = &self.header else { return Vec::new() };
        let mut content = encode_frame(header);
        for events in self.events.chunks(FRAME_EVENT_COUNT).chain((!self.is_damaged).then_some(&[][..])) {
            content.extend(encode_frame(&events));
        }
        content
    }

    pub fn truncate_events(&mut self, end_index: u64) {
        self.events.retain(|event| event.index < end_index);
        if let Some(header) = &mut self.header {
            for indices in header.lost_ranges.iter_mut().chain([&mut header.indices]) {
                indices.end = indices.end.min(end_index);
            }
            header.lost_ranges.retain(|indices| !indices.is_empty());
        }
    }

    /// Returns the ranges below `end_index`, which is the next file's first, that may lack settled forwards.
    pub fn list_gaps(&self, end_index: u64) -> Vec<Gap> {
        let file_name = format_file_name(self.first_index);
        let (start_index, cause) = match &self.header {
            Some(header) if !self.is_damaged => (header.indices.end, format!("the file after {file_name} was deleted")),
            _ => (
                self.events.last().map_or(self.first_index, |event| event.index + 1),
                format!("{file_name} is damaged"),
            ),
        };
        let lost_ranges = self.header.iter().flat_map(|header| header.lost_ranges.clone());
        lost_ranges
            .map(|indices| Gap { indices, cause: format!("they were lost before {file_name} was written") })
            .chain((start_index < end_index).then_some(Gap { indices: start_index..end_index, cause }))
            .collect()
    }
}
