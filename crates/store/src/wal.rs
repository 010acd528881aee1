//! Appends records and switches generations at each snapshot.

mod staged;

use std::path::Path;

pub use self::staged::StagedSnapshot;
use crate::frame::{COMMIT_MARKER_INDEX, FrameId, HEADER_LENGTH, SNAPSHOT_INDEX, encode_header};
use crate::recovery::{decode_log, has_torn_snapshot};
use crate::{FileStorage, Recovered, Segment, Storage, StoreError, SyncMode};

const MAX_GROWTH_BYTES: usize = 1 << 20;
/// A larger write buffer is freed after use.
const MAX_RETAINED_BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalOptions {
    pub sync_mode: SyncMode,
    /// No snapshot is due before the records occupy this many bytes, and twice the size of the last snapshot.
    pub min_log_bytes: usize,
    /// No snapshot is due before this many records, so the log of a writer with large batches grows in proportion.
    pub min_record_count: u64,
    /// Overrides `min_record_count` once the records occupy this many bytes. Bounds the recovery time.
    pub max_log_bytes: usize,
    /// Beyond `min_log_bytes`, a file grows by this many zeroed bytes or by a quarter, whichever is more.
    pub min_growth_bytes: usize,
}

impl Default for WalOptions {
    fn default() -> Self {
        Self {
            sync_mode: SyncMode::default(),
            min_log_bytes: 320 << 10,
            min_record_count: 256,
            max_log_bytes: 16 << 20,
            min_growth_bytes: 64 << 10,
        }
    }
}

/// The newest snapshot of a log, and the records after it.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogSize {
    pub snapshot_bytes: usize,
    pub record_bytes: usize,
    pub record_count: u64,
}

impl LogSize {
    pub fn is_snapshot_due(self, options: &WalOptions) -> bool {
        self.record_bytes >= options.min_log_bytes.max(2 * self.snapshot_bytes)
            && (self.record_count >= options.min_record_count || self.record_bytes >= options.max_log_bytes)
    }
}

/// The end of a log. It increases with every record and snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct WalPosition {
    pub(crate) generation: u64,
    pub(crate) frame_index: u64,
    /// The bytes that follow in a shared log.
    pub(crate) tail_length: u64,
}

impl WalPosition {
    /// Returns whether `self` is `earlier`, or follows it by one record or one snapshot.
    pub(crate) fn is_within_one_write_of(self, earlier: Self) -> bool {
        let Self { generation, frame_index, .. } = earlier;
        let frames =
            [(generation, frame_index), (generation, frame_index + 1), (generation + 1, COMMIT_MARKER_INDEX + 1)];
        self >= earlier && frames.contains(&(self.generation, self.frame_index))
    }

    /// Returns whether the log has no snapshot and no record.
    pub(crate) fn is_initial(self) -> bool {
        self == Self { generation: 0, frame_index: COMMIT_MARKER_INDEX + 1, tail_length: 0 }
    }
}

/// A write-ahead log. After a failed write, every later write fails with [`StoreError::Poisoned`].
#[derive(Debug)]
pub struct Wal<S = FileStorage> {
    storage: S,
    options: WalOptions,
    pub(crate) next_id: FrameId,
    /// Since the snapshot.
    record_count: u64,
    next_offset: usize,
    snapshot_length: usize,
    segment_lengths: [usize; 2],
    buffer: Vec<u8>,
    max_retained_buffer_bytes: usize,
    is_poisoned: bool,
}

impl Wal {
    /// Opens or creates the log in `directory`, which stays locked until the log is dropped.
    pub fn open(directory: impl AsRef<Path>, options: WalOptions) -> Result<(Self, Recovered), StoreError> {
        Self::open_storage(FileStorage::open(directory.as_ref(), options.sync_mode)?, options, rand::random())
    }

