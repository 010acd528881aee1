//! A participant's keys and the public-key operations on them.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use borsh::BorshSerialize;
use sablewire_curve::{
    Backend,
    ed25519::{SigningKey, VerifyingKey},
    x25519,
};

use crate::{NodeId, OnionKey, PaymentHash, PaymentSecret, Signature, encode};

/// The secret from which all keys of a node or a ledger are derived.
pub type Seed = [u8; 32];
/// The output of a Diffie-Hellman exchange.
pub type SharedSecret = [u8; 32];

/// Beyond this many signers, the cache of their keys and tables starts again.
const MAX_CACHED_KEY_COUNT: usize = 4096;

/// The public-key operations of one participant. The daemons use [`Keys`]; the simulator substitutes a cheaper model.
pub trait Keyring: Send + Sync {
    fn node_id(&self) -> NodeId;
    fn onion_key(&self) -> OnionKey;
    /// Must be deterministic: own signatures are not stored, and a retransmission signs again.
    fn sign(&self, message: &[u8]) -> Signature;
    /// Nodes and the ledger must accept the same signatures, or a node could accept a proof that it cannot claim. This
    /// rules out batch verification, which accepts more than single verification does.
    fn verify(&self, signer: &NodeId, message: &[u8], signature: &Signature) -> bool;
    /// Derives an ephemeral key from `entropy` and returns it with the secret that it shares with `remote_key`.
    /// Returns `None` if `remote_key` has a low order.
    fn encapsulate(&self, entropy: &[u8; 32], remote_key: &OnionKey) -> Option<(OnionKey, SharedSecret)>;
    /// Returns the secret that `ephemeral_key` shares with this participant's onion key.
    fn decapsulate(&self, ephemeral_key: &OnionKey) -> Option<SharedSecret>;

    /// [`Self::encapsulate`] for each pair of entropy and remote key. [`Keys`] does four in the time of one.
    fn encapsulate_batch(&self, requests: &[([u8; 32], OnionKey)]) -> Vec<Option<(OnionKey, SharedSecret)>> {
        requests.iter().map(|(entropy, remote_key)| self.encapsulate(entropy, remote_key)).collect()
    }

    /// [`Self::decapsulate`] for each key. [`Keys`] does eight in the time of two.
    fn decapsulate_batch(&self, ephemeral_keys: &[OnionKey]) -> Vec<Option<SharedSecret>> {
        ephemeral_keys.iter().map(|ephemeral_key| self.decapsulate(ephemeral_key)).collect()
    }

    /// Returns the secret of this participant's invoice for `payment_hash`.
    fn derive_payment_secret(&self, payment_hash: &PaymentHash) -> PaymentSecret;
    /// Returns the secret of this participant's circuit tags and keysends.
    fn circuit_key(&self) -> [u8; 32];
}

/// A value that is signed. The signature covers `DOMAIN` and the network id, so it is valid for nothing else.
pub trait Signable: BorshSerialize + Sized {
    const DOMAIN: &'static str;

    /// Overridden by a type that has more than one domain.
    fn domain(&self) -> &'static str {
        Self::DOMAIN
    }

    fn compute_signature(&self, keyring: &dyn Keyring, network_id: &NodeId) -> Signature {
        keyring.sign(&encode(&(self.domain(), network_id, self)))
    }

    fn is_signed_by(&self, signer: &NodeId, signature: &Signature, keyring: &dyn Keyring, network_id: &NodeId) -> bool {
        keyring.verify(signer, &encode(&(self.domain(), network_id, self)), signature)
    }
}

/// An Ed25519 identity key and an X25519 onion key.
pub struct Keys {
    backend: Backend,
    signing_key: SigningKey,
    onion_secret: x25519::SecretKey,
    onion_key: OnionKey,
    invoice_key: [u8; 32],
    circuit_key: [u8; 32],
    verifying_keys: Mutex<HashMap<NodeId, Arc<VerifyingKey>>>,
}

impl Keys {
    pub fn from_seed(seed: &Seed) -> Self {
        let backend = Backend::detect();
        let onion_secret = x25519::SecretKey::new(backend, &blake3::derive_key("sablewire 1 onion key", seed));
        Self {
            backend,
            signing_key: SigningKey::from_seed(backend, &blake3::derive_key("sablewire 1 identity key", seed)),
            onion_key: OnionKey(onion_secret.compute_public_key()),
            onion_secret,
            invoice_key: blake3::derive_key("sablewire 1 invoice key", seed),
            circuit_key: blake3::derive_key("sablewire 3 circuit key", seed),
            verifying_keys: Mutex::default(),
        }
    }

