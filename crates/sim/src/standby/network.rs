//! Ordered connections between machines. A cut delays the messages of one direction, and tells neither end.

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_proto::{
    ledger::{LedgerEvent, LedgerRequest, SessionId, StandbyRecord},
    wire::PeerMessage,
};

use super::LEDGER;

pub(super) type MachineIndex = usize;

pub(super) enum Message {
    Peer(PeerMessage),
    Request(LedgerRequest),
    Event(LedgerEvent),
    StartSession(SessionId),
    Checkpoint(u64, Vec<u8>),
    Record(u64, Vec<u8>),
    Heartbeat,
    Handover,
    Withdrawal(StandbyRecord),
    Acknowledgement(Option<u64>),
    Closed,
}

/// One open end of a connection.
struct Socket {
    remote: MachineIndex,
    /// Each with its earliest time of arrival.
    inbox: VecDeque<(u64, Message)>,
}

pub(super) struct Network {
    pub now_ms: u64,
    rng: ChaCha8Rng,
    max_latency_ms: u64,
    /// By machine and connection id.
    sockets: [BTreeMap<u64, Socket>; LEDGER + 1],
    connection_count: u64,
    /// By source and target.
    cut_ends_ms: [[u64; LEDGER + 1]; LEDGER + 1],
}

impl Network {
    pub fn new(seed: u64) -> Self {
        let (mut rng, (sockets, cut_ends_ms)) = (ChaCha8Rng::seed_from_u64(seed), Default::default());
        Self { now_ms: 0, max_latency_ms: rng.random_range(5..40), rng, sockets, connection_count: 0, cut_ends_ms }
    }

    pub fn cut_direction(&mut self, source: MachineIndex, target: MachineIndex, end_ms: u64) {
        self.cut_ends_ms[source][target] = self.cut_ends_ms[source][target].max(end_ms);
    }

    pub fn is_cut(&self, source: MachineIndex, target: MachineIndex) -> bool {
        self.now_ms < self.cut_ends_ms[source][target]
    }

    pub fn open_connection(&mut self, source: MachineIndex, target: MachineIndex) -> u64 {
        self.connection_count += 1;
        for (machine, remote) in [(source, target), (target, source)] {
            self.sockets[machine].insert(self.connection_count, Socket { remote, inbox: VecDeque::new() });
        }
        self.connection_count
    }

    /// Drops `message` unless both ends of the connection are open.
    pub fn send_message(&mut self, source: MachineIndex, connection_id: Option<u64>, message: Message) {
        if let Some(id) = connection_id
            && let Some(remote) = self.sockets[source].get(&id).map(|socket| socket.remote)
            && let Some(socket) = self.sockets[remote].get_mut(&id)
        {
            socket.inbox.push_back((self.now_ms + self.rng.random_range(1..=self.max_latency_ms), message));
        }
    }

    pub fn close_connection(&mut self, machine: MachineIndex, connection_id: Option<u64>) {
        self.send_message(machine, connection_id, Message::Closed);
        connection_id.and_then(|id| self.sockets[machine].remove(&id));
    }

    pub fn close_all_connections(&mut self, machine: MachineIndex) {
        for id in Vec::from_iter(self.sockets[machine].keys().copied()) {
            self.close_connection(machine, Some(id));
        }
    }

    /// Drops what `machine` has sent and no process has received, as a power loss can.
    pub fn discard_sent_messages(&mut self, machine: MachineIndex) {
        for socket in self.sockets.iter_mut().flat_map(BTreeMap::values_mut).filter(|socket| socket.remote == machine) {
            socket.inbox.retain(|(_, message)| matches!(message, Message::Closed));
        }
    }

    pub fn receive_messages(&mut self, machine: MachineIndex) -> Vec<(u64, Message)> {
        let mut messages = Vec::new();
        self.sockets[machine].retain(|id, Socket { remote, inbox }| {
            while inbox
                .front()
                .is_some_and(|(time_ms, _)| self.now_ms >= self.cut_ends_ms[*remote][machine].max(*time_ms))
            {
                messages.extend(inbox.pop_front().map(|(_, message)| (*id, message)));
            }
            !matches!(messages.last(), Some((last_id, Message::Closed)) if last_id == id)
        });
        messages
    }
}
