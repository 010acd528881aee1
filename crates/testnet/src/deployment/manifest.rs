//! The file that assigns nodes and ledger replicas to hosts.

use std::{
    collections::HashSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use sablewire_scenario::{
    AliasIndex, Assignment, HostIndex, Placement, RegionIndex, Regions, Scenario, Topology, files::read_text,
};
use serde::Deserialize;

use crate::{
    NetworkOptions,
    network::{
        layout::{Endpoint, Layout, Location},
        loopback::LoopbackBlock,
        sizing::RowSummary,
    },
};

const MAX_HOST_COUNT: usize = 1000;
const MAX_OBSERVER_COUNT: usize = 3;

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
    /// With it, the host runs only nodes of this region, and the real network supplies the delay.
    region: Option<RegionIndex>,
    #[serde(default)]
    ledger_replicas: u8,
    /// The aliases of nodes that must run on this host.
    #[serde(default)]
    nodes: Vec<String>,
    /// This host's relative share of the other nodes, by their expected traffic.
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
        let manifest: Self = toml::from_str(text).map_err(|error| {
            anyhow::anyhow!(sablewire_proto::redaction::describe_toml_error(text, error.span(), error.message()))
        })?;
        let host_count = manifest.hosts.len();
        ensure!((1..=MAX_HOST_COUNT).contains(&host_count), "found {host_count} hosts, expected 1 to {MAX_HOST_COUNT}");
        let mut names = HashSet::new();
        for Host { name, first_port, region, .. } in &manifest.hosts {
            ensure!(names.insert(name), "host name {name:?} is repeated");
            ensure!(*first_port != 0, "host {name:?}: first_port is 0");
            let first_host = &manifest.hosts[0];
            ensure!(
                region.is_some() == first_host.region.is_some(),
                "only one of the hosts {:?} and {name:?} has a region; set it on all hosts or on none",
                first_host.name
            );
        }
        Ok(manifest)
    }

    pub fn count_hosts(&self) -> usize {
        self.hosts.len()
    }

    pub fn find_host(&self, name: &str) -> Result<usize> {
        self.hosts
            .iter()
            .position(|host| host.name == name)
            .with_context(|| format!("the manifest has no host {name:?}"))
    }

    /// Returns the indices of the hosts that observe the others, from different regions if possible. The first host is the first of them.
    pub(crate) fn list_observers(&self) -> Vec<usize> {
        let mut indices = Vec::from_iter(0..self.hosts.len());
        indices.sort_by_key(|&index| (self.hosts[index].region != self.hosts[0].region, self.hosts[index].region));
        let observer_count = MAX_OBSERVER_COUNT.min(indices.len());
        (0..observer_count).map(|position| indices[position * indices.len() / observer_count]).collect()
    }

    /// Gives each node and ledger replica of `scenario` a host. Every host computes the same placement.
    pub fn place_scenario(&self, scenario: &mut Scenario) -> Result<()> {
        let rows = RowSummary::from_scenario(scenario);
        self.place_processes(scenario, &rows)
    }

    fn place_processes(&self, scenario: &mut Scenario, rows: &RowSummary) -> Result<()> {
        let declared_count = self.hosts.iter().map(|host| usize::from(host.ledger_replicas)).sum();
        let options =
            NetworkOptions { ledger_replicas: Some(declared_count).filter(|count| *count > 0), ..Default::default() };
        let replica_count = options.select_replica_count(scenario)?;
        scenario.placement.set_replica_count(replica_count);
        let mut regions = scenario.placement.regions.clone();
        let host_regions = self.list_host_regions(scenario)?;
        let required_regions = regions.as_ref().filter(|_| host_regions.is_some());
        let nodes = self.assign_nodes(&scenario.topology, rows, required_regions)?;
        let replicas = self.assign_replicas(replica_count, required_regions)?;
        if let Some((regions, host_regions)) = regions.as_mut().zip(host_regions) {
            regions.assignment.replicas = replicas.iter().map(|&host| host_regions[host as usize]).collect();
        }
        let host_names = self.hosts.iter().map(|host| host.name.clone()).collect();
        Ok(scenario.set_placement(Placement { regions, host_names, hosts: Some(Assignment { nodes, replicas }) })?)
    }

    /// Returns `None` unless both the scenario and the hosts have regions.
    fn list_host_regions(&self, scenario: &Scenario) -> Result<Option<Vec<RegionIndex>>> {
        let Some(regions) = &scenario.placement.regions else { return Ok(None) };
        let last_region = regions.round_trip_ms.len() as RegionIndex - 1;
        for Host { name, region, .. } in &self.hosts {
            let region = region.unwrap_or(0);
            ensure!(
                region <= last_region,
                "host {name:?}: region is {region}, and the scenario has 0 to {last_region}"
            );
        }
        Ok(self.hosts.iter().map(|host| host.region).collect())
    }

    /// Returns the indices of the hosts in `region`, or of all hosts.
    fn list_hosts(&self, region: Option<RegionIndex>) -> impl Iterator<Item = usize> {
        (0..self.hosts.len()).filter(move |&index| region.is_none() || self.hosts[index].region == region)
    }

    /// Without `ledger_replicas`, the replicas go to the first hosts of their regions.
    fn assign_replicas(&self, replica_count: usize, regions: Option<&Regions>) -> Result<Vec<HostIndex>> {
        let repeat_host = |(index, host): (HostIndex, &Host)| std::iter::repeat_n(index, host.ledger_replicas.into());
        let mut assignment: Vec<_> = (0..).zip(&self.hosts).flat_map(repeat_host).collect();
        for replica_index in assignment.len()..replica_count {
            let region = regions.map(|regions| regions.assignment.replicas[replica_index]);
            let count_replicas = |index: &usize| assignment.iter().filter(|host| **host as usize == *index).count();
            let host_index = self.list_hosts(region).min_by_key(count_replicas).with_context(|| {
                format!("ledger-{replica_index} is in region {}, which has no host", region.unwrap_or(0))
            })?;
            assignment.push(host_index as HostIndex);
        }
        Ok(assignment)
    }

    fn assign_nodes(
        &self,
        topology: &Topology,
        rows: &RowSummary,
        regions: Option<&Regions>,
    ) -> Result<Vec<HostIndex>> {
        let get_region = |node: usize| regions.map(|regions| regions.assignment.nodes[node]);
        let node_loads = rows.estimate_loads(topology);
        let (mut assignment, mut loads) = (vec![None; node_loads.len()], vec![0.0; self.hosts.len()]);
        let aliases = AliasIndex::new(topology);
        for (host_index, Host { name, nodes, region, .. }) in self.hosts.iter().enumerate() {
            for alias in nodes {
                let node =
                    aliases.find_node(alias).map_err(|reason| anyhow!("host {name:?}: node {alias:?}: {reason}"))?;
                ensure!(assignment[node as usize].replace(host_index).is_none(), "node {alias:?} is assigned twice");
                if let Some(node_region) = get_region(node as usize).filter(|node_region| Some(*node_region) != *region)
                {
                    bail!("host {name:?}: node {alias:?} is in region {node_region}, and the host is not");
                }
                loads[host_index] += node_loads[node as usize];
            }
        }
        let mut unassigned_nodes: Vec<_> = (0..node_loads.len()).filter(|&node| assignment[node].is_none()).collect();
        unassigned_nodes.sort_by(|&first, &second| node_loads[second].total_cmp(&node_loads[first]));
        for node in unassigned_nodes {
            let host_index = (self.list_hosts(get_region(node)))
                .filter(|&index| self.hosts[index].weight > 0)
                // The bits of positive numbers have the order of those numbers.
                .min_by_key(|&index| {
                    ((loads[index] + node_loads[node]) / f64::from(self.hosts[index].weight)).to_bits()
                })
                .with_context(|| {
                    let reason = match get_region(node) {
                        Some(region) => format!("no host has region {region} and a weight above 0"),
                        None => "every weight is 0".to_owned(),
                    };
                    format!("node {:?} has no host, because {reason}", topology.aliases[node])
                })?;
            loads[host_index] += node_loads[node];
            assignment[node] = Some(host_index);
        }
        Ok(assignment.into_iter().flatten().map(|index| index as HostIndex).collect())
    }

    /// Places `scenario`. Each node's API stays on loopback, because only the launcher of the same host uses it.
    pub(crate) fn build_layout(
        &self,
        scenario: &mut Scenario,
        rows: &RowSummary,
        local_host_index: usize,
    ) -> Result<Layout> {
        self.place_processes(scenario, rows)?;
        let hosts = scenario.placement.hosts.as_ref().expect("the scenario was just placed");
        let mut port_offsets = vec![0; self.hosts.len()];
        let mut allocate_endpoint = |host_index: usize| {
            port_offsets[host_index] += 1;
            self.hosts[host_index].get_endpoint(port_offsets[host_index])
        };
        let (mut replicas, mut nodes) = (Vec::new(), Vec::new());
        for host_index in hosts.replicas.iter().map(|&host| host as usize) {
            let (public, internal) = (allocate_endpoint(host_index)?, allocate_endpoint(host_index)?);
            replicas.push(Location { host_index, public, internal });
        }
        let mut node_counts = vec![0; self.hosts.len()];
        hosts.nodes.iter().for_each(|&host| node_counts[host as usize] += 1);
        let block = LoopbackBlock::reserve(node_counts.iter().copied().fold(0, usize::max))?;
        node_counts.fill(0);
        for host_index in hosts.nodes.iter().map(|&host| host as usize) {
            let internal = block.get_address(node_counts[host_index]).into();
            node_counts[host_index] += 1;
            nodes.push(Location { host_index, public: allocate_endpoint(host_index)?, internal });
        }
        Ok(Layout {
            host_index: local_host_index,
            host_regions: self.list_host_regions(scenario)?,
            nodes,
            replicas,
            standbys: Vec::new(),
            trunk: (self.hosts.len() > 1).then(|| allocate_endpoint(local_host_index)).transpose()?,
            _standby_block: None,
            _loopback_block: block,
        })
    }

    /// Spreads the standbys of each host's nodes over the other hosts, of the same region if there are any. Each takes two ports after that of the trunks.
    pub(crate) fn assign_standbys(&self, layout: &mut Layout) -> Result<()> {
        layout.reserve_standbys()?;
        let mut port_offsets = vec![usize::from(layout.trunk.is_some()); self.hosts.len()];
        for location in layout.nodes.iter().chain(&layout.replicas).chain(&layout.replicas) {
            port_offsets[location.host_index] += 1;
        }
        for (node, (standby, relay)) in layout.nodes.iter().zip(&mut layout.standbys) {
            let other_hosts = (0..self.hosts.len()).filter(|index| *index != node.host_index);
            let host_index = other_hosts.min_by_key(|index| {
                let Host { weight, region, .. } = self.hosts[*index];
                (weight == 0, region != self.hosts[node.host_index].region, port_offsets[*index])
            });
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
    use sablewire_scenario::{Channel, Payment};

    use super::*;
    use crate::cluster::build_ring_topology;

    /// The nodes are in regions 0, 1 and 2 in turn, and so are three replicas if `has_regions`.
    fn build_ring_scenario(has_regions: bool) -> Scenario {
        let assignment = Assignment { nodes: (0..9).map(|node| node % 3).collect(), replicas: vec![0, 1, 2] };
        let regions = has_regions.then(|| Regions { round_trip_ms: vec![vec![0; 3]; 3], assignment });
        let placement = Placement { regions, ..Placement::default() };
        Scenario { topology: build_ring_topology(9), placement, ..Scenario::default() }
    }

    fn build_layout(manifest_text: &str, mut scenario: Scenario, host_index: usize) -> Result<Layout> {
        let rows = RowSummary::from_scenario(&scenario);
        Manifest::parse(manifest_text)?.build_layout(&mut scenario, &rows, host_index)
    }

    fn build_ring_layout(manifest_text: &str) -> Result<Layout> {
        build_layout(manifest_text, build_ring_scenario(manifest_text.contains("region")), 0)
    }

    #[test]
    fn busy_sender_gets_a_host_of_its_own() {
        let payments = (0..90).map(|index| Payment { sender: 4, receiver: index % 9, ..Payment::default() }).collect();
        let scenario = Scenario { payments, ..build_ring_scenario(false) };
        let layout = build_layout("host = [{name='a'}, {name='b'}, {name='c'}]", scenario, 0).unwrap();
        let local_nodes = (0..9).filter(|&node| layout.is_local(&layout.nodes[node]));
        assert_eq!(Vec::from_iter(local_nodes), [4]);
    }

    #[test]
    fn nodes_and_replicas_run_in_their_regions() {
        let text = "host = [{name='a', region=2}, {name='b', region=0}, {name='c', region=1}, {name='d', region=1}]";
        let layout = build_ring_layout(text).unwrap();
        let list_hosts = |locations: &[Location]| Vec::from_iter(locations.iter().map(|location| location.host_index));
        assert_eq!(list_hosts(&layout.nodes), [1, 2, 0, 1, 3, 0, 1, 2, 0]);
        assert_eq!(list_hosts(&layout.replicas), [1, 2, 0]);

        let mut scenario = build_ring_scenario(true);
        Manifest::parse(&text.replace("'d',", "'d', ledger_replicas=1,"))
            .unwrap()
            .place_scenario(&mut scenario)
            .unwrap();
        assert_eq!(scenario.placement.regions.unwrap().assignment.replicas, [1]);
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
        let text = "host = [{name='a'}, {name='b'}, {name='c'}]";
        let (manifest, mut layout) = (Manifest::parse(text).unwrap(), build_ring_layout(text).unwrap());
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
        let layout =
            build_layout("host = [{name='a'}, {name='b'}]", Scenario { topology, ..Scenario::default() }, 1).unwrap();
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
            ("host = [{name='a', region=0}, {name='b'}]", "set it on all hosts or on none"),
            ("host = [{name='a', region=3}]", "region is 3, and the scenario has 0 to 2"),
            ("host = [{name='a', region=0}]", "no host has region 1"),
            ("host = [{name='a', region=0, nodes=['node2']}]", "is in region 1, and the host is not"),
        ] {
            let message = format!("{:#}", build_ring_layout(text).err().expect(text));
            assert!(message.contains(expected_message), "{text}: {message}");
        }
    }
}
