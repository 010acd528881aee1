//! Plans of several parts, against the limits of their channels and against a maximum flow.

use std::{collections::HashMap, sync::Arc};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_proto::{
    Msat, NodeId, Scid, Timestamp,
    graph::{ChannelPolicy, GraphSnapshot},
};
use sablewire_routing::{AttemptKind, AttemptOutcome, Graph, Limit, MAX_PART_COUNT, PaymentPlan, RouteQuery, Router};

use crate::{
    build_node, build_query, build_router,
    limits::{evaluate_path, list_paths, sample_snapshot},
};

fn build_policy(max_in_flight_msat: u64, fee_rate_ppm: u32) -> ChannelPolicy {
    ChannelPolicy {
        base_fee_msat: Msat(0),
        fee_rate_ppm,
        upfront_fee_ppm: 0,
        max_in_flight_msat: Msat(max_in_flight_msat),
        ..ChannelPolicy::default()
    }
}

/// Returns each part's scids and amount, in the order of the scids.
fn list_parts(plan: &PaymentPlan) -> Vec<(Vec<u64>, u64)> {
    let describe_part = |route: &Vec<sablewire_routing::RouteHop>| {
        (route.iter().map(|hop| hop.scid.0).collect(), route.last().unwrap().htlc.amount.0)
    };
    let mut parts: Vec<_> = plan.routes.iter().map(describe_part).collect();
    parts.sort();
    parts
}

fn build_two_routes(fee_rates_ppm: [u32; 2]) -> Router {
    let wide = build_policy(1 << 30, 0);
    let [first, second] = fee_rates_ppm.map(|rate| build_policy(100_000_000, rate));
    build_router(&[([0, 1], wide), ([1, 3], first), ([0, 2], wide), ([2, 3], second)])
}

#[test]
fn amount_is_split_only_if_one_route_is_unlikely() {
    for (amount, max_part_count, expected) in [
        (1_000_000, 16, Ok(vec![(vec![1, 2], 1_000_000)])),
        (96_000_000, 16, Ok(vec![(vec![1, 2], 48_000_000), (vec![3, 4], 48_000_000)])),
        (96_000_000, 1, Ok(vec![(vec![1, 2], 96_000_000)])),
        (120_000_000, 2, Ok(vec![(vec![1, 2], 60_000_000), (vec![3, 4], 60_000_000)])),
        (120_000_000, 1, Err(Limit::ChannelMaximum)),
        (200_000_001, 16, Err(Limit::ChannelMaximum)),
    ] {
        let query = RouteQuery { amount: Msat(amount), ..build_query(0, 3) };
        let plan = build_two_routes([10, 20]).plan_payment(&query, max_part_count);
        assert_eq!(plan.map(|plan| list_parts(&plan)), expected, "amount {amount}, {max_part_count} parts");
    }
}

#[test]
fn fee_limit_moves_the_amount_to_the_cheaper_route() {
    let query = RouteQuery { amount: Msat(120_000_000), max_fee: Msat(35_000), ..build_query(0, 3) };
    let plan = build_two_routes([0, 1000]).plan_payment(&query, MAX_PART_COUNT).unwrap();
    assert!(plan.fee <= query.max_fee && list_parts(&plan)[0].1 >= 85_000_000, "{plan:?}");
    // The dear route must carry at least 20,000,000 msat.
    assert!(build_two_routes([0, 1000]).plan_payment(&RouteQuery { max_fee: Msat(19_999), ..query }, 16).is_err());
}

#[test]
fn parts_share_a_channel_whose_htlc_limit_is_below_the_amount() {
    let policy = ChannelPolicy { max_htlc_msat: Msat(1_000_000), ..build_policy(1 << 30, 100) };
    let query = RouteQuery { amount: Msat(3_000_000), ..build_query(0, 2) };
    let plan = build_router(&[([0, 1], policy), ([1, 2], policy)]).plan_payment(&query, MAX_PART_COUNT).unwrap();
    assert_eq!(list_parts(&plan), vec![(vec![1, 2], 750_000); 4]);
}

