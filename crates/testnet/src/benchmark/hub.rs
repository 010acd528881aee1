//! One node process on its own cores, saturated by peers that run on this process's threads.

use std::{
    fmt,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use sablewire_host::HostClient;
use sablewire_proto::{MAX_AMOUNT, Msat, crypto::Keys};
use sablewire_scenario::{NetworkPlan, Scenario};
use tokio::{
    runtime,
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    peer::{Load, run_peer},
    roofline::read_own_cpu_time,
};
use crate::{
    NetworkOptions, TestnetError,
    network::{
        LocalNode, Network, RESPONSE_TIMEOUT,
        layout::Layout,
        provision::{HOST_DIRECTORY_NAME, provision_network},
    },
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, clap::Args)]
pub struct HubOptions {
    /// The hub's cores, in taskset's list format
    #[arg(long, value_name = "LIST")]
    hub_cores: String,
    /// The cores of everything else
    #[arg(long, value_name = "LIST")]
    peer_cores: String,
    /// The cores of the hub's standby [default: those of the peers]
    #[arg(long, value_name = "LIST", requires = "standby")]
    standby_cores: Option<String>,
    /// Each peer has one channel with the hub and pays the next peer
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = value_parser!(u16).range(2..=500))]
    peers: u16,
    /// The payments that each peer keeps in flight
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = value_parser!(u16).range(1..=483))]
    in_flight: u16,
    /// The amount of each payment
    #[arg(long, value_name = "MSAT", default_value_t = 100_000, value_parser = value_parser!(u64).range(1..=1 << 32))]
    amount_msat: u64,
    /// The time under load before the measurement
    #[arg(long, value_name = "MS", default_value_t = 3000)]
    warmup_ms: u64,
    /// The duration of the measurement
    #[arg(long, value_name = "MS", default_value_t = 10_000)]
    duration_ms: u64,
    /// The duration of a ledger tick. The hub keeps each onion's replay tag for 160 ticks
    #[arg(long, value_name = "MS", default_value_t = 1000, value_parser = value_parser!(u64).range(1..))]
    tick_ms: u64,
    /// The hub's data goes into a temporary directory inside this one
    #[arg(long, value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    #[command(flatten)]
    network: NetworkOptions,
}

/// The samples at the start and the end of the measurement.
pub struct HubResult {
    samples: [Sample; 2],
    longest_pause: Duration,
}

struct Sample {
    time: Instant,
    forward_count: u64,
    settled_count: u64,
    failed_count: u64,
    signed_proof_count: u64,
    wal_record_count: u64,
    hub_cpu_time: Duration,
    standby_cpu_time: Option<Duration>,
    host_cpu_time: Option<Duration>,
    peer_cpu_time: Duration,
}

/// Moves this process to the peers' cores. Fails unless the hub's totals match the senders' results afterwards.
pub async fn measure_hub(options: HubOptions) -> Result<HubResult, TestnetError> {
    for (option, cores) in [("--hub-cores", &options.hub_cores), ("--peer-cores", &options.peer_cores)] {
        let result = pin_process(std::process::id(), cores).with_context(|| format!("invalid {option}"));
        result.map_err(TestnetError::InvalidInput)?;
    }
    let directory = tempfile::tempdir_in(&options.directory).context("invalid --directory");
    let directory = directory.map_err(TestnetError::InvalidInput)?;
    let (network, plan) = provision_star(&options, directory.path()).map_err(TestnetError::InvalidInput)?;
    Ok(network.supervise(saturate_hub(&network, &plan, &options)).await?)
}

/// Node 0 is the hub, and channel `i` connects it to node `i + 1`.
fn provision_star(options: &HubOptions, directory: &Path) -> Result<(Network, NetworkPlan)> {
    let mut scenario = Scenario { seed: rand::random(), tick_ms: options.tick_ms, ..Scenario::default() };
    let hub = scenario.topology.add_node("hub");
    for index in 1..=options.peers {
        scenario.topology.attach_node(format!("peer{index}"), hub, MAX_AMOUNT);
    }
    let settings = &options.network;
    let layout = Layout::reserve_loopback(scenario.topology.node_count(), settings.select_replica_count(&scenario)?)?;
    let get_address = |node| layout.nodes[node as usize].public.address.clone();
    let plan = NetworkPlan::new(&scenario, settings.policy, Keys::from_seed, get_address);
    let mut network = provision_network(&scenario, settings, layout, directory)?;
    network.standbys.retain(|node, _| *node == hub);
    Ok((network, plan))
}

