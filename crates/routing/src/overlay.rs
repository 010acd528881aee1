//! One node's changes to the shared graph, copied on write for each affected node.

use std::{
    collections::BTreeMap,
    iter::{Peekable, from_fn},
    ops::Bound,
    sync::Arc,
};

use foldhash::HashMap;
use sablewire_proto::{
    NodeId, OnionKey, Scid, Side,
    graph::{GraphChannel, GraphNode, GraphUpdate},
};

use crate::graph::{Adjacency, ChannelEntry, Edge, EdgeCost, Graph, OwnedAdjacency, find_edge_index};

/// A clone shares the base and the adjacency lists.
#[derive(Clone)]
pub struct GraphOverlay {
    base: Arc<Graph>,
    /// Their indices continue those of `base`.
    added_nodes: Vec<NodeId>,
    added_node_indices: HashMap<NodeId, u32>,
    /// `None` for a removed channel.
    channels: BTreeMap<Scid, Option<ChannelEntry>>,
    announcements: HashMap<u32, GraphNode>,
    adjacencies: HashMap<u32, Arc<OwnedAdjacency>>,
    /// Changes with every update that has an effect, so that cached routes can be dropped.
    pub(crate) revision: u64,
}

impl GraphOverlay {
    pub fn new(base: Arc<Graph>) -> Self {
        Self {
            base,
            added_nodes: Vec::new(),
            added_node_indices: HashMap::default(),
            channels: BTreeMap::new(),
            announcements: HashMap::default(),
            adjacencies: HashMap::default(),
            revision: 0,
        }
    }

    pub fn apply_update(&mut self, update: GraphUpdate) {
        match update {
            GraphUpdate::UpsertNode(node) if self.find_node(&node.node_id).as_ref() == Some(&node) => {}
            GraphUpdate::UpsertNode(node) => {
                let node_index = self.intern_node(node.node_id);
                self.announcements.insert(node_index, node);
                self.revision += 1;
            }
            GraphUpdate::UpsertChannel(channel) => self.set_channel(channel.scid, Some(channel)),
            GraphUpdate::RemoveChannel(scid) => self.set_channel(scid, None),
        }
    }

    /// Sets the round trips that the two ends of the channel `scid` have published, until the channel changes. The longer one
    /// counts, so that neither end alone can understate it.
    pub fn set_round_trips(&mut self, scid: Scid, round_trips_ms: [u16; 2]) {
        for node_id in self.find_channel(scid).into_iter().flat_map(|channel| channel.nodes) {
            let node_index = self.intern_node(node_id);
            let adjacency = self.copy_adjacency(node_index);
            if let Ok(index) = find_edge_index(&adjacency.edges, scid) {
                let round_trip_ms = round_trips_ms[0].max(round_trips_ms[1]);
                adjacency.outgoing[index].round_trip_ms = round_trip_ms;
                adjacency.incoming[index].round_trip_ms = round_trip_ms;
            }
            self.revision += 1;
        }
    }

    pub fn find_node(&self, node_id: &NodeId) -> Option<GraphNode> {
        let node_index = self.find_node_index(node_id)?;
        self.announcements.get(&node_index).cloned().or_else(|| self.base.get_announcement(node_index))
    }

    pub fn find_channel(&self, scid: Scid) -> Option<GraphChannel> {
        self.find_entry(scid).map(|entry| self.decode_entry(entry))
    }

    /// Returns the channels after `after`, in ascending order of scid.
    pub fn list_channels(&self, after: Option<Scid>) -> impl Iterator<Item = GraphChannel> {
        let changes = self.channels.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let unchanged = self.base.list_channels(after).filter(|channel| !self.channels.contains_key(&channel.scid));
        merge_sorted(
            unchanged.peekable(),
            changes.filter_map(|(_, entry)| entry.map(|entry| self.decode_entry(entry))).peekable(),
            |channel| channel.scid,
        )
    }

    /// Returns the channels of `node_id` after `after`, in ascending order of scid.
    pub fn list_node_channels(&self, node_id: NodeId, after: Option<Scid>) -> impl Iterator<Item = GraphChannel> {
        let edges = self.get_node_edges(&node_id);
        let start = edges.partition_point(|edge| Some(Scid(edge.scid)) <= after);
        edges[start..].iter().filter_map(|edge| self.find_channel(Scid(edge.scid)))
    }

    pub fn count_channels(&self, node_id: &NodeId) -> usize {
        self.get_node_edges(node_id).len()
    }

    fn get_node_edges(&self, node_id: &NodeId) -> &[Edge] {
        self.find_node_index(node_id).map_or(&[], |node_index| self.get_adjacency(node_index).edges)
    }

    /// Returns the announced nodes after `after`, in ascending order of id.
    pub fn list_nodes(&self, after: Option<NodeId>) -> impl Iterator<Item = GraphNode> {
        let mut changes: Vec<_> = self.announcements.values().filter(|node| Some(node.node_id) > after).collect();
        changes.sort_unstable_by_key(|node| node.node_id);
        let unchanged =
            (self.base.list_nodes(after).filter(|(node_index, _)| !self.announcements.contains_key(node_index)))
                .map(|(_, node)| node);
        merge_sorted(unchanged.peekable(), changes.into_iter().cloned().peekable(), |node| node.node_id)
    }

