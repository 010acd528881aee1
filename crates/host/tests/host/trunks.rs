//! What trunks deliver, and what a node or a remote daemon that misbehaves cannot do to the other streams.

use std::{net::TcpListener, sync::Arc};

use borsh::BorshSerialize;
use sablewire_host::{STREAM_WINDOW_BYTES, StreamAddress, TRUNK_SESSION_ID, TrunkEndpoint};
use sablewire_proto::{NodeId, crypto::Keys, encode};
use sablewire_transport::{Connection, Transport};
use tokio::runtime::Runtime;

use super::*;

const WINDOW_BYTES: usize = STREAM_WINDOW_BYTES as usize;
const MOCK_NODE: StreamAddress = StreamAddress { session_id: 7, route_id: 8 };

fn start_host() -> Host {
    Host::start_with_trunks(Some(TrunkOptions { listen_address: ([127, 0, 0, 1], 0).into(), public_address: None }))
}

impl Node {
    fn get_endpoint(&self) -> TrunkEndpoint {
        self.session.get_trunk_endpoint().unwrap().clone()
    }

    fn get_stream_address(&self, route_id: u64) -> StreamAddress {
        StreamAddress { session_id: self.get_id(), route_id }
    }

    fn request_stream(&mut self, route_id: u64, remote: StreamAddress, endpoint: &TrunkEndpoint) {
        self.session.open_stream(route_id, remote, endpoint);
        self.flush_frames();
    }

    fn send_data(&mut self, route_id: u64, bytes: &[u8]) {
        self.session.send_bytes(TRUNK_SESSION_ID, route_id << 1, false, bytes);
        self.flush_frames();
    }

    fn send_credit(&mut self, route_id: u64, byte_count: u32) {
        self.session.send_credit(TRUNK_SESSION_ID, route_id << 1, byte_count);
        self.flush_frames();
    }

    /// Returns every delivery through the first of `kind` on the stream `route_id`.
    fn receive_kind(&mut self, route_id: u64, kind: DeliveryKind) -> Vec<(u64, DeliveryKind, Vec<u8>)> {
        let frames = self.receive_until(|delivery| (delivery.stream_id >> 1, delivery.kind) == (route_id, kind));
        frames.into_iter().map(|(delivery, bytes)| (delivery.stream_id >> 1, delivery.kind, bytes)).collect()
    }
}

/// Opens the stream `route_id`, and gives `sender` a whole window.
fn connect_nodes(sender: &mut Node, receiver: &mut Node, route_id: u64) {
    sender.request_stream(route_id, receiver.get_stream_address(route_id), &receiver.get_endpoint());
    receiver.request_stream(route_id, sender.get_stream_address(route_id), &sender.get_endpoint());
    receiver.receive_kind(route_id, DeliveryKind::Opened);
    receiver.send_credit(route_id, STREAM_WINDOW_BYTES);
    sender.receive_kind(route_id, DeliveryKind::Credit(STREAM_WINDOW_BYTES));
}

/// A remote daemon that encodes its frames by itself.
struct MockDaemon {
    runtime: Runtime,
    transport: Transport,
    /// It accepts nothing, so the daemon's own dials never complete.
    listener: TcpListener,
    connection: Option<Connection>,
}

impl MockDaemon {
    fn new() -> Self {
        let keys = Arc::new(Keys::from_seed(&rand::random()));
        let transport = Transport::new(keys, NodeId(*b"sablewire trunk protocol 0000001"), 1 << 20);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        Self { runtime: Runtime::new().unwrap(), transport, listener, connection: None }
    }

    fn get_endpoint(&self) -> TrunkEndpoint {
        TrunkEndpoint {
            host_id: self.transport.keyring.node_id(),
            address: self.listener.local_addr().unwrap().to_string(),
        }
    }

    fn connect(&mut self, TrunkEndpoint { host_id, address }: TrunkEndpoint) {
        self.connection = Some(self.runtime.block_on(self.transport.connect(address, host_id)).unwrap());
        self.send_message(&[]);
    }

    fn send_message(&mut self, message: &[u8]) {
        self.runtime.block_on(self.connection.as_mut().unwrap().writer.send(message)).unwrap();
    }

    fn send_frame(&mut self, header: impl BorshSerialize, payload: &[u8]) {
        self.send_message(&encode(&[&encode(&header), payload].concat()));
    }

    fn send_data(&mut self, destination: StreamAddress, payload: &[u8]) {
        self.send_frame((1_u8, destination, false), payload);
    }

    fn open_stream(&mut self, node: &mut Node, route_id: u64) {
        node.request_stream(route_id, MOCK_NODE, &self.get_endpoint());
        if self.connection.is_none() {
            self.connect(node.get_endpoint());
        }
        self.send_frame((0_u8, node.get_stream_address(route_id), MOCK_NODE), &[]);
        node.receive_kind(route_id, DeliveryKind::Opened);
    }

