//! The storage interface, which the file system and the simulated disk implement.

use std::{fmt, io};

/// The smallest write alignment. Every frame starts at a multiple of it.
pub const SECTOR_SIZE: usize = 512;

/// One of the log's two files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Segment {
    Even = 0,
    Odd = 1,
}

impl Segment {
    pub const ALL: [Self; 2] = [Self::Even, Self::Odd];

    pub(crate) fn from_generation(generation: u64) -> Self {
        Self::ALL[(generation % 2) as usize]
    }

    pub fn get_file_name(self) -> &'static str {
        ["wal.0", "wal.1"][self as usize]
    }
}

impl fmt::Display for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_file_name())
    }
}

/// Two growable byte arrays with explicit durability: real files, or the simulator's disk.
pub trait Storage {
    /// Returns the required alignment of a write's offset, length and memory address: a power of two, at least
    /// [`SECTOR_SIZE`].
    fn get_alignment(&self) -> usize;
    fn read_segment(&mut self, segment: Segment) -> io::Result<Vec<u8>>;
    /// Writes `bytes`, extending the segment if necessary. Until `sync_segment` returns, a power loss may leave any
    /// content in the written range.
    fn write_at(&mut self, segment: Segment, offset: usize, bytes: &[u8]) -> io::Result<()>;
    fn sync_segment(&mut self, segment: Segment) -> io::Result<()>;
    fn truncate_segment(&mut self, segment: Segment, length: usize) -> io::Result<()>;
}
