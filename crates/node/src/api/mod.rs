//! The HTTP/JSON API. docs/api.md and `assets/openapi.json` describe it.

mod channels;
mod downloads;
mod events;
mod history;
mod invoices;
mod metrics;
mod operations;
mod payments;
mod pipeline;
mod request;
mod response;
mod router;
mod socket;
#[cfg(test)]
mod tests;

use std::{convert::Infallible, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use sablewire_api::{ApiError, create_tls_provider};
use sablewire_proto::{
    NodeId,
    crypto::{Keys, Seed},
};
use sablewire_transport::ConnectionSlot;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::Semaphore,
    time::timeout,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use self::socket::{SharedStream, wait_for_failure};
use crate::{
    config::{NodeConfig, TlsConfig},
    driver::DriverHandle,
    limits::*,
    token::TokenVerifier,
};

pub type ApiResult<T> = Result<T, ApiError>;

pub struct Api {
    driver: DriverHandle,
    keyring: Arc<Keys>,
    network_id: NodeId,
    tokens: TokenVerifier,
    tls: Option<TlsAcceptor>,
    history_directory: PathBuf,
    is_fault_injection_enabled: bool,
    pipeline_permits: Arc<Semaphore>,
    download_permits: Arc<Semaphore>,
    history_permits: Arc<Semaphore>,
    open_permits: Arc<Semaphore>,
    read_timeout: Duration,
}

impl Api {
    pub fn new(
        config: &NodeConfig,
        seed: &Seed,
        keyring: Arc<Keys>,
        tls: Option<TlsAcceptor>,
        driver: DriverHandle,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            driver,
            keyring,
            network_id: config.ledger.network_id,
            tokens: TokenVerifier::issue_tokens(seed, config.api.token_generation, &config.data_directory)
                .context("cannot write the token files")?,
            tls,
            history_directory: crate::history::get_history_directory(&config.data_directory),
            is_fault_injection_enabled: config.testing.enable_fault_injection,
            pipeline_permits: Arc::new(Semaphore::new(MAX_PIPELINED_ITEM_COUNT)),
            download_permits: Arc::new(Semaphore::new(MAX_DOWNLOAD_COUNT)),
            history_permits: Arc::new(Semaphore::new(MAX_HISTORY_QUERY_COUNT)),
            open_permits: Arc::new(Semaphore::new(MAX_PENDING_OPEN_COUNT)),
            read_timeout: API_READ_TIMEOUT,
        })
    }

    pub async fn serve_connection(self: Arc<Self>, stream: TcpStream, slot: ConnectionSlot) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        // Ends an event stream whose client has vanished.
        rustix::net::sockopt::set_socket_keepalive(&stream, true)?;
        tokio::select! {
            biased;
            result = self.serve_stream(SharedStream(&stream), &slot) => result,
            result = wait_for_failure(&stream, &slot) => Ok(result?),
        }
    }

    async fn serve_stream(self: Arc<Self>, stream: SharedStream<'_>, slot: &ConnectionSlot) -> anyhow::Result<()> {
        match self.tls.clone() {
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

pub fn load_tls_acceptor(config: &TlsConfig) -> anyhow::Result<TlsAcceptor> {
    let certificates = CertificateDer::pem_file_iter(&config.certificate_file)
        .and_then(Iterator::collect)
        .with_context(|| format!("api.tls.certificate_file {}", config.certificate_file.display()))?;
    let key = PrivateKeyDer::from_pem_file(&config.key_file)
        .with_context(|| format!("api.tls.key_file {}", config.key_file.display()))?;
    let server_config = ServerConfig::builder_with_provider(create_tls_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key);
    Ok(Arc::new(server_config.context("api.tls")?).into())
}
