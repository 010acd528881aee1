//! The storage interface, and its implementation in memory.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    sync::{Arc, Mutex, MutexGuard},
};

/// A set of files that are written once.
pub trait Directory: Send + Sync {
    /// Creates or replaces the file `name`, which is durable on return. A failure or a crash may leave any content.
    fn write_file(&self, name: &str, write_content: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>)
    -> io::Result<()>;
    /// The result stays readable after the file is deleted.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadAt>>;
}

pub trait ReadAt: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}

/// A directory for simulations. A clone is an independent copy.
#[derive(Default)]
pub struct MemoryDirectory(Mutex<MemoryState>);

#[derive(Clone, Default)]
struct MemoryState {
    files: BTreeMap<String, Arc<Vec<u8>>>,
    is_full: bool,
}

impl Clone for MemoryDirectory {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock_state().clone()))
    }
}

impl MemoryDirectory {
    pub fn list_files(&self) -> BTreeMap<String, Arc<Vec<u8>>> {
        self.lock_state().files.clone()
    }

    pub fn delete_file(&self, name: &str) {
        self.lock_state().files.remove(name);
    }

    /// While full, a write stores its first half and fails.
    pub fn set_full(&self, is_full: bool) {
        self.lock_state().is_full = is_full;
    }

    fn lock_state(&self) -> MutexGuard<'_, MemoryState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Directory for MemoryDirectory {
    fn write_file(
        &self,
        name: &str,
        write_content: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut content = Vec::new();
        let mut result = write_content(&mut content);
        let mut state = self.lock_state();
        if state.is_full {
            content.truncate(content.len() / 2);
            result = Err(io::ErrorKind::StorageFull.into());
        }
        state.files.insert(name.into(), Arc::new(content));
        result
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadAt>> {
        Ok(self.lock_state().files.get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }
}

impl ReadAt for Vec<u8> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        io::Read::read_exact(&mut self.get(offset as usize..).unwrap_or_default(), buffer)
    }
}
