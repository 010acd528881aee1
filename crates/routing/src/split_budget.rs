//! Bounds the share of a sender's time that goes into splits.
//!
//! A flow takes time in proportion to the graph's nodes: milliseconds with 20,000. A sender of thousands of payments a
//! second would otherwise compute one for each payment that finds its channels full, and never catch up.

use sablewire_proto::Timestamp;

/// A search that finds no split uses 1 ms of the budget for each this many nodes. The budget grows by 1 ms in each ms.
const NODES_PER_MS: u64 = 200;
/// A search that finds a split costs less by this factor, because it has saved a payment.
const SPLIT_DISCOUNT_FACTOR: u64 = 8;
const MAX_BUDGET_MS: u64 = 5000;

#[derive(Clone, Copy, Default)]
pub(crate) struct SplitBudget {
    /// When the budget is full again, in units of 1 / `NODES_PER_MS` ms.
    refill_time: u64,
}

impl SplitBudget {
    pub fn is_exhausted(self, now: Timestamp) -> bool {
        self.refill_time >= (now.0 + MAX_BUDGET_MS) * NODES_PER_MS
    }

    pub fn charge_search(self, now: Timestamp, node_count: u32, has_found_split: bool) -> Self {
        let cost = u64::from(node_count) / if has_found_split { SPLIT_DISCOUNT_FACTOR } else { 1 };
        Self { refill_time: self.refill_time.max(now.0 * NODES_PER_MS) + cost }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_are_limited_by_the_size_of_the_graph() {
        for (node_count, has_found_split, expected) in
            [(20_000, false, [50, 10]), (20_000, true, [400, 80]), (200, false, [5000, 1000])]
        {
            let mut budget = SplitBudget::default();
            let search_counts = [Timestamp(60_000), Timestamp(61_000)].map(|now| {
                let mut search_count = 0;
                while !budget.is_exhausted(now) {
                    (budget, search_count) = (budget.charge_search(now, node_count, has_found_split), search_count + 1);
                }
                search_count
            });
            assert_eq!(search_counts, expected, "node_count {node_count}");
        }
    }
}
