//! Scores the payments that have a healthy route apart from the others.

use std::{collections::BTreeMap, ops::Range};

use foldhash::HashMap;
use sablewire_audit::{Row, Rows};
use sablewire_proto::ledger::DEFAULT_LEASE_MS;
use sablewire_scenario::{Fault, FaultAction, NodeIndex, Payment, Scenario, files::values::format_variant};
use serde::{Deserialize, Serialize};

use crate::{
    format::*,
    histogram::Histogram,
    statistics::{Latency, compute_net_latency_ms, compute_ratio},
};

/// A payment that settles later counts as failed.
const SUCCESS_DEADLINE_MS: u64 = 10_000;
const MIN_SUCCESS_RATE: f64 = 0.999;
const MAX_OUTAGE_P99_MS: u64 = 2000;
/// A payment that starts this long before a fault can still be in flight, and a node needs this long after it to use
/// its channels again.
const FAULT_MARGIN_MS: u64 = 1000;
const MAX_SERIES_GAP_MS: u64 = 20_000;
const MIN_SERIES_LENGTH: usize = 3;

/// The values of `time_ms` for which no healthy route includes `node`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outage {
    pub node: NodeIndex,
    pub range_ms: Range<u64>,
}

/// Over the honest rows with outcome `settle`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Availability {
    pub total: RouteScores,
    /// Each second in which a row starts, from 0.
    pub seconds: Vec<(u64, RouteScores)>,
    /// One for each fault, over the rows that start during it.
    pub faults: Vec<FaultScores>,
    /// One for each series of faults, over the rows from the start of its first to the end of its last.
    #[serde(default)]
    pub fault_series: Vec<FaultSeries>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RouteScores {
    pub healthy: Score,
    pub other: Score,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Score {
    pub row_count: u64,
    /// The share of the rows that settled within 10 s, net of holds.
    pub success_rate: Option<f64>,
    pub latency: Option<Latency>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultScores {
    pub time_ms: u64,
    pub duration_ms: u64,
    pub action: FaultAction,
    pub target: String,
    #[serde(flatten)]
    pub scores: RouteScores,
}

/// Three or more faults with one action and one target, each at most 20 s after the previous one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultSeries {
    pub fault_count: usize,
    #[serde(flatten)]
    pub period: FaultScores,
}

/// Returns each series as one fault that spans it, with the number of its faults.
fn list_fault_series(scenario: &Scenario) -> Vec<(Fault, usize)> {
    let mut faults = scenario.faults.clone();
    faults.sort_by_cached_key(|fault| (scenario.format_fault_target(fault.target), fault.action as u8, fault.time_ms));
    let all_series = faults.chunk_by(|first, second| {
        (first.target, first.action) == (second.target, second.action)
            && second.time_ms <= first.compute_end_ms() + MAX_SERIES_GAP_MS
    });
    let merge_faults = |series: &[Fault]| {
        let end_ms = series.iter().map(Fault::compute_end_ms).fold(0, u64::max);
        (Fault { duration_ms: end_ms - series[0].time_ms, ..series[0] }, series.len())
    };
    all_series.filter(|series| series.len() >= MIN_SERIES_LENGTH).map(merge_faults).collect()
}

pub(crate) fn list_outages(scenario: &Scenario) -> impl Iterator<Item = Outage> {
    scenario.list_node_faults().map(|(node, fault)| {
        let lease_ms = if fault.action.loses_history() { DEFAULT_LEASE_MS } else { 0 };
        let end_ms = fault.compute_end_ms() + lease_ms + FAULT_MARGIN_MS;
        Outage { node, range_ms: fault.time_ms.saturating_sub(FAULT_MARGIN_MS)..end_ms }
    })
}

/// The connected components between two changes of the outages.
struct Components {
    start_ms: u64,
    /// The nodes outside the largest component, each with the label of its own, or `None` during its outage.
    labels: HashMap<NodeIndex, Option<NodeIndex>>,
}

/// Returns a test of whether a row's given route, or else any path between its endpoints, avoids every node that has an
/// outage at its `time_ms`. The row's result has no part in that.
fn build_health_filter(scenario: &Scenario, outages: impl IntoIterator<Item = Outage>) -> impl Fn(&Payment) -> bool {
    let mut changes = BTreeMap::from([(0, Vec::new())]);
    for Outage { node, range_ms } in outages {
        changes.entry(range_ms.start).or_default().push((node, 1));
        changes.entry(range_ms.end).or_default().push((node, -1));
    }
    let mut outage_counts = vec![0; scenario.topology.node_count()];
    let build_components = |(start_ms, changes): (u64, Vec<(NodeIndex, i32)>)| {
        changes.into_iter().for_each(|(node, change)| outage_counts[node as usize] += change);
        let is_up = |node: NodeIndex| outage_counts[node as usize] == 0;
        let labels = scenario.topology.label_components(|channel| channel.nodes.into_iter().all(is_up));
        let mut sizes = vec![0; labels.len()];
        labels.iter().for_each(|&label| sizes[label as usize] += 1);
        let largest_label = (0..).zip(sizes).max_by_key(|(_, size)| *size).map(|(label, _)| label);
        let labels = (0..).zip(labels).map(|(node, label)| (node, is_up(node).then_some(label)));
        Components {
            start_ms,
            labels: labels.filter(|(_, label)| label.is_none() || *label != largest_label).collect(),
        }
    };
    let periods: Vec<_> = changes.into_iter().map(build_components).collect();
    move |payment| {
        let labels = &periods[periods.partition_point(|period| period.start_ms <= payment.time_ms) - 1].labels;
        let is_up = |node: &NodeIndex| labels.get(node) != Some(&None);
        is_up(&payment.sender)
            && match &payment.route {
                Some(route) => route.iter().all(is_up),
                None => labels.get(&payment.sender) == labels.get(&payment.receiver),
            }
    }
}

/// Returns for each `row_index` whether the row has a healthy route.
pub fn find_healthy_rows(scenario: &Scenario, outages: impl IntoIterator<Item = Outage>) -> Vec<bool> {
    scenario.payments.iter().map(build_health_filter(scenario, outages)).collect()
}

#[derive(Default)]
struct ScoreCounter {
    row_count: u64,
    success_count: u64,
    latencies_ms: Histogram,
}

impl ScoreCounter {
    fn add_row(&mut self, row: &Row) {
        self.row_count += 1;
        if let Some(latency_ms) = compute_net_latency_ms(row) {
            self.success_count += u64::from(row.result.is_settled() && latency_ms <= SUCCESS_DEADLINE_MS);
            self.latencies_ms.add_value(latency_ms);
        }
    }
}

impl Score {
    fn compute<'a>(counters: impl Iterator<Item = &'a ScoreCounter>) -> Self {
        let mut sum = ScoreCounter::default();
        for counter in counters {
            sum.row_count += counter.row_count;
            sum.success_count += counter.success_count;
            sum.latencies_ms.add_histogram(&counter.latencies_ms);
        }
        let ScoreCounter { row_count, success_count, latencies_ms } = sum;
        Self {
            row_count,
            success_rate: compute_ratio(success_count, row_count),
            latency: Latency::from_histogram(&latencies_ms),
        }
    }

    fn format_cells(&self) -> [String; 4] {
        [
            format_integer(self.row_count),
            format_optional(self.success_rate, |rate| format!("{:.2}%", (rate * 1e4 + 1e-9).floor() / 100.0)),
            format_optional(self.latency, |latency| format_integer(latency.p50_ms)),
            format_optional(self.latency, |latency| format_integer(latency.p99_ms)),
        ]
    }

    fn is_target_met(&self) -> bool {
        self.success_rate.is_none_or(|rate| rate >= MIN_SUCCESS_RATE)
            && self.latency.is_none_or(|latency| latency.p99_ms <= MAX_OUTAGE_P99_MS)
    }
}

