//! The loop of one leadership: handles requests, and proposes one block per tick.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Context;
use sablewire_ledger_client::protocol::{AdminRequest, CheckpointStatement};
use sablewire_ledger_core::{Block, ConnectionId, LedgerService};
use sablewire_proto::{crypto::Keyring, encode, proof::Signed};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};

use super::{
    Input,
    admin::build_admin_response,
    outputs::{Output, Outputs},
    requests::{RequestQueue, count_pool_threads},
};
use crate::{
    consensus::{LogStore, Pipeline},
    server::{SharedHints, schedule::TickSchedule},
};

/// No step starts while an incomplete one is this old. That covers a commit of two round trips, and bounds the ticks that
/// pass while the leader is cut off from the replicas and from the nodes' claims.
const PIPELINE_DEPTH: Duration = Duration::from_millis(400);
/// Requests delay a block, or the release of an answer, by this time and one batch.
const REQUEST_TIME_SLICE: Duration = Duration::from_millis(1);
/// While more sessions wait for their first answers, no handshake starts. They would otherwise all finish last, and their nodes
/// would take that for a fault of their relays.
const MAX_SETUP_COUNT: usize = 128;
/// Grants are free, so a flood of requests must not cause a durable write for each.
const MIN_GRANT_INTERVAL: Duration = Duration::from_millis(5);
/// While a step is in flight.
const MIN_CONFIRMATION_INTERVAL: Duration = Duration::from_millis(4);
/// The service takes a much longer silence of its driver for a pause of the process.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);
/// A block that is this late follows an outage, in which nodes may have dropped their connections.
const OUTAGE_THRESHOLD: Duration = Duration::from_secs(2);
/// How long a directory that may be an old copy waits for checkpoints, beyond the reconnection interval of a node.
const CHECKPOINT_COLLECTION_TIME: Duration = Duration::from_secs(2);
/// Each unrequested heartbeat causes a request, so sending all at once could cause the next stall.
const HEARTBEAT_PUSH_INTERVAL: Duration = Duration::from_millis(10);
const HEARTBEATS_PER_PUSH: usize = 200;

#[derive(Debug, thiserror::Error)]
#[error(
    "data_directory lacks confirmed blocks: a node holds this ledger's signed checkpoint of height {height}, which is \
     not in the log; use the current data_directory"
)]
pub(super) struct RollbackError {
    height: u64,
    pub reset_count: u64,
}

#[derive(Clone)]
pub(super) struct LeaderContext {
    /// Its lock is held during writes, so the leader avoids it.
    pub store: LogStore,
    pub hints: Arc<SharedHints>,
    pub keyring: Arc<dyn Keyring>,
    pub tick_interval: Duration,
}

pub(super) struct Leader {
    context: LeaderContext,
    outputs: Outputs,
    requests: RequestQueue,
    pipeline: Pipeline,
    /// Includes the blocks that are not committed yet.
    service: LedgerService,
    start_time: Instant,
    schedule: TickSchedule,
    next_grant_time: Instant,
    /// The directory may be an old copy, and has served no request yet.
    is_provisional: bool,
    /// The subscribers that have not been told of a stall yet, and whether another stall has followed.
    unnotified_subscribers: Vec<ConnectionId>,
    has_new_stall: bool,
    next_push_time: Instant,
}

impl Leader {
    /// Blocks the thread until `pipeline` fails, or a node presents a checkpoint that the state lacks.
    pub fn run(
        context: LeaderContext,
        service: LedgerService,
        pipeline: Pipeline,
        inputs: &mut mpsc::Receiver<Input>,
    ) -> anyhow::Result<Infallible> {
        let thread_count = count_pool_threads();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().thread_name("signatures").max_blocking_threads(thread_count).build()?;
        let now = Instant::now();
        let mut leader = Self {
            outputs: Outputs::new(context.keyring.clone()),
            requests: RequestQueue::new(context.keyring.clone()),
            pipeline,
            service,
            start_time: now,
            schedule: TickSchedule::resume(context.tick_interval, now),
            next_grant_time: now,
            is_provisional: context.store.is_provisional(),
            unnotified_subscribers: Vec::new(),
            has_new_stall: false,
            next_push_time: now,
            context,
        };
        let result = runtime.block_on(async {
            leader.collect_checkpoints(inputs).await?;
            leader.serve_clients(inputs, thread_count).await
        });
        leader.context.hints.admission.set_paused(false);
        result
    }

