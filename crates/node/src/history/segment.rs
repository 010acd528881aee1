//! The format of a segment file: one header frame, then frames of events.

use std::{
    fmt,
    fs::{self, File},
    io,
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
};

use sablewire_api::ForwardEvent;

use super::{header::Header, layout::list_files};
use crate::frame::read_frame;

/// Generous bounds on an encoded event. They only speed up the search for the frame after a damaged one.
const EVENT_BYTES: RangeInclusive<u32> = 40..=1024;
/// Ends with the format version.
const FILE_SUFFIX: &str = ".forwards1";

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
    foreign_index: Option<u64>,
}

/// Bytes that are damaged, or an incomplete last frame.
#[derive(Clone, Copy)]
pub struct InvalidRegion {
    pub offset: u64,
    pub preceding_event_count: usize,
}

/// Forwards that the history should hold and does not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub indices: Range<u64>,
    pub cause: String,
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "forwards {} to {} are missing: {}", self.indices.start, self.indices.end - 1, self.cause)
    }
}

pub fn get_history_directory(data_directory: &Path) -> PathBuf {
    data_directory.join("history")
}

/// A segment is named after the index of its first event.
pub fn get_segment_path(directory: &Path, first_index: u64) -> PathBuf {
    directory.join(format_file_name(first_index))
}

fn format_file_name(first_index: u64) -> String {
    format!("{first_index:020}{FILE_SUFFIX}")
}

/// Returns each segment's first index, in ascending order.
pub fn list_segments(directory: &Path) -> io::Result<Vec<u64>> {
    list_files(directory, FILE_SUFFIX)
}

/// Fails with `InvalidData` if the header is damaged or belongs to another segment.
pub fn read_header(directory: &Path, first_index: u64) -> io::Result<Header> {
    read_file(directory, first_index, |path| {
        let mut file = File::open(path)?;
        let header = read_frame(&mut file).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => io::ErrorKind::InvalidData.into(),
            _ => error,
        })?;
        match read_frame::<Vec<ForwardEvent>>(&mut file).as_deref() {
            Ok([event, ..]) if event.index != first_index => Err(io::ErrorKind::InvalidData.into()),
            _ => Ok(header),
        }
    })
}

pub fn read_segment(directory: &Path, first_index: u64) -> io::Result<Segment> {
    read_file(directory, first_index, |path| Ok(Segment::decode(first_index, &fs::read(path)?)))
}

fn read_file<T>(directory: &Path, first_index: u64, read: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let path = get_segment_path(directory, first_index);
    read(&path).map_err(|error| io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
}

/// Checks the frame's length against its event count, which is far cheaper than its checksum.
fn is_plausible_frame(mut bytes: &[u8]) -> bool {
    let fields: io::Result<[u32; 3]> = borsh::BorshDeserialize::deserialize(&mut bytes);
    fields.is_ok_and(|[length, _, event_count]| {
        length as usize <= bytes.len() + size_of::<u32>()
            && length.checked_div(event_count).is_some_and(|event_bytes| EVENT_BYTES.contains(&event_bytes))
    })
}

impl Segment {
    pub fn decode(first_index: u64, bytes: &[u8]) -> Self {
        let mut segment =
            Self { first_index, header: None, events: Vec::new(), invalid_regions: Vec::new(), foreign_index: None };
        let mut offset = 0;
        while offset == 0 || offset < bytes.len() {
            let mut unread = &bytes[offset..];
            let result = match offset {
                0 => read_frame(&mut unread).map(|header| segment.header = Some(header)),
                _ => read_frame(&mut unread).map(|mut events| segment.events.append(&mut events)),
            };
            if result.is_ok() {
                offset = bytes.len() - unread.len();
                continue;
            }
            let region = InvalidRegion { offset: offset as u64, preceding_event_count: segment.events.len() };
            segment.invalid_regions.push(region);
            match (offset + 1..bytes.len()).find(|offset| is_plausible_frame(&bytes[*offset..])) {
                Some(next_offset) => offset = next_offset,
                None => break,
            }
        }
        if let Some(index) = segment.events.first().map(|event| event.index)
            && (index < first_index || (index > first_index && segment.find_invalid_region(0).is_none()))
        {
            (segment.header, segment.events, segment.foreign_index) = (None, Vec::new(), Some(index));
        }
        segment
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
                gaps.push(Gap {
                    indices: expected_index..index,
                    cause: self.describe_gap(event_count, expected_index),
                });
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
