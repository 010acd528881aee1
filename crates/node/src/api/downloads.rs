//! The export and the backup. Each holds a blocking thread and a permit until its last byte has reached the socket.

use std::{io, path::Path, sync::Arc};

use bytes::Bytes;
use hyper::{
    HeaderMap, Version,
    body::Frame,
    header::{self, HeaderValue},
};
use sablewire_api::{ApiError, ErrorCode, ForwardQuery};
use sablewire_http::ndjson::{OutgoingBody, RETENTION_HEADER, WARNING_TRAILER};
use sablewire_proto::crypto::Keyring;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, oneshot},
    task,
};

use super::{
    Api, ApiResult,
    request::{Request, parse_query},
    response::{Response, build_response},
};
use crate::{
    backup::{NodeState, write_backup},
    history::{HistoryReader, export_csv},
    limits::MAX_DOWNLOAD_COUNT,
};

/// Keeps the trailer within the limits of HTTP clients.
const MAX_WARNING_COUNT: usize = 20;

pub struct Download {
    accepts_trailers: bool,
    _permit: OwnedSemaphorePermit,
}

/// Signals that the connection has written or discarded it.
struct Chunk {
    bytes: Vec<u8>,
    _drop_signal: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn accepts_trailers(request: &Request) -> bool {
    request.version() == Version::HTTP_11 && request.headers().get(header::TE).is_some_and(|value| value == "trailers")
}

impl Download {
    /// Without trailers, only an aborted response can tell the client that something is missing.
    fn build_last_frame(&self, warnings: &[String]) -> io::Result<Option<Frame<Bytes>>> {
        if warnings.is_empty() {
            return Ok(None);
        }
        let mut text = warnings[..warnings.len().min(MAX_WARNING_COUNT)].join("; ");
        if warnings.len() > MAX_WARNING_COUNT {
            text += &format!("; and {} more", warnings.len() - MAX_WARNING_COUNT);
        }
        if !self.accepts_trailers {
            return Err(io::Error::other(text));
        }
        let mut trailers = HeaderMap::new();
        trailers.insert(WARNING_TRAILER, text.parse().map_err(io::Error::other)?);
        Ok(Some(Frame::trailers(trailers)))
    }
}

impl Api {
    pub(super) async fn export_forwards(&self, request: Request) -> ApiResult<Response> {
        let query: ForwardQuery = parse_query(&request)?;
        let download = self.reserve_download(accepts_trailers(&request))?;
        let (end_index, _) = self.driver.read_committed_state(|driver| driver.switch.next_forward_index()).await?;
        let open_reader = move |reader: HistoryReader| Ok((reader.describe_retention(&query)?, reader));
        let (notices, reader) = self.run_history_query(end_index, open_reader).await?;
        let mut response = self.start_download(download, "text/csv; charset=utf-8", move |_, write_chunk| {
            export_csv(&reader, &query, write_chunk)
        });
        if !notices.is_empty() {
            response.headers_mut().insert(RETENTION_HEADER, notices.join("; ").parse().expect("a notice is ASCII"));
        }
        Ok(response)
    }

    pub(super) async fn download_backup(&self, request: Request) -> ApiResult<Response> {
        let download = self.reserve_download(accepts_trailers(&request))?;
        let (node_id, network_id) = (self.keyring.node_id(), self.network_id);
        // The call holds the permit, because it encodes the snapshot even if the client disconnects.
        let call = self.driver.read_committed_state(move |driver| {
            let state = NodeState {
                node_id,
                network_id,
                created_at: driver.wall_time,
                snapshot: driver.switch.encode_snapshot(),
            };
            let state =
                (state, driver.switch.list_result_segments().cloned().collect(), driver.switch.describe_result_loss());
            (download, state, driver.switch.next_forward_index())
        });
        let ((download, state, end_index), history_end) = call.await?;
        Ok(self.start_download(download, "application/octet-stream", move |directory, write_chunk| {
            write_backup(state, directory, history_end?, end_index, write_chunk)
        }))
    }

    pub(super) fn reserve_download(&self, accepts_trailers: bool) -> ApiResult<Download> {
        let _permit = Arc::clone(&self.download_permits).try_acquire_owned().map_err(|_| {
            let message = format!("{MAX_DOWNLOAD_COUNT} exports and backups are already in progress");
            ApiError::new(ErrorCode::Unavailable, message)
        })?;
        Ok(Download { accepts_trailers, _permit })
    }

    /// `produce` receives the history directory, and a function that blocks until the socket has taken a chunk. It
    /// returns the defects of the history.
    pub(super) fn start_download(
        &self,
        download: Download,
        content_type: &'static str,
        produce: impl FnOnce(&Path, &dyn Fn(Vec<u8>) -> io::Result<()>) -> io::Result<Vec<String>> + Send + 'static,
    ) -> Response {
        let (frames, body) = mpsc::channel(1);
        let directory = self.history_directory.clone();
        task::spawn_blocking(move || {
            let write_chunk = |bytes| {
                let (_drop_signal, drop_receiver) = oneshot::channel();
                let frame = Frame::data(Bytes::from_owner(Chunk { bytes, _drop_signal }));
                frames.blocking_send(Ok(frame)).map_err(|_| io::ErrorKind::BrokenPipe)?;
                // A chunk that is sent just as the body is dropped can stay in the channel.
                tokio::runtime::Handle::current().block_on(async {
                    tokio::select! { _ = drop_receiver => {}, () = frames.closed() => {} }
                });
                Ok(())
            };
            let result = produce(&directory, &write_chunk).and_then(|warnings| download.build_last_frame(&warnings));
            let result = result.inspect_err(|error| tracing::warn!(%error, "a download was aborted"));
            if let Some(last_frame) = result.transpose() {
                let _ = frames.blocking_send(last_frame);
            }
            // The client may start its next download as soon as `frames` is dropped.
            drop(download);
        });
        let mut response = build_response(content_type, OutgoingBody::Framed(body));
        response.headers_mut().insert(header::TRAILER, HeaderValue::from_static(WARNING_TRAILER));
        response
    }
}
