//! Merges the records of a run's hosts into one output directory.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use sablewire_audit::{
    HostProfile, LedgerRecord, NodeRecord, Profile, ResourceSample, RunInfo, RunMode, RunRecords, Samples,
};
use sablewire_report::{Report, write_output_directory};
use sablewire_scenario::{
    Placement, Scenario,
    files::table::{escape_formula, write_table},
};
use serde::{Deserialize, Serialize};

use super::{faults::Recovery, records::LocalRecords, restarts::RestartRecord, traces::join_traces};

const HOST_FILE_NAME: &str = "host.json";
const RECOVERY_COLUMNS: [&str; 5] = ["time_ms", "node", "action", "api_ready_ms", "channels_active_ms"];

/// Everything that one host observed.
#[derive(Serialize, Deserialize)]
pub struct HostRecords {
    /// Random, and equal on all hosts of one run.
    pub(crate) run_id: u64,
    pub(crate) host_index: usize,
    pub(crate) host_count: usize,
    /// Only the first host records it.
    pub(crate) placement: Option<Placement>,
    pub(crate) run: RunInfo,
    pub(crate) local: LocalRecords,
    /// Only the first host reads the ledger.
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
        recoveries: Vec<Recovery>,
        output_directory: &Path,
    ) -> Result<Self> {
        let start_time = Instant::now();
        let report = write_output_directory(output_directory, scenario, &records)?;
        let report_path = output_directory.join("report.html");
        Ok(Self { records, report, report_path, audit_time: start_time.elapsed(), recoveries, restarts: Vec::new() })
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
    /// Tells `scenario` where the run had its processes, and so which of them the fault of a host has hit.
    pub fn place_scenario(&self, scenario: &mut Scenario) -> Result<()> {
        let Some(placement) = &self.placement else { return Ok(()) };
        let node_count = placement.hosts.as_ref().map_or(0, |hosts| hosts.nodes.len());
        let has_same_regions = placement.regions.is_some() == scenario.placement.regions.is_some();
        ensure!(
            node_count == scenario.topology.node_count() && has_same_regions,
            "the records, with {node_count} nodes, belong to a different scenario"
        );
        Ok(scenario.set_placement(placement.clone())?)
    }

    pub fn write(&self, directory: &Path) -> Result<()> {
        let path = directory.join(HOST_FILE_NAME);
        let write_file = || {
            let mut writer = BufWriter::new(File::create(&path)?);
            serde_json::to_writer(&mut writer, self)?;
            writer.flush()
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(HOST_FILE_NAME);
        let read_file = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read_file().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Combines the records of every host of one run, audits them, and writes `output_directory`.
pub fn merge_hosts(scenario: &Scenario, mut hosts: Vec<HostRecords>, output_directory: &Path) -> Result<RunOutput> {
    hosts.sort_by_key(|host| host.host_index);
    let first_host = hosts.first().context("no host's records were given")?;
    let host_count = first_host.host_count;
    ensure!(hosts.iter().all(|host| host.run_id == first_host.run_id), "the hosts' records belong to different runs");
    let host_indices: Vec<_> = hosts.iter().map(|host| host.host_index).collect();
    ensure!(
        host_indices.iter().copied().eq(0..host_count),
        "the run had {host_count} hosts, and the records are those of the hosts at indices {host_indices:?}"
    );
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
        ..first_host.run.clone()
    };
    let ledger = hosts[0].ledger.take().context("the first host's records omit the ledger")?;

    let restarts = hosts.iter().flat_map(|host| &host.restarts).copied().collect();
    let (mut rows, mut nodes, mut recoveries, mut samples) = (Vec::new(), Vec::new(), Vec::new(), Samples::default());
    let (mut profiles, mut traces) = (Vec::new(), Vec::new());
    for host in hosts {
        let host_rows = host.local.rows.list_rows();
        rows.extend(
            host_rows.with_context(|| format!("the rows of the host at index {} are damaged", host.host_index))?,
        );
        nodes.extend(host.local.nodes);
        profiles.push(host.local.profile);
        traces.push(host.local.traces);
        recoveries.extend(host.recoveries);
        samples.revenue.extend(host.samples.revenue);
        samples.slots.extend(host.samples.slots);
        samples.resources.extend(host.samples.resources);
    }
    rows.sort_by_key(|(row_index, ..)| *row_index);
    nodes.sort_by_key(|state| state.node);
    recoveries.sort_by_key(|recovery| (recovery.time_ms, recovery.node));
    samples.revenue.sort_by_key(|sample| (sample.time_ms, sample.node));
    samples.slots.sort_by_key(|sample| (sample.time_ms, sample.scid, sample.node));
    samples.resources = sum_resource_samples(&samples.resources, host_count);
    ensure!(
        rows.iter().map(|(row_index, ..)| *row_index).eq(0..scenario.payments.len())
            && nodes.iter().map(|state| &state.info.alias).eq(&scenario.topology.aliases),
        "the records, with {} rows and {} nodes, belong to a different scenario",
        rows.len(),
        nodes.len()
    );

    let (results, invoices): (Vec<_>, _) = rows.into_iter().map(|(_, result, invoice)| (result, invoice)).unzip();
    samples.profile = Profile { hosts: profiles, ..join_traces(scenario, &results, &traces) };
    let records = RunRecords {
        run,
        results,
        invoices,
        channels: nodes.iter().flat_map(|state| &state.channels).cloned().collect(),
        nodes: nodes.iter().map(|state| NodeRecord::from_info(state.node, &state.info, &ledger)).collect(),
        ledger,
        samples,
    };
    let output = RunOutput { restarts, ..RunOutput::write_reports(scenario, records, recoveries, output_directory)? };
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