    /// Gives the next generation a new file of at least `length` bytes, so that it overwrites nothing.
    pub(crate) fn replace_unused_file(&mut self, length: usize) -> Result<(), StoreError> {
        let segment = Segment::from_generation(self.next_id.generation + 1);
        let length = length.next_multiple_of(self.storage.get_alignment());
        self.segment_lengths[segment as usize] = length;
        self.max_retained_buffer_bytes = MAX_GROWTH_BYTES;
        self.poison_on_error(|wal| {
            wal.storage.replace_file(segment, length).map_err(StoreError::wrap_io("replace", segment))
        })
    }
}

impl<S: Storage> Wal<S> {
    /// Opens the log on `storage`. If it is empty, creates one with `new_log_id`, which peers must not be able to guess.
    pub fn open_storage(mut storage: S, options: WalOptions, new_log_id: u64) -> Result<(Self, Recovered), StoreError> {
        let mut read_durable_content = |segment| {
            storage.sync_segment(segment).map_err(StoreError::wrap_io("sync", segment))?;
            storage.read_segment(segment).map_err(StoreError::wrap_io("read", segment))
        };
        let contents = [read_durable_content(Segment::Even)?, read_durable_content(Segment::Odd)?];
        let alignment = storage.get_alignment();
        let mut wal = Self {
            storage,
            options,
            next_id: FrameId { log_id: new_log_id, generation: 0, index: SNAPSHOT_INDEX },
            record_count: 0,
            next_offset: 0,
            snapshot_length: 0,
            segment_lengths: contents.each_ref().map(Vec::len),
            buffer: Vec::new(),
            max_retained_buffer_bytes: MAX_RETAINED_BUFFER_BYTES,
            is_poisoned: false,
        };
        let mut recovered = Recovered::default();
        if let Some(log) = decode_log(&contents, alignment)? {
            recovered = log.recovered;
            wal.next_id = log.next_id;
            wal.next_offset = log.end_offset.next_multiple_of(alignment);
            wal.snapshot_length = recovered.snapshot.as_ref().map_or(0, Vec::len);
            // A second torn snapshot could supply the missing sectors, and the first would then replace newer records.
            let unused_segment = Segment::from_generation(log.next_id.generation + 1);
            if has_torn_snapshot(&contents[unused_segment as usize], log.next_id.generation) {
                wal.write_padded(unused_segment, 0, [&[], &[]], alignment)?;
            }
        }
        while wal.next_id.index <= COMMIT_MARKER_INDEX {
            wal.append(&[])?;
        }
        wal.record_count = recovered.records.len() as u64;
        Ok((wal, recovered))
    }

    /// Appends `record`, which is durable on return.
    pub fn append(&mut self, record: &[u8]) -> Result<(), StoreError> {
        self.record_count += 1;
        self.poison_on_error(|wal| wal.write_frame(record))
    }

    /// Returns whether the log is long enough for [`Self::write_snapshot`] to be worth its cost.
    pub fn should_snapshot(&self) -> bool {
        self.get_size().is_snapshot_due(&self.options)
    }

    pub fn get_size(&self) -> LogSize {
        let record_bytes = self.next_offset - self.snapshot_length;
        LogSize { snapshot_bytes: self.snapshot_length, record_bytes, record_count: self.record_count }
    }

    pub(crate) fn get_next_payload_offset(&self) -> usize {
        self.next_offset + HEADER_LENGTH
    }

    /// Atomically replaces the previous snapshot and all records with `snapshot`, which is durable on return.
    pub fn write_snapshot(&mut self, snapshot: &[u8]) -> Result<(), StoreError> {
        self.poison_on_error(|wal| {
            wal.start_generation(snapshot.len())?;
            wal.write_frame(snapshot)?;
            wal.snapshot_length = snapshot.len();
            wal.write_frame(&[])
        })
    }

    pub fn get_position(&self) -> WalPosition {
        WalPosition { generation: self.next_id.generation, frame_index: self.next_id.index, tail_length: 0 }
    }

    /// Returns the combined size of both files in bytes.
    pub fn get_disk_usage(&self) -> usize {
        self.segment_lengths.iter().sum()
    }

