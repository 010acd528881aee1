//! `sablewire merge`.

use std::path::PathBuf;

use sablewire_testnet::merge_hosts;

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
    /// The hosts that you paused or cut off. The audit treats their silences as faults.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    faulty_hosts: Vec<String>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { scenario_directory, host_directories, output_directory, faulty_hosts } = arguments;
    print_output(
        &merge_hosts(&scenario_directory, &host_directories, &faulty_hosts, &output_directory)
            .map_err(Failure::InvalidInput)?,
    )
}