    /// If the directory may be an old copy, gives every running node the time to prove it. An answer to a node that has
    /// not seen the missing blocks would give it a checkpoint that stops the complete directory.
    async fn collect_checkpoints(&mut self, inputs: &mut mpsc::Receiver<Input>) -> anyhow::Result<()> {
        let mut schedule = TickSchedule::resume(CHECKPOINT_COLLECTION_TIME, Instant::now());
        let mut start_requests = Vec::new();
        while self.is_provisional {
            self.release_outputs()?;
            let confirmation_time = self.confirm_outputs(Instant::now());
            tokio::select! {
                biased;
                () = sleep_until(schedule.next_block_time) => {
                    if !(self.context.hints.has_handshake_backlog() && schedule.postpone_resumption(Instant::now())) {
                        break;
                    }
                }
                () = self.pipeline.wait_for_progress() => {}
                () = sleep_until(confirmation_time.unwrap_or(schedule.next_block_time)) => {}
                Some(input) = inputs.recv() => match input {
                    Input::Admin { request: AdminRequest::StartClock, .. } => start_requests.push(input),
                    _ => self.handle_input(input)?,
                },
            }
        }
        let now = self.update_time();
        self.resume_clock(now);
        Ok(start_requests.into_iter().try_for_each(|input| self.handle_input(input))?)
    }

    async fn serve_clients(
        &mut self,
        inputs: &mut mpsc::Receiver<Input>,
        thread_count: usize,
    ) -> anyhow::Result<Infallible> {
        loop {
            self.release_outputs()?;
            let slice_end = self.update_time() + REQUEST_TIME_SLICE;
            for _ in 0..inputs.len() {
                let Ok(input) = inputs.try_recv() else { break };
                self.handle_input(input)?;
            }
            self.requests.poll_pool(thread_count)?;
            while self.requests.has_ready_batch() {
                self.serve_batch();
                if Instant::now() >= slice_end {
                    break;
                }
            }
            self.requests.poll_pool(thread_count)?;
            self.context.hints.admission.set_paused(self.requests.setup_count > MAX_SETUP_COUNT);
            let now = self.update_time();
            let due_times = [
                self.review_absences(),
                self.push_heartbeats(now),
                self.propose_blocks(now),
                self.confirm_outputs(now),
            ];
            if self.requests.has_ready_batch() {
                continue;
            }
            tokio::select! {
                biased;
                input = inputs.recv() => {
                    self.update_time();
                    self.handle_input(input.context("the frontend has stopped")?)?;
                }
                () = self.pipeline.wait_for_progress() => {}
                result = self.requests.wait_for_pool() => result?,
                () = sleep_until(due_times.into_iter().flatten().fold(now + MAX_IDLE_TIME, Instant::min)) => {}
            }
        }
    }

    fn update_time(&mut self) -> Instant {
        let now = Instant::now();
        self.service.set_time((now - self.start_time).as_millis() as u64);
        now
    }

    fn release_outputs(&mut self) -> anyhow::Result<()> {
        let completed_count = self.pipeline.poll_completed_count()?;
        self.outputs.reset_count = self.pipeline.get_reset_count();
        self.outputs.release_through(&mut self.service, completed_count);
        Ok(())
    }

    fn hold_events(&mut self) {
        self.outputs.hold_events(&mut self.service, self.pipeline.get_next_step());
    }

