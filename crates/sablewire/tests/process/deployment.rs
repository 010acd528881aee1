//! Runs on several hosts and in several regions, with launchers on loopback addresses.

use std::{
    collections::HashSet,
    fmt::Write,
    fs,
    net::{Ipv4Addr, TcpListener},
    path::Path,
    time::Duration,
};

use sablewire_audit::{PaymentResult, RunRecords, read_run};
use sablewire_report::Report;
use sablewire_scenario::{
    Assignment, Fault, FaultAction, FaultTarget, Payment, PaymentClass, Placement, Regions, Scenario,
};

use crate::{
    launcher::{RECEIVER, build_scenario, count_failures, list_daemons, read_checked_records, write_scenario},
    network::{Process, assert_command_fails, create_command, run_command},
};

const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[0, 61, 30], [61, 0, 80], [30, 80, 0]];
const EAST: (&str, &str) = ("east", "nodes = ['node1', 'node3']");
const WEST: (&str, &str) = ("west", "nodes = ['node2', 'node4']");

/// Writes `hosts.toml` from each host's name and further keys. The result reserves the addresses.
pub fn write_manifest(directory: &Path, hosts: &[(&str, &str)]) -> Vec<TcpListener> {
    let (mut manifest, mut address_locks) = (String::new(), Vec::new());
    for (name, keys) in hosts {
        let address = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        address_locks.push(TcpListener::bind((address, 9999)).unwrap());
        writeln!(manifest, "[[host]]\nname = '{name}'\naddress = '{address}'\n{keys}").unwrap();
    }
    fs::write(directory.join("hosts.toml"), manifest).unwrap();
    address_locks
}

pub fn start_launcher(directory: &Path, name: &str, options: &[&str]) -> Process {
    let arguments = ["run", "scenario", "--manifest", "hosts.toml", "--host", name, "--output-directory", name];
    Process::spawn(create_command(directory, &[&arguments, options].concat()), directory.join(format!("{name}.log")))
}

/// Returns the records of `merge`, whose audit has found no violation.
fn run_on_hosts(directory: &Path, hosts: &[(&str, &str)], options: &[&str]) -> RunRecords {
    let _address_locks = write_manifest(directory, hosts);
    let names: Vec<_> = hosts.iter().rev().map(|(name, _)| *name).collect();
    for mut launcher in Vec::from_iter(names.iter().map(|name| start_launcher(directory, name, options))) {
        assert!(launcher.child.wait().unwrap().success(), "{}", launcher.read_log());
    }
    assert_eq!(list_daemons(directory), []);
    run_command(directory, &[&["merge", "scenario", "--output-directory", "output"], &names[..]].concat());
    run_command(directory, &["audit", "output"]);
    read_checked_records(&directory.join("output"))
}

/// `command` is `run` or `simulate`, with its options.
fn play_on_one_host(directory: &Path, command: &[&str]) -> RunRecords {
    run_command(directory, &[command, &["scenario", "--output-directory", "single"]].concat());
    read_checked_records(&directory.join("single"))
}

fn count_log_lines(directory: &Path, path: &str, text: &str) -> usize {
    fs::read_to_string(directory.join(path)).unwrap().matches(text).count()
}

/// The chain's nodes are in regions 0, 1, 1 and 2, and each region has a replica.
fn build_regional_scenario(faults: &[(FaultAction, FaultTarget)]) -> Scenario {
    let assignment = Assignment { nodes: vec![0, 1, 1, 2], replicas: vec![0, 1, 2] };
    let regions = Regions { round_trip_ms: ROUND_TRIPS_MS.map(Vec::from).into(), assignment };
    Scenario { placement: Placement { regions: Some(regions), ..Placement::default() }, ..build_scenario(faults) }
}

fn find_min_settled_latency_ms(records: &RunRecords) -> u64 {
    records.results.iter().filter(|result| result.is_settled()).map(|result| result.latency_ms).min().unwrap()
}

/// Asserts that no row that starts in the first half of `fault` settles before the fault has ended.
fn assert_outage(scenario: &Scenario, records: &RunRecords, fault: &Fault) {
    let period_ms = fault.time_ms + 100..=fault.time_ms + fault.duration_ms / 2;
    let rows = scenario.payments.iter().zip(&records.results).filter(|(row, _)| period_ms.contains(&row.time_ms));
    for (row, result) in rows.filter(|(_, result)| result.is_settled()) {
        assert!(row.time_ms + result.latency_ms + 100 >= fault.compute_end_ms(), "{row:?} {result:?} {fault:?}");
    }
}

