//! The daemon and its clients over loopback sockets.

mod limits;
mod migration;
mod replicated;
mod rollback;
mod single;

use std::{fs, net::SocketAddr, path::Path, slice, sync::Arc, time::Duration};

use sablewire_ledger::{LedgerConfig, LedgerError, LedgerServer, trust_disk};
use sablewire_ledger_client::{AdminClient, ClientEvent, LedgerClient};
use sablewire_proto::{
    Msat, NodeId, Scid, Tick, Timestamp,
    crypto::{Keyring, Keys},
    graph::ChannelPolicy,
    ledger::*,
    proof::Signed,
};
use tempfile::TempDir;
use tokio::{
    net::TcpSocket,
    time::{sleep, timeout},
};

const TIMEOUT: Duration = Duration::from_secs(90);
const LEDGER_SEED: u8 = 1;
const NODE_SEED: u8 = 2;
const BALANCE: Msat = Msat(1_000_000_000);
const MIN_CAPACITY_MSAT: u64 = 1_000_000;

fn create_keys(seed: u8) -> Arc<Keys> {
    Arc::new(Keys::from_seed(&[seed; 32]))
}

fn get_network_id() -> NodeId {
    create_keys(LEDGER_SEED).node_id()
}

/// Returns a bound socket that keeps its port from being assigned elsewhere, while a server can still listen on it.
fn reserve_port() -> (TcpSocket, SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn create_config(directory: &Path, listen_address: SocketAddr) -> LedgerConfig {
    let key_file = directory.join("key");
    std::fs::write(&key_file, hex::encode([LEDGER_SEED; 32])).unwrap();
    LedgerConfig {
        listen_address,
        key_file,
        data_directory: directory.join(listen_address.port().to_string()),
        accounts: vec![GenesisAccount { node_id: create_keys(NODE_SEED).node_id(), balance_msat: BALANCE }],
        parameters: LedgerParameters { tick_ms: 4, ..LedgerParameters::default() },
        ..LedgerConfig::default()
    }
}

fn list_addresses(configs: &[LedgerConfig]) -> Vec<String> {
    configs.iter().map(|config| config.listen_address.to_string()).collect()
}

fn create_admin(configs: &[LedgerConfig]) -> AdminClient {
    let mut admin = AdminClient::new(create_keys(LEDGER_SEED), get_network_id(), list_addresses(configs));
    admin.timeout = TIMEOUT;
    admin
}

fn create_client(configs: &[LedgerConfig]) -> LedgerClient {
    LedgerClient::new(create_keys(NODE_SEED), get_network_id(), list_addresses(configs))
}

async fn receive_event(client: &mut LedgerClient) -> ClientEvent {
    timeout(TIMEOUT, client.receive_event()).await.expect("timed out waiting for a client event")
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, poll).await.expect("timed out waiting for a condition");
}

async fn assert_invalid_input(server: &mut LedgerServer, expected: &str) {
    let error = timeout(TIMEOUT, server.wait_for_failure()).await.expect("the server stops");
    assert!(matches!(&error, LedgerError::InvalidInput(message) if message.contains(expected)), "{error}");
}

/// Overwrites existing files in place.
fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

fn assert_start_refused(config: &LedgerConfig, expected: &str) {
    let error = LedgerServer::start(config.clone()).err();
    assert!(matches!(&error, Some(LedgerError::InvalidInput(message)) if message.contains(expected)), "{error:?}");
}

/// Deletes the tmpfs counter of `config.data_directory`, whose content ends with that path.
fn simulate_reboot(config: &LedgerConfig) {
    let directory = config.data_directory.canonicalize().unwrap();
    let is_match =
        |path: &_| fs::read(path).is_ok_and(|content| content.ends_with(directory.as_os_str().as_encoded_bytes()));
    let entries = fs::read_dir(sablewire_store::witness::get_counter_directory()).unwrap();
    let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).filter(is_match).collect();
    assert!(!paths.is_empty(), "{} has no counter", directory.display());
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
}

/// The channel's capacity is `MIN_CAPACITY_MSAT` plus `nonce`.
fn create_open_request(nonce: u64) -> LedgerRequest {
    let operation = Operation::OpenChannel {
        peer: NodeId([7; 32]),
        capacity: Msat(MIN_CAPACITY_MSAT + nonce),
        allows_unknown_peer: false,
        push: Msat::ZERO,
        policy: ChannelPolicy::default(),
    };
    create_submission(nonce, operation)
}

fn create_submission(nonce: u64, operation: Operation) -> LedgerRequest {
    let keys = create_keys(NODE_SEED);
    let transaction = Transaction { author: keys.node_id(), nonce, operation };
    LedgerRequest::Submit(Box::new(Signed::new(transaction, &*keys, &get_network_id())))
}

/// Submits the transaction again on every new connection, as a node does, until it is confirmed.
async fn open_channel(client: &mut LedgerClient, nonce: u64) -> Scid {
    client.send_request(&create_open_request(nonce));
    loop {
        match receive_event(client).await {
            ClientEvent::Connected => client.send_request(&create_open_request(nonce)),
            ClientEvent::Event(LedgerEvent::Receipt { nonce: confirmed, receipt: Receipt::ChannelOpened(scid) })
                if confirmed == nonce =>
            {
                return scid;
            }
            _ => {}
        }
    }
}

/// Checks that the transactions with the nonces 1 to `channel_count` were applied exactly once and in order.
async fn assert_channels(admin: &AdminClient, channel_count: u64) {
    let channels = admin.list_channels().await.unwrap();
    let actual: Vec<_> = channels.iter().map(|channel| (channel.scid.0, channel.capacity().0)).collect();
    assert_eq!(actual, (1..=channel_count).map(|nonce| (nonce, MIN_CAPACITY_MSAT + nonce)).collect::<Vec<_>>());
    let account = admin.get_account(create_keys(NODE_SEED).node_id()).await.unwrap();
    assert_eq!(
        account.balance_msat,
        BALANCE - (1..=channel_count).map(|nonce| Msat(2000 + MIN_CAPACITY_MSAT + nonce)).sum()
    );
}

/// Waits for enough blocks that the WAL is compacted and the log is purged. Returns the last observed tick.
async fn wait_for_compaction(admin: &AdminClient) -> Tick {
    let target = admin.get_status().await.unwrap().tick.saturating_add(1000);
    wait_until(async || admin.get_status().await.unwrap().tick > target).await;
    admin.get_status().await.unwrap().tick
}
