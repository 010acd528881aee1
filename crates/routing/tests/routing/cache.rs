//! Repeated payments to one receiver, which use cached routes.

use std::sync::Arc;

use sablewire_proto::{
    Msat, NodeId, Scid, Timestamp,
    graph::{ChannelPolicy, GraphSnapshot, GraphUpdate},
};
use sablewire_routing::{AttemptOutcome, Graph, GraphOverlay, RouteQuery, Router};

use crate::{build_channel, build_diamond, build_node, build_query, build_router, find_scids};

const CHEAP_HOPS: [(Scid, NodeId); 2] = [(Scid(1), NodeId([1; 32])), (Scid(2), NodeId([3; 32]))];

fn record_depletion(router: &mut Router) {
    router.record_attempt(Timestamp(0), &CHEAP_HOPS, Msat(1), AttemptOutcome::InsufficientBalance { hop_index: 1 });
}

#[test]
fn cached_route_yields_to_a_failure_or_a_graph_change_at_once() {
    type Change = fn(&mut Router);
    let cases: [(&str, Change); 5] = [
        ("depleted", record_depletion),
        ("congested", |router| router.penalize_pair(Timestamp(0), &NodeId([1; 32]), &NodeId([3; 32]))),
        ("unavailable", |router| router.penalize_node(Timestamp(0), &NodeId([1; 32]))),
        ("closed", |router| router.graph.apply_update(GraphUpdate::RemoveChannel(Scid(2)))),
        ("undercut", |router| router.graph.apply_update(GraphUpdate::UpsertChannel(build_channel(4, [2, 3], [0; 2])))),
    ];
    for (case_name, apply_change) in cases {
        let mut router = Router::new(Arc::new(build_diamond()));
        assert_eq!(find_scids(&mut router, &build_query(0, 3)).unwrap(), [1, 2]);
        apply_change(&mut router);
        assert_eq!(find_scids(&mut router, &build_query(0, 3)).unwrap(), [3, 4], "{case_name}");
    }
}

#[test]
fn detour_around_an_unusable_first_hop_is_cached_for_one_second() {
    let mut router = Router::new(Arc::new(build_diamond()));
    let get_spendable_balance = &|scid: Scid| (scid.0 == 3).then_some(Msat(1000));
    assert_eq!(find_scids(&mut router, &RouteQuery { get_spendable_balance, ..build_query(0, 3) }).unwrap(), [3, 4]);
    for (now_ms, expected) in [(999, [3, 4]), (1000, [1, 2])] {
        let query = RouteQuery { now: Timestamp(now_ms), ..build_query(0, 3) };
        assert_eq!(find_scids(&mut router, &query).unwrap(), expected, "at {now_ms} ms");
    }
}

#[test]
fn cached_route_serves_only_similar_amounts() {
    let build_policy = |base_fee_msat, fee_rate_ppm| ChannelPolicy {
        base_fee_msat: Msat(base_fee_msat),
        fee_rate_ppm,
        ..ChannelPolicy::default()
    };
    let free = build_policy(0, 0);
    let mut router = build_router(&[
        ([0, 1], free),
        ([1, 3], build_policy(0, 1000)),
        ([0, 2], free),
        ([2, 3], build_policy(500, 0)),
    ]);
    for (amount, expected) in [(200_000, [1, 2]), (1_000_000, [3, 4]), (200_000, [1, 2])] {
        let query = RouteQuery { amount: Msat(amount), ..build_query(0, 3) };
        assert_eq!(find_scids(&mut router, &query).unwrap(), expected, "amount {amount}");
    }
}

#[test]
fn replaced_graph_keeps_the_failures_under_new_node_indices() {
    let channels = [(1, [5, 6], 10), (2, [6, 8], 10), (3, [5, 7], 500), (4, [7, 8], 500)];
    let build_graph = |first_node: u8| {
        let channels = channels.map(|(scid, nodes, fee)| build_channel(scid, nodes, [fee; 2])).to_vec();
        Arc::new(Graph::from_snapshot(&GraphSnapshot {
            version: 1,
            nodes: (first_node..9).map(build_node).collect(),
            channels,
        }))
    };
    let mut router = Router::new(build_graph(5));
    let hops = [(Scid(1), NodeId([6; 32])), (Scid(2), NodeId([8; 32]))];
    router.record_attempt(Timestamp(0), &hops, Msat(1), AttemptOutcome::InsufficientBalance { hop_index: 1 });
    router.start_attempt(Timestamp(0), 1, NodeId([5; 32]), &hops, Msat(1));
    router.replace_graph(GraphOverlay::new(build_graph(0)));
    router.finish_attempt(1);
    let query = RouteQuery { now: Timestamp(60_000), ..build_query(5, 8) };
    assert_eq!(find_scids(&mut router, &query).unwrap(), [3, 4]);
}
