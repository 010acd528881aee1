//! A machine that runs the ledger or one process of a node.

use std::fmt;

use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_switch::DiskState;

use super::{Envelope, LEDGER};
use crate::SimulatedDisk;

/// A node has two machines, of which the second runs only after [`super::World::start_second_copy`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId {
    pub node: NodeIndex,
    pub(super) machine_index: u8,
}

impl HostId {
    pub(super) const LEDGER: Self = Self { node: LEDGER, machine_index: 0 };

    /// Returns the other machine of the same node.
    pub(super) fn to_sibling(self) -> Self {
        Self { machine_index: 1 - self.machine_index, ..self }
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}{}", self.node.cast_signed(), if self.machine_index == 0 { "" } else { "'" })
    }
}

#[derive(Default)]
pub(super) struct Host {
    pub disk: SimulatedDisk,
    /// The batches of replay tags, which the daemon keeps in files of their own.
    pub replay_batches: Vec<Vec<u8>>,
    pub inbox: Vec<Envelope>,
    /// What the next start finds out about the disk.
    pub disk_state: DiskState,
    /// A supervisor restarts the process after each fault.
    pub is_provisioned: bool,
    /// The machine has neither rebooted nor changed its disk since the last write of a process, which has ended.
    pub has_predecessor_ended: bool,
    /// The active faults of each kind.
    kill_count: u32,
    pause_count: u32,
    isolation_count: u32,
}

impl Host {
    pub fn is_alive(&self) -> bool {
        self.is_provisioned && self.kill_count == 0
    }

    pub fn is_running(&self) -> bool {
        self.is_alive() && self.pause_count == 0
    }

    pub fn is_reachable(&self) -> bool {
        self.is_running() && self.isolation_count == 0
    }

    pub fn get_fault_count_mut(&mut self, action: FaultAction) -> &mut u32 {
        match action {
            FaultAction::Pause => &mut self.pause_count,
            FaultAction::Isolate => &mut self.isolation_count,
            _ => &mut self.kill_count,
        }
    }
}
