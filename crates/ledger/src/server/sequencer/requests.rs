//! The batches of requests that wait for the sequencer's thread, or for the pool that makes and verifies signatures.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use sablewire_ledger_core::{ConnectionId, LedgerService, LedgerState, SignatureResult, SignatureTask};
use sablewire_proto::{
    NodeId,
    crypto::Keyring,
    ledger::{LedgerRequest, Operation},
};
use tokio::{sync::oneshot, task::JoinSet};

use super::fair_queue::FairQueue;

/// Paid claims, and other requests within the allowance, get this much more of the thread than the rest. So does that
/// rest than the requests of an unfunded identity, which costs nothing to create.
const PRIORITY_FACTOR: u64 = 64;
/// A funded connection's allowance is 100 µs a second, and accumulates for this long. It covers a node's heartbeats and
/// occasional queries, which its claims must not wait for.
const ALLOWANCE_PERIOD: Duration = Duration::from_secs(10);
const ALLOWANCE_TIME_PER_US: Duration = Duration::from_millis(10);
/// Keeps the pool busy while the sequencer's thread applies a block.
const RUNNING_BATCHES_PER_THREAD: usize = 4;

struct Priority {
    node_id: NodeId,
    /// Most claims of the connection's last batch with claims have not entered a block.
    has_unpaid_claims: bool,
    /// When the allowance is full again.
    refill_time: Instant,
}

struct Batch {
    connection_id: ConnectionId,
    requests: Vec<LedgerRequest>,
    done_sender: oneshot::Sender<()>,
    /// One for each request, or none if the batch has not been in the pool.
    results: Vec<SignatureResult>,
    cost: u64,
    /// It starts a session, and has the highest priority.
    is_setup: bool,
}

pub(super) struct RequestQueue {
    keyring: Arc<dyn Keyring>,
    priorities: HashMap<ConnectionId, Priority>,
    ready_batches: FairQueue<Batch>,
    unsigned_batches: FairQueue<(Batch, Vec<Option<SignatureTask>>)>,
    running_batches: JoinSet<Batch>,
    /// The batches in `ready_batches` that have `is_setup`.
    pub setup_count: usize,
}

pub(super) fn count_pool_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |core_count| (core_count.get() / 2).clamp(1, 8))
}

fn find_operation(request: &LedgerRequest) -> Option<&Operation> {
    match request {
        LedgerRequest::Submit(transaction) | LedgerRequest::SubmitAsOwner { transaction, .. } => {
            Some(&transaction.body.operation)
        }
        _ => None,
    }
}

/// Returns `None` unless `request` is a registration. One without claims counts as one unpaid claim.
fn count_claims(request: &LedgerRequest) -> Option<usize> {
    let Operation::RegisterPreimages(claims) = find_operation(request)? else { return None };
    Some(claims.len().max(1))
}

fn estimate_duration_us(request: &LedgerRequest) -> u32 {
    let duration_us = match (request, find_operation(request)) {
        (_, Some(Operation::RegisterPreimages(claims))) => 4 + claims.len(),
        (_, Some(Operation::ForceClose { .. } | Operation::WatchtowerResponse { .. })) => 256,
        (_, Some(_)) => 16,
        (LedgerRequest::QueryRegistry { locks, .. }, _) => 16 + locks.len(),
        (LedgerRequest::QueryPayout { lock_hashes, .. }, _) => 16 + lock_hashes.len(),
        (LedgerRequest::Heartbeat { .. }, _) => 4,
        _ => 64,
    };
    duration_us as u32
}

impl Priority {
    /// Returns the cost of `request` in the queues.
    fn charge_request(&mut self, request: &LedgerRequest, is_funded: bool, now: Instant) -> u64 {
        let duration_us = estimate_duration_us(request);
        let refill_time = self.refill_time.max(now) + ALLOWANCE_TIME_PER_US * duration_us;
        let factor = if !is_funded {
            PRIORITY_FACTOR * PRIORITY_FACTOR
        } else if count_claims(request).is_some() && !self.has_unpaid_claims {
            1
        } else if refill_time <= now + ALLOWANCE_PERIOD {
            self.refill_time = refill_time;
            1
        } else {
            PRIORITY_FACTOR
        };
        u64::from(duration_us) * factor
    }
}

