//! A process that has a switch: a candidate, and then the primary.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand::Rng;
use sablewire_archive::MemoryDirectory;
use sablewire_proto::{
    NodeId, Timestamp,
    ledger::{DiskClaim, LedgerEvent, LedgerRequest, Member, SessionId, StandbyEvent},
};
use sablewire_standby::{ReplicaState, ReplicationState, Replicator, Timeouts};
use sablewire_switch::{
    DiskState, Entropy, Environment, ExitReason, Output, Sequence, Switch,
    config::{Identity, SwitchConfig},
};

use super::{MachineIndex, Message, PlantedBug, Process, Simulation, checks::Reply, create_member, find_machine};
use crate::HashKeyring;

const INITIAL_TIME_MS: u64 = 1_800_000_000_000;
const MAX_WRITE_LATENCY_MS: u64 = 15;
const DIAL_INTERVAL_MS: u64 = 40;

pub(super) struct NodeProcess {
    pub switch: Switch,
    /// `None` before the grant.
    pub replicator: Option<Replicator>,
    pub link: Option<Link>,
    claim: DiskClaim,
    /// Of the switch, and of the replicator.
    ledger_connections: [Option<u64>; 2],
    peer_connections: BTreeMap<NodeId, u64>,
    /// Each with the end of its write.
    unwritten_records: VecDeque<(u64, Vec<u8>)>,
    submitted_sequence: u64,
    replies: VecDeque<(u64, Reply)>,
}

pub(super) struct Link {
    pub connection_id: Option<u64>,
    session: SessionId,
    /// `None` once the checkpoint is sent.
    checkpoint_time_ms: Option<u64>,
}

impl NodeProcess {
    pub fn get_replication_state(&self) -> Option<ReplicationState> {
        self.replicator.as_ref().map(Replicator::get_state)
    }
}

impl Simulation {
    fn read_time(&self) -> Timestamp {
        Timestamp(INITIAL_TIME_MS + self.network.now_ms)
    }

    pub(super) fn start_node(&mut self, machine: MachineIndex, claim: DiskClaim) -> Process {
        self.trace_event(machine, format_args!("starts the node with {claim:?}"));
        let (disk, alias) = (&self.machines[machine].disk, self.plan.genesis.nodes[machine / 2].alias.clone());
        let environment = Environment {
            identity: Identity { network_id: self.network_id, alias, address: create_member(machine).address },
            config: SwitchConfig::default(),
            keyring: Arc::new(HashKeyring::from_seed(&self.plan.node_seeds[machine / 2])),
            graph: Arc::clone(&self.graph),
            result_directory: Arc::new(MemoryDirectory::default()),
            entropy: Entropy::Seed(self.rng.random()),
            has_predecessor_ended: disk.replica.is_current && self.rng.random_bool(0.7),
            ended_instance_id: None,
        };
        let disk_state = match (disk.replica.is_current, &disk.snapshot, disk.records.len()) {
            (true, ..) => DiskState::Current,
            (false, None, 0) => DiskState::Empty,
            (false, ..) => DiskState::Stale,
        };
        let mut switch =
            Switch::recover(environment, self.read_time().into(), disk_state, disk.snapshot.as_deref(), &disk.records)
                .expect("the disk has only what a switch has written");
        switch.set_disk_claim(claim);
        let (replicator, link, ledger_connections, peer_connections, unwritten_records, replies) = Default::default();
        let submitted_sequence = switch.totals().wal_record_count;
        Process::Node(Box::new(NodeProcess {
            switch,
            replicator,
            link,
            claim,
            ledger_connections,
            peer_connections,
            unwritten_records,
            submitted_sequence,
            replies,
        }))
    }

    pub(super) fn run_node(
        &mut self,
        machine: MachineIndex,
        mut process: Box<NodeProcess>,
    ) -> Result<Option<Process>, String> {
        process.switch.set_time(self.read_time().into());
        if self.connect_to_ledger(machine, &mut process.ledger_connections[0]) {
            process.switch.handle_ledger_connected();
        }
        for (id, message) in self.network.receive_messages(machine) {
            self.handle_node_input(machine, &mut process, id, message);
        }
        if self.network.now_ms.is_multiple_of(DIAL_INTERVAL_MS) {
            process
                .switch
                .list_channel_peers()
                .into_keys()
                .for_each(|peer| _ = self.dial_peer(machine, &mut process, peer));
        }
        match (process.switch.get_exit_reason(), process.get_replication_state()) {
            (Some(ExitReason::Superseded), _) | (None, Some(ReplicationState::Superseded)) => {
                self.trace_event(machine, format_args!("is demoted"));
                self.machines[machine].disk.was_refused = true;
                self.network.close_all_connections(machine);
                return Ok(None);
            }
            (Some(reason), _) => return Err(format!("machine {machine} exits: {reason}")),
            (None, _) => {}
        }
        self.commit_cycle(machine, &mut process);
        self.advance_replication(machine, &mut process);
        self.dispatch_outputs(machine, &mut process)?;
        Ok(Some(Process::Node(process)))
    }

