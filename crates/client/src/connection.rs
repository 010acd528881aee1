//! HTTP/1.1 connections to one node, reused between requests.

use std::{sync::Mutex, time::Duration};

use http_body_util::BodyExt;
use hyper::{
    Method, Request,
    body::Incoming,
    client::conn::http1::{self, SendRequest},
    header,
};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;

use crate::{ClientError, ndjson::OutgoingBody};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_IDLE_CONNECTION_COUNT: usize = 2;

pub(crate) struct ConnectionPool {
    address: String,
    authorization: String,
    idle_connections: Mutex<Vec<SendRequest<OutgoingBody>>>,
}

impl ConnectionPool {
    pub fn new(address: String, token: &str) -> Self {
        Self { address, authorization: format!("Bearer {}", token.trim()), idle_connections: Mutex::default() }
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
        let (connection, response_body) = self.send_request(method, path, body).await?;
        let bytes = response_body.collect().await?.to_bytes();
        self.release_connection(connection);
        Ok(serde_json::from_slice(&bytes)?)
    }

    /// Returns the response body. Its connection closes when the body is dropped.
    pub async fn request_stream(
        &self,
        method: Method,
        path: &str,
        body: OutgoingBody,
    ) -> Result<Incoming, ClientError> {
        Ok(self.send_request(method, path, body).await?.1)
    }

    async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: OutgoingBody,
    ) -> Result<(SendRequest<OutgoingBody>, Incoming), ClientError> {
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header(header::HOST, &self.address)
            .header(header::AUTHORIZATION, &self.authorization)
            .body(body)
            .map_err(|error| self.describe_connect_error(error))?;
        let mut connection = tokio::time::timeout(CONNECT_TIMEOUT, self.acquire_connection())
            .await
            .map_err(|error| self.describe_connect_error(error))?
            .map_err(|error| self.describe_connect_error(error))?;
        let response = connection.send_request(request).await?;
        if response.status().is_success() {
            return Ok((connection, response.into_body()));
        }
        let bytes = response.into_body().collect().await?.to_bytes();
        Err(ClientError::Api(serde_json::from_slice(&bytes)?))
    }

    async fn acquire_connection(&self) -> std::io::Result<SendRequest<OutgoingBody>> {
        loop {
            let Some(mut connection) = self.idle_connections.lock().unwrap().pop() else { break };
            if connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        let (connection, driver) = http1::handshake(TokioIo::new(stream)).await.map_err(std::io::Error::other)?;
        tokio::spawn(driver);
        Ok(connection)
    }

    fn release_connection(&self, connection: SendRequest<OutgoingBody>) {
        let mut idle_connections = self.idle_connections.lock().unwrap();
        if idle_connections.len() < MAX_IDLE_CONNECTION_COUNT {
            idle_connections.push(connection);
        }
    }

    pub fn describe_connect_error(&self, reason: impl ToString) -> ClientError {
        ClientError::NotConnected { address: self.address.clone(), reason: reason.to_string() }
    }
}
