//! Where the time of a real-process run went. docs/reports.md defines each figure.

mod latency;
mod limits;
mod main_rows;
mod slowest;
mod stages;
pub(crate) mod tables;

pub use latency::{LatencyParts, LatencySplit, ReceiverLag};
pub use limits::Limit;
use sablewire_audit::{HostProfile, Rows, RunRecords, Stage};
use sablewire_scenario::Scenario;
use serde::{Deserialize, Serialize};
pub use slowest::{Cause, HostTiming, SenderTiming, Tail};
pub(crate) use stages::compute_tick_rate;
pub use stages::{HopCosts, Shares, StageTiming};

use self::main_rows::MainRows;
use crate::Report;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// What `run` has chosen for the scenario and the machines.
    pub setup: String,
    /// The stage that `limits`, `latency`, `hosts` and `senders` describe.
    pub main_stage: Stage,
    pub limits: Vec<Limit>,
    pub stages: Vec<StageTiming>,
    pub per_hop: HopCosts,
    pub latency: LatencySplit,
    pub receiver_lag: Option<ReceiverLag>,
    /// The highest p99 comes first.
    pub hosts: Vec<HostTiming>,
    /// Those with the most payments among the slowest 1%.
    pub senders: Vec<SenderTiming>,
}

/// What the parts of [`Timing`] share.
struct Context<'a> {
    scenario: &'a Scenario,
    records: &'a RunRecords,
    hosts: &'a [HostProfile],
    /// By node.
    host_indices: Vec<usize>,
    main_stage: Stage,
    rows: MainRows,
}

impl Context<'_> {
    /// Returns the use of the cores of `hosts`, with the run queue of every host that shares them.
    fn compute_shares<'a>(&self, hosts: impl Iterator<Item = &'a HostProfile>, stage: Stage) -> Shares {
        let owners: Vec<_> = hosts.collect();
        let is_included = |host: &&HostProfile| {
            owners.iter().any(|owner| (&owner.machine, &owner.core_ids) == (&host.machine, &host.core_ids))
        };
        let usages = self.hosts.iter().filter(is_included).filter_map(|host| host.find_stage(stage));
        let run_queue_us = usages.map(|usage| usage.sum_processes().run_queue_us).sum();
        Shares::from_times(owners.iter().filter_map(|host| Some(host.find_stage(stage)?.machine.cpu)), run_queue_us)
    }
}

impl Timing {
    /// Returns `None` for a simulation.
    pub(crate) fn build(scenario: &Scenario, records: &RunRecords, rows: Rows, report: &Report) -> Option<Self> {
        let hosts = Some(&records.samples.profile.hosts[..]).filter(|hosts| !hosts.is_empty())?;
        let mut host_indices = vec![0; scenario.topology.node_count()];
        for (host_index, host) in hosts.iter().enumerate() {
            for usage in &host.nodes {
                *host_indices.get_mut(usage.node as usize)? = host_index;
            }
        }
        let ((main_stage, _), rows) = (
            Stage::select_main_stage(scenario),
            MainRows::gather(scenario, &records.samples.profile, rows, &host_indices),
        );
        let context = Context { scenario, records, hosts, host_indices, main_stage, rows };
        let mut timing = Self {
            setup: describe_setup(hosts, records.run.has_standbys),
            main_stage,
            limits: Vec::new(),
            stages: StageTiming::build_all(&context),
            per_hop: HopCosts::build(&context, report.hop_count),
            latency: LatencySplit::build(&context),
            receiver_lag: ReceiverLag::build(&context),
            hosts: HostTiming::build_all(&context),
            senders: SenderTiming::build_slowest(&context),
        };
        timing.limits = limits::list_limits(&context, &timing, report);
        Some(timing)
    }
}

fn describe_setup(hosts: &[HostProfile], has_standbys: bool) -> String {
    let count_hosts = |is_counted: fn(&HostProfile) -> bool| hosts.iter().filter(|host| is_counted(host)).count();
    let mut options: Vec<_> = hosts.iter().filter_map(|host| host.setup.host_daemon.as_deref()).collect();
    let daemon_count = options.len();
    options.sort_unstable();
    options.dedup();
    let mut parts = vec![
        format!("hosts: {}", hosts.len()),
        match options.first() {
            None => "host daemons: 0".into(),
            Some(first) => {
                format!("host daemons: {daemon_count} ({first}{})", if options.len() > 1 { " and others" } else { "" })
            }
        },
        format!("ledger replicas: {}", hosts.iter().map(|host| host.setup.replica_count).sum::<usize>()),
        format!(
            "nodes with worker threads: {}",
            hosts.iter().flat_map(|host| &host.nodes).filter(|node| node.worker_count > 0).count()
        ),
    ];
    let batch_interval_ms = hosts.iter().map(|host| host.setup.max_batch_interval_ms).max().unwrap_or(0);
    let relay_count = hosts.iter().map(|host| host.setup.relay_count).sum::<usize>();
    parts.extend((relay_count > 0).then(|| format!("relays: {relay_count}")));
    parts.extend((batch_interval_ms > 0).then(|| format!("batch_interval_ms: {batch_interval_ms}")));
    parts.extend((count_hosts(|host| host.setup.has_nice_values) > 0).then(|| "priorities by traffic".into()));
    parts.extend(has_standbys.then(|| "a standby for each honest node".into()));
    parts.join("; ")
}

/// Returns 0 without values.
fn compute_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
