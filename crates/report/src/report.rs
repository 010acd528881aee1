//! The contents of `report.json`.

use std::{collections::BTreeMap, ops::Range};

use sablewire_audit::{
    Audit, ResourceSample, RevenueSample, Row, Rows, RunInfo, RunRecords, VictimSuccess, audit_rows,
    measure_victim_success,
};
use sablewire_scenario::{NodeIndex, PhaseName, Scenario};
use serde::{Deserialize, Serialize};

use crate::{
    availability::Availability,
    denied_revenue::measure_denied_revenue_msat,
    format::{format_optional, format_percentage},
    statistics::{Group, GroupCounter, GroupStatistics, Latency, compute_ratio},
    timing::Timing,
};

const MIN_HONEST_SUCCESS_RATE: f64 = 0.95;

/// Returns the highest p50 and p99 latency in milliseconds with which the main figure counts.
pub(crate) fn get_latency_limits(scenario: &Scenario) -> (Option<u64>, u64) {
    match &scenario.placement.regions {
        Some(regions) if regions.round_trip_ms.len() > 1 => (Some(500), 1000),
        _ => (None, 250),
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub scenario_name: String,
    pub seed: u64,
    pub tick_ms: u64,
    pub node_count: usize,
    pub channel_count: usize,
    pub attacker_count: usize,
    pub target_channel_count: usize,
    pub fault_count: usize,
    #[serde(flatten)]
    pub run: RunInfo,
    /// `None` without an attack phase.
    pub main_figure: Option<MainFigure>,
    pub victim_success: VictimSuccess,
    /// The fees that attackers paid, ledger fees included, less the fees that they earned.
    pub attacker_net_cost_msat: i64,
    /// The target channels' success fees for the payments that the attack has made fail. `None` without an attack phase.
    pub denied_revenue_msat: Option<u64>,
    pub force_close_count: u64,
    /// The HTLCs that all nodes sent, for every class and attempt.
    pub hop_count: u64,
    /// `None` for a simulation.
    pub resources: Option<ResourceReport>,
    pub phases: BTreeMap<PhaseName, PeriodReport>,
    /// All rows. Its revenue includes the drain.
    pub total: PeriodReport,
    pub audit: Audit,
    /// `None` in the report of an earlier release.
    pub availability: Option<Availability>,
    /// `None` for a simulation.
    pub timing: Option<Timing>,
}

/// Honest payments settled per second in the attack phase. It counts only if every condition is met.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MainFigure {
    pub honest_settled_per_second: f64,
    pub is_valid: bool,
    pub conditions: Vec<Condition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub requirement: String,
    pub measured: String,
    pub is_met: bool,
}

/// A row belongs to the period of its `time_ms`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeriodReport {
    pub start_ms: u64,
    pub duration_ms: u64,
    /// Has every group.
    pub classes: BTreeMap<Group, GroupStatistics>,
    pub target_revenue: Revenue,
    pub attacker_fee_paid_msat: u64,
    pub mean_cpu_cores: Option<f64>,
    /// Of all nodes together.
    pub peak_memory_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revenue {
    pub success_fee_msat: u64,
    pub upfront_fee_msat: u64,
}

/// CPU time from time 0 to the end of the drain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResourceReport {
    pub node_cpu_ms: u64,
    pub ledger_cpu_ms: u64,
    pub launcher_cpu_ms: u64,
    /// All three CPU times over `hop_count`.
    pub cpu_per_hop_us: Option<f64>,
    /// Private memory at the network's peak.
    pub mean_node_memory_bytes: Option<u64>,
    pub max_node_memory_bytes: Option<u64>,
}

/// Sums the rows of one period.
struct PeriodCounter {
    range_ms: Range<u64>,
    /// In the order of `Group::ALL`.
    groups: [GroupCounter; Group::ALL.len()],
    attacker_fee_paid_msat: u64,
}

impl Report {
    /// Audits `records` and computes the report, without any I/O.
    pub fn build(scenario: &Scenario, records: &RunRecords) -> Self {
        Self::build_with_rows(scenario, records, Rows::from_records(scenario, records))
    }

