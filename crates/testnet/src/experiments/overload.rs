//! The goodput of a network that is offered more than its capacity, and its recovery afterwards.

use std::{num::NonZeroUsize, ops::Range};

use sablewire_scenario::{PaymentClass, Scenario, generate::Preset};

use super::{Experiment, ExperimentResult, Measurement, compute_finish_ms, format_rows};
use crate::{TestnetError, network::sizing::count_cores};

const FIRST_PROBE_RATE: f64 = 2000.0;
const PROBE_DURATION_MS: u64 = 4000;
/// The network is saturated once its goodput is below this share of the offered rate.
const SATURATION_SHARE: f64 = 0.85;
/// The offered rate of each step as a multiple of the estimated capacity. The steps have equal durations. Those that
/// overload have a margin, because the estimate can be low.
const STEP_FACTORS: [f64; 6] = [0.5, 1.15, 2.3, 0.5, 5.75, 0.5];
const SATURATED_STEP: usize = 1;
/// The index of each step that overloads, the least multiple of the peak that it must offer, and the share that it must keep.
const OVERLOAD_STEPS: [(usize, f64, f64); 2] = [(2, 2.0, 0.9), (4, 5.0, 0.8)];
const RECOVERY_MS: u64 = 3000;
const MIN_RECOVERED_SHARE: f64 = 0.99;

impl Experiment {
    pub(super) async fn measure_overload(&self) -> ExperimentResult {
        let mut measurement = if self.from_records {
            self.read_measurement().map_err(TestnetError::InvalidInput)?
        } else {
            let rate = Some(if let Some(rate) = self.rate { rate } else { self.estimate_capacity().await? });
            self.run_on_daemon_cores(Self { rate, ..self.clone() }.build_overload_scenario()?).await?
        };
        add_figures(&mut measurement);
        Ok(measurement)
    }

    /// `rate` is the estimated capacity.
    pub(super) fn build_overload_scenario(&self) -> ExperimentResult<Scenario> {
        let error = || TestnetError::InvalidInput(anyhow::anyhow!("--export-scenario needs the capacity in --rate"));
        let capacity = self.rate.ok_or_else(error)?;
        self.build_steps(&STEP_FACTORS.map(|factor| factor * capacity), self.duration_ms.unwrap_or(10_000))
    }

    /// Doubles the rate until the network saturates.
    async fn estimate_capacity(&self) -> ExperimentResult<f64> {
        let (mut rate, mut capacity) = (FIRST_PROBE_RATE, 1.0_f64);
        loop {
            let measurement = self.run_on_daemon_cores(self.build_steps(&[rate], PROBE_DURATION_MS)?).await?;
            let goodput = compute_goodput(&measurement, PROBE_DURATION_MS / 4..PROBE_DURATION_MS);
            capacity = capacity.max(goodput);
            if goodput < SATURATION_SHARE * rate {
                return Ok(capacity);
            }
            rate *= 2.0;
        }
    }

    /// Generates a steady load at the mean of `rates`, and moves its rows so that each rate lasts `step_ms`.
    fn build_steps(&self, rates: &[f64], step_ms: u64) -> ExperimentResult<Scenario> {
        let mean_rate = rates.iter().sum::<f64>() / rates.len() as f64;
        let mut scenario =
            Self { rate: Some(mean_rate), ..self.clone() }.build_scenario(Preset::Peacetime, 40, |parameters| {
                (parameters.target_count, parameters.warmup_ms) = (0, 0);
                parameters.baseline_ms = step_ms * rates.len() as u64;
            })?;
        scenario.payments.retain(|payment| payment.class == PaymentClass::Honest);
        for payment in &mut scenario.payments {
            let (mut step, mut offset_ms) = (0, payment.time_ms as f64 * mean_rate);
            while step + 1 < rates.len() && offset_ms >= rates[step] * step_ms as f64 {
                (step, offset_ms) = (step + 1, offset_ms - rates[step] * step_ms as f64);
            }
            payment.time_ms = step as u64 * step_ms + (offset_ms / rates[step]) as u64;
        }
        Ok(scenario)
    }

    async fn run_on_daemon_cores(&self, scenario: Scenario) -> ExperimentResult {
        let mut run = self.create_run(scenario);
        // On shared cores, offering more load would take capacity from the nodes.
        run.options.daemon_cores = run.options.daemon_cores.or(NonZeroUsize::new((count_cores() / 2).min(2)));
        run.options.host_daemon = !run.options.no_host_daemon;
        Measurement::execute_run(run).await
    }
}

/// Counts the payments that finish within `range_ms`, so a backlog that settles later adds nothing.
fn compute_goodput(measurement: &Measurement, range_ms: Range<u64>) -> f64 {
    let settled_rows =
        measurement.list_rows().filter(|&row| row.1.is_settled() && range_ms.contains(&compute_finish_ms(row)));
    1000.0 * settled_rows.count() as f64 / (range_ms.end - range_ms.start) as f64
}

fn add_figures(measurement: &mut Measurement) {
    let duration_ms: u64 = measurement.scenario.phases.iter().map(|phase| phase.duration_ms).sum();
    let step_ms = (duration_ms / STEP_FACTORS.len() as u64).max(1);
    let get_range_ms = |step: usize| step as u64 * step_ms..(step as u64 + 1) * step_ms;
    let (mut offered_rates, mut goodputs) = (Vec::new(), Vec::new());
    for step in 0..STEP_FACTORS.len() {
        let rate = 1000.0 * measurement.list_honest_rows(get_range_ms(step)).count() as f64 / step_ms as f64;
        let goodput = compute_goodput(measurement, get_range_ms(step));
        let rows = format_rows(measurement.list_honest_rows(get_range_ms(step)));
        measurement.add_figure(format!("Offered {rate:.0}/s"), format!("goodput {goodput:.0}/s; {rows}"));
        offered_rates.push(rate);
        goodputs.push(goodput);
    }
    let peak = goodputs.iter().copied().fold(1.0, f64::max);
    let is_saturated = goodputs[SATURATED_STEP] < offered_rates[SATURATED_STEP];
    measurement.add_figure("Peak goodput", format!("{peak:.0}/s{}", if is_saturated { "" } else { " or more" }));
    for (step, min_multiple, min_share) in OVERLOAD_STEPS {
        let (multiple, share) = (offered_rates[step] / peak, goodputs[step] / peak);
        measurement.add_verdict(
            format!("Goodput at {min_multiple} times the peak is {:.0}% of it", 100.0 * min_share),
            multiple >= min_multiple && share >= min_share,
            format!("{:.1}% at {multiple:.1} times", 100.0 * share),
        );
        let Range { start, end } = get_range_ms(step + 1);
        let rows = measurement.list_honest_rows(start + RECOVERY_MS.min(step_ms / 2)..end);
        let results: Vec<_> = rows.map(|(_, result)| result.is_settled()).collect();
        let share = results.iter().filter(|is_settled| **is_settled).count() as f64 / results.len() as f64;
        measurement.add_verdict(
            format!("Success is 99% from 3 s after {min_multiple} times the peak"),
            share >= MIN_RECOVERED_SHARE,
            format!("{:.2}%", 100.0 * share),
        );
    }
    measurement.add_ledger_figures();
}
