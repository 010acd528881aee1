//! Measures how long each node is stale after a lost disk. On a busy machine that far exceeds the fault's schedule.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use sablewire_audit::StalePeriod;

use super::clock::ScenarioClock;
use crate::network::{LocalNode, Network};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The drain can see the end of a period before its watcher does.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct StalePeriodRecorder(Arc<Mutex<Vec<StalePeriod>>>);

impl StalePeriodRecorder {
    /// Runs until it is cancelled.
    pub async fn watch_node(self, network: Arc<Network>, node: Arc<LocalNode>, clock: ScenarioClock) {
        let (mut availability, mut generation) = (network.get_node(node.index).availability.subscribe(), 0);
        while availability.wait_for(|state| state.disk_generation > generation).await.is_ok() {
            let period_index = self.start_period(&node, clock.get_time_ms());
            loop {
                // A further fault of the disk extends the period.
                generation = availability.borrow().disk_generation;
                // A node can learn of its loss from the ledger, so `is_stale` is conclusive only once it is synced.
                if node.client.get_info().await.is_ok_and(|info| info.is_synced && !info.is_stale) {
                    break;
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            self.lock_periods()[period_index].end_ms = Some(clock.get_time_ms());
        }
    }

    /// Returns the periods once all have ended, or after `COMPLETION_TIMEOUT`.
    pub async fn collect_periods(&self) -> Vec<StalePeriod> {
        let deadline = Instant::now() + COMPLETION_TIMEOUT;
        while Instant::now() < deadline && self.lock_periods().iter().any(|period| period.end_ms.is_none()) {
            tokio::time::sleep(POLL_INTERVAL / 10).await;
        }
        self.lock_periods().clone()
    }

    /// Returns the index of the new period.
    fn start_period(&self, node: &LocalNode, start_ms: u64) -> usize {
        let mut periods = self.lock_periods();
        periods.push(StalePeriod { node: node.index, start_ms, end_ms: None });
        periods.len() - 1
    }

    fn lock_periods(&self) -> MutexGuard<'_, Vec<StalePeriod>> {
        self.0.lock().expect("no thread panics while it holds the periods")
    }
}
