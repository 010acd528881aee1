//! Promise 2: an acknowledged HTLC survives crashes and is settled or failed upstream before its timeout.

use sablewire_api::{InvoiceStatus, OUTCOME_UNKNOWN, PaymentStatus};
use sablewire_proto::Msat;
use sablewire_scenario::{Fault, FaultTarget, NodeIndex};

use super::{Context, Violations, context::MAX_RESTART_MS};
use crate::Row;

/// The longest that the load generator creates an invoice before its row.
const MAX_INVOICE_LEAD_MS: u64 = 5000;
/// How long a rebuild may outlast its schedule while its node or a peer sheds load.
const MAX_OVERLOAD_DELAY_MS: u64 = 60_000;

pub(super) fn check_resolution(context: &Context, violations: &mut Violations) -> String {
    let repeated_count = check_rows(context, violations);
    let unexplained_counts = count_unexplained_late_failures(context);
    for (channel, side, end) in context.list_ends() {
        violations
            .require(end.in_flight_msat == Msat::ZERO || context.is_lost[channel.nodes[1 - side] as usize], || {
                format!("{}: {} msat is in flight after the drain", context.describe_end(end), end.in_flight_msat)
            });
    }
    for period in &context.records.run.stale_periods {
        violations.require(period.end_ms.is_some(), || {
            format!("node {} is still stale after the drain, since {} ms", period.node, period.start_ms)
        });
    }
    let (mut add_count, mut late_count) = (0, 0);
    for record in &context.records.nodes {
        let describe = |problem: String| format!("{}: {problem}", context.describe_node(record.node));
        let totals = &record.totals;
        add_count += u128::from(totals.incoming_add_count);
        late_count += u128::from(totals.late_failure_count);
        let has_lost_peer = context.has_lost_peer[record.node as usize];
        violations.require(record.pending_htlc_count == 0 || has_lost_peer, || {
            describe(format!("{} HTLCs are pending after the drain", record.pending_htlc_count))
        });
        violations.require(unexplained_counts[record.node as usize] == 0, || {
            describe(format!("{} HTLCs were failed upstream after their expiry", totals.late_failure_count))
        });
        if !context.has_lost_history[record.node as usize] {
            violations.require(!record.has_lost_data, || describe("lost durable data without a disk fault".into()));
            let (added_count, removed_count) = (totals.incoming_add_count, totals.incoming_removed_count);
            let open_count = if has_lost_peer { record.pending_htlc_count } else { 0 };
            violations
                .require((removed_count..=removed_count.saturating_add(open_count)).contains(&added_count), || {
                    describe(format!("acknowledged {added_count} incoming HTLCs and resolved {removed_count}"))
                });
        }
    }
    // An add is lost in transit only if its channel closes first.
    if !context.has_lost_history.contains(&true) && context.records.ledger.closes.is_empty() {
        let nodes = context.records.nodes.iter();
        let sent_count: u128 = nodes.map(|record| u128::from(record.totals.outgoing_add_count)).sum();
        violations
            .require(sent_count == add_count, || format!("nodes sent {sent_count} HTLCs and acknowledged {add_count}"));
    }
    format!(
        "{} payments and {add_count} acknowledged HTLCs through {} faults; {late_count} failures after their expiry; \
         {} results unknown after a lost disk",
        context.rows.count_records()[1],
        context.scenario.faults.len(),
        context.count_unknown_rows() + repeated_count,
    )
}

/// Returns the number of rows that may repeat a lost payment.
fn check_rows(context: &Context, violations: &mut Violations) -> usize {
    let ([row_count, result_count, invoice_count], mut repeated_count) = (context.rows.count_records(), 0);
    for (kind, count) in [("results", result_count), ("invoices", invoice_count)] {
        violations.require(count == row_count, || format!("{count} {kind} are recorded for {row_count} rows"));
    }
    context.rows.visit(|row| {
        let may_repeat = may_repeat_lost_payment(context, &row);
        repeated_count += usize::from(may_repeat);
        violations
            .require(row.result.status != PaymentStatus::Pending || context.is_result_lost(&row) || may_repeat, || {
                format!("row {}: the sender reports no final status", row.index)
            });
        violations.require(row.invoice != Some(InvoiceStatus::Accepted), || {
            format!("row {}: the receiver still holds the payment", row.index)
        });
    });
    repeated_count
}

