//! Recreates a damaged file from an earlier state of its archive. A file is a function of its records, and the manifest's checksum
//! covers all of it, so a wrong or outdated record is never accepted.

use std::io::{self, Write};

use crate::{
    Archive, NewRecord, Segment,
    block::{KeyEntry, Record},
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
    /// Returns the record that has a value.
    pub decode_record: fn(&[u8]) -> NewRecord,
    /// Returns the time at which a value became final. Batches follow that order.
    pub get_resolved_at_ms: &'a dyn Fn(&[u8]) -> u64,
}

impl Archive {
    /// Writes the original content of `segment`, one of [`Self::segments`]. Fails if `input` lacks one of its lost records.
    pub fn rebuild_segment(&self, segment: &Segment, input: &RebuildInput, writer: &mut dyn Write) -> io::Result<()> {
        for indices in self.guess_lost_indices(segment, input) {
            let read_records = || self.list_candidates(segment, input, |index| indices.binary_search(&index).is_ok());
            if write_records(segment, input, read_records, &mut io::sink()).is_ok() {
                return write_records(segment, input, read_records, writer);
            }
        }
        let ranges = &segment.list_unreadable_ranges();
        let is_unreadable = |index| {
            ranges.get(ranges.partition_point(|range| *range.end() < index)).is_some_and(|range| range.contains(&index))
        };
        // Retention has dropped the surplus, which is the oldest.
        let surplus_count = self
            .list_candidates(segment, input, is_unreadable)
            .count()
            .saturating_sub(segment.info.record_count as usize);
        write_records(
            segment,
            input,
            || self.list_candidates(segment, input, is_unreadable).skip(surplus_count),
            writer,
        )
    }

    /// If other new segments are damaged too, divides the lost records among them by time. Returns the sorted share of `segment`
    /// if `input` has all later ones, and that if it has all earlier ones.
    fn guess_lost_indices(&self, segment: &Segment, input: &RebuildInput) -> Vec<Vec<u64>> {
        let count_lost =
            |segment: &Segment| (segment.info.record_count as usize).saturating_sub(segment.read_records(0).count());
        let (mut earlier_count, mut later_count) = (0, 0);
        for other in self.list_other_new_segments(segment, input) {
            *if other.info.batch_id < segment.info.batch_id { &mut earlier_count } else { &mut later_count } +=
                count_lost(other);
        }
        if earlier_count + later_count == 0 {
            return Vec::new();
        }
        let readable_indices = Vec::from_iter(segment.read_records(0).map(|record| record.index));
        let lost_records = self.list_lost_records(segment, input);
        let lost_records = lost_records.filter(|record| readable_indices.binary_search(&record.index).is_err());
        let mut keys =
            Vec::from_iter(lost_records.map(|record| ((input.get_resolved_at_ms)(&record.value), record.index)));
        keys.sort_unstable();
        let own_count = count_lost(segment);
        let offsets = keys.len().checked_sub(own_count + later_count).into_iter().chain([earlier_count]);
        let select_indices = |offset: usize| {
            let mut indices = Vec::from_iter(keys.get(offset..offset + own_count)?.iter().map(|(_, index)| *index));
            indices.sort_unstable();
            Some(indices)
        };
        offsets.filter_map(select_indices).collect()
    }

    fn list_other_new_segments(&self, segment: &Segment, input: &RebuildInput) -> Vec<&Segment> {
        let is_new = |other: &&Segment| other.info.id != segment.info.id && !input.previous_archive.has_segment(other);
        self.segments().iter().map(AsRef::as_ref).filter(is_new).collect()
    }

    fn has_segment(&self, segment: &Segment) -> bool {
        self.segments()
            .iter()
            .any(|other| (other.info.id, other.info.checksum) == (segment.info.id, segment.info.checksum))
    }

    /// Returns the readable records of `segment`, and the lost ones with a selected index.
    fn list_candidates<'a>(
        &'a self,
        segment: &'a Segment,
        input: &'a RebuildInput,
        is_selected: impl Fn(u64) -> bool + 'a,
    ) -> impl Iterator<Item = Record> + 'a {
        let lost_records = self.list_lost_records(segment, input).filter(move |record| is_selected(record.index));
        let sources: [Box<dyn Iterator<Item = Record>>; 2] =
            [Box::new(segment.read_records(0)), Box::new(lost_records)];
        merge_sorted(sources, |record| record.index)
    }

    /// Returns the records of `input` that are readable nowhere, except perhaps in `segment`.
    fn list_lost_records<'a>(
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
        let new_segments = self.list_other_new_segments(segment, input).into_iter();
        let mut other_records =
            merge_records(new_segments.map(|other| other.read_records(0)), self.rank_version).peekable();
        merge_records(sources, self.rank_version).filter(move |&Record { index, .. }| {
            while other_records.next_if(|other| other.index < index).is_some() {}
            other_records.peek().is_none_or(|other| other.index != index) && !(input.is_unarchived)(index)
        })
    }
}

/// Fails unless the records are those of `segment`.
fn write_records<I: Iterator<Item = Record>>(
    segment: &Segment,
    input: &RebuildInput,
    read_records: impl Fn() -> I,
    writer: &mut dyn Write,
) -> io::Result<()> {
    let mut entries = Vec::new();
    for record in read_records() {
        entries.extend(KeyEntry::list_for_record(&(input.decode_record)(&record.value)));
    }
    entries.sort_unstable_by_key(KeyEntry::get_sort_key);
    let mut info = segment.info;
    write_segment(writer, &mut info, read_records(), entries.into_iter())?;
    if (info.length, info.checksum) != (segment.info.length, segment.info.checksum) {
        return Err(io::Error::other("the earlier state lacks some of its records"));
    }
    Ok(())
}