impl Availability {
    pub(crate) fn build(scenario: &Scenario, rows: Rows) -> Self {
        let is_healthy = build_health_filter(scenario, list_outages(scenario));
        let mut bounds_ms: Vec<_> =
            scenario.faults.iter().flat_map(|fault| [fault.time_ms, fault.compute_end_ms()]).chain([0]).collect();
        bounds_ms.sort_unstable();
        // By the start of a period that lies within one second, and within or outside each fault. Then by `is_healthy`.
        let mut counters = BTreeMap::<u64, [ScoreCounter; 2]>::new();
        rows.visit(|row @ Row { payment, .. }| {
            let bound_ms = bounds_ms[bounds_ms.partition_point(|bound_ms| *bound_ms <= payment.time_ms) - 1];
            let counters = counters.entry(bound_ms.max(payment.time_ms / 1000 * 1000)).or_default();
            if payment.is_honest_settle() {
                counters[usize::from(is_healthy(payment))].add_row(&row);
            }
        });
        let compute_scores = |range_ms: Range<u64>| {
            let [other, healthy] = [0, 1]
                .map(|index| Score::compute(counters.range(range_ms.clone()).map(|(_, counters)| &counters[index])));
            RouteScores { healthy, other }
        };
        let mut seconds: Vec<_> = counters.keys().map(|start_ms| start_ms / 1000).collect();
        seconds.dedup();
        let score_fault = |fault: &Fault| FaultScores {
            time_ms: fault.time_ms,
            duration_ms: fault.duration_ms,
            action: fault.action,
            target: scenario.format_fault_target(fault.target),
            scores: compute_scores(fault.time_ms..fault.compute_end_ms()),
        };
        let fault_series = list_fault_series(scenario).into_iter();
        Self {
            total: compute_scores(0..u64::MAX),
            seconds: seconds
                .into_iter()
                .map(|second| (second, compute_scores(second * 1000..(second + 1) * 1000)))
                .collect(),
            faults: scenario.faults.iter().map(score_fault).collect(),
            fault_series: fault_series
                .map(|(fault, fault_count)| FaultSeries { fault_count, period: score_fault(&fault) })
                .collect(),
        }
    }

