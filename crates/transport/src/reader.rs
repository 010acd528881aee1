//! The receiving half of a connection.

use std::{
    future::poll_fn,
    mem::MaybeUninit,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use borsh::BorshDeserialize;
use sablewire_proto::extension::{decode_message, decode_value};
use snow::StatelessTransportState;
use tokio::io::{AsyncRead, ReadBuf};

use crate::{MessageDecoder, TransportError, stream::ReadHalf};

const READ_BUFFER_BYTES: usize = 32 << 10;

/// Reads into a stack buffer, and holds heap memory only while a message is incomplete or unconsumed.
pub struct MessageReader {
    stream: ReadHalf,
    decoder: MessageDecoder,
}

impl MessageReader {
    pub(crate) fn new(stream: ReadHalf, cipher: Arc<StatelessTransportState>, max_message_bytes: usize) -> Self {
        Self { stream, decoder: MessageDecoder::new(cipher, 0, max_message_bytes) }
    }

    /// Returns `None` for a connection over a [`crate::Substream`].
    pub fn get_socket(&self) -> Option<std::os::fd::BorrowedFd<'_>> {
        let ReadHalf::Socket(socket) = &self.stream else { return None };
        Some(std::os::fd::AsFd::as_fd(socket.as_ref()))
    }

    pub fn set_max_message_bytes(&mut self, max_message_bytes: usize) {
        self.decoder.max_message_bytes = max_message_bytes;
    }

    /// Returns the next message, or [`TransportError::Closed`] at the end of the stream. Cancel-safe.
    pub async fn receive(&mut self) -> Result<&[u8], TransportError> {
        loop {
            if let Some(range) = self.decoder.consume_message()? {
                return Ok(&self.decoder.plaintext[range]);
            }
            poll_fn(|context| self.poll_read_frames(context)).await?;
        }
    }

    /// Receives and decodes the next message, without the fields that a later release has appended. Cancel-safe.
    pub async fn receive_value<T: BorshDeserialize>(&mut self) -> Result<T, TransportError> {
        Ok(decode_value(self.receive().await?)?)
    }

    /// As [`Self::receive_value`], for the enum of a protocol's messages. It skips unknown optional ones.
    pub async fn receive_message<T: BorshDeserialize>(&mut self) -> Result<T, TransportError> {
        loop {
            if let Some(message) = decode_message(self.receive().await?)? {
                return Ok(message);
            }
        }
    }

    /// Returns the next message if an earlier read has already buffered all of it. Makes no system call.
    pub fn try_receive(&mut self) -> Result<Option<&[u8]>, TransportError> {
        self.decoder.pop_message()
    }

    fn poll_read_frames(&mut self, context: &mut Context<'_>) -> Poll<Result<(), TransportError>> {
        let mut storage = [const { MaybeUninit::uninit() }; READ_BUFFER_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
        if buffer.filled().is_empty() {
            return Poll::Ready(Err(TransportError::Closed));
        }
        Poll::Ready(self.decoder.push_ciphertext(buffer.filled()))
    }
}
