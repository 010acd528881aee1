//! The batches of requests that wait for the sequencer's thread, or for the pool that makes and verifies signatures.

use std::sync::Arc;

use sablewire_ledger_core::{ConnectionId, LedgerService, SignatureResult, SignatureTask};
use sablewire_proto::{
    crypto::Keyring,
    ledger::{LedgerRequest, Operation},
};
use tokio::{sync::oneshot, task::JoinSet};

use super::fair_queue::FairQueue;

/// Identities without funds cost nothing to create, so each gets this much less than a funded one.
const UNFUNDED_COST_FACTOR: u64 = 64;
/// Keeps the pool busy while the sequencer's thread applies a block.
const RUNNING_BATCHES_PER_THREAD: usize = 4;

pub(super) struct Batch {
    pub connection_id: ConnectionId,
    pub requests: Vec<LedgerRequest>,
    pub done_sender: oneshot::Sender<()>,
    /// One for each request, or none if the batch has not been in the pool.
    pub results: Vec<SignatureResult>,
    cost: u64,
}

pub(super) struct RequestQueue {
    keyring: Arc<dyn Keyring>,
    ready_batches: FairQueue<Batch>,
    unsigned_batches: FairQueue<(Batch, Vec<Option<SignatureTask>>)>,
    running_batches: JoinSet<Batch>,
}

pub(super) fn count_pool_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |core_count| (core_count.get() / 2).clamp(1, 8))
}

/// Returns about the microseconds that `request` takes.
fn estimate_cost(request: &LedgerRequest) -> u64 {
    match request {
        LedgerRequest::Submit(transaction) | LedgerRequest::SubmitAsOwner { transaction, .. } => {
            match &transaction.body.operation {
                Operation::RegisterPreimages(claims) => 4 + claims.len() as u64,
                Operation::ForceClose { .. } => 256,
                _ => 16,
            }
        }
        LedgerRequest::QueryRegistry { locks, .. } => 16 + locks.len() as u64,
        LedgerRequest::QueryPayout { lock_hashes, .. } => 16 + lock_hashes.len() as u64,
        LedgerRequest::Heartbeat { .. } => 4,
        _ => 64,
    }
}

impl RequestQueue {
    pub fn new(keyring: Arc<dyn Keyring>) -> Self {
        Self {
            keyring,
            ready_batches: FairQueue::new(),
            unsigned_batches: FairQueue::new(),
            running_batches: JoinSet::new(),
        }
    }

    pub fn has_ready_batch(&self) -> bool {
        !self.ready_batches.is_empty()
    }

    pub fn push_batch(
        &mut self,
        connection_id: ConnectionId,
        requests: Vec<LedgerRequest>,
        done_sender: oneshot::Sender<()>,
        is_funded: bool,
    ) {
        let cost = requests.iter().map(estimate_cost).sum::<u64>() * if is_funded { 1 } else { UNFUNDED_COST_FACTOR };
        self.ready_batches.push(cost, Batch { connection_id, requests, done_sender, results: Vec::new(), cost });
    }

    /// Takes the next batch. Returns it unless it first goes to the pool.
    pub fn take_batch(&mut self, service: &LedgerService) -> Option<Batch> {
        let batch = self.ready_batches.pop()?;
        if !batch.results.is_empty() {
            return Some(batch);
        }
        let tasks: Vec<_> =
            batch.requests.iter().map(|request| service.prepare_request(batch.connection_id, request)).collect();
        if tasks.iter().all(Option::is_none) {
            return Some(batch);
        }
        self.unsigned_batches.push(batch.cost, (batch, tasks));
        None
    }

    /// Collects the pool's results, and gives it further batches.
    pub fn poll_pool(&mut self, thread_count: usize) -> anyhow::Result<()> {
        while let Some(result) = self.running_batches.try_join_next() {
            self.ready_batches.push(0, result?);
        }
        while self.running_batches.len() < thread_count * RUNNING_BATCHES_PER_THREAD
            && let Some((mut batch, tasks)) = self.unsigned_batches.pop()
        {
            let keyring = self.keyring.clone();
            self.running_batches.spawn_blocking(move || {
                let execute_task = |(task, request): (Option<SignatureTask>, _)| {
                    task.map(|task| task.execute(request, &*keyring)).unwrap_or_default()
                };
                batch.results = tasks.into_iter().zip(&batch.requests).map(execute_task).collect();
                batch
            });
        }
        Ok(())
    }

    /// Returns once a batch has come back from the pool. Cancel-safe.
    pub async fn wait_for_pool(&mut self) -> anyhow::Result<()> {
        let Some(result) = self.running_batches.join_next().await else { return std::future::pending().await };
        self.ready_batches.push(0, result?);
        Ok(())
    }
}
