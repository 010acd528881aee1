//! The limits on connections, downloads and queries.

use sablewire_graph::{
    GraphChange, GraphClient, GraphPosition, GraphSources, GraphStorage,
    protocol::{GraphManifest, GraphRequest},
};
use sablewire_ledger::ReplicationConfig;
use sablewire_ledger_core::MAX_CONNECTIONS_PER_IDENTITY;
use sablewire_proto::{
    InstanceId, LockHash, encode,
    graph::GraphNode,
    proof::{HashLock, MAX_STATEMENT_LOCK_COUNT},
};
use sablewire_transport::{Connection, Transport};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::*;

const HEARTBEAT_REQUEST: LedgerRequest = LedgerRequest::Heartbeat { sent_at: Timestamp(1), graph_version: 0 };
/// The encoding of `SessionRequest::Node`.
const NODE_SESSION_REQUEST: [u8; 1] = [0];

/// Has the encoding of `Signed<CheckpointStatement>`.
type Statement = Signed<(Checkpoint, u64)>;

async fn open_node_session(seed: u8, address: SocketAddr) -> Connection {
    open_session_with_statement(seed, address, None).await
}

async fn open_session_with_statement(seed: u8, address: SocketAddr, statement: Option<Statement>) -> Connection {
    let mut transport = Transport::new(create_keys(seed), get_network_id(), 1 << 30);
    transport.handshake_timeout = TIMEOUT;
    let mut connection = transport.connect(address, get_network_id()).await.unwrap();
    connection.writer.send(&NODE_SESSION_REQUEST).await.unwrap();
    connection.reader.receive().await.expect("the ledger accepts the session");
    connection.writer.send_value(&statement).await.unwrap();
    connection
}

async fn receive_session_event(connection: &mut Connection) -> LedgerEvent {
    let message = timeout(TIMEOUT, connection.reader.receive_value::<(Option<Statement>, LedgerEvent)>()).await;
    message.expect("the ledger sends an event").unwrap().1
}

async fn request_heartbeat(connection: &mut Connection) {
    connection.writer.send_value(&HEARTBEAT_REQUEST).await.unwrap();
    assert!(matches!(receive_session_event(connection).await, LedgerEvent::Heartbeat(_)));
}

async fn assert_closed(connection: &mut Connection) {
    assert!(timeout(TIMEOUT, connection.reader.receive()).await.expect("the ledger closes the connection").is_err());
}

async fn start_server(config: LedgerConfig) -> (LedgerServer, AdminClient) {
    let (server, admin) = (LedgerServer::start(config.clone()).unwrap(), create_admin(&[config]));
    admin.get_status().await.unwrap();
    (server, admin)
}

#[tokio::test]
async fn full_ledger_evicts_the_oldest_unauthenticated_or_unfunded_connection() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let _server = start_server(LedgerConfig { max_connections: 3, ..create_config(directory.path(), address) }).await;
    let mut unauthenticated = TcpStream::connect(address).await.unwrap();
    let mut unfunded = vec![open_node_session(10, address).await, open_node_session(11, address).await];
    let mut funded = open_node_session(NODE_SEED, address).await;
    assert_eq!(unauthenticated.read(&mut [0]).await.unwrap(), 0);
    for seed in 12..15 {
        unfunded.push(open_node_session(seed, address).await);
        assert_closed(&mut unfunded.remove(0)).await;
        request_heartbeat(&mut unfunded[0]).await;
    }
    request_heartbeat(&mut funded).await;
}

