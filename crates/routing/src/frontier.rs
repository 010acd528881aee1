//! The two sides of a bidirectional Dijkstra search, in buffers that a thread reuses.

use std::{cell::RefCell, cmp::Reverse, collections::BinaryHeap};

use sablewire_proto::Scid;

use crate::{graph::EdgeCost, overlay::GraphOverlay};

thread_local! {
    static FRONTIERS: RefCell<Frontiers> = RefCell::default();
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
pub(crate) struct Frontier {
    /// Infinite for nodes that this side has not reached.
    pub distances: Vec<f32>,
    parents: Vec<u32>,
    /// Those with a finite distance, so that no step of a search takes time in proportion to the graph.
    reached_nodes: Vec<u32>,
    /// Keyed by the bits of the distance, which sort as non-negative floats do.
    queue: BinaryHeap<Reverse<(u32, u32)>>,
    scanned_edge_count: usize,
}

#[derive(Default)]
pub(crate) struct Frontiers {
    pub forward: Frontier,
    pub backward: Frontier,
}

/// The next node of a search, with its edges away from its side's origin.
pub(crate) struct Expansion<'a> {
    pub frontier: &'a mut Frontier,
    pub opposite: &'a Frontier,
    pub is_forward: bool,
    pub node: u32,
    pub distance: f32,
    /// The opposite side has expanded every node that is nearer than this.
    pub opposite_radius: f32,
    pub edges: &'a [EdgeCost],
}

impl PathEdge {
    pub fn new(is_forward: bool, owner: u32, neighbor: u32, edge_index: usize) -> Self {
        let (payer, payee) = if is_forward { (owner, neighbor) } else { (neighbor, owner) };
        Self { payer, payee, owner, edge_index: edge_index as u32 }
    }

    /// Can cost a cache miss.
    pub fn get_scid(&self, graph: &GraphOverlay) -> Scid {
        Scid(graph.get_adjacency(self.owner).edges[self.edge_index as usize].scid)
    }
}

impl Frontier {
    fn reset(&mut self, node_count: u32, origin: u32) {
        self.reached_nodes.drain(..).for_each(|node| self.distances[node as usize] = f32::INFINITY);
        self.distances.resize(node_count as usize, f32::INFINITY);
        self.parents.resize(node_count as usize, 0);
        self.queue.clear();
        self.scanned_edge_count = 0;
        self.reach_node(origin, origin, 0.0);
    }

    #[inline]
    pub fn reach_node(&mut self, node: u32, parent: u32, distance: f32) {
        if std::mem::replace(&mut self.distances[node as usize], distance) == f32::INFINITY {
            self.reached_nodes.push(node);
        }
        self.parents[node as usize] = parent;
        self.queue.push(Reverse((distance.to_bits(), node)));
    }

    /// Returns the distance and the index of the nearest node that is not expanded.
    fn peek_nearest(&mut self) -> Option<(f32, u32)> {
        while let Some(&Reverse((bits, node))) = self.queue.peek() {
            if self.distances[node as usize].to_bits() == bits {
                return Some((f32::from_bits(bits), node));
            }
            self.queue.pop();
        }
        None
    }

    /// This side has expanded every node that is nearer.
    pub fn get_radius(&mut self) -> f32 {
        self.peek_nearest().map_or(f32::INFINITY, |(distance, _)| distance)
    }

    /// Returns each reached node with its distance.
    pub fn list_distances(&self) -> impl Iterator<Item = (u32, f32)> {
        self.reached_nodes.iter().map(|&node| (node, self.distances[node as usize]))
    }

    /// Returns the nodes from `node` to this side's origin.
    fn trace_nodes(&self, node: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(node), |&node| Some(self.parents[node as usize]).filter(|parent| *parent != node))
    }
}

impl Frontiers {
    /// Calls `search` with frontiers that hold only `source` and `target`. It must not start another search.
    pub fn run_search<T>(graph: &GraphOverlay, [source, target]: [u32; 2], search: impl FnOnce(&mut Self) -> T) -> T {
        FRONTIERS.with_borrow_mut(|frontiers| {
            frontiers.forward.reset(graph.node_count(), source);
            frontiers.backward.reset(graph.node_count(), target);
            search(frontiers)
        })
    }

    /// Returns the nodes from the source through `meeting_node` to the target.
    pub fn trace_path(&self, meeting_node: u32) -> Vec<u32> {
        let mut nodes: Vec<u32> = self.forward.trace_nodes(meeting_node).collect();
        nodes.reverse();
        nodes.extend(self.backward.trace_nodes(meeting_node).skip(1));
        nodes
    }

    /// Takes the nearest node of the side that will have scanned fewer edges, which avoids a hub while the other side is
    /// cheap. Returns `None` if a side has no node left, or if `is_complete` holds for the sum of the two radii.
    #[inline]
    pub fn expand_node<'a>(
        &'a mut self,
        graph: &'a GraphOverlay,
        is_complete: impl FnOnce(f32) -> bool,
    ) -> Option<Expansion<'a>> {
        let Self { forward, backward } = self;
        let ((forward_radius, forward_node), (backward_radius, backward_node)) =
            (forward.peek_nearest()?, backward.peek_nearest()?);
        if is_complete(forward_radius + backward_radius) {
            return None;
        }
        let (outgoing, incoming) =
            (graph.get_adjacency(forward_node).outgoing, graph.get_adjacency(backward_node).incoming);
        let is_forward = forward.scanned_edge_count + outgoing.len() <= backward.scanned_edge_count + incoming.len();
        let (frontier, opposite, node, distance, opposite_radius, edges) = match is_forward {
            true => (forward, backward, forward_node, forward_radius, backward_radius, outgoing),
            false => (backward, forward, backward_node, backward_radius, forward_radius, incoming),
        };
        frontier.queue.pop();
        frontier.scanned_edge_count += edges.len();
        Some(Expansion { frontier, opposite, is_forward, node, distance, opposite_radius, edges })
    }
}
