//! The node's clock and its single timer.

use std::{
    io,
    os::fd::OwnedFd,
    time::{Duration, Instant, SystemTime},
};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use sablewire_proto::Timestamp;
use tokio::io::{Interest, unix::AsyncFd};

/// Bounds how late a deadline is noticed after the wall clock has jumped forward, as it does after a suspend.
const MAX_TIMER_DELAY_MS: u64 = 10_000;

/// Follows the wall clock's forward jumps, and never goes back or stops.
///
/// The timer is a timerfd because tokio's hierarchical timer wheel wakes the thread once per level of each deadline.
pub struct Clock {
    started_at: Instant,
    wall_time_at_start: Duration,
    timer: AsyncFd<OwnedFd>,
    deadline: Option<Timestamp>,
}

impl Clock {
    pub fn new() -> io::Result<Self> {
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the `AsyncFd` owns the `OwnedFd`, which keeps one descriptor open until it is dropped.
        #[allow(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { started_at: Instant::now(), wall_time_at_start: Duration::ZERO, timer, deadline: None })
    }

    pub fn read_time(&mut self) -> Timestamp {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let uptime = self.started_at.elapsed();
        self.wall_time_at_start = self.wall_time_at_start.max(wall_time.saturating_sub(uptime));
        Timestamp((self.wall_time_at_start + uptime).as_millis() as u64)
    }

    pub fn set_deadline(&mut self, deadline: Timestamp) -> io::Result<()> {
        if self.deadline.replace(deadline) != Some(deadline) {
            let delay = Duration::from_millis(deadline.ms_since(self.read_time()).min(MAX_TIMER_DELAY_MS));
            // A value of zero would disarm the timer.
            let it_value = Timespec { tv_sec: delay.as_secs() as _, tv_nsec: delay.subsec_nanos().max(1).into() };
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        }
        Ok(())
    }

    /// Cancellation safe.
    pub async fn wait_for_deadline(&mut self) -> io::Result<()> {
        // Each expiry is a new epoll edge, so the descriptor is never read.
        self.timer.readable().await?.clear_ready();
        self.deadline = None;
        Ok(())
    }
}
