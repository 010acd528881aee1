//! The HTTP/JSON API. docs/api.md and `assets/openapi.json` describe it.

mod channels;
mod clock_guard;
mod downloads;
mod events;
mod history;
mod invoices;
mod ledger;
mod metrics;
mod operations;
mod payments;
mod pipeline;
mod request;
mod response;
mod router;
mod socket;
mod standby;
#[cfg(test)]
mod tests;

use std::{
    convert::Infallible,
    path::PathBuf,
    sync::{Arc, RwLock},
    time::Duration,
};

use anyhow::Context;
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use sablewire_api::ApiError;
use sablewire_proto::{
    NodeId,
    crypto::{Keys, Seed},
};
use sablewire_transport::ConnectionSlot;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::{Notify, Semaphore},
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use self::socket::{SharedStream, wait_for_failure};
use crate::{
    config::NodeConfig, driver::DriverHandle, limits::*, standby::Pair, tls::ServerIdentity, token::TokenVerifier,
};

pub type ApiResult<T> = Result<T, ApiError>;

/// The part of the API that a reload replaces.
pub struct Credentials {
    tokens: TokenVerifier,
    tls: Option<TlsAcceptor>,
}

impl Credentials {
    /// Also writes what local commands need to the data directory.
    pub fn issue(config: &NodeConfig, seed: &Seed, tls: Option<ServerIdentity>) -> anyhow::Result<Self> {
        if let Some(tls) = &tls {
            tls.write_certificate(&config.data_directory).context("cannot copy the certificate to data_directory")?;
        }
        let tokens = TokenVerifier::issue_tokens(seed, config.api.token_generation, &config.data_directory);
        Ok(Self { tokens: tokens.context("cannot write the token files")?, tls: tls.map(|tls| tls.acceptor) })
    }
}

pub struct Api {
    driver: DriverHandle,
    pub pair: Arc<Pair>,
    keyring: Arc<Keys>,
    network_id: NodeId,
    credentials: RwLock<Credentials>,
    revocation: Notify,
    history_directory: PathBuf,
    is_fault_injection_enabled: bool,
    pipeline_permits: Arc<Semaphore>,
    download_permits: Arc<Semaphore>,
    history_permits: Arc<Semaphore>,
    transaction_permits: Arc<Semaphore>,
    read_timeout: Duration,
}

impl Api {
    pub fn new(
        config: &NodeConfig,
        keyring: Arc<Keys>,
        credentials: Credentials,
        driver: DriverHandle,
        pair: Arc<Pair>,
    ) -> Self {
        Self {
            driver,
            pair,
            keyring,
            network_id: config.ledger.network_id,
            credentials: RwLock::new(credentials),
            revocation: Notify::new(),
            history_directory: crate::history::get_history_directory(&config.data_directory),
            is_fault_injection_enabled: config.testing.enable_fault_injection,
            pipeline_permits: Arc::new(Semaphore::new(MAX_PIPELINED_ITEM_COUNT)),
            download_permits: Arc::new(Semaphore::new(MAX_DOWNLOAD_COUNT)),
            history_permits: Arc::new(Semaphore::new(MAX_HISTORY_QUERY_COUNT)),
            transaction_permits: Arc::new(Semaphore::new(MAX_PENDING_TRANSACTION_COUNT)),
            read_timeout: API_READ_TIMEOUT,
        }
    }

    /// New requests need the new tokens, and new connections get the new certificate.
    pub fn set_credentials(&self, credentials: Credentials) {
        *self.credentials.write().unwrap() = credentials;
    }

    /// A pipeline or an event stream presents its token only once, so revoking the tokens must end them.
    pub fn close_connections(&self) {
        self.revocation.notify_waiters();
    }

    pub async fn serve_connection(self: Arc<Self>, stream: TcpStream, slot: ConnectionSlot) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        // Ends an event stream whose client has vanished.
        rustix::net::sockopt::set_socket_keepalive(&stream, true)?;
        tokio::select! {
            biased;
            () = clock_guard::detect_invalid_clock() => anyhow::bail!("the system clock is before 1970"),
            () = self.revocation.notified() => anyhow::bail!("the tokens were revoked"),
            result = Arc::clone(&self).serve_stream(SharedStream(&stream), &slot) => result,
            result = wait_for_failure(&stream, &slot) => Ok(result?),
        }
    }

    async fn serve_stream(self: Arc<Self>, stream: SharedStream<'_>, slot: &ConnectionSlot) -> anyhow::Result<()> {
        let tls = self.credentials.read().unwrap().tls.clone();
        match tls {
            Some(tls) => {
                let handshake = timeout(self.read_timeout, tls.accept(stream));
                let handshake = slot.run_until_evicted(async { handshake.await? });
                Box::pin(self.serve_http(handshake.await?, slot)).await
            }
            None => self.serve_http(stream, slot).await,
        }
    }

    async fn serve_http(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        slot: &ConnectionSlot,
    ) -> anyhow::Result<()> {
        let read_timeout = self.read_timeout;
        let service = service_fn(move |request| {
            let api = Arc::clone(&self);
            Box::pin(async move { Ok::<_, Infallible>(api.handle_request(request, slot).await) })
        });
        let connection = http1::Builder::new()
            .half_close(true)
            .timer(TokioTimer::new())
            .header_read_timeout(read_timeout)
            .max_header_size(MAX_HEADER_BYTES)
            .max_buf_size(2 * MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        slot.run_until_evicted(async { Ok(connection.await?) }).await
    }
}
