//! A correct run on the line a - b - c, with every figure worked out in advance.

use sablewire_api::{ChannelState, InvoiceStatus, PaymentStatus, Totals};
use sablewire_audit::*;
use sablewire_proto::{Msat, NodeId, Scid, graph::ChannelPolicy, ledger::AccountRecord};
use sablewire_scenario::*;

/// Node a pays c 10,000 msat in each phase, and the attacker c sends a a jam that times out. Node b earns 1,000 msat
/// for each success and 10 msat for each attempt.
pub fn build_run() -> (Scenario, RunRecords) {
    let scenario = build_scenario();
    let settled = PaymentResult {
        status: PaymentStatus::Settled,
        attempt_count: 1,
        latency_ms: 20,
        success_fee_msat: Msat(1000),
        upfront_fee_msat: Msat(10),
        failure_reason: None,
        hop_count: 2,
        routes: Some(RouteSums { part_count: 1, forward_count: 1, route_error_msat: Msat::ZERO }),
    };
    let expired =
        PaymentResult { attempt_count: 1, upfront_fee_msat: Msat(10), ..PaymentResult::not_started("expired", 6000) };
    let build_end = |(scid, node, local_msat)| ChannelEnd {
        scid: Scid(scid),
        node,
        state: ChannelState::Open,
        capacity_msat: Msat(200_000),
        local_balance_msat: Msat(local_msat),
        remote_balance_msat: Msat(200_000 - local_msat),
        in_flight_msat: Msat::ZERO,
        peak_outgoing_htlc_count: 15,
        peak_outgoing_in_flight_msat: Msat(50_000),
    };
    let nodes = build_nodes();
    let build_account = |record: &NodeRecord| AccountRecord {
        net_late_settle_msat: None,
        node_id: record.node_id,
        balance_msat: INITIAL_ACCOUNT_BALANCE,
        fee_paid_msat: Msat::ZERO,
        fee_debt_msat: Msat::ZERO,
    };
    let revenue =
        [(0, 0, 0), (1000, 1000, 10), (3000, 2000, 30)].map(|(time_ms, success_msat, upfront_msat)| RevenueSample {
            time_ms,
            node: 1,
            success_fee_earned_msat: Msat(success_msat),
            upfront_fee_earned_msat: Msat(upfront_msat),
        });
    let last_sample = ResourceSample {
        time_ms: 3000,
        node_cpu_ms: 3,
        ledger_cpu_ms: 2,
        launcher_cpu_ms: 1,
        node_memory_bytes: Some(900),
        max_node_memory_bytes: Some(500),
        disk_bytes: Some(4096),
        history_bytes: Some(1024),
    };
    let records = RunRecords {
        run: RunInfo {
            mode: RunMode::Processes,
            has_standbys: false,
            policy: Default::default(),
            max_stall_ticks: 2016,
            startup_ms: 100,
            drain_ms: 4500,
            undrained_node_count: 0,
            core_count: 2,
            disk_bytes: None,
            requested_closes: Vec::new(),
            stale_periods: Vec::new(),
            unscheduled_fault_count: 0,
            silent_hosts: Vec::new(),
            lost_hosts: Vec::new(),
        },
        results: vec![settled.clone(), PaymentResult { latency_ms: 530, ..settled }, expired],
        invoices: [InvoiceStatus::Settled, InvoiceStatus::Settled, InvoiceStatus::Cancelled].map(Some).to_vec(),
        channels: [(1, 0, 77_980), (1, 1, 122_020), (2, 1, 80_010), (2, 2, 119_990)].map(build_end).to_vec(),
        ledger: LedgerRecord { accounts: nodes.iter().map(build_account).collect(), ..LedgerRecord::default() },
        nodes,
        samples: Samples {
            revenue: revenue.to_vec(),
            slots: vec![SlotSample { time_ms: 1000, scid: Scid(2), node: 1, outgoing_htlc_count: 1 }],
            resources: vec![ResourceSample::default(), last_sample],
            profile: Profile::default(),
        },
    };
    (scenario, records)
}

fn build_scenario() -> Scenario {
    let policies = [ChannelPolicy { max_htlc_count: 15, max_in_flight_msat: Msat(50_000), ..Default::default() }; 2];
    let build_channel = |(scid, nodes)| Channel {
        scid: Scid(scid),
        capacity_msat: Msat(200_000),
        nodes,
        first_balance_msat: None,
        policies,
    };
    let payment = Payment { time_ms: 100, receiver: 2, amount_msat: Msat(10_000), ..Payment::default() };
    Scenario {
        name: "example".into(),
        tick_ms: 50,
        topology: Topology {
            aliases: ["a", "b", "c"].map(String::from).to_vec(),
            channels: [(1, [0, 1]), (2, [1, 2])].map(build_channel).to_vec(),
        },
        payments: vec![
            payment.clone(),
            Payment { time_ms: 1000, hold_ms: 500, ..payment.clone() },
            Payment {
                time_ms: 1500,
                sender: 2,
                receiver: 0,
                class: PaymentClass::Attack,
                outcome: Outcome::Timeout,
                ..payment
            },
        ],
        attackers: vec![2],
        target_channels: vec![Scid(2)],
        phases: vec![
            Phase { name: PhaseName::Baseline, duration_ms: 1000 },
            Phase { name: PhaseName::Attack, duration_ms: 2000 },
        ],
        ..Scenario::default()
    }
}

fn build_nodes() -> Vec<NodeRecord> {
    let count_htlcs = |incoming_add_count, outgoing_add_count| Totals {
        incoming_add_count,
        incoming_removed_count: incoming_add_count,
        outgoing_add_count,
        ..Totals::default()
    };
    let totals = [
        Totals {
            sent_msat: Msat(20_000),
            success_fee_paid_msat: Msat(2000),
            upfront_fee_paid_msat: Msat(20),
            ..count_htlcs(1, 2)
        },
        Totals {
            success_fee_earned_msat: Msat(2000),
            upfront_fee_earned_msat: Msat(30),
            settled_forward_count: 2,
            ..count_htlcs(3, 3)
        },
        Totals { received_msat: Msat(20_000), upfront_fee_paid_msat: Msat(10), ..count_htlcs(2, 1) },
    ];
    let build_node = |(totals, node): (Totals, u8)| NodeRecord {
        node: node.into(),
        node_id: NodeId([node; 32]),
        ledger_fee_paid_msat: Msat::ZERO,
        has_lost_data: false,
        pending_htlc_count: 0,
        totals,
    };
    totals.into_iter().zip(0..).map(build_node).collect()
}
