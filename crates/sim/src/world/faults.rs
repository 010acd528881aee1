//! The life cycle of a host. Faults may overlap.

use rand::Rng;
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_store::StoreError;

use super::{HostId, World};

/// The longest that a supervisor takes to restart a process after a failed write.
const MAX_RESTART_DELAY_MS: u64 = 600;

impl World {
    /// Starts a fault of `node` or the ledger, which ends after `duration_ms`. The ledger models a replicated service,
    /// so it keeps its disk.
    pub fn inject_fault(&mut self, node: NodeIndex, action: FaultAction, duration_ms: u64) {
        let host = self.get_primary(node);
        self.inject_host_fault(host, action, duration_ms);
        match action {
            _ if host == HostId::LEDGER => {}
            FaultAction::StaleDisk => self.restore_newest_backup(node),
            FaultAction::EmptyDisk => self.erase_disk(node),
            _ => {}
        }
    }

    /// Like [`Self::inject_fault`], but replaces no disk.
    pub fn inject_host_fault(&mut self, host: HostId, action: FaultAction, duration_ms: u64) {
        self.trace_event(format_args!("{action:?} of {host} for {duration_ms} ms"));
        self.fault_count += 1;
        *self.get_host_mut(host).get_fault_count_mut(action) += 1;
        match action {
            FaultAction::Pause => {}
            FaultAction::Isolate => {
                self.list_adjacent_hosts(host).into_iter().for_each(|neighbor| self.break_connection(host, neighbor));
            }
            _ => self.kill_host(host, action),
        }
        self.schedule_action(duration_ms, move |world| {
            *world.get_host_mut(host).get_fault_count_mut(action) -= 1;
            world.start_host(host);
        });
    }

    pub(super) fn kill_host(&mut self, host: HostId, action: FaultAction) {
        self.list_adjacent_hosts(host).into_iter().for_each(|neighbor| self.close_connection(host, neighbor));
        self.get_host_mut(host).inbox.clear();
        if action == FaultAction::PowerLoss {
            self.get_host_mut(host).has_predecessor_ended = false;
            self.get_host(host).disk.clone().lose_power(&mut self.rng);
        }
        if host == HostId::LEDGER {
            self.ledger.wal = None;
        } else {
            self.count_lost_commits(host);
            self.get_machine_mut(host).process = None;
        }
    }

    /// Starts or resumes the process, unless another fault prevents it.
    pub(super) fn start_host(&mut self, host: HostId) {
        if !self.get_host(host).is_alive() {
            return;
        }
        match if host == HostId::LEDGER { self.recover_ledger() } else { self.recover_node(host) } {
            Ok(()) => {
                self.restore_connections(host);
                self.process_inbox(host);
            }
            Err(error) => self.handle_store_error(host, &error),
        }
    }

    /// Stops the process after an injected I/O error. Any other error is a bug in the WAL.
    pub(super) fn handle_store_error(&mut self, host: HostId, error: &StoreError) {
        assert!(matches!(error, StoreError::Io { .. }), "the WAL of host {host} is unusable: {error}");
        let is_copied = host != HostId::LEDGER && self.take_requested_backup(host);
        let action = if self.rng.random_bool(0.7) || is_copied { FaultAction::PowerLoss } else { FaultAction::Kill };
        let duration_ms = self.rng.random_range(MAX_RESTART_DELAY_MS / 10..=MAX_RESTART_DELAY_MS);
        self.inject_host_fault(host, action, duration_ms);
    }
}
