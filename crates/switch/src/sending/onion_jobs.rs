//! Lets other threads build a busy sender's onions. Nothing here is stored: a payment whose job is lost plans again.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use sablewire_proto::{
    crypto::Keyring,
    lock::LockKind,
    onion::{BuildResult, OnionPacket},
};

use super::PlannedAttempt;
use crate::{Switch, runtime::NodeTime};

/// Beyond it the switch builds onions itself, which slows the intake of payments.
const MAX_DEFERRED_ATTEMPT_COUNT: usize = 512;
/// An older plan may have an outdated route or expiry.
const MAX_PLAN_AGE_MS: u64 = 250;

#[derive(Default)]
pub(crate) struct DeferredAttempts {
    is_enabled: bool,
    /// The payments in `queue` or in a job.
    payment_indices: BTreeSet<u64>,
    queue: VecDeque<DeferredAttempt>,
}

struct DeferredAttempt {
    payment_index: u64,
    planned_at: NodeTime,
    plan: PlannedAttempt,
}

pub struct OnionJob {
    keyring: Arc<dyn Keyring>,
    attempts: Vec<DeferredAttempt>,
}

pub struct OnionJobOutcome(Vec<(DeferredAttempt, BuildResult)>);

impl OnionJob {
    /// Depends only on the job, and may run on any thread.
    pub fn run(self) -> OnionJobOutcome {
        let requests: Vec<_> = self.attempts.iter().map(|attempt| attempt.plan.to_onion_request()).collect();
        let onions = OnionPacket::build_batch(&*self.keyring, &requests);
        OnionJobOutcome(self.attempts.into_iter().zip(onions).collect())
    }
}

impl DeferredAttempts {
    pub(super) fn contains(&self, payment_index: u64) -> bool {
        self.payment_indices.contains(&payment_index)
    }

    pub(super) fn has_room(&self) -> bool {
        self.is_enabled && self.payment_indices.len() < MAX_DEFERRED_ATTEMPT_COUNT
    }

    pub(super) fn push(&mut self, payment_index: u64, planned_at: NodeTime, plan: PlannedAttempt) {
        self.payment_indices.insert(payment_index);
        self.queue.push_back(DeferredAttempt { payment_index, planned_at, plan });
    }
}

impl Switch {
    /// While it is enabled, new attempts wait for [`Self::start_onion_job`] and [`Self::finish_onion_job`].
    pub fn enable_onion_jobs(&mut self, is_enabled: bool) {
        self.deferred_attempts.is_enabled = is_enabled;
    }

    /// Returns the number of attempts that no job has taken yet.
    pub fn count_queued_onions(&self) -> usize {
        self.deferred_attempts.queue.len()
    }

    /// Takes up to `max_attempt_count` of the attempts that await an onion. Call it after a commit.
    pub fn start_onion_job(&mut self, max_attempt_count: usize) -> Option<OnionJob> {
        let queue = Some(&mut self.deferred_attempts.queue).filter(|queue| !queue.is_empty())?;
        let attempts = queue.drain(..max_attempt_count.min(queue.len())).collect();
        Some(OnionJob { keyring: Arc::clone(&self.context.keyring), attempts })
    }

    /// Sends the job's attempts. Jobs may finish in any order.
    pub fn finish_onion_job(&mut self, outcome: OnionJobOutcome) {
        for (DeferredAttempt { payment_index: index, planned_at, plan }, onion) in outcome.0 {
            self.deferred_attempts.payment_indices.remove(&index);
            self.router.finish_attempt(index);
            if !self.check_payment_readiness(index) {
                continue;
            }
            // The payment may have ended, become the leg of a swap, or turned out to predate a data loss.
            let is_plan_valid = self.state.payments.awaits_attempt(index, LockKind::Attempt)
                && index >= self.state.recovery.lost_period().first_new_payment_index
                && self.context.now().ms_since(planned_at) <= MAX_PLAN_AGE_MS;
            // A refusal may only mean that the first channel has changed since the plan.
            if !is_plan_valid || self.offer_attempt(index, plan, onion).is_err() {
                self.start_next_attempt(index, false);
            }
        }
    }
}
