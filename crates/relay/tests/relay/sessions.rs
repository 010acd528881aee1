use std::sync::atomic::{AtomicUsize, Ordering};

use sablewire_ledger_client::{ClientKind, LeaderSearch, Replicas};
use sablewire_proto::{Preimage, Tick, graph::ChannelPolicy, lock::Opening};
use sablewire_transport::{ConnectionRequest, MAX_RETURN_DELAY, Multiplexer, Stream, bind_listener};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, tcp},
    sync::watch,
};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Behavior {
    Honest,
    /// As a paused relay does.
    WithholdAll,
    WithholdAnswers,
    /// Closes the ledger's end, and keeps the node's open.
    CloseAtLedger,
    AlterAnswers,
    RepeatAnswers,
    ReportBusy,
    /// Lets each new session start, and closes it at the node's first request.
    CloseEarly,
}

/// Returns the address of a relay that has `behavior`, in front of the honest one at `relay_address`.
fn spawn_hostile_relay(relay_address: SocketAddr, behavior: watch::Receiver<Behavior>) -> SocketAddr {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let serve = move |mut socket: TcpStream, behavior: watch::Receiver<Behavior>| async move {
        if *behavior.borrow() == Behavior::ReportBusy {
            ConnectionRequest::read_from(&mut socket).await?;
            Stream::from(socket).refuse_handshake(MAX_RETURN_DELAY);
            return Ok(());
        }
        let ((node_reader, mut node_writer), (relay_reader, mut relay_writer)) =
            (socket.into_split(), TcpStream::connect(relay_address).await?.into_split());
        tokio::select! {
            _ = copy_bytes(node_reader, &mut relay_writer, false, behavior.clone()) => {}
            _ = copy_bytes(relay_reader, &mut node_writer, true, behavior.clone()) => {}
        }
        drop(relay_writer);
        if *behavior.borrow() == Behavior::CloseAtLedger {
            sleep(TIMEOUT).await;
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        loop {
            tokio::spawn(serve(listener.accept().await.unwrap().0, behavior.clone()));
        }
    });
    address
}

/// Returns the address of a relay for one node at a time, whose answers take `time_per_byte`, and the count of those bytes.
fn spawn_metered_relay(relay_address: SocketAddr, time_per_byte: Duration) -> (SocketAddr, Arc<AtomicUsize>) {
    let (listener, byte_count) = (bind_listener(([127, 0, 0, 1], 0).into()).unwrap(), Arc::<AtomicUsize>::default());
    let result = (listener.local_addr().unwrap(), byte_count.clone());
    tokio::spawn(async move {
        loop {
            let (mut node_reader, mut node_writer) = listener.accept().await.unwrap().0.into_split();
            let (mut relay_reader, mut relay_writer) = TcpStream::connect(relay_address).await.unwrap().into_split();
            let copy_answers = async {
                let mut buffer = [0; 4096];
                while let length @ 1.. = relay_reader.read(&mut buffer).await? {
                    byte_count.fetch_add(length, Ordering::Relaxed);
                    sleep(time_per_byte * length as u32).await;
                    node_writer.write_all(&buffer[..length]).await?;
                }
                std::io::Result::Ok(())
            };
            tokio::select! {
                _ = tokio::io::copy(&mut node_reader, &mut relay_writer) => {}
                _ = copy_answers => {}
            }
        }
    });
    result
}

/// Returns the events up to the next channel records. It panics if the session ends first.
async fn receive_through_channels(node: &mut Node) -> Vec<LedgerEvent> {
    let mut events = Vec::new();
    while !matches!(events.last(), Some(LedgerEvent::Channels(_))) {
        match timeout(TIMEOUT, node.client.receive_event()).await.unwrap() {
            ClientEvent::Event(LedgerEvent::Heartbeat(_)) => {}
            ClientEvent::Event(event) => events.push(event),
            event => panic!("unexpected event {event:?}"),
        }
    }
    events
}

