//! Excludes the nodes that lie on no route within a fee budget, before the exact search reads their policies.

use sablewire_proto::Msat;

use crate::{
    frontier::{Expansion, Frontier, Frontiers, PathEdge},
    scorer::EdgeScorer,
};

/// Exceeds the relative rounding error of a sum of `f32` fees.
const ROUNDING_MARGIN: f32 = 1e-4;

/// Returns, for each node, whether a route through it may have success fees of at most `budget`, or `None` if no route has.
/// The scorer must not enforce the channels' minimums, which an HTLC can reach through later hops' fees.
pub(crate) fn find_affordable_nodes(scorer: &EdgeScorer, budget: Msat) -> Option<Vec<bool>> {
    let &EdgeScorer { graph, model, endpoints: endpoints @ [source, _], filter, .. } = scorer;
    let budget = budget.0 as f32 * (1.0 + ROUNDING_MARGIN);
    Frontiers::run_search(graph, endpoints, |frontiers| {
        let mut has_route = false;
        while let Some(expansion) = frontiers.expand_node(graph, |radii| radii > budget) {
            let Expansion { frontier, opposite, is_forward, node, distance, opposite_radius, edges } = expansion;
            for (edge_index, edge) in edges.iter().enumerate() {
                let (neighbor, path_edge) =
                    (edge.neighbor as usize, PathEdge::new(is_forward, node, edge.neighbor, edge_index));
                // The exact proportional fee is rounded down.
                let min_fee = edge.base_fee + (edge.fee_rate * model.amount * (1.0 - ROUNDING_MARGIN) - 1.0).max(0.0);
                let fee = if path_edge.payer == source { distance } else { distance + min_fee };
                if fee + opposite.distances[neighbor].min(opposite_radius) <= budget
                    && fee < frontier.distances[neighbor]
                    && filter.accepts_edge(edge)
                    && scorer.get_penalty(path_edge.payer, path_edge.payee, || path_edge.get_scid(graph)).is_finite()
                {
                    frontier.reach_node(edge.neighbor, node, fee);
                    has_route |= fee + opposite.distances[neighbor] <= budget;
                }
            }
        }
        has_route.then(|| {
            let bounds = list_lower_bounds(&mut frontiers.forward).zip(list_lower_bounds(&mut frontiers.backward));
            bounds.map(|(fee_before, fee_after)| fee_before + fee_after <= budget).collect()
        })
    })
}

fn list_lower_bounds(frontier: &mut Frontier) -> impl Iterator<Item = f32> {
    let radius = frontier.get_radius();
    frontier.distances.iter().map(move |distance| distance.min(radius))
}
