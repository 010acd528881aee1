//! Takes a node's claims past a relay that delays them.
//!
//! A probe follows each claim on a relayed session. The session is ordered and authenticated, so the probe's answer
//! proves that the ledger has the claim. Without that answer the claim also goes to every replica directly, in the first
//! messages of a connection of its own. The ledger applies it once.

use std::{collections::VecDeque, convert::Infallible, future::poll_fn, pin::Pin, task::Poll, time::Duration};

use sablewire_proto::{
    InstanceId,
    ledger::{DiskTokenPair, LedgerRequest, Operation, Transaction},
    proof::Signed,
};
use sablewire_transport::{Connection, Transport, TransportError};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{Replicas, backoff::Backoff, route::poll_optional};
use crate::protocol::{CLAIM_SESSION_DURATION, ClientCheckpoint, SessionRequest};

/// How long a claim waits for the answer to its probe.
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);
/// A claim cannot wait for the turn that a busy replica has assigned. Thousands of nodes have claims after a failover, so the
/// interval doubles.
const MIN_BUSY_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BUSY_RETRY_INTERVAL: Duration = Duration::from_millis(1600);
/// The node's own queries count from 0.
const FIRST_PROBE_ID: u64 = 1 << 63;

struct DirectSession {
    request_sender: mpsc::UnboundedSender<LedgerRequest>,
    task: Pin<Box<dyn Future<Output = ()> + Send>>,
}

struct UnconfirmedClaim {
    probe_id: u64,
    due_time: Instant,
    transaction: Box<Signed<Transaction>>,
}

#[derive(Default)]
pub(super) struct ClaimBypass {
    /// What shows the ledger that this process still runs the node.
    instance_id: InstanceId,
    disk_tokens: DiskTokenPair,
    probe_count: u64,
    claims: VecDeque<UnconfirmedClaim>,
    /// By replica address.
    sessions: Vec<Option<DirectSession>>,
}

impl ClaimBypass {
    /// Records a request of the node. Returns the probe that must follow it.
    pub fn observe_request(&mut self, request: &LedgerRequest, is_relayed: bool) -> Option<LedgerRequest> {
        match request {
            LedgerRequest::AcquireNode(acquisition) => {
                (self.instance_id, self.disk_tokens) = (acquisition.instance_id, acquisition.disk_tokens);
            }
            LedgerRequest::StoreDiskToken(disk_tokens) => self.disk_tokens = *disk_tokens,
            LedgerRequest::Submit(transaction)
                if is_relayed && matches!(transaction.body.operation, Operation::RegisterPreimages(_)) =>
            {
                let (probe_id, due_time) = (FIRST_PROBE_ID + self.probe_count, Instant::now() + PROBE_TIMEOUT);
                self.probe_count += 1;
                self.claims.push_back(UnconfirmedClaim { probe_id, due_time, transaction: transaction.clone() });
                return Some(LedgerRequest::QueryRegistry { request_id: probe_id, locks: Vec::new() });
            }
            _ => {}
        }
        None
    }

    /// Returns whether `request_id` is that of a probe.
    pub fn confirm_probe(&mut self, request_id: u64) -> bool {
        if let Ok(index) = self.claims.binary_search_by_key(&request_id, |claim| claim.probe_id) {
            self.claims.remove(index);
        }
        (FIRST_PROBE_ID..FIRST_PROBE_ID + self.probe_count).contains(&request_id)
    }

    pub fn drop_claims(&mut self) {
        self.claims.clear();
        self.sessions.clear();
    }

    /// Sends each claim whose probe is overdue. Cancel-safe.
    pub async fn send_overdue_claims(
        &mut self,
        Replicas { transport, addresses }: &Replicas,
        checkpoint: &ClientCheckpoint,
    ) -> Infallible {
        loop {
            let run_sessions = poll_fn(|context| {
                for session in &mut self.sessions {
                    session.take_if(|session| session.task.as_mut().poll(context).is_ready());
                }
                Poll::<Infallible>::Pending
            });
            tokio::select! {
                biased;
                never = run_sessions => return never,
                () = poll_optional(self.claims.front().map(|claim| sleep_until(claim.due_time))) => {}
            }
            let transaction = self.claims.pop_front().expect("a claim is due").transaction;
            let request = LedgerRequest::SubmitAsOwner {
                instance_id: self.instance_id,
                disk_tokens: self.disk_tokens,
                transaction,
            };
            self.sessions.resize_with(addresses.len(), || None);
            for (session, address) in self.sessions.iter_mut().zip(addresses) {
                let session = session
                    .get_or_insert_with(|| DirectSession::new(transport.clone(), address.clone(), checkpoint.clone()));
                session.request_sender.send(request.clone()).expect("the task that has the receiver is running");
            }
        }
    }
}

impl DirectSession {
    fn new(transport: Transport, address: String, checkpoint: ClientCheckpoint) -> Self {
        let (request_sender, request_receiver) = mpsc::unbounded_channel();
        let task = async move {
            if let Err(error) = send_requests(&transport, &address, &checkpoint, request_receiver).await {
                tracing::debug!(address, %error, "the direct connection for claims has ended");
            }
        };
        Self { request_sender, task: Box::pin(task) }
    }
}

async fn send_requests(
    transport: &Transport,
    address: &str,
    checkpoint: &ClientCheckpoint,
    mut request_receiver: mpsc::UnboundedReceiver<LedgerRequest>,
) -> std::io::Result<()> {
    let mut retry_interval = Backoff::new(MIN_BUSY_RETRY_INTERVAL, MAX_BUSY_RETRY_INTERVAL);
    let connect = async {
        loop {
            match transport.connect(address, transport.network_id).await {
                Err(TransportError::Busy(_)) => sleep(retry_interval.take_delay()).await,
                result => return result.map_err(std::io::Error::other),
            }
        }
    };
    let Connection { mut reader, mut writer, .. } = timeout(CLAIM_SESSION_DURATION, connect).await??;
    writer.enqueue_value(&SessionRequest::Claims);
    writer.enqueue_value(checkpoint);
    let send = async {
        while let Ok(Some(request)) = timeout(CLAIM_SESSION_DURATION, request_receiver.recv()).await {
            timeout(CLAIM_SESSION_DURATION, writer.send_value(&request)).await?.map_err(std::io::Error::other)?;
        }
        Ok(())
    };
    // The node takes its receipts from its own session, in their order with its other events.
    let discard_events = async {
        loop {
            reader.receive().await.map_err(std::io::Error::other)?;
        }
    };
    tokio::select! {
        result = send => result,
        result = discard_events => result,
    }
}
