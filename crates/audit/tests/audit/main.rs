//! Each case doctors the records of a correct run, and expects one particular check to notice.

mod fixture;
mod routes;

use std::fs;

use fixture::build_run;
use sablewire_admission::PolicyKind;
use sablewire_api::{ChannelState, InvoiceStatus, PaymentStatus};
use sablewire_audit::*;
use sablewire_proto::{
    Msat, NodeId, Scid, Side, Tick,
    ledger::{ChannelRecord, ChannelStatus, CloseReason},
    splice::SpliceTotals,
};
use sablewire_scenario::{Assignment, Fault, FaultAction, FaultTarget, Outcome, Scenario};

type Edit = fn(&mut Scenario, &mut RunRecords);

fn audit_edited_run(edit: impl FnOnce(&mut Scenario, &mut RunRecords)) -> Audit {
    let (mut scenario, mut records) = build_run();
    edit(&mut scenario, &mut records);
    audit_records(&scenario, &records)
}

/// Each case has a part of the expected message.
fn assert_violations(promise_number: usize, cases: &[(&str, Edit)]) {
    for (expected, edit) in cases {
        let audit = audit_edited_run(edit);
        let is_reported = audit.promises[promise_number - 1].violations.iter().any(|text| text.contains(expected));
        assert!(is_reported && audit.has_violation(), "expected {expected:?} in:\n{audit}");
    }
}

/// Moves 1 msat within a channel, consistently at both ends.
fn move_balance(records: &mut RunRecords, payer_end: usize, payee_end: usize) {
    records.channels[payer_end].local_balance_msat.0 -= 1;
    records.channels[payer_end].remote_balance_msat.0 += 1;
    records.channels[payee_end].local_balance_msat.0 += 1;
    records.channels[payee_end].remote_balance_msat.0 -= 1;
}

fn add_fault(scenario: &mut Scenario, action: FaultAction, node: u32, duration_ms: u64) {
    scenario.faults.push(Fault { time_ms: 2000, action, target: FaultTarget::Node(node), duration_ms });
}

fn erase_disk(scenario: &mut Scenario, records: &mut RunRecords, node: usize) {
    add_fault(scenario, FaultAction::EmptyDisk, node as u32, 100);
    records.nodes[node].totals = Default::default();
    records.nodes[node].has_lost_data = true;
    for (index, payment) in scenario.payments.iter().enumerate() {
        if payment.sender as usize == node {
            records.results[index] = PaymentResult::unknown();
        } else if payment.receiver as usize == node {
            records.invoices[index] = None;
        }
    }
}

fn force_close_first_channel(records: &mut RunRecords) {
    let payouts = [0, 1].map(|side| records.channels[side].local_balance_msat);
    for (side, payout) in payouts.into_iter().enumerate() {
        records.channels[side].state = ChannelState::Closed;
        records.ledger.accounts[side].balance_msat += payout;
    }
    records.ledger.transaction_counts.force_close = 1;
    records.ledger.closes.push(ChannelRecord {
        scid: Scid(1),
        nodes: [NodeId([0; 32]), NodeId([1; 32])],
        deposits: [Msat(100_000); 2],
        splices: Default::default(),
        policies: [None; 2],
        status: ChannelStatus::Closed {
            initiator: Side::Second,
            reason: CloseReason::SettleOverdue,
            tick: Tick(9),
            payouts,
            has_submitted: [true; 2],
        },
    });
}

/// Node a withdraws 700 msat from its channel.
fn add_withdrawal(records: &mut RunRecords) {
    records.channels[..2].iter_mut().for_each(|end| end.capacity_msat.0 -= 700);
    records.channels[0].local_balance_msat.0 -= 700;
    records.channels[1].remote_balance_msat.0 -= 700;
    records.ledger.accounts[0].balance_msat.0 += 700;
    records.ledger.transaction_counts.splice = 1;
    records.ledger.spliced_channels.push(ChannelRecord {
        scid: Scid(1),
        nodes: [NodeId([0; 32]), NodeId([1; 32])],
        deposits: [Msat(100_000); 2],
        splices: SpliceTotals { count: 1, withdrawn: [Msat(700), Msat::ZERO], ..SpliceTotals::default() },
        policies: [None; 2],
        status: ChannelStatus::Open,
    });
}

