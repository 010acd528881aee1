//! An exclusive lock that ends when it is dropped.

use std::{
    fs::{File, TryLockError},
    ops::Deref,
};

/// Closing the file would not suffice: a child that another thread has forked shares the lock until its `execve`.
#[derive(Debug)]
pub(crate) struct LockedFile(File);

impl LockedFile {
    pub fn try_new(file: File) -> Result<Self, TryLockError> {
        file.try_lock().map(|()| Self(file))
    }
}

impl Deref for LockedFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_ends_although_a_duplicate_of_its_descriptor_remains() {
        let directory = tempfile::tempdir().unwrap();
        let try_lock = || LockedFile::try_new(File::open(directory.path()).unwrap());
        let lock = try_lock().unwrap();
        let _duplicate = lock.try_clone().unwrap();
        assert!(try_lock().is_err());
        drop(lock);
        assert!(try_lock().is_ok());
    }
}
