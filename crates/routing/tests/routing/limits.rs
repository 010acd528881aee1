//! The search under several limits, against an enumeration of all paths.

use std::{collections::BTreeMap, sync::Arc};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use sablewire_proto::{
    MAX_AMOUNT, MAX_EXPIRY_TICKS, Msat, NodeId, Scid, Timestamp,
    graph::{ChannelPolicy, GraphChannel, GraphSnapshot, GraphUpdate},
};
use sablewire_routing::{AttemptOutcome, ExpiryLimits, Graph, HtlcTerms, Limit, RouteQuery, Router};

use crate::{build_node, build_query, build_router, find_scids};

const EXPIRY_LIMITS: ExpiryLimits = ExpiryLimits { final_ticks: 120, min_final_ticks: 120, max_ticks: 2340 };

/// A channel and its payer's side.
type Hop<'a> = (&'a GraphChannel, usize);

fn build_policy(fee_rate_ppm: u32, cltv_expiry_delta: u16) -> ChannelPolicy {
    ChannelPolicy { base_fee_msat: Msat(0), fee_rate_ppm, cltv_expiry_delta, ..ChannelPolicy::default() }
}

/// Returns one of `special_values` with the given probability.
fn sample_value<T: Copy>(rng: &mut ChaCha8Rng, default: T, probability: f64, special_values: &[T]) -> T {
    if rng.random_bool(probability) { *special_values.choose(rng).unwrap() } else { default }
}

/// Returns, with the given probability, a limit that the fees of a few hops can cross.
fn sample_amount(rng: &mut ChaCha8Rng, default: u64, probability: f64, amount: u64) -> Msat {
    let special_values = [amount - 1, amount, amount + rng.random_range(1..300), amount + rng.random_range(1..3000)];
    Msat(sample_value(rng, default, probability, &special_values))
}

fn sample_policy(rng: &mut ChaCha8Rng, amount: u64) -> Option<ChannelPolicy> {
    let base_fee = rng.random_range(0..1000);
    let policy = ChannelPolicy {
        base_fee_msat: Msat(sample_value(rng, base_fee, 0.3, &[0, 0, 1, 30_000, MAX_AMOUNT.0])),
        fee_rate_ppm: sample_value(rng, 0, 0.4, &[1, 10, 150, 900, u32::MAX]),
        upfront_fee_ppm: sample_value(rng, 10_000, 0.5, &[0, 100_000, 100_000, 100_001, 1_000_000]),
        cltv_expiry_delta: sample_value(rng, 40, 0.6, &[0, 18, 144, 144, 500, 1000, 2016, u16::MAX]),
        max_htlc_count: sample_value(rng, 483, 0.1, &[0, 1]),
        min_htlc_msat: sample_amount(rng, 1, 0.25, amount),
        max_htlc_msat: sample_amount(rng, MAX_AMOUNT.0, 0.1, amount),
        max_in_flight_msat: sample_amount(rng, MAX_AMOUNT.0, 0.1, amount),
    };
    rng.random_bool(0.95).then_some(policy)
}

pub fn sample_snapshot(rng: &mut ChaCha8Rng, node_count: u8, amount: u64) -> GraphSnapshot {
    let channels = (0..rng.random_range(8..22))
        .map(|scid| {
            let first = rng.random_range(0..node_count);
            let nodes = [first, (first + rng.random_range(1..4)) % node_count].map(|number| NodeId([number; 32]));
            let capacity = sample_amount(rng, 1 << 45, 0.1, amount);
            GraphChannel { scid: Scid(scid), nodes, capacity, policies: [0, 1].map(|_| sample_policy(rng, amount)) }
        })
        .collect();
    let nodes = (0..node_count).filter(|_| rng.random_bool(0.95)).map(build_node).collect();
    GraphSnapshot { version: 1, nodes, channels }
}

/// Returns every path from the last of `nodes` to the target over usable channels that visits no node twice.
pub fn list_paths<'a>(snapshot: &'a GraphSnapshot, query: &RouteQuery, nodes: &[NodeId]) -> Vec<Vec<Hop<'a>>> {
    let payer = nodes[nodes.len() - 1];
    if payer == query.target {
        return vec![Vec::new()];
    }
    let mut paths = Vec::new();
    for (channel, side) in snapshot.channels.iter().flat_map(|channel| [(channel, 0), (channel, 1)]) {
        let payee = channel.nodes[1 - side];
        let is_usable = channel.nodes[side] == payer
            && !nodes.contains(&payee)
            && channel.policies[side].is_some_and(|policy| policy.max_htlc_count > 0)
            && !query.excluded_channels.contains(&channel.scid)
            && snapshot.nodes.iter().any(|node| node.node_id == payee)
            && (payer != query.source || (query.get_spendable_balance)(channel.scid).is_some());
        if is_usable {
            let suffixes = list_paths(snapshot, query, &[nodes, &[payee]].concat());
            paths.extend(suffixes.iter().map(|suffix| [&[(channel, side)], &suffix[..]].concat()));
        }
    }
    paths
}

