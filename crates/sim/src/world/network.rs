//! Ordered connections. A broken one delivers a prefix of what was sent, and each end notices at its own time.

use rand::Rng;
use sablewire_proto::{
    ledger::{LedgerEvent, LedgerRequest, NodeGrant},
    proof::Signed,
    wire::PeerMessage,
};
use sablewire_scenario::{NodeIndex, Regions};

use super::{Event, HostId, LEDGER, US_PER_MS, World};
use crate::Situation;

pub(super) const MAX_RECONNECT_DELAY_MS: u64 = 200;

#[derive(Clone, Debug)]
pub enum Payload {
    Connected,
    Disconnected,
    Peer(PeerMessage),
    Request(LedgerRequest),
    Event(LedgerEvent),
}

#[derive(Clone, Debug)]
pub struct Envelope {
    pub source: NodeIndex,
    pub target: NodeIndex,
    pub payload: Payload,
    pub(super) epoch: u32,
    /// Of the source and of the target.
    machine_indices: [u8; 2],
}

impl Envelope {
    fn new(source: HostId, target: HostId, payload: Payload, epoch: u32) -> Self {
        let machine_indices = [source.machine_index, target.machine_index];
        Self { source: source.node, target: target.node, payload, epoch, machine_indices }
    }

    pub fn source_host(&self) -> HostId {
        HostId { node: self.source, machine_index: self.machine_indices[0] }
    }

    pub fn target_host(&self) -> HostId {
        HostId { node: self.target, machine_index: self.machine_indices[1] }
    }
}

/// The successive connections of two hosts, which are numbered by epoch. Arrays are indexed by [`get_end_index`].
#[derive(Default)]
pub(super) struct Connection {
    epoch: u32,
    is_established: bool,
    partition_count: u32,
    /// The epoch that each end believes to be open.
    attached_epochs: [Option<u32>; 2],
    last_arrival_us: [u64; 2],
    /// Added to the latency of each message.
    delay_us: u64,
    kbit_per_second: Option<u64>,
    /// What each end of a connection between nodes presented in its handshake.
    grants: Option<Box<[Signed<NodeGrant>; 2]>>,
    /// When the connection was established, or an end last resumed from a pause.
    stable_since_us: u64,
}

fn get_end_index(local: HostId, remote: HostId) -> usize {
    usize::from(local > remote)
}

fn get_connection_key(first: HostId, second: HostId) -> [HostId; 2] {
    [first.min(second), first.max(second)]
}

impl World {
    /// Breaks the connection of two nodes, or of a node and the ledger, and keeps them apart for `duration_ms`, which may be 0.
    pub fn partition_hosts(&mut self, first: NodeIndex, second: NodeIndex, duration_ms: u64) {
        self.partition_machines(self.get_primary(first), self.get_primary(second), duration_ms);
    }

    /// Like [`Self::partition_hosts`], for either machine of a node.
    pub fn partition_machines(&mut self, first: HostId, second: HostId, duration_ms: u64) {
        self.trace_event(format_args!("partition of {first} and {second} for {duration_ms} ms"));
        self.fault_count += 1;
        self.get_connection_mut(first, second).partition_count += 1;
        self.break_connection(first, second);
        self.schedule_action(duration_ms, move |world| {
            world.get_connection_mut(first, second).partition_count -= 1;
            world.schedule_connect(first, second);
        });
    }

    /// Lengthens the round trip of two hosts by `round_trip_ms`, and limits the rate of their peer messages.
    pub fn set_link_conditions(
        &mut self,
        [first, second]: [NodeIndex; 2],
        round_trip_ms: u64,
        kbit_per_second: Option<u64>,
    ) {
        let connection = self.get_connection_mut(self.get_primary(first), self.get_primary(second));
        (connection.delay_us, connection.kbit_per_second) = (round_trip_ms * US_PER_MS / 2, kbit_per_second);
    }

    /// Gives every link the round trip of its regions, and returns the longest. The ledger is where its first replica is.
    pub(super) fn delay_links(&mut self, regions: &Regions) -> u64 {
        let get_region =
            |node| if node == LEDGER { regions.assignment.replicas[0] } else { regions.get_node_region(node) };
        let mut max_round_trip_ms = 0;
        for node in self.list_nodes() {
            for neighbor in self.list_neighbors(node).to_vec() {
                let round_trip_ms = regions.get_round_trip_ms(get_region(node), get_region(neighbor));
                self.set_link_conditions([node, neighbor], round_trip_ms, None);
                max_round_trip_ms = max_round_trip_ms.max(round_trip_ms);
            }
        }
        max_round_trip_ms
    }