#[test]
fn flow_cancels_the_cheapest_path_if_that_blocks_the_others() {
    let [free, dear] = [0, 20_000].map(|rate| build_policy(1_030_000_000, rate));
    let mut router =
        build_router(&[([0, 1], free), ([1, 2], free), ([2, 3], free), ([1, 3], dear), ([0, 4], free), ([4, 2], dear)]);
    let query = RouteQuery { amount: Msat(2_000_000_000), ..build_query(0, 3) };
    let expected = [(vec![1, 4], 1_000_000_000), (vec![5, 6, 3], 1_000_000_000)];
    assert_eq!(list_parts(&router.plan_payment(&query, 2).unwrap()), expected);
}

#[test]
fn failed_part_is_replaced_within_the_learned_bound_and_beside_the_parts_in_flight() {
    let mut router = build_two_routes([10, 20]);
    let build_hops = |scid, payee| [(Scid(scid), NodeId([payee; 32])), (Scid(scid + 1), NodeId([3; 32]))];
    router.start_attempt(Timestamp(0), 1, NodeId([0; 32]), &build_hops(1, 1), Msat(60_000_000));
    let outcome = AttemptOutcome::InsufficientBalance { hop_index: 1 };
    router.record_attempt(Timestamp(0), &build_hops(3, 2), Msat(60_000_000), outcome);
    let query = RouteQuery { amount: Msat(60_000_000), kind: AttemptKind::Retry, ..build_query(0, 3) };
    let parts = list_parts(&router.plan_payment(&query, 15).unwrap());
    assert!(matches!(parts[..], [(_, ..=40_000_000), (_, ..60_000_000)]), "{parts:?}");
}

/// The Ford-Fulkerson algorithm on a matrix of capacities.
fn compute_max_flow(mut capacities: Vec<Vec<u64>>, target: usize) -> u64 {
    fn push_flow(capacities: &mut [Vec<u64>], nodes: &mut Vec<usize>, target: usize, limit: u64) -> u64 {
        let node = nodes[nodes.len() - 1];
        if node == target {
            return limit;
        }
        for next in 0..capacities.len() {
            if capacities[node][next] > 0 && !nodes.contains(&next) {
                nodes.push(next);
                if let flow @ 1.. = push_flow(capacities, nodes, target, limit.min(capacities[node][next])) {
                    capacities[node][next] -= flow;
                    capacities[next][node] += flow;
                    return flow;
                }
            }
        }
        0
    }
    std::iter::repeat_with(|| push_flow(&mut capacities, &mut vec![0], target, u64::MAX))
        .take_while(|flow| *flow > 0)
        .sum()
}

#[test]
fn plan_carries_nearly_a_maximum_flow_on_random_graphs() {
    let mut split_count = 0;
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut edges, mut capacities) = (Vec::new(), vec![vec![0; 9]; 9]);
        for _ in 0..30 {
            let payer = rng.random_range(0..9u8);
            let (payee, capacity) = ((payer + rng.random_range(1..9)) % 9, rng.random_range(10_000_000..50_000_000));
            edges.push(([payer, payee], build_policy(capacity, rng.random_range(0..500))));
            capacities[usize::from(payer)][usize::from(payee)] += capacity;
        }
        let (max_flow, mut router) = (compute_max_flow(capacities, 8), build_router(&edges));
        let mut plan_payment =
            |amount| router.plan_payment(&RouteQuery { amount: Msat(amount), ..build_query(0, 8) }, 16);
        assert!(plan_payment(max_flow + 1).is_err(), "seed {seed}");
        if max_flow > 0 {
            let plan = plan_payment(max_flow * 98 / 100).unwrap_or_else(|limit| panic!("seed {seed}: {limit:?}"));
            split_count += usize::from(plan.routes.len() > 2);
        }
    }
    assert!(split_count > 150, "split_count {split_count}");
}

