//! Messages to and from the peers that share this node's host daemon.
//!
//! Their TCP connection carries the handshake and shows its end. The messages travel in two further streams under its
//! keys: one that the daemon holds back until the preceding records are durable, and one that it delivers at once.

use std::{mem, time::Duration};

use foldhash::HashMap;
use sablewire_host::{Delivery, HostAddress, Session, read_clock_ms};
use sablewire_proto::{
    NodeId,
    wire::{MAX_MESSAGE_BYTES, PeerMessage},
};
use sablewire_switch::{MessageCodec, Output, VerifiedMessage};
use sablewire_transport::{MessageDecoder, MessageEncoder};
use tokio::time::Instant;

use super::{Driver, tracer::Path};
use crate::{
    input::{Candidate, HostRoute, Input},
    limits::MAX_OUTBOX_BYTES,
    outbox::OutboxFull,
};

struct HostedPeer {
    connection_id: u64,
    own_route_id: u64,
    remote: HostRoute,
    /// By `is_ordered`, which is also the lowest bit of a stream's id.
    streams: [(MessageEncoder, MessageDecoder); 2],
    /// The ordered stream until the peer's first frame shows that it has adopted the connection.
    unsent_bytes: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct HostedPeers {
    /// Of the session under which the connections were made.
    address: Option<HostAddress>,
    peers: HashMap<NodeId, HostedPeer>,
    /// By `own_route_id`.
    node_ids: HashMap<u64, NodeId>,
    buffer: Vec<(NodeId, PeerMessage)>,
}

impl HostedPeers {
    pub fn get_address(&self) -> Option<HostAddress> {
        self.address
    }

    pub fn contains(&self, node_id: &NodeId) -> bool {
        self.peers.contains_key(node_id)
    }

    pub fn remove_peer(&mut self, node_id: &NodeId) {
        if let Some(peer) = self.peers.remove(node_id) {
            self.node_ids.remove(&peer.own_route_id);
        }
    }
}

impl HostedPeer {
    fn send_bytes(&self, session: &mut Session, is_ordered: bool, bytes: &[u8]) {
        let HostRoute { address, route_id } = self.remote;
        session.send_bytes(address.session_id, route_id << 1 | u64::from(is_ordered), is_ordered, bytes);
    }

    fn receive_frame(
        &mut self,
        codec: &MessageCodec,
        node_id: NodeId,
        delivery: Delivery,
        bytes: &[u8],
    ) -> anyhow::Result<Vec<VerifiedMessage>> {
        anyhow::ensure!(!delivery.is_reset, "the host daemon has dropped messages that this node left unread");
        let ((_, decoder), mut messages) =
            (&mut self.streams[(delivery.stream_id & 1) as usize], Vec::with_capacity(1));
        decoder.push_ciphertext(bytes)?;
        while let Some(bytes) = decoder.pop_message()? {
            if !bytes.is_empty() {
                messages.push(codec.verify(node_id, PeerMessage::decode(bytes)?)?);
            }
        }
        Ok(messages)
    }
}

impl Driver {
    /// Moves the messages of an adopted connection to the host daemon, if both ends use the same one.
    pub(super) fn add_hosted_peer(&mut self, candidate: &mut Candidate, connection_id: u64) {
        let node_id = candidate.connection.remote_id;
        self.hosted.remove_peer(&node_id);
        let [Some(own), Some(remote)] = candidate.host_routes else { return };
        let Some(session) =
            self.storage.get_host_session().filter(|_| own.address.process_id == remote.address.process_id)
        else {
            return;
        };
        let streams =
            candidate.connection.writer.take_side_streams(MAX_MESSAGE_BYTES).expect("a connection is adopted once");
        let mut peer = HostedPeer { connection_id, own_route_id: own.route_id, remote, streams, unsent_bytes: None };
        // The end that assigns the generation has adopted the connection first. An empty message tells it of the other.
        if candidate.generation.is_some() {
            let (encoder, _) = &mut peer.streams[0];
            encoder.enqueue(&[]);
            let bytes = encoder.encrypt_queue().expect("a new stream has unused nonces");
            peer.send_bytes(session, false, &bytes);
        } else {
            peer.unsent_bytes = Some(Vec::new());
        }
        self.hosted.node_ids.insert(own.route_id, node_id);
        self.hosted.peers.insert(node_id, peer);
    }