    /// Sends heartbeats until the daemon closes the connection.
    fn wait_for_close(&mut self) {
        let Connection { mut reader, mut writer, .. } = self.connection.take().unwrap();
        let echo = async { while reader.receive().await.is_ok() && writer.send(&[]).await.is_ok() {} };
        self.runtime.block_on(async { tokio::time::timeout(TIMEOUT, echo).await }).unwrap();
    }
}

#[test]
fn ordered_frame_crosses_a_trunk_after_its_record_is_durable_and_its_sender_sleeps() {
    let hosts = [start_host(), start_host()];
    let [mut sender, mut receiver] = hosts.each_ref().map(|host| host.add_node(0));
    connect_nodes(&mut sender, &mut receiver, 5);
    for entry_count in (sender.session.get_durable_count() + 1..).take(50) {
        sender.session.append_entry([b"record", &[]]);
        sender.session.send_bytes(TRUNK_SESSION_ID, 11, true, b"proof");
        sender.session.send_bytes(TRUNK_SESSION_ID, 10, false, b"fulfill");
        sender.session.request_wake(None, None);
        let frames = receiver.receive_until(|delivery| delivery.stream_id == 11);
        assert_eq!(sender.session.get_durable_count(), entry_count);
        let frames: Vec<_> = frames.iter().map(|(delivery, bytes)| (delivery.source, &bytes[..])).collect();
        assert_eq!(frames, [(TRUNK_SESSION_ID, &b"fulfill"[..]), (TRUNK_SESSION_ID, b"proof")]);
    }
    assert!(!sender.wait_for_wake(Duration::ZERO));
}

#[test]
fn stream_without_credit_or_reader_holds_up_no_other() {
    let hosts = [start_host(), start_host()];
    let [[mut flooder, mut stalled], [mut sender, mut receiver]] =
        [(); 2].map(|()| hosts.each_ref().map(|host| host.add_node(1 << 20)));
    connect_nodes(&mut flooder, &mut stalled, 1);
    connect_nodes(&mut sender, &mut receiver, 2);
    flooder.send_data(1, &vec![1; WINDOW_BYTES]);
    sender.send_data(2, b"first");
    assert_eq!(receiver.receive_kind(2, DeliveryKind::Data)[0].2, b"first");
    flooder.send_data(1, &[2]);
    flooder.receive_kind(1, DeliveryKind::Reset);
    sender.send_data(2, b"second");
    assert_eq!(receiver.receive_kind(2, DeliveryKind::Data)[0].2, b"second");

    let mut bytes = Vec::new();
    while bytes.len() < WINDOW_BYTES {
        bytes.extend(stalled.receive_kind(1, DeliveryKind::Data).into_iter().flat_map(|(.., bytes)| bytes));
    }
    assert!(bytes == vec![1; WINDOW_BYTES]);
}

#[test]
fn remote_daemon_reaches_only_its_own_streams_within_their_credit() {
    let (host, [mut mock, mut other_mock]) = (start_host(), [MockDaemon::new(), MockDaemon::new()]);
    let mut node = host.add_node(1 << 20);
    other_mock.open_stream(&mut node, 1);
    [2, 3].into_iter().for_each(|route_id| mock.open_stream(&mut node, route_id));
    [1, 2, 3].into_iter().for_each(|route_id| node.send_credit(route_id, 4));
    node.request_stream(4, MOCK_NODE, &mock.get_endpoint());
    mock.send_frame((0_u8, node.get_stream_address(4), StreamAddress { route_id: 9, ..MOCK_NODE }), &[]);
    mock.send_frame((0_u8, node.get_stream_address(5), MOCK_NODE), b"a later field");
    mock.send_frame(128_u8, b"a later optional frame");
    for (route_id, payload) in [(1, "1"), (5, "5"), (2, "excess"), (2, "2"), (3, "last")] {
        mock.send_data(node.get_stream_address(route_id), payload.as_bytes());
    }
    let expected = [(2, DeliveryKind::Reset, vec![]), (3, DeliveryKind::Data, b"last".to_vec())];
    assert_eq!(node.receive_kind(3, DeliveryKind::Data), expected);
    mock.send_frame((2_u8, node.get_stream_address(3), STREAM_WINDOW_BYTES + 1), &[]);
    assert_eq!(node.receive_kind(3, DeliveryKind::Reset).len(), 1);
}

