use sablewire_audit::*;
use sablewire_report::{
    Report,
    timing::{Cause, Shares},
    write_output_directory,
};
use sablewire_scenario::{FaultAction, FaultTarget, PhaseName, Scenario};

use crate::fixture::build_run;

const ATTACK: Stage = Stage::Phase(PhaseName::Attack);

/// Each node has a machine with one core. The attack phase has one immediate row, which node 0 sends.
fn build_profiled_run() -> (Scenario, RunRecords) {
    let (mut scenario, mut records) = build_run();
    scenario.payments[1].hold_ms = 0;
    let usage = StageUsage {
        stage: ATTACK,
        duration_ms: 2000,
        machine: MachineUsage {
            cpu: CpuTimes::from_array([1000, 500, 0, 0, 500]),
            sent: SentCounts { tcp_segment_count: 8, packet_count: 2, byte_count: 100 },
        },
        nodes: ProcessUsage { cpu_us: 1_000_000, run_queue_us: 500_000, wake_count: 4, written_bytes: 600 },
        host_daemon: ProcessUsage::default(),
        ledger: ProcessUsage::default(),
        launcher: ProcessUsage::default(),
    };
    let build_host = |node: u32| HostProfile {
        name: format!("<host{node}>"),
        machine: node.to_string(),
        core_ids: vec![0],
        core_count: 1,
        unit_costs: UnitCosts { onion_ns: 100_000, signature_ns: 50_000, write_ns: 1_000_000 },
        ready_ms: [30, 10, 20][node as usize],
        stages: vec![StageUsage { stage: Stage::Launch, ..usage }, usage],
        ticks: if node == 0 { vec![(0, 0), (1000, 20), (2000, 35)] } else { Vec::new() },
        nodes: vec![NodeUsage { node, ..NodeUsage::default() }],
        ..HostProfile::default()
    };
    records.samples.profile = Profile {
        hosts: (0..3).map(build_host).collect(),
        payments: [0, 1]
            .map(|row_index| PaymentTrace { row_index, disk_us: 7000 * row_index as i64, ..Default::default() })
            .into(),
        incomplete_trace_count: 0,
        receiver_lags_ms: vec![(0, -3), (1, 400), (2, 9000)],
    };
    (scenario, records)
}

#[test]
fn timing_follows_from_the_profile() {
    let (directory, (scenario, records)) = (tempfile::tempdir().unwrap(), build_profiled_run());
    let timing = write_output_directory(directory.path(), &scenario, &records).unwrap().timing.unwrap();
    let (launch, attack) = (&timing.stages[0], &timing.stages[2]);
    assert_eq!((launch.finish_ms, &*launch.last_host), ([20, 30, 30], "<host0>"));
    assert_eq!((attack.stage, attack.finish_ms, attack.ticks_per_second), (ATTACK, [0, 530, 530], Some(15.0)));
    let expected = Shares { computing: 0.5, kernel: 0.25, disk: 0.0, stolen: 0.0, idle: 0.25, run_queue: 0.25 };
    assert_eq!((attack.shares, attack.node_cores), (expected, 1.5));
    let costs = timing.per_hop;
    assert_eq!([costs.tcp_segment_count, costs.wake_count, costs.written_bytes], [4.0, 2.0, 300.0].map(Some));
    assert_eq!(timing.latency.slowest.map(|parts| (parts.sample_count, parts.disk_ms)), Some((1, 7.0)));
    assert_eq!(timing.receiver_lag.map(|lag| (lag.p50_ms, lag.p99_ms)), Some((-3, 400)));
    let hardware_limits: Vec<_> = timing.limits.iter().filter_map(|limit| limit.hardware).collect();
    assert_eq!(hardware_limits, [15_000.0, 100.0, 3.3, 3.3]);

    assert_eq!(read_run(directory.path()).unwrap().1, records);
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(page.contains("&lt;host0&gt;") && !page.contains("<host0") && !page.contains("NaN"));
    assert!(page.split("<h2>").nth(1).unwrap().starts_with("Verdicts"));
}

#[test]
fn hosts_on_the_same_cores_count_the_machine_once() {
    let (scenario, mut records) = build_profiled_run();
    records.samples.profile.hosts.iter_mut().for_each(|host| host.machine.clear());
    let timing = Report::build(&scenario, &records).timing.unwrap();
    assert_eq!((timing.stages[2].shares.run_queue, timing.limits[0].hardware), (0.75, Some(5000.0)));
    assert_eq!((timing.per_hop.tcp_segment_count, timing.per_hop.wake_count), (Some(8.0 / 6.0), Some(2.0)));
}

#[test]
fn cause_names_what_sets_a_slow_host_or_sender_apart() {
    use Cause::*;
    type Change = fn(&mut Scenario, &mut PaymentResult, &mut HostProfile);
    const FAULT: sablewire_scenario::Fault = sablewire_scenario::Fault {
        time_ms: 1100,
        action: FaultAction::Pause,
        target: FaultTarget::Node(2),
        duration_ms: 9,
    };
    let cases: [(Change, _); 9] = [
        (|_, _, _| {}, [WaitingForOthers; 2]),
        (|scenario, _, _| scenario.faults.push(FAULT), [Fault; 2]),
        (|_, result, _| result.attempt_count = 2, [Retries; 2]),
        (|_, _, host| host.stages[1].machine.cpu.stolen_ms = 200, [SlowerMachine, WaitingForOthers]),
        (|_, _, host| host.unit_costs.onion_ns *= 2, [SlowerMachine, WaitingForOthers]),
        (|_, _, host| host.stages[1].ledger.cpu_us = 200_000, [MoreWork, WaitingForOthers]),
        (|_, _, host| host.stages[1].machine.cpu.idle_ms = 0, [WaitingForCores, WaitingForOthers]),
        (|_, _, host| host.nodes[0].cpu_us = 1_000_000, [WaitingForOthers, MoreWork]),
        (|_, _, host| host.nodes[0].run_queue_us = 1_000_000, [WaitingForOthers, WaitingForCores]),
    ];
    for (case_index, (change, expected)) in cases.into_iter().enumerate() {
        let (mut scenario, mut records) = build_profiled_run();
        change(&mut scenario, &mut records.results[1], &mut records.samples.profile.hosts[0]);
        let timing = Report::build(&scenario, &records).timing.unwrap();
        assert_eq!([timing.hosts[0].tail.cause, timing.senders[0].tail.cause], expected.map(Some), "case {case_index}");
    }
}
