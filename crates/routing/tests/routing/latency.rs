//! Route choice by measured round trips and reported queues.

use sablewire_proto::{Msat, NodeId, Scid, Timestamp, graph::ChannelPolicy, wire::RouteQueue};
use sablewire_routing::{AttemptTiming, RouteQuery, Router};

use crate::{build_query, build_router};

/// Node 0 reaches node 9 through one of 1 and 2, and then one of 3 and 4. Nodes 2 and 4 charge 1,000 msat more.
fn build_mesh() -> Router {
    let pairs = [[0, 1], [0, 2], [1, 3], [1, 4], [2, 3], [2, 4], [3, 9], [4, 9], [3, 8], [4, 8]];
    let build_policy =
        |payer: u8| ChannelPolicy { base_fee_msat: Msat(1000 * u64::from(1 - payer % 2)), ..Default::default() };
    build_router(&pairs.map(|nodes| (nodes, build_policy(nodes[0]))))
}

/// Pays `target` every 100 ms. `measure_route` returns the round trip and the reported queue for the two forwarders.
/// Returns the forwarders of each payment.
fn send_payments(
    router: &mut Router,
    [start_ms, end_ms]: [u64; 2],
    target: u8,
    measure_route: impl Fn([u8; 2]) -> (u64, RouteQueue),
) -> Vec<[u8; 2]> {
    let send_payment = |now_ms| {
        let query = RouteQuery { now: Timestamp(now_ms), ..build_query(0, target) };
        let hops: Vec<_> = router.find_route(&query).unwrap().iter().map(|hop| (hop.scid, hop.payee)).collect();
        let forwarders = [hops[0].1.0[0], hops[1].1.0[0]];
        let (round_trip_ms, queue) = measure_route(forwarders);
        router.start_attempt(query.now, 0, NodeId([0; 32]), &hops, query.amount);
        router.record_fulfill(query.now.add_ms(round_trip_ms), 0, AttemptTiming { first_hop_ms: 0, queue });
        forwarders
    };
    (start_ms..end_ms).step_by(100).map(send_payment).collect()
}

fn build_queue(delay_ms: u16, hop_index: u8) -> RouteQueue {
    RouteQueue { delay_ms, hop_index }
}

#[test]
fn near_peer_is_preferred_to_a_cheaper_distant_one() {
    for (round_trip_ms, expected) in [(4, 1), (85, 2)] {
        let get_round_trip_ms = &|scid: Scid| if scid.0 == 1 { round_trip_ms } else { 0 };
        let route = build_mesh().find_route(&RouteQuery { get_round_trip_ms, ..build_query(0, 9) }).unwrap();
        assert_eq!(route[0].payee, NodeId([expected; 32]), "{round_trip_ms} ms");
    }
}

#[test]
fn longer_of_the_two_published_round_trips_counts() {
    for (round_trips_ms, expected) in [([0, 0], 3), ([150, 150], 4), ([0, 150], 4), ([150, 0], 4)] {
        let mut router = build_mesh();
        router.find_route(&build_query(0, 9)).unwrap();
        router.graph.set_round_trips(Scid(7), round_trips_ms);
        let route = router.find_route(&build_query(0, 9)).unwrap();
        assert_eq!(route[1].payee, NodeId([expected; 32]), "{round_trips_ms:?}");
    }
}

#[test]
fn measurements_correct_a_round_trip_that_both_ends_understate() {
    let mut router = build_mesh();
    [4, 6].into_iter().for_each(|scid| router.graph.set_round_trips(Scid(scid), [100; 2]));
    let routes = send_payments(&mut router, [0, 3000], 9, |[_, second]| {
        (if second == 3 { 400 } else { 100 }, RouteQueue::default())
    });
    assert!(routes[0][1] == 3 && routes[10..].iter().all(|route| route[1] == 4), "{routes:?}");
}

#[test]
fn sender_learns_which_hops_are_long() {
    let measure_route = |[first, second]: [u8; 2]| {
        (if second == 3 { 400 } else { 100 } + if first == 1 { 200 } else { 0 }, RouteQueue::default())
    };
    let routes = send_payments(&mut build_mesh(), [0, 3000], 9, measure_route);
    assert_eq!((routes[0], &routes[10..]), ([1, 3], &[[2, 4]; 20][..]), "{routes:?}");
}

#[test]
fn slow_forwarder_is_avoided_for_every_receiver_and_is_tried_again_later() {
    let mut router = build_mesh();
    let measure_route =
        |[_, second]: [u8; 2]| if second == 3 { (605, build_queue(600, 1)) } else { (5, build_queue(0, 0)) };
    let routes = [([0, 5000], 9), ([5000, 10_000], 8)]
        .map(|(times, target)| send_payments(&mut router, times, target, measure_route));
    assert_eq!(routes.concat().iter().filter(|route| route[1] == 3).count(), 1, "{routes:?}");
    assert_eq!(send_payments(&mut router, [40_000, 40_100], 9, measure_route), [[1, 3]]);
}

#[test]
fn queue_that_did_not_delay_the_attempt_diverts_nothing() {
    let routes = send_payments(&mut build_mesh(), [0, 3000], 9, |_| (5, build_queue(5000, 1)));
    assert_eq!(routes, [[1, 3]; 30]);
}

#[test]
fn forwarder_that_delays_and_blames_a_later_hop_loses_the_traffic_itself() {
    for hop_index in 0..4 {
        let measure_route = |forwarders: [u8; 2]| match forwarders {
            [1, 3] => (605, build_queue(600, hop_index)),
            _ => (5, build_queue(0, 0)),
        };
        let routes = send_payments(&mut build_mesh(), [0, 10_000], 9, measure_route);
        assert!(routes[1..].iter().all(|route| route[0] == 2), "hop_index {hop_index}: {routes:?}");
    }
}

#[test]
fn forwarder_that_hides_its_delay_still_loses_the_traffic() {
    let mut router = build_mesh();
    send_payments(&mut router, [0, 3000], 9, |_| (100, RouteQueue::default()));
    let measure_route = |[first, _]: [u8; 2]| (if first == 1 { 500 } else { 100 }, RouteQueue::default());
    let routes = send_payments(&mut router, [3000, 8000], 9, measure_route);
    assert!(routes[20..].iter().all(|route| route[0] == 2), "{routes:?}");
}

#[test]
fn general_overload_causes_no_lasting_detour() {
    let routes = send_payments(&mut build_mesh(), [0, 15_000], 9, |_| (305, build_queue(300, 1)));
    assert_eq!(routes[100..], [[1, 3]; 50]);
}
