//! Promise 3: each upfront fee is credited exactly once per attempt and is never refunded.

use foldhash::HashMap;
use sablewire_admission::PolicyKind;
use sablewire_proto::Msat;
use sablewire_scenario::FaultTarget;

use super::{Context, Violations, prepayments::check_prepayments, widen};

pub(super) fn check_upfront_fees(context: &Context, violations: &mut Violations) -> String {
    let has_upfront_fees = context.records.run.policy != PolicyKind::None;
    let mut attempt_count = 0;
    context.rows.visit(|row| {
        let fee = row.result.upfront_fee_msat;
        attempt_count += u64::from(row.result.attempt_count);
        violations.require(fee == Msat::ZERO || row.result.attempt_count > 0, || {
            format!("row {}: upfront_fee_msat is {fee} without an attempt", row.index)
        });
        violations.require(fee == Msat::ZERO || has_upfront_fees, || {
            format!("row {}: upfront_fee_msat is {fee} under policy none", row.index)
        });
    });
    for (record, flows) in context.list_intact_nodes() {
        let total = record.totals.upfront_fee_paid_msat;
        violations.require(widen(total) == flows.upfront_fee_msat, || {
            let node = context.describe_node(record.node);
            format!("{node}: upfront_fee_paid_msat is {total}, and its results sum to {}", flows.upfront_fee_msat)
        });
    }
    let paid_msat = context.flows.iter().map(|flows| flows.upfront_fee_msat).sum();
    let earned_msat = context
        .records
        .nodes
        .iter()
        .map(|record| widen(record.totals.upfront_fee_earned_msat) + context.get_unpaid_upfront_fees(record))
        .sum();
    context.check_fee_sums("upfront", paid_msat, earned_msat, violations);
    check_no_refund(context, violations);
    check_prepayments(context, violations);
    format!("senders paid {paid_msat} msat for {attempt_count} attempts, and nodes recorded {earned_msat} msat")
}

/// A sample can precede the sync of what it shows, so only the totals of nodes without a fault must never fall.
fn check_no_refund(context: &Context, violations: &mut Violations) {
    let mut samples = context.records.samples.revenue.clone();
    samples.sort_by_key(|sample| sample.time_ms);
    let sampled_totals = samples.iter().map(|sample| (sample.node, sample.upfront_fee_earned_msat));
    let final_totals = context.records.nodes.iter().map(|record| (record.node, record.totals.upfront_fee_earned_msat));
    let mut previous_totals = HashMap::default();
    for (node, total) in sampled_totals.chain(final_totals) {
        let previous = previous_totals.insert(node, total).unwrap_or(Msat::ZERO);
        violations.require(total >= previous || context.had_fault(FaultTarget::Node(node)), || {
            format!("{}: upfront_fee_earned_msat fell from {previous} to {total}", context.describe_node(node))
        });
    }
}
