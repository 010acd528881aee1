//! Applies committed blocks to the [`LedgerService`]. Its state is volatile; its snapshots are durable.

use std::{
    io::Cursor,
    sync::{Arc, Mutex, MutexGuard, mpsc},
};

use anyhow::Context;
use openraft::{
    EmptyNode, EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, Snapshot, StorageIOError, StoredMembership,
    storage::RaftStateMachine,
};
use sablewire_ledger_core::{LedgerService, LedgerState};
use sablewire_proto::{crypto::Keyring, encode};
use tokio::{sync::oneshot, task::spawn_blocking};

use super::{
    Entry, LogId, SnapshotMeta, StorageResult, TypeConfig,
    image::{StoredSnapshot, decode_blocks},
    log_store::{LogStore, convert_storage_error},
};

type Task = Box<dyn FnOnce(&mut LedgerService) + Send>;

/// The committed state. It has no connections: the leader's sequencer has a copy of its own.
///
/// The *state* thread applies the blocks, so that neither a large block nor a snapshot delays Raft.
#[derive(Clone)]
pub(crate) struct SharedService {
    service: Arc<Mutex<LedgerService>>,
    keyring: Arc<dyn Keyring>,
    task_sender: mpsc::Sender<Task>,
}

impl SharedService {
    /// The state is empty until [`StateMachine::restore`] loads it. The thread ends after the last clone.
    pub fn new(keyring: Arc<dyn Keyring>) -> Self {
        let service = Arc::new(Mutex::new(LedgerService::new(LedgerState::default(), keyring.clone())));
        let ((task_sender, tasks), thread_service) = (mpsc::channel::<Task>(), service.clone());
        let run = move || tasks.into_iter().for_each(|task| task(&mut lock_service(&thread_service)));
        std::thread::Builder::new().name("state".into()).spawn(run).expect("the state thread starts");
        Self { service, keyring, task_sender }
    }

    /// The state may lack the newest committed blocks. The call waits while a snapshot is encoded.
    pub fn lock(&self) -> MutexGuard<'_, LedgerService> {
        lock_service(&self.service)
    }

    /// As [`Self::lock`], without blocking the thread.
    pub async fn read_state<T>(&self, read: impl FnOnce(&LedgerState) -> T) -> T {
        loop {
            if let Ok(service) = self.service.try_lock() {
                return read(service.state());
            }
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }

    /// Returns a copy with every block that was committed before this call.
    pub async fn copy_state(&self) -> anyhow::Result<LedgerState> {
        self.queue_task(|service| service.state().clone()).await.context("the state thread has stopped")
    }

    /// Tasks run in the order of these calls.
    fn queue_task<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut LedgerService) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (result_sender, result_receiver) = oneshot::channel();
        let _ = self.task_sender.send(Box::new(move |service| drop(result_sender.send(task(service)))));
        result_receiver
    }

    fn decode_service(&self, bytes: &[u8]) -> anyhow::Result<LedgerService> {
        let state: LedgerState = borsh::from_slice(bytes)?;
        if let Some(scid) = state.find_missing_channel() {
            anyhow::bail!("the snapshot in data_directory is inconsistent: it lacks the record of channel {scid}");
        }
        Ok(LedgerService::new(state, self.keyring.clone()))
    }
}

fn lock_service(service: &Mutex<LedgerService>) -> MutexGuard<'_, LedgerService> {
    service.lock().expect("no thread panics while it holds the service")
}

pub(super) struct StateMachine {
    store: LogStore,
    service: SharedService,
    last_applied: Option<LogId>,
    membership: StoredMembership<u64, EmptyNode>,
}

pub(super) struct SnapshotBuilder {
    store: LogStore,
    meta: SnapshotMeta,
    state_receiver: oneshot::Receiver<Vec<u8>>,
}

impl StateMachine {
    pub fn restore(store: LogStore, service: SharedService) -> anyhow::Result<Self> {
        let StoredSnapshot { meta, state } = store.get_snapshot();
        *service.lock() = service.decode_service(&state)?;
        Ok(Self { store, service, last_applied: meta.last_log_id, membership: meta.last_membership })
    }
}

/// Runs `work`, whose time grows with the state, on another thread.
async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> StorageResult<T> {
    spawn_blocking(work).await.unwrap_or_else(|error| Err(error.into())).map_err(convert_storage_error)
}

impl RaftSnapshotBuilder<TypeConfig> for SnapshotBuilder {
    async fn build_snapshot(&mut self) -> StorageResult<Snapshot<TypeConfig>> {
        let state = (&mut self.state_receiver).await.map_err(|error| convert_storage_error(error.into()))?;
        let (store, snapshot) =
            (self.store.clone(), StoredSnapshot { meta: self.meta.clone(), state: Arc::new(state.into()) });
        run_blocking(move || store.write_snapshot(snapshot)).await?;
        // `openraft` reads only `meta` here, and the data through `get_current_snapshot`.
        Ok(Snapshot { meta: self.meta.clone(), snapshot: Box::default() })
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
                    let blocks = decode_blocks(&bytes).map_err(|error| StorageIOError::apply(log_id, &error))?;
                    drop(
                        self.service
                            .queue_task(move |service| blocks.iter().for_each(|block| service.apply_block(block))),
                    );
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
        let state_receiver = self.service.queue_task(|service| encode(service.state()));
        SnapshotBuilder { store: self.store.clone(), meta, state_receiver }
    }

    async fn begin_receiving_snapshot(&mut self) -> StorageResult<Box<Cursor<Vec<u8>>>> {
        Ok(Box::default())
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, data: Box<Cursor<Vec<u8>>>) -> StorageResult<()> {
        let snapshot = StoredSnapshot { meta: meta.clone(), state: Arc::new(data.into_inner().into()) };
        (self.last_applied, self.membership) = (meta.last_log_id, meta.last_membership.clone());
        let new_service = self.service.decode_service(&snapshot.state).map_err(convert_storage_error)?;
        drop(self.service.queue_task(|service| *service = new_service));
        self.store.write_snapshot(snapshot).map_err(convert_storage_error)
    }

    async fn get_current_snapshot(&mut self) -> StorageResult<Option<Snapshot<TypeConfig>>> {
        let StoredSnapshot { meta, state } = self.store.get_snapshot();
        let has_snapshot = meta.last_log_id.is_some();
        run_blocking(move || {
            Ok(has_snapshot.then(|| Snapshot { meta, snapshot: Box::new(Cursor::new(state.to_vec())) }))
        })
        .await
    }
}
