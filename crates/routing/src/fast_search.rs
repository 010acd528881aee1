//! Bidirectional Dijkstra search over the approximate edges. It knows no limit on a whole route. See journal/route-search.md.
//!
//! Nearly all edges that such a search sees lead nowhere, so it reads as little of each as it can. Settling a node only marks
//! its neighbors in a bitmap. An edge's terms are read once its side's radius requires it, and its penalty once it is the
//! nearest. Apart from that, only the edges into nodes that both sides have marked are rated.

use std::{cell::RefCell, cmp::Reverse, collections::BinaryHeap};

use sablewire_memory::prefetch_value;
use sablewire_proto::Scid;

use crate::{
    graph::{Adjacency, EdgeCost},
    scorer::EdgeScorer,
};

/// The time of each kind of step, in units of marking one neighbor.
const SETTLE_WORK: usize = 64;
const QUEUE_EDGE_WORK: usize = 8;
/// Rating an own channel reads its state.
const QUEUE_FIRST_HOP_WORK: usize = 64;
/// Until it has a path, a search joins at once, because few nodes are unjoined then. Unusable channels could repeat that.
const MAX_URGENT_JOIN_COUNT: usize = 3;
const MAX_PREFETCHED_NEIGHBOR_COUNT: usize = 64;
/// An origin with at most this many neighbors has theirs prefetched together.
const MAX_SMALL_DEGREE: usize = 32;
/// A thread keeps buffers of this many entries.
const MAX_RETAINED_COUNT: usize = 4096;
/// The `edge_index` of a side's origin.
const NO_EDGE: u32 = u32::MAX;

thread_local! {
    static BUFFERS: RefCell<Buffers> = RefCell::default();
}

/// One bit for each of 64 nodes. Arrays are indexed by side, and the forward side is the first.
#[derive(Clone, Copy, Default)]
struct NodeBits {
    settled: [u64; 2],
    /// The origin, and the neighbors of the settled nodes.
    marked: [u64; 2],
    /// Marked by both sides, and by one of them since the last join.
    unjoined: u64,
    /// Within a join, the unjoined nodes that may lie on a cheaper path.
    candidates: u64,
}

/// An edge from a settled node, away from its side's origin.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    node: u32,
    /// In the side's settled nodes.
    parent_index: u32,
    edge_index: u32,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct QueuedStep {
    /// The bits of the distance, which sort as non-negative floats do.
    distance_bits: u32,
    has_penalty: bool,
    step: Step,
}

#[derive(Default)]
struct Buffers {
    bits: Vec<NodeBits>,
    queues: [BinaryHeap<Reverse<QueuedStep>>; 2],
    /// The steps into candidates.
    meetings: [Vec<Step>; 2],
}

struct SettledNode<'a> {
    node: u32,
    parent_index: u32,
    distance: f32,
    adjacency: Adjacency<'a>,
}

#[derive(Default)]
struct Side<'a> {
    /// In the order of their distances.
    settled_nodes: Vec<SettledNode<'a>>,
    /// The edges of the later settled nodes are not in the queue yet.
    queued_count: usize,
    work: usize,
}

/// What a side would do next.
struct NextAction {
    /// The side has settled every useful node that is nearer.
    radius: f32,
    work: usize,
    is_pop: bool,
}

