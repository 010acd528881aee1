//! A ledger of real processes, loaded by synthetic clients that run on this process's threads.

mod client;
mod replicas;
mod summary;
mod workers;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use clap::value_parser;
use tokio::time::{Instant, sleep};

pub use self::summary::LedgerResult;
use self::{
    client::{Client, Role, Workload},
    replicas::Replicas,
    summary::Samples,
    workers::{Assignment, CLIENTS_PER_WORKER, Worker, run_worker},
};
use crate::{
    TestnetError,
    network::{
        relays::Relays,
        supervisor::{Process, raise_descriptor_limit},
    },
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const START_TIMEOUT: Duration = Duration::from_secs(120);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

/// Rates are per second, over all clients of their kind. The load is open-loop.
#[derive(Clone, Debug, clap::Args)]
pub struct LedgerOptions {
    /// The honest clients. Each has funds and a channel, acquires its node and sends a node's heartbeats
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = value_parser!(u32).range(2..))]
    clients: u32,
    /// Further clients that only acquire their nodes and send heartbeats. They run in processes of 4,000
    #[arg(long, value_name = "N", default_value_t = 0)]
    idle_clients: u32,
    /// Each relay serves this many clients. With 0 they connect directly
    #[arg(long, value_name = "N", default_value_t = 0)]
    clients_per_relay: usize,
    /// Makes this process one of those for --idle-clients
    #[arg(long, hide = true)]
    assignment: Option<PathBuf>,
    /// The channels in the genesis, at least one for each client [default: 8 for each client, or 1 if it is idle]
    #[arg(long, value_name = "N")]
    channels: Option<u32>,
    /// The duration of a tick
    #[arg(long, value_name = "MS", default_value_t = 1000, value_parser = value_parser!(u64).range(1..=60_000))]
    tick_ms: u64,
    /// Runs three replicas, with these round trips between 0 and 1, 0 and 2, and 1 and 2
    #[arg(long, value_name = "MS,MS,MS", value_delimiter = ',', value_parser = value_parser!(u64).range(..=10_000))]
    replica_round_trips_ms: Vec<u64>,
    /// Transactions per second that each register one new lock
    #[arg(long, value_name = "RATE", default_value_t = 10_000)]
    registration_rate: u32,
    /// Registry queries per second that each need a signed statement
    #[arg(long, value_name = "RATE", default_value_t = 0)]
    query_rate: u32,
    /// Policy changes per second
    #[arg(long, value_name = "RATE", default_value_t = 0)]
    policy_rate: u32,
    /// Registrations per second of the same locks for each tick, by as many further funded clients
    #[arg(long, value_name = "RATE", default_value_t = 0)]
    duplicate_rate: u32,
    /// Registrations per second by as many further clients without funds
    #[arg(long, value_name = "RATE", default_value_t = 0)]
    unfunded_rate: u32,
    /// The claims in each duplicate or unfunded registration
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u8).range(1..=128))]
    flood_claims: u8,
    /// Further clients that connect without a graph when the load starts
    #[arg(long, value_name = "N", default_value_t = 0)]
    joiners: u32,
    /// Kills the leader this long after the load starts
    #[arg(long, value_name = "MS", requires = "replica_round_trips_ms")]
    kill_leader_at_ms: Option<u32>,
    /// The duration of the load
    #[arg(long, value_name = "MS", default_value_t = 10_000, value_parser = value_parser!(u32).range(1..))]
    duration_ms: u32,
    /// The ledger's data goes into a temporary directory inside this one
    #[arg(long, value_name = "DIR", default_value = ".")]
    directory: PathBuf,
}

impl LedgerOptions {
    fn get_channel_count(&self) -> u32 {
        self.channels.unwrap_or(self.clients.saturating_mul(8).saturating_add(self.idle_clients))
    }

