//! `sablewire experiment`.

use sablewire_report::format_table;
use sablewire_testnet::Experiment;

use super::run::{print_output, run_launcher};
use crate::failure::CommandResult;

/// Runs a repeatable measurement on real processes and prints its figures.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    experiment: Experiment,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let measurement = run_launcher(arguments.experiment.execute())?;
    let audit_result = print_output(&measurement.output);
    print!("\n{}", format_table(&measurement.figures, 2));
    audit_result
}
