//! Signatures as in RFC 8032.

use std::sync::{
    OnceLock,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::scalar::{Scalar, clamp_integer};
use ed25519_dalek::Verifier;
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use crate::{Avx2, Backend, Ifma, SplitTable, ifma::PointTable};

pub type PublicKey = [u8; 32];
pub type Signature = [u8; 64];

/// A key gets its table after this many valid signatures, which have cost about as much as building the table does.
const VERIFICATION_COUNT_FOR_TABLE: u32 = 3;

pub struct SigningKey {
    public_key: PublicKey,
    secret: Secret,
}

enum Secret {
    Ifma { ifma: Ifma, scalar: Zeroizing<Scalar>, prefix: Zeroizing<[u8; 32]> },
    Portable(Ed25519KeyPair),
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&parts.iter().fold(Sha512::new(), Sha512::chain_update).finalize().into())
}

impl SigningKey {
    pub fn from_seed(backend: Backend, seed: &[u8; 32]) -> Self {
        let Some(ifma) = backend.ifma else {
            let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are an Ed25519 seed");
            let public_key = pair.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes");
            return Self { public_key, secret: Secret::Portable(pair) };
        };
        let halves = Zeroizing::new(bytemuck::cast::<[u8; 64], [[u8; 32]; 2]>(Sha512::digest(seed).into()));
        let (scalar, prefix) =
            (Zeroizing::new(Scalar::from_bytes_mod_order(clamp_integer(halves[0]))), Zeroizing::new(halves[1]));
        Self {
            public_key: ifma.multiply_basepoint(scalar.as_bytes(), None),
            secret: Secret::Ifma { ifma, scalar, prefix },
        }
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        match &self.secret {
            Secret::Ifma { ifma, scalar, prefix } => {
                ifma.prefetch_tables(None);
                let nonce = Zeroizing::new(hash_to_scalar(&[&**prefix, message]));
                let commitment = ifma.multiply_basepoint(nonce.as_bytes(), None);
                let response = *nonce + hash_to_scalar(&[&commitment, &self.public_key, message]) * **scalar;
                bytemuck::cast([commitment, response.to_bytes()])
            }
            Secret::Portable(pair) => pair.sign(message).as_ref().try_into().expect("a signature has 64 bytes"),
        }
    }
}

/// A public key that becomes faster, and 7.5 or 10 KiB larger, once it has verified a few signatures.
pub struct VerifyingKey {
    key: ed25519_dalek::VerifyingKey,
    backend: Backend,
    valid_count: AtomicU32,
    /// Of the negated key.
    table: OnceLock<Option<KeyTable>>,
}

enum KeyTable {
    Ifma(Ifma, Box<PointTable>),
    Avx2(Avx2, Box<SplitTable>),
}

impl VerifyingKey {
    /// Returns `None` unless `public_key` is a point of large order. Anyone can sign for a key of small order.
    pub fn new(backend: Backend, public_key: &PublicKey) -> Option<Self> {
        let key = ed25519_dalek::VerifyingKey::from_bytes(public_key).ok().filter(|key| !key.is_weak())?;
        Some(Self { key, backend, valid_count: AtomicU32::new(0), table: OnceLock::new() })
    }

    /// Checks that `s` is reduced and that `s·B - k·A` has the encoding `R`, as `ed25519_dalek`'s `verify` does.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        let is_frequent = self.valid_count.load(Relaxed) >= VERIFICATION_COUNT_FOR_TABLE;
        let Some(Some(table)) = is_frequent.then(|| self.table.get_or_init(|| self.build_table())) else {
            let is_valid = self.key.verify(message, &signature.into()).is_ok();
            self.valid_count.fetch_add(u32::from(is_valid), Relaxed);
            return is_valid;
        };
        if let KeyTable::Ifma(ifma, table) = table {
            ifma.prefetch_tables(Some(table));
        }
        let [commitment, response]: [[u8; 32]; 2] = bytemuck::cast(*signature);
        let challenge = hash_to_scalar(&[&commitment, self.key.as_bytes(), message]);
        bool::from(Scalar::from_canonical_bytes(response).is_some())
            && table.multiply_basepoint(&response, challenge.as_bytes()) == commitment
    }

    fn build_table(&self) -> Option<KeyTable> {
        let mut negated_key = self.key.to_bytes();
        negated_key[31] ^= 0x80;
        KeyTable::build(self.backend, &negated_key)
    }
}

impl KeyTable {
    fn build(backend: Backend, encoding: &[u8; 32]) -> Option<Self> {
        let ifma_table = backend.ifma.map(|ifma| Self::Ifma(ifma, ifma.build_table(encoding)));
        ifma_table.or_else(|| backend.avx2.map(|avx2| Self::Avx2(avx2, avx2.build_table(encoding))))
    }