    fn validate(&self) -> Result<()> {
        let (value_count, channel_count) = (self.replica_round_trips_ms.len(), self.get_channel_count());
        ensure!(matches!(value_count, 0 | 3), "--replica-round-trips-ms has {value_count} values, and needs 3");
        ensure!(channel_count >= self.clients, "--channels {channel_count} is below --clients {}", self.clients);
        let kill_time_ms = self.kill_leader_at_ms.unwrap_or(0);
        ensure!(kill_time_ms < self.duration_ms, "--kill-leader-at-ms {kill_time_ms} is not below --duration-ms");
        Ok(())
    }

    /// Returns the role of each client. The honest ones come first.
    fn list_roles(&self) -> Vec<Role> {
        let count_attackers = |rate| if rate > 0 { self.clients } else { 0 };
        let groups = [
            (Role::Honest, self.clients),
            (Role::Monitor, 1),
            (Role::Duplicator, count_attackers(self.duplicate_rate)),
            (Role::Unfunded, count_attackers(self.unfunded_rate)),
            (Role::Joiner, self.joiners),
            (Role::Idle, self.idle_clients),
        ];
        groups.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count as usize)).collect()
    }
}

/// Fails if the ledger gives a wrong receipt, or lacks a registration that it has confirmed.
pub async fn measure_ledger(options: LedgerOptions) -> Result<LedgerResult, TestnetError> {
    options.validate().map_err(TestnetError::InvalidInput)?;
    if let Some(path) = options.assignment.clone() {
        let Err(error) = run_worker(options, &path).await;
        return Err(error.into());
    }
    let roles = options.list_roles();
    let socket_count = (roles.len() - options.idle_clients as usize) * options.replica_round_trips_ms.len().max(1);
    raise_descriptor_limit(socket_count as u64 + 100).map_err(TestnetError::InvalidInput)?;
    let directory = tempfile::tempdir_in(&options.directory).context("invalid --directory");
    let directory = directory.map_err(TestnetError::InvalidInput)?;
    let replicas = Replicas::start(&options, &roles, directory.path()).await?;
    let mut relays = Relays::new(replicas.supervisor.clone(), directory.path(), None, options.clients_per_relay)?;
    let assign_client =
        |index| Ok((index, relays.assign_node(index as u32, replicas.network_id, &replicas.addresses)?));
    let mut clients = (0..roles.len() as u64).map(assign_client).collect::<Result<Vec<_>>>()?;
    for process in &relays.processes {
        process.start().await?;
    }
    // The launcher's runtime stays free for the delays between replicas.
    let [runtime, graph_runtime] = ["client", "graph"].map(BackgroundRuntime::start);
    let (runtime, graph_runtime) = (runtime?, graph_runtime?);
    let (network_id, addresses) = (replicas.network_id, replicas.addresses.clone());
    let idle_clients = clients.split_off(roles.len() - options.idle_clients as usize);
    let workload = Arc::new(Workload::new(options, network_id, addresses.clone(), graph_runtime.get_handle()));
    let mut workers = Vec::new();
    for clients in idle_clients.chunks(CLIENTS_PER_WORKER) {
        let assignment = Assignment {
            idle_client_count: idle_clients.len() as u32,
            network_id,
            addresses: addresses.clone(),
            clients: clients.to_vec(),
        };
        let path = directory.path().join(format!("worker-{}.json", workers.len()));
        workers.push(Worker::start(&replicas.supervisor, path, &assignment).await?);
    }
    for ((index, relay_addresses), role) in clients.into_iter().zip(&roles) {
        runtime.get_handle().spawn(Client::run(index, *role, relay_addresses, workload.clone()));
    }
    Ok(apply_load(&workload, &roles, &replicas, &relays, &mut workers).await?)
}

/// A runtime cannot wait for its threads inside another one.
struct BackgroundRuntime(Option<tokio::runtime::Runtime>);

impl BackgroundRuntime {
    fn start(name: &str) -> std::io::Result<Self> {
        tokio::runtime::Builder::new_multi_thread()
            .thread_name(name)
            .enable_all()
            .build()
            .map(|runtime| Self(Some(runtime)))
    }

