//! A minimum-cost flow by successive shortest paths.
//!
//! Each path comes from a bidirectional Dijkstra search of the residual graph, so it reads only the neighbourhoods of the two
//! ends. Node potentials keep the cost of cancelling an earlier flow non-negative.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use sablewire_proto::Scid;

use crate::{
    flow_cost::{FlowCost, FlowPricer},
    frontier::{Expansion, Frontiers, PathEdge},
    graph::EdgeCost,
    knowledge::{Hop, Pair},
};

/// Bounds the time of one flow. One that needs more paths would have too many parts.
const MAX_AUGMENTATION_COUNT: usize = 96;

thread_local! {
    static NODE_TABLE: RefCell<NodeTable> = RefCell::default();
}

#[derive(Clone, Copy, Default)]
struct NodeState {
    potential: f32,
    /// The node has ever had flow, which spares the look-up in `flows` for most edges.
    has_flow: bool,
    is_changed: bool,
}

/// A buffer that a thread reuses. Resetting it takes time only for the changed nodes.
#[derive(Default)]
struct NodeTable {
    states: Vec<NodeState>,
    changed_nodes: Vec<u32>,
}

/// A way to send more from a payer to a payee: new flow on a channel, or less of its flow in the opposite direction.
#[derive(Clone, Copy)]
struct ResidualArc {
    slope: f32,
    unit_count: u32,
    /// `None` if the arc cancels flow.
    cost: Option<FlowCost>,
}

struct FlowSolver<'a, 'b> {
    pricer: &'b FlowPricer<'a>,
    /// The units on each hop that has any.
    flows: BTreeMap<Hop, (u32, FlowCost)>,
    nodes: &'b mut NodeTable,
    edge_budget: &'b Cell<usize>,
}

/// Returns the paths of a cheapest flow of all units, each with its units, or `None` if the bounds admit no such flow or the
/// searches have used up `edge_budget`.
pub(crate) fn find_flow(pricer: &FlowPricer, edge_budget: &Cell<usize>) -> Option<Vec<(Vec<Hop>, u32)>> {
    if !pricer.can_ends_carry_amount() {
        return None;
    }
    NODE_TABLE.with_borrow_mut(|nodes| {
        nodes.reset(pricer.scorer.graph.node_count());
        let mut solver = FlowSolver { pricer, flows: BTreeMap::new(), nodes, edge_budget };
        let mut remaining_count = pricer.unit_count;
        for _ in 0..MAX_AUGMENTATION_COUNT {
            let nodes = solver.find_augmenting_path()?;
            remaining_count -= solver.augment_flow(&nodes, remaining_count)?;
            if remaining_count == 0 {
                let flows = solver.flows.into_iter().map(|(hop, (unit_count, _))| (hop, unit_count));
                return Some(decompose_flow(flows.collect(), pricer.scorer.endpoints));
            }
        }
        None
    })
}

impl NodeTable {
    fn reset(&mut self, node_count: u32) {
        self.changed_nodes.drain(..).for_each(|node| self.states[node as usize] = NodeState::default());
        self.states.resize(node_count as usize, NodeState::default());
    }

    fn get_mut(&mut self, node: u32) -> &mut NodeState {
        let state = &mut self.states[node as usize];
        if !std::mem::replace(&mut state.is_changed, true) {
            self.changed_nodes.push(node);
        }
        state
    }
}

impl FlowSolver<'_, '_> {
    #[inline]
    fn find_arc(
        &self,
        pair @ (payer, payee): Pair,
        edge: &EdgeCost,
        get_scid: impl Fn() -> Scid,
    ) -> Option<ResidualArc> {
        let mut flow = 0;
        if [payer, payee].iter().all(|node| self.nodes.states[*node as usize].has_flow) {
            if let Some((reverse_flow, cost)) = self.flows.get(&((payee, payer), get_scid())) {
                let (slope, _) = cost.find_segment(reverse_flow - 1)?;
                let is_same_segment = |flow: &u32| cost.find_segment(*flow).is_some_and(|other| other.0 == slope);
                let unit_count = (0..*reverse_flow).rev().take_while(is_same_segment).count() as u32;
                return Some(ResidualArc { slope: -slope, unit_count, cost: None });
            }
            flow = self.flows.get(&(pair, get_scid())).map_or(0, |(flow, _)| *flow);
        }
        let cost = self.pricer.price_edge(pair, edge, get_scid)?;
        let (slope, end) = cost.find_segment(flow)?;
        Some(ResidualArc { slope, unit_count: end - flow, cost: Some(cost) })
    }