/// Returns whether the sender lost its disk after the invoice was created, so that it cannot rule out an earlier payment.
fn may_repeat_lost_payment(context: &Context, row: &Row) -> bool {
    let (payment, result) = (row.payment, row.result);
    if result.status != PaymentStatus::Pending
        || result.failure_reason.as_deref() != Some(OUTCOME_UNKNOWN)
        || row.invoice == Some(InvoiceStatus::Settled)
    {
        return false;
    }
    let overlaps_row = |start_ms, end_ms| {
        payment.time_ms.saturating_sub(MAX_INVOICE_LEAD_MS) <= end_ms
            && start_ms <= payment.time_ms.saturating_add(result.latency_ms)
    };
    let periods: Vec<_> =
        context.records.run.stale_periods.iter().filter(|period| period.node == payment.sender).collect();
    let mut losses = (context.scenario.faults.iter())
        .filter(|fault| fault.target == FaultTarget::Node(payment.sender) && fault.action.loses_history());
    if periods.is_empty() {
        losses.any(|loss| overlaps_row(loss.time_ms, compute_lost_period_end_ms(context, payment.sender, loss)))
    } else {
        // The node itself reports the end of a period, so the schedule bounds that end.
        let has_shed_load = |target| {
            let FaultTarget::Node(node) = target else { return false };
            let times_ms = &context.overload_times_ms[node as usize];
            let index = times_ms.partition_point(|time_ms| !overlaps_row(0, *time_ms));
            times_ms.get(index).is_some_and(|time_ms| overlaps_row(*time_ms, *time_ms))
        };
        let is_overloaded = list_dependencies(context, payment.sender).any(has_shed_load);
        let delay_ms = if is_overloaded { MAX_OVERLOAD_DELAY_MS } else { 0 };
        losses.clone().count() >= periods.len()
            && periods.iter().any(|period| overlaps_row(period.start_ms, period.end_ms.unwrap_or(u64::MAX)))
            && losses.any(|loss| {
                overlaps_row(loss.time_ms, compute_lost_period_end_ms(context, payment.sender, loss) + delay_ms)
            })
    }
}

/// The lost period of `loss` lasts until `node` has met each of its peers while the ledger was up.
fn compute_lost_period_end_ms(context: &Context, node: NodeIndex, loss: &Fault) -> u64 {
    let compute_meeting_ms = |peer| {
        let targets = [FaultTarget::Node(node), peer, FaultTarget::Ledger];
        let find_later_end = |&time_ms: &u64| {
            let faults = context.scenario.faults.iter();
            let started = faults.filter(|fault| {
                targets.iter().any(|&target| context.is_hit(target, fault)) && fault.time_ms <= time_ms
            });
            started.map(|fault| fault.compute_end_ms() + MAX_RESTART_MS).find(|end_ms| *end_ms > time_ms)
        };
        std::iter::successors(Some(loss.compute_end_ms() + MAX_RESTART_MS), find_later_end).last()
    };
    list_dependencies(context, node).filter_map(compute_meeting_ms).max().unwrap_or_default()
}

/// Returns by node its late failures, less an upper bound on its HTLCs that were pending during an outage of that node, of
/// a peer or of the ledger. Only such an outage can delay a failure past its deadline.
fn count_unexplained_late_failures(context: &Context) -> Vec<u64> {
    let mut counts = vec![0; context.peers.len()];
    for record in &context.records.nodes {
        counts[record.node as usize] = record.totals.late_failure_count.max(counts[record.node as usize]);
    }
    let late_nodes: Vec<_> = (0..).zip(&counts).filter(|(_, count)| **count > 0).map(|(node, _)| node).collect();
    let list_dependents = |fault| {
        let is_dependent =
            |&node: &NodeIndex| list_dependencies(context, node).any(|target| context.is_hit(target, fault));
        (fault, Vec::from_iter(late_nodes.iter().copied().filter(is_dependent)))
    };
    let mut faults: Vec<_> =
        context.scenario.faults.iter().map(list_dependents).filter(|(_, nodes)| !nodes.is_empty()).collect();
    if faults.is_empty() {
        return counts;
    }
    // A row counts once for a node, however many faults it overlaps.
    let mut last_row_indices = vec![None; counts.len()];
    context.rows.visit(|row| {
        let attempt_count = u64::from(row.result.attempt_count.max(context.is_result_lost(&row).into()));
        for (_, nodes) in
            faults.iter_mut().filter(|(fault, _)| attempt_count > 0 && context.is_pending_during(&row, fault))
        {
            nodes.retain(|&node| {
                let count = &mut counts[node as usize];
                if last_row_indices[node as usize].replace(row.index) != Some(row.index) {
                    let route = row.payment.route.as_ref();
                    let visit_count = route.map_or(1, |route| route.iter().filter(|&&hop| hop == node).count());
                    *count = count.saturating_sub(attempt_count * visit_count as u64);
                }
                *count > 0
            });
        }
    });
    counts
}

/// Returns `node`, its peers and the ledger.
fn list_dependencies(context: &Context, node: NodeIndex) -> impl Iterator<Item = FaultTarget> {
    context.peers[node as usize].iter().copied().chain([node]).map(FaultTarget::Node).chain([FaultTarget::Ledger])
}
