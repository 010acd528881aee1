//! Connection set-up: Noise key agreement, then one signed identity with feature bits in each direction.
//!
//! ```text
//! initiator -> responder   e, Hello
//! responder -> initiator   e, ee, Hello; Identity
//! initiator -> responder   Identity
//! ```

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    NodeId, Signature,
    crypto::{Keyring, Signable},
    encode,
    extension::Features,
    wire::WIRE_VERSION,
};
use snow::HandshakeState;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    Connection, MessageReader, MessageWriter, SocketBudget, TAG_BYTES, TransportError,
    primitives::AwsLcResolver,
    socket::{HostResolver, connect_stream},
};

const NOISE_PROTOCOL: &str = "Noise_NN_25519_AESGCM_SHA256";
const DEFAULT_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(400);
const HELLO_BYTES: usize = 2 + 32;
const REQUEST_BYTES: usize = 32 + HELLO_BYTES;
const RESPONSE_BYTES: usize = REQUEST_BYTES + TAG_BYTES;
/// Leaves room for the fields of later releases.
const MAX_IDENTITY_BYTES: usize = 512;

/// The payload of both Noise messages. Its layout is the same in every wire version.
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    wire_version: u16,
    network_id: NodeId,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Identity {
    node_id: NodeId,
    signature: Signature,
    features: Features,
}

/// What an [`Identity`] signs. The role prevents reflection, and the hash prevents use in another session.
#[derive(BorshSerialize)]
struct SessionBinding<'a> {
    handshake_hash: &'a [u8],
    is_initiator: bool,
}

impl Signable for SessionBinding<'_> {
    const DOMAIN: &'static str = "handshake";
}

/// The local end's identity and limits.
#[derive(Clone)]
pub struct Transport {
    pub keyring: Arc<dyn Keyring>,
    pub network_id: NodeId,
    pub features: Features,
    /// The longest message that this end receives.
    pub max_message_bytes: usize,
    /// Covers name resolution, the TCP connection and the handshake.
    pub handshake_timeout: Duration,
    /// How often a TCP connection that gets no answer is attempted again.
    pub connect_retry_interval: Duration,
    host_resolver: HostResolver,
    budget: SocketBudget,
}

impl Transport {
    pub fn new(keyring: Arc<dyn Keyring>, network_id: NodeId, max_message_bytes: usize) -> Self {
        Self {
            keyring,
            network_id,
            features: Features::CURRENT,
            max_message_bytes,
            handshake_timeout: DEFAULT_HANDSHAKE_TIMEOUT,
            connect_retry_interval: DEFAULT_CONNECT_RETRY_INTERVAL,
            host_resolver: HostResolver::new(),
            budget: SocketBudget::default(),
        }
    }

    pub fn set_budget(self, budget: SocketBudget) -> Self {
        Self { budget, ..self }
    }

    /// Connects to a `host:port`. The local identity is revealed only after the remote end has proved `expected_id`.
    pub async fn connect(&self, address: impl ToString, expected_id: NodeId) -> Result<Connection, TransportError> {
        let _permit = self.budget.acquire_dial_permit().await;
        self.run_with_timeout(Box::pin(async {
            let addresses = self.host_resolver.resolve_address(address.to_string()).await?;
            let mut stream =
                connect_stream(&addresses, self.handshake_timeout, self.connect_retry_interval, &self.budget).await?;
            stream.set_nodelay(true)?;
            let mut noise = create_builder()?.build_initiator()?;
            stream.write_all(&self.write_hello(&mut noise)?).await?;
            self.check_hello(&read_hello::<RESPONSE_BYTES>(&mut stream, &mut noise).await?)?;

            let handshake_hash = noise.get_handshake_hash().to_vec();
            let (mut reader, mut writer) = split_stream(stream, noise, Vec::new())?;
            let (remote_id, remote_features) = self.receive_identity(&mut reader, &handshake_hash, false).await?;
            if remote_id != expected_id {
                return Err(TransportError::IdentityMismatch { expected: expected_id, remote: remote_id });
            }
            self.send_identity(&mut writer, &handshake_hash, true).await?;
            writer.feature_bits = self.negotiate_features(remote_features)?;
            Ok(Connection { remote_id, reader, writer })
        }))
        .await
    }

    /// Runs the responder's handshake on an accepted `stream`. The caller bounds the number of concurrent calls.
    pub async fn accept(&self, stream: TcpStream) -> Result<Connection, TransportError> {
        let mut stream = self.budget.admit_socket(stream)?;
        self.run_with_timeout(Box::pin(async {
            stream.set_nodelay(true)?;
            let mut noise = create_builder()?.build_responder()?;
            let hello = read_hello::<REQUEST_BYTES>(&mut stream, &mut noise).await?;
            let response = self.write_hello(&mut noise)?;
            if let Err(error) = self.check_hello(&hello) {
                // The response lets the initiator report the mismatch too.
                stream.write_all(&response).await?;
                return Err(error);
            }

            let handshake_hash = noise.get_handshake_hash().to_vec();
            let (mut reader, mut writer) = split_stream(stream, noise, response)?;
            self.send_identity(&mut writer, &handshake_hash, false).await?;
            let (remote_id, remote_features) = self.receive_identity(&mut reader, &handshake_hash, true).await?;
            writer.feature_bits = self.negotiate_features(remote_features)?;
            Ok(Connection { remote_id, reader, writer })
        }))
        .await
    }

