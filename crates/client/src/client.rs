//! One method per API endpoint.

use std::sync::Arc;

use hyper::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use sablewire_proto::{PaymentHash, Preimage, Scid};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    ClientError, Pipeline,
    connection::ConnectionPool,
    ndjson::{OutgoingBody, encode_line},
    types::*,
};

type Result<T> = std::result::Result<T, ClientError>;

/// A client of one node. Clones share their connections. Each concurrent call uses one connection.
///
/// Only connecting has a timeout, because a payment can stay pending until its expiry.
#[derive(Clone)]
pub struct Client {
    pool: Arc<ConnectionPool>,
}

impl Client {
    /// `address` is `host:port`. The first call connects.
    pub fn new(address: impl ToString, token: &str) -> Self {
        Self { pool: Arc::new(ConnectionPool::new(address.to_string(), token)) }
    }

    /// Frees the file descriptors that keep-alive holds.
    pub fn close_idle_connections(&self) {
        self.pool.close_idle_connections();
    }

    pub async fn get_info(&self) -> Result<NodeInfo> {
        self.get("/v1/getinfo").await
    }

    /// Includes closed channels.
    pub async fn list_channels(&self) -> Result<Vec<ChannelView>> {
        self.get("/v1/channels").await
    }

    /// Returns once the ledger has opened the channel.
    pub async fn open_channel(&self, request: &OpenChannelRequest) -> Result<ChannelView> {
        self.post("/v1/channels", request).await
    }

    /// Returns once the request is durable. The channel's `state` shows the progress.
    pub async fn close_channel(&self, scid: Scid, force: bool) -> Result<ChannelView> {
        self.post(&format!("/v1/channels/{scid}/close"), &CloseChannelRequest { force }).await
    }

    pub async fn list_htlcs(&self) -> Result<Vec<HtlcView>> {
        self.get("/v1/htlcs").await
    }

    pub async fn create_invoice(&self, request: &InvoiceRequest) -> Result<CreatedInvoice> {
        self.post("/v1/invoices", request).await
    }

    /// Creates up to `MAX_INVOICE_BATCH_COUNT` invoices with one durable write.
    pub async fn create_invoices(&self, batch: &InvoiceBatchRequest) -> Result<Vec<CreatedInvoice>> {
        self.post("/v1/invoices/batch", batch).await
    }

    pub async fn find_invoice(&self, payment_hash: &PaymentHash) -> Result<Option<InvoiceView>> {
        convert_not_found(self.get(&format!("/v1/invoices/{payment_hash}")).await)
    }

    pub async fn list_invoices(&self, start_index: u64, limit: usize) -> Result<Page<InvoiceView>> {
        self.get(&format!("/v1/invoices?start_index={start_index}&limit={limit}")).await
    }

    pub async fn settle_invoice(&self, payment_hash: &PaymentHash, preimage: Option<Preimage>) -> Result<InvoiceView> {
        self.post(&format!("/v1/invoices/{payment_hash}/settle"), &SettleInvoiceRequest { preimage }).await
    }

    pub async fn cancel_invoice(&self, payment_hash: &PaymentHash) -> Result<InvoiceView> {
        self.post(&format!("/v1/invoices/{payment_hash}/cancel"), &serde_json::Map::new()).await
    }

    /// Returns once the payment has settled or failed.
    pub async fn pay(&self, request: &PaymentRequest) -> Result<PaymentView> {
        self.post("/v1/payments", request).await
    }

    /// Returns once the payment is durable, usually with the status `pending`.
    pub async fn start_payment(&self, request: &PaymentRequest) -> Result<PaymentView> {
        self.post("/v1/payments?wait=false", request).await
    }

    pub async fn find_payment(&self, idempotency_key: &str) -> Result<Option<PaymentView>> {
        convert_not_found(self.get(&format_payment_path(idempotency_key, false)).await)
    }

    /// Like `find_payment`, but returns a pending payment only once it has settled or failed.
    pub async fn wait_for_payment(&self, idempotency_key: &str) -> Result<Option<PaymentView>> {
        convert_not_found(self.get(&format_payment_path(idempotency_key, true)).await)
    }

    pub async fn list_payments(&self, start_index: u64, limit: usize) -> Result<Page<PaymentView>> {
        self.get(&format!("/v1/payments?start_index={start_index}&limit={limit}")).await
    }

    /// Opens a pipeline, on an idle connection if there is one.
    pub async fn open_pipeline(&self) -> Result<Pipeline> {
        Pipeline::open(Arc::clone(&self.pool)).await
    }

    /// Stops or resumes all peer and ledger traffic. Requires `testing.enable_fault_injection`.
    pub async fn set_isolated(&self, is_isolated: bool) -> Result<()> {
        self.post::<Isolation>("/v1/faults/isolation", &Isolation { is_isolated }).await.map(drop)
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.pool.request_json(Method::GET, path, OutgoingBody::Complete(None)).await
    }

    async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.pool.request_json(Method::POST, path, OutgoingBody::Complete(Some(encode_line(body)))).await
    }
}

fn format_payment_path(idempotency_key: &str, wait: bool) -> String {
    format!("/v1/payments/{}?wait={wait}", utf8_percent_encode(idempotency_key, NON_ALPHANUMERIC))
}

fn convert_not_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(ClientError::Api(ApiError { code: ErrorCode::NotFound, .. })) => Ok(None),
        result => result.map(Some),
    }
}
