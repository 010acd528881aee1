//! One method per API endpoint.

use std::{io, path::Path, sync::Arc};

use hyper::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use sablewire_proto::{NodeId, PaymentHash, Preimage, Scid, invoice::Invoice};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    ClientError, Download, EventStream, Pipeline,
    connection::{ConnectionPool, load_tls_connector},
    failover::{FAILOVER_TIMEOUT, MemberPools},
    pinning::load_pinned_connector,
};
use sablewire_api::*;
use sablewire_http::ndjson::{OutgoingBody, encode_line};

type Result<T> = std::result::Result<T, ClientError>;

/// A client of one node. Clones share their connections. Each concurrent call uses one connection.
///
/// Only connecting has a timeout, because a payment can stay pending until its expiry.
///
/// If the node has a standby, the client follows the primary. It repeats an interrupted call only if that is a query or
/// has an idempotency key or a label.
#[derive(Clone)]
pub struct Client {
    /// Of the address that the client was created with.
    pool: Arc<ConnectionPool>,
    pub(crate) members: Arc<MemberPools>,
}

impl Client {
    /// `address` is `host:port`. The first call connects.
    pub fn new(address: impl ToString, token: &str) -> Self {
        Self::from_pool(ConnectionPool::new(address.to_string(), token, None))
    }

    /// Uses TLS, and trusts only the PEM certificates in `certificate_file`.
    pub fn with_tls(address: impl ToString, token: &str, certificate_file: &Path) -> io::Result<Self> {
        let tls = load_tls_connector(certificate_file)?;
        Ok(Self::from_pool(ConnectionPool::new(address.to_string(), token, Some(tls))))
    }

    /// Uses TLS, and accepts only the first PEM certificate in `certificate_file`, even if it does not name `address`.
    pub fn with_pinned_certificate(address: impl ToString, token: &str, certificate_file: &Path) -> io::Result<Self> {
        let tls = load_pinned_connector(certificate_file)?;
        Ok(Self::from_pool(ConnectionPool::new(address.to_string(), token, Some(tls))))
    }

    fn from_pool(pool: ConnectionPool) -> Self {
        let pool = Arc::new(pool);
        Self { members: MemberPools::new(Arc::clone(&pool), true), pool }
    }

    /// Adds the API address of the node's other member. Without it, the client learns that from its first response.
    pub fn with_partner(self, address: impl ToString) -> Self {
        self.pool.set_partner_address(address.to_string());
        self
    }

    /// Returns a client of the address that this one was created with, which does not follow the primary.
    pub fn pin_member(&self) -> Self {
        Self { pool: Arc::clone(&self.pool), members: MemberPools::new(Arc::clone(&self.pool), false) }
    }

    /// Frees the file descriptors that keep-alive holds.
    pub fn close_idle_connections(&self) {
        self.members.close_idle_connections();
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
        self.send_post("/v1/channels", request, request.idempotency_key.is_some()).await
    }

    /// Returns once the request is durable. The channel's `state` shows the progress.
    pub async fn close_channel(&self, scid: Scid, force: bool) -> Result<ChannelView> {
        self.post(&format!("/v1/channels/{scid}/close"), &CloseChannelRequest { force, cancel: false }).await
    }

    /// Withdraws a cooperative close that still waits for HTLCs.
    pub async fn cancel_close(&self, scid: Scid) -> Result<ChannelView> {
        self.post(&format!("/v1/channels/{scid}/close"), &CloseChannelRequest { force: false, cancel: true }).await
    }

    /// Returns once the ledger has applied the deposit.
    pub async fn splice_in(&self, scid: Scid, request: &SpliceRequest) -> Result<ChannelView> {
        self.send_post(&format!("/v1/channels/{scid}/splicein"), request, request.idempotency_key.is_some()).await
    }

    /// Returns once the ledger has applied the withdrawal.
    pub async fn splice_out(&self, scid: Scid, request: &SpliceRequest) -> Result<ChannelView> {
        self.send_post(&format!("/v1/channels/{scid}/spliceout"), request, request.idempotency_key.is_some()).await
    }

    /// Returns once the funds have arrived.
    pub async fn rebalance_channels(&self, request: &RebalanceRequest) -> Result<RebalanceResult> {
        self.send_post("/v1/rebalance", request, request.idempotency_key.is_some()).await
    }

