//! The format of a compacted file: the settled forwards of consecutive segments that retention has removed.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::ForwardEvent;
use sablewire_proto::Timestamp;

use super::{
    content::{Frames, decode_frames, open_content, read_content},
    segment::Gap,
    writer::FRAME_EVENT_COUNT,
};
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
    /// The positions in `events` at which events may be missing, in ascending order.
    pub damage_positions: Vec<usize>,
    /// The content's first index, if it shows that the file has another file's name.
    pub foreign_index: Option<u64>,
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
        let header = read_frame(&mut open_content(&get_compacted_path(directory, first_index)).ok()?);
        header.ok().filter(|header: &Self| header.indices.start == first_index)
    }
}

impl CompactedFile {
    pub fn new(header: CompactedHeader, events: Vec<ForwardEvent>) -> Self {
        let first_index = header.indices.start;
        Self { first_index, header: Some(header), events, damage_positions: Vec::new(), foreign_index: None }
    }

    pub fn read_file(directory: &Path, first_index: u64) -> io::Result<Self> {
        Ok(Self::decode(first_index, &read_content(&get_compacted_path(directory, first_index))?))
    }

    pub fn decode(first_index: u64, bytes: &[u8]) -> Self {
        let Frames { header, events, invalid_regions, has_end_frame } = decode_frames::<CompactedHeader>(bytes);
        let foreign_index = match &header {
            Some(header) => Some(header.indices.start).filter(|index| *index != first_index),
            None => events.first().map(|event| event.index).filter(|index| *index < first_index),
        };
        if foreign_index.is_some() {
            return Self { first_index, header: None, events: Vec::new(), damage_positions: vec![0], foreign_index };
        }
        let positions = invalid_regions.iter().map(|region| region.preceding_event_count);
        let mut damage_positions = Vec::from_iter(positions.filter(|position| *position < events.len()));
        damage_positions.dedup();
        damage_positions.extend((!has_end_frame).then_some(events.len()));
        Self { first_index, header, events, damage_positions, foreign_index }
    }

    /// Each damaged part becomes an invalid frame. An empty frame ends the file, so that a truncation between two frames
    /// is detected.
    pub fn encode(&self) -> Vec<u8> {
        let mut content = self.header.as_ref().map_or_else(|| encode_frame(&()), encode_frame);
        let mut start_position = 0;
        for position in self.damage_positions.iter().copied().map(Some).chain([None]) {
            let events = &self.events[start_position..position.unwrap_or(self.events.len())];
            content.extend(events.chunks(FRAME_EVENT_COUNT).flat_map(|events| encode_frame(&events)));
            content.extend(position.iter().flat_map(|_| encode_frame(&())));
            start_position += events.len();
        }
        if self.damage_positions.last() != Some(&self.events.len()) {
            content.extend(encode_frame(&Vec::<ForwardEvent>::new()));
        }
        content
    }

    /// Returns `content` without the events from `end_index` on. It stays unchanged if it ends before that index.
    pub fn truncate_content(first_index: u64, content: Vec<u8>, end_index: u64) -> Vec<u8> {
        let mut file = Self::decode(first_index, &content);
        let header_end = file.header.as_ref().map(|header| header.indices.end);
        if header_end.or(file.events.last().map(|event| event.index + 1)) <= Some(end_index) {
            return content;
        }
        file.truncate_events(end_index);
        file.encode()
    }

    pub fn truncate_events(&mut self, end_index: u64) {
        self.events.retain(|event| event.index < end_index);
        self.damage_positions.retain(|position| *position <= self.events.len());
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
        let mut gaps = Vec::new();
        if let Some(header) = &self.header {
            let cause = format!("they were lost before {file_name} was written");
            gaps.extend(header.lost_ranges.iter().map(|indices| Gap::new(indices.clone(), cause.clone())));
            for &position in &self.damage_positions {
                let start_index = self.events[..position].last().map_or(self.first_index, |event| event.index + 1);
                let next_index = self.events.get(position).map_or(header.indices.end, |event| event.index);
                gaps.push(Gap::new(start_index..next_index, format!("{file_name} is damaged")));
            }
            gaps.push(Gap::new(header.indices.end..end_index, format!("the file after {file_name} was deleted")));
        } else {
            // Only the header lists the earlier losses, so no range is known to be complete.
            let is_partial = !self.events.is_empty();
            let cause = match self.foreign_index {
                Some(index) => format!("{file_name} has the content of {}", format_file_name(index)),
                None if is_partial => format!("the header of {file_name} is damaged"),
                None => format!("{file_name} is damaged"),
            };
            gaps.push(Gap { indices: self.first_index..end_index, cause, is_partial });
        }
        gaps.retain(|gap| !gap.indices.is_empty());
        gaps
    }
}
