//! Many concurrent commands over one connection.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use foldhash::HashMap;
use tokio::sync::{mpsc, oneshot};

use crate::{ClientError, connection::ConnectionPool, eager_future::poll_eagerly, failover::MemberPools};
use sablewire_api::*;
use sablewire_http::ndjson::{LineReader, MAX_BODY_BYTES, OutgoingBody, encode_line};

const REQUEST_QUEUE_CAPACITY: usize = 1024;
/// The response to an invoice batch repeats each description in the invoice's text and in its fields.
const MAX_RESPONSE_LINE_BYTES: usize = 4 * MAX_BODY_BYTES;

#[derive(Default)]
struct PendingCommands {
    next_id: u64,
    result_senders: HashMap<u64, oneshot::Sender<PipelineResult>>,
    is_closed: bool,
}

/// A full-duplex `POST /v1/pipeline` request. Clones share it, and it ends when the last clone is dropped.
/// It does not reconnect: once `is_closed`, open another.
#[derive(Clone)]
pub struct Pipeline {
    pool: Arc<ConnectionPool>,
    request_lines: mpsc::Sender<Bytes>,
    pending: Arc<Mutex<PendingCommands>>,
}

impl Pipeline {
    pub(crate) async fn open(pool: Arc<ConnectionPool>, members: Arc<MemberPools>) -> Result<Self, ClientError> {
        let (request_lines, request_body) = mpsc::channel(REQUEST_QUEUE_CAPACITY);
        let (body, connection) = pool.request_duplex("/v1/pipeline", OutgoingBody::Lines(request_body)).await?;
        let pending = Arc::default();
        let (commands, member): (Arc<Mutex<PendingCommands>>, _) = (Arc::clone(&pending), Arc::clone(&pool));
        tokio::spawn(async move {
            // hyper hands over one chunk at a time. Between two tasks, each would wait for all the runtime's other work.
            let exchange_lines = poll_eagerly(async {
                tokio::select! {
                    biased;
                    never = async { connection.await; std::future::pending::<Infallible>().await } => match never {},
                    () = dispatch_responses(LineReader::new(body, MAX_RESPONSE_LINE_BYTES), &commands) => {}
                }
            });
            tokio::select! {
                biased;
                () = exchange_lines => {}
                _ = members.wait_for_takeover(&member) => {}
            }
            *commands.lock().unwrap() = PendingCommands { is_closed: true, ..PendingCommands::default() };
        });
        Ok(Self { pool, request_lines, pending })
    }

    pub fn is_closed(&self) -> bool {
        self.request_lines.is_closed() || self.pending.lock().unwrap().is_closed
    }

    /// Waits for the result as [`crate::Client::pay`] does.
    pub async fn pay(&self, request: PaymentRequest) -> Result<PaymentView, ClientError> {
        match self.execute_command(PipelineCommand::Pay(Box::new(request))).await? {
            PipelineResult::Payment(payment) => Ok(payment),
            result => Err(convert_unexpected_result(result)),
        }
    }

    pub async fn create_invoices(&self, batch: InvoiceBatchRequest) -> Result<Vec<CreatedInvoice>, ClientError> {
        match self.execute_command(PipelineCommand::CreateInvoices(batch)).await? {
            PipelineResult::Invoices(invoices) => Ok(invoices),
            result => Err(convert_unexpected_result(result)),
        }
    }

    async fn execute_command(&self, command: PipelineCommand) -> Result<PipelineResult, ClientError> {
        let permit = self.request_lines.reserve().await;
        let (result_sender, result) = oneshot::channel();
        let (permit, id) = {
            let mut pending = self.pending.lock().unwrap();
            let (Ok(permit), false) = (permit, pending.is_closed) else {
                return Err(self.pool.describe_connect_error("the pipeline is closed"));
            };
            let id = pending.next_id;
            pending.next_id += 1;
            pending.result_senders.insert(id, result_sender);
            (permit, id)
        };
        permit.send(encode_line(&PipelineRequest { id, command }));
        result.await.map_err(|_| ClientError::Interrupted("the pipeline closed".to_owned()))
    }
}

async fn dispatch_responses(mut reader: LineReader, pending: &Mutex<PendingCommands>) {
    while let Ok(Some(line)) = reader.read_line().await
        && let Ok(PipelineResponse { id: Some(id), result }) = serde_json::from_slice(&line)
    {
        let result_sender = pending.lock().unwrap().result_senders.remove(&id);
        if let Some(result_sender) = result_sender {
            let _ = result_sender.send(result);
        }
    }
}

fn convert_unexpected_result(result: PipelineResult) -> ClientError {
    match result {
        PipelineResult::Error(error) => error.into(),
        _ => ClientError::MalformedResponse(serde::de::Error::custom("the result does not match the command")),
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        task::unconstrained,
    };

    use super::*;

    #[tokio::test]
    async fn command_beyond_the_queue_limit_waits() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = crate::Client::new(listener.local_addr().unwrap(), "");
        let accept_pipeline = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.read_u8().await.unwrap();
            stream.write_all(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n").await.unwrap();
            stream
        };
        let (pipeline, _stream) = tokio::join!(client.open_pipeline(), accept_pipeline);
        let pipeline = pipeline.unwrap();
        let batch = InvoiceBatchRequest { requests: Vec::new(), omit_text: true };
        let create_command = |_| Box::pin(unconstrained(pipeline.create_invoices(batch.clone())));
        let mut commands: Vec<_> = (0..=REQUEST_QUEUE_CAPACITY).map(create_command).collect();
        // Never yields, so the connection's task sends nothing meanwhile.
        let mut count_enqueued_commands = || {
            let mut context = Context::from_waker(Waker::noop());
            assert!(commands.iter_mut().all(|command| command.as_mut().poll(&mut context).is_pending()));
            pipeline.pending.lock().unwrap().result_senders.len()
        };
        assert_eq!(count_enqueued_commands(), REQUEST_QUEUE_CAPACITY);
        // The queue is fair, so the waiting command obtains its entry first.
        drop(pipeline.request_lines.reserve().await.unwrap());
        assert_eq!(count_enqueued_commands(), REQUEST_QUEUE_CAPACITY + 1);
    }
}
