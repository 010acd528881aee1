//! What promise 3 says about prepayments, for the rows whose route the scenario gives.

use foldhash::HashMap;
use sablewire_admission::PolicyKind;
use sablewire_proto::{Msat, graph::ChannelPolicy};
use sablewire_scenario::NodeIndex;

use super::{Context, Violations};

/// A route is repeated only for a quote, which each forwarder makes at most once. A settled payment has paid each forwarder
/// its advertised success fee, in advance or not, less the discount for a prepayment.
pub(super) fn check_prepayments(context: &Context, violations: &mut Violations) {
    let mut policies = HashMap::<[NodeIndex; 2], Vec<ChannelPolicy>>::default();
    for channel in &context.scenario.topology.channels {
        let [first, second] = channel.nodes;
        policies.entry([first, second]).or_default().push(channel.policies[0]);
        policies.entry([second, first]).or_default().push(channel.policies[1]);
    }
    context.rows.visit(|row| {
        let (Some(route), result) = (row.payment.route.as_deref(), row.result) else { return };
        let max_count = if context.records.run.policy == PolicyKind::Headroom { route.len() } else { 1 };
        violations.require(result.attempt_count as usize <= max_count, || {
            format!(
                "row {}: {} attempts on a given route, expected at most {max_count}",
                row.index, result.attempt_count
            )
        });
        let compute_least_fee = |hop: &[NodeIndex]| {
            let fees = policies.get(hop).into_iter().flatten().map(|policy| {
                let prepayment = policy.compute_prepayment(row.payment.amount_msat);
                prepayment + policy.deduct_prepayment(row.payment.amount_msat, prepayment)
            });
            fees.min().unwrap_or_default()
        };
        if result.is_settled() {
            let least_fee = route.windows(2).map(compute_least_fee).fold(Msat::ZERO, Msat::saturating_add);
            let fee = result.success_fee_msat.saturating_add(result.upfront_fee_msat);
            violations.require(fee >= least_fee, || {
                format!(
                    "row {}: settled with fees of {fee} msat, and its route costs at least {least_fee} msat",
                    row.index
                )
            });
        }
    });
}
