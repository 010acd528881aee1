//! `sablewire run` on one host.

use std::{fs, path::Path};

use rustix::process::{Pid, Signal, kill_process};
use sablewire_api::InvoiceStatus;
use sablewire_audit::{RunRecords, read_run};
use sablewire_proto::Msat;
use sablewire_scenario::{Fault, FaultAction, FaultTarget, Outcome, Payment, Phase, PhaseName, Scenario};
use sablewire_testnet::cluster::build_ring_topology;
use tempfile::TempDir;

use crate::network::{Process, assert_command_fails, create_command, run_command, wait_until};

pub const RUN_ARGUMENTS: [&str; 4] = ["run", "scenario", "--output-directory", "output"];
const SENDER: u32 = 0;
pub const RECEIVER: u32 = 3;
const AMOUNT: Msat = Msat(1_000_000);
const ROW_INTERVAL_MS: u64 = 100;
const FAULT_INTERVAL_MS: u64 = 1500;

/// A chain of four nodes. Half of the rows are held, so that every fault meets pending HTLCs.
pub fn build_scenario(faults: &[(FaultAction, FaultTarget)]) -> Scenario {
    let mut topology = build_ring_topology(4);
    topology.channels.pop();
    let duration_ms = (faults.len() as u64 + 2) * FAULT_INTERVAL_MS;
    let create_payment = |row_index: u64| Payment {
        time_ms: row_index * ROW_INTERVAL_MS,
        sender: SENDER,
        receiver: RECEIVER,
        amount_msat: AMOUNT,
        outcome: if row_index % 5 == 4 { Outcome::Fail } else { Outcome::Settle },
        hold_ms: row_index % 2 * 900,
        route: Some([1, 2, RECEIVER].into()),
        ..Payment::default()
    };
    let create_fault =
        |(&(action, target), number)| Fault { time_ms: FAULT_INTERVAL_MS * number, action, target, duration_ms: 500 };
    Scenario {
        name: "chain".into(),
        seed: 1,
        tick_ms: 100,
        topology,
        payments: (0..duration_ms / ROW_INTERVAL_MS).map(create_payment).collect(),
        faults: faults.iter().zip(1_u64..).map(create_fault).collect(),
        phases: vec![Phase { name: PhaseName::Baseline, duration_ms }],
        ..Scenario::default()
    }
}

pub fn write_scenario(scenario: &Scenario) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    scenario.write(&directory.path().join("scenario")).unwrap();
    directory
}

/// Returns the running processes whose command line names a path in `directory`.
pub fn list_daemons(directory: &Path) -> Vec<Pid> {
    let find_daemon = |entry: fs::DirEntry| {
        let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)
            .filter(|_| command_line.contains(directory.to_str().unwrap()))
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(find_daemon).collect()
}

/// Exit status 0 means that the audit found no violation.
fn run_scenario(scenario: &Scenario) -> RunRecords {
    let directory = write_scenario(scenario);
    run_command(directory.path(), &RUN_ARGUMENTS);
    assert_eq!(list_daemons(directory.path()), []);
    read_checked_records(&directory.path().join("output"))
}

/// Checks the end nodes' balances against the results, independently of the audit.
pub fn read_checked_records(output_directory: &Path) -> RunRecords {
    let (scenario, records) = read_run(output_directory).unwrap();
    let deposit = scenario.topology.channels[0].compute_deposits()[0];
    let get_balance = |node| records.channels.iter().find(|end| end.node == node).unwrap().local_balance_msat;
    let rows = records.results.iter().zip(&records.invoices);
    let paid_rows = rows.filter(|(result, invoice)| {
        result.is_settled() || (result.is_unknown() && **invoice == Some(InvoiceStatus::Settled))
    });
    let received: Msat = paid_rows.map(|_| AMOUNT).sum();
    assert!(received > Msat::ZERO);
    assert_eq!(get_balance(RECEIVER), deposit + received);
    if !records.results.iter().any(|result| result.is_unknown()) {
        let fees = records.results.iter().map(|result| result.success_fee_msat + result.upfront_fee_msat).sum();
        assert_eq!(get_balance(SENDER), deposit - received - fees);
    }
    assert_eq!(records.ledger.closes, []);
    records
}

