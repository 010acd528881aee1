//! The task that owns the switch and the disk. Each cycle handles all queued input and makes one durable write.

mod handle;
mod load;
mod outputs;
mod pacing;
mod peers;
mod receipts;
mod views;

use std::{mem, sync::Arc};

use anyhow::Context;
use foldhash::HashMap;
use futures_util::FutureExt;
pub use handle::{Call, DriverHandle};
pub use pacing::{Pacer, ResumeTime};
use sablewire_api::{ChannelState, PaymentView};
use sablewire_ledger::{ClientEvent, LedgerClient};
use sablewire_proto::{Scid, Timestamp, ledger::LedgerEvent};
use sablewire_store::SharedWal;
use sablewire_switch::{ExitReason, Switch};
use tokio::{
    sync::{mpsc, oneshot},
    task,
    time::Instant,
};

use self::{handle::Reply, load::LoadEstimator, peers::PeerTable, receipts::ReceiptWaiters};
use crate::{
    alerts::AttackDetector,
    clock::Clock,
    connection::Network,
    events::EventPublisher,
    history::HistoryWriter,
    input::Input,
    limits::{MAX_CALL_COUNT, MAX_INPUT_COUNT},
    results::ResultWriter,
};

pub struct Driver {
    pub switch: Switch,
    pub history: HistoryWriter,
    /// The monotonic time of this cycle.
    now: Timestamp,
    pub wall_time: Timestamp,
    pub is_stopping: bool,
    wal: SharedWal,
    results: ResultWriter,
    clock: Clock,
    network: Arc<Network>,
    peers: PeerTable,
    ledger: LedgerClient,
    load: LoadEstimator,
    pacer: Pacer,
    detector: AttackDetector,
    events: EventPublisher,
    /// The last state that the event stream has reported for each channel.
    published_states: HashMap<Scid, ChannelState>,
    /// The ledger has sent channel or graph changes in this cycle.
    has_topology_changed: bool,
    /// API responses that await this cycle's commit.
    replies: Vec<Reply>,
    /// By payment index.
    payment_waiters: HashMap<u64, Vec<oneshot::Sender<PaymentView>>>,
    pub receipts: ReceiptWaiters,
}

impl Driver {
    pub fn new(
        switch: Switch,
        (wal, history, results): (SharedWal, HistoryWriter, ResultWriter),
        clock: Clock,
        network: Arc<Network>,
        ledger: LedgerClient,
        pacer: Pacer,
    ) -> Self {
        Self {
            switch,
            history,
            now: clock.read_time().monotonic,
            wall_time: clock.read_time().wall,
            is_stopping: false,
            wal,
            results,
            clock,
            network,
            peers: PeerTable::new(),
            ledger,
            load: LoadEstimator::default(),
            pacer,
            detector: AttackDetector::default(),
            events: EventPublisher::default(),
            published_states: HashMap::default(),
            has_topology_changed: true,
            replies: Vec::new(),
            payment_waiters: HashMap::default(),
            receipts: ReceiptWaiters::default(),
        }
    }

    /// Returns after a stop request, or with the error of a failed write. The process must then exit.
    pub async fn run(
        mut self: Box<Self>,
        mut inputs: mpsc::Receiver<Input>,
        mut calls: mpsc::Receiver<Call>,
    ) -> anyhow::Result<()> {
        // The first commit stores what the switch has concluded from the verdict.
        self.replies.push(Box::new(|driver| Ok(driver.wal.witness.acknowledge_verdict()?)));
        let (mut first_input, mut first_call) = (None, None);
        loop {
            let mut batch: Vec<_> = first_input.take().into_iter().collect();
            // Deadlines depend on the ledger's answers, so they do not wait for a backlog of peer messages.
            while matches!(batch.first(), Some(Input::Ledger(_)))
                && batch.len() < MAX_INPUT_COUNT
                && let Some(event) = self.ledger.receive_event().now_or_never()
            {
                batch.push(Input::Ledger(Box::new(event)));
            }
            batch.extend(std::iter::from_fn(|| inputs.try_recv().ok()).take(MAX_INPUT_COUNT));
            let ready_calls = first_call.take().into_iter().chain(std::iter::from_fn(|| calls.try_recv().ok()));
            self.handle_batch(batch, ready_calls.take(MAX_CALL_COUNT));
            self.commit_batch().await?;
            if self.is_stopping {
                self.wal.close().context("cannot close the WAL")?;
                return self.history.sync().context("cannot sync the forward history");
            }

            if let Some(deadline) = self.switch.poll_timeout().into_iter().chain(self.peers.get_next_dial_time()).min()
            {
                self.clock.set_deadline(deadline)?;
            }
            if !inputs.is_empty() || !calls.is_empty() {
                // A runtime that never idles would not notice that the ledger's socket is readable.
                task::yield_now().await;
            }
            // On one thread, the connection tasks now send, and read all that is ready, before the next cycle.
            tokio::select! {
                biased;
                event = self.ledger.receive_event(), if !self.network.is_isolated() => {
                    first_input = Some(Input::Ledger(Box::new(event)));
                }
                Some(input) = inputs.recv() => first_input = Some(input),
                Some(call) = calls.recv() => first_call = Some(call),
                result = self.clock.wait_for_deadline() => result?,
            }
            if self.pacer.is_active() {
                // A pipeline yields once before it enqueues its commands, which belong in this batch too.
                task::yield_now().await;
                task::yield_now().await;
            }
        }
    }

