//! The records of a run, and a check of each promise against them.
//!
//! The checks use only the data types of the other crates. They recompute every sum and call none of the logic that
//! they check.

mod checks;
mod files;
mod profile;
mod records;
mod rows;
mod verdict;

pub use checks::{VictimSuccess, audit_records, audit_rows, measure_victim_success};
pub use files::{open_run, read_run, write_run, write_run_with_rows};
pub use profile::*;
pub use records::*;
pub use rows::{Row, RowStore, Rows};
pub use verdict::{Audit, PromiseResult, Verdict};
