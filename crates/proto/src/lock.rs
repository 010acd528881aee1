//! The hash that locks an HTLC, and the secrets that open it.
//!
//! An *attempt lock* commits to the payment hash and to a secret that only the sender and the receiver know, so no other
//! payment can open it. A *plain lock* is the payment hash itself, which lets one registration pay both legs of a swap.
//! It would also pay a second payer's HTLC, so a sender uses it only under a [`Reservation`].
//!
//! An attempt lock can hold a [`ClaimDeadline`], from which the ledger registers no opening for it. docs/protocol.md has the layout.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AttemptSecret, LockHash, PayerId, PaymentHash, Preimage, Tick};

/// Starts every attempt lock. Without it, a receiver could present an attempt lock as the hash of a swap, and be paid
/// without revealing a SHA-256 preimage of that hash.
const ATTEMPT_LOCK_PREFIX: [u8; 6] = *b"swlock";
/// Follows the prefix in a lock without a claim deadline.
const NO_DEADLINE: [u8; 2] = [0, 2];
/// Follows `NO_DEADLINE` in the lock of a reservation request, so that forwarders can expect its failure.
const RESERVATION_MARKER: [u8; 8] = *b"reserve\x00";
/// In other locks the prefix is followed by one of these kinds, and by the deadline.
const ATTEMPT_KIND: u8 = 1;
const RESERVATION_KIND: u8 = 2;
const PART_KIND: u8 = 3;

/// The tick from which no hop of an attempt can become owed, in five little-endian bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ClaimDeadline([u8; 5]);

impl ClaimDeadline {
    /// Returns `None` if `tick` needs more than five bytes.
    pub fn new(tick: Tick) -> Option<Self> {
        let [bytes @ .., 0, 0, 0] = tick.0.to_le_bytes() else { return None };
        Some(Self(bytes))
    }

    pub fn to_tick(self) -> Tick {
        let mut bytes = [0; 8];
        bytes[..self.0.len()].copy_from_slice(&self.0);
        Tick(u64::from_le_bytes(bytes))
    }
}

impl std::fmt::Debug for ClaimDeadline {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ClaimDeadline({})", self.to_tick())
    }
}

/// Tells the receiver that two attempts have one sender, which has given up the earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentId(pub [u8; 8]);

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Opening {
    pub preimage: Preimage,
    /// `None` for a plain lock.
    pub attempt_secret: Option<AttemptSecret>,
    /// Ignored without `attempt_secret`.
    pub claim_deadline: Option<ClaimDeadline>,
    /// The lock is that of all parts of an attempt. Ignored without `claim_deadline`.
    pub is_part: bool,
}

/// The encoding of an [`Opening`] after its preimage. The first two variants are the `Option` of storage formats 2 to 4.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum EncodedSecrets {
    Plain = 0,
    Attempt(AttemptSecret) = 1,
    AttemptWithDeadline(AttemptSecret, ClaimDeadline) = 2,
    Part(AttemptSecret, ClaimDeadline) = 3,
}

impl BorshSerialize for Opening {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let secrets = match (self.attempt_secret, self.claim_deadline) {
            (None, _) => EncodedSecrets::Plain,
            (Some(secret), None) => EncodedSecrets::Attempt(secret),
            (Some(secret), Some(deadline)) if self.is_part => EncodedSecrets::Part(secret, deadline),
            (Some(secret), Some(deadline)) => EncodedSecrets::AttemptWithDeadline(secret, deadline),
        };
        BorshSerialize::serialize(&(self.preimage, secrets), writer)
    }
}

impl BorshDeserialize for Opening {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match BorshDeserialize::deserialize_reader(reader)? {
            (preimage, EncodedSecrets::Plain) => Self::plain(preimage),
            (preimage, EncodedSecrets::Attempt(secret)) => Self::attempt(preimage, secret, None),
            (preimage, EncodedSecrets::AttemptWithDeadline(secret, deadline)) => {
                Self::attempt(preimage, secret, Some(deadline))
            }
            (preimage, EncodedSecrets::Part(secret, deadline)) => Self::part(preimage, secret, deadline),
        })
    }
}

impl LockHash {
    pub fn plain(payment_hash: PaymentHash) -> Self {
        Self(payment_hash.0)
    }

    pub fn derive_for_attempt(
        payment_hash: PaymentHash,
        secret: AttemptSecret,
        deadline: Option<ClaimDeadline>,
    ) -> Self {
        match deadline {
            None => Self::derive_with_header(&[&NO_DEADLINE], payment_hash, secret),
            Some(deadline) => Self::derive_with_header(&[&[ATTEMPT_KIND], &deadline.0], payment_hash, secret),
        }
    }

    /// Returns the lock that all parts of one attempt share, so that one registration makes all of them owed.
    pub fn derive_for_part(payment_hash: PaymentHash, secret: AttemptSecret, deadline: ClaimDeadline) -> Self {
        Self::derive_with_header(&[&[PART_KIND], &deadline.0], payment_hash, secret)
    }

    /// Returns the lock of an HTLC that requests a [`Reservation`]. It has no opening.
    pub fn derive_for_reservation(
        payment_hash: PaymentHash,
        secret: AttemptSecret,
        deadline: Option<ClaimDeadline>,
    ) -> Self {
        match deadline {
            None => Self::derive_with_header(&[&NO_DEADLINE, &RESERVATION_MARKER], payment_hash, secret),
            Some(deadline) => Self::derive_with_header(&[&[RESERVATION_KIND], &deadline.0], payment_hash, secret),
        }
    }

