//! The memory that one node shares with the daemon: a header, and a stream of frames in each direction.
//!
//! The other process can write anything here at any time. Each end therefore keeps its own position in private memory,
//! bounds the other's, and parses only a private copy of the bytes.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Write},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::SeqCst},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, SealFlags};

use crate::protocol::MAX_ENTRY_BYTES;

const MIN_RING_BYTES: usize = 4 << 10;
const MAX_RING_BYTES: usize = 1 << 20;
/// The ring to the daemon is this many times as large as the other. A ring of adds gives over three of records and messages, and
/// the daemon writes those of one cycle during the next.
const OUTPUT_RING_FACTOR: usize = 8;
pub const MAX_OUTPUT_RING_BYTES: usize = OUTPUT_RING_FACTOR * MAX_RING_BYTES;
/// Beyond this offset, the writer of an empty ring returns to its start. A small node then touches only a few pages.
const REWIND_OFFSET: u64 = 2 << 10;
const HEADER_BYTES: usize = size_of::<Header>();
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// The bytes written to a ring and read from it so far.
#[repr(C)]
pub struct Positions {
    pub written: AtomicU64,
    pub read: AtomicU64,
}

impl Positions {
    pub fn has_unread_bytes(&self) -> bool {
        self.written.load(SeqCst) != self.read.load(SeqCst)
    }
}

/// All but the last field share one cache line, because a node that wakes has none of it in its cache.
#[repr(C, align(64))]
pub struct Header {
    /// By [`Direction`].
    pub positions: [Positions; 2],
    /// The entries of the tail before this index are durable.
    pub durable_count: AtomicU64,
    /// The node is woken once `durable_count` reaches it.
    pub awaited_count: AtomicU64,
    pub wake_at_ms: AtomicU64,
    /// The node sets it after its cycle. Whoever clears it starts the next one.
    pub is_node_waiting: AtomicU32,
    /// The daemon sets it before it stops polling. A node that clears it signals the daemon.
    pub is_daemon_waiting: AtomicU32,
    /// The start and the end of the newest write with an entry of this node. Only a node that traces reads it.
    pub last_write_us: [AtomicU64; 2],
}

#[derive(Clone, Copy)]
pub enum Direction {
    ToDaemon,
    ToNode,
}

pub struct Region {
    memory: MmapRaw,
    /// Of the ring to the node, which comes first. It is a power of two.
    ring_bytes: usize,
}

