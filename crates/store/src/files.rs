//! File operations of the daemons. What they create is durable, and only its owner can read it.

use std::{
    fs::{DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use rustix::{
    fs::Advice,
    process::{Resource, Rlimit, getrlimit, setrlimit},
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
    file.write_all(content).map_err(explain_write_error)?;
    persist_file(file, path)
}

/// Creates or replaces `path` atomically.
pub fn replace_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = create_temporary_sibling(path)?;
    file.write_all(content).map_err(explain_write_error)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_parent_directory(path)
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

/// Durably gives the content of `path` the new name `target_path`: by a hard link, or on another volume by a copy.
pub fn link_or_copy_file(path: &Path, target_path: &Path) -> io::Result<()> {
    match std::fs::hard_link(path, target_path) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => copy_file(path, target_path),
        result => result.and_then(|()| sync_parent_directory(target_path)),
    }
}

/// Creates `target_path` atomically. Fails if it exists.
pub fn copy_file(path: &Path, target_path: &Path) -> io::Result<()> {
    let mut file = create_temporary_sibling(target_path)?;
    io::copy(&mut File::open(path)?, file.as_file_mut()).map_err(explain_write_error)?;
    persist_file(file, target_path).map(drop)
}

pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path)?)?.sync_all()
}

pub fn get_parent_directory(path: &Path) -> io::Result<PathBuf> {
    let mut directory = std::path::absolute(path)?;
    directory.pop();
    Ok(directory)
}

/// Call it before recovery reads `file`: after a failed sync, Linux keeps the unwritten pages and marks them clean.
pub fn drop_cached_pages(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

/// Names `ulimit -f` if it caused `error`. The process must ignore `SIGXFSZ` to get such an error.
pub fn explain_write_error(error: io::Error) -> io::Error {
    match getrlimit(Resource::Fsize).current {
        Some(limit) if error.kind() == io::ErrorKind::FileTooLarge => {
            io::Error::new(error.kind(), format!("the file size limit (`ulimit -f`) of {limit} bytes is reached"))
        }
        _ => error,
    }
}

/// Raises the soft limit on file descriptors to the hard limit, and returns that.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}
