//! The time of one route search on a scenario's graph.

use std::time::{Duration, Instant};

use sablewire_proto::Msat;
use sablewire_scenario::Scenario;

use crate::routes::ScenarioRouter;

const MAX_SEARCH_COUNT: usize = 100_000;

/// Searches for the first rows that have no route. Returns each search's duration, sorted, and how many found a route.
pub fn measure_pathfinding(scenario: &Scenario, fee_limit: Option<Msat>) -> (Vec<Duration>, usize) {
    let mut router = ScenarioRouter::new(scenario);
    router.max_fee = fee_limit.unwrap_or(router.max_fee);
    let (mut durations, mut route_count) = (Vec::new(), 0);
    for payment in scenario.payments.iter().filter(|payment| payment.route.is_none()).take(MAX_SEARCH_COUNT) {
        let started_at = Instant::now();
        route_count += usize::from(router.find_route(payment).is_some());
        durations.push(started_at.elapsed());
    }
    durations.sort_unstable();
    (durations, route_count)
}