#[test]
fn garbage_ends_only_the_streams_of_its_trunk() {
    let hosts = [start_host(), start_host()];
    let [mut node, mut sender] = hosts.each_ref().map(|host| host.add_node(0));
    connect_nodes(&mut sender, &mut node, 1);
    let long_data = encode(&encode(&(1_u8, MOCK_NODE, false, vec![0_u8; 16 << 10])));
    for garbage in [vec![1], vec![0xff; 100], encode(&vec![9_u8; 40]), long_data, vec![0; 20 << 10]] {
        let mut mock = MockDaemon::new();
        mock.open_stream(&mut node, 2);
        mock.send_message(&garbage);
        assert_eq!(node.receive_kind(2, DeliveryKind::Reset).len(), 1);
        mock.wait_for_close();
    }
    sender.send_data(1, b"honest");
    assert_eq!(node.receive_kind(1, DeliveryKind::Data).last().unwrap().2, b"honest");
}

#[test]
fn silent_host_is_reported_to_every_node_and_then_loses_its_streams() {
    let (host, mut mock) = (start_host(), MockDaemon::new());
    let mut nodes = [0; 3].map(|ring_bytes| host.add_node(ring_bytes));
    nodes.iter_mut().for_each(|node| mock.open_stream(node, 1));
    for node in &mut nodes {
        let kinds = Vec::from_iter(node.receive_kind(1, DeliveryKind::Reset).into_iter().map(|(_, kind, _)| kind));
        assert_eq!(kinds, [DeliveryKind::Silent, DeliveryKind::Reset]);
    }
}

#[test]
fn remote_daemon_that_gives_credit_and_does_not_read_holds_up_no_commit() {
    let (host, mut mock) = (start_host(), MockDaemon::new());
    let mut node = host.add_node(1 << 20);
    mock.open_stream(&mut node, 1);
    let (mut sent_bytes, address) = (0, node.get_stream_address(1));
    let Connection { writer, .. } = mock.connection.as_mut().unwrap();
    loop {
        // The daemon may close the connection first, for its delivery timeout.
        _ = mock.runtime.block_on(writer.send(&encode(&encode(&(2_u8, address, STREAM_WINDOW_BYTES)))));
        let frames = node.receive_until(|delivery| delivery.kind != DeliveryKind::Silent);
        if frames.iter().any(|(delivery, _)| delivery.kind == DeliveryKind::Reset) {
            break;
        }
        node.send_data(1, &vec![0; WINDOW_BYTES]);
        sent_bytes += WINDOW_BYTES;
        assert!(sent_bytes < 100 << 20, "the daemon has accepted {sent_bytes} bytes");
    }
    assert!(sent_bytes > 0);
}

#[test]
fn connection_without_a_stream_is_closed() {
    let (host, mut mock) = (start_host(), MockDaemon::new());
    mock.connect(host.add_node(0).get_endpoint());
    mock.wait_for_close();
}

#[test]
fn connection_without_a_stream_cannot_flood_the_daemon() {
    let (host, mut mock) = (start_host(), MockDaemon::new());
    mock.connect(host.add_node(0).get_endpoint());
    let (optional_frame, mut sent_bytes) = (encode(&vec![128_u8; 16_000]), 0);
    while mock.runtime.block_on(mock.connection.as_mut().unwrap().writer.send(&optional_frame)).is_ok() {
        sent_bytes += optional_frame.len();
        // Nearly all of them are in the sockets' buffers.
        assert!(sent_bytes < 64 << 20, "the daemon keeps reading");
    }
}

#[test]
fn stream_opens_if_one_daemon_can_dial_and_another_peer_lies_about_its_address() {
    let (hosts, mock) = ([start_host(), start_host()], MockDaemon::new());
    let [mut first, mut second] = hosts.each_ref().map(|host| host.add_node(0));
    let address = mock.get_endpoint().address;
    let falsify_endpoint = |node: &Node| TrunkEndpoint { address: address.clone(), ..node.get_endpoint() };
    let listener = mock.listener.try_clone().unwrap();
    std::thread::spawn(move || listener.incoming().for_each(drop));
    first.request_stream(99, MOCK_NODE, &falsify_endpoint(&second));
    for route_id in 0..20 {
        first.request_stream(route_id, second.get_stream_address(route_id), &second.get_endpoint());
        second.request_stream(route_id, first.get_stream_address(route_id), &falsify_endpoint(&first));
    }
    second.receive_kind(0, DeliveryKind::Opened);
}

#[test]
fn dials_to_addresses_that_peers_choose_are_limited() {
    let (host, mock) = (start_host(), MockDaemon::new());
    let (mut node, start_time) = (host.add_node(1 << 20), Instant::now());
    for route_id in 0..1000 {
        node.session.open_stream(
            route_id,
            MOCK_NODE,
            &TrunkEndpoint { host_id: NodeId(rand::random()), ..mock.get_endpoint() },
        );
    }
    node.flush_frames();
    mock.listener.incoming().take(51).for_each(drop);
    assert!(start_time.elapsed() >= Duration::from_millis(500));
}
