//! `sablewire generate`, `audit`, `compare` and `benchmark`.

use std::fs;

use sablewire_report::Report;

use crate::network::{assert_command_fails, run_command};

pub fn split_arguments(command_line: &str) -> Vec<&str> {
    command_line.split_whitespace().collect()
}

#[test]
fn a_generated_jam_defeats_the_control_and_the_audit_sets_the_exit_status() {
    let directory = tempfile::tempdir().unwrap();
    let (path, nodes_path) = (directory.path(), directory.path().join("output/nodes.csv"));
    let options = "--nodes 20 --warmup-ms 0 --baseline-ms 1000 --attack-ms 4000";
    run_command(path, &split_arguments(&format!("generate slow-jam --output-directory jam {options}")));
    run_command(path, &split_arguments("simulate jam --output-directory output --policy none"));
    let victims = Report::read(&path.join("output")).unwrap().victim_success;
    assert!(
        victims.baseline_settled_count == victims.baseline_row_count && victims.ratio.unwrap() < 0.5,
        "{victims:?}"
    );
    assert!(run_command(path, &["audit", "output"]).contains("missed"));
    assert_eq!(run_command(path, &["compare", "output", "output"]).matches("missed").count(), 2);

    let text = fs::read_to_string(&nodes_path).unwrap();
    fs::write(&nodes_path, text.trim_end().rsplit_once('\n').unwrap().0).unwrap();
    assert_command_fails(path, &["audit", "output"], 1, "safety violation");
    fs::write(&nodes_path, text.replacen("\nn0,", "\nn0,x", 1)).unwrap();
    assert_command_fails(path, &["audit", "output"], 2, "nodes.csv, line 2, field success_fee_earned_msat");
}

#[test]
fn run_and_simulate_accept_every_policy_name() {
    let directory = tempfile::tempdir().unwrap();
    for command in ["run", "simulate"] {
        for policy in ["headroom", "none", "upfront-only", "bolt-1071", "bolt-1280"] {
            // An error about the scenario shows that the arguments were accepted.
            let arguments = [command, "missing", "--output-directory", "output", "--policy", policy];
            assert_command_fails(directory.path(), &arguments, 2, "scenario.toml");
        }
    }
}

fn assert_hub_benchmark_has_no_failure(options: &str) {
    let directory = tempfile::tempdir().unwrap();
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    let command_line = format!("benchmark hub --hub-cores {cores} --peer-cores {cores} {options}");
    let output = run_command(directory.path(), &split_arguments(&command_line));
    assert!(output.contains("failed payments: 0\n"), "{output}");
}

#[test]
fn the_hub_benchmark_forwards_without_failures() {
    assert_hub_benchmark_has_no_failure("--peers 2 --in-flight 1 --warmup-ms 0 --duration-ms 5000");
}

/// The batches are large enough for the workers. A message that overtook another would violate the protocol.
#[test]
fn hosted_hub_keeps_the_order_of_messages_that_workers_verify() {
    let options = "--peers 4 --in-flight 32 --warmup-ms 0 --duration-ms 5000";
    assert_hub_benchmark_has_no_failure(&format!("{options} --host-daemon --node-setting worker_threads=2"));
}

#[test]
fn the_ledger_benchmark_gets_every_answer_across_a_failover() {
    let directory = tempfile::tempdir().unwrap();
    let command_line = "benchmark ledger --clients 8 --joiners 1 --tick-ms 25 --duration-ms 1000 --kill-leader-at-ms 500 \
        --replica-round-trips-ms 10,20,30 --registration-rate 100 --query-rate 100 --policy-rate 100 --duplicate-rate 100 \
        --unfunded-rate 100";
    let output = run_command(directory.path(), &split_arguments(command_line));
    assert!(output.contains("\nregistrations: p50") && output.contains("rejected: 0, unanswered: 0,"), "{output}");
}
