//! One module per promise. Each check records its violations and returns a description of what it covered.

mod atomicity;
mod availability;
mod conservation;
mod limits;
mod resolution;
mod timeouts;
mod upfront_fees;

pub use availability::{VictimSuccess, measure_victim_success};
use foldhash::HashMap;
use sablewire_proto::{Msat, Scid};
use sablewire_scenario::{Channel, Fault, FaultTarget, NodeIndex, Payment, Scenario};
use sablewire_switch::api::InvoiceStatus;

use crate::{Audit, ChannelEnd, NodeRecord, PaymentResult, PromiseResult, RunRecords, Verdict, verdict::Violations};

/// Checks `records` against each promise.
pub fn audit_records(scenario: &Scenario, records: &RunRecords) -> Audit {
    let context = Context::new(scenario, records);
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
        availability::check_availability(scenario, records),
        check_safety(6, "timeouts need no ledger transaction", timeouts::check_timeouts),
        check_safety(7, "payments settle on every hop or none", atomicity::check_atomicity),
    ];
    Audit { promises }
}

/// Sums of recorded amounts are signed and cannot overflow, whatever the records hold.
fn widen(amount: Msat) -> i128 {
    amount.0.into()
}

/// The sums over a node's rows.
#[derive(Clone, Default)]
struct Flows {
    sent_msat: i128,
    received_msat: i128,
    success_fee_msat: i128,
    upfront_fee_msat: i128,
    unknown_row_count: usize,
}

struct RowRecord<'a> {
    index: usize,
    payment: &'a Payment,
    result: &'a PaymentResult,
    invoice: Option<InvoiceStatus>,
}

struct Context<'a> {
    scenario: &'a Scenario,
    records: &'a RunRecords,
    ends: HashMap<(Scid, NodeIndex), &'a ChannelEnd>,
    /// By node. It follows from the scenario's faults, never from a node's own claim.
    has_lost_history: Vec<bool>,
    /// By node.
    flows: Vec<Flows>,
    /// The node outages of at least `max_stall_ticks`, which promises 6 and 7 do not cover.
    long_outages: Vec<Fault>,
}

impl<'a> Context<'a> {
    fn new(scenario: &'a Scenario, records: &'a RunRecords) -> Self {
        let node_count = scenario.topology.node_count();
        let mut has_lost_history = vec![false; node_count];
        for fault in scenario.faults.iter().filter(|fault| fault.action.loses_history()) {
            if let FaultTarget::Node(node) = fault.target {
                has_lost_history[node as usize] = true;
            }
        }
        let ends = records.channels.iter().map(|end| ((end.scid, end.node), end)).collect();
        let long_outages = list_long_outages(scenario, records.run.max_stall_ticks);
        let mut context = Self { scenario, records, ends, has_lost_history, flows: Vec::new(), long_outages };
        let mut flows = vec![Flows::default(); node_count];
        for row in context.list_rows() {
            let amount_msat = widen(row.payment.amount_msat);
            let sender = &mut flows[row.payment.sender as usize];
            sender.sent_msat += if row.result.is_settled() { amount_msat } else { 0 };
            sender.success_fee_msat += widen(row.result.success_fee_msat);
            sender.upfront_fee_msat += widen(row.result.upfront_fee_msat);
            sender.unknown_row_count += usize::from(context.is_result_lost(&row));
            // The receiver's word counts only where the sender's does not determine the outcome.
            let is_received = if context.is_result_lost(&row) || context.spans_long_outage(&row) {
                row.invoice == Some(InvoiceStatus::Settled)
            } else {
                row.result.is_settled()
            };
            flows[row.payment.receiver as usize].received_msat += if is_received { amount_msat } else { 0 };
        }
        context.flows = flows;
        context
    }

    fn list_rows(&self) -> impl Iterator<Item = RowRecord<'a>> + use<'a> {
        let rows = self.scenario.payments.iter().zip(&self.records.results).zip(&self.records.invoices);
        rows.enumerate().map(|(index, ((payment, result), &invoice))| RowRecord { index, payment, result, invoice })
    }

    /// Returns each recorded channel end with its channel and its index in the channel's arrays.
    fn list_ends(&self) -> impl Iterator<Item = (&'a Channel, usize, &'a ChannelEnd)> {
        let sides = self.scenario.topology.channels.iter().flat_map(|channel| [(channel, 0), (channel, 1)]);
        sides.filter_map(|(channel, side)| Some((channel, side, *self.ends.get(&(channel.scid, channel.nodes[side]))?)))
    }

    /// Returns the nodes whose totals are complete.
    fn list_intact_nodes(&self) -> impl Iterator<Item = (&'a NodeRecord, &Flows)> {
        let nodes = self.records.nodes.iter().filter(|record| !self.has_lost_history[record.node as usize]);
        nodes.map(|record| (record, &self.flows[record.node as usize]))
    }

    fn is_result_lost(&self, row: &RowRecord) -> bool {
        self.has_lost_history[row.payment.sender as usize] && row.result.is_unknown()
    }

    /// Returns whether the row was in flight when a long outage began.
    fn spans_long_outage(&self, row: &RowRecord) -> bool {
        let lifetime_ms = row.payment.time_ms..=row.payment.time_ms.saturating_add(row.result.latency_ms);
        self.long_outages.iter().any(|outage| lifetime_ms.contains(&outage.time_ms))
    }

    fn had_long_outage(&self, node: NodeIndex) -> bool {
        self.long_outages.iter().any(|outage| outage.target == FaultTarget::Node(node))
    }

    fn had_fault(&self, target: FaultTarget) -> bool {
        self.scenario.faults.iter().any(|fault| fault.target == target)
    }

    fn count_unknown_rows(&self) -> usize {
        self.flows.iter().map(|flows| flows.unknown_row_count).sum()
    }

    fn describe_node(&self, node: NodeIndex) -> String {
        format!("node {:?}", self.scenario.topology.get_alias(node))
    }

    fn describe_end(&self, end: &ChannelEnd) -> String {
        format!("channel {} at {}", end.scid, self.describe_node(end.node))
    }

    /// Compares the fees of one kind that senders paid with those that nodes earned. Lost totals can only lower the
    /// earned sum, and lost results can only lower the paid sum, so each loss waives one direction.
    fn check_fee_sums(&self, kind: &str, paid_msat: i128, earned_msat: i128, violations: &mut Violations) {
        let is_excess_explained = earned_msat <= paid_msat || self.count_unknown_rows() > 0;
        let is_deficit_explained = earned_msat >= paid_msat || self.has_lost_history.contains(&true);
        violations.require(is_excess_explained && is_deficit_explained, || {
            format!("senders paid {paid_msat} msat of {kind} fees, and nodes earned {earned_msat} msat")
        });
    }
}

/// Merges each node's overlapping faults and keeps those of at least `max_stall_ticks`.
fn list_long_outages(scenario: &Scenario, max_stall_ticks: u64) -> Vec<Fault> {
    let mut outages = scenario.faults.clone();
    outages.sort_by_key(|fault| (fault.target, fault.time_ms));
    outages.dedup_by(|later, earlier| {
        let overlaps = later.target == earlier.target && later.time_ms <= earlier.time_ms + earlier.duration_ms;
        if overlaps {
            earlier.duration_ms = earlier.duration_ms.max(later.time_ms + later.duration_ms - earlier.time_ms);
        }
        overlaps
    });
    outages.retain(|outage| {
        outage.target != FaultTarget::Ledger && outage.duration_ms / scenario.tick_ms >= max_stall_ticks
    });
    outages
}
