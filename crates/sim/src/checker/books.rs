//! Checks that each node's movements sum to its funds, and that an intact node has needed no adjustment for that.

use sablewire_api::{ChannelState, Movement, MovementKind, MovementQuery};
use sablewire_proto::Msat;
use sablewire_scenario::NodeIndex;
use sablewire_switch::Switch;

use super::{CheckResult, Checker, outcome::get_switch};
use crate::World;

/// Returns the funds that the ledger and the channels show.
fn measure_funds(world: &World, node: NodeIndex) -> i64 {
    let account = world.get_ledger_state().get_account(world.plan.node_ids[node as usize]);
    let channels = get_switch(world, node).list_channels().filter(|view| view.state != ChannelState::Closed);
    (account.balance_msat + channels.map(|view| view.local_balance_msat).sum::<Msat>()).0.cast_signed()
}

impl World {
    /// Asks for a heartbeat on each honest node of the drained network whose books lag. Returns whether there is one.
    pub(super) fn advance_lagging_books(&mut self) -> bool {
        let mut has_lag = false;
        for node in self.list_nodes() {
            if self.get_checker_mut().is_honest(node)
                && self
                    .find_switch(node)
                    .is_some_and(|switch| switch.compute_booked_balance() != Some(measure_funds(self, node)))
            {
                self.execute_command(node, Switch::request_heartbeat);
                has_lag = true;
            }
        }
        has_lag
    }
}

impl Checker {
    pub(super) fn check_books(&self, world: &World, node: NodeIndex) -> CheckResult {
        let switch = get_switch(world, node);
        let mut previous = None;
        for movement in switch.create_movement_reader().list_movements(&MovementQuery::default()) {
            let Movement { index, amount_msat, balance_msat, kind, .. } = movement;
            // Retention can have dropped the first movements.
            let expected = previous.or((index == 0).then_some((0, 0)));
            ensure!(
                expected.is_none_or(|expected| expected == (index, balance_msat - amount_msat)),
                "books",
                "node {node} has booked {movement:?}, expected the index and the previous balance {expected:?}"
            );
            ensure!(
                kind != MovementKind::Adjustment || !self.has_exact_records(node),
                "books",
                "node {node} has lost nothing, and has booked {movement:?}"
            );
            previous = Some((index + 1, balance_msat));
        }
        let (funds_msat, balance_msat) = (measure_funds(world, node), switch.compute_booked_balance());
        ensure!(
            balance_msat == Some(funds_msat),
            "books",
            "node {node} has {funds_msat} msat, and has booked {balance_msat:?}"
        );
        Ok(())
    }
}
