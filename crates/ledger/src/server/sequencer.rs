//! The leader's loop: answers requests and commits one block per tick.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::ensure;
use borsh::BorshSerialize;
use openraft::error::{CheckIsLeaderError, RaftError};
use sablewire_ledger_client::protocol::{AdminRequest, CheckpointStatement, EventMessage, LedgerStatus};
use sablewire_proto::{
    NodeId, Scid,
    crypto::Keyring,
    encode,
    ledger::{Block, ConnectionId, LedgerRequest, LedgerService},
    proof::Signed,
};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{SharedHints, schedule::TickSchedule};
use crate::{
    LedgerConfig,
    consensus::{LogStore, Raft, SharedService},
};

/// The inputs that share one confirmation of leadership.
const MAX_BATCH_INPUT_COUNT: usize = 256;
/// A few stuck handshakes do not hold the clock.
const MIN_HANDSHAKE_BACKLOG: usize = 16;
/// Raft shares this thread, so a batch of slow requests yields this often to let heartbeats out.
const MAX_BLOCKING_TIME: Duration = Duration::from_millis(10);
/// In election timeouts. Clients move to a successor by themselves, so a slow quorum need not disconnect them early.
const QUORUM_TIMEOUT_FACTOR: u32 = 5;
const LEADERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Grants are free, so a flood of requests must not cause a durable write for each.
const MIN_GRANT_INTERVAL: Duration = Duration::from_millis(5);
/// The service takes a much longer silence of its driver for a pause of the process.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);
/// How long a directory that may be an old copy waits for checkpoints, beyond the reconnection interval of a node.
const CHECKPOINT_COLLECTION_TIME: Duration = Duration::from_secs(2);

/// The sequencer's end of a session. Dropping it ends the session at once, even during a blocked write.
pub(super) struct EventSender {
    pub queue: mpsc::Sender<Vec<u8>>,
    /// Of the last checkpoint in `queue`.
    sent_height: Option<u64>,
    _close_guard: oneshot::Sender<Infallible>,
}

impl EventSender {
    pub fn new(queue: mpsc::Sender<Vec<u8>>, close_guard: oneshot::Sender<Infallible>) -> Self {
        Self { queue, sent_height: None, _close_guard: close_guard }
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "data_directory lacks confirmed blocks: a node holds this ledger's signed checkpoint of height {height}, which is \
     not in the log; use the current data_directory"
)]
struct RollbackError {
    height: u64,
    reset_count: u64,
}

pub(super) enum Input {
    /// `is_funded_sender` receives whether `node_id` has a balance or an unclosed channel.
    Open {
        connection_id: ConnectionId,
        node_id: NodeId,
        event_sender: EventSender,
        is_funded_sender: oneshot::Sender<bool>,
    },
    /// `done_sender` fires once the immediate answers are in the connection's event queue.
    Requests {
        connection_id: ConnectionId,
        requests: Vec<LedgerRequest>,
        done_sender: oneshot::Sender<()>,
    },
    /// `is_accepted_sender` receives whether the session may continue.
    Checkpoint {
        statement: Signed<CheckpointStatement>,
        /// The client's process has not received `statement` itself.
        is_stored: bool,
        is_accepted_sender: oneshot::Sender<bool>,
    },
    Close(ConnectionId),
    Admin {
        request: AdminRequest,
        response_sender: oneshot::Sender<Vec<u8>>,
    },
}

pub(super) struct Sequencer {
    raft: Raft,
    store: LogStore,
    service: SharedService,
    hints: Arc<SharedHints>,
    keyring: Arc<dyn Keyring>,
    tick_interval: Duration,
    /// How long the leader waits for a quorum before it disconnects its clients.
    quorum_timeout: Duration,
    /// The Raft term to which the connections, the leases and the mempool belong.
    term: u64,
    event_senders: HashMap<ConnectionId, EventSender>,
    /// Cached, so that a block costs one signature.
    statement: Option<Signed<CheckpointStatement>>,
}

impl Sequencer {
    pub fn new(
        config: &LedgerConfig,
        raft: Raft,
        store: LogStore,
        service: SharedService,
        hints: Arc<SharedHints>,
        keyring: Arc<dyn Keyring>,
    ) -> Self {
        Self {
            raft,
            store,
            service,
            hints,
            tick_interval: Duration::from_millis(config.parameters.tick_ms),
            quorum_timeout: config.election_timeout().map_or(Duration::MAX, |timeout| timeout * QUORUM_TIMEOUT_FACTOR),
            term: 0,
            event_senders: HashMap::new(),
            keyring,
            statement: None,
        }
    }

