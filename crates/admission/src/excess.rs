//! What an HTLC takes beyond the general limits of its outgoing channel.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Precedes an `Excess` whose `reserve_msat` is not 0. Any other is encoded as its `burst_share` alone, as in version
/// 0.1.0. These bits are a NaN, which Borsh never writes.
const RESERVE_TAG: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Excess {
    /// The part of the channel that the HTLC takes beyond the configured general percentages.
    pub burst_share: f32,
    /// The part of the amount that lies in the liquidity reserve.
    pub reserve_msat: u64,
}

impl BorshSerialize for Excess {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.reserve_msat > 0 {
            (RESERVE_TAG, self.reserve_msat).serialize(writer)?;
        }
        self.burst_share.serialize(writer)
    }
}

impl BorshDeserialize for Excess {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (reserve_msat, burst_share) = match u32::deserialize_reader(reader)? {
            RESERVE_TAG => BorshDeserialize::deserialize_reader(reader)?,
            bits => (0, borsh::from_slice(&bits.to_le_bytes())?),
        };
        Ok(Self { burst_share, reserve_msat })
    }
}