impl RequestQueue {
    pub fn new(keyring: Arc<dyn Keyring>) -> Self {
        Self {
            keyring,
            priorities: HashMap::new(),
            ready_batches: FairQueue::new(),
            unsigned_batches: FairQueue::new(),
            running_batches: JoinSet::new(),
            setup_count: 0,
        }
    }

    pub fn has_ready_batch(&self) -> bool {
        !self.ready_batches.is_empty()
    }

    pub fn add_connection(&mut self, connection_id: ConnectionId, node_id: NodeId) {
        self.priorities
            .insert(connection_id, Priority { node_id, has_unpaid_claims: false, refill_time: Instant::now() });
    }

    pub fn remove_connection(&mut self, connection_id: ConnectionId) {
        self.priorities.remove(&connection_id);
    }

    pub fn push_batch(
        &mut self,
        state: &LedgerState,
        connection_id: ConnectionId,
        requests: Vec<LedgerRequest>,
        done_sender: oneshot::Sender<()>,
    ) {
        let Some(priority) = self.priorities.get_mut(&connection_id) else { return };
        // A node can get its first channel during a session.
        let (is_funded, now) = (state.is_funded(&priority.node_id), Instant::now());
        let cost = requests.iter().map(|request| priority.charge_request(request, is_funded, now)).sum();
        let is_setup = cost <= requests.iter().map(|request| u64::from(estimate_duration_us(request))).sum::<u64>()
            && matches!(
                requests.last(),
                Some(
                    LedgerRequest::AcquireNode(_) | LedgerRequest::Subscribe { .. } | LedgerRequest::Resubscribe { .. }
                )
            );
        self.setup_count += usize::from(is_setup);
        let batch = Batch { connection_id, requests, done_sender, results: Vec::new(), cost, is_setup };
        self.ready_batches.push(connection_id, cost, batch);
    }

    /// Handles the next batch, unless it first goes to the pool. Returns its connection and `done_sender`.
    pub fn serve_batch(&mut self, service: &mut LedgerService) -> Option<(ConnectionId, oneshot::Sender<()>)> {
        let Batch { connection_id, requests, done_sender, results, .. } = self.take_batch(service)?;
        let claim_count: usize = requests.iter().filter_map(count_claims).sum();
        let (mut results, queued_count) = (results.into_iter(), service.queued_claim_count());
        for request in requests {
            service.handle_prepared_request(connection_id, request, results.next().unwrap_or_default());
        }
        if let Some(priority) = self.priorities.get_mut(&connection_id).filter(|_| claim_count > 0) {
            priority.has_unpaid_claims = 2 * (service.queued_claim_count() - queued_count) < claim_count;
        }
        Some((connection_id, done_sender))
    }

    fn take_batch(&mut self, service: &LedgerService) -> Option<Batch> {
        let mut batch = self.ready_batches.pop()?;
        self.setup_count -= usize::from(std::mem::take(&mut batch.is_setup));
        if !batch.results.is_empty() {
            return Some(batch);
        }
        let tasks: Vec<_> =
            batch.requests.iter().map(|request| service.prepare_request(batch.connection_id, request)).collect();
        if tasks.iter().all(Option::is_none) {
            return Some(batch);
        }
        self.unsigned_batches.push(batch.connection_id, batch.cost, (batch, tasks));
        None
    }

    /// Collects the pool's results, and gives it further batches.
    pub fn poll_pool(&mut self, thread_count: usize) -> anyhow::Result<()> {
        while let Some(result) = self.running_batches.try_join_next() {
            self.resume_batch(result?);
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
        self.resume_batch(result?);
        Ok(())
    }

    /// The cost of `batch` has been charged before it went to the pool.
    fn resume_batch(&mut self, batch: Batch) {
        self.ready_batches.push(batch.connection_id, 0, batch);
    }
}

#[cfg(test)]
mod tests {
    use sablewire_ledger_core::Block;
    use sablewire_proto::{
        Msat, Preimage, Tick,
        crypto::Keys,
        ledger::{Claim, Genesis, GenesisAccount, Transaction},
        lock::Opening,
        proof::Signed,
    };

    use super::*;

    #[test]
    fn free_requests_have_priority_only_within_the_allowance() {
        let (now, request) = (Instant::now(), LedgerRequest::QueryRegistry { request_id: 0, locks: Vec::new() });
        let mut priority = Priority { node_id: NodeId([0; 32]), has_unpaid_claims: false, refill_time: now };
        for (elapsed_ms, expected_count) in [(0, 1000 / 16), (1600, 10)] {
            let costs = std::iter::repeat_with(|| {
                priority.charge_request(&request, true, now + Duration::from_millis(elapsed_ms))
            });
            assert_eq!(costs.take_while(|cost| *cost == 16).count(), expected_count);
        }
    }

