//! The HTTP/JSON API. `routes` lists its endpoints, and docs/api.md describes it.

mod channels;
mod clock_guard;
mod downloads;
mod endpoint;
mod events;
mod feeds;
mod graph;
mod history;
mod invoices;
mod ledger;
mod liquidity;
mod metrics;
mod movements;
mod openapi;
mod operations;
mod payments;
mod pipeline;
mod quota;
mod rebalance;
mod request;
mod response;
mod router;
mod routes;
mod socket;
mod standby;
#[cfg(test)]
mod tests;
mod watchtower;

use std::{
    convert::Infallible,
    path::PathBuf,
    sync::{Arc, OnceLock, RwLock},
    time::Duration,
};

use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use sablewire_api::ApiError;
use sablewire_proto::{NodeId, crypto::Keys};
use sablewire_transport::ConnectionSlot;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::Semaphore,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use self::{
    quota::{ClientConnection, ConnectionQuotas},
    socket::{BodyReaders, SharedStream, wait_for_failure},
};
use crate::{
    config::NodeConfig,
    driver::{Driver, DriverHandle},
    limits::*,
    standby::Pair,
    token_store::TokenStore,
    workers::Workers,
};

pub type ApiResult<T> = Result<T, ApiError>;

pub struct Api {
    driver: DriverHandle,
    pub pair: Arc<Pair>,
    pub workers: Arc<Workers>,
    keyring: Arc<Keys>,
    network_id: NodeId,
    tokens: Arc<TokenStore>,
    tls: RwLock<Option<TlsAcceptor>>,
    history_directory: PathBuf,
    is_fault_injection_enabled: bool,
    /// They depend on the capacity of the listener.
    quotas: OnceLock<ConnectionQuotas>,
    admin_pipeline_permits: Arc<Semaphore>,
    invoice_pipeline_permits: Arc<Semaphore>,
    export_permits: Arc<Semaphore>,
    backup_permits: Arc<Semaphore>,
    history_permits: Arc<Semaphore>,
    scan_permits: Arc<Semaphore>,
    feed_permits: Arc<Semaphore>,
    quote_permits: Arc<Semaphore>,
    transaction_permits: Arc<Semaphore>,
    /// One entry for each held permit of `transaction_permits`.
    pending_nonces: Arc<std::sync::Mutex<Vec<u64>>>,
    rebalance_locks: rebalance::RebalanceLocks,
    read_timeout: Duration,
}

impl Api {
    pub fn new(
        config: &NodeConfig,
        keyring: Arc<Keys>,
        tokens: Arc<TokenStore>,
        tls: Option<TlsAcceptor>,
        driver: DriverHandle,
        pair: Arc<Pair>,
    ) -> Self {
        Self {
            driver,
            pair,
            workers: Arc::default(),
            keyring,
            network_id: config.ledger.network_id,
            tokens,
            tls: RwLock::new(tls),
            history_directory: crate::history::get_history_directory(&config.data_directory),
            is_fault_injection_enabled: config.testing.enable_fault_injection,
            quotas: OnceLock::new(),
            admin_pipeline_permits: Arc::new(Semaphore::new(MAX_PIPELINED_ITEM_COUNT)),
            invoice_pipeline_permits: Arc::new(Semaphore::new(MAX_PIPELINED_ITEM_COUNT)),
            export_permits: Arc::new(Semaphore::new(MAX_DOWNLOAD_COUNT)),
            backup_permits: Arc::new(Semaphore::new(MAX_DOWNLOAD_COUNT)),
            history_permits: Arc::new(Semaphore::new(MAX_HISTORY_QUERY_COUNT)),
            scan_permits: Arc::new(Semaphore::new(MAX_SCAN_COUNT)),
            feed_permits: Arc::new(Semaphore::new(MAX_FEED_READ_COUNT)),
            quote_permits: Arc::new(Semaphore::new(MAX_QUOTE_COUNT)),
            transaction_permits: Arc::new(Semaphore::new(MAX_PENDING_TRANSACTION_COUNT)),
            pending_nonces: Arc::default(),
            rebalance_locks: Default::default(),
            read_timeout: API_READ_TIMEOUT,
        }
    }

    /// Like [`DriverHandle::call`], for a function whose work grows with the channels or with a page. Few of them share a
    /// cycle, however many clients ask.
    async fn scan_driver<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Driver) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let permit = Arc::clone(&self.scan_permits).acquire_owned().await.expect("the semaphore is never closed");
        // The reply holds the permit, because the call runs even if the client disconnects.
        let reply = self.driver.enqueue_call(move |driver| (function(driver), permit)).await;
        DriverHandle::receive_reply(reply).await?.0
    }

    /// New connections get the new certificate.
    pub fn set_acceptor(&self, tls: Option<TlsAcceptor>) {
        *self.tls.write().unwrap() = tls;
    }

    pub async fn serve_connection(self: Arc<Self>, stream: TcpStream, slot: ConnectionSlot) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        // Ends an event stream whose client has vanished.
        rustix::net::sockopt::set_socket_keepalive(&stream, true)?;
        let quotas = self.quotas.get_or_init(|| ConnectionQuotas::new(slot.get_table_capacity()));
        let (client, readers) = (ClientConnection::new(&slot, quotas), BodyReaders::default());
        tokio::select! {
            biased;
            () = clock_guard::detect_invalid_clock() => anyhow::bail!("the system clock is before 1970"),
            // A pipeline or an event stream presents its token only once.
            () = self.tokens.wait_for_revocation(self.tokens.get_generation()) => anyhow::bail!("the tokens were revoked"),
            result = Arc::clone(&self).serve_stream(SharedStream(&stream, &readers), &client) => result,
            result = wait_for_failure(&stream, &client, &readers) => Ok(result?),
        }
    }

    async fn serve_stream(
        self: Arc<Self>,
        stream: SharedStream<'_>,
        client: &ClientConnection<'_>,
    ) -> anyhow::Result<()> {
        let (tls, readers) = (self.tls.read().unwrap().clone(), stream.1);
        match tls {
            Some(tls) => {
                let handshake = timeout(self.read_timeout, tls.accept(stream));
                let handshake = client.slot.run_until_evicted(async { handshake.await? });
                Box::pin(self.serve_http(handshake.await?, client, readers)).await
            }
            None => self.serve_http(stream, client, readers).await,
        }
    }

    async fn serve_http(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        client: &ClientConnection<'_>,
        readers: &BodyReaders,
    ) -> anyhow::Result<()> {
        let api = &self;
        let service = service_fn(move |mut request: request::Request| {
            request.extensions_mut().insert(readers.clone());
            let api = Arc::clone(api);
            Box::pin(async move { Ok::<_, Infallible>(api.handle_request(request, client).await) })
        });
        let connection = http1::Builder::new()
            .half_close(true)
            .timer(TokioTimer::new())
            .header_read_timeout(self.read_timeout)
            .max_header_size(MAX_HEADER_BYTES)
            .max_buf_size(2 * MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        client.slot.run_until_evicted(async { Ok(connection.await?) }).await
    }
}
