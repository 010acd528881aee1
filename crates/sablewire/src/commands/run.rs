//! `sablewire run`.

use std::{path::PathBuf, time::Duration};

use anstream::println;
use sablewire_scenario::Scenario;
use sablewire_testnet::{Deployment, Manifest, NetworkOptions, Run, merge_hosts};

use crate::{
    failure::{CommandResult, Failure},
    launcher::{print_output, run_launcher},
};

const HOSTS_PER_MISSING_HOST: usize = 100;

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
    /// The run starts without this many hosts, if they fail before time 0 [default: one for each 100 hosts].
    #[arg(long, value_name = "COUNT", requires = "manifest")]
    max_missing_hosts: Option<usize>,
    /// Every host sends its records to the first one, which merges and audits them into its output directory.
    #[arg(long, requires = "manifest")]
    merge: bool,
    /// The hosts that you will pause or cut off. The audit treats their silences as faults.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "merge")]
    faulty_hosts: Vec<String>,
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
    for name in &arguments.faulty_hosts {
        manifest.find_host(name).map_err(Failure::InvalidInput)?;
    }
    let deployment = Deployment {
        host_index,
        host_timeout: Duration::from_millis(arguments.host_timeout_ms.into()),
        max_missing_host_count: arguments.max_missing_hosts.unwrap_or(manifest.count_hosts() / HOSTS_PER_MISSING_HOST),
        collects_records: arguments.merge,
        manifest,
    };
    let output_directory = &arguments.output_directory;
    match run_launcher(create_run(scenario).execute_host(&deployment, &payments))? {
        Some(directories) => {
            let output =
                merge_hosts(&arguments.scenario_directory, &directories, &arguments.faulty_hosts, output_directory);
            return print_output(&output.map_err(Failure::Incomplete)?);
        }
        None if arguments.merge => {
            println!("Wrote {}/host.json. Another host writes the report.", output_directory.display())
        }
        None => println!("Wrote {}/host.json. Combine all hosts with `sablewire merge`.", output_directory.display()),
    }
    Ok(())
}
