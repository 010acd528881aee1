//! Scenario time.

use std::time::{Duration, SystemTime};

use sablewire_proto::Timestamp;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct ScenarioClock {
    time_zero: Instant,
    origin: Timestamp,
}

fn read_wall_time() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

impl ScenarioClock {
    pub fn start() -> Self {
        Self { time_zero: Instant::now(), origin: read_wall_time() }
    }

    /// Continues the clock of an earlier process, which had that `origin`.
    pub fn resume(origin: Timestamp) -> Self {
        Self { time_zero: Instant::now() - Duration::from_millis(read_wall_time().ms_since(origin)), origin }
    }

    /// Returns time 0 on the wall clock.
    pub fn get_origin(self) -> Timestamp {
        self.origin
    }

    pub fn get_time_ms(self) -> u64 {
        self.time_zero.elapsed().as_millis() as u64
    }

    pub fn to_instant(self, time_ms: u64) -> Instant {
        self.time_zero + Duration::from_millis(time_ms)
    }

    pub async fn sleep_until(self, time_ms: u64) {
        if self.get_time_ms() < time_ms {
            tokio::time::sleep_until(self.to_instant(time_ms)).await;
        }
    }
}
