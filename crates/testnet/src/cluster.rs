//! A network that stays up. A background launcher supervises it, and holds the lock on its directory.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process};
use sablewire_api::NodeInfo;
use sablewire_client::Client;
use sablewire_ledger_client::{AdminClient, LedgerStatus};
use sablewire_proto::{Msat, NodeId, Scid, crypto::Keys};
use sablewire_scenario::{Channel, Scenario, Topology};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    NetworkOptions, TestnetError,
    network::{
        LocalNode, Network, RESPONSE_TIMEOUT,
        directory::{NetworkDirectory, write_private_file},
        provision::provision_network,
    },
};

const DESCRIPTION_FILE_NAME: &str = "cluster.json";
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const RING_CHANNEL_CAPACITY: Msat = Msat(10_000_000_000);

/// How to reach a cluster's daemons. The launcher writes it once every channel is usable.
#[derive(Serialize, Deserialize)]
pub struct Cluster {
    pub launcher_pid: u32,
    pub network_id: NodeId,
    pub ledger_addresses: Vec<String>,
    pub ledger_config_files: Vec<PathBuf>,
    /// Set by [`Cluster::query_status`] if the ledger answers.
    pub ledger_status: Option<LedgerStatus>,
    pub nodes: Vec<ClusterNode>,
}

#[derive(Serialize, Deserialize)]
pub struct ClusterNode {
    pub alias: String,
    pub node_id: NodeId,
    pub peer_address: String,
    pub api_address: String,
    pub admin_token: String,
    pub config_file: PathBuf,
    /// Set by [`Cluster::query_status`] if the node answers.
    pub info: Option<NodeInfo>,
}

/// Returns the ring `node1`, `node2`, ... Two nodes share one channel.
pub fn build_ring_topology(node_count: u32) -> Topology {
    let create_channel = |node: u32| Channel {
        scid: Scid(u64::from(node) + 1),
        capacity_msat: RING_CHANNEL_CAPACITY,
        first_balance_msat: None,
        nodes: [node, (node + 1) % node_count],
        policies: Default::default(),
    };
    let channel_count = if node_count > 2 { node_count } else { node_count.saturating_sub(1) };
    Topology {
        aliases: (1..=node_count).map(|number| format!("node{number}")).collect(),
        channels: (0..channel_count).map(create_channel).collect(),
    }
}

/// Runs the network of `scenario`, without its rows and faults, and calls `on_ready` once it is usable. Returns only
/// on an error. A daemon that exits is not restarted, so that a person can stop it and start it by hand.
pub async fn serve_cluster(
    scenario: Scenario,
    options: &NetworkOptions,
    directory: &Path,
    on_ready: impl AsyncFnOnce(Cluster) -> Result<()>,
) -> Result<(), TestnetError> {
    // The keys and tokens follow from the seed, and a cluster lives long enough for them to matter.
    let mut scenario = Scenario { seed: rand::random(), payments: Vec::new(), faults: Vec::new(), ..scenario };
    let network = (options.place_locally(&mut scenario))
        .and_then(|layout| provision_network(&scenario, options, layout, directory))
        .map_err(TestnetError::InvalidInput)?;
    network.supervise(network.start()).await?;
    network.ledger.start_clock().await?;
    let cluster = Cluster::from_network(&scenario.topology, &network);
    let description_path = network.directory.path.join(DESCRIPTION_FILE_NAME);
    let temporary_path = description_path.with_extension("tmp");
    write_private_file(&network.directory.path, &temporary_path, &serde_json::to_string_pretty(&cluster)?)?;
    fs::rename(temporary_path, description_path)?;
    on_ready(cluster).await?;
    loop {
        let Err(error) = network.supervise(std::future::pending::<Result<std::convert::Infallible>>()).await;
        crate::print_diagnostic(format_args!("{error:#}"));
    }
}

