//! Payment requests and their text form.

use std::io;

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Msat, NodeId, PaymentHash, PaymentSecret, Preimage, Signature, Timestamp,
    crypto::{Keyring, Signable},
    encode,
    lock::LockKind,
};

/// The longest description, which keeps the text within the length that the Bech32m checksum protects.
pub const MAX_DESCRIPTION_BYTES: usize = 400;
const PREFIX: Hrp = Hrp::parse_unchecked("sw");
/// The first byte of the encoded data is the format version, which selects the lock.
const LAST_VERSION: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Invoice {
    pub receiver: NodeId,
    pub payment_hash: PaymentHash,
    pub payment_secret: PaymentSecret,
    /// 0 if the payer chooses the amount.
    pub amount_msat: Msat,
    pub created_at_ms: Timestamp,
    pub expires_at_ms: Timestamp,
    /// How long the receiver intends to hold the payment. The sender's default expiry allows for it.
    pub hold_ms: u64,
    pub description: String,
    pub lock_kind: LockKind,
    /// If it is set, an attempt lock may have a claim deadline, which must leave the receiver this much more time to register.
    pub min_claim_window_ms: Option<u32>,
}

/// The lock that an invoice requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockRequest {
    pub kind: LockKind,
    /// Ignored for a plain lock.
    pub min_claim_window_ms: Option<u32>,
}

impl From<LockKind> for LockRequest {
    fn from(kind: LockKind) -> Self {
        Self { kind, min_claim_window_ms: None }
    }
}

/// An [`Invoice`] without its [`LockRequest`], for the text and the stored records, which hold that elsewhere. It cannot be paid.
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

/// The format version of the text, with the fields that it adds.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Version {
    PlainLock = 1,
    AttemptLock = 2,
    Deadline { min_claim_window_ms: u32 } = 3,
}

/// What the receiver signs. The signature has the version in its domain.
struct SignedTerms<'a>(Version, &'a InvoiceTerms);

impl BorshSerialize for SignedTerms<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Version::Deadline { min_claim_window_ms } = self.0 {
            BorshSerialize::serialize(&min_claim_window_ms, writer)?;
        }
        BorshSerialize::serialize(self.1, writer)
    }
}

impl Signable for SignedTerms<'_> {
    const DOMAIN: &'static str = "invoice";

    fn domain(&self) -> &'static str {
        match self.0 {
            Version::PlainLock => Self::DOMAIN,
            Version::AttemptLock => "invoice with attempt lock",
            Version::Deadline { .. } => "invoice with claim deadline",
        }
    }
}

impl InvoiceTerms {
    pub fn into_invoice(self, LockRequest { kind: lock_kind, min_claim_window_ms }: LockRequest) -> Invoice {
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
            min_claim_window_ms,
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvoiceError {
    #[error("invoice is malformed: {0}")]
    Malformed(String),
    #[error("invoice has format version {0}, and this release reads versions up to {LAST_VERSION}")]
    UnsupportedVersion(u8),
    #[error("invoice signature is invalid, or the invoice belongs to another network")]
    InvalidSignature,
    #[error("description length {0} exceeds the limit of {MAX_DESCRIPTION_BYTES} bytes")]
    DescriptionTooLong(usize),
}

/// Returns the preimage of a *keysend*, a payment whose sender has chosen `payment_secret` without an invoice.
pub fn derive_keysend_preimage(receiver: &NodeId, payment_secret: &PaymentSecret) -> Preimage {
    Preimage(blake3::derive_key(
        "sablewire keysend preimage",
        &encode(&(receiver, set_repeat_flag(*payment_secret, false))),
    ))
}

/// The first bit of a keysend's secret says that its sender may have paid it before a data loss.
pub fn set_repeat_flag(mut payment_secret: PaymentSecret, may_be_repeat: bool) -> PaymentSecret {
    payment_secret.0[0] = payment_secret.0[0] & !1 | u8::from(may_be_repeat);
    payment_secret
}

impl Invoice {
    /// Returns the amount to pay, given the one that the payer has chosen.
    pub fn select_amount(&self, chosen_amount: Option<Msat>) -> Result<Msat, String> {
        match (self.amount_msat, chosen_amount) {
            (Msat::ZERO, None) => Err("the invoice has no amount, so the request needs amount_msat".into()),
            (Msat::ZERO, Some(amount)) | (amount, None) => Ok(amount),
            (amount, Some(chosen_amount)) if amount == chosen_amount => Ok(amount),
            (amount, Some(chosen_amount)) => {
                Err(format!("amount_msat {chosen_amount} differs from the invoice's {amount}"))
            }
        }
    }

    /// It names every field, so that a new one does not compile until the text and the stored records hold it.
    pub fn into_parts(self) -> (InvoiceTerms, LockRequest) {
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
            min_claim_window_ms,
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
            LockRequest { kind: lock_kind, min_claim_window_ms },
        )
    }

    /// Returns the signed Bech32m text. `keyring` must be the receiver's.
    pub fn encode(&self, keyring: &dyn Keyring, network_id: &NodeId) -> Result<String, InvoiceError> {
        let (terms, request) = self.clone().into_parts();
        let version = match (request.kind, request.min_claim_window_ms) {
            (LockKind::Plain, _) => Version::PlainLock,
            (LockKind::Attempt, None) => Version::AttemptLock,
            (LockKind::Attempt, Some(min_claim_window_ms)) => Version::Deadline { min_claim_window_ms },
        };
        let signature = SignedTerms(version, &terms).compute_signature(keyring, network_id);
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
        let bytes: Vec<_> = checked.byte_iter().collect();
        match bytes.first() {
            None => return Err(InvoiceError::Malformed("the text has no data".into())),
            Some(1..=LAST_VERSION) => {}
            Some(&version) => return Err(InvoiceError::UnsupportedVersion(version)),
        }
        let (version, terms, signature): (Version, InvoiceTerms, Signature) =
            borsh::from_slice(&bytes).map_err(|error| InvoiceError::Malformed(error.to_string()))?;
        if !SignedTerms(version, &terms).is_signed_by(&terms.receiver, &signature, keyring, network_id) {
            return Err(InvoiceError::InvalidSignature);
        }
        Ok(terms.into_invoice(match version {
            Version::PlainLock => LockKind::Plain.into(),
            Version::AttemptLock => LockKind::Attempt.into(),
            Version::Deadline { min_claim_window_ms } => {
                LockRequest { kind: LockKind::Attempt, min_claim_window_ms: Some(min_claim_window_ms) }
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Keys;

    #[test]
    fn every_encoding_keeps_every_field() {
        let keys = Keys::from_seed(&[0; 32]);
        for (lock_kind, min_claim_window_ms) in
            [(LockKind::Plain, None), (LockKind::Attempt, None), (LockKind::Attempt, Some(8))]
        {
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
                min_claim_window_ms,
            };
            let text = invoice.encode(&keys, &keys.node_id()).unwrap();
            assert_eq!(Invoice::decode(&text, &keys, &keys.node_id()).unwrap(), invoice);
            assert_eq!(borsh::from_slice::<Invoice>(&encode(&invoice)).unwrap(), invoice);
            assert_eq!(serde_json::from_value::<Invoice>(serde_json::to_value(&invoice).unwrap()).unwrap(), invoice);
        }
    }

    #[test]
    fn decode_reports_an_unsupported_version() {
        let (keys, text) = (Keys::from_seed(&[0; 32]), bech32::encode::<Bech32m>(PREFIX, &[4]).unwrap());
        assert_eq!(Invoice::decode(&text, &keys, &keys.node_id()), Err(InvoiceError::UnsupportedVersion(4)));
    }
}
