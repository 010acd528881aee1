//! A process while it is the standby. It has no switch: it stores what the primary sends, and watches it.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, ensure};
use sablewire_api::StandbyState;
use sablewire_proto::ledger::{DiskClaim, StandbyRecord, StandbyRequest};
use sablewire_standby::{Follower, ReplicaState, Timeouts};
use sablewire_store::{
    SharedWal,
    load_context::run_with_loaded_path,
    witness::{StaleReason, Verdict},
};
use sablewire_switch::{DiskState, Environment, STORAGE_VERSION, Switch, Time};
use sablewire_transport::{Connection, ConnectionSlot, ConnectionTable, Transport, bind_listener};
use tokio::{
    net::TcpStream,
    runtime,
    sync::mpsc,
    time::{Instant, sleep_until, timeout},
};

use super::{
    Pair,
    checkpoint_sender::list_mirrored_files,
    ledger::{RecordClient, RecordEvent},
    membership::{Membership, read_proven_incarnation, take_refused_version, write_proven_incarnation},
    messages::{
        Hello, MIRRORED_DIRECTORIES, PrimaryMessage, SessionStart, SettingsMessage, StandbyMessage, create_transport,
    },
    preservation::preserve_directory,
    replica::{ReplicaSession, SessionInput, open_wal, restore_history},
};
use crate::{
    api::Api, config::NodeConfig, driver::DriverHandle, environment::create_environment,
    host_probe::monitor_host_daemon, reload::Reloader, termination::TerminationSignals, tls::create_acceptor,
    token_store::has_all_revocations,
};

/// Of each listener.
const MAX_CONNECTION_COUNT: usize = 256;
/// The primary uses its second connection only once the standby has prepared its directory.
const HELLO_TIMEOUT: Duration = Duration::from_secs(60);

struct Standby<'a> {
    pair: &'a Pair,
    config: Arc<NodeConfig>,
    reloader: &'a mut Reloader,
    api: Arc<Api>,
    wal: SharedWal,
    environment: Environment,
    follower: Follower,
    session: Option<ReplicaSession>,
    /// Of the last session, while it has no connection.
    resumable_sequence: Option<u64>,
    is_ledger_check_due: bool,
    /// The directory had no record and no mirrored file when this process opened it.
    was_directory_empty: bool,
    start_time: Instant,
    /// Of the last grant to a joining member's directory, if that has provably lost no write.
    disk_incarnation: Option<u64>,
    /// The version of the record at which the ledger refused the previous process.
    refused_version: Option<u64>,
}

/// Returns the claim with which to start the node, or `None` after a stop request. The sockets and the WAL are then closed.
pub fn follow_primary(pair: &Arc<Pair>, reloader: &mut Reloader, time: Time) -> anyhow::Result<Option<DiskClaim>> {
    let config = pair.get_config();
    let (mut wal, recovered) = open_wal(&config)?;
    let is_disk_proven = wal.witness.has_predecessor_ended();
    pair.record_disk_proof(is_disk_proven);
    let environment = create_environment(&config, pair.keyring.clone(), Default::default());
    if pair.get_membership() == Membership::default() {
        let (environment, snapshot) = (environment.clone(), recovered.snapshot.as_deref());
        let recover_switch =
            || Switch::recover(environment, time, DiskState::Current, snapshot, &recovered.records).ok();
        let switch = is_disk_proven.then(|| run_with_loaded_path(&config.data_directory, recover_switch)).flatten();
        write_proven_incarnation(&config.data_directory, switch.map(|switch| switch.get_disk_incarnation()))?;
    }
    let is_empty = |name| list_mirrored_files(&config.data_directory, name).is_ok_and(|names| names.is_empty());
    let was_directory_empty = recovered.snapshot.iter().chain(&recovered.records).all(Vec::is_empty)
        && MIRRORED_DIRECTORIES.into_iter().all(is_empty);
    drop(recovered);
    // The next opening finds this one's witness, and would take a volume snapshot for the current disk.
    pair.update_membership(|membership| membership.was_refused |= membership.session.is_none() || !is_disk_proven)?;
    let membership = pair.get_membership();
    // The directory must be complete whenever `preserve_directory` copies it.
    if config.host_directory.is_some() {
        wal.close()?;
        (wal, _) = open_wal(&NodeConfig { host_directory: None, ..NodeConfig::clone(&config) })?;
    }
    reloader.tokens.issue_tokens(config.api.token_generation, has_all_revocations(&wal.witness), true)?;
    reloader.follow_settings(None)?;
    let disk_incarnation = read_proven_incarnation(&config.data_directory);
    let refused_version = take_refused_version(&config.data_directory);
    // No request passes `Pair::admit_request`, so none needs a driver.
    let driver = DriverHandle { calls: mpsc::channel(1).0 };
    let api = Arc::new(Api::new(
        &config,
        Arc::clone(&pair.keyring),
        Arc::clone(&reloader.tokens),
        create_acceptor(reloader.tls.as_ref(), &config.data_directory)?,
        driver,
        Arc::clone(pair),
    ));
    let replica =
        ReplicaState { session: membership.session, is_current: wal.witness.get_verdict() == Verdict::Current };
    let follower = Follower::new(pair.timeouts, pair.member.clone(), replica);
    let mut standby = Standby {
        pair,
        config,
        reloader,
        api,
        wal,
        environment,
        follower,
        session: None,
        resumable_sequence: None,
        is_ledger_check_due: false,
        was_directory_empty,
        start_time: Instant::now(),
        disk_incarnation,
        refused_version,
    };

    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let decision = runtime.block_on(async {
        let result = standby.run().await;
        standby.close_session(&"this member stops following").await;
        let is_stopping = *pair.is_stopping.borrow();
        let result = result.and_then(|claim| {
            let claim = claim.filter(|_| !is_stopping);
            if claim.is_some() {
                restore_history(&standby.config.data_directory, &standby.wal)?;
            }
            standby.wal.close().context("cannot close the WAL").map(|()| claim)
        });
        if is_stopping {
            pair.report_stop(result.is_ok()).await;
        }
        result
    });
    runtime.shutdown_background();
    Ok(decision?.inspect(|claim| tracing::warn!(?claim, "asking the ledger for the node")))
}

