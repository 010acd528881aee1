use std::path::PathBuf;

use sablewire_node::backup::verify_backup;

use crate::{
    failure::{CommandResult, Failure},
    history_damage::HistoryDamage,
    node_connection::ConfigFile,
    output::OutputFormat,
};

/// Checks that a backup is intact, belongs to this seed and network, and loads. The node need not run.
#[derive(clap::Args)]
pub struct Arguments {
    backup_file: PathBuf,
    #[command(flatten)]
    damage: HistoryDamage,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    config_file: ConfigFile,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let (config, seed) = arguments.config_file.load_with_seed()?;
    let summary = verify_backup(&arguments.backup_file, &config, &seed).map_err(Failure::InvalidInput)?;
    arguments.format.print_fields(&summary)?;
    arguments
        .damage
        .check_warnings(&summary.history_warnings, "the backup can be restored")
        .map_err(Failure::InvalidInput)
}
