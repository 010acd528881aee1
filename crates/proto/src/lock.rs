//! The hash that locks an HTLC, and the secrets that open it.
//!
//! An *attempt lock* commits to the payment hash and to a secret that only the sender and the receiver know, so no other
//! payment can open it. A *plain lock* is the payment hash itself, which lets one registration pay both legs of a swap.
//! It would also pay a second payer's HTLC, so a sender uses it only under a [`Reservation`].

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AttemptSecret, LockHash, PayerId, PaymentHash, Preimage, Tick};

/// Starts every attempt lock. Without it, a receiver could present an attempt lock as the hash of a swap, and be paid
/// without revealing a SHA-256 preimage of that hash.
const ATTEMPT_LOCK_PREFIX: [u8; 8] = *b"swlock\x00\x02";

/// Follows `ATTEMPT_LOCK_PREFIX` in the lock of a reservation request, so that forwarders can expect its failure.
const RESERVATION_MARKER: [u8; 8] = *b"reserve\x00";

/// The lock that the payer of an invoice must use. It has no default, so that no decoder can supply the weaker one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum LockKind {
    Plain = 0,
    Attempt = 1,
}

/// One payer's exclusive right to pay an invoice with a plain lock, by HTLCs that expire no later than `expiry`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    pub payer_id: PayerId,
    pub expiry: Tick,
}

/// What a fulfill, a settle or a registration shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    pub preimage: Preimage,
    /// `None` for a plain lock.
    pub attempt_secret: Option<AttemptSecret>,
}

impl LockHash {
    pub fn new(payment_hash: PaymentHash, attempt_secret: Option<AttemptSecret>) -> Self {
        let Some(attempt_secret) = attempt_secret else { return Self(payment_hash.0) };
        let mut hasher = blake3::Hasher::new();
        let mut hash: [u8; 32] =
            hasher.update(&ATTEMPT_LOCK_PREFIX).update(&payment_hash.0).update(&attempt_secret.0).finalize().into();
        hash[..ATTEMPT_LOCK_PREFIX.len()].copy_from_slice(&ATTEMPT_LOCK_PREFIX);
        Self(hash)
    }

    /// Returns the lock of an HTLC that requests a [`Reservation`]. It has no opening.
    pub fn derive_for_reservation(payment_hash: PaymentHash, attempt_secret: AttemptSecret) -> Self {
        let mut lock_hash = Self::new(payment_hash, Some(attempt_secret));
        lock_hash.0[ATTEMPT_LOCK_PREFIX.len()..][..RESERVATION_MARKER.len()].copy_from_slice(&RESERVATION_MARKER);
        lock_hash
    }

    pub fn is_reservation(&self) -> bool {
        self.0.strip_prefix(&ATTEMPT_LOCK_PREFIX).is_some_and(|rest| rest.starts_with(&RESERVATION_MARKER))
    }

    /// Refuses a `payment_hash` that would pass for an attempt lock.
    pub fn validate_plain(payment_hash: PaymentHash) -> Result<(), String> {
        match Self(payment_hash.0).kind() {
            LockKind::Plain => Ok(()),
            LockKind::Attempt => {
                Err(format!("payment_hash {payment_hash} has the prefix that is reserved for attempt locks"))
            }
        }
    }

    pub fn kind(&self) -> LockKind {
        if self.0.starts_with(&ATTEMPT_LOCK_PREFIX) { LockKind::Attempt } else { LockKind::Plain }
    }
}

impl Opening {
    pub fn plain(preimage: Preimage) -> Self {
        Self { preimage, attempt_secret: None }
    }

    pub fn compute_lock_hash(&self) -> LockHash {
        LockHash::new(self.preimage.compute_hash(), self.attempt_secret)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempt_lock_needs_the_preimage_and_its_own_secret() {
        let build_opening = |preimage, secret: Option<u8>| Opening {
            preimage: Preimage([preimage; 32]),
            attempt_secret: secret.map(|secret| AttemptSecret([secret; 16])),
        };
        let lock_hash = LockHash::new(Preimage([1; 32]).compute_hash(), Some(AttemptSecret([1; 16])));
        for (preimage, secret, expected) in
            [(1, Some(1), true), (1, Some(2), false), (1, None, false), (2, Some(1), false)]
        {
            assert_eq!(
                build_opening(preimage, secret).compute_lock_hash() == lock_hash,
                expected,
                "{preimage} {secret:?}"
            );
        }
        assert_eq!(lock_hash.kind(), LockKind::Attempt);
        assert_eq!(build_opening(1, None).compute_lock_hash().kind(), LockKind::Plain);
    }
}
