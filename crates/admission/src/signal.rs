//! The congestion signal that travels downstream with an HTLC.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A code is the exponent and the three leading mantissa bits of an `f32`: eight steps per doubling.
const DROPPED_BIT_COUNT: u32 = 20;
/// Code 0 would be 2^-6, and stands for no headroom.
const CODE_OFFSET: u32 = (127 - 6) * 8;

/// The congestion signal in its wire form: how many HTLCs like this one fit into a newcomer's allowance (byte 0), and
/// into the whole reputation of the channel (byte 1, or byte 2 for a pair with no pending HTLC), on a logarithmic
/// scale. Byte 3 is reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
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
    /// The fraction that suffices for a pair with no pending HTLC. At most `collateral`.
    pub idle_collateral: f64,
}

impl Price {
    pub fn is_zero(self) -> bool {
        self.allowance == 0.0 || self.collateral == 0.0
    }

    pub fn max(self, other: Self) -> Self {
        Self {
            allowance: self.allowance.max(other.allowance),
            collateral: self.collateral.max(other.collateral),
            idle_collateral: self.idle_collateral.max(other.idle_collateral),
        }
    }
}

impl From<Headroom> for Price {
    fn from(headroom: Headroom) -> Self {
        let decode_price = |code: u8| match code {
            0 => f64::INFINITY,
            u8::MAX => 0.0,
            _ => 1.0 / f64::from(f32::from_bits((u32::from(code) + CODE_OFFSET) << DROPPED_BIT_COUNT)),
        };
        let [allowance, collateral, idle_collateral, _] = headroom.0.map(decode_price);
        let idle_collateral = if idle_collateral == 0.0 { collateral } else { idle_collateral.min(collateral) };
        Self { allowance, collateral, idle_collateral }
    }
}

impl From<Price> for Headroom {
    /// Rounds the headroom down.
    fn from(price: Price) -> Self {
        let encode_price = |price: f64| {
            let code = (((1.0 / price) as f32).to_bits() >> DROPPED_BIT_COUNT).saturating_sub(CODE_OFFSET);
            if price == 0.0 { u8::MAX } else { code.min(254) as u8 }
        };
        Self([
            encode_price(price.allowance),
            encode_price(price.collateral),
            encode_price(price.idle_collateral),
            u8::MAX,
        ])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_survives_a_round_trip() {
        for code in 0..=u8::MAX {
            let headroom = Headroom([code, code, code, u8::MAX]);
            assert_eq!(Headroom::from(Price::from(headroom)), headroom);
        }
    }

    #[test]
    fn encoding_raises_a_price_by_at_most_an_eighth() {
        for price in [1e-7, 0.003, 0.7, 1.0, 41.0] {
            let decoded =
                Price::from(Headroom::from(Price { allowance: price, collateral: price, idle_collateral: price }));
            assert!((price..=price * 1.125).contains(&decoded.collateral), "{price} became {decoded:?}");
        }
    }
}
