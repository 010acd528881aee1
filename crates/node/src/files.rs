//! Durable creation of files and directories that only their owner can read.

use std::{
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
};

pub use sablewire_store::create_private_directory;

/// Creates `path` atomically, so that no reader sees part of `content`. Fails if it exists.
pub fn create_private_file(path: &Path, content: &[u8]) -> io::Result<File> {
    let mut file = create_temporary_sibling(path)?;
    file.write_all(content)?;
    persist_file(file, path)
}

pub fn create_temporary_sibling(path: &Path) -> io::Result<tempfile::NamedTempFile> {
    tempfile::NamedTempFile::new_in(get_parent_directory(path)?)
}

/// Durably renames `file` to `path`. Fails if that exists.
pub fn persist_file(file: tempfile::NamedTempFile, path: &Path) -> io::Result<File> {
    file.as_file().sync_all()?;
    let file = file.persist_noclobber(path)?;
    sync_parent_directory(path)?;
    Ok(file)
}

pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path)?)?.sync_all()
}

pub fn get_parent_directory(path: &Path) -> io::Result<PathBuf> {
    let mut directory = std::path::absolute(path)?;
    directory.pop();
    Ok(directory)
}
