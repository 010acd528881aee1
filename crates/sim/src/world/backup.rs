//! Copies of a node's disk, with or without its memory, and the returns to them.

use rand::Rng;
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_switch::DiskState;

use super::{HostId, World, process::ProcessImage};
use crate::{DiskImage, SimulatedDisk, Situation};

/// The longest that a resumed process believes the connections of its snapshot to be open.
const MAX_RESET_DELAY_MS: u64 = 300;

#[derive(Clone, Default)]
struct Backup {
    contents: DiskImage,
    disk_state: DiskState,
    time_ms: u64,
    /// The indices of the backups from which this one descends, and its own.
    lineage: Vec<usize>,
    /// The original lost a write that this copy holds.
    has_unsynced_write: bool,
    memory: Option<ProcessImage>,
}

#[derive(Default)]
pub(super) struct BackupSet {
    backups: Vec<Backup>,
    /// The indices of the backups from which the current disk descends.
    lineage: Vec<usize>,
    is_requested_at_crash: bool,
    restore_count: u32,
}

impl World {
    /// Copies the disk of `node`, and returns the index of that backup. [`FaultAction::StaleDisk`] restores the newest.
    /// The backup includes the memory of a process whose inputs are logged.
    pub fn back_up_disk(&mut self, node: NodeIndex) -> usize {
        let (machine, time_ms) = (self.get_machine(self.get_primary(node)), self.now_ms());
        let memory = machine.process.as_ref().and_then(|process| process.capture_image(self.now_us));
        let (contents, disk_state) = (machine.host.disk.get_contents(), machine.host.disk_state);
        let set = &mut self.nodes[node as usize].backup_set;
        let index = set.backups.len();
        set.lineage.push(index);
        let lineage = set.lineage.clone();
        set.backups.push(Backup { contents, disk_state, time_ms, lineage, has_unsynced_write: false, memory });
        self.trace_event(format_args!("backup {index} of {node}"));
        index
    }

    /// Crashes `node` between its next write and the sync, copies its files, and drops that write by a power loss.
    pub fn back_up_unsynced_write(&mut self, node: NodeIndex) {
        self.nodes[node as usize].backup_set.is_requested_at_crash = true;
        self.get_disk(node).set_crash_point(Some(1));
    }

    pub fn count_backups(&self, node: NodeIndex) -> usize {
        self.nodes[node as usize].backup_set.backups.len()
    }

    /// Like [`FaultAction::StaleDisk`], for the backup `index`.
    pub fn restore_backup(&mut self, node: NodeIndex, index: usize, duration_ms: u64) {
        self.inject_host_fault(self.get_primary(node), FaultAction::StaleDisk, duration_ms);
        self.replace_disk(node, Backup { disk_state: DiskState::Stale, ..self.get_backup(node, index) });
    }

    /// Rolls the machine of `node` back to its newest backup, like [`Self::roll_back_to_backup`].
    pub fn roll_back_disk(&mut self, node: NodeIndex, duration_ms: u64) {
        self.roll_back_to_backup(node, self.count_backups(node).saturating_sub(1), duration_ms);
    }

    /// Like [`Self::restore_backup`], but the whole machine boots from a snapshot, so nothing on it shows the loss.
    pub fn roll_back_to_backup(&mut self, node: NodeIndex, index: usize, duration_ms: u64) {
        self.inject_host_fault(self.get_primary(node), FaultAction::StaleDisk, duration_ms);
        self.replace_disk(node, self.get_backup(node, index));
    }

    /// Like [`Self::roll_back_to_backup`], but the process continues from the memory in the backup, if that has it. Its
    /// monotonic clock continues too, and its wall clock is corrected.
    pub fn resume_from_backup(&mut self, node: NodeIndex, index: usize, duration_ms: u64) {
        let (host, backup) = (self.get_primary(node), self.get_backup(node, index));
        let Some(image) = backup.memory.clone().filter(|_| self.get_host(host).is_alive()) else {
            return self.roll_back_to_backup(node, index, duration_ms);
        };
        self.trace_event(format_args!("{host} resumes from its memory snapshot"));
        self.coverage.increment(Situation::MemorySnapshot);
        self.kill_host(host, FaultAction::Kill);
        self.inject_host_fault(host, FaultAction::Pause, duration_ms);
        self.replace_disk(node, backup);
        self.checker.iter_mut().for_each(|checker| checker.record_memory_loss(node));
        self.resume_process(host, image, duration_ms);
        for neighbor in self.list_adjacent_hosts(host) {
            let delay_ms = duration_ms + self.rng.random_range(0..MAX_RESET_DELAY_MS);
            self.reset_connection(host, neighbor, delay_ms);
        }
    }

    pub(super) fn restore_newest_backup(&mut self, node: NodeIndex) {
        let backup = self.get_backup(node, self.count_backups(node).saturating_sub(1));
        self.replace_disk(node, Backup { disk_state: DiskState::Stale, ..backup });
    }

    pub(super) fn erase_disk(&mut self, node: NodeIndex) {
        self.replace_disk(node, Backup::default());
    }

    /// Carries out [`Self::back_up_unsynced_write`] after the crash of `host`. Returns whether it was requested.
    pub(super) fn take_requested_backup(&mut self, host: HostId) -> bool {
        let is_requested = host == self.get_primary(host.node)
            && std::mem::take(&mut self.nodes[host.node as usize].backup_set.is_requested_at_crash);
        if is_requested {
            self.get_machine_mut(host).process = None;
            let index = self.back_up_disk(host.node);
            let has_unsynced_write = self.get_host(host).disk.drop_unsynced_writes();
            self.nodes[host.node as usize].backup_set.backups[index].has_unsynced_write = has_unsynced_write;
        }
        is_requested
    }

    /// A backup that was never taken is an empty disk.
    fn get_backup(&self, node: NodeIndex, index: usize) -> Backup {
        self.nodes[node as usize].backup_set.backups.get(index).cloned().unwrap_or_default()
    }

    fn replace_disk(&mut self, node: NodeIndex, backup: Backup) {
        let Backup { contents, disk_state, time_ms, lineage, has_unsynced_write, .. } = backup;
        self.trace_event(format_args!("disk of {node} is replaced by backup {:?}, as {disk_state:?}", lineage.last()));
        let (now_ms, set) = (self.now_ms(), &mut self.nodes[node as usize].backup_set);
        let is_abandoned = lineage.last().is_some_and(|index| !set.lineage.contains(index));
        let is_hidden = disk_state == DiskState::Current;
        for (situation, has_occurred) in [
            (Situation::DataLoss, true),
            (Situation::RepeatedDataLoss, set.restore_count > 0),
            (Situation::UnsyncedBackupRestore, has_unsynced_write),
            (Situation::AbandonedForkRestore, is_abandoned && !is_hidden),
            (Situation::AbandonedForkRollback, is_abandoned && is_hidden),
        ] {
            self.coverage.add(situation, has_occurred.into());
        }
        (set.lineage, set.restore_count) = (lineage, set.restore_count + 1);
        if is_abandoned {
            self.checker.iter_mut().for_each(|checker| checker.record_abandoned_fork_restore(node));
        }
        self.checker
            .iter_mut()
            .filter(|_| has_unsynced_write)
            .for_each(|checker| checker.record_restored_write(node, time_ms));
        let host = self.get_host_mut(self.get_primary(node));
        (host.disk, host.disk_state) = (SimulatedDisk::from_contents(contents), disk_state);
        host.has_predecessor_ended = false;
        self.checker.iter_mut().for_each(|checker| checker.record_data_loss(node, time_ms..=now_ms, is_hidden));
    }
}
