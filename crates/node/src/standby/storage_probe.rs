//! Detects storage that accepts no write, also while no record is in flight.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

/// The driver passes it through each of its job queues. It is complete once they have all dropped it.
#[derive(Default)]
pub struct StorageProbe {
    pub is_writable: AtomicBool,
}

#[derive(Default)]
pub struct StorageMonitor {
    probe: Arc<StorageProbe>,
    /// A sum of intervals, so that a pause of the whole process does not count.
    pub stall_ms: u64,
}

impl StorageMonitor {
    /// Call it every `interval_ms`. Returns the next probe if the previous one is complete.
    pub fn poll_probe(&mut self, interval_ms: u64) -> Option<Arc<StorageProbe>> {
        self.stall_ms += interval_ms;
        if Arc::get_mut(&mut self.probe)?.is_writable.swap(false, Relaxed) {
            self.stall_ms = 0;
        }
        Some(Arc::clone(&self.probe))
    }
}
