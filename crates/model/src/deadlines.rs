//! The configurations whose locks have claim deadlines.

use crate::{
    check::Check,
    configuration::{
        Configuration,
        Rollback::{Hidden, Known},
    },
    situations::{COMMON_DEADLINE, ONE_OF_TWO_PAYMENTS, ORPHAN_PAIR, OUTCOME_UNKNOWN, PAYMENT, RETRY_AFTER_REVEAL},
    suites::check_payments,
};

fn create_route(routes: &'static str) -> Configuration {
    Configuration::new(routes).with_deadlines()
}

fn create_retry(routes: &'static str) -> Configuration {
    Configuration::new(routes).with_retry()
}

pub(crate) fn list_quick_checks() -> Vec<Box<dyn Check>> {
    vec![
        check_payments(create_route("ABC").with_crashes("B"), &[PAYMENT, COMMON_DEADLINE]),
        check_payments(create_route("ABC").with_cheater('A'), &[PAYMENT]),
        check_payments(create_route("ABC").with_cheater('B'), &[PAYMENT]),
        check_payments(create_route("ABC").with_cheater('C'), &[PAYMENT]),
        check_payments(create_route("ABC").with_rollback('B', Known), &[PAYMENT, ORPHAN_PAIR]),
        check_payments(create_route("AC+BC"), &[PAYMENT, ONE_OF_TWO_PAYMENTS]),
        check_payments(create_retry("ABC+AC"), &[PAYMENT, COMMON_DEADLINE, RETRY_AFTER_REVEAL]),
    ]
}

pub(crate) fn list_full_checks() -> Vec<Box<dyn Check>> {
    let early = || Configuration::new("ABC").with_early_deadlines();
    let single_attempts = [
        early().with_crashes("ABC").with_closes(1),
        early().with_rollback('B', Known).with_other_channel(),
        early().with_rollback('C', Known).with_closes(1),
        create_route("ABC").with_crashes("B").with_closes(2).with_missed_dispute_windows(),
        create_route("ABC").with_cheater('A').with_crashes("B").with_closes(2),
        create_route("ABC").with_cheater('B').with_crashes("AC").with_closes(2),
        create_route("ABC").with_cheater('C').with_crashes("AB").with_closes(2),
        create_route("ABC").with_rollback('A', Known).with_other_channel().with_closes(1),
        create_route("ABC").with_rollback('A', Hidden).with_other_channel().with_closes(1),
        create_route("ABC").with_rollback('B', Known).with_other_channel().with_closes(1),
        create_route("ABC").with_rollback('B', Hidden).with_other_channel().with_closes(1),
        create_route("ABC").with_rollback('B', Known).with_two_processes(),
        create_route("ABC").with_rollback('B', Hidden).with_two_restores(),
        create_route("ABC").with_rollback('B', Known).with_unsynced_copy(),
        create_route("ABC").with_rollback('B', Known).with_closes(1).with_missed_dispute_windows().with_held_payments(),
        create_route("ABC").with_rollback('C', Hidden).with_other_channel().with_closes(1),
        create_route("ABC").with_rollback('C', Known).with_two_processes(),
        create_route("ABCD").with_crashes("BC"),
        create_route("ABCD").with_rollback('B', Known).with_other_channel(),
        create_route("ABCD").with_rollback('C', Known).with_other_channel(),
        create_route("ABCBD").with_rollback('B', Known).with_held_payments().with_eager_peers(),
        create_route("ABC+DC").with_closes(1),
        create_route("AC+BC").with_rollback('C', Known).with_other_channel(),
    ];
    let retries = [
        create_retry("ABC+AC").with_crashes("B"),
        create_retry("AB+AB").with_crashes("AB"),
        create_retry("AB+AB").with_rollback('A', Hidden),
        create_retry("ABC+AC").with_closes(1),
        create_retry("ABC+AC").with_cheater('B'),
        create_retry("ABC+AC").with_rollback('A', Known).with_two_processes(),
        create_retry("ABC+AC").with_rollback('A', Hidden),
        create_retry("ABC+AC").with_rollback('B', Known),
        create_retry("ABC+AC").with_rollback('C', Hidden),
        create_retry("ABD+ACD"),
    ];
    let restored_receivers = [
        create_retry("ABC+AC").with_rollback('C', Known),
        create_retry("AC+ABC").with_rollback('C', Known),
        create_retry("AB+AB").with_rollback('B', Known),
        create_retry("AB+AB").with_rollback('B', Known).with_two_processes(),
        create_retry("AB+AB").with_rollback('B', Known).with_closes(1),
    ];
    (single_attempts.map(|configuration| check_payments(configuration, &[PAYMENT])).into_iter())
        .chain(retries.map(|configuration| check_payments(configuration, &[PAYMENT, RETRY_AFTER_REVEAL])))
        .chain(restored_receivers.map(|configuration| check_payments(configuration, &[PAYMENT, OUTCOME_UNKNOWN])))
        .collect()
}