    /// Callers box `handshake`, so that its state does not stay allocated in the task that serves the connection.
    async fn run_with_timeout(
        &self,
        handshake: impl Future<Output = Result<Connection, TransportError>>,
    ) -> Result<Connection, TransportError> {
        let timeout = self.handshake_timeout;
        tokio::time::timeout(timeout, handshake).await.map_err(|_| TransportError::HandshakeTimeout(timeout))?
    }

    fn write_hello(&self, noise: &mut HandshakeState) -> Result<Vec<u8>, TransportError> {
        let hello = Hello { wire_version: WIRE_VERSION, network_id: self.network_id };
        let mut message = vec![0; RESPONSE_BYTES];
        let length = noise.write_message(&encode(&hello), &mut message)?;
        message.truncate(length);
        Ok(message)
    }

    fn check_hello(&self, hello: &Hello) -> Result<(), TransportError> {
        if hello.wire_version != WIRE_VERSION {
            return Err(TransportError::VersionMismatch(hello.wire_version));
        }
        if hello.network_id != self.network_id {
            return Err(TransportError::NetworkMismatch { local: self.network_id, remote: hello.network_id });
        }
        Ok(())
    }

    /// Returns the bits that both ends support.
    fn negotiate_features(&self, remote: Features) -> Result<u64, TransportError> {
        match (self.features.find_missing_bits(remote), remote.find_missing_bits(self.features)) {
            (0, 0) => Ok(self.features.supported_bits & remote.supported_bits),
            (local_bits, remote_bits) => Err(TransportError::MissingFeatures { local_bits, remote_bits }),
        }
    }

    async fn send_identity(
        &self,
        writer: &mut MessageWriter,
        handshake_hash: &[u8],
        is_initiator: bool,
    ) -> Result<(), TransportError> {
        let signature =
            SessionBinding { handshake_hash, is_initiator }.compute_signature(&*self.keyring, &self.network_id);
        writer.send_value(&Identity { node_id: self.keyring.node_id(), signature, features: self.features }).await
    }

    async fn receive_identity(
        &self,
        reader: &mut MessageReader,
        handshake_hash: &[u8],
        is_initiator: bool,
    ) -> Result<(NodeId, Features), TransportError> {
        let Identity { node_id, signature, features } = reader.receive_value().await?;
        let binding = SessionBinding { handshake_hash, is_initiator };
        if !binding.is_signed_by(&node_id, &signature, &*self.keyring, &self.network_id) {
            return Err(TransportError::InvalidSignature(node_id));
        }
        reader.set_max_message_bytes(self.max_message_bytes);
        Ok((node_id, features))
    }
}

pub(crate) fn create_builder() -> Result<snow::Builder<'static>, snow::Error> {
    snow::Builder::with_resolver(NOISE_PROTOCOL.parse()?, Box::new(AwsLcResolver)).prologue(b"sablewire")
}

async fn read_hello<const MESSAGE_BYTES: usize>(
    stream: &mut TcpStream,
    noise: &mut HandshakeState,
) -> Result<Hello, TransportError> {
    let (mut message, mut payload) = ([0; MESSAGE_BYTES], [0; HELLO_BYTES]);
    stream.read_exact(&mut message).await?;
    let length = noise.read_message(&message, &mut payload)?;
    borsh::from_slice(&payload[..length]).map_err(|_| TransportError::MalformedHandshake)
}

fn split_stream(
    stream: TcpStream,
    noise: HandshakeState,
    unsent_bytes: Vec<u8>,
) -> Result<(MessageReader, MessageWriter), TransportError> {
    let cipher = Arc::new(noise.into_stateless_transport_mode()?);
    let (read_half, write_half) = stream.into_split();
    Ok((
        MessageReader::new(read_half, cipher.clone(), MAX_IDENTITY_BYTES),
        MessageWriter::new(write_half, cipher, unsent_bytes),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tags come from a separate implementation of the Noise specification, on OpenSSL's primitives.
    #[test]
    fn handshake_and_transport_messages_match_known_answers() {
        let create_end = |key| create_builder().unwrap().fixed_ephemeral_key_for_testing_only(key);
        let mut initiator = create_end(&[1; 32]).build_initiator().unwrap();
        let mut responder = create_end(&[2; 32]).build_responder().unwrap();
        let get_tag = |message: &[u8]| u128::from_be_bytes(*message.last_chunk().unwrap());
        let mut message = [0; 64];
        let length = initiator.write_message(&[], &mut message).unwrap();
        responder.read_message(&message[..length], &mut []).unwrap();
        let length = responder.write_message(&[], &mut message).unwrap();
        assert_eq!(get_tag(&message[..length]), 0x4992b142421d6b42af76ffc5cb49e1d3);
        initiator.read_message(&message[..length], &mut []).unwrap();
        let cipher = initiator.into_stateless_transport_mode().unwrap();
        let length = cipher.write_message(1, b"payload", &mut message).unwrap();
        assert_eq!(get_tag(&message[..length]), 0x9ad44ab496faffe9905b40c21242bcef);
    }

    #[test]
    fn ephemeral_key_of_low_order_fails_the_handshake() {
        let mut responder = create_builder().unwrap().build_responder().unwrap();
        responder.read_message(&[0; 32], &mut []).unwrap();
        assert_eq!(responder.write_message(&[], &mut [0; 64]), Err(snow::Error::Dh));
    }
}
