//! The channel graph, as the API shows it.

use sablewire_api::{GraphChannelEnd, GraphChannelQuery, GraphChannelView, GraphNodeQuery, GraphNodeView, GraphPage};
use sablewire_proto::{
    NodeId, Scid,
    graph::{GraphChannel, GraphNode},
};

use crate::Switch;

impl Switch {
    /// Returns a node that has announced itself.
    pub fn find_graph_node(&self, node_id: &NodeId) -> Option<GraphNodeView> {
        self.find_node(node_id).map(|node| self.describe_graph_node(node))
    }

    pub fn find_graph_channel(&self, scid: Scid) -> Option<GraphChannelView> {
        self.router.graph.find_channel(scid).map(|channel| self.describe_graph_channel(channel))
    }

    pub fn list_graph_nodes(&self, query: GraphNodeQuery) -> GraphPage<GraphNodeView, NodeId> {
        let nodes = self.router.graph.list_nodes(query.after).map(|node| self.describe_graph_node(node));
        self.build_graph_page(nodes, query.limit, |node| node.node_id)
    }

    pub fn list_graph_channels(&self, query: GraphChannelQuery) -> GraphPage<GraphChannelView, Scid> {
        let graph = &self.router.graph;
        let channels: &mut dyn Iterator<Item = GraphChannel> = match query.node_id {
            Some(node_id) => &mut graph.list_node_channels(node_id, query.after),
            None => &mut graph.list_channels(query.after),
        };
        let channels = channels.map(|channel| self.describe_graph_channel(channel));
        self.build_graph_page(channels, query.limit, |channel| channel.scid)
    }

    fn build_graph_page<T, K>(
        &self,
        mut items: impl Iterator<Item = T>,
        limit: usize,
        get_key: impl Fn(&T) -> K,
    ) -> GraphPage<T, K> {
        let page: Vec<_> = items.by_ref().take(limit).collect();
        let next_after = items.next().and(page.last()).map(get_key);
        GraphPage { items: page, next_after, graph_version: self.ledger.graph.version }
    }

    fn describe_graph_node(&self, GraphNode { node_id, alias, address, .. }: GraphNode) -> GraphNodeView {
        GraphNodeView { node_id, alias, address, channel_count: self.router.graph.count_channels(&node_id) }
    }

    fn describe_graph_channel(&self, channel: GraphChannel) -> GraphChannelView {
        let [node_1, node_2] = [0, 1].map(|side| GraphChannelEnd {
            node_id: channel.nodes[side],
            alias: self.find_node(&channel.nodes[side]).map(|node| node.alias).unwrap_or_default(),
            policy: channel.policies[side],
        });
        GraphChannelView { scid: channel.scid, capacity_msat: channel.capacity, node_1, node_2 }
    }
}