/// Runs this process's command line again with `--detached` added, and waits until that launcher's cluster is usable.
pub async fn start_background_launcher(directory: &Path) -> Result<Cluster, TestnetError> {
    if let Some(pid) = NetworkDirectory::find_launcher(directory)? {
        let error = anyhow!("a network is already running in {} (process {pid})", directory.display());
        return Err(TestnetError::InvalidInput(error));
    }
    let log_path = directory.join("launcher.log");
    let log_file = (fs::create_dir_all(directory).and_then(|()| File::create(&log_path)))
        .with_context(|| format!("cannot create {}", log_path.display()))
        .map_err(TestnetError::InvalidInput)?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).arg("--detached");
    let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log_file).spawn()?;
    let mut launcher = StartingLauncher { child, is_ready: false };
    loop {
        if let Ok(cluster) = Cluster::read_description(directory)
            && cluster.launcher_pid == launcher.child.id()
        {
            launcher.is_ready = true;
            return Ok(cluster);
        }
        if let Some(status) = launcher.child.try_wait()? {
            let error = anyhow!("{}", fs::read_to_string(&log_path)?.trim().trim_start_matches("error: "));
            let error = error.context("the cluster did not start");
            return Err(if status.code() == Some(2) { TestnetError::InvalidInput(error) } else { error.into() });
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Ends the launcher if `cluster up` is interrupted before the cluster is usable.
struct StartingLauncher {
    child: std::process::Child,
    is_ready: bool,
}

impl Drop for StartingLauncher {
    fn drop(&mut self) {
        if !self.is_ready {
            let _ = self.child.kill().and_then(|()| self.child.wait());
        }
    }
}

/// Stops the network in `directory` and waits until its processes have ended. Returns false if none was running.
pub fn stop_cluster(directory: &Path) -> Result<bool> {
    let Some(pid) = NetworkDirectory::find_launcher(directory)? else { return Ok(false) };
    kill_process(Pid::from_raw(pid).context("the launcher's process id is 0")?, Signal::TERM)?;
    let deadline = Instant::now() + RESPONSE_TIMEOUT;
    while NetworkDirectory::find_launcher(directory)? == Some(pid) {
        ensure!(Instant::now() < deadline, "launcher process {pid} did not stop within {RESPONSE_TIMEOUT:?}");
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

impl Cluster {
    fn from_network(topology: &Topology, network: &Network) -> Self {
        let describe_node = |node: &Arc<LocalNode>| {
            let location = &network.layout.nodes[node.index as usize];
            ClusterNode {
                alias: topology.get_alias(node.index).to_owned(),
                node_id: network.node_ids[node.index as usize],
                peer_address: location.public.address.clone(),
                api_address: location.internal.address.clone(),
                admin_token: node.admin_token.clone(),
                config_file: node.daemon.config_path.clone(),
                info: None,
            }
        };
        Self {
            launcher_pid: std::process::id(),
            network_id: network.ledger_endpoint.network_id,
            ledger_addresses: network.ledger_endpoint.addresses.clone(),
            ledger_config_files: network.replicas.iter().flatten().map(|replica| replica.config_path.clone()).collect(),
            ledger_status: None,
            nodes: network.list_local_nodes().map(describe_node).collect(),
        }
    }

    fn read_description(directory: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&fs::read(NetworkDirectory::get_path(directory).join(DESCRIPTION_FILE_NAME))?)?)
    }

    pub fn find_running(directory: &Path) -> Result<Self> {
        let is_running = NetworkDirectory::find_launcher(directory)?.is_some();
        ensure!(is_running, "no cluster is running in {}", directory.display());
        Self::read_description(directory)
            .with_context(|| format!("the cluster in {} is not ready", directory.display()))
    }

    /// Asks the ledger and every node for its current state.
    pub async fn query_status(&mut self) {
        let keys = Arc::new(Keys::from_seed(&rand::random()));
        let mut ledger = AdminClient::new(keys, self.network_id, self.ledger_addresses.clone());
        ledger.timeout = STATUS_TIMEOUT;
        self.ledger_status = ledger.get_status().await.ok();
        for node in &mut self.nodes {
            let client = Client::new(&node.api_address, &node.admin_token);
            node.info = timeout(STATUS_TIMEOUT, client.get_info()).await.ok().and_then(Result::ok);
        }
    }
}
