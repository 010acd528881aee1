//! Shares the time of a thread between connections.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sablewire_ledger_core::ConnectionId;

/// The units of virtual time in one unit of cost.
const TIME_SCALE: u128 = 1 << 32;

/// Weighted fair queueing. Items are served in the order in which they would finish in a *fluid* schedule, which serves
/// all busy sources at once and equally. A cheap item therefore passes the expensive ones.
pub(super) struct FairQueue<T> {
    /// Keyed by finish tag and arrival index.
    items: BTreeMap<(u128, u64), (u64, T)>,
    /// The last finish tag of each source that is busy in the fluid schedule, even if its items have left the queue.
    finish_tags: HashMap<ConnectionId, u128>,
    busy_sources: BTreeSet<(u128, ConnectionId)>,
    /// The cost that the fluid schedule has served to a source that was always busy.
    virtual_time: u128,
    arrival_count: u64,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        let (items, finish_tags, busy_sources) = Default::default();
        Self { items, finish_tags, busy_sources, virtual_time: 0, arrival_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn push(&mut self, source: ConnectionId, cost: u64, item: T) {
        let finish_tag = self.finish_tags.entry(source).or_insert(self.virtual_time);
        self.busy_sources.remove(&(*finish_tag, source));
        *finish_tag += u128::from(cost) * TIME_SCALE;
        self.busy_sources.insert((*finish_tag, source));
        self.arrival_count += 1;
        self.items.insert((*finish_tag, self.arrival_count), (cost, item));
    }

    pub fn pop(&mut self) -> Option<T> {
        let (_, (cost, item)) = self.items.pop_first()?;
        // Both schedules become idle together, which also discards the rounding errors.
        self.advance_virtual_time(if self.is_empty() { u128::MAX } else { u128::from(cost) * TIME_SCALE });
        Some(item)
    }

    fn advance_virtual_time(&mut self, mut work: u128) {
        while let Some(&(finish_tag, source)) = self.busy_sources.first() {
            let source_count = self.busy_sources.len() as u128;
            let Some(remaining_work) = work.checked_sub((finish_tag - self.virtual_time) * source_count) else {
                self.virtual_time += work / source_count;
                return;
            };
            (work, self.virtual_time) = (remaining_work, finish_tag);
            self.busy_sources.pop_first();
            self.finish_tags.remove(&source);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each item is the index of its source.
    fn push_item(queue: &mut FairQueue<u64>, source: u64, cost: u64) {
        queue.push(ConnectionId(source), cost, source);
    }

    /// Returns the number of items that precede a new one of `source`, while their sources send more of `other_cost`.
    fn count_preceding_items(queue: &mut FairQueue<u64>, source: u64, cost: u64, other_cost: u64) -> usize {
        push_item(queue, source, cost);
        let mut item_count = 0;
        while let Some(other_source) = queue.pop().filter(|item| *item != source) {
            item_count += 1;
            push_item(queue, other_source, other_cost);
        }
        item_count
    }

    #[test]
    fn expensive_item_waits_for_its_own_cost_from_each_busy_source() {
        let mut queue = FairQueue::new();
        (0..7).for_each(|source| push_item(&mut queue, source, 1));
        let served_cost = count_preceding_items(&mut queue, 7, 100, 1);
        assert!((693..=700).contains(&served_cost), "{served_cost}");
    }

    #[test]
    fn cheap_item_passes_the_rest_of_a_burst() {
        for served_count in [0, 500, 640, 900] {
            let mut queue = FairQueue::new();
            (0..1000).for_each(|source| push_item(&mut queue, source, 4096));
            (0..served_count).for_each(|_| _ = queue.pop());
            assert_eq!(count_preceding_items(&mut queue, 1000, 5, 4096), 0, "served_count {served_count}");
            while queue.pop().is_some() {}
            assert!(queue.finish_tags.is_empty());
        }
    }

    #[test]
    fn cheap_item_does_not_wait_for_a_round_of_expensive_ones() {
        // The share of one source is 4.1 for each expensive item.
        for (source_count, cost) in [(3000, 5), (1, 4)] {
            let mut queue = FairQueue::new();
            (0..1000).for_each(|source| push_item(&mut queue, source, 4096));
            for index in 0..3000 {
                let wait_count = count_preceding_items(&mut queue, 1000 + index % source_count, cost, 4096);
                assert!(wait_count <= 2, "{wait_count}");
                let source = queue.pop().unwrap();
                push_item(&mut queue, source, 4096);
            }
        }
    }
}
