use super::splicein::{SpliceArguments, run_splice};
use crate::failure::CommandResult;

/// Moves funds from an open channel, which keeps forwarding, to the node's ledger account. The peer must be connected.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    splice: SpliceArguments,
}

pub fn run(arguments: Arguments) -> CommandResult {
    run_splice(arguments.splice, true)
}
