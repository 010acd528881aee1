//! The parts of the sampled payments' latency, and the delay of their receivers.

use std::ops::RangeInclusive;

use sablewire_audit::PaymentTrace;
use sablewire_scenario::NodeIndex;
use serde::{Deserialize, Serialize};

use super::Context;
use crate::statistics::get_percentile;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatencySplit {
    /// One in this many attempts was sampled.
    pub trace_interval: u32,
    pub incomplete_trace_count: u64,
    /// The samples between the p40 and the p60 of all payments.
    pub typical: Option<LatencyParts>,
    /// The samples from the p99 of all payments on.
    pub slowest: Option<LatencyParts>,
}

/// Means over the samples.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatencyParts {
    pub sample_count: u64,
    pub sender_queue_ms: f64,
    pub earlier_attempts_ms: f64,
    pub computing_ms: f64,
    pub disk_ms: f64,
    pub network_ms: f64,
    pub write_wait_ms: f64,
    pub node_wait_ms: f64,
    pub response_ms: f64,
}

/// From an honest sender's `settled` until its receiver's was durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiverLag {
    pub sample_count: u64,
    pub p50_ms: i64,
    pub p99_ms: i64,
    pub max_ms: i64,
}

impl LatencySplit {
    pub(super) fn build(context: &Context) -> Self {
        let build_parts = |percentages| {
            let [min_ms, max_ms] = context.rows.latencies_ms.find_percentiles(percentages)?;
            LatencyParts::build(context, |_| true, min_ms..=max_ms)
        };
        Self {
            trace_interval: context.hosts[0].setup.trace_interval,
            incomplete_trace_count: context.records.samples.profile.incomplete_trace_count,
            typical: build_parts([40, 60]),
            slowest: build_parts([99, 100]),
        }
    }
}

impl LatencyParts {
    pub(crate) const LABELS: [&str; 8] = [
        "sender's queue",
        "earlier attempts",
        "computing",
        "disk",
        "network",
        "waiting for a write to start",
        "waiting for a node to run",
        "response",
    ];

    /// Returns `None` if no main row with such a sender and a latency in `range_ms` was sampled.
    pub(super) fn build(
        context: &Context,
        includes_sender: impl Fn(NodeIndex) -> bool,
        range_ms: RangeInclusive<u64>,
    ) -> Option<Self> {
        let traces = context
            .rows
            .traces
            .iter()
            .filter(|(sender, latency_ms, _)| range_ms.contains(latency_ms) && includes_sender(*sender));
        let traces: Vec<_> = traces.map(|(.., trace)| *trace).collect();
        let compute_mean_ms = |select: fn(&PaymentTrace) -> i64| {
            traces.iter().map(select).sum::<i64>() as f64 / 1e3 / traces.len() as f64
        };
        (!traces.is_empty()).then(|| Self {
            sample_count: traces.len() as u64,
            sender_queue_ms: compute_mean_ms(|trace| trace.sender_queue_us),
            earlier_attempts_ms: compute_mean_ms(|trace| trace.earlier_attempts_us),
            computing_ms: compute_mean_ms(|trace| trace.computing_us),
            disk_ms: compute_mean_ms(|trace| trace.disk_us),
            network_ms: compute_mean_ms(|trace| trace.network_us),
            write_wait_ms: compute_mean_ms(|trace| trace.write_wait_us),
            node_wait_ms: compute_mean_ms(|trace| trace.node_wait_us),
            response_ms: compute_mean_ms(|trace| trace.response_us),
        })
    }

    /// In the order of [`Self::LABELS`].
    pub fn to_array(self) -> [f64; 8] {
        [
            self.sender_queue_ms,
            self.earlier_attempts_ms,
            self.computing_ms,
            self.disk_ms,
            self.network_ms,
            self.write_wait_ms,
            self.node_wait_ms,
            self.response_ms,
        ]
    }

    pub(crate) fn describe_largest_part(self) -> String {
        let parts = self.to_array().into_iter().zip(Self::LABELS);
        let (time_ms, label) = parts.max_by(|first, second| first.0.total_cmp(&second.0)).expect("there are parts");
        format!("{label}, {time_ms:.0} ms (n = {})", self.sample_count)
    }
}

impl ReceiverLag {
    pub(super) fn build(context: &Context) -> Option<Self> {
        let mut lags_ms = context.rows.receiver_lags_ms.clone();
        lags_ms.sort_unstable();
        let max_ms = *lags_ms.last()?;
        let [p50_ms, p99_ms] = [50, 99].map(|percentage| get_percentile(&lags_ms, percentage));
        Some(Self { sample_count: lags_ms.len() as u64, p50_ms, p99_ms, max_ms })
    }
}
