//! The task that owns the switch and the disk. Each cycle handles all queued input and submits one WAL record.

mod commit;
mod delays;
mod feeds;
mod graph;
mod handle;
mod host_log;
mod hosted_peers;
mod load;
mod outputs;
mod pacing;
mod payment_workers;
mod peers;
mod receipts;
mod scaling;
mod shared_batch;
mod sources;
mod storage;
mod tracer;
mod views;
mod worker;

use std::{collections::VecDeque, future::poll_fn, mem, pin::pin, ptr, sync::Arc};

pub use delays::DelayQueue;
pub use feeds::FeedEnds;
use foldhash::HashMap;
use futures_util::FutureExt;
pub use handle::{Call, DriverHandle};
pub use host_log::HostLog;
pub use pacing::{Pacer, ResumeTime};
pub use payment_workers::MAX_PAYMENT_WORKER_COUNT;
use sablewire_api::ChannelState;
use sablewire_graph::{GraphChange, GraphClient};
use sablewire_ledger_client::{ClientEvent, LedgerClient};
use sablewire_memory::{prefetch_block_cache, prefetch_bytes, prefetch_value};
use sablewire_proto::{
    Scid, Timestamp,
    ledger::{LedgerEvent, LedgerRequest, StandbyRequest},
};
use sablewire_store::StoreError;
use sablewire_switch::{ExitReason, JobMode, Sequence, Switch};
pub use scaling::WorkerDemand;
pub use storage::{DataFiles, Storage};
use tokio::{
    sync::{mpsc, oneshot},
    task,
    time::Instant,
};
pub use tracer::{Tracer, measure_socket_wait};

use self::{
    handle::Reply,
    hosted_peers::HostedPeers,
    load::LoadEstimator,
    outputs::PaymentWaiter,
    payment_workers::PaymentWorkers,
    peers::PeerTable,
    receipts::ReceiptWaiters,
    sources::{ClientSource, QueueSource, WakeSet},
};
use crate::{
    alerts::AttackDetector,
    clock::Clock,
    config::HistoryConfig,
    connection::Network,
    events::EventPublisher,
    input::Input,
    limits::{MAX_CALL_COUNT, MAX_INPUT_COUNT, MAX_QUEUED_CALL_COUNT},
    results::ResultWriter,
    standby::{Pair, ReservedForPair},
    token_store::TokenStore,
};

pub struct Driver {
    pub switch: Switch,
    /// The monotonic time of this cycle.
    now: Timestamp,
    pub wall_time: Timestamp,
    pub is_stopping: bool,
    pub delays: DelayQueue,
    storage: Storage,
    /// The outputs of the records through this one have been dispatched.
    dispatched_sequence: Sequence,
    results: ResultWriter,
    payment_workers: PaymentWorkers,
    pub worker_demand: WorkerDemand,
    clock: Clock,
    network: Arc<Network>,
    peers: PeerTable,
    hosted: HostedPeers,
    wake_set: Arc<WakeSet>,
    ledger: ClientSource<LedgerClient, ClientEvent>,
    graph: ClientSource<GraphClient, GraphChange>,
    tokens: Arc<TokenStore>,
    load: LoadEstimator,
    pacer: Pacer,
    detector: AttackDetector,
    events: EventPublisher,
    /// The last state that the event stream has reported for each channel.
    published_states: HashMap<Scid, ChannelState>,
    /// The ledger has sent channel or graph changes in this cycle.
    has_topology_changed: bool,
    /// API responses that await the next commit.
    replies: Vec<Reply>,
    committed_replies: VecDeque<(Sequence, Reply)>,
    /// Calls that need a switch without unsaved changes.
    readers: Vec<Call>,
    feed_waiters: feeds::FeedWaiters,
    /// By payment index.
    payment_waiters: HashMap<u64, Vec<PaymentWaiter>>,
    pub receipts: ReceiptWaiters,
    pub tracer: Tracer,
}

