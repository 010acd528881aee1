//! `sablewire attacks`.

use std::{num::NonZeroUsize, path::PathBuf, time::Instant};

use anstream::println;
use anyhow::Context;
use indicatif::ProgressBar;
use sablewire_admission::{AdmissionConfig, PolicyKind};
use sablewire_adversary::{Case, Environment, Graph, Suite, list_cases};
use sablewire_scenario::{
    Topology,
    files::{create_directory, read_text},
};

use crate::failure::{CommandResult, Failure};

const DEFAULT_BUDGETS: [f64; 6] = [0.0, 0.1, 0.3, 1.0, 3.0, 10.0];

/// Simulates jamming attacks against admission policies, and writes the table and plots
#[derive(clap::Args)]
pub struct Arguments {
    /// Receives attacks.csv and attacks.html
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// The rows of the table [default: all, unless --budgets is given]
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = parse_case)]
    cases: Vec<Case>,
    /// The adaptive attacker's budgets, in multiples of the target's revenue
    /// [default: 0,0.1,0.3,1,3,10, unless --cases is given]
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', value_parser = parse_budget)]
    budgets: Vec<f64>,
    /// The strategies that the adaptive attacker tries for each budget, policy, topology and seed
    #[arg(long, value_name = "N", default_value = "12")]
    search_steps: NonZeroUsize,
    /// Any of none, upfront-only, bolt-1071, bolt-1280 and headroom
    #[arg(long, value_name = "NAMES", value_delimiter = ',', default_value = "none,bolt-1071,bolt-1280,headroom")]
    policies: Vec<PolicyKind>,
    /// Any of hub-heavy, hubless, bridged and the paths of topology files
    #[arg(long, value_name = "NAMES", value_delimiter = ',', default_value = "hub-heavy,hubless,bridged", value_parser = parse_graph)]
    topologies: Vec<Graph>,
    /// The first seed. Odd seeds have a warm-up of 40 ticks, and even seeds one of 480
    #[arg(long, value_name = "N", default_value_t = 101)]
    seed: u32,
    /// The number of consecutive seeds
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000))]
    seed_count: u32,
    /// The length of a tick in every case but the adaptive ones [default: 25, or 1000 in the cases that imitate `sablewire init`]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(25..=1000))]
    tick_ms: Option<u64>,
    /// Add newcomers and long swaps to every attack, and report their success
    #[arg(long)]
    probes: bool,
    /// A TOML file with admission settings, which apply to every policy
    #[arg(long, value_name = "FILE")]
    admission_config: Option<PathBuf>,
    /// Also write each run's scenario, for `sablewire run`, into DIR/scenarios
    #[arg(long)]
    export: bool,
    /// The number of simultaneous simulations [default: one per core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

fn parse_case(name: &str) -> Result<Case, String> {
    let cases = list_cases();
    cases.iter().find(|case| case.name == name).cloned().ok_or_else(|| {
        format!("expected one of {}", cases.iter().map(|case| case.name.as_str()).collect::<Vec<_>>().join(", "))
    })
}

fn parse_budget(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|budget| (0.0..=1000.0).contains(budget)).ok_or("expected a number from 0 to 1000")
}

fn parse_graph(name: &str) -> Result<Graph, String> {
    if let Some(graph) = Graph::SYNTHETIC.into_iter().find(|graph| graph.name() == name) {
        return Ok(graph);
    }
    let path = PathBuf::from(name);
    let topology = Topology::read(&path).map_err(|error| error.to_string())?;
    Ok(Graph::Given { name: path.file_stem().unwrap_or_default().to_string_lossy().into_owned(), topology })
}

fn read_config(path: Option<&PathBuf>) -> anyhow::Result<AdmissionConfig> {
    let Some(path) = path else { return Ok(AdmissionConfig::default()) };
    let text = read_text(path)?;
    toml::from_str(&text)
        .map_err(|error| {
            anyhow::anyhow!(sablewire_proto::redaction::describe_toml_error(&text, error.span(), error.message()))
        })
        .with_context(|| path.display().to_string())
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { output_directory, cases, budgets, seed, seed_count, .. } = arguments;
    let config = read_config(arguments.admission_config.as_ref()).map_err(Failure::invalid_input)?;
    let seeds = u64::from(seed)..u64::from(seed) + u64::from(seed_count);
    let environments =
        arguments.topologies.iter().flat_map(|graph| seeds.clone().map(move |seed| Environment::new(graph, seed)));
    let (mut cases, budgets) =
        if cases.is_empty() && budgets.is_empty() { (list_cases(), DEFAULT_BUDGETS.into()) } else { (cases, budgets) };
    for case in &mut cases {
        case.workload.tick_ms = arguments.tick_ms;
        case.workload.has_probes |= arguments.probes && case.strategy.is_some();
    }
    let suite = Suite {
        environments: environments.collect::<Result<_, _>>().map_err(Failure::invalid_input)?,
        configs: arguments.policies.iter().map(|&policy| AdmissionConfig { policy, ..config.clone() }).collect(),
        cases,
        budgets,
        search_step_count: arguments.search_steps.get(),
        thread_count: arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?.get(),
    };
    create_directory(&output_directory).map_err(Failure::invalid_input)?;

    let (progress, start_time) = (ProgressBar::new(1), Instant::now());
    let results = suite.run_jobs(|finished_count, job_count| {
        progress.set_length(job_count as u64);
        progress.set_position(finished_count as u64);
    });
    progress.finish_and_clear();
    let results = results.map_err(Failure::invalid_input)?;
    results.write_files(&output_directory)?;
    if arguments.export {
        for (row, environment) in results.rows.iter().zip(suite.environments.iter().cycle()) {
            // The adaptive attacker finds another strategy against each policy.
            let suffix = if suite.cases.contains(&row.case) { String::new() } else { format!("-{}", row.policy) };
            let name = format!("{}-{}-{}{suffix}", row.case.name, row.graph_name, row.seed);
            let environment = row.case.build_environment(environment).map_err(Failure::invalid_input)?;
            row.case.build_scenario(&environment).0.write(&output_directory.join("scenarios").join(name))?;
        }
    }
    println!("{}", results.format_summary());
    println!("Simulated in {:.1?}: {}", start_time.elapsed(), output_directory.join("attacks.html").display());
    Ok(())
}