    fn is_pipeline_full(&self, now: Instant) -> bool {
        self.pipeline.get_start_times().is_some_and(|[oldest, _]| now >= oldest + PIPELINE_DEPTH)
    }

    /// Starts a step for the outputs that have none. Returns when to call it again, unless that depends on a completion.
    fn confirm_outputs(&mut self, now: Instant) -> Option<Instant> {
        if self.outputs.get_last_step() != Some(self.pipeline.get_next_step()) || self.is_pipeline_full(now) {
            return None;
        }
        let due_time = self.pipeline.get_start_times().map(|[_, newest]| newest + MIN_CONFIRMATION_INTERVAL);
        let due_time = due_time.filter(|due_time| now < *due_time);
        if due_time.is_none() {
            self.pipeline.start_step(None);
        }
        due_time
    }

    /// Returns when to call it again, unless that depends on a completion.
    fn propose_blocks(&mut self, now: Instant) -> Option<Instant> {
        if self.is_pipeline_full(now) {
            return None;
        }
        if now >= self.next_grant_time {
            let block = self.service.propose_grants();
            self.next_grant_time = now + if block.is_some() { MIN_GRANT_INTERVAL } else { Duration::ZERO };
            self.publish_block(block);
        }
        if now >= self.schedule.next_block_time {
            self.produce_tick(now);
        }
        let grant_time = self.service.poll_timeout().map(|time_ms| self.start_time + Duration::from_millis(time_ms));
        let push_time = self.has_new_stall.then_some(self.next_push_time);
        [grant_time.map(|time| time.max(self.next_grant_time)), push_time, Some(self.schedule.next_block_time)]
            .into_iter()
            .flatten()
            .min()
    }

    fn produce_tick(&mut self, now: Instant) {
        if now > self.schedule.next_block_time + OUTAGE_THRESHOLD {
            self.has_new_stall = true;
            return self.resume_clock(now);
        }
        // A large network always has handshakes in progress: those for claims, and the unfinished ones of failed machines.
        let must_wait = self.service.is_awaiting_reconnections()
            || self.context.hints.admission.is_awaiting_clients()
            || (self.context.hints.has_handshake_backlog() && !self.service.have_reconnections_ended());
        if !(must_wait && self.schedule.postpone_resumption(now)) {
            if let Some(duration) = self.schedule.measure_hold(now).filter(|_| self.service.state().is_ticking()) {
                let missing_node_count = self.service.count_unconnected_nodes();
                let handshake_count = self.context.hints.count_arriving_clients();
                tracing::info!(?duration, missing_node_count, handshake_count, "resuming the ticks");
            }
            let block = self.service.propose_block();
            self.publish_block(block);
            self.has_new_stall |= self.schedule.advance(now);
        }
    }

    fn resume_clock(&mut self, now: Instant) {
        self.schedule = TickSchedule::resume(self.context.tick_interval, now);
        self.service.await_reconnections();
    }

    /// The events of `block` await its commit, which also confirms the leadership for the earlier outputs.
    fn publish_block(&mut self, block: Option<Block>) {
        let step = self.pipeline.get_next_step();
        if let Some(block) = block {
            self.pipeline.start_step(Some(&block));
            self.service.apply_block(&block);
        }
        self.outputs.hold_events(&mut self.service, step);
    }

    /// Returns when to call it again.
    fn review_absences(&mut self) -> Option<Instant> {
        let time_ms = self.service.review_absences();
        self.hold_events();
        time_ms.map(|time_ms| self.start_time + Duration::from_millis(time_ms))
    }

