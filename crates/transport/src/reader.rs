//! The receiving half of a connection.

use std::{
    future::poll_fn,
    mem::{self, MaybeUninit},
    ops::Range,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use borsh::BorshDeserialize;
use snow::StatelessTransportState;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::tcp::OwnedReadHalf,
};

use crate::{FRAME_HEADER_BYTES, MESSAGE_HEADER_BYTES, TransportError};

const READ_BUFFER_BYTES: usize = 32 << 10;

/// Reads into a stack buffer, and holds heap memory only while a message is incomplete or unconsumed.
pub struct MessageReader {
    stream: OwnedReadHalf,
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
    max_message_bytes: usize,
    partial_frame: Vec<u8>,
    plaintext: Vec<u8>,
    consumed_bytes: usize,
}

impl MessageReader {
    pub(crate) fn new(stream: OwnedReadHalf, cipher: Arc<StatelessTransportState>, max_message_bytes: usize) -> Self {
        let (partial_frame, plaintext) = Default::default();
        Self { stream, cipher, nonce: 0, max_message_bytes, partial_frame, plaintext, consumed_bytes: 0 }
    }

    pub fn set_max_message_bytes(&mut self, max_message_bytes: usize) {
        self.max_message_bytes = max_message_bytes;
    }

    /// Returns the next message, or [`TransportError::Closed`] at the end of the stream. Cancel-safe.
    pub async fn receive(&mut self) -> Result<&[u8], TransportError> {
        loop {
            if let Some(range) = self.consume_message()? {
                return Ok(&self.plaintext[range]);
            }
            poll_fn(|context| self.poll_read_frames(context)).await?;
        }
    }

    /// Receives and decodes the next message. Cancel-safe.
    pub async fn receive_value<T: BorshDeserialize>(&mut self) -> Result<T, TransportError> {
        Ok(borsh::from_slice(self.receive().await?)?)
    }

    /// Returns the next message if an earlier read has already buffered all of it. Makes no system call.
    pub fn try_receive(&mut self) -> Result<Option<&[u8]>, TransportError> {
        Ok(self.consume_message()?.map(|range| &self.plaintext[range]))
    }

    fn consume_message(&mut self) -> Result<Option<Range<usize>>, TransportError> {
        let Some((header, body)) = self.plaintext[self.consumed_bytes..].split_first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*header) as usize;
        if length > self.max_message_bytes {
            return Err(TransportError::MessageTooLong { length, limit: self.max_message_bytes });
        }
        if body.len() < length {
            return Ok(None);
        }
        self.consumed_bytes += MESSAGE_HEADER_BYTES + length;
        Ok(Some(self.consumed_bytes - length..self.consumed_bytes))
    }

    fn poll_read_frames(&mut self, context: &mut Context<'_>) -> Poll<Result<(), TransportError>> {
        if self.consumed_bytes > 0 {
            self.plaintext = self.plaintext[mem::take(&mut self.consumed_bytes)..].to_vec();
        }
        let mut storage = [const { MaybeUninit::uninit() }; READ_BUFFER_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
        if buffer.filled().is_empty() {
            return Poll::Ready(Err(TransportError::Closed));
        }
        let mut ciphertext = mem::take(&mut self.partial_frame);
        self.partial_frame = if ciphertext.is_empty() {
            self.decrypt_frames(buffer.filled())?.to_vec()
        } else {
            ciphertext.extend_from_slice(buffer.filled());
            let remainder = self.decrypt_frames(&ciphertext)?;
            if remainder.len() == ciphertext.len() { ciphertext } else { remainder.to_vec() }
        };
        Poll::Ready(Ok(()))
    }

    /// Decrypts the complete frames of `ciphertext` and returns the remainder.
    fn decrypt_frames<'a>(&mut self, mut ciphertext: &'a [u8]) -> Result<&'a [u8], TransportError> {
        while let Some((header, body)) = ciphertext.split_first_chunk::<FRAME_HEADER_BYTES>()
            && let Some((frame, remainder)) = body.split_at_checked(u16::from_be_bytes(*header).into())
        {
            let offset = self.plaintext.len();
            self.plaintext.resize(offset + frame.len(), 0);
            let result = self.cipher.read_message(self.nonce, frame, &mut self.plaintext[offset..]);
            // Unauthenticated bytes must not stay readable after an error.
            self.plaintext.truncate(offset + result.as_ref().unwrap_or(&0));
            result?;
            self.nonce += 1;
            ciphertext = remainder;
        }
        Ok(ciphertext)
    }
}
