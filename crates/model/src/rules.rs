//! The rules that can be removed one at a time, to show that the check detects the absence of each.

use sablewire_switch::resolution::{Answer, Circuit, Decision, Downstream, SyncState, Upstream, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    // The absence of each of these changes a decision of the resolver.
    /// An incoming HTLC that is owed is booked, not failed.
    OwedIncomingIsBooked,
    /// An outgoing HTLC that is owed is paid.
    OwedOutgoingIsPaid,
    /// An incoming HTLC is not failed while its successor is pending.
    PendingIncomingWaits,
    /// An incoming orphan is failed only by an answer from the last tick at which its successor can be claimed.
    OrphanAwaitsLastClaimTick,
    /// An outgoing HTLC whose source is paid is settled even after its release.
    SettleOverridesRelease,
    /// The same holds after its expiry.
    SettleOverridesExpiry,
    /// An unclaimable outgoing HTLC stays in its channel while its source can be settled.
    UndecidedOutgoingWaits,
    /// If that source is absent, the HTLC is detached, not deleted.
    AbsentSourceDetaches,
    /// A sender does not report success at a registration that may be another payment's.
    SharedLockWaits,
    /// A stale channel books no registration.
    StaleChannelWaits,
    /// Nor does a forwarder's unverified channel.
    UnverifiedForwarderWaits,

    // These are applied by the rest of the switch, or by the ledger.
    /// An HTLC expires by the ledger's statement, not by the clock alone.
    ExpiryNeedsStatement,
    /// A payee accepts an unpaid removal only after its own release, or with the ledger's statement.
    RemovalNeedsJustification,
    /// A forwarder pays after it is paid, not at the fulfill.
    SettleFollowsUpstream,
    /// A restart may have forgotten a relayed fulfill, so every stored forward counts as fulfilled.
    RestartAssumesRelay,
    /// The ledger drops a claim from its submitter's expiry on.
    ClaimHasDeadline,
    /// A payer refuses a release that omits an HTLC which an earlier one named.
    ReleaseIsIrrevocable,
    /// At a close, a release voids the HTLCs of older proofs.
    ReleaseVoidsOlderProofs,
    /// A node accepts no proof or release after it has submitted its evidence.
    FreezeAtClose,
    /// The HTLCs that a payout leaves unpaid are detached, not deleted.
    PayoutDetaches,
    /// A payee books the settles that its payer lists with its evidence.
    PayoutListsSettles,
    /// A signed settle that the payout lacks is repeated as a late settle.
    MissedSettleIsRepeated,
    /// A payer lists its last settles for a payee that is behind.
    ReestablishListsSettles,
    /// A peer that skips updates must pay for each omitted HTLC for which the node may have given value.
    GapMustPayExposedHtlcs,
    /// A retransmitted add is not refused before its outgoing channel is verified.
    RetransmittedAddWaits,
    /// An outgoing orphan is paid if its incoming HTLC was.
    OrphanSettleIsPassedOn,
    /// A restored open invoice becomes `outcome_unknown`.
    RestoredInvoiceIsUnknown,
    /// A payment that fails after a data loss becomes `outcome_unknown`.
    RestoredPaymentNeverFails,
    /// A restored payment settles at a timely registration, not at the fulfill.
    RestoredPaymentAwaitsRegistration,
    /// A detached successor may have been paid by a lost late settle, so the registry is asked before a release.
    DetachedSuccessorAsksRegistry,
    /// A deferred add is not forwarded before its incoming channel is verified too.
    DeferredAddAwaitsIncomingChannel,
    /// While the ledger queues a claim of the lost period, an answer about an incoming HTLC counts only if it is owed.
    ForeignClaimDelaysIncoming,
    /// The same holds for an outgoing HTLC, whose expiry would fail the incoming one.
    ForeignClaimDelaysOutgoing,
    /// An invoice accepts no HTLC while it is accepted or settled.
    InvoiceAcceptsOneHtlc,
    /// A peer that has seen a grant refuses the handshake of an older one.
    PeerRefusesOlderGrant,
    /// A node reads its peers' grants from the ledger before its first session.
    RestartedPeerReadsGrants,
    /// The ledger takes no claim from a superseded process.
    LedgerRefusesSupersededProcess,
    /// A disk that has missed a grant is stale before any handshake.
    MissedGrantIsStale,
    /// A stale disk sends no stored release, and decides each failed incoming HTLC again.
    StaleDiskWithdrawsReleases,
    /// That includes one whose successor had failed, since another fork may have paid that successor.
    FailedForwardIsDecidedAgain,
    /// A stale payer forgets a detached HTLC if the paid proof supersedes the update that detached it.
    PayoutSupersedesDetachment,
    /// A stale payer's own proof, which it may have abandoned, counts only if the payee submits none.
    StaleProofIsOnlyFallback,
    /// Orphans are paired by the circuit tag, not by their lock and expiries.
    OrphanIsPairedByTag,
    /// The evidence of a close has the circuit tags.
    EvidenceListsTags,
    /// After a loss, an incoming HTLC with a plain lock and no known successor is held until its expiry.
    PossibleSwapLegIsHeld,
    /// The first hop of a swap's outgoing leg expires before the incoming leg, whatever the deltas of its route.
    SwapLegExpiresFirst,
    /// That leg has a plain lock, whatever its invoice requests.
    SwapLegHasPlainLock,
    /// At its fulfill it is registered, and it is paid only if it is owed.
    SwapLegAwaitsRegistration,
    /// From then on it ignores a release.
    FulfilledLegIgnoresRelease,
    /// A cancelled incoming leg is not released while the outgoing one is pending.
    CancellationAwaitsOutgoingLeg,
    /// A payee returns the openings of the plain locks that a restored payer has settled.
    ReestablishListsReceivedSettles,
    /// A payer that missed the dispute window refunds the settles of HTLCs that the paid proof does not have.
    OverpaidNodeRefunds,
    /// It pays by a late settle its owed HTLCs that the paid proof does not have.
    MissedOwedHtlcIsPaid,
    /// It books the payout only once each HTLC of its own proof is released, owed or expired.
    MissedWindowAwaitsExpiry,
    /// A payer tells its payee when a detached HTLC can no longer be paid.
    PayerSendsNotice,
    /// It sends no notice for a closed channel before it has booked the payout.
    NoticeAwaitsPayout,
    /// It sends none for an HTLC from before its own loss.
    StalePayerSendsNoNotice,
    /// A payee applies a notice only after it has read the ledger's late settles.
    NoticeAwaitsHeartbeat,

    // Claim deadlines.
    /// The ledger counts no registration from a lock's claim deadline on.
    RegistrationPrecedesDeadline,
    /// Recovery takes the order of two orphans from their expiries, not from their common deadline.
    OrphansAreOrderedByExpiry,
    /// An accepted invoice takes another HTLC only if that has the same `payment_id`.
    RetryHasSamePaymentId,
    /// That HTLC also has a later deadline.
    RetryHasLaterDeadline,
    /// A restored invoice takes none, because its lost period may have taken one.
    RestoredInvoiceRefusesRetry,
    /// For the same reason it becomes `outcome_unknown` when its HTLC ends unpaid.
    RestoredDeadlineHoldIsUnknown,
    /// And the registry is asked before a retransmitted retry is refused.
    RetransmittedRetryAsksRegistry,
    /// A sender that may have forgotten a fulfill retries with a new `payment_id`.
    RestartRenewsPaymentId,
    /// It may have forgotten a retry too, so from the deadline on it pays only an HTLC that is owed.
    RestartedSenderDeclinesLateFulfill,

    // Parts.
    /// The parts of an attempt have one lock.
    PartsShareLock,
    /// An invoice accepts parts, and reveals its preimage to them, only when all have arrived.
    ReceiverAwaitsTotal,
    /// Without a registration, a sender pays only when every part is fulfilled.
    SenderAwaitsEveryFulfill,
    /// An invoice is settled only when every part is paid.
    InvoiceAwaitsEveryPart,
    /// A part that a lost period may have accepted is not released before its deadline.
    DoubtfulPartAwaitsDeadline,
}

