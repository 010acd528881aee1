//! One immutable file: blocks of records by index, blocks of key entries by fingerprint, a table of each kind of block,
//! and a filter of the fingerprints. The tables and the filter stay in memory.

use std::{
    io::{self, Write},
    ops::{Range, RangeInclusive},
    sync::{Arc, OnceLock},
};

use crate::{
    Directory, ReadAt, TimeBounds,
    block::{BlockTable, Item, KeyEntry, Record, decode_block, read_range},
    filter::Filter,
    manifest::SegmentInfo,
};

const EXPIRY_SAMPLE_COUNT: u64 = 1024;
/// The unit in which a disk fails to read.
pub const SECTOR_BYTES: u64 = 4096;

/// Reads skip what is damaged, and record the damage.
pub struct Segment {
    pub(crate) info: SegmentInfo,
    file_name: String,
    /// `None` if the file could not be opened.
    content: Option<Content>,
    damage: OnceLock<String>,
}

struct Content {
    file: Arc<dyn ReadAt>,
    records: BlockTable,
    keys: BlockTable,
    filter: Filter,
}

impl Content {
    fn load(file: Arc<dyn ReadAt>, info: &SegmentInfo) -> io::Result<Self> {
        let tables = read_range(&*file, info.block_table_offset..info.filter_offset)?;
        let filter = Filter(read_range(&*file, info.filter_offset..info.length)?);
        if compute_checksum(&tables, &filter) != info.checksum {
            let offset = info.block_table_offset;
            return Err(io::Error::other(format!("checksum mismatch in the index at offset {offset}")));
        }
        let (records, keys) = borsh::from_slice(&tables)?;
        Ok(Self { file, records, keys, filter })
    }
}

fn compute_checksum(tables: &[u8], filter: &Filter) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(tables);
    hasher.update(&filter.0);
    hasher.finalize()
}

/// Writes the sorted `records` and `keys`. `info` has the ids and the counts, and receives the other fields.
pub(crate) fn write_segment(
    writer: &mut dyn Write,
    info: &mut SegmentInfo,
    records: impl Iterator<Item = Record>,
    keys: impl Iterator<Item = KeyEntry>,
) -> io::Result<()> {
    let (sample_interval, mut expiries) = (info.record_count / EXPIRY_SAMPLE_COUNT + 1, Vec::new());
    let records = records.zip((0..sample_interval).cycle()).map(|(record, phase)| {
        info.bounds.expires_at_ms = info.bounds.expires_at_ms.max(record.expires_at_ms);
        expiries.extend((phase == 0).then_some(record.expires_at_ms));
        record
    });
    let records = BlockTable::write_blocks(writer, 0, records)?;
    let mut filter = Filter::new(info.key_count);
    let keys = keys.inspect(|entry| {
        if !entry.is_sequence() {
            filter.insert(entry.fingerprint);
        }
    });
    let keys = BlockTable::write_blocks(writer, records.get_end_offset(), keys)?;
    let tables = borsh::to_vec(&(&records, &keys))?;
    expiries.sort_unstable();
    info.median_expiry_ms = expiries.get(expiries.len() / 2).copied().unwrap_or_default();
    info.block_table_offset = keys.get_end_offset();
    info.filter_offset = info.block_table_offset + tables.len() as u64;
    info.length = info.filter_offset + filter.0.len() as u64;
    info.checksum = compute_checksum(&tables, &filter);
    writer.write_all(&tables)?;
    writer.write_all(&filter.0)
}

pub(crate) fn format_file_name(archive_name: &str, id: u64) -> String {
    format!("{archive_name}.{id:012}")
}

impl Segment {
    pub(crate) fn open(directory: &dyn Directory, file_name: String, info: SegmentInfo) -> Self {
        let content = directory.open_file(&file_name).and_then(|file| Content::load(file, &info));
        let mut segment = Self { info, file_name, content: None, damage: OnceLock::new() };
        segment.content = segment.record_damage(content);
        segment
    }

    pub fn file_name(&self) -> &str {
        &self.file_name
    }

    pub fn get_time_bounds(&self) -> TimeBounds {
        self.info.bounds
    }

    /// Returns the lowest index of a readable record.
    pub fn get_first_index(&self) -> Option<u64> {
        self.read_records(0).next().map(|record| record.index)
    }

    /// Returns the file and its length, unless it could not be opened.
    pub fn get_file(&self) -> Option<(&dyn ReadAt, u64)> {
        Some((&*self.content.as_ref()?.file, self.info.length))
    }

    /// Fills `buffer` with the file's bytes from `offset`, a multiple of [`SECTOR_BYTES`], and with zeros for each
    /// unreadable sector. A copy thus has every block that the original has. Returns whether no read has failed.
    pub fn copy_bytes(&self, buffer: &mut [u8], offset: u64) -> bool {
        let Some((file, _)) = self.get_file() else {
            buffer.fill(0);
            return false;
        };
        if file.read_exact_at(buffer, offset).is_ok() {
            return true;
        }
        let mut is_complete = true;
        for (sector, offset) in buffer.chunks_mut(SECTOR_BYTES as usize).zip((offset..).step_by(SECTOR_BYTES as usize))
        {
            sector.fill(0);
            is_complete &= self.record_damage(file.read_exact_at(sector, offset)).is_some();
        }
        is_complete
    }

