//! Turns messages into the encrypted frames of one stream. No I/O.

use std::{mem, sync::Arc};

use borsh::BorshSerialize;
use snow::StatelessTransportState;

use crate::{FRAME_HEADER_BYTES, MAX_FRAME_PAYLOAD_BYTES, MESSAGE_HEADER_BYTES, TAG_BYTES, TransportError};

pub struct MessageEncoder {
    pub(crate) cipher: Arc<StatelessTransportState>,
    nonce: u64,
    plaintext: Vec<u8>,
}

impl MessageEncoder {
    pub(crate) fn new(cipher: Arc<StatelessTransportState>, first_nonce: u64) -> Self {
        Self { cipher, nonce: first_nonce, plaintext: Vec::new() }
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

    pub fn count_queued_bytes(&self) -> usize {
        self.plaintext.len()
    }

    /// Empties the queue, and returns its frames.
    pub fn encrypt_queue(&mut self) -> Result<Vec<u8>, TransportError> {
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
        Ok(ciphertext)
    }
}

fn encode_message_header(length: usize) -> [u8; MESSAGE_HEADER_BYTES] {
    u32::try_from(length).expect("a message is shorter than 4 GiB").to_be_bytes()
}
