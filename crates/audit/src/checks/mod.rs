//! One module per promise. Each check records its violations and returns a description of what it covered.

mod atomicity;
mod availability;
mod conservation;
mod context;
mod limits;
mod parts;
mod prepayments;
mod resolution;
mod splices;
mod timeouts;
mod upfront_fees;

pub use availability::{VictimSuccess, measure_victim_success};
use context::{Context, widen};
use sablewire_scenario::Scenario;

use crate::{Audit, PromiseResult, Rows, RunRecords, Verdict, verdict::Violations};

/// Checks `records` against each promise.
pub fn audit_records(scenario: &Scenario, records: &RunRecords) -> Audit {
    audit_rows(scenario, records, Rows::from_records(scenario, records))
}

/// Like [`audit_records`], wherever the rows are.
pub fn audit_rows(scenario: &Scenario, records: &RunRecords, rows: Rows) -> Audit {
    let context = Context::new(scenario, records, rows);
    let check_safety = |number, title: &str, check: fn(&Context, &mut Violations) -> String| {
        let mut violations = Violations::default();
        let evidence = check(&context, &mut violations);
        let verdict = if violations.count == 0 { Verdict::Held } else { Verdict::Violated };
        let Violations { count: violation_count, examples: violations } = violations;
        PromiseResult { number, title: title.to_owned(), verdict, evidence, violation_count, violations }
    };
    let promises = vec![
        check_safety(1, "funds are conserved", conservation::check_conservation),
        check_safety(2, "acknowledged HTLCs resolve in time", resolution::check_resolution),
        check_safety(3, "upfront fees are credited once", upfront_fees::check_upfront_fees),
        check_safety(4, "channel limits hold", limits::check_limits),
        availability::check_availability(scenario, rows),
        check_safety(6, "timeouts need no ledger transaction", timeouts::check_timeouts),
        check_safety(7, "payments settle on every hop or none", atomicity::check_atomicity),
    ];
    Audit { promises }
}
