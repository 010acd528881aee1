//! Responses that arrive in parts.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;

use crate::{ClientError, connection::ConnectionPool, failover::MemberPools};
use sablewire_api::Event;
use sablewire_http::ndjson::{LineReader, MAX_BODY_BYTES, RETENTION_HEADER, WARNING_TRAILER};

pub struct Download {
    body: Incoming,
    pool: Arc<ConnectionPool>,
    members: Arc<MemberPools>,
    /// The forwards that an export lacks because of the node's retention limits.
    pub retention_notice: Option<String>,
    /// After the last chunk, the defects of the node's forward history, if it has any. The rest was delivered.
    pub warning: Option<String>,
}

impl Download {
    pub(crate) fn new(
        response: hyper::Response<Incoming>,
        pool: Arc<ConnectionPool>,
        members: Arc<MemberPools>,
    ) -> Self {
        let notice = response.headers().get(RETENTION_HEADER);
        let retention_notice = notice.map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
        Self { body: response.into_body(), pool, members, retention_notice, warning: None }
    }

    /// Returns `None` at the end of a complete download, and an error for a truncated one.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, ClientError> {
        let frame = tokio::select! {
            biased;
            frame = self.body.frame() => frame,
            error = self.members.wait_for_takeover(&self.pool) => return Err(error),
        };
        let Some(frame) = frame.transpose()? else { return Ok(None) };
        if let Some(warning) = frame.trailers_ref().and_then(|trailers| trailers.get(WARNING_TRAILER)) {
            self.warning = Some(String::from_utf8_lossy(warning.as_bytes()).into_owned());
        }
        if let Some(notice) = frame.trailers_ref().and_then(|trailers| trailers.get(RETENTION_HEADER)) {
            let prefix = self.retention_notice.take().map(|notice| notice + "; ").unwrap_or_default();
            self.retention_notice = Some(prefix + &String::from_utf8_lossy(notice.as_bytes()));
        }
        Ok(Some(frame.into_data().unwrap_or_default()))
    }
}

pub struct EventStream {
    reader: LineReader,
    pool: Arc<ConnectionPool>,
    members: Arc<MemberPools>,
}

impl EventStream {
    pub(crate) fn new(body: Incoming, pool: Arc<ConnectionPool>, members: Arc<MemberPools>) -> Self {
        Self { reader: LineReader::new(body, MAX_BODY_BYTES), pool, members }
    }

    pub async fn read_event(&mut self) -> Result<Event, ClientError> {
        let line = tokio::select! {
            biased;
            line = self.reader.read_line() => line,
            error = self.members.wait_for_takeover(&self.pool) => return Err(error),
        };
        match line {
            Ok(Some(line)) => Ok(serde_json::from_slice(&line)?),
            Ok(None) => Err(ClientError::Interrupted("the event stream ended".to_owned())),
            Err(error) => Err(ClientError::Interrupted(error.to_string())),
        }
    }
}
