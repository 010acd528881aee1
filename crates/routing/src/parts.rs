//! Plans the parts of a payment: turns flows into routes that meet every limit, and chooses among the plans.

use std::{cell::Cell, collections::BTreeMap};

use sablewire_proto::{Msat, Scid};

use crate::{
    fast_search::find_fast_path,
    flow::find_flow,
    flow_cost::{FlowPricer, RISK_COST},
    graph::Edge,
    knowledge::Hop,
    query::{Limit, RouteQuery},
    route::{Path, RouteHop, check_path},
    scorer::EdgeScorer,
};

/// The most parts of one payment.
pub const MAX_PART_COUNT: usize = 16;
/// A route with at least this probability of success, apart from the share of channels that are empty, is not split.
const LIKELY_PROBABILITY: f32 = 0.7;
/// Nine hops that each take this fraction of their channel are still likely to succeed.
pub(crate) const NEGLIGIBLE_SHARE_DIVISOR: u64 = 32;
/// Flows in few units have few parts. Each group is tried only if the one before gives no plan.
const UNIT_COUNTS: [&[u32]; 3] = [&[4, 16], &[128], &[4096]];
/// The first group for a replacement, which has fewer parts left.
const REPLACEMENT_UNIT_COUNTS: &[u32] = &[2, 4, 16];
/// The most flows that are computed for one number of units.
const MAX_FLOW_COUNT: usize = 6;
/// The shares of the hop cost in successive flows whose fees are too high.
const HOP_COST_FACTORS: [f32; 3] = [1.0, 1.0 / 16.0, 1.0 / 256.0];

/// The share of the amount that an earlier hop is assumed to need for fees.
const FEE_ALLOWANCE: f32 = 0.02;
/// Bounds the time of one plan to some milliseconds, whatever the graph.
const MAX_SCANNED_EDGE_COUNT: usize = 1 << 20;

/// The routes of a payment's parts. Their last hops' amounts add up to the payment's.
#[derive(Clone, Debug, PartialEq)]
pub struct PaymentPlan {
    pub routes: Vec<Vec<RouteHop>>,
    /// The success fees and the upfront fees of all parts, as they count against the fee limit.
    pub fee: Msat,
    /// An estimate of the chance that no channel lacks the balance.
    pub success_probability: f32,
}

struct RatedPlan {
    plan: PaymentPlan,
    cost: f32,
    is_likely: bool,
}

/// Why the paths of a flow are no plan.
enum Defect {
    TooManyParts,
    /// The fees exceed the payment's limit.
    Fee,
    /// With the fees, which are this share of the amounts, the parts exceed a channel's limit or its balance at the source.
    Overflow {
        fee_share: f32,
    },
    /// A part violates another limit, most likely because of this channel.
    Channel(Scid),
}

/// Returns whether `route` takes so little of its channels that no split is worth a search. It reads only the route.
pub fn is_evidently_likely(route: &[RouteHop]) -> bool {
    route[1..].iter().all(|hop| hop.htlc.amount.0 <= hop.policy.max_in_flight_msat.0 / NEGLIGIBLE_SHARE_DIVISOR)
}

/// Returns whether `plan_parts` would return `route` without computing a flow.
pub(crate) fn is_likely(scorer: &EdgeScorer, route: &Result<Vec<RouteHop>, Limit>) -> bool {
    route.as_ref().is_ok_and(|route| rate_plan(scorer, vec![route.clone()]).is_likely)
}

/// Returns `route` alone if it is likely to succeed, and otherwise the cheapest plan of at most `max_part_count` routes.
pub(crate) fn plan_parts(
    scorer: &EdgeScorer,
    route: Result<Vec<RouteHop>, Limit>,
    max_part_count: usize,
) -> Result<PaymentPlan, Limit> {
    let max_part_count = max_part_count.min(MAX_PART_COUNT);
    let mut best_plan = route.map(|route| rate_plan(scorer, vec![route]));
    if max_part_count > 1
        && best_plan.as_ref().map_or_else(|limit| is_size_an_obstacle(scorer, *limit), |plan| !plan.is_likely)
    {
        let edge_budget = &Cell::new(MAX_SCANNED_EDGE_COUNT);
        let plan_flows = |scorer: &EdgeScorer| {
            let is_replacement = scorer.query.pending_amount > Msat::ZERO;
            let first_counts = if is_replacement { REPLACEMENT_UNIT_COUNTS } else { UNIT_COUNTS[0] };
            let groups = [first_counts, UNIT_COUNTS[1], UNIT_COUNTS[2]].into_iter().map(|unit_counts| -> Vec<_> {
                unit_counts
                    .iter()
                    .filter_map(|unit_count| plan_flow(scorer, *unit_count, max_part_count, edge_budget))
                    .collect()
            });
            groups.into_iter().find(|plans| !plans.is_empty())
        };
        let mut plans = plan_flows(scorer);
        if plans.is_none() && best_plan.is_err() && scorer.has_transient_costs() {
            plans = plan_flows(&scorer.ignore_stale_failures());
        }
        for plan in plans.into_iter().flatten() {
            if !best_plan.as_ref().is_ok_and(|best_plan| best_plan.cost <= plan.cost) {
                best_plan = Ok(plan);
            }
        }
    }
    best_plan.map(|rated| rated.plan)
}

