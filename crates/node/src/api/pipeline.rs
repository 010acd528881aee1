//! `POST /v1/pipeline`: starts each request line in order, and writes each result when it is ready.

use std::{pin::Pin, sync::Arc};

use bytes::Bytes;
use futures_util::FutureExt;
use sablewire_api::*;
use sablewire_http::ndjson::{LineError, LineReader, OutgoingBody, encode_line};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::{
    Api, ApiResult,
    request::{Request, parse_json, reject_argument, require_scope},
    response::{NDJSON_CONTENT_TYPE, Response, build_response},
    socket::BodyReaders,
};
use crate::{
    limits::{MAX_BODY_BYTES, MAX_PIPELINED_ITEM_COUNT, MAX_QUEUED_CALL_COUNT, MAX_UNSENT_RESULT_COUNT},
    token::Scope,
};

type LineResult = Result<Option<Vec<u8>>, LineError>;
type ResultFuture = Pin<Box<dyn Future<Output = ApiResult<PipelineResult>> + Send>>;

fn encode_response(id: Option<u64>, result: ApiResult<PipelineResult>) -> Bytes {
    encode_line(&PipelineResponse { id, result: result.unwrap_or_else(PipelineResult::Error) })
}

/// Waits for one line, and adds those that have already arrived, so that their commands share one durable write.
///
/// The connection's task hands over one HTTP chunk at a time. On a single thread, the driver would run, and write,
/// between any two of them if each were enqueued at once. See journal/load-generator.md.
async fn read_available_lines(reader: &mut LineReader) -> Vec<LineResult> {
    let (mut lines, mut byte_count) = (vec![reader.read_line().await], 0);
    while let Some(Ok(Some(line))) = lines.last() {
        byte_count += line.len();
        if lines.len() >= MAX_QUEUED_CALL_COUNT || byte_count >= MAX_BODY_BYTES {
            break;
        }
        tokio::select! {
            biased;
            line = reader.read_line() => lines.push(line),
            () = tokio::task::yield_now() => break,
        }
    }
    lines
}

impl Api {
    pub(super) async fn open_pipeline(self: Arc<Self>, request: Request, scope: Scope) -> Response {
        let token_generation = self.tokens.get_generation();
        let reader_guard = request.extensions().get::<BodyReaders>().map(|readers| readers.0.subscribe());
        let expects_continue = request.headers().contains_key(hyper::header::EXPECT);
        let mut reader = LineReader::new(request.into_body(), MAX_BODY_BYTES);
        let mut first_line = None;
        if expects_continue {
            // hyper sends `100 Continue` only if the body is polled before the response exists.
            first_line = reader.read_line().now_or_never();
            tokio::task::yield_now().await;
        }
        let (responses, response_body) = mpsc::channel(MAX_UNSENT_RESULT_COUNT);
        tokio::spawn(Arc::clone(&self.workers).distribute_task(async move {
            // Lines that have been read outlive the connection.
            tokio::select! {
                biased;
                () = self.tokens.wait_for_revocation(token_generation) => {}
                () = Arc::clone(&self).serve_pipeline(first_line, reader, responses, scope) => {}
            }
            drop(reader_guard);
        }));
        build_response(NDJSON_CONTENT_TYPE, OutgoingBody::Lines(response_body))
    }

    async fn serve_pipeline(
        self: Arc<Self>,
        first_line: Option<LineResult>,
        mut reader: LineReader,
        responses: mpsc::Sender<Bytes>,
        scope: Scope,
    ) {
        let mut lines = Vec::from_iter(first_line).into_iter();
        loop {
            let Some(line) = lines.next() else {
                lines = read_available_lines(&mut reader).await.into_iter();
                continue;
            };
            let line = match line {
                Ok(Some(line)) => line,
                Ok(None) => return,
                Err(error) => {
                    let _ = responses.send(encode_response(None, Err(reject_argument(&error)))).await;
                    match error {
                        LineError::TooLong(_) => continue,
                        LineError::Http(_) => return,
                    }
                }
            };
            // The task's budget would end after 128 commands, and the driver would run between them.
            match tokio::task::unconstrained(self.enqueue_command(&line, scope)).await {
                Ok((id, result, permit)) => {
                    let (responses, pair) = (responses.clone(), Arc::clone(&self.pair));
                    self.workers.spawn_task(async move {
                        tokio::select! {
                            // A command that writes no record waits for no acknowledgement of the standby.
                            result = pair.confirm_result(result) => {
                                drop(responses.send(encode_response(Some(id), result)).await)
                            }
                            () = responses.closed() => {}
                        }
                        drop(permit);
                    });
                }
                Err(error) => {
                    let id =
                        serde_json::from_slice::<serde_json::Value>(&line).ok().and_then(|value| value["id"].as_u64());
                    let _ = responses.send(encode_response(id, Err(error))).await;
                }
            }
        }
    }

    pub(super) async fn enqueue_command(
        &self,
        line: &[u8],
        scope: Scope,
    ) -> ApiResult<(u64, ResultFuture, OwnedSemaphorePermit)> {
        let PipelineRequest { id, command } = parse_json(line)?;
        match command {
            PipelineCommand::Pay(request) => {
                require_scope(scope, Scope::Admin)?;
                let permit = self.reserve_items(scope, 1)?;
                let payment = self.enqueue_payment(*request, true).await?;
                Ok((id, Box::pin(async { payment.await.map(PipelineResult::Payment) }), permit))
            }
            PipelineCommand::CreateInvoices(batch) => {
                let permit =
                    self.reserve_items(scope, batch.requests.len().clamp(1, MAX_INVOICE_BATCH_COUNT) as u32)?;
                let invoices = self.enqueue_invoices(batch).await?;
                Ok((id, Box::pin(async { invoices.await.map(PipelineResult::Invoices) }), permit))
            }
        }
    }

    fn reserve_items(&self, scope: Scope, item_count: u32) -> ApiResult<OwnedSemaphorePermit> {
        let permits = if scope == Scope::Admin { &self.admin_pipeline_permits } else { &self.invoice_pipeline_permits };
        Arc::clone(permits).try_acquire_many_owned(item_count).map_err(|_| {
            let message = format!("{MAX_PIPELINED_ITEM_COUNT} pipelined payments and invoices are already outstanding");
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }
}