    /// Returns the nodes of the cheapest residual path, and updates the potentials so that its arcs cost 0.
    fn find_augmenting_path(&mut self) -> Option<Vec<u32>> {
        let scorer = &self.pricer.scorer;
        let (graph, endpoints, model) = (scorer.graph, scorer.endpoints, scorer.model);
        Frontiers::run_search(graph, endpoints, |frontiers| {
            let (mut best_cost, mut meeting_node, mut last_backward_radius) = (f32::INFINITY, None, 0.0);
            while let Some(expansion) = frontiers.expand_node(graph, |radii| radii >= best_cost) {
                let Expansion { frontier, opposite, is_forward, node, distance, opposite_radius, edges } = expansion;
                self.edge_budget.set(self.edge_budget.get().checked_sub(edges.len())?);
                last_backward_radius = if is_forward { opposite_radius } else { distance };
                let state = self.nodes.states[node as usize];
                for (edge_index, edge) in edges.iter().enumerate() {
                    let (neighbor, path_edge) =
                        (edge.neighbor as usize, PathEdge::new(is_forward, node, edge.neighbor, edge_index));
                    let (PathEdge { payer, payee, .. }, neighbor_state) = (path_edge, self.nodes.states[neighbor]);
                    let difference = state.potential - neighbor_state.potential;
                    let offset = if is_forward { difference } else { -difference };
                    let remaining_cost = opposite.distances[neighbor].min(opposite_radius);
                    let max_cost = frontier.distances[neighbor].min(best_cost - remaining_cost);
                    let is_too_dear = |min_slope: f32| distance + min_slope + offset >= max_cost;
                    // Only an arc that cancels flow can cost less than its fixed terms.
                    if !(state.has_flow && neighbor_state.has_flow)
                        && (is_too_dear(model.hop_cost)
                            || is_too_dear(
                                model.evaluate_terms(model.compute_fixed_terms(edge, payer == endpoints[0])),
                            ))
                    {
                        continue;
                    }
                    let Some(arc) = self.find_arc((payer, payee), edge, || path_edge.get_scid(graph)) else { continue };
                    // Only rounding makes a reduced cost negative.
                    let cost = distance + (arc.slope + offset).max(0.0);
                    if cost < max_cost {
                        frontier.reach_node(edge.neighbor, node, cost);
                        if cost + opposite.distances[neighbor] < best_cost {
                            (best_cost, meeting_node) = (cost + opposite.distances[neighbor], Some(edge.neighbor));
                        }
                    }
                }
            }
            let nodes = frontiers.trace_path(meeting_node?);
            // The two radii add up to `best_cost`. Within them no node was pruned, so each side's distances are exact.
            let forward_radius = frontiers.forward.get_radius().min(best_cost - last_backward_radius).max(0.0);
            let sides =
                [(&frontiers.forward, forward_radius, 1.0), (&frontiers.backward, best_cost - forward_radius, -1.0)];
            for (frontier, radius, sign) in sides {
                for (node, distance) in frontier.list_distances().filter(|(_, distance)| *distance < radius) {
                    self.nodes.get_mut(node).potential += sign * (distance - radius);
                }
            }
            Some(nodes)
        })
    }

    /// Sends as many units through `nodes` as their current slopes allow, at most `max_count`, and returns that number.
    fn augment_flow(&mut self, nodes: &[u32], max_count: u32) -> Option<u32> {
        let select_arc = |(&payer, &payee)| {
            let edges = self.pricer.scorer.graph.find_edges(payer, payee);
            let arcs = edges.filter_map(|(edge_cost, edge)| {
                Some((((payer, payee), Scid(edge.scid)), self.find_arc((payer, payee), edge_cost, || Scid(edge.scid))?))
            });
            arcs.min_by(|first, second| first.1.slope.total_cmp(&second.1.slope))
        };
        let arcs: Vec<(Hop, ResidualArc)> = nodes.iter().zip(&nodes[1..]).map(select_arc).collect::<Option<_>>()?;
        let unit_count = arcs.iter().map(|(_, arc)| arc.unit_count).fold(max_count, u32::min);
        for (hop @ ((payer, payee), scid), arc) in arcs {
            [payer, payee].into_iter().for_each(|node| self.nodes.get_mut(node).has_flow = true);
            match arc.cost {
                Some(cost) => self.flows.entry(hop).or_insert((0, cost)).0 += unit_count,
                None => {
                    let reverse_hop = ((payee, payer), scid);
                    self.flows.get_mut(&reverse_hop)?.0 -= unit_count;
                    self.flows.retain(|_, (flow, _)| *flow > 0);
                }
            }
        }
        Some(unit_count)
    }
}

/// Splits a flow into paths. Each follows the largest remaining flow, so that there are few.
fn decompose_flow(mut flows: BTreeMap<Hop, u32>, [source, target]: [u32; 2]) -> Vec<(Vec<Hop>, u32)> {
    let (mut paths, mut hops) = (Vec::new(), Vec::<Hop>::new());
    loop {
        let node = hops.last().map_or(source, |((_, payee), _)| *payee);
        let outgoing = flows.range(((node, 0), Scid(0))..=((node, u32::MAX), Scid(u64::MAX)));
        let Some((&hop @ ((_, payee), _), _)) = outgoing.filter(|(_, flow)| **flow > 0).max_by_key(|(_, flow)| **flow)
        else {
            return paths;
        };
        hops.push(hop);
        // Rounding can leave a cycle, which is dropped.
        let cycle_start = hops.iter().position(|((payer, _), _)| *payer == payee);
        if cycle_start.is_some() || payee == target {
            let path = hops.split_off(cycle_start.unwrap_or(0));
            let unit_count = path.iter().map(|hop| flows[hop]).min().expect("the path has the last hop");
            path.iter().for_each(|hop| *flows.get_mut(hop).expect("the hop was read from flows") -= unit_count);
            paths.extend(cycle_start.is_none().then_some((path, unit_count)));
        }
    }
}
