//! Handlers that read the history files. They run on blocking threads, so they do not delay forwarding.

use std::{io, sync::Arc};

use sablewire_api::*;
use sablewire_proto::Timestamp;
use tokio::task;

use super::{
    Api, ApiResult,
    request::{reject_argument, validate_page_limit},
};
use crate::{driver::Driver, explain::describe_forward, history::HistoryReader};

pub(super) fn convert_internal_error(error: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::Internal, error)
}

/// What a query needs from the switch.
#[derive(Clone, Default)]
pub(super) struct HistoryState {
    end_index: u64,
    superseded: Arc<SupersededForwards>,
}

impl HistoryState {
    pub fn new(driver: &Driver) -> Self {
        let switch = &driver.switch;
        Self { end_index: switch.next_forward_index(), superseded: Arc::clone(switch.get_superseded_forwards()) }
    }

    fn describe_event(&self, event: ForwardEvent) -> ForwardView {
        let superseded_index = self.superseded.get(&event.index).map(|failed_event| failed_event.index);
        describe_forward(event, superseded_index)
    }
}

/// Returns the start of each interval, and the end of the last.
fn list_interval_bounds(query: SeriesQuery, now: Timestamp) -> ApiResult<Vec<Timestamp>> {
    let SeriesQuery { interval_ms, interval_count, .. } = query;
    if !(1..=MAX_INTERVAL_COUNT).contains(&interval_count) {
        return Err(reject_argument(format!("interval_count {interval_count} is outside 1 to {MAX_INTERVAL_COUNT}")));
    }
    let next_multiple = (now.0 + 1).checked_next_multiple_of(interval_ms);
    let end_ms = query.end_ms.map(|end| end.0).or(next_multiple).filter(|_| interval_ms > 0);
    let compute_bound = |count| end_ms?.checked_sub(interval_ms.checked_mul(count)?).map(Timestamp);
    (0..=interval_count as u64).rev().map(compute_bound).collect::<Option<_>>().ok_or_else(|| {
        reject_argument(format!("interval_ms {interval_ms} is 0, or {interval_count} such intervals start before 1970"))
    })
}

impl Api {
    pub(super) async fn list_forwards(&self, query: ForwardQuery) -> ApiResult<Page<ForwardView>> {
        validate_page_limit(query.limit)?;
        let (state, _) = self.driver.read_committed_state(HistoryState::new).await?;
        let Page { items, next_index, warnings } =
            self.run_history_query(state.clone(), move |reader| reader.read_page(&query)).await?;
        Ok(Page { items: items.into_iter().map(|event| state.describe_event(event)).collect(), next_index, warnings })
    }

    pub(super) async fn get_fee_report(&self, range: TimeRange) -> ApiResult<FeeReport> {
        let call = self
            .driver
            .read_committed_state(|driver| (driver.switch.get_info().has_lost_data, HistoryState::new(driver)));
        let ((has_lost_data, state), _) = call.await?;
        let report = self.run_history_query(state, move |reader| reader.compute_fee_report(range)).await?;
        Ok(FeeReport { is_complete: report.is_complete && !has_lost_data, ..report })
    }

    pub(super) async fn get_fee_series(&self, query: SeriesQuery) -> ApiResult<FeeSeries> {
        let call = self.driver.read_committed_state(|driver| {
            (driver.wall_time, driver.switch.get_info().has_lost_data, HistoryState::new(driver))
        });
        let ((now, has_lost_data, state), _) = call.await?;
        let times = list_interval_bounds(query, now)?;
        let mut intervals =
            self.run_history_query(state, move |reader| reader.compute_fee_series(&times, query.outgoing_scid)).await?;
        intervals.iter_mut().for_each(|interval| interval.is_complete &= !has_lost_data);
        Ok(FeeSeries { intervals })
    }

    pub(super) async fn get_forward(&self, index: u64) -> ApiResult<ForwardView> {
        let (state, _) = self.driver.read_committed_state(HistoryState::new).await?;
        if let Some((settled_index, _)) = state.superseded.iter().find(|(_, event)| event.index == index) {
            let message = format!("forward {index} was settled after its failure, and now has index {settled_index}");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        let event = self.run_history_query(state.clone(), move |reader| reader.find_event(index)).await?;
        event
            .map(|event| state.describe_event(event))
            .ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("no retained forward has index {index}")))
    }

    pub(super) async fn run_history_query<T: Send + 'static>(
        &self,
        HistoryState { end_index, superseded }: HistoryState,
        query: impl Fn(HistoryReader) -> io::Result<T> + Send + 'static,
    ) -> ApiResult<T> {
        let permit = Arc::clone(&self.history_permits).acquire_owned().await.map_err(convert_internal_error)?;
        let directory = self.history_directory.clone();
        let task = task::spawn_blocking(move || {
            // The task outlives a client that disconnects.
            let _permit = permit;
            match query(HistoryReader::open(&directory, end_index)?.exclude_superseded(&superseded)) {
                // Retention deleted a segment during the query.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    query(HistoryReader::open(&directory, end_index)?.exclude_superseded(&superseded))
                }
                result => result,
            }
        });
        task.await.map_err(convert_internal_error)?.map_err(convert_internal_error)
    }
}