struct Search<'a, 'b> {
    scorer: &'b EdgeScorer<'a>,
    buffers: &'b mut Buffers,
    sides: [Side<'a>; 2],
    best_cost: f32,
    best_steps: Option<[Step; 2]>,
    /// The neighbors of all settled nodes, which a join reads again.
    marked_count: usize,
    /// The work since a node has become unjoined.
    unjoined_work: Option<usize>,
    join_count: usize,
}

/// Returns the nodes of the cheapest path from the source to the target, which must differ.
pub(crate) fn find_fast_path(scorer: &EdgeScorer) -> Option<Vec<u32>> {
    BUFFERS.with_borrow_mut(|buffers| {
        buffers.bits.clear();
        buffers.bits.resize(scorer.graph.node_count().div_ceil(64) as usize, NodeBits::default());
        let sides = [(); 2].map(|()| Side { settled_nodes: Vec::with_capacity(16), ..Side::default() });
        let (best_cost, best_steps, marked_count, unjoined_work) = (f32::INFINITY, None, 0, None);
        let nodes =
            Search { scorer, buffers, sides, best_cost, best_steps, marked_count, unjoined_work, join_count: 0 }
                .find_path();
        for (queue, meetings) in buffers.queues.iter_mut().zip(&mut buffers.meetings) {
            queue.clear();
            queue.shrink_to(MAX_RETAINED_COUNT);
            meetings.clear();
            meetings.shrink_to(MAX_RETAINED_COUNT);
        }
        nodes
    })
}

/// Returns the index of the node's `NodeBits`, and its bit.
#[inline]
fn locate_bit(node: u32) -> (usize, u64) {
    (node as usize / 64, 1 << (node % 64))
}

fn prefetch_neighbors(neighbors: &[u32]) {
    prefetch_value(&neighbors[..neighbors.len().min(MAX_PREFETCHED_NEIGHBOR_COUNT)]);
}

impl<'a> SettledNode<'a> {
    fn get_costs(&self, side: usize) -> &'a [EdgeCost] {
        if side == 0 { self.adjacency.outgoing } else { self.adjacency.incoming }
    }
}

impl Search<'_, '_> {
    fn find_path(&mut self) -> Option<Vec<u32>> {
        for (side, origin) in self.scorer.endpoints.into_iter().enumerate() {
            let (index, bit) = locate_bit(origin);
            self.buffers.bits[index].marked[side] |= bit;
        }
        for (side, node) in self.scorer.endpoints.into_iter().enumerate() {
            self.settle_node(side, Step { node, parent_index: 0, edge_index: NO_EDGE }, 0.0);
        }
        for (side, Side { settled_nodes, .. }) in self.sides.iter().enumerate() {
            let origin = &settled_nodes[0];
            if origin.adjacency.neighbors.len() <= MAX_SMALL_DEGREE {
                prefetch_value(origin.get_costs(side));
                origin
                    .adjacency
                    .neighbors
                    .iter()
                    .for_each(|node| prefetch_neighbors(self.scorer.graph.get_neighbors(*node)));
            }
        }
        let mut actions = [0, 1].map(|side| self.find_next_action(side));
        loop {
            // Once joined, every path that has no edge between two unsettled nodes is counted.
            let is_complete = actions[0].radius + actions[1].radius + self.scorer.model.hop_cost >= self.best_cost;
            // The side that will have worked less goes on, which avoids a hub while the other side is cheap.
            let side = usize::from(self.sides[0].work + actions[0].work > self.sides[1].work + actions[1].work);
            let NextAction { work, is_pop, .. } = actions[side];
            // A join may end the search, and is due when it takes no longer than the work that it could have saved.
            let is_urgent = is_complete || self.best_steps.is_none() && self.join_count < MAX_URGENT_JOIN_COUNT;
            if self.unjoined_work.is_some_and(|past_work| is_urgent || past_work + work >= self.marked_count) {
                self.join_sides();
                continue;
            } else if is_complete {
                return self.best_steps.map(|steps| self.trace_path(steps));
            }
            if is_pop {
                self.pop_step(side);
            } else {
                self.queue_edges(side, actions[1 - side].radius);
                self.record_work(side, work);
            }
            actions[side] = self.find_next_action(side);
        }
    }

    fn record_work(&mut self, side: usize, work: usize) {
        self.sides[side].work += work;
        self.unjoined_work = self.unjoined_work.map(|past_work| past_work + work);
    }