    #[test]
    fn claim_of_a_node_that_was_funded_after_it_connected_passes_unfunded_requests() {
        let accounts = vec![GenesisAccount { node_id: NodeId([0; 32]), balance_msat: Msat(1 << 30) }];
        let state = LedgerState::from_genesis(&Genesis { accounts, ..Genesis::default() }, Default::default());
        let keyring = Arc::new(Keys::from_seed(&[0; 32]));
        let (mut service, mut queue) =
            (LedgerService::new(state.unwrap(), keyring.clone()), RequestQueue::new(keyring));
        for index in [1, 2] {
            service.open_connection(ConnectionId(index.into()), NodeId([index; 32]));
            queue.add_connection(ConnectionId(index.into()), NodeId([index; 32]));
        }
        let operation = Operation::Transfer { payee: NodeId([1; 32]), amount: Msat(1 << 20) };
        let transactions = vec![Transaction { author: NodeId([0; 32]), nonce: 0, operation }];
        service.apply_block(&Block { transactions, ..Block::default() });

        let heartbeat = LedgerRequest::Heartbeat { sent_at: Default::default(), graph_version: 0 };
        queue.push_batch(service.state(), ConnectionId(2), vec![heartbeat], oneshot::channel().0);
        let claims = vec![Claim { opening: Opening::plain(Preimage([1; 32])), deadline: Tick(9) }];
        let transaction =
            Transaction { author: NodeId([1; 32]), nonce: 0, operation: Operation::RegisterPreimages(claims) };
        let request = LedgerRequest::Submit(Box::new(Signed::without_signature(transaction)));
        queue.push_batch(service.state(), ConnectionId(1), vec![request], oneshot::channel().0);
        assert_eq!(queue.serve_batch(&mut service).unwrap().0, ConnectionId(1));
    }

    #[test]
    fn large_batch_of_new_claims_passes_the_small_batches_of_duplicates_and_of_unfunded_identities() {
        const HONEST_INDEX: u8 = 0;
        let is_funded = |index: &u8| index.is_multiple_of(2);
        let accounts = (0..20)
            .filter(is_funded)
            .map(|index| GenesisAccount { node_id: NodeId([index; 32]), balance_msat: Msat(1 << 30) });
        let state = LedgerState::from_genesis(
            &Genesis { accounts: accounts.collect(), ..Genesis::default() },
            Default::default(),
        )
        .unwrap();
        let keyring = Arc::new(Keys::from_seed(&[0; 32]));
        let (mut service, mut queue) = (LedgerService::new(state.clone(), keyring.clone()), RequestQueue::new(keyring));
        let push_claims = |queue: &mut RequestQueue, index: u8, preimages: std::ops::Range<u8>| {
            let claims =
                preimages.map(|byte| Claim { opening: Opening::plain(Preimage([byte; 32])), deadline: Tick(9) });
            let operation = Operation::RegisterPreimages(claims.collect());
            let transaction = Transaction { author: NodeId([index; 32]), nonce: rand::random(), operation };
            let request = LedgerRequest::Submit(Box::new(Signed::without_signature(transaction)));
            queue.push_batch(&state, ConnectionId(index.into()), vec![request], oneshot::channel().0);
        };
        for index in 0..20 {
            service.open_connection(ConnectionId(index.into()), NodeId([index; 32]));
            queue.add_connection(ConnectionId(index.into()), NodeId([index; 32]));
        }
        for _ in 0..2 {
            (1..20).for_each(|index| push_claims(&mut queue, index, 0..1));
            while queue.serve_batch(&mut service).is_some() {}
        }
        queue
            .priorities
            .values_mut()
            .for_each(|priority| priority.refill_time = Instant::now() + 100 * ALLOWANCE_PERIOD);
        (1..20).for_each(|index| push_claims(&mut queue, index, 0..1));
        push_claims(&mut queue, HONEST_INDEX, 1..129);
        assert_eq!(queue.serve_batch(&mut service).unwrap().0, ConnectionId(HONEST_INDEX.into()));
        assert_eq!(service.queued_claim_count(), 129);
    }
}
