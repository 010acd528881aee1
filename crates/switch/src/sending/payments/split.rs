//! Decides when a payment is split, and plans its parts and their replacements.

use std::mem::take;

use rand::Rng;
use sablewire_api::ForwardError;
use sablewire_proto::{
    AttemptSecret, LockHash, Msat, Scid, Timestamp,
    lock::{ClaimDeadline, LockKind},
    onion::{BuildResult, FailureCode, HopPayload},
    proof::HashLock,
};
use sablewire_routing::{AttemptKind, Limit, MAX_PART_COUNT, RouteHop, RouteQuery, Router, is_evidently_likely};

use super::{
    ActivePayment, Attempt, OutboundPayments, PlannedAttempt,
    attempt::Step,
    parts::{Part, PartSet},
    record::ExpiryTerms,
    route::{PricedRoute, RoutePlanner},
};
use crate::{
    channel::LinkTable,
    forwarding::{HtlcKey, Offer},
    recovery::LostPeriod,
    resolution::is_deadline_out_of_range,
    runtime::{Context, Task},
};

/// The parts of one attempt, with their replacements. A replacement does not count as an attempt.
const MAX_SENT_PART_COUNT: usize = 8 * MAX_PART_COUNT;

/// A part whose onion is built.
pub(crate) struct BuiltPart {
    amount: Msat,
    attempt: Attempt,
    first_amount: Msat,
    upfront_fee: Msat,
}

impl RoutePlanner<'_> {
    /// Returns the routes of parts, if the payment allows them and they are better than the single `route`.
    pub(super) fn split_payment(
        &self,
        router: &mut Router,
        fee_budget: Msat,
        route: &Result<PricedRoute, Limit>,
    ) -> Option<Vec<Vec<RouteHop>>> {
        let payment = self.payment;
        let is_promising = match route {
            Ok(_) if payment.are_parts_refused() => false,
            Ok(route) => payment.last_failure.is_some() || !is_evidently_likely(&route.hops),
            Err(Limit::Connectivity) => payment.parts.has_oversized_part || !payment.parts.depleted_channels.is_empty(),
            Err(_) => true,
        };
        if !is_promising || !payment.allows_parts() {
            return None;
        }
        let route = route.as_ref().map(|route| route.hops.clone()).map_err(|limit| *limit);
        let excluded_channels = &payment.list_unusable_channels();
        let plan = self.run_query(fee_budget, |query| {
            router.split_payment(&RouteQuery { excluded_channels, ..*query }, route, payment.get_max_part_count())
        });
        plan.ok().map(|plan| plan.routes).filter(|routes| routes.len() > 1)
    }

    /// Returns the routes for the amount that the parts of `set` lack, or none.
    fn replace_parts(&self, router: &mut Router, fee_budget: Msat, set: &PartSet) -> Vec<Vec<RouteHop>> {
        let (amount, kind) = (self.payment.invoice.amount_msat - set.sum_amounts(), AttemptKind::Retry);
        let max_count = (self.payment.get_max_part_count() - set.parts.len())
            .min(MAX_SENT_PART_COUNT.saturating_sub(set.sent_count.into()));
        if max_count == 0 {
            return Vec::new();
        }
        let excluded_channels = &self.payment.list_unusable_channels();
        let plan = self.run_query(fee_budget, |query| {
            router.plan_payment(
                &RouteQuery { amount, pending_amount: set.sum_amounts(), excluded_channels, kind, ..*query },
                max_count,
            )
        });
        plan.map(|plan| plan.routes).unwrap_or_default()
    }

    /// Prices `routes`, whose quoted prepayments share what their other fees leave of `fee_budget`.
    fn price_parts(&self, router: &Router, fee_budget: Msat, routes: Vec<Vec<RouteHop>>) -> Vec<PricedRoute> {
        let compute_fee = |hops: &[RouteHop]| hops[0].htlc.compute_debit() - hops[hops.len() - 1].htlc.amount;
        let mut spare_fee = fee_budget.saturating_sub(routes.iter().map(|hops| compute_fee(hops)).sum());
        let price_part = |hops: Vec<RouteHop>| {
            let (amount, max_fee) = (hops[hops.len() - 1].htlc.amount, compute_fee(&hops).saturating_add(spare_fee));
            let route =
                self.run_query(max_fee, |query| self.price_route(router, &RouteQuery { amount, ..*query }, hops));
            spare_fee = max_fee.saturating_sub(compute_fee(&route.hops));
            route
        };
        routes.into_iter().map(price_part).collect()
    }
}

