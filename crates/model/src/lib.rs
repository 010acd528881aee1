//! An exhaustive model check of the payments of one invoice. docs/model-check.md states its scope and results.
//!
//! Decisions about HTLCs come from the switch's own `resolve`, and payouts from the ledger's own `compute_payouts`.
//! `node` restates the code around the resolver, under the names of the functions that it restates.

mod actions;
mod array;
mod check;
mod configuration;
mod ledger;
mod node;
mod properties;
mod rules;
mod situations;
mod state;
mod suites;
mod transitions;

pub use check::{Check, CheckResult, Violation};
pub use configuration::{Configuration, Rollback};
pub use rules::Rule;
pub use suites::{list_full_checks, list_large_checks, list_mutants, list_quick_checks};
