//! Messages to and from the peers that the host daemon reaches: those that share it, and those behind a trunk.
//!
//! Their TCP connection carries the handshake, and the messages until their [`HostedStream`] opens. It then shows only
//! its end.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use anyhow::anyhow;
use foldhash::HashMap;
use sablewire_host::{DeliveryKind, HostAddress, HostedStream, read_clock_ms};
use sablewire_proto::{NodeId, wire::PeerMessage};
use sablewire_switch::{MessageCodec, OnionSecrets, Output};
use tokio::time::Instant;

use super::{
    Driver,
    shared_batch::{BatchItem, SharedBatch},
    tracer::Path,
};
use crate::{
    input::{Candidate, Input},
    limits::MAX_INPUT_COUNT,
};

/// A buffer frees the capacity that a larger burst has left.
const MAX_RETAINED_MESSAGE_COUNT: usize = 1024;
/// Each has at most one ring of input. With only two, the workers would idle whenever one has few adds.
const MAX_SHARED_BATCH_COUNT: usize = 4;

/// A delivery that is not verified yet.
enum Arrival {
    Message { peer: NodeId, connection_id: u64, queued_at: Instant, message: PeerMessage },
    Notice(Input),
}

struct OutgoingMessage {
    peer: NodeId,
    message: PeerMessage,
    is_ordered: bool,
}

#[derive(Default)]
pub struct HostedPeers {
    /// Of the session under which the connections were made.
    address: Option<HostAddress>,
    streams: HashMap<NodeId, HostedStream>,
    /// By `own_route_id`.
    node_ids: HashMap<u64, NodeId>,
    arrivals: Vec<Arrival>,
    /// The arrivals that workers verify while the driver handles earlier ones, oldest first.
    shared_arrivals: VecDeque<Arc<SharedBatch<Arrival>>>,
    committed_messages: Vec<(NodeId, PeerMessage)>,
    outgoing_messages: Vec<OutgoingMessage>,
}

impl HostedPeers {
    pub fn get_address(&self) -> Option<HostAddress> {
        self.address
    }

    /// Returns whether the messages to `node_id` go through the daemon.
    pub fn contains(&self, node_id: &NodeId) -> bool {
        self.streams.get(node_id).is_some_and(HostedStream::is_open)
    }

    /// Returns whether the next cycle has input without a further delivery.
    pub fn has_shared_batch(&self) -> bool {
        !self.shared_arrivals.is_empty()
    }

    /// If `is_ordered`, the peer receives `message` only once every submitted record is durable.
    pub fn queue_message(&mut self, peer: NodeId, message: PeerMessage, is_ordered: bool) {
        self.outgoing_messages.push(OutgoingMessage { peer, message, is_ordered });
    }
}

impl BatchItem for Arrival {
    type Output = Input;

    fn count_operations(&self) -> usize {
        match self {
            Self::Message { message: PeerMessage::Update(update), .. } => 1 + update.routing.len(),
            Self::Message { message: PeerMessage::Release { .. }, .. } => 1,
            _ => 0,
        }
    }

    fn process_items(arrivals: &mut Vec<Self>, codec: &MessageCodec, inputs: &mut Vec<Input>) {
        let mut secrets = codec.compute_onion_secrets(arrivals.iter().filter_map(Self::get_message));
        inputs.extend(arrivals.drain(..).map(|arrival| arrival.verify(codec, &mut secrets)));
    }
}

impl Arrival {
    fn get_message(&self) -> Option<&PeerMessage> {
        if let Self::Message { message, .. } = self { Some(message) } else { None }
    }

    fn verify(self, codec: &MessageCodec, secrets: &mut OnionSecrets) -> Input {
        match self {
            Self::Message { peer, connection_id, queued_at, message } => {
                match codec.verify_with_secrets(peer, message, secrets) {
                    Ok(message) => Input::PeerMessages {
                        peer,
                        connection_id,
                        messages: vec![message],
                        queued_at,
                        socket_wait: Duration::ZERO,
                        _permits: None,
                    },
                    Err(error) => Input::PeerDisconnected { peer, connection_id, error: error.into() },
                }
            }
            Self::Notice(input) => input,
        }
    }
}

impl BatchItem for OutgoingMessage {
    type Output = Self;

    fn count_operations(&self) -> usize {
        matches!(self.message, PeerMessage::Update(_) | PeerMessage::Release { .. }).into()
    }

    fn process_items(messages: &mut Vec<Self>, codec: &MessageCodec, signed_messages: &mut Vec<Self>) {
        messages.iter_mut().for_each(|outgoing| codec.sign(&mut outgoing.message));
        signed_messages.append(messages);
    }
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