    fn poison_on_error(&mut self, write: impl FnOnce(&mut Self) -> Result<(), StoreError>) -> Result<(), StoreError> {
        if self.is_poisoned {
            return Err(StoreError::Poisoned);
        }
        write(self).inspect_err(|_| self.is_poisoned = true)
    }

    fn start_generation(&mut self, snapshot_length: usize) -> Result<(), StoreError> {
        let expected_length = self.next_offset.max(self.options.min_log_bytes).max(3 * snapshot_length);
        self.next_id = FrameId { generation: self.next_id.generation + 1, index: SNAPSHOT_INDEX, ..self.next_id };
        self.shrink_segment(expected_length.next_multiple_of(self.storage.get_alignment()))?;
        (self.next_offset, self.snapshot_length, self.record_count) = (0, 0, 0);
        Ok(())
    }

    /// Frees the space that a past burst left in the segment about to be overwritten.
    fn shrink_segment(&mut self, expected_length: usize) -> Result<(), StoreError> {
        let segment = Segment::from_generation(self.next_id.generation);
        if self.segment_lengths[segment as usize] > 2 * expected_length {
            self.storage
                .truncate_segment(segment, expected_length)
                .map_err(StoreError::wrap_io("truncate", segment))?;
            self.segment_lengths[segment as usize] = expected_length;
        }
        Ok(())
    }

    fn write_frame(&mut self, payload: &[u8]) -> Result<(), StoreError> {
        let header = encode_header(self.next_id, payload)?;
        let segment = Segment::from_generation(self.next_id.generation);
        let alignment = self.storage.get_alignment();
        let frame_length = (HEADER_LENGTH + payload.len()).next_multiple_of(alignment);
        let segment_length = &mut self.segment_lengths[segment as usize];
        let mut write_length = frame_length;
        // Growing a file commits metadata, so zeros for the next frames go in the same write. `fallocate` would not
        // help: the first write to an unwritten extent commits metadata too. A snapshot is not padded, because recovery
        // recognizes an interrupted initialization by the file's length.
        if self.next_offset + frame_length > *segment_length && self.next_id.index != SNAPSHOT_INDEX {
            let growth_bytes = (*segment_length / 4).min(MAX_GROWTH_BYTES).max(self.options.min_growth_bytes);
            // A new file reaches `min_log_bytes` in steps, so that an idle writer never pays for all of it.
            let missing_bytes = self.options.min_log_bytes.saturating_sub(self.next_offset);
            let growth_bytes = growth_bytes + missing_bytes.min(4 * self.next_offset);
            write_length += growth_bytes.next_multiple_of(alignment);
        }
        *segment_length = (*segment_length).max(self.next_offset + write_length);
        self.write_padded(segment, self.next_offset, [&header, payload], write_length)?;
        self.next_offset += frame_length;
        self.next_id.index += 1;
        Ok(())
    }

    /// Durably writes `header` and `payload`, followed by zeros up to `length`.
    fn write_padded(
        &mut self,
        segment: Segment,
        offset: usize,
        [header, payload]: [&[u8]; 2],
        length: usize,
    ) -> Result<(), StoreError> {
        let alignment = self.storage.get_alignment();
        if self.buffer.len() < length + alignment {
            self.buffer = vec![0; length + alignment];
        }
        let address = self.buffer.as_ptr().addr();
        let bytes = &mut self.buffer[address.next_multiple_of(alignment) - address..][..length];
        bytes[..header.len()].copy_from_slice(header);
        bytes[header.len()..][..payload.len()].copy_from_slice(payload);
        bytes[header.len() + payload.len()..].fill(0);
        self.storage.write_at(segment, offset, bytes).map_err(StoreError::wrap_io("write", segment))?;
        self.storage.sync_segment(segment).map_err(StoreError::wrap_io("sync", segment))?;
        if self.buffer.len() > self.max_retained_buffer_bytes {
            self.buffer = Vec::new();
        }
        Ok(())
    }
}
