//! Tests that run the `sablewire` binary as real processes.

mod access;
mod jamming_controls;
mod limits;
mod network;
mod payments;
mod recovery;