async fn saturate_hub(network: &Network, plan: &NetworkPlan, options: &HubOptions) -> Result<HubResult> {
    for replica in network.replicas.iter().flatten() {
        replica.process.start().await?;
    }
    for process in network.host_daemon.iter().chain(&network.relays.processes) {
        process.start().await?;
    }
    network.ledger.start_clock().await?;
    let channels = &plan.genesis.channels;
    let load = Arc::new(Load {
        network_id: network.ledger_endpoint.network_id,
        ledger_keys: Keys::from_seed(&plan.ledger_seed),
        hub: plan.genesis.nodes[0].clone(),
        host: network.host_daemon.as_ref().map(|_| HostClient::new(network.directory.path.join(HOST_DIRECTORY_NAME))),
        hub_policy: channels[0].policies[0],
        amount: Msat(options.amount_msat),
        in_flight_limit: options.in_flight.into(),
        clock_start: std::time::Instant::now(),
        tick_ms: options.tick_ms,
        is_stopping: false.into(),
        start_signal: Default::default(),
        settled_count: 0.into(),
        failed_count: 0.into(),
    });
    let hub = network.list_local_nodes().next().expect("the star has a hub");
    // The hub inherits its cores, and counts them at its start.
    pin_process(std::process::id(), &options.hub_cores)?;
    hub.daemon.process.start().await?;
    pin_process(std::process::id(), &options.peer_cores)?;
    hub.wait_until(|info| info.is_synced && info.channel_count > 0, POLL_INTERVAL, Instant::now() + RESPONSE_TIMEOUT)
        .await?;
    network.start_standbys().await?;
    if let Some((standby, cores)) = network.standbys.values().next().zip(options.standby_cores.as_ref()) {
        pin_process(standby.daemon.process.pid().context("the standby has exited")?, cores)?;
    }

    let mut peers = JoinSet::new();
    for (index, channel) in channels.iter().cloned().enumerate() {
        let (load, keys) = (Arc::clone(&load), Keys::from_seed(&plan.node_seeds[index + 1]));
        let receiver_scid = channels[(index + 1) % channels.len()].scid;
        peers.spawn_blocking(move || {
            let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(run_peer(&load, keys, &channel, receiver_scid))
        });
    }
    tokio::select! {
        result = sample_hub(hub, network, &load, options) => result,
        Some(joined) = peers.join_next() => match joined?.context("a peer failed")? {},
    }
}

async fn sample_hub(hub: &LocalNode, network: &Network, load: &Load, options: &HubOptions) -> Result<HubResult> {
    let deadline = Instant::now() + RESPONSE_TIMEOUT;
    hub.wait_until(|info| info.active_channel_count == info.channel_count, POLL_INTERVAL, deadline).await?;
    load.start_signal.set(())?;
    sleep(Duration::from_millis(options.warmup_ms)).await;
    let first = take_sample(hub, network, load).await?;
    let longest_pause = measure_longest_pause(load, Duration::from_millis(options.duration_ms)).await;
    let last = take_sample(hub, network, load).await?;
    load.is_stopping.store(true, Relaxed);
    verify_totals(hub, load).await?;
    ensure!(last.forward_count > first.forward_count, "the hub forwarded nothing in {} ms", options.duration_ms);
    Ok(HubResult { samples: [first, last], longest_pause })
}