#[test]
fn promise_1_detects_wrong_splices() {
    type RecordEdit = fn(&mut RunRecords);
    let cases: [(Option<&str>, RecordEdit); 9] = [
        (None, |_| {}),
        (None, force_close_first_channel),
        (Some("capacity_msat is 200000"), |records| records.channels[0].capacity_msat.0 += 700),
        (Some("is not the capacity"), |records| records.channels[0].local_balance_msat.0 += 700),
        (Some("the ledger account"), |records| records.ledger.accounts[0].balance_msat.0 -= 700),
        (Some("the balance changed"), |records| records.ledger.spliced_channels[0].splices.withdrawn.reverse()),
        (Some("the ledger applied 2"), |records| records.ledger.transaction_counts.splice = 2),
        (Some("the channels have 0 splices"), |records| records.ledger.spliced_channels.clear()),
        (Some("deposited 1 msat more"), |records| records.ledger.spliced_channels[0].splices.deposited[0].0 = 701),
    ];
    for (expected, edit) in cases {
        let audit = audit_edited_run(|_, records| {
            add_withdrawal(records);
            edit(records);
        });
        let violations = &audit.promises[0].violations;
        let is_reported = |expected| violations.iter().any(|text| text.contains(expected));
        assert!(expected.map_or(violations.is_empty(), is_reported), "expected {expected:?} in:\n{audit}");
    }
}

#[test]
fn a_correct_run_keeps_every_promise() {
    let audit = audit_edited_run(|_, _| {});
    assert_eq!(audit.promises.iter().map(|promise| promise.verdict).collect::<Vec<_>>(), [Verdict::Held; 7], "{audit}");
}

#[test]
fn promise_1_detects_wrong_balances() {
    assert_violations(
        1,
        &[
            ("is not the capacity", |_, records| records.channels[0].local_balance_msat = Msat(u64::MAX)),
            ("capacity_msat is 7", |_, records| records.channels[0].capacity_msat = Msat(7)),
            ("the peer reports", |_, records| move_balance(records, 1, 2)),
            ("the balance changed by -22021 msat, expected -22020", |_, records| move_balance(records, 0, 1)),
            ("expected -22021", |_, records| records.results[0].success_fee_msat.0 += 1),
            ("4 rows cover 3", |_, records| records.channels[3] = records.channels[2].clone()),
            ("2 rows cover 2", |_, records| records.nodes.truncate(2)),
            ("the ledger account", |_, records| records.ledger.accounts[1].balance_msat.0 += 1),
            ("the ledger paid out", |_, records| {
                force_close_first_channel(records);
                move_balance(records, 0, 1);
            }),
        ],
    );
}

#[test]
fn promise_2_detects_unresolved_and_forgotten_htlcs() {
    assert_violations(
        2,
        &[
            ("no final status", |_, records| records.results[2].status = PaymentStatus::Pending),
            ("no final status", |_, records| records.results[2] = PaymentResult::unknown()),
            ("2 results", |_, records| records.results.truncate(2)),
            ("still holds", |_, records| records.invoices[2] = Some(InvoiceStatus::Accepted)),
            ("in flight after", |_, records| records.channels[0].in_flight_msat = Msat(1)),
            ("pending after", |_, records| records.nodes[1].pending_htlc_count = 1),
            ("and resolved 2", |_, records| records.nodes[1].totals.incoming_removed_count = 2),
            ("nodes sent 7", |_, records| records.nodes[1].totals.outgoing_add_count += 1),
            ("after their expiry", |_, records| records.nodes[1].totals.late_failure_count = 1),
            ("without a disk fault", |scenario, records| {
                add_fault(scenario, FaultAction::PowerLoss, 1, 100);
                records.nodes[1].has_lost_data = true;
            }),
        ],
    );
}

