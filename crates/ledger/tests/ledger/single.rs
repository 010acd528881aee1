use std::os::unix::fs::PermissionsExt;

use sablewire_ledger_client::AdminError;
use sablewire_transport::Transport;

use super::*;

#[tokio::test]
async fn restart_keeps_the_tick_and_every_confirmed_transaction() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let configs = [create_config(directory.path(), address)];
    let (admin, mut client) = (create_admin(&configs), create_client(&configs));
    let server = LedgerServer::start(configs[0].clone()).unwrap();
    assert_eq!(open_channel(&mut client, 1).await, Scid(1));
    let tick = wait_for_compaction(&admin).await;
    assert_eq!(open_channel(&mut client, 2).await, Scid(2));
    drop(server);
    while receive_event(&mut client).await != ClientEvent::Disconnected {}

    let _server = LedgerServer::start(configs[0].clone()).unwrap();
    assert!(admin.get_status().await.unwrap().tick > tick);
    assert_channels(&admin, 2).await;
    assert_eq!(open_channel(&mut client, 1).await, Scid(1));
    assert_eq!(open_channel(&mut client, 3).await, Scid(3));
    assert_channels(&admin, 3).await;
}

#[tokio::test]
async fn clock_is_held_until_the_ledger_key_starts_it() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let mut configs = [create_config(directory.path(), address)];
    configs[0].parameters.wait_for_start = true;
    let (admin, mut client) = (create_admin(&configs), create_client(&configs));
    let server = LedgerServer::start(configs[0].clone()).unwrap();
    open_channel(&mut client, 1).await;
    client.send_request(&LedgerRequest::Subscribe { node_id: create_keys(NODE_SEED).node_id(), late_settle_count: 0 });
    assert_eq!(
        receive_event(&mut client).await,
        ClientEvent::Event(LedgerEvent::ChannelRules(ChannelRules::default()))
    );
    assert!(
        matches!(receive_event(&mut client).await, ClientEvent::Event(LedgerEvent::Channels(channels)) if channels.len() == 1)
    );

    let unprivileged = AdminClient::new(create_keys(NODE_SEED), get_network_id(), list_addresses(&configs));
    assert!(matches!(unprivileged.start_clock().await, Err(AdminError::Refused(_))));
    let status = unprivileged.get_status().await.unwrap();
    assert_eq!((status.tick, status.is_ticking, status.connection_count), (Tick(0), false, 1));

    admin.start_clock().await.unwrap();
    assert!(matches!(
        receive_event(&mut client).await,
        ClientEvent::Event(LedgerEvent::Heartbeat(Heartbeat {
            requested_at: None,
            tick: Tick(0),
            is_ticking: true,
            ..
        }))
    ));
    drop(server);
    let _server = LedgerServer::start(configs[0].clone()).unwrap();
    wait_until(async || admin.get_status().await.unwrap().tick > Tick(10)).await;
}

#[tokio::test]
async fn malformed_request_does_not_affect_other_connections() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let configs = [create_config(directory.path(), address)];
    let _server = LedgerServer::start(configs[0].clone()).unwrap();
    let mut client = create_client(&configs);
    open_channel(&mut client, 1).await;

    let transport = Transport::new(create_keys(3), get_network_id(), 1024);
    let mut second = transport.connect(address, get_network_id()).await.unwrap();
    second.writer.send(&[0xff; 9]).await.unwrap();
    assert!(second.reader.receive().await.is_err());

    client.send_request(&LedgerRequest::Heartbeat { sent_at: Timestamp(1), graph_version: 0 });
    assert!(matches!(receive_event(&mut client).await, ClientEvent::Event(LedgerEvent::Heartbeat(_))));
    assert_channels(&create_admin(&configs), 1).await;
}

