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
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { scenario_directory, host_directories, output_directory } = arguments;
    print_output(
        &merge_hosts(&scenario_directory, &host_directories, &output_directory).map_err(Failure::InvalidInput)?,
    )
}
