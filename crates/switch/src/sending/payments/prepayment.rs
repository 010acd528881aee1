//! When a payment pays the prepayments that forwarders quote, and what it concludes from losing them.

use std::collections::BTreeMap;

use sablewire_admission::PolicyKind;
use sablewire_proto::{
    NodeId, Scid, Timestamp,
    lock::LockKind,
    onion::{Failure, FailureCode},
    prepayment::compute_short_hold_ms,
};
use sablewire_routing::{Prepayments, RouteHop, RouteQuery, Router, Voucher};

use super::{
    attempt::Step,
    record::{ActivePayment, Attempt},
    vouchers::Vouchers,
};
use crate::runtime::{Context, NodeTime};

/// A payment prepays no more after this many attempts have lost their prepayments.
const MAX_LOST_ATTEMPT_COUNT: u32 = 3;
/// A prepaid attempt is overdue this long after the hold that its invoice declares.
const OVERDUE_MS: u64 = 2000;
/// A receiver is suspect once this many prepaid attempts since its last settled payment are overdue, or were at their failure.
const MAX_OVERDUE_COUNT: usize = 2;
/// A suspect receiver gets one prepaid attempt in this time.
const SUSPECT_INTERVAL_MS: u64 = 10_000;
/// A forwarder whose tick is this far behind still finds an attempt short.
const TICK_LAG_MS: u64 = 500;
const MAX_RECEIVER_COUNT: usize = 4096;

/// What the quotes of one payment have shown since the node's start.
#[derive(Clone, Default)]
pub(crate) struct QuoteHistory {
    /// The channels whose quotes the payment has accepted.
    quoted_scids: Vec<Scid>,
    /// The repeated attempts that those quotes allow on a given route.
    pub(super) repeat_count: u32,
    pub(super) lost_attempt_count: u32,
    /// The receiver may be a sink, which holds payments in order to jam at their senders' cost.
    pub(super) is_receiver_suspect: bool,
    pub(super) vouchers: Vouchers,
}

/// For each receiver, the payment index and the overdue time of its prepaid attempts since its last settled payment: the
/// first `MAX_OVERDUE_COUNT`, and the latest.
#[derive(Default)]
pub(super) struct PrepaidReceivers(BTreeMap<NodeId, Vec<(u64, NodeTime)>>);

impl PrepaidReceivers {
    /// Like the rest of the defence, this applies only under `headroom`.
    pub fn is_suspect(&self, context: &Context, receiver: &NodeId) -> bool {
        let (now, attempts) = (context.now(), self.0.get(receiver).map_or(&[][..], Vec::as_slice));
        attempts.iter().filter(|(_, overdue_at)| *overdue_at <= now).count() >= MAX_OVERDUE_COUNT
            && attempts.iter().any(|(_, overdue_at)| now < overdue_at.add_ms(SUSPECT_INTERVAL_MS))
            && context.config.admission.policy == PolicyKind::Headroom
    }

    pub fn record_attempt(&mut self, now: NodeTime, index: u64, payment: &ActivePayment) {
        if self.0.len() >= MAX_RECEIVER_COUNT {
            self.0.clear();
        }
        let attempts = self.0.entry(payment.invoice.receiver).or_default();
        attempts.truncate(MAX_OVERDUE_COUNT);
        attempts.push((index, now.add_ms(payment.invoice.hold_ms.saturating_add(OVERDUE_MS))));
    }

    /// A prompt failure says nothing against the receiver.
    pub fn record_failure(&mut self, now: NodeTime, index: u64, receiver: &NodeId) {
        if let Some(attempts) = self.0.get_mut(receiver) {
            attempts.retain(|&(other_index, overdue_at)| other_index != index || overdue_at <= now);
        }
    }

    pub fn record_settlement(&mut self, receiver: &NodeId) {
        self.0.remove(receiver);
    }
}

/// Returns the longest time to a claim deadline, besides the `receiver_ms` that the invoice adds, with which an attempt that
/// prepays for a slot stays short. After a missed deadline it stays short only if a forwarder insists.
pub(super) fn find_short_window_ms(
    context: &Context,
    prepayments: Prepayments,
    receiver_ms: u64,
    missed_count: u32,
) -> Option<u64> {
    let (min_ms, max_ms) = (context.config.claim_deadline_ms, compute_short_hold_ms(0).checked_sub(receiver_ms)?);
    let is_needed = prepayments.requires_short_hold || (prepayments.has_scarce_slots && missed_count == 0);
    (is_needed && min_ms <= max_ms).then(|| max_ms.saturating_sub(TICK_LAG_MS).max(min_ms))
}

