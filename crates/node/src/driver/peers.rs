//! Keeps one connection to each channel peer, accepts one from each former peer, and has none to anyone else.
//!
//! A node that starts dials all its peers at once, so redials to one that refuses connections can back off without
//! delaying its recovery. Nothing announces the end of a network outage, so redials to an unreachable peer do not.
//!
//! Machines with a host daemon lose thousands of connections at once. In a large network their nodes therefore spread the
//! redials, whose packets would otherwise cause the next loss. See journal/global-runs.md.

use std::{collections::BTreeSet, fmt::Display, sync::Arc, time::Duration};

use foldhash::HashMap;
use sablewire_proto::{NodeId, Timestamp};
use sablewire_switch::ConnectError;
use tokio::task::AbortHandle;

use super::{Driver, tracer::Path};
use crate::{
    connection::{PeerAccess, QueuedMessage},
    input::{Candidate, Generation},
    outbox::ConnectionHandle,
};

/// The delay before each consecutive dial. The last one repeats.
const REDIAL_DELAYS_MS: [u64; 6] = [20, 200, 500, 1000, 2000, 5000];
/// An unreachable peer is dialled without backoff until it has been disconnected for this long.
const URGENT_DIAL_PERIOD_MS: u64 = 600_000;
/// A connection that ends sooner resets the backoff only if it had a usable channel.
const STABLE_CONNECTION_MS: u64 = 1000;
/// A connection that ends sooner is not followed by the shortest delay, which limits the rate of handshakes.
const BRIEF_CONNECTION_MS: u64 = 100;
/// Up to this many nodes, redials are not spread.
const MAX_UNSPREAD_NODE_COUNT: usize = 2000;
const NODES_PER_SPREAD_MS: usize = 10;
const MAX_SPREAD_MS: u64 = 2000;
/// The handshakes of this many dials take one thread over 100 ms.
const MIN_WORKER_DIAL_COUNT: usize = 500;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum DialState {
    /// The peer is connected, or the graph does not have its address yet.
    #[default]
    Idle,
    Scheduled(Timestamp),
    Running,
}

#[derive(Default)]
struct Peer {
    connection: Option<ConnectionHandle<Option<QueuedMessage>>>,
    connected_at: Timestamp,
    disconnected_at: Timestamp,
    /// Of the last adopted connection, if the peer assigns it.
    generation: Option<Generation>,
    dial_state: DialState,
    /// Of the latest dial.
    dial_address: Option<String>,
    dial_task: Option<AbortHandle>,
    redial_count: usize,
    /// The switch needs the connection. Otherwise only the peer dials.
    is_needed: bool,
    /// The task that answers a superseded process of the peer.
    refusal: Option<AbortHandle>,
}

impl Peer {
    fn is_dial_urgent(&self, now: Timestamp) -> bool {
        now.ms_since(self.disconnected_at) < URGENT_DIAL_PERIOD_MS
    }
}

pub struct PeerTable {
    peers: HashMap<NodeId, Peer>,
    dial_queue: BTreeSet<(Timestamp, NodeId)>,
    last_generation: Generation,
    /// Each redial waits up to this much longer, and an unanswered TCP attempt twice that.
    spread_ms: u64,
}

impl PeerTable {
    pub fn new() -> Self {
        let last_generation = Generation { process_nonce: rand::random(), connection_id: 0 };
        Self { peers: HashMap::default(), dial_queue: BTreeSet::new(), last_generation, spread_ms: 0 }
    }

    pub fn get_next_dial_time(&self) -> Option<Timestamp> {
        self.dial_queue.first().map(|(time, _)| *time)
    }

    pub fn get_connection(&self, node_id: &NodeId) -> Option<&ConnectionHandle<Option<QueuedMessage>>> {
        self.peers.get(node_id)?.connection.as_ref()
    }

    pub fn is_current_connection(&self, node_id: &NodeId, connection_id: u64) -> bool {
        self.get_connection(node_id).is_some_and(|connection| connection.id == connection_id)
    }

    fn schedule_dial(&mut self, node_id: NodeId, now: Timestamp, is_redial: bool) {
        let Some(peer @ Peer { connection: None, dial_state: DialState::Idle, is_needed: true, .. }) =
            self.peers.get_mut(&node_id)
        else {
            return;
        };
        let mut time = now;
        if is_redial {
            let delay_ms = REDIAL_DELAYS_MS[peer.redial_count];
            time = now.add_ms(rand::random_range(delay_ms / 2..=delay_ms + self.spread_ms));
            peer.redial_count = (peer.redial_count + 1).min(REDIAL_DELAYS_MS.len() - 1);
        }
        peer.dial_state = DialState::Scheduled(time);
        self.dial_queue.insert((time, node_id));
    }