    /// Returns the encoding of `scalar` times the basepoint, plus `key_scalar` times the table's point.
    fn multiply_basepoint(&self, scalar: &[u8; 32], key_scalar: &[u8; 32]) -> [u8; 32] {
        match self {
            Self::Ifma(ifma, table) => ifma.multiply_basepoint(scalar, Some((key_scalar, table))),
            Self::Avx2(avx2, table) => avx2.multiply_basepoint(scalar, (key_scalar, table)),
        }
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{
        EdwardsPoint,
        constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
        edwards::CompressedEdwardsY,
    };
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::test_inputs::{generate_bytes, get_case_count, list_boundary_encodings};

    /// Returns a key for each backend, which uses its table at once.
    fn create_verifying_keys(public_key: &PublicKey) -> Vec<VerifyingKey> {
        let create_key = |(_, backend)| VerifyingKey {
            valid_count: VERIFICATION_COUNT_FOR_TABLE.into(),
            ..VerifyingKey::new(backend, public_key).unwrap()
        };
        Backend::list_supported().into_iter().map(create_key).collect()
    }

    #[test]
    fn backends_produce_equal_signatures() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for case in 0..get_case_count(300) {
            let seed = generate_bytes(&mut rng);
            let [actual, expected] =
                [Backend::detect(), Backend::PORTABLE].map(|backend| SigningKey::from_seed(backend, &seed));
            assert_eq!(actual.public_key(), expected.public_key(), "case {case}");
            let key = VerifyingKey::new(Backend::detect(), &actual.public_key()).unwrap();
            for _ in 0..8 {
                let message: Vec<u8> = (0..rng.random_range(0..300)).map(|_| rng.random()).collect();
                assert_eq!(actual.sign(&message), expected.sign(&message), "case {case}");
                assert!(key.verify(&message, &actual.sign(&message)), "case {case}");
            }
            assert_eq!(key.table.get().unwrap().is_some(), Backend::list_supported().len() > 1);
        }
    }

    /// Keys and commitments have each torsion component, and each signature is also tried with one wrong bit.
    #[test]
    fn backends_accept_the_same_signatures_as_dalek() {
        let (mut rng, mut result_counts) = (ChaCha8Rng::seed_from_u64(2), [0; 2]);
        for case in 0..get_case_count(8) {
            let secret = Scalar::from_bytes_mod_order(rng.random());
            let public_key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[case % 8]).compress().0;
            let (keys, expected) =
                (create_verifying_keys(&public_key), ed25519_dalek::VerifyingKey::from_bytes(&public_key).unwrap());
            for index in 0..512 {
                let message: [u8; 32] = rng.random();
                // A nonce of 0 gives a commitment of small order.
                let nonce = if index < 64 { Scalar::ZERO } else { Scalar::from_bytes_mod_order(rng.random()) };
                let commitment = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[index % 8]).compress().0;
                let response = nonce + hash_to_scalar(&[&commitment, &public_key, &message]) * secret;
                let signature: Signature = bytemuck::cast([commitment, response.to_bytes()]);
                let mut damaged_signature = signature;
                damaged_signature[index / 8] ^= 1 << (index % 8);
                for signature in [signature, damaged_signature] {
                    let is_valid = expected.verify(&message, &signature.into()).is_ok();
                    for key in &keys {
                        assert_eq!(
                            key.verify(&message, &signature),
                            is_valid,
                            "{:?}, case {case}, index {index}",
                            key.backend
                        );
                    }
                    result_counts[usize::from(is_valid)] += 1;
                }
            }
        }
        assert!(result_counts.iter().all(|count| *count > 400), "{result_counts:?}");
    }

    #[test]
    fn signature_with_an_unreduced_scalar_is_invalid() {
        let signing_key = SigningKey::from_seed(Backend::detect(), &[1; 32]);
        let signature = signing_key.sign(b"message");
        let (mut unreduced_signature, mut carry) = (signature, 1_u8);
        for (byte, addend) in unreduced_signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] = (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
        }
        // The portable key fails this if any crate enables the `legacy_compatibility` feature of `ed25519-dalek`.
        for key in create_verifying_keys(&signing_key.public_key()) {
            assert!(key.verify(b"message", &signature) && !key.verify(b"message", &unreduced_signature));
        }
    }

    /// Includes points of small order and encodings that are not canonical.
    #[test]
    fn multiplication_matches_dalek_for_boundary_points_and_scalars() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        let random_encodings: Vec<_> = (0..get_case_count(200)).map(|_| generate_bytes(&mut rng)).collect();
        let torsion_encodings = EIGHT_TORSION.map(|point| point.compress().0);
        for encoding in list_boundary_encodings().into_iter().chain(torsion_encodings).chain(random_encodings) {
            let Some(point) = CompressedEdwardsY(encoding).decompress() else { continue };
            let tables: Vec<_> = Backend::list_supported()
                .into_iter()
                .filter_map(|(_, backend)| KeyTable::build(backend, &encoding))
                .collect();
            let special_scalars = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from(u128::MAX)];
            for index in 0..24 {
                let [left, right] = [index % 5, index / 5].map(|index| {
                    let mut bytes = generate_bytes(&mut rng);
                    bytes[31] &= 0xf;
                    special_scalars.get(index).copied().unwrap_or(Scalar::from_bytes_mod_order(bytes))
                });
                let expected = (ED25519_BASEPOINT_POINT * left + point * right).compress().0;
                for table in &tables {
                    assert_eq!(table.multiply_basepoint(left.as_bytes(), right.as_bytes()), expected, "{encoding:x?}");
                }
            }
        }
    }
}
