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
    sync::SemaphorePermit,
};

use crate::{
    Connection, ConnectionRequest, HandshakeAdmission, MessageReader, MessageWriter, SocketBudget, Stream, TAG_BYTES,
    TransportError,
    primitives::AwsLcResolver,
    request::decode_refusal,
    socket::{HostResolver, connect_stream},
};

const NOISE_PROTOCOL: &str = "Noise_NN_25519_AESGCM_SHA256";
const DEFAULT_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(400);
const HELLO_BYTES: usize = 2 + 32;
pub(crate) const KEY_BYTES: usize = 32;
pub(crate) const REQUEST_BYTES: usize = KEY_BYTES + HELLO_BYTES;
pub(crate) const RESPONSE_BYTES: usize = REQUEST_BYTES + TAG_BYTES;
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
            let mut stream = self.open_socket(address.to_string()).await?;
            let mut noise = create_builder()?.build_initiator()?;
            stream.write_all(&self.write_hello(&mut noise)?).await?;
            let mut response = [0; RESPONSE_BYTES];
            stream.read_exact(&mut response).await?;
            if let Some(delay) = decode_refusal(&response) {
                return Err(TransportError::Busy(delay));
            }
            self.check_hello(&read_hello(&response, &mut noise)?)?;

            let handshake_hash = noise.get_handshake_hash().to_vec();
            let (mut reader, mut writer) = split_stream(stream.into(), noise, Vec::new())?;
            let (remote_id, remote_features) = self.receive_identity(&mut reader, &handshake_hash, false).await?;
            if remote_id != expected_id {
                return Err(TransportError::IdentityMismatch { expected: expected_id, remote: remote_id });
            }
            writer.send_value(&self.build_identity(&handshake_hash, true)).await?;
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
            let request = ConnectionRequest::read_from(&mut stream).await?;
            self.answer_request(stream.into(), request, None).await
        }))
        .await
    }

    /// As [`Self::accept`], after the caller has read `request`. A client that `admission` has no capacity for is told
    /// when to return, and one that leaves while it waits costs no cryptography.
    pub async fn admit_client(
        &self,
        mut stream: Stream,
        request: ConnectionRequest,
        admission: &HandshakeAdmission,
    ) -> Result<Connection, TransportError> {
        self.run_with_timeout(Box::pin(async {
            let permit = tokio::select! {
                biased;
                // A client sends nothing more before the response.
                _ = stream.read_half.read_u8() => return Err(TransportError::Closed),
                permit = admission.acquire_permit() => permit,
            };
            match permit {
                Ok(permit) => self.answer_request(stream, request, Some(permit)).await,
                Err(delay) => {
                    stream.refuse_handshake(delay);
                    Err(TransportError::Busy(delay))
                }
            }
        }))
        .await
    }

    /// Connects to the plaintext protocol of the server at `address`. See [`ConnectionRequest`].
    pub async fn connect_plaintext(&self, address: &str) -> std::io::Result<TcpStream> {
        let mut stream = tokio::time::timeout(self.handshake_timeout, self.open_socket(address.to_owned())).await??;
        stream.write_all(&ConnectionRequest::PLAINTEXT.0).await.map(|()| stream)
    }

    async fn open_socket(&self, address: String) -> std::io::Result<TcpStream> {
        let addresses = self.host_resolver.resolve_address(address).await?;
        let stream =
            connect_stream(&addresses, self.handshake_timeout, self.connect_retry_interval, &self.budget).await?;
        stream.set_nodelay(true).map(|()| stream)
    }

    async fn answer_request(
        &self,
        stream: Stream,
        request: ConnectionRequest,
        permit: Option<SemaphorePermit<'_>>,
    ) -> Result<Connection, TransportError> {
        let mut noise = create_builder()?.build_responder()?;
        let hello = read_hello(&request.0, &mut noise)?;
        let response = self.write_hello(&mut noise)?;
        if let Err(error) = self.check_hello(&hello) {
            // The response lets the initiator report the mismatch too.
            stream.write_half.write_last_response(&response);
            return Err(error);
        }

        let handshake_hash = noise.get_handshake_hash().to_vec();
        let (mut reader, mut writer) = split_stream(stream, noise, response)?;
        writer.enqueue_value(&self.build_identity(&handshake_hash, false));
        writer.try_flush()?;
        if let Some(_permit) = permit {
            // The established connections of this thread run before the next handshake.
            tokio::task::yield_now().await;
        }
        writer.flush().await?;
        let (remote_id, remote_features) = self.receive_identity(&mut reader, &handshake_hash, true).await?;
        writer.feature_bits = self.negotiate_features(remote_features)?;
        Ok(Connection { remote_id, reader, writer })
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

    fn build_identity(&self, handshake_hash: &[u8], is_initiator: bool) -> Identity {
        let signature =
            SessionBinding { handshake_hash, is_initiator }.compute_signature(&*self.keyring, &self.network_id);
        Identity { node_id: self.keyring.node_id(), signature, features: self.features }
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

fn read_hello(message: &[u8], noise: &mut HandshakeState) -> Result<Hello, TransportError> {
    let mut payload = [0; HELLO_BYTES];
    let length = noise.read_message(message, &mut payload)?;
    borsh::from_slice(&payload[..length]).map_err(|_| TransportError::MalformedHandshake)
}

fn split_stream(
    Stream { read_half, write_half }: Stream,
    noise: HandshakeState,
    unsent_bytes: Vec<u8>,
) -> Result<(MessageReader, MessageWriter), TransportError> {
    let cipher = Arc::new(noise.into_stateless_transport_mode()?);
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
        for (nonce, expected) in [(0, 0x73a18b4dc689c7149254fcf76297f8a7), (1, 0xf8621c7412e7f97868a97cf89ecd9e47)] {
            let length = cipher.write_message(nonce, b"payload", &mut message).unwrap();
            assert_eq!(get_tag(&message[..length]), expected, "nonce {nonce}");
        }
    }

    #[tokio::test]
    async fn saturated_server_tells_a_client_when_to_return_and_drops_one_that_has_left() {
        let keys = Arc::new(sablewire_proto::crypto::Keys::from_seed(&[1; 32]));
        let (transport, admission) = (Transport::new(keys.clone(), keys.node_id(), 0), HandshakeAdmission::new(1));
        let listener = crate::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let admit_client = async || {
            let mut stream = listener.accept().await.unwrap().0;
            let request = ConnectionRequest::read_from(&mut stream).await.unwrap();
            transport.admit_client(stream.into(), request, &admission).await.map(drop)
        };
        let permit = admission.acquire_permit().await.unwrap();
        let (client, server) = tokio::join!(transport.connect(address, keys.node_id()), admit_client());
        let (Err(TransportError::Busy(received)), Err(TransportError::Busy(sent))) = (client, server) else {
            panic!("expected a refusal");
        };
        assert_eq!(received, sent);

        TcpStream::connect(address).await.unwrap().write_all(&[9; REQUEST_BYTES]).await.unwrap();
        assert!(matches!(admit_client().await, Err(TransportError::Closed)));
        drop(permit);
        let (client, server) = tokio::join!(transport.connect(address, keys.node_id()), admit_client());
        assert!(client.is_ok() && server.is_ok());
    }

    /// Under AES-GCM, the XOR of three frames with one nonce is the valid frame of the XOR of their plaintexts.
    #[tokio::test]
    async fn frames_with_a_repeated_nonce_allow_no_forgery() {
        let [ledger_keys, node_keys] =
            [1, 2].map(|seed| Arc::new(sablewire_proto::crypto::Keys::from_seed(&[seed; 32])));
        let client = Transport::new(node_keys.clone(), ledger_keys.node_id(), 100);
        for server_keys in [ledger_keys, node_keys] {
            let server = Transport::new(server_keys.clone(), client.network_id, 100);
            let listener = crate::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
            let (client_end, server_end) =
                tokio::join!(client.connect(listener.local_addr().unwrap(), server_keys.node_id()), async {
                    server.accept(listener.accept().await.unwrap().0).await
                });
            let [(encoder, _), _] = client_end.unwrap().writer.take_side_streams(100).unwrap();
            let [(server_encoder, _), _] = server_end.unwrap().writer.take_side_streams(100).unwrap();
            let frames = [1, 2, 4].map(|byte| {
                let mut restored_encoder = crate::MessageEncoder::new(Arc::clone(&encoder.cipher), 1);
                restored_encoder.enqueue(&[byte; 32]);
                restored_encoder.encrypt_queue().unwrap()
            });
            let decode_frame = |frame: &[u8]| {
                let mut decoder = crate::MessageDecoder::new(Arc::clone(&server_encoder.cipher), 1, 100);
                decoder.push_ciphertext(frame).ok().map(|()| decoder.pop_message().unwrap().unwrap().to_vec())
            };
            let forgery = Vec::from_iter(
                (0..frames[0].len()).map(|index| frames.iter().fold(0, |sum, frame| sum ^ frame[index])),
            );
            assert_eq!([decode_frame(&frames[0]), decode_frame(&forgery)], [Some(vec![1; 32]), None]);
        }
    }

    #[test]
    fn ephemeral_key_of_low_order_fails_the_handshake() {
        let mut responder = create_builder().unwrap().build_responder().unwrap();
        responder.read_message(&[0; 32], &mut []).unwrap();
        assert_eq!(responder.write_message(&[], &mut [0; 64]), Err(snow::Error::Dh));
    }
}
