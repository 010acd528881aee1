//! Runs `stateright` on one configuration.

use std::fmt;

use stateright::{Checker, CheckerBuilder, Expectation, HasDiscoveries, Model, Property};

use crate::{actions::Action, configuration::Configuration, situations::Situation, state::State};

#[derive(Clone, Debug)]
pub struct Check {
    pub configuration: Configuration,
    /// What some execution must reach.
    pub situations: Vec<Situation>,
}

#[derive(Debug)]
pub struct Violation {
    pub property: &'static str,
    /// The steps of a counterexample.
    pub trace: Vec<String>,
}

#[derive(Debug)]
pub struct CheckResult {
    /// A check without a rule has found a violation. Any other has found none, and has reached its situations.
    pub is_expected: bool,
    pub state_count: usize,
    /// The search stops soon after the first.
    pub violations: Vec<Violation>,
    pub unreached_situations: Vec<&'static str>,
}

type Condition = fn(&Check, &State) -> bool;

/// A `Property` takes a function pointer, which cannot capture the index of a situation.
const SITUATION_CONDITIONS: [Condition; 8] = [
    is_reached::<0>,
    is_reached::<1>,
    is_reached::<2>,
    is_reached::<3>,
    is_reached::<4>,
    is_reached::<5>,
    is_reached::<6>,
    is_reached::<7>,
];

fn is_reached<const INDEX: usize>(Check { configuration, situations }: &Check, state: &State) -> bool {
    (0..configuration.hops.len()).any(|hop| (situations[INDEX].matches_hop)(configuration, state, hop))
}

impl Check {
    pub fn new(configuration: Configuration, situations: &[Situation]) -> Self {
        let limit = SITUATION_CONDITIONS.len();
        assert!(
            situations.len() <= limit,
            "{configuration} has {} situations, and the limit is {limit}",
            situations.len()
        );
        Self { configuration, situations: situations.to_vec() }
    }

    /// Finds a shortest counterexample if `thread_count` is 1, and a short one otherwise.
    pub fn search_breadth_first(&self, thread_count: usize) -> CheckResult {
        self.collect_result(self.create_builder().threads(thread_count).spawn_bfs().join())
    }

    /// Usually finds a counterexample after fewer states, but a longer one.
    pub fn search_depth_first(&self) -> CheckResult {
        self.collect_result(self.create_builder().spawn_dfs().join())
    }

    fn create_builder(&self) -> CheckerBuilder<Self> {
        self.clone().checker().finish_when(HasDiscoveries::AnyFailures)
    }

    fn collect_result(&self, checker: impl Checker<Self>) -> CheckResult {
        let mut discoveries = checker.discoveries();
        let (mut violations, mut unreached_situations) = (Vec::new(), Vec::new());
        for Property { name, expectation, .. } in self.properties() {
            match (expectation, discoveries.remove(name)) {
                (Expectation::Always, Some(path)) => {
                    let actions = path.into_actions().into_iter();
                    let trace = actions.map(|action| self.configuration.describe_action(action)).collect();
                    violations.push(Violation { property: name, trace });
                }
                (Expectation::Sometimes, None) => unreached_situations.push(name),
                _ => {}
            }
        }
        let is_expected =
            unreached_situations.is_empty() && violations.is_empty() == self.configuration.removed_rule.is_none();
        CheckResult { is_expected, state_count: checker.unique_state_count(), violations, unreached_situations }
    }

    fn holds_if_quiescent(&self, state: &State, condition: fn(&Configuration, &State) -> bool) -> bool {
        let configuration = &self.configuration;
        state.tick < configuration.last_tick || condition(configuration, state) || !configuration.is_quiescent(state)
    }
}

impl Model for Check {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.configuration.create_initial_state()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.configuration.visit_actions(state, &mut |_, action| actions.push(action));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let next = self.configuration.apply_action(state, action);
        if next == *state { None } else { Some(next) }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always("no honest node loses funds", |check, state| {
                check.holds_if_quiescent(state, Configuration::are_funds_safe)
            }),
            Property::<Self>::always("statuses are true", |check, state| {
                check.holds_if_quiescent(state, Configuration::are_statuses_true)
            }),
            Property::<Self>::always("honest channels drain", |check, state| {
                check.holds_if_quiescent(state, Configuration::are_channels_drained)
            }),
        ];
        if self.configuration.cheater.is_none() {
            properties.extend([
                Property::<Self>::always("every hop or none", |check, state| {
                    check.holds_if_quiescent(state, Configuration::is_every_hop_or_none_paid)
                }),
                Property::<Self>::always("one payer at most", |check, state| {
                    check.holds_if_quiescent(state, Configuration::is_invoice_paid_once)
                }),
            ]);
        }
        let situations = self.situations.iter().zip(SITUATION_CONDITIONS);
        properties.extend(situations.map(|(situation, condition)| Property::sometimes(situation.name, condition)));
        properties
    }
}

impl fmt::Display for CheckResult {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} states", self.state_count)?;
        for Violation { property, trace } in &self.violations {
            write!(formatter, "\n  violates {property:?} in {} steps:\n    {}", trace.len(), trace.join("\n    "))?;
        }
        for name in self.unreached_situations.iter().filter(|_| self.violations.is_empty()) {
            write!(formatter, "\n  never reaches {name:?}")?;
        }
        Ok(())
    }
}
