//! An in-memory disk for the real WAL and result archives, with power loss, crash points and exhaustion.

use std::{
    cell::RefCell,
    io,
    ops::{Deref, DerefMut},
    rc::Rc,
    sync::Arc,
};

use rand::Rng;
use sablewire_archive::MemoryDirectory;
use sablewire_store::{SECTOR_SIZE, Segment, Storage};

#[derive(Clone)]
struct UnsyncedWrite {
    offset: usize,
    /// The overwritten bytes, with zeros for those beyond `previous_length`.
    previous_bytes: Vec<u8>,
    previous_length: usize,
}

#[derive(Clone, Default)]
struct DiskState {
    contents: [Vec<u8>; 2],
    unsynced_writes: [Vec<UnsyncedWrite>; 2],
    boundaries_until_crash: Option<u64>,
    is_full: bool,
    has_result_write_fault: bool,
}

impl DiskState {
    fn cross_boundary(&mut self) -> io::Result<()> {
        let is_crash_point = self.boundaries_until_crash == Some(0);
        self.boundaries_until_crash = self.boundaries_until_crash.and_then(|count| count.checked_sub(1));
        if is_crash_point { Err(io::Error::other("injected crash")) } else { Ok(()) }
    }
}

/// A copy of a disk. It dereferences to the two files of the WAL.
#[derive(Clone, Default)]
pub struct DiskImage {
    wal: [Vec<u8>; 2],
    results: MemoryDirectory,
}

impl From<[Vec<u8>; 2]> for DiskImage {
    fn from(wal: [Vec<u8>; 2]) -> Self {
        Self { wal, results: MemoryDirectory::default() }
    }
}

impl Deref for DiskImage {
    type Target = [Vec<u8>; 2];

    fn deref(&self) -> &Self::Target {
        &self.wal
    }
}

impl DerefMut for DiskImage {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.wal
    }
}

/// A handle to a simulated disk. Clones share the disk.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Rc<RefCell<DiskState>>, Arc<MemoryDirectory>);

impl SimulatedDisk {
    pub fn from_contents(image: impl Into<DiskImage>) -> Self {
        let DiskImage { wal: contents, results } = image.into();
        Self(Rc::new(RefCell::new(DiskState { contents, ..DiskState::default() })), Arc::new(results))
    }

    pub fn get_contents(&self) -> DiskImage {
        DiskImage { wal: self.0.borrow().contents.clone(), results: MemoryDirectory::clone(&self.1) }
    }

    pub fn result_directory(&self) -> Arc<MemoryDirectory> {
        self.1.clone()
    }

    pub(crate) fn replace_result_directory(&mut self, directory: Arc<MemoryDirectory>) {
        self.1 = directory;
    }

    /// Like [`Self::set_full`], for the result files only.
    pub fn set_result_write_fault(&self, has_fault: bool) {
        self.0.borrow_mut().has_result_write_fault = has_fault;
    }

    pub(crate) fn refuses_result_writes(&self) -> bool {
        self.0.borrow().is_full || self.0.borrow().has_result_write_fault
    }

    /// Fails the operation at the write boundary after the next `boundary_count` ones. A durable write has three
    /// boundaries: before the write, between the write and its sync, and after the sync.
    pub fn set_crash_point(&self, boundary_count: Option<u64>) {
        self.0.borrow_mut().boundaries_until_crash = boundary_count;
    }

    /// While full, a write stores its first half and fails. As on a copy-on-write file system, overwrites fail too.
    pub fn set_full(&self, is_full: bool) {
        self.0.borrow_mut().is_full = is_full;
    }

    /// Undoes every unsynced write, and returns whether there was one.
    pub fn drop_unsynced_writes(&self) -> bool {
        let state = &mut *self.0.borrow_mut();
        let has_unsynced_write = state.unsynced_writes.iter().any(|writes| !writes.is_empty());
        for (content, writes) in state.contents.iter_mut().zip(&mut state.unsynced_writes) {
            for write in writes.drain(..).rev() {
                content
                    .iter_mut()
                    .skip(write.offset)
                    .zip(write.previous_bytes)
                    .for_each(|(byte, previous)| *byte = previous);
                content.truncate(write.previous_length);
            }
        }
        has_unsynced_write
    }

    /// Leaves each unsynced write complete, lost or torn. Each sector of a torn write is new, old or partly garbage.
    pub fn lose_power(&self, rng: &mut impl Rng) {
        let state = &mut *self.0.borrow_mut();
        for (content, writes) in state.contents.iter_mut().zip(&mut state.unsynced_writes) {
            for write in writes.drain(..).rev() {
                let loss_probability = [0.0, 0.5, 1.0][rng.random_range(0..3)];
                let sectors = content.get_mut(write.offset..).unwrap_or_default().chunks_exact_mut(SECTOR_SIZE);
                for (sector, previous_sector) in sectors.zip(write.previous_bytes.chunks_exact(SECTOR_SIZE)) {
                    if !rng.random_bool(loss_probability) {
                        continue;
                    }
                    if loss_probability < 1.0 && rng.random_bool(0.3) {
                        let intact_length = rng.random_range(0..SECTOR_SIZE);
                        rng.fill(&mut sector[intact_length..]);
                    } else {
                        sector.copy_from_slice(previous_sector);
                    }
                }
                if rng.random_bool(loss_probability) {
                    content.truncate(write.previous_length);
                }
            }
        }
    }
}

impl Storage for SimulatedDisk {
    fn get_alignment(&self) -> usize {
        SECTOR_SIZE
    }

    fn read_segment(&mut self, segment: Segment) -> io::Result<Vec<u8>> {
        Ok(self.0.borrow().contents[segment as usize].clone())
    }

    fn write_at(&mut self, segment: Segment, offset: usize, mut bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.0.borrow_mut();
        state.cross_boundary()?;
        if state.is_full {
            bytes = &bytes[..bytes.len() / SECTOR_SIZE / 2 * SECTOR_SIZE];
        }
        let content = &mut state.contents[segment as usize];
        let previous_length = content.len();
        content.extend_from_slice(&vec![0; (offset + bytes.len()).saturating_sub(previous_length)]);
        let target = &mut content[offset..][..bytes.len()];
        let write = UnsyncedWrite { offset, previous_bytes: target.to_vec(), previous_length };
        state.unsynced_writes[segment as usize].push(write);
        target.copy_from_slice(bytes);
        if state.is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync_segment(&mut self, segment: Segment) -> io::Result<()> {
        let state = &mut *self.0.borrow_mut();
        if state.unsynced_writes[segment as usize].is_empty() {
            return Ok(());
        }
        state.cross_boundary()?;
        state.unsynced_writes[segment as usize].clear();
        state.cross_boundary()
    }

    fn truncate_segment(&mut self, segment: Segment, length: usize) -> io::Result<()> {
        let state = &mut *self.0.borrow_mut();
        state.cross_boundary()?;
        state.contents[segment as usize].truncate(length);
        Ok(())
    }
}
