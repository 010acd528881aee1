//! Writes most of a large snapshot while records are still appended.
//!
//! Its first block, with the header, is written last. Until then, recovery sees in that file only an older generation,
//! as it does after a torn snapshot.

use std::{fs::File, os::unix::fs::FileExt};

use super::Wal;
use crate::{
    Segment, Storage, StoreError,
    frame::{FrameId, HEADER_LENGTH, SNAPSHOT_INDEX, encode_header_with_checksum},
};

/// An append can wait for one such write.
const CHUNK_BYTES: usize = 1 << 20;

/// The next snapshot of a [`Wal`], for any thread. The log must write no other snapshot while this exists.
pub struct StagedSnapshot {
    file: File,
    generation: u64,
    alignment: usize,
    checksum: crc32fast::Hasher,
    /// The payload in the frame's first block.
    head: Vec<u8>,
    /// The offset in the file up to which the payload after `head` is durable, and the payload from there on.
    end_offset: usize,
    tail: Vec<u8>,
}

impl StagedSnapshot {
    /// Appends `bytes` to the snapshot, and writes whole chunks of it.
    pub fn write_bytes(&mut self, mut bytes: &[u8]) -> Result<(), StoreError> {
        let mut buffer = Vec::new();
        while !bytes.is_empty() {
            let chunk =
                bytes.split_off(..bytes.len().min(CHUNK_BYTES - self.tail.len())).expect("the range is in bounds");
            self.buffer_bytes(chunk);
            if self.tail.len() == CHUNK_BYTES {
                buffer.resize(CHUNK_BYTES + self.alignment, 0);
                let padding_length = buffer.as_ptr().addr().wrapping_neg() % self.alignment;
                let aligned_bytes = &mut buffer[padding_length..][..CHUNK_BYTES];
                aligned_bytes.copy_from_slice(&self.tail);
                (self.file.write_all_at(aligned_bytes, self.end_offset as u64).and_then(|()| self.file.sync_data()))
                    .map_err(StoreError::wrap_io("write", Segment::from_generation(self.generation)))?;
                self.end_offset += CHUNK_BYTES;
                self.tail.clear();
            }
        }
        Ok(())
    }

    fn buffer_bytes(&mut self, bytes: &[u8]) {
        let (head, tail) = bytes.split_at(bytes.len().min(self.alignment - HEADER_LENGTH - self.head.len()));
        self.checksum.update(bytes);
        self.head.extend_from_slice(head);
        self.tail.extend_from_slice(tail);
    }
}

impl Wal {
    pub fn stage_snapshot(&self) -> Result<StagedSnapshot, StoreError> {
        if self.is_poisoned {
            return Err(StoreError::Poisoned);
        }
        let (generation, alignment) = (self.next_id.generation + 1, self.storage.get_alignment());
        let segment = Segment::from_generation(generation);
        let file = self.storage.duplicate_file(segment).map_err(StoreError::wrap_io("duplicate", segment))?;
        let (checksum, head, tail) = Default::default();
        Ok(StagedSnapshot { file, generation, alignment, checksum, head, end_offset: alignment, tail })
    }

    /// Like [`Self::write_snapshot`], for the bytes of `staged` followed by `suffix`.
    pub fn finish_snapshot(&mut self, mut staged: StagedSnapshot, suffix: &[u8]) -> Result<(), StoreError> {
        assert_eq!(staged.generation, self.next_id.generation + 1, "another snapshot was written meanwhile");
        staged.buffer_bytes(suffix);
        let StagedSnapshot { generation, alignment, checksum, head, end_offset, tail, .. } = staged;
        let (segment, tail_length) = (Segment::from_generation(generation), tail.len().next_multiple_of(alignment));
        let snapshot_length = head.len() + (end_offset - alignment) + tail.len();
        let id = FrameId { generation, index: SNAPSHOT_INDEX, ..self.next_id };
        let header = encode_header_with_checksum(id, snapshot_length, checksum.finalize())?;
        self.poison_on_error(|wal| {
            wal.start_generation(snapshot_length)?;
            wal.write_padded(segment, end_offset, [&[], &tail], tail_length)?;
            wal.write_padded(segment, 0, [&header, &head], alignment)?;
            (wal.next_offset, wal.snapshot_length) = (end_offset + tail_length, snapshot_length);
            wal.segment_lengths[segment as usize] = wal.segment_lengths[segment as usize].max(wal.next_offset);
            wal.next_id.index += 1;
            wal.write_frame(&[])
        })
    }
}
