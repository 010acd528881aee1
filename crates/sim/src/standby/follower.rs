//! A process while it is the standby.

use sablewire_proto::ledger::{DiskClaim, LedgerEvent, LedgerRequest, StandbyEvent};
use sablewire_standby::{Follower, ReplicaState, Timeouts};

use super::{Disk, MachineIndex, Message, PlantedBug, Process, Simulation, create_member};

pub(super) struct StandbyProcess {
    pub follower: Follower,
    ledger_connection: Option<u64>,
    session_connection: Option<u64>,
    received_sequence: Option<u64>,
    /// Only the planted bug leaves any between two steps.
    unwritten_records: Vec<Vec<u8>>,
}

impl StandbyProcess {
    pub fn start(machine: MachineIndex, disk: &Disk) -> Process {
        let follower = Follower::new(Timeouts::DEFAULT, create_member(machine), disk.replica);
        let (ledger_connection, session_connection, received_sequence, unwritten_records) = Default::default();
        Process::Standby(Box::new(Self {
            follower,
            ledger_connection,
            session_connection,
            received_sequence,
            unwritten_records,
        }))
    }
}

impl Simulation {
    pub(super) fn run_standby(
        &mut self,
        machine: MachineIndex,
        mut process: Box<StandbyProcess>,
    ) -> Result<Option<Process>, String> {
        if self.connect_to_ledger(machine, &mut process.ledger_connection) {
            process.follower.handle_ledger_connected();
        }
        for (id, message) in self.network.receive_messages(machine) {
            if let Some(claim) = self.handle_standby_input(machine, &mut process, Some(id), message) {
                self.network.close_all_connections(machine);
                self.machines[machine].disk.records.append(&mut process.unwritten_records);
                return Ok(Some(self.start_node(machine, claim)));
            }
        }
        if let Some(request) = process.follower.poll_ledger_request(self.network.now_ms) {
            let request = Message::Request(LedgerRequest::Standby(Box::new(request)));
            self.network.send_message(machine, process.ledger_connection, request);
        }
        Ok(Some(Process::Standby(process)))
    }

    fn handle_standby_input(
        &mut self,
        machine: MachineIndex,
        process: &mut StandbyProcess,
        id: Option<u64>,
        message: Message,
    ) -> Option<DiskClaim> {
        let (now_ms, disk, follower) = (self.network.now_ms, &mut self.machines[machine].disk, &mut process.follower);
        match message {
            Message::Event(LedgerEvent::Standby(event)) => {
                let StandbyEvent::Record(record) = *event else { return None };
                if let Some(request) = follower.build_withdrawal_request(&record, now_ms) {
                    let request = Message::Request(LedgerRequest::Standby(Box::new(request)));
                    self.network.send_message(machine, process.ledger_connection, request);
                }
                return follower.handle_record(&record, now_ms);
            }
            Message::Closed if id == process.ledger_connection => process.ledger_connection = None,
            Message::StartSession(session) if follower.accept_session(session, Timeouts::DEFAULT, now_ms) => {
                self.network.close_connection(machine, std::mem::replace(&mut process.session_connection, id));
                (disk.replica, disk.was_refused) = (ReplicaState { session: Some(session), is_current: false }, false);
                (process.received_sequence, process.unwritten_records) = (None, Vec::new());
            }
            _ if id != process.session_connection => self.network.close_connection(machine, id),
            Message::Checkpoint(sequence, bytes) => {
                (disk.snapshot, disk.records, disk.replica.is_current) = (Some(bytes), Vec::new(), true);
                process.received_sequence = Some(sequence);
                follower.complete_checkpoint();
            }
            Message::Record(sequence, bytes) if process.received_sequence.is_some() => {
                assert_eq!(process.received_sequence.replace(sequence), Some(sequence - 1));
                disk.records.append(&mut process.unwritten_records);
                let is_deferred = self.planted_bug == Some(PlantedBug::AcknowledgeBeforeWrite);
                if is_deferred { &mut process.unwritten_records } else { &mut disk.records }.push(bytes);
            }
            Message::Withdrawal(update) => follower.handle_withdrawal(update),
            Message::Handover => return follower.handle_handover(),
            Message::Closed => {
                process.session_connection = None;
                follower.end_session();
            }
            _ => {}
        }
        if id == process.session_connection {
            follower.handle_message(now_ms);
            self.network.send_message(machine, id, Message::Acknowledgement(process.received_sequence));
        }
        None
    }
}
