//! The sending half of a connection.

use std::{io, mem, sync::Arc, time::Duration};

use borsh::BorshSerialize;
use snow::StatelessTransportState;
use tokio::net::tcp::OwnedWriteHalf;

use crate::{FRAME_HEADER_BYTES, MAX_FRAME_PAYLOAD_BYTES, MESSAGE_HEADER_BYTES, TAG_BYTES, TransportError};

/// Sends all enqueued messages in as few frames and system calls as possible, and holds no memory once flushed.
/// The caller bounds what it enqueues between flushes.
pub struct MessageWriter {
    stream: OwnedWriteHalf,
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
    plaintext: Vec<u8>,
    ciphertext: Vec<u8>,
    written_bytes: usize,
}

impl MessageWriter {
    pub(crate) fn new(stream: OwnedWriteHalf, cipher: Arc<StatelessTransportState>, ciphertext: Vec<u8>) -> Self {
        Self { stream, cipher, nonce: 0, plaintext: Vec::new(), ciphertext, written_bytes: 0 }
    }

    /// Makes the connection fail if the remote kernel acknowledges nothing, or has no room, for `timeout`. Otherwise it
    /// resumes after an outage only at its next retransmission, which can take as long as the outage did.
    pub fn set_delivery_timeout(&self, timeout: Duration) -> io::Result<()> {
        let timeout_ms = timeout.as_millis().min(i32::MAX as u128) as u32;
        Ok(rustix::net::sockopt::set_tcp_user_timeout(self.stream.as_ref(), timeout_ms)?)
    }

    /// Appends `message` to the queue without sending it.
    pub fn enqueue(&mut self, message: &[u8]) {
        self.plaintext.reserve(MESSAGE_HEADER_BYTES + message.len());
        self.plaintext.extend_from_slice(&encode_message_header(message.len()));
        self.plaintext.extend_from_slice(message);
    }

    /// Encodes `value` directly into the queue as one message.
    pub fn enqueue_value(&mut self, value: &impl BorshSerialize) {
        let offset = self.plaintext.len();
        self.plaintext.reserve(MESSAGE_HEADER_BYTES + borsh::object_length(value).expect("counting bytes cannot fail"));
        self.plaintext.extend_from_slice(&[0; MESSAGE_HEADER_BYTES]);
        value.serialize(&mut self.plaintext).expect("serialization into a Vec cannot fail");
        let (header, message) = self.plaintext[offset..].split_at_mut(MESSAGE_HEADER_BYTES);
        header.copy_from_slice(&encode_message_header(message.len()));
    }

    /// Writes as much as the socket accepts without blocking. Returns whether the queue is now empty.
    pub fn try_flush(&mut self) -> Result<bool, TransportError> {
        loop {
            if self.written_bytes == self.ciphertext.len() {
                self.encrypt_queue()?;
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

    /// Writes the whole queue. Cancel-safe: a later call continues where this one stopped.
    pub async fn flush(&mut self) -> Result<(), TransportError> {
        while !self.try_flush()? {
            self.stream.writable().await?;
        }
        Ok(())
    }

    pub async fn send(&mut self, message: &[u8]) -> Result<(), TransportError> {
        self.enqueue(message);
        self.flush().await
    }

    pub async fn send_value(&mut self, value: &impl BorshSerialize) -> Result<(), TransportError> {
        self.enqueue_value(value);
        self.flush().await
    }

    /// Replaces `ciphertext`, which is fully written, with the frames of `plaintext`.
    fn encrypt_queue(&mut self) -> Result<(), TransportError> {
        const OVERHEAD_BYTES: usize = FRAME_HEADER_BYTES + TAG_BYTES;
        let plaintext = mem::take(&mut self.plaintext);
        let payloads = plaintext.chunks(MAX_FRAME_PAYLOAD_BYTES);
        let mut ciphertext = vec![0; plaintext.len() + payloads.len() * OVERHEAD_BYTES];
        for (payload, frame) in payloads.zip(ciphertext.chunks_mut(MAX_FRAME_PAYLOAD_BYTES + OVERHEAD_BYTES)) {
            let (header, body) = frame.split_at_mut(FRAME_HEADER_BYTES);
            let length = self.cipher.write_message(self.nonce, payload, body)?;
            header.copy_from_slice(&(length as u16).to_be_bytes());
            self.nonce += 1;
        }
        (self.ciphertext, self.written_bytes) = (ciphertext, 0);
        Ok(())
    }
}

fn encode_message_header(length: usize) -> [u8; MESSAGE_HEADER_BYTES] {
    u32::try_from(length).expect("a message is shorter than 4 GiB").to_be_bytes()
}