impl Region {
    /// The seals keep the node from shrinking the file, which would end the daemon with SIGBUS.
    pub fn create_file(ring_bytes: usize) -> io::Result<File> {
        let file =
            File::from(rustix::fs::memfd_create("sablewire-host", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        let ring_bytes = ring_bytes.clamp(MIN_RING_BYTES, MAX_RING_BYTES).next_power_of_two();
        file.set_len((HEADER_BYTES + (1 + OUTPUT_RING_FACTOR) * ring_bytes) as u64)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok(file)
    }

    /// Accepts only a file that `create_file` could have returned.
    pub fn map_file(file: &File) -> io::Result<Arc<Self>> {
        // A file of huge pages can be sealed too, but a fault in it can fail.
        let is_sealed = rustix::fs::fcntl_get_seals(file)?.contains(SealFlags::SHRINK)
            && rustix::fs::fstatfs(file)?.f_type == TMPFS_MAGIC;
        let memory = MmapRaw::map_raw(file)?;
        let ring_bytes = memory.len().saturating_sub(HEADER_BYTES) / (1 + OUTPUT_RING_FACTOR);
        if !is_sealed || !ring_bytes.is_power_of_two() || ring_bytes > MAX_RING_BYTES {
            return Err(build_data_error(format!(
                "the shared memory is not sealed, or has invalid ring_bytes {ring_bytes}"
            )));
        }
        Ok(Arc::new(Self { memory, ring_bytes }))
    }

    fn get_ring_bytes(&self, direction: Direction) -> usize {
        match direction {
            Direction::ToDaemon => OUTPUT_RING_FACTOR * self.ring_bytes,
            Direction::ToNode => self.ring_bytes,
        }
    }

    /// Returns a position at the start of the ring. It is more than a ring after `position`, which tells the reader.
    fn rewind_position(&self, direction: Direction, position: u64) -> u64 {
        let ring_bytes = self.get_ring_bytes(direction) as u64;
        position.next_multiple_of(ring_bytes) + ring_bytes
    }

    #[allow(unsafe_code)]
    pub fn get_header(&self) -> &Header {
        // SAFETY: the mapping is page-aligned, is longer than a `Header`, and lives as long as `self`. Every field is an
        // atomic integer, for which any bytes are valid and concurrent writes are allowed.
        unsafe { &*self.memory.as_ptr().cast() }
    }

    /// Returns the two parts of `length` bytes from `position` on: where each is in the ring, and in those bytes.
    fn locate_bytes(&self, direction: Direction, position: u64, length: usize) -> [(*mut u8, Range<usize>); 2] {
        let ring_bytes = self.get_ring_bytes(direction);
        assert!(length <= ring_bytes);
        let preceding_bytes = if let Direction::ToDaemon = direction { self.ring_bytes } else { 0 };
        let start = self.memory.as_mut_ptr().wrapping_add(HEADER_BYTES + preceding_bytes);
        let offset = position as usize & (ring_bytes - 1);
        let first_length = length.min(ring_bytes - offset);
        [(start.wrapping_add(offset), 0..first_length), (start, first_length..length)]
    }
}

pub fn build_data_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Keeps what does not fit the ring, so a frame can have any length.
pub struct FrameWriter {
    region: Arc<Region>,
    direction: Direction,
    position: u64,
    /// Of the last return to the start, which the reader may not have seen yet.
    rewind_position: u64,
    overflow: VecDeque<u8>,
}

impl FrameWriter {
    pub fn new(region: Arc<Region>, direction: Direction) -> Self {
        Self { region, direction, position: 0, rewind_position: 0, overflow: VecDeque::new() }
    }

    /// The reader sees it after [`Self::publish_frames`].
    pub fn push_frame(&mut self, header: &impl BorshSerialize, payload: [&[u8]; 2]) {
        write_frame(self, header, payload);
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        let length = if self.overflow.is_empty() { self.copy_to_ring(bytes) } else { 0 };
        if length < bytes.len() {
            self.overflow.extend(&bytes[length..]);
        }
    }

    pub fn publish_frames(&mut self) {
        if !self.overflow.is_empty() {
            let mut overflow = std::mem::take(&mut self.overflow);
            while let length @ 1.. = self.copy_to_ring(overflow.as_slices().0) {
                overflow.drain(..length);
            }
            if !overflow.is_empty() {
                self.overflow = overflow;
            }
        }
        self.region.get_header().positions[self.direction as usize].written.store(self.position, SeqCst);
    }

    pub fn is_full(&self) -> bool {
        !self.overflow.is_empty()
    }

    /// Returns the length of the prefix that fitted.
    #[allow(unsafe_code)]
    fn copy_to_ring(&mut self, bytes: &[u8]) -> usize {
        let read_position = self.region.get_header().positions[self.direction as usize].read.load(SeqCst);
        let ring_bytes = self.region.get_ring_bytes(self.direction) as u64;
        if read_position == self.position && self.position & (ring_bytes - 1) > REWIND_OFFSET && !bytes.is_empty() {
            self.position = self.region.rewind_position(self.direction, self.position);
            self.rewind_position = self.position;
        }
        let free_bytes = ring_bytes.saturating_sub(self.position.wrapping_sub(read_position.max(self.rewind_position)));
        let length = bytes.len().min(free_bytes as usize);
        for (address, range) in self.region.locate_bytes(self.direction, self.position, length) {
            // SAFETY: `locate_bytes` returns parts of the mapping, to which no reference exists.
            unsafe { address.copy_from_nonoverlapping(bytes[range.clone()].as_ptr(), range.len()) };
        }
        self.position += length as u64;
        length
    }
}

impl Write for FrameWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.push_bytes(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.publish_frames();
        Ok(())
    }
}

/// Writes the length of the rest as a `u32`, `header`, and both parts of `payload`. `output` must accept everything.
pub fn write_frame(output: &mut impl Write, header: &impl BorshSerialize, payload: [&[u8]; 2]) {
    let mut prefix = io::Cursor::new([0; 40]);
    (0_u32, header).serialize(&mut prefix).expect("a header has at most 36 bytes");
    let (prefix_length, mut prefix) = (prefix.position() as usize, prefix.into_inner());
    let length = prefix_length - size_of::<u32>() + payload[0].len() + payload[1].len();
    prefix[..size_of::<u32>()]
        .copy_from_slice(&u32::try_from(length).expect("a frame is shorter than 4 GiB").to_le_bytes());
    [&prefix[..prefix_length], payload[0], payload[1]]
        .iter()
        .try_for_each(|part| output.write_all(part))
        .expect("the output is in memory");
}

/// Passes each complete frame of `bytes` to `handle`, and returns the remainder.
pub fn split_frames<H: BorshDeserialize>(
    mut bytes: &[u8],
    mut handle: impl FnMut(H, &[u8]) -> io::Result<()>,
) -> io::Result<&[u8]> {
    while let Some((prefix, body)) = bytes.split_first_chunk() {
        let frame_length = u32::from_le_bytes(*prefix) as usize;
        if frame_length > MAX_ENTRY_BYTES {
            return Err(build_data_error(format!("a frame of {frame_length} bytes exceeds {MAX_ENTRY_BYTES}")));
        }
        let Some((mut frame, remainder)) = body.split_at_checked(frame_length) else { break };
        handle(H::deserialize(&mut frame)?, frame)?;
        bytes = remainder;
    }
    Ok(bytes)
}

pub struct FrameReader {
    region: Arc<Region>,
    direction: Direction,
    position: u64,
    partial_frame: Vec<u8>,
}

impl FrameReader {
    pub fn new(region: Arc<Region>, direction: Direction) -> Self {
        Self { region, direction, position: 0, partial_frame: Vec::new() }
    }