impl Rule {
    /// Returns what a resolver without this rule decides in place of `decision`.
    pub(crate) fn mutate_decision(self, circuit: Circuit, answer: Option<Answer>, decision: Decision) -> Decision {
        use Decision::{Ask, Detach, Fail, Settle, Wait};
        let (is_owed, is_expired) = (answer == Some(Answer::Owed), answer == Some(Answer::Expired));
        let is_released = matches!(circuit.view, View::Outgoing { is_released: true, .. });
        let is_owed_on = |sync_state| is_owed && !is_released && circuit.sync_state == sync_state;
        match (self, circuit.view, decision) {
            (Self::OwedIncomingIsBooked, View::Incoming(_), Settle)
            | (Self::PendingIncomingWaits, View::Incoming(Downstream::Pending), Wait)
            | (Self::UndecidedOutgoingWaits, View::Outgoing { upstream: Upstream::Undecided, .. }, Wait)
            | (Self::AbsentSourceDetaches, _, Detach) => Fail,
            (Self::OwedOutgoingIsPaid, View::Outgoing { upstream: Upstream::Unpaid, .. }, Settle) => Wait,
            (Self::OrphanAwaitsLastClaimTick, View::Incoming(Downstream::HiddenUntil(_)), Ask(_))
                if answer.is_some() =>
            {
                Fail
            }
            (Self::SettleOverridesRelease, _, Settle) if is_released => Fail,
            (Self::SettleOverridesExpiry, _, Settle) if is_expired => Fail,
            (Self::SharedLockWaits, View::Outgoing { upstream: Upstream::SharedLock, .. }, Wait) => Settle,
            (Self::StaleChannelWaits, _, Wait) if is_owed_on(SyncState::Stale) => Settle,
            (Self::UnverifiedForwarderWaits, _, Wait) if is_owed_on(SyncState::Unverified) => Settle,
            _ => decision,
        }
    }
}