    /// Returns once the ledger has confirmed the transfer.
    pub async fn transfer_funds(&self, transfer: &Transfer) -> Result<Transfer> {
        self.send_post("/v1/transfers", transfer, transfer.idempotency_key.is_some()).await
    }

    pub async fn list_htlcs(&self) -> Result<Vec<HtlcView>> {
        self.get("/v1/htlcs").await
    }

    pub async fn create_invoice(&self, request: &InvoiceRequest) -> Result<CreatedInvoice> {
        self.send_post("/v1/invoices", request, request.label.is_some()).await
    }

    /// Creates up to `MAX_INVOICE_BATCH_COUNT` invoices with one durable write, or none if any request is refused.
    pub async fn create_invoices(&self, batch: &InvoiceBatchRequest) -> Result<Vec<CreatedInvoice>> {
        self.send_post("/v1/invoices/batch", batch, batch.requests.iter().all(|request| request.label.is_some())).await
    }

    /// Fails with `NotFound`, instead of returning `None`, if an unreadable file may hold the invoice.
    pub async fn find_invoice(&self, payment_hash: &PaymentHash) -> Result<Option<InvoiceView>> {
        convert_not_found(self.get(&format!("/v1/invoices/{payment_hash}")).await)
    }

    pub async fn list_invoices(&self, start_index: u64, limit: usize) -> Result<Page<InvoiceView>> {
        self.query_invoices(&ListQuery { start_index: Some(start_index), limit, ..ListQuery::default() }).await
    }

    /// With a filter or `reverse`, a page can be short, even empty, and still have a `next_index`.
    pub async fn query_invoices(&self, query: &ListQuery<InvoiceStatus>) -> Result<Page<InvoiceView>> {
        self.get(&append_query("/v1/invoices", query)).await
    }

    /// Returns a page that has the invoice with `label`, if there is one.
    pub async fn list_invoices_by_label(&self, label: &str) -> Result<Page<InvoiceView>> {
        self.get(&append_query("/v1/invoices", &LabelQuery { label: label.into() })).await
    }

    /// Returns the settled invoices from `settle_index` on, in the order of their settlement.
    pub async fn read_settlements(&self, settle_index: u64, limit: usize, wait: bool) -> Result<Page<InvoiceView>> {
        let query = FeedQuery { settle_index: Some(settle_index), limit, wait, ..FeedQuery::default() };
        self.get(&append_query("/v1/invoices", &query)).await
    }

    /// Returns the finished payments from `result_index` on, in the order of their results.
    pub async fn read_payment_results(&self, result_index: u64, limit: usize, wait: bool) -> Result<Page<PaymentView>> {
        let query = FeedQuery { result_index: Some(result_index), limit, wait, ..FeedQuery::default() };
        self.get(&append_query("/v1/payments", &query)).await
    }

    pub async fn settle_invoice(&self, payment_hash: &PaymentHash, preimage: Option<Preimage>) -> Result<InvoiceView> {
        self.post(&format!("/v1/invoices/{payment_hash}/settle"), &SettleInvoiceRequest { preimage }).await
    }

    pub async fn cancel_invoice(&self, payment_hash: &PaymentHash) -> Result<InvoiceView> {
        self.post(&format!("/v1/invoices/{payment_hash}/cancel"), &serde_json::Map::new()).await
    }

    /// Returns once the payment has settled or failed, or a data loss has left it `pending` with the `failure_reason`
    /// `outcome_unknown`. Such a payment may have been paid.
    pub async fn pay(&self, request: &PaymentRequest) -> Result<PaymentView> {
        self.send_post("/v1/payments", request, request.options.idempotency_key.is_some()).await
    }

    /// Pays a node without an invoice, and waits for the result.
    pub async fn send_keysend(&self, request: &KeysendRequest) -> Result<PaymentView> {
        self.send_post("/v1/keysend", request, request.options.idempotency_key.is_some()).await
    }

    /// Returns once the payment is durable, usually with the status `pending`.
    pub async fn start_payment(&self, request: &PaymentRequest) -> Result<PaymentView> {
        self.send_post("/v1/payments?wait=false", request, request.options.idempotency_key.is_some()).await
    }

    /// Fails with `NotFound`, instead of returning `None`, if an unreadable file may hold the payment.
    pub async fn find_payment(&self, idempotency_key: &str) -> Result<Option<PaymentView>> {
        convert_not_found(self.get(&format_payment_path(idempotency_key, false)).await)
    }

