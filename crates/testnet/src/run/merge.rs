//! Merges the records of a run's hosts into one output directory.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufWriter, Write},
    mem,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use foldhash::HashSet;
use sablewire_audit::{
    HostProfile, LedgerRecord, NodeRecord, PaymentResult, Profile, ResourceSample, RowStore, Rows, RunInfo, RunMode,
    RunRecords, Samples,
};
use sablewire_report::{Report, write_output_with_rows};
use sablewire_scenario::{
    Fault, FaultAction, FaultTarget, HostIndex, Placement, Scenario,
    files::table::{escape_formula, write_table},
};
use serde::{Deserialize, Serialize};

use super::{
    faults::Recovery, records::LocalRecords, restarts::RestartRecord, row_table::FinalRow, traces::join_traces,
};
use crate::deployment::observer::{Observations, find_unscheduled_faults};

pub(crate) const HOST_FILE_NAME: &str = "host.json";
const RECOVERY_COLUMNS: [&str; 5] = ["time_ms", "node", "action", "api_ready_ms", "channels_active_ms"];

/// Everything that one host observed.
#[derive(Serialize, Deserialize)]
pub(crate) struct HostRecords {
    /// Random, and equal on all hosts of one run.
    pub(crate) run_id: u64,
    pub(crate) host_index: usize,
    pub(crate) host_count: usize,
    /// Only the observers record this, the observations and the ledger.
    pub(crate) placement: Option<Placement>,
    pub(crate) observations: Option<Observations>,
    pub(crate) run: RunInfo,
    pub(crate) local: LocalRecords,
    pub(crate) ledger: Option<LedgerRecord>,
    pub(crate) samples: Samples,
    pub(crate) recoveries: Vec<Recovery>,
    #[serde(default)]
    pub(crate) restarts: Vec<RestartRecord>,
}

pub struct RunOutput {
    pub records: RunRecords,
    pub report: Report,
    pub report_path: PathBuf,
    /// Includes writing the records and the reports.
    pub audit_time: Duration,
    pub(crate) recoveries: Vec<Recovery>,
    pub(crate) restarts: Vec<RestartRecord>,
}

impl RunOutput {
    /// Audits `records`, and writes them and the reports.
    pub(crate) fn write_reports(
        scenario: &Scenario,
        records: RunRecords,
        store: Option<&RowStore>,
        output_directory: &Path,
    ) -> Result<Self> {
        let start_time = Instant::now();
        let report = write_output_with_rows(
            output_directory,
            scenario,
            &records,
            store.map_or(Rows::from_records(scenario, &records), Rows::Stored),
        )?;
        let report_path = output_directory.join("report.html");
        Ok(Self {
            records,
            report,
            report_path,
            audit_time: start_time.elapsed(),
            recoveries: Vec::new(),
            restarts: Vec::new(),
        })
    }
}

/// Keeps an earlier run's results from passing for those of a run that does not complete.
pub(crate) fn remove_reports(output_directory: &Path) -> Result<()> {
    let paths = ["report.json", "report.html", "results.csv", HOST_FILE_NAME].map(|name| output_directory.join(name));
    for path in paths.iter().filter(|path| path.exists()) {
        fs::remove_file(path).with_context(|| format!("cannot replace {}", path.display()))?;
    }
    Ok(())
}

impl HostRecords {
    fn take_results(&mut self) -> Result<Vec<FinalRow>> {
        let rows = mem::take(&mut self.local.rows).list_rows();
        rows.with_context(|| format!("the rows of the host at index {} are damaged", self.host_index))
    }