    fn handle_node_input(&mut self, machine: MachineIndex, process: &mut NodeProcess, id: u64, message: Message) {
        let peer = process.peer_connections.iter().find(|entry| *entry.1 == id).map(|entry| *entry.0);
        let session = process.link.as_ref().filter(|link| link.connection_id == Some(id)).map(|link| link.session);
        let ledger_index = process.ledger_connections.iter().position(|connection| *connection == Some(id));
        match (message, peer, session.zip(process.replicator.as_mut()), ledger_index) {
            (Message::Peer(message), Some(peer), ..) => {
                let message = process.switch.codec().verify(peer, message).expect("every peer is honest");
                process.switch.handle_peer_message(message);
            }
            (Message::Closed, Some(peer), ..) => {
                process.peer_connections.remove(&peer);
                process.switch.handle_peer_disconnected(peer);
            }
            (Message::Acknowledgement(sequence), _, Some((session, replicator)), _) => {
                replicator.handle_acknowledgement(session, sequence, self.network.now_ms);
            }
            (Message::Closed, _, Some((session, replicator)), _) => replicator.end_session(session),
            (Message::Event(LedgerEvent::Standby(event)), .., Some(index)) => match (*event, &mut process.replicator) {
                (StandbyEvent::Record(record), Some(replicator)) if index == 1 => replicator.handle_record(record),
                (StandbyEvent::Offer(standby), _) => _ = self.start_session(machine, process, standby),
                _ => {}
            },
            (Message::Event(event), .., Some(_)) => {
                process.switch.handle_ledger_event(event);
                self.start_replicator(machine, process);
            }
            (Message::Closed, .., Some(index)) => {
                process.ledger_connections[index] = None;
                if index == 0 {
                    process.switch.handle_ledger_disconnected();
                }
            }
            _ => self.network.close_connection(machine, Some(id)),
        }
    }

    fn start_replicator(&mut self, machine: MachineIndex, process: &mut NodeProcess) {
        let (None, Some(grant)) = (&process.replicator, process.switch.get_grant()) else { return };
        self.trace_event(machine, format_args!("has incarnation {}", grant.body.incarnation));
        let (member, disk) = (create_member(machine), &mut self.machines[machine].disk);
        process.replicator =
            Some(Replicator::new(Timeouts::DEFAULT, member, grant.body.incarnation, process.submitted_sequence));
        (disk.replica, disk.was_refused) = (ReplicaState { session: None, is_current: true }, false);
        if let DiskClaim::Takeover(_) = process.claim {
            self.coverage.takeover_count += 1;
            self.coverage.contested_takeover_count +=
                u64::from(matches!(self.machines[machine ^ 1].process, Some(Process::Node(_))));
        }
    }

    fn start_session(&mut self, machine: MachineIndex, process: &mut NodeProcess, standby: Member) -> Option<()> {
        let (now_ms, target) = (self.network.now_ms, find_machine(&standby.address));
        let session = process
            .replicator
            .as_mut()
            .filter(|_| self.can_connect(machine, target))?
            .start_session(standby, now_ms)?;
        let connection_id = Some(self.network.open_connection(machine, target));
        self.network.send_message(machine, connection_id, Message::StartSession(session));
        let link = Link { connection_id, session, checkpoint_time_ms: Some(now_ms + self.rng.random_range(0..100)) };
        self.network.close_connection(machine, process.link.replace(link)?.connection_id);
        Some(())
    }

    /// The handshake takes no time.
    fn dial_peer(&mut self, machine: MachineIndex, process: &mut NodeProcess, peer: NodeId) -> Option<()> {
        let announcement =
            (!process.peer_connections.contains_key(&peer)).then(|| process.switch.find_node(&peer))??;
        let (target, time) = (find_machine(&announcement.address), self.read_time());
        let is_reachable = self.can_connect(machine, target);
        let Some(Process::Node(remote)) = self.machines[target].process.as_mut().filter(|_| is_reachable) else {
            return None;
        };
        let grants = [remote.switch.get_grant()?.clone(), process.switch.get_grant()?.clone()];
        remote.switch.set_time(time.into());
        let id = self.network.open_connection(machine, target);
        for ((machine, process), grant) in [(machine, process), (target, remote)].into_iter().zip(grants) {
            let obsolete_id = match process.switch.handle_peer_connected(grant.body.node_id, &grant) {
                Ok(()) => process.peer_connections.insert(grant.body.node_id, id),
                Err(_) => Some(id),
            };
            self.network.close_connection(machine, obsolete_id);
        }
        Some(())
    }

