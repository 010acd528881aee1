//! Runs a suite of model checks on all cores, and prints each result.

use std::{num::NonZero, process::ExitCode, thread::available_parallelism};

use sablewire_model::{list_full_checks, list_large_checks, list_mutants, list_quick_checks};

const USAGE: &str = "usage: sablewire-model [quick | mutants | full | large] [part of a configuration's name]";

fn main() -> ExitCode {
    let mut arguments = std::env::args().skip(1);
    let (suite, filter) = (arguments.next().unwrap_or("full".into()), arguments.next().unwrap_or_default());
    let mut checks = match suite.as_str() {
        "quick" => list_quick_checks(),
        "mutants" => list_mutants(),
        "full" => [list_mutants(), list_quick_checks(), list_full_checks()].into_iter().flatten().collect(),
        "large" => list_large_checks(),
        _ => Vec::new(),
    };
    checks.retain(|check| check.to_string().contains(&filter));
    if checks.is_empty() {
        eprintln!("no configuration matches suite {suite:?} and filter {filter:?}\n{USAGE}");
        return ExitCode::FAILURE;
    }
    let (thread_count, mut failure_count) = (available_parallelism().map_or(1, NonZero::get), 0);
    for check in &checks {
        let result = check.search_breadth_first(thread_count);
        println!("{} {check}: {result}", if result.is_expected { "ok" } else { "FAILED" });
        failure_count += usize::from(!result.is_expected);
    }
    println!("{failure_count} of {} checks failed", checks.len());
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
