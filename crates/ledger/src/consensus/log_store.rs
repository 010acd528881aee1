//! A replica's vote, log and snapshot in one WAL. Every change is durable before its call returns.

use std::{
    fmt::Debug,
    ops::RangeBounds,
    sync::{Arc, Mutex, MutexGuard},
};

use anyhow::{Context, bail};
use openraft::{
    AnyError, EntryPayload, LogIdOptionExt, LogState, RaftLogReader, StorageError, StorageIOError,
    storage::{LogFlushed, RaftLogStorage},
};
use sablewire_proto::NodeId;
use sablewire_store::{
    Wal, WalOptions,
    witness::{Witness, get_counter_directory},
};

use super::{
    Entry, LogId, StorageResult, TypeConfig, Vote,
    disk::{DiskRecord, DiskState},
    encode_postcard,
    identity::ClusterIdentity,
    image::{Image, Record, ReplicaStatus, StoredSnapshot},
};
use crate::{
    LedgerConfig, LedgerError,
    key_file::{LogLengthMarker, ensure_key_unused},
};

/// A call to a follower ends with the entry that reaches this size.
const MAX_APPEND_BYTES: usize = 4 << 20;

struct DurableImage {
    wal: Wal,
    witness: Witness,
    /// `None` for a replica, whose log may shrink and whose key file may be shared.
    length_marker: Option<LogLengthMarker>,
    image: Image,
    /// The operator's trust, which is not stored because it lasts for one start.
    is_trusted: bool,
    /// The directory of an unreplicated ledger may be an old copy, and has served no request yet. Its writes leave no
    /// evidence until it does, because that evidence would refuse the complete copy.
    is_provisional: bool,
}

impl DurableImage {
    /// Sets `image.disk.state` from all evidence. Stores nothing in the WAL, so a refused directory keeps its content.
    fn load(config: &LedgerConfig, network_id: NodeId, allows_data_loss: bool) -> Result<Self, LedgerError> {
        let (directory, replica_count) = (&config.data_directory, config.replica_count());
        let describe_directory = || describe_directory(config);
        let (wal, recovered) = Wal::open(directory, WalOptions::default()).with_context(describe_directory)?;
        let stored_image = recovered.snapshot.map(|bytes| Image::recover(&bytes, &recovered.records));
        // A replica without an entry may have been refused by the others, and its configuration corrected since.
        let mut image = match stored_image.transpose().with_context(describe_directory)? {
            Some(image) if config.replication.is_none() || image.get_last_log_id().is_some() => image,
            _ => Image::from_genesis(&config.build_genesis_state()?, network_id, replica_count),
        };
        let parameters = config.resolve_parameters(&image.identity.parameters);
        let configured = ClusterIdentity { network_id, replica_count, parameters, ..image.identity.clone() };
        if let Some(difference) = configured.describe_difference(&image.identity, "the data directory") {
            let reason = format!("{difference}; key_file, the replica count and parameters cannot change");
            return Err(LedgerError::in_file(directory, reason));
        }
        let log_length = image.get_last_log_id().next_index();
        let length_marker = config.replication.is_none().then(|| LogLengthMarker::new(config));
        match &length_marker {
            None if log_length == 0 => image.disk.state = DiskState::Incomplete,
            Some(_) if log_length == 0 => ensure_key_unused(config)?,
            Some(marker) if log_length < marker.read_length() && !allows_data_loss => {
                DiskState::Incomplete.reject_stale_disk(config)?
            }
            _ => {}
        }
        let mut witness =
            Witness::open(directory, Some(&get_counter_directory()), &wal).with_context(describe_directory)?;
        image.disk.state = image.disk.state.apply_evidence(&witness, config);
        log_witness_warning(&mut witness);
        let is_provisional =
            length_marker.is_some() && log_length > 0 && !witness.has_matching_counter && !allows_data_loss;
        Ok(Self { wal, witness, length_marker, image, is_trusted: false, is_provisional })
    }

