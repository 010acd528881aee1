//! Tests that run the `sablewire` binary as real processes.

mod access;
mod channel_rules;
mod clock_steps;
mod cluster;
mod compatibility;
mod experiments;
mod fee_accounting;
mod invoice_rules;
mod jamming_controls;
mod late_settles;
mod launcher;
mod limits;
mod network;
mod payments;
mod recovery;
mod restarts;
mod scenarios;
mod stale_data;
mod testbed;
