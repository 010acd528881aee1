//! Handlers that read the history files. They run on blocking threads, so they do not delay forwarding.

use std::{io, path::Path, sync::Arc};

use sablewire_api::{ndjson::OutgoingBody, *};
use sablewire_proto::crypto::Keyring;
use tokio::{sync::mpsc, task};

use super::{
    Api, ApiResult,
    request::validate_page_limit,
    response::{Response, build_response},
};
use crate::{
    backup::{NodeState, write_backup},
    explain::describe_forward,
    history::{HistoryReader, export_csv},
};

fn convert_internal_error(error: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::Internal, error)
}

impl Api {
    pub(super) async fn list_forwards(&self, query: ForwardQuery) -> ApiResult<Page<ForwardView>> {
        validate_page_limit(query.limit)?;
        let page = self.read_history(move |reader| reader.read_page(&query)).await?;
        Ok(Page { items: page.items.into_iter().map(describe_forward).collect(), next_index: page.next_index })
    }

    pub(super) async fn get_fee_report(&self, range: TimeRange) -> ApiResult<FeeReport> {
        let has_lost_data = self.driver.read_committed_state(|driver| driver.switch.get_info().has_lost_data).await?;
        let report = self.run_history_query(move |reader| reader.compute_fee_report(range)).await?;
        Ok(FeeReport { is_complete: report.is_complete && !has_lost_data, ..report })
    }

    pub(super) async fn get_forward(&self, index: u64) -> ApiResult<ForwardView> {
        let event = self.read_history(move |reader| reader.find_event(index)).await?;
        event
            .map(describe_forward)
            .ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("no retained forward has index {index}")))
    }

    pub(super) async fn export_forwards(&self, query: ForwardQuery) -> ApiResult<Response> {
        self.driver.read_committed_state(|_| ()).await?;
        self.start_download("text/csv; charset=utf-8", move |directory, write_chunk| {
            export_csv(&HistoryReader::open(directory)?, &query, write_chunk)
        })
    }

    pub(super) async fn download_backup(&self) -> ApiResult<Response> {
        let (node_id, network_id) = (self.keyring.node_id(), self.network_id);
        let call = self.driver.read_committed_state(move |driver| {
            let state = NodeState {
                node_id,
                network_id,
                created_at: driver.wall_time,
                snapshot: driver.switch.encode_snapshot(),
            };
            (state, driver.history.get_end_position())
        });
        let (state, history_end) = call.await?;
        self.start_download("application/octet-stream", move |directory, write_chunk| {
            write_backup(state, directory, history_end?, write_chunk)
        })
    }

    async fn read_history<T: Send + 'static>(
        &self,
        query: impl Fn(HistoryReader) -> io::Result<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.driver.read_committed_state(|_| ()).await?;
        self.run_history_query(query).await
    }

    pub(super) async fn run_history_query<T: Send + 'static>(
        &self,
        query: impl Fn(HistoryReader) -> io::Result<T> + Send + 'static,
    ) -> ApiResult<T> {
        let permit = Arc::clone(&self.history_permits).acquire_owned().await.map_err(convert_internal_error)?;
        let directory = self.history_directory.clone();
        let task = task::spawn_blocking(move || {
            // The task outlives a client that disconnects.
            let _permit = permit;
            match query(HistoryReader::open(&directory)?) {
                // Retention deleted a segment during the query.
                Err(error) if error.kind() == io::ErrorKind::NotFound => query(HistoryReader::open(&directory)?),
                result => result,
            }
        });
        task.await.map_err(convert_internal_error)?.map_err(convert_internal_error)
    }

    /// `produce` receives the history directory, and a function that blocks until the client accepts a chunk.
    pub(super) fn start_download(
        &self,
        content_type: &'static str,
        produce: impl FnOnce(&Path, &dyn Fn(Vec<u8>) -> io::Result<()>) -> io::Result<()> + Send + 'static,
    ) -> ApiResult<Response> {
        let permit = Arc::clone(&self.download_permits)
            .try_acquire_owned()
            .map_err(|_| ApiError::new(ErrorCode::Unavailable, "too many exports and backups are in progress"))?;
        let (chunks, body) = mpsc::channel(1);
        let directory = self.history_directory.clone();
        task::spawn_blocking(move || {
            let write_chunk =
                |chunk: Vec<u8>| chunks.blocking_send(Ok(chunk.into())).map_err(|_| io::ErrorKind::BrokenPipe.into());
            if let Err(error) = produce(&directory, &write_chunk) {
                tracing::warn!(%error, "a download was aborted");
                let _ = chunks.blocking_send(Err(error));
            }
            drop(permit);
        });
        Ok(build_response(content_type, OutgoingBody::Streamed(body)))
    }
}