    /// Like `find_payment`, but waits for the result as [`Self::pay`] does.
    pub async fn wait_for_payment(&self, idempotency_key: &str) -> Result<Option<PaymentView>> {
        convert_not_found(self.get(&format_payment_path(idempotency_key, true)).await)
    }

    pub async fn list_payments(&self, start_index: u64, limit: usize) -> Result<Page<PaymentView>> {
        self.query_payments(&ListQuery { start_index: Some(start_index), limit, ..ListQuery::default() }).await
    }

    /// With a filter or `reverse`, a page can be short, even empty, and still have a `next_index`.
    pub async fn query_payments(&self, query: &ListQuery<PaymentStatus>) -> Result<Page<PaymentView>> {
        self.get(&append_query("/v1/payments", query)).await
    }

    /// Opens a pipeline, on an idle connection if there is one.
    pub async fn open_pipeline(&self) -> Result<Pipeline> {
        self.members.send_request(true, |pool| Pipeline::open(pool, Arc::clone(&self.members))).await
    }

    pub async fn decode_invoice(&self, text: &str) -> Result<Invoice> {
        self.get(&format!("/v1/decode/{}", utf8_percent_encode(text.trim(), NON_ALPHANUMERIC))).await
    }

    pub async fn list_graph_nodes(&self, query: &GraphNodeQuery) -> Result<GraphPage<GraphNodeView, NodeId>> {
        self.get(&append_query("/v1/graph/nodes", query)).await
    }

    pub async fn get_graph_node(&self, node_id: &NodeId) -> Result<GraphNodeView> {
        self.get(&format!("/v1/graph/nodes/{node_id}")).await
    }

    pub async fn list_graph_channels(&self, query: &GraphChannelQuery) -> Result<GraphPage<GraphChannelView, Scid>> {
        self.get(&append_query("/v1/graph/channels", query)).await
    }

    pub async fn get_graph_channel(&self, scid: Scid) -> Result<GraphChannelView> {
        self.get(&format!("/v1/graph/channels/{scid}")).await
    }

    /// A quote without a route has a `route_limit`, and is no error.
    pub async fn quote_routes(&self, query: &RouteQuoteQuery) -> Result<RouteQuote> {
        self.get(&append_query("/v1/routes", query)).await
    }

    pub async fn list_peers(&self) -> Result<Vec<PeerView>> {
        self.get("/v1/peers").await
    }

    /// Replaces all limits of the peer.
    pub async fn set_peer_limits(&self, node_id: &NodeId, limits: &PeerLimits) -> Result<PeerLimits> {
        self.post(&format!("/v1/peers/{node_id}/limits"), limits).await
    }

    /// Returns the channels that the update selects.
    pub async fn update_policy(&self, update: &PolicyUpdate) -> Result<Vec<ChannelView>> {
        self.post("/v1/chanpolicy", update).await
    }

    pub async fn list_alerts(&self) -> Result<Vec<AttackAlert>> {
        self.get("/v1/alerts").await
    }

    /// A page can be short, even empty, and still have a `next_index`.
    pub async fn list_forwards(&self, query: &ForwardQuery) -> Result<Page<ForwardView>> {
        self.get(&append_query("/v1/forwards", query)).await
    }

    pub async fn get_forward(&self, index: u64) -> Result<ForwardView> {
        self.get(&format!("/v1/forwards/{index}")).await
    }

    pub async fn get_fee_report(&self, range: &TimeRange) -> Result<FeeReport> {
        self.get(&append_query("/v1/fees", range)).await
    }

    /// Returns all matching forwards as CSV, whatever the query's `limit`.
    pub async fn export_forwards(&self, query: &ForwardQuery) -> Result<Download> {
        self.download(&append_query("/v1/forwards.csv", query)).await
    }

    /// With `kind`, a page can be short, even empty, and still have a `next_index`.
    pub async fn list_movements(&self, query: &MovementQuery) -> Result<Page<Movement>> {
        self.get(&append_query("/v1/movements", query)).await
    }

    /// Returns every matching movement as CSV.
    pub async fn export_movements(&self, query: &MovementQuery) -> Result<Download> {
        self.download(&append_query("/v1/movements.csv", query)).await
    }

