//! The deadline of each task. Tasks with consecutive numbers share an entry, so a batch of them has few cache misses.

use std::collections::BTreeSet;

use super::{Deadline, NodeTime, Task};
use crate::forwarding::HtlcRef;

const GROUP_LENGTH: u64 = 8;

#[derive(Default)]
pub(super) struct DeadlineMap {
    /// By the first task of each group.
    groups: foldhash::HashMap<Task, [Option<Deadline>; GROUP_LENGTH as usize]>,
    /// Each group, once for each of its deadlines that are times. A batch of tasks has the same one.
    groups_by_time: BTreeSet<(NodeTime, Task)>,
    task_count: usize,
}

fn find_number(task: &mut Task) -> Option<&mut u64> {
    match task {
        Task::Htlc(HtlcRef::Incoming(key) | HtlcRef::Outgoing(key)) | Task::OwnSettle(key) => Some(&mut key.id.0),
        Task::Invoice { index } | Task::Payment { index } => Some(index),
        _ => None,
    }
}

/// Returns the first task of the group of `task`, and the index of `task` in it.
fn find_group(mut task: Task) -> (Task, usize) {
    let index = find_number(&mut task).map_or(0, |number| {
        let index = *number % GROUP_LENGTH;
        *number -= index;
        index as usize
    });
    (task, index)
}

impl DeadlineMap {
    pub fn len(&self) -> usize {
        self.task_count
    }

    /// Returns the previous deadline.
    pub fn insert(&mut self, task: Task, deadline: Deadline) -> Option<Deadline> {
        let (first_task, index) = find_group(task);
        let group = self.groups.entry(first_task).or_default();
        if let Deadline::Time(time) = deadline
            && !group.contains(&Some(deadline))
        {
            self.groups_by_time.insert((time, first_task));
        }
        let previous = group[index].replace(deadline);
        if let Some(Deadline::Time(time)) = previous.filter(|_| !group.contains(&previous)) {
            self.groups_by_time.remove(&(time, first_task));
        }
        self.task_count += usize::from(previous.is_none());
        previous
    }

    pub fn remove(&mut self, task: Task) -> Option<Deadline> {
        let (first_task, index) = find_group(task);
        let group = self.groups.get_mut(&first_task)?;
        let previous = group[index].take()?;
        self.task_count -= 1;
        if let Deadline::Time(time) = previous
            && !group.contains(&Some(previous))
        {
            self.groups_by_time.remove(&(time, first_task));
        }
        if group.iter().all(Option::is_none) {
            self.groups.remove(&first_task);
        }
        Some(previous)
    }

    /// Of the deadlines that are times.
    pub fn get_first_time(&self) -> Option<NodeTime> {
        self.groups_by_time.first().map(|(time, _)| *time)
    }

    /// Removes the least of the tasks with the first time, if that is at most `now`.
    pub fn pop_due_task(&mut self, now: NodeTime) -> Option<Task> {
        let &(time, mut task) = self.groups_by_time.first().filter(|(time, _)| *time <= now)?;
        let index = self.groups[&task].iter().position(|deadline| *deadline == Some(Deadline::Time(time)));
        find_number(&mut task).into_iter().for_each(|number| *number += index.expect("the group has that time") as u64);
        self.remove(task);
        Some(task)
    }

    /// The order is random.
    pub fn iter(&self) -> impl Iterator<Item = (Task, Deadline)> {
        self.groups.iter().flat_map(|(&first_task, group)| {
            group.iter().zip(0..).filter_map(move |(deadline, index)| {
                let (mut task, deadline) = (first_task, (*deadline)?);
                find_number(&mut task).into_iter().for_each(|number| *number += index);
                Some((task, deadline))
            })
        })
    }

    pub fn release_capacity(&mut self) {
        self.groups.shrink_to(4 * self.groups.len());
    }
}
