//! A node's end of the shared memory. Under load, none of its methods makes a system call.

use std::{
    io,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::net::UnixStream,
    },
    sync::{Arc, atomic::Ordering::SeqCst},
};

use crate::{
    protocol::{Command, Delivery, HostAddress, MAX_PAYLOAD_BYTES, StreamAddress, TrunkEndpoint},
    ring::{Direction, FrameReader, FrameWriter, Region},
};

const MAX_RETAINED_BUFFER_BYTES: usize = 64 << 10;

pub struct Session {
    address: HostAddress,
    trunk_endpoint: Option<TrunkEndpoint>,
    region: Arc<Region>,
    reader: FrameReader,
    writer: FrameWriter,
    buffer: Vec<u8>,
    socket: UnixStream,
    wake_signal: OwnedFd,
    daemon_signal: OwnedFd,
}

impl Session {
    pub(crate) fn new(
        address: HostAddress,
        trunk_endpoint: Option<TrunkEndpoint>,
        region: Arc<Region>,
        socket: UnixStream,
        [wake_signal, daemon_signal]: [OwnedFd; 2],
    ) -> Self {
        let reader = FrameReader::new(Arc::clone(&region), Direction::ToNode);
        let writer = FrameWriter::new(Arc::clone(&region), Direction::ToDaemon);
        Self { address, trunk_endpoint, region, reader, writer, buffer: Vec::new(), socket, wake_signal, daemon_signal }
    }

    pub fn get_address(&self) -> HostAddress {
        self.address
    }

    /// Returns `None` if the daemon has no trunks.
    pub fn get_trunk_endpoint(&self) -> Option<&TrunkEndpoint> {
        self.trunk_endpoint.as_ref()
    }

    /// It becomes readable when the session has ended.
    pub fn get_socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// Each wake-up is one edge-triggered `EPOLLOUT` event of this descriptor.
    pub fn get_wake_signal(&self) -> BorrowedFd<'_> {
        self.wake_signal.as_fd()
    }

    /// Returns the index of the first entry that is not durable.
    pub fn get_durable_count(&self) -> u64 {
        self.region.get_header().durable_count.load(SeqCst)
    }

    /// Returns the start and the end of the newest write with an entry of this session, by [`crate::read_clock_us`].
    pub fn get_last_write(&self) -> [u64; 2] {
        self.region.get_header().last_write_us.each_ref().map(|time_us| time_us.load(SeqCst))
    }

    /// Returns whether earlier frames still await room in the ring.
    pub fn is_full(&self) -> bool {
        self.writer.is_full()
    }

    /// The entry is the concatenation of `parts`.
    pub fn append_entry(&mut self, parts: [&[u8]; 2]) {
        self.writer.push_frame(&Command::Append, parts);
    }

    /// Drops the entries before `first_index`.
    pub fn trim_tail(&mut self, first_index: u64) {
        self.writer.push_frame(&Command::Trim { first_index }, [&[], &[]]);
    }

    /// If `is_ordered`, `bytes` arrive only once every entry so far is durable. They may arrive in several frames.
    pub fn send_bytes(&mut self, destination: u64, stream_id: u64, is_ordered: bool, bytes: &[u8]) {
        for payload in bytes.chunks(MAX_PAYLOAD_BYTES) {
            self.writer.push_frame(&Command::Send { destination, stream_id, is_ordered }, [payload, &[]]);
        }
    }

    /// Keeps later unordered bytes from overtaking the ordered bytes so far.
    pub fn send_fence(&mut self) {
        self.writer.push_frame(&Command::Fence, [&[], &[]]);
    }

    /// A stream starts without credit. The daemon resets a stream over a trunk that exceeds its credit.
    pub fn send_credit(&mut self, destination: u64, stream_id: u64, byte_count: u32) {
        self.writer.push_frame(&Command::Credit { destination, stream_id, byte_count }, [&[], &[]]);
    }

    /// Asks for a stream to a node of the daemon at `endpoint`. No answer comes unless the stream opens.
    pub fn open_stream(&mut self, route_id: u64, remote: StreamAddress, endpoint: &TrunkEndpoint) {
        self.writer.push_frame(&Command::Open { route_id, remote }, [&sablewire_proto::encode(endpoint), &[]]);
    }

    pub fn close_stream(&mut self, route_id: u64) {
        self.writer.push_frame(&Command::Close { route_id }, [&[], &[]]);
    }

    /// Starts a cycle: cancels the wake-up, and passes at most one ring of frames to `handle`.
    pub fn receive_frames(&mut self, mut handle: impl FnMut(Delivery, &[u8])) -> io::Result<()> {
        self.region.get_header().is_node_waiting.store(0, SeqCst);
        self.reader.read_frames(&mut self.buffer, |delivery, payload| {
            handle(delivery, payload);
            Ok(())
        })?;
        if self.buffer.capacity() > MAX_RETAINED_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
        Ok(())
    }

    /// Ends a cycle: hands over its frames, and asks for one wake-up. It comes with the next frame, once `awaited_count`
    /// entries are durable, at `wake_at_ms` of [`crate::read_clock_ms`], or when a full ring has room.
    pub fn request_wake(&mut self, awaited_count: Option<u64>, wake_at_ms: Option<u64>) {
        self.writer.publish_frames();
        let header = self.region.get_header();
        header.awaited_count.store(awaited_count.unwrap_or(u64::MAX), SeqCst);
        header.wake_at_ms.store(if self.writer.is_full() { 0 } else { wake_at_ms.unwrap_or(u64::MAX) }, SeqCst);
        header.is_node_waiting.store(1, SeqCst);
        if header.is_daemon_waiting.swap(0, SeqCst) != 0 {
            rustix::io::write(&self.daemon_signal, &1_u64.to_ne_bytes()).expect("an eventfd counts to 2^64");
        }
    }
}
