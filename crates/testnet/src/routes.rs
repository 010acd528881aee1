//! The routes that senders choose on a scenario's initial graph.

use std::{collections::HashMap, sync::Arc};

use sablewire_admission::PolicyKind;
use sablewire_proto::{Msat, NodeId, Timestamp, crypto::Keys};
use sablewire_routing::{Graph, RouteHop, RouteQuery, Router};
use sablewire_scenario::{NetworkPlan, NodeIndex, Payment, Scenario};

pub struct ScenarioRouter {
    pub node_ids: Vec<NodeId>,
    /// The fee limit of every search.
    pub max_fee: Msat,
    graph: Arc<Graph>,
    routers: HashMap<NodeIndex, Router>,
}

impl ScenarioRouter {
    pub fn new(scenario: &Scenario) -> Self {
        let plan = NetworkPlan::new(scenario, PolicyKind::default(), Keys::from_seed, |_| String::new());
        let graph = Arc::new(Graph::from_snapshot(&plan.build_graph_snapshot()));
        Self { node_ids: plan.node_ids, max_fee: Msat(u64::MAX), graph, routers: HashMap::new() }
    }

    /// Ignores `payment.route`.
    pub fn find_route(&mut self, payment: &Payment) -> Option<Vec<RouteHop>> {
        let [source, target] = [payment.sender, payment.receiver].map(|node| self.node_ids[node as usize]);
        let query = RouteQuery {
            now: Timestamp(payment.time_ms),
            max_fee: self.max_fee,
            ..RouteQuery::new(source, target, payment.amount_msat)
        };
        self.routers.entry(payment.sender).or_insert_with(|| Router::new(self.graph.clone())).find_route(&query).ok()
    }
}
