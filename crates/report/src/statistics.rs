//! Success, latency and fees of a set of rows.

use std::collections::BTreeMap;

use sablewire_audit::PaymentResult;
use sablewire_scenario::{Outcome, Payment, PaymentClass, Scenario};
use serde::{Deserialize, Serialize};

/// The three classes, and two subsets of the `honest` class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Group {
    Honest,
    Victim,
    Unendorsed,
    Swap,
    Attack,
}

/// Percentiles in milliseconds, without the receiver's hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latency {
    pub p50_ms: u64,
    pub p99_ms: u64,
    pub max_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupStatistics {
    pub row_count: u64,
    /// The rows with outcome `settle`. The rates and the latency are over these rows, failed ones included.
    pub settle_row_count: u64,
    pub settled_count: u64,
    pub success_rate: Option<f64>,
    pub first_attempt_success_rate: Option<f64>,
    pub latency: Option<Latency>,
    pub settled_per_second: f64,
    /// Of the settled payments.
    pub mean_hop_count: Option<f64>,
    pub attempt_count: u64,
    pub success_fee_msat: u64,
    pub upfront_fee_msat: u64,
    pub failure_counts: BTreeMap<String, u64>,
}

#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub index: usize,
    pub payment: &'a Payment,
    pub result: &'a PaymentResult,
    is_victim: bool,
}

impl Group {
    pub const ALL: [Self; 5] = [Self::Honest, Self::Victim, Self::Unendorsed, Self::Swap, Self::Attack];

    fn contains(self, row: &Row) -> bool {
        let class = row.payment.class;
        match self {
            Self::Honest => class == PaymentClass::Honest,
            Self::Victim => row.is_victim,
            Self::Unendorsed => class == PaymentClass::Honest && !row.payment.is_endorsed(),
            Self::Swap => class == PaymentClass::Swap,
            Self::Attack => class == PaymentClass::Attack,
        }
    }
}

/// Returns whether `payment` is honest, and should settle without a hold.
pub fn is_immediate(payment: &Payment) -> bool {
    (payment.class, payment.outcome, payment.hold_ms) == (PaymentClass::Honest, Outcome::Settle, 0)
}

impl Row<'_> {
    /// As [`is_immediate`], for a row whose result is known.
    pub fn is_immediate(&self) -> bool {
        is_immediate(self.payment) && !self.result.is_unknown()
    }

    /// A `settle` row that failed may never have reached its receiver, so no hold is subtracted.
    pub fn compute_net_latency_ms(&self) -> u64 {
        let was_held = self.result.is_settled();
        self.result.latency_ms.saturating_sub(if was_held { self.payment.hold_ms } else { 0 })
    }
}

/// Returns the rows in the order of `time_ms`.
pub(crate) fn list_rows<'a>(scenario: &'a Scenario, results: &'a [PaymentResult]) -> Vec<Row<'a>> {
    let rows = scenario.payments.iter().zip(results).zip(scenario.find_victims()).enumerate();
    let mut rows: Vec<_> =
        rows.map(|(index, ((payment, result), is_victim))| Row { index, payment, result, is_victim }).collect();
    rows.sort_by_key(|row| row.payment.time_ms);
    rows
}

/// Returns the rows that were sent from `start_ms` up to `end_ms`.
pub(crate) fn select_rows<'a, 'b>(rows: &'a [Row<'b>], start_ms: u64, end_ms: u64) -> &'a [Row<'b>] {
    let [start, end] = [start_ms, end_ms].map(|time_ms| rows.partition_point(|row| row.payment.time_ms < time_ms));
    &rows[start..end]
}

pub(crate) fn compute_ratio(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

impl GroupStatistics {
    pub(crate) fn compute(rows: &[Row], group: Group, duration_ms: u64) -> Self {
        let mut statistics = Self::default();
        let (mut first_attempt_count, mut hop_count, mut latencies_ms) = (0, 0, Vec::new());
        let mut failure_counts: BTreeMap<&str, u64> = BTreeMap::new();
        for row in rows.iter().filter(|row| group.contains(row)) {
            let result = row.result;
            statistics.row_count += 1;
            statistics.attempt_count += u64::from(result.attempt_count);
            statistics.success_fee_msat = statistics.success_fee_msat.saturating_add(result.success_fee_msat.0);
            statistics.upfront_fee_msat = statistics.upfront_fee_msat.saturating_add(result.upfront_fee_msat.0);
            if let Some(reason) = &result.failure_reason {
                *failure_counts.entry(reason).or_default() += 1;
            }
            if row.payment.outcome != Outcome::Settle {
                continue;
            }
            statistics.settle_row_count += 1;
            if !result.is_unknown() {
                latencies_ms.push(row.compute_net_latency_ms());
            }
            if result.is_settled() {
                statistics.settled_count += 1;
                first_attempt_count += u64::from(result.attempt_count == 1);
                hop_count += u64::from(result.hop_count);
            }
        }
        Self {
            success_rate: compute_ratio(statistics.settled_count, statistics.settle_row_count),
            first_attempt_success_rate: compute_ratio(first_attempt_count, statistics.settle_row_count),
            latency: Latency::compute(latencies_ms),
            settled_per_second: compute_ratio(statistics.settled_count * 1000, duration_ms).unwrap_or(0.0),
            mean_hop_count: compute_ratio(hop_count, statistics.settled_count),
            failure_counts: failure_counts.into_iter().map(|(reason, count)| (reason.to_owned(), count)).collect(),
            ..statistics
        }
    }
}

impl Latency {
    /// Omits the rows whose result is unknown.
    pub(crate) fn from_rows(rows: &[Row]) -> Option<Self> {
        Self::compute(rows.iter().filter(|row| !row.result.is_unknown()).map(Row::compute_net_latency_ms).collect())
    }

    /// Uses nearest-rank percentiles.
    fn compute(mut latencies_ms: Vec<u64>) -> Option<Self> {
        latencies_ms.sort_unstable();
        let max_ms = *latencies_ms.last()?;
        Some(Self { p50_ms: get_percentile(&latencies_ms, 50), p99_ms: get_percentile(&latencies_ms, 99), max_ms })
    }
}

/// Returns the nearest-rank percentile of `sorted_values`, which must not be empty.
pub fn get_percentile<T: Copy>(sorted_values: &[T], percentage: usize) -> T {
    sorted_values[(sorted_values.len() * percentage).div_ceil(100) - 1]
}