    /// Stores the disk state, in an image of the current format, which the later records share.
    fn finish_opening(&mut self) -> anyhow::Result<()> {
        self.write_image()?;
        Ok(self.witness.acknowledge_verdict()?)
    }

    fn write_image(&mut self) -> anyhow::Result<()> {
        self.wal.write_snapshot(&self.image.encode_for_wal())?;
        self.advance_witnesses();
        Ok(())
    }

    fn write_record(&mut self, record: Record) -> anyhow::Result<()> {
        self.wal.append(&encode_postcard(&record))?;
        self.image.apply_record(record);
        self.advance_witnesses();
        Ok(())
    }

    fn advance_witnesses(&mut self) {
        log_witness_warning(&mut self.witness);
        if self.is_provisional {
            return;
        }
        self.witness.advance(self.wal.get_position());
        if let Some(marker) = &mut self.length_marker {
            marker.write_length(self.image.get_last_log_id().next_index());
        }
    }
}

fn log_witness_warning(witness: &mut Witness) {
    if let Some(warning) = witness.poll_warning() {
        tracing::warn!("{warning}");
    }
}

fn describe_directory(config: &LedgerConfig) -> String {
    format!("data_directory {}", config.data_directory.display())
}

#[derive(Clone)]
pub(crate) struct LogStore {
    durable: Arc<Mutex<DurableImage>>,
    /// Held during a whole [`Self::write_snapshot`], and taken before `durable`.
    snapshot_lock: Arc<Mutex<()>>,
}

impl LogStore {
    /// Opens the data directory, and writes the genesis to it if it is empty.
    pub fn open(config: &LedgerConfig, network_id: NodeId) -> Result<Self, LedgerError> {
        let mut durable = DurableImage::load(config, network_id, false)?;
        let image = &mut durable.image;
        durable.is_trusted = image.disk.state.authorize_start(config, image.get_last_log_id().is_none())?;
        if image.disk.state == DiskState::Trusted {
            image.disk.state = DiskState::Unverified;
        }
        durable.finish_opening().with_context(|| describe_directory(config))?;
        Ok(Self { durable: Arc::new(Mutex::new(durable)), snapshot_lock: Arc::default() })
    }

    /// Makes the next opening treat the data directory as current.
    pub fn trust_disk(config: &LedgerConfig, network_id: NodeId, allows_data_loss: bool) -> Result<(), LedgerError> {
        let mut durable = DurableImage::load(config, network_id, allows_data_loss)?;
        if durable.image.get_last_log_id().is_none() {
            return Err(LedgerError::InvalidInput(format!("{} holds no blocks", describe_directory(config))));
        }
        let disk = &mut durable.image.disk;
        // Any other replica can copy the missing blocks.
        let allows_data_loss =
            allows_data_loss && (config.replication.is_none() || disk.state == DiskState::RolledBack);
        if disk.state >= DiskState::Incomplete && !allows_data_loss {
            return disk.state.reject_stale_disk(config);
        }
        if allows_data_loss {
            let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            disk.reset_count = now_ms.max(disk.reset_count + 1);
        }
        let must_catch_up = allows_data_loss && config.replication.is_some();
        disk.state = if must_catch_up { DiskState::Unverified } else { DiskState::Trusted };
        Ok(durable.finish_opening().with_context(|| describe_directory(config))?)
    }

    /// Durably records that confirmed entries are missing, so that a restart does not hide it.
    pub fn mark_incomplete(&self) -> anyhow::Result<()> {
        self.update_disk_record(|disk| disk.state = disk.state.max(DiskState::Incomplete))
    }

    /// Durably records that the log lacks a checkpoint with `reset_count`. The next accepted loss exceeds that count,
    /// whatever the wall clock shows.
    pub fn mark_rolled_back(&self, reset_count: u64) -> anyhow::Result<()> {
        self.update_disk_record(|disk| (disk.state, disk.reset_count) = (DiskState::RolledBack, reset_count))
    }

    /// Returns whether the directory may be an old copy, and has served no request yet.
    pub fn is_provisional(&self) -> bool {
        self.lock().is_provisional
    }

