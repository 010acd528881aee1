use std::{env, os::unix::process::CommandExt, path::PathBuf, process::Command};

use sablewire_node::{Daemon, ExitReason, find_exit_reason, set_hangup_blocked, standby::Demoted};

use crate::{
    failure::{CommandResult, Failure},
    node_connection::ConfigFile,
};

/// Runs one node from a TOML file.
#[derive(clap::Args)]
pub struct Arguments {
    /// The same as --config.
    #[arg(conflicts_with = "config_path")]
    file: Option<PathBuf>,
    /// Become the standby of the running node that has the same seed. Later starts do not need it: the ledger decides
    /// which of the two is the primary.
    #[arg(long)]
    standby: bool,
    #[command(flatten)]
    config_file: ConfigFile,
}

pub fn run(arguments: Arguments) -> CommandResult {
    set_hangup_blocked(true);
    sablewire_memory::set_buffer_reuse(false);
    sablewire_memory::enable_block_cache();
    let config_path = arguments.file.unwrap_or_else(|| arguments.config_file.get_path());
    let mut daemon = Daemon::load(&config_path).map_err(Failure::InvalidInput)?;
    daemon.is_standby = arguments.standby;
    if daemon.has_host_daemon() {
        sablewire_memory::map_huge_pages();
    }
    daemon.run().map_err(|error| match find_exit_reason(&error) {
        Some(ExitReason::Superseded) => Failure::InvalidInput(error),
        None if !error.is::<Demoted>() => error.into(),
        Some(ExitReason::Rollback(_) | ExitReason::MissingDiskToken) | None => {
            set_hangup_blocked(true);
            sablewire_node::flush_log();
            let mut arguments = env::args_os();
            // This path is valid even if the file has been replaced since the start.
            let cause =
                Command::new("/proc/self/exe").arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
            error.context(format!("cannot start the node again: {cause}")).into()
        }
    })
}
