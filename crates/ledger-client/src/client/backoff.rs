//! The delays between a client's attempts.

use std::time::Duration;

/// A delay that doubles with each use. Its jitter spreads the attempts of clients that failed together.
pub(super) struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    delay: Duration,
}

impl Backoff {
    pub fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, delay: min_delay }
    }

    pub fn take_delay(&mut self) -> Duration {
        let delay = self.delay;
        self.delay = self.max_delay.min(2 * delay);
        apply_jitter(delay)
    }

    /// Returns the longest result of the next [`Self::take_delay`].
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    pub fn reset_delay(&mut self) {
        self.delay = self.min_delay;
    }
}

/// Returns a random duration from half of `duration` to all of it.
pub(super) fn apply_jitter(duration: Duration) -> Duration {
    rand::random_range(duration / 2..=duration)
}