impl Driver {
    pub fn new(
        mut switch: Switch,
        storage: Storage,
        results: ResultWriter,
        clock: Clock,
        network: Arc<Network>,
        (mut ledger, graph, tokens): (LedgerClient, GraphClient, Arc<TokenStore>),
        pacer: Pacer,
    ) -> Self {
        if let Some(statement) = switch.get_ledger_checkpoint() {
            ledger.restore_statement(statement.clone());
        }
        switch.set_job_mode(JobMode::UnderLoad);
        let wake_set = Arc::default();
        Self {
            switch,
            now: clock.read_time().monotonic,
            wall_time: clock.read_time().wall,
            is_stopping: false,
            delays: DelayQueue::default(),
            storage,
            dispatched_sequence: Sequence::default(),
            committed_replies: VecDeque::new(),
            readers: Vec::new(),
            payment_workers: PaymentWorkers::new(network.inputs.clone()),
            worker_demand: WorkerDemand::default(),
            results,
            tracer: Tracer::new(network.trace_interval),
            clock,
            network,
            peers: PeerTable::new(),
            hosted: HostedPeers::default(),
            ledger: ClientSource::new(&wake_set, ledger, |mut ledger| {
                async move { ledger.receive_event().await }.boxed()
            }),
            graph: ClientSource::new(&wake_set, graph, |mut graph| async move { graph.receive_change().await }.boxed()),
            wake_set,
            tokens,
            load: LoadEstimator::default(),
            pacer,
            detector: AttackDetector::default(),
            events: EventPublisher::default(),
            published_states: HashMap::default(),
            has_topology_changed: true,
            replies: Vec::new(),
            feed_waiters: Default::default(),
            payment_waiters: HashMap::default(),
            receipts: ReceiptWaiters::default(),
        }
    }

    /// Returns after a stop request, or with the error of a failed write. The process must then exit.
    pub async fn run(
        mut self: Box<Self>,
        inputs: mpsc::Receiver<Input>,
        calls: mpsc::Receiver<Call>,
        pair: Arc<Pair>,
    ) -> anyhow::Result<()> {
        let (mut inputs, mut calls) =
            (QueueSource::new(&self.wake_set, inputs), QueueSource::new(&self.wake_set, calls));
        let result = {
            let driver_address = ptr::from_ref::<Self>(&self).addr();
            let mut cycles = pin!(self.run_cycles(&mut inputs, &mut calls));
            poll_fn(|context| {
                prefetch_value(&*cycles);
                prefetch_block_cache();
                prefetch_bytes(driver_address, size_of::<Self>());
                cycles.as_mut().poll(context)
            })
            .await
        };
        let mut storage = self.storage;
        match result {
            Err(error) if !pair.is_stop_with_handover(&error) => {
                return if error.is::<ExitReason>() {
                    storage.finish_records().await.and(Err(error))
                } else {
                    Err(error)
                };
            }
            _ => storage.finish_host_entries().await?,
        }
        // A paused host daemon must not block the runtime.
        if storage.has_host() { task::spawn_blocking(|| storage.close()).await? } else { storage.close() }?;
        pair.report_stop(true).await;
        result
    }

    async fn run_cycles(
        &mut self,
        inputs: &mut QueueSource<Input>,
        calls: &mut QueueSource<Call>,
    ) -> anyhow::Result<()> {
        // The first commit stores what the switch has concluded from the verdict.
        self.replies
            .push(Box::new(|driver| driver.storage.wal.submit_job(|wal| Ok(wal.witness.acknowledge_verdict()?))));
        let (mut first_input, mut first_call, mut deferred_count) = (None, None, 0);
        let mut batch = Vec::new();
        loop {
            batch.extend(first_input.take());
            // Deadlines depend on the ledger's answers, so they do not wait for a backlog of peer messages.
            while matches!(batch.first(), Some(Input::Ledger(_)))
                && batch.len() < MAX_INPUT_COUNT
                && let Some(event) = self.ledger.get_client().receive_event().now_or_never()
            {
                batch.push(Input::Ledger(Box::new(event)));
            }
            batch.extend(std::iter::from_fn(|| inputs.try_receive()).take(MAX_INPUT_COUNT));
            let has_first_call = first_call.is_some();
            let ready_calls = first_call.take().into_iter().chain(std::iter::from_fn(|| calls.try_receive()));
            // Each heartbeat or reconnection does this, which is often enough.
            if matches!(batch.first(), Some(Input::Ledger(_))) {
                self.storage.wal.submit_job(|wal| {
                    wal.witness.poll_warning().inspect(|warning| tracing::warn!("{warning}"));
                    Ok(())
                })?;
            }
            self.receive_hosted_messages(&mut batch)?;
            self.delays.exchange_inputs(&mut batch, &self.clock);
            let input_count = batch.len();
            let call_count = self.compute_call_limit(&batch).max(has_first_call.into());
            self.handle_batch(&mut batch, ready_calls.take(call_count));
            loop {
                if let Some(reason) = self.commit_batch().await? {
                    tracing::warn!("{reason}");
                    return Err(reason.into());
                }
                if self.is_stopping && self.replies.is_empty() && self.committed_replies.is_empty() {
                    return Ok(());
                }
                let is_stuck = self.is_stopping && self.storage.has_host() && self.storage.get_host_session().is_none();
                anyhow::ensure!(!is_stuck, "the host daemon does not run; the next start needs it to recover");
                // Input must not accumulate without bound while the disk is stalled.
                deferred_count = if self.storage.is_log_full() { deferred_count + input_count.max(1) } else { 0 };
                if !self.is_stopping && deferred_count < MAX_INPUT_COUNT {
                    break;
                }
                self.request_host_wake(None);
                self.storage.wait_for_progress().await?;
            }

            self.schedule_next_cycle()?;
            if self.switch.has_unsent_claims() {
                self.ledger.get_client().bypass_relays();
            }
            self.tracer.end_cycle();
            if !inputs.is_empty() || !calls.is_empty() || self.hosted.has_shared_batch() {
                // A runtime that never idles would not notice that the ledger's socket is readable.
                task::yield_now().await;
            }
            // On one thread, the connection tasks now send, and read all that is ready, before the next cycle.
            tokio::select! {
                biased;
                event = self.ledger.receive(), if !self.network.is_isolated() => {
                    first_input = Some(Input::Ledger(Box::new(event)));
                }
                change = self.graph.receive(), if !self.network.is_isolated() => {
                    first_input = Some(Input::Graph(Box::new(change)));
                }
                result = self.storage.wait_for_progress() => result?,
                Some(input) = inputs.receive() => first_input = Some(input),
                Some(call) = calls.receive(), if !self.switch.has_job_backlog() => first_call = Some(call),
                result = self.clock.wait_for_deadline() => result?,
                () = std::future::ready(()), if self.hosted.has_shared_batch() => {}
            }
            if self.pacer.is_active() {
                // A pipeline yields once before it enqueues its commands, which belong in this batch too.
                task::yield_now().await;
                task::yield_now().await;
            }
        }
    }

