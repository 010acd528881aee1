//! Writes the keys and configuration files of this host's daemons.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use sablewire_ledger::{LedgerConfig, ReplicationConfig};
use sablewire_ledger_client::AdminClient;
use sablewire_node::{NodeConfig, Scope, config::LedgerEndpoint, derive_token};
use sablewire_proto::{
    NodeId,
    crypto::{Keyring, Keys, Seed},
    ledger::SHORT_DISPUTE_WINDOW_TICKS,
};
use sablewire_routing::Graph;
use sablewire_scenario::{NetworkPlan, NodeIndex, Scenario};

use super::{
    Daemon, LocalNode, Network, Node, RESPONSE_TIMEOUT,
    directory::{NetworkDirectory, write_private_file},
    layout::{Layout, Location},
    links::Links,
    options::apply_settings,
    relays::Relays,
    sizing::{NodeSize, RowSummary, compute_node_sizes},
    supervisor::{Supervisor, raise_descriptor_limit},
};
use crate::NetworkOptions;

const GRAPH_FILE_NAME: &str = "graph.bin";
const GENESIS_FILE_NAME: &str = "genesis.json";
pub(crate) const HOST_DIRECTORY_NAME: &str = "host";
const MAX_NODES_PER_HOST_THREAD: usize = 500;
/// A MiB holds over 2,048 invoices, and a fault can cause a second invoice for a row.
const ROWS_PER_MIB: usize = 1024;
/// After a failover, this many nodes of one host would starve its ledger and relays, and cause the next failover.
const MIN_CROWDED_NODE_COUNT: usize = 8000;
const CROWDED_NICE_INCREMENT: i32 = 19;
/// The replicas share their disk with those nodes.
const CROWDED_ELECTION_TIMEOUT_MS: u32 = 2000;
/// A follower gets one append for each round trip, and a lost packet takes two more.
const ELECTION_ROUND_TRIP_COUNT: u32 = 3;
const SPARE_DESCRIPTOR_COUNT: usize = 512;

struct Provisioner<'a> {
    scenario: &'a Scenario,
    rows: &'a RowSummary,
    options: &'a NetworkOptions,
    layout: &'a Layout,
    directory: &'a NetworkDirectory,
    plan: NetworkPlan,
    supervisor: Supervisor,
    network_id: NodeId,
    links: Links<'a>,
    relays: Relays,
    host_directory: Option<PathBuf>,
}

/// Returns a network in which no process runs yet.
pub fn provision_network(
    scenario: &Scenario,
    options: &NetworkOptions,
    layout: Layout,
    output_directory: &Path,
) -> Result<Network> {
    provision_host(
        scenario,
        &RowSummary::from_scenario(scenario),
        options,
        layout,
        NetworkDirectory::create(output_directory)?,
    )
}

