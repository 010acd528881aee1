//! One check without each rule, with the faults against which that rule protects. Each must find a violation.

use crate::{
    carriers::{CarrierModel, CarrierRule},
    check::Check,
    configuration::{
        Configuration,
        Rollback::{Hidden, Known},
    },
    ownership::{OwnershipModel, OwnershipRule},
    payments::PaymentModel,
    rules::Rule,
};

pub fn list_mutants() -> Vec<Box<dyn Check>> {
    let mut checks: Vec<Box<dyn Check>> = Vec::new();
    for (rule, configuration) in list_payment_rules().into_iter().chain(crate::parts::list_rules()) {
        checks.push(Box::new(PaymentModel::new(configuration.without_rule(rule), &[])));
    }
    for (rule, process_count) in OWNERSHIP_RULES {
        checks.push(Box::new(OwnershipModel { process_count, max_copy_count: 1, removed_rule: Some(rule) }));
    }
    for (rule, is_payer_honest) in CARRIER_RULES {
        checks.push(Box::new(CarrierModel { is_payer_honest, removed_rule: Some(rule) }));
    }
    checks.extend(crate::parallel_channels::list_mutants());
    checks.extend(crate::watchtowers::list_mutants());
    checks.extend(crate::reservations::list_mutants());
    checks.extend(crate::splices::list_mutants());
    checks.extend(crate::standby::list_mutants());
    checks
}

/// Each with the number of starts that its counterexample needs.
const OWNERSHIP_RULES: [(OwnershipRule, usize); 8] = [
    (OwnershipRule::InstanceIdIsStoredFirst, 3),
    (OwnershipRule::GrantKeepsBaseIncarnation, 4),
    (OwnershipRule::NewcomerAwaitsLease, 2),
    (OwnershipRule::LedgerStartRenewsLease, 2),
    (OwnershipRule::ProposedGrantStopsRenewals, 2),
    (OwnershipRule::LeaseCountsFromRequest, 2),
    (OwnershipRule::FailureNeedsLease, 2),
    (OwnershipRule::LostPeriodEndsAtFence, 2),
];

/// Each with whether its counterexample has an honest payer.
const CARRIER_RULES: [(CarrierRule, bool); 6] = [
    (CarrierRule::CarrierConsumesKey, true),
    (CarrierRule::CarrierIsUnexpired, true),
    (CarrierRule::CarrierIsUnregistered, false),
    (CarrierRule::ChannelIsNotPaidOut, true),
    (CarrierRule::PayeeHoldsCarrier, true),
    (CarrierRule::OnlyOwedCarrierIsSettled, true),
];

