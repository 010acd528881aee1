//! Bidirectional Dijkstra search over the approximate edges. It knows no limit on a whole route.

use crate::{
    frontier::{Expansion, Frontiers, PathEdge},
    scorer::EdgeScorer,
};

/// Returns the nodes of the cheapest path from the source to the target, which must differ.
pub(crate) fn find_fast_path(scorer: &EdgeScorer) -> Option<Vec<u32>> {
    let &EdgeScorer { graph, model, endpoints: endpoints @ [source, _], filter, .. } = scorer;
    let hop_cost = model.hop_cost;
    Frontiers::run_search(graph, endpoints, |frontiers| {
        let (mut best_cost, mut meeting_node) = (f32::INFINITY, None);
        // A path through a node that both sides have reached is already counted, so any other path has at least one edge
        // between the two frontiers.
        while let Some(expansion) = frontiers.expand_node(graph, |radii| radii + hop_cost >= best_cost) {
            let Expansion { frontier, opposite, is_forward, node, distance, opposite_radius, edges } = expansion;
            for (edge_index, edge) in edges.iter().enumerate() {
                let neighbor = edge.neighbor as usize;
                let remaining_cost = opposite.distances[neighbor].min(opposite_radius + hop_cost);
                let is_useful = |cost: f32| cost + remaining_cost < best_cost && cost < frontier.distances[neighbor];
                if !is_useful(distance + hop_cost) {
                    continue;
                }
                let path_edge = PathEdge::new(is_forward, node, edge.neighbor, edge_index);
                let mut cost = distance + model.compute_cost(edge, path_edge.payer == source);
                if !is_useful(cost) || !filter.accepts_edge(edge) {
                    continue;
                }
                cost += hop_cost * scorer.get_penalty(path_edge.payer, path_edge.payee, || path_edge.get_scid(graph));
                if !is_useful(cost) {
                    continue;
                }
                frontier.reach_node(edge.neighbor, node, cost);
                if cost + opposite.distances[neighbor] < best_cost {
                    (best_cost, meeting_node) = (cost + opposite.distances[neighbor], Some(edge.neighbor));
                }
            }
        }
        Some(frontiers.trace_path(meeting_node?))
    })
}