    /// Sends `payload` on the current connection without showing it to the interceptor or the checker.
    pub fn inject_payload(&mut self, source: NodeIndex, target: NodeIndex, payload: Payload) {
        let source = self.get_primary(source);
        if let Some(target) = self.find_attached_host(source, target)
            && let Some(epoch) = self.get_attached_epoch(source, target)
        {
            self.transmit_envelope(Envelope::new(source, target, payload, epoch), 0);
        }
    }

    pub(super) fn send_payload(&mut self, source: HostId, target: HostId, payload: Payload, delay_us: u64) {
        let Some(epoch) = self.get_attached_epoch(source, target) else { return };
        let mut envelope = Envelope::new(source, target, payload, epoch);
        self.run_check(|checker, world| {
            checker.record_inner_onions(world, &envelope);
            checker.check_sent_message(world, &envelope)
        });
        if let Some(mut interceptor) = self.interceptor.take() {
            let is_delivered = interceptor(self, &mut envelope);
            self.interceptor.get_or_insert(interceptor);
            if !is_delivered {
                return;
            }
        }
        if let Some(checker) = &mut self.checker {
            checker.record_sent_onions(&envelope);
        }
        self.transmit_envelope(envelope, delay_us);
    }

    fn transmit_envelope(&mut self, envelope: Envelope, delay_us: u64) {
        let earliest_arrival_us = self.now_us + delay_us + self.sample_latency_us();
        let connection = self.get_connection_mut(envelope.source_host(), envelope.target_host());
        if connection.is_established && connection.epoch == envelope.epoch {
            let last_arrival_us =
                &mut connection.last_arrival_us[get_end_index(envelope.target_host(), envelope.source_host())];
            let mut arrival_us = (earliest_arrival_us + connection.delay_us).max(*last_arrival_us);
            if let (Some(kbit_per_second), Payload::Peer(message)) = (connection.kbit_per_second, &envelope.payload) {
                let byte_count = borsh::object_length(message).expect("a PeerMessage is serializable") as u64;
                arrival_us += 8 * byte_count * US_PER_MS / kbit_per_second;
            }
            *last_arrival_us = arrival_us;
            self.queue.push(arrival_us, Event::Deliver(Box::new(envelope)));
        }
    }

    pub(super) fn deliver_envelope(&mut self, envelope: Envelope) {
        let target = envelope.target_host();
        let host = self.get_host_mut(target);
        if host.is_alive() {
            host.inbox.push(envelope);
            self.process_inbox(target);
        }
    }

    pub(super) fn process_inbox(&mut self, host: HostId) {
        if host == HostId::LEDGER { self.process_ledger_inbox() } else { self.run_node_when_idle(host) }
    }

    /// Updates the target's end of the connection, and returns false if `envelope` belongs to an earlier connection.
    pub(super) fn accept_envelope(&mut self, envelope: &Envelope) -> bool {
        let (source, target, &Envelope { epoch, ref payload, .. }) =
            (envelope.source_host(), envelope.target_host(), envelope);
        let connection = self.get_connection_mut(source, target);
        let attached_epoch = &mut connection.attached_epochs[get_end_index(target, source)];
        match payload {
            Payload::Connected if connection.is_established && connection.epoch == epoch => {
                *attached_epoch = Some(epoch)
            }
            _ if *attached_epoch != Some(epoch) => return false,
            Payload::Disconnected => *attached_epoch = None,
            _ => self.message_count += 1,
        }
        self.trace_event(format_args!("{source} > {target} {payload:?}"));
        match payload {
            Payload::Peer(PeerMessage::Update(_)) if source != self.get_primary(source.node) => {
                self.coverage.increment(Situation::SupersededUpdate)
            }
            Payload::Peer(PeerMessage::Reestablish(message))
                if message
                    .recent_settles
                    .as_ref()
                    .is_some_and(|settles| settles.len() >= self.config.switch.retained_settle_count) =>
            {
                self.coverage.increment(Situation::FullSettleLog)
            }
            _ => {}
        }
        true
    }

    pub(super) fn add_neighbors(&mut self, first: NodeIndex, second: NodeIndex) {
        if !self.list_neighbors(first).contains(&second) {
            self.nodes[first as usize].neighbors.push(second);
            if second == LEDGER { &mut self.ledger.neighbors } else { &mut self.nodes[second as usize].neighbors }
                .push(first);
        }
    }

    /// Returns the machines of the neighbors of `host`.
    pub(super) fn list_adjacent_hosts(&self, host: HostId) -> Vec<HostId> {
        let neighbors = self.list_neighbors(host.node).iter();
        neighbors.flat_map(|&node| [Some(self.get_primary(node)), self.find_secondary(node)]).flatten().collect()
    }

    /// Returns the machine of `node` to which `local` believes that it is connected.
    pub(super) fn find_attached_host(&self, local: HostId, node: NodeIndex) -> Option<HostId> {
        let primary = self.get_primary(node);
        [primary, primary.to_sibling()].into_iter().find(|remote| self.get_attached_epoch(local, *remote).is_some())
    }

