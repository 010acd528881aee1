//! `sablewire audit`.

use std::path::PathBuf;

use anstream::{print, println};
use sablewire_audit::{Rows, audit_rows, open_run};

use crate::failure::{CommandResult, Failure};

/// Checks a finished run's records against each promise
#[derive(clap::Args)]
pub struct Arguments {
    /// The output directory of `run` or `simulate`
    directory: PathBuf,
    /// Print the verdicts as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let (scenario, records, store) = open_run(&arguments.directory).map_err(Failure::invalid_input)?;
    let audit = audit_rows(&scenario, &records, Rows::Stored(&store));
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&audit)?);
    } else {
        print!("{audit}");
    }
    Failure::check_audit(&audit)
}