async fn copy_bytes(
    mut reader: tcp::OwnedReadHalf,
    writer: &mut tcp::OwnedWriteHalf,
    is_answer: bool,
    behavior: watch::Receiver<Behavior>,
) -> std::io::Result<()> {
    /// The handshake, the session request and the checkpoint.
    const SETUP_BYTES: usize = 250;
    let (mut buffer, mut offset) = ([0; 4096], 0);
    while let length @ 1.. = reader.read(&mut buffer).await? {
        let current_behavior = *behavior.borrow();
        offset += length;
        match (current_behavior, is_answer) {
            (Behavior::WithholdAll, _) | (Behavior::WithholdAnswers, true) => continue,
            (Behavior::CloseAtLedger, _) => break,
            (Behavior::CloseEarly, false) if offset > SETUP_BYTES => break,
            (Behavior::AlterAnswers, true) => buffer[length - 1] ^= 1,
            (Behavior::RepeatAnswers, true) => writer.write_all(&buffer[..length]).await?,
            _ => {}
        }
        writer.write_all(&buffer[..length]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sessions_beyond_the_ledgers_sockets_share_a_relay_and_follow_a_failover() {
    let mut fixture = Fixture::start(3, 32).await;
    let mut nodes: Vec<_> = (0..NODE_COUNT).map(|seed| fixture.create_node(seed, fixture.relay_address)).collect();
    for is_last_round in [false, true] {
        let wait_for_heartbeat = |mut node: Node| async move { (node.wait_for_heartbeat(true).await, node).1 };
        nodes = nodes.into_iter().map(wait_for_heartbeat).collect::<JoinSet<_>>().join_all().await;
        let status = fixture.admin.get_status().await.unwrap();
        assert!(status.connection_count >= u64::from(NODE_COUNT));
        if !is_last_round {
            fixture.servers[status.leader_index as usize] = None;
        }
    }
}

#[tokio::test]
async fn records_beyond_a_streams_window_arrive_while_another_stream_is_stalled() {
    let fixture = Fixture::start(1, 32).await;
    let [mut stalled, mut node] = [0, 1].map(|seed| fixture.create_node(seed, fixture.relay_address));
    let request = LedgerRequest::Subscribe { node_id: node.keys.node_id(), late_settle_count: 0 };
    stalled.wait_for_heartbeat(true).await;
    // The answers have 20 MB, which exceeds the socket buffers.
    (0..200).for_each(|_| stalled.client.send_request(&request));
    node.wait_for_heartbeat(true).await;
    for _ in 0..20 {
        node.client.send_request(&request);
        loop {
            let event = timeout(TIMEOUT, node.client.receive_event()).await.unwrap();
            match event {
                ClientEvent::Event(LedgerEvent::Channels(records)) => {
                    break assert_eq!(records.len() as u64, CHANNEL_COUNT);
                }
                event => assert!(matches!(event, ClientEvent::Event(_)), "{event:?}"),
            }
        }
    }
}

#[tokio::test]
async fn new_session_downloads_the_subscribed_records_only_if_they_have_changed() {
    let fixture = Fixture::start(1, 32).await;
    let (address, byte_count) = spawn_metered_relay(fixture.relay_address, Duration::ZERO);
    let (mut node, mut peer) = (fixture.create_node(0, address), fixture.create_node(1, fixture.relay_address));
    peer.wait_for_heartbeat(true).await;
    let resubscribe = async |node: &mut Node| {
        node.client.disconnect();
        node.wait_for_heartbeat(true).await;
        byte_count.store(0, Ordering::Relaxed);
        node.client.send_request(&LedgerRequest::Subscribe { node_id: node.keys.node_id(), late_settle_count: 0 });
        (receive_through_channels(node).await, byte_count.load(Ordering::Relaxed) > 10_000)
    };
    let mut change_policy = async |scid| {
        let policy = ChannelPolicy { max_htlc_count: 7, ..ChannelPolicy::default() };
        peer.submit_operation(Operation::UpdatePolicy { scid: Scid(scid), policy });
        while !matches!(peer.client.receive_event().await, ClientEvent::Event(LedgerEvent::Receipt { .. })) {}
    };
    let count_changes = |events: &[LedgerEvent]| match events {
        [LedgerEvent::ChannelRules(_), LedgerEvent::PeerGrants(grants), LedgerEvent::Channels(records)] => {
            assert_eq!((grants.len(), records.len() as u64), (1, CHANNEL_COUNT));
            records.iter().filter(|record| record.policies[1].is_some_and(|policy| policy.max_htlc_count == 7)).count()
        }
        _ => panic!("unexpected events {events:?}"),
    };
    let (expected_events, is_downloaded) = resubscribe(&mut node).await;
    assert_eq!((count_changes(&expected_events), is_downloaded), (0, true));
    assert_eq!(resubscribe(&mut node).await, (expected_events, false));

    change_policy(5).await;
    receive_through_channels(&mut node).await;
    let (events, is_downloaded) = resubscribe(&mut node).await;
    assert_eq!((count_changes(&events), is_downloaded), (1, false), "the client has received the change");

    node.client.disconnect();
    change_policy(6).await;
    for expected_download in [true, false] {
        let (events, is_downloaded) = resubscribe(&mut node).await;
        assert_eq!((count_changes(&events), is_downloaded), (2, expected_download));
    }
}

#[tokio::test]
async fn node_of_a_large_network_keeps_its_session_through_a_slow_relay() {
    let fixture = Fixture::start(1, 32).await;
    // The 100 kB of records take over 6 s.
    let (address, _) = spawn_metered_relay(fixture.relay_address, Duration::from_micros(64));
    let keys = create_keys(0);
    let client = LedgerClient::new(keys.clone(), get_network_id(), Vec::new()).with_relays(vec![address.to_string()]);
    let mut node = Node { client, keys };
    node.client.set_node_count(20_000);
    node.wait_for_heartbeat(true).await;
    node.client.send_request(&LedgerRequest::Subscribe { node_id: node.keys.node_id(), late_settle_count: 0 });
    node.client.send_request(&LedgerRequest::QueryRegistry { request_id: 1, locks: Vec::new() });
    receive_through_channels(&mut node).await;
    assert!(matches!(node.client.receive_event().await, ClientEvent::Event(LedgerEvent::Registry(_))));
}

#[tokio::test]
async fn node_connects_directly_while_its_relay_is_down_and_then_returns() {
    let fixture = Fixture::start(1, 32).await;
    let relay_port = TcpSocket::new_v4().unwrap();
    relay_port.set_reuseaddr(true).and_then(|()| relay_port.bind(([127, 0, 0, 1], 0).into())).unwrap();
    let config = RelayConfig {
        listen_address: relay_port.local_addr().unwrap(),
        graph_file: None,
        ..fixture.create_relay_config()
    };
    let mut node = fixture.create_node(2, config.listen_address);
    for _ in 0..2 {
        node.wait_for_heartbeat(false).await;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let config = config.clone();
        runtime.spawn(async { Relay::bind(config).unwrap().run().await });
        node.wait_for_heartbeat(true).await;
        tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();
    }
}

#[tokio::test]
async fn no_behavior_of_a_relay_keeps_a_node_or_its_claim_from_the_ledger() {
    use Behavior::*;
    let (fixture, local_set, mut tasks) = (Fixture::start(1, 64).await, tokio::task::LocalSet::new(), JoinSet::new());
    let behaviors = [WithholdAll, WithholdAnswers, CloseAtLedger, AlterAnswers, RepeatAnswers, CloseEarly];
    for (hostile_behavior, seed) in behaviors.into_iter().zip(2..) {
        let behavior = watch::Sender::new(Honest);
        let mut node = fixture.create_node(seed, spawn_hostile_relay(fixture.relay_address, behavior.subscribe()));
        let admin = fixture.admin.clone();
        let task = async move {
            node.wait_for_heartbeat(true).await;
            behavior.send_replace(hostile_behavior);
            // The node submits it only on this session.
            let opening = Opening::plain(Preimage([seed; 32]));
            node.submit_operation(Operation::RegisterPreimages(vec![Claim { opening, deadline: Tick(u64::MAX) }]));
            node.wait_for_heartbeat(false).await;
            let node_id = node.keys.node_id();
            tokio::select! {
                _ = async { loop { node.client.receive_event().await; } } => {}
                () = wait_until(async || admin.get_account(node_id).await.unwrap().fee_paid_msat > Msat::ZERO) => {}
            }
        };
        tasks.spawn_local_on(task, &local_set);
    }
    for (hostile_behavior, seed) in [WithholdAll, ReportBusy, CloseEarly].into_iter().zip(20..) {
        let behavior = watch::Sender::new(hostile_behavior);
        let mut node = fixture.create_node(seed, spawn_hostile_relay(fixture.relay_address, behavior.subscribe()));
        tasks.spawn(async move { _ = node.wait_for_heartbeat(false).await });
    }
    local_set.run_until(tasks.join_all()).await;
    let status = fixture.admin.get_status().await.unwrap();
    assert_eq!([status.registration_count, status.transaction_counts.register_preimages], [behaviors.len() as u64; 2]);
}

#[tokio::test]
async fn few_nodes_of_a_large_network_pass_a_silent_relay_at_once_unless_they_have_claims() {
    let fixture = Fixture::start(1, 256).await;
    let behavior = watch::Sender::new(Behavior::WithholdAll);
    let relay_address = spawn_hostile_relay(fixture.relay_address, behavior.subscribe());
    let count_sessions = async |node_count, has_claim: bool, duration| {
        let connect_node = |seed| {
            let mut node = fixture.create_node(seed, relay_address);
            node.client.set_node_count(node_count);
            if has_claim {
                node.client.bypass_relays();
            }
            async move { timeout(duration, node.client.receive_event()).await == Ok(ClientEvent::Connected) }
        };
        let results = (0..NODE_COUNT / 2).map(connect_node).collect::<JoinSet<_>>().join_all().await;
        results.into_iter().filter(|is_connected| *is_connected).count()
    };
    assert_eq!(count_sessions(20_000, true, TIMEOUT).await, 50);
    let (large_count, small_count) =
        tokio::join!(count_sessions(20_000, false, Duration::from_secs(4)), count_sessions(1500, false, TIMEOUT));
    assert!(large_count < 20, "{large_count}");
    assert_eq!(small_count, 50);
}

#[tokio::test]
async fn no_behavior_of_a_relay_keeps_a_node_of_a_large_network_from_the_ledger_for_20_seconds() {
    use Behavior::*;
    let (fixture, mut tasks) = (Fixture::start(1, 256).await, JoinSet::new());
    let behaviors = [WithholdAll, WithholdAnswers, CloseAtLedger, AlterAnswers, ReportBusy, CloseEarly];
    for (hostile_behavior, seed) in behaviors.into_iter().cycle().zip(2..38) {
        let has_session = seed < 20 && hostile_behavior != ReportBusy;
        let behavior = watch::Sender::new(if has_session { Honest } else { hostile_behavior });
        let mut node = fixture.create_node(seed, spawn_hostile_relay(fixture.relay_address, behavior.subscribe()));
        node.client.set_node_count(1_000_000);
        tasks.spawn(async move {
            if has_session {
                node.wait_for_heartbeat(true).await;
                behavior.send_replace(hostile_behavior);
            }
            let result = timeout(Duration::from_secs(20), node.wait_for_heartbeat(false)).await;
            assert!(result.is_ok(), "{hostile_behavior:?}, has_session {has_session}");
        });
    }
    tasks.join_all().await;
}

#[tokio::test]
async fn flood_of_streams_is_refused_and_a_node_is_still_served() {
    let fixture = Fixture::start(1, 32).await;
    let replicas = Replicas::new(create_keys(200), get_network_id(), fixture.addresses.clone());
    let connection = LeaderSearch::new(Arc::new(replicas), ClientKind::Relay).wait_for_leader().await.0;
    let multiplexer = Arc::<Multiplexer>::default();
    // No stream sends its whole request, so each holds a handshake permit.
    let mut streams: Vec<_> = (0..5000).map(|_| multiplexer.open_stream(&[1])).collect();
    tokio::spawn(async move { multiplexer.run(connection, TIMEOUT, None).await });
    let mut response = Vec::new();
    timeout(TIMEOUT, streams[4999].read_to_end(&mut response)).await.unwrap().unwrap();
    assert!(response.starts_with(&[0; 32]), "expected a refusal, and got {response:?}");
    fixture.create_node(2, fixture.relay_address).wait_for_heartbeat(true).await;
}
