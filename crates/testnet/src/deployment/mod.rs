//! A run on several machines. Each host runs one launcher, which starts only its own daemons.

mod hosts;
mod manifest;

pub(crate) use hosts::HostGroup;
pub use manifest::Manifest;

/// One host's view of a run on several machines.
#[derive(Clone, Debug)]
pub struct Deployment {
    pub manifest: Manifest,
    pub host_index: usize,
}
