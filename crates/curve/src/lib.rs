//! X25519 and Ed25519 with the fastest backend that the processor supports.
//!
//! Both backends return the same bytes and accept the same signatures. See journal/vector-cryptography.md.

pub mod ed25519;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(test)]
mod test_inputs;
pub mod x25519;

#[cfg(not(target_arch = "x86_64"))]
#[path = "unsupported.rs"]
mod ifma;

use ifma::Ifma;

/// An implementation of the curve arithmetic.
#[derive(Clone, Copy, Debug)]
pub struct Backend(Option<Ifma>);

impl Backend {
    /// `aws-lc-rs` and `ed25519-dalek`, on any processor.
    pub const PORTABLE: Self = Self(None);

    /// Returns the AVX-512 IFMA backend if the processor has those instructions, and [`Self::PORTABLE`] otherwise.
    pub fn detect() -> Self {
        Self(Ifma::detect())
    }
}