    fn handle_batch(&mut self, inputs: Vec<Input>, calls: impl Iterator<Item = Call>) {
        let time = self.clock.read_time();
        (self.now, self.wall_time) = (time.monotonic, time.wall);
        self.switch.set_time(time);
        let start_time = Instant::now();
        let queue_delay = inputs.iter().find_map(|input| match input {
            Input::PeerMessages { queued_at, .. } => Some(start_time - *queued_at),
            _ => None,
        });
        let queue_length = inputs.iter().map(Input::count_adds).sum::<usize>().max(inputs.len());
        self.switch.set_load(self.load.estimate_load(self.now, queue_delay.unwrap_or_default(), queue_length));
        let input_count = inputs.len();
        inputs.into_iter().for_each(|input| self.handle_input(input));
        let call_count = calls.map(|call| call(self)).count();
        self.pacer.record_cycle(start_time.into_std(), input_count + call_count);
        if mem::take(&mut self.has_topology_changed) || self.switch.get_grant().is_none() {
            self.update_peer_table();
            self.publish_channel_changes();
        }
        self.start_due_dials();
        if let Some(warning) = self.wal.witness.poll_warning() {
            tracing::warn!("{warning}");
        }
    }

    pub fn check_witness(&mut self) -> Option<String> {
        self.wal.witness.check_counter()
    }

    async fn commit_batch(&mut self) -> anyhow::Result<()> {
        let has_immediate_outputs = self.dispatch_immediate_outputs();
        let commit = self.switch.commit(!self.replies.is_empty());
        if let Some(reason) = self.switch.get_exit_reason() {
            commit.record.map(|record| self.wal.append(&record)).transpose().context("cannot append to the WAL")?;
            tracing::warn!("{reason}");
            return Err(reason.into());
        }
        let mut snapshot = None;
        if let Some(record) = commit.record {
            if has_immediate_outputs && !self.pacer.is_active() {
                // Connection tasks on this thread relay the fulfills before the write blocks it.
                task::yield_now().await;
            }
            self.wal.append(&record).context("cannot append to the WAL")?;
            // Encoded before the dispatch, which can change the switch by dropping a connection.
            snapshot = (self.wal.should_snapshot() || self.switch.is_snapshot_due())
                .then(|| (self.switch.encode_snapshot(), self.switch.take_obsolete_result_files()));
        }
        self.dispatch_outputs(commit.outputs);
        self.receipts.send_receipts();
        for incident in self.detector.check_slots(&self.switch, self.wall_time) {
            self.publish_incident(&incident);
        }
        self.history.flush_if_full().context("cannot write the forward history")?;
        for reply in mem::take(&mut self.replies) {
            reply(self)?;
        }
        self.results.start_jobs(&mut self.switch);
        if let Some((snapshot, obsolete_files)) = snapshot {
            task::yield_now().await;
            // The snapshot replaces the records from which a restart would restore these events.
            self.history.sync().context("cannot sync the forward history")?;
            self.wal.write_snapshot(&snapshot).context("cannot write a snapshot")?;
            self.results.delete_files(obsolete_files);
        }
        Ok(())
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::DialEnded { peer, is_unreachable } => self.end_dial(peer, is_unreachable),
            _ if self.network.is_isolated() => {}
            Input::PeerConnected(candidate) => self.adopt_connection(candidate),
            Input::PeerMessages { peer, connection_id, .. } | Input::PeerDisconnected { peer, connection_id, .. }
                if !self.peers.is_current_connection(&peer, connection_id) => {}
            Input::PeerMessages { messages, .. } => {
                messages.into_iter().for_each(|message| self.switch.handle_peer_message(message));
            }
            Input::PeerDisconnected { peer, error, .. } => self.disconnect_peer(peer, &error),
            Input::Ledger(event) => self.handle_ledger_event(*event),
        }
    }

    fn handle_ledger_event(&mut self, event: ClientEvent) {
        self.receipts.observe_event(&event);
        match event {
            ClientEvent::Connected => self.switch.handle_ledger_connected(),
            ClientEvent::Disconnected => self.switch.handle_ledger_disconnected(),
            ClientEvent::Event(event) => {
                self.has_topology_changed |= matches!(
                    event,
                    LedgerEvent::Channels(_)
                        | LedgerEvent::Payout(_)
                        | LedgerEvent::GraphSnapshot(_)
                        | LedgerEvent::GraphUpdates { .. }
                );
                self.switch.handle_ledger_event(event);
            }
        }
    }

    /// An isolated node silently loses all its traffic. At the end it replaces every connection.
    pub fn set_isolated(&mut self, is_isolated: bool) {
        if !is_isolated && self.network.is_isolated() {
            self.disconnect_all_peers(&"the isolation ended");
            self.ledger.disconnect();
            self.switch.handle_ledger_disconnected();
        }
        self.network.is_isolated.store(is_isolated, std::sync::atomic::Ordering::Relaxed);
    }
}

/// Returns why the node stopped, if it was for another process or for a rollback of its memory.
pub fn find_exit_reason(error: &anyhow::Error) -> Option<ExitReason> {
    let is_locked = matches!(error.downcast_ref(), Some(sablewire_store::StoreError::CopyInUse { .. }));
    error.downcast_ref().copied().or(is_locked.then_some(ExitReason::Superseded))
}
