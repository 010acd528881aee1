//! Promise 6: an HTLC timeout needs no ledger transaction and closes no channel.
//!
//! Every close and every ledger transaction must therefore have another cause in the records.

use foldhash::HashMap;
use sablewire_api::{ChannelState, InvoiceStatus};
use sablewire_proto::ledger::{ChannelStatus, CloseReason};

use super::{Context, Violations, widen};
use crate::Row;

pub(super) fn check_timeouts(context: &Context, violations: &mut Violations) -> String {
    check_closes(context, violations);
    let (ledger, nodes) = (&context.records.ledger, &context.records.nodes);
    let counts = ledger.transaction_counts;

    // A registration is a claim by the holder of a revealed preimage, and a timeout reveals none.
    let may_reveal_preimage = |row: &Row| {
        let is_started = row.result.attempt_count > 0 || row.result.is_unknown();
        row.invoice == Some(InvoiceStatus::Settled)
            || (is_started && row.payment.outcome == sablewire_scenario::Outcome::Settle)
    };
    let mut revealed_count = 0;
    context.rows.visit(|row| revealed_count += u64::from(may_reveal_preimage(&row)));
    violations.require(ledger.registration_count <= revealed_count, || {
        format!("{} preimages are registered, and receivers revealed {revealed_count}", ledger.registration_count)
    });
    for (operation, transaction_count, cause, cause_count) in [
        ("register_preimages", counts.register_preimages, "registered preimages", ledger.registration_count),
        ("force_close", counts.force_close, "closes", ledger.closes.len() as u64),
    ] {
        violations.require(transaction_count <= cause_count, || {
            format!("the ledger applied {transaction_count} {operation} transactions for {cause_count} {cause}")
        });
    }
    let fee_msat: i128 = nodes.iter().map(|record| widen(record.ledger_fee_paid_msat)).sum();
    violations.require(fee_msat == 0 || counts != Default::default(), || {
        format!("nodes paid {fee_msat} msat of ledger fees without a transaction")
    });

    let expired_count: u128 = nodes.iter().map(|record| u128::from(record.totals.expired_htlc_count)).sum();
    format!(
        "{expired_count} HTLCs expired; {} force-closes; {} preimages registered in {} transactions",
        counts.force_close, ledger.registration_count, counts.register_preimages,
    )
}

fn check_closes(context: &Context, violations: &mut Violations) {
    let mut reasons = HashMap::default();
    for close in &context.records.ledger.closes {
        if let ChannelStatus::Closing { reason, .. } | ChannelStatus::Closed { reason, .. } = close.status {
            reasons.insert(close.scid, reason);
        }
    }
    for (channel, _, end) in context.list_ends() {
        let reason = reasons.get(&channel.scid);
        let has_attacker = || channel.nodes.iter().any(|node| context.scenario.attackers.contains(node));
        let is_explained = match reason {
            None => end.state == ChannelState::Open,
            Some(CloseReason::SettleOverdue) => {
                has_attacker() || channel.nodes.iter().any(|&node| context.had_long_outage(node))
            }
            Some(CloseReason::OperatorRequest) if context.records.run.requested_closes.contains(&channel.scid) => true,
            // Nobody asked for this close, and an honest peer violates no rule.
            Some(_) => has_attacker(),
        };
        violations.require(is_explained, || {
            let cause = reason.map_or("no recorded reason".into(), |reason| format!("reason {reason:?}"));
            format!("{}: closed with {cause}, which the scenario does not explain", context.describe_end(end))
        });
    }
}