    pub fn schedule_replacement_dial(&mut self, node_id: NodeId, now: Timestamp) {
        if let Some(peer) = self.peers.get_mut(&node_id).filter(|peer| peer.dial_state == DialState::Idle) {
            peer.dial_state = DialState::Scheduled(now);
            self.dial_queue.insert((now, node_id));
        }
    }

    fn cancel_scheduled_dial(&mut self, node_id: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node_id)
            && let DialState::Scheduled(time) = peer.dial_state
        {
            peer.dial_state = DialState::Idle;
            self.dial_queue.remove(&(time, node_id));
        }
    }
}

impl Driver {
    pub(super) fn update_peer_table(&mut self) {
        let node_count = self.graph.get_client().estimate_node_count();
        self.ledger.get_client().set_node_count(node_count);
        if self.storage.has_host() {
            let spread_ms = node_count.saturating_sub(MAX_UNSPREAD_NODE_COUNT) / NODES_PER_SPREAD_MS;
            self.peers.spread_ms = MAX_SPREAD_MS.min(spread_ms as u64);
        }
        let mut channel_peers = self.switch.list_channel_peers();
        channel_peers.extend(self.switch.list_closing_peers().map(|node_id| (node_id, true)));
        let host_address = self.hosted.get_address();
        let grant = self.switch.get_grant().filter(|_| host_address.is_some() || !self.storage.has_host()).cloned();
        let trunk = self.storage.get_host_session().and_then(|session| session.get_trunk_endpoint().cloned());
        *self.network.access.lock().unwrap() =
            PeerAccess { grant, peers: channel_peers.keys().copied().collect(), host_address, trunk };
        let former_peers =
            self.peers.peers.iter().filter(|(node_id, peer)| channel_peers.get(node_id) < Some(&peer.is_needed));
        for node_id in former_peers.map(|(node_id, _)| *node_id).collect::<Vec<_>>() {
            self.remove_peer(node_id, &"no channel is open");
        }
        for (node_id, is_needed) in channel_peers {
            self.peers
                .peers
                .entry(node_id)
                .or_insert(Peer { disconnected_at: self.now, ..Peer::default() })
                .is_needed = is_needed;
            self.restart_outdated_dial(node_id);
            self.peers.schedule_dial(node_id, self.now, false);
        }
    }

    /// A peer's new address waits neither for the timeout of a dial to its old one, nor for the backoff after that.
    fn restart_outdated_dial(&mut self, node_id: NodeId) {
        let peer = self.peers.peers.get_mut(&node_id).expect("the caller has added the peer");
        let has_moved =
            |address: &mut String| self.switch.find_node(&node_id).is_some_and(|node| node.address != *address);
        if peer.dial_state != DialState::Idle && peer.dial_address.take_if(has_moved).is_some() {
            peer.redial_count = 0;
            if let Some(task) = peer.dial_task.take() {
                task.abort();
                peer.dial_state = DialState::Idle;
            }
            self.peers.cancel_scheduled_dial(node_id);
            self.peers.schedule_replacement_dial(node_id, self.now);
        }
    }

    /// The end of the cycle dials them again, without backoff.
    pub(super) fn disconnect_all_peers(&mut self, reason: &dyn Display) {
        for node_id in self.peers.peers.keys().copied().collect::<Vec<_>>() {
            self.remove_peer(node_id, reason);
        }
        self.has_topology_changed = true;
    }

    fn remove_peer(&mut self, node_id: NodeId, reason: &dyn Display) {
        self.disconnect_peer(node_id, reason);
        self.peers.cancel_scheduled_dial(node_id);
        self.peers.peers.remove(&node_id);
    }

    pub(super) fn start_due_dials(&mut self) {
        let mut due_dials = self.peers.dial_queue.iter().take_while(|(time, _)| *time <= self.now);
        if self.peers.dial_queue.len() >= MIN_WORKER_DIAL_COUNT && due_dials.nth(MIN_WORKER_DIAL_COUNT - 1).is_some() {
            self.worker_demand.expect_load(self.now);
        }
        while let Some(&(time, node_id)) = self.peers.dial_queue.first()
            && time <= self.now
        {
            self.peers.dial_queue.pop_first();
            let peer = self.peers.peers.get_mut(&node_id).expect("remove_peer cancels the peer's dial");
            peer.dial_state = DialState::Idle;
            if let Some(node) = self.switch.find_node(&node_id).filter(|_| !self.network.is_isolated()) {
                peer.dial_state = DialState::Running;
                let is_urgent = peer.is_dial_urgent(self.now);
                let retry_delay = is_urgent.then_some(Duration::from_millis(2 * self.peers.spread_ms));
                let dial = Arc::clone(&self.network).dial_peer(node_id, node.address.clone(), retry_delay);
                peer.dial_address = Some(node.address);
                peer.dial_task = Some(tokio::spawn(self.network.workers.distribute_task(dial)).abort_handle());
            }
        }
    }

