//! A run on several machines. Each host runs one launcher, which starts only its own daemons.

mod hosts;
mod manifest;
pub(crate) mod observer;
mod rpc;
mod server;

use std::time::Duration;

pub(crate) use hosts::{Barrier, HostGroup};
pub use manifest::Manifest;

/// One host's view of a run on several machines.
#[derive(Clone, Debug)]
pub struct Deployment {
    pub manifest: Manifest,
    pub host_index: usize,
    /// The run ends without a host that is silent for this long.
    pub host_timeout: Duration,
}