    /// Call it before serving a request. From then on, this directory supersedes all its copies on this machine.
    pub fn supersede_copies(&self) {
        let mut durable = self.lock();
        if std::mem::take(&mut durable.is_provisional) {
            durable.advance_witnesses();
        }
    }

    /// Gives an empty replica the genesis of the network of `other`, if only a default of `config` differs from it.
    pub(super) fn adopt_genesis(&self, config: &LedgerConfig, other: &ReplicaStatus) -> Result<(), LedgerError> {
        let (mut durable, parameters) = (self.lock(), config.resolve_parameters(&other.identity.parameters));
        let image = &mut durable.image;
        if image.get_last_log_id().is_none() && other.last_log_id.is_some() && parameters != image.identity.parameters {
            let state = LedgerConfig { parameters, ..config.clone() }.build_genesis_state()?;
            let genesis = Image::from_genesis(&state, image.identity.network_id, image.identity.replica_count);
            (image.identity, image.snapshot) = (genesis.identity, genesis.snapshot);
            durable.write_image()?;
        }
        Ok(())
    }

    pub fn get_term(&self) -> u64 {
        self.lock().image.vote.map_or(0, |vote| vote.leader_id.term)
    }

    /// Returns the winner of the current term, if this replica knows it.
    pub fn get_leader_index(&self) -> Option<u64> {
        self.lock().image.vote.filter(|vote| vote.committed)?.leader_id.voted_for()
    }

    pub fn get_reset_count(&self) -> u64 {
        self.lock().image.disk.reset_count
    }

    pub(super) fn update_disk_record(&self, update: impl FnOnce(&mut DiskRecord)) -> anyhow::Result<()> {
        let mut durable = self.lock();
        let mut disk = durable.image.disk.clone();
        update(&mut disk);
        durable.write_record(Record::Disk(disk))
    }

    pub fn should_snapshot(&self) -> bool {
        self.lock().wal.should_snapshot()
    }