    fn find_next_action(&mut self, side: usize) -> NextAction {
        let Buffers { bits, queues, .. } = &mut *self.buffers;
        let is_settled = |(index, bit): (usize, u64)| bits[index].settled[side] & bit != 0;
        while queues[side].peek().is_some_and(|Reverse(queued)| is_settled(locate_bit(queued.step.node))) {
            queues[side].pop();
        }
        let unqueued_node = self.sides[side].settled_nodes.get(self.sides[side].queued_count);
        let radius = self.bound_unqueued_edges(side);
        match self.buffers.queues[side]
            .peek()
            .map(|Reverse(queued)| (f32::from_bits(queued.distance_bits), queued.step.node))
        {
            Some((distance, node)) if distance <= radius => {
                let neighbors = self.scorer.graph.get_neighbors(node);
                prefetch_neighbors(neighbors);
                NextAction { radius: distance, work: SETTLE_WORK + neighbors.len(), is_pop: true }
            }
            _ => {
                let is_source = side == 0 && self.sides[side].queued_count == 0;
                let edge_work = if is_source { QUEUE_FIRST_HOP_WORK } else { QUEUE_EDGE_WORK };
                let work = edge_work * unqueued_node.map_or(0, |node| node.adjacency.neighbors.len());
                NextAction { radius, work, is_pop: false }
            }
        }
    }

    /// Settles the nearest queued step, unless its penalty makes it another's turn.
    fn pop_step(&mut self, side: usize) {
        let Some(Reverse(QueuedStep { distance_bits, has_penalty, step })) = self.buffers.queues[side].pop() else {
            return;
        };
        let distance = f32::from_bits(distance_bits) + if has_penalty { 0.0 } else { self.compute_penalty(side, step) };
        let queued = Reverse(QueuedStep { distance_bits: distance.to_bits(), has_penalty: true, step });
        if distance <= self.bound_unqueued_edges(side)
            && self.buffers.queues[side].peek() <= Some(&queued)
            && distance < self.best_cost
        {
            self.settle_node(side, step, distance);
        } else if distance < self.best_cost {
            self.buffers.queues[side].push(queued);
        }
    }

    /// Returns a lower bound on the distance after any edge that is not queued.
    fn bound_unqueued_edges(&self, side: usize) -> f32 {
        let Side { settled_nodes, queued_count, .. } = &self.sides[side];
        settled_nodes.get(*queued_count).map_or(f32::INFINITY, |node| node.distance + self.scorer.model.hop_cost)
    }

    fn settle_node(&mut self, side: usize, Step { node, parent_index, .. }: Step, distance: f32) {
        let (adjacency, bits) = (self.scorer.graph.get_adjacency(node), &mut self.buffers.bits[..]);
        let (index, bit) = locate_bit(node);
        bits[index].settled[side] |= bit;
        let (side, mut met_bits) = (side & 1, 0);
        for &neighbor in adjacency.neighbors {
            let (index, bit) = locate_bit(neighbor);
            let NodeBits { marked, unjoined, .. } = &mut bits[index];
            marked[side] |= bit;
            *unjoined |= marked[1 - side] & bit;
            met_bits |= marked[1 - side] & bit;
        }
        self.marked_count += adjacency.neighbors.len();
        self.record_work(side, SETTLE_WORK + adjacency.neighbors.len());
        self.unjoined_work = self.unjoined_work.or((met_bits != 0).then_some(0));
        self.sides[side].settled_nodes.push(SettledNode { node, parent_index, distance, adjacency });
    }

    /// Queues the useful edges of the nearest settled node that has none queued.
    fn queue_edges(&mut self, side: usize, opposite_radius: f32) {
        let &EdgeScorer { model, filter, endpoints: [source, _], .. } = self.scorer;
        let parent_index = self.sides[side].queued_count;
        let parent = &self.sides[side].settled_nodes[parent_index];
        let max_distance = self.best_cost - opposite_radius - model.hop_cost;
        let edges = parent.get_costs(side).iter().zip(0..).filter(|(edge, _)| filter.accepts_edge(edge));
        let Buffers { bits, queues, .. } = &mut *self.buffers;
        queues[side].extend(edges.filter_map(|(edge, edge_index)| {
            let (node, (index, bit)) = (edge.neighbor, locate_bit(edge.neighbor));
            let distance = parent.distance + model.compute_cost(edge, [parent.node, node][side] == source);
            let step = Step { node, parent_index: parent_index as u32, edge_index };
            (distance < max_distance && bits[index].settled[side] & bit == 0).then_some(Reverse(QueuedStep {
                distance_bits: distance.to_bits(),
                has_penalty: false,
                step,
            }))
        }));
        self.sides[side].queued_count += 1;
    }

