mod funded_jams;
mod liquidity_reserve;

use sablewire_admission::{AdmissionConfig, PolicyKind};
use sablewire_adversary::{Environment, Graph, Suite, list_cases};
use sablewire_scenario::{Scenario, Topology};

#[test]
fn every_case_exports_as_a_valid_scenario() {
    let (environment, directory) = (Environment::new(&Graph::Bridged, 1).unwrap(), tempfile::tempdir().unwrap());
    for case in list_cases() {
        let environment = case.build_environment(&environment).unwrap();
        let (scenario, group_indices) = case.build_scenario(&environment);
        assert!(scenario.payments.starts_with(&environment.scenario.payments), "{}", case.name);
        assert_eq!(group_indices.is_empty(), case.group.is_none(), "{}", case.name);
        scenario.write(directory.path()).unwrap();
        let loaded = Scenario::read(directory.path()).unwrap_or_else(|error| panic!("{}: {error}", case.name));
        assert!(loaded.find_victims() == scenario.find_victims(), "{}", case.name);
    }
}

#[test]
fn prepaid_slow_jam_breaks_the_control_and_not_the_default_policy() {
    let suite = Suite {
        environments: vec![Environment::new(&Graph::HubHeavy, 1).unwrap()],
        configs: [PolicyKind::None, PolicyKind::Headroom]
            .map(|policy| AdmissionConfig { policy, ..Default::default() })
            .into(),
        cases: list_cases().into_iter().filter(|case| case.name == "slow-jam-1x").collect(),
        budgets: Vec::new(),
        search_step_count: 1,
        thread_count: 2,
    };
    let results = suite.run_jobs(|_, _| {}).unwrap();
    let (undefended, defended) = (&results.rows[0], &results.rows[1]);
    assert!(undefended.measurement.victim_retention.unwrap() < 0.5, "{undefended:?}");
    assert!(defended.measurement.victim_retention.unwrap() >= 0.99, "{defended:?}");
    assert!(defended.measurement.good_standing_retention.unwrap() >= 0.99, "{defended:?}");
    assert_eq!(undefended.measurement.good_standing_retention, None, "`none` gives no peer a standing");
    assert!((0.95..=1.0).contains(&defended.measurement.spent_budget), "{defended:?}");
    assert_eq!(results.find_breaking_row(PolicyKind::None, "hub-heavy"), Some(undefended));
    assert_eq!(results.find_breaking_row(PolicyKind::Headroom, "hub-heavy"), None);

    let directory = tempfile::tempdir().unwrap();
    results.write_files(directory.path()).unwrap();
    assert_eq!(std::fs::read_to_string(directory.path().join("attacks.csv")).unwrap().lines().count(), 3);
}

#[test]
fn topology_without_a_forwarder_is_refused() {
    let graph = Graph::Given { name: "empty".to_owned(), topology: Topology::default() };
    assert!(Environment::new(&graph, 1).is_err_and(|error| error.to_string().contains("\"empty\"")));
}
