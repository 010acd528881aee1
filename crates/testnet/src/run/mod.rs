//! The stages of a run: launch, play, drain, read the records, stop.

mod clock;
mod counters;
mod drain;
mod fault_schedule;
mod faults;
pub mod load;
pub mod merge;
mod profiler;
pub(crate) mod records;
pub(crate) mod restarts;
mod row_table;
mod sampling;
mod stale_periods;
mod standby_faults;
mod traces;

use std::{io::Write, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use sablewire_audit::{RunInfo, RunMode, Stage};
use sablewire_proto::Scid;
use sablewire_scenario::{Fault, NodeIndex, Scenario, files::values::format_variant};
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep},
};

pub(crate) use self::traces::choose_trace_interval;
use self::{
    clock::ScenarioClock,
    drain::{compute_drain_timeout, wait_until_drained},
    fault_schedule::FaultSchedule,
    faults::{back_up_disks, inject_faults},
    load::{LoadGenerator, LoadProgress},
    merge::{merge_hosts, remove_reports},
    profiler::Profiler,
    records::{read_ledger, read_local_records, watch_invoices},
    restarts::{PlannedRestart, restart_nodes},
    sampling::Sampler,
    stale_periods::StalePeriodRecorder,
};
use crate::{
    Deployment, HostRecords, NetworkOptions, RunOutput, TestnetError,
    deployment::HostGroup,
    network::{Network, provision::provision_network, sizing::count_cores, usage::measure_disk_bytes},
    progress::create_progress_bar,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// An operator's request to force-close a channel during a run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ForceClose {
    pub time_ms: u64,
    pub node: NodeIndex,
    pub scid: Scid,
}

pub struct Run {
    pub scenario: Arc<Scenario>,
    pub options: NetworkOptions,
    pub output_directory: PathBuf,
    /// The default is the longest time that the protocol can take to resolve an HTLC.
    pub drain_timeout: Option<Duration>,
    pub(crate) force_closes: Vec<ForceClose>,
    pub(crate) restarts: Vec<PlannedRestart>,
}

impl Run {
    pub fn new(scenario: impl Into<Arc<Scenario>>, options: NetworkOptions, output_directory: PathBuf) -> Self {
        Self {
            scenario: scenario.into(),
            options,
            output_directory,
            drain_timeout: None,
            force_closes: Vec::new(),
            restarts: Vec::new(),
        }
    }

    /// Plays the whole scenario on this machine, audits it and writes the output directory.
    pub async fn execute(mut self) -> Result<RunOutput, TestnetError> {
        let records = self.execute_host(None).await?;
        Ok(spawn_blocking(move || merge_hosts(&self.scenario, vec![records], &self.output_directory)).await??)
    }

    /// Plays one host's share of the scenario, or all of it without a `deployment`.
    pub async fn execute_host(&mut self, deployment: Option<&Deployment>) -> Result<HostRecords, TestnetError> {
        let launch_time = Instant::now();
        let network = Arc::new(self.provision_host(deployment).map_err(TestnetError::InvalidInput)?);
        let records = network.supervise(self.play_scenario(&network, deployment, launch_time)).await;
        network.stop();
        Ok(records?)
    }

    fn provision_host(&mut self, deployment: Option<&Deployment>) -> Result<Network> {
        let (scenario, options) = (Arc::make_mut(&mut self.scenario), &self.options);
        let layout = match deployment {
            Some(Deployment { manifest, host_index }) => {
                ensure!(options.ledger_replicas.is_none(), "the manifest sets the replicas, so omit --ledger-replicas");
                let mut layout = manifest.build_layout(scenario, *host_index)?;
                if options.standby {
                    manifest.assign_standbys(&mut layout)?;
                }
                layout
            }
            None => options.place_locally(scenario)?,
        };
        let network = provision_network(scenario, options, layout, &self.output_directory)?;
        remove_reports(&self.output_directory)?;
        Ok(network)
    }

