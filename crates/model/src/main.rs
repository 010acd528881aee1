//! Runs the full model check, then removes each rule in turn and prints the counterexample.

use std::process::ExitCode;

use sablewire_model::{NODE_COUNT, RouteModel, Rule};

fn main() -> ExitCode {
    let mut is_success = true;
    for cheater in (0..NODE_COUNT).map(Some).chain([None]) {
        let result = RouteModel::new(cheater).run_check();
        is_success &= result.violations.is_empty() && result.unreached.is_empty();
        println!("cheater {cheater:?}: {result:?}");
    }
    for rule in Rule::ALL {
        let violations = rule.build_model_without().run_check().violations;
        is_success &= !violations.is_empty();
        println!("without {rule:?}: {:?}", violations.first());
    }
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
