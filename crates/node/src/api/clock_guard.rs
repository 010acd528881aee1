//! hyper's `Date` header and rustls panic on a wall clock before 1970, so no API connection is polled at such a time.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    task::Poll,
    time::SystemTime,
};

static IS_CLOCK_INVALID: AtomicBool = AtomicBool::new(false);

/// Returns once it is polled before 1970. It never wakes its task, so poll it ahead of the connection.
pub async fn detect_invalid_clock() {
    let check_clock = || {
        let is_invalid = SystemTime::now() < SystemTime::UNIX_EPOCH;
        if IS_CLOCK_INVALID.load(Ordering::Relaxed) != is_invalid
            && !IS_CLOCK_INVALID.swap(is_invalid, Ordering::Relaxed)
            && is_invalid
        {
            tracing::error!(
                "the system clock is before 1970, so the API closes every connection until it is corrected"
            );
        }
        if is_invalid { Poll::Ready(()) } else { Poll::Pending }
    };
    std::future::poll_fn(|_| check_clock()).await
}
