use std::{net::SocketAddr, sync::Arc, time::Duration};

use sablewire_proto::{
    NodeId, OnionKey, PaymentHash, PaymentSecret, Signature,
    crypto::{Keyring, Keys, SharedSecret},
    extension::Features,
};
use sablewire_transport::{Connection, Transport, TransportError, bind_listener};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

const MAX_MESSAGE_BYTES: usize = 1 << 20;

type ConnectResult = Result<Connection, TransportError>;

fn create_transport(seed: u8) -> Transport {
    Transport::new(Arc::new(Keys::from_seed(&[seed; 32])), NodeId([9; 32]), MAX_MESSAGE_BYTES)
}

fn bind_loopback() -> (TcpListener, SocketAddr) {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// Forwards the client's stream one byte at a time, and inverts the byte at `corrupt_offset`.
fn spawn_proxy(server_address: SocketAddr, corrupt_offset: usize) -> SocketAddr {
    let (listener, address) = bind_loopback();
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = listener.accept().await.unwrap().0.into_split();
        let (mut server_reader, mut server_writer) = TcpStream::connect(server_address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut server_reader, &mut client_writer).await });
        for offset in 0..usize::MAX {
            let byte = client_reader.read_u8().await?;
            server_writer.write_u8(if offset == corrupt_offset { !byte } else { byte }).await?;
            tokio::task::yield_now().await;
        }
        std::io::Result::Ok(())
    });
    address
}

async fn run_handshake(
    client: &Transport,
    server: &Transport,
    corrupt_offset: Option<usize>,
) -> (ConnectResult, ConnectResult) {
    let (listener, address) = bind_loopback();
    let address = corrupt_offset.map_or(address, |offset| spawn_proxy(address, offset));
    let expected_id = create_transport(2).keyring.node_id();
    tokio::join!(client.connect(address, expected_id), async { server.accept(listener.accept().await?.0).await })
}

async fn connect_pair(corrupt_offset: Option<usize>) -> (Connection, Connection) {
    let (client, server) = run_handshake(&create_transport(1), &create_transport(2), corrupt_offset).await;
    (client.unwrap(), server.unwrap())
}

/// Polls `future` once and drops it.
async fn poll_once<T>(future: impl Future<Output = T>) -> Option<T> {
    tokio::task::yield_now().await;
    tokio::select! { biased; output = future => Some(output), () = async {} => None }
}

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_despite_cancellation() {
    let (mut client, mut server) = connect_pair(None).await;
    assert_eq!(server.remote_id, create_transport(1).keyring.node_id());
    let lengths = [0, 1, 65_514, 65_515, 65_516, 3, MAX_MESSAGE_BYTES, MAX_MESSAGE_BYTES, MAX_MESSAGE_BYTES, 0];
    let messages = lengths.map(|length| (0..length).map(|index| (index % 251) as u8).collect::<Vec<_>>());
    let send = async {
        for message in &messages {
            client.writer.enqueue(message);
            poll_once(client.writer.flush()).await;
        }
        client.writer.flush().await.unwrap();
    };
    let receive = async {
        for expected in &messages {
            loop {
                if let Some(message) = poll_once(server.reader.receive()).await {
                    assert!(message.unwrap() == expected, "length {}", expected.len());
                    break;
                }
            }
        }
    };
    tokio::join!(send, receive);

    server.writer.enqueue_value(&7_u64);
    server.writer.send(b"second").await.unwrap();
    drop(server);
    assert_eq!(client.reader.receive_value::<u64>().await.unwrap(), 7);
    assert_eq!(client.reader.try_receive().unwrap(), Some(&b"second"[..]));
    assert!(matches!(client.reader.receive().await, Err(TransportError::Closed)));
}

#[tokio::test]
async fn oversized_message_is_refused() {
    let (mut client, mut server) = connect_pair(None).await;
    server.reader.set_max_message_bytes(10);
    client.writer.send(&[0; 11]).await.unwrap();
    assert!(matches!(server.reader.receive().await, Err(TransportError::MessageTooLong { length: 11, limit: 10 })));
}

#[tokio::test]
async fn corrupted_frame_is_refused() {
    let (mut client, mut server) = connect_pair(Some(500)).await;
    client.writer.send(b"intact").await.unwrap();
    assert_eq!(server.reader.receive().await.unwrap(), b"intact");
    client.writer.send(&[0; 1000]).await.unwrap();
    assert!(matches!(server.reader.receive().await, Err(TransportError::Noise(_))));
    assert_eq!(server.reader.try_receive().unwrap(), None);
}

