//! A replica's vote, log and snapshot in one WAL. Every change is durable before its call returns.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    ops::RangeBounds,
    sync::{Arc, Mutex, MutexGuard},
};

use anyhow::{Context, ensure};
use openraft::{
    AnyError, EntryPayload, LogIdOptionExt, LogState, RaftLogReader, StorageError, StorageIOError,
    storage::{LogFlushed, RaftLogStorage},
};
use sablewire_proto::{NodeId, encode, ledger::format_1};
use sablewire_store::{Wal, WalOptions};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Entry, LogId, SnapshotMeta, StorageResult, TypeConfig, Vote, encode_postcard, identity::ClusterIdentity};
use crate::{LedgerConfig, LedgerError};

/// Covers [`Image`], [`Record`] and the encodings of the state and the blocks in them.
const FORMAT_VERSION: u16 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredSnapshot {
    /// The genesis has no `last_log_id`.
    pub meta: SnapshotMeta,
    pub state: ByteBuf,
}

/// All durable data of a replica.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Image {
    identity: ClusterIdentity,
    vote: Option<Vote>,
    snapshot: StoredSnapshot,
    /// Consecutive entries by index, which start at or before the one after the snapshot.
    entries: BTreeMap<u64, Entry>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReplicaStatus {
    pub identity: ClusterIdentity,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Vote(Vote),
    Append(Vec<Entry>),
    Truncate { first_index: u64 },
}

impl Image {
    pub fn get_status(&self) -> ReplicaStatus {
        let last_entry_id = self.entries.last_key_value().map(|(_, entry)| entry.log_id);
        ReplicaStatus {
            identity: self.identity.clone(),
            vote: self.vote,
            last_log_id: last_entry_id.max(self.snapshot.meta.last_log_id),
        }
    }

    fn recover(bytes: &[u8], records: &[Vec<u8>]) -> anyhow::Result<Self> {
        let (version, bytes) = postcard::take_from_bytes::<u16>(bytes)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "format version {version} is outside the supported range 1 to {FORMAT_VERSION}"
        );
        let mut image: Self = postcard::from_bytes(bytes)?;
        for record in records {
            image.apply_record(postcard::from_bytes(record)?);
        }
        if version == 1 {
            image.convert_from_format_1()?;
        }
        Ok(image)
    }

    /// Converts the entries instead of applying them, because a replica does not know which of them are committed.
    fn convert_from_format_1(&mut self) -> anyhow::Result<()> {
        let state = format_1::decode_state(&self.snapshot.state).context("cannot decode the format 1 snapshot")?;
        self.snapshot.state = encode(&state).into();
        for (index, entry) in &mut self.entries {
            if let EntryPayload::Normal(bytes) = &mut entry.payload {
                let block =
                    format_1::decode_block(bytes).with_context(|| format!("cannot decode format 1 block {index}"))?;
                *bytes = encode(&block).into();
            }
        }
        Ok(())
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Record::Truncate { first_index } => drop(self.entries.split_off(&first_index)),
        }
    }

    /// Drops the entries before `end_index`, but none that the stored snapshot lacks: `openraft` requests a purge
    /// without waiting for the installation of the snapshot that justifies it.
    fn purge_entries(&mut self, end_index: u64) {
        self.entries = self.entries.split_off(&end_index.min(self.snapshot.meta.last_log_id.next_index()));
    }
}

struct DurableImage {
    wal: Wal,
    image: Image,
}

impl DurableImage {
    /// Omits the entries that the snapshot covers. The WAL grows to a multiple of its last image before it is compacted
    /// again, so storing them would make each generation larger than the previous one.
    fn write_image(&mut self) -> anyhow::Result<()> {
        let later_entries = self.image.entries.split_off(&self.image.snapshot.meta.last_log_id.next_index());
        let mut covered_entries = std::mem::replace(&mut self.image.entries, later_entries);
        let bytes = encode_postcard(&(FORMAT_VERSION, &self.image));
        self.image.entries.append(&mut covered_entries);
        Ok(self.wal.write_snapshot(&bytes)?)
    }
}

#[derive(Clone)]
pub(crate) struct LogStore(Arc<Mutex<DurableImage>>);

impl LogStore {
    /// Opens the data directory, and writes the genesis to it if it is empty.
    pub fn open(config: &LedgerConfig, network_id: NodeId) -> Result<Self, LedgerError> {
        let (directory, replica_count, parameters) =
            (&config.data_directory, config.replica_count(), config.parameters);
        let describe_directory = || format!("data_directory {}", directory.display());
        let (wal, recovered) = Wal::open(directory, WalOptions::default()).with_context(describe_directory)?;
        let Some(bytes) = recovered.snapshot else {
            let state = config.build_genesis_state()?;
            let identity = ClusterIdentity {
                network_id,
                replica_count,
                parameters,
                genesis_hash: blake3::hash(&format_1::encode_genesis(&state)).to_string(),
            };
            let snapshot = StoredSnapshot { meta: SnapshotMeta::default(), state: encode(&state).into() };
            let mut durable =
                DurableImage { wal, image: Image { identity, vote: None, snapshot, entries: BTreeMap::new() } };
            durable.write_image().with_context(describe_directory)?;
            return Ok(Self(Arc::new(Mutex::new(durable))));
        };
        let image = Image::recover(&bytes, &recovered.records).with_context(describe_directory)?;
        let configured = ClusterIdentity { network_id, replica_count, parameters, ..image.identity.clone() };
        if let Some(difference) = configured.describe_difference(&image.identity, "the data directory") {
            let reason = format!("{difference}; key_file, the replica count and parameters cannot change");
            return Err(LedgerError::in_file(directory, reason));
        }
        let mut durable = DurableImage { wal, image };
        // Records have the format of the image that precedes them.
        durable.write_image().with_context(describe_directory)?;
        Ok(Self(Arc::new(Mutex::new(durable))))
    }

