//! Tells whether a standby's history file is redundant, or has forwards that the primary has lost, and puts those back.

use std::{io, path::Path};

use sablewire_api::{ForwardEvent, ForwardStatus};
use sablewire_store::files;

use super::{
    compacted::{self, CompactedFile},
    content::read_content,
    layout::{DeletedPrefix, list_files},
    segment::{self, Segment},
};

fn parse_first_index(name: &str) -> Option<u64> {
    name.strip_suffix(segment::FILE_SUFFIX).or(name.strip_suffix(compacted::FILE_SUFFIX))?.parse().ok()
}

fn read_events(path: &Path, name: &str, first_index: u64) -> io::Result<(Vec<ForwardEvent>, u64)> {
    Ok(decode_events(&read_content(path)?, name, first_index))
}

/// Returns the intact events, and the index below which retention has removed the unsettled ones.
fn decode_events(content: &[u8], name: &str, first_index: u64) -> (Vec<ForwardEvent>, u64) {
    if name.ends_with(segment::FILE_SUFFIX) {
        return (Segment::decode(first_index, content).events, 0);
    }
    let CompactedFile { header, events, .. } = CompactedFile::decode(first_index, content);
    (events, header.map_or(0, |header| header.indices.end))
}

/// Returns whether `path`, a version of the file `name`, has a forward that retention has not deleted, and that the files
/// `retained_names` of `directory` lack.
pub fn has_unique_forwards(directory: &Path, retained_names: &[&str], path: &Path, name: &str) -> io::Result<bool> {
    let Some(first_index) = parse_first_index(name) else { return Ok(false) };
    let (mut events, _) = read_events(path, name, first_index)?;
    let deleted_end = DeletedPrefix::read_file(directory).unwrap_or_default().end_index;
    events.retain(|event| event.index >= deleted_end);
    let mut files = Vec::from_iter(retained_names.iter().filter_map(|name| Some((parse_first_index(name)?, *name))));
    let start_index = files.iter().map(|(index, _)| *index).filter(|index| *index <= first_index).max();
    files.retain(|(index, _)| (start_index..=events.last().map(|event| event.index)).contains(&Some(*index)));
    for (index, name) in files {
        let (other_events, compacted_end) = read_events(&directory.join(name), name, index)?;
        events.retain(|event| {
            (event.status == ForwardStatus::Settled || event.index >= compacted_end)
                && other_events.binary_search_by_key(&event.index, |other| other.index).is_err()
        });
    }
    Ok(!events.is_empty())
}

/// Puts the forwards of `path`, an earlier version of the file `name`, back into `directory`. Does nothing if that would remove
/// or change a forward, add one beyond the primary's last, or alter the length of the segment to which the primary appends.
pub fn restore_forwards(directory: &Path, path: &Path, name: &str) -> io::Result<()> {
    let (Some(first_index), Some(&last_index)) = (parse_first_index(name), segment::list_segments(directory)?.last())
    else {
        return Ok(());
    };
    let ((old_events, _), mut content) = (read_events(path, name, first_index)?, read_content(path)?);
    let target_path = directory.join(name);
    let is_last = target_path == segment::get_segment_path(directory, last_index);
    // A former primary can have forwards that its successor never confirmed.
    if !is_last && old_events.last().is_none_or(|event| event.index >= last_index) {
        return Ok(());
    }
    if target_path.exists() {
        let new_content = read_content(&target_path)?;
        // The primary has appended the remainder since it sent the earlier version.
        content.extend_from_slice(new_content.get(content.len()..).unwrap_or_default());
        let [(events, _), (new_events, _)] =
            [&content, &new_content].map(|content| decode_events(content, name, first_index));
        let has_event = |event: &ForwardEvent| {
            events.binary_search_by_key(&event.index, |other| other.index).is_ok_and(|index| events[index] == *event)
        };
        if (is_last && content.len() != new_content.len()) || !old_events.iter().chain(&new_events).all(has_event) {
            return Ok(());
        }
    } else if let Some(index) = list_files(directory, compacted::FILE_SUFFIX)?
        .into_iter()
        .rfind(|index| Some(*index) <= old_events.last().map(|event| event.index))
    {
        // A start deletes each file that a compacted one covers.
        let name = format!("{index:020}{}", compacted::FILE_SUFFIX);
        if !(1..=first_index).contains(&read_events(&directory.join(&name), &name, index)?.1) {
            return Ok(());
        }
    }
    files::replace_private_file(&target_path, &content)
}
