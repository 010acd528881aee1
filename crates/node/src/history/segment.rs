//! The format of a segment file: one header frame, then frames of events.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::{ChannelForwardTotals, ForwardError, ForwardEvent, ForwardTotals};
use sablewire_proto::{Scid, Timestamp};

use crate::frame::read_frame;

/// Ends with the format version.
const FILE_SUFFIX: &str = ".forwards1";

/// The totals of every event before some position, including those that retention has deleted.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// Events are in ascending order of `resolved_at_ms`.
    pub last_resolved_at: Timestamp,
    pub total: ForwardTotals,
    /// The events that no channel's `outgoing` includes.
    pub unknown_outgoing: ForwardTotals,
    /// In ascending order of scid.
    pub channels: Vec<ChannelForwardTotals>,
}

impl Summary {
    pub fn get_channel(&self, scid: Scid) -> ChannelForwardTotals {
        let position = self.channels.binary_search_by_key(&scid, |channel| channel.scid);
        position.map_or(ChannelForwardTotals { scid, ..Default::default() }, |index| self.channels[index])
    }

    pub fn add_events(&mut self, events: &[ForwardEvent]) {
        let mut channels: BTreeMap<_, _> = self.channels.iter().map(|channel| (channel.scid, *channel)).collect();
        for event in events {
            self.last_resolved_at = event.resolved_at_ms;
            self.total.add_event(event);
            channels.entry(event.incoming_scid).or_default().incoming.add_event(event);
            match get_known_outgoing_scid(event) {
                Some(scid) => channels.entry(scid).or_default().outgoing.add_event(event),
                None => self.unknown_outgoing.add_event(event),
            }
        }
        self.channels = channels.into_iter().map(|(scid, totals)| ChannelForwardTotals { scid, ..totals }).collect();
    }
}

/// Returns the outgoing channel if the switch found it. Per-channel state is kept for no other, because a sender can
/// name any number of channels that do not exist.
pub(crate) fn get_known_outgoing_scid(event: &ForwardEvent) -> Option<Scid> {
    event.outgoing_scid.filter(|_| !matches!(event.refusal, Some(ForwardError::UnknownChannel)))
}

/// The end of the history at some moment.
#[derive(Clone, Copy)]
pub struct HistoryPosition {
    pub segment_first_index: u64,
    pub segment_length: u64,
}

pub struct Segment {
    pub header: Summary,
    pub events: Vec<ForwardEvent>,
    /// The length of the frames that were read.
    pub valid_length: u64,
    /// An incomplete or damaged frame follows them.
    pub has_invalid_tail: bool,
}

pub fn get_history_directory(data_directory: &Path) -> PathBuf {
    data_directory.join("history")
}

/// A segment is named after the index of its first event.
pub fn get_segment_path(directory: &Path, first_index: u64) -> PathBuf {
    directory.join(format!("{first_index:020}{FILE_SUFFIX}"))
}

/// Returns each segment's first index, in ascending order.
pub fn list_segments(directory: &Path) -> io::Result<Vec<u64>> {
    let mut first_indices = Vec::new();
    for entry in fs::read_dir(directory)? {
        let file_name = entry?.file_name();
        first_indices.extend(file_name.to_str().and_then(|name| name.strip_suffix(FILE_SUFFIX)?.parse::<u64>().ok()));
    }
    first_indices.sort_unstable();
    Ok(first_indices)
}

pub fn read_header(path: &Path) -> io::Result<Summary> {
    read_frame(&mut File::open(path)?)
}

pub fn read_segment(path: &Path) -> io::Result<Segment> {
    let bytes = fs::read(path)?;
    let mut unread = &bytes[..];
    let header = read_frame(&mut unread)?;
    let mut events = Vec::new();
    let mut invalid_length = unread.len();
    while let Ok(mut frame_events) = read_frame::<Vec<ForwardEvent>>(&mut unread) {
        events.append(&mut frame_events);
        invalid_length = unread.len();
    }
    let valid_length = (bytes.len() - invalid_length) as u64;
    Ok(Segment { header, events, valid_length, has_invalid_tail: invalid_length > 0 })
}
