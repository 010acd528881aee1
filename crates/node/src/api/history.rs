//! Handlers that read the history files. They run on blocking threads, so they do not delay forwarding.

use std::{io, sync::Arc};

use sablewire_api::*;
use tokio::task;

use super::{Api, ApiResult, request::validate_page_limit};
use crate::{explain::describe_forward, history::HistoryReader};

pub(super) fn convert_internal_error(error: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::Internal, error)
}

impl Api {
    pub(super) async fn list_forwards(&self, query: ForwardQuery) -> ApiResult<Page<ForwardView>> {
        validate_page_limit(query.limit)?;
        let Page { items, next_index, warnings } = self.read_history(move |reader| reader.read_page(&query)).await?;
        Ok(Page { items: items.into_iter().map(describe_forward).collect(), next_index, warnings })
    }

    pub(super) async fn get_fee_report(&self, range: TimeRange) -> ApiResult<FeeReport> {
        let call = self.driver.read_committed_state(|driver| {
            (driver.switch.get_info().has_lost_data, driver.switch.next_forward_index())
        });
        let ((has_lost_data, end_index), _) = call.await?;
        let report = self.run_history_query(end_index, move |reader| reader.compute_fee_report(range)).await?;
        Ok(FeeReport { is_complete: report.is_complete && !has_lost_data, ..report })
    }

    pub(super) async fn get_forward(&self, index: u64) -> ApiResult<ForwardView> {
        let event = self.read_history(move |reader| reader.find_event(index)).await?;
        event
            .map(describe_forward)
            .ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("no retained forward has index {index}")))
    }

    async fn read_history<T: Send + 'static>(
        &self,
        query: impl Fn(HistoryReader) -> io::Result<T> + Send + 'static,
    ) -> ApiResult<T> {
        let (end_index, _) = self.driver.read_committed_state(|driver| driver.switch.next_forward_index()).await?;
        self.run_history_query(end_index, query).await
    }

    pub(super) async fn run_history_query<T: Send + 'static>(
        &self,
        end_index: u64,
        query: impl Fn(HistoryReader) -> io::Result<T> + Send + 'static,
    ) -> ApiResult<T> {
        let permit = Arc::clone(&self.history_permits).acquire_owned().await.map_err(convert_internal_error)?;
        let directory = self.history_directory.clone();
        let task = task::spawn_blocking(move || {
            // The task outlives a client that disconnects.
            let _permit = permit;
            match query(HistoryReader::open(&directory, end_index)?) {
                // Retention deleted a segment during the query.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    query(HistoryReader::open(&directory, end_index)?)
                }
                result => result,
            }
        });
        task.await.map_err(convert_internal_error)?.map_err(convert_internal_error)
    }
}
