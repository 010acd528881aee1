//! The life cycle of a host, which is a node or the ledger. Faults may overlap.

use rand::Rng;
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_store::StoreError;
use sablewire_switch::DiskState;

use super::{Envelope, LEDGER, World};
use crate::SimulatedDisk;

/// The longest that a supervisor takes to restart a process after a failed write.
const MAX_RESTART_DELAY_MS: u64 = 600;

#[derive(Default)]
pub(super) struct Host {
    pub disk: SimulatedDisk,
    pub neighbors: Vec<NodeIndex>,
    pub inbox: Vec<Envelope>,
    /// What the next start finds out about the disk.
    pub disk_state: DiskState,
    pub backup: [Vec<u8>; 2],
    /// The disk has been neither lost nor restored since the backup.
    is_backup_an_ancestor: bool,
    backup_time_ms: u64,
    /// The active faults of each kind.
    kill_count: u32,
    pause_count: u32,
    isolation_count: u32,
}

impl Host {
    pub fn is_alive(&self) -> bool {
        self.kill_count == 0
    }

    pub fn is_running(&self) -> bool {
        self.is_alive() && self.pause_count == 0
    }

    pub fn is_reachable(&self) -> bool {
        self.is_running() && self.isolation_count == 0
    }

    fn get_fault_count_mut(&mut self, action: FaultAction) -> &mut u32 {
        match action {
            FaultAction::Pause => &mut self.pause_count,
            FaultAction::Isolate => &mut self.isolation_count,
            _ => &mut self.kill_count,
        }
    }
}

impl World {
    pub fn get_disk(&self, host: NodeIndex) -> &SimulatedDisk {
        &self.get_host(host).disk
    }

    pub fn list_neighbors(&self, host: NodeIndex) -> &[NodeIndex] {
        &self.get_host(host).neighbors
    }

    /// Saves the contents that [`FaultAction::StaleDisk`] restores.
    pub fn back_up_disk(&mut self, node: NodeIndex) {
        self.get_host_mut(node).backup_time_ms = self.now_ms();
        let host = self.get_host_mut(node);
        (host.backup, host.is_backup_an_ancestor) = (host.disk.get_contents(), host.disk_state == DiskState::Current);
    }

    /// Like [`FaultAction::StaleDisk`], but as the snapshot of a whole machine: nothing at the start shows the loss. A
    /// backup from before another loss is restored in the ordinary way.
    pub fn roll_back_disk(&mut self, node: NodeIndex, duration_ms: u64) {
        let is_hidden = self.get_host(node).is_backup_an_ancestor;
        self.inject_fault(node, FaultAction::StaleDisk, duration_ms);
        if is_hidden {
            self.trace_event(format_args!("the loss of {node} is hidden"));
            self.get_host_mut(node).disk_state = DiskState::Current;
            self.checker.iter_mut().for_each(|checker| checker.hide_data_loss(node));
        }
    }

    /// Starts a fault that ends after `duration_ms`. The ledger models a replicated service, so it keeps its disk.
    pub fn inject_fault(&mut self, host: NodeIndex, action: FaultAction, duration_ms: u64) {
        self.trace_event(format_args!("{action:?} of {} for {duration_ms} ms", host.cast_signed()));
        self.fault_count += 1;
        *self.get_host_mut(host).get_fault_count_mut(action) += 1;
        match action {
            FaultAction::Pause => {}
            FaultAction::Isolate => {
                for neighbor in self.get_host(host).neighbors.clone() {
                    self.break_connection(host, neighbor);
                }
            }
            _ => self.kill_host(host, action),
        }
        self.schedule_action(duration_ms, move |world| {
            *world.get_host_mut(host).get_fault_count_mut(action) -= 1;
            world.start_host(host);
        });
    }

    fn kill_host(&mut self, host: NodeIndex, action: FaultAction) {
        for neighbor in self.get_host(host).neighbors.clone() {
            self.close_connection(host, neighbor);
        }
        self.get_host_mut(host).inbox.clear();
        if action == FaultAction::PowerLoss {
            self.get_disk(host).clone().lose_power(&mut self.rng);
        }
        if host == LEDGER {
            self.ledger.wal = None;
            return;
        }
        let (now_ms, node) = (self.now_ms(), &mut self.nodes[host as usize]);
        node.process = None;
        if action.loses_history() {
            let start_ms = if action == FaultAction::StaleDisk { node.host.backup_time_ms } else { 0 };
            self.checker.iter_mut().for_each(|checker| checker.record_data_loss(host, start_ms, now_ms));
            let host = &mut node.host;
            let contents = if action == FaultAction::StaleDisk { host.backup.clone() } else { Default::default() };
            host.disk_state = if action == FaultAction::StaleDisk { DiskState::Stale } else { DiskState::Empty };
            (host.disk, host.is_backup_an_ancestor) = (SimulatedDisk::from_contents(contents), false);
        }
    }

    /// Starts or resumes the process, unless another fault prevents it.
    pub(super) fn start_host(&mut self, host: NodeIndex) {
        if !self.get_host(host).is_alive() {
            return;
        }
        match if host == LEDGER { self.recover_ledger() } else { self.recover_node(host) } {
            Ok(()) => {
                self.restore_connections(host);
                self.process_inbox(host);
            }
            Err(error) => self.handle_store_error(host, &error),
        }
    }

    /// Stops the process after an injected I/O error. Any other error is a bug in the WAL.
    pub(super) fn handle_store_error(&mut self, host: NodeIndex, error: &StoreError) {
        assert!(matches!(error, StoreError::Io { .. }), "the WAL of host {host} is unusable: {error}");
        let action = if self.rng.random_bool(0.7) { FaultAction::PowerLoss } else { FaultAction::Kill };
        let duration_ms = self.rng.random_range(MAX_RESTART_DELAY_MS / 10..=MAX_RESTART_DELAY_MS);
        self.inject_fault(host, action, duration_ms);
    }
}
