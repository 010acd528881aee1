//! The checks of which process runs a node.

use sablewire_proto::{Side, Timestamp};
use sablewire_scenario::NodeIndex;
use sablewire_switch::ExitReason;

use super::{CheckResult, Checker};
use crate::{HostId, World};

impl Checker {
    pub fn record_second_copy(&mut self, node: NodeIndex) {
        self.nodes[node as usize].has_had_copy = true;
    }

    /// The superseded process's writes from `copied_at_ms` until [`Self::end_lost_period`] are lost.
    pub fn check_takeover(&mut self, node: NodeIndex, could_answer: bool, copied_at_ms: u64) -> CheckResult {
        self.nodes[node as usize].lost_periods_ms.push(copied_at_ms..=u64::MAX);
        ensure!(!could_answer, "one process", "a second copy has displaced node {node}, which is connected");
        Ok(())
    }

    /// The ledger can give a node to a copy that is removed before it hears of that. The original is then stale.
    pub(super) fn record_missed_grants(&mut self, world: &World) {
        for record in &mut self.nodes {
            if record.was_copy_granted && record.lost_periods_ms.is_empty() {
                record.lost_periods_ms.push(world.now_ms()..=world.now_ms());
            }
        }
    }

    pub fn end_lost_period(&mut self, node: NodeIndex, time_ms: u64) {
        for period_ms in &mut self.nodes[node as usize].lost_periods_ms {
            *period_ms = *period_ms.start()..=time_ms.min(*period_ms.end());
        }
    }

    /// Records that `peer` now has its sessions with another machine of `node`, whose wall clock shows `wall_time`.
    pub fn record_handover(&mut self, node: NodeIndex, peer: NodeIndex, time_ms: u64, wall_time: Timestamp) {
        self.nodes[node as usize].recovery_times.insert(time_ms, wall_time);
        let directions =
            self.directions.values_mut().filter(|direction| [direction.payer, direction.payee].contains(&peer));
        directions.for_each(|direction| direction.record_disk_change(node));
    }

    pub fn record_handshake(&mut self, node: NodeIndex, peer: NodeIndex, incarnation: u64) {
        self.nodes[node as usize].peer_incarnations.entry(peer).or_default().connected = incarnation;
    }

    /// Checks that `node` starts no session with a process of `peer` after one with its successor.
    pub(super) fn check_fence(&mut self, node: NodeIndex, peer: NodeIndex) -> CheckResult {
        let record = &mut self.nodes[node as usize];
        let Incarnations { connected, served } = record.peer_incarnations.entry(peer).or_default();
        // The two machines of a node each have their own connections.
        ensure!(
            connected >= served || record.has_had_copy,
            "one process",
            "node {node} serves incarnation {connected} of node {peer} after incarnation {served}"
        );
        *served = *connected;
        Ok(())
    }

    /// Checks that `host` is the process that the ledger lets run its node.
    pub fn check_owner(&self, world: &World, host: HostId) -> CheckResult {
        let grant = world.get_ledger_state().get_grant(&world.plan.node_ids[host.node as usize]);
        let is_owner = world.find_host_switch(host).is_some_and(|switch| switch.get_grant() == grant);
        ensure!(
            is_owner || !self.nodes[host.node as usize].has_had_copy,
            "one process",
            "node {host} is superseded, and reports a failure or a cancellation"
        );
        Ok(())
    }

    /// Checks that `node`, which has refused an idempotency key as possibly lost, can have lost one. A cheater's switch
    /// takes the signatures that were forged with its key for a data loss.
    pub fn check_key_refusal(&self, node: NodeIndex) -> CheckResult {
        ensure!(
            self.has_lost_data(node) || self.nodes[node as usize].has_had_copy || !self.is_honest(node),
            "no unjustified refusal",
            "node {node} refuses an idempotency key, and has had neither a data loss nor a second process"
        );
        Ok(())
    }

    pub fn check_exit(&mut self, node: NodeIndex, reason: ExitReason) -> CheckResult {
        self.nodes[node as usize].has_exited_for_rollback |= matches!(reason, ExitReason::Rollback(_));
        let record = &self.nodes[node as usize];
        let is_justified = match reason {
            ExitReason::Superseded => record.has_had_copy || record.is_loss_hidden,
            ExitReason::MissingDiskToken => self.has_lost_data(node) || record.has_had_copy,
            // A restored peer can show what neither disk had at the node's own rebuild.
            ExitReason::Rollback(scid) => {
                Side::BOTH.iter().all(|side| self.has_lost_data(self.directions[&(scid, *side)].payer))
                    || record.is_memory_lost
                    || record.is_loss_hidden
                    || self.may_contradict_itself(node)
            }
        };
        ensure!(is_justified, "no unjustified exit", "node {node} exits with {reason:?}");
        Ok(())
    }
}

/// The incarnations of a peer in a node's last handshake and in its last session.
#[derive(Clone, Copy, Default)]
pub(super) struct Incarnations {
    connected: u64,
    served: u64,
}
