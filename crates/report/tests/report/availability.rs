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

#[test]
fn series_is_scored_by_the_rows_between_its_faults_too() {
    for (times_ms, expected) in [([0, 1500, 3000], Some((3, 3100, 2))), ([0, 1500, 30_000], None)] {
        let (mut scenario, records) = build_run();
        let target = FaultTarget::Node(scenario.topology.attach_node("d".into(), 0, Msat(1)));
        scenario.faults =
            times_ms.map(|time_ms| Fault { time_ms, action: FaultAction::Pause, target, duration_ms: 100 }).into();
        let report = Report::build(&scenario, &records);
        assert_eq!(report.format_summary().contains("pause d 3 times, 0.0 to 3.1 s"), expected.is_some());
        let availability = report.availability.unwrap();
        let series = availability.fault_series.first().map(|series| {
            let row_counts = availability.faults.iter().map(|fault| fault.scores.healthy.row_count);
            let added_row_count = series.period.scores.healthy.row_count - row_counts.sum::<u64>();
            (series.fault_count, series.period.duration_ms, added_row_count)
        });
        assert_eq!(series, expected);
    }
}