pub fn count_failures(records: &RunRecords, reason: &str) -> usize {
    records.results.iter().filter(|result| result.failure_reason.as_deref() == Some(reason)).count()
}

#[test]
fn every_fault_of_a_forwarder_keeps_exact_balances() {
    let records = run_scenario(&build_scenario(&FaultAction::ALL.map(|action| (action, FaultTarget::Node(1)))));
    assert!(records.nodes[1].has_lost_data);
    let periods = &records.run.stale_periods;
    assert!(
        !periods.is_empty() && periods.iter().all(|period| period.node == 1 && Some(period.start_ms) < period.end_ms),
        "{periods:?}"
    );
    assert!(!records.results.iter().any(|result| result.is_unknown()));
}

#[test]
fn nodes_outlast_crashes_and_pauses_of_their_host_daemon() {
    let mut scenario = build_scenario(&[(FaultAction::Kill, FaultTarget::Ledger); 4]);
    scenario.faults.clear();
    let directory = write_scenario(&scenario);
    run_command(directory.path(), &[&RUN_ARGUMENTS[..], &["--host-daemon", "--host-fault-interval-ms=1900"]].concat());
    let records = read_checked_records(&directory.path().join("output"));
    assert!(!records.nodes.iter().any(|node| node.has_lost_data));
    assert!(records.results.iter().rev().take(10).any(|result| result.is_settled()));
    let alias = scenario.topology.get_alias(1);
    let log = fs::read_to_string(directory.path().join(format!("output/network/nodes/{alias}/node.log"))).unwrap();
    assert_eq!(["node started", "connected to the host daemon"].map(|text| log.matches(text).count()), [1, 3]);
}

#[test]
fn every_fault_of_a_forwarder_keeps_exact_balances_with_a_host_daemon() {
    let directory = write_scenario(&build_scenario(&FaultAction::ALL.map(|action| (action, FaultTarget::Node(1)))));
    run_command(directory.path(), &[&RUN_ARGUMENTS[..], &["--host-daemon"]].concat());
    let records = read_checked_records(&directory.path().join("output"));
    assert_eq!(records.run.mode, sablewire_audit::RunMode::ProcessesWithHostDaemon);
    assert_eq!(list_daemons(directory.path()), []);
}

#[test]
fn outages_of_endpoints_and_ledger_lose_no_result() {
    let targets = [FaultTarget::Node(SENDER), FaultTarget::Node(RECEIVER), FaultTarget::Ledger];
    let faults: Vec<_> =
        FaultAction::ALL[..4].iter().flat_map(|&action| targets.map(|target| (action, target))).collect();
    let records = run_scenario(&build_scenario(&faults));
    assert!(!records.results.iter().any(|result| result.is_unknown()));
    assert!(count_failures(&records, "sender_down") > 0 && count_failures(&records, "receiver_down") > 0);
}

#[test]
fn sender_without_its_disk_reports_unknown_and_pays_no_row_twice() {
    let mut scenario = build_scenario(&[
        (FaultAction::EmptyDisk, FaultTarget::Node(SENDER)),
        (FaultAction::StaleDisk, FaultTarget::Node(SENDER)),
    ]);
    scenario.payments[0].hold_ms = 2 * FAULT_INTERVAL_MS;
    let records = run_scenario(&scenario);
    assert!(records.results[0].is_unknown());
    let started_count = records.results.iter().filter(|result| result.is_unknown() || result.attempt_count > 0).count();
    assert!(records.nodes[1].totals.incoming_add_count <= started_count as u64);
}

