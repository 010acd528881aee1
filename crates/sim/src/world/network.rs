//! Ordered connections. A broken one delivers a prefix of what was sent, and each end notices at its own time.

use rand::Rng;
use sablewire_proto::{
    ledger::{LedgerEvent, LedgerRequest},
    wire::PeerMessage,
};
use sablewire_scenario::NodeIndex;

use super::{Event, LEDGER, World};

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
    /// When the connection was established, or an end last resumed from a pause.
    stable_since_us: u64,
}

fn get_end_index(local: NodeIndex, remote: NodeIndex) -> usize {
    usize::from(local > remote)
}

fn get_connection_key(first: NodeIndex, second: NodeIndex) -> [NodeIndex; 2] {
    [first.min(second), first.max(second)]
}

impl World {
    /// Breaks the connection of two hosts and keeps them apart for `duration_ms`, which may be 0.
    pub fn partition_hosts(&mut self, first: NodeIndex, second: NodeIndex, duration_ms: u64) {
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
        let connection = self.get_connection_mut(first, second);
        (connection.delay_us, connection.kbit_per_second) = (round_trip_ms * super::US_PER_MS / 2, kbit_per_second);
    }

    /// Sends `payload` on the current connection without showing it to the interceptor or the checker.
    pub fn inject_payload(&mut self, source: NodeIndex, target: NodeIndex, payload: Payload) {
        if let Some(epoch) = self.get_attached_epoch(source, target) {
            self.transmit_envelope(Envelope { source, target, payload, epoch }, 0);
        }
    }

    pub(super) fn send_payload(&mut self, source: NodeIndex, target: NodeIndex, payload: Payload, delay_us: u64) {
        let Some(epoch) = self.get_attached_epoch(source, target) else { return };
        let mut envelope = Envelope { source, target, payload, epoch };
        self.run_check(|checker, world| {
            checker.record_inner_onions(world, &envelope);
            checker.check_sent_message(&envelope)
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
        let connection = self.get_connection_mut(envelope.source, envelope.target);
        if connection.is_established && connection.epoch == envelope.epoch {
            let last_arrival_us = &mut connection.last_arrival_us[get_end_index(envelope.target, envelope.source)];
            let mut arrival_us = (earliest_arrival_us + connection.delay_us).max(*last_arrival_us);
            if let (Some(kbit_per_second), Payload::Peer(message)) = (connection.kbit_per_second, &envelope.payload) {
                let byte_count = borsh::object_length(message).expect("a PeerMessage is serializable") as u64;
                arrival_us += 8 * byte_count * super::US_PER_MS / kbit_per_second;
            }
            *last_arrival_us = arrival_us;
            self.queue.push(arrival_us, Event::Deliver(Box::new(envelope)));
        }
    }

    pub(super) fn deliver_envelope(&mut self, envelope: Envelope) {
        let target = envelope.target;
        let host = self.get_host_mut(target);
        if host.is_alive() {
            host.inbox.push(envelope);
            self.process_inbox(target);
        }
    }

    pub(super) fn process_inbox(&mut self, host: NodeIndex) {
        if host == LEDGER { self.process_ledger_inbox() } else { self.run_node_when_idle(host) }
    }

    /// Updates the target's end of the connection, and returns false if `envelope` belongs to an earlier connection.
    pub(super) fn accept_envelope(&mut self, envelope: &Envelope) -> bool {
        let &Envelope { source, target, epoch, ref payload } = envelope;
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
        self.trace_event(format_args!("{} > {} {payload:?}", source.cast_signed(), target.cast_signed()));
        true
    }

    pub(super) fn add_connection(&mut self, first: NodeIndex, second: NodeIndex) {
        if self.connections.insert(get_connection_key(first, second), Connection::default()).is_none() {
            self.get_host_mut(first).neighbors.push(second);
            self.get_host_mut(second).neighbors.push(first);
        }
    }

    /// Breaks a connection that `local` already knows to be closed.
    pub(super) fn close_connection(&mut self, local: NodeIndex, remote: NodeIndex) {
        self.get_connection_mut(local, remote).attached_epochs[get_end_index(local, remote)] = None;
        self.break_connection(local, remote);
    }

    pub(super) fn break_connection(&mut self, first: NodeIndex, second: NodeIndex) {
        let connection = self.get_connection_mut(first, second);
        if std::mem::take(&mut connection.is_established) {
            let epoch = connection.epoch;
            for (source, target) in [(first, second), (second, first)] {
                let envelope = Envelope { source, target, payload: Payload::Disconnected, epoch };
                let arrival_us = self.now_us + self.rng.random_range(0..=2 * self.config.max_latency_us);
                self.queue.push(arrival_us, Event::Deliver(Box::new(envelope)));
            }
            self.schedule_connect(first, second);
        }
    }

    /// Connects `host` to its neighbors after a fault.
    pub(super) fn restore_connections(&mut self, host: NodeIndex) {
        for neighbor in self.get_host(host).neighbors.clone() {
            self.get_connection_mut(host, neighbor).stable_since_us = self.now_us;
            self.schedule_connect(host, neighbor);
        }
    }

    pub(super) fn schedule_connect(&mut self, first: NodeIndex, second: NodeIndex) {
        let delay_ms = self.rng.random_range(1..=MAX_RECONNECT_DELAY_MS);
        self.schedule_action(delay_ms, move |world| {
            let (now_us, is_reachable) = (world.now_us, world.are_reachable(first, second));
            let lacks_grant = |host| world.find_switch(host).is_some_and(|switch| switch.get_grant().is_none());
            if first.max(second) != LEDGER && (lacks_grant(first) || lacks_grant(second)) {
                return;
            }
            let connection = world.get_connection_mut(first, second);
            if is_reachable && !connection.is_established && connection.partition_count == 0 {
                let epoch = connection.epoch + 1;
                (connection.epoch, connection.is_established, connection.stable_since_us) = (epoch, true, now_us);
                for (source, target) in [(first, second), (second, first)] {
                    world.transmit_envelope(Envelope { source, target, payload: Payload::Connected, epoch }, 0);
                }
            }
        });
    }

    /// Returns whether the two hosts have been connected and running without interruption since `time_ms`.
    pub(crate) fn is_stable_since(&self, first: NodeIndex, second: NodeIndex, time_ms: u64) -> bool {
        let connection = &self.connections[&get_connection_key(first, second)];
        connection.is_established
            && connection.stable_since_us <= self.origin_us + time_ms * super::US_PER_MS
            && self.are_reachable(first, second)
    }

    pub(super) fn get_attached_epoch(&self, local: NodeIndex, remote: NodeIndex) -> Option<u32> {
        self.connections[&get_connection_key(local, remote)].attached_epochs[get_end_index(local, remote)]
    }

    fn are_reachable(&self, first: NodeIndex, second: NodeIndex) -> bool {
        self.get_host(first).is_reachable() && self.get_host(second).is_reachable()
    }

    fn sample_latency_us(&mut self) -> u64 {
        self.rng.random_range(self.config.max_latency_us / 4..=self.config.max_latency_us)
    }

    fn get_connection_mut(&mut self, first: NodeIndex, second: NodeIndex) -> &mut Connection {
        self.connections.get_mut(&get_connection_key(first, second)).expect("the hosts are neighbors")
    }
}
