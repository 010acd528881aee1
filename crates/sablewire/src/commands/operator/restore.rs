use std::path::PathBuf;

use sablewire_node::backup::{restore_backup, validate_restore_target, validate_restored_limits, verify_backup};

use crate::{
    failure::{CommandResult, Failure},
    node_connection::ConfigFile,
    output::OutputFormat,
    stderr::print_warning,
};

/// Creates the data directory from a backup. At its next start the node catches up from its peers and the ledger.
#[derive(clap::Args)]
pub struct Arguments {
    backup_file: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    config_file: ConfigFile,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let (config, seed) = arguments.config_file.load_with_seed()?;
    validate_restore_target(&config.data_directory).map_err(Failure::InvalidInput)?;
    // It is verified before the data directory is created, and then read again.
    if arguments.backup_file.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        let path = arguments.backup_file.display();
        return Err(Failure::InvalidInput(anyhow::anyhow!(
            "backup {path} is not a regular file; save it to one first"
        )));
    }
    verify_backup(&arguments.backup_file, &config, &seed)
        .and_then(|summary| validate_restored_limits(&config, &summary))
        .map_err(Failure::InvalidInput)?;
    let summary = restore_backup(&arguments.backup_file, &config, &seed)?;
    summary.history_warnings.iter().for_each(print_warning);
    print_warning("these figures are from the time of the backup; start the node to obtain the current ones");
    arguments.format.print_fields(&summary)
}
