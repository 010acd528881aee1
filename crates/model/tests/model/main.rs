use sablewire_model::{list_mutants, list_quick_checks};

/// The binary also runs the larger configurations, which take too long without optimization.
#[test]
fn properties_hold_and_situations_are_reached() {
    for check in list_quick_checks() {
        let result = check.search_breadth_first(1);
        assert!(result.is_expected, "{check}: {result}");
    }
}

#[test]
fn removing_any_rule_violates_a_property() {
    for check in list_mutants() {
        let result = check.search_depth_first();
        assert!(!result.violations.is_empty(), "{check}: {result} and no violation");
    }
}
