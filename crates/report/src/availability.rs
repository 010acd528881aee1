//! Scores the payments that have a healthy route apart from the others.

use std::ops::Range;

use sablewire_proto::ledger::DEFAULT_LEASE_MS;
use sablewire_scenario::{FaultAction, NodeIndex, Outcome, PaymentClass, Scenario, files::values::format_variant};
use serde::{Deserialize, Serialize};

use crate::{
    format::*,
    statistics::{Latency, Row, compute_ratio, select_rows},
};

/// A payment that settles later counts as failed.
const SUCCESS_DEADLINE_MS: u64 = 10_000;
const MIN_SUCCESS_RATE: f64 = 0.999;
const MAX_OUTAGE_P99_MS: u64 = 2000;
/// A payment that starts this long before a fault can still be in flight, and a node needs this long after it to use
/// its channels again.
const FAULT_MARGIN_MS: u64 = 1000;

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

pub(crate) fn list_outages(scenario: &Scenario) -> impl Iterator<Item = Outage> {
    scenario.list_node_faults().map(|(node, fault)| {
        let lease_ms = if fault.action.loses_history() { DEFAULT_LEASE_MS } else { 0 };
        let end_ms = fault.compute_end_ms() + lease_ms + FAULT_MARGIN_MS;
        Outage { node, range_ms: fault.time_ms.saturating_sub(FAULT_MARGIN_MS)..end_ms }
    })
}

/// Returns for each `row_index` whether its given route, or else any path between its endpoints, avoids every node
/// that has an outage at its `time_ms`. The row's result has no part in that.
pub fn find_healthy_rows(scenario: &Scenario, outages: impl IntoIterator<Item = Outage>) -> Vec<bool> {
    let list_changes = |Outage { node, range_ms }| [(range_ms.start, node, 1), (range_ms.end, node, -1)];
    let mut changes: Vec<_> = outages.into_iter().flat_map(list_changes).collect();
    changes.sort_unstable();
    let mut changes = changes.into_iter().peekable();
    let (mut outage_counts, mut components) = (vec![0; scenario.topology.node_count()], None);
    let mut is_healthy = vec![false; scenario.payments.len()];
    for row_index in scenario.list_rows_by_time() {
        let payment = &scenario.payments[row_index];
        while let Some((_, node, change)) = changes.next_if(|(time_ms, ..)| *time_ms <= payment.time_ms) {
            outage_counts[node as usize] += change;
            components = None;
        }
        let is_up = |node: &NodeIndex| outage_counts[*node as usize] == 0;
        is_healthy[row_index] = is_up(&payment.sender)
            && match &payment.route {
                Some(route) => route.iter().all(is_up),
                None => {
                    let label_components =
                        || scenario.topology.label_components(|channel| channel.nodes.iter().all(is_up));
                    let labels = components.get_or_insert_with(label_components);
                    labels[payment.sender as usize] == labels[payment.receiver as usize]
                }
            };
    }
    is_healthy
}

impl Score {
    fn compute(rows: &[Row]) -> Self {
        let is_success = |row: &&Row| row.result.is_settled() && row.compute_net_latency_ms() <= SUCCESS_DEADLINE_MS;
        let (row_count, success_count) = (rows.len() as u64, rows.iter().filter(is_success).count() as u64);
        Self { row_count, success_rate: compute_ratio(success_count, row_count), latency: Latency::from_rows(rows) }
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
    pub(crate) fn build(scenario: &Scenario, rows: &[Row]) -> Self {
        let is_healthy = find_healthy_rows(scenario, list_outages(scenario));
        let compute_scores = |rows: &[Row]| {
            let (healthy, other): (Vec<_>, Vec<_>) = (rows.iter().copied())
                .filter(|row| (row.payment.class, row.payment.outcome) == (PaymentClass::Honest, Outcome::Settle))
                .partition(|row| is_healthy[row.index]);
            RouteScores { healthy: Score::compute(&healthy), other: Score::compute(&other) }
        };
        let get_second = |row: &Row| row.payment.time_ms / 1000;
        let seconds = rows.chunk_by(|first, second| get_second(first) == get_second(second));
        let faults = scenario.faults.iter().map(|fault| FaultScores {
            time_ms: fault.time_ms,
            duration_ms: fault.duration_ms,
            action: fault.action,
            target: scenario.format_fault_target(fault.target),
            scores: compute_scores(select_rows(rows, fault.time_ms, fault.compute_end_ms())),
        });
        Self {
            total: compute_scores(rows),
            seconds: seconds.map(|rows| (get_second(&rows[0]), compute_scores(rows))).collect(),
            faults: faults.collect(),
        }
    }

    /// Returns whether every fault has met the target, with a sentence that says so. It is `None` without faults.
    pub(crate) fn describe_verdict(&self) -> Option<(bool, String)> {
        let missed_count = self.faults.iter().filter(|fault| !fault.scores.healthy.is_target_met()).count();
        let text = format!(
            "{} of {} faults met the target: of the payments with a healthy route, {:.1}% settle within {} s, \
             with a p99 of at most {} s",
            self.faults.len() - missed_count,
            self.faults.len(),
            MIN_SUCCESS_RATE * 100.0,
            SUCCESS_DEADLINE_MS / 1000,
            MAX_OUTAGE_P99_MS / 1000,
        );
        (!self.faults.is_empty()).then_some((missed_count == 0, text))
    }

    /// Returns the whole run and the worst `max_fault_count` faults.
    pub(crate) fn build_table(&self, max_fault_count: usize) -> Table {
        let mut faults: Vec<_> = self.faults.iter().collect();
        faults.sort_by_key(|FaultScores { scores: RouteScores { healthy, .. }, .. }| {
            (healthy.is_target_met(), std::cmp::Reverse(healthy.latency.map(|latency| latency.p99_ms)))
        });
        let periods = faults.into_iter().take(max_fault_count).map(|fault| {
            let [start, end] = [fault.time_ms, fault.time_ms + fault.duration_ms].map(|time_ms| time_ms as f64 / 1e3);
            let target = sablewire_scenario::files::values::escape_control_characters(&fault.target);
            (format!("{} {target}, {start:.1} to {end:.1} s", format_variant(fault.action)), fault.scores)
        });
        let rows = [("whole run".to_owned(), self.total)].into_iter().chain(periods).map(|(label, scores)| {
            [label].into_iter().chain(scores.healthy.format_cells()).chain(scores.other.format_cells()).collect()
        });
        let header =
            ["Period", "Healthy route", "In 10 s", "p50 ms", "p99 ms", "Others", "In 10 s", "p50 ms", "p99 ms"];
        Table::new(&header, 1..header.len(), rows)
    }
}
