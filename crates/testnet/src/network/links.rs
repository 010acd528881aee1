//! The delay and the route of each link, where the launcher stands in for a wide-area network.

use std::{collections::BTreeMap, io, time::Duration};

use foldhash::HashMap;
use sablewire_proto::NodeId;
use sablewire_scenario::{FaultAction, NodeIndex, RegionIndex, Regions, Scenario};

use super::{
    layout::Layout,
    proxy::{LedgerProxy, RelayRoute},
};

pub struct Links<'a> {
    layout: &'a Layout,
    /// `None` if there is no delay to add.
    regions: Option<&'a Regions>,
    /// By node, the delay of the messages from each peer.
    peer_delays_ms: Vec<Vec<(NodeIndex, u32)>>,
    /// By replica, whether a fault isolates it.
    is_ever_isolated: Vec<bool>,
    /// What the nodes of a region dial.
    ledger_addresses: HashMap<RegionIndex, Vec<String>>,
    pub proxy: LedgerProxy,
}

impl<'a> Links<'a> {
    pub fn new(scenario: &'a Scenario, layout: &'a Layout) -> Self {
        let regions = scenario.placement.regions.as_ref().filter(|_| layout.host_regions.is_none());
        let mut peer_delays_ms = vec![Vec::new(); layout.nodes.len()];
        for (regions, channel) in
            regions.iter().flat_map(|regions| std::iter::repeat(regions).zip(&scenario.topology.channels))
        {
            let [first, second] = [channel.nodes[0].min(channel.nodes[1]), channel.nodes[0].max(channel.nodes[1])];
            let round_trip_ms =
                regions.get_round_trip_ms(regions.get_node_region(first), regions.get_node_region(second));
            peer_delays_ms[first as usize].push((second, round_trip_ms as u32 / 2));
            peer_delays_ms[second as usize].push((first, round_trip_ms.div_ceil(2) as u32));
        }
        let mut is_ever_isolated = vec![false; layout.replicas.len()];
        for fault in scenario.faults.iter().filter(|fault| fault.action == FaultAction::Isolate) {
            if fault.target.is_group() {
                scenario.placement.list_replicas(fault.target).for_each(|index| is_ever_isolated[index] = true);
            } else if scenario.placement.contains_replica(fault.target) {
                is_ever_isolated.fill(true);
            }
        }
        let proxy = LedgerProxy::new(layout.replicas.len());
        Self { layout, regions, peer_delays_ms, is_ever_isolated, ledger_addresses: HashMap::default(), proxy }
    }

    /// Returns the value of `testing.peer_delays_ms`.
    pub fn list_peer_delays(&self, node: NodeIndex, node_ids: &[NodeId]) -> BTreeMap<NodeId, u32> {
        let delays_ms = self.peer_delays_ms[node as usize].iter().filter(|(_, delay_ms)| *delay_ms > 0);
        delays_ms.map(|&(peer, delay_ms)| (node_ids[peer as usize], delay_ms)).collect()
    }

    /// Returns the number of the node's ledger connections that pass through the launcher.
    pub fn count_relayed_connections(&self, node: NodeIndex) -> usize {
        let routes =
            (0..self.layout.replicas.len()).map(|index| self.build_node_route(self.get_node_region(node), index));
        routes.filter(|route| self.needs_relay(route)).count()
    }

    /// Returns the address of each replica for `node`.
    pub fn route_node(&mut self, node: NodeIndex) -> io::Result<Vec<String>> {
        let region = self.get_node_region(node);
        if !self.ledger_addresses.contains_key(&region) {
            let addresses =
                (0..self.layout.replicas.len()).map(|index| self.open_route(self.build_node_route(region, index)));
            let addresses = addresses.collect::<io::Result<_>>()?;
            self.ledger_addresses.insert(region, addresses);
        }
        Ok(self.ledger_addresses[&region].clone())
    }

    /// Returns the address of each replica for the one at `replica_index`.
    pub fn route_replica(&mut self, replica_index: usize) -> io::Result<Vec<String>> {
        let region = self.regions.map_or(0, |regions| regions.assignment.replicas[replica_index]);
        let replica_count = self.layout.replicas.len();
        let route_peer = |peer_index: usize| {
            let destination = self.layout.replicas[peer_index].internal.address.clone();
            let round_trip = self.get_round_trip(region, peer_index);
            self.open_route(RelayRoute { destination, replicas: [replica_index, peer_index], round_trip })
        };
        (0..replica_count).map(route_peer).collect()
    }

    fn get_node_region(&self, node: NodeIndex) -> RegionIndex {
        self.regions.map_or(0, |regions| regions.get_node_region(node))
    }

    fn get_round_trip(&self, region: RegionIndex, replica_index: usize) -> Duration {
        let get_ms = |regions: &Regions| regions.get_round_trip_ms(region, regions.assignment.replicas[replica_index]);
        Duration::from_millis(self.regions.map_or(0, get_ms))
    }

    fn build_node_route(&self, region: RegionIndex, replica_index: usize) -> RelayRoute {
        let destination = self.layout.replicas[replica_index].public.address.clone();
        RelayRoute { destination, replicas: [replica_index; 2], round_trip: self.get_round_trip(region, replica_index) }
    }

    fn needs_relay(&self, route: &RelayRoute) -> bool {
        !route.round_trip.is_zero() || route.replicas.iter().any(|&index| self.is_ever_isolated[index])
    }

    fn open_route(&mut self, route: RelayRoute) -> io::Result<String> {
        if self.needs_relay(&route) { self.proxy.add_relay(route) } else { Ok(route.destination) }
    }
}
