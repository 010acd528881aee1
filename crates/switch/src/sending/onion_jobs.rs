//! Lets other threads search a busy sender's routes and build its onions. Nothing here is stored: a payment whose job is lost plans again.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use sablewire_api::ForwardError;
use sablewire_proto::{
    NodeId, Scid,
    crypto::Keyring,
    lock::LockKind,
    onion::{BuildResult, OnionPacket},
};
use sablewire_routing::{PathSearch, ProposedPath};

use super::PlannedAttempt;
use crate::{Switch, runtime::NodeTime};

/// Beyond it the switch does their work itself, which slows the intake of payments.
const MAX_DEFERRED_ATTEMPT_COUNT: usize = 512;
/// An older plan may have an outdated route or expiry.
const MAX_PLAN_AGE_MS: u64 = 250;

#[derive(Default)]
pub(crate) struct DeferredAttempts {
    is_enabled: bool,
    /// The payments in a queue or in a job.
    payment_indices: BTreeSet<u64>,
    queue: VecDeque<DeferredAttempt>,
    /// Each with the index of its payment, which has no plan yet.
    searches: VecDeque<(u64, PathSearch)>,
}

/// Where the onion of a new plan is built.
pub(super) enum OnionWork {
    Immediate,
    /// In a job, unless the payment is the leg of a swap.
    Deferred,
    /// At once, unless the plan again has the `hops` of which this node has just refused the first.
    AfterRefusal {
        hops: Vec<(Scid, NodeId)>,
        refusal: (Scid, ForwardError),
    },
}

struct DeferredAttempt {
    payment_index: u64,
    planned_at: NodeTime,
    plan: PlannedAttempt,
}

pub struct OnionJob {
    keyring: Arc<dyn Keyring>,
    attempts: Vec<DeferredAttempt>,
    searches: Vec<(u64, PathSearch)>,
}

pub struct OnionJobOutcome {
    onions: Vec<(DeferredAttempt, BuildResult)>,
    paths: Vec<(u64, Option<ProposedPath>)>,
}

impl OnionJob {
    /// Depends only on the job, and may run on any thread.
    pub fn run(self) -> OnionJobOutcome {
        let requests: Vec<_> = self.attempts.iter().map(|attempt| attempt.plan.to_onion_request()).collect();
        let onions = OnionPacket::build_batch(&*self.keyring, &requests);
        OnionJobOutcome {
            onions: self.attempts.into_iter().zip(onions).collect(),
            paths: self.searches.into_iter().map(|(index, search)| (index, search.run())).collect(),
        }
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
        self.deferred_attempts.queue.len() + self.deferred_attempts.searches.len()
    }

    /// Takes up to `max_attempt_count` of the attempts that await an onion or a search. Call it after a commit.
    pub fn start_onion_job(&mut self, max_attempt_count: usize) -> Option<OnionJob> {
        let DeferredAttempts { queue, searches, .. } = &mut self.deferred_attempts;
        let attempts: Vec<_> = queue.drain(..max_attempt_count.min(queue.len())).collect();
        let searches: Vec<_> = searches.drain(..searches.len().min(max_attempt_count - attempts.len())).collect();
        (!attempts.is_empty() || !searches.is_empty()).then(|| OnionJob {
            keyring: Arc::clone(&self.context.keyring),
            attempts,
            searches,
        })
    }

    /// Leaves the route search of the payment `index` to a job, unless it needs none. Returns whether it has.
    pub(super) fn defer_search(&mut self, index: u64) -> bool {
        let Self { context, state, router, deferred_attempts, .. } = self;
        let Some(search) = state.payments.prepare_search(context, &state.links, router, index) else { return false };
        deferred_attempts.payment_indices.insert(index);
        deferred_attempts.searches.push_back((index, search));
        true
    }

    /// Sends the job's attempts. Jobs may finish in any order.
    pub fn finish_onion_job(&mut self, outcome: OnionJobOutcome) {
        for (DeferredAttempt { payment_index: index, planned_at, plan }, onion) in outcome.onions {
            self.deferred_attempts.payment_indices.remove(&index);
            self.router.finish_attempt(index);
            if !self.check_payment_readiness(index) {
                continue;
            }
            // The payment may have ended, become the leg of a swap, or turned out to predate a data loss.
            let is_plan_valid = self.state.payments.awaits_attempt(index, LockKind::Attempt)
                && index >= self.state.recovery.lost_period().first_new_payment_index
                && self.context.now().ms_since(planned_at) <= MAX_PLAN_AGE_MS;
            let hops = plan.list_hops();
            match is_plan_valid.then(|| self.offer_attempt(index, plan, onion)) {
                Some(Ok(())) => {}
                // A refusal may only mean that the first channel has changed since the plan.
                Some(Err(refusal)) => self.start_next_attempt(index, OnionWork::AfterRefusal { hops, refusal }),
                None => self.start_next_attempt(index, OnionWork::Immediate),
            }
        }
        for (index, path) in outcome.paths {
            self.deferred_attempts.payment_indices.remove(&index);
            if self.check_payment_readiness(index) {
                self.router.propose_path(path);
                self.start_next_attempt(index, OnionWork::Deferred);
                self.router.propose_path(None);
            }
        }
    }
}
