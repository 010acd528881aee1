//! An exhaustive model check of one payment over the route A-B-C-D. docs/model-check.md states its scope and results.
//!
//! `node` restates the rules of the `switch` crate under the names of the functions that implement them. Payouts come
//! from the ledger's own `compute_payouts`.

mod actions;
mod fingerprint;
mod node;
mod payout;
mod properties;
mod rules;
mod state;

pub use actions::{Action, Step};
pub use fingerprint::SearchState;
pub use rules::Rule;
pub use state::NODE_COUNT;
use stateright::{Checker, HasDiscoveries, Model, Property};

#[derive(Clone, Copy, Debug)]
pub struct RouteModel {
    /// The index of the node that follows no rule.
    pub cheater: Option<usize>,
    /// The rule that honest nodes or the ledger omit, to show that the check detects its absence.
    pub removed_rule: Option<Rule>,
    /// How many of the three channels may be force-closed in one execution.
    pub max_close_count: usize,
}

#[derive(Debug)]
pub struct CheckResult {
    pub state_count: usize,
    /// Each violated property with a shortest counterexample. The search stops at the first.
    pub violations: Vec<(&'static str, Vec<Action>)>,
    /// The situations that the model should reach and did not.
    pub unreached: Vec<&'static str>,
}

impl RouteModel {
    /// Returns the full protocol, in which every channel may close.
    pub fn new(cheater: Option<usize>) -> Self {
        Self { cheater, removed_rule: None, max_close_count: state::CHANNEL_COUNT }
    }

    pub fn run_check(self) -> CheckResult {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let safety_names = self.list_safety_properties().into_iter().map(|property| property.name);
        let coverage_names = self.list_coverage_properties().into_iter().map(|property| property.name);
        let mut discoveries = checker.discoveries();
        CheckResult {
            state_count: checker.unique_state_count(),
            violations: safety_names
                .filter_map(|name| Some((name, discoveries.remove(name)?.into_actions())))
                .collect(),
            unreached: coverage_names.filter(|name| !discoveries.contains_key(name)).collect(),
        }
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn is_honest(&self, node_index: usize) -> bool {
        self.cheater != Some(node_index)
    }
}

impl Model for RouteModel {
    type State = SearchState;
    type Action = Action;

    fn init_states(&self) -> Vec<SearchState> {
        vec![SearchState(state::State::new(self))]
    }

    fn actions(&self, SearchState(state): &SearchState, actions: &mut Vec<Action>) {
        self.list_guaranteed_actions(state, actions);
        self.list_optional_actions(state, actions);
    }

    fn next_state(&self, SearchState(state): &SearchState, action: Action) -> Option<SearchState> {
        Some(self.apply_action(state, action)).filter(|next_state| next_state != state).map(SearchState)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        self.list_safety_properties().into_iter().chain(self.list_coverage_properties()).collect()
    }
}