#[tokio::test]
async fn sessions_of_one_identity_are_bounded_and_only_its_own_instance_replaces_the_owner() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let (_server, admin) = start_server(create_config(directory.path(), address)).await;
    let acquire_node = async |instance_id, expected| {
        let mut session = open_node_session(NODE_SEED, address).await;
        let request = LedgerRequest::AcquireNode(Box::new(Acquisition {
            instance_id: InstanceId(instance_id),
            ..Acquisition::default()
        }));
        session.writer.send_value(&request).await.unwrap();
        assert_eq!(receive_session_event(&mut session).await, LedgerEvent::Ownership(expected));
        session
    };
    let create_grant = |incarnation| {
        let (node_id, instance_id) = (create_keys(NODE_SEED).node_id(), InstanceId(incarnation));
        let grant = NodeGrant { node_id, instance_id, incarnation, base_incarnation: incarnation };
        Ownership::Granted(Signed::new(grant, &*create_keys(LEDGER_SEED), &get_network_id()))
    };
    let mut owner = acquire_node(1, create_grant(1)).await;
    let mut sessions = Vec::new();
    for _ in 0..MAX_CONNECTIONS_PER_IDENTITY {
        sessions.push(open_node_session(NODE_SEED, address).await);
    }
    assert_closed(&mut sessions[0]).await;
    assert_eq!(admin.get_status().await.unwrap().connection_count, MAX_CONNECTIONS_PER_IDENTITY as u64);
    request_heartbeat(&mut owner).await;

    let reconnected_owner = acquire_node(1, create_grant(1)).await;
    assert_closed(&mut owner).await;
    let mut challenger = acquire_node(2, Ownership::Contested).await;
    drop(reconnected_owner);
    assert_eq!(receive_session_event(&mut challenger).await, LedgerEvent::Ownership(create_grant(2)));
}

#[tokio::test]
async fn stalled_downloads_of_unfunded_identities_do_not_block_a_funded_node() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    // The snapshot has about 8 MB, which exceeds the socket buffers of a client that does not read.
    let onion_key = create_keys(NODE_SEED).onion_key();
    let nodes = (0..20_000u32).map(|index| GraphNode {
        node_id: NodeId(blake3::hash(&index.to_le_bytes()).into()),
        onion_key,
        alias: "a".repeat(64),
        address: "a".repeat(255),
    });
    let (genesis, path) = (Genesis { nodes: nodes.collect(), ..Genesis::default() }, directory.path().join("genesis"));
    std::fs::write(&path, serde_json::to_vec(&genesis).unwrap()).unwrap();
    let _server =
        start_server(LedgerConfig { genesis_file: Some(path), ..create_config(directory.path(), address) }).await;

    let transport = Transport::new(create_keys(NODE_SEED), get_network_id(), 0);
    let mut socket = transport.connect_plaintext(&address.to_string()).await.unwrap();
    let mut manifest = None;
    wait_until(async || {
        socket.write_all(&encode(&encode(&GraphRequest::Manifest))).await.unwrap();
        let mut response = vec![0; socket.read_u32_le().await.unwrap() as usize];
        socket.read_exact(&mut response).await.unwrap();
        manifest = borsh::from_slice::<Option<Vec<Vec<u8>>>>(&response).unwrap().unwrap().pop();
        manifest.is_some()
    })
    .await;
    let hashes = borsh::from_slice::<Signed<GraphManifest>>(&manifest.unwrap()).unwrap().body.chunk_hashes;
    let requests: Vec<_> = hashes.into_iter().flat_map(|hash| encode(&encode(&GraphRequest::Chunk(hash)))).collect();
    let mut stalled_sockets = Vec::new();
    for _ in 10..50 {
        stalled_sockets.push(transport.connect_plaintext(&address.to_string()).await.unwrap());
        stalled_sockets.last_mut().unwrap().write_all(&requests).await.unwrap();
    }
    let sources = GraphSources { transport, relay_addresses: Vec::new(), replica_addresses: vec![address.to_string()] };
    let storage =
        GraphStorage { own_path: directory.path().join("graph"), shared_path: None, is_own_file_shared: false };
    let mut graph = GraphClient::new(sources, storage, Arc::default());
    graph.set_target(GraphPosition { reset_count: 0, version: 1 });
    let download = async {
        request_heartbeat(&mut open_node_session(NODE_SEED, address).await).await;
        graph.receive_change().await
    };
    // A stalled download lasts for the write timeout of 60 s.
    let change = timeout(Duration::from_secs(30), download).await.expect("the funded node gets the graph");
    assert!(matches!(change, GraphChange::Replacement { base, .. } if base.to_snapshot().nodes.len() == 20_000));
}

