use std::path::PathBuf;

use sablewire_node::{Daemon, is_second_copy_error};

use crate::{
    failure::{CommandResult, Failure},
    node_connection::ConfigFile,
};

/// Runs one node from a TOML file.
#[derive(clap::Args)]
pub struct Arguments {
    /// The same as --config.
    file: Option<PathBuf>,
    #[command(flatten)]
    config_file: ConfigFile,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let config_path = arguments.file.unwrap_or(arguments.config_file.config_path);
    let result = Daemon::load(&config_path).map_err(Failure::InvalidInput)?.run();
    result.map_err(|error| if is_second_copy_error(&error) { Failure::InvalidInput(error) } else { error.into() })
}