/// Like [`provision_network`], for a `scenario` that may hold only some of the `rows`. It keeps the data in `directory`.
pub fn provision_host(
    scenario: &Scenario,
    rows: &RowSummary,
    options: &NetworkOptions,
    mut layout: Layout,
    directory: NetworkDirectory,
) -> Result<Network> {
    if options.standby && layout.standbys.is_empty() {
        layout.reserve_standbys()?;
    }
    let plan = NetworkPlan::new(scenario, options.policy, Keys::from_seed, |node| {
        layout.nodes[node as usize].public.address.clone()
    });
    let ledger_keys = Arc::new(Keys::from_seed(&plan.ledger_seed));
    let network_id = ledger_keys.node_id();

    let links = Links::new(scenario, &layout);
    let local_nodes = (0..).zip(&layout.nodes).filter(|(_, location)| layout.is_local(location)).map(|(node, _)| node);
    let local_node_count = local_nodes.clone().count();
    // Only the rows keep connections to the nodes open.
    let api_connection_count = if rows.row_count == 0 { 0 } else { 3 };
    let descriptor_count: usize =
        local_nodes.map(|node| api_connection_count + 2 * links.count_relayed_connections(node)).sum();
    raise_descriptor_limit((descriptor_count + SPARE_DESCRIPTOR_COUNT) as u64)?;

    (Graph::from_snapshot(&plan.build_graph_snapshot()).write_file(directory.path.join(GRAPH_FILE_NAME)))
        .and_then(|()| match layout.replicas.iter().any(|location| layout.is_local(location)) {
            true => fs::write(directory.path.join(GENESIS_FILE_NAME), serde_json::to_vec(&plan.genesis)?),
            false => Ok(()),
        })
        .with_context(|| format!("cannot write to {}", directory.path.display()))?;
    let sizes = compute_node_sizes(scenario, rows, &layout, options.count_daemon_cores());
    let is_busy = sizes.iter().any(|size| size.batch_interval_ms > 0);
    let has_host_daemon = options.host_daemon || (is_busy && !options.no_host_daemon);
    let supervisor = Supervisor::new(std::env::current_exe()?, options.count_daemon_cores())?;
    let (graph_file, nodes_per_relay) =
        (directory.path.join(GRAPH_FILE_NAME), options.select_nodes_per_relay(layout.nodes.len()));
    let mut relays = Relays::new(supervisor.clone(), &directory.path, Some(graph_file), nodes_per_relay)?;
    relays.fault_interval =
        options.relay_fault_interval_ms.map(|interval_ms| std::time::Duration::from_millis(interval_ms.get()));
    let mut provisioner = Provisioner {
        scenario,
        rows,
        options,
        layout: &layout,
        directory: &directory,
        plan,
        supervisor,
        relays,
        network_id,
        links,
        host_directory: has_host_daemon.then(|| directory.path.join(HOST_DIRECTORY_NAME)),
    };

    let (mut replicas, mut ledger_parameters) = (Vec::new(), Default::default());
    for (replica_index, location) in layout.replicas.iter().enumerate() {
        let config = provisioner.build_ledger_config(replica_index)?;
        ledger_parameters = config.parameters;
        replicas
            .push(layout.is_local(location).then(|| provisioner.write_replica(replica_index, &config)).transpose()?);
    }
    let (mut nodes, mut max_stall_ticks) = (Vec::new(), 0);
    let mut standbys = std::collections::BTreeMap::new();
    for ((size, location), node) in sizes.iter().zip(&layout.nodes).zip(0..) {
        let standby = layout.standbys.get(node as usize).filter(|_| !scenario.attackers.contains(&node));
        if let Some((location, _)) = standby.filter(|(location, _)| layout.is_local(location)) {
            let config = provisioner.build_node_config(node, size)?;
            standbys.insert(node, provisioner.write_standby(node, config, location)?);
        }
        let mut local = None;
        if layout.is_local(location) {
            let config = provisioner.build_node_config(node, size)?;
            max_stall_ticks = config.switch.get_detach_ticks();
            let mut local_node = provisioner.write_node(node, &config)?;
            local_node.daemon.process.nice_increment =
                if has_host_daemon || config.batch_interval_ms > 0 { size.nice_increment } else { 0 };
            if local_node_count >= MIN_CROWDED_NODE_COUNT {
                local_node.daemon.process.nice_increment = CROWDED_NICE_INCREMENT;
            }
            let limit_mib = config.switch.max_paid_results_mib.min(config.switch.max_unpaid_results_mib);
            local_node.drops_invoices = size.row_count > ROWS_PER_MIB * limit_mib as usize;
            if let Some((location, relay)) = standby {
                local_node.client =
                    local_node.client.with_partner(&relay.as_ref().unwrap_or(&location.internal).address);
            }
            local = Some(Arc::new(local_node));
        }
        nodes.push(Node {
            host_index: location.host_index,
            has_standby: standby.is_some(),
            availability: Default::default(),
            local,
        });
    }

    let Provisioner { plan, links: Links { proxy: ledger_proxy, .. }, supervisor, host_directory, relays, .. } =
        provisioner;
    let define_host_daemon = |path: PathBuf| {
        let threads = format!("--threads={}", local_node_count.div_ceil(MAX_NODES_PER_HOST_THREAD).max(1));
        let mut arguments = vec!["host".into(), path.clone().into(), threads.into()];
        if let Some(trunk) = &layout.trunk {
            arguments.push(format!("--trunk-listen-address={}", trunk.listen_address).into());
            arguments.push(format!("--trunk-public-address={}", trunk.address).into());
        }
        supervisor.define_process("host daemon".into(), arguments, path.with_extension("log"))
    };
    let addresses: Vec<_> = layout.replicas.iter().map(|location| location.public.address.clone()).collect();
    let mut ledger = AdminClient::new(ledger_keys, network_id, addresses.clone());
    ledger.timeout = RESPONSE_TIMEOUT;
    Ok(Network {
        nodes,
        standbys,
        node_ids: plan.node_ids,
        host_daemon: host_directory.map(define_host_daemon),
        relays,
        replicas,
        ledger,
        ledger_endpoint: LedgerEndpoint::new(network_id, addresses),
        ledger_parameters,
        ledger_proxy,
        max_stall_ticks,
        layout,
        directory,
    })
}

