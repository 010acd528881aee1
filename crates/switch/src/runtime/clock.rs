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
    /// The forward steps of the wall clock that [`Self::retention_time`] follows.
    accepted_step_ms: u64,
    /// The retention time at which the other steps are accepted.
    step_acceptance_time: Option<Timestamp>,
    /// The latest creation time of the invoices and payments that were stored at the start.
    pub stored_record_time: Timestamp,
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
    /// A smaller lead of the wall clock delays nothing noticeably.
    const MIN_STEP_MS: u64 = 1000;
    /// A wall clock that keeps its lead for this long is trusted, as it is at a start.
    const MAX_STEP_DELAY_MS: u64 = 86_400_000;

    pub fn new(time: Time, stored_time: Option<NodeTime>) -> Self {
        let now = stored_time.unwrap_or(NodeTime(time.wall.0));
        Self {
            time,
            now,
            started_at: now,
            resumed_at: now,
            accepted_step_ms: 0,
            step_acceptance_time: None,
            stored_record_time: Timestamp(0),
        }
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
        self.accepted_step_ms = self.accepted_step_ms.min(time.wall.ms_since(self.time.monotonic));
        if step_ms > Self::MIN_STEP_MS {
            self.step_acceptance_time = None;
        }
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

    /// The time by which expired data is deleted. It ignores a forward step of the wall clock until that is accepted.
    pub fn retention_time(&self) -> Timestamp {
        self.time.wall.min(self.time.monotonic.add_ms(self.accepted_step_ms))
    }

    /// Accepts a forward step at once if the stored data shows that the clock was behind. Any other step may be wrong, and
    /// waits until the records from before it have expired, at `find_last_expiry`. Returns whether a step was accepted.
    pub fn accept_step(&mut self, find_last_expiry: impl FnOnce() -> Timestamp) -> bool {
        let (retention_time, wall_time) = (self.retention_time(), self.time.wall);
        if wall_time.ms_since(retention_time) <= Self::MIN_STEP_MS {
            self.step_acceptance_time = None;
            return false;
        }
        let past_times = [Timestamp(self.started_at.0), self.stored_record_time];
        let is_correction = past_times.iter().any(|time| retention_time < *time && *time <= wall_time);
        let max_time = retention_time.add_ms(Self::MAX_STEP_DELAY_MS);
        let is_accepted = is_correction
            || *self.step_acceptance_time.get_or_insert_with(|| find_last_expiry().min(max_time)) <= retention_time;
        if is_accepted {
            (self.accepted_step_ms, self.step_acceptance_time) = (wall_time.ms_since(self.time.monotonic), None);
        }
        is_accepted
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
