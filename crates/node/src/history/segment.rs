//! The format of a segment file: one header frame, then frames of events.

use std::{
    fmt, io,
    ops::Range,
    path::{Path, PathBuf},
};

use sablewire_api::ForwardEvent;

use super::{
    content::{Frames, InvalidRegion, decode_frames, describe_file_error, open_content, read_content},
    header::Header,
    layout::list_files,
    writer::FRAME_EVENT_COUNT,
};
use crate::frame::{encode_frame, read_frame};

/// Ends with the format version.
pub const FILE_SUFFIX: &str = ".forwards1";

/// The end of the history at some moment.
#[derive(Clone, Copy)]
pub struct HistoryPosition {
    pub segment_first_index: u64,
    pub segment_length: u64,
}

/// All that is intact in a segment file.
pub struct Segment {
    pub first_index: u64,
    /// `None` if it is damaged or belongs to another segment.
    pub header: Option<Header>,
    pub events: Vec<ForwardEvent>,
    /// In the order of their offsets.
    pub invalid_regions: Vec<InvalidRegion>,
    /// The index of the first event, if it shows that the file has another segment's name.
    pub foreign_index: Option<u64>,
}

/// Forwards that the history should hold and does not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub indices: Range<u64>,
    pub cause: String,
    /// Some forwards of `indices` are readable.
    pub is_partial: bool,
}

impl Gap {
    pub fn new(indices: Range<u64>, cause: String) -> Self {
        Self { indices, cause, is_partial: false }
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = if self.is_partial { "may be missing in part" } else { "are missing" };
        write!(formatter, "forwards {} to {} {state}: {}", self.indices.start, self.indices.end - 1, self.cause)
    }
}

pub fn get_history_directory(data_directory: &Path) -> PathBuf {
    data_directory.join("history")
}

/// A segment is named after the index of its first event.
pub fn get_segment_path(directory: &Path, first_index: u64) -> PathBuf {
    directory.join(format_file_name(first_index))
}

pub fn format_file_name(first_index: u64) -> String {
    format!("{first_index:020}{FILE_SUFFIX}")
}

/// Returns each segment's first index, in ascending order.
pub fn list_segments(directory: &Path) -> io::Result<Vec<u64>> {
    list_files(directory, FILE_SUFFIX)
}

/// Fails with `InvalidData` if the header is damaged or belongs to another segment.
pub fn read_header(directory: &Path, first_index: u64) -> io::Result<Header> {
    Ok(read_segment_start(directory, first_index)?.0)
}

/// Like [`read_header`]. Also returns the first event, if it is intact.
pub fn read_segment_start(directory: &Path, first_index: u64) -> io::Result<(Header, Option<ForwardEvent>)> {
    let path = get_segment_path(directory, first_index);
    let mut file = open_content(&path)?;
    let start = read_frame(&mut file).ok().map(|header| {
        (header, read_frame::<Vec<ForwardEvent>>(&mut file).ok().and_then(|events| events.into_iter().next()))
    });
    let start = start.filter(|(_, event)| event.as_ref().is_none_or(|event| event.index == first_index));
    start.ok_or_else(|| describe_file_error("read", &path)(io::ErrorKind::InvalidData.into()))
}

pub fn read_segment(directory: &Path, first_index: u64) -> io::Result<Segment> {
    Ok(Segment::decode(first_index, &read_content(&get_segment_path(directory, first_index))?))
}

/// Omits the events that belong to the segment `next_first_index`. Segments overlap if the WAL has replayed events that
/// were unreadable at a start.
pub fn read_segment_before(directory: &Path, first_index: u64, next_first_index: u64) -> io::Result<Segment> {
    let mut segment = read_segment(directory, first_index)?;
    // An empty or misnamed file replaces no event.
    if segment.get_next_index() > next_first_index && !read_segment(directory, next_first_index)?.events.is_empty() {
        segment.events.retain(|event| event.index < next_first_index);
    }
    Ok(segment)
}

impl Segment {
    pub fn decode(first_index: u64, bytes: &[u8]) -> Self {
        let Frames { header, events, invalid_regions, .. } = decode_frames(bytes);
        let mut segment = Self { first_index, header, events, invalid_regions, foreign_index: None };
        if let Some(index) = segment.events.first().map(|event| event.index)
            && (index < first_index || (index > first_index && segment.find_invalid_region(0).is_none()))
        {
            (segment.header, segment.events, segment.foreign_index) = (None, Vec::new(), Some(index));
        }
        segment
    }

    /// A damaged header stays invalid.
    pub fn encode(&self) -> Vec<u8> {
        let mut content = self.header.as_ref().map_or_else(|| encode_frame(&()), encode_frame);
        // Without an invalid frame, a missing first event would show that the file is misnamed.
        if self.events.first().is_some_and(|event| event.index > self.first_index) {
            content.extend(encode_frame(&()));
        }
        content.extend(self.events.chunks(FRAME_EVENT_COUNT).flat_map(|events| encode_frame(&events)));
        content
    }

    pub fn is_intact(&self) -> bool {
        self.header.is_some() && self.invalid_regions.is_empty()
    }

    pub fn describe_header_damage(&self) -> Option<String> {
        (self.header.is_none() && self.foreign_index.is_none())
            .then(|| format!("the header of {} is damaged", format_file_name(self.first_index)))
    }

    pub fn get_next_index(&self) -> u64 {
        self.events.last().map_or(self.first_index, |event| event.index + 1)
    }

    /// Returns the indices below `end_index`, which is normally the next segment's first, that the segment lacks.
    pub fn list_gaps(&self, end_index: u64) -> Vec<Gap> {
        let (mut gaps, mut expected_index) = (Vec::new(), self.first_index);
        for (event_count, index) in self.events.iter().map(|event| event.index).chain([end_index]).enumerate() {
            if index > expected_index {
                gaps.push(Gap::new(expected_index..index, self.describe_gap(event_count, expected_index)));
            }
            expected_index = index.saturating_add(1);
        }
        gaps
    }

    fn find_invalid_region(&self, preceding_event_count: usize) -> Option<&InvalidRegion> {
        self.invalid_regions.iter().find(|region| region.preceding_event_count == preceding_event_count)
    }

    fn describe_gap(&self, preceding_event_count: usize, start_index: u64) -> String {
        let file_name = format_file_name(self.first_index);
        match (self.foreign_index, self.find_invalid_region(preceding_event_count)) {
            (Some(index), _) => format!("{file_name} has the content of {}", format_file_name(index)),
            (_, Some(region)) => format!("{file_name} is damaged at offset {}", region.offset),
            _ => format!("{} was deleted, or {file_name} was truncated", format_file_name(start_index)),
        }
    }
}