#[test]
fn promise_3_detects_repeated_and_refunded_fees() {
    assert_violations(
        3,
        &[
            ("nodes earned 40", |_, records| records.nodes[1].totals.upfront_fee_earned_msat = Msat(40)),
            ("nodes earned 20", |_, records| records.nodes[1].totals.upfront_fee_earned_msat = Msat(20)),
            ("its results sum to 0", |_, records| records.results[2].upfront_fee_msat = Msat::ZERO),
            ("without an attempt", |_, records| records.results[2].attempt_count = 0),
            ("under policy none", |_, records| records.run.policy = PolicyKind::None),
            ("fell from 40 to 30", |_, records| records.samples.revenue[1].upfront_fee_earned_msat = Msat(40)),
        ],
    );
}

#[test]
fn promise_4_detects_exceeded_limits() {
    assert_violations(
        4,
        &[
            ("the limit is 15", |_, records| records.channels[2].peak_outgoing_htlc_count = 16),
            ("the cap is 50000", |_, records| records.channels[2].peak_outgoing_in_flight_msat.0 += 1),
        ],
    );
}

#[test]
fn fault_explains_only_the_late_failures_of_rows_that_it_overlaps() {
    // Only the third row is pending after 2,000 ms, until 7,500 ms.
    for (fault_time_ms, late_failure_count, expected) in
        [(7000, 1, Verdict::Held), (7000, 2, Verdict::Violated), (8000, 1, Verdict::Violated)]
    {
        let audit = audit_edited_run(|scenario, records| {
            add_fault(scenario, FaultAction::Pause, 0, 100);
            scenario.faults[0].time_ms = fault_time_ms;
            records.nodes[1].totals.late_failure_count = late_failure_count;
        });
        assert_eq!(audit.promises[1].verdict, expected, "{audit}");
    }
}

#[test]
fn fault_of_a_host_explains_late_failures_only_next_to_its_processes() {
    // Node 2 has one channel, to node 1.
    for (nodes, replica, expected) in
        [([0, 1, 0], 0, Verdict::Held), ([0, 0, 0], 1, Verdict::Held), ([1, 0, 0], 0, Verdict::Violated)]
    {
        let audit = audit_edited_run(|scenario, records| {
            scenario.placement.hosts = Some(Assignment { nodes: nodes.into(), replicas: vec![replica] });
            let (action, target) = (FaultAction::Pause, FaultTarget::Host(1));
            scenario.faults.push(Fault { time_ms: 7000, action, target, duration_ms: 100 });
            records.nodes[2].totals.late_failure_count = 1;
        });
        assert_eq!(audit.promises[1].verdict, expected, "{nodes:?}: {audit}");
    }
}

#[test]
fn lost_host_excuses_only_its_own_records_and_the_htlcs_of_its_channels() {
    // Channel ends 0 and 1 are those of nodes 0 and 1 to each other, and end 2 is that of node 1 to node 2.
    for (is_reported, stuck_end, expected) in [(true, 2, false), (true, 1, true), (false, 2, true)] {
        let audit = audit_edited_run(|scenario, records| {
            scenario.placement.host_names = vec!["east".into(), "west".into()];
            scenario.placement.hosts = Some(Assignment { nodes: vec![0, 0, 1], replicas: vec![0] });
            records.run.lost_hosts.extend(is_reported.then(|| "west".to_owned()));
            records.nodes.retain(|record| record.node != 2);
            records.channels.retain(|end| end.node != 2);
            records.results[2] = PaymentResult::unknown();
            records.channels[stuck_end].local_balance_msat.0 -= 1;
            records.channels[stuck_end].in_flight_msat.0 += 1;
            records.nodes[1].pending_htlc_count = 1;
        });
        assert_eq!(audit.has_violation(), expected, "{audit}");
    }
}

