//! The first bytes of a connection, which a server can judge or forward without any cryptography.

use std::{io, time::Duration};

use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{
    MAX_RETURN_DELAY, Stream,
    handshake::{KEY_BYTES, REQUEST_BYTES, RESPONSE_BYTES},
};

/// The initiator's first handshake message. An ephemeral key of zeros, which no handshake accepts, starts a plaintext
/// protocol instead.
#[derive(Clone, Copy)]
pub struct ConnectionRequest(pub [u8; REQUEST_BYTES]);

impl ConnectionRequest {
    pub const PLAINTEXT: Self = Self([0; REQUEST_BYTES]);

    pub async fn read_from(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut bytes = [0; REQUEST_BYTES];
        stream.read_exact(&mut bytes).await.map(|_| Self(bytes))
    }

    pub fn is_plaintext(&self) -> bool {
        self.0[..KEY_BYTES] == [0; KEY_BYTES]
    }
}

impl Stream {
    /// Answers a [`ConnectionRequest`] with the delay after which its client should return.
    pub fn refuse_handshake(self, delay: Duration) {
        let mut response = [0; RESPONSE_BYTES];
        response[KEY_BYTES..][..4].copy_from_slice(&(delay.min(MAX_RETURN_DELAY).as_millis() as u32).to_le_bytes());
        self.write_half.write_last_response(&response);
    }
}

/// Returns the delay in `response` if it is a refusal.
pub(crate) fn decode_refusal(response: &[u8; RESPONSE_BYTES]) -> Option<Duration> {
    let delay_ms = u32::from_le_bytes(*response.strip_prefix(&[0; KEY_BYTES])?.first_chunk()?);
    Some(Duration::from_millis(delay_ms.into()).min(MAX_RETURN_DELAY))
}
