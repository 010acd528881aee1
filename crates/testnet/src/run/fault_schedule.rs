//! Divides the faults of a scenario among the processes that they hit.

use std::{collections::BTreeMap, num::NonZeroU64};

use foldhash::HashMap;
use sablewire_scenario::{Fault, FaultAction, FaultTarget, NodeIndex, Scenario};

use crate::network::Network;

/// A ledger fault that starts this soon after another has ended hits the same replica, which keeps a majority intact.
const REPLICA_RECOVERY_MS: u64 = 3000;
const HOST_DAEMON_FAULT_MS: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    /// With its standby, if it has one.
    Node(NodeIndex),
    Replica(usize),
    /// The one on this host.
    HostDaemon,
    /// One of this host's.
    Relay(usize),
}

/// A host or a region.
struct Group {
    targets: Vec<Target>,
    /// The nodes whose standbys run in the group, in ascending order.
    standbys: Vec<NodeIndex>,
    local_node_count: usize,
}

#[derive(Default)]
pub struct FaultSchedule {
    /// Each keeps the scenario's target. Those of a node or a replica are in the order of time.
    pub faults: BTreeMap<Target, Vec<Fault>>,
    groups: HashMap<FaultTarget, Group>,
}

impl Group {
    /// Without a manifest, the hosts of a scenario are only names, and a standby runs on none of them.
    fn new(target: FaultTarget, scenario: &Scenario, network: &Network, has_manifest: bool) -> Self {
        let (placement, layout) = (&scenario.placement, &network.layout);
        let contains_standby = |&node: &NodeIndex| {
            let host_index = layout.standbys[node as usize].0.host_index;
            match (target, &layout.host_regions) {
                (FaultTarget::Host(host), _) => has_manifest && host as usize == host_index,
                (FaultTarget::Region(region), Some(host_regions)) => region == host_regions[host_index],
                _ => placement.contains_node(target, node),
            }
        };
        let paired_nodes = (0..).zip(&network.nodes).filter(|(_, node)| node.has_standby).map(|(node, _)| node);
        let standbys: Vec<_> = paired_nodes.filter(contains_standby).collect();
        let nodes = placement.list_nodes(target);
        let local_node_count = nodes.iter().filter(|&&node| network.get_node(node).local.is_some()).count();
        let mut targets: Vec<_> = nodes.iter().chain(&standbys).copied().map(Target::Node).collect();
        targets.extend(placement.list_replicas(target).map(Target::Replica));
        // A daemon that also serves nodes outside the group keeps running.
        let is_whole_host = local_node_count == network.list_local_nodes().count();
        targets.extend(is_whole_host.then_some(Target::HostDaemon));
        for (relay_index, nodes) in network.relays.served_nodes.iter().enumerate() {
            let contains_node =
                |&node: &NodeIndex| network.get_node(node).local.is_some() && placement.contains_node(target, node);
            targets.extend((is_whole_host || nodes.iter().all(contains_node)).then_some(Target::Relay(relay_index)));
        }
        targets.sort_unstable();
        targets.dedup();
        Self { targets, standbys, local_node_count }
    }
}

impl FaultSchedule {
    pub fn new(scenario: &Scenario, network: &Network, has_manifest: bool) -> Self {
        let mut schedule = Self::default();
        for target in scenario.faults.iter().map(|fault| fault.target).filter(|target| target.is_group()) {
            schedule.groups.entry(target).or_insert_with(|| Group::new(target, scenario, network, has_manifest));
        }
        schedule.add_faults(scenario.faults.clone(), network.replicas.len());
        schedule
    }

    /// The faults of `ledger` rotate over the replicas.
    fn add_faults(&mut self, mut faults: Vec<Fault>, replica_count: usize) {
        faults.sort_by_key(|fault| fault.time_ms);
        let (mut replica_index, mut replica_recovered_ms) = (replica_count - 1, 0);
        for fault in faults {
            let targets: &[Target] = match fault.target {
                FaultTarget::Node(node) => &[Target::Node(node)],
                FaultTarget::Ledger => {
                    if fault.time_ms >= replica_recovered_ms {
                        replica_index = (replica_index + 1) % replica_count;
                    }
                    replica_recovered_ms = replica_recovered_ms.max(fault.compute_end_ms() + REPLICA_RECOVERY_MS);
                    &[Target::Replica(replica_index)]
                }
                FaultTarget::Region(_) | FaultTarget::Host(_) => &self.groups[&fault.target].targets,
            };
            targets.iter().for_each(|target| self.faults.entry(*target).or_default().push(fault));
        }
    }

    /// Kills and pauses the host daemon in turn. It syncs every write, so a kill loses as much as a power loss. The audit
    /// is not told of these faults, so it excuses nothing.
    pub fn add_host_daemon_faults(mut self, host_index: usize, interval_ms: Option<NonZeroU64>, end_ms: u64) -> Self {
        let Some(interval_ms) = interval_ms.map(NonZeroU64::get) else { return self };
        let create_fault = |fault_number: u64| Fault {
            time_ms: fault_number * interval_ms,
            action: if fault_number % 2 == 1 { FaultAction::Kill } else { FaultAction::Pause },
            target: FaultTarget::Host(host_index as u32),
            duration_ms: HOST_DAEMON_FAULT_MS,
        };
        self.faults.entry(Target::HostDaemon).or_default().extend((1..end_ms.div_ceil(interval_ms)).map(create_fault));
        self
    }

    /// Drops the faults that have started before a resumed launcher's `time_ms`.
    pub fn skip_faults(&mut self, time_ms: u64) {
        self.faults.values_mut().for_each(|faults| faults.retain(|fault| fault.time_ms >= time_ms));
    }

    pub fn contains_standby(&self, group: FaultTarget, node: NodeIndex) -> bool {
        self.groups[&group].standbys.binary_search(&node).is_ok()
    }

    /// Returns 0 unless `target` is a host or a region.
    pub fn count_local_nodes(&self, target: FaultTarget) -> usize {
        self.groups.get(&target).map_or(0, |group| group.local_node_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ledger_faults_move_to_the_next_replica_only_after_a_recovery() {
        let create_fault =
            |time_ms| Fault { time_ms, action: FaultAction::Kill, target: FaultTarget::Ledger, duration_ms: 1000 };
        let mut schedule = FaultSchedule::default();
        schedule.add_faults([0, 1500, 10_000, 20_000, 30_000].map(create_fault).into(), 3);
        let times_ms: Vec<Vec<_>> =
            schedule.faults.values().map(|faults| faults.iter().map(|fault| fault.time_ms).collect()).collect();
        assert_eq!(times_ms, [vec![0, 1500, 30_000], vec![10_000], vec![20_000]]);
    }
}
