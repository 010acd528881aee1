//! `sablewire merge`.

use std::path::PathBuf;

use sablewire_scenario::Scenario;
use sablewire_testnet::{HostRecords, merge_hosts};

use crate::{
    failure::{CommandResult, Failure},
    launcher::print_output,
};

/// Combines the outputs of a run on several machines into one report and audit.
#[derive(clap::Args)]
pub struct Arguments {
    scenario_directory: PathBuf,
    /// For each host, a directory with its host.json.
    #[arg(required = true)]
    host_directories: Vec<PathBuf>,
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let scenario = Scenario::read(&arguments.scenario_directory).map_err(Failure::invalid_input)?;
    let hosts = arguments.host_directories.iter().map(|directory| HostRecords::read(directory));
    let hosts = hosts.collect::<Result<Vec<_>, _>>().map_err(Failure::InvalidInput)?;
    print_output(&merge_hosts(scenario, hosts, &arguments.output_directory).map_err(Failure::InvalidInput)?)
}
