//! Keeps in `replaced.TIME` a state of the data directory of which the primary may lack a part.

use std::{
    ffi::OsString,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use sablewire_store::{Segment, SharedWal, files};

use super::messages::{MIRRORED_DIRECTORIES, RESULT_DIRECTORY};
use crate::{
    frame::{encode_frame, read_frame},
    history::get_history_directory,
};

/// Holds a WAL generation, and the name of the subdirectory that has the history of that generation.
const MOVED_HISTORY_FILE_NAME: &str = "moved-history";
const DAMAGED_NAMES_FILE_NAME: &str = "damaged-results";

/// Returns a path that does not exist.
pub fn build_replaced_path(data_directory: &Path) -> PathBuf {
    let time_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    let mut paths = (time_ms..).map(|time_ms| data_directory.join(format!("replaced.{time_ms}")));
    paths.find(|path| !path.exists()).expect("the range has no end")
}

/// Keeps the content of `data_directory` in a subdirectory, because the primary may lack some of it. The result and replay
/// files also stay until the next snapshot. The history does not, because the primary has other forwards at its indices.
pub fn preserve_directory(data_directory: &Path, wal_generation: u64) -> io::Result<()> {
    let target_directory = copy_state(data_directory, &MIRRORED_DIRECTORIES)?;
    tracing::warn!(
        ?target_directory,
        "the primary has lost data since this member last had its state; keeping that state"
    );
    if find_moved_history(data_directory, wal_generation).is_none() {
        let name = target_directory.file_name().expect("it is a subdirectory").to_string_lossy().into_owned();
        files::replace_private_file(
            &data_directory.join(MOVED_HISTORY_FILE_NAME),
            &encode_frame(&(wal_generation, name)),
        )?;
    }
    delete_files(&get_history_directory(data_directory))
}

/// Returns the damaged result files of the checkpoint that has written the stored snapshot.
pub fn read_damaged_names(data_directory: &Path) -> Vec<String> {
    File::open(data_directory.join(DAMAGED_NAMES_FILE_NAME))
        .and_then(|mut file| read_frame(&mut file))
        .unwrap_or_default()
}

pub fn write_damaged_names(data_directory: &Path, damaged_names: &[String]) -> io::Result<()> {
    files::replace_private_file(&data_directory.join(DAMAGED_NAMES_FILE_NAME), &encode_frame(&damaged_names))
}

/// Keeps the WAL and the result files, which may have records that the primary has lost. Call it before the snapshot that
/// lacks those.
pub fn preserve_results(data_directory: &Path, wal: &SharedWal) -> io::Result<()> {
    if wal.get_generation() > 0 || wal.get_size().record_count > 0 {
        let target_directory = copy_state(data_directory, &[RESULT_DIRECTORY])?;
        tracing::warn!(?target_directory, "the primary has damaged result files; keeping this member's results");
    }
    Ok(())
}

/// Undoes the removal of the history by [`preserve_directory`], unless a snapshot has followed it. Call it before a node
/// starts from `data_directory`.
pub fn restore_moved_history(data_directory: &Path, wal_generation: u64) -> io::Result<()> {
    let Some(source_directory) = find_moved_history(data_directory, wal_generation) else { return Ok(()) };
    let directory = get_history_directory(data_directory);
    // These files are from the primary, which may be lost.
    copy_files(&directory, &get_history_directory(&build_replaced_path(data_directory)), files::link_or_copy_file)?;
    delete_files(&directory)?;
    copy_files(&source_directory, &directory, files::copy_file)?;
    let path = data_directory.join(MOVED_HISTORY_FILE_NAME);
    fs::remove_file(&path).and_then(|()| files::sync_parent_directory(&path))
}

/// Returns `None` unless [`preserve_directory`] has kept the state of `wal_generation`.
pub fn find_moved_history(data_directory: &Path, wal_generation: u64) -> Option<PathBuf> {
    let (generation, name): (u64, String) =
        read_frame(&mut File::open(data_directory.join(MOVED_HISTORY_FILE_NAME)).ok()?).ok()?;
    let directory = data_directory.join(name);
    (generation == wal_generation && directory.exists()).then(|| get_history_directory(&directory))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn promotion_before_the_first_snapshot_has_every_preserved_file() {
        for (wal_generation, expected_history) in [(3, "own"), (4, "received")] {
            let directory = tempfile::tempdir().unwrap();
            let paths = MIRRORED_DIRECTORIES.map(|name| directory.path().join(name).join("file"));
            for path in &paths {
                fs::create_dir(path.parent().unwrap()).unwrap();
                fs::write(path, "own").unwrap();
            }
            sablewire_store::SharedWal::open(directory.path(), None, None, Default::default()).unwrap();
            preserve_directory(directory.path(), 3).unwrap();
            fs::write(&paths[0], "received").unwrap();
            restore_moved_history(directory.path(), wal_generation).unwrap();
            assert_eq!(paths.map(|path| fs::read_to_string(path).unwrap()), [expected_history, "own", "own"]);
        }
    }
}
