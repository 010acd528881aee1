//! The backend for processors with AVX2 and without IFMA, which multiplies four field elements at once.

mod edwards;
mod field;
mod montgomery;

pub use edwards::SplitTable;

use crate::field::Pair;

/// Exists only if the processor has `avx2`, which is all that the unsafe calls below require.
#[derive(Clone, Copy, Debug)]
pub struct Avx2(());

#[allow(unsafe_code)]
impl Avx2 {
    pub const LANE_COUNT: usize = field::LANE_COUNT;

    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    /// Returns RFC 7748's `X25519(k, u)` of each pair.
    pub fn multiply_montgomery_points(self, pairs: [&Pair; Self::LANE_COUNT]) -> [[u8; 32]; Self::LANE_COUNT] {
        // SAFETY: `self` proves the target feature.
        unsafe { montgomery::run_ladders(pairs) }
    }

    /// `encoding` must be that of an Edwards point.
    pub fn build_table(self, encoding: &[u8; 32]) -> Box<SplitTable> {
        // SAFETY: `self` proves the target feature.
        unsafe { SplitTable::build(encoding) }
    }

    /// Returns the encoding of `scalar` times the Edwards basepoint, plus the product of `term`. Both scalars must be
    /// public, and below 2^253.
    pub fn multiply_basepoint(self, scalar: &[u8; 32], term: (&[u8; 32], &SplitTable)) -> [u8; 32] {
        // SAFETY: `self` proves the target feature.
        unsafe { term.1.multiply_and_add_basepoint(term.0, scalar) }
    }
}
