//! The export and the backup. Each holds a blocking thread and a permit until its last byte has reached the socket.

use std::{cell::Cell, io, path::Path, sync::Arc};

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
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    task,
};

use super::{
    Api, ApiResult,
    history::convert_internal_error,
    openapi::Operation,
    request::{Call, Input},
    response::{Response, build_response},
};
use crate::{
    backup::{NodeState, write_backup},
    history::{HistoryReader, Omissions, export_csv},
    limits::MAX_DOWNLOAD_COUNT,
};

/// Keeps the trailer within the limits of HTTP clients.
const MAX_WARNING_COUNT: usize = 20;

pub(super) type WriteChunk<'a> = dyn Fn(Vec<u8>) -> io::Result<()> + 'a;

pub struct Download {
    accepts_trailers: bool,
    /// Set if only the length can tell the client that the response is complete.
    content_length: Option<u64>,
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

/// How a client can learn that its download is incomplete.
pub struct DownloadClient {
    pub(super) version: Version,
    pub(super) accepts_trailers: bool,
}

impl Input for DownloadClient {
    async fn extract(call: &mut Call) -> ApiResult<Self> {
        let version = call.request.version();
        let has_header = call.request.headers().get(header::TE).is_some_and(|value| value == "trailers");
        Ok(Self { version, accepts_trailers: has_header && version == Version::HTTP_11 })
    }

    fn describe(operation: &mut Operation) {
        operation.add_response_header(
            RETENTION_HEADER,
            "The rows that retention has removed, if an export could have matched them. A trailer of this name has \
             those that it removes during the export.",
        );
    }
}

fn build_fields(omissions: &Omissions) -> io::Result<HeaderMap> {
    let mut fields = HeaderMap::new();
    for (name, items) in [(WARNING_TRAILER, &omissions.warnings), (RETENTION_HEADER, &omissions.retention_notices)] {
        let mut text = items[..items.len().min(MAX_WARNING_COUNT)].join("; ");
        if items.len() > MAX_WARNING_COUNT {
            text += &format!("; and {} more", items.len() - MAX_WARNING_COUNT);
        }
        if !items.is_empty() {
            fields.insert(name, text.parse().map_err(io::Error::other)?);
        }
    }
    Ok(fields)
}

impl Download {
    /// Returns the trailers. Without them, only an aborted response can tell the client that something is missing.
    fn write_body(
        &self,
        produce: impl FnOnce(&WriteChunk) -> io::Result<Omissions>,
        write_chunk: &WriteChunk,
    ) -> io::Result<Option<Frame<Bytes>>> {
        let build_length_error = || io::Error::other("the history has changed since its Content-Length was measured");
        let (byte_count, last_chunk) = (Cell::new(0), Cell::new(None));
        let fields = build_fields(&produce(&|chunk| {
            byte_count.set(byte_count.get() + chunk.len() as u64);
            match self.content_length {
                Some(length) if byte_count.get() > length => return Err(build_length_error()),
                // The response could not be aborted after this chunk.
                Some(length) if byte_count.get() == length && !chunk.is_empty() => last_chunk.set(Some(chunk)),
                _ => write_chunk(chunk)?,
            }
            Ok(())
        })?)?;
        if !fields.is_empty() && !self.accepts_trailers {
            return Err(io::Error::other(Vec::from_iter(fields.values().flat_map(HeaderValue::to_str)).join("; ")));
        }
        if self.content_length.is_some_and(|length| length != byte_count.get()) {
            return Err(build_length_error());
        }
        last_chunk.take().map(write_chunk).transpose()?;
        Ok((!fields.is_empty()).then(|| Frame::trailers(fields)))
    }
}

impl Api {
    pub(super) async fn export_forwards(&self, query: ForwardQuery, client: DownloadClient) -> ApiResult<Response> {
        let download = Self::reserve_download(&self.export_permits, client.accepts_trailers)?;
        let (state, _) = self.driver.read_committed_state(super::history::HistoryState::new).await?;
        let open_reader = move |reader: HistoryReader| Ok((reader.describe_retention(&query)?, Arc::new(reader)));
        let (notices, reader) = self.run_history_query(state, open_reader).await?;
        let mut response = self
            .serve_download(client.version, download, "text/csv; charset=utf-8", move |_, write_chunk| {
                export_csv(&reader, &query, write_chunk)
            })
            .await?;
        if !notices.is_empty() {
            response.headers_mut().insert(RETENTION_HEADER, notices.join("; ").parse().expect("a notice is ASCII"));
        }
        Ok(response)
    }

