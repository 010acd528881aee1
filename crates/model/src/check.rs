//! Runs `stateright` on a model, and compares the outcome with the expected one.

use std::{fmt, hash::Hash};

use stateright::{Checker, CheckerBuilder, Expectation, HasDiscoveries, Model};

/// A model with fixed bounds. `Display` gives its name.
pub trait Check: fmt::Display {
    /// Finds a shortest counterexample if `thread_count` is 1, and a short one otherwise.
    fn search_breadth_first(&self, thread_count: usize) -> CheckResult;

    /// Usually finds a counterexample after fewer states, but a longer one.
    fn search_depth_first(&self) -> CheckResult;
}

pub(crate) trait Specification:
    Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + PartialEq>
    + Clone
    + fmt::Display
    + Send
    + Sync
    + 'static
{
    /// Returns whether a rule is removed, so that a violation is expected.
    fn is_mutant(&self) -> bool;

    fn describe_action(&self, action: Self::Action) -> String;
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

impl<M: Specification> Check for M {
    fn search_breadth_first(&self, thread_count: usize) -> CheckResult {
        collect_result(self, create_builder(self).threads(thread_count).spawn_bfs().join())
    }

    fn search_depth_first(&self) -> CheckResult {
        collect_result(self, create_builder(self).spawn_dfs().join())
    }
}

fn create_builder<M: Specification>(model: &M) -> CheckerBuilder<M> {
    model.clone().checker().finish_when(HasDiscoveries::AnyFailures)
}

fn collect_result<M: Specification>(model: &M, checker: impl Checker<M>) -> CheckResult {
    let mut discoveries = checker.discoveries();
    let (mut violations, mut unreached_situations) = (Vec::new(), Vec::new());
    for property in model.properties() {
        match (property.expectation, discoveries.remove(property.name)) {
            (Expectation::Always, Some(path)) => {
                let trace = path.into_actions().into_iter().map(|action| model.describe_action(action)).collect();
                violations.push(Violation { property: property.name, trace });
            }
            (Expectation::Sometimes, None) => unreached_situations.push(property.name),
            _ => {}
        }
    }
    let is_expected = if model.is_mutant() {
        !violations.is_empty()
    } else {
        violations.is_empty() && unreached_situations.is_empty()
    };
    CheckResult { is_expected, state_count: checker.unique_state_count(), violations, unreached_situations }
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
