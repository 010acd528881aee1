//! Units and identifiers.

use std::{fmt, iter::Sum, ops, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The most HTLCs that hold a slot in one direction of a channel.
pub const MAX_SLOT_COUNT: u16 = 483;
/// The most HTLCs in one proof, including those that are resolved and await removal.
pub const MAX_PROOF_HTLC_COUNT: usize = 4096;
/// The furthest that an outgoing expiry may lie ahead of the current tick.
pub const MAX_EXPIRY_TICKS: u64 = 2500;
/// The longest hold that an invoice may announce. It leaves room in an expiry for six hops with default deltas.
pub const MAX_HOLD_TICKS: u64 = 2200;
/// The largest capacity or amount. `MAX_PROOF_HTLC_COUNT` such amounts sum without overflow.
pub const MAX_AMOUNT: Msat = Msat(1 << 50);

/// The API's document shows a newtype as its JSON form, without the comments that concern Rust.
macro_rules! define_json_schema {
    ($name:ident, $schema:tt) => {
        impl schemars::JsonSchema for $name {
            fn inline_schema() -> bool {
                true
            }

            fn schema_name() -> std::borrow::Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
                schemars::json_schema!($schema)
            }
        }
    };
}

macro_rules! define_integer {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        define_json_schema!($name, {"type": "integer", "format": "uint64", "minimum": 0});

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {digit_count} hexadecimal digits")]
pub struct ParseBytesError {
    digit_count: usize,
}

macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(#[serde(with = "crate::hex_text")] pub [u8; $length]);

        define_json_schema!($name, {"type": "string", "pattern": format!("^[0-9a-fA-F]{{{}}}$", 2 * $length)});

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                // The first bytes of all attempt locks are equal.
write!(formatter, "{}({})", stringify!($name), hex::encode(&self.0[$length - 6..]))
            }
        }

        impl FromStr for $name {
            type Err = ParseBytesError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| ParseBytesError { digit_count: 2 * $length })
            }
        }
    };
}

define_integer!(
    /// An amount in millisatoshi. The operators panic on overflow; use the checked methods on untrusted values.
    Msat
);
define_integer!(
    /// The ledger's block height.
    Tick
);
define_integer!(
    /// A short channel id.
    Scid
);
define_integer!(
    /// Identifies an HTLC in one direction of a channel. Ids start at 0 and strictly increase.
    HtlcId
);
define_integer!(
    /// Identifies one run of a node's process. It is random.
    InstanceId
);
define_integer!(
    /// Milliseconds since the Unix epoch on the local clock.
    Timestamp
);

define_bytes!(
    /// An Ed25519 public key. The ledger's key is also the network id.
    NodeId, 32
);
define_bytes!(
    /// An X25519 public key.
    OnionKey, 32
);
define_bytes!(
    /// The SHA-256 hash of a [`Preimage`].
    PaymentHash, 32
);
define_bytes!(
    /// The secret that fulfills an HTLC.
    Preimage, 32
);
define_bytes!(
    /// The hash that locks an HTLC, and the key of the ledger's registry. See [`crate::lock`].
    LockHash, 32
);
define_bytes!(
    /// Chosen by the sender for one attempt, and sent only in the receiver's onion layer.
    AttemptSecret, 16
);
define_bytes!(
    /// Distinguishes the payers of one invoice, and identifies none of them.
    PayerId, 16
);
define_bytes!(
    /// Shows the receiver that the sender has read the invoice, so that forwarders cannot probe for the receiver.
    PaymentSecret, 16
);
define_bytes!(
    /// Tells the payer of an HTLC, and nobody else, which incoming HTLC pays for it. The payee keeps it for the payer.
    CircuitTag, 16
);
define_bytes!(
    /// An Ed25519 signature.
    Signature, 64
);

impl CircuitTag {
    /// Of an HTLC whose tag is unknown.
    pub const EMPTY: Self = Self([0; 16]);
    /// Marks a *carrier*: an HTLC that funds a late settle, and that the payee holds until its expiry.
    pub const CARRIER: Self = Self([u8::MAX; 16]);
}

impl Signature {
    /// The value of a signature field before signing, and of the initial proof and release, which need no signature.
    pub const EMPTY: Self = Self([0; 64]);
}

impl Preimage {
    pub fn compute_hash(&self) -> PaymentHash {
        let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &self.0);
        PaymentHash(digest.as_ref().try_into().expect("a SHA-256 digest has 32 bytes"))
    }
}

impl Msat {
    pub const ZERO: Self = Self(0);

    pub fn checked_add(self, amount: Self) -> Option<Self> {
        self.0.checked_add(amount.0).map(Self)
    }

    pub fn checked_sub(self, amount: Self) -> Option<Self> {
        self.0.checked_sub(amount.0).map(Self)
    }

    pub fn saturating_add(self, amount: Self) -> Self {
        Self(self.0.saturating_add(amount.0))
    }

    pub fn saturating_sub(self, amount: Self) -> Self {
        Self(self.0.saturating_sub(amount.0))
    }
}

impl ops::Add for Msat {
    type Output = Self;

    fn add(self, amount: Self) -> Self {
        self.checked_add(amount).expect("Msat addition overflowed")
    }
}

impl ops::Sub for Msat {
    type Output = Self;

    fn sub(self, amount: Self) -> Self {
        self.checked_sub(amount).expect("Msat subtraction underflowed")
    }
}

impl ops::AddAssign for Msat {
    fn add_assign(&mut self, amount: Self) {
        *self = *self + amount;
    }
}

impl ops::SubAssign for Msat {
    fn sub_assign(&mut self, amount: Self) {
        *self = *self - amount;
    }
}

impl Sum for Msat {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, ops::Add::add)
    }
}

impl Tick {
    pub fn saturating_add(self, tick_count: u64) -> Self {
        Self(self.0.saturating_add(tick_count))
    }

    /// Returns the ticks from `earlier` to `self`, or 0 if `earlier` is later.
    pub fn ticks_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Timestamp {
    pub fn add_ms(self, duration_ms: u64) -> Self {
        Self(self.0.saturating_add(duration_ms))
    }

    /// Returns the milliseconds from `earlier` to `self`, or 0 if `earlier` is later.
    pub fn ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// One end of a channel. A direction is named after its payer's side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Side {
    First = 0,
    Second = 1,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::First, Self::Second];

    /// The index of this side in every two-element array of a channel.
    pub fn index(self) -> usize {
        self as usize
    }

    pub fn opposite(self) -> Self {
        Self::BOTH[1 - self.index()]
    }
}

/// Serializes `value` in the binary format of the wire and the WAL.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("serialization into a Vec cannot fail")
}
