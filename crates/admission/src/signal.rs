//! The congestion signal that travels downstream with an HTLC.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A code is the exponent and the three leading mantissa bits of an `f32`: eight steps per doubling.
const DROPPED_BIT_COUNT: u32 = 20;
/// Code 0 would be 2^-6, and stands for no headroom.
const CODE_OFFSET: u32 = (127 - 6) * 8;

/// Code 255 is the rank 1.
const RANK_CODE_OFFSET: u32 = 127 * 8 + 255;

/// The signal in its wire form, on logarithmic scales where a greater byte is better for the HTLC: how many HTLCs like
/// this one fit into a newcomer's allowance (byte 0) and into the whole reputation of the channel (byte 1), and its
/// ranks for slots (byte 2) and for liquidity (byte 3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
pub struct Headroom(pub [u8; 4]);

impl Headroom {
    pub const UNLIMITED: Self = Self([u8::MAX; 4]);
}

/// The reciprocal of a headroom. The next hop must cover one of the two parts; an infinite part cannot be covered.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Price {
    /// In units of a newcomer's allowance.
    pub allowance: f64,
    /// A fraction of the fees that arrived over the channel.
    pub collateral: f64,
}

impl Price {
    pub fn is_zero(self) -> bool {
        self.allowance == 0.0 || self.collateral == 0.0
    }

    pub fn max(self, other: Self) -> Self {
        Self { allowance: self.allowance.max(other.allowance), collateral: self.collateral.max(other.collateral) }
    }
}

/// An HTLC's ranks on a channel, in multiples of what it holds itself. Both are at least 1, and lower is better.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Rank {
    pub slots: f64,
    pub liquidity: f64,
}

impl Rank {
    pub fn scale(self, factor: f64) -> Self {
        Self { slots: self.slots * factor, liquidity: self.liquidity * factor }
    }
}

impl Headroom {
    /// Rounds prices up and ranks down.
    pub(crate) fn new(price: Price, rank: Rank) -> Self {
        let encode_price = |price: f64| {
            if price == 0.0 { u8::MAX } else { encode_value(1.0 / price).saturating_sub(CODE_OFFSET).min(254) as u8 }
        };
        let encode_rank = |rank: f64| RANK_CODE_OFFSET.saturating_sub(encode_value(rank.max(1.0))) as u8;
        Self([
            encode_price(price.allowance),
            encode_price(price.collateral),
            encode_rank(rank.slots),
            encode_rank(rank.liquidity),
        ])
    }

    pub(crate) fn decode_price(self) -> Price {
        let [allowance, collateral] = [self.0[0], self.0[1]].map(|code| match code {
            0 => f64::INFINITY,
            u8::MAX => 0.0,
            _ => 1.0 / decode_value(u32::from(code) + CODE_OFFSET),
        });
        Price { allowance, collateral }
    }

    pub(crate) fn decode_rank(self) -> Rank {
        let [slots, liquidity] = [self.0[2], self.0[3]].map(|code| decode_value(RANK_CODE_OFFSET - u32::from(code)));
        Rank { slots, liquidity }
    }
}

fn encode_value(value: f64) -> u32 {
    (value as f32).to_bits() >> DROPPED_BIT_COUNT
}

fn decode_value(code: u32) -> f64 {
    f32::from_bits(code << DROPPED_BIT_COUNT).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_survives_a_round_trip() {
        for headroom in (0..=u8::MAX).map(|code| Headroom([code; 4])) {
            assert_eq!(Headroom::new(headroom.decode_price(), headroom.decode_rank()), headroom);
        }
    }

    #[test]
    fn encoding_raises_a_price_by_at_most_an_eighth() {
        let rank = Headroom::UNLIMITED.decode_rank();
        assert_eq!(rank, Rank { slots: 1.0, liquidity: 1.0 });
        for price in [1e-7, 0.003, 0.7, 1.0, 41.0] {
            let decoded = Headroom::new(Price { allowance: price, collateral: price }, rank).decode_price();
            assert!((price..=price * 1.125).contains(&decoded.collateral), "{price} became {decoded:?}");
        }
    }
}
