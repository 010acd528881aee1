//! X25519 and Ed25519 with the fastest backend that the processor supports.
//!
//! All backends return the same bytes and accept the same signatures. See journal/vector-cryptography.md.
//!
//! A key wipes its secret when it is dropped, and so does each buffer of secret scalars. Registers and other copies on the
//! stack are not wiped, and a shared secret belongs to the caller.

#[cfg(target_arch = "x86_64")]
mod avx2;
pub mod ed25519;
#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(target_arch = "x86_64")]
mod inversion;
#[cfg(test)]
mod test_inputs;
pub mod x25519;

#[cfg(not(target_arch = "x86_64"))]
#[path = "unsupported.rs"]
mod ifma;

#[cfg(target_arch = "x86_64")]
use avx2::{Avx2, SplitTable};
use ifma::Ifma;
#[cfg(not(target_arch = "x86_64"))]
use ifma::{Avx2, SplitTable};

/// An implementation of the curve arithmetic. It uses the best extension that it has.
#[derive(Clone, Copy, Debug)]
pub struct Backend {
    ifma: Option<Ifma>,
    avx2: Option<Avx2>,
}

impl Backend {
    /// `aws-lc-rs` and `ed25519-dalek`, on any processor.
    pub const PORTABLE: Self = Self { ifma: None, avx2: None };

    /// Returns the fastest backend of this processor.
    pub fn detect() -> Self {
        Self { ifma: Ifma::detect(), avx2: Avx2::detect() }
    }

    /// Returns each backend of this processor with its name, the slowest first.
    pub fn list_supported() -> Vec<(&'static str, Self)> {
        let detected @ Self { ifma, avx2 } = Self::detect();
        let backends = [
            Some(("portable", Self::PORTABLE)),
            avx2.map(|_| ("AVX2", Self { ifma: None, avx2 })),
            ifma.map(|_| ("AVX-512 IFMA", detected)),
        ];
        backends.into_iter().flatten().collect()
    }
}
