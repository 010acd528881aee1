//! Requests between launchers. A connection opens on demand, carries any number of requests at once, and closes when it is
//! idle, so the number of sockets follows the traffic and not the number of hosts.

use std::{
    convert::Infallible,
    sync::{LazyLock, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use sablewire_transport::{Connection, Transport};
use tokio::{
    runtime::{Builder, Runtime},
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::timeout,
};

use super::observer::ProgressReport;

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// After a partition, a new connection is faster than the next retransmission on the old one.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs all traffic between launchers. Behind a backlog of rows, a report would be late enough to look like a host's fault.
pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("hosts").enable_all().build();
    runtime.expect("the launcher can start a thread")
});

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Dedicates the connection to the barriers before time 0. It has no response.
    Join {
        host_index: usize,
    },
    FindRunId,
    ReportProgress(ProgressReport),
    FetchInvoices {
        row_indices: Vec<usize>,
    },
    ObtainInvoice {
        row_index: usize,
    },
    StoreRecords {
        host_index: usize,
        offset: u64,
        bytes: Vec<u8>,
    },
    CompleteRecords {
        host_index: usize,
        length: u64,
    },
}

/// The encoded response, or why the connection has ended.
type ResponseSender = oneshot::Sender<Result<Vec<u8>, String>>;
type Call = (Request, ResponseSender);

pub struct RemoteLauncher {
    pub name: String,
    pub address: String,
    transport: Transport,
    /// To the task of the current connection. The rows in flight bound the queue.
    calls: Mutex<Option<mpsc::UnboundedSender<Call>>>,
}

impl RemoteLauncher {
    pub fn new(name: String, address: String, transport: Transport) -> Self {
        Self { name, address, transport, calls: Mutex::default() }
    }

    pub async fn send_request<T: BorshDeserialize>(&self, request: Request, request_timeout: Duration) -> Result<T> {
        let (response_sender, response) = oneshot::channel();
        self.enqueue_call((request, response_sender));
        let bytes = timeout(request_timeout, response).await??.map_err(|reason| anyhow!(reason))?;
        Ok(borsh::from_slice(&bytes)?)
    }

    fn enqueue_call(&self, mut call: Call) {
        let mut calls = self.calls.lock().expect("no thread panics while it holds the queue");
        if let Some(sender) = &*calls {
            let Err(mpsc::error::SendError(refused_call)) = sender.send(call) else { return };
            call = refused_call;
        }
        let (sender, receiver) = mpsc::unbounded_channel();
        calls.insert(sender).send(call).expect("the receiver exists");
        RUNTIME.spawn(run_connection(self.transport.clone(), self.address.clone(), receiver));
    }
}

async fn run_connection(transport: Transport, address: String, mut calls: mpsc::UnboundedReceiver<Call>) {
    let mut pending = HashMap::default();
    let Err(error) = exchange_messages(&transport, &address, &mut calls, &mut pending).await else { return };
    calls.close();
    let queued = std::iter::from_fn(|| calls.try_recv().ok()).map(|(_, response)| response);
    for response in pending.into_values().chain(queued) {
        let _ = response.send(Err(format!("{error:#}")));
    }
}

async fn exchange_messages(
    transport: &Transport,
    address: &str,
    calls: &mut mpsc::UnboundedReceiver<Call>,
    pending: &mut HashMap<u64, ResponseSender>,
) -> Result<()> {
    let Connection { mut reader, mut writer, .. } = transport.connect(address, transport.keyring.node_id()).await?;
    writer.set_delivery_timeout(DELIVERY_TIMEOUT)?;
    let (mut request_id, mut is_closed) = (0_u64, false);
    while !(is_closed && pending.is_empty()) {
        tokio::select! {
            call = calls.recv(), if !is_closed => match call {
                // The caller has timed out during the handshake.
                Some((_, response)) if response.is_closed() => {}
                Some((request, response)) => {
                    request_id += 1;
                    pending.insert(request_id, response);
                    writer.send_value(&(request_id, request)).await?;
                }
                None => is_closed = true,
            },
            message = reader.receive_value::<(u64, Vec<u8>)>() => {
                let (id, bytes) = message?;
                let _ = pending.remove(&id).map(|response| response.send(Ok(bytes)));
            }
            () = tokio::time::sleep(IDLE_TIMEOUT) => {
                pending.retain(|_, response| !response.is_closed());
                calls.close();
            }
        }
    }
    Ok(())
}

/// Answers `first_request` and all later ones, each as soon as its future is ready. `handle_request` is called in their order.
pub async fn serve_requests<F>(
    Connection { mut reader, mut writer, .. }: Connection,
    first_request: (u64, Request),
    handle_request: impl Fn(Request) -> F,
) -> Result<Infallible>
where
    F: Future<Output = Result<Vec<u8>>> + Send + 'static,
{
    writer.set_delivery_timeout(DELIVERY_TIMEOUT)?;
    let (responses, mut response_receiver) = mpsc::unbounded_channel();
    let read_requests = async {
        let (mut tasks, mut next_request) = (JoinSet::new(), first_request);
        loop {
            let ((id, request), responses) = (next_request, responses.clone());
            let response = handle_request(request);
            tasks.spawn(async move { drop(responses.send((id, response.await))) });
            while tasks.try_join_next().is_some() {}
            next_request = reader.receive_value().await?;
        }
    };
    // It is apart from the reading, so that two full sockets cannot block each other.
    let write_responses = async {
        loop {
            let (id, bytes) = response_receiver.recv().await.context("the reader has ended")?;
            writer.send_value(&(id, bytes?)).await?;
        }
    };
    tokio::select! { result = read_requests => result, result = write_responses => result }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sablewire_proto::crypto::{Keyring, Keys};
    use sablewire_transport::bind_listener;

    use super::*;

    #[tokio::test]
    async fn requests_share_a_connection_that_closes_when_idle_and_opens_again() {
        let keys = Arc::new(Keys::from_seed(&[1; 32]));
        let transport = Transport::new(keys.clone(), keys.node_id(), 1 << 10);
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let remote = RemoteLauncher::new("a".into(), listener.local_addr().unwrap().to_string(), transport.clone());
        let serve_connection = async || {
            let mut connection = transport.accept(listener.accept().await.unwrap().0).await.unwrap();
            let first_request = connection.reader.receive_value().await.unwrap();
            let handle_request = |request| async move {
                let Request::ObtainInvoice { row_index: row_index @ 1.. } = request else {
                    return std::future::pending().await;
                };
                Ok(borsh::to_vec(&row_index)?)
            };
            serve_requests(connection, first_request, handle_request).await.unwrap_err();
        };
        let request_row = async |row_index, timeout_ms| {
            let request = Request::ObtainInvoice { row_index };
            remote.send_request::<usize>(request, Duration::from_millis(timeout_ms)).await.ok()
        };
        let responses =
            tokio::join!(request_row(0, 500), request_row(1, 60_000), request_row(2, 60_000), serve_connection());
        assert_eq!(responses, (None, Some(1), Some(2), ()));
        tokio::select! {
            response = request_row(3, 60_000) => assert_eq!(response, Some(3)),
            () = serve_connection() => panic!("the second connection has ended before its response"),
        }
    }
}
