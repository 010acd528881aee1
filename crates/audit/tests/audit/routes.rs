//! The checks of parts and of prepayments.

use std::fs;

use sablewire_admission::PolicyKind;
use sablewire_audit::*;
use sablewire_proto::{Msat, Tick};

use crate::{assert_violations, audit_edited_run, erase_disk, fixture::build_run};

fn get_routes(records: &mut RunRecords) -> &mut RouteSums {
    records.results[0].routes.as_mut().unwrap()
}

/// The first row has two parts, both over node b.
fn split_first_row(records: &mut RunRecords) {
    (get_routes(records).part_count, get_routes(records).forward_count) = (2, 2);
    records.nodes[1].totals.settled_forward_count += 1;
}

#[test]
fn promise_7_detects_a_missing_or_an_extra_part() {
    let audit = audit_edited_run(|_, records| split_first_row(records));
    assert!(!audit.has_violation() && audit.promises[6].evidence.contains("1 of them in parts"), "{audit}");
    assert_violations(
        7,
        &[
            ("part_count is 0", |_, records| get_routes(records).part_count = 0),
            ("part_count is 17", |_, records| get_routes(records).part_count = 17),
            ("by 1 msat", |_, records| get_routes(records).route_error_msat = Msat(1)),
            ("3 forwards, and nodes settled 2", |_, records| get_routes(records).forward_count = 2),
            ("2 forwards, and nodes settled 3", |_, records| records.nodes[1].totals.settled_forward_count = 3),
            ("not that of its given route", |scenario, _| scenario.payments[0].route = Some([2].into())),
            ("expected 1 to 1", |scenario, records| {
                scenario.payments[0].route = Some([1, 2].into());
                split_first_row(records);
            }),
            ("expected 1 to 1", |scenario, records| {
                scenario.payments[0].expiry_tick = Some(Tick(100));
                split_first_row(records);
            }),
            ("2 forwards, and nodes settled 3", |scenario, records| {
                erase_disk(scenario, records, 2);
                records.results[2] = PaymentResult::not_started("no_route", 0);
                records.nodes[1].totals.settled_forward_count = 3;
            }),
        ],
    );
}

#[test]
fn promise_3_bounds_the_attempts_and_the_discount_of_a_given_route() {
    use PolicyKind::{Headroom, UpfrontOnly};
    // Node b advertises 1,001 msat.
    for (policy, attempt_count, [success_fee_msat, upfront_fee_msat], expected) in [
        (Headroom, 2, [450, 500], None),
        (Headroom, 3, [450, 500], Some("3 attempts on a given route")),
        (Headroom, 2, [450, 499], Some("costs at least 950 msat")),
        (UpfrontOnly, 1, [1001, 10], None),
        (UpfrontOnly, 2, [1001, 10], Some("2 attempts on a given route")),
        (UpfrontOnly, 1, [1000, 10], Some("costs at least 1001 msat")),
    ] {
        let audit = audit_edited_run(|scenario, records| {
            (scenario.payments[0].route, records.run.policy) = (Some([1, 2].into()), policy);
            let result = &mut records.results[0];
            (result.attempt_count, result.success_fee_msat) = (attempt_count, Msat(success_fee_msat));
            result.upfront_fee_msat = Msat(upfront_fee_msat);
        });
        let violations = Vec::from_iter(audit.promises[2].violations.iter().filter(|text| text.starts_with("row 0")));
        assert_eq!(violations.len(), usize::from(expected.is_some()), "{audit}");
        assert!(violations.iter().zip(expected).all(|(text, expected)| text.contains(expected)), "{audit}");
    }
}

#[test]
fn results_without_the_columns_of_routes_are_audited() {
    let (directory, (scenario, records)) = (tempfile::tempdir().unwrap(), build_run());
    write_run(directory.path(), &scenario, &records).unwrap();
    let path = directory.path().join("results.csv");
    let text = fs::read_to_string(&path).unwrap();
    let old_lines = text.lines().map(|line| Vec::from_iter(line.split(',').take(8)).join(","));
    fs::write(&path, Vec::from_iter(old_lines).join("\n")).unwrap();
    let (scenario, records) = read_run(directory.path()).unwrap();
    assert_eq!(records.results[0].routes, None);
    assert!(!audit_records(&scenario, &records).has_violation());
}
