//! The file that assigns nodes and ledger replicas to hosts.

use std::{
    collections::HashSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::{Context, Result, anyhow, ensure};
use sablewire_scenario::{AliasIndex, Topology, files::read_text};
use serde::Deserialize;

use crate::network::{
    layout::{Endpoint, Layout, Location},
    loopback::LoopbackBlock,
};

const MAX_HOST_COUNT: usize = 1000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    #[serde(rename = "host")]
    pub(crate) hosts: Vec<Host>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Host {
    pub name: String,
    /// The IP address or DNS name that other hosts dial. The default is `name`.
    address: Option<String>,
    /// The launcher's port. Each replica takes the next two, each node the next one, and the trunks one more.
    #[serde(default = "get_default_first_port")]
    first_port: u16,
    #[serde(default)]
    ledger_replicas: u8,
    /// The aliases of nodes that must run on this host.
    #[serde(default)]
    nodes: Vec<String>,
    /// This host's relative share of the other nodes, by channel count.
    #[serde(default = "get_default_weight")]
    weight: u32,
}

fn get_default_first_port() -> u16 {
    10_000
}

fn get_default_weight() -> u32 {
    1
}

impl Host {
    pub fn get_endpoint(&self, port_offset: usize) -> Result<Endpoint> {
        let (name, first_port) = (&self.name, self.first_port);
        let port = u16::try_from(usize::from(first_port) + port_offset)
            .map_err(|_| anyhow!("host {name:?}: first_port {first_port} leaves too few ports below 65536"))?;
        let address = self.address.as_ref().unwrap_or(name);
        Ok(match address.parse::<IpAddr>() {
            Ok(ip_address) => SocketAddr::new(ip_address, port).into(),
            Err(_) => {
                Endpoint { listen_address: (Ipv4Addr::UNSPECIFIED, port).into(), address: format!("{address}:{port}") }
            }
        })
    }
}

impl Manifest {
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&read_text(path)?).with_context(|| path.display().to_string())
    }

    fn parse(text: &str) -> Result<Self> {
        let mut manifest: Self = toml::from_str(text).map_err(|error| {
            anyhow::anyhow!(sablewire_proto::redaction::describe_toml_error(text, error.span(), error.message()))
        })?;
        let host_count = manifest.hosts.len();
        ensure!((1..=MAX_HOST_COUNT).contains(&host_count), "found {host_count} hosts, expected 1 to {MAX_HOST_COUNT}");
        let mut names = HashSet::new();
        for Host { name, first_port, .. } in &manifest.hosts {
            ensure!(names.insert(name), "host name {name:?} is repeated");
            ensure!(*first_port != 0, "host {name:?}: first_port is 0");
        }
        if manifest.count_replicas() == 0 {
            manifest.hosts[0].ledger_replicas = 1;
        }
        Ok(manifest)
    }

    pub fn find_host(&self, name: &str) -> Result<usize> {
        self.hosts
            .iter()
            .position(|host| host.name == name)
            .with_context(|| format!("the manifest has no host {name:?}"))
    }

    pub(crate) fn count_replicas(&self) -> usize {
        self.hosts.iter().map(|host| usize::from(host.ledger_replicas)).sum()
    }

    /// Returns each node's host index. Every host computes the same assignment.
    fn assign_nodes(&self, topology: &Topology) -> Result<Vec<usize>> {
        let degrees = topology.compute_degrees();
        let (mut assignment, mut loads) = (vec![None; degrees.len()], vec![0; self.hosts.len()]);
        let aliases = AliasIndex::new(topology);
        for (host_index, Host { name, nodes, .. }) in self.hosts.iter().enumerate() {
            for alias in nodes {
                let node =
                    aliases.find_node(alias).map_err(|reason| anyhow!("host {name:?}: node {alias:?}: {reason}"))?;
                ensure!(assignment[node as usize].replace(host_index).is_none(), "node {alias:?} is assigned twice");
                loads[host_index] += degrees[node as usize];
            }
        }
        let mut unassigned_nodes: Vec<_> = (0..degrees.len()).filter(|&node| assignment[node].is_none()).collect();
        unassigned_nodes.sort_by_key(|&node| std::cmp::Reverse(degrees[node]));
        for node in unassigned_nodes {
            let host_index = (0..self.hosts.len())
                .filter(|&index| self.hosts[index].weight > 0)
                .min_by_key(|&index| ((loads[index] + degrees[node]) << 32) / u64::from(self.hosts[index].weight))
                .with_context(|| format!("node {:?} has no host, because every weight is 0", topology.aliases[node]))?;
            loads[host_index] += degrees[node];
            assignment[node] = Some(host_index);
        }
        Ok(assignment.into_iter().flatten().collect())
    }

    /// Each node's API stays on loopback, because only the launcher of the same host uses it.
    pub(crate) fn build_layout(&self, topology: &Topology, local_host_index: usize) -> Result<Layout> {
        let mut port_offsets = vec![0; self.hosts.len()];
        let mut allocate_endpoint = |host_index: usize| {
            port_offsets[host_index] += 1;
            self.hosts[host_index].get_endpoint(port_offsets[host_index])
        };
        let (mut replicas, mut nodes) = (Vec::new(), Vec::new());
        for (host_index, host) in self.hosts.iter().enumerate() {
            for _ in 0..host.ledger_replicas {
                let (public, internal) = (allocate_endpoint(host_index)?, allocate_endpoint(host_index)?);
                replicas.push(Location { host_index, public, internal });
            }
        }
        let assignment = self.assign_nodes(topology)?;
        let count_nodes = |host_index| assignment.iter().filter(|&&index| index == host_index).count();
        let block = LoopbackBlock::reserve((0..self.hosts.len()).map(count_nodes).max().unwrap_or(0))?;
        let mut node_counts = vec![0; self.hosts.len()];
        for host_index in assignment {
            let internal = block.get_address(node_counts[host_index]).into();
            node_counts[host_index] += 1;
            nodes.push(Location { host_index, public: allocate_endpoint(host_index)?, internal });
        }
        Ok(Layout {
            host_index: local_host_index,
            nodes,
            replicas,
            standbys: Vec::new(),
            trunk: (self.hosts.len() > 1).then(|| allocate_endpoint(local_host_index)).transpose()?,
            _standby_block: None,
            _loopback_block: block,
        })
    }

    /// Spreads the standbys of each host's nodes over the other hosts. Each takes two ports after that of the trunks.
    pub(crate) fn assign_standbys(&self, layout: &mut Layout) -> Result<()> {
        layout.reserve_standbys()?;
        let mut port_offsets = vec![usize::from(layout.trunk.is_some()); self.hosts.len()];
        for location in layout.nodes.iter().chain(&layout.replicas).chain(&layout.replicas) {
            port_offsets[location.host_index] += 1;
        }
        for (node, (standby, relay)) in layout.nodes.iter().zip(&mut layout.standbys) {
            let other_hosts = (0..self.hosts.len()).filter(|index| *index != node.host_index);
            let host_index = other_hosts.min_by_key(|index| (self.hosts[*index].weight == 0, port_offsets[*index]));
            standby.host_index = host_index.unwrap_or(node.host_index);
            let (host, port_offset) = (&self.hosts[standby.host_index], &mut port_offsets[standby.host_index]);
            (standby.public, *relay) =
                (host.get_endpoint(*port_offset + 1)?, Some(host.get_endpoint(*port_offset + 2)?));
            *port_offset += 2;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use sablewire_proto::{Msat, Scid};
    use sablewire_scenario::Channel;

    use super::*;
    use crate::cluster::build_ring_topology;

    fn build_ring_layout(manifest_text: &str) -> Result<Layout> {
        Manifest::parse(manifest_text)?.build_layout(&build_ring_topology(9), 0)
    }

    #[test]
    fn layout_follows_assignments_and_weights() {
        let layout =
            build_ring_layout("host = [{name='a', weight=0, nodes=['node5']}, {name='b'}, {name='c', weight=3}]")
                .unwrap();
        let count_nodes = |host_index| layout.nodes.iter().filter(|node| node.host_index == host_index).count();
        assert_eq!([0, 1, 2].map(count_nodes), [1, 2, 6]);
        assert_eq!(layout.replicas[0].public.address, "a:10001");
        assert_eq!(layout.nodes[4].public.address, "a:10003");
    }

    #[test]
    fn each_standby_is_on_another_host_and_has_ports_of_its_own() {
        let manifest = Manifest::parse("host = [{name='a'}, {name='b'}, {name='c'}]").unwrap();
        let mut layout = manifest.build_layout(&build_ring_topology(9), 0).unwrap();
        manifest.assign_standbys(&mut layout).unwrap();
        let mut addresses = HashSet::from([&layout.replicas[0].public.address, &layout.replicas[0].internal.address]);
        for (node, (standby, relay)) in layout.nodes.iter().zip(&layout.standbys) {
            assert_ne!(node.host_index, standby.host_index);
            addresses.extend([&node.public.address, &standby.public.address, &relay.as_ref().unwrap().address]);
        }
        addresses.insert(&layout.trunk.as_ref().unwrap().address);
        assert_eq!(addresses.len(), 3 + 3 * 9);
    }

    #[test]
    fn loopback_addresses_limit_each_host_and_not_the_network() {
        let create_channel = |index: u32| Channel {
            scid: Scid(index.into()),
            capacity_msat: Msat(1),
            first_balance_msat: None,
            nodes: [2 * index, 2 * index + 1],
            policies: Default::default(),
        };
        let aliases = (0..70_000).map(|node| format!("n{node}")).collect();
        let topology = Topology { aliases, channels: (0..35_000).map(create_channel).collect() };
        let layout = Manifest::parse("host = [{name='a'}, {name='b'}]").unwrap().build_layout(&topology, 1).unwrap();
        let local_nodes = layout.nodes.iter().filter(|node| layout.is_local(node));
        let addresses: HashSet<_> = local_nodes.map(|node| node.internal.listen_address).collect();
        assert_eq!([addresses.len(), layout.count_max_nodes_per_host()], [35_000; 2]);
    }

    #[test]
    fn invalid_manifest_names_the_cause() {
        for (text, expected_message) in [
            ("host = []", "found 0 hosts"),
            ("host = [{name='a'}, {name='a'}]", "\"a\" is repeated"),
            ("host = [{name='a', port=1}]", "unknown field `port`"),
            ("host = [{name='a', nodes=['x']}]", "node \"x\""),
            ("host = [{name='a', nodes=['node1', 'node1']}]", "assigned twice"),
            ("host = [{name='a', weight=0}]", "every weight is 0"),
            ("host = [{name='a', first_port=65530}]", "first_port 65530"),
        ] {
            let message = format!("{:#}", build_ring_layout(text).err().expect(text));
            assert!(message.contains(expected_message), "{text}: {message}");
        }
    }
}