impl Provisioner<'_> {
    fn build_ledger_config(&mut self, replica_index: usize) -> Result<LedgerConfig> {
        let locations = &self.layout.replicas;
        let mut config = LedgerConfig {
            listen_address: locations[replica_index].public.listen_address,
            genesis_file: Some(self.directory.path.join(GENESIS_FILE_NAME)),
            ..LedgerConfig::default()
        };
        config.max_connections = config.max_connections.max(2 * self.layout.nodes.len());
        config.parameters.tick_ms = self.scenario.tick_ms;
        config.parameters.wait_for_start = true;
        // A run must be able to wait for the payout of a force-close.
        config.parameters.dispute_window_ticks = SHORT_DISPUTE_WINDOW_TICKS;
        if locations.len() > 1 {
            let addresses = self.links.route_replica(replica_index)?;
            let listen_address = locations[replica_index].internal.listen_address;
            let mut replication = ReplicationConfig::new(listen_address, addresses, replica_index);
            let round_trips_ms = self.scenario.placement.regions.iter().flat_map(|regions| {
                let replicas = &regions.assignment.replicas;
                replicas.iter().flat_map(move |&first| {
                    replicas.iter().map(move |&second| regions.get_round_trip_ms(first, second))
                })
            });
            replication.election_timeout_ms += ELECTION_ROUND_TRIP_COUNT * round_trips_ms.fold(0, u64::max) as u32;
            if self.layout.count_max_nodes_per_host() >= MIN_CROWDED_NODE_COUNT {
                replication.election_timeout_ms = replication.election_timeout_ms.max(CROWDED_ELECTION_TIMEOUT_MS);
            }
            config.replication = Some(replication);
        }
        let config = apply_settings(config, &self.options.ledger_settings)?;
        config.parameters.validate()?;
        Ok(config)
    }

    fn build_node_config(&mut self, node: NodeIndex, size: &NodeSize) -> Result<NodeConfig> {
        let mut ledger = LedgerEndpoint::new(self.network_id, self.links.route_node(node)?);
        ledger.relay_addresses = self.relays.assign_node(node, self.network_id, &ledger.addresses)?;
        let location = &self.layout.nodes[node as usize];
        let alias = self.scenario.topology.get_alias(node).to_owned();
        let mut config = NodeConfig::new(alias, location.public.listen_address, ledger);
        config.announced_address = Some(location.public.address.clone());
        config.graph_file = Some(self.directory.path.join(GRAPH_FILE_NAME));
        config.host_directory.clone_from(&self.host_directory);
        config.batch_interval_ms = if self.host_directory.is_some() { 0 } else { size.batch_interval_ms };
        config.api.listen_address = location.internal.listen_address;
        config.testing.trace_interval =
            crate::run::choose_trace_interval(self.rows.row_count).filter(|_| self.rows.row_count > 0);
        config.history.max_size_mib = size.history_size_mib;
        config.switch.admission.policy = self.plan.node_policies[node as usize];
        config.switch.pays_quotes &= self.plan.pays_quotes[node as usize];
        // Every invoice can be open at once, and a fault can cause a second invoice for a row.
        config.switch.history_limit = config.switch.history_limit.max(2 * size.row_count);
        for limit_mib in [&mut config.switch.max_paid_results_mib, &mut config.switch.max_unpaid_results_mib] {
            *limit_mib = (*limit_mib).max(size.row_count.div_ceil(ROWS_PER_MIB) as u32);
        }
        config.testing.enable_fault_injection = true;
        config.testing.peer_delays_ms = self.links.list_peer_delays(node, &self.plan.node_ids);
        let config =
            apply_settings(config, self.options.individual_node_settings.get(&node).map_or(&[], Vec::as_slice))?;
        apply_settings(config, &self.options.node_settings)
    }

    fn write_replica(&self, replica_index: usize, config: &LedgerConfig) -> Result<Daemon> {
        let directory = self.directory.get_replica_path(replica_index);
        write_seed(&directory, &config.key_file, &self.plan.ledger_seed)?;
        let name = format!("ledger replica {replica_index}");
        self.write_daemon(name, "ledger", directory, &config.to_toml()?, &config.data_directory)
    }

    fn write_node(&self, node: NodeIndex, config: &NodeConfig) -> Result<LocalNode> {
        let directory = self.directory.get_node_path(node, &config.alias);
        let seed = &self.plan.node_seeds[node as usize];
        write_seed(&directory, &config.seed_file, seed)?;
        let name = format!("node {:?}", config.alias);
        let daemon = self.write_daemon(name, "node", directory, &config.to_toml()?, &config.data_directory)?;
        let token = derive_token(seed, Scope::Admin, config.api.token_generation);
        Ok(LocalNode::new(node, daemon, config.api.listen_address, token))
    }

    fn write_standby(&self, node: NodeIndex, mut config: NodeConfig, location: &Location) -> Result<LocalNode> {
        (config.listen_address, config.api.listen_address) =
            (location.public.listen_address, location.internal.listen_address);
        config.announced_address = Some(location.public.address.clone());
        let directory = self.directory.get_node_path(node, &config.alias).join("standby");
        let (seed, name) = (&self.plan.node_seeds[node as usize], format!("the standby of node {:?}", config.alias));
        write_seed(&directory, &config.seed_file, seed)?;
        let mut daemon = self.write_daemon(name, "node", directory, &config.to_toml()?, &config.data_directory)?;
        daemon.process.arguments.push("--standby".into());
        Ok(LocalNode::new(
            node,
            daemon,
            config.api.listen_address,
            derive_token(seed, Scope::Admin, config.api.token_generation),
        ))
    }

    fn write_daemon(
        &self,
        name: String,
        subcommand: &str,
        directory: PathBuf,
        config_text: &str,
        data_directory: &Path,
    ) -> Result<Daemon> {
        let config_path = directory.join(format!("{subcommand}.toml"));
        write_private_file(&directory, &config_path, config_text)?;
        let arguments = vec![subcommand.into(), "--config".into(), config_path.clone().into()];
        let process = self.supervisor.define_process(name, arguments, directory.join(format!("{subcommand}.log")));
        Ok(Daemon { process, config_path, data_directory: directory.join(data_directory) })
    }
}

fn write_seed(directory: &Path, name: &Path, seed: &Seed) -> Result<()> {
    write_private_file(directory, name, &format!("{}\n", hex::encode(seed)))
}
