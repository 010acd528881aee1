//! Applies a command's `--timeout-seconds` to a node that does not answer.

use std::time::{Duration, Instant};

/// A request that starts at the deadline still gets this long.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Deadline {
    started_at: Instant,
    timeout: Duration,
}

impl Deadline {
    pub fn new(timeout_seconds: u64) -> Self {
        Self { started_at: Instant::now(), timeout: Duration::from_secs(timeout_seconds) }
    }

    pub fn has_passed(&self) -> bool {
        self.started_at.elapsed() >= self.timeout
    }

    pub async fn limit_request<T>(&self, request: impl Future<Output = T>) -> anyhow::Result<T> {
        let timeout = self.timeout.saturating_sub(self.started_at.elapsed()).max(MIN_REQUEST_TIMEOUT);
        tokio::time::timeout(timeout, request).await.map_err(|_| {
            let timeout_seconds = self.timeout.as_secs();
            anyhow::anyhow!(
                "the node did not answer within timeout_seconds {timeout_seconds}; it may still execute the request"
            )
        })
    }
}
