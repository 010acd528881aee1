//! Replaces result files atomically with the snapshot that lists them. A new primary reuses names that the stored snapshot
//! may have for other content, so such a file waits in a staging directory. The snapshot's write is the commit.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use sablewire_store::files;

use super::{checkpoint_sender::list_mirrored_files, messages::RESULT_DIRECTORY};
use crate::frame::{encode_frame, read_frame};

pub const STAGING_DIRECTORY: &str = "results/.staged";
/// Holds the WAL generation whose snapshot lists the staged files.
const GENERATION_FILE_NAME: &str = ".generation";

fn get_target_name(staged_name: &str) -> String {
    staged_name.replacen(STAGING_DIRECTORY, RESULT_DIRECTORY, 1)
}

/// Call it before the write of the snapshot that starts `wal_generation` and lists `sorted_names`.
pub fn prepare_staged_files(data_directory: &Path, sorted_names: &[String], wal_generation: u64) -> io::Result<()> {
    let staged_names = list_mirrored_files(data_directory, STAGING_DIRECTORY)?;
    if staged_names.is_empty() {
        return Ok(());
    }
    for name in staged_names.iter().filter(|name| sorted_names.binary_search(&get_target_name(name)).is_err()) {
        fs::remove_file(data_directory.join(name))?;
    }
    let path = data_directory.join(STAGING_DIRECTORY).join(GENERATION_FILE_NAME);
    files::replace_private_file(&path, &encode_frame(&wal_generation))
}

/// Installs the staged files if their snapshot is that of `wal_generation`, and deletes them otherwise. Call it after each
/// snapshot, and after each opening of the WAL.
pub fn resolve_staged_files(data_directory: &Path, wal_generation: u64) -> io::Result<()> {
    let directory = data_directory.join(STAGING_DIRECTORY);
    let staged_generation = match File::open(directory.join(GENERATION_FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        file => Some(read_frame::<u64>(&mut file?)?),
    };
    if staged_generation == Some(wal_generation) {
        for name in list_mirrored_files(data_directory, STAGING_DIRECTORY)? {
            fs::rename(data_directory.join(&name), data_directory.join(get_target_name(&name)))?;
        }
        files::sync_parent_directory(&directory)?;
    }
    delete_staged_files(data_directory)
}

pub fn delete_staged_files(data_directory: &Path) -> io::Result<()> {
    let directory = data_directory.join(STAGING_DIRECTORY);
    match fs::remove_dir_all(&directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| files::sync_parent_directory(&directory)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_files_match_the_stored_snapshot_after_a_crash() {
        let names = ["results/first", "results/second"].map(String::from);
        // The crash precedes the snapshot, follows it, or follows the first rename.
        for (wal_generation, rename_count, expected_content) in [(6, 0, "old"), (7, 0, "new"), (7, 1, "new")] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path();
            let get_staged_path = |name: &str| path.join(name.replace(RESULT_DIRECTORY, STAGING_DIRECTORY));
            fs::create_dir_all(path.join(STAGING_DIRECTORY)).unwrap();
            for name in &names {
                fs::write(path.join(name), "old").unwrap();
                fs::write(get_staged_path(name), "new").unwrap();
            }
            prepare_staged_files(path, &names, 7).unwrap();
            names[..rename_count].iter().for_each(|name| fs::rename(get_staged_path(name), path.join(name)).unwrap());
            resolve_staged_files(path, wal_generation).unwrap();
            assert_eq!(
                names.each_ref().map(|name| fs::read_to_string(path.join(name)).unwrap()),
                [expected_content; 2]
            );
            assert!(!path.join(STAGING_DIRECTORY).exists());
        }
    }
}
