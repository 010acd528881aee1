//! A cheap model of the public-key operations.

use std::hash::BuildHasher;

use sablewire_proto::{
    NodeId, OnionKey, PaymentHash, PaymentSecret, Signature,
    crypto::{Keyring, Seed, SharedSecret},
};

/// A [`Keyring`] whose signature is a fast hash of the signer and the message. It detects a wrong signer or a changed
/// message, but anyone could forge it, so simulated cheaters sign only with their own keyring.
#[derive(Clone, Copy, Debug)]
pub struct HashKeyring(NodeId);

impl HashKeyring {
    pub fn from_seed(seed: &Seed) -> Self {
        Self(NodeId(blake3::hash(seed).into()))
    }
}

fn compute_signature(signer: &NodeId, message: &[u8]) -> Signature {
    let mut signature = Signature::EMPTY;
    signature.0[..32].copy_from_slice(&signer.0);
    signature.0[32..40].copy_from_slice(&foldhash::quality::FixedState::default().hash_one(message).to_le_bytes());
    signature
}

fn compute_shared_secret(ephemeral_key: &OnionKey, static_key: &OnionKey) -> SharedSecret {
    std::array::from_fn(|index| ephemeral_key.0[index] ^ static_key.0[index])
}

impl Keyring for HashKeyring {
    fn node_id(&self) -> NodeId {
        self.0
    }

    fn onion_key(&self) -> OnionKey {
        OnionKey(self.0.0)
    }

    fn sign(&self, message: &[u8]) -> Signature {
        compute_signature(&self.0, message)
    }

    fn verify(&self, signer: &NodeId, message: &[u8], signature: &Signature) -> bool {
        // The last byte is free, because an Ed25519 signer can also make many valid signatures of one message.
        compute_signature(signer, message).0[..63] == signature.0[..63]
    }

    fn encapsulate(&self, entropy: &[u8; 32], remote_key: &OnionKey) -> Option<(OnionKey, SharedSecret)> {
        Some((OnionKey(*entropy), compute_shared_secret(&OnionKey(*entropy), remote_key)))
    }

    fn derive_payment_secret(&self, payment_hash: &PaymentHash) -> PaymentSecret {
        PaymentSecret(std::array::from_fn(|index| self.0.0[index] ^ payment_hash.0[index]))
    }

    fn circuit_key(&self) -> [u8; 32] {
        self.0.0
    }

    fn decapsulate(&self, ephemeral_key: &OnionKey) -> Option<SharedSecret> {
        Some(compute_shared_secret(ephemeral_key, &self.onion_key()))
    }
}
