//! Lets a test network emulate a power loss. The history's tail is the only data that a node writes without syncing.

use std::{
    fs::{self, File},
    io::{self, Seek},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use super::segment::{HistoryPosition, Summary, get_segment_path, list_segments};
use crate::frame::read_frame;

/// The node never reads this file, so it needs no sync.
const POSITION_FILE_NAME: &str = "synced-position";

pub(super) fn record_synced_position(directory: &Path, position: HistoryPosition) -> io::Result<()> {
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(directory.join(POSITION_FILE_NAME))?;
    file.write_all_at(&sablewire_proto::encode(&(position.segment_first_index, position.segment_length)), 0)
}

/// Truncates the history of a stopped node to what it had synced.
pub fn discard_unsynced_writes(directory: &Path) -> io::Result<()> {
    let Some(&first_index) = list_segments(directory)?.last() else { return Ok(()) };
    let mut file = File::options().read(true).write(true).open(get_segment_path(directory, first_index))?;
    let position =
        fs::read(directory.join(POSITION_FILE_NAME)).and_then(|bytes| borsh::from_slice::<(u64, u64)>(&bytes));
    let synced_length = match position {
        Ok((segment_first_index, segment_length)) if segment_first_index == first_index => segment_length,
        _ if read_frame::<Summary>(&mut file).is_ok() => file.stream_position()?,
        _ => 0,
    };
    file.set_len(synced_length.min(file.metadata()?.len()))
}
