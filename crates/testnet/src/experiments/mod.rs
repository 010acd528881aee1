//! Repeatable measurements on real processes. Each builds its scenario, runs it, and derives figures from the records.

mod busy_nodes;
mod forwarder_failure;
mod hub_failure;
mod hub_restart;
mod idle;
mod link_latency;
mod mass_close;
mod mass_expiry;
mod one_way_traffic;
mod overload;
mod random_faults;
mod realistic_links;
mod restart;
mod steady_load;

use std::{ops::Range, path::PathBuf, sync::Arc};

use sablewire_audit::PaymentResult;
use sablewire_proto::Msat;
use sablewire_scenario::{
    Payment, Scenario,
    generate::{Parameters, Preset, generate_scenario},
};

use crate::{NetworkOptions, Run, RunOutput, TestnetError};

/// The amount of a payment that only has to hold a slot.
const HELD_AMOUNT: Msat = Msat(100_000);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum ExperimentKind {
    /// COUNT (1000) faults of all six kinds under both jams.
    RandomFaults,
    /// COUNT (10000) held HTLCs expire on one tick.
    MassExpiry,
    /// COUNT (1000) channels with pending HTLCs are force-closed at once on a congested ledger.
    MassClose,
    /// A node with 483 pending HTLCs on each of COUNT (20) channels is killed three times.
    Restart,
    /// Whether memory and disk level off under constant load.
    SteadyLoad,
    /// Launch time, memory and CPU of a network without payments.
    Idle,
    /// The node that forwards the most payments is killed during the attack.
    HubFailure,
    /// At 1 s ticks, the first, middle or last of COUNT (3) forwarders is killed, paused or cut off.
    ForwarderFailure,
    /// Round trips per hop with a round trip of 50 ms per link.
    LinkLatency,
    /// Finds the capacity, or takes it from RATE, and then offers twice and five times as much.
    Overload,
    /// A hub with NODES (4000) peers is killed under load.
    HubRestart,
    /// The mission at 1 s ticks, with long paths and slow, flapping and hung peers, while COUNT (all) nodes restart.
    RealisticLinks,
    /// One node sends 15,000 payments a second over COUNT (2) routes of five hops, and also forwards.
    BusySender,
    /// One node receives 20,000 payments a second from COUNT (8) peers, and also forwards.
    BusyReceiver,
    /// Forwarders with funds for COUNT (1000) payments, with and without automatic liquidity management, and under attacks on it.
    OneWayTraffic,
}

/// Every default is the experiment's full size.
#[derive(Clone, Debug, clap::Args)]
pub struct Experiment {
    pub kind: ExperimentKind,
    #[arg(long, value_name = "DIR")]
    pub output_directory: PathBuf,
    /// The number of nodes.
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// Honest payments per second.
    #[arg(long)]
    pub rate: Option<f64>,
    /// The duration of the measured phase.
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1000..))]
    pub duration_ms: Option<u64>,
    /// The number of faults, HTLCs or channels.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub count: Option<u32>,
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u32,
    /// Only write the scenario of `hub-failure` or `overload` to the output directory, for a run on several machines.
    #[arg(long, conflicts_with = "NetworkOptions")]
    pub export_scenario: bool,
    /// Only compute the figures of `hub-failure` or `overload`, from the output directory of `run` or `merge`.
    #[arg(long, conflicts_with_all = ["export_scenario", "nodes", "rate", "duration_ms", "seed", "NetworkOptions"])]
    pub from_records: bool,
    #[command(flatten)]
    pub options: NetworkOptions,
}

pub struct Measurement {
    scenario: Arc<Scenario>,
    /// Of the last run.
    pub output: RunOutput,
    /// Each is a label and a value.
    pub figures: Vec<Vec<String>>,
    /// The labels of the conditions that were not met.
    pub failed_verdicts: Vec<String>,
}

type ExperimentResult<T = Measurement> = Result<T, TestnetError>;

impl Experiment {
    /// Returns `None` with `export_scenario`.
    pub async fn execute(&self) -> ExperimentResult<Option<Measurement>> {
        let is_overload = matches!(self.kind, ExperimentKind::Overload);
        if (self.export_scenario || self.from_records)
            && !is_overload
            && !matches!(self.kind, ExperimentKind::HubFailure)
        {
            let error = anyhow::anyhow!("--export-scenario and --from-records apply only to hub-failure and overload");
            return Err(TestnetError::InvalidInput(error));
        }
        if self.export_scenario {
            let scenario = if is_overload { self.build_overload_scenario() } else { self.build_hub_failure_scenario() };
            self.create_run(scenario?).scenario.write(&self.output_directory)?;
            return Ok(None);
        }
        self.take_measurement().await.map(Some)
    }

