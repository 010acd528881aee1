//! The claim deadline of each attempt, and the retries that follow a missed one. See journal/claim-deadlines.md.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;
use sablewire_proto::{
    Msat, Scid,
    lock::{ClaimDeadline, LockKind, PaymentId},
    onion::{Failure, FailureCode},
    wire::RouteQueue,
};

use super::{
    OutboundPayments,
    attempt::Step,
    prepayment::find_short_window_ms,
    record::{ActivePayment, Attempt, PaymentRecord, PaymentState},
    route::PricedRoute,
};
use crate::{
    channel::{Link, LinkTable},
    runtime::{Context, NodeTime},
};

/// Added to every deadline: the claim margin, and the part of the sender's tick that has passed.
const EXTRA_TICKS: u64 = 4;
/// An add, its fulfill and its settle take one and a half round trips on each hop.
const ROUND_TRIPS_PER_HOP: u64 = 2;
/// The add and the settle wait in the same queues, which may still be growing.
const QUEUE_FACTOR: u64 = 4;
const QUEUE_HALF_LIFE_MS: u64 = 4000;
/// A receiver can hold a payment until its deadline, and report that as a queue. Its next one must not get a longer deadline again.
const MAX_QUEUE_MS: u64 = 3000;
/// Assumed until the first ping of a session is answered.
const UNMEASURED_ROUND_TRIP_MS: u16 = 500;
/// A sender cannot see the later hops. With `claim_deadline_ms / 2`, this covers round trips of 500 ms on each of them.
const MIN_LATER_HOP_MS: u64 = 650;
/// The wait for the only route is this, doubled for each attempt so far.
const BASE_BACKOFF_MS: u64 = 500;
/// Bounds the doublings of a deadline and of a backoff.
const MAX_DOUBLING_COUNT: u32 = 6;
/// By default a payment gets one more attempt for each such period of its `timeout_seconds`.
pub(super) const MAX_BACKOFF_SECONDS: u32 = ((BASE_BACKOFF_MS << MAX_DOUBLING_COUNT) / 1000) as u32;
/// After a miss, each of this many last attempts waits for an unavailable peer, even if other routes to that peer are left.
const PACED_ATTEMPT_COUNT: u32 = 4;

/// What the invoice and the request say about deadlines. A payment of storage formats 1 to 4 has the default.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeadlineTerms {
    /// Without `timeout_seconds`, the first missed deadline replaces it.
    pub requested_at: NodeTime,
    /// `None` if the invoice allows no deadline.
    pub min_claim_window_ms: Option<u32>,
    pub timeout_seconds: Option<u32>,
}

/// What the attempts since the node's start have shown.
#[derive(Clone, Copy, Default)]
pub(crate) struct DeadlineHistory {
    missed_count: u32,
    /// The attempts whose deadline the receiver has refused.
    refusal_count: u32,
    has_expired_at_receiver: bool,
    /// The payment has backed off since its last attempt, and not yet returned to the routes that have failed.
    has_waited: bool,
}

/// The longest recent queueing delay of the routes that start with each channel, and when a fulfill reported it.
#[derive(Default)]
pub(crate) struct RouteDelays(BTreeMap<Scid, (u64, NodeTime)>);

impl RouteDelays {
    /// Records a fulfill that has taken `excess_ms` longer than if every hop resembled the first. Its `queue` counts only
    /// as far as that. The rest is the length of later hops, which does not grow, and so counts half.
    pub fn record_fulfill(&mut self, now: NodeTime, scid: Scid, excess_ms: u64, queue: RouteQueue) {
        let delay_ms = u64::from(queue.delay_ms).clamp(excess_ms / 2, excess_ms).min(MAX_QUEUE_MS);
        if delay_ms > self.get_queue_ms(now, scid) {
            self.0.insert(scid, (delay_ms, now));
        }
    }

