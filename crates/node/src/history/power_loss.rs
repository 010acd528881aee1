//! What a power loss can take from the history. Its tail is the only data that a node writes without syncing.

use std::{
    fs::{self, File},
    io::{self, Seek},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use super::{
    header::Header,
    segment::{HistoryPosition, get_segment_path, list_segments},
};
use crate::frame::read_frame;

/// An old value is still a lower bound, so the file needs no sync.
pub const POSITION_FILE_NAME: &str = "synced-position";

pub fn record_synced_position(directory: &Path, position: HistoryPosition) -> io::Result<()> {
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(directory.join(POSITION_FILE_NAME))?;
    file.write_all_at(&sablewire_proto::encode(&(position.segment_first_index, position.segment_length)), 0)
}

/// Returns `None` if no sync of the segment that starts at `first_index` is recorded.
pub fn read_synced_length(directory: &Path, first_index: u64) -> Option<u64> {
    let (segment_first_index, segment_length): (u64, u64) =
        borsh::from_slice(&fs::read(directory.join(POSITION_FILE_NAME)).ok()?).ok()?;
    (segment_first_index == first_index).then_some(segment_length)
}

/// Truncates the history of a stopped node to what it had synced.
pub fn discard_unsynced_writes(directory: &Path) -> io::Result<()> {
    let Some(&first_index) = list_segments(directory)?.last() else { return Ok(()) };
    let mut file = File::options().read(true).write(true).open(get_segment_path(directory, first_index))?;
    let synced_length = match read_synced_length(directory, first_index) {
        Some(length) => length,
        None if read_frame::<Header>(&mut file).is_ok() => file.stream_position()?,
        None => 0,
    };
    file.set_len(synced_length.min(file.metadata()?.len()))
}
