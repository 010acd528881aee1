//! Diffie-Hellman as in RFC 7748. Several operations in one call cost less than one call for each.

use aws_lc_rs::{agreement, constant_time::verify_slices_are_equal};
use curve25519_dalek::constants::X25519_BASEPOINT;

use crate::{Backend, Ifma};

pub type PublicKey = [u8; 32];
pub type SharedSecret = [u8; 32];

pub struct SecretKey(Secret);

enum Secret {
    Ifma(Ifma, [u8; 32]),
    Portable(agreement::PrivateKey),
}

impl SecretKey {
    pub fn new(backend: Backend, bytes: &[u8; 32]) -> Self {
        Self(match backend.0 {
            Some(ifma) => Secret::Ifma(ifma, *bytes),
            None => Secret::Portable(
                agreement::PrivateKey::from_private_key(&agreement::X25519, bytes).expect("any 32 bytes are a key"),
            ),
        })
    }

    pub fn compute_public_key(&self) -> PublicKey {
        match &self.0 {
            Secret::Ifma(ifma, scalar) => ifma.multiply_montgomery_points(&[(*scalar, X25519_BASEPOINT.0)])[0],
            Secret::Portable(secret) => {
                let public_key = secret.compute_public_key().expect("an X25519 secret has a public key");
                public_key.as_ref().try_into().expect("an X25519 public key has 32 bytes")
            }
        }
    }

    /// Returns the secret that this key shares with each of `remote_keys`, or `None` for one of low order.
    pub fn compute_shared_secrets(&self, remote_keys: &[PublicKey]) -> Vec<Option<SharedSecret>> {
        match &self.0 {
            Secret::Ifma(ifma, scalar) => {
                let pairs: Vec<_> = remote_keys.iter().map(|remote_key| (*scalar, *remote_key)).collect();
                ifma.multiply_montgomery_points(&pairs).into_iter().map(reject_zero).collect()
            }
            Secret::Portable(secret) => remote_keys
                .iter()
                .map(|remote_key| {
                    let remote_key = agreement::UnparsedPublicKey::new(&agreement::X25519, remote_key);
                    agreement::agree(secret, remote_key, (), |bytes| bytes.try_into().map_err(drop)).ok()
                })
                .collect(),
        }
    }
}

/// For each ephemeral secret key and remote key, returns the ephemeral public key and the shared secret, or `None` if
/// the remote key has a low order.
pub fn encapsulate_keys(
    backend: Backend,
    requests: &[([u8; 32], PublicKey)],
) -> Vec<Option<(PublicKey, SharedSecret)>> {
    let Some(ifma) = backend.0 else {
        let encapsulate = |(bytes, remote_key): &([u8; 32], PublicKey)| {
            let secret = SecretKey::new(backend, bytes);
            Some((secret.compute_public_key(), secret.compute_shared_secrets(&[*remote_key])[0]?))
        };
        return requests.iter().map(encapsulate).collect();
    };
    let pairs: Vec<_> = requests.iter().flat_map(|request| [(request.0, X25519_BASEPOINT.0), *request]).collect();
    let products = ifma.multiply_montgomery_points(&pairs);
    products.chunks(2).map(|products| Some((products[0], reject_zero(products[1])?))).collect()
}

fn reject_zero(product: [u8; 32]) -> Option<SharedSecret> {
    verify_slices_are_equal(&product, &[0; 32]).is_err().then_some(product)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use hex::FromHex;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::test_inputs::{generate_bytes, get_case_count, list_boundary_encodings};

    /// RFC 7748, section 5.2.
    #[test]
    fn iterated_multiplication_matches_the_rfc() {
        for backend in [Backend::detect(), Backend::PORTABLE] {
            let (mut k, mut u) = (X25519_BASEPOINT.0, X25519_BASEPOINT.0);
            for _ in 0..1000 {
                (k, u) = (SecretKey::new(backend, &k).compute_shared_secrets(&[u])[0].unwrap(), k);
            }
            let expected = "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51";
            assert_eq!(k, <[u8; 32]>::from_hex(expected).unwrap(), "{backend:?}");
        }
    }

    /// Half of all u-coordinates are on the twist.
    #[test]
    fn backends_agree_in_every_batch_size() {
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
            let expected = encapsulate_keys(Backend::PORTABLE, &requests);
            assert_eq!(encapsulate_keys(Backend::detect(), &requests), expected, "case {case}");
            rejected_count += expected.iter().filter(|result| result.is_none()).count();

            let (secret, remote_keys) = (generate_bytes(&mut rng), Vec::from_iter(requests.iter().map(|pair| pair.1)));
            let [actual, expected] = [Backend::detect(), Backend::PORTABLE].map(|backend| {
                let secret = SecretKey::new(backend, &secret);
                (secret.compute_public_key(), secret.compute_shared_secrets(&remote_keys))
            });
            assert_eq!(actual, expected, "case {case}");
        }
        assert!(rejected_count > 0);
    }

    #[test]
    fn backends_agree_on_each_single_boundary_key() {
        let torsion_keys = EIGHT_TORSION.map(|point| point.to_montgomery().0);
        for remote_key in list_boundary_encodings().into_iter().chain(torsion_keys) {
            for secret in [[0; 32], [0xff; 32], [0x55; 32]] {
                let [actual, expected] = [Backend::detect(), Backend::PORTABLE]
                    .map(|backend| SecretKey::new(backend, &secret).compute_shared_secrets(&[remote_key]));
                assert_eq!(actual, expected, "{remote_key:x?}");
            }
        }
    }
}
