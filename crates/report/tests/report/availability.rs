use sablewire_audit::PaymentResult;
use sablewire_proto::Msat;
use sablewire_report::{Outage, Report, find_healthy_rows};
use sablewire_scenario::{Fault, FaultAction, FaultTarget, Payment};

use crate::fixture::build_run;

#[test]
fn route_is_healthy_if_it_avoids_every_outage() {
    let (mut scenario, _) = build_run();
    let detour = scenario.topology.attach_node("d".into(), 0, Msat(1));
    scenario.topology.connect_nodes([detour, 2], Msat(1));
    let outages = [(1, 100..300), (1, 150..160), (detour, 200..400), (0, 500..600), (2, 600..700)];
    let cases = [
        (599, None, false),
        (99, Some([1, 2]), true),
        (100, Some([1, 2]), false),
        (170, Some([1, 2]), false),
        (199, None, true),
        (200, None, false),
        (300, None, true),
        (500, Some([1, 2]), false),
        (600, None, false),
        (700, None, true),
    ];
    scenario.payments = Vec::from(cases.map(|(time_ms, route, _)| Payment {
        time_ms,
        receiver: 2,
        route: route.map(Into::into),
        ..Payment::default()
    }));
    let is_healthy = find_healthy_rows(&scenario, outages.map(|(node, range_ms)| Outage { node, range_ms }));
    assert_eq!(is_healthy, cases.map(|(.., expected)| expected));
}

#[test]
fn fault_is_scored_by_the_healthy_rows_that_start_during_it() {
    // The second row has a hold of 500 ms.
    for (latency_ms, expected_rate, expected_verdict) in
        [(2500, 1.0, "1 of 1"), (2501, 1.0, "0 of 1"), (10_501, 0.0, "0 of 1")]
    {
        let (mut scenario, mut records) = build_run();
        let leaf = scenario.topology.attach_node("d".into(), 0, Msat(1));
        scenario.faults =
            vec![Fault { time_ms: 1000, action: FaultAction::Kill, target: FaultTarget::Node(leaf), duration_ms: 500 }];
        scenario.payments.push(Payment { time_ms: 1200, receiver: leaf, ..Payment::default() });
        records.results.push(PaymentResult::not_started("receiver_down", 1));
        records.invoices.push(None);
        records.results[1].latency_ms = latency_ms;
        let report = Report::build(&scenario, &records);
        assert!(report.format_summary().contains(&format!("{expected_verdict} faults met")), "latency_ms {latency_ms}");
        let availability = report.availability.unwrap();
        let scores = availability.faults[0].scores;
        assert_eq!((scores.healthy.row_count, scores.healthy.success_rate), (1, Some(expected_rate)));
        assert_eq!((scores.other.row_count, scores.other.success_rate), (1, Some(0.0)));
        assert_eq!((availability.total.healthy.row_count, availability.seconds[1]), (2, (1, scores)));
    }
}
