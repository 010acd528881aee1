//! The time of one route search on a scenario's graph.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use sablewire_proto::Msat;
use sablewire_scenario::Scenario;

use crate::routes::ScenarioRouter;

const MAX_SEARCH_COUNT: usize = 100_000;
/// Exceeds a core's share of the processor's caches.
const EVICTION_BYTES: usize = 48 << 20;
/// With cold caches, only one search in this many is timed.
const COLD_SAMPLE_INTERVAL: usize = 50;

/// Searches for the first rows that have no route. Returns each search's duration, sorted, and how many found a route.
pub fn measure_pathfinding(scenario: &Scenario, fee_limit: Option<Msat>, is_cold: bool) -> (Vec<Duration>, usize) {
    let mut router = ScenarioRouter::new(scenario);
    router.max_fee = fee_limit.unwrap_or(router.max_fee);
    let (mut durations, mut route_count) = (Vec::new(), 0);
    let mut eviction_buffer = vec![0u8; if is_cold { EVICTION_BYTES } else { 0 }];
    let payments = scenario.payments.iter().filter(|payment| payment.route.is_none()).take(MAX_SEARCH_COUNT);
    for (index, payment) in payments.enumerate() {
        if is_cold && index % COLD_SAMPLE_INTERVAL != 0 {
            router.find_route(payment);
            continue;
        }
        black_box(&mut eviction_buffer).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
        let started_at = Instant::now();
        route_count += usize::from(router.find_route(payment).is_some());
        durations.push(started_at.elapsed());
    }
    durations.sort_unstable();
    (durations, route_count)
}
