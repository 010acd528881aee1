//! The model of payments over channels, as `stateright` sees it.

use std::fmt;

use stateright::{Model, Property};

use crate::{
    check::Specification, configuration::Configuration, processes::Transition, situations::Situation, state::State,
};

#[derive(Clone, Debug)]
pub(crate) struct PaymentModel {
    configuration: Configuration,
    /// What some execution must reach.
    situations: Vec<Situation>,
}

type Condition = fn(&PaymentModel, &State) -> bool;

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

fn is_reached<const INDEX: usize>(PaymentModel { configuration, situations }: &PaymentModel, state: &State) -> bool {
    (0..configuration.hops.len()).any(|hop| (situations[INDEX].matches_hop)(configuration, state, hop))
}

impl PaymentModel {
    pub fn new(configuration: Configuration, situations: &[Situation]) -> Self {
        let limit = SITUATION_CONDITIONS.len();
        assert!(
            situations.len() <= limit,
            "{configuration} has {} situations, and the limit is {limit}",
            situations.len()
        );
        Self { configuration, situations: situations.to_vec() }
    }

    fn holds_if_quiescent(&self, state: &State, condition: fn(&Configuration, &State) -> bool) -> bool {
        let configuration = &self.configuration;
        state.tick < configuration.last_tick || condition(configuration, state) || !configuration.is_quiescent(state)
    }
}

impl Model for PaymentModel {
    type State = State;
    type Action = Transition;

    fn init_states(&self) -> Vec<State> {
        vec![self.configuration.create_initial_state()]
    }

    fn actions(&self, state: &State, transitions: &mut Vec<Transition>) {
        self.configuration.collect_transitions(state, transitions);
    }

    fn next_state(&self, state: &State, transition: Transition) -> Option<State> {
        let next = self.configuration.apply_transition(state, transition);
        if next == *state { None } else { Some(next) }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always("no honest node loses funds", |model, state| {
                model.holds_if_quiescent(state, Configuration::are_funds_safe)
            }),
            Property::<Self>::always("statuses are true", |model, state| {
                model.holds_if_quiescent(state, Configuration::are_statuses_true)
            }),
            Property::<Self>::always("honest channels drain", |model, state| {
                model.holds_if_quiescent(state, Configuration::are_channels_drained)
            }),
        ];
        if self.configuration.cheater.is_none() {
            properties.extend([
                Property::<Self>::always("every hop or none", |model, state| {
                    model.holds_if_quiescent(state, Configuration::is_every_hop_or_none_paid)
                }),
                Property::<Self>::always("one payer at most", |model, state| {
                    model.holds_if_quiescent(state, Configuration::are_invoices_paid_once)
                }),
            ]);
        }
        if self.configuration.cheater.is_none() && self.configuration.has_parts {
            properties.push(Property::<Self>::always("every part or none", |model, state| {
                model.holds_if_quiescent(state, Configuration::is_every_part_or_none_paid)
            }));
        }
        let situations = self.situations.iter().zip(SITUATION_CONDITIONS);
        properties.extend(situations.map(|(situation, condition)| Property::sometimes(situation.name, condition)));
        properties
    }
}

impl Specification for PaymentModel {
    fn is_mutant(&self) -> bool {
        self.configuration.removed_rule.is_some()
    }

    fn describe_action(&self, transition: Transition) -> String {
        self.configuration.describe_transition(transition)
    }
}

impl fmt::Display for PaymentModel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.configuration.fmt(formatter)
    }
}
