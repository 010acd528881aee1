//! Lets other threads search a busy sender's routes and build its onions. See journal/busy-sender.md.
//!
//! The switch then does a bounded amount of work for each attempt, however far the jobs fall behind. Nothing here is stored:
//! a payment whose job is lost plans again.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashSet;
use sablewire_api::ForwardError;
use sablewire_proto::{
    NodeId, Scid, Timestamp,
    crypto::Keyring,
    lock::LockKind,
    onion::{BuildResult, OnionPacket},
};
use sablewire_routing::{RouterCopy, SearchLog};

use super::{PlannedAttempt, payments::list_first_hops, planning_load::PlanningLoad};
use crate::{Switch, runtime::NodeTime};

/// With this many attempts in fast jobs or waiting for one, the node should accept no further payments.
const MAX_BACKLOG_COUNT: usize = 512;
/// An older plan may have an outdated route or expiry. The limit doubles each time that a payment exceeds it.
const MAX_PLAN_AGE_MS: u64 = 250;
/// A slow search that has not started in this time is skipped.
const MAX_SLOW_WAIT_MS: u64 = 2000;
/// In a smaller graph, a search costs less than deferring it.
const MIN_DEFERRING_NODE_COUNT: u32 = 256;

/// When attempts wait for [`Switch::start_payment_job`] and [`Switch::finish_payment_job`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum JobMode {
    #[default]
    Never,
    /// While planning would take a considerable share of the switch's time.
    UnderLoad,
    Always,
}

/// Run the kinds on separate threads, so that few expensive payments do not delay the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum JobKind {
    /// Onions, and the searches for single routes.
    Fast,
    /// Splits, and the searches under several limits.
    Slow,
}

#[derive(Default)]
pub(crate) struct DeferredAttempts {
    mode: JobMode,
    load: PlanningLoad,
    /// The payments in a queue or in a job.
    payment_indices: HashSet<u64>,
    onions: VecDeque<DeferredOnion>,
    searches: VecDeque<DeferredSearch>,
    /// The newest runs first, so that in an overload some still finish in time.
    slow_searches: VecDeque<DeferredSearch>,
    /// In `slow_searches` or in a job.
    slow_search_count: usize,
}

/// What the jobs have done so far for the next attempt of a payment.
#[derive(Default)]
pub(super) struct AttemptProgress {
    pub searches: SearchLog,
    pub refusal: Option<Box<Refusal>>,
    outdated_plan_count: u32,
}

/// This node's refusal of the first hop of a plan. It may only mean that the channel has changed since the plan.
pub(super) struct Refusal {
    pub hops: Vec<(Scid, NodeId)>,
    pub scid: Scid,
    pub error: ForwardError,
}

struct DeferredOnion {
    payment_index: u64,
    planned_at: NodeTime,
    plan: PlannedAttempt,
    has_been_refused: bool,
    outdated_plan_count: u32,
}

struct DeferredSearch {
    payment_index: u64,
    queued_at: NodeTime,
    progress: AttemptProgress,
}

pub struct PaymentJob {
    kind: JobKind,
    keyring: Arc<dyn Keyring>,
    onions: Vec<DeferredOnion>,
    router: Option<Arc<RouterCopy>>,
    searches: Vec<DeferredSearch>,
}

pub struct PaymentJobOutcome {
    pub kind: JobKind,
    onions: Vec<(DeferredOnion, BuildResult)>,
    searches: Vec<DeferredSearch>,
}

impl PaymentJob {
    /// Depends only on the job, and may run on any thread.
    pub fn run(mut self) -> PaymentJobOutcome {
        let requests: Vec<_> = self.onions.iter().map(|onion| onion.plan.to_onion_request()).collect();
        let packets = OnionPacket::build_batch(&*self.keyring, &requests);
        if let Some(router) = self.router {
            router.run_searches(self.searches.iter_mut().map(|search| &mut search.progress.searches));
        }
        let onions = self.onions.into_iter().zip(packets).collect();
        PaymentJobOutcome { kind: self.kind, onions, searches: self.searches }
    }
}

impl DeferredAttempts {
    pub(super) fn contains(&self, payment_index: u64) -> bool {
        !self.payment_indices.is_empty() && self.payment_indices.contains(&payment_index)
    }

    pub(super) fn push_onion(&mut self, index: u64, now: NodeTime, plan: PlannedAttempt, progress: &AttemptProgress) {
        self.payment_indices.insert(index);
        self.onions.push_back(DeferredOnion {
            payment_index: index,
            planned_at: now,
            plan,
            has_been_refused: progress.refusal.is_some(),
            outdated_plan_count: progress.outdated_plan_count,
        });
    }

    /// Queues the pending search of `progress`. Without one it returns `progress`.
    pub(super) fn push_search(
        &mut self,
        index: u64,
        now: NodeTime,
        progress: AttemptProgress,
    ) -> Option<AttemptProgress> {
        let Some(is_slow) = progress.searches.is_pending_search_slow() else { return Some(progress) };
        self.payment_indices.insert(index);
        self.slow_search_count += usize::from(is_slow);
        let queue = if is_slow { &mut self.slow_searches } else { &mut self.searches };
        queue.push_back(DeferredSearch { payment_index: index, queued_at: now, progress });
        None
    }
}

