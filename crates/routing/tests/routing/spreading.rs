//! The distribution of traffic over parallel channels and equal routes.

use std::collections::BTreeMap;

use sablewire_proto::{Msat, NodeId, Scid, Timestamp, graph::ChannelPolicy};
use sablewire_routing::{RouteQuery, Router};

use crate::{build_query, build_router, find_scids};

/// Starts `attempt_count` attempts that stay in flight, and returns their number by the scid of their second hop.
fn start_attempts(router: &mut Router, query: &RouteQuery, attempt_count: u64) -> BTreeMap<u64, u64> {
    let mut counts = BTreeMap::new();
    for id in 0..attempt_count {
        let hops: Vec<_> = router.find_route(query).unwrap().iter().map(|hop| (hop.scid, hop.payee)).collect();
        router.start_attempt(Timestamp(0), id, NodeId([0; 32]), &hops, query.amount);
        *counts.entry(hops[1].0.0).or_default() += 1;
    }
    counts
}

#[test]
fn attempts_in_flight_fill_parallel_channels_and_equal_routes_evenly() {
    let parallel_channels = [[0, 1], [1, 3], [1, 3], [1, 3]];
    let equal_routes = [[0, 1], [1, 3], [0, 2], [2, 3], [0, 4], [4, 3]];
    for pairs in [&parallel_channels[..], &equal_routes] {
        let edges: Vec<_> = pairs.iter().map(|nodes| (*nodes, ChannelPolicy::default())).collect();
        let counts = start_attempts(&mut build_router(&edges), &build_query(0, 3), 450);
        assert!(counts.len() == 3 && counts.values().all(|count| (145..=155).contains(count)), "{counts:?}");
    }
}

#[test]
fn own_attempts_move_to_a_dearer_channel_before_they_exhaust_the_slots_or_the_liquidity() {
    let policy = ChannelPolicy::default();
    let dear_policy = ChannelPolicy { base_fee_msat: Msat(40_000), ..policy };
    for cheap_policy in
        [ChannelPolicy { max_htlc_count: 20, ..policy }, ChannelPolicy { max_in_flight_msat: Msat(20_000), ..policy }]
    {
        let mut router = build_router(&[([0, 1], policy), ([1, 3], cheap_policy), ([1, 3], dear_policy)]);
        let query = RouteQuery { amount: Msat(1000), ..build_query(0, 3) };
        let counts = start_attempts(&mut router, &query, 40);
        assert!((8..=12).contains(&counts[&2]), "{counts:?}");
        (0..40).for_each(|id| router.finish_attempt(id));
        assert_eq!(find_scids(&mut router, &query).unwrap(), [1, 2]);
    }
}

#[test]
fn idle_senders_choose_differently_among_parallel_channels_and_equal_routes() {
    for core in [[[1, 2], [1, 2], [2, 3], [2, 3]], [[1, 2], [1, 4], [2, 3], [4, 3]]] {
        let pairs = core.into_iter().chain((10..210).map(|sender| [sender, 1]));
        let mut router = build_router(&pairs.map(|nodes| (nodes, ChannelPolicy::default())).collect::<Vec<_>>());
        let uses_first_channel = |sender: &u8| find_scids(&mut router, &build_query(*sender, 3)).unwrap()[1] == 1;
        let sender_count = (10..210).filter(uses_first_channel).count();
        assert!((70..=130).contains(&sender_count), "{sender_count} of 200 senders on {core:?}");
    }
}

#[test]
fn burst_leaves_a_fifth_of_the_slots_unless_the_attempts_are_held() {
    let policy = ChannelPolicy { max_htlc_count: 100, ..Default::default() };
    let mut router = build_router(&[([0, 1], policy)]);
    let (route, source) = (router.find_route(&build_query(0, 1)).unwrap(), NodeId([0; 32]));
    let mut next_id = 0;
    for (time_ms, expected_count) in [(1000, 80), (2500, 80), (9000, 100)] {
        while router.find_busy_channel(Timestamp(time_ms), next_id, &source, &route).is_none() {
            router.start_attempt(Timestamp(time_ms), next_id, source, &[(Scid(1), NodeId([1; 32]))], Msat(1));
            next_id += 1;
        }
        assert_eq!(next_id, expected_count, "at {time_ms} ms");
    }
    let (now, mut woken_ids) = (Timestamp(9000), Vec::new());
    for id in [103, 101, 102] {
        router.queue_for_slot(id, router.find_busy_channel(now, id, &source, &route).unwrap());
    }
    (0..2).for_each(|id| router.finish_attempt(id));
    assert!(router.find_busy_channel(now, 104, &source, &route).is_some_and(|channel| !channel.is_full));
    router.release_slot_waiters(now, |id| woken_ids.push(id));
    assert_eq!(woken_ids, [101, 102]);
    assert!(router.find_busy_channel(now, 101, &source, &route).is_none());
}