impl ActivePayment {
    /// One registration decides all parts only if they have a claim deadline.
    fn allows_parts(&self) -> bool {
        self.get_max_part_count() > 1
            && self.lock_kind == LockKind::Attempt
            && self.deadline_terms.min_claim_window_ms.is_some()
            && self.terms.route.is_none()
            && matches!(self.terms.expiry, ExpiryTerms::Default)
    }

    fn get_max_part_count(&self) -> usize {
        self.parts.max_count.map_or(MAX_PART_COUNT, usize::from)
    }

    /// Returns the excluded channels that would refuse a smaller part too.
    fn list_unusable_channels(&self) -> Vec<Scid> {
        let mut channels = self.excluded_channels.clone();
        for scid in &self.parts.depleted_channels {
            if let Some(position) = channels.iter().position(|other| other == scid) {
                channels.swap_remove(position);
            }
        }
        channels
    }
}

impl OutboundPayments {
    /// Returns the parts that the payment `index` sends now: those of a new attempt, or replacements.
    pub fn plan_parts(
        &mut self,
        context: &mut Context,
        lost_period: LostPeriod,
        index: u64,
        links: &LinkTable,
        router: &mut Router,
    ) -> Vec<PlannedAttempt> {
        let Some(record) = self.history.get(index) else { return Vec::new() };
        let Some(payment) = record.active() else { return Vec::new() };
        let attempt_count = record.attempt_count;
        let success_fee = payment.parts.set.as_ref().map_or(Msat::ZERO, |set| set.sum_success_fees());
        let fee_budget = payment.terms.fee_limit.saturating_sub(record.upfront_fee).saturating_sub(success_fee);
        let (secret, routes) = match payment.parts.set.as_deref() {
            None if payment.parts.planned_routes.is_empty() => return Vec::new(),
            None => {
                let active = self.get_active_mut(index).expect("the payment is active");
                (AttemptSecret(context.rng.random()), take(&mut active.parts.planned_routes))
            }
            Some(set) if set.payment_id.is_none() || set.sum_amounts() == record.amount => return Vec::new(),
            Some(set) => {
                // The id changes when the process may have resumed from a snapshot, and forgotten a replacement.
                let is_current = set.payment_id == Some(self.payment_ids.derive_id(context, index))
                    && index >= lost_period.first_new_payment_index
                    && !payment.has_timed_out(context);
                let planner = RoutePlanner::new(context, links, payment, set.secret);
                (set.secret, if is_current { planner.replace_parts(router, fee_budget, set) } else { Vec::new() })
            }
        };
        if router.has_pending_search() {
            return Vec::new();
        }
        let payment = self.get_active(index).expect("the payment is active");
        let routes = RoutePlanner::new(context, links, payment, secret).price_parts(router, fee_budget, routes);
        if let Some(scid) = routes.iter().find_map(|route| route.unpaid_scid) {
            let active = self.get_active_mut(index).expect("the payment is active");
            let step = active.exclude_channel(scid, FailureCode::PrepaymentRequired.as_str());
            self.refuse_parts(context, lost_period, index, step);
            return Vec::new();
        }
        if payment.parts.set.is_none() {
            self.start_part_set(context, index, links, &routes);
        }
        let active = self.get_active_mut(index).expect("the payment is active");
        let set = active.parts.set.as_mut().expect("the attempt has started");
        let hash = LockHash::derive_for_part(active.invoice.payment_hash, secret, set.deadline);
        let is_too_late = |route: &PricedRoute| {
            is_deadline_out_of_range(context, HashLock { hash, expiry: route.compute_final_expiry() }, 0)
        };
        set.payment_id.take_if(|_| set.sent_count > 0 && (routes.is_empty() || routes.iter().any(is_too_late)));
        let Some(terms) = Some(set.deadline).zip(set.payment_id) else { return Vec::new() };
        let flags = if set.is_deadline_expiry { HopPayload::DEADLINE_IS_EXPIRY } else { 0 };
        let plan_part = |mut route| {
            active.mark_avoidable_hops(&mut route, attempt_count);
            active.plan_onion(context, route, None, Some(terms)).into_part(hash, flags)
        };
        routes.into_iter().map(plan_part).collect()
    }

