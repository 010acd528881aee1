//! Keeps the standby's history files that the primary has lost, or has only with damage. A file that is replaced or
//! obsolete first gets a hidden name, because only the complete checkpoint shows whether other files have its forwards.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use sablewire_store::files;

use super::{checkpoint_sender::list_mirrored_files, messages::HISTORY_DIRECTORY, preservation::build_replaced_path};
use crate::history::{get_history_directory, has_unique_forwards, restore_forwards};

/// The inode and the original name follow it.
const HIDDEN_PREFIX: &str = ".replaced.";

fn strip_history_directory(name: &str) -> Option<&str> {
    name.strip_prefix(HISTORY_DIRECTORY)?.strip_prefix('/')
}

/// Call it before the mirrored file `name` is replaced or deleted.
pub fn link_history_file(data_directory: &Path, name: &str) -> io::Result<()> {
    let path = data_directory.join(name);
    let (Some(file_name), Ok(metadata)) = (strip_history_directory(name), path.metadata()) else { return Ok(()) };
    let hidden_path = path.with_file_name(format!("{HIDDEN_PREFIX}{}.{file_name}", metadata.ino()));
    if hidden_path.exists() { Ok(()) } else { fs::hard_link(path, hidden_path) }
}

/// Returns whether the history has every forward of `path`, an earlier version of its file `name`.
fn is_redundant(data_directory: &Path, path: &Path, name: &str) -> io::Result<bool> {
    let file_names = list_mirrored_files(data_directory, HISTORY_DIRECTORY)?;
    let retained_names = Vec::from_iter(file_names.iter().filter_map(|name| strip_history_directory(name)));
    Ok(!has_unique_forwards(&get_history_directory(data_directory), &retained_names, path, name)?)
}

/// Deletes the links of [`link_history_file`]. Forwards that the history lacks return to it, or else their file moves to
/// `replaced.TIME`.
pub fn release_history_files(data_directory: &Path) -> io::Result<()> {
    let directory = get_history_directory(data_directory);
    let entries = match fs::read_dir(&directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let mut replaced_path = build_replaced_path(data_directory);
    for entry in entries {
        let hidden_name = entry?.file_name();
        let parts = hidden_name.to_str().and_then(|name| name.strip_prefix(HIDDEN_PREFIX)?.split_once('.'));
        let (Some((_, name)), path) = (parts, directory.join(&hidden_name)) else { continue };
        if is_redundant(data_directory, &path, name)?
            || restore_forwards(&directory, &path, name).and_then(|()| is_redundant(data_directory, &path, name))?
        {
            fs::remove_file(path)?;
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
