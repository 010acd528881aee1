//! Measures how many of the payments that any split can carry are delivered, on a topology with hidden balances.
//!
//! Usage: `delivery TOPOLOGY_FILE [PAYMENT_COUNT] [SEED] [MAX_PARTS] [MAX_ATTEMPTS]`

mod harness;
mod network;

use std::{error::Error, sync::Arc};

use harness::{FINAL_EXPIRY_TICKS, MAX_EXPIRY_TICKS, Part, Planner, Request};
use sablewire_proto::{Msat, NodeId, Scid, Timestamp, graph::GraphSnapshot};
use sablewire_routing::{AttemptKind, AttemptOutcome, ExpiryLimits, Graph, RouteHop, RouteQuery, Router};

struct SablewirePlanner {
    snapshot: GraphSnapshot,
    graph: Arc<Graph>,
    router: Router,
    /// The hops and the delivered amount of each part.
    parts: Vec<(Vec<(Scid, NodeId)>, Msat)>,
}

impl Planner for SablewirePlanner {
    fn new(snapshot: &GraphSnapshot) -> Self {
        let graph = Arc::new(Graph::from_snapshot(snapshot));
        Self { snapshot: snapshot.clone(), router: Router::new(graph.clone()), graph, parts: Vec::new() }
    }

    fn reset_history(&mut self) {
        (self.router, self.parts) = (Router::new(self.graph.clone()), Vec::new());
    }

    fn plan_parts(&mut self, request: &Request) -> Vec<Part> {
        let [source, target] = [request.source, request.target].map(|index| self.snapshot.nodes[index].node_id);
        let final_ticks = FINAL_EXPIRY_TICKS.into();
        let query = RouteQuery {
            now: Timestamp(request.now_ms),
            max_fee: Msat(request.max_fee),
            expiry: ExpiryLimits { final_ticks, min_final_ticks: final_ticks, max_ticks: MAX_EXPIRY_TICKS.into() },
            kind: if request.attempt_index == 0 { AttemptKind::First } else { AttemptKind::Retry },
            get_spendable_balance: &|scid| {
                let index = request.balances.binary_search_by_key(&scid.0, |(direction, _)| *direction as u64 / 2);
                Some(Msat(request.balances[index.ok()?].1))
            },
            pending_amount: Msat(request.pending_amount),
            ..RouteQuery::new(source, target, Msat(request.amount))
        };
        let routes = self.router.plan_payment(&query, request.max_part_count).map_or(Vec::new(), |plan| plan.routes);
        for route in &routes {
            let hops: Vec<_> = route.iter().map(|hop| (hop.scid, hop.payee)).collect();
            let amount = route[route.len() - 1].htlc.amount;
            self.router.start_attempt(query.now, self.parts.len() as u64, source, &hops, amount);
            self.parts.push((hops, amount));
        }
        let convert_hop = |hop: &RouteHop| {
            let index = hop.scid.0 as usize;
            (2 * index + usize::from(self.snapshot.channels[index].nodes[0] == hop.payee), hop.htlc.amount.0)
        };
        routes.iter().map(|route| route.iter().map(convert_hop).collect()).collect()
    }

    fn finish_part(&mut self, now_ms: u64, part_index: usize, failed_hop: Option<usize>, is_settled: bool) {
        let (hops, amount) = &self.parts[part_index];
        let outcome = match failed_hop {
            Some(hop_index) => AttemptOutcome::InsufficientBalance { hop_index },
            None if is_settled => AttemptOutcome::Settled,
            None => AttemptOutcome::Failed { hop_count: hops.len() },
        };
        self.router.finish_attempt(part_index as u64);
        self.router.record_attempt(Timestamp(now_ms), hops, *amount, outcome);
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    harness::run_benchmark::<SablewirePlanner>()
}
