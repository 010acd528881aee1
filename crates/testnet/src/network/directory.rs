//! The directory that holds the configuration, data and log of every daemon.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use sablewire_scenario::NodeIndex;

const DIRECTORY_NAME: &str = "network";
/// Holds the launcher's process id. Its presence shows that a launcher created the directory.
const LOCK_FILE_NAME: &str = "launcher.lock";

/// `network/` in an output directory, locked for as long as this value exists.
pub struct NetworkDirectory {
    pub path: PathBuf,
    _lock_file: File,
}

impl NetworkDirectory {
    /// Creates the directory, or empties the one that an earlier network left.
    pub fn create(output_directory: &Path) -> Result<Self> {
        let directory = Self::open(output_directory)?;
        directory.clear().with_context(|| format!("cannot use {}", directory.path.display()))?;
        Ok(directory)
    }

    /// Like [`Self::create`], but keeps the files of the earlier network.
    pub fn open(output_directory: &Path) -> Result<Self> {
        let path = std::path::absolute(output_directory.join(DIRECTORY_NAME))?;
        Self::lock(path.clone()).with_context(|| format!("cannot use {}", path.display()))
    }

    fn lock(path: PathBuf) -> Result<Self> {
        let lock_path = path.join(LOCK_FILE_NAME);
        fs::create_dir_all(&path)?;
        ensure!(lock_path.exists() || fs::read_dir(&path)?.next().is_none(), "it holds files of another program");
        let mut lock_file = File::options().create(true).append(true).open(&lock_path)?;
        if !is_lock_acquired(lock_file.try_lock())? {
            bail!("a running network (process {}) uses it", fs::read_to_string(&lock_path)?);
        }
        lock_file.set_len(0)?;
        write!(lock_file, "{}", std::process::id())?;
        Ok(Self { path, _lock_file: lock_file })
    }

    fn clear(&self) -> Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                fs::remove_dir_all(entry.path())?;
            } else if entry.file_name() != LOCK_FILE_NAME {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    pub fn get_path(output_directory: &Path) -> PathBuf {
        output_directory.join(DIRECTORY_NAME)
    }

    /// Returns the id of the process that holds the lock.
    pub fn find_launcher(output_directory: &Path) -> Result<Option<i32>> {
        let lock_path = Self::get_path(output_directory).join(LOCK_FILE_NAME);
        // With an exclusive lock, a concurrent caller would take this one for the launcher and return a stale process id.
        if !lock_path.exists() || is_lock_acquired(File::open(&lock_path)?.try_lock_shared())? {
            return Ok(None);
        }
        let pid = fs::read_to_string(&lock_path)?.parse();
        Ok(Some(pid.with_context(|| format!("{} holds no process id", lock_path.display()))?))
    }

    /// An alias is untrusted text, so only a plain one becomes a file name.
    pub fn get_node_path(&self, node: NodeIndex, alias: &str) -> PathBuf {
        let is_plain =
            !alias.is_empty() && alias.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        self.path.join("nodes").join(if is_plain { alias.to_owned() } else { format!("node.{node}") })
    }

    pub fn get_replica_path(&self, replica_index: usize) -> PathBuf {
        self.path.join(format!("ledger-{replica_index}"))
    }
}

fn is_lock_acquired(result: Result<(), TryLockError>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Creates `directory` with mode 0700 if it is missing, and a file in it with mode 0600.
pub fn write_private_file(directory: &Path, name: &Path, content: &str) -> Result<()> {
    let path = directory.join(name);
    (DirBuilder::new().recursive(true).mode(0o700).create(directory))
        .and_then(|()| File::options().write(true).create(true).truncate(true).mode(0o600).open(&path))
        .and_then(|mut file| file.write_all(content.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}

pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &destination.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), destination.join(entry.file_name()))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn create_clears_only_a_directory_of_a_stopped_network() {
        let output_directory = tempfile::tempdir().unwrap();
        let directory = NetworkDirectory::create(output_directory.path()).unwrap();
        let file_path = directory.path.join("file");
        fs::write(&file_path, "").unwrap();
        assert!(NetworkDirectory::create(output_directory.path()).is_err());
        assert!(file_path.exists());

        drop(directory);
        drop(NetworkDirectory::create(output_directory.path()).unwrap());
        assert!(!file_path.exists());

        fs::rename(file_path.with_file_name(LOCK_FILE_NAME), &file_path).unwrap();
        assert!(NetworkDirectory::create(output_directory.path()).is_err());
        assert!(file_path.exists());
    }

    #[test]
    fn find_launcher_ignores_a_concurrent_caller() {
        let output_directory = tempfile::tempdir().unwrap();
        let find_launcher = || NetworkDirectory::find_launcher(output_directory.path()).unwrap();
        let directory = NetworkDirectory::create(output_directory.path()).unwrap();
        assert_eq!(find_launcher(), Some(std::process::id() as i32));
        let other_caller = File::open(directory.path.join(LOCK_FILE_NAME)).unwrap();
        drop(directory);
        other_caller.lock_shared().unwrap();
        assert_eq!(find_launcher(), None);
    }

    #[test]
    fn get_node_path_stays_inside_the_directory() {
        let output_directory = tempfile::tempdir().unwrap();
        let directory = NetworkDirectory::create(output_directory.path()).unwrap();
        for (alias, expected_name) in [("hub-1", "hub-1"), ("../x", "node.3"), ("/x", "node.3"), ("", "node.3")] {
            assert_eq!(directory.get_node_path(3, alias), directory.path.join("nodes").join(expected_name));
        }
    }
}