    /// Appends the messages that the host daemon has delivered to `inputs`. Workers verify a large batch for a later cycle.
    pub(super) fn receive_hosted_messages(&mut self, inputs: &mut Vec<Input>) -> anyhow::Result<()> {
        let address = self.storage.get_host_session().map(|session| session.get_address());
        // The previous session may have lost messages in both directions.
        if mem::replace(&mut self.hosted.address, address) != address {
            self.hosted.shared_arrivals.clear();
            self.disconnect_all_peers(&"the host daemon has restarted");
        }
        if address.is_none() {
            return Ok(());
        }
        if self.hosted.shared_arrivals.len() < MAX_SHARED_BATCH_COUNT {
            self.read_deliveries()?;
        }
        let HostedPeers { arrivals, shared_arrivals, .. } = &mut self.hosted;
        let has_earlier_batch = !shared_arrivals.is_empty();
        let new_batch = SharedBatch::start(&self.network, arrivals, shared_arrivals);
        shared_arrivals.extend(new_batch);
        Arrival::process_items(arrivals, &self.network.codec, inputs);
        // The driver verifies only when it has nothing else to do, and one chunk at a time.
        while let Some(batch) = shared_arrivals.front().filter(|_| has_earlier_batch)
            && inputs.len() < MAX_INPUT_COUNT
            && (batch.is_finished()
                || self.network.workers.count_threads() == 0
                || (inputs.is_empty() && !batch.process_next_chunk()))
        {
            batch.finish(inputs);
            shared_arrivals.pop_front();
        }
        arrivals.shrink_to(MAX_RETAINED_MESSAGE_COUNT);
        // These messages can acknowledge records whose write the node has slept through.
        self.dispatch_durable_outputs().map(drop)
    }

    fn read_deliveries(&mut self) -> anyhow::Result<()> {
        let Some(session) = self.storage.get_host_session() else { return Ok(()) };
        let (HostedPeers { streams, node_ids, arrivals, .. }, mut time) = (&mut self.hosted, None);
        let (mut opened_peers, mut credited_peers) = (Vec::new(), Vec::new());
        session.receive_frames(|delivery, bytes| {
            let Some(&peer) = node_ids.get(&(delivery.stream_id >> 1)) else { return };
            let Some(stream) = streams.get_mut(&peer).filter(|stream| stream.destination.session_id == delivery.source)
            else {
                return;
            };
            let (connection_id, mut result) = (stream.connection_id, Ok(()));
            match delivery.kind {
                DeliveryKind::Data => {
                    let (now, now_ms) = *time.get_or_insert_with(|| (Instant::now(), read_clock_ms()));
                    let delay = Duration::from_millis(now_ms.saturating_sub(delivery.queued_at_ms));
                    let queued_at = now.checked_sub(delay).unwrap_or(now);
                    result = stream.receive_bytes(delivery.stream_id, bytes, |message| {
                        arrivals.push(Arrival::Message { peer, connection_id, queued_at, message });
                    });
                    credited_peers.extend(stream.is_credit_due().then_some(peer));
                }
                DeliveryKind::Credit(byte_count) => {
                    stream.add_credit(byte_count);
                    credited_peers.push(peer);
                }
                DeliveryKind::Reset => {
                    result = Err(anyhow!("the stream has exceeded a limit of the host daemon, or lost its trunk"));
                }
                DeliveryKind::Opened => opened_peers.push(peer),
                DeliveryKind::Silent => arrivals.push(Arrival::Notice(Input::PeerSilent { peer, connection_id })),
            }
            if let Err(error) = result {
                node_ids.remove(&stream.own_route_id);
                arrivals.push(Arrival::Notice(Input::PeerDisconnected { peer, connection_id, error }));
            }
        })?;
        for peer in credited_peers {
            streams.get_mut(&peer).expect("no stream was removed").exchange_credit(session);
        }
        if !self.network.is_isolated() {
            opened_peers.into_iter().for_each(|peer| self.open_hosted_stream(peer));
        }
        Ok(())
    }

    /// Takes the messages that await only the records that the host daemon has. It knows nothing of a standby.
    pub(super) fn queue_committed_messages(&mut self) {
        if self.hosted.streams.is_empty() || self.storage.replication.is_active() {
            return;
        }
        let mut messages = mem::take(&mut self.hosted.committed_messages);
        self.switch.take_committed_messages(|node_id| self.hosted.contains(node_id), &mut messages);
        for (node_id, message) in messages.drain(..) {
            if !self.network.is_isolated() {
                self.hosted.queue_message(node_id, message, true);
            }
        }
        self.hosted.committed_messages = messages;
    }

    /// Signs the queued messages, and hands the host daemon one frame for each peer and lane.
    pub(super) fn send_hosted_messages(&mut self) {
        let HostedPeers { streams, outgoing_messages: messages, .. } = &mut self.hosted;
        let Some(session) = self.storage.get_host_session().filter(|_| !messages.is_empty()) else {
            return messages.clear();
        };
        match SharedBatch::start(&self.network, messages, &VecDeque::new()) {
            Some(batch) => batch.finish(messages),
            None => messages.iter_mut().for_each(|outgoing| self.network.codec.sign(&mut outgoing.message)),
        }
        let mut errors = Vec::new();
        for OutgoingMessage { peer, message, is_ordered } in &*messages {
            self.tracer.observe_message(message, Path::Host { is_ordered: *is_ordered });
            let result = streams.get_mut(peer).map(|stream| stream.enqueue_message(session, message, *is_ordered));
            errors.extend(result.and_then(Result::err).map(|error| (*peer, error)));
        }
        for OutgoingMessage { peer, .. } in messages.drain(..) {
            let result = streams.get_mut(&peer).map(|stream| stream.flush_messages(session));
            errors.extend(result.and_then(Result::err).map(|error| (peer, error)));
        }
        messages.shrink_to(MAX_RETAINED_MESSAGE_COUNT);
        errors.into_iter().for_each(|(peer, error)| self.disconnect_peer(peer, &error));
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
