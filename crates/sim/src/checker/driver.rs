//! The methods of a [`World`] that run the checker or tell it what to expect.

use sablewire_proto::Scid;
use sablewire_scenario::NodeIndex;
use sablewire_switch::Switch;

use super::{CheckResult, Checker, Direction};
use crate::World;

const DRAIN_POLL_INTERVAL_MS: u64 = 500;

impl World {
    /// Exempts `node` from the promises. They still hold for its peers.
    pub fn mark_cheater(&mut self, node: NodeIndex) {
        self.get_checker_mut().nodes[node as usize].is_cheater = true;
    }

    /// Declares that an outage may exceed `max_stall_ticks` or the dispute window, which permits a close for an overdue settle.
    pub fn allow_long_outages(&mut self) {
        self.get_checker_mut().has_long_outage = true;
    }

    /// Closes a channel as its operator. The checker treats any other close between honest nodes as a violation.
    pub fn close_channel(&mut self, node: NodeIndex, scid: Scid, is_forced: bool) {
        self.trace_event(format_args!("{node} closes channel {scid}, is_forced {is_forced}"));
        self.get_checker_mut().requested_closes.insert(scid);
        self.execute_command(node, |switch| switch.close_channel(scid, is_forced));
    }

    /// Runs until the network is drained and verifies the final accounting. Returns the run's first violation.
    pub fn drain_and_verify(&mut self, timeout_ms: u64) -> CheckResult {
        let deadline_ms = self.now_ms() + timeout_ms;
        while self.get_checker_mut().violation.is_none() && !self.commit_if_drained() && self.now_ms() < deadline_ms {
            self.run_for(DRAIN_POLL_INTERVAL_MS);
        }

        self.run_check(Checker::check_outcome);
        self.get_checker_mut().violation.clone().map_or(Ok(()), Err)
    }

    /// Makes a drained network's state durable, since the checker sees nothing else. Returns whether it is drained.
    fn commit_if_drained(&mut self) -> bool {
        self.is_drained()
            && self.list_nodes().all(|node| self.execute_command(node, |_| ()).is_some())
            && self.is_drained()
    }

    /// Returns whether the peers of `node` have caught up after their own data loss, so that they can rebuild it.
    pub(crate) fn can_rebuild_from_peers(&mut self, node: NodeIndex) -> bool {
        self.get_checker_mut().nodes[node as usize].outgoing_directions.clone().into_iter().all(|id| {
            let checker = self.get_checker_mut();
            let Direction { scid, payee, received_sequence, .. } = checker.directions[&id];
            let has_caught_up = |switch: &mut Switch| {
                switch.find_channel(scid).is_some_and(|view| view.is_active)
                    && switch
                        .find_channel_state(scid)
                        .is_some_and(|channel| channel.incoming.proof.header.body.sequence >= received_sequence)
            };
            !checker.has_lost_data(payee) || self.execute_command(payee, has_caught_up) == Some(true)
        })
    }

    /// Runs `check` unless checking is off or has already failed.
    pub(crate) fn run_check(&mut self, check: impl FnOnce(&mut Checker, &World) -> CheckResult) {
        let Some(mut checker) = self.checker.take_if(|checker| checker.violation.is_none()) else { return };
        if let Err(mut violation) = check(&mut checker, self) {
            self.trace_event(format_args!("VIOLATION of {violation}"));
            violation.detail += &format!(" (at {} ms)", self.now_ms());
            checker.violation = Some(violation);
        }
        self.checker = Some(checker);
    }

    pub(crate) fn get_checker_mut(&mut self) -> &mut Checker {
        self.checker.as_mut().expect("WorldConfig::is_checked is set")
    }
}
