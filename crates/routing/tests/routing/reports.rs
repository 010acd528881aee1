//! A forwarder's report that its peer is unavailable counts as much as that peer depends on it.

use sablewire_proto::{Msat, NodeId, Timestamp, graph::ChannelPolicy};
use sablewire_routing::{AttemptKind, RouteQuery};

use crate::{build_query, build_router, find_scids};

#[test]
fn report_diverts_first_attempts_only_if_its_author_has_a_share_of_the_capacity() {
    let build_policy = |fee_msat, capacity_msat| ChannelPolicy {
        base_fee_msat: Msat(fee_msat),
        max_in_flight_msat: Msat(capacity_msat),
        ..ChannelPolicy::default()
    };
    let (cheap_route, detour) = (vec![1, 2], vec![3, 4]);
    for (reporter_capacity_msat, kind, now, expected) in [
        (1 << 18, AttemptKind::First, 0, &cheap_route),
        (1 << 18, AttemptKind::Retry, 0, &detour),
        (1 << 26, AttemptKind::First, 0, &detour),
        (1 << 26, AttemptKind::Retry, 10_000, &cheap_route),
    ] {
        let mut router = build_router(&[
            ([0, 1], build_policy(0, 1 << 30)),
            ([1, 3], build_policy(10, 1 << 30)),
            ([0, 2], build_policy(0, 1 << 30)),
            ([2, 3], build_policy(500, 1 << 30)),
            ([1, 4], build_policy(0, reporter_capacity_msat)),
        ]);
        for _ in 0..1000 {
            router.record_unavailable_peer(Timestamp(0), &NodeId([4; 32]), &NodeId([1; 32]));
        }
        let query = RouteQuery { kind, now: Timestamp(now), ..build_query(0, 3) };
        assert_eq!(find_scids(&mut router, &query).as_ref(), Some(expected), "{reporter_capacity_msat} msat, {kind:?}");
    }
}
