//! The primary's replication thread. It sends records and heartbeats while the driver writes, and updates the ledger's
//! standby record while the driver waits.

use std::{
    future::pending,
    mem,
    sync::{Arc, Mutex, MutexGuard, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::anyhow;
use sablewire_api::{MemberRole, STOP_GRACE_MS, StandbyState};
use sablewire_proto::{
    crypto::Keyring,
    ledger::{Member, NodeGrant, SessionId},
};
use sablewire_standby::{ReplicationState, Replicator, Timeouts};
use sablewire_switch::{ExitReason, STORAGE_VERSION};
use sablewire_transport::{Connection, TransportError};
use tokio::{
    runtime,
    sync::{Notify, mpsc, watch},
    time::{self, Instant, MissedTickBehavior},
};

use super::{
    Pair,
    checkpoint_sender::CheckpointSender,
    ledger::{RecordClient, RecordEvent},
    messages::{Hello, PrimaryMessage, Record, SessionStart, StandbyMessage, create_transport},
    pair::HandoverPending,
    storage_probe::{StorageMonitor, StorageProbe},
};
use crate::driver::DriverHandle;

/// A standby that is further behind during its catch-up loses its session.
const MAX_UNSENT_BYTES: usize = 256 << 20;
/// After a switchover, the ledger's news reaches the peers before this process closes their connections.
const HANDOVER_EXIT_DELAY_MS: u64 = 200;
/// In failure timeouts. A primary whose own write takes longer hands the node over.
const DISK_STALL_TIMEOUT_COUNT: u64 = 5;

pub enum Command {
    Connect(Member),
    Connected(Member, Result<Box<(Connection, Connection)>, TransportError>),
    Reconnected(Result<Box<(Connection, Connection)>, TransportError>),
    SendSettings,
    CheckLedger,
}

/// What the thread shares with the driver and the API.
pub struct PrimaryHandle {
    pub driver_waker: Notify,
    thread_waker: Notify,
    commands: mpsc::UnboundedSender<Command>,
    /// The newest probe after whose request this process was still the primary.
    confirmed_probe_id: watch::Sender<u64>,
    start_time: Instant,
    state: Mutex<SharedState>,
}

struct SharedState {
    replicator: Replicator,
    unsent_records: Vec<Record>,
    unsent_bytes: usize,
    submitted_sequence: u64,
    local_sequence: u64,
    requested_probe_id: u64,
    is_handing_over: bool,
    storage_probe: Option<Arc<StorageProbe>>,
    /// Ends the driver.
    error: Option<anyhow::Error>,
}

impl PrimaryHandle {
    pub fn spawn(pair: &Arc<Pair>, driver: DriverHandle, grant: NodeGrant, sequence: u64) -> anyhow::Result<Arc<Self>> {
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let state = Mutex::new(SharedState {
            replicator: Replicator::new(pair.timeouts, pair.member.clone(), grant.incarnation, sequence),
            unsent_records: Vec::new(),
            unsent_bytes: 0,
            submitted_sequence: sequence,
            local_sequence: sequence,
            requested_probe_id: 0,
            is_handing_over: false,
            storage_probe: None,
            error: None,
        });
        let (driver_waker, thread_waker, confirmed_probe_id) = Default::default();
        let handle = Arc::new(Self {
            driver_waker,
            thread_waker,
            commands,
            confirmed_probe_id,
            start_time: Instant::now(),
            state,
        });
        pair.primary.get_or_init(|| Arc::clone(&handle));
        let (pair, shared) = (Arc::clone(pair), Arc::clone(&handle));
        thread::Builder::new().name("replication".into()).spawn(move || {
            let run = async {
                let ledger = RecordClient::new(pair.create_ledger_client());
                let (link, is_dialing, state_changed_at_ms, local_progress) = Default::default();
                let (shared, reported_state) = (Arc::clone(&shared), ReplicationState::Alone);
                let mut primary = Primary {
                    pair,
                    shared,
                    driver,
                    grant,
                    ledger,
                    link,
                    is_dialing,
                    standby: None,
                    unacknowledged_records: Vec::new(),
                    link_checked_at_ms: 0,
                    reported_state,
                    has_reported_recovery: false,
                    state_changed_at_ms,
                    local_progress,
                    storage_monitor: StorageMonitor::default(),
                };
                primary.run(command_receiver).await
            };
            let runtime = runtime::Builder::new_current_thread().enable_all().build();
            let Err(error) = runtime.map_err(Into::into).and_then(|runtime| runtime.block_on(run));
            shared.lock_state().error = Some(error);
            shared.driver_waker.notify_one();
        })?;
        Ok(handle)
    }

    pub fn send_command(&self, command: Command) {
        _ = self.commands.send(command);
    }

    pub fn submit_record(&self, sequence: u64, record: &[u8]) {
        let mut state = self.lock_state();
        state.submitted_sequence = sequence;
        state.replicator.submit_record(sequence);
        if state.replicator.get_session().is_some() {
            state.unsent_records.push((sequence, record.to_vec()));
            state.unsent_bytes += record.len();
            drop(state);
            self.thread_waker.notify_one();
        }
    }

    pub fn limit_sequence(&self, local_sequence: u64) -> anyhow::Result<u64> {
        let mut state = self.lock_state();
        state.local_sequence = local_sequence;
        state.error.take().map_or(Ok(()), Err)?;
        Ok(state.replicator.get_release_limit().map_or(local_sequence, |limit| limit.min(local_sequence)))
    }

    pub fn take_storage_probe(&self) -> Option<Arc<StorageProbe>> {
        self.lock_state().storage_probe.take()
    }

    pub fn count_awaited_records(&self) -> u64 {
        self.lock_state().replicator.count_awaited_records()
    }

    /// Returns once it is certain that the standby had not taken over at the time of the call, and never otherwise.
    pub async fn confirm_role(&self) {
        let probe_id = {
            let mut state = self.lock_state();
            if state.replicator.get_release_limit().is_none() {
                return;
            }
            state.requested_probe_id += 1;
            state.requested_probe_id
        };
        self.thread_waker.notify_one();
        _ = self.confirmed_probe_id.subscribe().wait_for(|confirmed_id| *confirmed_id >= probe_id).await;
    }

    fn confirm_probe(&self, probe_id: u64) {
        self.confirmed_probe_id.send_if_modified(|id| mem::replace(id, probe_id.max(*id)) < probe_id);
    }

    pub fn is_removal_pending(&self) -> bool {
        self.lock_state().replicator.is_removal_pending()
    }

    pub fn is_handing_over(&self) -> bool {
        self.lock_state().is_handing_over
    }

    /// Returns false unless the standby is in sync.
    pub fn start_handover(&self, pair: &Pair) -> bool {
        self.change_state(pair, |replicator| replicator.start_handover(self.read_time_ms()))
    }

    /// Returns false if the standby has a session.
    pub fn remove_standby(&self, pair: &Pair) -> bool {
        self.change_state(pair, Replicator::remove_standby)
    }

    /// Blocks until the standby has the last record of a process that is ending, or has timed out.
    pub fn wait_for_standby(&self, timeouts: Timeouts) {
        let deadline_ms = self.read_time_ms() + timeouts.acknowledgement_ms();
        while self.count_awaited_records() > 0 && self.read_time_ms() < deadline_ms {
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn change_state(&self, pair: &Pair, change: impl FnOnce(&mut Replicator) -> bool) -> bool {
        let mut state = self.lock_state();
        let result = change(&mut state.replicator);
        state.publish_status(pair);
        self.thread_waker.notify_one();
        result
    }

    fn read_time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().unwrap()
    }
}

impl SharedState {
    fn publish_status(&mut self, pair: &Pair) {
        use ReplicationState::*;
        let state = self.replicator.get_state();
        self.is_handing_over = matches!(state, HandingOver { .. }) || (self.is_handing_over && state == Superseded);
        let view = match state {
            Alone => (MemberRole::Primary, StandbyState::Disconnected),
            CatchingUp { .. } | Converging { .. } | Publishing => (MemberRole::Primary, StandbyState::CatchingUp),
            InSync => (MemberRole::Primary, StandbyState::InSync),
            HandingOver { .. } => (MemberRole::Candidate, StandbyState::InSync),
            Clearing if self.replicator.has_link_recovered() => (MemberRole::Primary, StandbyState::CatchingUp),
            Clearing => (MemberRole::Candidate, StandbyState::Disconnected),
            Superseded => (MemberRole::Standby, StandbyState::Disconnected),
        };
        pair.update_status(|status| (status.role, status.state) = view);
    }
}

/// The connections of one session.
struct Link {
    session: SessionId,
    records: Connection,
    /// Waits until the standby has accepted the session.
    unused_connection: Option<Connection>,
    _checkpoints: Option<CheckpointSender>,
    is_flushed: bool,
    is_heartbeat_due: bool,
    has_sent_handover: bool,
    sent_probe_id: u64,
    sent_withdrawal_version: u64,
}

impl Link {
    fn new(session: SessionId, (mut records, other): (Connection, Connection), hello: &Hello) -> Self {
        records.writer.enqueue_value(hello);
        let (_checkpoints, is_flushed, is_heartbeat_due, has_sent_handover, sent_probe_id) = Default::default();
        Self {
            session,
            records,
            unused_connection: Some(other),
            _checkpoints,
            is_flushed,
            is_heartbeat_due,
            has_sent_handover,
            sent_probe_id,
            sent_withdrawal_version: 0,
        }
    }

    fn enqueue_message(&mut self, message: &PrimaryMessage) {
        self.records.writer.enqueue_value(message);
        self.is_flushed = false;
    }

    /// Returns the standby's next message, or `None` once the queue is flushed. Cancel-safe.
    async fn advance_io(link: Option<&mut Self>) -> Result<Option<StandbyMessage>, TransportError> {
        let Some(Self { records: Connection { reader, writer, .. }, is_flushed, .. }) = link else {
            return pending().await;
        };
        tokio::select! {
            biased;
            result = writer.flush(), if !*is_flushed => result.inspect(|()| *is_flushed = true).map(|()| None),
            result = reader.receive_value() => result.map(Some),
        }
    }
}

struct Primary {
    pair: Arc<Pair>,
    shared: Arc<PrimaryHandle>,
    driver: DriverHandle,
    grant: NodeGrant,
    ledger: RecordClient,
    link: Option<Link>,
    is_dialing: bool,
    /// Of the last session.
    standby: Option<Member>,
    /// The records for which outputs wait, except the unsent ones. A new connection of the session repeats them.
    unacknowledged_records: Vec<Record>,
    /// When the link last needed no new connection, or one was being dialed.
    link_checked_at_ms: u64,
    reported_state: ReplicationState,
    has_reported_recovery: bool,
    state_changed_at_ms: u64,
    /// The local durable sequence, and when it last advanced or was the newest.
    local_progress: (u64, u64),
    storage_monitor: StorageMonitor,
}

impl Primary {
    async fn run(
        &mut self,
        mut commands: mpsc::UnboundedReceiver<Command>,
    ) -> anyhow::Result<std::convert::Infallible> {
        let mut ticks = time::interval(Duration::from_millis(self.pair.timeouts.heartbeat_interval_ms()));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_reachable = !*self.pair.is_isolated.borrow();
            let deadline =
                self.send_outputs(is_reachable).map(|time_ms| self.shared.start_time + Duration::from_millis(time_ms));
            // A timeout counts only if no acknowledgement is waiting.
            tokio::select! {
                biased;
                result = Link::advance_io(self.link.as_mut()), if is_reachable => match result {
                    Ok(Some(StandbyMessage::Acknowledgement(sequence))) => self.handle_acknowledgement(sequence)?,
                    Ok(Some(StandbyMessage::Settings(reply))) => _ = self.pair.settings_reply.send_replace(Some(reply)),
                    Ok(Some(StandbyMessage::Probe(probe_id))) => self.shared.confirm_probe(probe_id),
                    Ok(Some(StandbyMessage::LedgerStatus { is_reachable })) => self.handle_ledger_status(is_reachable),
                    Ok(Some(StandbyMessage::HostStatus { is_reachable })) => {
                        self.pair.is_standby_host_down.store(!is_reachable, Relaxed);
                    }
                    Ok(None) => {}
                    Err(error) => self.close_link(&error),
                },
                event = self.ledger.receive_event(), if is_reachable => self.handle_ledger_event(event),
                _ = ticks.tick() => self.handle_tick()?,
                () = time::sleep_until(deadline.unwrap_or(self.shared.start_time)), if deadline.is_some() => {
                    let mut state = self.shared.lock_state();
                    if !self.is_handover_required(state.replicator.get_state()) {
                        state.replicator.handle_timeout(self.shared.read_time_ms());
                    }
                }
                Some(command) = commands.recv(), if is_reachable => self.handle_command(command)?,
                () = self.shared.thread_waker.notified() => {}
            }
        }
    }

    /// Returns the time of the replicator's next timeout.
    fn send_outputs(&mut self, is_reachable: bool) -> Option<u64> {
        let shared = Arc::clone(&self.shared);
        if shared.lock_state().unsent_bytes > MAX_UNSENT_BYTES {
            self.close_link(&format_args!("more than {MAX_UNSENT_BYTES} bytes of records await the standby"));
        }
        let mut guard = shared.lock_state();
        let (state, timeout_ms) = (guard.replicator.get_state(), guard.replicator.poll_timeout());
        self.link.take_if(|link| guard.replicator.get_session() != Some(link.session));
        let request = if is_reachable { guard.replicator.poll_ledger_request() } else { None };
        let mut records = Vec::new();
        if self.link.as_ref().is_none_or(|link| link.is_flushed) {
            (records, guard.unsent_bytes) = (mem::take(&mut guard.unsent_records), 0);
        }
        let (probe_id, has_link_recovered) = (guard.requested_probe_id, guard.replicator.has_link_recovered());
        let withdrawal = guard.replicator.withdraw_clear();
        let release_limit = guard.replicator.get_release_limit();
        if release_limit.is_none() {
            shared.confirm_probe(probe_id);
        }
        if mem::replace(&mut self.has_reported_recovery, has_link_recovered) != has_link_recovered
            || state != self.reported_state
        {
            guard.publish_status(&self.pair);
        }
        drop(guard);

        request.into_iter().for_each(|request| self.ledger.send_request(request));
        if let Some(link) = self.link.as_mut().filter(|link| link.is_flushed) {
            if let Some(update) = withdrawal
                && mem::replace(&mut link.sent_withdrawal_version, update.version) < update.version
            {
                link.enqueue_message(&PrimaryMessage::Withdrawal(update));
            }
            if mem::take(&mut link.is_heartbeat_due) || !records.is_empty() {
                link.enqueue_message(&PrimaryMessage::Records(records.clone()));
            }
            if mem::replace(&mut link.sent_probe_id, probe_id) < probe_id {
                link.enqueue_message(&PrimaryMessage::Probe(probe_id));
            }
            let is_handing_over = matches!(state, ReplicationState::HandingOver { .. });
            if !mem::replace(&mut link.has_sent_handover, is_handing_over) && is_handing_over {
                link.enqueue_message(&PrimaryMessage::Handover);
            }
        }
        self.unacknowledged_records.extend(records);
        self.unacknowledged_records.retain(|(sequence, _)| release_limit.is_some_and(|limit| *sequence > limit));
        if state != self.reported_state {
            self.report_state(state);
        }
        timeout_ms.filter(|_| !self.is_handover_required(state))
    }

    /// A timeout would take the node from the standby, which leaves no primary if this process cannot serve.
    fn is_handover_required(&self, state: ReplicationState) -> bool {
        matches!(state, ReplicationState::HandingOver { .. })
            && (*self.pair.is_stopping.borrow() || self.pair.is_storage_stalled.load(Relaxed))
    }

    fn report_state(&mut self, state: ReplicationState) {
        self.state_changed_at_ms = self.shared.read_time_ms();
        self.shared.driver_waker.notify_one();
        match (mem::replace(&mut self.reported_state, state), state) {
            (_, ReplicationState::InSync) => tracing::info!("the standby is in sync"),
            (_, ReplicationState::HandingOver { .. }) => tracing::info!("handing the node over to the standby"),
            (_, ReplicationState::Clearing) => tracing::warn!("asking the ledger to continue without the standby"),
            (ReplicationState::Clearing, ReplicationState::Alone) => {
                let message = "the standby is out of sync, so the loss of this machine would lose data";
                _ = self.driver.calls.try_send(Box::new(|driver| driver.publish_warning(message)));
                tracing::warn!("{message}");
            }
            _ => {}
        }
    }

    fn handle_acknowledgement(&mut self, sequence: Option<u64>) -> anyhow::Result<()> {
        let link = self.link.as_mut().expect("the link has received the acknowledgement");
        let mut state = self.shared.lock_state();
        let previous_limit = state.replicator.get_release_limit();
        state.replicator.handle_acknowledgement(link.session, sequence, self.shared.read_time_ms());
        let has_advanced = state.replicator.get_release_limit() != previous_limit;
        drop(state);
        if has_advanced {
            self.shared.driver_waker.notify_one();
        }
        if let Some(mut connection) = link.unused_connection.take() {
            connection.writer.enqueue_value(&Hello::Checkpoints(link.session));
            let data_directory = self.pair.get_config().data_directory.clone();
            link._checkpoints = Some(CheckpointSender::spawn(connection, self.driver.clone(), data_directory)?);
        }
        Ok(())
    }

    fn close_link(&mut self, reason: &dyn std::fmt::Display) {
        if let Some(link) = self.link.take() {
            tracing::info!(%reason, "the connection to the standby has ended");
            self.shared.lock_state().replicator.end_session(link.session);
        }
    }

    fn handle_ledger_event(&mut self, event: RecordEvent) {
        let mut state = self.shared.lock_state();
        match event {
            RecordEvent::Connected => {
                state.replicator.handle_ledger_connected();
                self.pair.is_ledger_reachable.send_replace(true);
            }
            RecordEvent::Disconnected => _ = self.pair.is_ledger_reachable.send_replace(false),
            RecordEvent::Record(record) => {
                let incarnation = record.incarnation;
                state.replicator.handle_record(record);
                if incarnation > self.grant.incarnation {
                    self.pair
                        .update_status(|status| (status.role, status.incarnation) = (MemberRole::Standby, incarnation));
                }
            }
        }
    }

    fn handle_tick(&mut self) -> anyhow::Result<()> {
        self.link.iter_mut().for_each(|link| link.is_heartbeat_due = true);
        self.reconnect_if_due();
        let (now_ms, mut state) = (self.shared.read_time_ms(), self.shared.lock_state());
        let state_age_ms = now_ms - self.state_changed_at_ms;
        match self.reported_state {
            ReplicationState::Superseded if !state.is_handing_over || state_age_ms >= HANDOVER_EXIT_DELAY_MS => {
                return Err(ExitReason::Superseded.into());
            }
            ReplicationState::HandingOver { .. }
                if *self.pair.is_stopping.borrow() && state_age_ms >= STOP_GRACE_MS =>
            {
                return Err(HandoverPending.into());
            }
            ReplicationState::Clearing
                if !self.has_reported_recovery && *self.pair.is_stopping.borrow() && state_age_ms >= STOP_GRACE_MS =>
            {
                return Err(anyhow!(
                    "stopped with unconfirmed records, because neither the standby nor the ledger answers"
                ));
            }
            _ => {}
        }
        if state.local_sequence != self.local_progress.0 || state.local_sequence >= state.submitted_sequence {
            self.local_progress = (state.local_sequence, now_ms);
        }
        if let Some(probe) = self.storage_monitor.poll_probe(self.pair.timeouts.heartbeat_interval_ms()) {
            state.storage_probe = Some(probe);
            self.shared.driver_waker.notify_one();
        }
        let stall_ms = self.storage_monitor.stall_ms.max(now_ms - self.local_progress.1);
        let is_stalled = stall_ms > DISK_STALL_TIMEOUT_COUNT * self.pair.timeouts.failure_ms;
        self.pair.is_storage_stalled.store(is_stalled, Relaxed);
        if is_stalled && self.reported_state == ReplicationState::InSync {
            self.link.iter_mut().for_each(|link| link.enqueue_message(&PrimaryMessage::CheckLedger));
        }
        Ok(())
    }

    /// A handover ends the session, so a stalled primary starts one only if the standby can complete it now.
    fn handle_ledger_status(&mut self, is_reachable: bool) {
        self.pair.can_standby_reach_ledger.send_replace(is_reachable);
        let can_take_over = is_reachable && !self.pair.is_standby_host_down.load(Relaxed);
        if can_take_over && self.pair.is_storage_stalled.load(Relaxed) && self.shared.start_handover(&self.pair) {
            tracing::warn!("the disk or the host daemon has stalled");
        }
    }

    fn handle_command(&mut self, command: Command) -> anyhow::Result<()> {
        match command {
            Command::Connect(standby) if standby.address == self.pair.member.address => {}
            Command::Connect(standby) if self.reported_state == ReplicationState::Alone && !self.is_dialing => {
                self.dial_standby(standby.address.clone(), |result| Command::Connected(standby, result))
            }
            Command::Connect(_) => {}
            Command::Connected(standby, result) => {
                self.is_dialing = false;
                match result {
                    Ok(connections) => self.start_session(standby, *connections)?,
                    Err(error) => tracing::warn!(address = standby.address, %error, "cannot connect to the standby"),
                }
            }
            Command::Reconnected(result) => {
                self.is_dialing = false;
                result.map_or(Ok(()), |connections| self.resume_session(*connections))?
            }
            Command::CheckLedger => {
                self.link.iter_mut().for_each(|link| link.enqueue_message(&PrimaryMessage::CheckLedger))
            }
            Command::SendSettings => {
                let message = PrimaryMessage::Settings(self.pair.settings.lock().unwrap().clone());
                self.link.iter_mut().for_each(|link| link.enqueue_message(&message));
            }
        }
        Ok(())
    }

    fn dial_standby(
        &mut self,
        address: String,
        build_command: impl FnOnce(Result<Box<(Connection, Connection)>, TransportError>) -> Command + Send + 'static,
    ) {
        self.is_dialing = true;
        let transport = create_transport(Arc::clone(&self.pair.keyring), self.pair.get_config().ledger.network_id);
        let (shared, node_id) = (Arc::clone(&self.shared), self.pair.keyring.node_id());
        tokio::spawn(async move {
            let connect = || transport.connect(&address, node_id);
            shared.send_command(build_command(tokio::try_join!(connect(), connect()).map(Box::new)));
        });
    }

    /// While the ledger does not clear a session that has lost its connections, only the standby can confirm a record.
    fn reconnect_if_due(&mut self) {
        let (now_ms, timeouts) = (self.shared.read_time_ms(), self.pair.timeouts);
        // A proxy can stall a connection for good.
        let interval_ms = if self.link.is_some() { timeouts.session_ms() } else { timeouts.failure_ms };
        if self.reported_state != ReplicationState::Clearing || self.has_reported_recovery || self.is_dialing {
            self.link_checked_at_ms = now_ms;
        } else if let Some(standby) = self.standby.as_ref().filter(|_| now_ms >= self.link_checked_at_ms + interval_ms)
        {
            self.link_checked_at_ms = now_ms;
            self.dial_standby(standby.address.clone(), Command::Reconnected);
        }
    }

    fn resume_session(&mut self, connections: (Connection, Connection)) -> anyhow::Result<()> {
        let Some(session) = self.shared.lock_state().replicator.get_session() else { return Ok(()) };
        let link = self.link.insert(Link::new(session, connections, &Hello::Resume(session)));
        link.enqueue_message(&PrimaryMessage::Records(self.unacknowledged_records.clone()));
        self.handle_command(Command::SendSettings)
    }

    fn start_session(&mut self, standby: Member, connections: (Connection, Connection)) -> anyhow::Result<()> {
        // From here on, a restart answers no request before the ledger's grant.
        self.pair.update_membership(|membership| membership.update_lineage(self.grant, false))?;
        self.pair.set_partner(&standby)?;
        self.standby = Some(standby.clone());
        let lineage = self.pair.get_membership().lineage;
        let mut state = self.shared.lock_state();
        let Some(session) = state.replicator.start_session(standby, self.shared.read_time_ms()) else { return Ok(()) };
        (state.unsent_records, state.unsent_bytes) = (Vec::new(), 0);
        let hello = Hello::Records(SessionStart {
            storage_version: STORAGE_VERSION,
            session,
            primary: self.pair.member.clone(),
            failure_timeout_ms: self.pair.timeouts.failure_ms,
            lineage,
            sequence: state.submitted_sequence,
        });
        drop(state);
        self.link = Some(Link::new(session, connections, &hello));
        self.handle_command(Command::SendSettings)
    }
}
