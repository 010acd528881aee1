//! The nodes that the ledger lists as absent. See journal/absences.md.

use std::{mem::take, sync::Arc};

use foldhash::HashMap;
use sablewire_proto::{
    NodeId,
    ledger::{AbsenceChange, ChannelEnd},
};

use crate::{cache::RouteCache, overlay::GraphOverlay, router::Router};

/// In hops, as for a node that has called itself unavailable.
const ABSENT_NODE_PENALTY: f32 = 8.0;

#[derive(Clone, Default)]
pub(crate) struct AbsenceTable {
    /// The index of each listed node, if the graph has the channel that names it.
    node_indices: HashMap<ChannelEnd, Option<u32>>,
    /// One bit for each node index.
    bits: Vec<u64>,
}

impl AbsenceTable {
    #[inline]
    pub fn get_penalty(&self, node_index: u32) -> f32 {
        if self.contains_node(node_index) { ABSENT_NODE_PENALTY } else { 0.0 }
    }

    /// Returns the same list for the node indices of `graph`.
    pub fn remap_nodes(&self, graph: &GraphOverlay) -> Self {
        let mut table = Self::default();
        self.node_indices.keys().for_each(|end| table.insert_end(graph, *end));
        table
    }

    #[inline]
    fn contains_node(&self, node_index: u32) -> bool {
        self.bits.get(node_index as usize / 64).is_some_and(|word| word >> (node_index % 64) & 1 == 1)
    }

    fn insert_end(&mut self, graph: &GraphOverlay, end @ (side, scid): ChannelEnd) {
        let node_index = graph.find_channel_nodes(scid).map(|nodes| nodes[side.index()]);
        self.node_indices.insert(end, node_index);
        if let Some(node_index) = node_index {
            self.bits.resize(self.bits.len().max(node_index as usize / 64 + 1), 0);
            self.bits[node_index as usize / 64] |= 1 << (node_index % 64);
        }
    }

    fn remove_end(&mut self, end: ChannelEnd) {
        if let Some(node_index) = self.node_indices.remove(&end).flatten() {
            self.bits[node_index as usize / 64] &= !(1 << (node_index % 64));
        }
        if self.node_indices.is_empty() {
            *self = Self::default();
        }
    }
}

impl Router {
    pub fn apply_absence_change(&mut self, change: &AbsenceChange) {
        if change.is_complete {
            self.clear_absences();
        }
        if change.returned_nodes.count_bytes() > 0 {
            self.cache = RouteCache::default();
        }
        let table = Arc::make_mut(&mut self.knowledge.absences);
        change.returned_nodes.list_ends().for_each(|end| table.remove_end(end));
        change.absent_nodes.list_ends().for_each(|end| table.insert_end(&self.graph, end));
    }

    pub fn clear_absences(&mut self) {
        if !take(&mut self.knowledge.absences).node_indices.is_empty() {
            self.cache = RouteCache::default();
        }
    }

    pub fn is_absent(&self, node_id: &NodeId) -> bool {
        let table = &self.knowledge.absences;
        !table.bits.is_empty() && self.graph.find_node_index(node_id).is_some_and(|index| table.contains_node(index))
    }
}
