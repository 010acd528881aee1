//! The generator of preimages, onion keys and nonces.

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;

#[derive(Clone, Copy)]
pub enum Entropy {
    /// The operating system's generator. It is read in each cycle that needs it, because a snapshot of the process's
    /// memory would repeat any state that lasted longer.
    System,
    /// A seed for simulation, which must differ at every start.
    Seed([u8; 32]),
}

pub(crate) struct SecretGenerator {
    entropy: Entropy,
    rng: Option<ChaCha20Rng>,
}

impl SecretGenerator {
    pub fn new(entropy: Entropy) -> Self {
        Self { entropy, rng: None }
    }

    pub fn start_cycle(&mut self) {
        if let Entropy::System = self.entropy {
            self.rng = None;
        }
    }

    fn get_rng(&mut self) -> &mut ChaCha20Rng {
        self.rng.get_or_insert_with(|| match self.entropy {
            Entropy::System => ChaCha20Rng::from_os_rng(),
            Entropy::Seed(seed) => ChaCha20Rng::from_seed(seed),
        })
    }
}

impl RngCore for SecretGenerator {
    fn next_u32(&mut self) -> u32 {
        self.get_rng().next_u32()
    }

    fn next_u64(&mut self) -> u64 {
        self.get_rng().next_u64()
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.get_rng().fill_bytes(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_of_the_memory_repeats_only_a_seeded_generator() {
        for (entropy, expected) in [(Entropy::System, false), (Entropy::Seed([1; 32]), true)] {
            let mut original = SecretGenerator::new(entropy);
            original.next_u64();
            let copy = SecretGenerator { entropy, rng: original.rng.clone() };
            let [first, second] = [original, copy].map(|mut generator| {
                generator.start_cycle();
                generator.next_u64()
            });
            assert_eq!(first == second, expected);
        }
    }
}