    /// Returns how long an add, its fulfill and its settle may take on `route`. Every hop is assumed to resemble the first.
    pub(super) fn estimate_duration_ms(&self, now: NodeTime, links: &LinkTable, route: &PricedRoute) -> u64 {
        let scid = route.hops[0].scid;
        let round_trip_ms = links.find(scid).and_then(Link::find_round_trip_ms).unwrap_or(UNMEASURED_ROUND_TRIP_MS);
        ROUND_TRIPS_PER_HOP * route.hops.len() as u64 * u64::from(round_trip_ms)
            + QUEUE_FACTOR * self.get_queue_ms(now, scid)
    }

    fn get_queue_ms(&self, now: NodeTime, scid: Scid) -> u64 {
        self.0.get(&scid).map_or(0, |&(delay_ms, time)| delay_ms >> (now.ms_since(time) / QUEUE_HALF_LIFE_MS).min(63))
    }
}

/// Gives the attempts of one payment one [`PaymentId`], for as long as the process is sure that it knows all of them.
///
/// It is not stored. After a rollback an earlier attempt may be settled, and the receiver must not accept another beside it.
#[derive(Default)]
pub(super) struct PaymentIdSource(Option<[u8; 32]>);

impl PaymentIdSource {
    pub fn derive_id(&mut self, context: &mut Context, payment_index: u64) -> PaymentId {
        let key = self.0.get_or_insert_with(|| context.rng.random());
        let hash = blake3::keyed_hash(key, &payment_index.to_le_bytes());
        PaymentId(*hash.as_bytes().first_chunk().expect("a hash is longer than a PaymentId"))
    }
}

impl OutboundPayments {
    /// Counts the node's downtime towards each `timeout_seconds`. Call it at the start.
    pub fn resume_timeouts(&mut self, context: &Context) {
        let has_timeout = |record: &PaymentRecord| {
            record.active().is_some_and(|active| active.deadline_terms.timeout_seconds.is_some())
        };
        self.history.update_matching(has_timeout, |record| {
            let requested_at = context.now().0.saturating_sub(context.clock.wall_time().ms_since(record.created_at));
            if let PaymentState::Active(active) = &mut record.state {
                active.deadline_terms.requested_at = active.deadline_terms.requested_at.min(NodeTime(requested_at));
            }
        });
    }

    pub fn restore_deadline_terms(&mut self, index: u64, terms: DeadlineTerms) {
        self.get_active_mut(index).into_iter().for_each(|active| active.deadline_terms = terms);
    }

    /// Call it when the process may have resumed from a memory snapshot.
    pub fn renew_payment_ids(&mut self) {
        self.payment_ids = PaymentIdSource::default();
    }
}

impl ActivePayment {
    /// Returns whether the receiver refuses parts even with the latest deadline, while one route could do without any.
    pub(super) fn are_parts_refused(&self) -> bool {
        self.deadline_history.refusal_count >= 2 && self.deadline_terms.timeout_seconds.is_none()
    }

    /// Returns whether the receiver has refused a deadline that the next attempt would have too. Without `timeout_seconds`, the
    /// third refusal shows that only parts carry the amount.
    fn waits_after_refusal(&self) -> bool {
        self.deadline_history.refusal_count > if self.deadline_terms.timeout_seconds.is_some() { 0 } else { 2 }
    }

    pub(super) fn has_missed_deadline(&self) -> bool {
        self.deadline_history.missed_count > 0
    }

    /// Returns the ticks that a receiver which has refused an expiry may be ahead of the other peers. Without a heartbeat
    /// since the ledger stalled or held its clock, it counts that time as ticks.
    pub(super) fn estimate_receiver_lead(&self, context: &Context) -> u64 {
        if !self.deadline_history.has_expired_at_receiver {
            return 0;
        }
        context
            .ticks
            .estimate_sender_lead(context.now())
            .saturating_sub(context.ticks.estimate_peer_lead(context.now()))
    }

