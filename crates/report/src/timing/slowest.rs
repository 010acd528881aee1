//! The hosts and the senders with the slowest payments, and why.

use std::cmp::Reverse;

use sablewire_audit::HostProfile;
use sablewire_scenario::NodeIndex;
use serde::{Deserialize, Serialize};

use super::{Context, LatencyParts, Shares, compute_median, main_rows::RowGroup};
use crate::statistics::{Latency, compute_ratio};

/// A host is slower than the median one with this much more stolen time, or this factor in its unit costs.
const STOLEN_SHARE_MARGIN: f64 = 0.05;
const UNIT_COST_FACTOR: f64 = 1.25;
/// A host has more work than the median one from this factor in its CPU time for each core.
const WORK_FACTOR: f64 = 1.15;
const MAX_SATURATED_IDLE_SHARE: f64 = 0.1;
/// A driver's thread that runs or awaits a core for this share of the time has a queue.
const BUSY_DRIVER_SHARE: f64 = 0.5;

/// The first of these that the measurements show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Fault,
    Retries,
    SlowerMachine,
    MoreWork,
    WaitingForCores,
    WaitingForOthers,
}

/// The payments of one host or sender.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    pub row_count: u64,
    pub latency: Option<Latency>,
    /// Those of the rows that are among the whole run's slowest 1%.
    pub slow_row_count: u64,
    /// Of the sampled slow rows.
    pub slow_parts: Option<LatencyParts>,
    /// `None` without slow rows.
    pub cause: Option<Cause>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostTiming {
    pub name: String,
    pub core_count: usize,
    pub node_count: usize,
    pub shares: Shares,
    /// The CPU time of one onion layer and one signature before the launch.
    pub unit_cost_us: f64,
    #[serde(flatten)]
    pub tail: Tail,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SenderTiming {
    pub alias: String,
    pub host: String,
    pub worker_count: usize,
    /// The shares of the time in which its driver's thread ran, and awaited a core.
    pub driver_cpu_share: f64,
    pub driver_run_queue_share: f64,
    #[serde(flatten)]
    pub tail: Tail,
}

impl Tail {
    /// `resource_cause` applies unless faults or retries explain most of the slow rows.
    fn build(
        context: &Context,
        group: &RowGroup,
        includes_sender: impl Fn(NodeIndex) -> bool,
        resource_cause: Cause,
    ) -> Self {
        let slow_latency_ms = context.rows.get_slow_latency_ms();
        let slow_row_count = group.latencies_ms.count_values_from(slow_latency_ms);
        let cause = if 2 * group.interrupted_count > slow_row_count {
            Cause::Fault
        } else if 2 * group.retried_count > slow_row_count {
            Cause::Retries
        } else {
            resource_cause
        };
        Self {
            row_count: group.latencies_ms.count_values_from(0),
            latency: Latency::from_histogram(&group.latencies_ms),
            slow_row_count,
            slow_parts: LatencyParts::build(context, includes_sender, slow_latency_ms..=u64::MAX),
            cause: (slow_row_count > 0).then_some(cause),
        }
    }
}

impl HostTiming {
    pub(super) fn build_all(context: &Context) -> Vec<Self> {
        let hosts = context.hosts;
        let get_shares = |host: &HostProfile| context.compute_shares([host].into_iter(), context.main_stage);
        let get_unit_cost_us =
            |host: &HostProfile| (host.unit_costs.onion_ns + host.unit_costs.signature_ns) as f64 / 1e3;
        let get_work = |host: &HostProfile| {
            let cpu_us = host.find_stage(context.main_stage).map_or(0, |usage| usage.sum_processes().cpu_us);
            cpu_us as f64 / host.core_count as f64
        };
        let median_stolen = compute_median(hosts.iter().map(|host| get_shares(host).stolen));
        let median_unit_cost_us = compute_median(hosts.iter().map(get_unit_cost_us));
        let median_work = compute_median(hosts.iter().map(get_work));
        let build_host = |(host_index, host): (usize, &HostProfile)| {
            let (shares, unit_cost_us) = (get_shares(host), get_unit_cost_us(host));
            let cause = if shares.stolen > median_stolen + STOLEN_SHARE_MARGIN
                || unit_cost_us > UNIT_COST_FACTOR * median_unit_cost_us
            {
                Cause::SlowerMachine
            } else if get_work(host) > WORK_FACTOR * median_work {
                Cause::MoreWork
            } else if shares.idle + shares.disk < MAX_SATURATED_IDLE_SHARE || shares.run_queue >= 1.0 {
                Cause::WaitingForCores
            } else {
                Cause::WaitingForOthers
            };
            let (name, core_count, node_count) = (host.name.clone(), host.core_count, host.nodes.len());
            Self {
                name,
                core_count,
                node_count,
                shares,
                unit_cost_us,
                tail: Tail::build(
                    context,
                    &context.rows.hosts[host_index],
                    |node| context.host_indices[node as usize] == host_index,
                    cause,
                ),
            }
        };
        let mut timings: Vec<_> = hosts.iter().enumerate().map(build_host).collect();
        timings.sort_by_key(|timing| Reverse(timing.tail.latency.map(|latency| latency.p99_ms)));
        timings
    }
}

impl SenderTiming {
    pub(super) fn build_slowest(context: &Context) -> Vec<Self> {
        let build_sender = |&(node, ref group): &(NodeIndex, RowGroup)| {
            let host = &context.hosts[context.host_indices[node as usize]];
            let usage = host.nodes.iter().find(|usage| usage.node == node).copied().unwrap_or_default();
            let duration_us = host.find_stage(context.main_stage).map_or(0, |stage| 1000 * stage.duration_ms);
            let [driver_cpu_share, driver_run_queue_share] =
                [usage.cpu_us, usage.run_queue_us].map(|time_us| compute_ratio(time_us, duration_us).unwrap_or(0.0));
            let cause = if driver_cpu_share + driver_run_queue_share < BUSY_DRIVER_SHARE {
                Cause::WaitingForOthers
            } else if driver_cpu_share >= driver_run_queue_share {
                Cause::MoreWork
            } else {
                Cause::WaitingForCores
            };
            Self {
                alias: context.scenario.topology.get_alias(node).to_owned(),
                host: host.name.clone(),
                worker_count: usage.worker_count,
                driver_cpu_share,
                driver_run_queue_share,
                tail: Tail::build(context, group, |sender| sender == node, cause),
            }
        };
        context.rows.slowest_senders.iter().map(build_sender).collect()
    }
}
