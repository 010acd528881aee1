//! Estimates how many unacknowledged adds a slow connection delivers soon enough for the settles behind them to meet
//! their claim deadlines. See journal/failover.md.

use std::collections::VecDeque;

use crate::runtime::NodeTime;

/// The add and its settle both wait this long, and a default claim deadline leaves them about 4 s.
const MAX_QUEUE_MS: u64 = 1000;
/// A shorter delay says nothing about the bandwidth.
const MIN_DELAY_MS: u64 = 100;
const MIN_LIMIT: u64 = 8;
const LIMIT_DURATION_MS: u64 = 4000;

struct SentUpdate {
    sequence: u64,
    add_count: u64,
    /// The unacknowledged adds when it was sent, including its own.
    queue_length: u64,
}

/// The adds of one session.
#[derive(Default)]
pub(super) struct AddBacklog {
    /// The unacknowledged ones with adds, oldest first.
    updates: VecDeque<SentUpdate>,
    add_count: u64,
    /// The `queue_length` of the last acknowledged update.
    acknowledged_queue_length: u64,
    /// With its end.
    limit: Option<(u64, NodeTime)>,
}

impl AddBacklog {
    pub fn record_update(&mut self, sequence: u64, add_count: usize) {
        self.add_count += add_count as u64;
        self.updates.push_back(SentUpdate { sequence, add_count: add_count as u64, queue_length: self.add_count });
    }

    pub fn record_acknowledgement(&mut self, sequence: u64) {
        while let Some(update) = self.updates.front().filter(|update| update.sequence <= sequence) {
            (self.add_count, self.acknowledged_queue_length) = (self.add_count - update.add_count, update.queue_length);
            self.updates.pop_front();
        }
    }

    /// Records that the last acknowledged update has waited `delay_ms` on this link.
    pub fn record_delay(&mut self, now: NodeTime, delay_ms: u64) {
        self.limit = (delay_ms >= MIN_DELAY_MS).then(|| {
            ((self.acknowledged_queue_length * MAX_QUEUE_MS / delay_ms).max(MIN_LIMIT), now.add_ms(LIMIT_DURATION_MS))
        });
    }

    /// Records the answer to a ping, which can precede the first fulfill by seconds. A shorter delay can be the peer's write.
    pub fn record_answer(&mut self, now: NodeTime, delay_ms: u64) {
        if delay_ms >= MAX_QUEUE_MS && self.acknowledged_queue_length >= MIN_LIMIT {
            self.record_delay(now, delay_ms);
        }
    }

    /// While the peer `is_stalled`, the link may be too slow for the adds that it has, and no limit shows that yet.
    pub fn is_full(&self, now: NodeTime, staged_count: usize, is_stalled: bool) -> bool {
        (is_stalled && self.add_count >= 2 * MIN_LIMIT)
            || self.get_usage(now, staged_count).is_some_and(|(add_count, limit)| add_count >= limit)
    }

    /// Returns the number of unacknowledged and staged adds and their limit, if there is one.
    pub fn get_usage(&self, now: NodeTime, staged_count: usize) -> Option<(u64, u64)> {
        self.limit.filter(|(_, end)| now < *end).map(|(limit, _)| (self.add_count + staged_count as u64, limit))
    }
}
