//! One node's changes to the shared graph, copied on write for each affected node.

use std::sync::Arc;

use foldhash::HashMap;
use sablewire_proto::{
    NodeId, OnionKey, Scid, Side,
    graph::{GraphChannel, GraphNode, GraphUpdate},
};

use crate::graph::{Adjacency, Edge, Graph, OwnedAdjacency};

pub struct GraphOverlay {
    base: Arc<Graph>,
    /// Their indices continue those of `base`.
    added_nodes: Vec<NodeId>,
    added_node_indices: HashMap<NodeId, u32>,
    added_channels: HashMap<Scid, [u32; 2]>,
    announcements: HashMap<u32, GraphNode>,
    adjacencies: HashMap<u32, OwnedAdjacency>,
    /// Changes with every update, so that cached routes can be dropped.
    pub(crate) revision: u64,
}

impl GraphOverlay {
    pub fn new(base: Arc<Graph>) -> Self {
        Self {
            base,
            added_nodes: Vec::new(),
            added_node_indices: HashMap::default(),
            added_channels: HashMap::default(),
            announcements: HashMap::default(),
            adjacencies: HashMap::default(),
            revision: 0,
        }
    }

    pub fn apply_update(&mut self, update: GraphUpdate) {
        self.revision += 1;
        match update {
            GraphUpdate::UpsertNode(node) => {
                let node_index = self.intern_node(node.node_id);
                self.announcements.insert(node_index, node);
            }
            GraphUpdate::UpsertChannel(channel) => self.upsert_channel(&channel),
            GraphUpdate::RemoveChannel(scid) => self.remove_channel(scid),
        }
    }

    pub fn find_node(&self, node_id: &NodeId) -> Option<GraphNode> {
        let node_index = self.find_node_index(node_id)?;
        self.announcements.get(&node_index).cloned().or_else(|| self.base.get_announcement(node_index))
    }

    fn upsert_channel(&mut self, channel: &GraphChannel) {
        let nodes = channel.nodes.map(|node_id| self.intern_node(node_id));
        let is_current = |side: Side| self.get_adjacency(nodes[side.index()]).edges.contains(&Edge::new(channel, side));
        if Side::BOTH.into_iter().all(is_current) {
            return;
        }
        self.remove_channel(channel.scid);
        self.added_channels.insert(channel.scid, nodes);
        for side in Side::BOTH {
            self.copy_adjacency(nodes[side.index()]).push_channel(channel, side, nodes[side.opposite().index()]);
        }
    }

    fn remove_channel(&mut self, scid: Scid) {
        let nodes = self.added_channels.remove(&scid).or_else(|| self.base.find_channel_nodes(scid.0));
        for node_index in nodes.into_iter().flatten() {
            if let Some(index) = self.get_adjacency(node_index).edges.iter().position(|edge| edge.scid == scid.0) {
                let adjacency = self.copy_adjacency(node_index);
                adjacency.edges.swap_remove(index);
                adjacency.outgoing.swap_remove(index);
                adjacency.incoming.swap_remove(index);
            }
        }
    }

    fn copy_adjacency(&mut self, node_index: u32) -> &mut OwnedAdjacency {
        self.adjacencies.entry(node_index).or_insert_with(|| {
            let Adjacency { edges, outgoing, incoming } = self.base.get_adjacency(node_index);
            OwnedAdjacency { edges: edges.to_vec(), outgoing: outgoing.to_vec(), incoming: incoming.to_vec() }
        })
    }

    fn intern_node(&mut self, node_id: NodeId) -> u32 {
        self.find_node_index(&node_id).unwrap_or_else(|| {
            let node_index = self.node_count();
            self.added_nodes.push(node_id);
            self.added_node_indices.insert(node_id, node_index);
            node_index
        })
    }

    pub(crate) fn node_count(&self) -> u32 {
        self.base.node_count() + self.added_nodes.len() as u32
    }

    pub(crate) fn find_node_index(&self, node_id: &NodeId) -> Option<u32> {
        self.base.find_node_index(node_id).or_else(|| self.added_node_indices.get(node_id).copied())
    }

    pub(crate) fn get_keys(&self, node_index: u32) -> (NodeId, Option<OnionKey>) {
        match (self.announcements.get(&node_index), node_index.checked_sub(self.base.node_count())) {
            (Some(node), _) => (node.node_id, Some(node.onion_key)),
            (None, Some(added_index)) => (self.added_nodes[added_index as usize], None),
            (None, None) => self.base.get_keys(node_index),
        }
    }

    /// Returns the parallel channels from `payer` to `payee`.
    pub(crate) fn find_edges(&self, payer: u32, payee: u32) -> impl Iterator<Item = &Edge> {
        let Adjacency { edges, outgoing, .. } = self.get_adjacency(payer);
        outgoing.iter().zip(edges).filter(move |(terms, _)| terms.neighbor == payee).map(|(_, edge)| edge)
    }

    pub(crate) fn find_edge(&self, payer: u32, payee: u32, scid: Scid) -> Option<&Edge> {
        self.find_edges(payer, payee).find(|edge| edge.scid == scid.0)
    }

    pub(crate) fn get_adjacency(&self, node_index: u32) -> Adjacency<'_> {
        match self.adjacencies.get(&node_index) {
            Some(OwnedAdjacency { edges, outgoing, incoming }) => Adjacency { edges, outgoing, incoming },
            None => self.base.get_adjacency(node_index),
        }
    }
}
