//! Diffie-Hellman as in RFC 7748. Several operations in one call cost less than one call for each.

use aws_lc_rs::{agreement, constant_time::verify_slices_are_equal};
use curve25519_dalek::constants::X25519_BASEPOINT;
use zeroize::Zeroizing;

use crate::{Avx2, Backend};

pub type PublicKey = [u8; 32];
pub type SharedSecret = [u8; 32];

/// For fewer products, a ladder with AVX2 is slower than `aws-lc-rs`.
const MIN_AVX2_LANE_COUNT: usize = 4;
const IFMA_LANE_COUNT: usize = 8;

pub struct SecretKey {
    backend: Backend,
    scalar: Zeroizing<[u8; 32]>,
    /// `None` with IFMA. Creating it computes the public key.
    library_key: Option<agreement::PrivateKey>,
}

impl SecretKey {
    pub fn new(backend: Backend, bytes: &[u8; 32]) -> Self {
        let create_key =
            || agreement::PrivateKey::from_private_key(&agreement::X25519, bytes).expect("any 32 bytes are a key");
        Self { backend, scalar: Zeroizing::new(*bytes), library_key: backend.ifma.is_none().then(create_key) }
    }

    pub fn compute_public_key(&self) -> PublicKey {
        let Some(key) = &self.library_key else {
            return self.compute_shared_secrets(&[X25519_BASEPOINT.0])[0].expect("the basepoint has a large order");
        };
        let public_key = key.compute_public_key().expect("an X25519 secret has a public key");
        public_key.as_ref().try_into().expect("an X25519 public key has 32 bytes")
    }

    /// Returns the secret that this key shares with each of `remote_keys`, or `None` for one of low order.
    pub fn compute_shared_secrets(&self, remote_keys: &[PublicKey]) -> Vec<Option<SharedSecret>> {
        let pairs = Zeroizing::new(Vec::from_iter(remote_keys.iter().map(|remote_key| (*self.scalar, *remote_key))));
        let mut secrets = multiply_in_lanes(self.backend, &pairs);
        secrets.extend(remote_keys[secrets.len()..].iter().map(|remote_key| self.agree_with_library(remote_key)));
        secrets
    }

    fn agree_with_library(&self, remote_key: &PublicKey) -> Option<SharedSecret> {
        let key = self.library_key.as_ref().expect("IFMA computes every product");
        let remote_key = agreement::UnparsedPublicKey::new(&agreement::X25519, remote_key);
        agreement::agree(key, remote_key, (), |bytes| bytes.try_into().map_err(drop)).ok()
    }
}

/// For each ephemeral secret key and remote key, returns the ephemeral public key and the shared secret, or `None` if
/// the remote key has a low order.
pub fn encapsulate_keys(
    backend: Backend,
    requests: &[([u8; 32], PublicKey)],
) -> Vec<Option<(PublicKey, SharedSecret)>> {
    if let Some(ifma) = backend.ifma {
        // Up to four public keys from the Edwards table cost less than the ladders that they save.
        let table_count = match 2 * requests.len() {
            2 => 1,
            lane_count if lane_count > IFMA_LANE_COUNT && lane_count % IFMA_LANE_COUNT <= 4 => {
                lane_count % IFMA_LANE_COUNT
            }
            _ => 0,
        };
        // A reallocation would leave a copy of the scalars.
        let mut pairs = Zeroizing::new(Vec::with_capacity(2 * requests.len()));
        pairs.extend(
            requests
                .iter()
                .copied()
                .chain(requests[table_count..].iter().map(|request| (request.0, X25519_BASEPOINT.0))),
        );
        let products = Zeroizing::new(multiply_in_lanes(backend, &pairs));
        let (secrets, public_keys) = products.split_at(requests.len());
        let table_keys =
            requests[..table_count].iter().map(|request| Some(ifma.multiply_montgomery_basepoint(&request.0)));
        return table_keys
            .chain(public_keys.iter().copied())
            .zip(secrets)
            .map(|(key, secret)| key.zip(*secret))
            .collect();
    }
    // The library's table for the basepoint is faster than a lane.
    let secrets = Zeroizing::new(multiply_in_lanes(backend, requests));
    let encapsulate = |(index, (bytes, remote_key))| {
        let key = SecretKey::new(backend, bytes);
        let secret = secrets.get::<usize>(index).copied().unwrap_or_else(|| key.agree_with_library(remote_key));
        Some((key.compute_public_key(), secret?))
    };
    requests.iter().map(|(bytes, remote_key)| (bytes, remote_key)).enumerate().map(encapsulate).collect()
}

