//! A run on several machines. Each host runs one launcher, which starts only its own daemons.

mod barrier;
mod hosts;
mod manifest;
pub(crate) mod observer;
mod rpc;
mod server;
mod upload;

use std::time::Duration;

pub(crate) use barrier::{Barrier, Vote};
pub(crate) use hosts::HostGroup;
pub use manifest::Manifest;
pub(crate) use upload::RecordStore;

/// One host's view of a run on several machines.
#[derive(Clone, Debug)]
pub struct Deployment {
    pub manifest: Manifest,
    pub host_index: usize,
    /// The run ends without a host that is silent for this long.
    pub host_timeout: Duration,
    /// The run starts without this many hosts, if they fail before time 0.
    pub max_missing_host_count: usize,
    /// Every host uploads its records to one of the observers.
    pub collects_records: bool,
}