    pub(crate) fn write(&self, directory: &Path) -> Result<()> {
        let path = directory.join(HOST_FILE_NAME);
        let write_file = || {
            let mut writer = BufWriter::new(File::create(&path)?);
            serde_json::to_writer(&mut writer, self)?;
            writer.flush()?;
            writer.get_ref().sync_all()
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(HOST_FILE_NAME);
        let read_file = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read_file().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Combines the records of a run on several hosts, audits them, and writes `output_directory`. Only those of a host that the
/// others have lost may be missing. A silence without a restart counts as a fault only on one of `faulty_hosts`.
pub fn merge_hosts(
    scenario_directory: &Path,
    host_directories: &[PathBuf],
    faulty_hosts: &[String],
    output_directory: &Path,
) -> Result<RunOutput> {
    let (mut scenario, payment_file) = Scenario::open(scenario_directory)?;
    let (mut store, mut hosts) = (RowStore::new(&mut scenario, payment_file)?, Vec::new());
    for directory in host_directories {
        let mut host = HostRecords::read(directory)?;
        for (row_index, result) in host.take_results()? {
            store.add_result(row_index, &result)?;
        }
        mem::take(&mut host.local.invoices)
            .list_rows()
            .try_for_each(|(row_index, status)| store.add_invoice(row_index, Some(status)))?;
        hosts.push(host);
    }
    hosts.sort_by_key(|host| host.host_index);
    let first_host = hosts.first().context("no host's records were given")?;
    let host_count = first_host.host_count;
    ensure!(hosts.iter().all(|host| host.run_id == first_host.run_id), "the hosts' records belong to different runs");
    let observers = hosts.iter().filter_map(|host| Some((host.host_index as HostIndex, host.observations.as_ref()?)));
    let observers: Vec<_> = observers.collect();
    let host_indices: Vec<_> = hosts.iter().map(|host| host.host_index).collect();
    let missing_hosts: Vec<_> = (0..host_count).filter(|index| !host_indices.contains(index)).collect();
    let is_lost = |&index: &usize| {
        observers.iter().any(|(_, observations)| observations.lost_hosts.contains(&(index as HostIndex)))
    };
    ensure!(
        missing_hosts.iter().all(is_lost) && host_indices.len() + missing_hosts.len() == host_count,
        "the run had {host_count} hosts, and the records are those of the hosts at indices {host_indices:?}"
    );
    let placement =
        hosts.iter().find_map(|host| host.placement.clone()).context("the records of every observer are missing")?;
    let node_count = placement.hosts.as_ref().map_or(0, |hosts| hosts.nodes.len());
    ensure!(
        node_count == scenario.topology.node_count()
            && placement.regions.is_some() == scenario.placement.regions.is_some()
            && placement.host_names.len() == host_count,
        "the records, with {node_count} nodes, belong to a different scenario"
    );
    scenario.set_placement(placement)?;

    let mut faults = find_unscheduled_faults(&observers);
    faults.retain(|fault| {
        scenario.placement.contains_replica(fault.target) || !scenario.placement.list_nodes(fault.target).is_empty()
    });
    let find_host = |name: &String| {
        let index = scenario.placement.host_names.iter().position(|host_name| host_name == name);
        index
            .map(|index| FaultTarget::Host(index as HostIndex))
            .with_context(|| format!("--faulty-hosts: the run has no host {name:?}"))
    };
    let faulty_hosts = faulty_hosts.iter().map(find_host).collect::<Result<HashSet<_>>>()?;
    let silences =
        faults.extract_if(.., |fault| fault.action != FaultAction::Kill && !faulty_hosts.contains(&fault.target));
    let get_name = |fault: Fault| scenario.format_fault_target(fault.target).split_off("host:".len());
    hosts[0].run.silent_hosts = silences.map(get_name).collect();
    hosts[0].run.silent_hosts.dedup();
    for fault in &mut faults {
        let (time_ms, end_ms) = (fault.time_ms.min(scenario.compute_max_time_ms()), fault.compute_end_ms());
        (fault.time_ms, fault.duration_ms) = (time_ms, end_ms - time_ms);
    }
    hosts[0].run.unscheduled_fault_count = faults.len();
    hosts[0].run.lost_hosts = missing_hosts.iter().map(|&index| scenario.placement.host_names[index].clone()).collect();
    scenario.faults.extend(faults);
    let lost_nodes =
        missing_hosts.iter().flat_map(|&index| scenario.placement.list_nodes(FaultTarget::Host(index as HostIndex)));
    let lost_nodes: HashSet<_> = lost_nodes.collect();
    let missing_count =
        store.complete_results(|payment| lost_nodes.contains(&payment.sender).then(PaymentResult::unknown))?;
    let (mut aliases, [row_count, result_count, invoice_count]) = (Vec::new(), Rows::Stored(&store).count_records());
    aliases.extend(hosts.iter().flat_map(|host| &host.local.nodes).map(|state| (state.node, &state.info.alias)));
    aliases.sort_unstable();
    ensure!(
        (missing_count, result_count, invoice_count) == (0, row_count, row_count)
            && (0..).zip(&scenario.topology.aliases).filter(|(node, _)| !lost_nodes.contains(node)).eq(aliases),
        "the records, with {} rows and {node_count} nodes, belong to a different scenario",
        result_count - missing_count
    );
    combine_records(&scenario, hosts, Some(&store), output_directory)
}

/// `hosts` are in the order of `host_index`. Without a `store` there is only one, which has all rows.
pub(super) fn combine_records(
    scenario: &Scenario,
    mut hosts: Vec<HostRecords>,
    store: Option<&RowStore>,
    output_directory: &Path,
) -> Result<RunOutput> {
    let run = RunInfo {
        // Each host decides by its own load.
        mode: hosts
            .iter()
            .map(|host| host.run.mode)
            .find(|mode| *mode != RunMode::Processes)
            .unwrap_or(RunMode::Processes),
        max_stall_ticks: hosts.iter().map(|host| host.run.max_stall_ticks).max().unwrap_or(0),
        undrained_node_count: hosts.iter().map(|host| host.run.undrained_node_count).sum(),
        core_count: HostProfile::list_core_owners(hosts.iter().map(|host| &host.local.profile))
            .map(|host| host.core_count)
            .sum(),
        disk_bytes: hosts.iter().map(|host| host.run.disk_bytes).sum(),
        stale_periods: hosts.iter().flat_map(|host| &host.run.stale_periods).copied().collect(),
        drain_ms: hosts.iter().map(|host| host.run.drain_ms).max().unwrap_or(0),
        ..hosts[0].run.clone()
    };
    let ledger = hosts.iter_mut().find_map(|host| host.ledger.take()).context("no host has read the ledger")?;

    let (restarts, host_count) = (hosts.iter().flat_map(|host| &host.restarts).copied().collect(), hosts.len());
    let end_ms = hosts.iter().filter_map(|host| host.samples.resources.last()).map(|sample| sample.time_ms).max();
    let (mut nodes, mut recoveries, mut samples) = (Vec::new(), Vec::new(), Samples::default());
    let (mut profiles, mut traces) = (Vec::new(), Vec::new());
    let results: Vec<_> = hosts[0].take_results()?.into_iter().map(|(_, result)| result).collect();
    let mut invoices = vec![None; results.len()];
    hosts[0].local.invoices.list_rows().for_each(|(row_index, status)| invoices[row_index] = Some(status));
    for mut host in hosts {
        // Each host takes its last sample when it learns that the run has drained.
        if let Some((sample, end_ms)) = host.samples.resources.last_mut().zip(end_ms) {
            sample.time_ms = end_ms;
        }
        nodes.extend(host.local.nodes);
        profiles.push(host.local.profile);
        traces.push(host.local.traces);
        recoveries.extend(host.recoveries);
        samples.revenue.extend(host.samples.revenue);
        samples.slots.extend(host.samples.slots);
        samples.resources.extend(host.samples.resources);
    }
    nodes.sort_by_key(|state| state.node);
    recoveries.sort_by_key(|recovery| (recovery.time_ms, recovery.node));
    samples.revenue.sort_by_key(|sample| (sample.time_ms, sample.node));
    samples.slots.sort_by_key(|sample| (sample.time_ms, sample.scid, sample.node));
    samples.resources = sum_resource_samples(&samples.resources, host_count);
    let mut records = RunRecords {
        run,
        results,
        invoices,
        channels: nodes.iter().flat_map(|state| &state.channels).cloned().collect(),
        nodes: nodes.iter().map(|state| NodeRecord::from_info(state.node, &state.info, &ledger)).collect(),
        ledger,
        samples,
    };
    let rows = store.map_or(Rows::from_records(scenario, &records), Rows::Stored);
    records.samples.profile = Profile { hosts: profiles, ..join_traces(scenario, rows, &traces) };
    let output =
        RunOutput { restarts, recoveries, ..RunOutput::write_reports(scenario, records, store, output_directory)? };
    let recovery_rows = output.recoveries.iter().map(|recovery| {
        let alias = escape_formula(scenario.topology.get_alias(recovery.node));
        (recovery.time_ms, alias, recovery.action, recovery.api_ready_ms, recovery.channels_active_ms)
    });
    write_table(&output_directory.join("recoveries.csv"), &RECOVERY_COLUMNS, recovery_rows)?;
    Ok(output)
}

/// Adds the samples with equal `time_ms`, and drops a time that some host did not sample.
fn sum_resource_samples(samples: &[ResourceSample], host_count: usize) -> Vec<ResourceSample> {
    let mut samples_by_time = BTreeMap::<_, Vec<_>>::new();
    for sample in samples {
        samples_by_time.entry(sample.time_ms).or_default().push(sample);
    }
    let sum_samples = |(time_ms, samples): (u64, Vec<&ResourceSample>)| ResourceSample {
        time_ms,
        node_cpu_ms: samples.iter().map(|sample| sample.node_cpu_ms).sum(),
        ledger_cpu_ms: samples.iter().map(|sample| sample.ledger_cpu_ms).sum(),
        launcher_cpu_ms: samples.iter().map(|sample| sample.launcher_cpu_ms).sum(),
        node_memory_bytes: samples.iter().map(|sample| sample.node_memory_bytes).sum(),
        max_node_memory_bytes: samples.iter().filter_map(|sample| sample.max_node_memory_bytes).max(),
        disk_bytes: samples.iter().map(|sample| sample.disk_bytes).sum(),
        history_bytes: samples.iter().map(|sample| sample.history_bytes).sum(),
    };
    samples_by_time.into_iter().filter(|(_, samples)| samples.len() == host_count).map(sum_samples).collect()
}