/// Returns whether a smaller amount could take a better path than those that have violated `limit`. It could not if the amount
/// fits the path with the lowest fees, as a small one does that has met congestion or an outage.
fn is_size_an_obstacle(scorer: &EdgeScorer, limit: Limit) -> bool {
    if matches!(limit, Limit::Balance | Limit::ChannelMaximum) {
        return true;
    }
    let &EdgeScorer { graph, query, endpoints: [source, _], .. } = scorer;
    let factor = if limit == Limit::Fee { HOP_COST_FACTORS[HOP_COST_FACTORS.len() - 1] } else { 1.0 };
    let relaxed_scorer = scorer.ignore_sizes().scale_hop_cost(factor);
    let Some((path, _)) = find_fast_path(&relaxed_scorer).and_then(|nodes| relaxed_scorer.select_channels(&nodes))
    else {
        return false;
    };
    let mut payer = source;
    path.iter().any(|&(edge, payee)| {
        let (pair, scid) = ((std::mem::replace(&mut payer, payee), payee), Scid(edge.scid));
        let (edge, _) = graph.find_edge(pair, scid).expect("the path is in the graph");
        let max_amount = scorer.estimate_balance(pair, edge, || scid).upper.min(edge.max_amount);
        max_amount < query.amount.0 as f32 * (1.0 + FEE_ALLOWANCE)
    })
}

/// Computes flows in `unit_count` units, each corrected for the defect of the one before, until one is a plan.
fn plan_flow(
    scorer: &EdgeScorer,
    unit_count: u32,
    max_part_count: usize,
    edge_budget: &Cell<usize>,
) -> Option<RatedPlan> {
    let mut unit_count = u64::from(unit_count).min(scorer.query.amount.0) as u32;
    let (mut banned_channels, mut factor_index, mut fee_share) = (Vec::new(), 0, 0.0);
    for _ in 0..MAX_FLOW_COUNT {
        let flow_scorer = scorer.scale_hop_cost(*HOP_COST_FACTORS.get(factor_index)?).ban_channels(&banned_channels);
        let result = match find_flow(&FlowPricer { scorer: flow_scorer, unit_count, fee_share }, edge_budget) {
            Some(paths) => build_routes(scorer, &paths, max_part_count),
            // The channels carry the amount only with lower fees.
            None if fee_share > 0.0 => Err(Defect::Fee),
            None => return None,
        };
        match result {
            Ok(routes) => return Some(rate_plan(scorer, routes)),
            Err(Defect::TooManyParts) if unit_count as usize <= max_part_count => return None,
            Err(Defect::TooManyParts) => unit_count = (unit_count / 3).max(max_part_count as u32),
            Err(Defect::Fee) => (factor_index, fee_share) = (factor_index + 1, 0.0),
            Err(Defect::Overflow { fee_share: observed_share }) => fee_share = 1.25 * observed_share.max(fee_share),
            Err(Defect::Channel(scid)) => banned_channels.push(scid),
        }
    }
    None
}