#[test]
fn promise_4_detects_a_queued_refusal() {
    for (latency_ms, has_fault, expected) in
        [(30, false, Verdict::Held), (5000, false, Verdict::Violated), (5000, true, Verdict::Held)]
    {
        let audit = audit_edited_run(|scenario, records| {
            records.results[2].failure_reason = Some("channel_congested".into());
            records.results[2].latency_ms = latency_ms;
            if has_fault {
                add_fault(scenario, FaultAction::Pause, 1, 4000);
            }
        });
        assert_eq!(audit.promises[3].verdict, expected, "{audit}");
    }
}

#[test]
fn promise_5_is_missed_below_90_percent_without_a_safety_violation() {
    for (attack_row_count, expected) in [(10, Verdict::Held), (11, Verdict::Missed)] {
        let audit = audit_edited_run(|scenario, records| {
            // One of 9 baseline rows settles, and one of `attack_row_count` attack rows.
            for row_index in [vec![0; 8], vec![1; attack_row_count - 1]].concat() {
                scenario.payments.push(scenario.payments[row_index].clone());
                records.results.push(PaymentResult::not_started("no_route", 0));
                records.invoices.push(None);
            }
        });
        assert_eq!((audit.promises[4].verdict, audit.has_violation()), (expected, false), "{audit}");
    }
    assert_eq!(
        audit_edited_run(|scenario, _| scenario.target_channels.clear()).promises[4].verdict,
        Verdict::NotMeasured
    );
}

#[test]
fn promise_6_detects_closes_and_transactions_without_a_cause() {
    assert_violations(
        6,
        &[
            ("SettleOverdue", |scenario, records| {
                add_fault(scenario, FaultAction::Kill, 0, 2016 * 50 - 1);
                force_close_first_channel(records);
            }),
            ("no recorded reason", |_, records| records.channels[0].state = ChannelState::Closing),
            ("receivers revealed 2", |_, records| records.ledger.registration_count = 3),
            ("1 register_preimages", |_, records| records.ledger.transaction_counts.register_preimages = 1),
            ("without a transaction", |_, records| records.nodes[1].ledger_fee_paid_msat = Msat(1)),
        ],
    );
    let audit = audit_edited_run(|scenario, records| {
        add_fault(scenario, FaultAction::Kill, 0, 2016 * 50);
        force_close_first_channel(records);
    });
    assert!(!audit.has_violation(), "{audit}");
}

#[test]
fn promise_7_detects_partial_settlement() {
    assert_violations(
        7,
        &[
            ("the receiver reports Cancelled", |_, records| records.invoices[0] = Some(InvoiceStatus::Cancelled)),
            ("the receiver reports no invoice", |_, records| records.invoices[0] = None),
            ("the sender reports Failed", |_, records| records.invoices[2] = Some(InvoiceStatus::Settled)),
            ("settled with outcome Fail", |scenario, _| scenario.payments[0].outcome = Outcome::Fail),
            ("success_fee_msat is 5", |_, records| records.results[2].success_fee_msat = Msat(5)),
            ("received_msat is 0", |_, records| records.nodes[2].totals.received_msat = Msat::ZERO),
            ("nodes earned 1000", |_, records| records.nodes[1].totals.success_fee_earned_msat = Msat(1000)),
        ],
    );
}

#[test]
fn a_lost_disk_is_no_violation_and_hides_no_transfer_at_its_peer() {
    for (node, ends) in [(0, [0, 1]), (1, [0, 1]), (1, [2, 3]), (2, [2, 3])] {
        let audit = audit_edited_run(|scenario, records| erase_disk(scenario, records, node));
        assert!(!audit.has_violation(), "node {node}:\n{audit}");
        for [payer_end, payee_end] in [ends, [ends[1], ends[0]]] {
            let audit = audit_edited_run(|scenario, records| {
                erase_disk(scenario, records, node);
                move_balance(records, payer_end, payee_end);
            });
            assert_eq!(audit.promises[0].verdict, Verdict::Violated, "node {node}:\n{audit}");
        }
    }
}