    fn commit_cycle(&mut self, machine: MachineIndex, process: &mut NodeProcess) {
        use ReplicationState::{Clearing, HandingOver};
        let now_ms = self.network.now_ms;
        let is_serving = !matches!(process.get_replication_state(), None | Some(Clearing | HandingOver { .. }));
        let replies = if is_serving { self.execute_requests(machine, &mut process.switch) } else { Vec::new() };
        let checkpoint_time_ms =
            process.link.as_mut().and_then(|link| link.checkpoint_time_ms.take_if(|time_ms| *time_ms <= now_ms));
        let commit = process.switch.commit(!replies.is_empty() || checkpoint_time_ms.is_some());
        let (sequence, connection_id) = (commit.sequence.0, process.link.as_ref().and_then(|link| link.connection_id));
        process.replies.extend(replies.into_iter().map(|reply| (sequence, reply)));
        if let Some(record) = commit.record {
            process.submitted_sequence = sequence;
            process.replicator.iter_mut().for_each(|replicator| replicator.submit_record(sequence));
            self.network.send_message(machine, connection_id, Message::Record(sequence, record.clone()));
            process.unwritten_records.push_back((now_ms + self.rng.random_range(0..=MAX_WRITE_LATENCY_MS), record));
        }
        if checkpoint_time_ms.is_some() {
            self.network.send_message(
                machine,
                connection_id,
                Message::Checkpoint(sequence, process.switch.encode_snapshot()),
            );
        }
        while process.unwritten_records.front().is_some_and(|(end_ms, _)| *end_ms <= now_ms) {
            self.machines[machine].disk.records.extend(process.unwritten_records.pop_front().map(|(_, record)| record));
        }
    }

    fn advance_replication(&mut self, machine: MachineIndex, process: &mut NodeProcess) {
        let (Some(replicator), now_ms) = (&mut process.replicator, self.network.now_ms) else { return };
        if self.connect_to_ledger(machine, &mut process.ledger_connections[1]) {
            replicator.handle_ledger_connected();
        }
        replicator.handle_timeout(now_ms);
        if let Some(request) = replicator.poll_ledger_request() {
            self.trace_event(machine, format_args!("requests {request:?}"));
            let request = Message::Request(LedgerRequest::Standby(Box::new(request)));
            self.network.send_message(machine, process.ledger_connections[1], request);
        }
        if let Some(link) = process.link.take_if(|link| replicator.get_session() != Some(link.session)) {
            self.network.close_connection(machine, link.connection_id);
        }
        if let Some(link) =
            process.link.as_ref().filter(|_| now_ms.is_multiple_of(Timeouts::DEFAULT.heartbeat_interval_ms()))
        {
            self.network.send_message(
                machine,
                link.connection_id,
                replicator.withdraw_clear().map_or(Message::Heartbeat, Message::Withdrawal),
            );
        }
    }

    fn dispatch_outputs(&mut self, machine: MachineIndex, process: &mut NodeProcess) -> Result<(), String> {
        let limit = match (self.planted_bug, process.get_replication_state()) {
            (Some(PlantedBug::ConfirmWithoutStandby), _)
            | (Some(PlantedBug::ConfirmBeforeFlagIsCleared), Some(ReplicationState::Clearing)) => None,
            _ => process.replicator.as_ref().and_then(Replicator::get_release_limit),
        };
        let sequence =
            (process.submitted_sequence - process.unwritten_records.len() as u64).min(limit.unwrap_or(u64::MAX));
        process.switch.set_durable_sequence(Sequence(sequence));
        let reply_count = process.replies.partition_point(|(awaited, _)| *awaited <= sequence);
        process.replies.drain(..reply_count).try_for_each(|(_, reply)| self.observations.record_reply(reply))?;
        while let Some(output) = process.switch.poll_output() {
            match output {
                Output::Message { peer, mut message } => {
                    process.switch.codec().sign(&mut message);
                    self.network.send_message(
                        machine,
                        process.peer_connections.get(&peer).copied(),
                        Message::Peer(message),
                    );
                }
                Output::Disconnect { peer, .. } => {
                    self.network.close_connection(machine, process.peer_connections.remove(&peer))
                }
                Output::Ledger(request) => {
                    self.network.send_message(machine, process.ledger_connections[0], Message::Request(request))
                }
                // A candidate has no client.
                _ if process.replicator.is_none() => {}
                output => self.observations.record_output(machine / 2, output)?,
            }
        }
        Ok(())
    }
}
