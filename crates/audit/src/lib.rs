//! The records of a run, and a check of each promise against them.
//!
//! The checks use only the data types of the other crates. They recompute every sum and call none of the logic that
//! they check.

mod checks;
mod files;
mod profile;
mod records;
mod verdict;

pub use checks::{VictimSuccess, audit_records, measure_victim_success};
pub use files::{read_run, write_run};
pub use profile::*;
pub use records::*;
pub use verdict::{Audit, PromiseResult, Verdict};
