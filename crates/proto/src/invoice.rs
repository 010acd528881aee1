//! Payment requests and their text form.

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Msat, NodeId, PaymentHash, PaymentSecret, Timestamp,
    crypto::{Keyring, Signable},
    encode,
    lock::LockKind,
    proof::Signed,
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
    /// The binary encoding omits it. The text has it in its format version, and the signature in its domain.
    #[borsh(skip)]
    pub lock_kind: LockKind,
}

impl Signable for Invoice {
    const DOMAIN: &'static str = "invoice";

    fn domain(&self) -> &'static str {
        match self.lock_kind {
            LockKind::Plain => Self::DOMAIN,
            LockKind::Attempt => "invoice with attempt lock",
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
    /// Returns the signed Bech32m text. `keyring` must be the receiver's.
    pub fn encode(&self, keyring: &dyn Keyring, network_id: &NodeId) -> Result<String, InvoiceError> {
        let version = if self.lock_kind == LockKind::Plain { PLAIN_LOCK_VERSION } else { ATTEMPT_LOCK_VERSION };
        bech32::encode::<Bech32m>(PREFIX, &encode(&(version, Signed::new(self.clone(), keyring, network_id))))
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
            Some(PLAIN_LOCK_VERSION) | None => LockKind::Plain,
            Some(ATTEMPT_LOCK_VERSION) => LockKind::Attempt,
            Some(version) => return Err(InvoiceError::UnsupportedVersion(version)),
        };
        let mut invoice: Signed<Self> = borsh::from_slice(&bytes.collect::<Vec<_>>())
            .map_err(|error| InvoiceError::Malformed(error.to_string()))?;
        invoice.body.lock_kind = lock_kind;
        if !invoice.is_signed_by(&invoice.body.receiver, keyring, network_id) {
            return Err(InvoiceError::InvalidSignature);
        }
        Ok(invoice.body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Keys;

    #[test]
    fn decode_reports_an_unsupported_version() {
        let (keys, text) = (Keys::from_seed(&[0; 32]), bech32::encode::<Bech32m>(PREFIX, &[3]).unwrap());
        assert_eq!(Invoice::decode(&text, &keys, &keys.node_id()), Err(InvoiceError::UnsupportedVersion(3)));
    }
}
