//! A network of daemon processes, as seen from one host. `provision` creates it, and `supervisor` owns its processes.

pub mod directory;
pub mod layout;
mod links;
pub mod loopback;
pub mod options;
pub mod provision;
pub mod proxy;
pub mod relays;
pub mod sizing;
mod standbys;
pub mod supervisor;
pub mod usage;

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use sablewire_api::{InvoiceStatus, NodeInfo};
use sablewire_client::{Client, ClientError, Pipeline};
use sablewire_ledger_client::AdminClient;
use sablewire_node::config::LedgerEndpoint;
use sablewire_proto::{NodeId, PaymentHash, ledger::LedgerParameters};
use sablewire_scenario::NodeIndex;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::{Mutex, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};

use self::{
    directory::NetworkDirectory,
    layout::Layout,
    proxy::LedgerProxy,
    supervisor::{Process, stop_processes},
};
use crate::progress::create_progress_bar;

/// The longest time for a daemon to start, or to answer a query.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(180);
/// The longest time for all channels to become usable.
pub const READINESS_TIMEOUT: Duration = Duration::from_secs(90);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A first start syncs about 20 times, and dials every peer. Behind thousands of those, a ledger replica would lose its quorum.
const MAX_STARTING_NODE_COUNT: usize = 64;
const START_TIMEOUT: Duration = Duration::from_secs(10);
const POLLS_PER_WAIT: u32 = 20;
const MAX_CONCURRENT_QUERY_COUNT: usize = 64;

pub struct Daemon {
    pub process: Process,
    pub config_path: PathBuf,
    pub data_directory: PathBuf,
}

/// A node's state according to the fault schedule.
#[derive(Clone, Copy, Debug, Default)]
pub struct Availability {
    /// The node is killed or paused, so its API does not answer.
    pub is_down: bool,
    /// Increases between the end of a process and the start of one with a replaced disk.
    pub disk_generation: u32,
}

pub struct Node {
    pub host_index: usize,
    pub has_standby: bool,
    pub availability: watch::Sender<Availability>,
    /// `None` if the node runs on another host.
    pub local: Option<Arc<LocalNode>>,
}

pub struct LocalNode {
    pub index: NodeIndex,
    pub daemon: Daemon,
    pub admin_token: String,
    pub client: Client,
    /// Set if the node drops finished invoices during the run, so that the audit must read them in time.
    pub drops_invoices: bool,
    /// Each with its `row_index`.
    pub invoice_statuses: Mutex<foldhash::HashMap<PaymentHash, (usize, InvoiceStatus)>>,
    pipeline: Mutex<Option<Pipeline>>,
}

/// Dropping it kills every process.
pub struct Network {
    pub nodes: Vec<Node>,
    pub node_ids: Vec<NodeId>,
    /// The members on this host that start as standbys.
    pub standbys: BTreeMap<NodeIndex, LocalNode>,
    /// `None` for a replica on another host.
    pub replicas: Vec<Option<Daemon>>,
    pub host_daemon: Option<Process>,
    pub relays: relays::Relays,
    pub ledger: AdminClient,
    pub ledger_endpoint: LedgerEndpoint,
    pub ledger_parameters: LedgerParameters,
    pub ledger_proxy: LedgerProxy,
    pub max_stall_ticks: u64,
    pub layout: Layout,
    pub directory: NetworkDirectory,
}

impl Node {
    pub fn get_availability(&self) -> Availability {
        *self.availability.borrow()
    }
}

impl LocalNode {
    pub fn new(index: NodeIndex, daemon: Daemon, api_address: SocketAddr, admin_token: String) -> Self {
        Self {
            index,
            daemon,
            client: Client::new(api_address, &admin_token),
            admin_token,
            drops_invoices: false,
            invoice_statuses: Mutex::default(),
            pipeline: Mutex::default(),
        }
    }

    /// Returns the connection that all invoices and payments share, and reopens it if it has closed.
    pub async fn get_pipeline(&self) -> Result<Pipeline, ClientError> {
        let mut pipeline = self.pipeline.lock().await;
        match &*pipeline {
            Some(pipeline) if !pipeline.is_closed() => Ok(pipeline.clone()),
            // Boxing the rare path keeps the task of every row small.
            _ => Ok(pipeline.insert(Box::pin(self.client.open_pipeline()).await?).clone()),
        }
    }

    /// Returns once the node has its ledger session, or after `START_TIMEOUT`.
    async fn wait_for_start(self: Arc<Self>) {
        sleep(READINESS_POLL_INTERVAL).await;
        let _ = self.wait_until(|info| info.is_synced, READINESS_POLL_INTERVAL, Instant::now() + START_TIMEOUT).await;
        self.client.close_idle_connections();
    }

