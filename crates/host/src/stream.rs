//! The messages of one peer connection that travel through the host daemon, and through a trunk if the peer has another.
//!
//! Once the daemon can carry them, a node sends an empty last message on its TCP connection. The other node gives it
//! credit only after that message, so nothing overtakes what TCP still carries.
//!
//! The stream has two lanes under the connection's keys: one that the daemon holds back until the preceding records are
//! durable, and one that it delivers at once.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::wire::{MAX_MESSAGE_BYTES, PeerMessage};
use sablewire_transport::{MessageDecoder, MessageEncoder, MessageWriter};

use crate::{
    Session,
    protocol::{HostAddress, MAX_PAYLOAD_BYTES, STREAM_WINDOW_BYTES, StreamAddress, TRUNK_SESSION_ID, TrunkEndpoint},
};

/// Of the messages that await credit.
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// The node returns credit in portions of this size.
const CREDIT_PORTION_BYTES: usize = STREAM_WINDOW_BYTES as usize / 8;
const _: () = assert!(2 * MAX_MESSAGE_BYTES + CREDIT_PORTION_BYTES <= STREAM_WINDOW_BYTES as usize);

/// Where a node with a host daemon receives the messages of one connection.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct HostRoute {
    pub address: HostAddress,
    /// 63 random bits.
    pub route_id: u64,
    pub trunk: Option<TrunkEndpoint>,
}

pub struct HostedStream {
    pub connection_id: u64,
    pub own_route_id: u64,
    /// What this node's frames name. Its `session_id` is also the source of the peer's frames.
    pub destination: StreamAddress,
    /// By `is_ordered`, which is also the lowest bit of a frame's `stream_id`.
    lanes: [(MessageEncoder, MessageDecoder); 2],
    /// This node sends through the daemon.
    is_open: bool,
    has_peer_left_socket: bool,
    send_credit: usize,
    /// Since this node last gave credit.
    received_bytes: usize,
    /// The encrypted messages that await credit, each with its lane.
    unsent_messages: VecDeque<(bool, Vec<u8>)>,
    unsent_bytes: usize,
}

impl HostedStream {
    /// Returns `None` unless both nodes use one daemon, or both daemons have trunks.
    pub fn request(
        session: &mut Session,
        connection_id: u64,
        [own, remote]: [&HostRoute; 2],
        writer: &mut MessageWriter,
    ) -> Option<Self> {
        let mut destination = StreamAddress { session_id: remote.address.session_id, route_id: remote.route_id };
        if own.address.process_id != remote.address.process_id {
            session.open_stream(own.route_id, destination, own.trunk.as_ref().and(remote.trunk.as_ref())?);
            destination = StreamAddress { session_id: TRUNK_SESSION_ID, route_id: own.route_id };
        } else if destination.session_id == TRUNK_SESSION_ID {
            return None;
        }
        Some(Self {
            connection_id,
            own_route_id: own.route_id,
            destination,
            lanes: writer.take_side_streams(MAX_MESSAGE_BYTES).expect("a connection is adopted once"),
            is_open: false,
            has_peer_left_socket: false,
            send_credit: 0,
            received_bytes: 0,
            unsent_messages: VecDeque::new(),
            unsent_bytes: 0,
        })
    }

