//! HTTP/1.1 connections to one node, reused between requests.

use std::{
    io,
    path::Path,
    pin::{Pin, pin},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::{
    Method, Request, Response,
    body::{Body, Incoming},
    client::conn::http1::{self, SendRequest},
    header,
};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, RootCertStore,
        pki_types::{CertificateDer, ServerName, pem::PemObject},
    },
};

use crate::ClientError;
use sablewire_api::{INCARNATION_HEADER, PARTNER_HEADER};
use sablewire_http::{convert_pem_error, ndjson::OutgoingBody, read_pem_file};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// Below the server's idle timeout, so that no request races with the server's close.
const MAX_IDLE_TIME: Duration = Duration::from_secs(20);
const MAX_IDLE_CONNECTION_COUNT: usize = 2;
/// The largest response that is not streamed. A list of a million HTLCs takes a quarter of it.
const MAX_RESPONSE_BYTES: usize = 1 << 30;

/// Reads and writes one socket.
pub(crate) type ConnectionTask = Pin<Box<dyn Future<Output = ()> + Send>>;

pub(crate) struct ConnectionPool {
    pub address: String,
    authorization: String,
    tls: Option<TlsConnector>,
    connect_timeout: Duration,
    idle_connections: Mutex<Vec<(Instant, SendRequest<OutgoingBody>)>>,
    partner: Mutex<PartnerInfo>,
}

/// What the responses of a pair's member have said.
#[derive(Default)]
struct PartnerInfo {
    new_address: Option<String>,
    incarnation: u64,
    answered_at: Option<Instant>,
}

impl ConnectionPool {
    pub fn new(address: String, token: &str, tls: Option<TlsConnector>) -> Self {
        Self {
            address,
            tls,
            authorization: format!("Bearer {}", token.trim()),
            connect_timeout: CONNECT_TIMEOUT,
            idle_connections: Mutex::default(),
            partner: Mutex::default(),
        }
    }

    /// Returns a pool with the same credentials.
    pub fn clone_for_address(&self, address: String) -> Self {
        Self { authorization: self.authorization.clone(), ..Self::new(address, "", self.tls.clone()) }
    }

    pub fn set_partner_address(&self, address: String) {
        self.partner.lock().unwrap().new_address = Some(address);
    }

    pub fn take_new_partner_address(&self) -> Option<String> {
        self.partner.lock().unwrap().new_address.take()
    }

    /// Returns 0 before the first response.
    pub fn get_incarnation(&self) -> u64 {
        self.partner.lock().unwrap().incarnation
    }

    pub fn has_answered_within(&self, duration: Duration) -> bool {
        self.partner.lock().unwrap().answered_at.is_some_and(|time| time.elapsed() < duration)
    }

    pub fn close_idle_connections(&self) {
        self.idle_connections.lock().unwrap().clear();
    }