    /// Counts the paths through the unjoined nodes.
    fn join_sides(&mut self) {
        if self.select_candidates() {
            self.join_candidates();
        }
        self.buffers.bits.iter_mut().for_each(|bits| (bits.unjoined, bits.candidates) = (0, 0));
        (self.unjoined_work, self.join_count) = (None, self.join_count + 1);
    }

    /// On a cheaper path, the parent of a node is near its origin on at least one side. Returns whether any node has such a parent.
    fn select_candidates(&mut self) -> bool {
        let (bits, hop_cost, mut candidate_bits) = (&mut self.buffers.bits[..], self.scorer.model.hop_cost, 0);
        let is_near = |parent: &&SettledNode| 2.0 * (parent.distance + hop_cost) < self.best_cost;
        let near_parents = self.sides.iter().flat_map(|side| side.settled_nodes.iter().take_while(is_near));
        for nodes in near_parents.map(|parent| parent.adjacency.neighbors).chain([&self.scorer.endpoints[..]]) {
            for (index, bit) in nodes.iter().copied().map(locate_bit) {
                let NodeBits { unjoined, candidates, .. } = &mut bits[index];
                *candidates |= *unjoined & bit;
                candidate_bits |= *candidates;
            }
        }
        candidate_bits != 0
    }

    fn join_candidates(&mut self) {
        let mut meetings = std::mem::take(&mut self.buffers.meetings);
        for (side, steps) in meetings.iter_mut().enumerate() {
            self.list_meetings(side, steps);
        }
        let [forward_groups, backward_groups] =
            [0, 1].map(|side| meetings[side].chunk_by(|first, second| first.node == second.node));
        // Both sides have marked each candidate, so they have the same groups.
        let groups = forward_groups.zip(backward_groups).map(<[_; 2]>::from);
        for group in groups.clone() {
            if self.bound_distance(0, group[0][0]) + self.bound_distance(1, group[1][0]) < self.best_cost {
                (0..2).filter_map(|side| self.find_edge(side, group[side][0])).for_each(prefetch_value);
            }
        }
        for group in groups {
            self.join_steps(group);
        }
        self.buffers.meetings = meetings;
    }

    /// Sets `steps` to those of `side` into the candidates, sorted by node and then by the distance of the parent.
    fn list_meetings(&self, side: usize, steps: &mut Vec<Step>) {
        let (bits, origin) = (&self.buffers.bits[..], self.scorer.endpoints[side]);
        let is_candidate = |(index, bit): (usize, u64)| bits[index].candidates & bit != 0;
        steps.clear();
        steps.extend(is_candidate(locate_bit(origin)).then_some(Step {
            node: origin,
            parent_index: 0,
            edge_index: NO_EDGE,
        }));
        for (parent, parent_index) in self.sides[side].settled_nodes.iter().zip(0..) {
            // Without a branch for each neighbor.
            for (chunk_index, nodes) in parent.adjacency.neighbors.chunks(64).enumerate() {
                let add_bit = |mask: u64, node: &u32| mask << 1 | u64::from(is_candidate(locate_bit(*node)));
                let mut mask = nodes.iter().rev().fold(0, add_bit);
                while mask != 0 {
                    let offset = mask.trailing_zeros();
                    let (node, edge_index) = (nodes[offset as usize], 64 * chunk_index as u32 + offset);
                    steps.extend((node != origin).then_some(Step { node, parent_index, edge_index }));
                    mask &= mask - 1;
                }
            }
        }
        steps.sort_unstable_by_key(|step| u64::from(step.node) << 32 | u64::from(step.parent_index));
    }