    /// Serves clients whenever this replica is the leader. Returns only on a fatal error.
    pub async fn run(mut self, mut input_receiver: mpsc::Receiver<Input>) -> anyhow::Result<()> {
        loop {
            let is_leader = self.raft.with_raft_state(|state| state.server_state.is_leader()).await?;
            let leader_index =
                self.store.get_leader_index().filter(|index| !is_leader && *index != self.hints.replica_index);
            self.hints
                .remote_leader_index
                .send_if_modified(|index| std::mem::replace(index, leader_index) != leader_index);
            if is_leader {
                let Err(error) = self.serve_as_leader(&mut input_receiver).await;
                if let Some(rollback) = error.downcast_ref::<RollbackError>() {
                    self.store.mark_rolled_back(rollback.reset_count)?;
                    return Err(error);
                }
                if self.hints.is_leader.send_replace(false) {
                    tracing::warn!(%error, "lost the quorum or the leadership; disconnecting all clients");
                }
                self.event_senders.clear();
                self.service.lock().clear_volatile_state();
            }
            // Dropping an input closes its connection.
            while input_receiver.try_recv().is_ok() {}
            self.compact_log().await?;
            sleep(LEADERSHIP_POLL_INTERVAL).await;
        }
    }

    async fn serve_as_leader(&mut self, input_receiver: &mut mpsc::Receiver<Input>) -> anyhow::Result<Infallible> {
        self.term = self.store.get_term();
        self.confirm_leadership().await?;
        // A ledger opens fewer than one channel per millisecond on average.
        let last_reserved_scid = Scid(self.store.get_reset_count());
        // A restarted leader keeps its term but not its commit index, which this empty block establishes again.
        self.commit_block(&Block { new_epoch_id: Some(rand::random()), last_reserved_scid, ..Block::default() })
            .await?;
        self.hints.is_leader.send_replace(true);
        tracing::info!(tick = self.service.lock().state().tick().0, "serving as the leader");

        let mut inputs = self.collect_checkpoints(input_receiver).await?;
        let start_time = Instant::now();
        let mut schedule = TickSchedule::resume(self.tick_interval, start_time);
        self.update_time(start_time);
        self.service.lock().await_reconnections();
        for input in inputs.drain(..) {
            self.handle_input(input, &mut schedule).await?;
        }
        let mut next_grant_time = start_time;
        loop {
            self.update_time(start_time);
            if Instant::now() >= next_grant_time && self.commit_grants().await? {
                next_grant_time = Instant::now() + MIN_GRANT_INTERVAL;
            }
            let idle_end = Instant::now() + MAX_IDLE_TIME;
            let grant_time_ms = self.service.lock().poll_timeout();
            let wake_time = grant_time_ms.map_or(idle_end, |time_ms| {
                idle_end.min(next_grant_time.max(start_time + Duration::from_millis(time_ms)))
            });
            tokio::select! {
                biased;
                () = sleep_until(schedule.next_block_time) => {
                    self.update_time(start_time);
                    let must_wait = self.has_handshake_backlog() || self.service.lock().is_awaiting_reconnections();
                    if must_wait && schedule.postpone_resumption(Instant::now()) {
                        continue;
                    }
                    self.produce_block().await?;
                    if schedule.advance(Instant::now()) {
                        self.service.lock().push_heartbeats();
                        self.dispatch_events();
                    }
                    self.compact_log().await?;
                }
                input_count = input_receiver.recv_many(&mut inputs, MAX_BATCH_INPUT_COUNT) => {
                    ensure!(input_count > 0, "the frontend has stopped");
                    self.confirm_leadership().await?;
                    self.update_time(start_time);
                    let mut yielded_at = Instant::now();
                    for input in inputs.drain(..) {
                        self.handle_input(input, &mut schedule).await?;
                        if yielded_at.elapsed() > MAX_BLOCKING_TIME {
                            tokio::task::yield_now().await;
                            yielded_at = Instant::now();
                        }
                    }
                }
                () = sleep_until(wake_time) => {}
            }
        }
    }

