//! Runs on several hosts in which one launcher is killed or paused, and no schedule says so.

use std::{
    fs,
    net::{TcpListener, TcpStream},
    path::Path,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use sablewire_audit::{RunRecords, read_run};
use sablewire_node::NodeConfig;
use sablewire_scenario::{FaultAction, Outcome, Payment, Phase, PhaseName, Scenario};
use tempfile::TempDir;

use crate::{
    deployment::{start_launcher, write_manifest},
    launcher::{build_scenario, count_failures, list_daemons, read_checked_records, write_scenario},
    network::{Process, assert_command_fails, create_command, run_command, wait_until},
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
        wait_for_launchers(&mut self.launchers);
        run_command(self.get_path(), &[&["merge", "scenario", "--output-directory", "output"], names].concat());
        run_command(self.get_path(), &["audit", "output"]);
        sablewire_report::Report::read(&self.get_path().join("output")).unwrap();
        read_run(&self.get_path().join("output")).unwrap()
    }
}

fn wait_for_launchers(launchers: &mut [Process]) {
    for launcher in launchers {
        assert!(launcher.child.wait().unwrap().success(), "{}", launcher.read_log());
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
    let names = HOSTS.map(|(name, _)| name);
    let (scenario, records) = deployment.merge_hosts(&[&names[..], &["--faulty-hosts=sender"]].concat());
    assert_eq!(list_faults(&scenario), [(FaultAction::Isolate, "host:sender".to_owned())]);
    assert!(count_failures(&records, "launcher_stalled") > 0);
    assert_recovery(&deployment, &scenario);

    let arguments = [&["merge", "scenario", "--output-directory", "strict"], &names[..]].concat();
    create_command(deployment.get_path(), &arguments).output().unwrap();
    let (scenario, records) = read_run(&deployment.get_path().join("strict")).unwrap();
    assert_eq!((list_faults(&scenario), records.run.silent_hosts), (vec![], vec!["sender".to_owned()]));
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

#[test]
fn next_observer_merges_if_the_first_host_is_lost() {
    let mut deployment = Deployment::start(5, &["--host-timeout-ms=5000", "--merge"]);
    deployment.kill_launcher(0);
    wait_for_launchers(&mut deployment.launchers);
    let (_, records) = read_run(&deployment.get_path().join("first")).unwrap();
    assert_eq!((records.run.lost_hosts, records.nodes.len()), (vec!["sender".to_owned()], 3));
}

/// How the host of the chain's receiver fails before time 0.
#[derive(Clone, Copy, Debug)]
enum EarlyFailure {
    NeverStarts,
    /// Its node lacks the seed, so its launcher joins and then exits.
    Exits,
    IsPaused,
    /// Its launcher answers, and its node cannot reach the ledger.
    HasUnsyncedNode,
}

#[test]
fn run_starts_without_a_host_that_fails_before_time_0() {
    use EarlyFailure::*;
    let hosts = [
        ("sender", "nodes = ['node1']"),
        ("first", "nodes = ['node2']"),
        ("second", "nodes = ['node3']"),
        ("receiver", "nodes = ['node4']"),
    ];
    run_for_each_host(&[0, 1, 2, 3], |case_index| {
        let failure = [NeverStarts, Exits, IsPaused, HasUnsyncedNode][case_index];
        let mut scenario = build_scenario(&[]);
        let short_rows = scenario.payments.iter_mut().step_by(2);
        short_rows.for_each(|payment| (payment.receiver, payment.route) = (2, None));
        let directory = write_scenario(&scenario);
        let (directory, address_locks) = (directory.path(), write_manifest(directory.path(), &hosts));
        let options = ["--host-timeout-ms=5000", "--max-missing-hosts=1", "--merge"];
        let start_host = |index: usize| {
            let launcher = start_launcher(directory, hosts[index].0, &options);
            let address = (address_locks[index].local_addr().unwrap().ip(), 10_000);
            wait_until("the launcher listens", || TcpStream::connect(address).is_ok());
            launcher
        };
        // No daemon starts before the other two hosts have joined.
        let mut launchers = vec![start_host(0)];
        let faulty_launcher = (!matches!(failure, NeverStarts)).then(|| start_host(3));
        let node_directory = directory.join("receiver/network/nodes/node4");
        match failure {
            NeverStarts => {}
            Exits => fs::remove_file(node_directory.join("seed")).unwrap(),
            IsPaused => kill_process(Pid::from_child(&faulty_launcher.as_ref().unwrap().child), Signal::STOP).unwrap(),
            HasUnsyncedNode => {
                let mut config = NodeConfig::load(&node_directory.join("node.toml")).unwrap();
                config.ledger.addresses = vec![address_locks[3].local_addr().unwrap().to_string()];
                fs::write(node_directory.join("node.toml"), config.to_toml().unwrap()).unwrap();
            }
        }
        launchers.extend([1, 2].map(start_host));
        wait_for_launchers(&mut launchers);
        assert!(launchers[0].read_log().contains("the run starts without host \"receiver\""), "{failure:?}");
        let (audited_scenario, records) = read_run(&directory.join("sender")).unwrap();
        assert_eq!(list_faults(&audited_scenario), [(FaultAction::Kill, "host:receiver".to_owned())]);
        assert_eq!(records.run.lost_hosts, ["receiver"]);
        for (row, result) in scenario.payments.iter().zip(&records.results) {
            assert_eq!(
                result.is_settled(),
                row.receiver == 2 && row.outcome == Outcome::Settle,
                "{failure:?}: {result:?}"
            );
        }
    });
}
