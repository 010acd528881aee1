//! An encrypted, mutually authenticated message stream over TCP.
//!
//! The handshake is `Noise_NN_25519_AESGCM_SHA256`, after which each end signs the handshake hash with its identity
//! key. Later frames use AES-GCM-SIV. Messages are length-prefixed in a byte stream that is cut into Noise frames, so one
//! frame can carry many messages and one message can span many frames.

mod admission;
mod budget;
mod decoder;
mod encoder;
#[doc(hidden)]
pub mod fuzz;
mod handshake;
mod listener;
mod multiplex;
mod primitives;
mod reader;
mod request;
mod socket;
mod stream;
mod writer;

use std::time::Duration;

pub use admission::{HandshakeAdmission, MAX_ADMISSION_WAIT, MAX_RETURN_DELAY};
pub use budget::SocketBudget;
pub use decoder::MessageDecoder;
pub use encoder::MessageEncoder;
pub use handshake::Transport;
pub use listener::{ConnectionSlot, ConnectionTable, MIN_EVICTION_AGE};
pub use multiplex::{Multiplexer, STREAM_WINDOW_BYTES, Substream};
pub use reader::MessageReader;
pub use request::ConnectionRequest;
use sablewire_proto::{NodeId, wire::WIRE_VERSION};
pub use socket::{MAX_LOOKUP_COUNT, RESERVED_DESCRIPTOR_COUNT, bind_listener};
pub use stream::Stream;
pub use writer::MessageWriter;

/// A peer connection or a trunk that delivers nothing for this long is replaced. Until then, TCP retransmits at least once a second.
pub const DELIVERY_TIMEOUT: Duration = Duration::from_millis(2500);

/// A frame starts with its length as a big-endian `u16`.
const FRAME_HEADER_BYTES: usize = 2;
/// A message starts with its length as a big-endian `u32`.
const MESSAGE_HEADER_BYTES: usize = 4;
const TAG_BYTES: usize = 16;
const MAX_FRAME_PAYLOAD_BYTES: usize = u16::MAX as usize - TAG_BYTES;

/// An authenticated connection. The halves can move to different tasks. After any error, drop both.
pub struct Connection {
    pub remote_id: NodeId,
    pub reader: MessageReader,
    pub writer: MessageWriter,
}

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the remote end closed the connection")]
    Closed,
    #[error("the handshake exceeded its timeout of {0:?}")]
    HandshakeTimeout(Duration),
    #[error("the server is busy, and asks for the next attempt in {0:?}")]
    Busy(Duration),
    #[error("malformed handshake message")]
    MalformedHandshake,
    #[error("Noise protocol error: {0}")]
    Noise(#[from] snow::Error),
    #[error("remote wire version {0} differs from local wire version {WIRE_VERSION}")]
    VersionMismatch(u16),
    #[error(
        "this end lacks the required feature bits {local_bits:#x}, and the remote end {remote_bits:#x}; upgrade the end that lacks any"
    )]
    MissingFeatures { local_bits: u64, remote_bits: u64 },
    #[error("remote network id {remote} differs from local network id {local}")]
    NetworkMismatch { local: NodeId, remote: NodeId },
    #[error("remote node id {remote} differs from expected node id {expected}")]
    IdentityMismatch { expected: NodeId, remote: NodeId },
    #[error("invalid handshake signature for node id {0}")]
    InvalidSignature(NodeId),
    #[error("message length {length} exceeds the limit of {limit} bytes")]
    MessageTooLong { length: usize, limit: usize },
}

impl TransportError {
    /// Returns whether the remote end did not answer at all, as during a network outage.
    pub fn is_unreachable(&self) -> bool {
        use std::io::ErrorKind::{HostUnreachable, NetworkDown, NetworkUnreachable, TimedOut};
        match self {
            Self::Io(error) => matches!(error.kind(), HostUnreachable | NetworkDown | NetworkUnreachable | TimedOut),
            error => matches!(error, Self::HandshakeTimeout(_)),
        }
    }
}
