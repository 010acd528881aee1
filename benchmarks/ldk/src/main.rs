//! Measures one durable LDK forwarding node in the same way as `sablewire benchmark hub`.

mod hub;
mod node;
mod peer;

use std::{
    io::{BufRead, BufReader, Write},
    path::PathBuf,
    process::{Child, ChildStdout, Command, Stdio},
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{Parser, value_parser};
use peer::{FAILED_COUNT, Peer, SETTLED_COUNT};
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    runtime::Runtime,
    task::JoinSet,
    time::{sleep, timeout},
};

const CHANNEL_OPEN_TIMEOUT: Duration = Duration::from_secs(60);

/// Saturate one durable LDK forwarding node, and print its forwards per second and its CPU time per forward
#[derive(Parser)]
struct Arguments {
    /// The hub's cores, in taskset's list format
    #[arg(long, value_name = "LIST")]
    hub_cores: String,
    /// The cores of everything else
    #[arg(long, value_name = "LIST")]
    peer_cores: String,
    /// Each peer has one channel with the hub and pays the next peer
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = value_parser!(u16).range(2..))]
    peers: u16,
    /// The payments that each peer keeps in flight
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = value_parser!(u16).range(1..=483))]
    in_flight: u16,
    /// The default is below the dust limit, so commitments need no HTLC signatures
    #[arg(long, value_name = "MSAT", default_value_t = 100_000)]
    amount_msat: u64,
    /// The time under load before the measurement
    #[arg(long, value_name = "MS", default_value_t = 3000)]
    warmup_ms: u64,
    /// The duration of the measurement
    #[arg(long, value_name = "MS", default_value_t = 10_000)]
    duration_ms: u64,
    /// The hub's data goes into a temporary directory inside this one
    #[arg(long, value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// How the hub writes its channel monitor updates
    #[arg(long, value_enum, default_value = "async")]
    persister: PersisterKind,
    /// The updates between two writes of a whole channel monitor
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    max_pending_updates: u64,
    /// The time in which the hub collects HTLCs before it forwards them
    #[arg(long, value_name = "MS", default_value_t = 5)]
    batch_ms: u64,
    /// Runs as the hub, with its data in this directory
    #[arg(long, hide = true)]
    hub_data_directory: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PersisterKind {
    /// `MonitorUpdatingPersisterAsync`, with concurrent writes
    Async,
    /// `MonitorUpdatingPersister`
    Sync,
}

struct HubProcess {
    child: Child,
    output: BufReader<ChildStdout>,
}

struct Sample {
    time: Instant,
    forward_count: u64,
    settled_count: u64,
    failed_count: u64,
    hub_cpu_time: Duration,
    peer_cpu_time: Duration,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(data_directory) = &arguments.hub_data_directory {
        return Runtime::new()?.block_on(hub::run_hub(&arguments, data_directory));
    }
    // The async persister has one open file for each concurrent write.
    let maximum = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    rustix::process::setrlimit(
        rustix::process::Resource::Nofile,
        rustix::process::Rlimit { current: maximum, maximum },
    )?;
    let pinning =
        Command::new("taskset").args(["-apc", &arguments.peer_cores, &std::process::id().to_string()]).output();
    ensure!(
        pinning.context("cannot run taskset")?.status.success(),
        "cannot use --peer-cores {}",
        arguments.peer_cores
    );
    let data_directory = tempfile::tempdir_in(&arguments.directory)?;
    let mut child = Command::new("taskset")
        .args(["-c", &arguments.hub_cores])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .arg("--hub-data-directory")
        .arg(data_directory.path())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let mut hub = HubProcess { output: BufReader::new(child.stdout.take().expect("stdout is piped")), child };
    let samples = Runtime::new()?.block_on(measure_hub(&arguments, &mut hub));
    hub.child.kill()?;
    hub.child.wait()?;
    print_result(&samples?)
}

async fn measure_hub(arguments: &Arguments, hub: &mut HubProcess) -> Result<[Sample; 2]> {
    let hub_address = hub.read_line()?.parse()?;
    let mut peers = Vec::new();
    for node_index in 1..=arguments.peers.into() {
        let peer = timeout(CHANNEL_OPEN_TIMEOUT, Peer::open_channel(node_index, hub_address)).await;
        peers.push(Arc::new(peer.context("a channel did not open")??));
    }
    let mut tasks = JoinSet::new();
    for (sender, receiver) in peers.iter().zip(peers.iter().cycle().skip(1)) {
        tasks.spawn(sender.clone().exchange_payments(receiver.clone(), arguments.amount_msat, arguments.in_flight));
    }
    sleep(Duration::from_millis(arguments.warmup_ms)).await;
    let first = hub.take_sample()?;
    sleep(Duration::from_millis(arguments.duration_ms)).await;
    let last = hub.take_sample()?;
    tasks.try_join_next().transpose()?.transpose()?;
    Ok([first, last])
}

fn print_result([first, last]: &[Sample; 2]) -> Result<()> {
    let (seconds, forward_count) = ((last.time - first.time).as_secs_f64(), last.forward_count - first.forward_count);
    ensure!(forward_count > 0, "the hub forwarded nothing");
    println!("forwards per second: {:.0}", forward_count as f64 / seconds);
    for (name, cpu_time) in
        [("hub", last.hub_cpu_time - first.hub_cpu_time), ("peer", last.peer_cpu_time - first.peer_cpu_time)]
    {
        println!("{name} CPU per forward: {:.1} us", cpu_time.as_secs_f64() * 1e6 / forward_count as f64);
        println!("{name} cores busy: {:.2}", cpu_time.as_secs_f64() / seconds);
    }
    println!("settled payments: {}", last.settled_count - first.settled_count);
    println!("failed payments: {}", last.failed_count - first.failed_count);
    Ok(())
}

impl HubProcess {
    fn read_line(&mut self) -> Result<String> {
        Ok((&mut self.output).lines().next().context("the hub has exited")??)
    }

    fn take_sample(&mut self) -> Result<Sample> {
        writeln!(self.child.stdin.as_mut().expect("stdin is piped")).context("the hub has exited")?;
        let line = self.read_line()?;
        let (forward_count, cpu_us) = line.split_once(' ').with_context(|| format!("malformed sample {line:?}"))?;
        Ok(Sample {
            time: Instant::now(),
            forward_count: forward_count.parse()?,
            settled_count: SETTLED_COUNT.load(Ordering::Relaxed),
            failed_count: FAILED_COUNT.load(Ordering::Relaxed),
            hub_cpu_time: Duration::from_micros(cpu_us.parse()?),
            peer_cpu_time: read_cpu_time(),
        })
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
