//! The region and the host of each node and ledger replica, and the processes that a fault hits.

use serde::{Deserialize, Serialize};

use crate::{Fault, FaultTarget, NodeIndex, Scenario};

/// An index into [`Regions::round_trip_ms`].
pub type RegionIndex = u32;
/// An index into [`Placement::host_names`].
pub type HostIndex = u32;

pub const MAX_REGION_COUNT: usize = 256;
pub const MAX_ROUND_TRIP_MS: u64 = 10_000;
pub const REPLICA_COUNTS: [usize; 3] = [1, 3, 5];

/// One [`RegionIndex`] or [`HostIndex`] for each process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub nodes: Vec<u32>,
    /// Never empty.
    pub replicas: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regions {
    /// Square and symmetric.
    pub round_trip_ms: Vec<Vec<u64>>,
    pub assignment: Assignment,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub regions: Option<Regions>,
    /// Without `hosts`, these are the names that faults use.
    pub host_names: Vec<String>,
    pub hosts: Option<Assignment>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fault at time_ms {time_ms} has the node \"host:{}\", and {reason}", name.escape_debug())]
pub struct UnknownHostError {
    time_ms: u64,
    name: String,
    reason: &'static str,
}

impl Regions {
    pub fn get_round_trip_ms(&self, first: RegionIndex, second: RegionIndex) -> u64 {
        self.round_trip_ms[first as usize][second as usize]
    }

    pub fn get_node_region(&self, node: NodeIndex) -> RegionIndex {
        self.assignment.nodes[node as usize]
    }
}

impl Placement {
    /// Returns the assignment in which `target` is a group, with that group's index.
    fn find_group(&self, target: FaultTarget) -> Option<(&Assignment, u32)> {
        match target {
            FaultTarget::Region(region) => Some((&self.regions.as_ref()?.assignment, region)),
            FaultTarget::Host(host) => Some((self.hosts.as_ref()?, host)),
            FaultTarget::Node(_) | FaultTarget::Ledger => None,
        }
    }

    /// Returns whether a fault of `target` hits `node`.
    pub fn contains_node(&self, target: FaultTarget, node: NodeIndex) -> bool {
        target == FaultTarget::Node(node)
            || self.find_group(target).is_some_and(|(assignment, group)| assignment.nodes[node as usize] == group)
    }

    /// Returns the indices of the replicas in `target`, if it is a host or a region.
    pub fn list_replicas(&self, target: FaultTarget) -> impl Iterator<Item = usize> {
        self.find_group(target).into_iter().flat_map(|(assignment, group)| {
            (0..assignment.replicas.len()).filter(move |&replica_index| assignment.replicas[replica_index] == group)
        })
    }

    /// Returns whether a fault of `target` hits a ledger replica.
    pub fn contains_replica(&self, target: FaultTarget) -> bool {
        target == FaultTarget::Ledger || self.list_replicas(target).next().is_some()
    }

    /// Returns the nodes that a fault of `target` hits, in ascending order.
    pub fn list_nodes(&self, target: FaultTarget) -> Vec<NodeIndex> {
        match (target, self.find_group(target)) {
            (FaultTarget::Node(node), _) => vec![node],
            (_, Some((assignment, group))) => {
                (0..).zip(&assignment.nodes).filter(|(_, index)| **index == group).map(|(node, _)| node).collect()
            }
            (_, None) => Vec::new(),
        }
    }

    /// Returns the number of ledger replicas, if the scenario places them.
    pub fn count_replicas(&self) -> Option<usize> {
        let assignments = self.regions.iter().map(|regions| &regions.assignment).chain(&self.hosts);
        assignments.map(|assignment| assignment.replicas.len()).max()
    }

    /// An added replica joins the region and the host of the first one.
    pub fn set_replica_count(&mut self, replica_count: usize) {
        for assignment in self.regions.iter_mut().map(|regions| &mut regions.assignment).chain(&mut self.hosts) {
            assignment.replicas.resize(replica_count, assignment.replicas[0]);
        }
    }
}

/// Letter case matters only between names that are otherwise equal.
pub(crate) fn find_host(host_names: &[String], name: &str) -> Option<HostIndex> {
    let exact_index = host_names.iter().position(|host_name| host_name == name);
    let index = exact_index.or_else(|| host_names.iter().position(|host_name| host_name.eq_ignore_ascii_case(name)));
    index.map(|index| index as HostIndex)
}

impl Scenario {
    /// Returns one fault for each node that a fault hits, also as part of a host or a region. Every target is a node.
    pub fn list_node_faults(&self) -> impl Iterator<Item = (NodeIndex, Fault)> {
        self.faults.iter().flat_map(|&fault| {
            let nodes = self.placement.list_nodes(fault.target).into_iter();
            nodes.map(move |node| (node, Fault { target: FaultTarget::Node(node), ..fault }))
        })
    }

    /// Replaces the placement. The faults of hosts keep their hosts' names.
    pub fn set_placement(&mut self, placement: Placement) -> Result<(), UnknownHostError> {
        let mut faults = self.faults.clone();
        for Fault { time_ms, target, .. } in &mut faults {
            let FaultTarget::Host(host) = target else { continue };
            let name = &self.placement.host_names[*host as usize];
            let build_error = |reason| UnknownHostError { time_ms: *time_ms, name: name.clone(), reason };
            let hosts = placement.hosts.as_ref().ok_or_else(|| {
                build_error("no node has a host; pass --manifest, or set the key `hosts` in scenario.toml")
            })?;
            *host = find_host(&placement.host_names, name)
                .filter(|host| hosts.nodes.contains(host) || hosts.replicas.contains(host))
                .ok_or_else(|| build_error("no node or ledger replica runs on a host with that name"))?;
        }
        (self.faults, self.placement) = (faults, placement);
        Ok(())
    }

    /// Fails if it is not known which processes the fault of a host hits.
    pub fn check_host_faults(&mut self) -> Result<(), UnknownHostError> {
        self.set_placement(self.placement.clone())
    }
}
