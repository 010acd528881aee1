//! Startup: recovers the node from its disk, binds its sockets and starts its tasks.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::Context;

use sablewire_graph::{GraphClient, GraphSources, GraphStorage};
use sablewire_proto::{
    InstanceId,
    crypto::{Keys, Seed},
    ledger::DiskClaim,
    redaction::redact_path,
    wire::MAX_MESSAGE_BYTES,
};
use sablewire_routing::Graph;
use sablewire_store::{
    SharedWal, WalOptions,
    files::raise_descriptor_limit,
    load_context::run_with_loaded_path,
    witness::{InstanceLock, StaleReason, Verdict, get_counter_directory},
};
use sablewire_switch::{DiskState, Environment, Switch, Time};
use sablewire_transport::{ConnectionTable, MAX_LOOKUP_COUNT, Transport, bind_listener};
use tokio::{
    runtime,
    signal::unix::{SignalKind, signal},
    sync::{Semaphore, mpsc},
};

use crate::{
    affinity::CoreSubset,
    api::Api,
    clock::Clock,
    config::NodeConfig,
    connection::Network,
    driver::{
        DataFiles, DelayQueue, Driver, DriverHandle, HostLog, MAX_PAYMENT_WORKER_COUNT, Pacer, ResumeTime, Storage,
        WorkerDemand,
    },
    environment::create_environment,
    history::{HistoryWriter, get_history_directory, truncate_history},
    limits::*,
    logger::Logger,
    reload::Reloader,
    replay_files::ReplayDirectory,
    results::{ResultDirectory, ResultWriter},
    seed::read_seed_file,
    standby::{Pair, Replication},
    termination::{TerminationSignals, detect_blocked_stop},
    tls::{ServerIdentity, create_acceptor},
    token_store::{TokenStore, has_all_revocations},
    unused_seed,
    workers::Workers,
};

/// A driver that yields runs again after this many polls of other tasks. It lets a cycle's API results leave before the next.
const TASK_POLLS_PER_EVENT_POLL: u32 = 512;
/// For the history, result and graph files, for onions and for the host names of peers and the ledger. The threads start on demand and exit when idle.
const MAX_BLOCKING_THREAD_COUNT: usize = 2 * MAX_DOWNLOAD_COUNT
    + MAX_HISTORY_QUERY_COUNT
    + 3 * MAX_LOOKUP_COUNT
    + Switch::MAX_ARCHIVE_JOB_COUNT
    + MAX_PAYMENT_WORKER_COUNT
    + 1;

/// A node whose input files have been read and validated.
pub struct Daemon {
    config_path: PathBuf,
    config: NodeConfig,
    seed: Seed,
    graph: Arc<Graph>,
    tls: Option<ServerIdentity>,
    /// Makes a data directory that belongs to no pair yet the standby of the running node.
    pub is_standby: bool,
}

impl Daemon {
    pub fn load(config_path: &Path) -> anyhow::Result<Self> {
        let config = NodeConfig::load(config_path)?;
        let describe_graph_file =
            || format!("graph_file {}", redact_path(config.graph_file.as_deref().unwrap_or(Path::new(""))).display());
        Ok(Self {
            seed: read_seed_file(&config.seed_file)?,
            graph: locate_graph(&config).open_graph(config.ledger.network_id).with_context(describe_graph_file)?,
            tls: config.api.tls.as_ref().map(ServerIdentity::load).transpose()?,
            config_path: config_path.to_owned(),
            config,
            is_standby: false,
        })
    }

    pub fn has_host_daemon(&self) -> bool {
        self.config.host_directory.is_some()
    }

