//! The only way to wait. A task examines the current state and does what it requires, so running one again is harmless.
//! Nothing here is stored: a start runs every task once.

use std::collections::{BTreeSet, VecDeque};

use sablewire_proto::{Scid, Tick};

use crate::{
    forwarding::{HtlcKey, HtlcRef},
    runtime::NodeTime,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Task {
    Htlc(HtlcRef),
    OwnSettle(HtlcKey),
    Link(Scid),
    Ping(Scid),
    Keepalive,
    Invoice { index: u64 },
    Payment { index: u64 },
    Heartbeat,
    QueryDetached(Scid),
    Submission { nonce: u64 },
    FinishRecovery,
    EndTakeoverGrace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Deadline {
    Time(NodeTime),
    /// Not reached while the ledger is unreachable.
    Tick(Tick),
}

#[derive(Default)]
pub(crate) struct WaitQueue {
    ready: VecDeque<Task>,
    deadlines: foldhash::HashMap<Task, Deadline>,
    by_time: BTreeSet<(NodeTime, Task)>,
    by_tick: BTreeSet<(Tick, Task)>,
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
            Some(previous) => self.remove_from_index(task, previous),
            None => {}
        }
        match deadline {
            Deadline::Time(time) => self.by_time.insert((time, task)),
            Deadline::Tick(tick) => self.by_tick.insert((tick, task)),
        };
    }

    pub fn cancel(&mut self, task: Task) {
        if let Some(deadline) = self.deadlines.remove(&task) {
            self.remove_from_index(task, deadline);
        }
    }

    /// `tick` is `None` while the ledger is unreachable.
    pub fn wake_due_tasks(&mut self, now: NodeTime, tick: Option<Tick>) {
        while let Some(task) = find_due(&self.by_time, now).or_else(|| find_due(&self.by_tick, tick?)) {
            self.cancel(task);
            self.wake(task);
        }
    }

    pub fn pop_ready(&mut self) -> Option<Task> {
        self.ready.pop_front()
    }

    pub fn first_time(&self) -> Option<NodeTime> {
        self.by_time.first().map(|(time, _)| *time)
    }

    pub fn first_tick(&self) -> Option<Tick> {
        self.by_tick.first().map(|(tick, _)| *tick)
    }

    fn remove_from_index(&mut self, task: Task, deadline: Deadline) {
        match deadline {
            Deadline::Time(time) => self.by_time.remove(&(time, task)),
            Deadline::Tick(tick) => self.by_tick.remove(&(tick, task)),
        };
    }
}

fn find_due<K: Ord + Copy>(index: &BTreeSet<(K, Task)>, limit: K) -> Option<Task> {
    index.first().filter(|(key, _)| *key <= limit).map(|(_, task)| *task)
}