#[tokio::test]
async fn registry_query_ignores_the_locks_beyond_its_limit() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let _server = start_server(create_config(directory.path(), address)).await;
    let mut session = open_node_session(NODE_SEED, address).await;
    let locks = vec![HashLock { hash: LockHash([0; 32]), expiry: Tick(0) }; MAX_STATEMENT_LOCK_COUNT + 1];
    session.writer.send_value(&LedgerRequest::QueryRegistry { request_id: 1, locks }).await.unwrap();
    let LedgerEvent::Registry(answer) = receive_session_event(&mut session).await else { panic!("expected an answer") };
    assert_eq!(answer.statement.unwrap().body.locks.len(), MAX_STATEMENT_LOCK_COUNT);
}

#[tokio::test]
async fn full_replication_listener_evicts_a_socket_without_the_ledger_key() {
    /// The encoding of `ReplicaRequest::GetStatus` for replica 0, after an empty `MessageHeader`.
    const STATUS_REQUEST: [u8; 6] = [0; 6];
    sablewire_store::files::raise_descriptor_limit().unwrap();
    let (directory, ports) = (TempDir::new().unwrap(), [(); 4].map(|()| reserve_port()));
    let (address, addresses) = (ports[0].1, ports[..3].iter().map(|(_, address)| address.to_string()));
    let replication = Some(ReplicationConfig::new(address, addresses.collect(), 0));
    let _server =
        LedgerServer::start(LedgerConfig { replication, ..create_config(directory.path(), ports[3].1) }).unwrap();
    let transport = Transport::new(create_keys(LEDGER_SEED), get_network_id(), 1024);
    let mut replica = transport.connect(address, get_network_id()).await.unwrap();
    let mut request_status = async || {
        replica.writer.send(&STATUS_REQUEST).await.unwrap();
        replica.reader.receive().await.expect("the replica's connection stays open");
    };
    request_status().await;
    let mut sockets = Vec::new();
    for _ in 0..256 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    assert_eq!(sockets[0].read(&mut [0]).await.unwrap(), 0);
    // The handshake timeout would have closed this one too.
    assert!(timeout(Duration::from_millis(500), sockets[1].read(&mut [0])).await.is_err());
    request_status().await;
}

#[tokio::test]
async fn checkpoint_with_an_invalid_signature_ends_only_its_own_session() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let _server = start_server(create_config(directory.path(), address)).await;
    let mut other_session = open_node_session(NODE_SEED, address).await;
    let statement = Signed {
        body: (Checkpoint { epoch_id: 1, height: u64::MAX }, 0),
        signature: sablewire_proto::Signature::EMPTY,
    };
    let mut session = open_session_with_statement(10, address, Some(statement)).await;
    let _ = session.writer.send_value(&HEARTBEAT_REQUEST).await;
    assert_closed(&mut session).await;
    request_heartbeat(&mut other_session).await;
}

#[tokio::test]
async fn acquisition_that_was_held_back_until_after_a_grant_does_not_challenge_the_owner() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let _server = start_server(create_config(directory.path(), address)).await;
    let build_request = |id| {
        LedgerRequest::AcquireNode(Box::new(Acquisition { instance_id: InstanceId(id), ..Acquisition::default() }))
    };
    let [mut delayed, mut owner] =
        [open_node_session(NODE_SEED, address).await, open_node_session(NODE_SEED, address).await];
    owner.writer.send_value(&build_request(2)).await.unwrap();
    assert!(matches!(receive_session_event(&mut owner).await, LedgerEvent::Ownership(Ownership::Granted(_))));
    delayed.writer.send_value(&build_request(1)).await.unwrap();
    assert_closed(&mut delayed).await;
    request_heartbeat(&mut owner).await;
}
