//! Deletes the counters of logs that no longer exist.

use std::{
    fs::{self, File},
    io,
    path::Path,
    time::{Duration, SystemTime},
};

use super::{
    counter::{open_private_file, parse_file_name, read_log_directory},
    origin::Origin,
};
use crate::file_lock::LockedFile;

/// Its modification time is that of the last garbage collection.
const COLLECTION_FILE_NAME: &str = "last-collection";
const COLLECTION_INTERVAL: Duration = Duration::from_secs(600);
/// The modification time of a counter that the last garbage collection found without its log.
const ORPHAN_TIME: SystemTime = SystemTime::UNIX_EPOCH;

/// Deletes the counters that two consecutive collections find unlocked and without their log. The interval gives a
/// directory time to be moved or replaced, and keeps the start of many nodes from taking quadratic time.
pub fn collect_garbage(counter_directory: &Path) -> io::Result<()> {
    let Ok(file) = LockedFile::try_new(open_private_file(&counter_directory.join(COLLECTION_FILE_NAME))?) else {
        return Ok(());
    };
    if file.metadata()?.modified()?.elapsed().is_ok_and(|age| age < COLLECTION_INTERVAL) {
        return Ok(());
    }
    file.set_modified(SystemTime::now())?;
    for entry in fs::read_dir(counter_directory)?.flatten() {
        if let Some(counter_id) = parse_file_name(&entry.file_name()) {
            let _ = collect_counter(&entry.path(), counter_id);
        }
    }
    Ok(())
}

fn collect_counter(path: &Path, counter_id: u64) -> io::Result<()> {
    let file = File::open(path)?;
    let directory = read_log_directory(path)?;
    let has_log = Origin::read_file(&directory).is_ok_and(|origin| origin.counter_id == counter_id)
        || crate::shared::is_tail_log(&directory);
    // The log of a process in another mount namespace is not visible, but its lock is.
    let lock = if has_log { None } else { LockedFile::try_new(file.try_clone()?).ok() };
    if lock.is_none() {
        file.set_modified(SystemTime::now())
    } else if file.metadata()?.modified()? == ORPHAN_TIME {
        fs::remove_file(path)
    } else {
        file.set_modified(ORPHAN_TIME)
    }
}