    /// The header is the prefix and `fields`. It is both hashed, and written over the start of the hash.
    fn derive_with_header(fields: &[&[u8]], payment_hash: PaymentHash, secret: AttemptSecret) -> Self {
        let header = || ATTEMPT_LOCK_PREFIX.iter().chain(fields.iter().copied().flatten());
        let mut hasher = blake3::Hasher::new();
        hasher.update(&ATTEMPT_LOCK_PREFIX);
        fields.iter().for_each(|field| _ = hasher.update(field));
        let mut hash: [u8; 32] = hasher.update(&payment_hash.0).update(&secret.0).finalize().into();
        hash.iter_mut().zip(header()).for_each(|(byte, header_byte)| *byte = *header_byte);
        Self(hash)
    }

    /// Returns what follows the prefix, unless the lock is plain.
    fn strip_prefix(&self) -> Option<&[u8]> {
        self.0.strip_prefix(&ATTEMPT_LOCK_PREFIX).filter(|rest| rest[0] != 0 || rest.starts_with(&NO_DEADLINE))
    }

    pub fn claim_deadline(&self) -> Option<ClaimDeadline> {
        let (kind, rest) = self.strip_prefix()?.split_first()?;
        rest.first_chunk().filter(|_| *kind != 0).copied().map(ClaimDeadline)
    }

    pub fn is_part(&self) -> bool {
        self.0[ATTEMPT_LOCK_PREFIX.len()] == PART_KIND && self.0.starts_with(&ATTEMPT_LOCK_PREFIX)
    }

    pub fn is_reservation(&self) -> bool {
        self.strip_prefix().is_some_and(|rest| match rest.strip_prefix(&NO_DEADLINE) {
            Some(rest) => rest.starts_with(&RESERVATION_MARKER),
            None => rest[0] == RESERVATION_KIND,
        })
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
        if self.strip_prefix().is_some() { LockKind::Attempt } else { LockKind::Plain }
    }
}

impl Opening {
    pub fn plain(preimage: Preimage) -> Self {
        Self { preimage, attempt_secret: None, claim_deadline: None, is_part: false }
    }

    pub fn attempt(preimage: Preimage, secret: AttemptSecret, claim_deadline: Option<ClaimDeadline>) -> Self {
        Self { preimage, attempt_secret: Some(secret), claim_deadline, is_part: false }
    }

    pub fn part(preimage: Preimage, secret: AttemptSecret, claim_deadline: ClaimDeadline) -> Self {
        Self { is_part: true, ..Self::attempt(preimage, secret, Some(claim_deadline)) }
    }

    pub fn compute_lock_hash(&self) -> LockHash {
        let payment_hash = self.preimage.compute_hash();
        match (self.attempt_secret, self.claim_deadline) {
            (None, _) => LockHash::plain(payment_hash),
            (Some(secret), Some(deadline)) if self.is_part => LockHash::derive_for_part(payment_hash, secret, deadline),
            (Some(secret), deadline) => LockHash::derive_for_attempt(payment_hash, secret, deadline),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    fn build_opening(preimage: u8, secret: u8, deadline: Option<u64>) -> Opening {
        let deadline = deadline.map(|tick| ClaimDeadline::new(Tick(tick)).unwrap());
        Opening::attempt(Preimage([preimage; 32]), AttemptSecret([secret; 16]), deadline)
    }

    #[test]
    fn each_opening_has_its_own_lock_and_encoding() {
        let openings = [
            Opening::plain(Preimage([1; 32])),
            build_opening(1, 1, None),
            build_opening(1, 2, None),
            build_opening(2, 1, None),
            build_opening(1, 1, Some(0)),
            build_opening(1, 1, Some((1 << 40) - 1)),
            build_opening(1, 2, Some(0)),
            build_opening(2, 1, Some(0)),
            Opening { is_part: true, ..build_opening(2, 1, Some(0)) },
        ];
        for (index, opening) in openings.iter().enumerate() {
            let lock_hash = opening.compute_lock_hash();
            // The last 20 bytes differ too, so nobody can move a hash to another deadline.
            assert!(openings[..index].iter().all(|other| other.compute_lock_hash().0[12..] != lock_hash.0[12..]));
            assert_eq!(lock_hash.kind() == LockKind::Attempt, opening.attempt_secret.is_some());
            assert_eq!((lock_hash.claim_deadline(), lock_hash.is_reservation()), (opening.claim_deadline, false));
            assert_eq!(lock_hash.is_part(), opening.is_part);
            assert_eq!(borsh::from_slice::<Opening>(&encode(opening)).unwrap(), *opening);
            assert_eq!(LockHash::validate_plain(PaymentHash(lock_hash.0)).is_ok(), index == 0);
        }
        assert_eq!(ClaimDeadline::new(Tick(1 << 40)), None);
    }

    #[test]
    fn opening_without_a_deadline_is_that_of_format_4() {
        let opening = build_opening(1, 2, None);
        assert_eq!(encode(&opening), [&[1; 32][..], &[1], &[2; 16]].concat());
        let hash = blake3::hash(&[&b"swlock\x00\x02"[..], &opening.preimage.compute_hash().0, &[2; 16]].concat());
        assert_eq!(opening.compute_lock_hash().0[..], [b"swlock\x00\x02", &hash.as_bytes()[8..]].concat());
    }

    #[test]
    fn reservation_lock_shows_its_kind_and_deadline() {
        for deadline in [None, ClaimDeadline::new(Tick(7))] {
            let lock_hash = LockHash::derive_for_reservation(PaymentHash([1; 32]), AttemptSecret([2; 16]), deadline);
            assert!(lock_hash.is_reservation());
            assert_eq!((lock_hash.kind(), lock_hash.claim_deadline()), (LockKind::Attempt, deadline));
        }
    }
}
