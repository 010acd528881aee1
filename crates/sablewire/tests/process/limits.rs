//! Malformed and excessive input from peers and API clients.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    sync::Arc,
    time::Instant,
};

use sablewire_ledger::read_keys;
use sablewire_node::{Scope, limits::*, seed::read_seed_file};
use sablewire_proto::{
    InstanceId,
    crypto::{Keyring, Keys},
    ledger::NodeGrant,
    proof::Signed,
    wire::MAX_MESSAGE_BYTES,
};
use sablewire_transport::{Connection, MIN_EVICTION_AGE, Transport, TransportError};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::network::*;

async fn complete_handshake(keys: Keys, node: &Node) -> Result<Connection, TransportError> {
    let mut transport = Transport::new(Arc::new(keys), node.config.ledger.network_id, MAX_MESSAGE_BYTES);
    transport.handshake_timeout = TIMEOUT;
    transport.connect(node.config.listen_address, node.node_id).await
}

/// Connects to bob as the first incarnation of the node of `keys`.
async fn connect_as_peer(keys: Keys, network: &Network) -> Result<Connection, TransportError> {
    let ledger_keys = read_keys(&network.directory.path().join("ledger.key")).unwrap();
    let grant = NodeGrant { node_id: keys.node_id(), instance_id: InstanceId(0), incarnation: 1, base_incarnation: 1 };
    let mut connection = complete_handshake(keys, &network.bob).await?;
    connection.writer.enqueue_value(&(Signed::new(grant, &ledger_keys, &ledger_keys.node_id()), None::<()>));
    if grant.node_id < network.bob.node_id {
        connection.writer.enqueue_value(&rand::random::<[u64; 2]>());
    }
    connection.writer.flush().await?;
    Ok(connection)
}

/// Returns the number of messages that arrived first.
async fn wait_for_close(mut connection: Connection) -> usize {
    let mut message_count = 0;
    while timeout(TIMEOUT, connection.reader.receive()).await.expect("the node closes the connection").is_ok() {
        message_count += 1;
    }
    message_count
}

fn open_idle_connections(address: SocketAddr, connection_count: usize) -> Vec<TcpStream> {
    (0..connection_count).map(|_| TcpStream::connect(address).unwrap()).collect()
}

#[tokio::test]
async fn malformed_peer_message_drops_only_its_connection() {
    let mut network = Network::start();
    let payment_hash = network.start_held_payment(10_000);
    network.alice.process = None;
    let read_log = |network: &Network| network.bob.process.as_ref().unwrap().read_log();
    let log_length = read_log(&network).len();
    for message in [vec![0xff; 40], vec![1; 40], vec![0; MAX_MESSAGE_BYTES + 1]] {
        let keys = Keys::from_seed(&read_seed_file(&network.alice.config.seed_file).unwrap());
        let mut connection = connect_as_peer(keys, &network).await.unwrap();
        connection.reader.receive_value::<Signed<NodeGrant>>().await.unwrap();
        connection.reader.receive().await.expect("bob adopts the connection");
        let _ = connection.writer.send(&message).await;
        wait_for_close(connection).await;
    }
    let unknown_peer = connect_as_peer(Keys::from_seed(&[7; 32]), &network).await.unwrap();
    assert_eq!(wait_for_close(unknown_peer).await, 0, "a node without a channel gets no message");

    network.alice.restart();
    network.settle_held_payment(&payment_hash);
    let log = &read_log(&network)[log_length..];
    assert!(log.contains("malformed peer message") && !log.contains(&network.carol.node_id.to_string()), "{log}");
}

#[tokio::test]
async fn new_peer_connection_replaces_the_previous_one() {
    let mut network = Network::start();
    network.alice.process = None;
    let seed = read_seed_file(&network.alice.config.seed_file).unwrap();
    let connect_as_alice = async || {
        let mut connection = connect_as_peer(Keys::from_seed(&seed), &network).await.unwrap();
        connection.reader.receive_value::<Signed<NodeGrant>>().await.unwrap();
        connection.reader.receive().await.expect("bob adopts the connection");
        connection
    };
    let (previous, _current) = (connect_as_alice().await, connect_as_alice().await);
    wait_for_close(previous).await;
}

fn assert_closed(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap(), 0);
}

