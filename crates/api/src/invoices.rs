//! Requests for invoices, and their views.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{MAX_AMOUNT, Msat, PaymentHash, Tick, Timestamp, invoice::Invoice};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

pub const MAX_LABEL_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum HoldAction {
    Settle = 0,
    Fail = 1,
    /// Keep the HTLC until the operator settles or cancels the invoice, or the HTLC expires.
    Wait = 2,
}

/// Makes the receiver hold an accepted payment for `duration_ms` and then do `action`. It survives restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    pub duration_ms: u64,
    pub action: HoldAction,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct InvoiceRequest {
    /// Omit it to let the payer choose the amount. In Rust that is `Msat::ZERO`, which JSON refuses.
    #[serde(default, skip_serializing_if = "is_zero", deserialize_with = "read_invoice_amount")]
    #[schemars(with = "Option<Msat>")]
    pub amount_msat: Msat,
    /// A unique name of at most 128 bytes, which the payer does not see. A repeated request returns the first invoice, or
    /// gives 409 if a field other than `expiry_ms` differs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub description: String,
    /// How long the invoice can be paid. The default is one hour.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expiry_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold: Option<Hold>,
    /// For a swap: a hash whose preimage the receiver supplies when it settles the invoice.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payment_hash: Option<PaymentHash>,
    /// The time that a claim deadline must leave this node to register, beyond the claim margin. The default is one second for
    /// each full 100,000,000 msat. An invoice that waits for its application allows no deadline.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_claim_window_ms: Option<u32>,
}

fn is_zero(amount: &Msat) -> bool {
    *amount == Msat::ZERO
}

/// A total of 0 is more likely a mistake than a request for an invoice that 1 msat settles.
fn read_invoice_amount<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Msat, D::Error> {
    match <Option<Msat> as Deserialize>::deserialize(deserializer)? {
        Some(Msat::ZERO) => Err(D::Error::custom(format!(
            "amount_msat 0 is outside 1 to {MAX_AMOUNT}; omit it to let the payer choose"
        ))),
        amount => Ok(amount.unwrap_or_default()),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum InvoiceStatus {
    Open,
    /// An HTLC has arrived and is not paid yet.
    Accepted,
    Settled,
    Cancelled,
    /// A data loss hides, or may hide, whether the invoice was paid.
    OutcomeUnknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct InvoiceView {
    /// The position in this node's invoice history, for paging.
    pub index: u64,
    pub label: Option<String>,
    /// The position in the feed of settlements. Null unless the invoice is settled, or if release 0.4 settled it.
    pub settle_index: Option<u64>,
    /// The signed text. A request for one invoice has it, and a list has that of each open or accepted one.
    #[serde(rename = "invoice")]
    pub text: Option<String>,
    #[serde(flatten)]
    pub invoice: Invoice,
    pub status: InvoiceStatus,
    /// What the accepted or settled payment brings, which is at least `amount_msat`.
    pub received_msat: Option<Msat>,
    /// The node has created the invoice for a payment that had none.
    #[serde(default)]
    pub is_keysend: bool,
    pub accepted_at_ms: Option<Timestamp>,
    pub resolved_at_ms: Option<Timestamp>,
    /// Of the accepted HTLC.
    pub htlc_expiry_tick: Option<Tick>,
    /// An estimate of the last time at which the accepted HTLC can be settled.
    pub hold_deadline_ms: Option<Timestamp>,
    /// When the accepted HTLC left its channel unpaid. Only a late settle can still pay it.
    pub detached_at_ms: Option<Timestamp>,
}
