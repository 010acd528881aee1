//! Handlers for the node as a whole.

use std::time::Duration;

use sablewire_client::{
    ndjson::{OutgoingBody, encode_line},
    types::*,
};
use serde::Deserialize;
use tokio::sync::mpsc;

use super::{
    Api, ApiResult,
    response::{NDJSON_CONTENT_TYPE, Response, build_response},
};

/// Lets the response to a stop request reach its socket.
const STOP_DELAY: Duration = Duration::from_millis(200);
const EVENT_QUEUE_CAPACITY: usize = 32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EventQuery {
    cursor: Option<u64>,
}

impl Api {
    pub(super) async fn get_info(&self) -> ApiResult<NodeInfo> {
        self.driver.call(|driver| Ok(driver.switch.get_info())).await
    }

    pub(super) async fn set_draining(&self, request: DrainRequest) -> ApiResult<NodeInfo> {
        let call = self.driver.call(move |driver| {
            driver.switch.set_draining(request.is_draining);
            Ok(driver.switch.get_info())
        });
        call.await
    }

    pub(super) async fn stop_node(&self) -> ApiResult<NodeInfo> {
        let info = self.set_draining(DrainRequest { is_draining: true }).await?;
        tracing::info!("stopping on request");
        let driver = self.driver.clone();
        tokio::spawn(async move {
            tokio::time::sleep(STOP_DELAY).await;
            drop(driver.enqueue_call(|driver| driver.is_stopping = true).await);
        });
        Ok(info)
    }

    pub(super) async fn set_isolated(&self, isolation: Isolation) -> ApiResult<Isolation> {
        if !self.is_fault_injection_enabled {
            return Err(ApiError::new(ErrorCode::PermissionDenied, "testing.enable_fault_injection is false"));
        }
        let call = self.driver.call(move |driver| {
            driver.set_isolated(isolation.is_isolated);
            Ok(isolation)
        });
        call.await
    }

    pub(super) async fn stream_events(&self, query: EventQuery) -> ApiResult<Response> {
        let mut buffer = self.driver.call(|driver| Ok(driver.subscribe_to_events())).await?;
        let mut cursor = query.cursor.unwrap_or_else(|| buffer.borrow().last_cursor());
        let (lines, body) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        tokio::spawn(async move {
            let mut next_event = Some(Event { cursor, kind: EventKind::Subscribed {} });
            while !lines.is_closed() {
                match next_event {
                    Some(event) => {
                        cursor = event.cursor;
                        let _ = lines.send(Ok(encode_line(&event))).await;
                    }
                    None => tokio::select! {
                        Ok(()) = buffer.changed() => {}
                        () = lines.closed() => {}
                    },
                }
                next_event = buffer.borrow_and_update().get_event_after(cursor);
            }
        });
        Ok(build_response(NDJSON_CONTENT_TYPE, OutgoingBody::Streamed(body)))
    }
}
