//! Compares an archive with the records that were added to it.

use std::{
    io::{self, Write},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use sablewire_archive::{Archive, Directory, Manifest, MemoryDirectory, NewRecord, ReadAt, RebuildInput, TimeBounds};

const NO_LIMIT: u64 = u64::MAX;
const SHARED_KEY: &[u8] = b"shared";

/// A record is created at the time `index`. Every 50th never expires.
fn get_times(index: u64) -> TimeBounds {
    TimeBounds { created_at_ms: index, expires_at_ms: if index % 50 == 7 { u64::MAX } else { index + 100 } }
}

fn build_value(index: u64) -> Vec<u8> {
    index.to_le_bytes().repeat(20)
}

/// Permutes the indices across batches, and omits every fifth.
fn get_sequence(index: u64) -> Option<u64> {
    (!index.is_multiple_of(5)).then_some(index ^ 0b101_0101)
}

fn build_record(index: u64) -> NewRecord {
    let keys = vec![index.to_le_bytes().into(), SHARED_KEY.into()];
    NewRecord { index, keys, sequence: get_sequence(index), times: get_times(index), value: build_value(index) }
}

fn open_archive(directory: Arc<dyn Directory>, manifest: Manifest) -> Archive {
    let mut archive = Archive::new(directory, "test".into());
    archive.load_manifest(manifest);
    archive
}

fn create_archive() -> (Arc<MemoryDirectory>, Archive) {
    let directory = Arc::new(MemoryDirectory::default());
    (directory.clone(), open_archive(directory, Manifest::default()))
}

/// Adds batches of 20 records. Each finishes before the compactions that were started with it.
fn add_records(archive: &mut Archive, indices: Range<u64>, max_bytes: u64) {
    for start_index in indices.step_by(20) {
        let mut jobs: Vec<_> = std::iter::from_fn(|| archive.start_compaction(max_bytes, start_index)).collect();
        jobs.push(archive.start_batch((start_index..start_index + 20).rev().map(build_record).collect()));
        jobs.into_iter().rev().for_each(|job| archive.finish_job(job.run()));
    }
}

fn has_record(archive: &Archive, index: u64) -> bool {
    let value = archive.find_record(&index.to_le_bytes(), |value| Some(value.to_vec()));
    value.inspect(|value| assert_eq!(*value, build_value(index))).is_some()
}

fn is_in_gap(archive: &Archive, index: u64) -> bool {
    let times = get_times(index);
    archive.list_gaps().any(|gap| times.created_at_ms <= gap.created_at_ms && times.expires_at_ms <= gap.expires_at_ms)
}

#[test]
fn merged_records_are_found_and_listed_after_reopening() {
    let (directory, mut archive) = create_archive();
    add_records(&mut archive, 2000..4000, NO_LIMIT);
    add_records(&mut archive, 0..2000, NO_LIMIT);
    archive.take_obsolete_files().iter().for_each(|name| directory.delete_file(name));
    assert_eq!(directory.list_files().len(), archive.segments().len());
    assert!(archive.segments().len() <= 12, "{} segments", archive.segments().len());

    let archive = open_archive(directory, archive.build_manifest());
    assert!((0..4100).all(|index| has_record(&archive, index) == (index < 4000)));
    assert!(archive.read_values(1234).eq((1234..4000).map(build_value)));
    assert_eq!(archive.find_record(SHARED_KEY, |value| Some(value.to_vec())), Some(build_value(3999)));
    // Colliding fingerprints behave like a shared key whose newer records do not match.
    assert!(archive.find_record(SHARED_KEY, |value| (value == build_value(2001)).then_some(())).is_some());
    assert_eq!(archive.list_gaps().count(), 0);
}

#[test]
fn stored_manifest_survives_later_and_failed_jobs() {
    let (directory, mut archive) = create_archive();
    add_records(&mut archive, 0..300, NO_LIMIT);
    let manifest = archive.build_manifest();
    archive.take_obsolete_files().iter().for_each(|name| directory.delete_file(name));
    add_records(&mut archive, 300..640, NO_LIMIT);
    directory.set_full(true);
    add_records(&mut archive, 640..700, NO_LIMIT);
    assert!(archive.read_values(0).eq((0..640).map(build_value)));
    directory.set_full(false);

    let mut archive = open_archive(directory, manifest);
    assert!(archive.read_values(0).eq((0..300).map(build_value)));
    add_records(&mut archive, 1000..1400, NO_LIMIT);
    assert!(archive.read_values(0).eq((0..300).chain(1000..1400).map(build_value)));
}

#[test]
fn retention_bounds_the_size_and_drops_only_expired_records() {
    const MAX_BYTES: u64 = 200_000;
    let (directory, mut archive) = create_archive();
    for start_index in (0..6000).step_by(100) {
        add_records(&mut archive, start_index..start_index + 100, MAX_BYTES);
        archive.take_obsolete_files().iter().for_each(|name| directory.delete_file(name));
        let total_bytes: usize = directory.list_files().values().map(|content| content.len()).sum();
        assert!(total_bytes as u64 <= MAX_BYTES * 9 / 8, "{total_bytes} bytes at index {start_index}");
    }
    let archive = open_archive(directory, archive.build_manifest());
    for index in 0..6000 {
        if index >= 5500 || get_times(index).expires_at_ms > 6000 {
            assert!(has_record(&archive, index), "index {index}");
        } else {
            assert!(has_record(&archive, index) || is_in_gap(&archive, index), "index {index}");
        }
    }
    assert!(archive.list_gaps().all(|gap| gap.expires_at_ms < 6000));
}

#[test]
fn every_damaged_or_missing_record_is_in_a_gap() {
    let (original_directory, mut archive) = create_archive();
    add_records(&mut archive, 0..60, NO_LIMIT);
    let (name, content) = original_directory.list_files().pop_last().unwrap();
    let flip_bit = |offset: usize| {
        let mut content = content.to_vec();
        content[offset] ^= 1;
        Some(content)
    };
    let other_content = original_directory.list_files().pop_first().unwrap().1.to_vec();
    let replacements = [None, Some(content[..content.len() - 1].to_vec()), Some(other_content)];
    for replacement in (0..content.len()).step_by(41).map(flip_bit).chain(replacements) {
        let directory = Arc::new(MemoryDirectory::clone(&original_directory));
        match replacement {
            Some(content) => directory.write_file(&name, &mut |writer| writer.write_all(&content)).unwrap(),
            None => directory.delete_file(&name),
        }
        // A merge is the first to read the damage, and must not hide it from the next start.
        let mut archive = open_archive(directory.clone(), archive.build_manifest());
        add_records(&mut archive, 60..140, NO_LIMIT);
        let mut archive = open_archive(directory, archive.build_manifest());
        assert!((40..60).all(|index| !has_record(&archive, index) && is_in_gap(&archive, index)));
        assert!([0, 39, 60, 139].iter().all(|index| has_record(&archive, *index)) && !is_in_gap(&archive, 60));
        assert!(archive.segments().iter().any(|segment| segment.get_damage().is_some_and(|text| text.contains(&name))));

        add_records(&mut archive, 1000..1100, 1);
        // Record 57 never expires, so its file stays listed and can still be repaired.
        let damaged = archive.segments().iter().filter(|segment| segment.scan_for_damage().is_some());
        assert!(damaged.map(|segment| segment.file_name()).eq([&name]));
        assert!((40..60).all(|index| is_in_gap(&archive, index)));
    }
}

/// Counts the reads of `T`.
struct Counted<T>(T, Arc<AtomicU64>);

impl Directory for Counted<MemoryDirectory> {
    fn write_file(&self, name: &str, write: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
        self.0.write_file(name, write)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadAt>> {
        Ok(Arc::new(Counted(self.0.open_file(name)?, self.1.clone())))
    }
}

impl ReadAt for Counted<Arc<dyn ReadAt>> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.1.fetch_add(1, Relaxed);
        self.0.read_exact_at(buffer, offset)
    }
}