    /// Returns whether the request's `timeout_seconds` forbids another attempt. A granted reservation continues its attempt.
    pub(crate) fn has_timed_out(&self, context: &Context) -> bool {
        self.deadline_terms.timeout_seconds.is_some()
            && self.reservation_expiry.is_none()
            && self.measure_remaining_ms(context) == 0
    }

    /// Returns whether `fee_budget` and the first hop's balance cover `route` and the upfront fees of all later attempts.
    pub(super) fn can_afford_retries(
        &self,
        links: &LinkTable,
        route: &PricedRoute,
        attempt_count: u32,
        fee_budget: Msat,
    ) -> bool {
        let upfront_fees =
            Msat(route.upfront_fee.0.saturating_mul(self.count_remaining_attempts(attempt_count).into()));
        let total = route.amount.saturating_add(upfront_fees);
        total.saturating_sub(self.invoice.amount_msat) <= fee_budget
            && links.find(route.hops[0].scid).is_none_or(|link| total <= link.compute_balance_after_removals())
    }

    /// Returns the claim deadline for an attempt on `route`, which takes `route_ms`, or for its reservation if `is_reservation`.
    pub(super) fn choose_deadline(
        &self,
        context: &Context,
        route: &PricedRoute,
        route_ms: u64,
        can_retry: bool,
        is_reservation: bool,
    ) -> Option<ClaimDeadline> {
        let DeadlineTerms { min_claim_window_ms, timeout_seconds, .. } = self.deadline_terms;
        let receiver_ms = match self.lock_kind {
            _ if is_reservation => 0,
            LockKind::Attempt => u64::from(min_claim_window_ms?).saturating_add(self.invoice.hold_ms),
            LockKind::Plain => return None,
        };
        // Without a timeout, a deadline must not fail a payment that the expiry would have let settle.
        // A channel that lacks slots may take only short HTLCs.
        let is_last = !can_retry && !route.prepayments.has_scarce_slots;
        let is_risky = is_last || self.deadline_history.refusal_count > 0 || context.ticks.is_disconnected();
        if self.terms.expiry.get_final_expiry().is_some() || (is_risky && timeout_seconds.is_none()) {
            return None;
        }
        // One of the `EXTRA_TICKS` is spare.
        let min_route_ms = (MIN_LATER_HOP_MS * (route.hops.len() as u64 - 1)).saturating_sub(context.ticks.tick_ms);
        let route_ms = route_ms.max(min_route_ms);
        let base_ms = context.config.claim_deadline_ms.max(context.config.claim_deadline_ms / 2 + route_ms);
        let lead_ticks = context.ticks.estimate_peer_lead(context.now()) + self.estimate_receiver_lead(context);
        let start = context.tick().saturating_add(lead_ticks + EXTRA_TICKS);
        let to_tick = |window_ms: u64| {
            start.saturating_add(window_ms.saturating_add(receiver_ms).div_ceil(context.ticks.tick_ms))
        };
        let doubled_ms = base_ms.saturating_mul(1 << self.deadline_history.missed_count.min(MAX_DOUBLING_COUNT));
        // Any node on an earlier route can inflate `route_ms`, so that must not override `timeout_seconds`.
        let min_ms = if timeout_seconds.is_some() { context.config.claim_deadline_ms } else { base_ms };
        let window_ms = doubled_ms.min(self.measure_remaining_ms(context)).max(min_ms);
        let final_expiry = route.compute_final_expiry();
        if let Some(max_ms) =
            find_short_window_ms(context, route.prepayments, receiver_ms, self.deadline_history.missed_count)
            && to_tick(context.config.claim_deadline_ms / 4) < final_expiry
        {
            return ClaimDeadline::new(to_tick(window_ms.min(max_ms)).min(final_expiry));
        }
        ClaimDeadline::new(to_tick(window_ms).min(final_expiry)).filter(|_| to_tick(min_ms) < final_expiry)
    }