    async fn play_scenario(
        &self,
        network: &Arc<Network>,
        deployment: Option<&Deployment>,
        launch_time: Instant,
    ) -> Result<HostRecords> {
        let scenario = &self.scenario;
        let profiler = Profiler::start(scenario, network, deployment, launch_time)?;
        let hosts =
            Arc::new(HostGroup::join(deployment, &self.compute_fingerprint(deployment), scenario, network).await?);
        network.start().await?;
        profiler.record_readiness();
        hosts.wait_for_all().await?;
        let startup_ms = launch_time.elapsed().as_millis() as u64;
        let duration_ms = scenario.compute_duration_ms();
        let schedule = FaultSchedule::new(scenario, network, deployment.is_some()).add_host_daemon_faults(
            network.layout.host_index,
            self.options.host_fault_interval_ms,
            duration_ms,
        );
        back_up_disks(network, &schedule).await?;
        hosts.wait_for_all().await?;
        let generator = LoadGenerator::new(Arc::clone(scenario), Arc::clone(network), Arc::clone(&hosts));
        let invoice_schedule = generator.prepare_rows().await?;
        let sampler = Sampler::new(scenario, Arc::clone(network));
        Arc::clone(&sampler).record_sample(0, true).await;
        hosts.wait_for_all().await?;
        profiler.end_stage(Stage::Launch).await?;
        hosts.wait_for_all().await?;
        if hosts.is_first_host() {
            network.ledger.start_clock().await?;
        }
        let run_id = hosts.exchange_maximum(rand::random()).await?;

        let clock = ScenarioClock::start();
        let mut background_tasks = JoinSet::new();
        background_tasks.spawn(Arc::clone(&generator).start_rows(invoice_schedule, clock));
        background_tasks.spawn(Arc::clone(&sampler).sample_periodically(clock));
        for node in network.list_local_nodes().filter(|node| node.drops_invoices) {
            background_tasks.spawn(watch_invoices(Arc::clone(node)));
        }
        let stale_periods = StalePeriodRecorder::default();
        for node in network.list_local_nodes() {
            background_tasks.spawn(stale_periods.clone().watch_node(Arc::clone(network), Arc::clone(node), clock));
        }
        let drain_timeout = self.drain_timeout.unwrap_or_else(|| compute_drain_timeout(scenario, network));
        let last_event_ms = scenario.faults.iter().map(Fault::compute_end_ms).fold(duration_ms, u64::max);
        let deadline = clock.to_instant(last_event_ms) + drain_timeout;
        let (recoveries, restarts, (), ()) = tokio::try_join!(
            inject_faults(network, scenario, schedule, clock),
            restart_nodes(network, &self.restarts, clock),
            self.request_force_closes(network, clock),
            profiler.follow_load(scenario, clock, self.wait_for_rows(&generator, clock, deadline)),
        )?;
        hosts.wait_for_all().await?;
        let undrained_node_count = wait_until_drained(network, &hosts, deadline).await?;
        let stale_periods = stale_periods.collect_periods().await;
        background_tasks.shutdown().await;
        let end_ms = hosts.exchange_maximum(clock.get_time_ms() + 1).await?;
        Arc::clone(&sampler).record_sample(end_ms, true).await;
        profiler.end_stage(Stage::Drain).await?;

        let records = HostRecords {
            run_id,
            host_index: network.layout.host_index,
            host_count: deployment.map_or(1, |deployment| deployment.manifest.hosts.len()),
            placement: hosts.is_first_host().then(|| scenario.placement.clone()),
            local: read_local_records(scenario, network, &hosts, &generator, &profiler, clock).await?,
            ledger: if hosts.is_first_host() { Some(read_ledger(network).await?) } else { None },
            samples: sampler.take_samples(),
            recoveries,
            restarts,
            run: RunInfo {
                mode: if network.host_daemon.is_none() { RunMode::Processes } else { RunMode::ProcessesWithHostDaemon },
                policy: self.options.policy,
                max_stall_ticks: network.max_stall_ticks,
                has_standbys: self.options.standby,
                startup_ms,
                drain_ms: end_ms - duration_ms,
                undrained_node_count,
                core_count: count_cores(),
                requested_closes: self.force_closes.iter().map(|close| close.scid).collect(),
                stale_periods,
                disk_bytes: Some(measure_disk_bytes(&network.directory.path)),
            },
        };
        hosts.wait_for_all().await?;
        Ok(records)
    }

    /// Returns a digest that differs between hosts whose inputs differ.
    fn compute_fingerprint(&self, deployment: Option<&Deployment>) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        if let Some(Deployment { manifest, .. }) = deployment {
            write!(hasher, "{manifest:?}{:?}{:?}", self.options, self.scenario).expect("hashing cannot fail");
        }
        hasher.finalize()
    }

    async fn request_force_closes(&self, network: &Network, clock: ScenarioClock) -> Result<()> {
        let mut requests = JoinSet::new();
        for &ForceClose { time_ms, node, scid } in &self.force_closes {
            let Some(node) = network.get_node(node).local.clone() else { continue };
            requests.spawn(async move {
                clock.sleep_until(time_ms).await;
                node.client
                    .close_channel(scid, true)
                    .await
                    .with_context(|| format!("cannot force-close channel {scid}"))
            });
        }
        requests.join_all().await.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Shows the progress until the last phase has ended and every row has finished, or until `deadline`.
    async fn wait_for_rows(&self, generator: &LoadGenerator, clock: ScenarioClock, deadline: Instant) -> Result<()> {
        let (phase_ranges, duration_ms) = (self.scenario.list_phase_ranges(), self.scenario.compute_duration_ms());
        let progress = create_progress_bar("Sending payments", generator.get_progress().row_count);
        let mut previous_phase = String::new();
        loop {
            let time_ms = clock.get_time_ms();
            let LoadProgress { row_count, started_count, finished_count, settled_count } = generator.get_progress();
            if (time_ms >= duration_ms && finished_count == row_count) || Instant::now() >= deadline {
                return Ok(());
            }
            let phase = phase_ranges.iter().find(|(_, range)| range.contains(&time_ms));
            let default_phase = if time_ms < duration_ms { "load" } else { "drain" };
            let phase = phase.map_or(default_phase.to_owned(), |(name, _)| format_variant(name));
            let message = format!("{phase}: {settled_count} settled, {} pending", started_count - finished_count);
            if progress.is_hidden() && phase != previous_phase {
                crate::print_diagnostic(format_args!("{:>6.1} s  {message}", time_ms as f64 / 1000.0));
            }
            previous_phase = phase;
            progress.set_position(finished_count as u64);
            progress.set_message(message);
            sleep(PROGRESS_INTERVAL).await;
        }
    }
}