#[tokio::test]
async fn idle_connections_do_not_exclude_peers_or_api_clients() {
    let network = Network::start();
    let bob = &network.bob;
    let started_at = Instant::now();
    let handshakes = open_idle_connections(bob.config.listen_address, MAX_INBOUND_HANDSHAKE_COUNT);
    complete_handshake(Keys::from_seed(&[7; 32]), bob).await.unwrap();
    assert!(started_at.elapsed() >= MIN_EVICTION_AGE);
    assert_closed(&handshakes[0]);
    handshakes[1].set_nonblocking(true).unwrap();
    assert!(handshakes[1].peek(&mut [0]).is_err(), "only the oldest handshake is evicted");
    drop(handshakes);

    let request = format!("GET /v1/getinfo HTTP/1.1\r\nAuthorization: Bearer {}\r\n", bob.read_token(Scope::ReadOnly));
    let mut authenticated = TcpStream::connect(bob.config.api.listen_address).unwrap();
    authenticated.set_read_timeout(Some(TIMEOUT)).unwrap();
    write!(authenticated, "{request}\r\n").unwrap();
    authenticated.read_exact(&mut [0]).unwrap();
    let connections = open_idle_connections(bob.config.api.listen_address, MAX_API_CONNECTION_COUNT);
    assert_eq!(bob.get("/v1/getinfo")["active_channel_count"], 2);
    assert_closed(&connections[0]);
    write!(authenticated, "{request}Connection: close\r\n\r\n").unwrap();
    let responses = std::io::read_to_string(authenticated).unwrap();
    assert_eq!(responses.matches("200 OK").count(), 2, "{responses}");
}