impl Switch {
    pub fn set_job_mode(&mut self, mode: JobMode) {
        self.deferred_attempts.mode = mode;
    }

    /// Counts the planning of an attempt. Returns its initial progress if it should use jobs.
    pub(super) fn choose_jobs(&mut self) -> Option<AttemptProgress> {
        let Self { context, router, deferred_attempts: DeferredAttempts { mode, load, slow_search_count, .. }, .. } =
            self;
        let uses_jobs = match mode {
            JobMode::UnderLoad => {
                load.record_attempt(context.now(), router.take_search_counts(), router.graph.node_count())
                    || *slow_search_count > 0
            }
            mode => *mode == JobMode::Always,
        };
        uses_jobs.then(AttemptProgress::default)
    }

    pub(super) fn defers_searches(&self) -> bool {
        self.deferred_attempts.mode == JobMode::Always || self.router.graph.node_count() >= MIN_DEFERRING_NODE_COUNT
    }

    /// Returns the number of attempts that wait for a job of `kind`.
    pub fn count_queued_attempts(&self, kind: JobKind) -> usize {
        let DeferredAttempts { onions, searches, slow_searches, .. } = &self.deferred_attempts;
        if kind == JobKind::Fast { onions.len() + searches.len() } else { slow_searches.len() }
    }

    /// Returns whether a new payment would only wait for the jobs. One of them then runs, or can start.
    pub fn has_job_backlog(&self) -> bool {
        self.deferred_attempts.payment_indices.len() - self.deferred_attempts.slow_search_count >= MAX_BACKLOG_COUNT
    }

    /// Takes up to `max_attempt_count` of the attempts that wait for a job of `kind`. Call it after a commit.
    pub fn start_payment_job(&mut self, kind: JobKind, max_attempt_count: usize) -> Option<PaymentJob> {
        let Self { context, state, router, deferred_attempts: queues, .. } = self;
        let (mut onions, mut searches) = (Vec::new(), Vec::new());
        if kind == JobKind::Fast {
            onions.extend(queues.onions.drain(..queues.onions.len().min(max_attempt_count)));
            searches.extend(queues.searches.drain(..queues.searches.len().min(max_attempt_count - onions.len())));
        } else {
            searches.extend(queues.slow_searches.drain(queues.slow_searches.len().saturating_sub(max_attempt_count)..));
        }
        let router = (!searches.is_empty())
            .then(|| router.copy_for_searches(Timestamp(context.now().0), || list_first_hops(context, &state.links)));
        (!onions.is_empty() || !searches.is_empty()).then(|| PaymentJob {
            kind,
            keyring: Arc::clone(&context.keyring),
            onions,
            router,
            searches,
        })
    }

    /// Continues the job's attempts. Jobs may finish in any order.
    pub fn finish_payment_job(&mut self, outcome: PaymentJobOutcome) {
        let PaymentJobOutcome { kind, onions, mut searches } = outcome;
        onions.into_iter().for_each(|(onion, packet)| self.finish_onion(onion, packet));
        let (now, queues) = (self.context.now(), &mut self.deferred_attempts);
        if kind == JobKind::Slow {
            let is_overdue = |search: &DeferredSearch| now.ms_since(search.queued_at) >= MAX_SLOW_WAIT_MS;
            let overdue_count = queues.slow_searches.partition_point(is_overdue);
            for mut search in queues.slow_searches.drain(..overdue_count) {
                search.progress.searches.skip_search();
                searches.push(search);
            }
            queues.slow_search_count -= searches.len();
        }
        for DeferredSearch { payment_index: index, progress, .. } in searches {
            self.deferred_attempts.payment_indices.remove(&index);
            if let Some(progress) = self.deferred_attempts.push_search(index, now, progress)
                && self.check_payment_readiness(index)
            {
                self.start_next_attempt(index, Some(progress));
            }
        }
    }

    fn finish_onion(&mut self, onion: DeferredOnion, packet: BuildResult) {
        let DeferredOnion { payment_index: index, planned_at, plan, has_been_refused, outdated_plan_count } = onion;
        self.deferred_attempts.payment_indices.remove(&index);
        self.router.finish_attempt(index);
        if !self.check_payment_readiness(index) {
            return;
        }
        let mut progress = AttemptProgress { outdated_plan_count, ..AttemptProgress::default() };
        // The payment may have ended, timed out, become the leg of a swap, or turned out to predate a data loss.
        let is_plan_valid = self.state.payments.awaits_attempt(index, LockKind::Attempt)
            && self.state.payments.get_active(index).is_some_and(|active| !active.has_timed_out(&self.context))
            && index >= self.state.recovery.lost_period().first_new_payment_index;
        if is_plan_valid
            && self.context.now().ms_since(planned_at).unbounded_shr(outdated_plan_count) <= MAX_PLAN_AGE_MS
        {
            let hops = plan.list_hops();
            match self.offer_attempt(index, plan, packet) {
                Ok(()) => return,
                Err((scid, error)) if has_been_refused => return self.refuse_attempt(index, scid, &error),
                Err((scid, error)) => progress.refusal = Some(Box::new(Refusal { hops, scid, error })),
            }
        } else {
            progress.outdated_plan_count += 1;
        }
        self.start_next_attempt(index, Some(progress));
    }
}