fn list_payment_rules() -> Vec<(Rule, Configuration)> {
    let route = Configuration::new;
    let swap =
        || route("AB+BC").with_unregistered_swap().with_rollback('B', Known).with_held_payments().with_eager_peers();
    let shared_hash =
        || route("ACD+BCE").with_plain_lock().with_rollback('C', Known).with_held_payments().with_eager_peers();
    let two_forwarders = || route("ABC").with_rollback('B', Known).with_two_processes().with_eager_peers();
    let two_forks = || route("ABC").with_rollback('B', Hidden).with_two_restores().with_eager_peers();
    let stale_close = |routes| route(routes).with_rollback('B', Known).with_closes(1).with_held_payments();
    vec![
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
        (Rule::RestoredInvoiceIsUnknown, route("AB").with_rollback('B', Known)),
        (Rule::RestoredPaymentNeverFails, route("AB").with_rollback('A', Known)),
        (Rule::RestoredPaymentAwaitsRegistration, route("AB").with_rollback('A', Known)),
        (Rule::DetachedSuccessorAsksRegistry, route("ABC").with_rollback('B', Known).with_closes(1)),
        (Rule::DeferredAddAwaitsIncomingChannel, route("ABC").with_rollback('B', Hidden).with_crashes("B")),
        (Rule::ForeignClaimDelaysOutgoing, route("ABCD").with_rollback('C', Known)),
        (Rule::ForeignClaimDelaysIncoming, route("ABC").with_rollback('C', Known)),
        (Rule::InvoiceAcceptsOneHtlc, route("AC+BC")),
        (Rule::PeerRefusesOlderGrant, two_forwarders()),
        (Rule::RestartedPeerReadsGrants, route("AB").with_rollback('B', Known).with_two_processes().with_crashes("A")),
        (Rule::LedgerRefusesSupersededProcess, route("ABC").with_rollback('C', Known).with_two_processes()),
        (Rule::MissedGrantIsStale, two_forks()),
        (Rule::StaleDiskWithdrawsReleases, two_forks()),
        (Rule::FailedForwardIsDecidedAgain, route("ABC").with_rollback('B', Known).with_unsynced_copy()),
        (Rule::PayoutSupersedesDetachment, stale_close("ABC").with_two_restores()),
        (Rule::StaleProofIsOnlyFallback, route("AB").with_rollback('A', Known).with_two_restores().with_closes(1)),
        (Rule::OrphanIsPairedByTag, route("ABCBD").with_rollback('B', Known).with_held_payments().with_eager_peers()),
        (Rule::OrphanIsPairedByTag, shared_hash()),
        (Rule::EvidenceListsTags, stale_close("ABC")),
        (Rule::SwapLegExpiresFirst, route("AB+BCD").with_swap().with_held_payments()),
        (Rule::SwapLegHasPlainLock, route("AB+BCD").with_swap().with_held_payments()),
        (Rule::SwapLegAwaitsRegistration, route("AB+BCD").with_swap().with_held_payments()),
        (Rule::FulfilledLegIgnoresRelease, route("AB+BCD").with_swap().with_crashes("C").with_held_payments()),
        (Rule::CancellationAwaitsOutgoingLeg, route("AB+BCD").with_swap().with_held_payments()),
        (Rule::PossibleSwapLegIsHeld, swap()),
        (Rule::ReestablishListsReceivedSettles, swap()),
        (Rule::OverpaidNodeRefunds, stale_close("AB").with_missed_dispute_windows()),
        (Rule::MissedOwedHtlcIsPaid, stale_close("AB").with_missed_dispute_windows()),
        (Rule::MissedWindowAwaitsExpiry, stale_close("ABC").with_missed_dispute_windows()),
        (Rule::PayerSendsNotice, route("AB").with_closes(1)),
        (Rule::NoticeAwaitsPayout, route("AB").with_closes(1).with_missed_dispute_windows()),
        (Rule::StalePayerSendsNoNotice, route("AB").with_rollback('A', Known).with_two_restores().with_closes(1)),
        (Rule::NoticeAwaitsHeartbeat, route("AB").with_closes(1)),
        (Rule::RegistrationPrecedesDeadline, route("ABC").with_early_deadlines()),
        (Rule::OrphansAreOrderedByExpiry, route("ABC").with_deadlines().with_rollback('B', Known)),
        (Rule::RetryHasSamePaymentId, route("AC+BC").with_deadlines()),
        (Rule::RetryHasLaterDeadline, route("AB+AB").with_retry()),
        (Rule::RestoredInvoiceRefusesRetry, route("AB+AB").with_retry().with_rollback('B', Known)),
        (Rule::RestoredDeadlineHoldIsUnknown, route("AB+AB").with_retry().with_rollback('B', Known)),
        (Rule::RetransmittedRetryAsksRegistry, route("AC+ABC").with_retry().with_rollback('C', Known)),
        (Rule::RestartedSenderDeclinesLateFulfill, route("AB+AB").with_retry().with_rollback('A', Hidden)),
        (Rule::RestartRenewsPaymentId, route("ABC+AC").with_retry().with_rollback('A', Hidden)),
    ]
}
