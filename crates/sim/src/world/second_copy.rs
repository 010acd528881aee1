//! A second machine that runs a copy of a node's disk beside the original.
//!
//! The *primary* is the machine with the newest grant. Faults and commands that name a node go to it. The other one
//! continues to serve every peer that accepts it, until it exits or is removed.

use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_switch::DiskState;

use super::{HostId, LEDGER, World};
use crate::{SimulatedDisk, Situation};

/// Exceeds the time that a connected node needs to acquire itself, or to answer a challenge.
const MAX_ANSWER_MS: u64 = 1000;

impl World {
    /// Starts a copy of `node` on another machine, unless one exists. After `duration_ms`, the machine that does not
    /// have the node is removed.
    pub fn start_second_copy(&mut self, node: NodeIndex, duration_ms: u64) -> Option<HostId> {
        if self.find_secondary(node).is_some() {
            return None;
        }
        let (copy, contents, now_us) =
            (self.get_primary(node).to_sibling(), self.get_disk(node).get_contents(), self.now_us);
        self.trace_event(format_args!("second copy {copy} for {duration_ms} ms"));
        self.fault_count += 1;
        self.nodes[node as usize].copied_at_us = now_us;
        self.checker.iter_mut().for_each(|checker| checker.record_second_copy(node));
        let host = self.get_host_mut(copy);
        (host.disk, host.disk_state) = (SimulatedDisk::from_contents(contents), DiskState::Stale);
        (host.is_provisioned, host.has_predecessor_ended) = (true, false);
        self.start_host(copy);
        self.schedule_action(duration_ms, move |world| {
            if let Some(host) = world.find_secondary(node).filter(|_| world.nodes[node as usize].copied_at_us == now_us)
            {
                world.remove_machine(host);
            }
        });
        Some(copy)
    }

    /// Resumes a copy of the memory and the disk of `node`, which must be in `snapshot_nodes`, on another machine.
    pub fn start_live_clone(&mut self, node: NodeIndex) -> HostId {
        let (original, contents) = (self.get_primary(node), self.get_disk(node).get_contents());
        let image = self.get_machine(original).process.as_ref().and_then(|process| process.capture_image(self.now_us));
        let clone = original.to_sibling();
        let host = self.get_host_mut(clone);
        (host.disk, host.disk_state) = (SimulatedDisk::from_contents(contents), DiskState::Current);
        host.is_provisioned = true;
        self.resume_process(clone, image.expect("the process logs its inputs"), 0);
        self.list_adjacent_hosts(clone).into_iter().for_each(|neighbor| self.reset_connection(clone, neighbor, 0));
        self.restore_connections(clone);
        clone
    }

    pub fn get_primary(&self, node: NodeIndex) -> HostId {
        HostId { node, machine_index: if node == LEDGER { 0 } else { self.nodes[node as usize].primary_index } }
    }

    pub fn find_secondary(&self, node: NodeIndex) -> Option<HostId> {
        Some(self.get_primary(node).to_sibling()).filter(|host| node != LEDGER && self.get_host(*host).is_provisioned)
    }

    /// Returns whether the statements of `host` are the ones that can reach `peer`.
    pub(crate) fn is_serving(&self, host: HostId, peer: NodeIndex) -> bool {
        self.nodes[host.node as usize].secondary_peers.contains(&peer) != (host == self.get_primary(host.node))
    }

    /// Makes `host` the primary. Each peer stays with the other machine until it starts a session with this one.
    pub(super) fn promote_machine(&mut self, host: HostId) {
        let node = host.node;
        let copied_at_ms = self.to_ms(self.nodes[node as usize].copied_at_us);
        let could_answer = copied_at_ms >= MAX_ANSWER_MS + self.config.lease_ms
            && self.is_stable_since(node, LEDGER, copied_at_ms - MAX_ANSWER_MS - self.config.lease_ms);
        self.trace_event(format_args!("{host} has taken over"));
        self.coverage.increment(Situation::Takeover);
        let peers = self.list_neighbors(node).iter().copied().filter(|peer| *peer != LEDGER);
        let secondary_peers = peers.filter(|peer| !self.is_serving(host, *peer)).collect();
        let record = &mut self.nodes[node as usize];
        (record.primary_index, record.secondary_peers) = (host.machine_index, secondary_peers);
        self.run_check(|checker, _| checker.check_takeover(node, could_answer, copied_at_ms));
    }

    /// Records that `peer` starts a session with `host`, or that `host` is the only machine left.
    pub(super) fn hand_over_peer(&mut self, host: HostId, peer: NodeIndex) {
        if self.is_serving(host, peer) {
            return;
        }
        let secondary_peers = &mut self.nodes[host.node as usize].secondary_peers;
        if !secondary_peers.remove(&peer) {
            secondary_peers.insert(peer);
        }
        self.run_check(|checker, world| {
            checker.record_handover(
                host.node,
                peer,
                world.now_ms(),
                world.get_machine(host).read_time(world.now_us).wall,
            );
            checker.check_durable_state(world, host, Some(peer))
        });
    }

    /// Handles the exit of a process that the ledger has refused. An operator restarts it if no other machine is left.
    pub(super) fn handle_refusal(&mut self, host: HostId) {
        self.coverage.increment(Situation::RefusedProcess);
        match self.find_secondary(host.node) {
            None => self.inject_host_fault(host, FaultAction::Kill, 0),
            Some(secondary) => {
                if secondary != host {
                    self.promote_machine(secondary);
                }
                self.remove_machine(host);
            }
        }
    }

    fn remove_machine(&mut self, host: HostId) {
        self.trace_event(format_args!("{host} is removed"));
        self.kill_host(host, FaultAction::Kill);
        self.get_host_mut(host).is_provisioned = false;
        for peer in self.nodes[host.node as usize].secondary_peers.clone() {
            self.hand_over_peer(host.to_sibling(), peer);
        }
        let now_ms = self.now_ms();
        self.checker.iter_mut().for_each(|checker| checker.end_lost_period(host.node, now_ms));
    }
}