/// Waits for `duration`, and returns the longest time in it during which no payment settled.
async fn measure_longest_pause(load: &Load, duration: Duration) -> Duration {
    let (start_time, mut longest_pause) = (Instant::now(), Duration::ZERO);
    let (mut settled_count, mut changed_at) = (load.settled_count.load(Relaxed), start_time);
    while start_time.elapsed() < duration {
        sleep(PAUSE_POLL_INTERVAL).await;
        let new_count = load.settled_count.load(Relaxed);
        longest_pause = longest_pause.max(changed_at.elapsed());
        if new_count != settled_count {
            (settled_count, changed_at) = (new_count, Instant::now());
        }
    }
    longest_pause
}

async fn take_sample(hub: &LocalNode, network: &Network, load: &Load) -> Result<Sample> {
    let sablewire_api::NodeInfo { totals, standby: status, .. } = hub.client.get_info().await?;
    ensure!(status.as_ref().is_none_or(|status| status.warning.is_none()), "the standby is not in sync: {status:?}");
    Ok(Sample {
        time: Instant::now(),
        forward_count: totals.settled_forward_count,
        settled_count: load.settled_count.load(Relaxed),
        failed_count: load.failed_count.load(Relaxed),
        signed_proof_count: totals.signed_proof_count,
        wal_record_count: totals.wal_record_count,
        hub_cpu_time: hub.daemon.process.read_cpu_time(),
        standby_cpu_time: network.standbys.values().next().map(|standby| standby.daemon.process.read_cpu_time()),
        host_cpu_time: network.host_daemon.as_ref().map(|process| process.read_cpu_time()),
        peer_cpu_time: read_own_cpu_time(),
    })
}

/// Waits until the hub is drained and its totals equal what the peers settled.
async fn verify_totals(hub: &LocalNode, load: &Load) -> Result<()> {
    let deadline = Instant::now() + RESPONSE_TIMEOUT;
    loop {
        let info = hub.client.get_info().await?;
        let settled_count = load.settled_count.load(Relaxed);
        let recorded =
            (info.pending_htlc_count, info.totals.settled_forward_count, info.totals.success_fee_earned_msat.0);
        let expected = (0, settled_count, settled_count * load.hub_policy.compute_success_fee(load.amount).0);
        if recorded == expected {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "the hub's pending HTLCs, forwards and fees are {recorded:?}, expected {expected:?}"
        );
        sleep(POLL_INTERVAL).await;
    }
}

fn pin_process(pid: u32, cores: &str) -> Result<()> {
    let arguments = ["--all-tasks", "--pid", "--cpu-list", cores, &pid.to_string()];
    let output = Command::new("taskset").args(arguments).output().context("cannot run taskset")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

impl fmt::Display for HubResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { samples: [first, last], longest_pause } = self;
        let seconds = (last.time - first.time).as_secs_f64();
        let forward_count = (last.forward_count - first.forward_count) as f64;
        writeln!(formatter, "forwards per second: {:.0}", forward_count / seconds)?;
        let standby = last.standby_cpu_time.zip(first.standby_cpu_time).map(|(last, first)| ("standby", last - first));
        let host = last.host_cpu_time.zip(first.host_cpu_time).map(|(last, first)| ("host daemon", last - first));
        for (name, cpu_time) in
            [("hub", last.hub_cpu_time - first.hub_cpu_time), ("peer", last.peer_cpu_time - first.peer_cpu_time)]
                .into_iter()
                .chain(standby)
                .chain(host)
        {
            writeln!(formatter, "{name} CPU per forward: {:.1} us", cpu_time.as_secs_f64() * 1e6 / forward_count)?;
            writeln!(formatter, "{name} cores busy: {:.2}", cpu_time.as_secs_f64() / seconds)?;
        }
        writeln!(formatter, "longest pause: {} ms", longest_pause.as_millis())?;
        writeln!(formatter, "settled payments: {}", last.settled_count - first.settled_count)?;
        writeln!(formatter, "failed payments: {}", last.failed_count - first.failed_count)?;
        writeln!(formatter, "hub proofs signed: {}", last.signed_proof_count - first.signed_proof_count)?;
        writeln!(formatter, "hub durable writes: {}", last.wal_record_count - first.wal_record_count)
    }
}
