//! Request and response bodies.

use sablewire_proto::{Msat, NodeId, Preimage, Timestamp, invoice::Invoice};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    error::ApiError,
    invoices::InvoiceRequest,
    payments::{PaymentOptions, PaymentView},
};

/// The most invoices in one [`InvoiceBatchRequest`].
pub const MAX_INVOICE_BATCH_COUNT: usize = 1000;
/// The most items in one [`Page`].
pub const MAX_PAGE_LIMIT: usize = 1000;
pub const DEFAULT_PAGE_LIMIT: usize = 100;

/// The query string of the invoices or the payments, whose status has the type `S`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ListQuery<S> {
    /// The first index to consider in the query's order.
    pub start_index: Option<u64>,
    #[schemars(range(min = 1, max = MAX_PAGE_LIMIT))]
    pub limit: usize,
    /// Newest first.
    pub reverse: bool,
    pub status: Option<S>,
    /// The earliest `created_at_ms`.
    pub start_ms: Option<Timestamp>,
    /// Exclusive.
    pub end_ms: Option<Timestamp>,
}

impl<S> Default for ListQuery<S> {
    fn default() -> Self {
        Self {
            start_index: None,
            limit: DEFAULT_PAGE_LIMIT,
            reverse: false,
            status: None,
            start_ms: None,
            end_ms: None,
        }
    }
}

impl<S: PartialEq> ListQuery<S> {
    pub fn matches(&self, status: &S, created_at: Timestamp) -> bool {
        self.status.as_ref().is_none_or(|expected| expected == status)
            && self.start_ms.is_none_or(|start_ms| created_at >= start_ms)
            && self.end_ms.is_none_or(|end_ms| created_at < end_ms)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "{T}Page")]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The `start_index` of the next page, or null at the end of the list.
    pub next_index: Option<u64>,
    /// Each names items that the page lacks because a file is damaged or missing.
    #[serde(default)]
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct InvoiceBatchRequest {
    pub requests: Vec<InvoiceRequest>,
    /// Returns the fields only, for a caller that passes them to the sender over its own authenticated channel.
    #[serde(default)]
    pub omit_text: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CreatedInvoice {
    /// The signed text, which starts with `sw1`. Empty after `omit_text`.
    #[serde(rename = "invoice", default, skip_serializing_if = "String::is_empty")]
    pub text: String,
    pub fields: Invoice,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(untagged)]
pub enum InvoiceSource {
    /// The sender verifies the receiver's signature.
    Text(String),
    /// The caller has authenticated the fields.
    Fields(Invoice),
}

/// The derived code would buffer the whole value and try each variant, which doubles the cost of parsing a request.
impl<'de> Deserialize<'de> for InvoiceSource {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl<'de> serde::de::Visitor<'de> for Visitor {
            type Value = InvoiceSource;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("an invoice's text, or an object with all of its fields")
            }

            fn visit_str<E>(self, text: &str) -> Result<InvoiceSource, E> {
                Ok(InvoiceSource::Text(text.to_owned()))
            }

            fn visit_map<M: serde::de::MapAccess<'de>>(self, map: M) -> Result<InvoiceSource, M::Error> {
                Invoice::deserialize(serde::de::value::MapAccessDeserializer::new(map)).map(InvoiceSource::Fields)
            }
        }
        deserializer.deserialize_any(Visitor)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentRequest {
    pub invoice: InvoiceSource,
    #[serde(flatten)]
    pub options: PaymentOptions,
}

/// A payment without an invoice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct KeysendRequest {
    pub receiver: NodeId,
    #[serde(flatten)]
    pub options: PaymentOptions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SettleInvoiceRequest {
    /// Required if the invoice was created from a `payment_hash`.
    pub preimage: Option<Preimage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenChannelRequest {
    pub peer: NodeId,
    pub capacity_msat: Msat,
    /// The part of the capacity that starts on the peer's side.
    #[serde(default)]
    pub push_msat: Msat,
    /// Allows a `push_msat` to a peer that the ledger has never heard of.
    #[serde(default)]
    pub allow_unknown_peer: bool,
    /// A repeated request with the same key returns the first channel and opens no other.
    pub idempotency_key: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CloseChannelRequest {
    pub force: bool,
    /// Withdraws a cooperative close that still waits for HTLCs.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cancel: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Isolation {
    pub is_isolated: bool,
}

/// One line of the request body of `POST /v1/pipeline`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PipelineRequest {
    /// Repeated in the response.
    pub id: u64,
    pub command: PipelineCommand,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PipelineCommand {
    Pay(Box<PaymentRequest>),
    CreateInvoices(InvoiceBatchRequest),
}

/// One line of the response body of `POST /v1/pipeline`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PipelineResponse {
    /// Null if the request line had no readable id.
    pub id: Option<u64>,
    pub result: PipelineResult,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "most results are payments")]
pub enum PipelineResult {
    Payment(PaymentView),
    Invoices(Vec<CreatedInvoice>),
    Error(ApiError),
}

/// Moves funds from this node's ledger account to another. The response repeats the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    /// The payee, which needs no account yet.
    pub node_id: NodeId,
    pub amount_msat: Msat,
    /// A repeated request with the same key moves nothing more.
    pub idempotency_key: Option<String>,
}
