//! Compares `sablewire-archive` with redb as the store of finished payments. Each record has 200 bytes and two random
//! keys, and each batch of 256 is durable before the next.
//!
//! Usage: `redb-benchmark segments|redb NEW_DIRECTORY RECORD_COUNT`

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use redb::{Database, ReadableDatabase, TableDefinition};
use sablewire_archive::{Archive, Directory, NewRecord, ReadAt};

const BATCH_SIZE: u64 = 256;
const VALUE: [u8; 200] = [1; 200];
const LOOKUP_COUNT: u64 = 20_000;
const MAX_ARCHIVE_BYTES: u64 = 4 << 30;
/// A quarter of a small node's memory.
const REDB_CACHE_BYTES: usize = 1 << 20;
const RECORDS: TableDefinition<u64, &[u8]> = TableDefinition::new("records");
/// Like the archive, it stores a 64-bit fingerprint in place of each key.
const INDICES: TableDefinition<u64, u64> = TableDefinition::new("indices");

trait Store {
    fn add_batch(&mut self, indices: Range<u64>);
    fn has_key(&self, key: &[u8]) -> bool;
    fn reopen(self) -> Self;
}

fn build_keys(index: u64) -> [Vec<u8>; 2] {
    [2 * index, 2 * index + 1].map(|number| number.to_le_bytes().into())
}

fn compute_fingerprint(key: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(key).as_bytes().first_chunk().unwrap())
}

struct RedbStore(PathBuf, Database);

impl RedbStore {
    fn open(directory: &Path) -> Self {
        let database = Database::builder().set_cache_size(REDB_CACHE_BYTES).create(directory.join("results"));
        Self(directory.into(), database.unwrap())
    }
}

impl Store for RedbStore {
    fn add_batch(&mut self, indices: Range<u64>) {
        let mut transaction = self.1.begin_write().unwrap();
        // Otherwise the start after a crash reads the whole file.
        transaction.set_quick_repair(true);
        let (mut records, mut keys) =
            (transaction.open_table(RECORDS).unwrap(), transaction.open_table(INDICES).unwrap());
        for index in indices {
            records.insert(index, &VALUE[..]).unwrap();
            for key in build_keys(index) {
                keys.insert(compute_fingerprint(&key), index).unwrap();
            }
        }
        drop((records, keys));
        transaction.commit().unwrap();
    }

    fn has_key(&self, key: &[u8]) -> bool {
        let transaction = self.1.begin_read().unwrap();
        let index = transaction.open_table(INDICES).unwrap().get(compute_fingerprint(key)).unwrap();
        index.is_some_and(|index| transaction.open_table(RECORDS).unwrap().get(index.value()).unwrap().is_some())
    }

    fn reopen(self) -> Self {
        drop(self.1);
        Self::open(&self.0)
    }
}

struct DiskDirectory(PathBuf);
struct DiskFile(File);

impl Directory for DiskDirectory {
    fn write_file(&self, name: &str, write: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(64 << 10, File::create(self.0.join(name))?);
        write(&mut writer)?;
        writer.into_inner()?.sync_all()?;
        File::open(&self.0)?.sync_all()
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadAt>> {
        Ok(Arc::new(DiskFile(File::open(self.0.join(name))?)))
    }
}

impl ReadAt for DiskFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
}

struct SegmentStore(PathBuf, Archive);

impl SegmentStore {
    fn create(directory: &Path) -> Self {
        Self(directory.into(), Archive::new(Arc::new(DiskDirectory(directory.into())), "results".into()))
    }
}

impl Store for SegmentStore {
    fn add_batch(&mut self, indices: Range<u64>) {
        let Self(directory, archive) = self;
        let build_record =
            |index| NewRecord { index, keys: build_keys(index).into(), times: Default::default(), value: VALUE.into() };
        let mut next_job = Some(archive.start_batch(indices.map(build_record).collect()));
        while let Some(job) = next_job {
            let outcome = job.run();
            assert!(outcome.get_error().is_none(), "{:?}", outcome.get_error());
            archive.finish_job(outcome);
            next_job = archive.start_compaction(MAX_ARCHIVE_BYTES, 0);
        }
        archive.take_obsolete_files().iter().for_each(|name| fs::remove_file(directory.join(name)).unwrap());
    }

    fn has_key(&self, key: &[u8]) -> bool {
        self.1.find_record(key, |_| Some(())).is_some()
    }

    fn reopen(self) -> Self {
        let (manifest, mut store) = (self.1.build_manifest(), Self::create(&self.0));
        drop(self);
        store.1.load_manifest(manifest);
        store
    }
}

/// Returns the number after `label` in a file of /proc/self.
fn read_counter(file_name: &str, label: &str) -> u64 {
    let text = fs::read_to_string(Path::new("/proc/self").join(file_name)).unwrap();
    text.split_once(label).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

fn measure_cpu_us(operation_count: u64, run: impl FnOnce()) -> f64 {
    let start_ns = read_counter("schedstat", "");
    run();
    (read_counter("schedstat", "") - start_ns) as f64 / 1000.0 / operation_count as f64
}

fn measure_store(mut store: impl Store, directory: &Path, record_count: u64) {
    let insert_us = measure_cpu_us(record_count, || {
        (0..record_count).step_by(BATCH_SIZE as usize).for_each(|start| store.add_batch(start..start + BATCH_SIZE));
    });
    println!("CPU per record: {insert_us:.1} µs");
    println!("bytes written per record: {}", read_counter("io", "wchar:") / record_count);
    let lengths: Vec<_> =
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).collect();
    println!("bytes stored per record: {}, in {} files", lengths.iter().sum::<u64>() / record_count, lengths.len());
    println!("anonymous memory: {} KiB", read_counter("status", "RssAnon:"));
    let started_at = Instant::now();
    let store = store.reopen();
    println!("reopening: {:.1?}", started_at.elapsed());
    for (name, first_index) in [("hit", 0), ("miss", 2 * record_count)] {
        let lookup_us = measure_cpu_us(LOOKUP_COUNT, || {
            for index in (0..LOOKUP_COUNT).map(|number| first_index + number * 7919 % record_count) {
                assert_eq!(store.has_key(&build_keys(index)[0]), first_index == 0);
            }
        });
        println!("CPU per {name}: {lookup_us:.1} µs");
    }
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [kind, directory, record_count] = &arguments[..] else { panic!("expected 3 arguments, got {arguments:?}") };
    let (directory, record_count) = (Path::new(directory), record_count.parse().expect("RECORD_COUNT is a number"));
    fs::create_dir(directory).expect("NEW_DIRECTORY can be created");
    match kind.as_str() {
        "segments" => measure_store(SegmentStore::create(directory), directory, record_count),
        "redb" => measure_store(RedbStore::open(directory), directory, record_count),
        _ => panic!("store {kind:?} is neither segments nor redb"),
    }
    fs::remove_dir_all(directory).unwrap();
}
