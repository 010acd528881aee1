//! What promise 7 says about the routes of a settled payment: every part is paid on every hop, and no other HTLC is.

use super::{Context, Violations};
use crate::RouteSums;

/// Stated here again, so that a changed constant in the protocol cannot relax the check.
const PROMISED_PART_LIMIT: u32 = 16;

/// Returns the number of rows that have settled in several parts.
pub(super) fn check_parts(context: &Context, violations: &mut Violations) -> u64 {
    let (mut split_row_count, mut reported_count, mut is_recorded) = (0, 0, true);
    context.rows.visit(|row| {
        if !row.result.is_settled() {
            return;
        }
        let Some(RouteSums { part_count, forward_count, route_error_msat }) = row.result.routes else {
            return is_recorded = false;
        };
        let (index, route) = (row.index, row.payment.route.as_deref());
        let max_count = if route.is_some() || row.payment.expiry_tick.is_some() { 1 } else { PROMISED_PART_LIMIT };
        violations.require((1..=max_count).contains(&part_count), || {
            format!("row {index}: part_count is {part_count}, expected 1 to {max_count}")
        });
        violations.require(route_error_msat.0 == 0, || {
            format!("row {index}: the routes differ from the amount and the success fee by {route_error_msat} msat")
        });
        violations.require(route.is_none_or(|route| route.len() == forward_count as usize + 1), || {
            format!("row {index}: forward_count is {forward_count}, which is not that of its given route")
        });
        split_row_count += u64::from(part_count > 1);
        reported_count += i128::from(forward_count);
    });
    // Unlike the sum of the fees, this also covers the forwarders that charge nothing.
    let settled_count =
        context.records.nodes.iter().map(|record| i128::from(record.totals.settled_forward_count)).sum();
    violations.require(!is_recorded || context.is_difference_explained(reported_count, settled_count), || {
        format!("the settled rows have {reported_count} forwards, and nodes settled {settled_count}")
    });
    split_row_count
}
