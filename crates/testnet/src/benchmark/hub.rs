//! One node process on its own cores, saturated by peers that are node processes too.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use sablewire_admission::PolicyKind;
use sablewire_node::NodeConfig;
use sablewire_proto::{MAX_AMOUNT, Msat, Scid};
use sablewire_scenario::{Channel, Scenario};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    hub_load::{LoadState, PaymentStream},
    roofline::read_own_cpu_time,
};
use crate::{
    NetworkOptions, TestnetError,
    layout::Layout,
    network::{LocalNode, Network, RESPONSE_TIMEOUT},
    options::apply_settings,
    provision::provision_network,
};

const TICK_MS: u64 = 1000;
/// A short history keeps the peers' snapshots, and so the cost of the load, small.
const PEER_HISTORY_LIMIT: usize = 4096;
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, clap::Args)]
pub struct HubOptions {
    /// The hub's cores, in taskset's list format
    #[arg(long, value_name = "LIST")]
    hub_cores: String,
    /// The cores of everything else
    #[arg(long, value_name = "LIST")]
    peer_cores: String,
    /// Each peer has one channel with the hub and pays the next peer
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = value_parser!(u16).range(2..=5000))]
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
    /// The nodes' data goes into a temporary directory inside this one
    #[arg(long, value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// Replaces --directory for the peers, so that their writes do not compete with the hub's
    #[arg(long, value_name = "DIR")]
    peer_directory: Option<PathBuf>,
    /// Overrides a key of the hub's configuration, such as `worker_threads=3`. Repeatable
    #[arg(long = "hub-setting", value_name = "KEY=VALUE")]
    hub_settings: Vec<String>,
    #[command(flatten)]
    network: NetworkOptions,
}

/// The samples at the start and the end of the measurement.
pub struct HubResult([Sample; 2]);

struct Sample {
    time: Instant,
    forward_count: u64,
    settled_count: u64,
    failed_count: u64,
    signed_proof_count: u64,
    wal_record_count: u64,
    hub_cpu_time: Duration,
    /// Includes this process.
    peer_cpu_time: Duration,
}

/// Moves this process to the peers' cores. Fails unless the hub's totals match the senders' results afterwards.
pub async fn measure_hub(options: HubOptions) -> Result<HubResult, TestnetError> {
    let hub_core_count = count_listed_cores(&options.hub_cores).context("invalid --hub-cores");
    let hub_core_count = hub_core_count.map_err(TestnetError::InvalidInput)?;
    (pin_process(std::process::id(), &options.peer_cores).context("invalid --peer-cores"))
        .map_err(TestnetError::InvalidInput)?;
    let create_directory =
        |parent| tempfile::tempdir_in(parent).map_err(|error| TestnetError::InvalidInput(error.into()));
    let directory = create_directory(&options.directory)?;
    let peer_directory = create_directory(options.peer_directory.as_ref().unwrap_or(&options.directory))?;
    let network = provision_star(&options, hub_core_count, directory.path(), peer_directory.path());
    let network = network.map_err(TestnetError::InvalidInput)?;
    Ok(network.supervise(saturate_hub(&network, &options)).await?)
}

/// Node 0 is the hub.
fn provision_star(
    options: &HubOptions,
    hub_core_count: usize,
    directory: &Path,
    peer_directory: &Path,
) -> Result<Network> {
    let mut scenario = Scenario { seed: rand::random(), tick_ms: TICK_MS, ..Scenario::default() };
    let hub = scenario.topology.add_node("hub");
    for index in 1..=options.peers.into() {
        let nodes = [hub, scenario.topology.add_node(format!("peer{index}"))];
        let channel = Channel { scid: Scid(index), capacity_msat: MAX_AMOUNT, nodes, policies: Default::default() };
        scenario.topology.channels.push(channel);
    }
    let layout =
        Layout::reserve_loopback(scenario.topology.node_count(), options.network.select_replica_count(&scenario)?)?;
    let network = provision_network(&scenario, &options.network, layout, directory)?;
    for node in network.list_local_nodes() {
        let mut config = NodeConfig::parse(&fs::read_to_string(&node.daemon.config_path)?)?;
        if node.index == hub {
            config.worker_threads = Some(hub_core_count - 1);
            config = apply_settings(config, &options.hub_settings)?;
        } else {
            config.worker_threads = Some(0);
            config.data_directory = peer_directory.join(&config.alias);
            config.switch.history_limit = PEER_HISTORY_LIMIT;
            config.switch.admission.policy = PolicyKind::UpfrontOnly;
        }
        fs::write(&node.daemon.config_path, config.to_toml()?)?;
    }
    Ok(network)
}

