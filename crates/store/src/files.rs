//! Durable creation of files and directories that only their owner can read.

use std::{
    fs::{DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

/// Durably creates `directory` and its missing ancestors with mode 0700. Does nothing if it exists.
pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    let directory = &std::path::absolute(directory)?;
    let Some(parent) = directory.parent().filter(|_| !directory.is_dir()) else { return Ok(()) };
    create_private_directory(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    File::open(parent)?.sync_all()
}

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
