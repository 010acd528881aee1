//! The limits on connections, downloads, queries and response times.

use sablewire_proto::{
    PaymentHash,
    graph::GraphNode,
    proof::{HashLock, MAX_STATEMENT_LOCK_COUNT},
};
use sablewire_transport::{Connection, Transport};
use tokio::{io::AsyncReadExt, net::TcpStream};

use super::*;

const GRAPH_REQUEST: LedgerRequest = LedgerRequest::Heartbeat { sent_at: Timestamp(1), graph_version: 0 };
/// The encoding of `SessionRequest::Node`.
const NODE_SESSION_REQUEST: [u8; 1] = [0];

async fn open_node_session(seed: u8, address: SocketAddr) -> Connection {
    let mut transport = Transport::new(create_keys(seed), get_network_id(), 1 << 30);
    transport.handshake_timeout = TIMEOUT;
    let mut connection = transport.connect(address, get_network_id()).await.unwrap();
    connection.writer.send(&NODE_SESSION_REQUEST).await.unwrap();
    connection.reader.receive().await.expect("the ledger accepts the session");
    connection
}

async fn download_graph(connection: &mut Connection) {
    connection.writer.send_value(&GRAPH_REQUEST).await.unwrap();
    assert!(matches!(connection.reader.receive_value().await, Ok(LedgerEvent::GraphSnapshot(_))));
    assert!(matches!(connection.reader.receive_value().await, Ok(LedgerEvent::Heartbeat(_))));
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
        download_graph(&mut unfunded[0]).await;
    }
    download_graph(&mut funded).await;
}

#[tokio::test]
async fn new_session_replaces_the_previous_one_of_its_identity() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let (_server, admin) = start_server(create_config(directory.path(), address)).await;
    let mut session = open_node_session(NODE_SEED, address).await;
    for _ in 0..2 {
        let mut previous = std::mem::replace(&mut session, open_node_session(NODE_SEED, address).await);
        assert_closed(&mut previous).await;
        wait_until(async || admin.get_status().await.unwrap().connection_count == 1).await;
    }
    download_graph(&mut session).await;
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

    let mut stalled_sessions = Vec::new();
    for seed in 10..50 {
        let mut session = open_node_session(seed, address).await;
        session.writer.send_value(&GRAPH_REQUEST).await.unwrap();
        stalled_sessions.push(session);
    }
    let mut funded = open_node_session(NODE_SEED, address).await;
    // A stalled download holds its permit for the write timeout of 60 s.
    timeout(Duration::from_secs(30), download_graph(&mut funded)).await.expect("the funded node gets a permit");
}

#[tokio::test]
async fn registry_query_ignores_the_locks_beyond_its_limit() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let _server = start_server(create_config(directory.path(), address)).await;
    let mut session = open_node_session(NODE_SEED, address).await;
    let locks = vec![HashLock { payment_hash: PaymentHash([0; 32]), expiry: Tick(0) }; MAX_STATEMENT_LOCK_COUNT + 1];
    session.writer.send_value(&LedgerRequest::QueryRegistry { request_id: 1, locks }).await.unwrap();
    let Ok(LedgerEvent::Registry(answer)) = session.reader.receive_value().await else { panic!("expected an answer") };
    assert_eq!(answer.statement.unwrap().body.locks.len(), MAX_STATEMENT_LOCK_COUNT);
}

#[tokio::test]
async fn client_leaves_a_ledger_that_does_not_answer() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = vec![listener.local_addr().unwrap().to_string()];
    let mut client = LedgerClient::new(create_keys(NODE_SEED), get_network_id(), addresses);
    let accept_session = async {
        let transport = Transport::new(create_keys(LEDGER_SEED), get_network_id(), 1024);
        let mut connection = transport.accept(listener.accept().await.unwrap().0).await.unwrap();
        connection.writer.send_value(&0_u64).await.unwrap();
        connection
    };
    let (_connection, event) = tokio::join!(accept_session, receive_event(&mut client));
    assert_eq!(event, ClientEvent::Connected);
    client.send_request(&GRAPH_REQUEST);
    assert_eq!(receive_event(&mut client).await, ClientEvent::Disconnected);
}
