mod availability;
#[path = "../../../audit/tests/audit/fixture.rs"]
mod fixture;
mod timing;

use fixture::build_run;
use sablewire_audit::{PaymentResult, RunMode};
use sablewire_report::{Group, Latency, Report, Revenue, format_comparison, write_output_directory};
use sablewire_scenario::PhaseName;

#[test]
fn figures_follow_from_the_records() {
    let (scenario, records) = build_run();
    let report = Report::build(&scenario, &records);
    let victims = report.get_statistics(PhaseName::Attack, Group::Victim).unwrap();
    assert_eq!((victims.success_rate, victims.mean_hop_count), (Some(1.0), Some(2.0)));
    assert_eq!(report.total.classes[&Group::Honest].latency, Some(Latency { p50_ms: 20, p99_ms: 30, max_ms: 30 }));
    assert_eq!(
        report.phases[&PhaseName::Attack].target_revenue,
        Revenue { success_fee_msat: 1000, upfront_fee_msat: 20 }
    );
    assert_eq!((report.total.target_revenue.total_msat(), report.attacker_net_cost_msat), (2030, 10));
    assert_eq!((report.hop_count, report.resources.unwrap().cpu_per_hop_us), (6, Some(1000.0)));
    let figure = report.main_figure.unwrap();
    assert_eq!((figure.honest_settled_per_second, figure.is_valid), (0.5, true));
}

#[test]
fn denied_revenue_is_the_targets_fee_for_the_payments_that_only_the_attack_phase_lost() {
    let (mut scenario, mut records) = build_run();
    assert_eq!(Report::build(&scenario, &records).denied_revenue_msat, Some(0));
    let is_victim = scenario.find_victims();
    let [baseline_index, attack_index] = [PhaseName::Baseline, PhaseName::Attack].map(|phase| {
        let range_ms = scenario.find_phase_range(phase).unwrap();
        (0..).find(|&index: &usize| is_victim[index] && range_ms.contains(&scenario.payments[index].time_ms)).unwrap()
    });
    records.results[attack_index] = PaymentResult::not_started("channel_congested", 0);
    let fee =
        scenario.list_target_channels()[0].policies[0].compute_success_fee(scenario.payments[attack_index].amount_msat);
    for route in [None, Some([1, 2].into())] {
        scenario.payments[attack_index].route = route;
        assert_eq!(Report::build(&scenario, &records).denied_revenue_msat, Some(fee.0));
    }
    records.results[baseline_index] = records.results[attack_index].clone();
    assert_eq!(Report::build(&scenario, &records).denied_revenue_msat, Some(0));
}

#[test]
fn each_unmet_condition_voids_the_main_figure() {
    for (failed_row, latency_ms, pending_htlc_count, expected) in [
        (None, 250, 0, [true, true, true, true]),
        (None, 251, 0, [true, false, true, true]),
        (Some(0), 20, 0, [false, true, true, true]),
        (Some(1), 20, 0, [false, true, false, true]),
        (None, 20, 1, [true, true, true, false]),
    ] {
        let (mut scenario, mut records) = build_run();
        if let Some(row_index) = failed_row {
            scenario.payments.extend_from_within(row_index..=row_index);
            records.results.push(PaymentResult::not_started("no_route", 1));
            records.invoices.push(None);
        }
        records.results[0].latency_ms = latency_ms;
        records.nodes[0].pending_htlc_count = pending_htlc_count;
        let figure = Report::build(&scenario, &records).main_figure.unwrap();
        assert_eq!(figure.conditions.iter().map(|condition| condition.is_met).collect::<Vec<_>>(), expected);
        assert_eq!(figure.is_valid, expected == [true; 4]);
    }
}

#[test]
fn names_stay_text_in_html_and_in_terminals() {
    let (directory, (mut scenario, mut records)) = (tempfile::tempdir().unwrap(), build_run());
    scenario.name = "<script>\u{1b}[2J".into();
    scenario.topology.aliases[1] = scenario.name.clone();
    records.nodes[1].pending_htlc_count = 1;
    let report = write_output_directory(directory.path(), &scenario, &records).unwrap();
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(!page.contains("<script") && page.contains("node &quot;&lt;script&gt;") && !page.contains("NaN"));
    assert_eq!(page.matches("<svg").count(), 6);
    assert!(!(report.format_summary() + &format_comparison(&[&report])).contains('\u{1b}'));
    assert_eq!(Report::read(directory.path()).unwrap().format_summary(), report.format_summary());
}

#[test]
fn a_run_without_rows_or_phases_has_a_report() {
    let (directory, (mut scenario, mut records)) = (tempfile::tempdir().unwrap(), build_run());
    (scenario.payments, scenario.phases, records.results, records.samples) = Default::default();
    let report = write_output_directory(directory.path(), &scenario, &records).unwrap();
    assert_eq!((report.main_figure, report.total.classes[&Group::Honest].success_rate), (None, None));
}

#[test]
fn summary_attributes_overload_failures_of_real_processes_to_the_machine() {
    for (mode, failure_reason, expected) in [
        (RunMode::Processes, "node_overloaded", true),
        (RunMode::Processes, "no_route", false),
        (RunMode::Simulation, "node_overloaded", false),
    ] {
        let (scenario, mut records) = build_run();
        (records.run.mode, records.results[0]) = (mode, PaymentResult::not_started(failure_reason, 1));
        let summary = Report::build(&scenario, &records).format_summary();
        assert_eq!(summary.contains("1 of 2 honest payments failed with node_overloaded"), expected, "{summary}");
    }
}

#[test]
fn page_has_the_warnings_and_the_number_of_omitted_violations() {
    let (directory, (mut scenario, mut records)) = (tempfile::tempdir().unwrap(), build_run());
    (records.run.undrained_node_count, records.results[0]) = (3, PaymentResult::not_started("node_overloaded", 1));
    for _ in 0..37 {
        scenario.payments.push(scenario.payments[2].clone());
        records.results.push(PaymentResult::unknown());
        records.invoices.push(None);
    }
    write_output_directory(directory.path(), &scenario, &records).unwrap();
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    for expected in ["timed out with 3 nodes", "1 of 2 honest payments failed with node_overloaded", "and 27 more"] {
        assert!(page.contains(expected), "the page lacks {expected:?}");
    }
}