async fn saturate_hub(network: &Network, options: &HubOptions) -> Result<HubResult> {
    let nodes: Vec<&LocalNode> = network.list_local_nodes().map(Arc::as_ref).collect();
    let (hub, peers) = (nodes[0], &nodes[1..]);
    network.start().await?;
    network.ledger.start_clock().await?;
    pin_process(hub.daemon.process.pid().context("the hub has exited")?, &options.hub_cores)?;

    let (state, mut streams) = (Arc::new(LoadState::default()), JoinSet::new());
    for (sender, receiver) in peers.iter().zip(peers.iter().cycle().skip(1)) {
        let stream = PaymentStream {
            sender: sender.get_pipeline().await?,
            receiver: receiver.get_pipeline().await?,
            route: [hub, receiver].map(|node| network.node_ids[node.index as usize]).to_vec(),
            amount_msat: Msat(options.amount_msat),
            in_flight_limit: options.in_flight.into(),
        };
        streams.spawn(stream.send_payments(Arc::clone(&state)));
    }
    sleep(Duration::from_millis(options.warmup_ms)).await;
    let first = take_sample(hub, peers, &state).await?;
    sleep(Duration::from_millis(options.duration_ms)).await;
    let last = take_sample(hub, peers, &state).await?;
    state.is_stopping.store(true, Relaxed);
    let results = timeout(RESPONSE_TIMEOUT, streams.join_all()).await.context("payments did not finish")?;
    results.into_iter().collect::<Result<()>>()?;
    verify_totals(hub, &state).await?;
    ensure!(last.forward_count > first.forward_count, "the hub forwarded nothing in {} ms", options.duration_ms);
    Ok(HubResult([first, last]))
}

async fn take_sample(hub: &LocalNode, peers: &[&LocalNode], state: &LoadState) -> Result<Sample> {
    let totals = hub.client.get_info().await?.totals;
    Ok(Sample {
        time: Instant::now(),
        forward_count: totals.settled_forward_count,
        settled_count: state.settled_count.load(Relaxed),
        failed_count: state.failed_count.load(Relaxed),
        signed_proof_count: totals.signed_proof_count,
        wal_record_count: totals.wal_record_count,
        hub_cpu_time: hub.daemon.process.read_cpu_time(),
        peer_cpu_time: read_own_cpu_time()
            + peers.iter().map(|peer| peer.daemon.process.read_cpu_time()).sum::<Duration>(),
    })
}

async fn verify_totals(hub: &LocalNode, state: &LoadState) -> Result<()> {
    hub.wait_until(|info| info.pending_htlc_count == 0, DRAIN_POLL_INTERVAL, Instant::now() + RESPONSE_TIMEOUT).await?;
    let totals = hub.client.get_info().await?.totals;
    let recorded = (totals.settled_forward_count, totals.success_fee_earned_msat.0);
    let expected = (state.settled_count.load(Relaxed), state.success_fee_msat.load(Relaxed));
    ensure!(recorded == expected, "the hub's forwards and fees are {recorded:?}, and the senders report {expected:?}");
    Ok(())
}

fn count_listed_cores(cores: &str) -> Result<usize> {
    Ok(run_taskset(&["--cpu-list", cores, "nproc"])?.trim().parse()?)
}

fn pin_process(pid: u32, cores: &str) -> Result<()> {
    run_taskset(&["--all-tasks", "--pid", "--cpu-list", cores, &pid.to_string()]).map(drop)
}

fn run_taskset(arguments: &[&str]) -> Result<String> {
    let output = Command::new("taskset").args(arguments).output().context("cannot run taskset")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}

impl fmt::Display for HubResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self([first, last]) = self;
        let seconds = (last.time - first.time).as_secs_f64();
        let forward_count = (last.forward_count - first.forward_count) as f64;
        writeln!(formatter, "forwards per second: {:.0}", forward_count / seconds)?;
        for (name, cpu_time) in
            [("hub", last.hub_cpu_time - first.hub_cpu_time), ("peer", last.peer_cpu_time - first.peer_cpu_time)]
        {
            writeln!(formatter, "{name} CPU per forward: {:.1} us", cpu_time.as_secs_f64() * 1e6 / forward_count)?;
            writeln!(formatter, "{name} cores busy: {:.2}", cpu_time.as_secs_f64() / seconds)?;
        }
        writeln!(formatter, "settled payments: {}", last.settled_count - first.settled_count)?;
        writeln!(formatter, "failed payments: {}", last.failed_count - first.failed_count)?;
        writeln!(formatter, "hub proofs signed: {}", last.signed_proof_count - first.signed_proof_count)?;
        writeln!(formatter, "hub durable writes: {}", last.wal_record_count - first.wal_record_count)
    }
}