    pub(crate) fn build_with_rows(scenario: &Scenario, records: &RunRecords, rows: Rows) -> Self {
        let node_count = scenario.topology.node_count();
        let mut is_attacker = vec![false; node_count];
        scenario.attackers.iter().for_each(|&node| is_attacker[node as usize] = true);
        let (names, mut ranges_ms): (Vec<_>, Vec<_>) = scenario.list_phase_ranges().into_iter().unzip();
        ranges_ms.push(0..scenario.compute_duration_ms());
        let create_counter =
            |range_ms| PeriodCounter { range_ms, groups: Default::default(), attacker_fee_paid_msat: 0 };
        let (mut counters, is_victim) =
            (Vec::from_iter(ranges_ms.into_iter().map(create_counter)), scenario.build_victim_filter());
        rows.visit(|row| {
            let (is_victim, is_attacker) = (is_victim(row.payment), is_attacker[row.payment.sender as usize]);
            counters.iter_mut().for_each(|counter| counter.add_row(&row, is_victim, is_attacker));
        });
        let mut periods = counters.into_iter().map(|counter| PeriodReport::build(counter, records));
        let mut total = periods.next_back().expect("the last period is the whole run");
        let phases = names.into_iter().zip(periods).collect();
        total.target_revenue = Revenue::default();
        let target_nodes = scenario.list_target_nodes();
        let mut attacker_net_cost_msat = total.attacker_fee_paid_msat as i64;
        for record in &records.nodes {
            let revenue = Revenue {
                success_fee_msat: record.totals.success_fee_earned_msat.0,
                upfront_fee_msat: record.totals.upfront_fee_earned_msat.0,
            };
            if is_attacker[record.node as usize] {
                attacker_net_cost_msat += record.ledger_fee_paid_msat.0 as i64 - revenue.total_msat() as i64;
            } else if target_nodes.contains(&record.node) {
                total.target_revenue.success_fee_msat += revenue.success_fee_msat;
                total.target_revenue.upfront_fee_msat += revenue.upfront_fee_msat;
            }
        }

        let audit = audit_rows(scenario, records, rows);
        let victim_success = measure_victim_success(scenario, rows);
        let hop_count = records.nodes.iter().map(|record| record.totals.outgoing_add_count).sum();
        let report = Self {
            scenario_name: scenario.name.clone(),
            seed: scenario.seed,
            tick_ms: scenario.tick_ms,
            node_count,
            channel_count: scenario.topology.channels.len(),
            attacker_count: scenario.attackers.len(),
            target_channel_count: scenario.target_channels.len(),
            fault_count: scenario.faults.len(),
            run: records.run.clone(),
            main_figure: MainFigure::build(scenario, &phases, &victim_success, &audit),
            victim_success,
            attacker_net_cost_msat,
            denied_revenue_msat: measure_denied_revenue_msat(scenario, rows),
            force_close_count: records.ledger.transaction_counts.force_close,
            hop_count,
            resources: ResourceReport::build(&records.samples.resources, hop_count, node_count),
            phases,
            total,
            audit,
            availability: Some(Availability::build(scenario, rows)),
            timing: None,
        };
        Self { timing: Timing::build(scenario, records, rows, &report), ..report }
    }

    pub fn get_statistics(&self, phase: PhaseName, group: Group) -> Option<&GroupStatistics> {
        self.phases.get(&phase)?.classes.get(&group)
    }
}

impl MainFigure {
    fn build(
        scenario: &Scenario,
        phases: &BTreeMap<PhaseName, PeriodReport>,
        victims: &VictimSuccess,
        audit: &Audit,
    ) -> Option<Self> {
        let honest_settled_per_second = phases.get(&PhaseName::Attack)?.classes[&Group::Honest].settled_per_second;
        let honest = || phases.values().map(|phase| &phase.classes[&Group::Honest]);
        let success_rate = honest().filter_map(|statistics| statistics.success_rate).reduce(f64::min);
        let check_latency = |percentage: u8, select: fn(Latency) -> u64, limit_ms: u64| {
            let latency_ms = honest().filter_map(|statistics| statistics.latency.map(select)).max();
            Condition {
                requirement: format!("honest p{percentage} latency at most {limit_ms} ms in each phase"),
                measured: format_optional(latency_ms, |latency_ms| format!("{latency_ms} ms")),
                is_met: latency_ms.is_some_and(|latency_ms| latency_ms <= limit_ms),
            }
        };
        let (max_p50_ms, max_p99_ms) = get_latency_limits(scenario);
        let violation_count: u64 = audit.promises.iter().map(|promise| promise.violation_count).sum();
        let mut conditions = vec![
            Condition {
                requirement: format!("honest success at least {:.0}% in each phase", MIN_HONEST_SUCCESS_RATE * 100.0),
                measured: format_percentage(success_rate),
                is_met: success_rate.is_some_and(|rate| rate >= MIN_HONEST_SUCCESS_RATE),
            },
            check_latency(99, |latency| latency.p99_ms, max_p99_ms),
            Condition {
                requirement: "victims keep at least 90% of their success".into(),
                measured: format_percentage(victims.ratio),
                is_met: victims.is_promise_kept(),
            },
            Condition {
                requirement: "no audit violation".into(),
                measured: violation_count.to_string(),
                is_met: violation_count == 0,
            },
        ];
        conditions.extend(max_p50_ms.map(|limit_ms| check_latency(50, |latency| latency.p50_ms, limit_ms)));
        Some(Self {
            honest_settled_per_second,
            is_valid: conditions.iter().all(|condition| condition.is_met),
            conditions,
        })
    }
}

