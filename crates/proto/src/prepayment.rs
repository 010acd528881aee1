//! The terms on which a congested forwarder takes a part of its success fee upfront. See docs/admission.md.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Msat, graph::ChannelPolicy};

/// A forwarder may price a slot like a payment of at most this amount.
pub const MAX_SLOT_AMOUNT: Msat = Msat(20_000_000);
/// A prepayment lowers the success fee by itself plus this fraction of itself. The discount outweighs the upfront fees
/// that a quote keeps, so a forwarder earns less by quoting than by forwarding at once.
const DISCOUNT_DIVISOR: u64 = 10;
/// A short HTLC ends within this time plus `SHORT_HOLD_TICKS`. That covers a default claim deadline and a hold of 3 s.
const SHORT_HOLD_MS: u64 = 8000;
const SHORT_HOLD_TICKS: u64 = 6;
/// The bytes of a [`Quote`] in a failure.
pub(crate) const QUOTE_BYTES: usize = 7;
const SHORT_HOLD_FLAG: u64 = 1 << (8 * QUOTE_BYTES - 1);

/// A forwarder that has held a failed attempt for at most this long deducts its prepayment from a retry.
pub const MAX_VOUCHER_HOLD_MS: u64 = 1000;

/// Names a prepayment that a forwarder has kept. It has 24 bits, which only that forwarder and the sender can derive.
/// The default names none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct VoucherId(pub u32);

/// What a forwarder requires of HTLCs on a congested channel. It does not depend on their amount.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quote {
    /// The least prepayment. It is 0 unless slots are scarce.
    pub min_prepayment: Msat,
    /// The channel has no room for another HTLC that is not short.
    pub requires_short_hold: bool,
}

impl Quote {
    pub(crate) fn to_bytes(self) -> [u8; QUOTE_BYTES] {
        let flag = if self.requires_short_hold { SHORT_HOLD_FLAG } else { 0 };
        let bits = self.min_prepayment.0.min(SHORT_HOLD_FLAG - 1) | flag;
        *bits.to_le_bytes().first_chunk().expect("a quote is shorter than a u64")
    }

    pub(crate) fn from_bytes(bytes: [u8; QUOTE_BYTES]) -> Self {
        let mut padded_bytes = [0; 8];
        padded_bytes[..QUOTE_BYTES].copy_from_slice(&bytes);
        let bits = u64::from_le_bytes(padded_bytes);
        Self { min_prepayment: Msat(bits & !SHORT_HOLD_FLAG), requires_short_hold: bits & SHORT_HOLD_FLAG != 0 }
    }
}

/// Returns the longest time from the add of a short HTLC to its claim deadline, or to its expiry if it has none.
pub fn compute_short_hold_ms(tick_ms: u64) -> u64 {
    SHORT_HOLD_TICKS.saturating_mul(tick_ms).saturating_add(SHORT_HOLD_MS)
}

impl ChannelPolicy {
    /// Returns the prepayment for an outgoing HTLC of `amount`, before the minimum of a quote.
    pub fn compute_prepayment(&self, amount: Msat) -> Msat {
        Msat(self.compute_success_fee(amount).0.div_ceil(2))
    }

    /// Returns the success fee of an outgoing HTLC of `amount` whose upfront fee exceeds the required one by `prepayment`.
    pub fn deduct_prepayment(&self, amount: Msat, prepayment: Msat) -> Msat {
        let discount = Msat(prepayment.min(self.compute_prepayment(amount)).0 / DISCOUNT_DIVISOR);
        self.compute_success_fee(amount).saturating_sub(prepayment).saturating_sub(discount)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_AMOUNT;

    #[test]
    fn quote_survives_a_round_trip() {
        for (min_prepayment, requires_short_hold) in [(Msat(0), false), (Msat(1), true), (MAX_AMOUNT, true)] {
            let quote = Quote { min_prepayment, requires_short_hold };
            assert_eq!(Quote::from_bytes(quote.to_bytes()), quote);
        }
    }

    #[test]
    fn discount_is_at_most_a_twentieth_of_the_success_fee() {
        let (policy, amount) = (ChannelPolicy::default(), Msat(10_000_000));
        assert_eq!((policy.compute_success_fee(amount), policy.compute_prepayment(amount)), (Msat(2000), Msat(1000)));
        for (prepayment, expected) in [(0, 2000), (100, 1890), (1000, 900), (1500, 400), (1950, 0), (u64::MAX, 0)] {
            assert_eq!(policy.deduct_prepayment(amount, Msat(prepayment)), Msat(expected), "prepayment {prepayment}");
        }
    }
}