    /// Describes the first read that has failed.
    pub fn get_damage(&self) -> Option<&str> {
        self.damage.get().map(String::as_str)
    }

    /// Reads the index and every block, and then returns [`Self::get_damage`].
    pub fn scan_for_damage(&self) -> Option<&str> {
        self.verify_content();
        self.get_damage()
    }

    /// Returns whether the index and every block are readable now. An earlier read error may have been transient.
    pub fn verify_content(&self) -> bool {
        let Some(Content { file, records, keys, .. }) = &self.content else { return false };
        let read_blocks = |table: &BlockTable| {
            table.find_blocks_from(0).try_for_each(|index| table.read_block(&**file, index).map(drop))
        };
        let result = Content::load(Arc::clone(file), &self.info).and(read_blocks(records)).and(read_blocks(keys));
        self.record_damage(result).is_some()
    }

    /// Returns the ranges of record indices in which the file is unreadable.
    pub(crate) fn list_unreadable_ranges(&self) -> Vec<RangeInclusive<u64>> {
        let Some(Content { file, records, .. }) = &self.content else { return vec![0..=u64::MAX] };
        let block_indices = records.find_blocks_from(0).filter(|index| records.read_block(&**file, *index).is_err());
        block_indices.map(|index| records.get_key_range(index)).collect()
    }

    pub(crate) fn may_contain(&self, fingerprint: u64) -> bool {
        self.content.as_ref().is_some_and(|content| content.filter.may_contain(fingerprint))
    }

    /// Returns the records that have a key with `fingerprint`, newest first.
    pub(crate) fn find_records(&self, fingerprint: u64) -> impl Iterator<Item = Record> {
        let entries = self.read_keys(fingerprint).take_while(move |entry| entry.fingerprint == fingerprint);
        let indices = entries.filter(|entry| !entry.is_sequence()).map(|entry| entry.get_record_index());
        indices.filter_map(|index| self.read_records(index).next().filter(|record| record.index == index))
    }

    /// Returns the records with a sequence number in `range`, with that number and in its order.
    pub(crate) fn read_sequence(&self, range: Range<u64>) -> impl DoubleEndedIterator<Item = (u64, Record)> {
        let key_blocks = self.content.iter().flat_map(move |Content { file, keys, .. }| {
            let block_indices = keys.find_blocks_from(range.start);
            let end_index = block_indices.end.min(keys.find_blocks_from(range.end).start + 1);
            (block_indices.start..end_index).filter_map(|index| self.read_block::<KeyEntry>(&**file, keys, index))
        });
        let entries = key_blocks.flatten().filter(move |entry| range.contains(&entry.fingerprint));
        // Consecutive numbers are often in one block.
        let (mut cached_block_index, mut block) = (None, Vec::<Record>::new());
        entries.filter(KeyEntry::is_sequence).filter_map(move |entry| {
            let (Content { file, records, .. }, index) = (self.content.as_ref()?, entry.get_record_index());
            let block_index = records.find_blocks_from(index).next()?;
            if cached_block_index.replace(block_index) != Some(block_index) {
                block = self.read_block(&**file, records, block_index).unwrap_or_default();
            }
            let position = block.binary_search_by_key(&index, |record| record.index).ok()?;
            Some((entry.fingerprint, block[position].clone()))
        })
    }

    pub(crate) fn read_records(&self, start_index: u64) -> impl Iterator<Item = Record> {
        self.content.iter().flat_map(move |content| self.read_items(&*content.file, &content.records, start_index))
    }

    pub(crate) fn read_keys(&self, start_fingerprint: u64) -> impl Iterator<Item = KeyEntry> {
        self.content.iter().flat_map(move |content| self.read_items(&*content.file, &content.keys, start_fingerprint))
    }

    fn read_items<T: Item>(&self, file: &dyn ReadAt, table: &BlockTable, start_key: u64) -> impl Iterator<Item = T> {
        let items = table.find_blocks_from(start_key).filter_map(|index| self.read_block(file, table, index)).flatten();
        items.skip_while(move |item: &T| item.get_search_key() < start_key)
    }

    fn read_block<T: Item>(&self, file: &dyn ReadAt, table: &BlockTable, block_index: usize) -> Option<Vec<T>> {
        self.record_damage(table.read_block(file, block_index).and_then(|block| decode_block(&block)))
    }

    pub fn record_damage<T>(&self, result: io::Result<T>) -> Option<T> {
        result.map_err(|error| self.damage.set(format!("cannot read result file {}: {error}", self.file_name))).ok()
    }
}
