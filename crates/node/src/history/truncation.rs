//! Removes the events that a stale WAL does not know, because the switch will use their indices again.

use std::{fs, io, path::Path};

use sablewire_store::files;

use super::{
    compacted::{CompactedFile, get_compacted_path},
    content::read_content,
    layout::{DeletedPrefix, Layout},
    power_loss::record_synced_position,
    segment::{HistoryPosition, get_segment_path, list_segments, read_segment},
};

fn truncate_prefix(directory: &Path, end_index: u64, archive_directory: &Path) -> io::Result<()> {
    let Layout { deleted, compacted_indices, segment_indices, .. } = Layout::read_directory(directory)?;
    if segment_indices.first().is_some_and(|first_index| *first_index <= end_index) {
        return Ok(());
    }
    for first_index in compacted_indices.into_iter().rev() {
        let [path, archive_path] = [directory, archive_directory].map(|parent| get_compacted_path(parent, first_index));
        let content = read_content(&path)?;
        files::replace_private_file(&archive_path, &content)?;
        if first_index < end_index {
            return files::replace_private_file(
                &path,
                &CompactedFile::truncate_content(first_index, content, end_index),
            );
        }
        fs::remove_file(&path)?;
    }
    DeletedPrefix { end_index: deleted.end_index.min(end_index), ..deleted }.write_file(directory)
}

/// Keeps the events before `end_index`, and leaves the original of each changed segment in `archive_directory`.
/// No writer may be open. After a crash, call it again.
pub fn truncate_history(directory: &Path, end_index: u64, archive_directory: &Path) -> io::Result<()> {
    files::create_private_directory(archive_directory)?;
    // The newest segment is what shows that a truncation is due, so the segments come last.
    truncate_prefix(directory, end_index, archive_directory)?;
    for first_index in list_segments(directory)?.into_iter().rev() {
        let [path, archive_path] = [directory, archive_directory].map(|parent| get_segment_path(parent, first_index));
        files::replace_private_file(&archive_path, &read_content(&path)?)?;
        if first_index >= end_index {
            fs::remove_file(&path)?;
            files::sync_parent_directory(&path)?;
            continue;
        }
        let mut segment = read_segment(directory, first_index)?;
        segment.events.retain(|event| event.index < end_index);
        let content = segment.encode();
        files::replace_private_file(&path, &content)?;
        let position = HistoryPosition { segment_first_index: first_index, segment_length: content.len() as u64 };
        return record_synced_position(directory, position);
    }
    Ok(())
}
