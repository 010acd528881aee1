//! Experiments on resource use, latency and overload.

use sablewire_scenario::{PhaseName, generate::Preset};

use super::{
    Experiment, ExperimentResult, Measurement, compute_finish_ms, format_distribution, format_mebibytes, format_rows,
};

const LINK_ROUND_TRIP_MS: u64 = 50;
const RATE_STEP_FACTOR: f64 = 1.5;
/// The network is saturated once its goodput is below this share of the offered rate.
const SATURATION_SHARE: f64 = 0.85;

impl Experiment {
    pub(super) async fn measure_idle(&self) -> ExperimentResult {
        let mut scenario = self.build_scenario(Preset::Peacetime, 5000, |parameters| {
            (parameters.honest_rate, parameters.warmup_ms) = (1.0, 5000);
            parameters.baseline_ms = self.duration_ms.unwrap_or(30_000);
        })?;
        scenario.payments.clear();
        let range_ms = scenario.find_phase_range(PhaseName::Baseline).expect("its duration is not 0");
        let node_count = scenario.topology.node_count() as u64;
        let mut measurement = Measurement::execute_run(self.create_run(scenario)).await?;
        let samples = &measurement.output.records.samples.resources;
        let first = *samples.iter().rfind(|sample| sample.time_ms <= range_ms.start).expect("time 0 has a sample");
        let last = *samples.last().expect("the end of the drain has a sample");
        let format_cores = |cpu_ms: u64| format!("{:.3} cores", cpu_ms as f64 / (last.time_ms - first.time_ms) as f64);
        measurement.add_figure(
            "From launch until every channel is usable",
            format!("{} ms", measurement.output.records.run.startup_ms),
        );
        measurement.add_figure(
            format!("CPU of {node_count} idle nodes"),
            format_cores(last.node_cpu_ms.saturating_sub(first.node_cpu_ms)),
        );
        measurement
            .add_figure("CPU of the ledger", format_cores(last.ledger_cpu_ms.saturating_sub(first.ledger_cpu_ms)));
        measurement.add_figure(
            "Private memory per node, mean",
            format_mebibytes(last.node_memory_bytes.unwrap_or(0) / node_count),
        );
        measurement
            .add_figure("Private memory per node, maximum", format_mebibytes(last.max_node_memory_bytes.unwrap_or(0)));
        measurement.add_figure("Disk", format_mebibytes(last.disk_bytes.unwrap_or(0)));
        Ok(measurement)
    }

    pub(super) async fn measure_link_latency(&self) -> ExperimentResult {
        let mut run = self.create_run(self.build_scenario(Preset::Peacetime, 100, |parameters| {
            (parameters.honest_rate, parameters.warmup_ms) = (50.0, 0);
            parameters.baseline_ms = self.duration_ms.unwrap_or(20_000);
        })?);
        run.options.node_settings.insert(0, format!("testing.link_delay_ms={}", LINK_ROUND_TRIP_MS / 2));
        let mut measurement = Measurement::execute_run(run).await?;
        let results = measurement.list_honest_rows(0..u64::MAX).map(|(_, result)| result);
        let percentages = (results.filter(|result| result.is_settled() && result.attempt_count == 1))
            .map(|result| (100 * result.latency_ms).div_ceil(LINK_ROUND_TRIP_MS * u64::from(result.hop_count)));
        measurement
            .add_figure("Latency per hop of first attempts", format_distribution(percentages, "% of a round trip"));
        measurement.add_figure("Honest payments", format_rows(measurement.list_honest_rows(0..u64::MAX)));
        Ok(measurement)
    }

    pub(super) async fn measure_overload(&self) -> ExperimentResult {
        let (mut rate, mut peak_goodput, mut figures) = (self.rate.unwrap_or(1000.0), 0.0_f64, Vec::new());
        loop {
            let (mut measurement, goodput) = self.measure_goodput(rate).await?;
            peak_goodput = peak_goodput.max(goodput);
            figures.append(&mut measurement.figures);
            if rate >= 2.0 * peak_goodput || measurement.output.report.audit.has_violation() {
                measurement.figures = figures;
                let label = format!("Goodput at {:.1} times the peak", rate / peak_goodput);
                measurement.add_figure(label, format!("{:.1}% of the peak", 100.0 * goodput / peak_goodput));
                return Ok(measurement);
            }
            // Larger batches can raise the peak once more, so the next run offers a little over twice as much.
            rate = if goodput <= SATURATION_SHARE * rate { 2.1 * peak_goodput } else { RATE_STEP_FACTOR * rate };
        }
    }

    /// Goodput counts the payments that finish within the phase, so a backlog that settles in the drain adds nothing.
    async fn measure_goodput(&self, rate: f64) -> ExperimentResult<(Measurement, f64)> {
        let scenario =
            Self { rate: Some(rate), ..self.clone() }.build_scenario(Preset::Peacetime, 40, |parameters| {
                (parameters.target_count, parameters.baseline_ms) = (0, self.duration_ms.unwrap_or(10_000));
                parameters.warmup_ms = parameters.baseline_ms / 3;
            })?;
        let range_ms = scenario.find_phase_range(PhaseName::Baseline).expect("its duration is not 0");
        let mut run = self.create_run(scenario);
        // On shared cores, offering more load would take capacity from the nodes.
        run.options.daemon_cores =
            run.options.daemon_cores.or(std::num::NonZeroUsize::new((crate::sizing::count_cores() / 2).min(2)));
        let mut measurement = Measurement::execute_run(run).await?;
        let settled_rows =
            measurement.list_rows().filter(|&row| row.1.is_settled() && range_ms.contains(&compute_finish_ms(row)));
        let goodput = 1000.0 * settled_rows.count() as f64 / (range_ms.end - range_ms.start) as f64;
        let rows = format_rows(measurement.list_honest_rows(range_ms));
        measurement.add_figure(format!("Offered {rate:.0}/s"), format!("goodput {goodput:.0}/s; {rows}"));
        Ok((measurement, goodput))
    }
}
