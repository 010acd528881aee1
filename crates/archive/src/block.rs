//! Sorted items in checksummed blocks. A block is a concatenation of Borsh values.

use std::{
    cmp::Reverse,
    io::{self, Write},
    ops::{Range, RangeInclusive},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{NewRecord, ReadAt, filter::compute_fingerprint};

pub(crate) trait Item: BorshSerialize + BorshDeserialize {
    /// A block ends with the item that reaches this length.
    const BLOCK_BYTES: usize;
    fn get_search_key(&self) -> u64;
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub index: u64,
    pub expires_at_ms: u64,
    pub value: Vec<u8>,
}

impl Item for Record {
    const BLOCK_BYTES: usize = 16 << 10;

    fn get_search_key(&self) -> u64 {
        self.index
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyEntry {
    pub fingerprint: u64,
    index: u64,
}

impl KeyEntry {
    /// Set in `index` if `fingerprint` is a record's sequence number. Such entries are in order, and not in the filter.
    const SEQUENCE_FLAG: u64 = 1 << 63;

    pub fn list_for_record(record: &NewRecord) -> impl Iterator<Item = Self> {
        let index = record.index;
        let sequence = record.sequence.map(|fingerprint| Self { fingerprint, index: index | Self::SEQUENCE_FLAG });
        record.keys.iter().map(move |key| Self { fingerprint: compute_fingerprint(key), index }).chain(sequence)
    }

    pub fn is_sequence(&self) -> bool {
        self.index & Self::SEQUENCE_FLAG != 0
    }

    pub fn get_record_index(&self) -> u64 {
        self.index & !Self::SEQUENCE_FLAG
    }

    /// The newest record of a key comes first.
    pub fn get_sort_key(&self) -> (u64, Reverse<u64>) {
        (self.fingerprint, Reverse(self.index))
    }
}

impl Item for KeyEntry {
    /// Each false positive of a filter reads one block.
    const BLOCK_BYTES: usize = 4 << 10;

    fn get_search_key(&self) -> u64 {
        self.fingerprint
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BlockInfo {
    last_key: u64,
    end_offset: u32,
    checksum: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockTable {
    start_offset: u64,
    blocks: Vec<BlockInfo>,
}

impl BlockTable {
    /// Writes the sorted `items` to `writer`, whose position is `start_offset`.
    pub fn write_blocks<T: Item>(
        writer: &mut dyn Write,
        start_offset: u64,
        items: impl Iterator<Item = T>,
    ) -> io::Result<Self> {
        let (mut table, mut block, mut items) =
            (Self { start_offset, blocks: Vec::new() }, Vec::new(), items.peekable());
        while let Some(item) = items.next() {
            item.serialize(&mut block)?;
            if block.len() >= T::BLOCK_BYTES || items.peek().is_none() {
                let end_offset = table.get_end_offset() + block.len() as u64;
                table.blocks.push(BlockInfo {
                    last_key: item.get_search_key(),
                    end_offset: end_offset.try_into().map_err(|_| io::ErrorKind::FileTooLarge)?,
                    checksum: crc32fast::hash(&block),
                });
                writer.write_all(&block)?;
                block.clear();
            }
        }
        Ok(table)
    }

    pub fn get_end_offset(&self) -> u64 {
        self.get_block_offset(self.blocks.len())
    }

    /// Returns the indices of the blocks that have an item with `start_key` or a higher one.
    pub fn find_blocks_from(&self, start_key: u64) -> Range<usize> {
        self.blocks.partition_point(|block| block.last_key < start_key)..self.blocks.len()
    }

    pub fn get_key_range(&self, block_index: usize) -> RangeInclusive<u64> {
        self.blocks[..block_index].last().map_or(0, |block| block.last_key + 1)..=self.blocks[block_index].last_key
    }

    pub fn read_block(&self, file: &dyn ReadAt, block_index: usize) -> io::Result<Vec<u8>> {
        let (offset, info) = (self.get_block_offset(block_index), &self.blocks[block_index]);
        let block = read_range(file, offset..info.end_offset.into())?;
        if crc32fast::hash(&block) != info.checksum {
            return Err(io::Error::other(format!("checksum mismatch in the block at offset {offset}")));
        }
        Ok(block)
    }

    fn get_block_offset(&self, block_index: usize) -> u64 {
        self.blocks[..block_index].last().map_or(self.start_offset, |block| block.end_offset.into())
    }
}

pub(crate) fn decode_block<T: Item>(mut block: &[u8]) -> io::Result<Vec<T>> {
    std::iter::from_fn(|| (!block.is_empty()).then(|| T::deserialize(&mut block))).collect()
}

pub(crate) fn read_range(file: &dyn ReadAt, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes)
}