    /// Counts the cheapest path through one node, into which each side has the steps of `group`.
    fn join_steps(&mut self, group: [&[Step]; 2]) {
        let mut distances = [0, 1].map(|side| self.bound_distance(side, group[side][0]));
        let mut best_steps = [group[0][0], group[1][0]];
        // The first pass raises the bounds without the penalties.
        for (side, has_penalty) in [(0, false), (1, false), (1, true), (0, true)] {
            let (opposite_distance, mut min_distance) = (distances[1 - side], f32::INFINITY);
            for &step in group[side] {
                let is_useful =
                    |distance: f32| distance < min_distance && distance + opposite_distance < self.best_cost;
                if !is_useful(self.bound_distance(side, step)) {
                    break;
                }
                let mut distance = self.compute_distance(side, step);
                if has_penalty && is_useful(distance) {
                    distance += self.compute_penalty(side, step);
                }
                if is_useful(distance) {
                    (min_distance, best_steps[side]) = (distance, step);
                }
            }
            if min_distance == f32::INFINITY {
                return;
            }
            distances[side] = min_distance;
        }
        (self.best_cost, self.best_steps) = (distances[0] + distances[1], Some(best_steps));
    }

    fn get_parent(&self, side: usize, step: Step) -> &SettledNode<'_> {
        &self.sides[side].settled_nodes[step.parent_index as usize]
    }

    /// Returns `None` for the origin.
    fn find_edge(&self, side: usize, step: Step) -> Option<&EdgeCost> {
        self.get_parent(side, step).get_costs(side).get(step.edge_index as usize)
    }

    /// Returns a lower bound on `compute_distance`, without reading the edge.
    fn bound_distance(&self, side: usize, step: Step) -> f32 {
        if step.edge_index == NO_EDGE { 0.0 } else { self.get_parent(side, step).distance + self.scorer.model.hop_cost }
    }

    /// Returns the distance after `step`, without its penalty.
    fn compute_distance(&self, side: usize, step: Step) -> f32 {
        let (&EdgeScorer { model, filter, endpoints, .. }, parent) = (self.scorer, self.get_parent(side, step));
        self.find_edge(side, step).map_or(0.0, |edge| match filter.accepts_edge(edge) {
            true => parent.distance + model.compute_cost(edge, [parent.node, step.node][side] == endpoints[0]),
            false => f32::INFINITY,
        })
    }

    fn compute_penalty(&self, side: usize, step: Step) -> f32 {
        let parent = self.get_parent(side, step);
        let Some(edge) = parent.adjacency.edges.get(step.edge_index as usize) else { return 0.0 };
        let (payer, payee) = if side == 0 { (parent.node, step.node) } else { (step.node, parent.node) };
        self.scorer.model.hop_cost * self.scorer.get_penalty(payer, payee, || Scid(edge.scid))
    }

    fn trace_path(&self, steps: [Step; 2]) -> Vec<u32> {
        let [forward_nodes, backward_nodes] = [0, 1].map(|side| {
            let settled_nodes = &self.sides[side].settled_nodes;
            let first_index = (steps[side].edge_index != NO_EDGE).then_some(steps[side].parent_index as usize);
            let find_parent = |index: &usize| (*index > 0).then(|| settled_nodes[*index].parent_index as usize);
            std::iter::successors(first_index, find_parent).map(|index| settled_nodes[index].node)
        });
        let mut nodes = Vec::with_capacity(8);
        nodes.extend(forward_nodes);
        nodes.reverse();
        for node in std::iter::once(steps[0].node).chain(backward_nodes) {
            // Rounding can hide the cost of a cycle beside an enormous fee.
            nodes.truncate(nodes.iter().position(|other| *other == node).unwrap_or(nodes.len()));
            nodes.push(node);
        }
        nodes
    }
}
