//! Shares the time of a thread between connections.

use std::collections::BTreeMap;

/// The units of virtual time in one unit of cost.
const TIME_SCALE: u128 = 1 << 32;

/// Fair queueing for sources that each have at most one item queued. An item waits until the items that were served
/// before it have cost as much as it does, for each busy source. A cheap item therefore passes the expensive ones.
pub(super) struct FairQueue<T> {
    /// Keyed by finish tag and arrival index.
    items: BTreeMap<(u128, u64), (u64, T)>,
    /// The cost that each busy source would have been served so far, if all had been served at once.
    virtual_time: u128,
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
        self.items.insert((self.virtual_time + u128::from(cost) * TIME_SCALE, self.arrival_count), (cost, item));
    }

    pub fn pop(&mut self) -> Option<T> {
        let (_, (cost, item)) = self.items.pop_first()?;
        self.virtual_time += u128::from(cost) * TIME_SCALE / (self.items.len() as u128 + 1);
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expensive_item_waits_for_its_own_cost_from_each_busy_source() {
        let mut queue = FairQueue::new();
        (0..7).for_each(|_| queue.push(1, false));
        queue.push(100, true);
        let mut served_cost = 0;
        while !queue.pop().unwrap() {
            served_cost += 1;
            queue.push(1, false);
        }
        assert!((700..=800).contains(&served_cost), "{served_cost}");
    }

    #[test]
    fn cheap_item_does_not_wait_for_a_round_of_expensive_ones() {
        let mut queue = FairQueue::new();
        (0..1000).for_each(|_| queue.push(4096, false));
        for _ in 0..3000 {
            queue.push(5, true);
            let mut wait_count = 0;
            while !queue.pop().unwrap() {
                wait_count += 1;
                queue.push(4096, false);
            }
            assert!(wait_count <= 2, "{wait_count}");
            queue.pop();
            queue.push(4096, false);
        }
    }
}