    /// If the directory may be an old copy, gives every running node the time to prove it, and returns the deferred
    /// inputs. An answer to a node that has not seen the missing blocks would give it a checkpoint that stops the
    /// complete directory.
    async fn collect_checkpoints(&mut self, input_receiver: &mut mpsc::Receiver<Input>) -> anyhow::Result<Vec<Input>> {
        let mut schedule = TickSchedule::resume(CHECKPOINT_COLLECTION_TIME, Instant::now());
        let mut deferred_inputs = Vec::new();
        while self.store.is_provisional() {
            tokio::select! {
                biased;
                () = sleep_until(schedule.next_block_time) => {
                    if !(self.has_handshake_backlog() && schedule.postpone_resumption(Instant::now())) {
                        break;
                    }
                }
                Some(input) = input_receiver.recv() => match input {
                    Input::Requests { .. } | Input::Admin { request: AdminRequest::StartClock, .. } => {
                        deferred_inputs.push(input);
                    }
                    _ => self.handle_input(input, &mut schedule).await?,
                },
            }
        }
        Ok(deferred_inputs)
    }

    fn update_time(&self, start_time: Instant) {
        self.service.lock().set_time(start_time.elapsed().as_millis() as u64);
    }

    /// Returns whether there were any.
    async fn commit_grants(&mut self) -> anyhow::Result<bool> {
        let block = self.service.lock().propose_grants();
        let has_grants = block.is_some();
        self.publish_block(block).await.map(|()| has_grants)
    }

    fn has_handshake_backlog(&self) -> bool {
        self.hints.connections.connection_count() > self.event_senders.len() + MIN_HANDSHAKE_BACKLOG
    }

    /// Proves with a quorum, and without trusting a clock, that the state includes every block committed before this
    /// call. A deposed leader therefore answers no request that was sent after its successor's first block.
    async fn confirm_leadership(&self) -> anyhow::Result<()> {
        let confirm = async {
            loop {
                match self.raft.ensure_linearizable().await {
                    Err(RaftError::APIError(CheckIsLeaderError::QuorumNotEnough(_))) => {
                        sleep(LEADERSHIP_POLL_INTERVAL).await
                    }
                    result => return result,
                }
            }
        };
        timeout(self.quorum_timeout, confirm).await??;
        self.check_term()
    }

    /// Fails even if this replica leads again, because another leader may have rejected a transaction of its mempool.
    fn check_term(&self) -> anyhow::Result<()> {
        let term = self.store.get_term();
        ensure!(term == self.term, "term {term} has replaced term {}", self.term);
        Ok(())
    }

    async fn produce_block(&mut self) -> anyhow::Result<()> {
        let block = self.service.lock().propose_block();
        self.publish_block(block).await
    }

    async fn publish_block(&mut self, block: Option<Block>) -> anyhow::Result<()> {
        if let Some(block) = block {
            self.commit_block(&block).await?;
        }
        self.dispatch_events();
        Ok(())
    }

    /// Returns once `block` is durable on a quorum and applied.
    async fn commit_block(&self, block: &Block) -> anyhow::Result<()> {
        self.check_term()?;
        timeout(self.quorum_timeout, self.raft.client_write(encode(block).into())).await??;
        self.hints.graph_version.store(self.service.lock().state().graph_version(), Ordering::Relaxed);
        Ok(())
    }

    async fn compact_log(&self) -> anyhow::Result<()> {
        if self.store.should_snapshot() {
            self.raft.trigger().snapshot().await?;
        }
        Ok(())
    }