#[test]
fn several_hosts_need_the_hops_and_fees_of_one() {
    let mut scenario = build_scenario(&[]);
    for (row_index, payment) in scenario.payments.iter_mut().enumerate() {
        payment.route = payment.route.take().filter(|_| row_index % 3 == 0);
        payment.class = if row_index % 7 == 6 { PaymentClass::Swap } else { PaymentClass::Honest };
    }
    let directory = write_scenario(&scenario);
    let runs = [play_on_one_host(directory.path(), &["run"]), run_on_hosts(directory.path(), &[EAST, WEST], &[])];
    let [expected_results, results] = runs.each_ref().map(|records| {
        Vec::from_iter(records.results.iter().map(|result| PaymentResult { latency_ms: 0, ..result.clone() }))
    });
    let [expected_totals, totals] =
        runs.each_ref().map(|records| {
            let totals = records.nodes.iter().map(|node| node.totals);
            Vec::from_iter(totals.map(|totals| {
                (totals.outgoing_add_count, totals.success_fee_earned_msat, totals.upfront_fee_earned_msat)
            }))
        });
    assert_eq!(totals, expected_totals, "each node's HTLCs, success fees and upfront fees");
    assert_eq!(results, expected_results);
    assert_eq!(runs[1].invoices, runs[0].invoices);
    let (report, (scenario, records)) =
        (Report::read(&directory.path().join("output")).unwrap(), read_run(&directory.path().join("output")).unwrap());
    let expected: Report =
        serde_json::from_str(&serde_json::to_string(&Report::build(&scenario, &records)).unwrap()).unwrap();
    assert_eq!(report, expected, "the merge streams the rows, and must report what they give in memory");
    assert_eq!(runs[1].ledger.transaction_counts, runs[0].ledger.transaction_counts);
}

#[test]
fn two_hosts_merge_into_one_audited_run() {
    let directory = write_scenario(&build_scenario(&[(FaultAction::Kill, FaultTarget::Node(RECEIVER))]));
    let hosts = [
        ("east", "ledger_replicas = 2\nnodes = ['node1', 'node3']"),
        ("west", "ledger_replicas = 1\nnodes = ['node2', 'node4']"),
    ];
    assert!(count_failures(&run_on_hosts(directory.path(), &hosts, &[]), "receiver_down") > 0);
    let arguments = ["merge", "scenario", "--output-directory", "output", "west"];
    assert_command_fails(directory.path(), &arguments, 2, "the run had 2 hosts");
}

#[test]
fn regions_delay_every_link_and_fail_together() {
    let scenario = build_regional_scenario(&FaultAction::OUTAGES.map(|action| (action, FaultTarget::Region(1))));
    let play = |command: &[&str]| {
        let directory = write_scenario(&scenario);
        let records = play_on_one_host(directory.path(), command);
        assert!(find_min_settled_latency_ms(&records) >= 61 + 80, "{command:?}");
        scenario.faults.iter().for_each(|fault| assert_outage(&scenario, &records, fault));
        directory
    };
    play(&["simulate"]);
    let directories = std::thread::scope(|scope| {
        let runs = ["--no-host-daemon", "--host-daemon"].map(|option| scope.spawn(move || play(&["run", option])));
        runs.map(|run| run.join().unwrap())
    });
    for directory in directories.each_ref().map(|directory| directory.path()) {
        let count_starts =
            |node| count_log_lines(directory, &format!("single/network/nodes/node{node}/node.log"), "node started");
        assert_eq!([1, 2, 3, 4].map(count_starts), [1, 2, 2, 1]);
        let count_starts =
            |index| count_log_lines(directory, &format!("single/network/ledger-{index}/ledger.log"), "network_id =");
        assert_eq!([0, 1, 2].map(count_starts), [1, 2, 1]);
    }
}

