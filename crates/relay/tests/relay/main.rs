//! A relay between real clients and a real ledger, over loopback sockets.

mod graph_file;
mod sessions;

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use sablewire_ledger::{LedgerConfig, LedgerServer, ReplicationConfig};
use sablewire_ledger_client::{AdminClient, ClientEvent, LedgerClient};
use sablewire_proto::{
    InstanceId, Msat, NodeId, Scid, Timestamp,
    crypto::{Keyring, Keys},
    ledger::*,
    proof::Signed,
};
use sablewire_relay::{Relay, RelayConfig};
use tempfile::TempDir;
use tokio::{
    net::TcpSocket,
    task::JoinSet,
    time::{sleep, timeout},
};

const TIMEOUT: Duration = Duration::from_secs(90);
const LEDGER_SEED: u8 = u8::MAX;
const NODE_COUNT: u8 = 100;
/// Between the nodes 0 and 1.
const CHANNEL_COUNT: u64 = 600;

struct Fixture {
    servers: Vec<Option<LedgerServer>>,
    addresses: Vec<String>,
    relay_address: SocketAddr,
    /// Dropping its task kills the relay.
    relay: JoinSet<std::convert::Infallible>,
    admin: AdminClient,
    directory: TempDir,
    _ports: Vec<TcpSocket>,
}

struct Node {
    client: LedgerClient,
    keys: Arc<Keys>,
}

fn create_keys(seed: u8) -> Arc<Keys> {
    Arc::new(Keys::from_seed(&[seed; 32]))
}

fn get_network_id() -> NodeId {
    create_keys(LEDGER_SEED).node_id()
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, poll).await.expect("timed out waiting for a condition");
}

impl Fixture {
    async fn start(replica_count: usize, max_connections: usize) -> Self {
        let reserve_port = |_| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).and_then(|()| socket.bind(([127, 0, 0, 1], 0).into())).map(|()| socket).unwrap()
        };
        let (directory, ports): (_, Vec<_>) =
            (TempDir::new().unwrap(), (0..=2 * replica_count).map(reserve_port).collect());
        let get_address = |index: usize| ports[index].local_addr().unwrap();
        let list_addresses =
            |first_index| (first_index..first_index + replica_count).map(|index| get_address(index).to_string());
        let (key_file, genesis_file) = (directory.path().join("key"), directory.path().join("genesis"));
        std::fs::write(&key_file, hex::encode([LEDGER_SEED; 32])).unwrap();
        let node_ids: Vec<_> = (0..NODE_COUNT).map(|seed| create_keys(seed).node_id()).collect();
        let accounts =
            node_ids.iter().map(|&node_id| GenesisAccount { node_id, balance_msat: Msat(1 << 40) }).collect();
        let create_channel = |scid| GenesisChannel {
            scid: Scid(scid),
            nodes: [node_ids[0], node_ids[1]],
            deposits: [Msat(1_000_000); 2],
            policies: Default::default(),
        };
        let genesis =
            Genesis { accounts, nodes: Vec::new(), channels: (1..=CHANNEL_COUNT).map(create_channel).collect() };
        std::fs::write(&genesis_file, serde_json::to_vec(&genesis).unwrap()).unwrap();
        let start_replica = |index| {
            let replica_addresses = list_addresses(replica_count).collect();
            let config = LedgerConfig {
                listen_address: get_address(index),
                key_file: key_file.clone(),
                genesis_file: Some(genesis_file.clone()),
                data_directory: directory.path().join(index.to_string()),
                max_connections,
                parameters: LedgerParameters { tick_ms: 20, ..LedgerParameters::default() },
                replication: (replica_count > 1)
                    .then(|| ReplicationConfig::new(get_address(replica_count + index), replica_addresses, index)),
                ..LedgerConfig::default()
            };
            Some(LedgerServer::start(config).unwrap())
        };
        let (servers, addresses): (_, Vec<_>) =
            ((0..replica_count).map(start_replica).collect(), list_addresses(0).collect());
        let mut admin = AdminClient::new(create_keys(LEDGER_SEED), get_network_id(), addresses.clone());
        admin.timeout = TIMEOUT;
        let relay_address = get_address(2 * replica_count);
        let mut fixture =
            Self { servers, addresses, relay_address, relay: JoinSet::new(), admin, directory, _ports: ports };
        wait_until(async || fixture.servers.iter().flatten().all(LedgerServer::has_joined_cluster)).await;
        fixture.start_relay();
        fixture
    }

    fn get_graph_path(&self) -> PathBuf {
        self.directory.path().join("graph.bin")
    }

    fn create_relay_config(&self) -> RelayConfig {
        RelayConfig {
            listen_address: self.relay_address,
            network_id: get_network_id(),
            ledger_addresses: self.addresses.clone(),
            graph_file: Some(self.get_graph_path()),
            descriptor_count: 1000,
        }
    }

    fn start_relay(&mut self) {
        self.relay.spawn(Relay::bind(self.create_relay_config()).unwrap().run());
    }

    fn create_node(&self, seed: u8, relay_address: impl ToString) -> Node {
        let client = LedgerClient::new(create_keys(seed), get_network_id(), self.addresses.clone());
        Node { client: client.with_relays(vec![relay_address.to_string()]), keys: create_keys(seed) }
    }
}

impl Node {
    /// Acquires the node on each new session, until a heartbeat with a lease arrives on one with `is_relayed`.
    async fn wait_for_heartbeat(&mut self, is_relayed: bool) -> Heartbeat {
        let request = LedgerRequest::Heartbeat { sent_at: Timestamp(rand::random()), graph_version: 1 };
        self.client.send_request(&request);
        loop {
            match timeout(TIMEOUT, self.client.receive_event()).await.expect("the client gets an event") {
                ClientEvent::Connected => {
                    let acquisition = Acquisition { instance_id: InstanceId(1), ..Acquisition::default() };
                    self.client.send_request(&LedgerRequest::AcquireNode(Box::new(acquisition)));
                }
                ClientEvent::Event(LedgerEvent::Ownership(Ownership::Granted(_))) => self.client.send_request(&request),
                ClientEvent::Event(LedgerEvent::Heartbeat(
                    heartbeat @ Heartbeat { requested_at: Some(sent_at), .. },
                )) => {
                    assert_eq!(request, LedgerRequest::Heartbeat { sent_at, graph_version: 1 });
                    assert!(heartbeat.lease_ms > 0);
                    if self.client.is_relayed() == is_relayed {
                        return heartbeat;
                    }
                }
                _ => {}
            }
        }
    }

    fn submit_operation(&mut self, operation: Operation) {
        let transaction = Transaction { author: self.keys.node_id(), nonce: rand::random(), operation };
        self.client.send_request(&LedgerRequest::Submit(Box::new(Signed::new(
            transaction,
            &*self.keys,
            &get_network_id(),
        ))));
    }
}
