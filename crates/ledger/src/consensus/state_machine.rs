//! Applies committed blocks to the [`LedgerService`]. Its state is volatile; its snapshots are durable.

use std::{
    io::Cursor,
    sync::{Arc, Mutex, MutexGuard},
};

use openraft::{
    EmptyNode, EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, Snapshot, StorageIOError, StoredMembership,
    storage::RaftStateMachine,
};
use sablewire_proto::{
    crypto::Keyring,
    encode,
    ledger::{LedgerService, LedgerState},
};

use super::{
    Entry, LogId, SnapshotMeta, StorageResult, TypeConfig,
    image::StoredSnapshot,
    log_store::{LogStore, convert_storage_error},
};

/// Shared by the state machine and the sequencer, which run on the same thread.
#[derive(Clone)]
pub(crate) struct SharedService {
    service: Arc<Mutex<LedgerService>>,
    keyring: Arc<dyn Keyring>,
}

impl SharedService {
    /// The state is empty until [`StateMachine::restore`] loads it.
    pub fn new(keyring: Arc<dyn Keyring>) -> Self {
        Self { service: Arc::new(Mutex::new(LedgerService::new(LedgerState::default(), keyring.clone()))), keyring }
    }

    pub fn lock(&self) -> MutexGuard<'_, LedgerService> {
        self.service.lock().expect("no thread panics while it holds the service")
    }

    fn load_state(&self, bytes: &[u8]) -> anyhow::Result<()> {
        let state: LedgerState = borsh::from_slice(bytes)?;
        if let Some(scid) = state.find_missing_channel() {
            anyhow::bail!("the snapshot in data_directory is inconsistent: it lacks the record of channel {scid}");
        }
        *self.lock() = LedgerService::new(state, self.keyring.clone());
        Ok(())
    }
}

pub(super) struct StateMachine {
    store: LogStore,
    service: SharedService,
    last_applied: Option<LogId>,
    membership: StoredMembership<u64, EmptyNode>,
}

pub(super) struct SnapshotBuilder {
    store: LogStore,
    snapshot: StoredSnapshot,
}

impl StateMachine {
    pub fn restore(store: LogStore, service: SharedService) -> anyhow::Result<Self> {
        let StoredSnapshot { meta, state } = store.get_snapshot();
        service.load_state(&state)?;
        Ok(Self { store, service, last_applied: meta.last_log_id, membership: meta.last_membership })
    }
}

impl From<StoredSnapshot> for Snapshot<TypeConfig> {
    fn from(StoredSnapshot { meta, state }: StoredSnapshot) -> Self {
        Self { meta, snapshot: Box::new(Cursor::new(state.into_vec())) }
    }
}

impl RaftSnapshotBuilder<TypeConfig> for SnapshotBuilder {
    async fn build_snapshot(&mut self) -> StorageResult<Snapshot<TypeConfig>> {
        self.store.write_snapshot(self.snapshot.clone()).map_err(convert_storage_error)?;
        Ok(self.snapshot.clone().into())
    }
}

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> StorageResult<(Option<LogId>, StoredMembership<u64, EmptyNode>)> {
        Ok((self.last_applied, self.membership.clone()))
    }

    async fn apply<I: IntoIterator<Item = Entry> + Send>(&mut self, entries: I) -> StorageResult<Vec<()>> {
        let mut responses = Vec::new();
        for Entry { log_id, payload } in entries {
            match payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(membership) => {
                    self.membership = StoredMembership::new(Some(log_id), membership)
                }
                EntryPayload::Normal(bytes) => {
                    let block = borsh::from_slice(&bytes).map_err(|error| StorageIOError::apply(log_id, &error))?;
                    self.service.lock().apply_block(&block);
                }
            }
            self.last_applied = Some(log_id);
            responses.push(());
        }
        Ok(responses)
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let meta = SnapshotMeta {
            last_log_id: self.last_applied,
            last_membership: self.membership.clone(),
            // The encoding is deterministic, so the log index identifies the bytes.
            snapshot_id: self.last_applied.next_index().to_string(),
        };
        let state = encode(self.service.lock().state()).into();
        SnapshotBuilder { store: self.store.clone(), snapshot: StoredSnapshot { meta, state } }
    }

    async fn begin_receiving_snapshot(&mut self) -> StorageResult<Box<Cursor<Vec<u8>>>> {
        Ok(Box::default())
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, data: Box<Cursor<Vec<u8>>>) -> StorageResult<()> {
        self.service.load_state(data.get_ref()).map_err(convert_storage_error)?;
        (self.last_applied, self.membership) = (meta.last_log_id, meta.last_membership.clone());
        let snapshot = StoredSnapshot { meta: meta.clone(), state: data.into_inner().into() };
        self.store.write_snapshot(snapshot).map_err(convert_storage_error)
    }

    async fn get_current_snapshot(&mut self) -> StorageResult<Option<Snapshot<TypeConfig>>> {
        let snapshot = self.store.get_snapshot();
        Ok(snapshot.meta.last_log_id.is_some().then(|| snapshot.into()))
    }
}
