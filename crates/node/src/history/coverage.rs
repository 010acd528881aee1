//! Tells whether a standby's history file is redundant, or has forwards that the primary has lost.

use std::{io, path::Path};

use sablewire_api::{ForwardEvent, ForwardStatus};

use super::{
    compacted::{self, CompactedFile},
    content::read_content,
    layout::DeletedPrefix,
    segment::{self, Segment},
};

fn parse_first_index(name: &str) -> Option<u64> {
    name.strip_suffix(segment::FILE_SUFFIX).or(name.strip_suffix(compacted::FILE_SUFFIX))?.parse().ok()
}

/// Returns the intact events, and the index below which retention has removed the unsettled ones.
fn read_events(path: &Path, name: &str, first_index: u64) -> io::Result<(Vec<ForwardEvent>, u64)> {
    let content = read_content(path)?;
    if name.ends_with(segment::FILE_SUFFIX) {
        return Ok((Segment::decode(first_index, &content).events, 0));
    }
    let CompactedFile { header, events, .. } = CompactedFile::decode(first_index, &content);
    Ok((events, header.map_or(0, |header| header.indices.end)))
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
