//! A participant's keys and the public-key operations on them.

use std::{collections::HashMap, sync::Mutex};

use aws_lc_rs::{
    agreement,
    signature::{Ed25519KeyPair, KeyPair},
};
use borsh::BorshSerialize;
use ed25519_dalek::{Verifier, VerifyingKey};

use crate::{NodeId, OnionKey, PaymentHash, PaymentSecret, Signature, encode};

/// The secret from which all keys of a node or a ledger are derived.
pub type Seed = [u8; 32];
/// The output of a Diffie-Hellman exchange.
pub type SharedSecret = [u8; 32];

/// Beyond this many signers, the cache of decompressed keys starts again.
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

    /// Returns the secret of this participant's invoice for `payment_hash`.
    fn derive_payment_secret(&self, payment_hash: &PaymentHash) -> PaymentSecret;
    /// Returns the secret of this participant's circuit tags.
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
    signing_key: Ed25519KeyPair,
    onion_secret: agreement::PrivateKey,
    onion_key: OnionKey,
    invoice_key: [u8; 32],
    circuit_key: [u8; 32],
    verifying_keys: Mutex<HashMap<NodeId, VerifyingKey>>,
}

impl Keys {
    pub fn from_seed(seed: &Seed) -> Self {
        let signing_seed = blake3::derive_key("sablewire 1 identity key", seed);
        let signing_key = Ed25519KeyPair::from_seed_unchecked(&signing_seed).expect("any 32 bytes are an Ed25519 seed");
        let (onion_secret, onion_key) = derive_x25519_pair(&blake3::derive_key("sablewire 1 onion key", seed));
        let invoice_key = blake3::derive_key("sablewire 1 invoice key", seed);
        let circuit_key = blake3::derive_key("sablewire 3 circuit key", seed);
        Self { signing_key, onion_secret, onion_key, invoice_key, circuit_key, verifying_keys: Mutex::default() }
    }

    fn load_verifying_key(&self, signer: &NodeId) -> Option<VerifyingKey> {
        let mut keys = self.verifying_keys.lock().expect("no thread panics while it holds the cache");
        if let Some(key) = keys.get(signer) {
            return Some(*key);
        }
        // Anyone can sign for a key of small order.
        let key = VerifyingKey::from_bytes(&signer.0).ok().filter(|key| !key.is_weak())?;
        if keys.len() == MAX_CACHED_KEY_COUNT {
            keys.clear();
        }
        keys.insert(*signer, key);
        Some(key)
    }
}

impl Keyring for Keys {
    fn node_id(&self) -> NodeId {
        NodeId(self.signing_key.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    fn onion_key(&self) -> OnionKey {
        self.onion_key
    }

    fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.signing_key.sign(message).as_ref().try_into().expect("an Ed25519 signature has 64 bytes"))
    }

    fn verify(&self, signer: &NodeId, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        self.load_verifying_key(signer).is_some_and(|key| key.verify(message, &signature).is_ok())
    }

    fn encapsulate(&self, entropy: &[u8; 32], remote_key: &OnionKey) -> Option<(OnionKey, SharedSecret)> {
        let (ephemeral_secret, ephemeral_key) = derive_x25519_pair(entropy);
        Some((ephemeral_key, compute_shared_secret(&ephemeral_secret, remote_key)?))
    }

    fn decapsulate(&self, ephemeral_key: &OnionKey) -> Option<SharedSecret> {
        compute_shared_secret(&self.onion_secret, ephemeral_key)
    }

    fn derive_payment_secret(&self, payment_hash: &PaymentHash) -> PaymentSecret {
        let hash = blake3::keyed_hash(&self.invoice_key, &payment_hash.0);
        PaymentSecret(*hash.as_bytes().first_chunk().expect("a hash is longer than a PaymentSecret"))
    }

    fn circuit_key(&self) -> [u8; 32] {
        self.circuit_key
    }
}

fn derive_x25519_pair(entropy: &[u8; 32]) -> (agreement::PrivateKey, OnionKey) {
    let secret =
        agreement::PrivateKey::from_private_key(&agreement::X25519, entropy).expect("any 32 bytes are an X25519 key");
    let public_key = secret.compute_public_key().expect("an X25519 secret has a public key");
    (secret, OnionKey(public_key.as_ref().try_into().expect("an X25519 public key has 32 bytes")))
}

fn compute_shared_secret(secret: &agreement::PrivateKey, remote_key: &OnionKey) -> Option<SharedSecret> {
    let remote_key = agreement::UnparsedPublicKey::new(&agreement::X25519, &remote_key.0);
    agreement::agree(secret, remote_key, (), |bytes| bytes.try_into().map_err(drop)).ok()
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
        assert!(VerifyingKey::from_bytes(&identity_point).unwrap().verify(b"any", &signature.0.into()).is_ok());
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
