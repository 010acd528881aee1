//! The duration of each stage, the use of the cores in it, and the costs of a hop.

use std::collections::BTreeMap;

use sablewire_audit::{CpuTimes, HostProfile, ProcessUsage, SentCounts, Stage, StageUsage};
use serde::{Deserialize, Serialize};

use super::Context;
use crate::statistics::{compute_ratio, get_percentile};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageTiming {
    pub stage: Stage,
    /// From the stage's start until half, 90% and all of the hosts had finished their part of it.
    pub finish_ms: [u64; 3],
    pub last_host: String,
    /// Until the next stage started, on the host where that was longest.
    pub duration_ms: u64,
    pub shares: Shares,
    /// The mean number of cores that each kind of process used.
    pub node_cores: f64,
    pub host_daemon_cores: f64,
    pub ledger_cores: f64,
    pub launcher_cores: f64,
    pub ticks_per_second: Option<f64>,
}

/// The first five are fractions of the cores' time, and sum to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shares {
    pub computing: f64,
    pub kernel: f64,
    pub disk: f64,
    pub stolen: f64,
    pub idle: f64,
    /// The mean number of the run's threads that waited for each core.
    pub run_queue: f64,
}

/// From time 0 to the end of the drain, over all HTLCs sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HopCosts {
    pub message_count: Option<f64>,
    pub proof_count: Option<f64>,
    pub record_count: Option<f64>,
    pub tcp_segment_count: Option<f64>,
    pub packet_count: Option<f64>,
    pub sent_bytes: Option<f64>,
    pub wake_count: Option<f64>,
    pub written_bytes: Option<f64>,
    pub run_queue_us: Option<f64>,
}

impl Shares {
    pub(crate) const LABELS: [&str; 5] = ["computing", "kernel", "disk", "stolen", "idle"];

    pub(crate) fn from_times(times: impl Iterator<Item = CpuTimes>, run_queue_us: u64) -> Self {
        let sums = times.fold([0; 5], |sums, times| std::array::from_fn(|index| sums[index] + times.to_array()[index]));
        let compute_share = |time_ms| compute_ratio(time_ms, sums.iter().sum()).unwrap_or(0.0);
        let [computing, kernel, disk, stolen, idle] = sums.map(compute_share);
        Self { computing, kernel, disk, stolen, idle, run_queue: compute_share(run_queue_us / 1000) }
    }

    pub(crate) fn to_array(self) -> [f64; 5] {
        [self.computing, self.kernel, self.disk, self.stolen, self.idle]
    }
}

/// Uses the first and the last of `ticks`, which are pairs of a `time_ms` and a tick.
pub(crate) fn compute_tick_rate(ticks: &[(u64, u64)]) -> Option<f64> {
    let ((first_ms, first_tick), (last_ms, last_tick)) = (ticks.first()?, ticks.last()?);
    compute_ratio(1000 * last_tick.saturating_sub(*first_tick), last_ms.saturating_sub(*first_ms))
}

impl StageTiming {
    pub(super) fn build_all(context: &Context) -> Vec<Self> {
        let Context { scenario, hosts, .. } = context;
        let mut stages = vec![Self::build(context, Stage::Launch, hosts.iter().map(|host| host.ready_ms).collect())];
        for ((stage, range_ms), finish_times_ms) in
            Stage::list_load_stages(scenario).into_iter().zip(&context.rows.finish_times_ms)
        {
            let ticks = &hosts[0].ticks;
            // The samples from the last one before the stage through the first one after it.
            let first_index = ticks.partition_point(|(time_ms, _)| *time_ms <= range_ms.start).saturating_sub(1);
            let end_index = ticks.len().min(ticks.partition_point(|(time_ms, _)| *time_ms < range_ms.end) + 1);
            let ticks = ticks.get(first_index..end_index).unwrap_or_default();
            let timing = Self::build(context, stage, finish_times_ms.clone());
            stages.push(Self { ticks_per_second: compute_tick_rate(ticks), ..timing });
        }
        let duration_ms = scenario.compute_duration_ms();
        let drain_times = hosts.iter().map(|host| host.finished_ms.saturating_sub(duration_ms));
        stages.push(Self::build(context, Stage::Drain, drain_times.collect()));
        let collection_times =
            hosts.iter().map(|host| host.find_stage(Stage::Collection).map_or(0, |usage| usage.duration_ms));
        stages.push(Self::build(context, Stage::Collection, collection_times.collect()));
        stages
    }

    /// `finish_times_ms` has one value for each host.
    fn build(context: &Context, stage: Stage, mut finish_times_ms: Vec<u64>) -> Self {
        let last = finish_times_ms.iter().zip(context.hosts).max_by_key(|(time_ms, _)| **time_ms);
        let last_host = last.expect("a run has a host").1.name.clone();
        finish_times_ms.sort_unstable();
        let usages: Vec<_> = context.hosts.iter().filter_map(|host| host.find_stage(stage)).collect();
        let count_cores = |select: fn(&StageUsage) -> ProcessUsage| {
            let cores = usages.iter().filter_map(|usage| compute_ratio(select(usage).cpu_us, 1000 * usage.duration_ms));
            cores.fold(0.0, |sum, cores| sum + cores)
        };
        Self {
            stage,
            finish_ms: [50, 90, 100].map(|percentage| get_percentile(&finish_times_ms, percentage)),
            last_host,
            duration_ms: usages.iter().map(|usage| usage.duration_ms).max().unwrap_or(0),
            shares: context.compute_shares(HostProfile::list_core_owners(context.hosts), stage),
            node_cores: count_cores(|usage| usage.nodes),
            host_daemon_cores: count_cores(|usage| usage.host_daemon),
            ledger_cores: count_cores(|usage| usage.ledger),
            launcher_cores: count_cores(|usage| usage.launcher),
            ticks_per_second: None,
        }
    }
}

impl HopCosts {
    pub(super) fn build(context: &Context, hop_count: u64) -> Self {
        let Context { hosts, records, .. } = context;
        let is_counted = |usage: &&StageUsage| !matches!(usage.stage, Stage::Launch | Stage::Collection);
        let usages = hosts.iter().flat_map(|host| &host.stages).filter(is_counted);
        let processes: ProcessUsage = usages.map(StageUsage::sum_processes).sum();
        let machines: BTreeMap<_, _> = hosts.iter().map(|host| (&host.machine, &host.stages)).collect();
        let compute_sent = |select: fn(SentCounts) -> u64| {
            let usages = machines.values().copied().flatten().filter(is_counted);
            compute_ratio(usages.map(|usage| select(usage.machine.sent)).sum(), hop_count)
        };
        let totals = records.nodes.iter().map(|node| &node.totals);
        Self {
            message_count: compute_ratio(
                hosts.iter().map(|host| host.message_count).sum(),
                hosts.iter().map(|host| host.add_count).sum(),
            ),
            proof_count: compute_ratio(totals.clone().map(|totals| totals.signed_proof_count).sum(), hop_count),
            record_count: compute_ratio(totals.map(|totals| totals.wal_record_count).sum(), hop_count),
            tcp_segment_count: compute_sent(|sent| sent.tcp_segment_count),
            packet_count: compute_sent(|sent| sent.packet_count),
            sent_bytes: compute_sent(|sent| sent.byte_count),
            wake_count: compute_ratio(processes.wake_count, hop_count),
            written_bytes: compute_ratio(processes.written_bytes, hop_count),
            run_queue_us: compute_ratio(processes.run_queue_us, hop_count),
        }
    }
}