/// Drops the connection of anyone but the node itself, such as a peer that still has this address.
async fn accept_primary(
    transport: Transport,
    stream: TcpStream,
    slot: ConnectionSlot,
    connections: mpsc::Sender<(Hello, Connection)>,
) -> anyhow::Result<()> {
    let handshake = slot.run_until_evicted(async { anyhow::Ok(transport.accept(stream).await?) });
    let mut connection = handshake.await?;
    ensure!(connection.remote_id == transport.keyring.node_id(), "a standby serves no peer");
    let hello = timeout(HELLO_TIMEOUT, connection.reader.receive_value()).await??;
    _ = connections.send((hello, connection)).await;
    Ok(())
}

impl Standby<'_> {
    async fn run(&mut self) -> anyhow::Result<Option<DiskClaim>> {
        let mut connections = self.start_listeners()?;
        let mut ledger = RecordClient::new(self.pair.create_ledger_client());
        ledger.tokens = Some(Arc::clone(&self.reloader.tokens));
        let mut synced_session = None;
        let mut is_host_reachable = monitor_host_daemon(self.config.host_directory.clone());
        let mut terminations = TerminationSignals::install()?;
        let (mut is_stopping, mut is_isolated) = (self.pair.is_stopping.subscribe(), self.pair.is_isolated.subscribe());
        tracing::info!(listen_address = %self.config.listen_address, api_address = %self.config.api.listen_address, "standby started");
        loop {
            let is_reachable = !*is_isolated.borrow_and_update();
            let state = match self.follower.get_session() {
                _ if self.follower.is_primary_silent(self.read_time_ms()) => StandbyState::Disconnected,
                session if session == synced_session => StandbyState::InSync,
                _ => StandbyState::CatchingUp,
            };
            self.pair.update_status(|status| status.state = state);
            if std::mem::take(&mut self.is_ledger_check_due) {
                ledger.send_request(StandbyRequest::Query);
            }
            let request = self.follower.poll_ledger_request(self.read_time_ms());
            request.filter(|_| is_reachable).into_iter().for_each(|request| ledger.send_request(request));
            let deadline = self.start_time + Duration::from_millis(self.follower.poll_timeout());
            let decision = tokio::select! {
                input = ReplicaSession::receive_input(self.session.as_mut()), if is_reachable => {
                    self.handle_session_input(input).await?
                }
                event = ledger.receive_event(), if is_reachable => match event {
                    RecordEvent::Record(record) => {
                        synced_session = record.synced_session;
                        self.report_ledger_status(true);
                        if let Some(request) = self.follower.build_withdrawal_request(&record, self.read_time_ms()) {
                            ledger.send_request(request);
                        }
                        self.handle_record(&record)?
                    }
                    RecordEvent::Disconnected => {
                        self.report_ledger_status(false);
                        None
                    }
                    RecordEvent::Connected => {
                        self.pair.needs_ledger_relay.store(ledger.needs_relay(), Relaxed);
                        self.follower.handle_ledger_connected();
                        ledger.send_request(StandbyRequest::Query);
                        None
                    }
                },
                Some((hello, connection)) = connections.recv(), if is_reachable => {
                    self.handle_connection(hello, connection).await.map(|()| None)?
                }
                Some(()) = self.reloader.hangups.recv() => {
                    self.reload_config();
                    // Its answer makes the client publish a new token generation.
                    is_reachable.then(|| ledger.send_request(StandbyRequest::Query));
                    None
                }
                Ok(()) = is_host_reachable.changed() => {
                    self.pair.is_standby_host_down.store(!*is_host_reachable.borrow(), Relaxed);
                    self.report_host_status();
                    None
                }
                () = sleep_until(deadline) => None,
                _ = is_isolated.changed() => None,
                _ = terminations.receive_signal() => return Ok(None),
                _ = is_stopping.changed() => return Ok(None),
            };
            if decision.is_some() {
                return Ok(decision);
            }
        }
    }

    fn start_listeners(&self) -> anyhow::Result<mpsc::Receiver<(Hello, Connection)>> {
        let bind =
            |key: &str, address| bind_listener(address).with_context(|| format!("cannot listen on {key} {address}"));
        let (api, (sender, connections)) = (Arc::clone(&self.api), mpsc::channel(2));
        let transport = create_transport(Arc::clone(&self.pair.keyring), self.config.ledger.network_id);
        tokio::spawn(
            ConnectionTable::new(MAX_CONNECTION_COUNT)
                .accept_connections(bind("listen_address", self.config.listen_address)?, move |stream, slot| {
                    accept_primary(transport.clone(), stream, slot, sender.clone())
                }),
        );
        tokio::spawn(
            ConnectionTable::new(MAX_CONNECTION_COUNT).accept_connections(
                bind("api.listen_address", self.config.api.listen_address)?,
                move |stream, slot| Arc::clone(&api).serve_connection(stream, slot),
            ),
        );
        Ok(connections)
    }

    fn handle_record(&mut self, record: &StandbyRecord) -> anyhow::Result<Option<DiskClaim>> {
        if let Some(partner) = record.find_partner(&self.pair.member.address) {
            self.pair.update_status(|status| {
                status.partner_address = Some(partner.address.clone());
                status.partner_api_address.clone_from(&partner.api_address);
            });
        }
        self.pair.update_status(|status| status.incarnation = record.incarnation);
        let membership = self.pair.get_membership();
        let claim = self.follower.handle_record(record, self.read_time_ms());
        // This member has removed its partner, and has been started with `--standby` again.
        let is_owner = claim.is_some() || (record.version > 0 && self.disk_incarnation == Some(record.incarnation));
        if membership.is_joining() && record.standby.is_none() && is_owner {
            self.pair.end_membership().context("cannot remove the membership file")?;
            return Ok(claim.or(Some(DiskClaim::Current)));
        }
        // The ledger would refuse this disk, and each refusal restarts the process.
        if membership.is_joining() || self.refused_version == Some(record.version) {
            return Ok(None);
        }
        Ok(claim.filter(|claim| !(membership.was_refused && matches!(claim, DiskClaim::Takeover(_)))))
    }

    fn report_ledger_status(&mut self, is_reachable: bool) {
        self.pair.is_ledger_reachable.send_replace(is_reachable);
        self.session
            .iter_mut()
            .for_each(|session| session.send_message(&StandbyMessage::LedgerStatus { is_reachable }));
    }

    fn report_host_status(&mut self) {
        let is_reachable = !self.pair.is_standby_host_down.load(Relaxed);
        self.session.iter_mut().for_each(|session| session.send_message(&StandbyMessage::HostStatus { is_reachable }));
    }

    async fn handle_connection(&mut self, hello: Hello, connection: Connection) -> anyhow::Result<()> {
        match (hello, &mut self.session) {
            (Hello::Checkpoints(id), Some(session)) if self.follower.get_session() == Some(id) => {
                session.start_checkpoints(connection, &self.config.data_directory);
            }
            (Hello::Checkpoints(_), _) => {}
            (Hello::Resume(id), _) if self.pair.get_membership().session == Some(id) => {
                self.close_session(&"the primary has connected again").await;
                if let Some(sequence) = self.resumable_sequence.take()
                    && self.follower.resume_session(id, self.read_time_ms())
                {
                    tracing::info!("continuing the session with the primary");
                    self.adopt_session(ReplicaSession::resume(connection, sequence))?;
                }
            }
            (Hello::Resume(_), _) => {}
            (Hello::Records(start), _) => {
                ensure!(
                    start.storage_version <= STORAGE_VERSION,
                    "the primary writes format version {}, and this release reads versions up to {STORAGE_VERSION}; upgrade this member",
                    start.storage_version
                );
                let timeouts = Timeouts { failure_ms: start.failure_timeout_ms };
                if self.follower.accept_session(start.session, timeouts, self.read_time_ms()) {
                    self.start_session(start, connection).await?;
                }
            }
        }
        Ok(())
    }

    async fn start_session(&mut self, start: SessionStart, connection: Connection) -> anyhow::Result<()> {
        if let Some(session) = self.session.take() {
            session.close().await;
        }
        let membership = self.pair.get_membership();
        let has_data = membership.session.is_some() || !self.was_directory_empty;
        self.pair.may_be_rolled_back.store(false, Relaxed);
        if membership.lineage != start.lineage && has_data {
            preserve_directory(&self.config.data_directory, self.wal.get_generation())
                .context("cannot keep the previous state")?;
        }
        // Until the first checkpoint, the directory mixes two states.
        self.wal.witness.mark_stale(StaleReason::Restored)?;
        self.pair.update_membership(|membership| {
            (membership.session, membership.lineage, membership.was_refused) =
                (Some(start.session), start.lineage, false);
            membership.partner_api_address.clone_from(&start.primary.api_address);
        })?;
        self.pair.set_partner(&start.primary)?;
        self.reloader.effective.discard_differences_from(&start.primary.address);
        self.pair.update_status(|status| status.state = StandbyState::CatchingUp);
        tracing::info!(primary = start.primary.address, start.session.incarnation, "following the primary");
        self.adopt_session(ReplicaSession::new(connection, start.sequence))
    }

    fn adopt_session(&mut self, session: ReplicaSession) -> anyhow::Result<()> {
        self.reloader.is_connection_new = true;
        self.session.insert(session).write_and_acknowledge(&mut self.wal, &self.environment)?;
        let is_reachable = *self.pair.is_ledger_reachable.borrow();
        self.report_ledger_status(is_reachable);
        self.report_host_status();
        Ok(())
    }

    async fn handle_session_input(&mut self, input: anyhow::Result<SessionInput>) -> anyhow::Result<Option<DiskClaim>> {
        let mut is_handover = false;
        let result = input.and_then(|input| {
            let SessionInput::Messages(messages) = input else { return Ok(()) };
            self.follower.handle_message(self.read_time_ms());
            messages.into_iter().try_for_each(|message| match message {
                PrimaryMessage::Records(records) => {
                    self.session.as_mut().expect("it has sent them").add_records(records)
                }
                PrimaryMessage::Settings(settings) => self.apply_settings(Some(settings)),
                PrimaryMessage::Probe(probe_id) => {
                    self.session
                        .as_mut()
                        .expect("it has sent the probe")
                        .send_message(&StandbyMessage::Probe(probe_id));
                    Ok(())
                }
                PrimaryMessage::CheckLedger => {
                    self.is_ledger_check_due = true;
                    Ok(())
                }
                PrimaryMessage::Withdrawal(update) => {
                    self.follower.handle_withdrawal(update);
                    Ok(())
                }
                PrimaryMessage::Handover => {
                    is_handover = true;
                    Ok(())
                }
            })
        });
        if let Err(error) = result {
            self.close_session(&format!("{error:#}")).await;
        } else if self
            .session
            .as_mut()
            .expect("it has had input")
            .write_and_acknowledge(&mut self.wal, &self.environment)?
        {
            self.follower.complete_checkpoint();
        }
        Ok(self.follower.handle_handover().filter(|_| is_handover))
    }

    fn apply_settings(&mut self, message: Option<SettingsMessage>) -> anyhow::Result<()> {
        let reply = self.reloader.follow_settings(message).context("cannot store the primary's settings")?;
        self.session
            .iter_mut()
            .zip(reply)
            .for_each(|(session, reply)| session.send_message(&StandbyMessage::Settings(reply)));
        Ok(())
    }

    fn reload_config(&mut self) {
        let previous = self.reloader.effective.clone();
        let Some(reload) = self.reloader.reload_config(&self.api) else { return };
        self.reloader.effective.renew_reload_id(&previous);
        match self.apply_settings(None) {
            Ok(()) => self.reloader.report_reload(reload, None),
            Err(error) => tracing::error!("cannot complete the reload: {error:#}"),
        }
    }

    async fn close_session(&mut self, reason: &dyn std::fmt::Display) {
        if let Some(session) = self.session.take() {
            tracing::warn!(%reason, "the session with the primary has ended");
            self.resumable_sequence = session.get_durable_sequence();
            session.close().await;
            self.follower.end_session();
            self.pair.update_status(|status| status.state = StandbyState::Disconnected);
        }
    }

    fn read_time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }
}