    /// Runs the node on the calling thread until it is stopped through the API, SIGTERM or SIGINT, or a write fails.
    ///
    /// SIGHUP reloads the configuration. Any other signal may end the node: all that it has acknowledged is durable.
    pub fn run(self) -> anyhow::Result<()> {
        let Self { config_path, config, seed, graph, tls, is_standby } = self;
        let logger = Logger::install(config.log);
        let descriptor_limit = raise_descriptor_limit()?;
        anyhow::ensure!(
            descriptor_limit >= MIN_DESCRIPTOR_COUNT,
            "the node needs {MIN_DESCRIPTOR_COUNT} file descriptors, and `ulimit -Hn` is {descriptor_limit}"
        );
        let create_table = |max_count| ConnectionTable::new(limit_listener_connections(max_count, descriptor_limit));

        let resume_time = ResumeTime::default();
        let pacer = Pacer::new(Duration::from_millis(config.batch_interval_ms.into()), resume_time.clone());
        let driver_runtime = runtime::Builder::new_current_thread()
            .thread_keep_alive(Duration::from_secs(1))
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .event_interval(TASK_POLLS_PER_EVENT_POLL)
            .on_thread_start(crate::workers::prepare_thread)
            .on_thread_stop(sablewire_memory::disable_block_cache)
            .on_thread_park(move || resume_time.sleep_until_reached())
            .build()?;
        let hangups = driver_runtime.block_on(async { signal(SignalKind::hangup()) })?;
        crate::set_hangup_blocked(false);
        let mut terminations = driver_runtime.block_on(async { TerminationSignals::install() })?;
        let clock = driver_runtime.block_on(async { Clock::new() })?;
        let keyring = Arc::new(Keys::from_seed(&seed));
        let pair = Pair::open(&config, Arc::clone(&keyring), is_standby)?;
        let tokens = TokenStore::new(seed, config_path.clone(), &config);
        let mut reloader = Box::new(Reloader::new(config_path, config, Arc::clone(&tokens), tls, logger, hangups));
        // A member opens its WAL again at each change of its role, which an outage of the host daemon can cause.
        let host_directory = reloader.effective.config.host_directory.clone().filter(|_| pair.is_member());
        let mut wait_for_host = || {
            host_directory
                .as_deref()
                .map_or(Ok(()), |directory| driver_runtime.block_on(terminations.wait_for_host_daemon(directory)))
        };
        wait_for_host()?;
        let Some(disk_claim) = pair.wait_until_candidate(&mut reloader, clock.read_time())? else { return Ok(()) };
        wait_for_host()?;
        reloader.effective.apply_inherited_settings(matches!(disk_claim, DiskClaim::Takeover(_)))?;
        let config = reloader.effective.config.clone();
        crate::log_queue::set_data_directory(&config.data_directory);
        let mut instance_lock = acquire_instance_lock(&config.data_directory);
        let ended_instance_id = instance_lock.as_ref().and_then(InstanceLock::get_ended_instance_id).map(InstanceId);
        let environment =
            Environment { ended_instance_id, ..create_environment(&config, keyring.clone(), Arc::clone(&graph)) };
        let (mut switch, mut files) =
            run_with_loaded_path(&config.data_directory, || recover_state(&config, environment, clock.read_time()))
                .with_context(|| format!("cannot load data_directory {}", config.data_directory.display()))?;
        tokens.issue_tokens(config.api.token_generation, has_all_revocations(&files.wal.witness), pair.is_member())?;
        reloader.share_settings(&pair);
        switch.set_disk_claim(disk_claim);
        let is_disk_new = switch.is_awaiting_first_grant();
        pair.may_replace_lost_disk.store(is_disk_new && !unused_seed::has_valid_marker(&config.seed_file), Relaxed);
        pair.record_disk_proof(files.wal.witness.has_predecessor_ended());
        instance_lock.iter_mut().for_each(|lock| lock.set_instance_id(switch.get_instance_id().0));

        let info = switch.get_info();
        let workers = Arc::new(Workers::default());
        let bind = |key: &str, address| {
            let _guard = driver_runtime.enter();
            bind_listener(address).with_context(|| format!("cannot listen on {key} {address}"))
        };
        let peer_listener = bind("listen_address", config.listen_address)?;
        let api_listener = bind("api.listen_address", config.api.listen_address)?;

        let (input_sender, inputs) = mpsc::channel(MAX_INPUT_COUNT);
        let (call_sender, calls) = mpsc::channel(MAX_QUEUED_CALL_COUNT);
        let handle = DriverHandle { calls: call_sender };
        let results = ResultWriter { driver: handle.clone() };
        let replication = Replication::new(Arc::clone(&pair), handle.clone());
        let tls = create_acceptor(reloader.tls.as_ref(), &config.data_directory)?;
        let mut api = Api::new(&config, keyring.clone(), Arc::clone(&tokens), tls, handle.clone(), Arc::clone(&pair));
        api.workers = Arc::clone(&workers);
        let api = Arc::new(api);
        driver_runtime.spawn(terminations.stop_on_signal(handle.clone(), Arc::clone(&pair)));
        driver_runtime.spawn(reloader.handle_signals(Arc::clone(&api), handle));
        let network = Arc::new(Network {
            transport: Transport::new(keyring, config.ledger.network_id, MAX_MESSAGE_BYTES)
                .set_budget(create_peer_budget(descriptor_limit)),
            codec: switch.codec(),
            access: Default::default(),
            inputs: input_sender,
            input_budget: Arc::new(Semaphore::new(MIN_INPUT_BUDGET_BYTES)),
            workers: Arc::clone(&workers),
            link_delay: Duration::from_millis(config.testing.link_delay_ms.into()),
            link_time_per_byte: config.testing.link_kbit_per_second.map(|rate| Duration::from_millis(8) / rate.get()),
            is_isolated: false.into(),
            trace_interval: config.testing.trace_interval,
        });
        let ledger = pair.create_ledger_client().with_relays(config.ledger.relay_addresses.clone());
        let graph_sources = GraphSources {
            transport: Transport::new(Arc::clone(&network.transport.keyring), config.ledger.network_id, 0),
            relay_addresses: config.ledger.relay_addresses.clone(),
            replica_addresses: config.ledger.addresses.clone(),
        };
        let graph = GraphClient::new(graph_sources, locate_graph(&config), graph);
        let open_host_log = |directory| driver_runtime.block_on(async { HostLog::open(directory, &mut files.wal) });
        let host_log = config.host_directory.clone().map(open_host_log).transpose()?;
        let mut driver = Box::new(Driver::new(
            switch,
            Storage::new(files, host_log, replication),
            results,
            clock,
            Arc::clone(&network),
            (ledger, graph, tokens),
            pacer,
        ));
        driver.load_alerts(&config.data_directory);
        driver.delays = DelayQueue::new(&config.testing.peer_delays_ms);
        driver.worker_demand = WorkerDemand::new(config.worker_threads);
        let accept_peer =
            move |stream, slot| network.workers.distribute_task(Arc::clone(&network).accept_peer(stream, slot));
        driver_runtime.spawn(create_table(MAX_INBOUND_HANDSHAKE_COUNT).accept_connections(peer_listener, accept_peer));
        let serve_client = move |stream, slot| workers.distribute_task(Arc::clone(&api).serve_connection(stream, slot));
        driver_runtime.spawn(create_table(MAX_API_CONNECTION_COUNT).accept_connections(api_listener, serve_client));
        tracing::info!(
            node_id = %info.node_id,
            listen_address = %config.listen_address,
            api_address = %config.api.listen_address,
            channel_count = info.channel_count,
            "node started"
        );

        let _cores =
            (config.host_directory.is_some() && config.worker_threads.unwrap_or(0) == 0).then(CoreSubset::choose);
        // As a spawned task, the driver is queued behind all connections that became readable together.
        let mut driver_task = driver_runtime.spawn(driver.run(inputs, calls, Arc::clone(&pair)));
        let result = driver_runtime.block_on(async {
            let result = tokio::select! {
                biased;
                result = &mut driver_task => result,
                error = detect_blocked_stop(&pair, config.host_directory.as_deref()) => Ok(Err(error)),
            };
            driver_task.abort();
            pair.report_stop(false).await;
            result
        });
        driver_runtime.shutdown_background();
        pair.finish_process(result?)
    }
}

