//! Tests that run the `sablewire` binary as real processes.

mod access;
mod cluster;
mod compatibility;
mod experiments;
mod jamming_controls;
mod launcher;
mod limits;
mod network;
mod payments;
mod recovery;
mod scenarios;
