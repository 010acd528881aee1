//! Splices: deposits into an open channel, and withdrawals from it.
//!
//! No proof or close agreement names a splice. They state cumulative transfers, and the ledger adds its own totals.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Msat, Scid, Side, Tick, crypto::Signable};

/// The most that one side deposits into one channel, or withdraws from it, in all splices together.
pub const MAX_SPLICE_TOTAL: Msat = Msat(1 << 62);

/// All splices that the ledger has applied to a channel. The arrays are indexed by side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SpliceTotals {
    pub count: u64,
    pub deposited: [Msat; 2],
    pub withdrawn: [Msat; 2],
    /// The newest proof of each direction that both ends had at a withdrawal. An older one may spend withdrawn funds.
    pub sequences: [u64; 2],
}

impl SpliceTotals {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Returns each side's balance before any transfer. It is negative if that side has withdrawn what it has received.
    pub fn compute_funding(&self, initial_deposits: [Msat; 2]) -> [i128; 2] {
        [0, 1].map(|index| {
            i128::from(initial_deposits[index].0) + i128::from(self.deposited[index].0)
                - i128::from(self.withdrawn[index].0)
        })
    }

    pub fn compute_capacity(&self, initial_deposits: [Msat; 2]) -> Msat {
        let [first, second] = self.compute_funding(initial_deposits);
        Msat((first + second).clamp(0, u64::MAX.into()) as u64)
    }

    /// Adds the splices to the payouts of a [`crate::proof::CloseAgreement`], modulo 2^64.
    pub fn adjust_payouts(&self, agreed_payouts: [Msat; 2]) -> [Msat; 2] {
        self.compute_funding(agreed_payouts).map(|payout| Msat(payout as u64))
    }

    pub fn add_deposit(&mut self, side: Side, amount: Msat) {
        self.count += 1;
        self.deposited[side.index()] += amount;
    }

    pub fn add_withdrawal(&mut self, withdrawal: &Withdrawal) {
        self.count += 1;
        self.withdrawn[withdrawal.side.index()] += withdrawal.amount;
        self.sequences = [0, 1].map(|index| self.sequences[index].max(withdrawal.sequences[index]));
    }

    /// Returns whether further splices can lead from `previous` to these totals.
    pub fn is_successor_of(&self, previous: &Self) -> bool {
        let has_grown = |index: usize| {
            self.deposited[index] >= previous.deposited[index] && self.withdrawn[index] >= previous.withdrawn[index]
        };
        self == previous || (self.count > previous.count && has_grown(0) && has_grown(1))
    }
}

/// One applied splice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Splice {
    pub scid: Scid,
    pub amount: Msat,
    pub is_withdrawal: bool,
}

/// The request to move `amount` from the balance of `side` to its ledger account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Withdrawal {
    pub scid: Scid,
    pub side: Side,
    pub amount: Msat,
    /// What `side` has withdrawn before. The ledger requires equality, so it applies a withdrawal once.
    pub previous_total: Msat,
    /// The proofs that fund the withdrawal, indexed by payer.
    pub sequences: [u64; 2],
    /// The ledger applies it only before this tick.
    pub expiry: Tick,
}

/// The peer's statement that it accepts no proof which spends the withdrawal's amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct WithdrawalConsent {
    pub withdrawal: Withdrawal,
    /// The signer's process. The next grant voids the consent, so no disk needs to hold the reservation.
    pub incarnation: u64,
}

impl Signable for WithdrawalConsent {
    const DOMAIN: &'static str = "withdrawal";
}

/// Bounds all withdrawals of one side that the ledger can still apply. The default reserves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct WithdrawalReservation {
    pub previous_total: Msat,
    /// What the side has withdrawn in all if the largest of them is applied.
    pub total: Msat,
    pub expiry: Tick,
}

impl WithdrawalReservation {
    pub fn new(withdrawal: &Withdrawal) -> Self {
        let &Withdrawal { previous_total, amount, expiry, .. } = withdrawal;
        Self { previous_total, total: previous_total.saturating_add(amount), expiry }
    }

    /// Returns the reserved part of the balance of a side whose applied withdrawals sum to `withdrawn`.
    pub fn compute_amount(&self, withdrawn: Msat) -> Msat {
        if withdrawn > self.previous_total { Msat::ZERO } else { self.total.saturating_sub(withdrawn) }
    }

    /// Returns a reservation that covers both, for a side whose applied withdrawals sum to at least `withdrawn`.
    pub fn merge(self, other: Self, withdrawn: Msat) -> Self {
        let [first, second] = [self, other]
            .map(|entry| if entry.compute_amount(withdrawn) > Msat::ZERO { entry } else { Self::default() });
        Self {
            previous_total: first.previous_total.max(second.previous_total),
            total: first.total.max(second.total),
            expiry: first.expiry.max(second.expiry),
        }
    }
}

/// The part of a `Reestablish` that concerns splices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SpliceStatus {
    /// The splices that the ledger has shown the sender. A rebuild needs equal counts.
    pub count: u64,
    /// The sums of the receiver's own splices among them.
    pub deposited: Msat,
    pub withdrawn: Msat,
    /// What the sender reserves of the receiver's balance.
    pub reservation: WithdrawalReservation,
}

/// Needs an active session.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum SpliceMessage {
    /// The ledger has shown the sender this sum of the receiver's deposits, which the receiver may now spend.
    DepositsSeen(Msat) = 0,
    Request(Withdrawal) = 1,
    Consent(crate::proof::Signed<WithdrawalConsent>) = 2,
    Refusal(Withdrawal, WithdrawalRefusal) = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum WithdrawalRefusal {
    #[error("it is closing the channel, or has not verified it yet")]
    Unavailable = 0,
    #[error("the request does not match its proofs, or exceeds the balance")]
    Unfunded = 1,
    #[error("the expiry of the request is too far ahead of its tick")]
    ExpiryTooFar = 2,
    #[error("the remaining capacity would be below its min_capacity_msat {0}")]
    CapacityTooLow(Msat) = 3,
}
