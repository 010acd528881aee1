//! Tests that run the `sablewire` binary as real processes.

mod access;
mod cluster;
mod compatibility;
mod damage;
mod environment;
mod experiments;
mod http;
mod jamming_controls;
mod launcher;
mod limits;
mod metrics;
mod network;
mod partition;
mod payments;
mod recovery;
mod reload;
mod scenarios;
