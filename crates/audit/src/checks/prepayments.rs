//! What promise 3 says about prepayments, for the rows whose route the scenario gives.

use foldhash::HashMap;
use sablewire_admission::PolicyKind;
use sablewire_proto::graph::ChannelPolicy;
use sablewire_scenario::NodeIndex;

use super::{Context, Violations, widen};

/// Stated here again, like the formula of the fee, so that a change in the protocol cannot relax the check.
const PROMISED_FEE_PERCENTAGE: i128 = 95;

/// A route is repeated only for a quote, which each forwarder makes at most once. A settled payment has paid each forwarder
/// its advertised success fee, in advance or not, less the discount for a prepayment.
pub(super) fn check_prepayments(context: &Context, violations: &mut Violations) {
    let mut policies = HashMap::<[NodeIndex; 2], Vec<ChannelPolicy>>::default();
    for channel in &context.scenario.topology.channels {
        let [first, second] = channel.nodes;
        policies.entry([first, second]).or_default().push(channel.policies[0]);
        policies.entry([second, first]).or_default().push(channel.policies[1]);
    }
    let has_prepayments = context.records.run.policy == PolicyKind::Headroom;
    context.rows.visit(|row| {
        let (Some(route), result) = (row.payment.route.as_deref(), row.result) else { return };
        let max_count = if has_prepayments { route.len() } else { 1 };
        violations.require(result.attempt_count as usize <= max_count, || {
            format!(
                "row {}: {} attempts on a given route, expected at most {max_count}",
                row.index, result.attempt_count
            )
        });
        if !result.is_settled() {
            return;
        }
        let compute_least_fee = |hop: &[NodeIndex]| {
            let fees_msat = policies.get(hop).into_iter().flatten().map(|policy| {
                widen(policy.base_fee_msat)
                    + widen(row.payment.amount_msat) * i128::from(policy.fee_rate_ppm) / 1_000_000
            });
            fees_msat.min().unwrap_or(0)
        };
        let advertised_msat: i128 = route.windows(2).map(compute_least_fee).sum();
        let (fee_msat, least_fee_msat) = if has_prepayments {
            let fee_msat = widen(result.success_fee_msat) + widen(result.upfront_fee_msat);
            (fee_msat, advertised_msat * PROMISED_FEE_PERCENTAGE / 100)
        } else {
            (widen(result.success_fee_msat), advertised_msat)
        };
        violations.require(fee_msat >= least_fee_msat, || {
            format!(
                "row {}: settled for {fee_msat} msat, and its route costs at least {least_fee_msat} msat",
                row.index
            )
        });
    });
}
