//! Tells the empty data directory of a new node from that of one which has lost its data.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use sablewire_store::files;

fn get_marker_path(seed_file: &Path) -> PathBuf {
    let mut path = seed_file.as_os_str().to_owned();
    path.push(".unused");
    path.into()
}

/// Records that no process has had a grant for the seed in `seed_file`.
pub fn create_marker(seed_file: &Path) -> io::Result<()> {
    files::replace_private_file(&get_marker_path(seed_file), &[])
}

/// A marker that this process cannot replace does not count, because it may have outlasted a grant.
pub(crate) fn has_valid_marker(seed_file: &Path) -> bool {
    get_marker_path(seed_file).exists() && create_marker(seed_file).is_ok()
}

pub(crate) fn remove_marker(seed_file: &Path) {
    let path = get_marker_path(seed_file);
    _ = fs::remove_file(&path).and_then(|()| files::sync_parent_directory(&path));
}
