//! Payment requests and their text form.

use std::io;

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Msat, NodeId, PaymentHash, PaymentSecret, Tick, Timestamp,
    crypto::{Keyring, Signable},
    encode,
    lock::LockKind,
    proof::Signed,
};

/// The longest description, which keeps the text within the length that the Bech32m checksum protects.
pub const MAX_DESCRIPTION_BYTES: usize = 400;
const PREFIX: Hrp = Hrp::parse_unchecked("sw");
/// The first byte of the encoded data is the format version. The first two select the lock, and have no tick.
const PLAIN_LOCK_VERSION: u8 = 1;
const ATTEMPT_LOCK_VERSION: u8 = 2;
const CURRENT_VERSION: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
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
    /// The derived encoding omits this field and the next. [`Self::serialize_extended`] has them.
    #[borsh(skip)]
    #[serde(default)]
    pub lock_kind: LockKind,
    /// A tick that the ledger had reached at the creation. A payer that has lost data compares it with its lost period.
    #[borsh(skip)]
    #[serde(default)]
    pub created_at_tick: Tick,
}

/// What follows the derived encoding of an [`Invoice`]. Earlier storage formats have only a [`LockKind`] there.
#[derive(BorshSerialize, BorshDeserialize)]
enum Extension {
    PlainLock,
    AttemptLock,
    WithTick(LockKind, Tick),
}

/// The content of the current text format.
#[derive(BorshSerialize, BorshDeserialize)]
struct ExtendedInvoice(
    #[borsh(serialize_with = "Invoice::serialize_extended", deserialize_with = "Invoice::deserialize_extended")]
    Invoice,
);

impl Signable for ExtendedInvoice {
    const DOMAIN: &'static str = "invoice with tick";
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
    #[error("invoice has format version {0}, and this release reads versions up to {CURRENT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("invoice signature is invalid, or the invoice belongs to another network")]
    InvalidSignature,
    #[error("description length {0} exceeds the limit of {MAX_DESCRIPTION_BYTES} bytes")]
    DescriptionTooLong(usize),
}

impl Invoice {
    pub fn serialize_extended(&self, writer: &mut impl io::Write) -> io::Result<()> {
        borsh::to_writer(writer, &(self, Extension::WithTick(self.lock_kind, self.created_at_tick)))
    }

    pub fn deserialize_extended(reader: &mut impl io::Read) -> io::Result<Self> {
        Ok(match BorshDeserialize::deserialize_reader(reader)? {
            (invoice, Extension::PlainLock) => invoice,
            (invoice, Extension::AttemptLock) => Self { lock_kind: LockKind::Attempt, ..invoice },
            (invoice, Extension::WithTick(lock_kind, created_at_tick)) => {
                Self { lock_kind, created_at_tick, ..invoice }
            }
        })
    }

    /// Returns the signed Bech32m text. `keyring` must be the receiver's.
    pub fn encode(&self, keyring: &dyn Keyring, network_id: &NodeId) -> Result<String, InvoiceError> {
        let signed = Signed::new(ExtendedInvoice(self.clone()), keyring, network_id);
        bech32::encode::<Bech32m>(PREFIX, &encode(&(CURRENT_VERSION, signed)))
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
        let wrap_error = |error: io::Error| InvoiceError::Malformed(error.to_string());
        let (is_signed, invoice) = match bytes.split_first() {
            Some((&CURRENT_VERSION, bytes)) => {
                let signed: Signed<ExtendedInvoice> = borsh::from_slice(bytes).map_err(wrap_error)?;
                (signed.is_signed_by(&signed.body.0.receiver, keyring, network_id), signed.body.0)
            }
            Some((&version @ (PLAIN_LOCK_VERSION | ATTEMPT_LOCK_VERSION), bytes)) => {
                let mut signed: Signed<Self> = borsh::from_slice(bytes).map_err(wrap_error)?;
                signed.body.lock_kind = if version == PLAIN_LOCK_VERSION { LockKind::Plain } else { LockKind::Attempt };
                (signed.is_signed_by(&signed.body.receiver, keyring, network_id), signed.body)
            }
            Some((&version, _)) => return Err(InvoiceError::UnsupportedVersion(version)),
            None => return Err(InvoiceError::Malformed("it has no data".into())),
        };
        if is_signed { Ok(invoice) } else { Err(InvoiceError::InvalidSignature) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Keys;

    #[test]
    fn decode_reports_an_unsupported_version() {
        let (keys, text) = (Keys::from_seed(&[0; 32]), bech32::encode::<Bech32m>(PREFIX, &[4]).unwrap());
        assert_eq!(Invoice::decode(&text, &keys, &keys.node_id()), Err(InvoiceError::UnsupportedVersion(4)));
    }
}
