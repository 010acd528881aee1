//! Funded jams that once took customers in good standing under 90%.

use sablewire_admission::AdmissionConfig;
use sablewire_adversary::{Environment, Graph, list_cases};

#[test]
fn customers_keep_their_payments_in_funded_liquidity_jams_at_long_ticks() {
    let environment = Environment::new(&Graph::HubHeavy, 1).unwrap();
    for mut case in list_cases().into_iter().filter(|case| case.name == "staged-liquidity-1x") {
        case.workload.tick_ms = Some(1000);
        let retention = case.measure_policy(&environment, &AdmissionConfig::default()).unwrap().good_standing_retention;
        assert!(retention >= Some(0.9), "{}: retention {retention:?}", case.name);
    }
}