    pub(super) fn end_dial(&mut self, node_id: NodeId, is_unreachable: bool) {
        if let Some(peer) = self.peers.peers.get_mut(&node_id).filter(|peer| peer.dial_state == DialState::Running) {
            peer.dial_state = DialState::Idle;
            // A handle would keep the memory of the finished task.
            peer.dial_task = None;
            if is_unreachable && peer.is_dial_urgent(self.now) {
                peer.redial_count = 1;
            }
            self.peers.schedule_dial(node_id, self.now, true);
        }
    }

    pub(super) fn adopt_connection(&mut self, mut candidate: Box<Candidate>) {
        let node_id = candidate.connection.remote_id;
        let Some(peer) = self.peers.peers.get_mut(&node_id) else {
            return tracing::debug!(peer = %node_id, "refused a connection from a node without a channel");
        };
        if candidate.generation.zip(peer.generation).is_some_and(|(offered, current)| offered.is_older_than(current))
            || candidate.host_routes[0].as_ref().is_some_and(|route| Some(route.address) != self.hosted.get_address())
        {
            return;
        }
        if let Err(error) = self.switch.handle_peer_connected(node_id, &candidate.grant) {
            tracing::debug!(peer = %node_id, %error, "refused a connection");
            if let ConnectError::Superseded(grant) = error {
                let task = tokio::spawn(Arc::clone(&self.network).refuse_peer(candidate, grant));
                peer.refusal.replace(task.abort_handle()).iter().for_each(AbortHandle::abort);
            }
            return;
        }
        self.peers.last_generation.connection_id += 1;
        let connection_id = self.peers.last_generation.connection_id;
        if candidate.generation.is_none() {
            candidate.connection.writer.enqueue_value(&self.peers.last_generation);
        }
        (peer.generation, peer.connected_at) = (candidate.generation, self.now);
        let is_co_hosted = self.add_hosted_peer(&mut candidate, connection_id);
        let serve = |outbox| Arc::clone(&self.network).serve_peer(candidate, connection_id, outbox);
        let peer = self.peers.peers.get_mut(&node_id).expect("the peer was just found");
        peer.connection = Some(ConnectionHandle::spawn(connection_id, &self.network.workers, serve));
        // The end that assigns the generations would replace this connection with that of its own dial, and repeat the session.
        if let Some(task) = peer.dial_task.take_if(|_| peer.generation.is_none()) {
            task.abort();
            peer.dial_state = DialState::Idle;
        }
        self.peers.cancel_scheduled_dial(node_id);
        tracing::info!(peer = %node_id, "peer connected");
        if is_co_hosted {
            self.open_hosted_stream(node_id);
        }
    }

    pub(super) fn disconnect_peer(&mut self, node_id: NodeId, reason: &dyn Display) {
        let Some(peer) = self.peers.peers.get_mut(&node_id) else { return };
        if peer.connection.take().is_none() {
            return;
        }
        peer.disconnected_at = self.now;
        let duration_ms = self.now.ms_since(peer.connected_at);
        if duration_ms >= STABLE_CONNECTION_MS || self.switch.has_active_session(&node_id) {
            peer.redial_count = usize::from(duration_ms < BRIEF_CONNECTION_MS);
        }
        self.peers.schedule_dial(node_id, self.now, true);
        self.remove_hosted_peer(&node_id);
        self.switch.handle_peer_disconnected(node_id);
        tracing::info!(peer = %node_id, %reason, "peer disconnected");
    }

    pub(super) fn send_to_peer(&mut self, node_id: NodeId, message: QueuedMessage) {
        self.tracer.observe_message(&message.1, Path::Socket);
        let length = borsh::object_length(&message.1).expect("a PeerMessage is serializable");
        self.queue_socket_output(node_id, Some(message), length);
    }

    /// Tells the peer that later messages come through the host daemon.
    pub(super) fn finish_socket_output(&mut self, node_id: NodeId) {
        self.queue_socket_output(node_id, None, 0);
    }

    fn queue_socket_output(&mut self, node_id: NodeId, output: Option<QueuedMessage>, length: usize) {
        if let Some(Err(error)) = self.peers.get_connection(&node_id).map(|connection| connection.send(output, length))
        {
            self.disconnect_peer(node_id, &error);
        }
    }
}
