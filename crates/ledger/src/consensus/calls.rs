//! One connection to another replica. A call does not wait for the answers to earlier ones, which arrive in order.

use std::{collections::VecDeque, time::Duration};

use anyhow::{Context, anyhow, bail};
use sablewire_transport::{Connection, Transport};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until, timeout},
};

/// Frees the connections of replicas that disappeared without closing them.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_SENT_CALL_COUNT: usize = 256;

type ResponseSender = oneshot::Sender<anyhow::Result<Vec<u8>>>;

pub(super) struct Call {
    pub request: Vec<u8>,
    pub timeout: Duration,
    pub response_sender: ResponseSender,
}

/// Connects when a call needs it. An error or a timeout ends the connection, and fails every call that was sent on it.
pub(super) async fn execute_calls(transport: Transport, address: String, mut call_receiver: mpsc::Receiver<Call>) {
    let mut is_reachable = true;
    while let Some(call) = call_receiver.recv().await {
        if call.response_sender.is_closed() {
            continue;
        }
        let mut sent_calls = VecDeque::from([(Instant::now() + call.timeout, call.response_sender)]);
        let exchange = async {
            let mut connection = timeout(call.timeout, transport.connect(&address, transport.network_id)).await??;
            connection.writer.enqueue(&call.request);
            let report_response = || {
                if !std::mem::replace(&mut is_reachable, true) {
                    tracing::info!(address, "a replica is reachable");
                }
            };
            exchange_messages(connection, &mut call_receiver, &mut sent_calls, report_response).await
        };
        let Err(error) = exchange.await else { continue };
        let Some((_, first_sender)) = sent_calls.pop_front() else { continue };
        if std::mem::take(&mut is_reachable) {
            tracing::warn!(address, %error, "a replica is unreachable");
        }
        let error = error.context(format!("replica at {address}"));
        sent_calls.into_iter().for_each(|(_, sender)| drop(sender.send(Err(anyhow!("{error:#}")))));
        let _ = first_sender.send(Err(error));
    }
}

/// Returns once the connection is idle, or no further call can arrive. `sent_calls` has the deadline of each.
async fn exchange_messages(
    Connection { mut reader, mut writer, .. }: Connection,
    call_receiver: &mut mpsc::Receiver<Call>,
    sent_calls: &mut VecDeque<(Instant, ResponseSender)>,
    mut report_response: impl FnMut(),
) -> anyhow::Result<()> {
    loop {
        let deadline = sent_calls.front().map_or(Instant::now() + IDLE_TIMEOUT / 2, |(deadline, _)| *deadline);
        tokio::select! {
            biased;
            Err(error) = writer.flush() => return Err(error.into()),
            response = reader.receive() => {
                let response = response?.to_vec();
                report_response();
                let _ = sent_calls.pop_front().context("a response has no call")?.1.send(Ok(response));
            }
            () = sleep_until(deadline) => match sent_calls.is_empty() {
                true => return Ok(()),
                false => bail!("a call has timed out"),
            },
            call = call_receiver.recv(), if sent_calls.len() < MAX_SENT_CALL_COUNT => {
                let Some(call) = call else { return Ok(()) };
                if !call.response_sender.is_closed() {
                    writer.enqueue(&call.request);
                    sent_calls.push_back((Instant::now() + call.timeout, call.response_sender));
                }
            }
        }
    }
}
