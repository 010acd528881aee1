//! The time of one route search on a scenario's graph.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use sablewire_admission::PolicyKind;
use sablewire_proto::{Timestamp, crypto::Keys};
use sablewire_routing::{Graph, RouteQuery, Router};
use sablewire_scenario::{NetworkPlan, Scenario};

const MAX_SEARCH_COUNT: usize = 100_000;

/// Searches for the first rows that have no route. Returns each search's duration, sorted, and how many found a route.
pub fn measure_pathfinding(scenario: &Scenario) -> (Vec<Duration>, usize) {
    let plan = NetworkPlan::new(scenario, PolicyKind::default(), Keys::from_seed, |_| String::new());
    let mut router = Router::new(Arc::new(Graph::from_snapshot(&plan.build_graph_snapshot())));
    let (mut durations, mut route_count) = (Vec::new(), 0);
    for payment in scenario.payments.iter().filter(|payment| payment.route.is_none()).take(MAX_SEARCH_COUNT) {
        let query = RouteQuery {
            source: plan.node_ids[payment.sender as usize],
            target: plan.node_ids[payment.receiver as usize],
            amount: payment.amount_msat,
            now: Timestamp(0),
            hop_weight: 1.0,
            excluded_channels: &[],
            is_first_hop_usable: &|_| true,
        };
        let started_at = Instant::now();
        route_count += usize::from(router.find_route(&query).is_some());
        durations.push(started_at.elapsed());
    }
    durations.sort_unstable();
    (durations, route_count)
}