    /// Polls the API until it answers with a value for which `condition` holds.
    pub async fn wait_until(
        &self,
        condition: fn(&NodeInfo) -> bool,
        interval: Duration,
        deadline: Instant,
    ) -> Result<()> {
        let (mut last_state, start_time) = ("no response".to_owned(), Instant::now());
        while Instant::now() < deadline {
            match timeout_at(deadline, self.client.get_info()).await {
                Ok(Ok(info)) if condition(&info) => return Ok(()),
                Ok(Ok(info)) => last_state = describe_readiness(&info),
                Ok(Err(error)) => last_state = error.to_string(),
                Err(_) => break,
            }
            sleep(compute_poll_interval(interval, start_time)).await;
        }
        bail!("{} did not become ready: {last_state}", self.daemon.process.name())
    }
}

/// The interval grows with the wait since `start_time`, so that the polls do not slow down a busy machine further.
pub fn compute_poll_interval(min_interval: Duration, start_time: Instant) -> Duration {
    min_interval.max(start_time.elapsed() / POLLS_PER_WAIT)
}

pub fn describe_readiness(NodeInfo { is_synced, active_channel_count, channel_count, .. }: &NodeInfo) -> String {
    format!("is_synced {is_synced}, {active_channel_count} of {channel_count} channels active")
}

pub fn is_usable(info: &NodeInfo) -> bool {
    info.is_synced && info.active_channel_count == info.channel_count
}

impl Network {
    pub fn get_node(&self, node: NodeIndex) -> &Node {
        &self.nodes[node as usize]
    }

    pub fn list_local_nodes(&self) -> impl Iterator<Item = &Arc<LocalNode>> {
        self.nodes.iter().filter_map(|node| node.local.as_ref())
    }

    fn list_processes(&self) -> impl Iterator<Item = &Process> {
        let daemons = self.replicas.iter().flatten().chain(self.list_local_nodes().map(|node| &node.daemon));
        let daemons = daemons.chain(self.standbys.values().map(|standby| &standby.daemon));
        daemons.map(|daemon| &daemon.process).chain(&self.host_daemon).chain(&self.relays.processes)
    }

    pub async fn start_daemons(&self) -> Result<()> {
        let progress = create_progress_bar("Starting nodes", self.list_local_nodes().count());
        for process in self.replicas.iter().flatten().map(|replica| &replica.process).chain(&self.host_daemon) {
            process.start().await?;
        }
        for process in &self.relays.processes {
            process.start().await?;
        }
        self.ledger.get_status().await?;
        let mut starting_nodes = JoinSet::new();
        let needs_limit = self.list_local_nodes().count() > MAX_STARTING_NODE_COUNT;
        for node in self.list_local_nodes() {
            if starting_nodes.len() == MAX_STARTING_NODE_COUNT {
                starting_nodes.join_next().await;
            }
            node.daemon.process.start().await?;
            if needs_limit {
                starting_nodes.spawn(Arc::clone(node).wait_for_start());
            }
            progress.inc(1);
        }
        drop(progress);
        self.start_standbys().await
    }

    /// Starts this host's daemons and waits until all their channels are usable. The ledger stays at tick 0.
    pub async fn start(&self) -> Result<()> {
        self.start_daemons().await?;
        let deadline = Instant::now() + READINESS_TIMEOUT;
        let wait_for_channels =
            |node: Arc<LocalNode>| async move { node.wait_until(is_usable, READINESS_POLL_INTERVAL, deadline).await };
        self.query_local_nodes("Connecting peers", wait_for_channels).await.map(drop)
    }

    /// Runs `query` on every node of this host, and returns the results in the order of the nodes.
    pub async fn query_local_nodes<T, F>(
        &self,
        label: &'static str,
        query: impl Fn(Arc<LocalNode>) -> F,
    ) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let progress = create_progress_bar(label, self.list_local_nodes().count());
        let (mut nodes, mut tasks, mut results) = (self.list_local_nodes().cloned(), JoinSet::new(), Vec::new());
        loop {
            for node in nodes.by_ref().take(MAX_CONCURRENT_QUERY_COUNT - tasks.len()) {
                let response = tokio::time::timeout(RESPONSE_TIMEOUT, query(Arc::clone(&node)));
                tasks.spawn(async move {
                    let result = response.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
                    node.client.close_idle_connections();
                    (node.index, result.with_context(|| format!("{label}: {}", node.daemon.process.name())))
                });
            }
            let Some(joined) = tasks.join_next().await else { break };
            let (node_index, result) = joined?;
            results.push((node_index, result?));
            progress.inc(1);
        }
        results.sort_unstable_by_key(|(node_index, _)| *node_index);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }

    /// Runs `work`, and fails as soon as a daemon exits without an injected fault.
    pub async fn supervise<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut child_signals = signal(SignalKind::child())?;
        let detect_exit = async {
            loop {
                child_signals.recv().await;
                self.list_processes().try_for_each(Process::check_running)?;
            }
        };
        tokio::select! {
            biased;
            error = detect_exit => error,
            Err(error) = self.relays.inject_faults() => Err(error),
            result = work => result,
        }
    }

    pub fn stop(&self) {
        stop_processes(self.list_processes());
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.stop();
    }
}
