//! Measures where one host's time goes in each stage of a run.

use std::{
    fs,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result};
use sablewire_api::Trace;
use sablewire_audit::{HostProfile, HostSetup, MachineUsage, NodeUsage, ProcessUsage, Stage, StageUsage};
use sablewire_node::{NodeConfig, WORKER_THREAD_NAME};
use sablewire_scenario::Scenario;
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout},
};

use super::{
    clock::ScenarioClock,
    counters::{MachineCounters, ProcessCounters, list_core_ids},
};
use crate::{
    Deployment,
    benchmark::estimate_unit_costs,
    network::{Network, sizing::count_cores},
};

const SAMPLE_INTERVAL_MS: u64 = 1000;
/// An overloaded ledger answers late, and its tick rate matters most.
const TICK_QUERY_TIMEOUT: Duration = Duration::from_secs(10);
const LOCAL_MACHINE: &str = "localhost";

pub struct Profiler {
    network: Arc<Network>,
    main_stage: Stage,
    launch_time: Instant,
    state: Mutex<State>,
}

struct State {
    profile: HostProfile,
    stage_start: Instant,
    machine: MachineCounters,
    processes: ProcessCounters,
}

impl Profiler {
    /// Call it before any daemon starts. It blocks for about 0.1 s.
    pub fn start(
        scenario: &Scenario,
        network: &Arc<Network>,
        deployment: Option<&Deployment>,
        launch_time: Instant,
    ) -> Result<Arc<Self>> {
        let (mut name, mut machine) = (LOCAL_MACHINE.to_owned(), LOCAL_MACHINE.to_owned());
        if let Some(Deployment { manifest, host_index, .. }) = deployment {
            let host = &manifest.hosts[*host_index];
            let address = host.get_endpoint(0)?.address;
            name.clone_from(&host.name);
            if !address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback()) {
                machine = address.rsplit_once(':').expect("an endpoint has a port").0.to_owned();
            }
        }
        let unit_costs = estimate_unit_costs(&network.directory.path).context("cannot measure the unit costs")?;
        let mut state = State {
            profile: HostProfile {
                name,
                machine,
                core_ids: list_core_ids()?,
                core_count: count_cores(),
                unit_costs,
                ..HostProfile::default()
            },
            stage_start: launch_time,
            machine: MachineCounters::start().context("cannot read the machine's counters")?,
            processes: ProcessCounters::default(),
        };
        state.processes.read_usage(std::process::id());
        let (main_stage, _) = Stage::select_main_stage(scenario);
        Ok(Arc::new(Self { network: Arc::clone(network), main_stage, launch_time, state: Mutex::new(state) }))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it holds the profile")
    }

    pub fn record_readiness(&self) {
        self.lock_state().profile.ready_ms = self.launch_time.elapsed().as_millis() as u64;
    }

    pub async fn end_stage(self: &Arc<Self>, stage: Stage) -> Result<()> {
        let profiler = Arc::clone(self);
        spawn_blocking(move || profiler.measure_stage(stage)).await?
    }

    fn measure_stage(&self, stage: Stage) -> Result<()> {
        let (network, State { profile, stage_start, machine, processes }) = (&self.network, &mut *self.lock_state());
        let duration_ms = std::mem::replace(stage_start, Instant::now()).elapsed().as_millis() as u64;
        let machine = MachineUsage { cpu: machine.read_cpu_times()?, sent: machine.read_sent_counts()? };
        let mut read_usage = |pid: Option<u32>| pid.and_then(|pid| processes.read_usage(pid)).unwrap_or_default();
        let mut nodes = Vec::new();
        for node in network.list_local_nodes() {
            let [usage, ProcessUsage { cpu_us, run_queue_us, .. }] = read_usage(node.daemon.process.pid());
            nodes.push(usage);
            if stage == self.main_stage {
                let worker_count = node.daemon.process.pid().map_or(0, count_worker_threads);
                profile.nodes.push(NodeUsage { node: node.index, worker_count, cpu_us, run_queue_us });
            }
        }
        nodes.extend(network.standbys.values().map(|standby| read_usage(standby.daemon.process.pid())[0]));
        profile.stages.push(StageUsage {
            stage,
            duration_ms,
            machine,
            nodes: nodes.into_iter().sum(),
            host_daemon: network.host_daemon.iter().map(|daemon| read_usage(daemon.pid())[0]).sum(),
            ledger: network.replicas.iter().flatten().map(|replica| read_usage(replica.process.pid())[0]).sum(),
            launcher: read_usage(Some(std::process::id()))[0],
        });
        Ok(())
    }

    /// Samples the cores and the ledger's tick, and ends each stage of the load. Returns after the last one, once
    /// `wait_for_rows` has returned too.
    pub async fn follow_load(
        self: &Arc<Self>,
        scenario: &Scenario,
        clock: ScenarioClock,
        wait_for_rows: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (mut counters, mut cpu_samples) = (MachineCounters::start()?, Vec::new());
        let end_stages = async {
            for (stage, range) in Stage::list_load_stages(scenario) {
                clock.sleep_until(range.end).await;
                self.end_stage(stage).await?;
            }
            anyhow::Ok(())
        };
        let sample_cores = async {
            let mut previous_ms = 0;
            loop {
                wait_for_next_sample(clock).await;
                let time_ms = clock.get_time_ms();
                cpu_samples.push((time_ms.midpoint(previous_ms), counters.read_cpu_times()?));
                previous_ms = time_ms;
            }
        };
        let follow_stages = async {
            tokio::select! { result = end_stages => result, result = sample_cores => result }
        };
        let find_finish_ms = async { wait_for_rows.await.map(|()| clock.get_time_ms()) };
        let sample_ticks = async { Ok(self.sample_ticks(scenario.compute_duration_ms(), clock).await) };
        let ((), finished_ms, ticks) = tokio::try_join!(follow_stages, find_finish_ms, sample_ticks)?;
        let profile = &mut self.lock_state().profile;
        (profile.cpu_samples, profile.ticks, profile.finished_ms) = (cpu_samples, ticks, finished_ms);
        Ok(())
    }

    /// Returns nothing except on the first host. Its last query ends at `duration_ms` or later.
    async fn sample_ticks(&self, duration_ms: u64, clock: ScenarioClock) -> Vec<(u64, u64)> {
        if self.network.layout.host_index > 0 {
            return Vec::new();
        }
        let mut ticks = vec![(0, 0)];
        loop {
            wait_for_next_sample(clock).await;
            if let Ok(Ok(status)) = timeout(TICK_QUERY_TIMEOUT, self.network.ledger.get_status()).await {
                ticks.push((clock.get_time_ms(), status.tick.0));
            }
            if clock.get_time_ms() >= duration_ms {
                return ticks;
            }
        }
    }

    /// Ends the collection. `traces` are those of the local nodes.
    pub async fn finish(self: &Arc<Self>, traces: &[Trace]) -> Result<HostProfile> {
        self.end_stage(Stage::Collection).await?;
        let mut profile = std::mem::take(&mut self.lock_state().profile);
        profile.message_count = traces.iter().map(|trace| trace.message_count).sum();
        profile.add_count = traces.iter().map(|trace| trace.add_count).sum();
        let network = &self.network;
        let format_options = |arguments: &[std::ffi::OsString]| {
            let options =
                arguments.iter().filter_map(|argument| argument.to_str().filter(|text| text.starts_with("--")));
            options.collect::<Vec<_>>().join(" ")
        };
        let mut setup = HostSetup {
            host_daemon: network.host_daemon.as_ref().map(|daemon| format_options(&daemon.arguments)),
            replica_count: network.replicas.iter().flatten().count(),
            ..HostSetup::default()
        };
        for node in network.list_local_nodes() {
            let config = NodeConfig::load(&node.daemon.config_path)?;
            setup.max_batch_interval_ms = setup.max_batch_interval_ms.max(config.batch_interval_ms);
            setup.has_nice_values |= node.daemon.process.nice_increment > 0;
            setup.trace_interval = config.testing.trace_interval.map_or(0, Into::into);
        }
        setup.relay_count = network.relays.processes.len();
        Ok(HostProfile { setup, ..profile })
    }
}

fn count_worker_threads(pid: u32) -> usize {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let names = threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok());
    names.filter(|name| name.trim_end() == WORKER_THREAD_NAME).count()
}

async fn wait_for_next_sample(clock: ScenarioClock) {
    clock.sleep_until((clock.get_time_ms() + 1).next_multiple_of(SAMPLE_INTERVAL_MS)).await;
}
