//! Bidirectional Dijkstra search over the approximate edges. It knows no limit on a whole route.

use std::{cmp::Reverse, collections::BinaryHeap};

use sablewire_proto::Scid;

use crate::{cost::CostModel, overlay::GraphOverlay, query::Limit, route::Path};

/// Selects edges by the range of amounts that they accept.
#[derive(Clone, Copy)]
pub(crate) struct AmountFilter {
    highest_minimum: f32,
    lowest_maximum: f32,
}

/// An edge of the searched graph.
#[derive(Clone, Copy)]
pub(crate) struct PathEdge {
    pub payer: u32,
    pub payee: u32,
    /// The end in whose adjacency the channel has `edge_index`.
    owner: u32,
    edge_index: u32,
}

#[derive(Default)]
struct Frontier {
    /// Infinite for nodes that this search has not reached.
    distances: Vec<f32>,
    /// The previous node and the edge's index in that node's adjacency.
    parents: Vec<(u32, u32)>,
    /// Keyed by the bits of the distance, which sort as non-negative floats do.
    queue: BinaryHeap<Reverse<(u32, u32)>>,
    scanned_edge_count: usize,
}

/// Buffers that searches reuse.
#[derive(Default)]
pub(crate) struct FastSearch {
    forward: Frontier,
    backward: Frontier,
}

impl AmountFilter {
    /// Applies the limits up to `last_limit`. A disabled edge has the maximum 0, and so never passes.
    pub fn new(amount: f32, last_limit: Limit) -> Self {
        Self {
            highest_minimum: if last_limit >= Limit::ChannelMinimum { amount } else { f32::INFINITY },
            lowest_maximum: if last_limit >= Limit::ChannelMaximum { amount.max(1.0) } else { 1.0 },
        }
    }
}

impl PathEdge {
    fn new(is_forward: bool, owner: u32, neighbor: u32, edge_index: u32) -> Self {
        let (payer, payee) = if is_forward { (owner, neighbor) } else { (neighbor, owner) };
        Self { payer, payee, owner, edge_index }
    }

    pub fn get_scid(&self, graph: &GraphOverlay) -> Scid {
        Scid(graph.get_adjacency(self.owner).edges[self.edge_index as usize].scid)
    }
}

impl Frontier {
    fn reset(&mut self, node_count: u32, origin: u32) {
        self.distances.clear();
        self.distances.resize(node_count as usize, f32::INFINITY);
        self.parents.resize(node_count as usize, (0, 0));
        self.distances[origin as usize] = 0.0;
        self.queue.clear();
        self.queue.push(Reverse((0, origin)));
        self.scanned_edge_count = 0;
    }

    fn peek_nearest(&mut self) -> Option<(f32, u32)> {
        while let Some(&Reverse((bits, node))) = self.queue.peek() {
            if self.distances[node as usize].to_bits() == bits {
                return Some((f32::from_bits(bits), node));
            }
            self.queue.pop();
        }
        None
    }

    fn append_path(&self, is_forward: bool, mut node: u32, origin: u32, path: &mut Vec<PathEdge>) {
        while node != origin {
            let (parent, edge_index) = self.parents[node as usize];
            path.push(PathEdge::new(is_forward, parent, node, edge_index));
            node = parent;
        }
    }
}

impl FastSearch {
    /// Returns the cheapest path between two different nodes.
    /// `get_penalty` returns an edge's extra cost in hops, which is infinite for an unusable edge.
    pub fn find_path<'a>(
        &mut self,
        graph: &'a GraphOverlay,
        [source, target]: [u32; 2],
        model: CostModel,
        filter: AmountFilter,
        get_penalty: impl Fn(PathEdge) -> f32,
    ) -> Option<Path<'a>> {
        let hop_cost = model.hop_cost;
        self.forward.reset(graph.node_count(), source);
        self.backward.reset(graph.node_count(), target);
        let (mut best_cost, mut meeting_node) = (f32::INFINITY, None);
        while let (Some((forward_distance, forward_node)), Some((backward_distance, backward_node))) =
            (self.forward.peek_nearest(), self.backward.peek_nearest())
        {
            // A path through a node that both searches have reached is already counted, so any other path has at least
            // one edge between the two frontiers.
            if forward_distance + backward_distance + hop_cost >= best_cost {
                break;
            }
            let (outgoing, incoming) =
                (graph.get_adjacency(forward_node).outgoing, graph.get_adjacency(backward_node).incoming);
            let is_forward =
                self.forward.scanned_edge_count + outgoing.len() <= self.backward.scanned_edge_count + incoming.len();
            let (frontier, opposite, node, distance, opposite_distance, edges) = match is_forward {
                true => {
                    (&mut self.forward, &self.backward, forward_node, forward_distance, backward_distance, outgoing)
                }
                false => {
                    (&mut self.backward, &self.forward, backward_node, backward_distance, forward_distance, incoming)
                }
            };
            frontier.queue.pop();
            frontier.scanned_edge_count += edges.len();
            for (edge_index, edge) in edges.iter().enumerate() {
                let neighbor = edge.neighbor as usize;
                let remaining_cost = opposite.distances[neighbor].min(opposite_distance + hop_cost);
                let is_useful = |cost: f32| cost + remaining_cost < best_cost && cost < frontier.distances[neighbor];
                if !is_useful(distance + hop_cost) {
                    continue;
                }
                let path_edge = PathEdge::new(is_forward, node, edge.neighbor, edge_index as u32);
                let mut cost = distance + model.compute_cost(edge, path_edge.payer == source);
                if !is_useful(cost)
                    || edge.min_amount > filter.highest_minimum
                    || edge.max_amount < filter.lowest_maximum
                {
                    continue;
                }
                cost += hop_cost * get_penalty(path_edge);
                if !is_useful(cost) {
                    continue;
                }
                frontier.distances[neighbor] = cost;
                frontier.parents[neighbor] = (node, edge_index as u32);
                frontier.queue.push(Reverse((cost.to_bits(), edge.neighbor)));
                if cost + opposite.distances[neighbor] < best_cost {
                    (best_cost, meeting_node) = (cost + opposite.distances[neighbor], Some(edge.neighbor));
                }
            }
        }
        let mut path = Vec::new();
        self.forward.append_path(true, meeting_node?, source, &mut path);
        path.reverse();
        self.backward.append_path(false, meeting_node?, target, &mut path);
        let resolve_edge =
            |edge: &PathEdge| Some((graph.find_edge(edge.payer, edge.payee, edge.get_scid(graph))?, edge.payee));
        path.iter().map(resolve_edge).collect()
    }
}
