//! The stall factor, which multiplies the ranks and prices of a pair that has stopped fulfilling.

use crate::{tuning::TUNING, usage::Change};

/// Counts a set of pending HTLCs of one pair.
pub(crate) struct Progress {
    pending_count: u32,
    /// The HTLCs that were added after the pair's last fulfill, and after the last restart or reload.
    unanswered_count: u32,
    unanswered_since_ms: u64,
}

impl Progress {
    pub const EMPTY: Self = Self { pending_count: 0, unanswered_count: 0, unanswered_since_ms: 0 };

    pub fn apply_change(&mut self, change: Change, added_at_ms: u64) {
        let is_in_interval = self.unanswered_count > 0 && added_at_ms >= self.unanswered_since_ms;
        if change == Change::Release {
            self.pending_count = self.pending_count.saturating_sub(1);
            self.unanswered_count -= u32::from(is_in_interval);
            return;
        }
        self.pending_count += 1;
        self.unanswered_count += 1;
        if !is_in_interval {
            self.unanswered_since_ms = added_at_ms;
        }
    }

    pub fn record_fulfill(&mut self) {
        self.unanswered_count = 0;
    }

    /// Returns a factor that grows with the pending HTLCs beyond `concurrency + usual_count`. Unlike a stall, no
    /// fulfill resets it. At most `max_count` of them count, because the others belong to other senders.
    /// `concurrency` lags seconds behind a burst that settles, so the step grows with it.
    pub fn compute_backlog_factor(&self, max_count: u32, concurrency: f64, usual_count: f64) -> f64 {
        let excess_count = f64::from(self.pending_count.min(max_count)) - (concurrency + usual_count);
        excess_count / TUNING.backlog_step_count / (1.0 + concurrency)
    }

    /// Returns a factor from 1 that grows with the wait for a fulfill beyond `mean_hold_ms`, and with the unanswered
    /// HTLCs beyond `usual_count`.
    pub fn compute_stall(&self, mean_hold_ms: f64, usual_count: f64, now_ms: u64) -> f64 {
        // A forwarder goes on fulfilling while a receiver behind it holds its older HTLCs.
        if self.unanswered_count == 0 || self.unanswered_count < self.pending_count.div_ceil(2) {
            return 1.0;
        }
        let unanswered_count = f64::from(self.unanswered_count);
        let wait_ratio =
            now_ms.saturating_sub(self.unanswered_since_ms) as f64 / (TUNING.stall_tolerance_ms + mean_hold_ms);
        (wait_ratio * wait_ratio).max(1.0 + (unanswered_count - usual_count).max(0.0))
    }
}
