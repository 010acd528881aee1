//! Promise 7: a payment settles on every hop or on none.
//!
//! This module compares the two ends of each payment. A forwarder that paid without being paid shows up in the fee
//! sums here, and in its balance under promise 1.

use sablewire_api::{InvoiceStatus, PaymentStatus};
use sablewire_proto::Msat;
use sablewire_scenario::Outcome;

use super::{Context, Violations, parts::check_parts, widen};

pub(super) fn check_atomicity(context: &Context, violations: &mut Violations) -> String {
    let (mut compared_count, mut settled_count) = (0, 0);
    context.rows.visit(|row| {
        let (index, result) = (row.index, row.result);
        if result.is_settled() {
            settled_count += 1;
            violations.require(row.payment.outcome == Outcome::Settle && result.attempt_count > 0, || {
                let (outcome, attempt_count) = (row.payment.outcome, result.attempt_count);
                format!("row {index}: settled with outcome {outcome:?} after {attempt_count} attempts")
            });
        } else {
            violations.require(result.success_fee_msat == Msat::ZERO, || {
                format!("row {index}: success_fee_msat is {} with status {:?}", result.success_fee_msat, result.status)
            });
        }
        let is_received = row.invoice == Some(InvoiceStatus::Settled);
        let is_invoice_known = is_received || !context.has_lost_history[row.payment.receiver as usize];
        if result.status != PaymentStatus::Pending && is_invoice_known {
            compared_count += 1;
            violations.require(result.is_settled() == is_received, || {
                let invoice = row.invoice.map_or("no invoice".into(), |status| format!("{status:?}"));
                format!("row {index}: the sender reports {:?}, and the receiver reports {invoice}", result.status)
            });
        }
    });
    for (record, flows) in context.list_intact_nodes() {
        for (field, total, expected_msat) in [
            ("sent_msat", record.totals.sent_msat, flows.sent_msat),
            ("received_msat", record.totals.received_msat, flows.received_msat),
            ("success_fee_paid_msat", record.totals.success_fee_paid_msat, flows.success_fee_msat),
        ] {
            violations.require(widen(total) == expected_msat, || {
                let node = context.describe_node(record.node);
                format!("{node}: {field} is {total}, and the results sum to {expected_msat}")
            });
        }
    }
    let paid_msat = context.flows.iter().map(|flows| flows.success_fee_msat).sum();
    let earned_msat = context.records.nodes.iter().map(|record| widen(record.totals.success_fee_earned_msat)).sum();
    context.check_fee_sums("success", paid_msat, earned_msat, violations);
    let split_count = check_parts(context, violations);
    format!(
        "sender and receiver compared on {compared_count} payments; {settled_count} settled, {split_count} of them in \
         parts, for {paid_msat} msat of success fees, and nodes recorded {earned_msat} msat"
    )
}