    async fn handle_input(&mut self, input: Input, schedule: &mut TickSchedule) -> anyhow::Result<()> {
        match input {
            Input::Open { connection_id, node_id, event_sender, is_funded_sender } => {
                // This message accepts the session.
                if event_sender.queue.try_send(encode(&self.hints.replica_index)).is_ok() {
                    self.event_senders.insert(connection_id, event_sender);
                    self.service.lock().open_connection(connection_id, node_id);
                    let _ = is_funded_sender.send(self.service.lock().state().is_funded(&node_id));
                    self.dispatch_events();
                }
            }
            Input::Requests { connection_id, requests, done_sender } => {
                self.store.supersede_copies();
                for request in requests {
                    self.service.lock().handle_request(connection_id, request);
                }
                self.dispatch_events();
                let _ = done_sender.send(());
            }
            Input::Checkpoint { statement, is_stored, is_accepted_sender } => {
                let _ = is_accepted_sender.send(self.check_statement(&statement, is_stored)?);
            }
            Input::Close(connection_id) => {
                self.event_senders.remove(&connection_id);
                self.service.lock().close_connection(connection_id);
                self.dispatch_events();
            }
            Input::Admin { request, response_sender } => {
                if matches!(request, AdminRequest::StartClock) && !self.service.lock().state().is_ticking() {
                    self.store.supersede_copies();
                    self.service.lock().request_start();
                    self.produce_block().await?;
                    *schedule = TickSchedule::start(self.tick_interval, Instant::now());
                }
                let _ = response_sender.send(self.build_admin_response(request));
            }
        }
        Ok(())
    }

    /// Returns whether the client may be served. The leadership was confirmed after `statement` arrived, so a
    /// genuine checkpoint can be missing only after a rollback.
    fn check_statement(&self, statement: &Signed<CheckpointStatement>, is_stored: bool) -> Result<bool, RollbackError> {
        let (CheckpointStatement { checkpoint, reset_count }, network_id) = (statement.body, self.keyring.node_id());
        let is_known = self.service.lock().state().checkpoints().contains(checkpoint);
        if !is_known && statement.is_signed_by(&network_id, &*self.keyring, &network_id) {
            if reset_count >= self.store.get_reset_count() {
                return Err(RollbackError { height: checkpoint.height, reset_count });
            }
            if is_stored {
                return Ok(true);
            }
            tracing::warn!(checkpoint.height, "refusing a node that has seen discarded blocks, until it restarts");
        }
        Ok(is_known)
    }

    fn build_admin_response(&self, request: AdminRequest) -> Vec<u8> {
        fn encode_success(value: impl BorshSerialize) -> Vec<u8> {
            encode(&Ok::<_, String>(value))
        }
        let service = self.service.lock();
        let state = service.state();
        match request {
            AdminRequest::GetStatus => encode_success(LedgerStatus {
                tick: state.tick(),
                is_ticking: state.is_ticking(),
                parameters: *state.parameters(),
                leader_index: self.hints.replica_index,
                connection_count: service.connection_count() as u64,
                channel_count: state.channels().len() as u64,
                registration_count: state.registrations().len() as u64,
                graph_version: state.graph_version(),
                pending_transaction_count: service.pending_transaction_count() as u64,
                transaction_counts: state.transaction_counts(),
            }),
            AdminRequest::GetAccount(node_id) => encode_success(state.get_account(node_id)),
            AdminRequest::StartClock => encode_success(()),
            AdminRequest::ListAccounts => encode_success(Vec::from_iter(state.accounts())),
            AdminRequest::ListChannels => encode_success(Vec::from_iter(state.channels())),
        }
    }

    fn dispatch_events(&mut self) {
        let checkpoint = self.service.lock().state().checkpoints().get_latest();
        self.statement.take_if(|statement| statement.body.checkpoint != checkpoint);
        let statement = self.statement.get_or_insert_with(|| {
            let body = CheckpointStatement { checkpoint, reset_count: self.store.get_reset_count() };
            Signed::new(body, &*self.keyring, &self.keyring.node_id())
        });
        dispatch_events(&mut self.service.lock(), &mut self.event_senders, statement);
    }
}

/// A connection whose queue is full is closed, because it must not continue after a missed event.
pub(super) fn dispatch_events(
    service: &mut LedgerService,
    event_senders: &mut HashMap<ConnectionId, EventSender>,
    statement: &Signed<CheckpointStatement>,
) {
    let height = statement.body.checkpoint.height;
    while let Some((connection_id, event)) = service.poll_event() {
        let Some(sender) = event_senders.get_mut(&connection_id) else { continue };
        let statement = (sender.sent_height.replace(height) != Some(height)).then(|| statement.clone());
        if sender.queue.try_send(encode(&EventMessage { statement, event })).is_err() {
            event_senders.remove(&connection_id);
            service.close_connection(connection_id);
        }
    }
    while let Some(connection_id) = service.poll_evicted_connection() {
        event_senders.remove(&connection_id);
    }
}
