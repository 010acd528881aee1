//! What a node and the daemon exchange: one request on each socket connection, and frames in shared memory.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::fd::AsRawFd,
    path::Path,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};
use sablewire_proto::NodeId;

/// Precedes each request. It covers the layout of the shared memory too.
pub const PROTOCOL_VERSION: u16 = 3;
pub const SOCKET_FILE_NAME: &str = "socket";
/// Includes the frame's header.
pub const MAX_ENTRY_BYTES: usize = 64 << 20;
/// The bytes and the entries at which a tail takes no more.
pub const MAX_TAIL_SIZE: (u64, usize) = (512 << 20, 1 << 20);
/// A longer message is split, so that a busy node's senders take turns in portions of this size.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 10;
/// The most credit that a stream can have. It allows 14 MB/s at a round trip of 260 ms.
pub const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// The destination and the source of a stream over a trunk. No session has this id.
pub const TRUNK_SESSION_ID: u64 = 0;
/// A DNS name and a port.
pub const MAX_TRUNK_ADDRESS_BYTES: usize = 260;

/// Each is answered by a `Result<T, String>`.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Request {
    GetServerId,
    Create {
        tail_id: u64,
    },
    Read {
        tail_id: u64,
    },
    Delete {
        tail_id: u64,
    },
    /// Makes the connection the tail's only writer, and is answered by a [`HostAddress`] and any [`TrunkEndpoint`].
    /// A byte with three descriptors follows the request: the shared memory, and the eventfds that wake the node and the daemon.
    Attach {
        tail_id: u64,
    },
}

/// Where other nodes of the same daemon send messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HostAddress {
    /// Random for each process of a daemon.
    pub process_id: u64,
    pub session_id: u64,
}

/// Where other daemons open a trunk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrunkEndpoint {
    /// The public key of this process of the daemon.
    pub host_id: NodeId,
    /// A `host:port`.
    pub address: String,
}

/// One end of a stream between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StreamAddress {
    pub session_id: u64,
    /// 63 bits. A frame's `stream_id` is twice this, plus one bit that only the nodes interpret.
    pub route_id: u64,
}

/// The header of a frame from a node. With the `destination` [`TRUNK_SESSION_ID`], a `stream_id` has the sender's own
/// route id, and otherwise the receiver's.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// The payload is the tail's next entry.
    Append,
    Trim {
        first_index: u64,
    },
    /// If `is_ordered`, the payload is delivered once every earlier entry is durable. Otherwise it can overtake those.
    Send {
        destination: u64,
        stream_id: u64,
        is_ordered: bool,
    },
    /// No later frame overtakes an earlier one.
    Fence,
    /// Lets the other end of a stream send `byte_count` more bytes.
    Credit {
        destination: u64,
        stream_id: u64,
        byte_count: u32,
    },
    /// Asks for a stream over the trunk to the [`TrunkEndpoint`] in the payload. It opens once `remote` has asked too.
    Open {
        route_id: u64,
        remote: StreamAddress,
    },
    Close {
        route_id: u64,
    },
}

/// The header of a frame to a node.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    /// The sender's session, which the daemon vouches for.
    pub source: u64,
    pub stream_id: u64,
    pub queued_at_ms: u64,
    pub kind: DeliveryKind,
}

/// Only `Data` has a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DeliveryKind {
    Data,
    /// The node may send this many more bytes.
    Credit(u32),
    /// The stream has lost frames: it has exceeded a limit, or its trunk has ended.
    Reset,
    /// Both ends have asked for the stream, and its trunk is connected.
    Opened,
    /// The stream's trunk has missed its heartbeats. It may still resume.
    Silent,
}

/// Reads the clock that the daemon and its nodes share.
pub fn read_clock_ms() -> u64 {
    read_clock_us() / 1000
}

pub fn read_clock_us() -> u64 {
    Duration::try_from(clock_gettime(ClockId::Boottime)).expect("CLOCK_BOOTTIME is not negative").as_micros() as u64
}

/// Calls `open` with a short path of the socket: an address holds 108 bytes, and `directory` may be longer.
pub fn open_socket<T>(directory: &Path, open: impl FnOnce(String) -> io::Result<T>) -> io::Result<T> {
    let directory = File::open(directory)?;
    open(format!("/proc/self/fd/{}/{SOCKET_FILE_NAME}", directory.as_raw_fd()))
}

pub fn write_message(mut stream: impl Write, message: &impl BorshSerialize) -> io::Result<()> {
    stream.write_all(&borsh::to_vec(&(borsh::object_length(message)? as u64, message))?)
}

/// Reads nothing beyond the message.
pub fn read_message<T: BorshDeserialize>(mut stream: impl Read, max_bytes: u64) -> io::Result<T> {
    let (mut header, mut bytes) = ([0; size_of::<u64>()], Vec::new());
    stream.read_exact(&mut header)?;
    stream.take(u64::from_le_bytes(header).min(max_bytes)).read_to_end(&mut bytes)?;
    borsh::from_slice(&bytes)
}
