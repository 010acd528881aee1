//! Searches that another thread answers.

use std::sync::Arc;

use sablewire_proto::{Msat, NodeId, Scid, Timestamp, graph::GraphUpdate};
use sablewire_routing::{FirstHop, GraphOverlay, Limit, RouteQuery, Router, SearchLog};

use crate::{build_channel, build_diamond, build_query, find_scids};

fn create_deferring_router() -> Router {
    let mut router = Router::new(Arc::new(build_diamond()));
    router.set_search_log(SearchLog::default());
    router
}

/// Answers the pending search on another thread, on which the source has `balance` on the channels `scids`.
fn answer_search(router: &mut Router, scids: &[u64], balance: Msat) {
    assert!(router.has_pending_search());
    let mut log = router.take_search_log().unwrap();
    let first_hop = FirstHop { peer: NodeId([9; 32]), balance, round_trip_ms: 0, forwarding_round_trip_ms: 0 };
    let copy = router.copy_for_searches(Timestamp(0), || scids.iter().map(|scid| (Scid(*scid), first_hop)));
    std::thread::scope(|scope| _ = scope.spawn(|| copy.run_searches([&mut log].into_iter())));
    router.set_search_log(log);
}

/// The first search sees only the dearer first hop, so a route over it shows that its answer was used.
#[test]
fn answer_is_used_unless_the_router_has_learned_against_it() {
    type Change = fn(&mut Router);
    let cases: [(&str, Change, [u64; 2]); 6] = [
        ("unchanged", |_| {}, [3, 4]),
        (
            "one more attempt",
            |router| router.start_attempt(Timestamp(0), 1, NodeId([0; 32]), &[(Scid(3), NodeId([2; 32]))], Msat(1)),
            [3, 4],
        ),
        ("replaced", |router| router.replace_graph(GraphOverlay::new(Arc::new(build_diamond()))), [3, 4]),
        ("congested", |router| router.penalize_pair(Timestamp(0), &NodeId([2; 32]), &NodeId([3; 32])), [1, 2]),
        ("closed", |router| router.apply_update(GraphUpdate::RemoveChannel(Scid(4))), [1, 2]),
        (
            "much dearer",
            |router| router.apply_update(GraphUpdate::UpsertChannel(build_channel(4, [2, 3], [50_000; 2]))),
            [1, 2],
        ),
    ];
    for (case_name, apply_change, expected) in cases {
        let (mut router, query) = (create_deferring_router(), build_query(0, 3));
        assert_eq!(find_scids(&mut router, &query), None);
        answer_search(&mut router, &[3], Msat(1000));
        apply_change(&mut router);
        if expected == [1, 2] {
            assert_eq!(find_scids(&mut router, &query), None, "{case_name}");
            answer_search(&mut router, &[1, 3], Msat(1000));
        }
        assert_eq!(find_scids(&mut router, &query).unwrap(), expected, "{case_name}");
        router.set_search_log(SearchLog::default());
        assert_eq!(find_scids(&mut router, &query).unwrap(), expected, "{case_name}: the path is cached");
    }
}

#[test]
fn answer_serves_no_other_query() {
    for query in [build_query(0, 2), RouteQuery { excluded_channels: &[Scid(2)], ..build_query(0, 3) }] {
        let mut router = create_deferring_router();
        assert_eq!(find_scids(&mut router, &build_query(0, 3)), None);
        answer_search(&mut router, &[1, 3], Msat(1000));
        assert!(find_scids(&mut router, &query).is_none() && router.has_pending_search());
    }
}

#[test]
fn failed_search_is_repeated_only_after_a_first_hop_has_become_usable() {
    let mut router = create_deferring_router();
    let disconnected_query = RouteQuery { get_spendable_balance: &|_| None, ..build_query(0, 3) };
    assert!(router.find_route(&disconnected_query).is_err());
    answer_search(&mut router, &[], Msat(1000));
    assert_eq!(router.find_route(&disconnected_query), Err(Limit::Connectivity));
    assert!(!router.has_pending_search());

    assert_eq!(find_scids(&mut router, &build_query(0, 3)), None);
    answer_search(&mut router, &[1], Msat(1000));
    assert_eq!(find_scids(&mut router, &build_query(0, 3)).unwrap(), [1, 2]);
}

#[test]
fn exact_search_and_split_are_slow() {
    let is_slow = |router: &mut Router| {
        let log = router.take_search_log().unwrap();
        let is_slow = log.is_pending_search_slow();
        router.set_search_log(log);
        is_slow
    };
    let (mut router, query) = (create_deferring_router(), RouteQuery { max_fee: Msat(1), ..build_query(0, 3) });
    assert!(router.find_route(&query).is_err());
    for expected in [false, true] {
        assert_eq!(is_slow(&mut router), Some(expected));
        answer_search(&mut router, &[1, 3], Msat(u64::MAX));
    }
    assert_eq!((router.find_route(&query), is_slow(&mut router)), (Err(Limit::Fee), None));

    let balance = Msat(700_000);
    let query = RouteQuery { amount: Msat(1_000_000), get_spendable_balance: &|_| Some(balance), ..build_query(0, 3) };
    let mut router = create_deferring_router();
    for expected in [false, true] {
        assert!(router.plan_payment(&query, 2).is_err());
        assert_eq!(is_slow(&mut router), Some(expected));
        answer_search(&mut router, &[1, 3], balance);
    }
    assert_eq!(router.plan_payment(&query, 2), Router::new(Arc::new(build_diamond())).plan_payment(&query, 2));
    assert_eq!(router.plan_payment(&query, 2).unwrap().routes.len(), 2);
}
