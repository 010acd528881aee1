use sablewire_model::{NODE_COUNT, RouteModel, Rule};

/// The binary also lets every channel close, which takes minutes without optimization.
#[test]
fn properties_hold_on_open_channels_without_a_cheater_and_with_one_at_each_position() {
    for cheater in (0..NODE_COUNT).map(Some).chain([None]) {
        let result = RouteModel { max_close_count: 0, ..RouteModel::new(cheater) }.run_check();
        assert_eq!(result.violations, [], "cheater {cheater:?}");
        assert_eq!(result.unreached, ["a closing channel pays a registered HTLC"], "cheater {cheater:?}");
    }
}

#[test]
fn properties_hold_with_a_cheating_forwarder_and_one_close() {
    let result = RouteModel { max_close_count: 1, ..RouteModel::new(Some(2)) }.run_check();
    assert!(result.violations.is_empty() && result.unreached.is_empty(), "{result:?}");
}

#[test]
fn removing_any_rule_violates_a_property() {
    for rule in Rule::ALL {
        assert!(!rule.build_model_without().run_check().violations.is_empty(), "{rule:?}");
    }
}
