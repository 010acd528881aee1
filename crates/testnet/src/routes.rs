//! The routes that senders choose on a scenario's initial graph.

use std::sync::Arc;

use sablewire_admission::PolicyKind;
use sablewire_proto::{NodeId, Timestamp, crypto::Keys};
use sablewire_routing::{Graph, RouteHop, RouteQuery, Router};
use sablewire_scenario::{NetworkPlan, Payment, Scenario};

pub struct ScenarioRouter {
    pub node_ids: Vec<NodeId>,
    router: Router,
}

impl ScenarioRouter {
    pub fn new(scenario: &Scenario) -> Self {
        let plan = NetworkPlan::new(scenario, PolicyKind::default(), Keys::from_seed, |_| String::new());
        let router = Router::new(Arc::new(Graph::from_snapshot(&plan.build_graph_snapshot())));
        Self { node_ids: plan.node_ids, router }
    }

    /// Ignores `payment.route`.
    pub fn find_route(&mut self, payment: &Payment) -> Option<Vec<RouteHop>> {
        self.router.find_route(&RouteQuery {
            source: self.node_ids[payment.sender as usize],
            target: self.node_ids[payment.receiver as usize],
            amount: payment.amount_msat,
            now: Timestamp(0),
            hop_weight: 1.0,
            excluded_channels: &[],
            is_first_hop_usable: &|_| true,
        })
    }
}