/// Divides the amount among `paths` in proportion to their units, and checks each part and their sums exactly.
fn build_routes(
    scorer: &EdgeScorer,
    paths: &[(Vec<Hop>, u32)],
    max_part_count: usize,
) -> Result<Vec<Vec<RouteHop>>, Defect> {
    let &EdgeScorer { graph, query, .. } = scorer;
    let (mut remaining_amount, mut remaining_units) = (query.amount, paths.iter().map(|path| path.1).sum::<u32>());
    let (mut routes, mut fee, mut usages) = (Vec::new(), Msat::ZERO, BTreeMap::<Hop, (Msat, u16)>::new());
    let mut fee_share = f32::EPSILON;
    for (hops, unit_count) in paths {
        let amount =
            Msat((u128::from(remaining_amount.0) * u128::from(*unit_count) / u128::from(remaining_units)) as u64);
        (remaining_amount, remaining_units) = (remaining_amount - amount, remaining_units - unit_count);
        let find_edge = |&(pair, scid): &Hop| Some((graph.find_edge(pair, scid)?.1, pair.1));
        let path: Path = hops.iter().map(find_edge).collect::<Option<_>>().expect("the flow uses edges of the graph");
        // A channel's `max_htlc_msat` can be below what it carries in several parts.
        let max_amount = path.iter().map(|(edge, _)| edge.max_amount().0).min().unwrap_or(1).max(1);
        let mut part_count = amount.0.div_ceil(max_amount);
        let parts = loop {
            if routes.len() as u64 + part_count > max_part_count as u64 {
                return Err(Defect::TooManyParts);
            }
            let price_part = |index| {
                let amount = Msat((amount.0 + index) / part_count);
                // The sums below cover the fee limit and the balance.
                let (max_fee, get_spendable_balance) = (Msat(u64::MAX), &|_| Some(Msat(u64::MAX)));
                check_path(graph, &RouteQuery { amount, max_fee, get_spendable_balance, ..*query }, &path)
            };
            match (0..part_count).map(price_part).collect::<Result<Vec<_>, _>>() {
                Ok(parts) => break parts,
                Err(Limit::ChannelMaximum) => part_count += 1,
                Err(limit) => return Err(Defect::Channel(find_culprit(scorer, &path, limit))),
            }
        };
        for route in parts {
            let part_query = RouteQuery { amount: route[route.len() - 1].htlc.amount, ..*query };
            let part_fee = part_query.compute_fee(route[0].htlc);
            fee = fee.saturating_add(part_fee);
            fee_share = (part_fee.0 as f32 / part_query.amount.0 as f32).max(fee_share);
            for (hop_index, (hop, route_hop)) in hops.iter().zip(&route).enumerate() {
                let (mut debit, mut limit) = (route_hop.htlc.amount, route_hop.policy.max_in_flight_msat);
                if hop_index == 0 {
                    debit = part_query.compute_required_balance(route_hop.htlc);
                    limit = limit.min((query.get_spendable_balance)(route_hop.scid).unwrap_or_default());
                }
                let (total, htlc_count) = usages.entry(*hop).or_default();
                (*total, *htlc_count) = (total.saturating_add(debit), *htlc_count + 1);
                if *htlc_count > route_hop.policy.max_htlc_count {
                    return Err(Defect::Channel(route_hop.scid));
                } else if *total > limit {
                    return Err(Defect::Overflow { fee_share });
                }
            }
            routes.push(route);
        }
    }
    if fee > query.max_fee { Err(Defect::Fee) } else { Ok(routes) }
}

/// Returns the channel of `path` that contributes most to its violation of `limit`.
fn find_culprit(scorer: &EdgeScorer, path: &Path, limit: Limit) -> Scid {
    let rank_hop = |(hop_index, (edge, payee)): &(usize, &(&Edge, u32))| match (limit, edge.to_policy()) {
        (Limit::Connectivity, _) => u64::from(scorer.graph.get_keys(*payee).1.is_none()),
        (Limit::ChannelMinimum, policy) => policy.min_htlc_msat.0,
        _ if *hop_index == 0 => 0,
        (Limit::UpfrontFeeRate, policy) => policy.upfront_fee_ppm.into(),
        (Limit::Expiry, policy) => policy.expiry_delta_ticks(),
        // The middle of a route that is too long has the most alternatives.
        _ => (*hop_index).min(path.len() - hop_index) as u64,
    };
    Scid(path.iter().enumerate().max_by_key(rank_hop).expect("a path has a hop").1.0.scid)
}

/// Rates `routes` without the approximations of the flow's costs.
fn rate_plan(scorer: &EdgeScorer, routes: Vec<Vec<RouteHop>>) -> RatedPlan {
    let &EdgeScorer { graph, query, model, endpoints: [source, _], .. } = scorer;
    let (mut fee, mut hop_count, mut amounts) = (Msat::ZERO, 0.0, BTreeMap::new());
    for route in &routes {
        let part_query = RouteQuery { amount: route[route.len() - 1].htlc.amount, ..*query };
        fee = fee.saturating_add(part_query.compute_fee(route[0].htlc));
        let mut payer = source;
        for hop in route {
            let payee = graph.find_node_index(&hop.payee).expect("the route is in the graph");
            let pair = (std::mem::replace(&mut payer, payee), payee);
            let (edge, _) = graph.find_edge(pair, hop.scid).expect("the route is in the graph");
            let penalty = scorer.get_fixed_penalty(pair, || hop.scid).unwrap_or(0.0);
            hop_count += model.compute_fixed_terms(edge, pair.0 == source).hop_count + penalty;
            let estimate = scorer.estimate_balance(pair, edge, || hop.scid);
            amounts.entry((pair, hop.scid)).or_insert((0.0, estimate)).0 += hop.htlc.amount.0 as f32;
        }
    }
    let (mut fit_probability, mut success_probability) = (1.0, 1.0);
    for (_, (amount, estimate)) in amounts.iter().filter(|(((payer, _), _), _)| *payer != source) {
        fit_probability *= estimate.compute_fit_probability(*amount);
        success_probability *= estimate.compute_success_probability(*amount);
    }
    let risk = -success_probability.max(f32::MIN_POSITIVE).ln();
    // A small replacement that splits takes the parts which a larger one may need.
    hop_count += (routes.len() - 1) as f32 * query.pending_amount.0 as f32 / model.amount;
    RatedPlan {
        plan: PaymentPlan { routes, fee, success_probability },
        cost: fee.0 as f32 + model.hop_cost * (hop_count + RISK_COST * risk),
        is_likely: fit_probability >= LIKELY_PROBABILITY,
    }
}
