//! The streams of one trunk, with their credit. No socket I/O.
//!
//! Each message of a trunk holds whole frames in the layout of [`crate::ring::write_frame`], with a [`TrunkFrame`] as
//! the header. An empty message is a heartbeat. Frames grow as [`sablewire_proto::extension`] describes, except `Data`.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use rand::seq::IteratorRandom;
use sablewire_proto::extension::decode_message;

use crate::{
    protocol::{
        Delivery, DeliveryKind, MAX_PAYLOAD_BYTES, STREAM_WINDOW_BYTES, StreamAddress, TRUNK_SESSION_ID, read_clock_ms,
    },
    ring::{build_data_error, split_frames},
    server::{backlog::Backlog, mailbox::Mailbox},
};

/// Beyond it, the node with the most bytes that await the socket loses its streams on this trunk.
const MAX_BACKLOG_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum TrunkFrame {
    /// The node at `source` has asked for a stream to `destination`. It is answered once, if that node has asked too.
    Open {
        destination: StreamAddress,
        source: StreamAddress,
    } = 0,
    /// `stream_bit` is the lowest bit of the nodes' `stream_id`.
    Data {
        destination: StreamAddress,
        stream_bit: bool,
    } = 1,
    Credit {
        destination: StreamAddress,
        byte_count: u32,
    } = 2,
}

/// What a node of this daemon has asked for.
pub struct StreamRequest {
    pub remote: StreamAddress,
    /// Where the node's peer says that the remote daemon listens.
    pub dial_address: String,
    pub tail_id: u64,
    pub mailbox: Arc<Mailbox>,
}

struct Stream {
    request: StreamRequest,
    /// The bytes that may still pass, by [`Flow`]. `None` until the stream opens.
    credits: Option<[u32; 2]>,
}

#[derive(Clone, Copy)]
enum Flow {
    Outgoing,
    Incoming,
}

pub struct StreamTable {
    /// By the end on this host.
    streams: HashMap<StreamAddress, Stream>,
    /// By tail id. `None` without a connection.
    backlog: Option<Backlog<TrunkFrame>>,
    /// Since the start of the last connection.
    has_opened_stream: bool,
    /// The nodes that have new deliveries, and must be woken.
    pub recipients: Vec<Arc<Mailbox>>,
}

impl Stream {
    /// Returns whether the stream is open, and stays within its credit and its window with this frame.
    fn apply_frame(&mut self, flow: Flow, kind: DeliveryKind, payload_bytes: usize) -> bool {
        let Some(credits) = &mut self.credits else { return false };
        let (index, result) = match kind {
            DeliveryKind::Credit(byte_count) => (1 - flow as usize, credits[1 - flow as usize].checked_add(byte_count)),
            _ => (flow as usize, credits[flow as usize].checked_sub(payload_bytes as u32)),
        };
        let result = result.filter(|credit| *credit <= STREAM_WINDOW_BYTES && *credit != credits[index]);
        result.map(|credit| credits[index] = credit).is_some()
    }

    /// Each stream has its own turn in the mailbox, and so its own limit.
    fn deliver_frame(&self, stream_id: u64, kind: DeliveryKind, queued_at_ms: u64, payload: &[u8]) -> Arc<Mailbox> {
        let delivery = Delivery { source: TRUNK_SESSION_ID, stream_id, queued_at_ms, kind };
        self.request.mailbox.deliver_frame(stream_id >> 1, delivery, payload);
        Arc::clone(&self.request.mailbox)
    }

    fn deliver_notice(&self, local: StreamAddress, kind: DeliveryKind) -> Arc<Mailbox> {
        self.deliver_frame(local.route_id << 1, kind, read_clock_ms(), &[])
    }
}

