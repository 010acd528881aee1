//! An exhaustive model check of payments, node ownership, carriers and splices. docs/model-check.md states its scope and
//! results.
//!
//! Decisions about HTLCs come from the switch's own `resolve`, and payouts from the ledger's own `compute_payouts`.
//! `node` restates the code around the resolver, under the names of the functions that it restates.

mod actions;
mod array;
mod carriers;
mod check;
mod configuration;
mod deadlines;
mod ledger;
mod mutants;
mod node;
mod ownership;
mod parallel_channels;
mod parts;
mod payments;
mod processes;
mod properties;
mod reservations;
mod rules;
mod situations;
mod splices;
mod standby;
mod state;
mod suites;
mod transitions;
mod watchtowers;

pub use check::{Check, CheckResult, Violation};
pub use mutants::list_mutants;
pub use suites::{list_full_checks, list_large_checks, list_quick_checks};
