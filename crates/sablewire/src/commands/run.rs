//! `sablewire run`.

use std::{path::PathBuf, time::Duration};

use anstream::println;
use sablewire_scenario::Scenario;
use sablewire_testnet::{Deployment, Manifest, NetworkOptions, Run};

use crate::{
    failure::{CommandResult, Failure},
    launcher::{print_output, run_launcher},
};

/// Plays a scenario on a network of real processes, then audits it.
#[derive(clap::Args)]
pub struct Arguments {
    scenario_directory: PathBuf,
    /// Receives the records, the reports, and each daemon's files under network/.
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    options: NetworkOptions,
    /// How long to wait for pending payments after the last phase [default: the protocol's longest resolution time].
    #[arg(long, value_name = "MS")]
    drain_timeout_ms: Option<u32>,
    /// Runs only one host's share of a deployment on several machines.
    #[arg(long, value_name = "FILE", requires = "host")]
    manifest: Option<PathBuf>,
    /// This machine's name in the manifest.
    #[arg(long, value_name = "NAME", requires = "manifest")]
    host: Option<String>,
    /// The run ends without a host that is silent for this long.
    #[arg(long, value_name = "MS", default_value_t = 120_000, requires = "manifest")]
    #[arg(value_parser = clap::value_parser!(u32).range(5000..))]
    host_timeout_ms: u32,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let create_run = |scenario| {
        let mut run = Run::new(scenario, arguments.options, arguments.output_directory.clone());
        run.drain_timeout = arguments.drain_timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into()));
        run
    };
    let Some((manifest_path, host_name)) = arguments.manifest.zip(arguments.host) else {
        let scenario = Scenario::read(&arguments.scenario_directory).map_err(Failure::invalid_input)?;
        return print_output(&run_launcher(create_run(scenario).execute())?);
    };
    let (scenario, payments) = Scenario::open(&arguments.scenario_directory).map_err(Failure::invalid_input)?;
    let manifest = Manifest::read(&manifest_path).map_err(Failure::InvalidInput)?;
    let host_index = manifest.find_host(&host_name).map_err(Failure::InvalidInput)?;
    let deployment =
        Deployment { manifest, host_index, host_timeout: Duration::from_millis(arguments.host_timeout_ms.into()) };
    run_launcher(create_run(scenario).execute_host(&deployment, &payments))?;
    println!("Wrote {}/host.json. Combine all hosts with `sablewire merge`.", arguments.output_directory.display());
    Ok(())
}
