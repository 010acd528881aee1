//! Where each daemon runs and listens.

use std::net::SocketAddr;

use anyhow::Result;
use sablewire_scenario::RegionIndex;

use super::loopback::LoopbackBlock;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub listen_address: SocketAddr,
    /// The `host:port` that others dial.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub host_index: usize,
    /// A node's endpoint for peers, or a replica's endpoint for nodes.
    pub public: Endpoint,
    /// A node's API, or a replica's endpoint for other replicas.
    pub internal: Endpoint,
}

pub struct Layout {
    /// The host on which this launcher runs.
    pub host_index: usize,
    /// By host, if the nodes are placed by region, so that the real network supplies the delay.
    pub host_regions: Option<Vec<RegionIndex>>,
    pub nodes: Vec<Location>,
    pub replicas: Vec<Location>,
    /// Where each node's standby would run, with the endpoint that relays its API if that is another host.
    pub standbys: Vec<(Location, Option<Endpoint>)>,
    /// Where this host's daemon accepts trunks, if the network has other hosts.
    pub trunk: Option<Endpoint>,
    pub _standby_block: Option<LoopbackBlock>,
    pub _loopback_block: LoopbackBlock,
}

impl From<SocketAddr> for Endpoint {
    fn from(listen_address: SocketAddr) -> Self {
        Self { listen_address, address: listen_address.to_string() }
    }
}

impl Layout {
    /// Puts every daemon on a private loopback address of this machine.
    pub fn reserve_loopback(node_count: usize, replica_count: usize) -> Result<Self> {
        let block = LoopbackBlock::reserve(node_count + replica_count)?;
        let locate_daemon = |daemon_index| {
            let address = block.get_address(daemon_index);
            let internal = SocketAddr::new(address.ip(), address.port() + 1).into();
            Location { host_index: 0, public: address.into(), internal }
        };
        let nodes = (0..node_count).map(locate_daemon).collect();
        let replicas = (node_count..node_count + replica_count).map(locate_daemon).collect();
        Ok(Self {
            host_index: 0,
            nodes,
            replicas,
            standbys: Vec::new(),
            trunk: None,
            host_regions: None,
            _standby_block: None,
            _loopback_block: block,
        })
    }

    /// Puts each node's standby on a private loopback address of this machine.
    pub fn reserve_standbys(&mut self) -> Result<()> {
        let Self { nodes, _loopback_block, .. } = Self::reserve_loopback(self.nodes.len(), 0)?;
        self.standbys = nodes.into_iter().map(|location| (location, None)).collect();
        self._standby_block = Some(_loopback_block);
        Ok(())
    }

    pub fn count_max_nodes_per_host(&self) -> usize {
        let mut node_counts = foldhash::HashMap::<usize, usize>::default();
        for location in &self.nodes {
            *node_counts.entry(location.host_index).or_default() += 1;
        }
        node_counts.into_values().max().unwrap_or(0)
    }

    pub fn is_local(&self, location: &Location) -> bool {
        location.host_index == self.host_index
    }
}
