//! The only way to wait. A task examines the current state and does what it requires, so running one again is harmless.
//! Nothing here is stored: a start runs every task once.

use std::collections::VecDeque;

use sablewire_proto::{Scid, Tick};

use crate::{
    forwarding::{HtlcKey, HtlcRef},
    runtime::{NodeTime, deadline_map::DeadlineMap},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Task {
    Htlc(HtlcRef),
    OwnSettle(HtlcKey),
    Link(Scid),
    Ping(Scid),
    Keepalive,
    ReviewPeers,
    Invoice { index: u64 },
    IncompleteSet { set_id: u64 },
    Payment { index: u64 },
    SendWindow,
    DelayedPayments,
    Heartbeat,
    QueryDetached(Scid),
    Submission { nonce: u64 },
    FinishRecovery,
    ReviewLiquidity,
    EndTakeoverGrace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Deadline {
    Time(NodeTime),
    /// Not reached while the ledger is unreachable.
    Tick(Tick),
}

/// A smaller map is scanned whenever its first tick is cancelled, so that a small node never wakes for nothing.
const MAX_SMALL_MAP_LENGTH: usize = 48;

#[derive(Default)]
pub(crate) struct WaitQueue {
    ready: VecDeque<Task>,
    deadlines: DeadlineMap,
    /// The deadlines that are ticks have no index. Nearly all are cancelled, and a scan happens once in a tick at most.
    tick_deadline_count: usize,
    /// None of them is earlier. It is exact unless `deadlines` is large.
    first_tick: Option<Tick>,
    /// Since `deadlines` last shrank. It bounds the cost of a scan, and unlike the capacity it is deterministic.
    max_deadline_count: usize,
}

impl WaitQueue {
    /// Runs `task` in this cycle. Its deadline stays.
    pub fn wake(&mut self, task: Task) {
        self.ready.push_back(task);
    }

    /// Runs `task` at `deadline`, instead of at its previous one.
    pub fn schedule(&mut self, task: Task, deadline: Deadline) {
        match self.deadlines.insert(task, deadline) {
            Some(previous) if previous == deadline => return,
            Some(previous) => self.count_removal(previous),
            None => self.max_deadline_count = self.max_deadline_count.max(self.deadlines.len()),
        }
        if let Deadline::Tick(tick) = deadline {
            self.tick_deadline_count += 1;
            self.first_tick = Some(self.first_tick.map_or(tick, |first_tick| first_tick.min(tick)));
        }
    }

    pub fn cancel(&mut self, task: Task) {
        if let Some(deadline) = self.deadlines.remove(task) {
            self.count_removal(deadline);
        }
    }

    /// `tick` is `None` while the ledger is unreachable.
    pub fn wake_due_tasks(&mut self, now: NodeTime, tick: Option<Tick>) {
        while let Some(task) = self.deadlines.pop_due_task(now) {
            self.wake(task);
        }
        if let Some(tick) = tick
            && self.first_tick.is_some_and(|first_tick| first_tick <= tick)
        {
            let mut due_tasks: Vec<_> = self.list_ticks().filter(|(due_tick, _)| *due_tick <= tick).collect();
            due_tasks.sort_unstable();
            self.tick_deadline_count -= due_tasks.len();
            for (_, task) in due_tasks {
                self.deadlines.remove(task);
                self.wake(task);
            }
            self.deadlines.release_capacity();
            self.max_deadline_count = self.deadlines.len();
            self.update_first_tick();
        }
    }

    pub fn pop_ready(&mut self) -> Option<Task> {
        self.ready.pop_front()
    }

    pub fn first_time(&self) -> Option<NodeTime> {
        self.deadlines.get_first_time()
    }

    /// No deadline is an earlier tick.
    pub fn first_tick(&self) -> Option<Tick> {
        self.first_tick
    }

    fn count_removal(&mut self, deadline: Deadline) {
        let Deadline::Tick(tick) = deadline else { return };
        self.tick_deadline_count -= 1;
        if self.tick_deadline_count == 0 {
            self.first_tick = None;
        } else if self.first_tick == Some(tick) && self.max_deadline_count <= MAX_SMALL_MAP_LENGTH {
            self.update_first_tick();
        }
    }

    fn list_ticks(&self) -> impl Iterator<Item = (Tick, Task)> {
        self.deadlines.iter().filter_map(|(task, deadline)| match deadline {
            Deadline::Tick(tick) => Some((tick, task)),
            Deadline::Time(_) => None,
        })
    }

    fn update_first_tick(&mut self) {
        self.first_tick = self.list_ticks().map(|(tick, _)| tick).min();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn tasks_wake_at_their_last_deadline_in_order_and_never_late() {
        for task_count in [5, 40, 1000] {
            let (mut rng, mut waits) = (ChaCha8Rng::seed_from_u64(task_count), WaitQueue::default());
            let mut ticks = BTreeMap::new();
            for step in 0..5000 {
                let (task, tick) = (Task::Payment { index: rng.random_range(0..task_count) }, Tick(step / 20));
                ticks.remove(&task);
                match rng.random_range(0..4) {
                    0 => waits.cancel(task),
                    1 => waits.schedule(task, Deadline::Time(NodeTime(1))),
                    _ => {
                        ticks.insert(task, tick.saturating_add(rng.random_range(0..30)));
                        waits.schedule(task, Deadline::Tick(ticks[&task]));
                    }
                }
                let expected = ticks.values().min().copied();
                assert!(waits.first_tick() <= expected && waits.first_tick().is_some() == expected.is_some());
                assert!(task_count > 40 || waits.first_tick() == expected, "step {step}");

                waits.wake_due_tasks(NodeTime(0), Some(tick));
                let due_tasks = BTreeSet::from_iter(
                    ticks.iter().filter(|entry| *entry.1 <= tick).map(|(task, tick)| (*tick, *task)),
                );
                ticks.retain(|_, due_tick| *due_tick > tick);
                assert!(std::iter::from_fn(|| waits.pop_ready()).eq(due_tasks.into_iter().map(|(_, task)| task)));
                assert!(waits.first_tick().is_none_or(|first_tick| first_tick > tick), "step {step}");
            }
        }
    }

    #[test]
    fn tasks_with_times_wake_in_the_order_of_time_and_task() {
        let (mut rng, mut waits, mut times) = (ChaCha8Rng::seed_from_u64(1), WaitQueue::default(), BTreeMap::new());
        for step in 0..20_000 {
            let (task, now) = (Task::Payment { index: rng.random_range(0..40) }, NodeTime(step / 30));
            times.remove(&task);
            match rng.random_range(0..5) {
                0 => waits.cancel(task),
                1 => waits.schedule(task, Deadline::Tick(Tick(1))),
                _ => {
                    times.insert(task, now.add_ms(rng.random_range(0..4)));
                    waits.schedule(task, Deadline::Time(times[&task]));
                }
            }
            assert_eq!(waits.first_time(), times.values().min().copied(), "step {step}");
            waits.wake_due_tasks(now, None);
            let due_tasks =
                BTreeSet::from_iter(times.extract_if(.., |_, time| *time <= now).map(|(task, time)| (time, task)));
            assert!(std::iter::from_fn(|| waits.pop_ready()).eq(due_tasks.into_iter().map(|(_, task)| task)));
        }
    }
}