    pub(super) async fn download_backup(&self, client: DownloadClient) -> ApiResult<Response> {
        let download = Self::reserve_download(&self.backup_permits, client.accepts_trailers)?;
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
        let settings_toml = self.pair.get_settings_toml();
        let history_end = history_end.map_err(convert_internal_error)?;
        self.serve_download(client.version, download, "application/octet-stream", move |directory, write_chunk| {
            write_backup(state, directory, history_end, end_index, settings_toml, write_chunk).map(Omissions::from)
        })
        .await
    }

    pub(super) fn reserve_download(permits: &Arc<Semaphore>, accepts_trailers: bool) -> ApiResult<Download> {
        let _permit = Arc::clone(permits).try_acquire_owned().map_err(|_| {
            let message = format!("{MAX_DOWNLOAD_COUNT} downloads of this kind are already in progress");
            ApiError::new(ErrorCode::Unavailable, message)
        })?;
        Ok(Download { accepts_trailers, content_length: None, _permit })
    }

    /// HTTP/1.0 has no chunks, so an aborted response looks complete unless it has a `Content-Length`. A first run of
    /// `produce` measures that.
    pub(super) async fn serve_download(
        &self,
        version: Version,
        download: Download,
        content_type: &'static str,
        produce: impl FnOnce(&Path, &WriteChunk) -> io::Result<Omissions> + Clone + Send + 'static,
    ) -> ApiResult<Response> {
        if version != Version::HTTP_10 {
            return Ok(self.start_download(download, content_type, produce));
        }
        let (directory, produce_once) = (self.history_directory.clone(), produce.clone());
        let task = task::spawn_blocking(move || {
            let byte_count = Cell::new(0);
            let Omissions { warnings, .. } = produce_once(&directory, &|chunk| {
                byte_count.set(byte_count.get() + chunk.len() as u64);
                Ok(())
            })?;
            // A damaged download delivers all that is intact, and still ends one byte early.
            let content_length = Some(byte_count.get() + u64::from(!warnings.is_empty()));
            io::Result::Ok((Download { content_length, ..download }, build_fields(&warnings.into())?))
        });
        let (download, headers) = task.await.map_err(convert_internal_error)?.map_err(convert_internal_error)?;
        let length_header = download.content_length.map(|length| (header::CONTENT_LENGTH, HeaderValue::from(length)));
        let mut response = self.start_download(download, content_type, produce);
        response.headers_mut().extend(headers);
        response.headers_mut().extend(length_header);
        Ok(response)
    }

    /// `produce` receives the history directory, and a function that blocks until the socket has taken a chunk.
    pub(super) fn start_download(
        &self,
        download: Download,
        content_type: &'static str,
        produce: impl FnOnce(&Path, &WriteChunk) -> io::Result<Omissions> + Send + 'static,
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
            let result = download.write_body(|write_chunk| produce(&directory, write_chunk), &write_chunk);
            let result = result.inspect_err(|error| tracing::warn!(%error, "a download was aborted"));
            if let Some(last_frame) = result.transpose() {
                let _ = frames.blocking_send(last_frame);
            }
            // The client may start its next download as soon as `frames` is dropped.
            drop(download);
        });
        let mut response = build_response(content_type, OutgoingBody::Framed(body));
        for name in [WARNING_TRAILER, RETENTION_HEADER] {
            response.headers_mut().append(header::TRAILER, HeaderValue::from_static(name));
        }
        response
    }
}