    pub async fn get_watchtower_responses(&self) -> Result<WatchtowerResponses> {
        self.get("/v1/watchtower").await
    }

    pub async fn download_backup(&self) -> Result<Download> {
        self.download("/v1/backup").await
    }

    /// Starts after `cursor`, or at the present.
    pub async fn stream_events(&self, cursor: Option<u64>) -> Result<EventStream> {
        let path = &append_query("/v1/events", &[("cursor", cursor)]);
        let open_stream = |pool: Arc<ConnectionPool>| async move {
            let response = pool.request_stream(Method::GET, path, OutgoingBody::Complete(None)).await?;
            Ok(EventStream::new(response.into_body(), pool, Arc::clone(&self.members)))
        };
        self.members.send_request(true, open_stream).await
    }

    pub async fn set_draining(&self, is_draining: bool) -> Result<NodeInfo> {
        self.post("/v1/drain", &DrainRequest { is_draining }).await
    }

    /// The node exits shortly after the response, without waiting for pending HTLCs. Without a standby, success means that
    /// the clean stop is durable.
    pub async fn stop_node(&self) -> Result<NodeInfo> {
        self.pin_member().post("/v1/stop", &serde_json::Map::new()).await
    }

    /// Either member answers it.
    pub async fn get_standby_status(&self) -> Result<StandbyStatus> {
        self.get("/v1/standby").await
    }

    /// Returns the status of the former primary, once the standby has the node.
    pub async fn switch_over(&self) -> Result<StandbyStatus> {
        self.members.find_responsive_member().await?;
        let request = |pool: Arc<ConnectionPool>| async move {
            let body = OutgoingBody::Complete(Some(encode_line(&serde_json::Map::new())));
            pool.request_json(Method::POST, "/v1/standby/switchover", body).await
        };
        // The requested takeover precedes the response.
        self.members.send_request_with_grace(false, FAILOVER_TIMEOUT, request).await
    }

    /// Removes a standby that has been stopped.
    pub async fn remove_standby(&self) -> Result<StandbyStatus> {
        self.post("/v1/standby/remove", &serde_json::Map::new()).await
    }

    /// Stops the member at the address that the client was created with, whatever its role.
    pub async fn stop_member(&self) -> Result<StandbyStatus> {
        self.pin_member().post("/v1/standby/stop", &serde_json::Map::new()).await
    }

    /// The result is empty without `testing.trace_interval`.
    pub async fn get_trace(&self) -> Result<sablewire_api::Trace> {
        self.get("/v1/trace").await
    }

    /// Stops or resumes all peer and ledger traffic. Requires `testing.enable_fault_injection`.
    pub async fn set_isolated(&self, is_isolated: bool) -> Result<()> {
        self.post::<Isolation>("/v1/faults/isolation", &Isolation { is_isolated }).await.map(drop)
    }

    async fn download(&self, path: &str) -> Result<Download> {
        let request = |pool: Arc<ConnectionPool>| async move {
            let response = pool.request_stream(Method::GET, path, OutgoingBody::Complete(None)).await?;
            Ok(Download::new(response, pool, Arc::clone(&self.members)))
        };
        self.members.send_request(true, request).await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let request = |pool: Arc<ConnectionPool>| async move {
            pool.request_json(Method::GET, path, OutgoingBody::Complete(None)).await
        };
        self.members.send_request(true, request).await
    }

    async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.send_post(path, body, false).await
    }

    async fn send_post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        is_idempotent: bool,
    ) -> Result<T> {
        if !is_idempotent {
            self.members.find_responsive_member().await?;
        }
        let body = &encode_line(body);
        let request = |pool: Arc<ConnectionPool>| async move {
            pool.request_json(Method::POST, path, OutgoingBody::Complete(Some(body.clone()))).await
        };
        self.members.send_request(is_idempotent, request).await
    }
}

fn append_query(path: &str, query: &impl Serialize) -> String {
    format!("{path}?{}", serde_urlencoded::to_string(query).expect("a query has only scalar fields"))
}

fn format_payment_path(idempotency_key: &str, wait: bool) -> String {
    format!("/v1/payments/{}?wait={wait}", utf8_percent_encode(idempotency_key, NON_ALPHANUMERIC))
}

fn convert_not_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(ClientError::Api(error)) if error.is_item_absent() => Ok(None),
        result => result.map(Some),
    }
}
