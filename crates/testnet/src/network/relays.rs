//! The relays of one host. They listen on private loopback addresses, and serve only this host's nodes.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    ffi::OsString,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use rustix::process::Signal;
use sablewire_proto::NodeId;
use sablewire_scenario::NodeIndex;
use tokio::time::sleep;

use super::{
    loopback::LoopbackBlock,
    supervisor::{Process, Supervisor},
};

/// Keeps each relay far below the descriptor limit, and below the connections that one address can have cheaply.
pub const DEFAULT_NODES_PER_RELAY: usize = 4000;
/// A smaller network costs its ledger little, and saves the relay's latency.
pub const MIN_RELAYED_NETWORK_SIZE: usize = 500;
const MAX_RELAY_COUNT: usize = 1000;
/// Longer than a node waits for its relay.
const FAULT_DURATION: Duration = Duration::from_secs(2);

pub struct Relays {
    pub processes: Vec<Process>,
    /// By relay.
    pub served_nodes: Vec<Vec<NodeIndex>>,
    /// Kills and pauses the relays in turn.
    pub fault_interval: Option<Duration>,
    /// 0 disables relays.
    nodes_per_relay: usize,
    supervisor: Supervisor,
    directory: PathBuf,
    /// The first relay keeps it current.
    graph_file: Option<PathBuf>,
    /// By the addresses of the replicas, the newest relay's index.
    open_relays: BTreeMap<Vec<String>, usize>,
    loopback_block: LoopbackBlock,
}

impl Relays {
    pub fn new(
        supervisor: Supervisor,
        directory: &Path,
        graph_file: Option<PathBuf>,
        nodes_per_relay: usize,
    ) -> Result<Self> {
        Ok(Self {
            processes: Vec::new(),
            served_nodes: Vec::new(),
            fault_interval: None,
            nodes_per_relay,
            supervisor,
            directory: directory.to_owned(),
            graph_file,
            open_relays: BTreeMap::new(),
            loopback_block: LoopbackBlock::reserve(MAX_RELAY_COUNT)?,
        })
    }

    /// Returns the `ledger.relay_addresses` of a node that reaches the replicas at `ledger_addresses`.
    pub fn assign_node(
        &mut self,
        node: NodeIndex,
        network_id: NodeId,
        ledger_addresses: &[String],
    ) -> Result<Vec<String>> {
        if self.nodes_per_relay == 0 {
            return Ok(Vec::new());
        }
        let index = match self.open_relays.get(ledger_addresses) {
            Some(&index) if self.served_nodes[index].len() < self.nodes_per_relay => index,
            _ => self.add_relay(network_id, ledger_addresses)?,
        };
        self.served_nodes[index].push(node);
        Ok(vec![self.loopback_block.get_address(index).to_string()])
    }

    fn add_relay(&mut self, network_id: NodeId, ledger_addresses: &[String]) -> Result<usize> {
        let index = self.processes.len();
        anyhow::ensure!(index < MAX_RELAY_COUNT, "one host would have more than {MAX_RELAY_COUNT} relays");
        let listen_option = format!("--listen-address={}", self.loopback_block.get_address(index));
        let options = ["relay".to_owned(), listen_option, format!("--network-id={network_id}")];
        let ledger_options = ledger_addresses.iter().map(|address| format!("--ledger-address={address}"));
        let mut arguments: Vec<OsString> = options.into_iter().chain(ledger_options).map(Into::into).collect();
        arguments.extend(self.graph_file.take().into_iter().flat_map(|path| ["--graph-file".into(), path.into()]));
        let log_path = self.directory.join(format!("relay-{index}.log"));
        self.processes.push(self.supervisor.define_process(format!("relay {index}"), arguments, log_path));
        self.served_nodes.push(Vec::new());
        self.open_relays.insert(ledger_addresses.to_vec(), index);
        Ok(index)
    }

    /// Returns only if a relay cannot be started again.
    pub async fn inject_faults(&self) -> Result<Infallible> {
        let Some(interval) = self.fault_interval.filter(|_| !self.processes.is_empty()) else {
            return std::future::pending().await;
        };
        loop {
            for (process, is_kill) in self.processes.iter().flat_map(|process| [(process, true), (process, false)]) {
                sleep(interval).await;
                if is_kill { process.kill().await } else { process.pause().await }?;
                sleep(FAULT_DURATION).await;
                process.send_signal(Signal::CONT);
                process.start().await?;
            }
        }
    }
}