#[tokio::test]
async fn key_file_is_private_and_data_directory_is_bound_to_its_configuration() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("ledger.toml");
    std::fs::write(&path, "\u{feff}listen_address = '127.0.0.1:0'\r\n").unwrap();
    let mut config = LedgerConfig::load(&path).unwrap();
    let network_id = LedgerServer::start(config.clone()).unwrap().network_id();
    assert_eq!(directory.path().join("ledger.key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(LedgerServer::start(config.clone()).unwrap().network_id(), network_id);

    let other_key = LedgerConfig { key_file: directory.path().join("other.key"), ..config.clone() };
    assert_start_refused(&other_key, "other.key");
    assert!(!other_key.key_file.exists());
    std::fs::write(&other_key.key_file, hex::encode([LEDGER_SEED; 32])).unwrap();
    assert_start_refused(&other_key, &format!("network_id is \"{}\"", get_network_id()));
    (config.parameters.dispute_window_ticks, config.has_default_dispute_window) = (2017, false);
    assert_start_refused(&config, "parameters.dispute_window_ticks is 2017, but the data directory has 345600");
}

#[tokio::test]
async fn unreplicated_ledger_refuses_to_start_again_from_the_genesis() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let config = create_config(directory.path(), address);
    let server = LedgerServer::start(config.clone()).unwrap();
    create_admin(std::slice::from_ref(&config)).get_status().await.unwrap();
    drop(server);
    std::fs::remove_dir_all(&config.data_directory).unwrap();
    for _ in 0..2 {
        assert_start_refused(&config, "key.used");
    }
}

#[tokio::test]
async fn query_succeeds_while_another_replica_is_silent_after_its_handshake() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let configs = [listener.local_addr().unwrap(), address].map(|address| create_config(directory.path(), address));
    let start_replicas = async {
        let transport = Transport::new(create_keys(LEDGER_SEED), get_network_id(), 1024);
        let connection = transport.accept(listener.accept().await.unwrap().0).await;
        (connection, LedgerServer::start(configs[1].clone()).unwrap())
    };
    let admin = create_admin(&configs);
    let (_replicas, status) = tokio::join!(start_replicas, admin.get_status());
    assert_eq!(status.unwrap().leader_index, 0);
}

#[tokio::test]
async fn invalid_input_is_reported_with_its_file_and_field() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("ledger.toml");
    std::fs::write(directory.path().join("genesis.json"), "{\"accounts\":\n[{\"node_id\": \"00\"}]}").unwrap();
    let account = format!("[[accounts]]\nnode_id = '{}'\nbalance_msat = 1\n", get_network_id());
    for (text, expected) in [
        ("tick_ms = 5", ["ledger.toml", "line 2", "unknown field `tick_ms`"]),
        ("parameters.tick_ms = 0", ["ledger.toml", "parameters.tick_ms", "0 is outside"]),
        ("genesis_file = 'genesis.json'", ["genesis.json", "accounts[0].node_id", "line 2"]),
        (&account.repeat(2), ["configuration", "accounts[1]", "duplicate node_id"]),
    ] {
        std::fs::write(&path, format!("listen_address = '127.0.0.1:0'\n{text}")).unwrap();
        let Err(LedgerError::InvalidInput(message)) = LedgerConfig::load(&path).and_then(LedgerServer::start) else {
            panic!("expected invalid input for {text}");
        };
        assert!(expected.iter().all(|part| message.contains(part)), "{message}");
    }
}

#[tokio::test]
async fn client_tries_the_next_replica_while_the_first_is_unresponsive() {
    let first = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let second = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [&first, &second].map(|listener| listener.local_addr().unwrap().to_string());
    let mut client = LedgerClient::new(create_keys(NODE_SEED), get_network_id(), addresses.into());
    let accept_connections = async {
        let mut stream = first.accept().await.unwrap().0.into_std().unwrap();
        second.accept().await.unwrap();
        std::io::Read::read_to_end(&mut stream, &mut Vec::new()).map_err(|error| error.kind())
    };
    tokio::select! {
        event = client.receive_event() => panic!("unexpected {event:?}"),
        result = timeout(TIMEOUT, accept_connections) => {
            assert_eq!(result.unwrap(), Err(std::io::ErrorKind::WouldBlock), "the first connection is still open");
        }
    }
}

#[tokio::test]
async fn client_with_two_addresses_of_one_replica_keeps_one_session() {
    let (directory, (_port, address)) = (TempDir::new().unwrap(), reserve_port());
    let config = create_config(directory.path(), address);
    let _server = LedgerServer::start(config.clone()).unwrap();
    let mut client = create_client(&[config.clone(), config]);
    let mut last_event = ClientEvent::Disconnected;
    wait_until(async || {
        let result = timeout(Duration::from_secs(2), client.receive_event()).await;
        result.map(|event| last_event = event).is_err() && last_event == ClientEvent::Connected
    })
    .await;
    assert_eq!(open_channel(&mut client, 1).await, Scid(1));
}
