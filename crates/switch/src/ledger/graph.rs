//! The node's view of the graph, which can arrive after the heartbeat that names its version.

use std::sync::Arc;

use sablewire_proto::graph::GraphUpdate;
use sablewire_routing::{Graph, GraphOverlay};

use crate::Switch;

pub(crate) struct GraphProgress {
    pub version: u64,
    /// As of the last heartbeat.
    pub ledger_version: u64,
    /// The node compares its announcement with the graph once that has this version.
    pub announcement_version: Option<u64>,
}

impl GraphProgress {
    pub fn new(version: u64) -> Self {
        Self { version, ledger_version: 0, announcement_version: None }
    }
}

impl Switch {
    /// Applies the `updates` that end at `version`.
    pub fn update_graph(&mut self, version: u64, updates: Vec<GraphUpdate>) {
        self.apply_graph_updates(version, updates);
        self.run_ready_tasks();
    }

    /// Replaces the graph by `base` with `updates`. The sender keeps what it has learned.
    pub fn replace_graph(&mut self, base: Arc<Graph>, updates: Vec<GraphUpdate>) {
        let version = base.version() + updates.len() as u64;
        let mut graph = GraphOverlay::new(base);
        // The subscription can be ahead of the graph.
        let own_updates = self.state.links.iter().map(|link| link.info().record.to_graph_update());
        updates.into_iter().chain(own_updates).for_each(|update| graph.apply_update(update));
        self.router.replace_graph(graph);
        self.update_graph(version, Vec::new());
    }

    pub(super) fn apply_graph_updates(&mut self, version: u64, updates: Vec<GraphUpdate>) {
        self.ledger.graph.version = version;
        updates.into_iter().for_each(|update| self.router.apply_update(update));
        self.add_unpublished_policies_to_graph();
        self.resume_graph_waiters();
    }

    /// Continues what has waited for the graph of a heartbeat.
    pub(super) fn resume_graph_waiters(&mut self) {
        let progress = &mut self.ledger.graph;
        let version = progress.version;
        let is_awaited = progress.announcement_version.take_if(|awaited| version >= *awaited).is_some();
        if is_awaited || (version >= progress.ledger_version && progress.ledger_version > 0) {
            self.context.has_loaded_graph = true;
            self.state.payments.wake_graph_waiters(&mut self.context);
        }
        if is_awaited {
            self.announce_node();
        }
    }

    /// Lets own payments use an accepted channel before the ledger has applied this node's first policy for it.
    pub(super) fn add_unpublished_policies_to_graph(&mut self) {
        for info in self.state.links.iter().filter(|link| link.is_in_service()).map(|link| link.info()) {
            if info.record.policies[info.side.index()].is_none() {
                let mut channel = info.record.to_graph_channel();
                channel.policies[info.side.index()] = Some(info.policy);
                self.router.graph.apply_update(GraphUpdate::UpsertChannel(channel));
            }
        }
    }
}
