//! What an HTLC takes beyond the general limits of its outgoing channel.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Precedes an `Excess` whose `reserve_msat` is not 0. Any other is encoded as its `burst_share` alone, as in version
/// 0.1.0. These bits are a NaN, which Borsh never writes.
const RESERVE_TAG: u32 = u32::MAX;
/// Replaces `RESERVE_TAG` if `is_liquidity_only` is set. It is also a NaN.
const LIQUIDITY_ONLY_TAG: u32 = u32::MAX - 1;
/// Each of these NaNs precedes all that: if `is_unclaimable` is set, if `is_long` is set, and if `credit_lock` follows.
const UNCLAIMABLE_TAG: u32 = u32::MAX - 4;
const LONG_TAG: u32 = u32::MAX - 2;
const CREDIT_TAG: u32 = u32::MAX - 3;

/// The credit that replaces a prepayment.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CreditLock {
    /// In typical fees.
    pub amount: f32,
    /// The hold that forfeits all of it.
    pub max_hold_ms: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Excess {
    /// The part of the channel that the HTLC takes beyond the configured general percentages.
    pub burst_share: f32,
    /// The part of the amount that lies in the liquidity reserve.
    pub reserve_msat: u64,
    /// The HTLC has a price for its amount, and its slot is within the general limit.
    pub is_liquidity_only: bool,
    /// The HTLC can hold its slot for longer than [`crate::Request::short_hold_ms`].
    pub is_long: bool,
    /// The forward's fees do not pay for its registration.
    pub is_unclaimable: bool,
    pub credit_lock: Option<CreditLock>,
}

impl BorshSerialize for Excess {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.is_unclaimable {
            UNCLAIMABLE_TAG.serialize(writer)?;
        }
        if self.is_long {
            LONG_TAG.serialize(writer)?;
        }
        if let Some(credit_lock) = self.credit_lock {
            (CREDIT_TAG, credit_lock).serialize(writer)?;
        }
        if self.is_liquidity_only {
            (LIQUIDITY_ONLY_TAG, self.reserve_msat).serialize(writer)?;
        } else if self.reserve_msat > 0 {
            (RESERVE_TAG, self.reserve_msat).serialize(writer)?;
        }
        self.burst_share.serialize(writer)
    }
}

impl BorshDeserialize for Excess {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut tag, mut credit_lock) = (u32::deserialize_reader(reader)?, None);
        let is_unclaimable = tag == UNCLAIMABLE_TAG;
        if is_unclaimable {
            tag = u32::deserialize_reader(reader)?;
        }
        let is_long = tag == LONG_TAG;
        if is_long {
            tag = u32::deserialize_reader(reader)?;
        }
        if tag == CREDIT_TAG {
            (credit_lock, tag) = (Some(CreditLock::deserialize_reader(reader)?), u32::deserialize_reader(reader)?);
        }
        let (reserve_msat, burst_share) = match tag {
            RESERVE_TAG | LIQUIDITY_ONLY_TAG => BorshDeserialize::deserialize_reader(reader)?,
            bits => (0, borsh::from_slice(&bits.to_le_bytes())?),
        };
        let is_liquidity_only = tag == LIQUIDITY_ONLY_TAG;
        Ok(Self { burst_share, reserve_msat, is_liquidity_only, is_long, is_unclaimable, credit_lock })
    }
}