/// Returns each hop's HTLC, or the first limit that `path` violates.
pub fn evaluate_path(query: &RouteQuery, path: &[Hop]) -> Result<Vec<HtlcTerms>, Limit> {
    let get_policy = |&(channel, side): &Hop| channel.policies[side].unwrap();
    let total_delta: u64 = path[1..].iter().map(|hop| get_policy(hop).expiry_delta_ticks()).sum();
    let ExpiryLimits { final_ticks, min_final_ticks, max_ticks } = query.expiry;
    let mut expiry_ticks = max_ticks.saturating_sub(total_delta).clamp(min_final_ticks, final_ticks);
    let (mut amount, mut upfront_fee) = (query.amount, Msat(0));
    let (mut htlcs, mut checks) = (Vec::new(), Vec::new());
    for (hop_index, hop) in path.iter().enumerate().rev() {
        let policy = get_policy(hop);
        htlcs.insert(0, HtlcTerms { amount, upfront_fee, expiry_ticks });
        for maximum in [policy.max_htlc_msat, policy.max_in_flight_msat, hop.0.capacity] {
            checks.push((Limit::ChannelMaximum, amount <= maximum));
        }
        checks.push((Limit::ChannelMinimum, amount >= policy.min_htlc_msat));
        if hop_index > 0 {
            checks.push((Limit::UpfrontFeeRate, policy.upfront_fee_ppm <= query.max_upfront_fee_ppm));
            upfront_fee += policy.compute_upfront_fee(amount, expiry_ticks.min(MAX_EXPIRY_TICKS));
            amount += policy.compute_success_fee(amount);
            expiry_ticks += policy.expiry_delta_ticks();
        }
    }
    checks.extend([
        (Limit::HopCount, path.len() <= query.max_hop_count),
        (
            Limit::Balance,
            amount + Msat(upfront_fee.0 * query.upfront_fee_count)
                <= (query.get_spendable_balance)(path[0].0.scid).unwrap(),
        ),
        (Limit::Expiry, expiry_ticks <= max_ticks),
        (Limit::Fee, amount + Msat(upfront_fee.0 * query.upfront_fee_count) - query.amount <= query.max_fee),
    ]);
    checks.into_iter().filter(|(_, is_met)| !is_met).map(|(limit, _)| limit).min().map_or(Ok(htlcs), Err)
}

/// Asserts that `router` returns a valid route if there is one, and the right limit otherwise. Returns the total fee.
fn check_search(router: &mut Router, query: &RouteQuery, paths: &[Vec<Hop>], seed: u64) -> Result<Msat, Limit> {
    let result = router.find_route(query);
    if let Ok(route) = &result {
        let path = paths.iter().find(|path| path.iter().map(|hop| hop.0.scid).eq(route.iter().map(|hop| hop.scid)));
        let htlcs = route.iter().map(|hop| hop.htlc).collect();
        assert_eq!(path.map(|path| evaluate_path(query, path)), Some(Ok(htlcs)), "seed {seed}");
    } else {
        let limits: Option<Vec<Limit>> = paths.iter().map(|path| evaluate_path(query, path).err()).collect();
        let expected = limits.map(|limits| limits.into_iter().max().unwrap_or(Limit::Connectivity));
        assert_eq!(result.as_ref().err(), expected.as_ref(), "seed {seed}");
    }
    result.map(|route| query.compute_fee(route[0].htlc))
}

