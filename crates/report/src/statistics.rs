//! Success, latency and fees of a set of rows.

use std::collections::BTreeMap;

use sablewire_audit::Row;
use sablewire_scenario::{Outcome, Payment, PaymentClass};
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;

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
    /// As `success_rate`, with each row weighted by its amount.
    pub value_success_rate: Option<f64>,
    pub latency: Option<Latency>,
    pub settled_per_second: f64,
    /// Of the settled payments.
    pub mean_hop_count: Option<f64>,
    pub attempt_count: u64,
    pub success_fee_msat: u64,
    pub upfront_fee_msat: u64,
    pub failure_counts: BTreeMap<String, u64>,
}

/// Sums the rows of one group.
#[derive(Clone, Default)]
pub(crate) struct GroupCounter {
    sums: GroupStatistics,
    first_attempt_count: u64,
    hop_count: u64,
    /// Of the rows with outcome `settle`.
    requested_msat: u64,
    settled_msat: u64,
    latencies_ms: Histogram,
}

impl Group {
    pub const ALL: [Self; 5] = [Self::Honest, Self::Victim, Self::Unendorsed, Self::Swap, Self::Attack];

    pub(crate) fn contains(self, payment: &Payment, is_victim: bool) -> bool {
        let class = payment.class;
        match self {
            Self::Honest => class == PaymentClass::Honest,
            Self::Victim => is_victim,
            Self::Unendorsed => class == PaymentClass::Honest && !payment.is_endorsed(),
            Self::Swap => class == PaymentClass::Swap,
            Self::Attack => class == PaymentClass::Attack,
        }
    }
}

/// Returns whether `payment` is honest, and should settle without a hold.
pub fn is_immediate(payment: &Payment) -> bool {
    (payment.class, payment.outcome, payment.hold_ms) == (PaymentClass::Honest, Outcome::Settle, 0)
}

/// Returns `None` if the result is unknown. A `settle` row that failed may never have reached its receiver, so no hold
/// is subtracted.
pub(crate) fn compute_net_latency_ms(Row { payment, result, .. }: &Row) -> Option<u64> {
    (!result.is_unknown())
        .then(|| result.latency_ms.saturating_sub(if result.is_settled() { payment.hold_ms } else { 0 }))
}

pub(crate) fn compute_ratio(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

impl GroupCounter {
    pub fn add_row(&mut self, row: &Row) {
        let (sums, result) = (&mut self.sums, row.result);
        sums.row_count += 1;
        sums.attempt_count += u64::from(result.attempt_count);
        sums.success_fee_msat = sums.success_fee_msat.saturating_add(result.success_fee_msat.0);
        sums.upfront_fee_msat = sums.upfront_fee_msat.saturating_add(result.upfront_fee_msat.0);
        if let Some(reason) = &result.failure_reason {
            match sums.failure_counts.get_mut(reason) {
                Some(count) => *count += 1,
                None => drop(sums.failure_counts.insert(reason.clone(), 1)),
            }
        }
        if row.payment.outcome != Outcome::Settle {
            return;
        }
        sums.settle_row_count += 1;
        self.requested_msat = self.requested_msat.saturating_add(row.payment.amount_msat.0);
        compute_net_latency_ms(row).into_iter().for_each(|latency_ms| self.latencies_ms.add_value(latency_ms));
        if result.is_settled() {
            sums.settled_count += 1;
            self.settled_msat = self.settled_msat.saturating_add(row.payment.amount_msat.0);
            self.first_attempt_count += u64::from(result.attempt_count == 1);
            self.hop_count += u64::from(result.hop_count);
        }
    }

    pub fn compute_statistics(self, duration_ms: u64) -> GroupStatistics {
        let GroupStatistics { settled_count, settle_row_count, .. } = self.sums;
        GroupStatistics {
            success_rate: compute_ratio(settled_count, settle_row_count),
            first_attempt_success_rate: compute_ratio(self.first_attempt_count, settle_row_count),
            value_success_rate: compute_ratio(self.settled_msat, self.requested_msat),
            latency: Latency::from_histogram(&self.latencies_ms),
            settled_per_second: compute_ratio(settled_count * 1000, duration_ms).unwrap_or(0.0),
            mean_hop_count: compute_ratio(self.hop_count, settled_count),
            ..self.sums
        }
    }
}

impl Latency {
    pub(crate) fn from_histogram(latencies_ms: &Histogram) -> Option<Self> {
        latencies_ms.find_percentiles([50, 99, 100]).map(|[p50_ms, p99_ms, max_ms]| Self { p50_ms, p99_ms, max_ms })
    }
}

/// Returns the nearest-rank percentile of `sorted_values`, which must not be empty.
pub fn get_percentile<T: Copy>(sorted_values: &[T], percentage: usize) -> T {
    sorted_values[(sorted_values.len() * percentage).div_ceil(100) - 1]
}
