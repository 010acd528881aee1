//! `GET /v1/events`.

use std::io;

use bytes::Bytes;
use sablewire_api::{Event, EventKind};
use sablewire_http::ndjson::{OutgoingBody, encode_line};
use schemars::JsonSchema;
use serde::Deserialize;
use tokio::sync::{mpsc, watch};

use super::{
    Api, ApiResult,
    response::{NDJSON_CONTENT_TYPE, Response, build_response},
};
use crate::{events::EventBuffer, limits::MAX_UNSENT_EVENT_COUNT};

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EventQuery {
    /// That of the last event that was handled.
    cursor: Option<u64>,
}

impl Api {
    pub(super) async fn stream_events(&self, query: EventQuery) -> ApiResult<Response> {
        let buffer = self.driver.call(|driver| Ok(driver.subscribe_to_events())).await?;
        Ok(build_response(NDJSON_CONTENT_TYPE, OutgoingBody::Streamed(spawn_event_stream(buffer, query.cursor))))
    }
}

/// Returns the lines of the events after `cursor`, or after the newest event. The task ends when they are dropped.
fn spawn_event_stream(
    mut buffer: watch::Receiver<EventBuffer>,
    cursor: Option<u64>,
) -> mpsc::Receiver<io::Result<Bytes>> {
    let mut cursor = cursor.unwrap_or_else(|| buffer.borrow().last_cursor());
    let (lines, body) = mpsc::channel(MAX_UNSENT_EVENT_COUNT);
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
    body
}

#[cfg(test)]
mod tests {
    use sablewire_proto::Timestamp;

    use super::*;
    use crate::{events::EventPublisher, limits::MAX_EVENT_COUNT};

    #[tokio::test]
    async fn unread_stream_stops_at_its_limit_and_resumes_with_a_gap() {
        let mut publisher = EventPublisher::default();
        let mut lines = spawn_event_stream(publisher.subscribe(Timestamp(1)), None);
        for _ in 0..2 * MAX_UNSENT_EVENT_COUNT + MAX_EVENT_COUNT {
            publisher.publish(|| EventKind::Warning { message: String::new() });
            tokio::task::yield_now().await;
        }
        assert_eq!(lines.len(), MAX_UNSENT_EVENT_COUNT);
        // The blocked task holds one more line.
        for expected_gap in [false; MAX_UNSENT_EVENT_COUNT + 1].into_iter().chain([true, false]) {
            let event: Event = serde_json::from_slice(&lines.recv().await.unwrap().unwrap()).unwrap();
            assert_eq!(event.kind == EventKind::Gap {}, expected_gap, "{event:?}");
        }
    }
}
