//! The node's clock and its single timer.

use std::{
    io,
    os::fd::OwnedFd,
    time::{Duration, SystemTime},
};

use rustix::time::{ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use sablewire_proto::Timestamp;
use sablewire_switch::Time;
use tokio::io::{Interest, unix::AsyncFd};

/// Keeps a timer's delay within the range of a `Timespec`.
const MAX_TIMER_DELAY_MS: u64 = 3_600_000;
/// Far below the smallest difference between the two clocks that the switch takes for a step.
const MAX_READ_DURATION: Duration = Duration::from_millis(10);

/// Reads the wall clock and `CLOCK_BOOTTIME`, which counts a suspend and never steps. Deadlines use the latter.
///
/// The timer is a timerfd because tokio's hierarchical timer wheel wakes the thread once per level of each deadline.
pub struct Clock {
    boot_time_at_start: Duration,
    wall_time_at_start: Duration,
    timer: AsyncFd<OwnedFd>,
    deadline: Option<Timestamp>,
}

impl Clock {
    pub fn new() -> io::Result<Self> {
        let timer = rustix::time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        let timer = register_descriptor(timer, Interest::READABLE)?;
        let (boot_time_at_start, wall_time_at_start) = read_both_clocks(read_boot_time, read_wall_time);
        Ok(Self { boot_time_at_start, wall_time_at_start, timer, deadline: None })
    }

    pub fn read_time(&self) -> Time {
        let (boot_time, wall_time) = read_both_clocks(read_boot_time, read_wall_time);
        let monotonic = self.wall_time_at_start + boot_time.saturating_sub(self.boot_time_at_start);
        let [monotonic, wall] = [monotonic, wall_time].map(|time| Timestamp(time.as_millis() as u64));
        Time { monotonic, wall }
    }

    /// Returns whether the timer expires no later than `deadline`.
    pub fn is_armed_before(&self, deadline: Timestamp) -> bool {
        self.deadline.is_some_and(|armed| armed <= deadline)
    }

    pub fn set_deadline(&mut self, deadline: Timestamp) -> io::Result<()> {
        if self.deadline.replace(deadline) != Some(deadline) {
            let delay = Duration::from_millis(deadline.ms_since(self.read_time().monotonic).min(MAX_TIMER_DELAY_MS));
            // A value of zero would disarm the timer.
            let it_value = Timespec { tv_sec: delay.as_secs() as _, tv_nsec: delay.subsec_nanos().max(1).into() };
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        }
        Ok(())
    }

    /// Cancellation safe.
    pub async fn wait_for_deadline(&mut self) -> io::Result<()> {
        if self.deadline.is_none() {
            return std::future::pending().await;
        }
        // Each expiry is a new epoll edge, so the descriptor is never read.
        self.timer.readable().await?.clear_ready();
        self.deadline = None;
        Ok(())
    }
}

#[allow(unsafe_code)]
pub fn register_descriptor(descriptor: OwnedFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: the `AsyncFd` owns the `OwnedFd`, which keeps one descriptor open until it is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, interest) }?)
}

/// Returns the boot time and the wall time. A preemption between the two readings would look like a step of the wall clock.
fn read_both_clocks(
    read_boot_time: impl Fn() -> Duration,
    read_wall_time: impl Fn() -> Duration,
) -> (Duration, Duration) {
    loop {
        let (boot_time, wall_time) = (read_boot_time(), read_wall_time());
        if read_boot_time().saturating_sub(boot_time) < MAX_READ_DURATION {
            return (boot_time, wall_time);
        }
    }
}

fn read_wall_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn read_boot_time() -> Duration {
    rustix::time::clock_gettime(ClockId::Boottime).try_into().expect("CLOCK_BOOTTIME is not negative")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn preemption_does_not_separate_the_clocks() {
        for preempted_read_index in 0..4 {
            let read_count = Cell::new(0);
            let read_clock = || {
                let read_index = read_count.replace(read_count.get() + 1);
                Duration::from_millis(if read_index < preempted_read_index { 0 } else { 100 })
            };
            let (boot_time, wall_time) = read_both_clocks(read_clock, read_clock);
            assert_eq!(boot_time, wall_time, "preempted_read_index {preempted_read_index}");
        }
    }
}