    pub fn has_trunk(&self) -> bool {
        self.destination.session_id == TRUNK_SESSION_ID
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// The caller sends the last message on the TCP connection.
    pub fn open(&mut self, session: &mut Session) {
        self.is_open = true;
        self.send_first_credit(session);
    }

    /// Call it once the switch has handled the peer's last message from the TCP connection.
    pub fn finish_socket_input(&mut self, session: &mut Session) {
        self.has_peer_left_socket = true;
        self.send_first_credit(session);
    }

    fn send_first_credit(&self, session: &mut Session) {
        if self.is_open && self.has_peer_left_socket {
            session.send_credit(self.destination.session_id, self.get_stream_id(false), STREAM_WINDOW_BYTES);
        }
    }

    fn get_stream_id(&self, lane: bool) -> u64 {
        self.destination.route_id << 1 | u64::from(lane)
    }

    /// If `is_ordered`, the peer receives `message` only once every submitted record is durable. Messages share a frame
    /// until [`Self::flush_messages`].
    pub fn enqueue_message(
        &mut self,
        session: &mut Session,
        message: &PeerMessage,
        is_ordered: bool,
    ) -> anyhow::Result<()> {
        let (encoder, _) = &mut self.lanes[usize::from(is_ordered)];
        encoder.enqueue_value(message);
        if encoder.count_queued_bytes() < MAX_PAYLOAD_BYTES { Ok(()) } else { self.flush_lane(session, is_ordered) }
    }

    pub fn flush_messages(&mut self, session: &mut Session) -> anyhow::Result<()> {
        [false, true].into_iter().try_for_each(|is_ordered| self.flush_lane(session, is_ordered))
    }

    fn flush_lane(&mut self, session: &mut Session, is_ordered: bool) -> anyhow::Result<()> {
        let (encoder, _) = &mut self.lanes[usize::from(is_ordered)];
        if encoder.count_queued_bytes() == 0 {
            return Ok(());
        }
        let bytes = encoder.encrypt_queue()?;
        if self.unsent_messages.is_empty() && bytes.len() <= self.send_credit {
            self.send_credit -= bytes.len();
            session.send_bytes(self.destination.session_id, self.get_stream_id(is_ordered), is_ordered, &bytes);
        } else {
            anyhow::ensure!(self.unsent_bytes < MAX_UNSENT_BYTES, "the peer has left {MAX_UNSENT_BYTES} bytes unread");
            self.unsent_bytes += bytes.len();
            self.unsent_messages.push_back((is_ordered, bytes));
        }
        Ok(())
    }

    /// Passes each message that `bytes` complete to `handle`. After an error, close the connection.
    pub fn receive_bytes(
        &mut self,
        stream_id: u64,
        bytes: &[u8],
        mut handle: impl FnMut(PeerMessage),
    ) -> anyhow::Result<()> {
        let (_, decoder) = &mut self.lanes[(stream_id & 1) as usize];
        decoder.push_ciphertext(bytes)?;
        self.received_bytes += bytes.len();
        while let Some(bytes) = decoder.pop_message()? {
            handle(PeerMessage::decode(bytes)?);
        }
        Ok(())
    }

    pub fn has_credit(&self) -> bool {
        self.send_credit > 0
    }

    pub fn add_credit(&mut self, byte_count: u32) {
        self.send_credit = self.send_credit.saturating_add(byte_count as usize);
    }

    /// Returns whether the peer is owed credit.
    pub fn is_credit_due(&self) -> bool {
        self.received_bytes >= CREDIT_PORTION_BYTES
    }

    /// Returns credit for the received bytes, and sends the messages for which credit has arrived.
    pub fn exchange_credit(&mut self, session: &mut Session) {
        let destination = self.destination.session_id;
        if self.is_credit_due() {
            session.send_credit(
                destination,
                self.get_stream_id(false),
                std::mem::take(&mut self.received_bytes) as u32,
            );
        }
        let previous_bytes = self.unsent_bytes;
        while self.unsent_messages.front().is_some_and(|(_, bytes)| bytes.len() <= self.send_credit)
            && let Some((lane, bytes)) = self.unsent_messages.pop_front()
        {
            self.send_credit -= bytes.len();
            self.unsent_bytes -= bytes.len();
            session.send_bytes(destination, self.get_stream_id(lane), true, &bytes);
        }
        // The switch may already treat these messages as sent, so no later one may overtake them.
        if self.unsent_bytes < previous_bytes {
            session.send_fence();
        }
        if self.unsent_messages.is_empty() {
            self.unsent_messages = VecDeque::new();
        }
    }
}