    fn load_verifying_key(&self, signer: &NodeId) -> Option<Arc<VerifyingKey>> {
        let lock_keys = || self.verifying_keys.lock().expect("no thread panics while it holds the cache");
        if let Some(key) = lock_keys().get(signer) {
            return Some(Arc::clone(key));
        }
        let key = Arc::new(VerifyingKey::new(self.backend, &signer.0)?);
        let mut keys = lock_keys();
        if keys.len() == MAX_CACHED_KEY_COUNT {
            keys.clear();
        }
        keys.insert(*signer, Arc::clone(&key));
        Some(key)
    }
}

impl Keyring for Keys {
    fn node_id(&self) -> NodeId {
        NodeId(self.signing_key.public_key())
    }

    fn onion_key(&self) -> OnionKey {
        self.onion_key
    }

    fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.signing_key.sign(message))
    }

    fn verify(&self, signer: &NodeId, message: &[u8], signature: &Signature) -> bool {
        self.load_verifying_key(signer).is_some_and(|key| key.verify(message, &signature.0))
    }

    fn encapsulate(&self, entropy: &[u8; 32], remote_key: &OnionKey) -> Option<(OnionKey, SharedSecret)> {
        self.encapsulate_batch(&[(*entropy, *remote_key)])[0]
    }

    fn decapsulate(&self, ephemeral_key: &OnionKey) -> Option<SharedSecret> {
        self.decapsulate_batch(&[*ephemeral_key])[0]
    }

    fn encapsulate_batch(&self, requests: &[([u8; 32], OnionKey)]) -> Vec<Option<(OnionKey, SharedSecret)>> {
        let requests: Vec<_> = requests.iter().map(|(entropy, remote_key)| (*entropy, remote_key.0)).collect();
        let results = x25519::encapsulate_keys(self.backend, &requests).into_iter();
        results.map(|result| result.map(|(ephemeral_key, secret)| (OnionKey(ephemeral_key), secret))).collect()
    }

    fn decapsulate_batch(&self, ephemeral_keys: &[OnionKey]) -> Vec<Option<SharedSecret>> {
        self.onion_secret.compute_shared_secrets(&Vec::from_iter(ephemeral_keys.iter().map(|key| key.0)))
    }

    fn derive_payment_secret(&self, payment_hash: &PaymentHash) -> PaymentSecret {
        let hash = blake3::keyed_hash(&self.invoice_key, &payment_hash.0);
        PaymentSecret(*hash.as_bytes().first_chunk().expect("a hash is longer than a PaymentSecret"))
    }

    fn circuit_key(&self) -> [u8; 32] {
        self.circuit_key
    }
}

#[cfg(test)]
mod tests {
    use hex::FromHex;

    use super::*;

    /// Encodes the Ed25519 identity point, and an X25519 point of order 4.
    const ONE: &str = "0100000000000000000000000000000000000000000000000000000000000000";

    #[test]
    fn key_of_small_order_verifies_nothing() {
        let identity_point = <[u8; 32]>::from_hex(ONE).unwrap();
        let signature = Signature([identity_point, [0; 32]].concat().try_into().unwrap());
        let unchecked_key = ed25519_dalek::VerifyingKey::from_bytes(&identity_point).unwrap();
        assert!(ed25519_dalek::Verifier::verify(&unchecked_key, b"any", &signature.0.into()).is_ok());
        assert!(!Keys::from_seed(&[1; 32]).verify(&NodeId(identity_point), b"any", &signature));
    }

    /// Fails if any crate enables the `legacy_compatibility` feature of `ed25519-dalek`.
    #[test]
    fn signature_with_an_unreduced_scalar_is_invalid() {
        let group_order = hex::decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010").unwrap();
        let keys = Keys::from_seed(&[1; 32]);
        let mut signature = keys.sign(b"message");
        assert!(keys.verify(&keys.node_id(), b"message", &signature));
        let mut carry = 0_u8;
        for (byte, addend) in signature.0[32..].iter_mut().zip(group_order) {
            [*byte, carry] = (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
        }
        assert!(!keys.verify(&keys.node_id(), b"message", &signature));
    }

    #[test]
    fn onion_key_of_low_order_yields_no_secret() {
        let keys = Keys::from_seed(&[1; 32]);
        let order_8 = "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800";
        let unreduced_zero = "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f";
        for encoding in [&"0".repeat(64), ONE, order_8, unreduced_zero] {
            let key = OnionKey(FromHex::from_hex(encoding).unwrap());
            assert_eq!((keys.decapsulate(&key), keys.encapsulate(&[2; 32], &key)), (None, None), "{encoding}");
        }
    }
}
