//! Counts of the situations that a run has actually reached.

macro_rules! define_situations {
    ($($variant:ident => $description:literal,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Situation {
            $(#[doc = $description] $variant,)+
        }

        impl Situation {
            pub const ALL: &[Self] = &[$(Self::$variant,)+];

            pub fn description(self) -> &'static str {
                match self {
                    $(Self::$variant => $description,)+
                }
            }
        }
    };
}

define_situations! {
    Fault => "faults",
    Message => "messages",
    SettledPayment => "settled payments",
    FailedPayment => "failed payments",
    ExpiredHtlc => "expired HTLCs",
    Registration => "registrations",
    Close => "closes",
    SecondPayer => "refused second payers",
    MissedDeadline => "attempts that missed a claim deadline",
    AcceptedRetry => "retries that replaced an accepted HTLC",
    ParallelForward => "forwards on a parallel channel",
    Quote => "quotes",
    PrepaidForward => "settled forwards with a prepayment",
    RedeemedVoucher => "settled forwards with a voucher",
    PaymentInParts => "payments settled in parts",
    RegisteredParts => "of those, with a registered lock",
    ReplacedPart => "of those, with a replaced part",
    FailedParts => "attempts in parts that failed",
    SwapLeg => "swaps whose second leg was requested",
    CompletedSwap => "swaps with both legs paid",
    ForwardedSwap => "of those, with a forwarded second leg",
    ReplayedOnion => "refused replays of an onion",
    SwapOutage => "long outages of a swap's responder",
    SharedLock => "HTLC pairs with one lock and close expiries",
    ChangedDelta => "changed expiry deltas",
    LateSettle => "late settles",
    Carrier => "paid carriers",
    UnfundedLateSettle => "waits for funds for a late settle",
    Notice => "notices of abandoned HTLCs",
    MissedWindow => "missed dispute windows",
    StalePayout => "payouts by stale evidence alone",
    Refund => "refunds",
    Splice => "splices",
    RejectedSplice => "rejected splices",
    Refill => "automatic refills",
    SpentDeposit => "deposits that were spent or withdrawn again",
    DisputeAfterWithdrawal => "force-closes after a withdrawal",
    AbusedConsent => "consents that a cheater submitted twice",
    CrashWithCommitsInFlight => "crashes with several commits in flight",
    DataLoss => "lost disks",
    RepeatedDataLoss => "second or later losses of one node",
    UnsyncedBackupRestore => "restores of a write that the original lost",
    AbandonedForkRestore => "restores of an abandoned fork",
    AbandonedForkRollback => "rollbacks to an abandoned fork",
    FullSettleLog => "rebuilds from a full settle log",
    MemorySnapshot => "resumed memory snapshots",
    RollbackExit => "restarts on proof of a rollback",
    RefusedProcess => "processes that the ledger refused",
    Takeover => "takeovers by a second process",
    SupersededUpdate => "updates accepted from a superseded process",
    SupersededCommand => "commands to a superseded process",
    FencedHandshake => "handshakes refused for an old grant",
    ContestedLedgerRestart => "ledger restarts beside two processes",
}

/// How often each [`Situation`] has occurred in one or more runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage([u64; Situation::ALL.len()]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; Situation::ALL.len()])
    }
}

impl Coverage {
    pub fn get_count(&self, situation: Situation) -> u64 {
        self.0[situation as usize]
    }

    /// Returns the description and the count of every situation.
    pub fn list_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Situation::ALL.iter().map(|situation| (situation.description(), self.get_count(*situation)))
    }

    pub(crate) fn add(&mut self, situation: Situation, count: u64) {
        self.0[situation as usize] += count;
    }

    pub(crate) fn increment(&mut self, situation: Situation) {
        self.add(situation, 1);
    }
}

impl std::ops::AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        Situation::ALL.iter().for_each(|situation| self.add(*situation, other.get_count(*situation)));
    }
}
