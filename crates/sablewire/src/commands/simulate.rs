//! `sablewire simulate`.

use std::{path::PathBuf, time::Instant};

use anstream::println;
use indicatif::{ProgressBar, ProgressStyle};
use sablewire_admission::{AdmissionConfig, PolicyKind};
use sablewire_scenario::{Scenario, files::create_directory};
use sablewire_testnet::Manifest;

use crate::failure::{CommandResult, Failure};

/// Plays a scenario in one deterministic process, in virtual time, and audits it
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory with scenario.toml
    scenario_directory: PathBuf,
    /// Receives the records and the reports
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// The admission policy: headroom, none, upfront-only, bolt-1071 or bolt-1280
    #[arg(long, value_name = "NAME", default_value = "headroom")]
    policy: PolicyKind,
    /// Places the nodes as `run` would, for the faults of hosts
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { scenario_directory, output_directory, policy, manifest } = arguments;
    let mut scenario = Scenario::read(&scenario_directory).map_err(Failure::invalid_input)?;
    if let Some(path) = manifest {
        Manifest::read(&path)
            .and_then(|manifest| manifest.place_scenario(&mut scenario))
            .map_err(Failure::InvalidInput)?;
    }
    scenario.check_host_faults().map_err(Failure::invalid_input)?;
    create_directory(&output_directory).map_err(Failure::invalid_input)?;
    let style = ProgressStyle::with_template("simulating {wide_bar} {percent}%")?;
    let (progress, start_time) = (ProgressBar::new(scenario.compute_duration_ms()).with_style(style), Instant::now());
    let admission = AdmissionConfig { policy, ..AdmissionConfig::default() };
    let records = sablewire_sim::simulate_scenario(&scenario, &admission, |time_ms| progress.set_position(time_ms))
        .map_err(Failure::invalid_input)?;
    progress.finish_and_clear();
    let report = sablewire_report::write_output_directory(&output_directory, &scenario, &records)?;
    println!("{}", report.format_summary());
    println!("Simulated in {:.1?}: {}", start_time.elapsed(), output_directory.join("report.html").display());
    Failure::check_audit(&report.audit)
}