    /// Returns whether every fault has met the target, with a sentence that says so. It is `None` without faults.
    pub(crate) fn describe_verdict(&self) -> Option<(bool, String)> {
        let missed_count = self.faults.iter().filter(|fault| !fault.scores.healthy.is_target_met()).count();
        let series = self.fault_series.iter();
        let met_series_count = series.clone().filter(|series| series.period.scores.healthy.is_target_met()).count();
        let series_text = match series.len() {
            0 => String::new(),
            count => format!(", and {met_series_count} of {count} series of faults,"),
        };
        let text = format!(
            "{} of {} faults{series_text} met the target: of the payments with a healthy route, {:.1}% settle within {} s, \
             with a p99 of at most {} s",
            self.faults.len() - missed_count,
            self.faults.len(),
            MIN_SUCCESS_RATE * 100.0,
            SUCCESS_DEADLINE_MS / 1000,
            MAX_OUTAGE_P99_MS / 1000,
        );
        (!self.faults.is_empty()).then_some((missed_count == 0, text))
    }

    /// Returns the whole run, the worst `max_fault_count` series, and as many single faults.
    pub(crate) fn build_table(&self, max_fault_count: usize) -> Table {
        let series = self.fault_series.iter().map(|series| (&series.period, series.fault_count));
        let mut faults: Vec<_> = series.chain(self.faults.iter().map(|fault| (fault, 1))).collect();
        faults.sort_by_key(|(FaultScores { scores: RouteScores { healthy, .. }, .. }, fault_count)| {
            (
                *fault_count == 1,
                healthy.is_target_met(),
                std::cmp::Reverse(healthy.latency.map(|latency| latency.p99_ms)),
            )
        });
        let series_count = self.fault_series.len();
        let single_faults = faults.split_off(series_count).into_iter().take(max_fault_count);
        let periods = faults.into_iter().take(max_fault_count).chain(single_faults).map(|(fault, fault_count)| {
            let [start, end] = [fault.time_ms, fault.time_ms + fault.duration_ms].map(|time_ms| time_ms as f64 / 1e3);
            let target = sablewire_scenario::files::values::escape_control_characters(&fault.target);
            let times = if fault_count > 1 { format!(" {fault_count} times") } else { String::new() };
            (format!("{} {target}{times}, {start:.1} to {end:.1} s", format_variant(fault.action)), fault.scores)
        });
        let rows = [("whole run".to_owned(), self.total)].into_iter().chain(periods).map(|(label, scores)| {
            [label].into_iter().chain(scores.healthy.format_cells()).chain(scores.other.format_cells()).collect()
        });
        let header =
            ["Period", "Healthy route", "In 10 s", "p50 ms", "p99 ms", "Others", "In 10 s", "p50 ms", "p99 ms"];
        Table::new(&header, 1..header.len(), rows)
    }
}
