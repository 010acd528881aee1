//! Keeps the standby's history files that the primary has lost, or has only with damage. A file that is replaced or
//! obsolete first gets a hidden name, because only the complete checkpoint shows whether other files have its forwards.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use sablewire_api::ForwardEvent;
use sablewire_store::files;

use super::{checkpoint_sender::list_mirrored_files, messages::HISTORY_DIRECTORY, preservation::build_replaced_path};
use crate::history::{encode_forwards, get_history_directory, list_unique_forwards, restore_forwards, restore_header};

/// The inode, an `end_index` and the original name follow it. That index is the primary's next one: a former primary can have
/// later forwards, which its successor never confirmed.
const HIDDEN_PREFIX: &str = ".replaced.";

fn strip_history_directory(name: &str) -> Option<&str> {
    name.strip_prefix(HISTORY_DIRECTORY)?.strip_prefix('/')
}

/// Call it before the mirrored file `name` is replaced or deleted.
pub fn link_history_file(data_directory: &Path, name: &str, end_index: u64) -> io::Result<()> {
    let path = data_directory.join(name);
    let (Some(file_name), Ok(metadata)) = (strip_history_directory(name), path.metadata()) else { return Ok(()) };
    let hidden_path = path.with_file_name(format!("{HIDDEN_PREFIX}{}.{end_index}.{file_name}", metadata.ino()));
    if hidden_path.exists() { Ok(()) } else { fs::hard_link(path, hidden_path) }
}

/// Like [`link_history_file`], for the forwards of a WAL that a snapshot is about to replace.
pub fn store_wal_forwards(data_directory: &Path, mut events: Vec<ForwardEvent>, end_index: u64) -> io::Result<()> {
    events.retain(|event| event.index < end_index);
    let (Some((name, content)), directory) = (encode_forwards(events), get_history_directory(data_directory)) else {
        return Ok(());
    };
    files::create_private_directory(&directory)?;
    files::replace_private_file(&directory.join(format!("{HIDDEN_PREFIX}0.{end_index}.{name}")), &content)
}

/// Returns the original name and the `end_index`.
fn parse_hidden_name(hidden_name: &str) -> Option<(String, u64)> {
    let (end_index, name) = hidden_name.strip_prefix(HIDDEN_PREFIX)?.split_once('.')?.1.split_once('.')?;
    Some((name.to_owned(), end_index.parse().ok()?))
}

/// Returns the forwards that the history lacks of `path`, an earlier version of its file `name`.
fn list_missing_forwards(data_directory: &Path, path: &Path, name: &str) -> io::Result<Vec<ForwardEvent>> {
    let file_names = list_mirrored_files(data_directory, HISTORY_DIRECTORY)?;
    let retained_names = Vec::from_iter(file_names.iter().filter_map(|name| strip_history_directory(name)));
    list_unique_forwards(&get_history_directory(data_directory), &retained_names, path, name)
}

/// Deletes the links of [`link_history_file`]. Forwards that the history lacks return to it, or else their file moves to
/// `replaced.TIME`. While `is_following`, those of the segment to which the primary appends keep their link.
pub fn release_history_files(data_directory: &Path, is_following: bool) -> io::Result<()> {
    let directory = get_history_directory(data_directory);
    let entries = match fs::read_dir(&directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let mut replaced_path = build_replaced_path(data_directory);
    let mut links = Vec::new();
    for entry in entries {
        let entry = entry?;
        links.extend(entry.file_name().to_str().and_then(parse_hidden_name).map(|parts| (parts, entry.path())));
    }
    links.sort_unstable();
    for ((name, end_index), path) in links {
        let name = name.as_str();
        let mut events = list_missing_forwards(data_directory, &path, name)?;
        if !events.is_empty() {
            if restore_forwards(&directory, (&path, name), events, end_index, is_following)? {
                continue;
            }
            events = list_missing_forwards(data_directory, &path, name)?;
        }
        if events.is_empty() {
            if !restore_header(&directory, (&path, name), end_index, is_following)? {
                fs::remove_file(path)?;
            }
            continue;
        }
        // Interrupted checkpoints can leave several versions of one file.
        while get_history_directory(&replaced_path).join(name).exists() {
            replaced_path = build_replaced_path(data_directory);
        }
        let target_directory = get_history_directory(&replaced_path);
        tracing::warn!(name, ?target_directory, "the primary lacks forwards of a history file; keeping that file");
        files::create_private_directory(&replaced_path)?;
        files::create_private_directory(&target_directory)?;
        files::link_or_copy_file(&path, &target_directory.join(name))?;
        fs::remove_file(path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests;