#[test]
fn absent_key_rarely_causes_a_read() {
    const LOOKUP_COUNT: u64 = 20_000;
    let read_count = Arc::new(AtomicU64::new(0));
    let mut archive =
        open_archive(Arc::new(Counted(MemoryDirectory::default(), read_count.clone())), Manifest::default());
    let records =
        (0..20_000_u64).map(|index| NewRecord { keys: vec![index.to_le_bytes().into()], ..build_record(index) });
    let job = archive.start_batch(records.collect());
    archive.finish_job(job.run());
    assert!((0..LOOKUP_COUNT).all(|index| !has_record(&archive, 1_000_000 + index)));
    assert!(read_count.load(Relaxed) < LOOKUP_COUNT * 6 / 1000, "{read_count:?} reads");
}

#[test]
fn retention_keeps_a_damaged_file_until_all_its_records_have_expired() {
    let (directory, mut archive) = create_archive();
    let times = |index| TimeBounds { created_at_ms: 0, expires_at_ms: if index < 400 { 100 } else { 5000 } };
    let job =
        archive.start_batch((0..500).map(|index| NewRecord { times: times(index), ..build_record(index) }).collect());
    archive.finish_job(job.run());
    let (name, content) = directory.list_files().pop_last().unwrap();
    directory.write_file(&name, &mut |writer| writer.write_all(&[&[!content[0]], &content[1..]].concat())).unwrap();

    let mut archive = open_archive(directory, archive.build_manifest());
    add_records(&mut archive, 1000..1200, 1);
    assert!((400..500).all(|index| has_record(&archive, index)));
    assert!(archive.segments()[0].get_damage().is_some() && !has_record(&archive, 1000));
    add_records(&mut archive, 5000..5100, 1);
    assert!(archive.take_obsolete_files().contains(&name));
}