    /// Lets `local` believe for `delay_ms` that its closed connection is open.
    pub(super) fn reset_connection(&mut self, local: HostId, remote: HostId, delay_ms: u64) {
        let connection = self.get_connection_mut(local, remote);
        connection.epoch += 1;
        connection.attached_epochs[get_end_index(local, remote)] = Some(connection.epoch);
        let envelope = Envelope::new(remote, local, Payload::Disconnected, connection.epoch);
        self.queue.push(self.now_us + delay_ms * US_PER_MS, Event::Deliver(Box::new(envelope)));
    }

    /// Breaks a connection that `local` already knows to be closed.
    pub(super) fn close_connection(&mut self, local: HostId, remote: HostId) {
        self.get_connection_mut(local, remote).attached_epochs[get_end_index(local, remote)] = None;
        self.break_connection(local, remote);
    }

    pub(super) fn break_connection(&mut self, first: HostId, second: HostId) {
        let connection = self.get_connection_mut(first, second);
        if std::mem::take(&mut connection.is_established) {
            let epoch = connection.epoch;
            for (source, target) in [(first, second), (second, first)] {
                let envelope = Envelope::new(source, target, Payload::Disconnected, epoch);
                let arrival_us = self.now_us + self.rng.random_range(0..=2 * self.config.max_latency_us);
                self.queue.push(arrival_us, Event::Deliver(Box::new(envelope)));
            }
            self.schedule_connect(first, second);
        }
    }

    /// Connects `host` to its neighbors after a fault.
    pub(super) fn restore_connections(&mut self, host: HostId) {
        for neighbor in self.list_adjacent_hosts(host) {
            self.get_connection_mut(host, neighbor).stable_since_us = self.now_us;
            self.schedule_connect(host, neighbor);
        }
    }

    fn schedule_connect(&mut self, first: HostId, second: HostId) {
        let delay_ms = self.rng.random_range(1..=MAX_RECONNECT_DELAY_MS);
        self.schedule_action(delay_ms, move |world| world.connect_hosts(first, second));
    }

    /// Has no effect unless both hosts are reachable. A node connects to its peers only while it has a grant.
    pub(super) fn connect_hosts(&mut self, first: HostId, second: HostId) {
        let ends = get_connection_key(first, second);
        let [first_grant, second_grant] = ends
            .map(|host| self.find_host_switch(Some(host).filter(|_| ends[1] != HostId::LEDGER)?)?.get_grant().cloned());
        let grants = first_grant.zip(second_grant).map(|grants| Box::new(grants.into()));
        let can_connect = self.are_reachable(first, second) && (grants.is_some() || ends[1] == HostId::LEDGER);
        let (now_us, connection) = (self.now_us, self.get_connection_mut(first, second));
        if can_connect && !connection.is_established && connection.partition_count == 0 {
            let epoch = connection.epoch + 1;
            (connection.epoch, connection.is_established, connection.stable_since_us) = (epoch, true, now_us);
            connection.grants = grants;
            for (source, target) in [(first, second), (second, first)] {
                self.transmit_envelope(Envelope::new(source, target, Payload::Connected, epoch), 0);
            }
        }
    }

    pub(super) fn get_presented_grant(&self, local: HostId, remote: HostId) -> &Signed<NodeGrant> {
        let grants = self.connections[&get_connection_key(local, remote)].grants.as_ref();
        &grants.expect("both hosts are nodes")[get_end_index(local, remote)]
    }

    /// Returns whether the two nodes, or a node and the ledger, have been connected and running since `time_ms`.
    pub(crate) fn is_stable_since(&self, first: NodeIndex, second: NodeIndex, time_ms: u64) -> bool {
        let (first, second) = (self.get_primary(first), self.get_primary(second));
        self.connections.get(&get_connection_key(first, second)).is_some_and(|connection| {
            connection.is_established && connection.stable_since_us <= self.origin_us + time_ms * US_PER_MS
        }) && self.are_reachable(first, second)
    }

    pub(super) fn get_attached_epoch(&self, local: HostId, remote: HostId) -> Option<u32> {
        self.connections.get(&get_connection_key(local, remote))?.attached_epochs[get_end_index(local, remote)]
    }

    fn are_reachable(&self, first: HostId, second: HostId) -> bool {
        self.get_host(first).is_reachable() && self.get_host(second).is_reachable()
    }

    fn sample_latency_us(&mut self) -> u64 {
        self.rng.random_range(self.config.max_latency_us / 4..=self.config.max_latency_us)
    }

    fn get_connection_mut(&mut self, first: HostId, second: HostId) -> &mut Connection {
        self.connections.entry(get_connection_key(first, second)).or_default()
    }
}
