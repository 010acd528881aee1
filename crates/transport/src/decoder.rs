//! Turns the encrypted frames of one stream into messages. No I/O.

use std::{mem, ops::Range, sync::Arc};

use snow::StatelessTransportState;

use crate::{FRAME_HEADER_BYTES, MESSAGE_HEADER_BYTES, TransportError};

/// Holds heap memory only while a message is incomplete or unconsumed. After an error, drop it.
pub struct MessageDecoder {
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
    pub(crate) max_message_bytes: usize,
    partial_frame: Vec<u8>,
    pub(crate) plaintext: Vec<u8>,
    consumed_bytes: usize,
}

impl MessageDecoder {
    pub(crate) fn new(cipher: Arc<StatelessTransportState>, first_nonce: u64, max_message_bytes: usize) -> Self {
        let (partial_frame, plaintext) = Default::default();
        Self { cipher, nonce: first_nonce, max_message_bytes, partial_frame, plaintext, consumed_bytes: 0 }
    }

    /// Returns the next message if it is complete.
    pub fn pop_message(&mut self) -> Result<Option<&[u8]>, TransportError> {
        Ok(self.consume_message()?.map(|range| &self.plaintext[range]))
    }

    pub(crate) fn consume_message(&mut self) -> Result<Option<Range<usize>>, TransportError> {
        if let Some((header, body)) = self.plaintext[self.consumed_bytes..].split_first_chunk() {
            let length = u32::from_be_bytes(*header) as usize;
            if length > self.max_message_bytes {
                return Err(TransportError::MessageTooLong { length, limit: self.max_message_bytes });
            }
            if body.len() >= length {
                self.consumed_bytes += MESSAGE_HEADER_BYTES + length;
                return Ok(Some(self.consumed_bytes - length..self.consumed_bytes));
            }
        }
        if self.consumed_bytes > 0 {
            self.plaintext = self.plaintext[mem::take(&mut self.consumed_bytes)..].to_vec();
        }
        Ok(None)
    }

    /// Takes the next `bytes` of the stream, which may end within a frame.
    pub fn push_ciphertext(&mut self, bytes: &[u8]) -> Result<(), TransportError> {
        let mut ciphertext = mem::take(&mut self.partial_frame);
        self.partial_frame = if ciphertext.is_empty() {
            self.decrypt_frames(bytes)?.to_vec()
        } else {
            ciphertext.extend_from_slice(bytes);
            let remainder = self.decrypt_frames(&ciphertext)?;
            if remainder.len() == ciphertext.len() { ciphertext } else { remainder.to_vec() }
        };
        Ok(())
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