/// Fails each read of `T` that includes its second sector.
struct BadSector<T>(T);

impl Directory for BadSector<Arc<MemoryDirectory>> {
    fn write_file(&self, name: &str, write: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
        self.0.write_file(name, write)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadAt>> {
        Ok(Arc::new(BadSector(self.0.open_file(name)?)))
    }
}

impl ReadAt for BadSector<Arc<dyn ReadAt>> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if offset < 8192 && offset + buffer.len() as u64 > 4096 {
            return Err(io::Error::other("unreadable sector"));
        }
        self.0.read_exact_at(buffer, offset)
    }
}

#[test]
fn copy_lacks_only_the_unreadable_sector() {
    let (directory, mut archive) = create_archive();
    let job = archive.start_batch((0..500).map(build_record).collect());
    archive.finish_job(job.run());
    let mut expected = directory.list_files().pop_last().unwrap().1.to_vec();
    expected[4096..8192].fill(0);
    let archive = open_archive(Arc::new(BadSector(directory)), archive.build_manifest());
    let mut copy = vec![1; expected.len()];
    archive.segments()[0].copy_bytes(&mut copy, 0);
    assert!(copy == expected && archive.segments()[0].get_damage().is_some());
}

#[test]
fn loss_by_an_earlier_release_is_reported_until_its_records_have_expired() {
    let bounds = TimeBounds { created_at_ms: 10, expires_at_ms: 500 };
    let manifest = borsh::to_vec(&(1_u64, Vec::<u8>::new(), None::<TimeBounds>, Some(bounds))).unwrap();
    let mut archive = open_archive(Arc::new(MemoryDirectory::default()), borsh::from_slice(&manifest).unwrap());
    for now_ms in [499, 500] {
        assert!(archive.start_compaction(NO_LIMIT, now_ms).is_none() && archive.list_gaps().eq([bounds]));
        assert_eq!(archive.describe_loss().is_some(), now_ms < 500);
    }
}