#[test]
fn plan_meets_every_limit_on_random_graphs() {
    let mut split_count = 0;
    for seed in 0..1500 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let scale = [2, 900, 1_000_000, (1 << 40) + 7][seed as usize % 4];
        let mut snapshot = GraphSnapshot { nodes: (0..6).map(build_node).collect(), ..sample_snapshot(rng, 6, scale) };
        snapshot.nodes.remove(rng.random_range(1..6));
        let mut router = Router::new(Arc::new(Graph::from_snapshot(&snapshot)));
        for target in 1..6 {
            let balances: Vec<_> = snapshot.channels.iter().map(|_| Msat(rng.random_range(0..4 * scale))).collect();
            let query = RouteQuery {
                amount: Msat(rng.random_range(scale..4 * scale)),
                max_fee: Msat(rng.random_range(0..5000 + scale / 100)),
                upfront_fee_count: rng.random_range(1..=2),
                max_hop_count: rng.random_range(2..6),
                max_upfront_fee_ppm: 100_000,
                get_spendable_balance: &|scid| Some(balances[scid.0 as usize]),
                ..build_query(0, target)
            };
            let max_part_count = rng.random_range(1..=MAX_PART_COUNT);
            let Ok(plan) = router.plan_payment(&query, max_part_count) else {
                assert!(router.find_route(&query).is_err(), "seed {seed}");
                continue;
            };
            let paths = list_paths(&snapshot, &query, &[query.source]);
            let (mut totals, mut debits, mut amount) = (HashMap::new(), HashMap::new(), Msat::ZERO);
            for route in &plan.routes {
                let part_query = RouteQuery { amount: route.last().unwrap().htlc.amount, ..query };
                let path =
                    paths.iter().find(|path| path.iter().map(|hop| hop.0.scid).eq(route.iter().map(|hop| hop.scid)));
                let htlcs = route.iter().map(|hop| hop.htlc).collect();
                assert_eq!(path.map(|path| evaluate_path(&part_query, path)), Some(Ok(htlcs)), "seed {seed}");
                amount += part_query.amount;
                *debits.entry(route[0].scid).or_default() += part_query.amount + part_query.compute_fee(route[0].htlc);
                for hop in route {
                    let (total, htlc_count) = totals.entry((hop.scid, hop.payee)).or_insert((Msat::ZERO, 0));
                    (*total, *htlc_count) = (*total + hop.htlc.amount, *htlc_count + 1);
                    assert!(
                        *total <= hop.policy.max_in_flight_msat && *htlc_count <= hop.policy.max_htlc_count,
                        "seed {seed}"
                    );
                }
            }
            assert!(debits.iter().all(|(scid, debit): (_, &Msat)| *debit <= balances[scid.0 as usize]), "seed {seed}");
            assert_eq!((amount, debits.values().map(|debit| debit.0).sum()), (query.amount, (amount + plan.fee).0));
            assert!(plan.fee <= query.max_fee && plan.routes.len() <= max_part_count, "seed {seed}");
            split_count += usize::from(plan.routes.len() > 1);
        }
    }
    assert!(split_count > 300, "split_count {split_count}");
}

#[test]
fn amount_is_split_if_only_small_channels_meet_the_fee_limit() {
    let (wide, narrow, dear) = (build_policy(1 << 30, 0), build_policy(100_000_000, 10), build_policy(1 << 30, 1000));
    let channels = [([0, 1], wide), ([1, 3], narrow), ([0, 2], wide), ([2, 3], narrow), ([0, 4], wide), ([4, 3], dear)];
    let mut router = build_router(&channels);
    for (max_fee, expected) in [(20_000, Ok(2)), (100, Err(Limit::Fee))] {
        let query = RouteQuery { amount: Msat(120_000_000), max_fee: Msat(max_fee), ..build_query(0, 3) };
        assert_eq!(router.find_route(&query), Err(Limit::Fee));
        assert_eq!(router.plan_payment(&query, MAX_PART_COUNT).map(|plan| plan.routes.len()), expected);
    }
}
