//! Recreates a damaged file from an earlier state of its archive. A file is a function of its records, and the manifest's checksum
//! covers all of it, so a wrong or outdated record is never accepted.

use std::io::{self, Write};

use crate::{
    Archive, NewRecord, Segment,
    block::{KeyEntry, Record},
    filter::compute_fingerprint,
    merge::merge_records,
    merge_sorted,
    segment::write_segment,
};

/// What the owner of an archive knows about the records of a damaged file.
pub struct RebuildInput<'a> {
    pub previous_archive: &'a Archive,
    /// The records that awaited a batch of `previous_archive`, in order of index.
    pub previous_records: Vec<NewRecord>,
    /// Whether the owner now holds the record with an index outside the archive.
    pub is_unarchived: &'a dyn Fn(u64) -> bool,
    /// Returns the [`NewRecord::keys`] of a value.
    pub list_keys: fn(&[u8]) -> Vec<Vec<u8>>,
}

impl Archive {
    /// Writes the original content of `segment`, one of [`Self::segments`]. Fails if `input` lacks one of its lost records.
    pub fn rebuild_segment(&self, segment: &Segment, input: &RebuildInput, writer: &mut dyn Write) -> io::Result<()> {
        // Retention has dropped the surplus, which is the oldest.
        let surplus_count =
            self.list_candidates(segment, input).count().saturating_sub(segment.info.record_count as usize);
        let read_records = || self.list_candidates(segment, input).skip(surplus_count);
        let mut entries = Vec::new();
        for Record { index, value, .. } in read_records() {
            let keys = (input.list_keys)(&value);
            entries.extend(keys.iter().map(|key| KeyEntry { fingerprint: compute_fingerprint(key), index }));
        }
        entries.sort_unstable_by_key(KeyEntry::get_sort_key);
        let mut info = segment.info;
        write_segment(writer, &mut info, read_records(), entries.into_iter())?;
        if (info.length, info.checksum) != (segment.info.length, segment.info.checksum) {
            return Err(io::Error::other("the earlier state lacks some of its records"));
        }
        Ok(())
    }

    fn has_segment(&self, segment: &Segment) -> bool {
        self.segments()
            .iter()
            .any(|other| (other.info.id, other.info.checksum) == (segment.info.id, segment.info.checksum))
    }

    /// Returns the readable records of `segment`, and those of `input` that can only be in its unreadable blocks.
    fn list_candidates<'a>(
        &'a self,
        segment: &'a Segment,
        input: &'a RebuildInput,
    ) -> impl Iterator<Item = Record> + 'a {
        let (previous, id) = (input.previous_archive, segment.info.id);
        let unarchived_records = input.previous_records.iter().map(|record| Record {
            index: record.index,
            expires_at_ms: record.times.expires_at_ms,
            value: record.value.clone(),
        });
        let mut sources: Vec<Box<dyn Iterator<Item = Record>>> = vec![Box::new(unarchived_records)];
        for source in previous.segments().iter().filter(|other| other.info.id == id || !self.has_segment(other)) {
            sources.push(Box::new(source.read_records(0)));
        }
        let new_segments =
            self.segments().iter().filter(move |other| other.info.id != id && !previous.has_segment(other));
        let mut other_records =
            merge_records(new_segments.map(|other| other.read_records(0)), self.rank_version).peekable();
        let ranges = segment.list_unreadable_ranges();
        let lost_records = merge_records(sources, self.rank_version).filter(move |&Record { index, .. }| {
            while other_records.next_if(|other| other.index < index).is_some() {}
            other_records.peek().is_none_or(|other| other.index != index)
                && ranges
                    .get(ranges.partition_point(|range| *range.end() < index))
                    .is_some_and(|range| range.contains(&index))
                && !(input.is_unarchived)(index)
        });
        let sources: [Box<dyn Iterator<Item = Record>>; 2] =
            [Box::new(segment.read_records(0)), Box::new(lost_records)];
        merge_sorted(sources, |record| record.index)
    }
}
