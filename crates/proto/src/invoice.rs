//! Payment requests and their text form.

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Msat, NodeId, PaymentHash, PaymentSecret, Signature, Timestamp,
    crypto::{Keyring, Signable},
    encode,
    lock::LockKind,
};

/// The longest description, which keeps the text within the length that the Bech32m checksum protects.
pub const MAX_DESCRIPTION_BYTES: usize = 400;
const PREFIX: Hrp = Hrp::parse_unchecked("sw");
/// The first byte of the encoded data is the format version, which selects the lock.
const PLAIN_LOCK_VERSION: u8 = 1;
const ATTEMPT_LOCK_VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Invoice {
    pub receiver: NodeId,
    pub payment_hash: PaymentHash,
    pub payment_secret: PaymentSecret,
    pub amount_msat: Msat,
    pub created_at_ms: Timestamp,
    pub expires_at_ms: Timestamp,
    /// How long the receiver intends to hold the payment. The sender's default expiry allows for it.
    pub hold_ms: u64,
    pub description: String,
    pub lock_kind: LockKind,
}

/// An [`Invoice`] without its lock kind, for the text and the stored records, which hold that elsewhere. It cannot be paid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InvoiceTerms {
    pub receiver: NodeId,
    pub payment_hash: PaymentHash,
    pub payment_secret: PaymentSecret,
    pub amount_msat: Msat,
    pub created_at_ms: Timestamp,
    pub expires_at_ms: Timestamp,
    pub hold_ms: u64,
    pub description: String,
}

/// What the receiver signs. The text has `lock_kind` in its format version, and the signature in its domain.
#[derive(BorshSerialize)]
struct SignedTerms<'a> {
    terms: &'a InvoiceTerms,
    #[borsh(skip)]
    lock_kind: LockKind,
}

impl Signable for SignedTerms<'_> {
    const DOMAIN: &'static str = "invoice";

    fn domain(&self) -> &'static str {
        match self.lock_kind {
            LockKind::Plain => Self::DOMAIN,
            LockKind::Attempt => "invoice with attempt lock",
        }
    }
}

impl InvoiceTerms {
    pub fn into_invoice(self, lock_kind: LockKind) -> Invoice {
        let Self {
            receiver,
            payment_hash,
            payment_secret,
            amount_msat,
            created_at_ms,
            expires_at_ms,
            hold_ms,
            description,
        } = self;
        Invoice {
            receiver,
            payment_hash,
            payment_secret,
            amount_msat,
            created_at_ms,
            expires_at_ms,
            hold_ms,
            description,
            lock_kind,
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvoiceError {
    #[error("invoice is malformed: {0}")]
    Malformed(String),
    #[error("invoice has format version {0}, and this release reads versions up to {ATTEMPT_LOCK_VERSION}")]
    UnsupportedVersion(u8),
    #[error("invoice signature is invalid, or the invoice belongs to another network")]
    InvalidSignature,
    #[error("description length {0} exceeds the limit of {MAX_DESCRIPTION_BYTES} bytes")]
    DescriptionTooLong(usize),
}

impl Invoice {
    /// It names every field, so that a new one does not compile until the text and the stored records hold it.
    pub fn into_parts(self) -> (InvoiceTerms, LockKind) {
        let Self {
            receiver,
            payment_hash,
            payment_secret,
            amount_msat,
            created_at_ms,
            expires_at_ms,
            hold_ms,
            description,
            lock_kind,
        } = self;
        (
            InvoiceTerms {
                receiver,
                payment_hash,
                payment_secret,
                amount_msat,
                created_at_ms,
                expires_at_ms,
                hold_ms,
                description,
            },
            lock_kind,
        )
    }

    /// Returns the signed Bech32m text. `keyring` must be the receiver's.
    pub fn encode(&self, keyring: &dyn Keyring, network_id: &NodeId) -> Result<String, InvoiceError> {
        let (terms, lock_kind) = self.clone().into_parts();
        let version = match lock_kind {
            LockKind::Plain => PLAIN_LOCK_VERSION,
            LockKind::Attempt => ATTEMPT_LOCK_VERSION,
        };
        let signature = SignedTerms { terms: &terms, lock_kind }.compute_signature(keyring, network_id);
        bech32::encode::<Bech32m>(PREFIX, &encode(&(version, terms, signature)))
            .map_err(|_| InvoiceError::DescriptionTooLong(self.description.len()))
    }

    /// Parses `text` and verifies the receiver's signature.
    pub fn decode(text: &str, keyring: &dyn Keyring, network_id: &NodeId) -> Result<Self, InvoiceError> {
        let checked = CheckedHrpstring::new::<Bech32m>(text.trim())
            .map_err(|error| InvoiceError::Malformed(error.to_string()))?;
        if checked.hrp() != PREFIX {
            return Err(InvoiceError::Malformed(format!("prefix is {}, expected {PREFIX}", checked.hrp())));
        }
        let mut bytes = checked.byte_iter();
        let lock_kind = match bytes.next() {
            None => return Err(InvoiceError::Malformed("the text has no data".into())),
            Some(PLAIN_LOCK_VERSION) => LockKind::Plain,
            Some(ATTEMPT_LOCK_VERSION) => LockKind::Attempt,
            Some(version) => return Err(InvoiceError::UnsupportedVersion(version)),
        };
        let (terms, signature): (InvoiceTerms, Signature) = borsh::from_slice(&bytes.collect::<Vec<_>>())
            .map_err(|error| InvoiceError::Malformed(error.to_string()))?;
        if !(SignedTerms { terms: &terms, lock_kind }).is_signed_by(&terms.receiver, &signature, keyring, network_id) {
            return Err(InvoiceError::InvalidSignature);
        }
        Ok(terms.into_invoice(lock_kind))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Keys;

    #[test]
    fn every_encoding_keeps_every_field() {
        let keys = Keys::from_seed(&[0; 32]);
        for lock_kind in [LockKind::Plain, LockKind::Attempt] {
            let invoice = Invoice {
                receiver: keys.node_id(),
                payment_hash: PaymentHash([1; 32]),
                payment_secret: PaymentSecret([2; 16]),
                amount_msat: Msat(3),
                created_at_ms: Timestamp(4),
                expires_at_ms: Timestamp(5),
                hold_ms: 6,
                description: "7".into(),
                lock_kind,
            };
            let text = invoice.encode(&keys, &keys.node_id()).unwrap();
            assert_eq!(Invoice::decode(&text, &keys, &keys.node_id()).unwrap(), invoice);
            assert_eq!(borsh::from_slice::<Invoice>(&encode(&invoice)).unwrap(), invoice);
            assert_eq!(serde_json::from_value::<Invoice>(serde_json::to_value(&invoice).unwrap()).unwrap(), invoice);
        }
    }

    #[test]
    fn decode_reports_an_unsupported_version() {
        let (keys, text) = (Keys::from_seed(&[0; 32]), bech32::encode::<Bech32m>(PREFIX, &[3]).unwrap());
        assert_eq!(Invoice::decode(&text, &keys, &keys.node_id()), Err(InvoiceError::UnsupportedVersion(3)));
    }
}