    async fn take_measurement(&self) -> ExperimentResult {
        match self.kind {
            ExperimentKind::RandomFaults => self.measure_random_faults().await,
            ExperimentKind::MassExpiry => self.measure_mass_expiry().await,
            ExperimentKind::MassClose => self.measure_mass_close().await,
            ExperimentKind::Restart => self.measure_restart().await,
            ExperimentKind::SteadyLoad => self.measure_steady_load().await,
            ExperimentKind::Idle => self.measure_idle().await,
            ExperimentKind::HubFailure => self.measure_hub_failure().await,
            ExperimentKind::ForwarderFailure => self.measure_forwarder_failure().await,
            ExperimentKind::LinkLatency => self.measure_link_latency().await,
            ExperimentKind::Overload => self.measure_overload().await,
            ExperimentKind::HubRestart => self.measure_hub_restart().await,
            ExperimentKind::RealisticLinks => self.measure_realistic_links().await,
            ExperimentKind::BusySender => self.measure_busy_sender().await,
            ExperimentKind::OneWayTraffic => self.measure_one_way_traffic().await,
            ExperimentKind::BusyReceiver => self.measure_busy_receiver().await,
        }
    }

    /// Generates a scenario from `preset`, changed by `adjust` and then by the `rate` option.
    fn build_scenario(
        &self,
        preset: Preset,
        default_node_count: usize,
        adjust: impl FnOnce(&mut Parameters),
    ) -> ExperimentResult<Scenario> {
        let mut parameters = preset.build_parameters(self.nodes.unwrap_or(default_node_count), self.seed.into());
        adjust(&mut parameters);
        parameters.honest_rate = self.rate.unwrap_or(parameters.honest_rate);
        generate_scenario(&parameters).map_err(|error| TestnetError::InvalidInput(error.into()))
    }

    fn create_run(&self, mut scenario: Scenario) -> Run {
        let kind = clap::ValueEnum::to_possible_value(&self.kind).expect("no variant is skipped");
        scenario.name = kind.get_name().to_owned();
        Run::new(scenario, self.options.clone(), self.output_directory.clone())
    }

    fn get_count(&self, default: u32) -> usize {
        self.count.unwrap_or(default) as usize
    }
}

impl Measurement {
    fn new(scenario: Arc<Scenario>, output: RunOutput) -> Self {
        Self { scenario, output, figures: Vec::new(), failed_verdicts: Vec::new() }
    }

    async fn execute_run(run: Run) -> ExperimentResult {
        Ok(Self::new(Arc::clone(&run.scenario), run.execute().await?))
    }

    fn add_verdict(&mut self, label: impl ToString, is_met: bool, value: String) {
        if !is_met {
            self.failed_verdicts.push(label.to_string());
        }
        self.add_figure(label, format!("{}: {value}", if is_met { "yes" } else { "NO" }));
    }

    fn add_figure(&mut self, label: impl ToString, value: impl ToString) {
        self.figures.push(vec![label.to_string(), value.to_string()]);
    }

    fn list_rows(&self) -> impl Iterator<Item = (&Payment, &PaymentResult)> {
        self.scenario.payments.iter().zip(&self.output.records.results)
    }

    /// Returns the honest rows that should settle at once and were sent in `range_ms`.
    fn list_honest_rows(&self, range_ms: Range<u64>) -> impl Iterator<Item = (&Payment, &PaymentResult)> {
        self.list_rows()
            .filter(move |(payment, _)| sablewire_report::is_immediate(payment) && range_ms.contains(&payment.time_ms))
    }

    fn add_ledger_figures(&mut self) {
        let counts = self.output.records.ledger.transaction_counts;
        self.add_figure("Ledger transactions", serde_json::to_string(&counts).expect("counters serialize"));
    }
}

pub(crate) fn format_distribution(values: impl Iterator<Item = u64>, unit: &str) -> String {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let Some(maximum) = values.last() else { return "no samples".into() };
    let [p50, p99] = [50, 99].map(|percent| sablewire_report::get_percentile(&values, percent));
    format!("p50 {p50}, p99 {p99}, maximum {maximum} {unit} ({} samples)", values.len())
}

/// The latency covers failed rows too.
fn format_rows<'a>(rows: impl Iterator<Item = (&'a Payment, &'a PaymentResult)>) -> String {
    let results: Vec<_> = rows.map(|(_, result)| result).collect();
    let settled_count = results.iter().filter(|result| result.is_settled()).count();
    let latency = format_distribution(results.iter().map(|result| result.latency_ms), "ms");
    format!("{settled_count} of {} settled; {latency}", results.len())
}

fn compute_finish_ms((payment, result): (&Payment, &PaymentResult)) -> u64 {
    payment.time_ms + result.latency_ms
}
