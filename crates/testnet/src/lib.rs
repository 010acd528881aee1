//! Test networks of real processes: the launcher, the load generator, fault injection, and the experiments on top.
//!
//! [`Run`] plays a scenario, and [`cluster`] keeps a network up for a person or a client. Both start daemons by
//! running the current executable, whose `main` must call [`bind_to_supervisor`]. docs/testnet.md is the manual.

pub mod benchmark;
pub mod cluster;
mod deployment;
mod experiments;
mod network;
mod progress;
mod routes;
mod run;
mod runtime;

pub use deployment::{Deployment, Manifest};
pub use experiments::{Experiment, ExperimentKind, Measurement};
pub use network::{options::NetworkOptions, supervisor::bind_to_supervisor};
pub use run::{
    Run,
    merge::{RunOutput, merge_hosts},
};
pub use runtime::run_until_interrupted;

/// The `?` operator converts any error into `Incomplete`.
#[derive(Debug)]
pub enum TestnetError {
    /// No process was started.
    InvalidInput(anyhow::Error),
    Incomplete(anyhow::Error),
    /// The launcher received SIGINT or SIGTERM.
    Interrupted,
}

impl<E: Into<anyhow::Error>> From<E> for TestnetError {
    fn from(error: E) -> Self {
        Self::Incomplete(error.into())
    }
}

/// Prints `line` to stderr. `eprintln!` panics if that is a full disk or a closed pipe.
pub fn print_diagnostic(line: impl std::fmt::Display) {
    use std::io::Write;
    let _ = writeln!(std::io::stderr(), "{line}");
}