    fn get_handle(&self) -> tokio::runtime::Handle {
        self.0.as_ref().expect("only the drop takes it").handle().clone()
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
    }
}

async fn apply_load(
    workload: &Workload,
    roles: &[Role],
    replicas: &Replicas,
    relays: &Relays,
    workers: &mut [Worker],
) -> Result<LedgerResult> {
    let options = &workload.options;
    let mut wait_until = async |timeout: Duration, condition: &dyn Fn(&Samples) -> bool| {
        let deadline = Instant::now() + timeout;
        while !condition(&workload.lock_samples()) {
            replicas.check_running()?;
            relays.processes.iter().try_for_each(Process::check_running)?;
            for worker in &mut *workers {
                worker.process.check_running()?;
                worker.read_reports(&mut workload.lock_samples(), workload.load_start.borrow().is_some())?;
            }
            if Instant::now() > deadline {
                return Ok(false);
            }
            sleep(POLL_INTERVAL).await;
        }
        anyhow::Ok(true)
    };
    let client_count = roles.iter().filter(|role| **role != Role::Joiner).count();
    let is_ready = wait_until(START_TIMEOUT, &|samples| samples.ready_count == client_count).await?;
    ensure!(
        is_ready,
        "{} of {client_count} clients were served within {START_TIMEOUT:?}",
        workload.lock_samples().ready_count
    );
    let start_duration = workload.origin.elapsed();
    replicas.admin.start_clock().await?;

    let (load_start, start_cpu_times) = (Instant::now(), replicas.read_cpu_times());
    let load_duration = Duration::from_millis(options.duration_ms.into());
    workload.load_start.send_replace(Some(load_start));
    let read_relay_cpu_time = || relays.processes.iter().map(Process::read_cpu_time).sum::<Duration>();
    let (start_relay_cpu_time, mut recovery_duration) = (read_relay_cpu_time(), None);
    if let Some(time_ms) = options.kill_leader_at_ms {
        wait_until(Duration::from_millis(time_ms.into()), &|_| false).await?;
        let Samples { disconnection_count, session_counts, .. } = *workload.lock_samples();
        let (session_count, kill_time) = (session_counts.iter().sum::<i64>(), Instant::now());
        replicas.kill_leader().await?;
        let has_recovered = |samples: &Samples| {
            samples.disconnection_count >= disconnection_count + session_count as u64
                && samples.session_counts.iter().sum::<i64>() >= session_count
        };
        ensure!(
            wait_until(START_TIMEOUT, &has_recovered).await?,
            "the clients were not served again within {START_TIMEOUT:?}"
        );
        recovery_duration = Some(kill_time.elapsed());
    }
    wait_until(load_duration.saturating_sub(load_start.elapsed()), &|_| false).await?;
    let elapsed_duration = load_start.elapsed();
    let relay_cores = (read_relay_cpu_time() - start_relay_cpu_time).div_duration_f64(elapsed_duration);
    let cpu_times = replicas.read_cpu_times().into_iter().zip(start_cpu_times).map(|(end, start)| end - start);
    let cpu_cores = cpu_times.map(|time| time.div_duration_f64(elapsed_duration)).collect();
    let drain_timeout = DRAIN_TIMEOUT + Duration::from_millis(options.tick_ms);
    wait_until(drain_timeout, &|samples| samples.finished_count == roles.len() - options.idle_clients as usize).await?;

    let samples = std::mem::take(&mut *workload.lock_samples());
    if let Some(error) = &samples.error {
        return Err(anyhow!("{error}"));
    }
    let (stored_count, confirmed_count) = (replicas.admin.get_status().await?.registration_count, samples.claims.len());
    ensure!(stored_count >= confirmed_count as u64, "the ledger has {stored_count} of {confirmed_count} registrations");
    Ok(LedgerResult {
        samples,
        start_duration,
        recovery_duration,
        relay_cores,
        load_period: load_start..load_start + load_duration,
        tick_ms: options.tick_ms,
        cpu_cores,
        max_private_bytes: replicas.read_max_private_bytes(),
    })
}
