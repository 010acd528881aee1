//! Estimates the time that planning takes, in units of one onion.

use sablewire_routing::SearchCounts;

use crate::runtime::NodeTime;

const PERIOD_MS: u64 = 100;
/// Below this many units in a period, planning takes about a tenth of the switch's time, and a job would only add latency.
const MIN_BUSY_UNIT_COUNT: u32 = 200;
/// A fast search takes one unit for each this many nodes of the graph, and so does a slow one.
const NODES_PER_UNIT: SearchCounts = SearchCounts { fast: 5000, slow: 200 };

#[derive(Default)]
pub(super) struct PlanningLoad {
    period_start: NodeTime,
    /// Of the previous period and of the current one.
    unit_counts: [u32; 2],
}

impl PlanningLoad {
    /// Counts a new attempt, and the `searches` since the previous one. Returns whether the node is busy enough for jobs.
    pub fn record_attempt(&mut self, now: NodeTime, searches: SearchCounts, node_count: u32) -> bool {
        self.unit_counts[1] +=
            searches.fast * (node_count / NODES_PER_UNIT.fast) + searches.slow * (node_count / NODES_PER_UNIT.slow);
        let elapsed_ms = now.ms_since(self.period_start);
        if elapsed_ms >= PERIOD_MS {
            self.unit_counts = [if elapsed_ms < 2 * PERIOD_MS { self.unit_counts[1] } else { 0 }, 0];
            self.period_start = now;
        }
        self.unit_counts[1] += 1;
        self.unit_counts.iter().any(|count| *count >= MIN_BUSY_UNIT_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_follow_the_rate_and_the_cost_of_attempts() {
        let [cached, searched, split] = [(0, 0), (1, 0), (1, 1)].map(|(fast, slow)| SearchCounts { fast, slow });
        let mut load = PlanningLoad::default();
        let cases = [
            (1000, cached, 20_000, false),
            (3000, cached, 20_000, true),
            (1000, searched, 100, false),
            (1000, searched, 20_000, true),
            (50, searched, 20_000, false),
            (50, split, 20_000, true),
        ];
        for ((rate, searches, node_count, expected), second) in cases.into_iter().zip(1..) {
            let times = (0..rate).map(|index| NodeTime(1000 * second + 1000 * index / rate));
            let results: Vec<_> = times.map(|time| load.record_attempt(time, searches, node_count)).collect();
            assert!(results[results.len() / 4..].iter().all(|is_busy| *is_busy == expected), "second {second}");
        }
        assert!(!load.record_attempt(NodeTime(7200), split, 20_000));
    }
}