    /// Tells some subscribers of a stall. Returns when to call it again.
    fn push_heartbeats(&mut self, now: Instant) -> Option<Instant> {
        if self.unnotified_subscribers.is_empty() && std::mem::take(&mut self.has_new_stall) {
            self.unnotified_subscribers = self.service.list_subscribers();
        }
        if now >= self.next_push_time && !self.unnotified_subscribers.is_empty() {
            self.next_push_time = now + HEARTBEAT_PUSH_INTERVAL;
            let first_index = self.unnotified_subscribers.len().saturating_sub(HEARTBEATS_PER_PUSH);
            self.unnotified_subscribers.drain(first_index..).for_each(|id| self.service.push_heartbeat(id));
            self.hold_events();
        }
        (self.has_new_stall || !self.unnotified_subscribers.is_empty()).then_some(self.next_push_time)
    }

    fn supersede_copies(&mut self) {
        if std::mem::take(&mut self.is_provisional) {
            self.context.store.supersede_copies();
        }
    }

    fn serve_batch(&mut self) {
        self.supersede_copies();
        let Some((connection_id, done_sender)) = self.requests.serve_batch(&mut self.service) else { return };
        self.hold_events();
        self.outputs.finish_batch(connection_id, done_sender, self.pipeline.get_next_step());
    }

    fn handle_input(&mut self, input: Input) -> Result<(), RollbackError> {
        match input {
            Input::Open { connection_id, node_id, relay_id, event_sender, is_funded_sender } => {
                self.outputs.add_connection(connection_id, event_sender);
                // This message accepts the session.
                let acceptance = Output::Message(connection_id, encode(&self.context.hints.replica_index));
                self.outputs.hold_output(self.pipeline.get_next_step(), acceptance);
                self.service.open_connection(connection_id, node_id);
                self.service.bind_to_current_grant(connection_id);
                relay_id.into_iter().for_each(|relay_id| self.service.set_relay(connection_id, relay_id));
                self.requests.add_connection(connection_id, node_id);
                let _ = is_funded_sender.send(self.service.state().is_funded(&node_id));
                self.hold_events();
            }
            Input::Requests { connection_id, requests, done_sender } => {
                self.requests.push_batch(self.service.state(), connection_id, requests, done_sender);
            }
            Input::Checkpoint { statement, is_stored, is_accepted_sender } => {
                let _ = is_accepted_sender.send(self.check_statement(&statement, is_stored)?);
            }
            Input::Close(connection_id) => {
                self.outputs.remove_connection(connection_id);
                self.requests.remove_connection(connection_id);
                self.service.close_connection(connection_id);
            }
            Input::Admin { request, response_sender } => self.handle_admin_request(request, response_sender),
        }
        Ok(())
    }

    fn handle_admin_request(&mut self, request: AdminRequest, response_sender: oneshot::Sender<Vec<u8>>) {
        if matches!(request, AdminRequest::StartClock) && !self.service.state().is_ticking() {
            self.supersede_copies();
            self.service.request_start();
            let block = self.service.propose_block();
            self.publish_block(block);
            self.schedule = TickSchedule::start(self.context.tick_interval, Instant::now());
        }
        let response = build_admin_response(&self.service, self.context.hints.replica_index, request);
        self.outputs.hold_output(self.pipeline.get_next_step(), Output::AdminResponse(response_sender, response));
    }

    /// Returns whether the client may be served. The error proves a rollback only if the leadership is confirmed after it.
    fn check_statement(&self, statement: &Signed<CheckpointStatement>, is_stored: bool) -> Result<bool, RollbackError> {
        let (CheckpointStatement { checkpoint, reset_count }, keyring) = (statement.body, &*self.context.keyring);
        let is_known = self.service.state().checkpoints().contains(checkpoint);
        if !is_known && statement.is_signed_by(&keyring.node_id(), keyring, &keyring.node_id()) {
            if reset_count >= self.context.store.get_reset_count() {
                return Err(RollbackError { height: checkpoint.height, reset_count });
            }
            if is_stored {
                return Ok(true);
            }
            tracing::warn!(checkpoint.height, "refusing a node that has seen discarded blocks, until it restarts");
        }
        Ok(is_known)
    }
}
