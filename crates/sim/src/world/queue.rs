//! The queue of scheduled events.

use std::{cmp::Reverse, collections::BinaryHeap};

/// Orders events by time, and simultaneous ones by insertion.
pub struct EventQueue<T> {
    /// The time, the insertion count and the index in `events`.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Vec<Option<T>>,
    free_indices: Vec<usize>,
    insertion_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self { heap: BinaryHeap::new(), events: Vec::new(), free_indices: Vec::new(), insertion_count: 0 }
    }
}

impl<T> EventQueue<T> {
    pub fn push(&mut self, time_us: u64, event: T) {
        let index = self.free_indices.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[index] = Some(event);
        self.insertion_count += 1;
        self.heap.push(Reverse((time_us, self.insertion_count, index)));
    }

    /// Removes the first event if its time is at most `limit_us`.
    pub fn pop_due(&mut self, limit_us: u64) -> Option<(u64, T)> {
        let &Reverse((time_us, _, index)) = self.heap.peek().filter(|Reverse((time_us, ..))| *time_us <= limit_us)?;
        self.heap.pop();
        self.free_indices.push(index);
        Some((time_us, self.events[index].take()?))
    }
}
