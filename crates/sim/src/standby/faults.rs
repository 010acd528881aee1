//! Draws the faults. They overlap freely, except that a disk is lost only while the other member has all its records.

use rand::{Rng, seq::IndexedRandom};
use sablewire_standby::ReplicationState;

use super::{Disk, LEDGER, MachineIndex, Message, NodeProcess, Process, STEP_MS, Simulation, find_machine};

const MEAN_FAULT_INTERVAL_MS: u32 = 300;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerLoss,
    PowerLossOfBothMembers,
    Pause,
    Isolate,
    CutOutgoing,
    CutIncoming,
    CutToPartner,
    CutToLedger,
    CutFromLedger,
    EmptyDisk,
    StaleDisk,
    Switchover,
    KillLedger,
    PauseLedger,
}

use Fault::*;

const FAULTS: [Fault; 15] = [
    Kill,
    PowerLoss,
    PowerLossOfBothMembers,
    Pause,
    Isolate,
    CutOutgoing,
    CutIncoming,
    CutToPartner,
    CutToLedger,
    CutFromLedger,
    EmptyDisk,
    StaleDisk,
    Switchover,
    KillLedger,
    PauseLedger,
];

impl Simulation {
    pub(super) fn inject_random_fault(&mut self) {
        if !self.rng.random_ratio(STEP_MS as u32, MEAN_FAULT_INTERVAL_MS) {
            return;
        }
        // Half of the faults hit one node, so that they overlap.
        let machine = if self.rng.random() { self.rng.random_range(0..2) } else { self.rng.random_range(0..LEDGER) };
        let max_duration_ms = if self.rng.random() { 600 } else { 2500 };
        let (now_ms, fault) = (self.network.now_ms, *FAULTS.choose(&mut self.rng).expect("it is not empty"));
        let end_ms = now_ms + self.rng.random_range(0..max_duration_ms);
        match fault {
            Kill => self.kill_process(machine, end_ms),
            PowerLoss => self.cut_power(machine, end_ms),
            PowerLossOfBothMembers => {
                self.cut_power(machine, end_ms);
                self.cut_power(machine ^ 1, now_ms.midpoint(end_ms));
            }
            Pause => self.pause_process(machine, end_ms),
            Isolate | CutOutgoing | CutIncoming => {
                for other in 0..=LEDGER {
                    self.network.cut_direction(machine, other, if matches!(fault, CutIncoming) { 0 } else { end_ms });
                    self.network.cut_direction(other, machine, if matches!(fault, CutOutgoing) { 0 } else { end_ms });
                }
                self.machines[machine].backup = self.machines[machine].disk.clone();
            }
            CutToPartner => self.network.cut_direction(machine, machine ^ 1, end_ms),
            CutToLedger => self.network.cut_direction(machine, LEDGER, end_ms),
            CutFromLedger => self.network.cut_direction(LEDGER, machine, end_ms),
            EmptyDisk | StaleDisk if self.find_synced_primary(machine / 2).is_none() => return,
            EmptyDisk | StaleDisk => {
                self.cut_power(machine, end_ms);
                let machine = &mut self.machines[machine];
                machine.disk = if matches!(fault, StaleDisk) { machine.backup.clone() } else { Disk::default() };
                machine.disk.replica.is_current = false;
                self.coverage.lost_disk_count += 1;
            }
            Switchover => {
                let Some(Process::Node(process)) = &mut self.machines[machine].process else { return };
                let (Some(replicator), Some(link)) = (&mut process.replicator, &process.link) else { return };
                if !replicator.start_handover(now_ms) {
                    return;
                }
                self.network.send_message(machine, link.connection_id, Message::Handover);
            }
            KillLedger => {
                self.kill_process(LEDGER, end_ms);
                self.ledger.clear_volatile_state();
            }
            PauseLedger => self.pause_process(LEDGER, end_ms),
        }
        self.trace_event(machine, format_args!("{fault:?} until {end_ms} ms"));
        self.coverage.fault_count += 1;
    }

    /// Returns the primary of `node` if both members and the ledger agree that the standby is in sync.
    pub(super) fn find_synced_primary(&self, node: usize) -> Option<&NodeProcess> {
        let record = self.ledger.state().get_standby_record(&self.plan.node_ids[node]);
        let (session, machine) = (Some(record.synced_session?), find_machine(&record.primary.address));
        let (Some(Process::Node(primary)), Some(Process::Standby(standby))) =
            (&self.machines[machine].process, &self.machines[machine ^ 1].process)
        else {
            return None;
        };
        (primary.get_replication_state() == Some(ReplicationState::InSync) && standby.follower.get_session() == session)
            .then_some(primary)
    }

    fn pause_process(&mut self, machine: MachineIndex, end_ms: u64) {
        self.machines[machine].stopped_until_ms = self.machines[machine].stopped_until_ms.max(end_ms);
    }

    fn kill_process(&mut self, machine: MachineIndex, end_ms: u64) {
        self.pause_process(machine, end_ms);
        self.machines[machine].process = None;
        self.network.close_all_connections(machine);
    }

    /// The other ends of its connections hear nothing until the machine is back.
    fn cut_power(&mut self, machine: MachineIndex, end_ms: u64) {
        self.network.discard_sent_messages(machine);
        (0..=LEDGER).for_each(|target| self.network.cut_direction(machine, target, end_ms));
        self.kill_process(machine, end_ms);
    }
}