    pub fn has_unread_bytes(&self) -> bool {
        self.region.get_header().positions[self.direction as usize].written.load(SeqCst) != self.position
    }

    /// Empties the ring once, and passes each complete frame to `handle`. Returns whether it held half of the smaller ring or more.
    /// `buffer` is scratch space. After an error, drop the reader.
    #[allow(unsafe_code)]
    pub fn read_frames<H: BorshDeserialize>(
        &mut self,
        buffer: &mut Vec<u8>,
        handle: impl FnMut(H, &[u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        let positions = &self.region.get_header().positions[self.direction as usize];
        let written_position = positions.written.load(SeqCst);
        let ring_bytes = self.region.get_ring_bytes(self.direction) as u64;
        if written_position.wrapping_sub(self.position) > ring_bytes {
            self.position = self.region.rewind_position(self.direction, self.position);
        }
        let length = match written_position.wrapping_sub(self.position) {
            0 => return Ok(false),
            length if length <= ring_bytes => length as usize,
            length => return Err(build_data_error(format!("{length} unread bytes exceed the ring"))),
        };
        let mut partial_frame = std::mem::take(&mut self.partial_frame);
        buffer.clear();
        let buffer = if partial_frame.is_empty() { buffer } else { &mut partial_frame };
        buffer.reserve(length);
        for (address, range) in self.region.locate_bytes(self.direction, self.position, length) {
            // SAFETY: `locate_bytes` returns parts of the mapping, and `buffer` has room for both. A concurrent write can
            // only change which bytes are copied.
            unsafe {
                address.copy_to_nonoverlapping(buffer.as_mut_ptr().add(buffer.len()), range.len());
                buffer.set_len(buffer.len() + range.len());
            }
        }
        self.position += length as u64;
        positions.read.store(self.position, SeqCst);

        let unread = split_frames(buffer, handle)?;
        self.partial_frame = if unread.len() == buffer.len() { std::mem::take(buffer) } else { unread.to_vec() };
        Ok(2 * length >= self.region.ring_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ring() -> (Arc<Region>, FrameWriter, FrameReader) {
        let file = Region::create_file(0).unwrap();
        assert!(file.set_len(0).is_err(), "the file is sealed");
        let [first, second] = [(); 2].map(|()| Region::map_file(&file).unwrap());
        (Arc::clone(&first), FrameWriter::new(first, Direction::ToNode), FrameReader::new(second, Direction::ToNode))
    }

    #[test]
    fn frames_of_any_length_arrive_in_order() {
        let (region, mut writer, mut reader) = create_ring();
        let lengths = [0, 1, 4000, 90, MIN_RING_BYTES - 5, 5 * MIN_RING_BYTES, 7, 3000, 3000];
        let expected: Vec<_> = (0_u8..).zip(lengths).map(|(index, length)| (index, vec![index; length])).collect();
        expected
            .iter()
            .for_each(|(index, payload)| writer.push_frame(index, payload.split_at(payload.len() / 2).into()));
        let mut frames = Vec::new();
        writer.publish_frames();
        while region.get_header().positions[Direction::ToNode as usize].has_unread_bytes() {
            let collect = |index: u8, payload: &[u8]| {
                frames.push((index, payload.to_vec()));
                Ok(())
            };
            reader.read_frames(&mut Vec::new(), collect).unwrap();
            writer.publish_frames();
        }
        assert!(frames == expected && !writer.is_full());
    }

    #[test]
    fn full_rings_do_not_overlap() {
        let (region, writer, reader) = create_ring();
        let output_writer = FrameWriter::new(Arc::clone(&region), Direction::ToDaemon);
        let output_reader = FrameReader::new(region, Direction::ToDaemon);
        let mut rings = [(writer, reader, 1), (output_writer, output_reader, OUTPUT_RING_FACTOR)];
        for (writer, _, factor) in &mut rings {
            writer.push_frame(&(), [&vec![*factor as u8; *factor * MIN_RING_BYTES - size_of::<u32>()], &[]]);
            assert!(!writer.is_full());
            writer.push_bytes(&[0]);
            writer.publish_frames();
            assert!(writer.is_full());
        }
        for (_, mut reader, factor) in rings {
            let mut bytes = Vec::new();
            reader.read_frames(&mut Vec::new(), |(), payload| bytes.write_all(payload)).unwrap();
            assert_eq!(bytes, vec![factor as u8; factor * MIN_RING_BYTES - size_of::<u32>()]);
        }
    }

    #[test]
    fn empty_ring_returns_to_its_start() {
        let (_, mut writer, mut reader) = create_ring();
        for index in 0..4_u8 {
            writer.push_frame(&index, [&[index; 2495], &[]]);
            writer.publish_frames();
            assert_eq!(writer.position % MIN_RING_BYTES as u64, 2500);
            let mut frames = Vec::new();
            reader.read_frames(&mut Vec::new(), |_: u8, payload| frames.write_all(payload)).unwrap();
            assert_eq!(frames, [index; 2495]);
        }
    }

    #[test]
    fn forged_positions_reach_nothing_outside_the_ring() {
        for position in [2 * MIN_RING_BYTES as u64 + 1, u64::MAX / 2] {
            let (region, mut writer, mut reader) = create_ring();
            let positions = &region.get_header().positions[Direction::ToNode as usize];
            positions.written.store(position, SeqCst);
            assert!(reader.read_frames(&mut Vec::new(), |_: u8, _| Ok(())).is_err());
            positions.read.store(position, SeqCst);
            writer.push_bytes(&[1]);
            assert!(writer.is_full());
        }
    }
}
