//! The node's clocks. The wall clock can step in either direction, so it only labels reports and expires invoices.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::Timestamp;

/// A reading of the driver's clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Time {
    /// Starts at the wall time of the process's start, counts a suspend, and never steps.
    pub monotonic: Timestamp,
    pub wall: Timestamp,
}

/// Milliseconds on a clock that runs while the node does, and continues from its stored value after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct NodeTime(pub u64);

pub(crate) struct Clock {
    time: Time,
    now: NodeTime,
    started_at: NodeTime,
    /// The end of the node's last known downtime: its start, or a pause of the process.
    resumed_at: NodeTime,
}

impl From<Timestamp> for Time {
    fn from(time: Timestamp) -> Self {
        Self { monotonic: time, wall: time }
    }
}

impl NodeTime {
    pub fn add_ms(self, duration_ms: u64) -> Self {
        Self(self.0.saturating_add(duration_ms))
    }

    /// Returns the milliseconds from `earlier` to `self`, or 0 if `earlier` is later.
    pub fn ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Clock {
    /// A timeout that is handled this much too late shows that the process was paused.
    const PAUSE_THRESHOLD_MS: u64 = 1000;

    pub fn new(time: Time, stored_time: Option<NodeTime>) -> Self {
        let now = stored_time.unwrap_or(NodeTime(time.wall.0));
        Self { time, now, started_at: now, resumed_at: now }
    }

    /// `first_timeout` is the time at which the node had asked to run. Returns the milliseconds by which the wall clock
    /// has gained on the monotonic one.
    pub fn set_time(&mut self, time: Time, first_timeout: Option<NodeTime>) -> u64 {
        let step_ms = time.wall.ms_since(self.time.wall).saturating_sub(time.monotonic.ms_since(self.time.monotonic));
        let now = self.now.add_ms(time.monotonic.ms_since(self.time.monotonic));
        if first_timeout.is_some_and(|timeout| now.ms_since(timeout.max(self.now)) > Self::PAUSE_THRESHOLD_MS) {
            self.resumed_at = now;
        }
        (self.now, self.time) = (now, Time { monotonic: time.monotonic.max(self.time.monotonic), ..time });
        step_ms
    }

    pub fn now(&self) -> NodeTime {
        self.now
    }

    pub fn wall_time(&self) -> Timestamp {
        self.time.wall
    }

    /// Returns when the process started, as the wall clock now has it.
    pub fn compute_start_time(&self) -> Timestamp {
        Timestamp(self.time.wall.0.saturating_sub(self.now.ms_since(self.started_at)))
    }

    /// The time by which expired data is deleted. It ignores a forward step of the wall clock.
    pub fn retention_time(&self) -> Timestamp {
        self.time.wall.min(self.time.monotonic)
    }

    /// Returns the milliseconds since `start`, or since the node's last downtime if that is later.
    pub fn measure_uptime_since(&self, start: NodeTime) -> u64 {
        self.now.ms_since(start.max(self.resumed_at))
    }

    /// Converts `time`, which must not precede the process's start, with the current offset of the wall clock.
    pub fn to_wall_time(&self, time: NodeTime) -> Timestamp {
        self.compute_start_time().add_ms(time.ms_since(self.started_at))
    }

    pub fn to_monotonic(&self, time: NodeTime) -> Timestamp {
        self.time.monotonic.add_ms(time.ms_since(self.now))
    }
}