fn locate_graph(config: &NodeConfig) -> GraphStorage {
    let own_path = config.data_directory.join("graph").join("graph.bin");
    GraphStorage { own_path, shared_path: config.graph_file.clone(), is_own_file_shared: false }
}

fn acquire_instance_lock(data_directory: &Path) -> Option<InstanceLock> {
    let directory = std::path::absolute(data_directory).ok()?;
    let lock_id = u64::from_le_bytes(*blake3::hash(directory.as_os_str().as_encoded_bytes()).as_bytes().first_chunk()?);
    InstanceLock::acquire(&get_counter_directory(), lock_id, &directory)
}

fn recover_state(config: &NodeConfig, environment: Environment, time: Time) -> anyhow::Result<(Switch, DataFiles)> {
    let (mut wal, recovered) = SharedWal::open(
        &config.data_directory,
        config.create_tail_server(),
        Some(&get_counter_directory()),
        WalOptions { sync_mode: config.wal_sync_mode, max_log_bytes: MAX_LOG_BYTES, ..WalOptions::default() },
    )?;
    let verdict = wal.witness.get_verdict();
    match verdict {
        Verdict::Stale(_) => tracing::warn!("the data directory is {verdict}"),
        Verdict::Current | Verdict::Empty => tracing::info!("the data directory is {verdict}"),
    }
    let disk_state = match verdict {
        Verdict::Current => DiskState::Current,
        Verdict::Empty => DiskState::Empty,
        Verdict::Stale(_) => DiskState::Stale,
    };
    let environment = Environment { has_predecessor_ended: wal.witness.has_predecessor_ended(), ..environment };
    let replay = ReplayDirectory::new(&config.data_directory);
    let mut switch =
        Switch::recover(environment.clone(), time, disk_state, recovered.snapshot.as_deref(), recovered.records)?;
    replay.read_batches()?.try_for_each(|batch| switch.restore_replay_batch(&batch))?;

    let directory = get_history_directory(&config.data_directory);
    let history = HistoryWriter::open(&directory, config.history)?;
    if history.next_index() > switch.next_forward_index() {
        let (lost_indices, archive_directory) =
            (switch.next_forward_index()..history.next_index(), directory.with_extension(time.wall.to_string()));
        tracing::warn!(?lost_indices, ?archive_directory, "the forward history is newer than the WAL; truncating it");
        wal.witness.mark_stale(StaleReason::RecordsMissing)?;
        truncate_history(&directory, lost_indices.start, &archive_directory)?;
        // The switch must start from the new verdict.
        drop((switch, wal));
        return recover_state(config, environment, time);
    }
    history.apply_retention()?;
    ResultDirectory::new(&config.data_directory)
        .reconcile_files(&switch, disk_state == DiskState::Current, time.wall)
        .context("cannot remove unused result files")?;
    Ok((switch, DataFiles { wal, history, results: ResultDirectory::new(&config.data_directory), replay }))
}
