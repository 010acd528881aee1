//! Messages to and from the peers that the host daemon reaches: those that share it, and those behind a trunk.
//!
//! Their TCP connection carries the handshake, and the messages until their [`HostedStream`] opens. It then shows only
//! its end.

use std::{mem, time::Duration};

use anyhow::anyhow;
use foldhash::HashMap;
use sablewire_host::{DeliveryKind, HostAddress, read_clock_ms};
use sablewire_proto::{NodeId, wire::PeerMessage};
use sablewire_switch::{MessageCodec, Output, VerifiedMessage};
use sablewire_transport::MessageDecoder;
use tokio::time::Instant;

use super::{Driver, hosted_stream::HostedStream, tracer::Path};
use crate::input::{Candidate, Input};

#[derive(Default)]
pub struct HostedPeers {
    /// Of the session under which the connections were made.
    address: Option<HostAddress>,
    streams: HashMap<NodeId, HostedStream>,
    /// By `own_route_id`.
    node_ids: HashMap<u64, NodeId>,
    buffer: Vec<(NodeId, PeerMessage)>,
}

impl HostedPeers {
    pub fn get_address(&self) -> Option<HostAddress> {
        self.address
    }

    /// Returns whether the messages to `node_id` go through the daemon.
    pub fn contains(&self, node_id: &NodeId) -> bool {
        self.streams.get(node_id).is_some_and(HostedStream::is_open)
    }
}

fn verify_messages(
    decoder: &mut MessageDecoder,
    codec: &MessageCodec,
    node_id: NodeId,
) -> anyhow::Result<Vec<VerifiedMessage>> {
    let mut messages = Vec::with_capacity(1);
    while let Some(bytes) = decoder.pop_message()? {
        messages.push(codec.verify(node_id, PeerMessage::decode(bytes)?)?);
    }
    Ok(messages)
}

impl Driver {
    /// Asks the host daemon to carry the messages of an adopted connection. Returns whether it can do so at once.
    pub(super) fn add_hosted_peer(&mut self, candidate: &mut Candidate, connection_id: u64) -> bool {
        let Candidate { connection, host_routes, .. } = candidate;
        self.remove_hosted_peer(&connection.remote_id);
        let ([Some(own), Some(remote)], Some(session)) = (host_routes, self.storage.get_host_session()) else {
            return false;
        };
        let Some(stream) = HostedStream::request(session, connection_id, [own, remote], &mut connection.writer) else {
            return false;
        };
        let is_local = !stream.has_trunk();
        self.hosted.node_ids.insert(own.route_id, connection.remote_id);
        self.hosted.streams.insert(connection.remote_id, stream);
        is_local
    }

    pub(super) fn remove_hosted_peer(&mut self, node_id: &NodeId) {
        let Some(stream) = self.hosted.streams.remove(node_id) else { return };
        self.hosted.node_ids.remove(&stream.own_route_id);
        if let Some(session) = self.storage.get_host_session().filter(|_| stream.has_trunk()) {
            session.close_stream(stream.own_route_id);
        }
    }

    /// Moves the later messages to `node_id` from its socket to the host daemon.
    pub(super) fn open_hosted_stream(&mut self, node_id: NodeId) {
        let stream = self.hosted.streams.get_mut(&node_id).filter(|stream| !stream.is_open());
        if let (Some(stream), Some(session)) = (stream, self.storage.get_host_session()) {
            stream.open(session);
            tracing::debug!(peer = %node_id, has_trunk = stream.has_trunk(), "the host daemon carries the peer's messages");
            self.finish_socket_output(node_id);
        }
    }

    pub(super) fn finish_socket_input(&mut self, node_id: NodeId) {
        match (self.hosted.streams.get_mut(&node_id), self.storage.get_host_session()) {
            (Some(stream), Some(session)) => stream.finish_socket_input(session),
            _ => self.disconnect_peer(node_id, &"the peer expects a stream through the host daemon"),
        }
    }

    /// Appends the messages that the host daemon has delivered to `inputs`.
    pub(super) fn receive_hosted_messages(&mut self, inputs: &mut Vec<Input>) -> anyhow::Result<()> {
        let address = self.storage.get_host_session().map(|session| session.get_address());
        // The previous session may have lost messages in both directions.
        if mem::replace(&mut self.hosted.address, address) != address {
            self.disconnect_all_peers(&"the host daemon has restarted");
        }
        let Some(session) = self.storage.get_host_session() else { return Ok(()) };
        let (HostedPeers { streams, node_ids, .. }, mut time) = (&mut self.hosted, None);
        let (mut opened_peers, mut credited_peers) = (Vec::new(), Vec::new());
        session.receive_frames(|delivery, bytes| {
            let Some(&node_id) = node_ids.get(&(delivery.stream_id >> 1)) else { return };
            let Some(stream) =
                streams.get_mut(&node_id).filter(|stream| stream.destination.session_id == delivery.source)
            else {
                return;
            };
            let connection_id = stream.connection_id;
            let result = match delivery.kind {
                DeliveryKind::Data => stream
                    .receive_bytes(delivery.stream_id, bytes)
                    .and_then(|decoder| verify_messages(decoder, &self.network.codec, node_id)),
                DeliveryKind::Credit(byte_count) => {
                    stream.add_credit(byte_count);
                    return credited_peers.push(node_id);
                }
                DeliveryKind::Reset => {
                    Err(anyhow!("the stream has exceeded a limit of the host daemon, or lost its trunk"))
                }
                DeliveryKind::Opened => return opened_peers.push(node_id),
                DeliveryKind::Silent => return inputs.push(Input::PeerSilent { peer: node_id, connection_id }),
            };
            if stream.is_credit_due() {
                credited_peers.push(node_id);
            }
            let (now, now_ms) = *time.get_or_insert_with(|| (Instant::now(), read_clock_ms()));
            let queued_at =
                now.checked_sub(Duration::from_millis(now_ms.saturating_sub(delivery.queued_at_ms))).unwrap_or(now);
            inputs.push(match result {
                Ok(messages) => Input::PeerMessages {
                    peer: node_id,
                    connection_id,
                    messages,
                    queued_at,
                    socket_wait: Duration::ZERO,
                    _permits: None,
                },
                Err(error) => {
                    node_ids.remove(&stream.own_route_id);
                    Input::PeerDisconnected { peer: node_id, connection_id, error }
                }
            });
        })?;
        for node_id in credited_peers {
            streams.get_mut(&node_id).expect("no stream was removed").exchange_credit(session);
        }
        if !self.network.is_isolated() {
            opened_peers.into_iter().for_each(|node_id| self.open_hosted_stream(node_id));
        }
        // These messages can acknowledge records whose write the node has slept through.
        self.dispatch_durable_outputs().map(drop)
    }

    /// Hands the host daemon the messages that await only the records that it has. It knows nothing of a standby.
    pub(super) fn send_committed_messages(&mut self) {
        if self.hosted.streams.is_empty() || self.storage.replication.is_active() {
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
        let (Some(stream), Some(session)) = (self.hosted.streams.get_mut(&node_id), self.storage.get_host_session())
        else {
            return;
        };
        self.network.codec.sign(&mut message);
        self.tracer.observe_message(&message, Path::Host { is_ordered });
        if let Err(error) = stream.send_message(session, &message, is_ordered) {
            self.disconnect_peer(node_id, &error);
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