/// Returns the products of the first pairs, of as many as vector code computes faster.
fn multiply_in_lanes(backend: Backend, pairs: &[([u8; 32], PublicKey)]) -> Vec<Option<SharedSecret>> {
    let mut products = Vec::with_capacity(pairs.len());
    if let Some(ifma) = backend.ifma {
        products.extend(Zeroizing::new(ifma.multiply_montgomery_points(pairs)).iter().copied().map(reject_zero));
    } else if let Some(avx2) = backend.avx2 {
        for chunk in pairs.chunks(Avx2::LANE_COUNT).filter(|chunk| chunk.len() >= MIN_AVX2_LANE_COUNT) {
            let lanes =
                Zeroizing::new(avx2.multiply_montgomery_points(std::array::from_fn(|lane| &chunk[lane % chunk.len()])));
            products.extend(lanes[..chunk.len()].iter().copied().map(reject_zero));
        }
    }
    products
}

fn reject_zero(product: [u8; 32]) -> Option<SharedSecret> {
    verify_slices_are_equal(&product, &[0; 32]).is_err().then_some(product)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{MontgomeryPoint, constants::EIGHT_TORSION};
    use hex::FromHex;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::test_inputs::{generate_bytes, get_case_count, list_boundary_encodings};

    /// RFC 7748, section 5.2.
    #[test]
    fn iterated_multiplication_matches_the_rfc() {
        for (name, backend) in Backend::list_supported() {
            let (mut k, mut u) = (X25519_BASEPOINT.0, X25519_BASEPOINT.0);
            for index in 0..1000 {
                (k, u) = (SecretKey::new(backend, &k).compute_shared_secrets(&[u; 4][..1 + index % 4])[0].unwrap(), k);
            }
            let expected = "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51";
            assert_eq!(k, <[u8; 32]>::from_hex(expected).unwrap(), "{name}");
        }
    }

    /// Half of all u-coordinates are on the twist.
    #[test]
    fn backends_match_dalek_in_every_batch_size() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut special_keys = list_boundary_encodings();
        special_keys.extend(EIGHT_TORSION.map(|point| point.to_montgomery().0));
        let mut rejected_count = 0;
        for case in 0..get_case_count(600) {
            let requests: Vec<_> = (0..case % 19)
                .map(|_| {
                    let special_key = special_keys.get(rng.random_range(0..3 * special_keys.len()));
                    (generate_bytes(&mut rng), special_key.copied().unwrap_or_else(|| generate_bytes(&mut rng)))
                })
                .collect();
            let multiply = |(scalar, u): ([u8; 32], PublicKey)| {
                Some(MontgomeryPoint(u).mul_clamped(scalar).0).filter(|product| *product != [0; 32])
            };
            let encapsulate =
                |request: &([u8; 32], _)| multiply((request.0, X25519_BASEPOINT.0)).zip(multiply(*request));
            let expected = Vec::from_iter(requests.iter().map(encapsulate));
            rejected_count += expected.iter().filter(|result| result.is_none()).count();
            let (secret, remote_keys) = (generate_bytes(&mut rng), Vec::from_iter(requests.iter().map(|pair| pair.1)));
            let expected_secrets = Vec::from_iter(remote_keys.iter().map(|remote_key| multiply((secret, *remote_key))));
            for (name, backend) in Backend::list_supported() {
                assert_eq!(encapsulate_keys(backend, &requests), expected, "{name}, case {case}");
                let key = SecretKey::new(backend, &secret);
                assert_eq!(
                    key.compute_public_key(),
                    MontgomeryPoint::mul_base_clamped(secret).0,
                    "{name}, case {case}"
                );
                assert_eq!(key.compute_shared_secrets(&remote_keys), expected_secrets, "{name}, case {case}");
            }
        }
        assert!(rejected_count > 0);
    }

    #[test]
    fn backends_agree_on_each_boundary_key() {
        let torsion_keys = EIGHT_TORSION.map(|point| point.to_montgomery().0);
        for remote_key in list_boundary_encodings().into_iter().chain(torsion_keys) {
            for secret in [[0; 32], [0xff; 32], [0x55; 32]] {
                let agree =
                    |backend, count| SecretKey::new(backend, &secret).compute_shared_secrets(&vec![remote_key; count]);
                for ((name, backend), count) in
                    Backend::list_supported().into_iter().flat_map(|entry| [(entry, 1), (entry, 4)])
                {
                    assert_eq!(agree(backend, count), agree(Backend::PORTABLE, count), "{name}, {remote_key:x?}");
                }
            }
        }
    }
}
