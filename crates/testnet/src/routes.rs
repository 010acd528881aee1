//! The routes that senders choose on a scenario's initial graph.

use std::sync::Arc;

use sablewire_admission::PolicyKind;
use sablewire_proto::{NodeId, crypto::Keys};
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
        let [source, target] = [payment.sender, payment.receiver].map(|node| self.node_ids[node as usize]);
        self.router.find_route(&RouteQuery::new(source, target, payment.amount_msat)).ok()
    }
}
