//! The configurations that are checked. Each bounds some faults, because the product of all has too many states.

use crate::{
    carriers::CarrierModel,
    check::Check,
    configuration::{
        Configuration,
        Rollback::{Hidden, Known},
    },
    ownership::OwnershipModel,
    payments::PaymentModel,
    situations::*,
};

pub(crate) fn check_payments(configuration: Configuration, situations: &[Situation]) -> Box<dyn Check> {
    Box::new(PaymentModel::new(configuration, situations))
}

fn check_ownership(process_count: usize, max_copy_count: u8) -> Box<dyn Check> {
    Box::new(OwnershipModel { process_count, max_copy_count, removed_rule: None })
}

/// Returns the checks that an unoptimized build finishes in seconds.
pub fn list_quick_checks() -> Vec<Box<dyn Check>> {
    let route = Configuration::new;
    vec![
        check_payments(
            route("AB").with_crashes("AB").with_closes(1).with_missed_dispute_windows(),
            &[PAYMENT, TIMEOUT, LATE_SETTLE_AFTER_PAYOUT, REPEATED_SETTLE, OWED_PAYOUT],
        ),
        check_payments(
            route("ABC").with_crashes("B"),
            &[PAYMENT, TIMEOUT, SETTLE_AFTER_RELEASE, DEFERRED_ADD, LATE_SETTLE_ON_OPEN_CHANNEL],
        ),
        check_payments(route("ABC").with_closes(1), &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT]),
        check_payments(route("ABCD"), &[PAYMENT, TIMEOUT, NOTICE, LATE_SETTLE_ON_OPEN_CHANNEL]),
        check_payments(route("ABC").with_cheater('A'), &[PAYMENT, SETTLE_AFTER_RELEASE, LATE_SETTLE_ON_OPEN_CHANNEL]),
        check_payments(route("ABC").with_cheater('B'), &[PAYMENT]),
        check_payments(route("ABC").with_cheater('C'), &[PAYMENT]),
        check_payments(route("AB").with_cheater('A').with_crashes("B").with_closes(1), &[PAYMENT, OWED_PAYOUT]),
        check_payments(
            route("AB").with_cheater('B').with_crashes("A").with_closes(1),
            &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        check_payments(route("AB").with_rollback('A', Known), &[PAYMENT, OUTCOME_UNKNOWN, LOST_SETTLE_EXCEPTION]),
        check_payments(route("AB").with_rollback('B', Known), &[PAYMENT, OUTCOME_UNKNOWN, LISTED_SETTLE]),
        check_payments(route("AB").with_rollback('A', Hidden), &[PAYMENT, OUTCOME_UNKNOWN, CONTRADICTION_EXCEPTION]),
        check_payments(
            route("AB").with_rollback('B', Hidden),
            &[PAYMENT, OUTCOME_UNKNOWN, CONTRADICTION_EXCEPTION, RELEASED_CLAIM_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('B', Known),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('B', Hidden),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, DEFERRED_ADD, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(route("AC+BC"), &[PAYMENT, ONE_OF_TWO_PAYMENTS]),
        check_payments(
            route("AC+BC").with_plain_lock(),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(route("AB").with_rollback('A', Known).with_two_processes(), &[PAYMENT, SUPERSEDED_SETTLE]),
        check_payments(route("AB").with_rollback('B', Known).with_two_processes(), &[PAYMENT, SUPERSEDED_SETTLE]),
        check_payments(
            route("ABC").with_rollback('B', Known).with_two_processes().with_eager_peers(),
            &[PAYMENT, SPLIT_PEERS],
        ),
        check_payments(
            route("ABC").with_rollback('B', Hidden).with_two_restores().with_eager_peers(),
            &[PAYMENT, SECOND_RESTORE],
        ),
        check_payments(
            route("AB+BCD").with_swap().with_crashes("B").with_held_payments(),
            &[COMPLETED_SWAP, UNATTENDED_SWAP],
        ),
        check_payments(route("AB+BCD").with_swap().with_crashes("C").with_held_payments(), &[COMPLETED_SWAP]),
        check_payments(route("AB+BC").with_swap().with_cheater('C').with_crashes("B"), &[COMPLETED_SWAP]),
        check_payments(route("AB+BC").with_swap().with_rollback('B', Known).with_held_payments(), &[COMPLETED_SWAP]),
        check_payments(
            route("AB+BC").with_unregistered_swap().with_rollback('B', Known).with_held_payments(),
            &[PAYMENT, RECOVERED_SWAP_LEG],
        ),
        check_payments(
            route("AB").with_rollback('B', Known).with_closes(1).with_missed_dispute_windows(),
            &[PAYMENT, REFUND],
        ),
        check_ownership(3, 1),
        crate::reservations::create_check(),
        crate::splices::create_check(true, 1),
        crate::splices::create_check(false, 1),
        Box::new(CarrierModel { is_payer_honest: true, removed_rule: None }),
        Box::new(CarrierModel { is_payer_honest: false, removed_rule: None }),
    ]
    .into_iter()
    .chain(crate::deadlines::list_quick_checks())
    .chain(crate::parallel_channels::list_quick_checks())
    .chain(crate::watchtowers::list_quick_checks())
    .chain(crate::parts::list_quick_checks())
    .chain(crate::standby::list_quick_checks())
    .collect()
}

/// Returns the further checks of the default run.
pub fn list_full_checks() -> Vec<Box<dyn Check>> {
    let route = Configuration::new;
    vec![
        crate::splices::create_check(true, 2),
        crate::splices::create_check(false, 2),
        check_payments(
            route("ABC").with_crashes("ABC").with_closes(1),
            &[
                PAYMENT,
                TIMEOUT,
                SETTLE_AFTER_RELEASE,
                DEFERRED_ADD,
                LATE_SETTLE_ON_OPEN_CHANNEL,
                LATE_SETTLE_AFTER_PAYOUT,
                OWED_PAYOUT,
            ],
        ),
        check_payments(
            route("ABC").with_crashes("B").with_closes(2).with_missed_dispute_windows(),
            &[
                PAYMENT,
                DEFERRED_ADD,
                LATE_SETTLE_ON_OPEN_CHANNEL,
                LATE_SETTLE_AFTER_PAYOUT,
                REPEATED_SETTLE,
                OWED_PAYOUT,
            ],
        ),
        check_payments(
            route("ABCD").with_crashes("BC"),
            &[PAYMENT, TIMEOUT, SETTLE_AFTER_RELEASE, DEFERRED_ADD, LATE_SETTLE_ON_OPEN_CHANNEL],
        ),
        check_payments(
            route("ABCD").with_closes(1).with_missed_dispute_windows(),
            &[PAYMENT, LATE_SETTLE_ON_OPEN_CHANNEL, LATE_SETTLE_AFTER_PAYOUT, REPEATED_SETTLE, OWED_PAYOUT],
        ),
        check_payments(
            route("ABCD").with_closes(2),
            &[PAYMENT, LATE_SETTLE_ON_OPEN_CHANNEL, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        check_payments(
            route("ABC").with_cheater('A').with_crashes("B").with_closes(2),
            &[
                PAYMENT,
                SETTLE_AFTER_RELEASE,
                DEFERRED_ADD,
                LATE_SETTLE_ON_OPEN_CHANNEL,
                LATE_SETTLE_AFTER_PAYOUT,
                OWED_PAYOUT,
            ],
        ),
        check_payments(
            route("ABC").with_cheater('B').with_crashes("AC").with_closes(2),
            &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        check_payments(
            route("ABC").with_cheater('C').with_crashes("AB").with_closes(2),
            &[PAYMENT, DEFERRED_ADD, LATE_SETTLE_ON_OPEN_CHANNEL, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        check_payments(route("ABCD").with_cheater('A'), &[PAYMENT, SETTLE_AFTER_RELEASE, LATE_SETTLE_ON_OPEN_CHANNEL]),
        check_payments(
            route("ABCD").with_cheater('B').with_closes(1),
            &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        check_payments(
            route("ABCD").with_cheater('C').with_closes(1),
            &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        check_payments(
            route("ABCD").with_cheater('D').with_closes(1),
            &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        check_payments(
            route("ABC").with_rollback('A', Known).with_other_channel().with_closes(1),
            &[PAYMENT, OUTCOME_UNKNOWN, LATE_SETTLE_AFTER_PAYOUT, LOST_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('A', Hidden).with_other_channel().with_closes(1),
            &[PAYMENT, OUTCOME_UNKNOWN, LATE_SETTLE_AFTER_PAYOUT, LOST_SETTLE_EXCEPTION, CONTRADICTION_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('B', Known).with_closes(2),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('B', Known).with_other_channel().with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('B', Hidden).with_other_channel().with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('B', Known).with_other_channel().with_crashes("B"),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('B', Hidden).with_other_channel().with_crashes("B"),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, DEFERRED_ADD, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('C', Known).with_other_channel().with_closes(1),
            &[PAYMENT, OUTCOME_UNKNOWN, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT],
        ),
        check_payments(
            route("ABC").with_rollback('C', Hidden).with_other_channel().with_closes(1),
            &[
                PAYMENT,
                OUTCOME_UNKNOWN,
                LISTED_SETTLE,
                LATE_SETTLE_AFTER_PAYOUT,
                CONTRADICTION_EXCEPTION,
                RELEASED_CLAIM_EXCEPTION,
            ],
        ),
        check_payments(
            route("ABCD").with_rollback('B', Known).with_other_channel(),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABCD").with_rollback('C', Known).with_other_channel(),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_plain_lock().with_rollback('B', Known).with_other_channel(),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(route("AC+BC").with_crashes("ABC"), &[PAYMENT, ONE_OF_TWO_PAYMENTS]),
        check_payments(route("AC+BC").with_closes(2), &[PAYMENT, ONE_OF_TWO_PAYMENTS, OWED_PAYOUT]),
        check_payments(route("ACD+BCD"), &[PAYMENT, ONE_OF_TWO_PAYMENTS, LATE_SETTLE_ON_OPEN_CHANNEL]),
        check_payments(
            route("AC+BC").with_rollback('C', Known).with_other_channel(),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, OUTCOME_UNKNOWN],
        ),
        check_payments(
            route("AC+BC").with_rollback('C', Hidden).with_other_channel(),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, OUTCOME_UNKNOWN, SECOND_ACCEPTANCE_EXCEPTION],
        ),
        check_payments(
            route("AC+BC").with_plain_lock().with_crashes("ABC"),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(
            route("AC+BC").with_plain_lock().with_closes(2),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, OWED_PAYOUT, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(
            route("ACD+BCD").with_plain_lock(),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, LATE_SETTLE_ON_OPEN_CHANNEL, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(
            route("ABD+CD").with_plain_lock().with_closes(1),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, LATE_SETTLE_AFTER_PAYOUT, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(
            route("ABD+CD").with_plain_lock().with_crashes("BC"),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, DEFERRED_ADD, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(
            route("AC+BC").with_plain_lock().with_rollback('A', Known).with_closes(1),
            &[PAYMENT, OUTCOME_UNKNOWN, SECOND_PAYER_EXCEPTION, LOST_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("AC+BC").with_plain_lock().with_rollback('C', Known).with_other_channel(),
            &[PAYMENT, OUTCOME_UNKNOWN, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(
            route("ABD+CD").with_plain_lock().with_rollback('B', Known),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(route("ABC").with_rollback('A', Known).with_two_processes(), &[PAYMENT, SUPERSEDED_SETTLE]),
        check_payments(route("ABC").with_rollback('B', Known).with_two_processes(), &[PAYMENT, SPLIT_PEERS]),
        check_payments(route("ABC").with_rollback('B', Hidden).with_two_processes(), &[PAYMENT, SPLIT_PEERS]),
        check_payments(route("ABC").with_rollback('C', Known).with_two_processes(), &[PAYMENT, SUPERSEDED_SETTLE]),
        check_payments(
            route("AB").with_rollback('B', Known).with_two_processes().with_crashes("AB"),
            &[PAYMENT, SUPERSEDED_SETTLE],
        ),
        check_payments(
            route("ABC").with_rollback('B', Known).with_two_processes().with_closes(1).with_held_payments(),
            &[PAYMENT, SPLIT_PEERS, LATE_SETTLE_AFTER_PAYOUT],
        ),
        check_payments(
            route("ABC").with_rollback('B', Hidden).with_two_restores(),
            &[PAYMENT, ABANDONED_RELEASE, SECOND_RESTORE],
        ),
        check_payments(route("ABC").with_rollback('B', Known).with_two_restores(), &[PAYMENT, SECOND_RESTORE]),
        check_payments(
            route("ABC").with_rollback('B', Known).with_two_restores().with_closes(1).with_held_payments(),
            &[PAYMENT, SECOND_RESTORE, LATE_SETTLE_AFTER_PAYOUT],
        ),
        check_payments(
            route("AB").with_rollback('A', Known).with_two_restores().with_closes(1),
            &[PAYMENT, SECOND_RESTORE],
        ),
        check_payments(
            route("AB").with_rollback('B', Known).with_two_restores().with_closes(1),
            &[PAYMENT, SECOND_RESTORE],
        ),
        check_payments(route("ABC").with_rollback('B', Known).with_unsynced_copy(), &[PAYMENT, ABANDONED_REFUSAL]),
        check_payments(
            route("ABC").with_rollback('B', Known).with_closes(1).with_missed_dispute_windows().with_held_payments(),
            &[PAYMENT, REFUND, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABCBD").with_rollback('B', Known).with_held_payments().with_eager_peers(),
            &[PAYMENT, AMBIGUOUS_ORPHANS],
        ),
        check_payments(
            route("ACD+BCE").with_plain_lock().with_rollback('C', Known).with_held_payments().with_eager_peers(),
            &[PAYMENT, AMBIGUOUS_ORPHANS],
        ),
        check_payments(
            route("AB+BCD").with_swap().with_crashes("BC").with_held_payments(),
            &[COMPLETED_SWAP, UNATTENDED_SWAP],
        ),
        check_payments(route("AB+BCD").with_swap().with_closes(1).with_held_payments(), &[COMPLETED_SWAP]),
        check_payments(route("AB+BCD").with_swap().with_cheater('D').with_crashes("B"), &[COMPLETED_SWAP]),
        check_payments(
            route("AB+BC").with_swap().with_cheater('C').with_crashes("B").with_closes(1),
            &[COMPLETED_SWAP],
        ),
        check_payments(
            route("AB+BC").with_swap().with_cheater('A').with_crashes("B").with_closes(1),
            &[COMPLETED_SWAP],
        ),
        check_payments(route("AB+BC").with_swap().with_rollback('B', Known), &[COMPLETED_SWAP]),
        check_payments(route("AB+BC").with_swap().with_rollback('B', Known).with_two_processes(), &[COMPLETED_SWAP]),
        check_payments(
            route("AB+BC").with_swap().with_rollback('B', Known).with_closes(1).with_eager_peers(),
            &[COMPLETED_SWAP],
        ),
        check_payments(
            route("AB+BC").with_unregistered_swap().with_rollback('B', Known),
            &[PAYMENT, RECOVERED_SWAP_LEG],
        ),
        check_payments(
            route("AB+BC").with_unregistered_swap().with_rollback('B', Known).with_two_processes(),
            &[PAYMENT, RECOVERED_SWAP_LEG],
        ),
        check_payments(
            route("AB+BC").with_unregistered_swap().with_rollback('B', Known).with_closes(1).with_eager_peers(),
            &[PAYMENT, RECOVERED_SWAP_LEG, LOST_SWAP_OPENING_EXCEPTION],
        ),
        check_ownership(4, 1),
    ]
    .into_iter()
    .chain(crate::deadlines::list_full_checks())
    .chain(crate::parts::list_full_checks())
    .chain(crate::standby::list_full_checks())
    .chain(crate::watchtowers::list_full_checks())
    .collect()
}

/// Returns the checks that need a machine with many cores.
pub fn list_large_checks() -> Vec<Box<dyn Check>> {
    let route = Configuration::new;
    vec![
        check_payments(
            route("ABC").with_crashes("ABC").with_closes(2).with_missed_dispute_windows(),
            &[
                PAYMENT,
                DEFERRED_ADD,
                LATE_SETTLE_ON_OPEN_CHANNEL,
                LATE_SETTLE_AFTER_PAYOUT,
                REPEATED_SETTLE,
                OWED_PAYOUT,
            ],
        ),
        check_payments(
            route("ABCD").with_crashes("BC").with_closes(1).with_missed_dispute_windows(),
            &[
                PAYMENT,
                DEFERRED_ADD,
                LATE_SETTLE_ON_OPEN_CHANNEL,
                LATE_SETTLE_AFTER_PAYOUT,
                REPEATED_SETTLE,
                OWED_PAYOUT,
            ],
        ),
        check_payments(
            route("ABCD").with_closes(3).with_missed_dispute_windows(),
            &[PAYMENT, LATE_SETTLE_ON_OPEN_CHANNEL, LATE_SETTLE_AFTER_PAYOUT, REPEATED_SETTLE, OWED_PAYOUT],
        ),
        check_payments(
            route("ABCD").with_cheater('A').with_crashes("B").with_closes(1),
            &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        check_payments(
            route("ABC").with_rollback('B', Hidden).with_other_channel().with_crashes("B").with_closes(2),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('B', Known).with_crashes("ABC").with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABCD").with_rollback('B', Hidden).with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(
            route("ABCD").with_rollback('C', Hidden).with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        check_payments(route("ACD+BCD").with_closes(1), &[PAYMENT, ONE_OF_TWO_PAYMENTS, LATE_SETTLE_AFTER_PAYOUT]),
        check_payments(
            route("ACD+BCD").with_plain_lock().with_closes(1),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, LATE_SETTLE_AFTER_PAYOUT, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(
            route("ACD+BCD").with_plain_lock().with_crashes("C"),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, DEFERRED_ADD, SECOND_PAYER_EXCEPTION],
        ),
        check_payments(
            route("ABC").with_rollback('B', Known).with_two_processes().with_closes(1),
            &[PAYMENT, SPLIT_PEERS],
        ),
        check_payments(
            route("ABC").with_rollback('B', Known).with_two_processes().with_crashes("ABC"),
            &[PAYMENT, SPLIT_PEERS],
        ),
        check_payments(route("ABCD").with_rollback('C', Known).with_two_processes(), &[PAYMENT, SPLIT_PEERS]),
        check_payments(
            route("ABC").with_rollback('B', Hidden).with_two_restores().with_closes(1),
            &[PAYMENT, ABANDONED_RELEASE, SECOND_RESTORE],
        ),
        check_payments(
            route("ABC").with_rollback('B', Known).with_closes(1).with_missed_dispute_windows(),
            &[PAYMENT, REFUND],
        ),
        check_payments(route("ABCBD").with_rollback('B', Known).with_held_payments(), &[PAYMENT, AMBIGUOUS_ORPHANS]),
        check_payments(route("ABCBD").with_rollback('B', Known).with_eager_peers(), &[PAYMENT, AMBIGUOUS_ORPHANS]),
        check_payments(
            route("ACD+BCE").with_plain_lock().with_rollback('C', Known).with_held_payments(),
            &[PAYMENT, AMBIGUOUS_ORPHANS],
        ),
        check_payments(
            route("ACD+BCE")
                .with_plain_lock()
                .with_staggered_expiries()
                .with_rollback('C', Known)
                .with_held_payments()
                .with_eager_peers(),
            &[PAYMENT, AMBIGUOUS_ORPHANS],
        ),
        check_payments(
            route("AB+BC").with_unregistered_swap().with_rollback('B', Known).with_closes(1),
            &[PAYMENT, RECOVERED_SWAP_LEG, LOST_SWAP_OPENING_EXCEPTION],
        ),
        check_ownership(4, 2),
        check_ownership(5, 1),
    ]
}
