//! Shares the time of a thread between connections.

use std::collections::BTreeMap;

/// Self-clocked fair queueing for sources that each have at most one item queued. Busy sources get equal shares of the
/// cost, so a cheap item passes the expensive ones.
pub(super) struct FairQueue<T> {
    /// Keyed by finish tag and arrival index.
    items: BTreeMap<(u64, u64), T>,
    virtual_time: u64,
    arrival_count: u64,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        Self { items: BTreeMap::new(), virtual_time: 0, arrival_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn push(&mut self, cost: u64, item: T) {
        self.arrival_count += 1;
        self.items.insert((self.virtual_time + cost, self.arrival_count), item);
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((finish_tag, _), item) = self.items.pop_first()?;
        self.virtual_time = finish_tag;
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_sources_get_equal_shares_of_the_cost() {
        let (mut queue, costs, mut totals) = (FairQueue::new(), [1, 10, 100], [0; 3]);
        (0..3).rev().for_each(|source| queue.push(costs[source], source));
        for _ in 0..111 * 5 {
            let source = queue.pop().unwrap();
            totals[source] += costs[source];
            queue.push(costs[source], source);
        }
        assert_eq!(totals, [500; 3]);
    }
}