#[test]
fn invoices_lost_with_the_receivers_disk_are_created_again() {
    let mut scenario = build_scenario(&[(FaultAction::StaleDisk, FaultTarget::Node(RECEIVER))]);
    scenario.faults[0].duration_ms = 0;
    let records = run_scenario(&scenario);
    let first_later_row = (FAULT_INTERVAL_MS / ROW_INTERVAL_MS) as usize + 5;
    let later_rows = records.results.iter().zip(&records.invoices).skip(first_later_row);
    let invoices: Vec<_> =
        later_rows.filter(|(result, _)| result.attempt_count > 0).map(|(_, invoice)| invoice).collect();
    assert!(!invoices.is_empty() && invoices.iter().all(|invoice| invoice.is_some()), "{invoices:?}");
}

#[test]
fn every_fault_of_a_ledger_replica_keeps_exact_balances() {
    let records = run_scenario(&build_scenario(&FaultAction::ALL.map(|action| (action, FaultTarget::Ledger))));
    assert!(!records.results.iter().any(|result| result.is_unknown()));
}

#[test]
fn invalid_input_is_refused_before_any_process_starts() {
    let directory = write_scenario(&build_scenario(&[(FaultAction::EmptyDisk, FaultTarget::Ledger)]));
    for (option, expected_message) in [
        ("--ledger-replicas=1", "needs 3 or 5 replicas"),
        ("--ledger-replicas=2", "expected 1, 3 or 5"),
        ("--node-setting=switch.delay=1", "unknown field `delay`"),
    ] {
        assert_command_fails(directory.path(), &[&RUN_ARGUMENTS[..], &[option]].concat(), 2, expected_message);
        assert!(!directory.path().join("output/network/ledger-0/ledger.log").exists());
    }
    let directory = write_scenario(&build_scenario(&[]));
    let path = directory.path().join("scenario/payments.csv");
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen("1000000", "many", 1)).unwrap();
    assert_command_fails(directory.path(), &RUN_ARGUMENTS, 2, "amount_msat");
    assert!(!directory.path().join("output").exists());
}

/// Starts a run and waits until one of its five daemons is paused.
fn start_paused_run() -> (TempDir, Process) {
    let mut scenario = build_scenario(&[(FaultAction::Pause, FaultTarget::Node(1))]);
    (scenario.faults[0].time_ms, scenario.faults[0].duration_ms) = (0, 600_000);
    let directory = write_scenario(&scenario);
    let launcher = Process::spawn(create_command(directory.path(), &RUN_ARGUMENTS), directory.path().join("run.log"));
    let is_paused = |pid: Pid| {
        fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()))
            .is_ok_and(|status| status.contains("(stopped)"))
    };
    wait_until("a node is paused", || list_daemons(directory.path()).into_iter().any(is_paused));
    assert_eq!(list_daemons(directory.path()).len(), 5);
    (directory, launcher)
}

#[test]
fn no_daemon_outlives_the_launcher() {
    for (signal, expected_status) in [(Signal::INT, Some(3)), (Signal::KILL, None)] {
        let (directory, mut launcher) = start_paused_run();
        kill_process(Pid::from_child(&launcher.child), signal).unwrap();
        assert_eq!(launcher.child.wait().unwrap().code(), expected_status);
        wait_until("all daemons have ended", || list_daemons(directory.path()).is_empty());
    }
}

#[test]
fn unscheduled_exit_of_a_daemon_ends_the_run() {
    let (directory, mut launcher) = start_paused_run();
    kill_process(list_daemons(&directory.path().join("output/network/nodes/node3"))[0], Signal::KILL).unwrap();
    assert_eq!(launcher.child.wait().unwrap().code(), Some(3));
    assert!(launcher.read_log().contains("node \"node3\" exited unexpectedly"));
    assert_eq!(list_daemons(directory.path()), []);
}

#[test]
fn simultaneous_rows_share_durable_writes() {
    let mut scenario = build_scenario(&[]);
    scenario.payments = vec![scenario.payments[0].clone(); 400];
    let wal_record_count = run_scenario(&scenario).nodes[SENDER as usize].totals.wal_record_count;
    assert!(wal_record_count < 300, "wal_record_count is {wal_record_count}");
}
