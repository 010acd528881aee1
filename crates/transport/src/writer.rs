//! The sending half of a connection.

use std::{
    future::poll_fn,
    io, mem,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use borsh::BorshSerialize;
use snow::StatelessTransportState;

use crate::{MessageDecoder, MessageEncoder, TransportError, stream::WriteHalf};

const SIDE_STREAM_NONCES: [u64; 2] = [1 << 62, 2 << 62];

/// Sends all enqueued messages in as few frames and system calls as possible, and holds no memory once flushed.
/// The caller bounds what it enqueues between flushes.
pub struct MessageWriter {
    stream: WriteHalf,
    encoder: MessageEncoder,
    has_side_streams: bool,
    pub(crate) feature_bits: u64,
    ciphertext: Vec<u8>,
    written_bytes: usize,
}

impl MessageWriter {
    pub(crate) fn new(stream: WriteHalf, cipher: Arc<StatelessTransportState>, ciphertext: Vec<u8>) -> Self {
        Self {
            stream,
            encoder: MessageEncoder::new(cipher, 0),
            has_side_streams: true,
            feature_bits: 0,
            ciphertext,
            written_bytes: 0,
        }
    }

    /// Returns the features that both ends support, which are all that may be sent.
    pub fn get_feature_bits(&self) -> u64 {
        self.feature_bits
    }

    /// Makes the connection fail if the remote kernel acknowledges nothing, or has no room, for `timeout`. Otherwise it
    /// resumes after an outage only at its next retransmission, which can take as long as the outage did.
    pub fn set_delivery_timeout(&self, timeout: Duration) -> io::Result<()> {
        let timeout_ms = timeout.as_millis().min(i32::MAX as u128) as u32;
        let WriteHalf::Socket(socket) = &self.stream else { return Err(io::ErrorKind::Unsupported.into()) };
        Ok(rustix::net::sockopt::set_tcp_user_timeout(socket.as_ref(), timeout_ms)?)
    }

    /// Appends `message` to the queue without sending it.
    pub fn enqueue(&mut self, message: &[u8]) {
        self.encoder.enqueue(message);
    }

    /// Encodes `value` directly into the queue as one message.
    pub fn enqueue_value(&mut self, value: &impl BorshSerialize) {
        self.encoder.enqueue_value(value);
    }

    /// Returns the ends of two more streams under this connection's keys, for bytes that travel another way. Each has
    /// its own nonces, so they can overtake each other. Only the first call returns them.
    pub fn take_side_streams(&mut self, max_message_bytes: usize) -> Option<[(MessageEncoder, MessageDecoder); 2]> {
        let open_stream = |first_nonce| {
            let cipher = &self.encoder.cipher;
            let decoder = MessageDecoder::new(Arc::clone(cipher), first_nonce, max_message_bytes);
            (MessageEncoder::new(Arc::clone(cipher), first_nonce), decoder)
        };
        mem::take(&mut self.has_side_streams).then(|| SIDE_STREAM_NONCES.map(open_stream))
    }

    /// Writes as much as the socket accepts without blocking. Returns whether the queue is now empty.
    pub fn try_flush(&mut self) -> Result<bool, TransportError> {
        loop {
            if self.written_bytes == self.ciphertext.len() {
                (self.ciphertext, self.written_bytes) = (self.encoder.encrypt_queue()?, 0);
                if self.ciphertext.is_empty() {
                    return Ok(true);
                }
            }
            match self.stream.try_write(&self.ciphertext[self.written_bytes..]) {
                Ok(0) => return Err(TransportError::Closed),
                Ok(byte_count) => self.written_bytes += byte_count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// As [`Self::flush`], for a writer behind a lock.
    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<(), TransportError>> {
        while !self.try_flush()? {
            ready!(self.stream.poll_write_ready(context))?;
        }
        Poll::Ready(Ok(()))
    }

    /// Writes the whole queue. Cancel-safe: a later call continues where this one stopped.
    pub async fn flush(&mut self) -> Result<(), TransportError> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    pub async fn send(&mut self, message: &[u8]) -> Result<(), TransportError> {
        self.enqueue(message);
        self.flush().await
    }

    pub async fn send_value(&mut self, value: &impl BorshSerialize) -> Result<(), TransportError> {
        self.enqueue_value(value);
        self.flush().await
    }
}
