//! The configurations that are checked. Each bounds some faults, because the product of all has too many states.

use crate::{
    check::Check,
    configuration::{
        Configuration,
        Rollback::{Hidden, Known},
    },
    rules::Rule,
    situations::*,
};

/// Returns the checks that an unoptimized build finishes in seconds.
pub fn list_quick_checks() -> Vec<Check> {
    let route = Configuration::new;
    vec![
        Check::new(
            route("AB").with_crashes("AB").with_closes(1).with_missed_dispute_windows(),
            &[PAYMENT, TIMEOUT, LATE_SETTLE_AFTER_PAYOUT, REPEATED_SETTLE, OWED_PAYOUT],
        ),
        Check::new(
            route("ABC").with_crashes("B"),
            &[PAYMENT, TIMEOUT, SETTLE_AFTER_RELEASE, DEFERRED_ADD, LATE_SETTLE_ON_OPEN_CHANNEL],
        ),
        Check::new(route("ABC").with_closes(1), &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT]),
        Check::new(route("ABCD"), &[PAYMENT, TIMEOUT, LATE_SETTLE_ON_OPEN_CHANNEL]),
        Check::new(route("ABC").with_cheater('A'), &[PAYMENT, SETTLE_AFTER_RELEASE, LATE_SETTLE_ON_OPEN_CHANNEL]),
        Check::new(route("ABC").with_cheater('B'), &[PAYMENT]),
        Check::new(route("ABC").with_cheater('C'), &[PAYMENT]),
        Check::new(route("AB").with_cheater('A').with_crashes("B").with_closes(1), &[PAYMENT, OWED_PAYOUT]),
        Check::new(
            route("AB").with_cheater('B').with_crashes("A").with_closes(1),
            &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        Check::new(route("AB").with_rollback('A', Known), &[PAYMENT, OUTCOME_UNKNOWN, LOST_SETTLE_EXCEPTION]),
        Check::new(route("AB").with_rollback('B', Known), &[PAYMENT, OUTCOME_UNKNOWN, LISTED_SETTLE]),
        Check::new(route("AB").with_rollback('A', Hidden), &[PAYMENT, OUTCOME_UNKNOWN, CONTRADICTION_EXCEPTION]),
        Check::new(
            route("AB").with_rollback('B', Hidden),
            &[PAYMENT, OUTCOME_UNKNOWN, CONTRADICTION_EXCEPTION, RELEASED_CLAIM_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('B', Known),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('B', Hidden),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, DEFERRED_ADD, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(route("AC+BC"), &[PAYMENT, ONE_OF_TWO_PAYMENTS]),
        Check::new(
            route("AC+BC").with_plain_lock(),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, SECOND_PAYER_EXCEPTION],
        ),
    ]
}

/// Returns the further checks of the default run.
pub fn list_full_checks() -> Vec<Check> {
    let route = Configuration::new;
    vec![
        Check::new(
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
        Check::new(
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
        Check::new(
            route("ABCD").with_crashes("BC"),
            &[PAYMENT, TIMEOUT, SETTLE_AFTER_RELEASE, DEFERRED_ADD, LATE_SETTLE_ON_OPEN_CHANNEL],
        ),
        Check::new(
            route("ABCD").with_closes(1).with_missed_dispute_windows(),
            &[PAYMENT, LATE_SETTLE_ON_OPEN_CHANNEL, LATE_SETTLE_AFTER_PAYOUT, REPEATED_SETTLE, OWED_PAYOUT],
        ),
        Check::new(
            route("ABCD").with_closes(2),
            &[PAYMENT, LATE_SETTLE_ON_OPEN_CHANNEL, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        Check::new(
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
        Check::new(
            route("ABC").with_cheater('B').with_crashes("AC").with_closes(2),
            &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        Check::new(
            route("ABC").with_cheater('C').with_crashes("AB").with_closes(2),
            &[PAYMENT, DEFERRED_ADD, LATE_SETTLE_ON_OPEN_CHANNEL, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        Check::new(route("ABCD").with_cheater('A'), &[PAYMENT, SETTLE_AFTER_RELEASE, LATE_SETTLE_ON_OPEN_CHANNEL]),
        Check::new(route("ABCD").with_cheater('B').with_closes(1), &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT]),
        Check::new(route("ABCD").with_cheater('C').with_closes(1), &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT]),
        Check::new(route("ABCD").with_cheater('D').with_closes(1), &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT]),
        Check::new(
            route("ABC").with_rollback('A', Known).with_other_channel().with_closes(1),
            &[PAYMENT, OUTCOME_UNKNOWN, LATE_SETTLE_AFTER_PAYOUT, LOST_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('A', Hidden).with_other_channel().with_closes(1),
            &[PAYMENT, OUTCOME_UNKNOWN, LATE_SETTLE_AFTER_PAYOUT, LOST_SETTLE_EXCEPTION, CONTRADICTION_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('B', Known).with_closes(2),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('B', Known).with_other_channel().with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('B', Hidden).with_other_channel().with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('B', Known).with_other_channel().with_crashes("B"),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('B', Hidden).with_other_channel().with_crashes("B"),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, DEFERRED_ADD, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('C', Known).with_other_channel().with_closes(1),
            &[PAYMENT, OUTCOME_UNKNOWN, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT],
        ),
        Check::new(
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
        Check::new(
            route("ABCD").with_rollback('B', Known).with_other_channel(),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABCD").with_rollback('C', Known).with_other_channel(),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_plain_lock().with_rollback('B', Known).with_other_channel(),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(route("AC+BC").with_crashes("ABC"), &[PAYMENT, ONE_OF_TWO_PAYMENTS]),
        Check::new(route("AC+BC").with_closes(2), &[PAYMENT, ONE_OF_TWO_PAYMENTS, OWED_PAYOUT]),
        Check::new(route("ACD+BCD"), &[PAYMENT, ONE_OF_TWO_PAYMENTS, LATE_SETTLE_ON_OPEN_CHANNEL]),
        Check::new(
            route("AC+BC").with_rollback('C', Known).with_other_channel(),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, OUTCOME_UNKNOWN],
        ),
        Check::new(
            route("AC+BC").with_rollback('C', Hidden).with_other_channel(),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, OUTCOME_UNKNOWN, SECOND_ACCEPTANCE_EXCEPTION],
        ),
        Check::new(
            route("AC+BC").with_plain_lock().with_crashes("ABC"),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, SECOND_PAYER_EXCEPTION],
        ),
        Check::new(
            route("AC+BC").with_plain_lock().with_closes(2),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, OWED_PAYOUT, SECOND_PAYER_EXCEPTION],
        ),
        Check::new(
            route("ACD+BCD").with_plain_lock(),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, LATE_SETTLE_ON_OPEN_CHANNEL, SECOND_PAYER_EXCEPTION],
        ),
        Check::new(
            route("ABD+CD").with_plain_lock().with_closes(1),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, LATE_SETTLE_AFTER_PAYOUT, SECOND_PAYER_EXCEPTION],
        ),
        Check::new(
            route("ABD+CD").with_plain_lock().with_crashes("BC"),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, SHARED_LOCK_WAIT, DEFERRED_ADD, SECOND_PAYER_EXCEPTION],
        ),
        Check::new(
            route("AC+BC").with_plain_lock().with_rollback('A', Known).with_closes(1),
            &[PAYMENT, OUTCOME_UNKNOWN, SECOND_PAYER_EXCEPTION, LOST_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("AC+BC").with_plain_lock().with_rollback('C', Known).with_other_channel(),
            &[PAYMENT, OUTCOME_UNKNOWN, SECOND_PAYER_EXCEPTION],
        ),
        Check::new(
            route("ABD+CD").with_plain_lock().with_rollback('B', Known),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, SECOND_PAYER_EXCEPTION],
        ),
    ]
}

/// Returns the checks that need a machine with many cores.
pub fn list_large_checks() -> Vec<Check> {
    let route = Configuration::new;
    vec![
        Check::new(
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
        Check::new(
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
        Check::new(
            route("ABCD").with_closes(3).with_missed_dispute_windows(),
            &[PAYMENT, LATE_SETTLE_ON_OPEN_CHANNEL, LATE_SETTLE_AFTER_PAYOUT, REPEATED_SETTLE, OWED_PAYOUT],
        ),
        Check::new(
            route("ABCD").with_cheater('A').with_crashes("B").with_closes(1),
            &[PAYMENT, LATE_SETTLE_AFTER_PAYOUT, OWED_PAYOUT],
        ),
        Check::new(
            route("ABC").with_rollback('B', Hidden).with_other_channel().with_crashes("B").with_closes(2),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABC").with_rollback('B', Known).with_crashes("ABC").with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABCD").with_rollback('B', Hidden).with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(
            route("ABCD").with_rollback('C', Hidden).with_closes(1),
            &[PAYMENT, ORPHAN_PAIR, ORPHAN_SETTLE, LISTED_SETTLE, LATE_SETTLE_AFTER_PAYOUT, LOST_LATE_SETTLE_EXCEPTION],
        ),
        Check::new(route("ACD+BCD").with_closes(1), &[PAYMENT, ONE_OF_TWO_PAYMENTS, LATE_SETTLE_AFTER_PAYOUT]),
        Check::new(
            route("ACD+BCD").with_plain_lock().with_closes(1),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, LATE_SETTLE_AFTER_PAYOUT, SECOND_PAYER_EXCEPTION],
        ),
        Check::new(
            route("ACD+BCD").with_plain_lock().with_crashes("C"),
            &[PAYMENT, ONE_OF_TWO_PAYMENTS, DEFERRED_ADD, SECOND_PAYER_EXCEPTION],
        ),
    ]
}

/// Returns one check without each rule, with the faults against which that rule protects. Each must find a violation.
pub fn list_mutants() -> Vec<Check> {
    let route = Configuration::new;
    [
        (Rule::OwedIncomingIsBooked, route("ABC")),
        (Rule::OwedOutgoingIsPaid, route("AB").with_cheater('B')),
        (Rule::PendingIncomingWaits, route("ABC").with_cheater('C')),
        (Rule::OrphanAwaitsLastClaimTick, route("ABC").with_rollback('B', Known)),
        (Rule::SettleOverridesRelease, route("ABC")),
        (Rule::SettleOverridesExpiry, route("ABC")),
        (Rule::UndecidedOutgoingWaits, route("ABC")),
        (Rule::AbsentSourceDetaches, route("ABC")),
        (Rule::SharedLockWaits, route("AC+BC").with_plain_lock().with_closes(1)),
        (Rule::StaleChannelWaits, route("ABC").with_rollback('B', Hidden).with_other_channel()),
        (Rule::UnverifiedForwarderWaits, route("ABC").with_rollback('B', Hidden)),
        (Rule::ExpiryNeedsStatement, route("AB")),
        (Rule::RemovalNeedsJustification, route("ABC").with_cheater('A')),
        (Rule::SettleFollowsUpstream, route("ABC").with_cheater('C')),
        (Rule::RestartAssumesRelay, route("ABC").with_crashes("B")),
        (Rule::ClaimHasDeadline, route("ABC")),
        (Rule::ReleaseIsIrrevocable, route("ABC").with_cheater('C')),
        (Rule::ReleaseVoidsOlderProofs, route("ABC").with_cheater('C')),
        (Rule::FreezeAtClose, route("AB").with_cheater('B').with_closes(1)),
        (Rule::PayoutDetaches, route("ABC").with_closes(1)),
        (Rule::PayoutListsSettles, route("AB").with_closes(1)),
        (Rule::MissedSettleIsRepeated, route("AB").with_closes(1).with_missed_dispute_windows()),
        (Rule::ReestablishListsSettles, route("ABC").with_rollback('B', Known)),
        (Rule::GapMustPayExposedHtlcs, route("ABC").with_cheater('A')),
        (Rule::RetransmittedAddWaits, route("ABC").with_rollback('B', Hidden)),
        (Rule::OrphanSettleIsPassedOn, route("ABC").with_rollback('B', Known)),
        (Rule::RestoredInvoiceIsDoubted, route("AB").with_rollback('B', Known)),
        (Rule::RestoredPaymentNeverFails, route("AB").with_rollback('A', Known)),
        (Rule::RestoredPaymentAwaitsRegistration, route("AB").with_rollback('A', Known)),
        (Rule::DetachedSuccessorAsksRegistry, route("ABC").with_rollback('B', Known).with_closes(1)),
        (Rule::DeferredAddAwaitsIncomingChannel, route("ABC").with_rollback('B', Hidden).with_crashes("B")),
        (Rule::ForeignClaimDelaysOutgoing, route("ABCD").with_rollback('C', Known)),
        (Rule::ForeignClaimDelaysIncoming, route("ABC").with_rollback('C', Known)),
        (Rule::InvoiceAcceptsOneHtlc, route("AC+BC")),
    ]
    .map(|(rule, configuration)| Check::new(configuration.without_rule(rule), &[]))
    .into()
}