impl PeriodCounter {
    fn add_row(&mut self, row: &Row, is_victim: bool, is_attacker: bool) {
        if !self.range_ms.contains(&row.payment.time_ms) {
            return;
        }
        let counters =
            self.groups.iter_mut().zip(Group::ALL).filter(|(_, group)| group.contains(row.payment, is_victim));
        counters.for_each(|(counter, _)| counter.add_row(row));
        if is_attacker {
            self.attacker_fee_paid_msat += (row.result.success_fee_msat + row.result.upfront_fee_msat).0;
        }
    }
}

impl PeriodReport {
    fn build(counter: PeriodCounter, records: &RunRecords) -> Self {
        let PeriodCounter { range_ms: Range { start: start_ms, end: end_ms }, groups, attacker_fee_paid_msat } =
            counter;
        let duration_ms = end_ms - start_ms;
        let samples = &records.samples.resources;
        let find_nearest = |time_ms: u64| samples.iter().min_by_key(|sample| sample.time_ms.abs_diff(time_ms));
        let bounds = find_nearest(start_ms).zip(find_nearest(end_ms));
        Self {
            start_ms,
            duration_ms,
            classes: Group::ALL
                .into_iter()
                .zip(groups.map(|counter| counter.compute_statistics(duration_ms)))
                .collect(),
            target_revenue: Revenue::from_samples(&records.samples.revenue, start_ms, end_ms),
            attacker_fee_paid_msat,
            mean_cpu_cores: bounds.and_then(|(first, last)| {
                compute_ratio(compute_cpu_ms(first, last).iter().sum(), last.time_ms - first.time_ms)
            }),
            peak_memory_bytes: bounds.and_then(|(first, last)| {
                let period_samples =
                    samples.iter().filter(|sample| (first.time_ms..=last.time_ms).contains(&sample.time_ms));
                period_samples.filter_map(|sample| sample.node_memory_bytes).max()
            }),
        }
    }
}

impl Revenue {
    pub fn total_msat(&self) -> u64 {
        self.success_fee_msat + self.upfront_fee_msat
    }

    /// Sums each node's earnings between its samples nearest to `start_ms` and to `end_ms`.
    fn from_samples(samples: &[RevenueSample], start_ms: u64, end_ms: u64) -> Self {
        let mut bounds_by_node: BTreeMap<NodeIndex, [&RevenueSample; 2]> = BTreeMap::new();
        for sample in samples {
            let bounds = bounds_by_node.entry(sample.node).or_insert([sample; 2]);
            for (nearest, time_ms) in bounds.iter_mut().zip([start_ms, end_ms]) {
                if sample.time_ms.abs_diff(time_ms) < nearest.time_ms.abs_diff(time_ms) {
                    *nearest = sample;
                }
            }
        }
        let mut revenue = Self::default();
        for [first, last] in bounds_by_node.into_values() {
            revenue.success_fee_msat += last.success_fee_earned_msat.saturating_sub(first.success_fee_earned_msat).0;
            revenue.upfront_fee_msat += last.upfront_fee_earned_msat.saturating_sub(first.upfront_fee_earned_msat).0;
        }
        revenue
    }
}

impl ResourceReport {
    fn build(samples: &[ResourceSample], hop_count: u64, node_count: usize) -> Option<Self> {
        let cpu_ms @ [node_cpu_ms, ledger_cpu_ms, launcher_cpu_ms] = compute_cpu_ms(samples.first()?, samples.last()?);
        let peak_memory_bytes = samples.iter().filter_map(|sample| sample.node_memory_bytes).max();
        Some(Self {
            node_cpu_ms,
            ledger_cpu_ms,
            launcher_cpu_ms,
            cpu_per_hop_us: compute_ratio(1000 * cpu_ms.iter().sum::<u64>(), hop_count),
            mean_node_memory_bytes: peak_memory_bytes.map(|bytes| bytes / node_count as u64),
            max_node_memory_bytes: samples.iter().filter_map(|sample| sample.max_node_memory_bytes).max(),
        })
    }
}

/// Returns the CPU time of the nodes, the ledger and the launcher between two samples.
pub(crate) fn compute_cpu_ms(first: &ResourceSample, last: &ResourceSample) -> [u64; 3] {
    [
        last.node_cpu_ms.saturating_sub(first.node_cpu_ms),
        last.ledger_cpu_ms.saturating_sub(first.ledger_cpu_ms),
        last.launcher_cpu_ms.saturating_sub(first.launcher_cpu_ms),
    ]
}