    /// While the payment jobs are behind, the calls wait. Each job still admits one, so that retries cannot starve them.
    fn compute_call_limit(&self, batch: &[Input]) -> usize {
        if self.switch.has_job_backlog() {
            batch.iter().filter(|input| matches!(input, Input::PaymentJob { .. })).count()
        } else if self.switch.has_waiting_payments() {
            MAX_QUEUED_CALL_COUNT
        } else {
            MAX_CALL_COUNT
        }
    }

    fn schedule_next_cycle(&mut self) -> std::io::Result<()> {
        // With a full log, the timeouts run in the next commit, for which the log wakes the driver.
        let deadlines = [self.switch.poll_timeout(), self.peers.get_next_dial_time(), self.delays.get_next_due_time()];
        let deadline = deadlines.into_iter().flatten().min();
        match deadline.filter(|_| !self.storage.is_log_full()) {
            // The host daemon's timer costs no system call, and shares a wake-up with messages.
            deadline if self.storage.has_host() => {
                self.request_host_wake(deadline.map(|deadline| deadline.ms_since(self.now)))
            }
            // A node that batches runs a cycle anyway, so an early expiry costs it less than the system call.
            Some(deadline) if !(self.pacer.is_active() && self.clock.is_armed_before(deadline)) => {
                self.clock.set_deadline(deadline)?
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_batch(&mut self, inputs: &mut Vec<Input>, calls: impl Iterator<Item = Call>) {
        let time = self.clock.read_time();
        (self.now, self.wall_time) = (time.monotonic, time.wall);
        self.switch.set_time(time);
        self.tracer.start_cycle(inputs);
        let start_time = Instant::now();
        let queue_delay = inputs.iter().find_map(|input| match input {
            Input::PeerMessages { queued_at, .. } => Some(start_time - *queued_at),
            _ => None,
        });
        let queue_length = inputs.iter().map(Input::count_adds).sum::<usize>().max(inputs.len());
        self.switch.set_load(self.load.estimate_load(self.now, queue_delay.unwrap_or_default(), queue_length));
        let input_count = inputs.len();
        inputs.drain(..).for_each(|input| self.handle_input(input));
        let call_count = calls.map(|call| call(self)).count();
        self.worker_demand.record_operations(queue_length + call_count);
        // A pause would also stall the workers, whose sockets this thread polls.
        if self.network.workers.count_threads() == 0 {
            self.pacer.record_cycle(start_time.into_std(), input_count + call_count);
        }
        if mem::take(&mut self.has_topology_changed) || self.switch.get_grant().is_none() {
            self.update_peer_table();
            self.publish_channel_changes();
        }
        self.start_due_dials();
    }

    /// Returns a receiver of what is wrong with the witness.
    pub fn check_witness(&mut self) -> oneshot::Receiver<Option<String>> {
        let (sender, receiver) = oneshot::channel();
        self.replies.push(Box::new(|driver| {
            driver.storage.wal.submit_job(|wal| {
                let _ = sender.send(wal.witness.check_counter());
                Ok(())
            })
        }));
        receiver
    }

    pub fn set_history_config(&mut self, config: HistoryConfig) {
        self.replies.push(Box::new(move |driver| {
            driver.storage.submit_history_job(move |history| Ok(history.set_config(config)?))
        }));
    }

    pub fn publish_token_generation(&mut self) {
        if let Some(request) = self.tokens.build_ledger_request().filter(|_| !self.network.is_isolated()) {
            self.ledger.get_client().send_request(&request);
        }
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::DialEnded { peer, is_unreachable } => self.end_dial(peer, is_unreachable),
            Input::PaymentJob { outcome, is_last } => {
                self.payment_workers.finish_job(&mut self.switch, outcome, is_last)
            }
            Input::Graph(change) => self.apply_graph_change(*change),
            _ if self.network.is_isolated() => {}
            Input::PeerConnected(candidate) => self.adopt_connection(candidate),
            Input::PeerMessages { peer, connection_id, .. }
            | Input::PeerLeftSocket { peer, connection_id }
            | Input::PeerSilent { peer, connection_id }
            | Input::PeerDisconnected { peer, connection_id, .. }
                if !self.peers.is_current_connection(&peer, connection_id) => {}
            Input::PeerMessages { messages, .. } => {
                messages.into_iter().for_each(|message| self.switch.handle_peer_message(message));
            }
            Input::PeerLeftSocket { peer, .. } => self.finish_socket_input(peer),
            Input::PeerSilent { peer, .. } => self.switch.handle_silent_peer(&peer),
            Input::PeerDisconnected { peer, error, .. } => self.disconnect_peer(peer, &error),
            Input::Ledger(event) => self.handle_ledger_event(*event),
        }
    }

    fn handle_ledger_event(&mut self, event: ClientEvent) {
        if let Some(request) = self.tokens.observe_ledger_event(&event) {
            self.ledger.get_client().send_request(&request);
        }
        self.receipts.observe_event(&event);
        match event {
            ClientEvent::Connected if self.storage.replication.defer_acquisition(&self.switch) => {
                // The second answer follows the record. Only that request has a timeout.
                self.ledger.get_client().send_request(&LedgerRequest::Standby(Box::new(StandbyRequest::Query)));
                self.ledger.get_client().send_request(&LedgerRequest::QueryGrantedInstance);
            }
            ClientEvent::Event(LedgerEvent::GrantedInstance(_))
                if self.storage.replication.is_acquisition_deferred() =>
            {
                if self.storage.replication.resume_acquisition() {
                    self.switch.handle_ledger_connected();
                }
            }
            ClientEvent::Connected => self.switch.handle_ledger_connected(),
            ClientEvent::Disconnected => self.switch.handle_ledger_disconnected(),
            ClientEvent::Event(event) if !self.storage.replication.observe_event(&event, &self.switch) => {}
            ClientEvent::Event(event) => {
                let Some(event) = self.take_graph_event(event) else { return };
                self.has_topology_changed |= matches!(event, LedgerEvent::Channels(_) | LedgerEvent::Payout(_))
                    || (matches!(event, LedgerEvent::Heartbeat(_)) && self.switch.awaits_former_peer());
                if let Some(statement) = self.ledger.get_client().get_statement() {
                    self.switch.record_ledger_checkpoint(statement, &event);
                }
                self.switch.handle_ledger_event(event);
            }
        }
    }

    /// An isolated node silently loses all its traffic. At the end it replaces every connection.
    pub fn set_isolated(&mut self, is_isolated: bool) {
        if !is_isolated && self.network.is_isolated() {
            self.disconnect_all_peers(&"the isolation ended");
            self.ledger.get_client().disconnect();
            self.switch.handle_ledger_disconnected();
        }
        self.network.is_isolated.store(is_isolated, std::sync::atomic::Ordering::Relaxed);
    }
}

/// Returns why the node stopped, if it was for another process or for a rollback of its memory.
pub fn find_exit_reason(error: &anyhow::Error) -> Option<ExitReason> {
    let is_locked = matches!(error.downcast_ref(), Some(StoreError::CopyInUse { .. } | StoreError::Locked { .. }));
    error.downcast_ref().copied().or((is_locked || error.is::<ReservedForPair>()).then_some(ExitReason::Superseded))
}