    pub(super) fn get_status(&self) -> ReplicaStatus {
        let durable = self.lock();
        let mut status = durable.image.get_status();
        if durable.is_trusted && status.disk.state == DiskState::Unverified {
            status.disk.state = DiskState::Trusted;
        }
        status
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

    /// Atomically replaces the log and the snapshot with those of `image`, and keeps the local vote and disk record.
    pub(super) fn replace_log(&self, image: Image) -> anyhow::Result<()> {
        let mut durable = self.lock();
        durable.image = Image { vote: durable.image.vote, disk: durable.image.disk.clone(), ..image };
        durable.write_image()
    }

    /// Stores `snapshot` unless a newer one is stored, and compacts the WAL. Other threads can append meanwhile.
    pub(super) fn write_snapshot(&self, snapshot: StoredSnapshot) -> anyhow::Result<()> {
        let _guard = self.snapshot_lock.lock().expect("no thread panics while it writes a snapshot");
        let durable = self.lock();
        // Also defers the release of the old state until the log is unlocked.
        let old_snapshot = durable.image.snapshot.clone();
        let snapshot =
            if snapshot.meta.last_log_id > old_snapshot.meta.last_log_id { snapshot } else { old_snapshot.clone() };
        let (head, mut staged) = (durable.image.encode_head(&snapshot), durable.wal.stage_snapshot()?);
        drop(durable);
        staged.write_bytes(&head)?;
        staged.write_bytes(&snapshot.state)?;

        let durable = &mut *self.lock();
        let (image, last_log_id) = (&mut durable.image, snapshot.meta.last_log_id);
        image.snapshot = snapshot;
        // A snapshot from beyond the end of the log would leave a hole before the next entry.
        if last_log_id.is_some_and(|log_id| !image.entries.contains_key(&log_id.index)) {
            image.purge_entries(u64::MAX);
        }
        // The vote has changed.
        if image.encode_head(&image.snapshot) != head {
            drop(staged);
            return durable.write_image();
        }
        durable.wal.finish_snapshot(staged, &image.encode_tail())?;
        durable.advance_witnesses();
        Ok(())
    }

    fn append_entries(&self, entries: Vec<Entry>) -> anyhow::Result<()> {
        let next_index = self.lock().image.get_last_log_id().next_index();
        if let Some(entry) = entries.first().filter(|entry| entry.log_id.index > next_index) {
            self.mark_incomplete()?;
            bail!(
                "data_directory lacks the confirmed entries {next_index} to {}; restart the replica, so that it catches up",
                entry.log_id.index - 1
            );
        }
        self.write_record(Record::Append(entries))
    }

    fn write_record(&self, record: Record) -> anyhow::Result<()> {
        self.lock().write_record(record)
    }

    fn lock(&self) -> MutexGuard<'_, DurableImage> {
        self.durable.lock().expect("no thread panics while it holds the log")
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

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> StorageResult<Vec<Entry>> {
        let (durable, mut byte_count) = (self.lock(), 0);
        let entries = durable.image.entries.range(start..end).map(|(_, entry)| entry).take_while(|entry| {
            let length = if let EntryPayload::Normal(bytes) = &entry.payload { bytes.len() } else { 0 };
            byte_count += length;
            byte_count - length < MAX_APPEND_BYTES
        });
        Ok(entries.cloned().collect())
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    /// Reports every entry in the snapshot as purged, so a purge needs no record.
    async fn get_log_state(&mut self) -> StorageResult<LogState<TypeConfig>> {
        let image = &mut self.lock().image;
        image.purge_entries(u64::MAX);
        Ok(LogState { last_purged_log_id: image.snapshot.meta.last_log_id, last_log_id: image.get_last_log_id() })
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
        self.append_entries(entries.into_iter().collect()).map_err(convert_storage_error)?;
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
    use openraft::{CommittedLeaderId, SnapshotMeta};

    use super::*;

    #[test]
    fn hole_is_refused_and_remembered() {
        let (directory, network_id) = (tempfile::tempdir().unwrap(), NodeId([1; 32]));
        let config = LedgerConfig { data_directory: directory.path().join("data"), ..LedgerConfig::default() };
        let store = LogStore::open(&config, network_id).unwrap();
        let create_entry =
            |index| Entry { log_id: LogId::new(CommittedLeaderId::new(1, 0), index), payload: EntryPayload::Blank };
        store.append_entries(vec![Entry::default(), create_entry(1)]).unwrap();
        assert!(store.append_entries(vec![create_entry(4)]).unwrap_err().to_string().contains("entries 2 to 3"));
        assert_eq!(store.get_status().last_log_id.next_index(), 2);
        drop(store);
        assert_eq!(DurableImage::load(&config, network_id, false).unwrap().image.disk.state, DiskState::Incomplete);
    }

    #[test]
    fn kill_between_a_write_and_its_witness_leaves_the_disk_current() {
        let (directory, network_id) = (tempfile::tempdir().unwrap(), NodeId([1; 32]));
        let config = LedgerConfig { data_directory: directory.path().join("data"), ..LedgerConfig::default() };
        LogStore::open(&config, network_id)
            .unwrap()
            .update_disk_record(|disk| disk.state = DiskState::Current)
            .unwrap();
        for (has_snapshot, record_count, expected) in
            [(true, 0, DiskState::Current), (false, 1, DiskState::Current), (false, 2, DiskState::Unverified)]
        {
            let mut durable = DurableImage::load(&config, network_id, false).unwrap();
            if has_snapshot {
                durable.wal.write_snapshot(&durable.image.encode_for_wal()).unwrap();
            }
            for _ in 0..record_count {
                durable.wal.append(&encode_postcard(&Record::Vote(Vote::default()))).unwrap();
            }
            drop(durable);
            assert_eq!(DurableImage::load(&config, network_id, false).unwrap().image.disk.state, expected);
        }
    }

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
                let entry = Entry {
                    log_id: create_log_id(index),
                    payload: EntryPayload::Normal(Arc::new(vec![0; 8000].into())),
                };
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