#[test]
fn find_route_matches_an_exhaustive_search() {
    let graph_count = std::env::var("SABLEWIRE_GRAPH_COUNT").map_or(1500, |text| text.parse().unwrap());
    let mut result_counts = BTreeMap::<_, u32>::new();
    for seed in 0..graph_count {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        // An `f32` cannot distinguish the largest amount from its neighbors.
        let (node_count, amount) =
            (rng.random_range(5..10), sample_value(rng, 1_000_000, 0.5, &[2, 900, (1 << 40) + 7]));
        let snapshot = sample_snapshot(rng, node_count, amount);
        let (base_channels, added_channels) = snapshot.channels.split_at(rng.random_range(0..=snapshot.channels.len()));
        let base_snapshot = GraphSnapshot { channels: base_channels.to_vec(), ..snapshot.clone() };
        let mut router = Router::new(Arc::new(Graph::from_snapshot(&base_snapshot)));
        for channel in added_channels {
            router.graph.apply_update(GraphUpdate::UpsertChannel(channel.clone()));
        }
        for channel in &snapshot.channels[..rng.random_range(0..3)] {
            let (hops, outcome) =
                (channel.nodes.map(|node| (channel.scid, node)), AttemptOutcome::InsufficientBalance { hop_index: 1 });
            router.record_attempt(Timestamp(0), &hops, Msat(amount), outcome);
        }
        for (upfront_fee_count, target) in
            [1, 2].into_iter().flat_map(|count| (1..node_count).map(move |target| (count, target)))
        {
            let sample_balance = |_| Some(sample_amount(rng, u64::MAX, 0.3, amount)).filter(|_| rng.random_bool(0.9));
            let balances: Vec<_> = snapshot.channels.iter().map(sample_balance).collect();
            let mut query = RouteQuery {
                amount: Msat(amount),
                upfront_fee_count,
                max_hop_count: sample_value(rng, 10, 0.3, &[1, 2, 3, 4]),
                max_upfront_fee_ppm: sample_value(rng, 100_000, 0.3, &[u32::MAX]),
                expiry: ExpiryLimits { final_ticks: sample_value(rng, 120, 0.5, &[240, 1500, 9000]), ..EXPIRY_LIMITS },
                excluded_channels: &[0, 1].map(|_| Scid(rng.random_range(0..60))),
                get_spendable_balance: &|scid| balances[scid.0 as usize],
                ..build_query(0, target)
            };
            let paths = list_paths(&snapshot, &query, &[query.source]);
            // Lowers the fee limit below each route's fee until no route remains.
            loop {
                let result = check_search(&mut router, &query, &paths, seed);
                *result_counts.entry(result.err()).or_default() += 1;
                let Ok(Msat(fee @ 1..)) = result else { break };
                query.max_fee = Msat(fee);
                assert!(check_search(&mut router, &query, &paths, seed).is_ok(), "seed {seed}");
                query.max_fee = Msat(fee - 1);
            }
        }
    }
    println!("{result_counts:?}");
    assert!(result_counts.len() == 9 && result_counts.values().all(|count| *count > 50), "{result_counts:?}");
}

#[test]
fn fee_limit_selects_the_low_fee_route_with_the_longer_expiry() {
    let free = build_policy(0, 40);
    let mut router = build_router(&[
        ([0, 1], free),
        ([1, 3], build_policy(10, 144)),
        ([0, 2], free),
        ([2, 3], build_policy(150, 40)),
    ]);
    for (max_fee, expected) in [(151, Ok(151)), (100, Ok(11)), (11, Ok(11)), (10, Err(Limit::Fee))] {
        let query = RouteQuery { amount: Msat(1_000_000), max_fee: Msat(max_fee), ..build_query(0, 3) };
        let fee = router.find_route(&query).map(|route| route[0].htlc.compute_debit().0 - 1_000_000);
        assert_eq!(fee, expected, "max_fee {max_fee}");
    }
}

#[test]
fn expiry_limit_selects_the_short_branch_after_an_unavoidable_long_delta() {
    let mut router = build_router(&[
        ([0, 1], build_policy(0, 40)),
        ([1, 2], build_policy(0, 2016)),
        ([2, 3], build_policy(1, 144)),
        ([3, 5], build_policy(1, 144)),
        ([2, 4], build_policy(2000, 40)),
        ([4, 5], build_policy(2000, 40)),
    ]);
    let mut query = RouteQuery { amount: Msat(1_000_000), expiry: EXPIRY_LIMITS, ..build_query(0, 5) };
    assert_eq!(find_scids(&mut router, &query), Some(vec![1, 2, 5, 6]));
    query.expiry.max_ticks = 2215;
    assert_eq!(router.find_route(&query), Err(Limit::Expiry));
}

#[test]
fn search_terminates_if_trillions_of_paths_are_below_a_minimum() {
    let mut edges = vec![([0, 1], ChannelPolicy { min_htlc_msat: Msat(1 << 29), ..ChannelPolicy::default() })];
    let pairs = (1..60).flat_map(|payer| (1..60).map(move |payee| [payer, payee]));
    edges.extend(pairs.filter(|[payer, payee]| payer != payee).map(|nodes| (nodes, ChannelPolicy::default())));
    assert_eq!(build_router(&edges).find_route(&build_query(0, 59)), Err(Limit::ChannelMinimum));
}
