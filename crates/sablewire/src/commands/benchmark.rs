//! `sablewire benchmark`.

use std::{path::PathBuf, time::Duration};

use anstream::{print, println};
use sablewire_proto::Msat;
use sablewire_report::format_table;
use sablewire_scenario::Scenario;
use sablewire_testnet::benchmark::{
    HubOptions, LedgerOptions, StartupOptions, UnitCost, measure_hub, measure_ledger, measure_pathfinding,
    measure_startup, measure_unit_costs,
};

use crate::{
    failure::{CommandResult, Failure},
    launcher::run_launcher,
};

/// Measures the unit costs of forwarding, or the throughput of one hub or of the ledger
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Prints the CPU time of each operation of a hop, and their unbatched sum
    Roofline {
        /// The durable writes go to a temporary directory inside this one
        #[arg(long, value_name = "DIR", default_value = ".")]
        directory: PathBuf,
        /// Print the costs as JSON
        #[arg(long)]
        json: bool,
    },
    /// Saturates one durable node process, and prints its forwards per second and its CPU time per forward
    Hub(Box<HubOptions>),
    /// Loads a ledger with synthetic clients, and prints its tick rate and their latencies
    Ledger(LedgerOptions),
    /// Prints how soon an idle network is usable after its launch, and after each failover of its ledger
    Startup(Box<StartupOptions>),
    /// Prints the time of a route search for a scenario's payments
    Pathfinding {
        /// The directory with scenario.toml
        scenario_directory: PathBuf,
        /// The fee limit of every payment [default: none]
        #[arg(long, value_name = "MSAT")]
        fee_limit_msat: Option<u64>,
        /// Empty the processor's caches before each timed search, as other processes do on a busy machine
        #[arg(long)]
        cold: bool,
    },
}

pub fn run(arguments: Arguments) -> CommandResult {
    match arguments.benchmark {
        Benchmark::Roofline { directory, json } => print_roofline(&measure_unit_costs(&directory)?, json),
        Benchmark::Hub(options) => print!("{}", run_launcher(measure_hub(*options))?),
        Benchmark::Ledger(options) => print!("{}", run_launcher(measure_ledger(options))?),
        Benchmark::Startup(options) => run_launcher(measure_startup(*options, |line| println!("{line}")))?,
        Benchmark::Pathfinding { scenario_directory, fee_limit_msat, cold } => {
            let scenario = Scenario::read(&scenario_directory).map_err(Failure::invalid_input)?;
            let (durations, route_count) = measure_pathfinding(&scenario, fee_limit_msat.map(Msat), cold);
            println!("searches: {}, with a route: {route_count}", durations.len());
            if let Some(p99) = durations.get(durations.len() * 99 / 100) {
                println!("mean: {:.1?}, p99: {p99:.1?}", durations.iter().sum::<Duration>() / durations.len() as u32);
            }
        }
    }
    Ok(())
}

fn print_roofline(costs: &[UnitCost], is_json: bool) {
    let sum_us: f64 = costs.iter().map(|cost| cost.cpu_us * f64::from(cost.count_per_hop)).sum();
    if is_json {
        println!("{:#}", serde_json::json!({"unit_costs": costs, "unbatched_cpu_per_hop_us": sum_us}));
        return;
    }
    let mut table =
        vec![["Operation", "CPU us", "Minimum", "Maximum", "Elapsed us", "Per hop"].map(String::from).to_vec()];
    for cost in costs {
        let times = [cost.cpu_us, cost.min_cpu_us, cost.max_cpu_us, cost.elapsed_us].map(|time| format!("{time:.1}"));
        table.push(
            [cost.operation.to_owned()].into_iter().chain(times).chain([cost.count_per_hop.to_string()]).collect(),
        );
    }
    println!("{}\nunbatched CPU per hop: {sum_us:.1} us", format_table(&table, 1));
}