    /// Appends the messages that the host daemon has delivered to `inputs`.
    pub(super) fn receive_hosted_messages(&mut self, inputs: &mut Vec<Input>) -> anyhow::Result<()> {
        let address = self.storage.get_host_session().map(|session| session.get_address());
        // The previous session may have lost messages in both directions.
        if mem::replace(&mut self.hosted.address, address) != address {
            self.disconnect_all_peers(&"the host daemon has restarted");
        }
        let Some(session) = self.storage.get_host_session() else { return Ok(()) };
        let (HostedPeers { peers, node_ids, .. }, mut time, mut ready_peers) = (&mut self.hosted, None, Vec::new());
        session.receive_frames(|delivery, bytes| {
            let Some(&node_id) = node_ids.get(&(delivery.stream_id >> 1)) else { return };
            let Some(peer) = peers.get_mut(&node_id).filter(|peer| peer.remote.address.session_id == delivery.source)
            else {
                return;
            };
            let connection_id = peer.connection_id;
            ready_peers.extend(peer.unsent_bytes.take().map(|bytes| (node_id, bytes)));
            let (now, now_ms) = *time.get_or_insert_with(|| (Instant::now(), read_clock_ms()));
            let queued_at =
                now.checked_sub(Duration::from_millis(now_ms.saturating_sub(delivery.queued_at_ms))).unwrap_or(now);
            inputs.push(match peer.receive_frame(&self.network.codec, node_id, delivery, bytes) {
                Ok(messages) => Input::PeerMessages {
                    peer: node_id,
                    connection_id,
                    messages,
                    queued_at,
                    socket_wait: Duration::ZERO,
                    _permits: None,
                },
                Err(error) => {
                    node_ids.remove(&peer.own_route_id);
                    Input::PeerDisconnected { peer: node_id, connection_id, error }
                }
            });
        })?;
        ready_peers.into_iter().for_each(|(node_id, bytes)| peers[&node_id].send_bytes(session, true, &bytes));
        // These messages can acknowledge records whose write the node has slept through.
        self.dispatch_durable_outputs().map(drop)
    }

    /// Hands the host daemon the messages that await only the records that it has. It knows nothing of a standby.
    pub(super) fn send_committed_messages(&mut self) {
        if self.hosted.peers.is_empty() || self.storage.replication.is_active() {
            return;
        }
        let mut messages = mem::take(&mut self.hosted.buffer);
        self.switch.take_committed_messages(|node_id| self.hosted.contains(node_id), &mut messages);
        for (node_id, message) in messages.drain(..) {
            if !self.network.is_isolated() {
                self.send_hosted_message(node_id, message, true);
            }
        }
        self.hosted.buffer = messages;
    }

    /// If `is_ordered`, the peer receives `message` only once every submitted record is durable.
    pub(super) fn send_hosted_message(&mut self, node_id: NodeId, mut message: PeerMessage, is_ordered: bool) {
        let (Some(peer), Some(session)) = (self.hosted.peers.get_mut(&node_id), self.storage.get_host_session()) else {
            return;
        };
        let is_ordered = is_ordered || peer.unsent_bytes.is_some();
        let (encoder, _) = &mut peer.streams[usize::from(is_ordered)];
        self.network.codec.sign(&mut message);
        self.tracer.observe_message(&message, Path::Host { is_ordered });
        encoder.enqueue_value(&message);
        match (encoder.encrypt_queue(), &mut peer.unsent_bytes) {
            (Ok(bytes), None) => peer.send_bytes(session, is_ordered, &bytes),
            (Ok(bytes), Some(unsent_bytes)) if unsent_bytes.len() < MAX_OUTBOX_BYTES => unsent_bytes.extend(bytes),
            (Ok(_), Some(_)) => self.disconnect_peer(node_id, &OutboxFull),
            (Err(error), _) => self.disconnect_peer(node_id, &error),
        }
    }

    /// Ends a cycle of a node with a host daemon. It wakes for a write only if someone awaits one of its outputs.
    pub(super) fn request_host_wake(&mut self, timeout_ms: Option<u64>) {
        let is_awaited = |output: &Output| match output {
            Output::Forward(_) | Output::Reservation(_) => false,
            Output::InvoiceUpdated(_) => self.events.is_enabled(),
            _ => true,
        };
        let reply_sequence = self.committed_replies.front().map(|(sequence, _)| *sequence);
        let awaited = self.switch.find_awaited_sequence(is_awaited).into_iter().chain(reply_sequence).min();
        self.storage.request_host_wake(awaited, timeout_ms);
    }
}