#[tokio::test]
async fn handshake_checks_version_network_and_identity() {
    let version_offset = 32;
    let (_, server) = run_handshake(&create_transport(1), &create_transport(2), Some(version_offset)).await;
    assert!(matches!(server, Err(TransportError::VersionMismatch(_))));

    let other_network = Transport::new(create_transport(1).keyring, NodeId([8; 32]), MAX_MESSAGE_BYTES);
    let (client, server) = run_handshake(&other_network, &create_transport(2), None).await;
    assert!(matches!(client, Err(TransportError::NetworkMismatch { .. })));
    assert!(matches!(server, Err(TransportError::NetworkMismatch { .. })));

    let (client, server) = run_handshake(&create_transport(1), &create_transport(3), None).await;
    assert!(matches!(client, Err(TransportError::IdentityMismatch { .. })));
    assert!(server.is_err());
}

#[tokio::test]
async fn handshake_keeps_the_common_features_and_refuses_a_missing_required_one() {
    let (mut client, mut server) = (create_transport(1), create_transport(2));
    client.features = Features { supported_bits: 0b011, required_bits: 0b010 };
    server.features = Features { supported_bits: 0b110, required_bits: 0 };
    let (client_end, server_end) = run_handshake(&client, &server, None).await;
    assert_eq!([client_end, server_end].map(|end| end.unwrap().writer.get_feature_bits()), [0b010; 2]);

    server.features.required_bits = 0b100;
    let (client_end, server_end) = run_handshake(&client, &server, None).await;
    assert!(matches!(client_end, Err(TransportError::MissingFeatures { local_bits: 0b100, remote_bits: 0 })));
    assert!(matches!(server_end, Err(TransportError::MissingFeatures { local_bits: 0, remote_bits: 0b100 })));
}

#[tokio::test]
async fn optional_messages_and_later_fields_are_skipped() {
    let (mut client, mut server) = connect_pair(None).await;
    client.writer.enqueue(&[200, 1, 2]);
    client.writer.send(&[1, 7, 8]).await.unwrap();
    assert_eq!(server.reader.receive_message::<Option<u8>>().await.unwrap(), Some(7));
}

/// Claims `node_id` without holding its key.
struct MismatchedKeyring {
    node_id: NodeId,
    keys: Keys,
}

impl Keyring for MismatchedKeyring {
    fn node_id(&self) -> NodeId {
        self.node_id
    }
    fn onion_key(&self) -> OnionKey {
        self.keys.onion_key()
    }
    fn sign(&self, message: &[u8]) -> Signature {
        self.keys.sign(message)
    }
    fn verify(&self, signer: &NodeId, message: &[u8], signature: &Signature) -> bool {
        self.keys.verify(signer, message, signature)
    }
    fn encapsulate(&self, _: &[u8; 32], _: &OnionKey) -> Option<(OnionKey, SharedSecret)> {
        None
    }

    fn derive_payment_secret(&self, payment_hash: &PaymentHash) -> PaymentSecret {
        self.keys.derive_payment_secret(payment_hash)
    }

    fn circuit_key(&self) -> [u8; 32] {
        self.keys.circuit_key()
    }

    fn decapsulate(&self, _: &OnionKey) -> Option<SharedSecret> {
        None
    }
}

#[tokio::test]
async fn node_id_without_its_key_is_refused_in_both_roles() {
    let keyring = MismatchedKeyring { node_id: create_transport(2).keyring.node_id(), keys: Keys::from_seed(&[3; 32]) };
    let mut mismatched = create_transport(3);
    mismatched.keyring = Arc::new(keyring);
    let (client, _) = run_handshake(&create_transport(1), &mismatched, None).await;
    assert!(matches!(client, Err(TransportError::InvalidSignature(_))));
    let (_, server) = run_handshake(&mismatched, &create_transport(2), None).await;
    assert!(matches!(server, Err(TransportError::InvalidSignature(_))));
}

#[tokio::test]
async fn unresponsive_peer_causes_handshake_timeout() {
    let mut transport = create_transport(1);
    transport.handshake_timeout = Duration::from_millis(20);
    let (listener, address) = bind_loopback();
    let _idle_stream = TcpStream::connect(address).await.unwrap();
    let stream = listener.accept().await.unwrap().0;
    assert!(matches!(transport.accept(stream).await, Err(TransportError::HandshakeTimeout(_))));
    assert!(matches!(transport.connect(address, NodeId([0; 32])).await, Err(TransportError::HandshakeTimeout(_))));
}

#[tokio::test]
async fn ports_of_both_connection_ends_can_be_rebound() {
    let (listener, address) = bind_loopback();
    let (client, server) = (create_transport(1), create_transport(2));
    let (_client, (_server, client_address)) = tokio::join!(client.connect(address, server.keyring.node_id()), async {
        let (stream, client_address) = listener.accept().await.unwrap();
        (server.accept(stream).await.unwrap(), client_address)
    });
    drop(listener);
    assert!(bind_listener(address).is_ok());
    assert!(bind_listener(client_address).is_ok());
}
