//! Tests that run the `sablewire` binary as real processes.

mod access;
mod channel_rules;
mod clock_steps;
mod cluster;
mod compatibility;
mod damage;
mod environment;
mod experiments;
mod fee_accounting;
mod http;
mod invoice_rules;
mod jamming_controls;
mod late_settles;
mod launcher;
mod limits;
mod metrics;
mod network;
mod partition;
mod payments;
mod recovery;
mod reload;
mod restarts;
mod scenarios;
mod stale_data;
mod testbed;
mod transfers;
