//! Runs on several hosts in which one launcher is killed or paused, and no schedule says so.

use std::{net::TcpListener, path::Path, time::Duration};

use rustix::process::{Pid, Signal, kill_process};
use sablewire_audit::{RunRecords, read_run};
use sablewire_scenario::{FaultAction, Outcome, Payment, Phase, PhaseName, Scenario};
use tempfile::TempDir;

use crate::{
    deployment::{start_launcher, write_manifest},
    launcher::{build_scenario, count_failures, list_daemons, read_checked_records, write_scenario},
    network::{Process, assert_command_fails, run_command, wait_until},
};

/// The chain's sender, its two forwarders and its receiver. The first host is the one that starts the run.
const HOSTS: [(&str, &str); 4] = [
    ("sender", "ledger_replicas = 1\nnodes = ['node1']"),
    ("first", "ledger_replicas = 1\nnodes = ['node2']"),
    ("second", "nodes = ['node3']"),
    ("receiver", "ledger_replicas = 1\nnodes = ['node4']"),
];
const DURATION_MS: u64 = 14_000;
const FAULT_TIME_MS: u64 = 1500;

struct Deployment {
    launchers: Vec<Process>,
    directory: TempDir,
    _address_locks: Vec<TcpListener>,
}

impl Deployment {
    /// Returns at `FAULT_TIME_MS`.
    fn start(tick_ms: u64, options: &[&str]) -> Self {
        let mut scenario = build_scenario(&[]);
        let rows = scenario.payments.iter().cycle().zip((0..DURATION_MS).step_by(100));
        scenario.payments = rows.map(|(payment, time_ms)| Payment { time_ms, ..payment.clone() }).collect();
        let phases = [(PhaseName::Warmup, FAULT_TIME_MS), (PhaseName::Baseline, DURATION_MS - FAULT_TIME_MS)];
        scenario.phases = phases.map(|(name, duration_ms)| Phase { name, duration_ms }).into();
        scenario.tick_ms = tick_ms;
        let directory = write_scenario(&scenario);
        let _address_locks = write_manifest(directory.path(), &HOSTS);
        let launchers = Vec::from_iter(HOSTS.map(|(name, _)| start_launcher(directory.path(), name, options)));
        wait_until("the baseline phase starts", || {
            launchers.iter().all(|launcher| launcher.read_log().contains("baseline"))
        });
        Self { launchers, directory, _address_locks }
    }

    fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn kill_launcher(&mut self, host_index: usize) {
        self.launchers.remove(host_index);
        wait_until("its daemons have ended", || list_daemons(&self.get_path().join(HOSTS[host_index].0)).is_empty());
    }

    /// Exit status 0 means that the audit found no violation.
    fn merge_hosts(&mut self, names: &[&str]) -> (Scenario, RunRecords) {
        for launcher in &mut self.launchers {
            assert!(launcher.child.wait().unwrap().success(), "{}", launcher.read_log());
        }
        run_command(self.get_path(), &[&["merge", "scenario", "--output-directory", "output"], names].concat());
        run_command(self.get_path(), &["audit", "output"]);
        sablewire_report::Report::read(&self.get_path().join("output")).unwrap();
        read_run(&self.get_path().join("output")).unwrap()
    }
}

fn list_faults(scenario: &Scenario) -> Vec<(FaultAction, String)> {
    scenario.faults.iter().map(|fault| (fault.action, scenario.format_fault_target(fault.target))).collect()
}

/// Checks that the first and the last rows have settled, and that no result is lost.
fn assert_recovery(deployment: &Deployment, scenario: &Scenario) {
    let records = read_checked_records(&deployment.get_path().join("output"));
    assert!(!records.results.iter().any(|result| result.is_unknown()));
    for (row, result) in scenario.payments.iter().zip(&records.results) {
        if row.time_ms == 0 || row.time_ms >= DURATION_MS - 500 {
            assert_eq!(result.is_settled(), row.outcome == Outcome::Settle, "{row:?}: {result:?}");
        }
    }
}

fn run_for_each_host(host_indices: &[usize], run: impl Fn(usize) + Sync) {
    std::thread::scope(|scope| {
        host_indices.iter().for_each(|&index| {
            drop(scope.spawn({
                let run = &run;
                move || run(index)
            }))
        })
    });
}

#[test]
fn killed_launcher_resumes_the_run() {
    run_for_each_host(&[0, 1, 3], |host_index| {
        let (name, options) =
            (HOSTS[host_index].0, if host_index == 1 { &[][..] } else { &["--host-daemon", "--nodes-per-relay=1"] });
        let mut deployment = Deployment::start(25, options);
        deployment.kill_launcher(host_index);
        deployment.launchers.push(start_launcher(deployment.get_path(), name, options));
        let (scenario, records) = deployment.merge_hosts(&HOSTS.map(|(name, _)| name));
        assert_eq!(list_faults(&scenario), [(FaultAction::Kill, format!("host:{name}"))]);
        assert_eq!((records.run.unscheduled_fault_count, records.nodes.len()), (1, 4));
        assert_recovery(&deployment, &scenario);
    });
}

#[test]
fn run_outlasts_a_paused_host() {
    let mut deployment = Deployment::start(25, &[]);
    let mut pids = list_daemons(&deployment.get_path().join("sender"));
    pids.push(Pid::from_child(&deployment.launchers[0].child));
    pids.iter().for_each(|pid| kill_process(*pid, Signal::STOP).unwrap());
    std::thread::sleep(Duration::from_secs(7));
    pids.iter().for_each(|pid| kill_process(*pid, Signal::CONT).unwrap());
    let (scenario, records) = deployment.merge_hosts(&HOSTS.map(|(name, _)| name));
    assert_eq!(list_faults(&scenario), [(FaultAction::Isolate, "host:sender".to_owned())]);
    assert!(count_failures(&records, "launcher_stalled") > 0);
    assert_recovery(&deployment, &scenario);
}

#[test]
fn run_ends_without_a_lost_host() {
    run_for_each_host(&[0, 2, 3], |host_index| {
        let mut deployment = Deployment::start(5, &["--host-timeout-ms=5000"]);
        deployment.kill_launcher(host_index);
        let mut names = Vec::from(HOSTS.map(|(name, _)| name));
        let lost_name = names.remove(host_index);
        let (scenario, records) = deployment.merge_hosts(&names);
        assert_eq!(list_faults(&scenario), [(FaultAction::Kill, format!("host:{lost_name}"))]);
        assert_eq!((records.run.lost_hosts, records.nodes.len()), (vec![lost_name.to_owned()], 3));
        assert_eq!(records.results[0].is_settled(), host_index != 0);
        let arguments = [&["merge", "scenario", "--output-directory", "output"], &names[1..]].concat();
        assert_command_fails(deployment.get_path(), &arguments, 2, "the run had 4 hosts");
    });
}
