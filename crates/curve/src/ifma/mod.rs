//! The backend for processors with AVX-512 IFMA, which multiplies eight field elements at once.
//!
//! No branch and no memory address depends on a scalar.

mod edwards;
mod field;
mod montgomery;

pub use edwards::PointTable;

/// Exists only if the processor has `avx512dq` and `avx512ifma`, which is all that the unsafe calls below require.
#[derive(Clone, Copy, Debug)]
pub struct Ifma(());

#[allow(unsafe_code)]
impl Ifma {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")).then_some(Self(()))
    }

    /// Returns RFC 7748's `X25519(k, u)` of each pair.
    pub fn multiply_montgomery_points(self, pairs: &[([u8; 32], [u8; 32])]) -> Vec<[u8; 32]> {
        // SAFETY: `self` proves the target features.
        unsafe { montgomery::multiply_points(pairs) }
    }

    /// Returns RFC 7748's `X25519(scalar, 9)`, in a fifth of the time of eight ladders.
    pub fn multiply_montgomery_basepoint(self, scalar: &[u8; 32]) -> [u8; 32] {
        // SAFETY: `self` proves the target features.
        unsafe { edwards::multiply_montgomery_basepoint(&curve25519_dalek::scalar::clamp_integer(*scalar)) }
    }

    /// Starts to load what [`Self::multiply_basepoint`] reads.
    pub fn prefetch_tables(self, table: Option<&PointTable>) {
        // SAFETY: `self` proves the target features.
        table
            .into_iter()
            .chain([&edwards::BASEPOINT_TABLE])
            .for_each(|table| unsafe { crate::field::prefetch_value(table) });
    }

    /// `encoding` must be that of an Edwards point.
    pub fn build_table(self, encoding: &[u8; 32]) -> Box<PointTable> {
        // SAFETY: `self` proves the target features.
        unsafe { PointTable::build(encoding) }
    }

    /// Returns the encoding of `scalar` times the Edwards basepoint, plus the product of `term`. Scalars are below 2^255.
    pub fn multiply_basepoint(self, scalar: &[u8; 32], term: Option<(&[u8; 32], &PointTable)>) -> [u8; 32] {
        // SAFETY: `self` proves the target features.
        unsafe { edwards::multiply_basepoint(scalar, term) }
    }
}