#[test]
fn an_unknown_outcome_requires_that_the_sender_lost_its_disk_during_the_invoice() {
    for (fault_times_ms, expected) in [
        ([7000, 10_010], Verdict::Held),
        ([2000, 10_010], Verdict::Violated),
        ([7000, 7000], Verdict::Held),
        ([7000, 20_000], Verdict::Held),
        ([20_000, 10_010], Verdict::Violated),
    ] {
        let audit = audit_edited_run(|scenario, records| {
            for (node, time_ms) in [0, 2].into_iter().zip(fault_times_ms) {
                let target = FaultTarget::Node(node);
                scenario.faults.push(Fault { time_ms, action: FaultAction::EmptyDisk, target, duration_ms: 5 });
            }
            scenario.payments[0].time_ms = 10_000;
            records.results[0].status = PaymentStatus::Pending;
            (records.results[0].failure_reason, records.invoices[0]) = (Some("outcome_unknown".into()), None);
        });
        assert_eq!(audit.promises[1].verdict, expected, "faults at {fault_times_ms:?}:\n{audit}");
    }
}

#[test]
fn an_absent_peer_extends_the_period_of_unknown_outcomes() {
    for (peer_fault_ms, expected) in [(2500, Verdict::Held), (3500, Verdict::Violated)] {
        let audit = audit_edited_run(|scenario, records| {
            let faults = [(0, FaultAction::EmptyDisk, 2000, 5), (1, FaultAction::Kill, peer_fault_ms, 2000)];
            for (node, action, time_ms, duration_ms) in faults {
                scenario.faults.push(Fault { time_ms, action, target: FaultTarget::Node(node), duration_ms });
            }
            scenario.payments[0].time_ms = 10_000;
            records.results[0].status = PaymentStatus::Pending;
            (records.results[0].failure_reason, records.invoices[0]) = (Some("outcome_unknown".into()), None);
        });
        assert_eq!(audit.promises[1].verdict, expected, "peer's fault at {peer_fault_ms}:\n{audit}");
    }
}

#[test]
fn a_measured_stale_period_replaces_the_scheduled_one() {
    // The row's invoice is from 5,000 ms or later.
    for (action, fault_ms, node, start_ms, end_ms, expected) in [
        (FaultAction::EmptyDisk, 2000, 0, 2000, 5000, Verdict::Held),
        (FaultAction::EmptyDisk, 2000, 1, 2000, 5000, Verdict::Violated),
        (FaultAction::Kill, 2000, 0, 2000, 5000, Verdict::Violated),
        (FaultAction::EmptyDisk, 4500, 0, 4500, 4999, Verdict::Violated),
        (FaultAction::EmptyDisk, 9000, 0, 20_000, 21_000, Verdict::Violated),
    ] {
        let period = sablewire_audit::StalePeriod { node, start_ms, end_ms: Some(end_ms) };
        let audit = audit_edited_run(|scenario, records| {
            scenario.faults.push(Fault { time_ms: fault_ms, action, target: FaultTarget::Node(0), duration_ms: 5 });
            scenario.payments[0].time_ms = 10_000;
            (scenario.payments[2].sender, scenario.payments[2].time_ms) = (1, 9000);
            records.results[2].latency_ms = 0;
            records.run.stale_periods.push(period);
            records.results[2].failure_reason = Some("node_overloaded".into());
            records.results[0].status = PaymentStatus::Pending;
            (records.results[0].failure_reason, records.invoices[0]) = (Some("outcome_unknown".into()), None);
        });
        assert_eq!(audit.promises[1].verdict, expected, "{action:?} at {fault_ms}, {period:?}:\n{audit}");
    }
}

