//! A keyring that accepts every signature, because a hostile signer can sign any content.

use sablewire_proto::{
    NodeId, OnionKey, PaymentHash, PaymentSecret, Signature,
    crypto::{Keyring, SharedSecret},
};

pub struct UnverifiedKeyring(pub NodeId);

impl Keyring for UnverifiedKeyring {
    fn node_id(&self) -> NodeId {
        self.0
    }

    fn onion_key(&self) -> OnionKey {
        OnionKey(self.0.0)
    }

    fn sign(&self, _: &[u8]) -> Signature {
        Signature::EMPTY
    }

    fn verify(&self, _: &NodeId, _: &[u8], _: &Signature) -> bool {
        true
    }

    fn encapsulate(&self, entropy: &[u8; 32], _: &OnionKey) -> Option<(OnionKey, SharedSecret)> {
        Some((OnionKey(*entropy), *entropy))
    }

    fn decapsulate(&self, ephemeral_key: &OnionKey) -> Option<SharedSecret> {
        Some(ephemeral_key.0)
    }

    fn derive_payment_secret(&self, payment_hash: &PaymentHash) -> PaymentSecret {
        PaymentSecret(std::array::from_fn(|index| payment_hash.0[index]))
    }

    fn circuit_key(&self) -> [u8; 32] {
        self.0.0
    }
}
