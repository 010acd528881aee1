//! The frames of one cycle of a shard, on their way from its sessions to mailboxes and trunks.

use std::{
    io,
    ops::Range,
    sync::{Arc, RwLock},
};

use foldhash::HashMap;

use super::{
    mailbox::Mailbox,
    trunk::{StreamHandle, StreamRequest, Trunk, TrunkTable},
};
use crate::{
    protocol::{
        Delivery, DeliveryKind, MAX_PAYLOAD_BYTES, MAX_TRUNK_ADDRESS_BYTES, StreamAddress, TRUNK_SESSION_ID,
        TrunkEndpoint, read_clock_ms,
    },
    ring::build_data_error,
};

/// The streams over trunks of one session. Its further peers stay on their own connections.
const MAX_STREAM_COUNT: usize = 1 << 16;
/// The same for a session of another user.
const MAX_USER_STREAM_COUNT: usize = 256;

/// The mailboxes of all shards, by session id.
pub type Routes = RwLock<HashMap<u64, Arc<Mailbox>>>;

/// A session, as the source of frames. Dropping it closes its streams.
pub struct Sender {
    pub session_id: u64,
    pub tail_id: u64,
    /// `None` for the daemon's own user.
    pub limited_user_id: Option<u32>,
    pub mailbox: Arc<Mailbox>,
    /// By route id.
    streams: HashMap<u64, StreamHandle>,
}

enum Destination {
    Session(u64),
    Trunk(Arc<Trunk>),
}

struct Frame {
    tail_id: u64,
    destination: Destination,
    /// It gets its `queued_at_ms` after any write, which is no time in the receiver's queue.
    delivery: Delivery,
    /// In `Dispatcher::payloads`.
    payload_range: Range<usize>,
}

pub struct Dispatcher {
    routes: Arc<Routes>,
    trunks: Option<Arc<TrunkTable>>,
    /// By `is_ordered`.
    frames: [Vec<Frame>; 2],
    payloads: Vec<u8>,
    recipients: Vec<Arc<Mailbox>>,
    unflushed_trunks: Vec<Arc<Trunk>>,
}

impl Sender {
    pub fn new(session_id: u64, tail_id: u64, limited_user_id: Option<u32>, mailbox: Arc<Mailbox>) -> Self {
        Self { session_id, tail_id, limited_user_id, mailbox, streams: HashMap::default() }
    }

    pub fn close_stream(&mut self, route_id: u64) {
        self.streams.remove(&route_id);
    }
}

impl Dispatcher {
    pub fn new(routes: Arc<Routes>, trunks: Option<Arc<TrunkTable>>) -> Self {
        let (frames, payloads, recipients, unflushed_trunks) = Default::default();
        Self { routes, trunks, frames, payloads, recipients, unflushed_trunks }
    }

    pub fn start_cycle(&mut self) {
        self.payloads.clear();
    }

    pub fn has_frames(&self) -> bool {
        self.frames.iter().any(|frames| !frames.is_empty())
    }

    pub fn push_data(
        &mut self,
        sender: &Sender,
        destination: u64,
        stream_id: u64,
        is_ordered: bool,
        payload: &[u8],
    ) -> io::Result<()> {
        if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(build_data_error(format!("a payload of {} bytes exceeds {MAX_PAYLOAD_BYTES}", payload.len())));
        }
        let frame = self.build_frame(sender, destination, stream_id, DeliveryKind::Data, payload);
        self.frames[usize::from(is_ordered)].extend(frame);
        Ok(())
    }

    pub fn push_credit(&mut self, sender: &Sender, destination: u64, stream_id: u64, byte_count: u32) {
        let frame = self.build_frame(sender, destination, stream_id, DeliveryKind::Credit(byte_count), &[]);
        self.frames[0].extend(frame);
    }

    fn build_frame(
        &mut self,
        sender: &Sender,
        destination: u64,
        stream_id: u64,
        kind: DeliveryKind,
        payload: &[u8],
    ) -> Option<Frame> {
        let destination = match destination {
            TRUNK_SESSION_ID => Destination::Trunk(Arc::clone(&sender.streams.get(&(stream_id >> 1))?.trunk)),
            session_id => Destination::Session(session_id),
        };
        let delivery = Delivery { source: sender.session_id, stream_id, queued_at_ms: 0, kind };
        let payload_range = self.payloads.len()..self.payloads.len() + payload.len();
        self.payloads.extend_from_slice(payload);
        Some(Frame { tail_id: sender.tail_id, destination, delivery, payload_range })
    }

    /// A stream that exceeds a limit never opens. `payload` is the remote daemon's [`TrunkEndpoint`], which a peer has chosen.
    pub fn open_stream(
        &mut self,
        sender: &mut Sender,
        route_id: u64,
        remote: StreamAddress,
        payload: &[u8],
    ) -> io::Result<()> {
        let TrunkEndpoint { host_id, address } = borsh::from_slice(payload)?;
        sender.close_stream(route_id);
        let max_count = if sender.limited_user_id.is_some() { MAX_USER_STREAM_COUNT } else { MAX_STREAM_COUNT };
        // A closed stream keeps its queue in the mailbox until the node has read it.
        let is_allowed = sender.streams.len() < max_count
            && sender.mailbox.count_waiting_senders() < MAX_STREAM_COUNT
            && address.len() <= MAX_TRUNK_ADDRESS_BYTES;
        let Some(trunks) = self.trunks.as_ref().filter(|_| is_allowed) else { return Ok(()) };
        let mailbox = Arc::clone(&sender.mailbox);
        let request = StreamRequest { remote, dial_address: address, tail_id: sender.tail_id, mailbox };
        if let Some(handle) =
            trunks.add_stream(host_id, StreamAddress { session_id: sender.session_id, route_id }, request)
        {
            self.unflushed_trunks.push(Arc::clone(&handle.trunk));
            sender.streams.insert(route_id, handle);
        }
        Ok(())
    }

    /// A frame to a session or a stream that has ended is dropped. Its sender learns that from its own connection to that node.
    pub fn deliver_frames(&mut self, is_ordered: bool) {
        let (routes, queued_at_ms) = (self.routes.read().unwrap(), read_clock_ms());
        for Frame { tail_id, destination, delivery, payload_range } in self.frames[usize::from(is_ordered)].drain(..) {
            let payload = &self.payloads[payload_range];
            match destination {
                Destination::Session(session_id) => {
                    if let Some(mailbox) = routes.get(&session_id) {
                        mailbox.deliver_frame(tail_id, Delivery { queued_at_ms, ..delivery }, payload);
                        self.recipients.push(Arc::clone(mailbox));
                    }
                }
                Destination::Trunk(trunk) => {
                    trunk.send_frame(delivery, payload);
                    self.unflushed_trunks.push(trunk);
                }
            }
        }
    }

    /// Writes once to each trunk that has new frames, and wakes each node that has.
    pub fn notify_recipients(&mut self, interval_ms: u64) {
        self.unflushed_trunks.sort_unstable_by_key(Arc::as_ptr);
        self.unflushed_trunks.dedup_by_key(|trunk| Arc::as_ptr(trunk));
        self.unflushed_trunks.drain(..).for_each(|trunk| trunk.flush_frames());
        let now_ms = read_clock_ms();
        self.recipients.drain(..).for_each(|mailbox| mailbox.wake_for_delivery(now_ms, interval_ms));
    }
}