#[test]
fn node_that_stays_stale_does_not_excuse_itself() {
    for (row_time_ms, failed_node, failure_time_ms, failure_reason) in [
        (10_000, 2, 9000, "node_overloaded"),
        (10_000, 1, 9000, "expired"),
        (70_000, 1, 69_000, "node_overloaded"),
        (30_000, 1, 0, "node_overloaded"),
        (30_000, 1, 50_000, "node_overloaded"),
    ] {
        let audit = audit_edited_run(|scenario, records| {
            add_fault(scenario, FaultAction::EmptyDisk, 0, 5);
            scenario.payments[0].time_ms = row_time_ms;
            (scenario.payments[2].sender, scenario.payments[2].time_ms) = (failed_node, failure_time_ms);
            records.results[2].latency_ms = 0;
            records.run.stale_periods.push(sablewire_audit::StalePeriod {
                node: 0,
                start_ms: 2000,
                end_ms: Some(99_000),
            });
            records.results[2].failure_reason = Some(failure_reason.into());
            records.results[0].status = PaymentStatus::Pending;
            (records.results[0].failure_reason, records.invoices[0]) = (Some("outcome_unknown".into()), None);
        });
        assert_eq!(audit.promises[1].violations, ["row 0: the sender reports no final status"]);
    }
}

#[test]
fn unfinished_stale_period_is_a_violation() {
    let audit = audit_edited_run(|scenario, records| {
        add_fault(scenario, FaultAction::EmptyDisk, 0, 5);
        records.run.stale_periods.push(sablewire_audit::StalePeriod { node: 0, start_ms: 2000, end_ms: None });
    });
    assert_eq!(audit.promises[1].violations, ["node 0 is still stale after the drain, since 2000 ms"]);
}

#[test]
fn records_survive_their_files_and_aliases_stay_text() {
    let (directory, (mut scenario, records)) = (tempfile::tempdir().unwrap(), build_run());
    scenario.topology.aliases[1] = "=1+1".into();
    write_run(directory.path(), &scenario, &records).unwrap();
    assert_eq!(read_run(directory.path()).unwrap(), (scenario, records));
    assert!(fs::read_to_string(directory.path().join("nodes.csv")).unwrap().contains("\n'=1+1,2000,30,0,"));
}

#[test]
fn a_missing_or_repeated_result_row_is_a_violation() {
    let (directory, (scenario, records)) = (tempfile::tempdir().unwrap(), build_run());
    write_run(directory.path(), &scenario, &records).unwrap();
    let path = directory.path().join("results.csv");
    let text = fs::read_to_string(&path).unwrap();
    let lines: Vec<_> = text.lines().collect();
    for (line_indices, expected) in [(&[0, 3, 2, 1][..], false), (&[0, 1, 3], true), (&[0, 1, 2, 3, 3], true)] {
        fs::write(&path, line_indices.iter().map(|&index| lines[index]).collect::<Vec<_>>().join("\n")).unwrap();
        let (scenario, records) = read_run(directory.path()).unwrap();
        assert_eq!(audit_records(&scenario, &records).has_violation(), expected, "{line_indices:?}");
    }
}

#[test]
fn an_operator_request_explains_only_the_close_of_its_own_channel() {
    for (requested_scid, expected_verdict) in [(Scid(1), Verdict::Held), (Scid(2), Verdict::Violated)] {
        let audit = audit_edited_run(|_, records| {
            force_close_first_channel(records);
            let ChannelStatus::Closed { reason, .. } = &mut records.ledger.closes[0].status else { unreachable!() };
            *reason = CloseReason::OperatorRequest;
            records.run.requested_closes = vec![requested_scid];
        });
        assert_eq!(audit.promises[5].verdict, expected_verdict, "{audit}");
    }
}