#[test]
fn fault_of_a_host_hits_its_nodes_replica_host_daemon_and_relay() {
    let mut scenario = build_regional_scenario(&FaultAction::OUTAGES.map(|action| (action, FaultTarget::Host(0))));
    scenario.placement.host_names = vec!["middle".into()];
    // The hosts' regions replace this delay with that of the real network.
    scenario.placement.regions.as_mut().unwrap().round_trip_ms = vec![vec![5000; 3]; 3];
    let directory = write_scenario(&scenario);
    let directory = directory.path();
    for command in ["run", "simulate"] {
        assert_command_fails(directory, &[command, "scenario", "--output-directory", "single"], 2, "pass --manifest");
    }
    let hosts = [("first", "region = 0"), ("last", "region = 2"), ("middle", "region = 1")];
    let paths = ["middle/network/host", "last/network/host", "middle/network/graph.bin", "last/network/graph.bin"];
    // Only the first relay of a host has the graph file on its command line.
    let mut daemons = paths.map(|_| HashSet::new());
    let records = std::thread::scope(|scope| {
        let run = scope.spawn(|| run_on_hosts(directory, &hosts, &["--host-daemon", "--nodes-per-relay=2"]));
        while !run.is_finished() {
            for (pids, path) in daemons.iter_mut().zip(paths) {
                pids.extend(list_daemons(&directory.join(path)));
            }
            std::thread::sleep(Duration::from_millis(200));
        }
        run.join().unwrap()
    });
    assert_eq!(daemons.map(|pids| pids.len()), [2, 1, 2, 1]);
    assert!(find_min_settled_latency_ms(&records) < 5000);
    scenario.faults.iter().for_each(|fault| assert_outage(&scenario, &records, fault));
    for (path, text, expected_count) in [
        ("middle/network/nodes/node2/node.log", "node started", 2),
        ("middle/network/nodes/node3/node.log", "node started", 2),
        ("middle/network/ledger-1/ledger.log", "network_id =", 2),
        ("last/network/nodes/node4/node.log", "node started", 1),
    ] {
        assert_eq!(count_log_lines(directory, path, text), expected_count, "{path}");
    }
    let (audited_scenario, _) = read_run(&directory.join("output")).unwrap();
    assert_eq!(audited_scenario.placement.list_nodes(audited_scenario.faults[0].target), [1, 2]);
}

#[test]
fn standbys_take_over_from_a_killed_host() {
    let mut scenario = build_scenario(&[(FaultAction::Kill, FaultTarget::Host(0)); 3]);
    scenario.placement.host_names = vec!["west".into()];
    scenario.faults = vec![Fault { duration_ms: 5000, ..scenario.faults[0] }];
    let directory = write_scenario(&scenario);
    let hosts = [("east", "nodes = ['node1', 'node3', 'node4']"), ("west", "nodes = ['node2']")];
    let records = run_on_hosts(directory.path(), &hosts, &["--standby"]);
    let fault = scenario.faults[0];
    let is_settled_during_fault = |(row, result): (&sablewire_scenario::Payment, &PaymentResult)| {
        result.is_settled()
            && row.time_ms > fault.time_ms + 100
            && row.time_ms + result.latency_ms < fault.compute_end_ms()
    };
    assert!(scenario.payments.iter().zip(&records.results).any(is_settled_during_fault));
}

#[test]
fn report_attributes_the_round_trips_of_regions_to_the_network() {
    let mut scenario = build_regional_scenario(&[]);
    let payment = scenario.payments[0].clone();
    scenario.payments = (0..200).map(|index| Payment { time_ms: 10 * index, ..payment.clone() }).collect();
    let directory = write_scenario(&scenario);
    for option in ["--host-daemon", "--no-host-daemon"] {
        let records = play_on_one_host(directory.path(), &["run", option]);
        let profile = &records.samples.profile;
        assert!(profile.payments.len() >= 5 && profile.incomplete_trace_count == 0, "{option}: {profile:?}");
        assert!(profile.payments.iter().any(|trace| trace.computing_us > 0), "{option}");
        assert!(!profile.receiver_lags_ms.is_empty(), "{option}");
        for trace in &profile.payments {
            // The route has round trips of 61 and 80 ms. The arrival of each of its messages is known to a tick.
            assert!(trace.network_us > 100_000 && trace.disk_us > 0, "{option}: {trace:?}");
            assert!(trace.sender_queue_us >= 0 && trace.response_us > -1000, "{option}: {trace:?}");
        }
        let timing = Report::read(&directory.path().join("single")).unwrap().timing.unwrap();
        let costs = timing.per_hop;
        let counts = [costs.message_count, costs.wake_count, costs.tcp_segment_count];
        assert!(counts.iter().all(|count| *count > Some(0.0)), "{option}: {costs:?}");
        assert!(timing.stages[1].ticks_per_second > Some(0.0), "{option}: {:?}", timing.stages);
        assert_eq!(timing.setup.contains("host daemons: 1"), option == "--host-daemon");
    }
}