    pub fn should_snapshot(&self) -> bool {
        self.lock().wal.should_snapshot()
    }

    pub(super) fn get_status(&self) -> ReplicaStatus {
        self.lock().image.get_status()
    }

    pub(super) fn get_image(&self) -> Image {
        self.lock().image.clone()
    }

    pub(super) fn get_snapshot(&self) -> StoredSnapshot {
        self.lock().image.snapshot.clone()
    }

    pub(super) fn write_vote(&self, vote: Vote) -> anyhow::Result<()> {
        self.write_record(Record::Vote(vote))
    }

    /// Atomically replaces the log and the snapshot with those of `image`, and keeps the local vote.
    pub(super) fn replace_log(&self, image: Image) -> anyhow::Result<()> {
        let mut durable = self.lock();
        durable.image = Image { vote: durable.image.vote, ..image };
        durable.write_image()
    }

    /// Stores `snapshot` unless a newer one is stored, and compacts the WAL.
    pub(super) fn write_snapshot(&self, snapshot: StoredSnapshot) -> anyhow::Result<()> {
        let mut durable = self.lock();
        let (image, last_log_id) = (&mut durable.image, snapshot.meta.last_log_id);
        if last_log_id > image.snapshot.meta.last_log_id {
            image.snapshot = snapshot;
            // A snapshot from beyond the end of the log would leave a hole before the next entry.
            if last_log_id.is_some_and(|log_id| !image.entries.contains_key(&log_id.index)) {
                image.purge_entries(u64::MAX);
            }
        }
        durable.write_image()
    }

    fn write_record(&self, record: Record) -> anyhow::Result<()> {
        let mut durable = self.lock();
        durable.wal.append(&encode_postcard(&record))?;
        durable.image.apply_record(record);
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, DurableImage> {
        self.0.lock().expect("no thread panics while it holds the log")
    }
}

pub(super) fn convert_storage_error(error: anyhow::Error) -> StorageError<u64> {
    StorageIOError::write(AnyError::error(format!("{error:#}"))).into()
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> StorageResult<Vec<Entry>> {
        Ok(self.lock().image.entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    /// Reports every entry in the snapshot as purged, so a purge needs no record.
    async fn get_log_state(&mut self) -> StorageResult<LogState<TypeConfig>> {
        let image = &mut self.lock().image;
        image.purge_entries(u64::MAX);
        Ok(LogState {
            last_purged_log_id: image.snapshot.meta.last_log_id,
            last_log_id: image.get_status().last_log_id,
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> StorageResult<()> {
        self.write_vote(*vote).map_err(convert_storage_error)
    }

    async fn read_vote(&mut self) -> StorageResult<Option<Vote>> {
        Ok(self.lock().image.vote)
    }

    async fn append<I>(&mut self, entries: I, callback: LogFlushed<TypeConfig>) -> StorageResult<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.write_record(Record::Append(entries.into_iter().collect())).map_err(convert_storage_error)?;
        callback.log_io_completed(Ok(()));
        Ok(())
    }

    async fn truncate(&mut self, log_id: LogId) -> StorageResult<()> {
        self.write_record(Record::Truncate { first_index: log_id.index }).map_err(convert_storage_error)
    }

    async fn purge(&mut self, log_id: LogId) -> StorageResult<()> {
        self.lock().image.purge_entries(log_id.index + 1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use openraft::{CommittedLeaderId, EntryPayload};

    use super::*;

    #[tokio::test]
    async fn compaction_bounds_a_log_of_full_blocks_and_keeps_later_entries() {
        let (directory, network_id) = (tempfile::tempdir().unwrap(), NodeId([1; 32]));
        let config = LedgerConfig { data_directory: directory.path().join("data"), ..LedgerConfig::default() };
        let mut store = LogStore::open(&config, network_id).unwrap();
        let create_log_id = |index| LogId::new(CommittedLeaderId::new(1, 0), index);
        let (mut index, mut disk_sizes) = (0, Vec::new());
        for _ in 0..4 {
            while !store.should_snapshot() {
                index += 1;
                let entry = Entry { log_id: create_log_id(index), payload: EntryPayload::Normal(vec![0; 8000].into()) };
                store.write_record(Record::Append(vec![entry])).unwrap();
            }
            let meta = SnapshotMeta { last_log_id: Some(create_log_id(index - 1)), ..SnapshotMeta::default() };
            store.write_snapshot(StoredSnapshot { meta, ..store.get_snapshot() }).unwrap();
            assert_eq!(store.try_get_log_entries(index - 128..).await.unwrap().len(), 129);
            store.purge(create_log_id(index - 128)).await.unwrap();
            disk_sizes.push(store.lock().wal.get_disk_usage());
        }
        // Both files have reached their size after the second generation.
        assert!(disk_sizes[3] <= disk_sizes[1] * 5 / 4, "disk_sizes {disk_sizes:?}");

        drop(store);
        let state = LogStore::open(&config, network_id).unwrap().get_log_state().await.unwrap();
        let expected = [index - 1, index].map(|index| Some(create_log_id(index)));
        assert_eq!([state.last_purged_log_id, state.last_log_id], expected);
    }
}