    /// Where one route would have no claim deadline, the parts take the earliest expiry of their last hops.
    fn start_part_set(&mut self, context: &mut Context, index: u64, links: &LinkTable, routes: &[PricedRoute]) {
        let durations_ms =
            routes.iter().map(|route| self.route_delays.estimate_duration_ms(context.now(), links, route));
        let route_ms = durations_ms.max().unwrap_or(0);
        let payment_id = Some(self.payment_ids.derive_id(context, index));
        let active = self.get_active_mut(index).expect("the payment is active");
        let route = routes.iter().min_by_key(|route| route.compute_final_expiry()).expect("a plan has a route");
        let deadline = active.choose_deadline(context, route, route_ms, true, false);
        let is_deadline_expiry = deadline.is_none();
        let deadline = deadline.or(ClaimDeadline::new(route.compute_final_expiry())).expect("a tick has five bytes");
        let (secret, (parts, sent_count, preimage, ending)) = (route.attempt_secret, Default::default());
        active.parts.set = Some(Box::new(PartSet {
            secret,
            deadline,
            parts,
            sent_count,
            preimage,
            payment_id,
            is_deadline_expiry,
            slow_report_count: 0,
            ending,
        }));
    }

    /// Pass the result to `start_part` if its first hop is admitted, and call `refuse_part` otherwise.
    pub fn build_part(&mut self, index: u64, plan: PlannedAttempt, onion: BuildResult) -> Option<(Offer, BuiltPart)> {
        let (active, amount) = (self.get_active_mut(index)?, plan.get_delivered_amount());
        active.parts.set.as_ref()?.payment_id?;
        match active.build_attempt(plan, onion) {
            Ok((offer, attempt)) => {
                let part = BuiltPart { amount, attempt, first_amount: offer.amount, upfront_fee: offer.upfront_fee };
                Some((offer, part))
            }
            Err(step) => {
                active.parts.set.as_mut()?.record_refusal(&step);
                None
            }
        }
    }

    /// Records the admitted first hop `key` of a part. The first part of a set counts as an attempt.
    pub fn start_part(&mut self, context: &Context, router: &mut Router, index: u64, key: HtlcKey, part: BuiltPart) {
        let BuiltPart { amount, attempt, first_amount, upfront_fee } = part;
        let set = self.get_part_set_mut(index).expect("the part was just planned");
        let (ordinal, hop_count) = (set.sent_count, attempt.hops.len() as u32);
        let is_first_prepaid_part =
            !attempt.prepayments.is_empty() && set.parts.iter().all(|part| part.attempt.prepayments.is_empty());
        let part = Part { key, ordinal, amount, final_expiry: attempt.final_expiry, attempt, is_paid: false };
        let (now, router_id) = (Timestamp(context.now().0), part.get_router_id(index));
        router.start_attempt(now, router_id, context.node_id, &part.attempt.hops, first_amount);
        set.parts.push(part);
        set.sent_count += 1;
        let record = self.history.get_mut(index).expect("an active payment is retained");
        record.attempt_count += u32::from(ordinal == 0);
        record.hop_count = if ordinal == 0 { hop_count } else { record.hop_count.max(hop_count) };
        record.upfront_fee += upfront_fee;
        if let Some(active) = record.active().filter(|_| is_first_prepaid_part) {
            self.prepaid_receivers.record_attempt(context.now(), index, active);
        }
        self.pause_delay_budget(context.now(), index);
    }

    /// Handles this node's own refusal of a part on the channel `scid`.
    pub fn refuse_part(
        &mut self,
        context: &mut Context,
        lost_period: LostPeriod,
        index: u64,
        scid: Scid,
        error: &ForwardError,
    ) {
        let step = self.get_active_mut(index).expect("the part was just planned").interpret_refusal(scid, error);
        self.refuse_parts(context, lost_period, index, step);
    }

    /// Takes `step` after planned parts could not be sent. Unless a part has left before, it is that of the whole attempt.
    fn refuse_parts(&mut self, context: &mut Context, lost_period: LostPeriod, index: u64, step: Step) {
        let set = &mut self.get_active_mut(index).expect("the payment is active").parts.set;
        set.take_if(|set| set.sent_count == 0);
        match set {
            Some(set) => {
                set.record_refusal(&step);
                context.waits.wake(Task::Payment { index });
            }
            None => self.take_step(context, lost_period, index, step),
        }
    }
}
