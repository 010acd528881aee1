//! Measurements during a run: CPU, memory and disk, and the target nodes' revenue and slots.

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use sablewire_audit::{ResourceSample, Samples};
use sablewire_node::{get_history_directory, get_result_directory};
use sablewire_proto::Scid;
use sablewire_scenario::{NodeIndex, Scenario};
use tokio::{task::JoinSet, time::timeout};

use super::clock::ScenarioClock;
use crate::network::{
    Daemon, Network,
    supervisor::Process,
    usage::{measure_disk_bytes, read_cpu_time, read_private_bytes},
};

/// Reading a process's CPU time takes about 40 µs, so each second of the interval covers this many processes.
const PROCESSES_PER_INTERVAL_SECOND: usize = 1000;
/// Measuring memory and disk walks each process's page tables and files, so periodic samples do it only this often.
const MEMORY_INTERVAL_MS_PER_PROCESS: u64 = 60;
const MIN_MEMORY_INTERVAL_MS: u64 = 5000;
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Sampler {
    network: Arc<Network>,
    target_nodes: Vec<NodeIndex>,
    target_channels: Vec<Scid>,
    phase_ends_ms: Vec<u64>,
    samples: Mutex<Samples>,
}

impl Sampler {
    pub fn new(scenario: &Scenario, network: Arc<Network>) -> Arc<Self> {
        Arc::new(Self {
            network,
            target_nodes: scenario.list_target_nodes(),
            target_channels: scenario.target_channels.clone(),
            phase_ends_ms: scenario.list_phase_ranges().into_iter().map(|(_, range)| range.end).collect(),
            samples: Mutex::default(),
        })
    }

    fn lock_samples(&self) -> MutexGuard<'_, Samples> {
        self.samples.lock().expect("no thread panics while it holds the samples")
    }

    pub fn take_samples(&self) -> Samples {
        mem::take(&mut self.lock_samples())
    }

    /// Never returns. All hosts sample at the same values of `time_ms`, so that their samples can be added.
    pub async fn sample_periodically(self: Arc<Self>, clock: ScenarioClock) {
        let process_count = self.network.layout.count_max_nodes_per_host();
        let interval_ms = 1000 * process_count.div_ceil(PROCESSES_PER_INTERVAL_SECOND).max(1) as u64;
        let memory_interval_ms = (MEMORY_INTERVAL_MS_PER_PROCESS * process_count as u64)
            .max(MIN_MEMORY_INTERVAL_MS)
            .next_multiple_of(interval_ms);
        let mut time_ms = 0;
        loop {
            let later_phase_ends = self.phase_ends_ms.iter().copied().filter(|&end_ms| end_ms > time_ms);
            time_ms = later_phase_ends.fold((time_ms + 1).next_multiple_of(interval_ms), u64::min);
            // A sample that is already overdue would attribute later CPU time to `time_ms`.
            if clock.get_time_ms() > time_ms + interval_ms / 10 {
                continue;
            }
            clock.sleep_until(time_ms).await;
            let includes_memory = time_ms % memory_interval_ms == 0 || self.phase_ends_ms.contains(&time_ms);
            Arc::clone(&self).record_sample(time_ms, includes_memory).await;
        }
    }

    pub async fn record_sample(self: Arc<Self>, time_ms: u64, includes_memory: bool) {
        let mut tasks: JoinSet<_> =
            self.target_nodes.iter().map(|&node| Arc::clone(&self).sample_target_node(time_ms, node)).collect();
        tasks.spawn_blocking(move || {
            let sample = measure_resources(&self.network, time_ms, includes_memory);
            self.lock_samples().resources.push(sample);
        });
        tasks.join_all().await;
    }

    async fn sample_target_node(self: Arc<Self>, time_ms: u64, node_index: NodeIndex) {
        let node = self.network.get_node(node_index);
        let (Some(node), false) = (&node.local, node.get_availability().is_down) else { return };
        let query = async { Some((node.client.get_info().await.ok()?, node.client.list_channels().await.ok()?)) };
        if let Ok(Some((info, channels))) = timeout(QUERY_TIMEOUT, query).await {
            self.lock_samples().record_target_node(time_ms, node_index, &info.totals, &channels, &self.target_channels);
        }
    }
}

fn measure_resources(network: &Network, time_ms: u64, includes_memory: bool) -> ResourceSample {
    let list_nodes =
        || network.list_local_nodes().map(Arc::as_ref).chain(network.standbys.values()).map(|node| &node.daemon);
    let mut sample = ResourceSample {
        time_ms,
        node_cpu_ms: sum_cpu_ms(list_nodes().map(|daemon| &daemon.process).chain(&network.host_daemon)),
        ledger_cpu_ms: sum_cpu_ms(
            network.replicas.iter().flatten().map(|daemon| &daemon.process).chain(&network.relays.processes),
        ),
        launcher_cpu_ms: read_cpu_time(std::process::id()).unwrap_or_default().as_millis() as u64,
        ..ResourceSample::default()
    };
    if includes_memory {
        let sizes: Vec<_> = list_nodes().filter_map(|daemon| read_private_bytes(daemon.process.pid()?)).collect();
        sample.node_memory_bytes = Some(sizes.iter().sum());
        sample.max_node_memory_bytes = sizes.into_iter().max();
        sample.disk_bytes = Some(measure_disk_bytes(&network.directory.path));
        let measure_history = |daemon: &Daemon| {
            measure_disk_bytes(&get_history_directory(&daemon.data_directory))
                + measure_disk_bytes(&get_result_directory(&daemon.data_directory))
        };
        sample.history_bytes = Some(list_nodes().map(measure_history).sum());
    }
    sample
}

fn sum_cpu_ms<'a>(processes: impl Iterator<Item = &'a Process>) -> u64 {
    processes.map(Process::read_cpu_time).sum::<Duration>().as_millis() as u64
}