    /// Replaces `step`, which would follow the `failure` of `attempt` if there were no deadlines.
    pub(super) fn adapt_to_deadline(
        &mut self,
        context: &Context,
        attempt_count: u32,
        (attempt, has_deadline): (&Attempt, bool),
        failure: Failure,
        step: Step,
    ) -> Step {
        use FailureCode::*;
        self.deadline_history.has_waited = false;
        let is_from_receiver = failure.hop_index + 1 == attempt.hops.len();
        self.deadline_history.has_expired_at_receiver |= is_from_receiver && failure.code == Some(ExpiryOutOfRange);
        match (failure.code, step) {
            (Some(code @ (Expired | ExpiredUnacknowledged | DeadlineTooSoon)), step) if has_deadline => {
                self.deadline_history.missed_count += 1;
                // The default timeout starts now, because a ledger outage can have delayed this failure beyond it.
                if self.deadline_history.missed_count == 1 && self.deadline_terms.timeout_seconds.is_none() {
                    self.deadline_terms.requested_at = context.now();
                }
                // The receiver has not answered, and may be restarting.
                let (last_scid, _) = attempt.hops[attempt.hops.len() - 1];
                if matches!(step, Step::Fail(_)) { self.exclude_channel(last_scid, code.as_str()) } else { step }
            }
            (Some(DeadlineRefused), step) if is_from_receiver && has_deadline => {
                self.deadline_history.refusal_count += 1;
                if self.waits_after_refusal() {
                    self.back_off(context, attempt_count).unwrap_or(step)
                } else {
                    Step::Attempt
                }
            }
            // The receiver still has an earlier attempt, and only one with a deadline can replace that.
            (Some(InvoicePaymentPending), step) if is_from_receiver => {
                self.deadline_history.refusal_count = 0;
                self.back_off(context, attempt_count).unwrap_or(step)
            }
            (Some(PeerUnavailable), step) if self.count_remaining_attempts(attempt_count) <= PACED_ATTEMPT_COUNT => {
                self.back_off(context, attempt_count).unwrap_or(step)
            }
            (_, step) => step,
        }
    }

    /// Lets a payment without a further route try all routes again, after it has backed off.
    pub(super) fn retry_failed_routes(&mut self, context: &Context, attempt_count: u32) -> Option<Step> {
        if !std::mem::take(&mut self.deadline_history.has_waited) {
            return self.back_off(context, attempt_count);
        }
        self.excluded_channels.clear();
        self.refused_pairs.clear();
        Some(Step::Attempt)
    }

    /// Delays the next attempt of a payment that has missed a deadline, or had one refused.
    fn back_off(&mut self, context: &Context, attempt_count: u32) -> Option<Step> {
        let remaining_ms = self.measure_remaining_ms(context);
        // The last attempt starts just before the timeout, and each earlier one after a quarter of the next one's wait.
        let later_count = self.count_remaining_attempts(attempt_count).saturating_sub(1);
        let paced_ms = remaining_ms.saturating_sub(BASE_BACKOFF_MS).unbounded_shr(2 * later_count);
        let delay_ms = paced_ms.max(BASE_BACKOFF_MS << attempt_count.min(MAX_DOUBLING_COUNT));
        let may_wait = self.deadline_history.missed_count > 0 || self.waits_after_refusal();
        (may_wait && remaining_ms > 0).then(|| {
            self.deadline_history.has_waited = true;
            Step::Backoff { delay_ms: delay_ms.min(remaining_ms) }
        })
    }

    /// Returns the time until `timeout_seconds`. Its default is the time that an attempt without a deadline would have had.
    fn measure_remaining_ms(&self, context: &Context) -> u64 {
        let default_ms = context.ticks.to_ms(context.config.compute_final_expiry_ticks(context.ticks.tick_ms));
        let timeout_ms = self.deadline_terms.timeout_seconds.map(|seconds| u64::from(seconds) * 1000);
        timeout_ms
            .unwrap_or(default_ms.saturating_add(self.invoice.hold_ms))
            .saturating_sub(context.now().ms_since(self.deadline_terms.requested_at))
    }
}