#[test]
fn invalid_requests_get_errors_that_name_the_field() {
    let network = Network::start();
    let token = network.alice.read_token(Scope::Admin);
    let oversized_body = " ".repeat(MAX_BODY_BYTES + 1);
    let oversized_batch = json!({"requests": vec![json!({"amount_msat": 1}); 1001]}).to_string();
    for (method, path, body, expected_status, expected_text) in [
        ("POST", "/v1/invoices", r#"{"amount_msat": "ten"}"#, 400, r#"amount_msat: invalid type: string \"ten\""#),
        ("POST", "/v1/invoices", r#"{"amount_msat": 0}"#, 400, "amount_msat 0 is outside"),
        ("POST", "/v1/invoices", &oversized_body, 413, "exceeds 1048576 bytes"),
        ("POST", "/v1/invoices/batch", &oversized_batch, 400, "1001 requests exceed"),
        ("POST", "/v1/payments", r#"{"invoice": "sw1", "fee_limit": 1}"#, 400, "unknown field `fee_limit`"),
        ("POST", "/v1/payments", r#"{"invoice": "sw1", "fee_limit_msat": -1}"#, 400, "fee_limit_msat: invalid value"),
        ("POST", "/v1/payments", r#"{"invoice": "sw1"}"#, 400, "invoice is malformed"),
        ("POST", "/v1/pipeline", &oversized_body, 200, "line length exceeds"),
        ("POST", "/v1/pipeline", "{\n{\"id\": 5}", 200, r#"{"id":5,"result":{"error""#),
        ("POST", "/v1/chanpolicy", r#"{"max_htlc_count": 484}"#, 400, "max_htlc_count 484"),
        ("POST", "/v1/stop", r#"{"drain": true}"#, 400, "unknown field `drain`"),
        ("POST", "/v1/channels/x/close", "", 400, r#"scid \"x\""#),
        ("POST", "/v1/channels/999/close", "", 404, "scid 999"),
        ("POST", "/v1/faults/isolation", r#"{"is_isolated": true}"#, 403, "enable_fault_injection"),
        ("GET", "/v1/invoices/zz", "", 400, "expected 64 hexadecimal digits"),
        ("GET", "/v1/forwards?status=lost", "", 400, "status: unknown variant `lost`"),
        ("GET", "/v1/payments?limit=1001", "", 400, "limit 1001"),
    ] {
        let (status, text) = network.alice.send_request(&token, method, path, body);
        assert!(status == expected_status && text.contains(expected_text), "{method} {path}: {status} {text}");
    }
    assert_eq!(network.alice.send_request(&"x".repeat(MAX_HEADER_BYTES), "GET", "/v1/getinfo", "").0, 431);
}

fn get_post_status(node: &Node, path: &str, body: Value) -> u16 {
    node.send_request(&node.read_token(Scope::Admin), "POST", path, &body.to_string()).0
}

fn count_items(node: &Node, path: &str) -> usize {
    node.get(path)["items"].as_array().unwrap().len()
}

#[test]
fn lengths_and_pages_end_exactly_at_their_limits() {
    let network = Network::start();
    let Network { alice, carol, .. } = &network;
    for (excess_length, expected_status) in [(0, 200), (1, 400)] {
        let request = json!({"amount_msat": 1000, "description": "d".repeat(400 + excess_length)});
        assert_eq!(get_post_status(carol, "/v1/invoices", request), expected_status);
        let invoice = carol.post("/v1/invoices", json!({"amount_msat": 1000}));
        let request = json!({"invoice": invoice["invoice"], "idempotency_key": "k".repeat(128 + excess_length)});
        assert_eq!(get_post_status(alice, "/v1/payments", request), expected_status);
    }
    carol.post("/v1/invoices/batch", json!({"requests": vec![json!({"amount_msat": 1}); 1000], "omit_text": true}));
    assert_eq!([count_items(carol, "/v1/invoices"), count_items(carol, "/v1/invoices?limit=1000")], [100, 1000]);
}

#[test]
fn refused_invoice_batch_creates_no_invoice() {
    let network = Network::start_with(|node| node.edit_config(|config| config.switch.history_limit = 2));
    let (valid, swap) = (json!({"amount_msat": 1}), json!({"amount_msat": 1, "payment_hash": "11".repeat(32)}));
    for (requests, expected_status, expected_count) in [
        (json!([swap, {"amount_msat": 0}]), 400, 0),
        (json!([swap, swap]), 409, 0),
        (json!([swap, valid, valid, valid]), 200, 4),
        (json!([valid, swap]), 409, 4),
        // The open invoices exceed twice `history_limit` only after this batch.
        (json!([valid, valid, valid]), 200, 7),
        (json!([valid, valid]), 503, 7),
    ] {
        let status = get_post_status(&network.carol, "/v1/invoices/batch", json!({"requests": requests}));
        let invoice_count = count_items(&network.carol, "/v1/invoices");
        assert_eq!((status, invoice_count), (expected_status, expected_count), "{requests}");
    }
}

#[test]
fn history_limit_drops_no_result() {
    let network = Network::start_with(|node| node.edit_config(|config| config.switch.history_limit = 2));
    let Network { alice, carol, .. } = &network;
    let request = json!({"invoice": carol.post("/v1/invoices", json!({"amount_msat": 1000}))["invoice"]});
    assert_eq!(alice.post("/v1/payments", request.clone())["status"], "settled");
    for _ in 0..4 {
        network.wait_until_drained();
        assert_eq!(network.pay(1000)["status"], "settled");
    }
    assert_eq!([count_items(alice, "/v1/payments"), count_items(carol, "/v1/invoices")], [5, 5]);
    assert_eq!(alice.post("/v1/payments", request)["index"], 0);
}

#[test]
fn error_does_not_repeat_a_long_value() {
    let (_testbed, [node]) = crate::testbed::Testbed::create_chain(["node"]);
    let request = json!({"amount_msat": "\u{7f}é".repeat(100_000)});
    let line = json!({"id": 1, "command": {"create_invoices": {"requests": [request]}}});
    for (path, body) in [("/v1/invoices", request), ("/v1/pipeline", line)] {
        let (_, response) = node.send_request(&node.read_token(Scope::Invoice), "POST", path, &body.to_string());
        assert!(response.len() < 2048, "{path}: {} bytes", response.len());
        assert!(response.contains("amount_msat: invalid type") && response.contains("expected u64"), "{response}");
    }
}

#[test]
fn streams_of_a_narrower_token_leave_connections_for_the_wider_ones() {
    let (_testbed, [node]) = crate::testbed::Testbed::create_chain(["node"]);
    let mut streams = Vec::new();
    for (scope, expected_count) in [(Scope::ReadOnly, 448), (Scope::Invoice, 480), (Scope::Admin, 512)] {
        let token = node.read_token(scope);
        while streams.len() < expected_count {
            let (mut stream, mut status) = (TcpStream::connect(node.config.api.listen_address).unwrap(), [0; 12]);
            write!(stream, "GET /v1/events HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
            stream.read_exact(&mut status).unwrap();
            assert_eq!(&status, b"HTTP/1.1 200");
            streams.push(stream);
        }
        assert_eq!(node.send_request(&token, "GET", "/v1/getinfo", "").0, 200);
        let (status, body) = node.send_request(&token, "GET", "/v1/events", "");
        assert!(status == 503 && body.contains(&format!("{expected_count} connections")), "{status}: {body}");
    }
    node.create_invoice();
    let token = node.read_token(Scope::ReadOnly);
    let wait_for_payment = || node.send_request(&token, "GET", "/v1/payments/a?wait=true", "").0;
    assert_eq!(wait_for_payment(), 503);
    streams.clear();
    wait_until("the connections are free", || wait_for_payment() == 404);
}