/// Damages each file of an archive with the records `0..400`, and rebuilds it from a state with `0..known_count`.
fn assert_files_are_rebuilt(known_count: u64) {
    let (directory, mut archive) = create_archive();
    add_records(&mut archive, 0..140, NO_LIMIT);
    let previous_archive = &open_archive(Arc::new((*directory).clone()), archive.build_manifest());
    add_records(&mut archive, 140..400, NO_LIMIT);
    let input = RebuildInput {
        previous_archive,
        previous_records: (140..known_count).map(build_record).collect(),
        is_unarchived: &|index| index >= 400,
        decode_record: |value| build_record(u64::from_le_bytes(*value.first_chunk().unwrap())),
        get_resolved_at_ms: &|_| 0,
    };
    for (segment_index, segment) in archive.segments().iter().enumerate() {
        let expected = directory.list_files()[segment.file_name()].clone();
        for offset in (0..expected.len()).rev().step_by(1500) {
            let (damaged_directory, mut content) = (Arc::new((*directory).clone()), expected.to_vec());
            content[offset] ^= 1;
            damaged_directory.write_file(segment.file_name(), &mut |writer| writer.write_all(&content)).unwrap();
            let (damaged, mut actual) = (open_archive(damaged_directory, archive.build_manifest()), Vec::new());
            damaged.rebuild_segment(&damaged.segments()[segment_index], &input, &mut actual).unwrap();
            assert!(actual == *expected, "{} at offset {offset}", segment.file_name());
        }
    }
}

#[test]
fn damaged_file_is_rebuilt_from_an_earlier_state() {
    assert_files_are_rebuilt(410);
}

/// K256.
#[test]
#[should_panic(expected = "the earlier state lacks some of its records")]
fn damaged_block_is_rebuilt_from_a_state_that_has_a_part_of_it() {
    assert_files_are_rebuilt(150);
}

/// The records of the three batches have interleaved indices, as concurrent payments have.
#[test]
fn several_damaged_files_are_rebuilt_from_one_state() {
    let (directory, mut archive) = create_archive();
    let previous_archive = &create_archive().1;
    for batch_index in 0..3 {
        let job = archive.start_batch((batch_index..300).step_by(3).map(build_record).collect());
        archive.finish_job(job.run());
    }
    // Each file is intact, has a damaged block, or is missing.
    for (damage_kinds, known_count) in
        (0..27).flat_map(|kinds| [2, 3].map(|count| ([kinds % 3, kinds / 3 % 3, kinds / 9], count)))
    {
        let input = RebuildInput {
            previous_archive,
            previous_records: (0..300).filter(|index| index % 3 < known_count).map(build_record).collect(),
            is_unarchived: &|_| false,
            decode_record: |value| build_record(u64::from_le_bytes(*value.first_chunk().unwrap())),
            get_resolved_at_ms: &|value| u64::from_le_bytes(*value.first_chunk().unwrap()) % 3,
        };
        let (damaged_directory, files) = (Arc::new(MemoryDirectory::default()), directory.list_files());
        for ((name, content), kind) in files.iter().zip(damage_kinds).filter(|(_, kind)| *kind < 2) {
            let mut content = content.to_vec();
            content[5000] ^= kind;
            damaged_directory.write_file(name, &mut |writer| writer.write_all(&content)).unwrap();
        }
        let damaged = open_archive(damaged_directory, archive.build_manifest());
        for segment in &damaged.segments()[..known_count as usize] {
            let mut actual = Vec::new();
            damaged.rebuild_segment(segment, &input, &mut actual).unwrap();
            assert!(actual == *files[segment.file_name()], "{} with {damage_kinds:?}", segment.file_name());
        }
    }
}

#[test]
fn sequence_lists_the_retained_records_in_its_own_order() {
    for max_bytes in [NO_LIMIT, 200_000] {
        let (directory, mut archive) = create_archive();
        add_records(&mut archive, 0..3000, max_bytes);
        let archive = open_archive(directory, archive.build_manifest());
        assert_eq!(archive.get_dropped_bounds().is_some(), max_bytes != NO_LIMIT);
        for range in [0..4000, 1234..2900, 2990..2990] {
            let is_listed = |index: &u64| get_sequence(*index).is_some_and(|sequence| range.contains(&sequence));
            let mut indices = Vec::from_iter((0..3000).filter(is_listed).filter(|index| has_record(&archive, *index)));
            indices.sort_unstable_by_key(|index| get_sequence(*index));
            let values = indices.into_iter().map(build_value);
            assert!(archive.read_sequence(range.clone()).eq(values.clone()), "{range:?}");
            assert!(archive.create_reader().read_sequence_in_reverse(range.clone()).eq(values.rev()), "{range:?}");
        }
    }
}
