//! Whether memory and disk stop growing under a constant load.

use std::{fs, path::PathBuf};

use anyhow::Context;
use sablewire_audit::ResourceSample;
use sablewire_node::{NodeConfig, get_history_directory, get_result_directory};
use sablewire_report::format_mebibytes;
use sablewire_scenario::generate::Preset;

use super::{Experiment, ExperimentResult, Measurement};
use crate::network::{directory::NetworkDirectory, usage::measure_disk_bytes};

/// Retention limits that a run of minutes reaches. The defaults take days.
const RETENTION_SETTINGS: [&str; 3] =
    ["switch.max_paid_results_mib=1", "switch.max_unpaid_results_mib=1", "history.max_size_mib=1"];
/// Less than one payment hash, so that keeping any record of each payment exceeds it.
const MAX_GROWTH_BYTES_PER_PAYMENT: f64 = 31.0;
/// Retention deletes whole files and never the open one, which holds well under this share of the limit.
const MAX_HISTORY_EXCESS_PERCENT: u64 = 50;
const MIN_SAMPLE_COUNT: usize = 3;
const FIGURE_COUNT: usize = 12;

type Metric = fn(&ResourceSample) -> Option<u64>;
/// Returns a directory and its limit in MiB.
type StoreDescriber = fn(&NodeConfig) -> (PathBuf, u32);

/// The history has a verdict of its own, because a node that rarely forwards needs hours to reach even the lowest limit.
const METRICS: [(&str, Metric); 2] = [
    ("Memory", |sample| sample.node_memory_bytes),
    ("Disk without the history", |sample| Some(sample.disk_bytes?.saturating_sub(sample.history_bytes?))),
];

impl Experiment {
    pub(super) async fn measure_steady_load(&self) -> ExperimentResult {
        let duration_ms = self.duration_ms.unwrap_or(600_000);
        let mut run = self.create_run(self.build_scenario(Preset::Peacetime, 40, |parameters| {
            // Uniform popularity lets every node reach its limit of payments and invoices.
            (parameters.honest_rate, parameters.zipf_exponent, parameters.warmup_ms) = (1000.0, 0.0, 0);
            (parameters.target_count, parameters.baseline_ms) = (0, duration_ms);
        })?);
        run.options.node_settings.splice(0..0, RETENTION_SETTINGS.map(String::from));
        let mut measurement = Measurement::execute_run(run).await?;

        let mut samples = measurement.output.records.samples.resources.clone();
        samples.retain(|sample| sample.node_memory_bytes.is_some() && sample.time_ms <= duration_ms);
        for sample in samples.iter().step_by(samples.len().div_ceil(FIGURE_COUNT)) {
            let [memory, disk, history] =
                [sample.node_memory_bytes, sample.disk_bytes, sample.history_bytes].map(format_mebibytes);
            let usage = format!("memory {memory}, disk {disk}, of which history {history}");
            measurement.add_figure(format!("All nodes at {} s", sample.time_ms / 1000), usage);
        }
        let payment_count = measurement.scenario.payments.len();
        for (name, metric) in METRICS {
            let growth = compute_growth_per_payment(&samples, metric, duration_ms, payment_count);
            let value = growth.map_or("too few samples or payments".into(), |growth| {
                format!("{growth:.1} bytes per payment in the last third, limit {MAX_GROWTH_BYTES_PER_PAYMENT}")
            });
            let is_met = growth.is_some_and(|growth| growth <= MAX_GROWTH_BYTES_PER_PAYMENT);
            measurement.add_verdict(format!("{name} levels off"), is_met, value);
        }
        let stores: [(&str, StoreDescriber); 2] = [
            ("history", |config| (get_history_directory(&config.data_directory), config.history.max_size_mib)),
            ("result store", |config| {
                (
                    get_result_directory(&config.data_directory),
                    config.switch.max_paid_results_mib + config.switch.max_unpaid_results_mib,
                )
            }),
        ];
        for (name, describe_store) in stores {
            let percent =
                self.measure_max_percent(describe_store).with_context(|| format!("cannot measure each {name}"))?;
            let value = format!("the fullest is at {percent}% of its limit");
            measurement.add_verdict(
                format!("Each {name} is within its limit"),
                percent <= 100 + MAX_HISTORY_EXCESS_PERCENT,
                value,
            );
        }
        Ok(measurement)
    }

    fn measure_max_percent(&self, describe_store: StoreDescriber) -> anyhow::Result<u64> {
        let mut max_percent = 0;
        for entry in fs::read_dir(NetworkDirectory::get_path(&self.output_directory).join("nodes"))? {
            let config = NodeConfig::load(&entry?.path().join("node.toml"))?;
            let (directory, limit_mib) = describe_store(&config);
            max_percent = max_percent.max(100 * measure_disk_bytes(&directory) / (u64::from(limit_mib) << 20));
        }
        Ok(max_percent)
    }
}

/// Returns the least-squares slope of `metric` in the last third of the run, in bytes per payment.
fn compute_growth_per_payment(
    samples: &[ResourceSample],
    metric: Metric,
    duration_ms: u64,
    payment_count: usize,
) -> Option<f64> {
    let points: Vec<_> = (samples.iter().filter(|sample| 3 * sample.time_ms >= 2 * duration_ms))
        .filter_map(|sample| Some((sample.time_ms as f64, metric(sample)? as f64)))
        .collect();
    if points.len() < MIN_SAMPLE_COUNT || payment_count == 0 {
        return None;
    }
    let mean_ms = points.iter().map(|(time_ms, _)| time_ms).sum::<f64>() / points.len() as f64;
    let covariance: f64 = points.iter().map(|(time_ms, bytes)| (time_ms - mean_ms) * bytes).sum();
    let variance: f64 = points.iter().map(|(time_ms, _)| (time_ms - mean_ms).powi(2)).sum();
    Some(covariance / variance * duration_ms as f64 / payment_count as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_shows_a_leak_and_ignores_the_warmup_and_the_history() {
        for leaked_bytes in [0, 32] {
            // One payment per millisecond.
            let create_sample = |time_ms: u64| {
                let bytes = 500 * time_ms.min(150_000) + leaked_bytes * time_ms;
                ResourceSample {
                    time_ms,
                    node_memory_bytes: Some(bytes),
                    disk_bytes: Some(bytes + 200 * time_ms),
                    history_bytes: Some(200 * time_ms),
                    ..ResourceSample::default()
                }
            };
            let samples: Vec<_> = (0..=300_000).step_by(5000).map(create_sample).collect();
            for (name, metric) in METRICS {
                let growth = compute_growth_per_payment(&samples, metric, 300_000, 300_000);
                assert_eq!(growth.map(f64::round), Some(leaked_bytes as f64), "{name}");
                assert_eq!(compute_growth_per_payment(&samples[..3], metric, 10_000, 10_000), None, "{name}");
            }
        }
    }
}