impl StreamTable {
    pub fn new() -> Self {
        Self { streams: HashMap::default(), backlog: None, has_opened_stream: false, recipients: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn has_opened_stream(&self) -> bool {
        self.has_opened_stream
    }

    /// The choice is random, so that a peer that gives a wrong address for this host only delays the trunk.
    pub fn choose_dial_address(&self) -> Option<String> {
        self.streams.values().choose(&mut rand::rng()).map(|stream| stream.request.dial_address.clone())
    }

    pub fn add_stream(&mut self, local: StreamAddress, request: StreamRequest) {
        self.streams.insert(local, Stream { request, credits: None });
        self.send_open(local);
    }

    pub fn remove_stream(&mut self, local: &StreamAddress) {
        self.streams.remove(local);
    }

    pub fn start_connection(&mut self) {
        (self.backlog, self.has_opened_stream) = (Some(Backlog::new()), false);
        Vec::from_iter(self.streams.keys().copied()).into_iter().for_each(|local| self.send_open(local));
    }

    /// Resets the open streams. The others have lost nothing, and await the next connection.
    pub fn end_connection(&mut self) {
        self.backlog = None;
        self.reset_streams(|stream| stream.credits.is_some());
    }

    pub fn report_silence(&mut self) {
        let open_streams = self.streams.iter().filter(|(_, stream)| stream.credits.is_some());
        self.recipients.extend(open_streams.map(|(local, stream)| stream.deliver_notice(*local, DeliveryKind::Silent)));
    }

    /// Queues a node's data or credit. `delivery.source` is that node's session.
    pub fn send_frame(&mut self, delivery: Delivery, payload: &[u8]) {
        let local = StreamAddress { session_id: delivery.source, route_id: delivery.stream_id >> 1 };
        let Some(stream) = self.streams.get_mut(&local) else { return };
        if !stream.apply_frame(Flow::Outgoing, delivery.kind, payload.len()) {
            return self.reset_stream(local);
        }
        let StreamRequest { remote: destination, tail_id, .. } = stream.request;
        let frame = match delivery.kind {
            DeliveryKind::Credit(byte_count) => TrunkFrame::Credit { destination, byte_count },
            _ => TrunkFrame::Data { destination, stream_bit: delivery.stream_id & 1 == 1 },
        };
        self.push_frame(tail_id, frame, payload);
    }

    /// Returns the next message for the remote daemon.
    pub fn pop_message(&mut self) -> Option<Vec<u8>> {
        self.backlog.as_mut()?.pop_chunk()
    }

    /// No node can cause an error here, which ends the connection.
    pub fn receive_message(&mut self, message: &[u8], queued_at_ms: u64) -> io::Result<()> {
        match split_frames(message, |(), frame| self.receive_frame(frame, queued_at_ms))?.len() {
            0 => Ok(()),
            length => Err(build_data_error(format!("a message ends with {length} bytes of an incomplete frame"))),
        }
    }

    fn receive_frame(&mut self, bytes: &[u8], queued_at_ms: u64) -> io::Result<()> {
        let Some(frame) = decode_message(bytes)? else { return Ok(()) };
        let payload = if let TrunkFrame::Data { .. } = frame { &bytes[borsh::object_length(&frame)?..] } else { &[] };
        if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(build_data_error(format!("a payload of {} bytes exceeds {MAX_PAYLOAD_BYTES}", payload.len())));
        }
        let (local, stream_bit, kind) = match frame {
            TrunkFrame::Open { destination, source } => {
                self.open_stream(destination, source);
                return Ok(());
            }
            _ if !self.has_opened_stream => return Err(build_data_error("a frame precedes every stream".into())),
            TrunkFrame::Data { destination, stream_bit } => (destination, stream_bit, DeliveryKind::Data),
            TrunkFrame::Credit { destination, byte_count } => (destination, false, DeliveryKind::Credit(byte_count)),
        };
        // The node may have closed the stream while this frame was in transit.
        let Some(stream) = self.streams.get_mut(&local) else { return Ok(()) };
        if stream.apply_frame(Flow::Incoming, kind, payload.len()) {
            let stream_id = local.route_id << 1 | u64::from(stream_bit);
            self.recipients.push(stream.deliver_frame(stream_id, kind, queued_at_ms, payload));
        } else {
            self.reset_stream(local);
        }
        Ok(())
    }

    /// A request that no node has matched yet leaves no state: that node's own request repeats the exchange.
    fn open_stream(&mut self, local: StreamAddress, remote: StreamAddress) {
        let is_match = |stream: &&mut Stream| stream.request.remote == remote && stream.credits.is_none();
        if let Some(stream) = self.streams.get_mut(&local).filter(is_match) {
            (stream.credits, self.has_opened_stream) = (Some([0; 2]), true);
            self.recipients.push(stream.deliver_notice(local, DeliveryKind::Opened));
            self.send_open(local);
        }
    }

    fn send_open(&mut self, source: StreamAddress) {
        if let Some(&Stream { request: StreamRequest { remote, tail_id, .. }, .. }) = self.streams.get(&source) {
            self.push_frame(tail_id, TrunkFrame::Open { destination: remote, source }, &[]);
        }
    }

    fn push_frame(&mut self, tail_id: u64, frame: TrunkFrame, payload: &[u8]) {
        let Some(backlog) = &mut self.backlog else { return };
        backlog.push_frame(tail_id, frame, payload);
        if let Some((tail_id, _)) = backlog.drop_excess(MAX_BACKLOG_BYTES) {
            self.reset_streams(|stream| stream.request.tail_id == tail_id);
        }
    }

    fn reset_stream(&mut self, local: StreamAddress) {
        let stream = self.streams.remove(&local);
        self.recipients.extend(stream.map(|stream| stream.deliver_notice(local, DeliveryKind::Reset)));
    }

    fn reset_streams(&mut self, is_selected: impl Fn(&Stream) -> bool) {
        let streams = self.streams.extract_if(|_, stream| is_selected(stream));
        self.recipients.extend(streams.map(|(local, stream)| stream.deliver_notice(local, DeliveryKind::Reset)));
    }
}
