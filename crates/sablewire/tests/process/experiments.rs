//! The experiments' verdicts, and their use with `run`.

use crate::{network::*, scenarios::split_arguments};

#[test]
fn exported_hub_failure_runs_and_yields_its_figures() {
    let directory = tempfile::tempdir().unwrap();
    let run = |command_line| run_command(directory.path(), &split_arguments(command_line));
    run("experiment hub-failure --nodes 16 --rate 5 --duration-ms 1000 --export-scenario --output-directory scenario");
    run("run scenario --output-directory output");
    let figures = run("experiment hub-failure --from-records --output-directory output");
    let outage_row = figures.lines().find(|line| line.contains("in the whole outage")).expect(&figures);
    assert!(figures.contains("Killed hub") && outage_row.contains("p99"), "{figures}");
}

#[test]
fn steady_load_without_evidence_fails() {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        split_arguments("experiment steady-load --nodes 16 --rate 5 --duration-ms 1000 --output-directory .");
    assert_command_fails(directory.path(), &arguments, 3, "did not show: Memory levels off");
}
