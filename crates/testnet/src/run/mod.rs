//! The stages of a run: launch, play, drain, read the records, stop.

pub(crate) mod clock;
mod counters;
mod drain;
mod fault_schedule;
mod faults;
pub mod load;
pub mod merge;
mod profiler;
mod readiness;
pub(crate) mod records;
pub(crate) mod restarts;
mod row_table;
mod run_state;
mod sampling;
mod stale_periods;
mod standby_faults;
mod traces;
mod workload;

use std::{fs, io::Write, mem, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use sablewire_audit::{RunInfo, RunMode, Stage};
use sablewire_proto::Scid;
use sablewire_scenario::{Fault, NodeIndex, PaymentFile, Scenario, files::values::format_variant};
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
    load::{InvoiceIssuer, LoadGenerator, LoadProgress},
    merge::{HOST_FILE_NAME, HostRecords, combine_records, remove_reports},
    profiler::Profiler,
    readiness::wait_for_all_hosts,
    records::{read_ledger, read_local_records, watch_invoices},
    restarts::{PlannedRestart, restart_nodes},
    run_state::RunState,
    sampling::Sampler,
    stale_periods::StalePeriodRecorder,
    workload::Workload,
};
use crate::{
    Deployment, NetworkOptions, RunOutput, TestnetError,
    deployment::{Barrier, HostGroup, RecordStore, Vote, observer::HostStage},
    network::{
        LocalNode, Network, RESPONSE_TIMEOUT,
        directory::NetworkDirectory,
        layout::Layout,
        provision::provision_host,
        sizing::{RowSummary, count_cores},
        usage::measure_disk_bytes,
    },
    progress::create_progress_bar,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const RESUME_POLL_INTERVAL: Duration = Duration::from_millis(50);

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

/// This launcher's part of a run.
struct Launch<'a> {
    workload: Arc<Workload>,
    network: Arc<Network>,
    start_time: Instant,
    /// With the fingerprint of the run's inputs.
    deployment: Option<(&'a Deployment, blake3::Hash)>,
    /// From the earlier process, if this one resumes a run.
    resumed_state: Option<RunState>,
}

/// A run from time 0 on.
struct Session {
    state: RunState,
    clock: ScenarioClock,
    hosts: Option<Arc<HostGroup>>,
    generator: Arc<LoadGenerator>,
    schedule: FaultSchedule,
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
        let start_time = Instant::now();
        let layout =
            self.options.place_locally(Arc::make_mut(&mut self.scenario)).map_err(TestnetError::InvalidInput)?;
        let workload = Arc::new(Workload::from_scenario(Arc::clone(&self.scenario)));
        let network = self.create_network(&workload, layout, false).map_err(TestnetError::InvalidInput)?;
        let launch = Launch { workload, network, start_time, deployment: None, resumed_state: None };
        let (records, _) = self.supervise_launch(launch).await?;
        Ok(spawn_blocking(move || combine_records(&self.scenario, vec![records], None, &self.output_directory))
            .await??)
    }

    /// Plays one host's share of the scenario, whose rows are in `payments`, and writes `host.json`. If the other hosts still
    /// play the run that the output directory belongs to, it resumes that run. On the host that has collected
    /// the records, it returns the directories to merge.
    pub async fn execute_host(
        mut self,
        deployment: &Deployment,
        payments: &PaymentFile,
    ) -> Result<Option<Vec<PathBuf>>, TestnetError> {
        let start_time = Instant::now();
        let (workload, layout, fingerprint) =
            self.read_share(deployment, payments).map_err(TestnetError::InvalidInput)?;
        let resumed_state = match RunState::read(&self.output_directory) {
            Some(state) if deployment.is_run_in_progress(&fingerprint, state.run_id).await? => Some(state),
            _ => None,
        };
        let network =
            self.create_network(&workload, layout, resumed_state.is_some()).map_err(TestnetError::InvalidInput)?;
        let launch = Launch {
            workload: Arc::new(workload),
            network,
            start_time,
            deployment: Some((deployment, fingerprint)),
            resumed_state,
        };
        let (_, is_collector) = self.supervise_launch(launch).await?;
        let list_directories = || {
            let directories = self.locate_record_store().list_host_directories(deployment.manifest.hosts.len());
            [directories, vec![self.output_directory.clone()]].concat()
        };
        Ok(is_collector.then(list_directories))
    }

    fn locate_record_store(&self) -> RecordStore {
        RecordStore { directory: NetworkDirectory::get_path(&self.output_directory).join("records") }
    }

    /// Also returns a digest that differs between hosts whose inputs differ.
    fn read_share(
        &mut self,
        deployment: &Deployment,
        payments: &PaymentFile,
    ) -> Result<(Workload, Layout, blake3::Hash)> {
        let (mut scenario, options) = (Arc::unwrap_or_clone(mem::take(&mut self.scenario)), &self.options);
        ensure!(options.ledger_replicas.is_none(), "the manifest sets the replicas, so omit --ledger-replicas");
        let Deployment { manifest, host_index, host_timeout, max_missing_host_count, collects_records } = deployment;
        let summary = RowSummary::read_file(&scenario, payments)?;
        let mut layout = manifest.build_layout(&mut scenario, &summary, *host_index)?;
        if options.standby {
            manifest.assign_standbys(&mut layout)?;
        }
        let mut hasher = blake3::Hasher::new();
        write!(hasher, "{manifest:?}{options:?}{host_timeout:?}{:?}{scenario:?}", self.drain_timeout)?;
        write!(hasher, "{max_missing_host_count} {collects_records}")?;
        let (workload, row_hash) = Workload::read_local_rows(scenario, payments, summary, &layout)?;
        self.scenario = Arc::clone(&workload.scenario);
        Ok((workload, layout, hasher.update(&row_hash.to_le_bytes()).finalize()))
    }

    fn create_network(&self, workload: &Workload, layout: Layout, is_resumed: bool) -> Result<Arc<Network>> {
        let directory =
            if is_resumed { NetworkDirectory::open } else { NetworkDirectory::create }(&self.output_directory)?;
        let network = provision_host(&self.scenario, &workload.summary, &self.options, layout, directory)?;
        remove_reports(&self.output_directory)?;
        Ok(Arc::new(network))
    }

    /// Also returns whether this host has collected the records of the others.
    async fn supervise_launch(&self, launch: Launch<'_>) -> Result<(HostRecords, bool)> {
        let records = launch.network.supervise(self.play_scenario(&launch)).await;
        launch.network.stop();
        records
    }

    /// Joins the other hosts, if there are any.
    async fn create_generator(
        &self,
        launch: &Launch<'_>,
    ) -> Result<(Arc<LoadGenerator>, Option<Arc<HostGroup>>, Barrier)> {
        let Launch { workload, network, .. } = launch;
        let issuer = InvoiceIssuer::new(Arc::clone(workload), Arc::clone(network));
        let (mut hosts, mut barrier) = (None, Barrier::default());
        if let Some((deployment, fingerprint)) = &launch.deployment {
            let (group, records, is_resumed);
            (records, is_resumed) = (self.locate_record_store(), launch.resumed_state.is_some());
            (group, barrier) =
                HostGroup::join(deployment, fingerprint, &network.layout, Arc::clone(&issuer), records, is_resumed)
                    .await?;
            hosts = Some(Arc::new(group));
        }
        Ok((LoadGenerator::new(Arc::clone(workload), Arc::clone(network), hosts.clone(), issuer), hosts, barrier))
    }

    fn build_schedule(&self, launch: &Launch) -> FaultSchedule {
        FaultSchedule::new(&self.scenario, &launch.network, launch.deployment.is_some()).add_host_daemon_faults(
            launch.network.layout.host_index,
            self.options.host_fault_interval_ms,
            launch.workload.duration_ms,
        )
    }

    async fn start_session(
        &self,
        launch: &Launch<'_>,
        profiler: &Arc<Profiler>,
        sampler: &Arc<Sampler>,
    ) -> Result<Session> {
        let (network, schedule) = (&launch.network, self.build_schedule(launch));
        let (generator, hosts, mut barrier) = self.create_generator(launch).await?;
        // The wait for the slowest host to read its rows is no part of the network's start.
        let start_time = if hosts.is_some() { Instant::now() } else { launch.start_time };
        if let Some((deployment, _)) = launch.deployment {
            network.start_daemons().await?;
            wait_for_all_hosts(network, &mut barrier, deployment.max_missing_host_count > 0, profiler).await?;
        } else {
            network.start().await?;
            profiler.record_readiness();
        }
        let startup_ms = start_time.elapsed().as_millis() as u64;
        back_up_disks(network, &schedule).await?;
        generator.prepare_rows(&mut barrier).await?;
        Arc::clone(sampler).record_sample(0, true).await;
        barrier.wait_for_all().await?;
        profiler.end_stage(Stage::Launch).await?;
        barrier.wait_for_all().await?;
        if network.layout.host_index == 0 {
            network.ledger.start_clock().await?;
        }
        let run_id = barrier.exchange_votes(Vote { value: rand::random(), ..Vote::default() }).await?.max_value;
        let clock = ScenarioClock::start();
        let state = RunState { run_id, origin: clock.get_origin(), startup_ms };
        if let Some(hosts) = &hosts {
            hosts.set_missing_hosts(barrier.get_missing_hosts());
            state.write(&self.output_directory)?;
        }
        Ok(Session { state, clock, hosts, generator, schedule })
    }

    /// Starts the daemons on their old data. Their channels need not be usable, since other hosts may have faults.
    async fn resume_session(
        &self,
        launch: &Launch<'_>,
        state: RunState,
        profiler: &Arc<Profiler>,
        sampler: &Arc<Sampler>,
    ) -> Result<Session> {
        let (network, clock) = (&launch.network, ScenarioClock::resume(state.origin));
        crate::print_diagnostic(format_args!("{:>6.1} s  resuming the run", clock.get_time_ms() as f64 / 1000.0));
        Arc::clone(sampler).record_sample(0, false).await;
        network.start_daemons().await?;
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        let wait_for_api =
            |node: Arc<LocalNode>| async move { node.wait_until(|_| true, RESUME_POLL_INTERVAL, deadline).await };
        network.query_local_nodes("Resuming nodes", wait_for_api).await?;
        profiler.end_stage(Stage::Launch).await?;
        let ((generator, hosts, _), mut schedule) = (self.create_generator(launch).await?, self.build_schedule(launch));
        generator.inherit_rows(clock.get_time_ms());
        schedule.skip_faults(clock.get_time_ms());
        Ok(Session { state, clock, hosts, generator, schedule })
    }

    async fn play_scenario(&self, launch: &Launch<'_>) -> Result<(HostRecords, bool)> {
        let (scenario, network, duration_ms) = (&self.scenario, &launch.network, launch.workload.duration_ms);
        let deployment = launch.deployment.map(|(deployment, _)| deployment);
        let profiler = Profiler::start(scenario, network, deployment, launch.start_time)?;
        let sampler = Sampler::new(scenario, Arc::clone(network));
        let Session { state, clock, hosts, generator, schedule } = match launch.resumed_state {
            None => self.start_session(launch, &profiler, &sampler).await?,
            Some(state) => self.resume_session(launch, state, &profiler, &sampler).await?,
        };
        let _reports = hosts.as_ref().map(|hosts| hosts.start_reports(state.run_id, clock));
        let (hosts, mut background_tasks) = (hosts.as_deref(), generator.start_load(clock));
        let wait_for_stage = async |stage| {
            if let Some(hosts) = hosts {
                hosts.wait_for_stage(stage).await;
            }
        };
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
            profiler.follow_load(scenario, clock, self.wait_for_rows(&generator, duration_ms, clock, deadline)),
        )?;
        wait_for_stage(HostStage::Draining).await;
        let undrained_node_count = wait_until_drained(network, hosts, clock, deadline).await?;
        wait_for_stage(HostStage::Reading).await;
        let stale_periods = stale_periods.collect_periods().await;
        background_tasks.shutdown().await;
        let end_ms = clock.get_time_ms() + 1;
        Arc::clone(&sampler).record_sample(end_ms, true).await;
        profiler.end_stage(Stage::Drain).await?;

        let local = read_local_records(network, &generator, &profiler, clock).await?;
        let is_observer = hosts.is_none_or(HostGroup::is_observer);
        let ledger = match if is_observer { Some(read_ledger(network).await) } else { None } {
            // Another observer may have read it.
            Some(Err(error)) if hosts.is_some() => {
                crate::print_diagnostic(format_args!("warning: cannot read the ledger: {error:#}"));
                None
            }
            ledger => ledger.transpose()?,
        };
        let mut records = HostRecords {
            run_id: state.run_id,
            host_index: network.layout.host_index,
            host_count: deployment.map_or(1, |deployment| deployment.manifest.hosts.len()),
            placement: is_observer.then(|| scenario.placement.clone()),
            observations: hosts.and_then(|hosts| hosts.list_observations(clock)),
            local,
            ledger,
            samples: sampler.take_samples(),
            recoveries,
            restarts,
            run: RunInfo {
                mode: if network.host_daemon.is_none() { RunMode::Processes } else { RunMode::ProcessesWithHostDaemon },
                policy: self.options.policy,
                max_stall_ticks: network.max_stall_ticks,
                has_standbys: self.options.standby,
                startup_ms: state.startup_ms,
                drain_ms: end_ms - duration_ms,
                undrained_node_count,
                core_count: count_cores(),
                requested_closes: self.force_closes.iter().map(|close| close.scid).collect(),
                stale_periods,
                unscheduled_fault_count: 0,
                silent_hosts: Vec::new(),
                lost_hosts: Vec::new(),
                disk_bytes: Some(measure_disk_bytes(&network.directory.path)),
            },
        };
        let mut is_collector = false;
        if let Some((hosts, deployment)) = hosts.zip(deployment) {
            self.publish_records(&mut records, hosts, deployment.collects_records, clock).await?;
            is_collector = deployment.collects_records && hosts.find_collector() == Some(deployment.host_index);
        }
        Ok((records, is_collector))
    }

    /// Writes `host.json`, and waits for the other hosts, since the ledger must run until the observers have read it.
    async fn publish_records(
        &self,
        records: &mut HostRecords,
        hosts: &HostGroup,
        should_upload: bool,
        clock: ScenarioClock,
    ) -> Result<()> {
        records.write(&self.output_directory)?;
        if should_upload
            && let Err(error) = hosts.upload_records(&fs::read(self.output_directory.join(HOST_FILE_NAME))?).await
        {
            crate::print_diagnostic(format_args!("warning: cannot upload {HOST_FILE_NAME}: {error:#}"));
        }
        hosts.wait_for_stage(HostStage::Done).await;
        let observations = records.observations.as_mut().zip(hosts.list_observations(clock));
        if observations.is_some_and(|(recorded, later)| recorded.add_lost_hosts(later)) {
            records.write(&self.output_directory)?;
        }
        Ok(())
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
    async fn wait_for_rows(
        &self,
        generator: &LoadGenerator,
        duration_ms: u64,
        clock: ScenarioClock,
        deadline: Instant,
    ) -> Result<()> {
        let phase_ranges = self.scenario.list_phase_ranges();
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