impl ActivePayment {
    fn may_prepay(&self, context: &Context, requires_short_hold: bool) -> bool {
        let QuoteHistory { lost_attempt_count, is_receiver_suspect, .. } = self.quote_history;
        context.config.pays_quotes
            && lost_attempt_count < MAX_LOST_ATTEMPT_COUNT
            && !is_receiver_suspect
            && (!requires_short_hold || self.can_be_short(context))
    }

    /// Returns the vouchers for a route of `query`. Several parts could name the same one, so they name none.
    pub(super) fn list_vouchers(&self, query: &RouteQuery) -> &[Voucher] {
        if query.amount == self.invoice.amount_msat { &self.quote_history.vouchers.unredeemed } else { &[] }
    }

    /// Deducts the vouchers from `hops`, and adds the quoted prepayments if the payment may and can pay them. Otherwise the forwarders may still waive
    /// them. The error is a channel that has just refused to.
    pub(super) fn add_prepayments(
        &self,
        context: &Context,
        router: &Router,
        query: &RouteQuery,
        hops: &mut Vec<RouteHop>,
    ) -> Result<Prepayments, Scid> {
        let vouchers = self.list_vouchers(query);
        let prepaid_route =
            router.add_prepayments(query.now, hops, vouchers, true).filter(|(prepaid_hops, prepayments)| {
                self.may_prepay(context, prepayments.requires_short_hold)
                    && query.compute_fee(prepaid_hops[0].htlc) <= query.max_fee
            });
        let prepaid_route = prepaid_route.or_else(|| router.add_prepayments(query.now, hops, vouchers, false));
        if let Some((prepaid_hops, prepayments)) = prepaid_route {
            *hops = prepaid_hops;
            if !prepayments.is_empty() {
                return Ok(prepayments);
            }
        }
        let quoted_hop = hops.iter().find(|hop| self.quote_history.quoted_scids.contains(&hop.scid));
        quoted_hop.map_or(Ok(Prepayments::default()), |hop| Err(hop.scid))
    }

    /// Learns from the prepayments that `attempt` has lost. Returns the next step if `failure` has a quote that the payment
    /// accepts. Any other quote is an ordinary refusal.
    pub(super) fn handle_quote(
        &mut self,
        context: &Context,
        router: &mut Router,
        attempt: &Attempt,
        failure: Failure,
    ) -> Option<Step> {
        let (now, hop_index) = (Timestamp(context.now().0), failure.hop_index + 1);
        let is_covered = self.quote_history.vouchers.is_attempt_covered(attempt);
        self.quote_history.vouchers.record_failure(context.now(), attempt, failure);
        if !attempt.prepayments.is_empty() {
            self.quote_history.lost_attempt_count += u32::from(!is_covered);
            self.record_lost_prepayments(now, router, attempt, failure);
        }
        let (quote, &hop @ (scid, _)) = failure.quote.zip(attempt.hops.get(hop_index))?;
        // A second quote of one forwarder informs only later payments.
        if !router.record_quote(now, &attempt.hops[failure.hop_index].1, hop, quote)
            || attempt.prepayments.includes_hop(hop_index)
            || !self.may_prepay(context, quote.requires_short_hold)
        {
            return None;
        }
        self.last_failure = Some(FailureCode::PrepaymentRequired.as_str().into());
        self.quote_history.quoted_scids.push(scid);
        self.quote_history.repeat_count += 1;
        Some(Step::Attempt)
    }

    /// Penalizes each prepaid forwarder, and the one that has refused the attempt before a prepaid one.
    fn record_lost_prepayments(&self, now: Timestamp, router: &mut Router, attempt: &Attempt, failure: Failure) {
        let hop_count = attempt.hops.len();
        if failure.hop_index + 1 == hop_count {
            return;
        }
        for (hop_index, (_, forwarder)) in attempt.hops[..=failure.hop_index].iter().enumerate() {
            let end_index = if hop_index == failure.hop_index { hop_count } else { hop_index + 2 };
            if (hop_index + 1..end_index).any(|index| attempt.prepayments.includes_hop(index)) {
                router.record_lost_prepayment(now, forwarder);
            }
        }
    }

    /// Returns whether the next attempt can have a claim deadline that makes it short.
    fn can_be_short(&self, context: &Context) -> bool {
        let fixed_expiry = self.terms.expiry.get_final_expiry();
        let window_ms = self.deadline_terms.min_claim_window_ms;
        let window_ms = window_ms.filter(|_| self.lock_kind == LockKind::Attempt && fixed_expiry.is_none());
        window_ms.is_some_and(|window_ms| {
            let hold_ms = self.invoice.hold_ms.saturating_add(window_ms.into());
            hold_ms.saturating_add(context.config.claim_deadline_ms) <= compute_short_hold_ms(0)
        })
    }
}
