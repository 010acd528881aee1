//! The genesis and the processes of the measured ledger.

use std::{fs, path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use sablewire_ledger::{LedgerConfig, ReplicationConfig, load_or_create_keys};
use sablewire_ledger_client::AdminClient;
use sablewire_proto::{
    Msat, NodeId, Scid,
    crypto::Keyring,
    graph::GraphNode,
    ledger::{Genesis, GenesisAccount, GenesisChannel},
};

use super::{
    LedgerOptions, START_TIMEOUT,
    client::{Role, derive_client_keys},
};
use crate::network::{
    loopback::LoopbackBlock,
    proxy::{LedgerProxy, RelayRoute},
    sizing::count_cores,
    supervisor::{Process, Supervisor},
    usage::read_private_bytes,
};

const BALANCE: Msat = Msat(1 << 36);

pub(super) struct Replicas {
    pub network_id: NodeId,
    pub addresses: Vec<String>,
    pub admin: AdminClient,
    pub supervisor: Supervisor,
    processes: Vec<Process>,
    _proxy: LedgerProxy,
    _loopback_block: LoopbackBlock,
}

impl Replicas {
    /// Returns once a leader serves. Its clock is held at tick 0.
    pub async fn start(options: &LedgerOptions, roles: &[Role], directory: &Path) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        let replica_count = options.replica_round_trips_ms.len().max(1);
        let (loopback_block, mut proxy) = (LoopbackBlock::reserve(2 * replica_count)?, LedgerProxy::new(replica_count));
        let mut config = LedgerConfig {
            key_file: directory.join("ledger.key"),
            genesis_file: Some(directory.join("genesis.json")),
            ..LedgerConfig::default()
        };
        config.max_connections = config.max_connections.max(2 * roles.len());
        (config.parameters.tick_ms, config.parameters.wait_for_start) = (options.tick_ms, true);
        fs::write(directory.join("genesis.json"), serde_json::to_vec(&build_genesis(options, roles))?)?;
        let keys = Arc::new(load_or_create_keys(&config)?);
        let supervisor = Supervisor::new(std::env::current_exe()?, count_cores())?;
        let (mut addresses, mut processes) = (Vec::new(), Vec::new());
        for index in 0..replica_count {
            config.listen_address = loopback_block.get_address(replica_count + index);
            config.data_directory = directory.join(format!("data-{index}"));
            if replica_count > 1 {
                let add_relay = |peer_index: usize| {
                    let pair_index = (index + peer_index).clamp(1, replica_count) - 1;
                    proxy.add_relay(RelayRoute {
                        destination: loopback_block.get_address(peer_index).to_string(),
                        replicas: [index, peer_index],
                        round_trip: Duration::from_millis(options.replica_round_trips_ms[pair_index]),
                    })
                };
                let peer_addresses = (0..replica_count).map(add_relay).collect::<Result<_, _>>()?;
                config.replication =
                    Some(ReplicationConfig::new(loopback_block.get_address(index), peer_addresses, index));
            }
            let config_path = directory.join(format!("ledger-{index}.toml"));
            fs::write(&config_path, config.to_toml()?)?;
            let arguments = vec!["ledger".into(), "--config".into(), config_path.clone().into()];
            let name = format!("ledger replica {index}");
            processes.push(supervisor.define_process(name, arguments, config_path.with_extension("log")));
            processes[index].start().await?;
            addresses.push(config.listen_address.to_string());
        }
        let mut admin = AdminClient::new(keys.clone(), keys.node_id(), addresses.clone());
        admin.timeout = START_TIMEOUT;
        admin.get_status().await?;
        Ok(Self {
            network_id: keys.node_id(),
            addresses,
            admin,
            supervisor,
            processes,
            _proxy: proxy,
            _loopback_block: loopback_block,
        })
    }

    pub fn check_running(&self) -> Result<()> {
        self.processes.iter().try_for_each(Process::check_running)
    }

    pub async fn kill_leader(&self) -> Result<()> {
        self.processes[self.admin.get_status().await?.leader_index as usize].kill().await
    }

    pub fn read_cpu_times(&self) -> Vec<Duration> {
        self.processes.iter().map(Process::read_cpu_time).collect()
    }

    pub fn read_max_private_bytes(&self) -> u64 {
        self.processes.iter().filter_map(|process| read_private_bytes(process.pid()?)).max().unwrap_or(0)
    }
}

/// The honest client with index `i` is the first side of channel `i + 1`.
fn build_genesis(options: &LedgerOptions, roles: &[Role]) -> Genesis {
    let mut genesis = Genesis::default();
    for (index, role) in (0..).zip(roles).filter(|(_, role)| **role != Role::Unfunded) {
        let keys = derive_client_keys(index);
        let (node_id, onion_key) = (keys.node_id(), keys.onion_key());
        genesis.accounts.push(GenesisAccount { node_id, balance_msat: BALANCE });
        if matches!(role, Role::Honest | Role::Idle) {
            genesis.nodes.push(GraphNode {
                node_id,
                onion_key,
                alias: format!("n{index}"),
                address: "127.0.0.1:1".into(),
            });
        }
    }
    let node_count = genesis.nodes.len();
    for index in 0..options.get_channel_count() as usize {
        let ends = [index, index + rand::random_range(1..node_count)];
        genesis.channels.push(GenesisChannel {
            scid: Scid(index as u64 + 1),
            nodes: ends.map(|end| genesis.nodes[end % node_count].node_id),
            deposits: [Msat(1 << 30); 2],
            policies: Default::default(),
        });
    }
    genesis
}
