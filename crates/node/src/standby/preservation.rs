//! Keeps in `replaced.TIME` a state of the data directory of which the primary may lack a part.

use std::{
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use sablewire_store::{Segment, files};

use super::messages::MIRRORED_DIRECTORIES;

pub fn build_replaced_path(data_directory: &Path) -> PathBuf {
    let time_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    data_directory.join(format!("replaced.{time_ms}"))
}

/// Keeps the content of `data_directory` in a subdirectory, because the primary may lack some of it.
pub fn preserve_directory(data_directory: &Path) -> io::Result<()> {
    let target_directory = copy_state(data_directory, &MIRRORED_DIRECTORIES)?;
    tracing::warn!(
        ?target_directory,
        "the primary has lost data since this member last had its state; keeping that state"
    );
    MIRRORED_DIRECTORIES.iter().try_for_each(|name| delete_files(&data_directory.join(name)))
}

/// Returns a new subdirectory with the WAL and the files of `directories`. The originals must not be changed in place.
fn copy_state(data_directory: &Path, directories: &[&str]) -> io::Result<PathBuf> {
    let target_directory = build_replaced_path(data_directory);
    files::create_private_directory(&target_directory)?;
    for name in Segment::ALL.map(Segment::get_file_name) {
        files::copy_file(&data_directory.join(name), &target_directory.join(name))?;
    }
    for name in directories {
        copy_files(&data_directory.join(name), &target_directory.join(name), files::link_or_copy_file)?;
    }
    Ok(target_directory)
}

fn copy_files(
    directory: &Path,
    target_directory: &Path,
    copy_file: fn(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    list_file_names(directory)?.iter().try_for_each(|name| {
        files::create_private_directory(target_directory)?;
        copy_file(&directory.join(name), &target_directory.join(name))
    })
}

/// Leaves `directory` itself, which may be a mount point.
fn delete_files(directory: &Path) -> io::Result<()> {
    let names = list_file_names(directory)?;
    names.iter().try_for_each(|name| fs::remove_file(directory.join(name)))?;
    names.first().map_or(Ok(()), |name| files::sync_parent_directory(&directory.join(name)))
}

fn list_file_names(directory: &Path) -> io::Result<Vec<OsString>> {
    let mut names: Vec<_> = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        entries => entries?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?,
    };
    names.retain(|name| directory.join(name).is_file());
    Ok(names)
}