    pub(crate) fn find_channel_nodes(&self, scid: Scid) -> Option<[u32; 2]> {
        self.find_entry(scid).map(|entry| entry.nodes)
    }

    fn find_entry(&self, scid: Scid) -> Option<ChannelEntry> {
        self.channels.get(&scid).copied().unwrap_or_else(|| self.base.find_channel(scid))
    }

    fn decode_entry(&self, entry: ChannelEntry) -> GraphChannel {
        entry.to_channel(entry.nodes.map(|node_index| (self.get_keys(node_index).0, self.get_adjacency(node_index))))
    }

    fn set_channel(&mut self, scid: Scid, channel: Option<GraphChannel>) {
        let previous_entry = self.find_entry(scid);
        let previous = previous_entry.map(|entry| self.decode_entry(entry));
        if previous == channel {
            return;
        }
        let mut nodes = previous_entry.map(|entry| entry.nodes);
        if previous.map(|previous| previous.nodes) != channel.as_ref().map(|channel| channel.nodes) {
            nodes
                .take()
                .into_iter()
                .flatten()
                .for_each(|node_index| self.copy_adjacency(node_index).remove_channel(scid));
        }
        let entry = channel.map(|channel| {
            let nodes = nodes.unwrap_or_else(|| channel.nodes.map(|node_id| self.intern_node(node_id)));
            for side in Side::BOTH {
                self.copy_adjacency(nodes[side.index()]).upsert_channel(&channel, side, nodes[side.opposite().index()]);
            }
            ChannelEntry::new(&channel, nodes)
        });
        self.channels.insert(scid, entry);
        self.revision += 1;
    }

    fn copy_adjacency(&mut self, node_index: u32) -> &mut OwnedAdjacency {
        Arc::make_mut(self.adjacencies.entry(node_index).or_insert_with(|| {
            let Adjacency { edges, outgoing, incoming, neighbors } = self.base.get_adjacency(node_index);
            Arc::new(OwnedAdjacency {
                edges: edges.to_vec(),
                outgoing: outgoing.to_vec(),
                incoming: incoming.to_vec(),
                neighbors: neighbors.to_vec(),
            })
        }))
    }

    fn intern_node(&mut self, node_id: NodeId) -> u32 {
        self.find_node_index(&node_id).unwrap_or_else(|| {
            let node_index = self.node_count();
            self.added_nodes.push(node_id);
            self.added_node_indices.insert(node_id, node_index);
            node_index
        })
    }

    pub fn node_count(&self) -> u32 {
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

    /// Returns the approximate and the exact terms of each channel from `payer` to `payee`.
    pub(crate) fn find_edges(&self, payer: u32, payee: u32) -> impl Iterator<Item = (&EdgeCost, &Edge)> {
        let Adjacency { edges, outgoing, neighbors, .. } = self.get_adjacency(payer);
        // `contains` compares many at once.
        let chunks = neighbors.chunks(64).enumerate().filter(move |(_, chunk)| chunk.contains(&payee));
        let indices = chunks.flat_map(|(chunk_index, chunk)| (64 * chunk_index..).take(chunk.len()));
        indices.filter(move |index| neighbors[*index] == payee).map(|index| (&outgoing[index], &edges[index]))
    }

    pub(crate) fn find_edge(&self, (payer, payee): (u32, u32), scid: Scid) -> Option<(&EdgeCost, &Edge)> {
        let Adjacency { edges, outgoing, .. } = self.get_adjacency(payer);
        let index = find_edge_index(edges, scid).ok()?;
        (outgoing[index].neighbor == payee).then(|| (&outgoing[index], &edges[index]))
    }

    /// Is cheaper than `get_adjacency`.
    #[inline]
    pub(crate) fn get_neighbors(&self, node_index: u32) -> &[u32] {
        self.adjacencies.get(&node_index).map_or_else(|| self.base.get_neighbors(node_index), |owned| &owned.neighbors)
    }

    pub(crate) fn get_adjacency(&self, node_index: u32) -> Adjacency<'_> {
        match self.adjacencies.get(&node_index).map(Arc::as_ref) {
            Some(OwnedAdjacency { edges, outgoing, incoming, neighbors }) => {
                Adjacency { edges, outgoing, incoming, neighbors }
            }
            None => self.base.get_adjacency(node_index),
        }
    }
}

fn merge_sorted<T, K: Ord>(
    mut first: Peekable<impl Iterator<Item = T>>,
    mut second: Peekable<impl Iterator<Item = T>>,
    get_key: impl Fn(&T) -> K,
) -> impl Iterator<Item = T> {
    from_fn(move || {
        first.next_if(|item| second.peek().is_none_or(|other| get_key(item) < get_key(other))).or_else(|| second.next())
    })
}