    pub async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: OutgoingBody,
    ) -> Result<T, ClientError> {
        let (connection, response) = self.send_request(method, path, body).await?;
        let bytes = collect_body(response.into_body(), MAX_RESPONSE_BYTES).await?;
        self.release_connection(connection);
        Ok(serde_json::from_slice(&bytes)?)
    }

    /// The connection closes when the body is dropped.
    pub async fn request_stream(
        &self,
        method: Method,
        path: &str,
        body: OutgoingBody,
    ) -> Result<Response<Incoming>, ClientError> {
        Ok(self.send_request(method, path, body).await?.1)
    }

    /// As [`Self::request_stream`], on a new connection that the caller must poll beside the response's body.
    pub async fn request_duplex(
        &self,
        path: &str,
        body: OutgoingBody,
    ) -> Result<(Incoming, ConnectionTask), ClientError> {
        self.close_idle_connections();
        let (mut connection, mut task) = self.limit_connect_time(self.open_connection()).await?;
        let mut response = pin!(self.exchange_messages(&mut connection, Method::POST, path, body));
        tokio::select! {
            biased;
            response = &mut response => Ok((response?.into_body(), task)),
            () = &mut task => {
                drop(task);
                Ok((response.await?.into_body(), Box::pin(async {})))
            }
        }
    }

    async fn limit_connect_time<T>(&self, connect: impl Future<Output = io::Result<T>>) -> Result<T, ClientError> {
        tokio::time::timeout(self.connect_timeout, connect)
            .await
            .map_err(|error| self.describe_connect_error(error))?
            .map_err(|error| self.describe_connect_error(error))
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: OutgoingBody,
    ) -> Result<(SendRequest<OutgoingBody>, Response<Incoming>), ClientError> {
        let mut connection = self.limit_connect_time(self.acquire_connection()).await?;
        let response = self.exchange_messages(&mut connection, method, path, body).await?;
        Ok((connection, response))
    }

    async fn exchange_messages(
        &self,
        connection: &mut SendRequest<OutgoingBody>,
        method: Method,
        path: &str,
        body: OutgoingBody,
    ) -> Result<Response<Incoming>, ClientError> {
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header(header::HOST, &self.address)
            .header(header::AUTHORIZATION, &self.authorization)
            .header(header::TE, "trailers")
            .body(body)
            .map_err(|error| self.describe_connect_error(error))?;
        let response = connection.send_request(request).await?;
        let get_header = |name| response.headers().get(name)?.to_str().ok();
        if let Some(address) = get_header(PARTNER_HEADER) {
            let incarnation = get_header(INCARNATION_HEADER).and_then(|value| value.parse().ok()).unwrap_or(0);
            *self.partner.lock().unwrap() =
                PartnerInfo { new_address: Some(address.into()), incarnation, answered_at: Some(Instant::now()) };
        }
        if response.status().is_success() {
            return Ok(response);
        }
        let bytes = collect_body(response.into_body(), MAX_RESPONSE_BYTES).await?;
        Err(ClientError::Api(serde_json::from_slice(&bytes)?))
    }

    async fn acquire_connection(&self) -> io::Result<SendRequest<OutgoingBody>> {
        loop {
            let Some((idle_since, mut connection)) = self.idle_connections.lock().unwrap().pop() else { break };
            if idle_since.elapsed() < MAX_IDLE_TIME && connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let (connection, task) = self.open_connection().await?;
        tokio::spawn(task);
        Ok(connection)
    }

    async fn open_connection(&self) -> io::Result<(SendRequest<OutgoingBody>, ConnectionTask)> {
        let stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return start_http(stream).await };
        let host = self.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
        let server_name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Box::pin(async { start_http(tls.connect(server_name, stream).await?).await }).await
    }

    fn release_connection(&self, connection: SendRequest<OutgoingBody>) {
        let mut idle_connections = self.idle_connections.lock().unwrap();
        if idle_connections.len() < MAX_IDLE_CONNECTION_COUNT {
            idle_connections.push((Instant::now(), connection));
        }
    }

    pub fn describe_connect_error(&self, reason: impl ToString) -> ClientError {
        ClientError::NotConnected { address: self.address.clone(), reason: reason.to_string() }
    }
}

async fn collect_body(
    body: impl Body<Error: std::error::Error + Send + Sync + 'static>,
    max_bytes: usize,
) -> Result<Bytes, ClientError> {
    match Limited::new(body, max_bytes).collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => {
            Err(ClientError::Interrupted(format!("its length exceeds the limit of {max_bytes} bytes")))
        }
        Err(error) => Err(ClientError::Interrupted(error.to_string())),
    }
}

async fn start_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> io::Result<(SendRequest<OutgoingBody>, ConnectionTask)> {
    let (connection, driver) = http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
    Ok((connection, Box::pin(async { _ = driver.await })))
}

pub(crate) fn load_tls_connector(certificate_file: &Path) -> io::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(&read_pem_file(certificate_file)?) {
        roots.add(certificate.map_err(convert_pem_error)?).map_err(io::Error::other)?;
    }
    if roots.is_empty() {
        return Err(io::Error::other("the file holds no PEM certificate"));
    }
    let builder = ClientConfig::builder_with_provider(sablewire_http::create_tls_provider())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn oversized_response_is_an_error_with_an_unknown_outcome() {
        let create_body = || OutgoingBody::Complete(Some(Bytes::from_static(b"1234")));
        assert_eq!(collect_body(create_body(), 4).await.unwrap(), "1234");
        assert!(collect_body(create_body(), 3).await.unwrap_err().may_have_executed());
    }

    #[tokio::test]
    async fn connect_timeout_is_an_error_without_effect() {
        // The listener never answers the TLS handshake.
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let certificate_file = concat!(env!("CARGO_MANIFEST_DIR"), "/../sablewire/tests/fixtures/tls/test.crt");
        let tls = load_tls_connector(certificate_file.as_ref()).unwrap();
        let mut pool = ConnectionPool::new(listener.local_addr().unwrap().to_string(), "", Some(tls));
        pool.connect_timeout = Duration::from_millis(50);
        let request = pool.request_stream(Method::GET, "/", OutgoingBody::Complete(None));
        let error = tokio::time::timeout(CONNECT_TIMEOUT, request).await.expect("the request ends").unwrap_err();
        assert!(!error.may_have_executed() && error.to_string().contains("deadline has elapsed"), "{error}");
    }
}
