//! Route choice after the results of earlier attempts.

use sablewire_proto::{
    Msat, NodeId, Scid, Timestamp,
    graph::{ChannelPolicy, GraphUpdate},
};
use sablewire_routing::{AttemptOutcome, RouteQuery, Router};

use crate::{build_channel, build_query, build_router, find_scids};

const AMOUNT: Msat = Msat(1_000_000);
const SECOND_HOP_DEPLETED: AttemptOutcome = AttemptOutcome::InsufficientBalance { hop_index: 1 };

/// Node 1 has the channels 2 and 3 to node 2, and channel 3 has the higher fee. Nodes 0 and 3 are their leaves.
fn build_parallel_channels() -> Router {
    let mut router = build_router(&[]);
    for (scid, nodes, fee) in [(1, [0, 1], 0), (2, [1, 2], 10), (3, [1, 2], 5000), (4, [2, 3], 0)] {
        router.graph.apply_update(GraphUpdate::UpsertChannel(build_channel(scid, nodes, [fee; 2])));
    }
    router
}

fn record_attempt(router: &mut Router, hops: &[(u64, u8)], outcome: AttemptOutcome) {
    let hops: Vec<_> = hops.iter().map(|&(scid, payee)| (Scid(scid), NodeId([payee; 32]))).collect();
    router.record_attempt(Timestamp(0), &hops, AMOUNT, outcome);
}

#[test]
fn failure_applies_to_one_channel_and_direction_and_to_similar_amounts_and_decays() {
    for (case_name, [source, target], amount, now_ms, expected) in [
        ("same amount", [0, 2], AMOUNT, 0, [1, 3]),
        ("half the amount", [0, 2], Msat(500_000), 0, [1, 3]),
        ("much smaller amount", [0, 2], Msat(1), 0, [1, 2]),
        ("reverse direction", [3, 1], AMOUNT, 0, [4, 2]),
        ("after a minute", [0, 2], AMOUNT, 60_000, [1, 3]),
        ("after 10 minutes", [0, 2], AMOUNT, 600_000, [1, 2]),
    ] {
        let mut router = build_parallel_channels();
        record_attempt(&mut router, &[(1, 1), (2, 2)], SECOND_HOP_DEPLETED);
        let query = RouteQuery { amount, now: Timestamp(now_ms), ..build_query(source, target) };
        assert_eq!(find_scids(&mut router, &query).unwrap(), expected, "{case_name}");
    }
}

#[test]
fn failure_implies_liquidity_in_the_reverse_direction() {
    let mut router = build_parallel_channels();
    record_attempt(&mut router, &[(1, 1), (3, 2)], SECOND_HOP_DEPLETED);
    assert_eq!(find_scids(&mut router, &RouteQuery { amount: AMOUNT, ..build_query(3, 1) }).unwrap(), [4, 3]);
}

#[test]
fn later_evidence_of_liquidity_overrides_a_failure() {
    for (case_name, hops, outcome, expected) in [
        ("settled in reverse", [(4, 2), (2, 1)], AttemptOutcome::Settled, [1, 2]),
        ("failed in reverse", [(4, 2), (2, 1)], AttemptOutcome::Failed { hop_count: 2 }, [1, 3]),
        ("failed after the channel", [(1, 1), (2, 2)], AttemptOutcome::Failed { hop_count: 2 }, [1, 2]),
        ("failed before the channel", [(1, 1), (2, 2)], AttemptOutcome::Failed { hop_count: 1 }, [1, 3]),
    ] {
        let mut router = build_parallel_channels();
        record_attempt(&mut router, &[(1, 1), (2, 2)], SECOND_HOP_DEPLETED);
        record_attempt(&mut router, &hops, outcome);
        let query = RouteQuery { amount: AMOUNT, now: Timestamp(1000), ..build_query(0, 2) };
        assert_eq!(find_scids(&mut router, &query).unwrap(), expected, "{case_name}");
    }
}

#[test]
fn retry_keeps_the_hops_that_carried_the_failed_attempt() {
    let mut router = build_parallel_channels();
    router.graph.apply_update(GraphUpdate::UpsertChannel(build_channel(5, [2, 3], [10; 2])));
    record_attempt(&mut router, &[(1, 1), (3, 2), (4, 3)], AttemptOutcome::InsufficientBalance { hop_index: 2 });
    assert_eq!(find_scids(&mut router, &RouteQuery { amount: AMOUNT, ..build_query(0, 3) }).unwrap(), [1, 3, 5]);
}

#[test]
fn failure_does_not_hide_the_only_route() {
    let mut router = build_router(&[[0, 1], [1, 2]].map(|nodes| (nodes, ChannelPolicy::default())));
    record_attempt(&mut router, &[(1, 1), (2, 2)], SECOND_HOP_DEPLETED);
    assert_eq!(find_scids(&mut router, &RouteQuery { amount: AMOUNT, ..build_query(0, 2) }).unwrap(), [1, 2]);
}

#[test]
fn resolve_route_avoids_a_parallel_channel_that_lacks_the_balance() {
    let mut router = build_parallel_channels();
    let resolve_scids = |router: &Router, query: &RouteQuery, nodes: [u8; 2]| -> Vec<u64> {
        let route = router.resolve_route(query, &nodes.map(|number| NodeId([number; 32]))).unwrap();
        route.iter().map(|hop| hop.scid.0).collect()
    };
    // The first hop also pays a success fee of 100 msat and an upfront fee of 1 msat.
    let get_spendable_balance = &|scid: Scid| Some(AMOUNT + Msat(if scid.0 == 2 { 100 } else { 101 }));
    let query = RouteQuery { amount: AMOUNT, get_spendable_balance, ..build_query(1, 3) };
    assert_eq!(resolve_scids(&router, &query, [2, 3]), [3, 4]);

    let query = RouteQuery { amount: AMOUNT, ..build_query(0, 2) };
    assert_eq!(resolve_scids(&router, &query, [1, 2]), [1, 2]);
    record_attempt(&mut router, &[(1, 1), (2, 2)], SECOND_HOP_DEPLETED);
    assert_eq!(resolve_scids(&router, &query, [1, 2]), [1, 3]);
}

#[test]
fn splice_ends_the_memory_of_a_failure() {
    for (added_capacity, expected) in [(Msat::ZERO, [1, 3]), (AMOUNT, [1, 2])] {
        let mut router = build_parallel_channels();
        record_attempt(&mut router, &[(1, 1), (2, 2)], SECOND_HOP_DEPLETED);
        let mut channel = router.graph.find_channel(Scid(2)).unwrap();
        channel.capacity += added_capacity;
        router.apply_update(GraphUpdate::UpsertChannel(channel));
        assert_eq!(find_scids(&mut router, &RouteQuery { amount: AMOUNT, ..build_query(0, 2) }).unwrap(), expected);
    }
}
