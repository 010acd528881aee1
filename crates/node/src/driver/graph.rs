//! Passes the graph from its client to the switch.

use sablewire_graph::{GraphChange, GraphPosition};
use sablewire_proto::ledger::LedgerEvent;

use super::Driver;

impl Driver {
    /// Returns `event`, unless it has only graph updates.
    pub(super) fn take_graph_event(&mut self, event: LedgerEvent) -> Option<LedgerEvent> {
        let (change, event) = match event {
            LedgerEvent::GraphUpdates { version, updates } => {
                (self.graph.get_client().accept_updates(version, updates), None)
            }
            LedgerEvent::Heartbeat(heartbeat) => {
                let reset_count =
                    self.ledger.get_client().get_statement().map_or(0, |statement| statement.body.reset_count);
                (
                    self.graph.get_client().set_target(GraphPosition { reset_count, version: heartbeat.graph_version }),
                    Some(event),
                )
            }
            event => (None, Some(event)),
        };
        change.into_iter().for_each(|change| self.apply_graph_change(change));
        event
    }

    pub(super) fn apply_graph_change(&mut self, change: GraphChange) {
        match change {
            GraphChange::Updates { version, updates } => self.switch.update_graph(version, updates),
            GraphChange::Replacement { base, updates } => self.switch.replace_graph(base, updates),
        }
        self.has_topology_changed = true;
    }
}
