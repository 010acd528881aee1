//! One attempt of a payment: its lock and onion, and what its failure means.

use rand::Rng;
use sablewire_api::ForwardError;
use sablewire_proto::{
    AttemptSecret, LockHash, Msat, NodeId, Scid,
    invoice::InvoiceTerms,
    lock::{ClaimDeadline, LockKind, PaymentId, Reservation},
    onion::{BuildResult, Failure, FailureCode, HopPayload, OnionRequest},
    proof::HashLock,
    wire::AddRouting,
};
use sablewire_routing::{AttemptOutcome, Limit, RouteHop, Router};

use super::{
    overload::choose_overload_backoff,
    record::{ActivePayment, Attempt, ExpiryTerms},
    route::{PricedRoute, RoutePlanner},
};
use crate::{channel::LinkTable, forwarding::Offer, runtime::Context};

pub(super) const MAX_ATTEMPT_COUNT: u32 = 64;
/// The delay before a payment tries a draining node again, if no other route exists.
pub(super) const UNAVAILABLE_RETRY_DELAY_MS: u64 = 700;

/// What follows a failed attempt, or a failed try to start one.
pub(super) enum Step {
    Attempt,
    /// The next attempt has parts, on these routes.
    Split(Vec<Vec<RouteHop>>),
    /// The router has deferred a search to a job.
    AwaitSearch,
    /// The router has queued the payment for a slot.
    AwaitSlot {
        delay_ms: u64,
    },
    RefreshGraph,
    /// The only route is about to become usable.
    Delay {
        delay_ms: u64,
    },
    /// The only route has an unavailable node, or a node is overloaded. No event ends this wait early.
    RetryLater {
        delay_ms: u64,
    },
    /// A deadline was missed, and no route is left. No event ends this wait early.
    Backoff {
        delay_ms: u64,
    },
    /// The first hop has too many unacknowledged adds.
    AwaitBacklog {
        delay_ms: u64,
    },
    /// With this reason, unless the payment has a `last_failure`.
    Fail(&'static str),
    /// As `Fail`, because no route meets this limit.
    FailAtLimit(&'static str, Limit),
}

/// An attempt that lacks only its onion.
pub(crate) struct PlannedAttempt {
    route: PricedRoute,
    lock_hash: LockHash,
    entropy: [u8; 32],
}

impl PlannedAttempt {
    pub fn to_onion_request(&self) -> OnionRequest<'_> {
        OnionRequest { entropy: &self.entropy, lock_hash: &self.lock_hash, hops: &self.route.payloads }
    }

    /// Returns each channel with its payee.
    pub fn list_hops(&self) -> Vec<(Scid, NodeId)> {
        self.route.hops.iter().map(|hop| (hop.scid, hop.payee)).collect()
    }

    pub(super) fn into_part(mut self, lock_hash: LockHash, receiver_flags: u8) -> Self {
        if let Some((_, HopPayload::ReceiveByDeadline { flags, .. })) = self.route.payloads.last_mut() {
            *flags = receiver_flags;
        }
        Self { lock_hash, ..self }
    }

    pub(super) fn get_delivered_amount(&self) -> Msat {
        self.route.hops[self.route.hops.len() - 1].htlc.amount
    }

    /// Of the first hop.
    pub fn amount(&self) -> Msat {
        self.route.amount
    }
}

/// Fails if the router has deferred a search, or has skipped one without which the payment has no route.
fn check_deferral(router: &Router, has_route: bool) -> Result<(), Step> {
    if router.has_pending_search() {
        Err(Step::AwaitSearch)
    } else if router.has_skipped_search() && !has_route {
        Err(Step::Fail(FailureCode::NodeOverloaded.as_str()))
    } else {
        Ok(())
    }
}

impl ActivePayment {
    /// Returns the route of a new attempt, whose fees are at most `fee_budget`.
    pub(super) fn plan_route(
        &mut self,
        context: &mut Context,
        links: &LinkTable,
        router: &mut Router,
        fee_budget: Msat,
        can_delay: bool,
    ) -> Result<PricedRoute, Step> {
        if self.invoice.expires_at_ms <= context.clock.wall_time() {
            return Err(Step::Fail("invoice_expired"));
        }
        // A receiver that loses its disk would take the earlier of its two HTLCs for the leg of a swap.
        let visit_count = self.terms.route.iter().flatten().filter(|node| **node == self.invoice.receiver).count();
        if self.lock_kind == LockKind::Plain && visit_count > 1 {
            return Err(Step::Fail("no_route"));
        }
        let attempt_secret = AttemptSecret(context.rng.random());
        let now = context.now();
        self.quote_history.vouchers.planned_at = now;
        let find_route = |router: &mut Router, includes_connecting_links| {
            let route = RoutePlanner { context, links, payment: self, attempt_secret, includes_connecting_links }
                .plan_route(router, fee_budget);
            check_deferral(router, route.is_ok()).map(|()| route)
        };
        let mut route = find_route(router, false)?;
        if can_delay {
            if route.is_err() && links.iter().any(|link| self.find_link_deadline(now, link).is_some()) {
                route = find_route(router, true)?;
            }
            let first_link = route.as_ref().ok().and_then(|route| links.find(route.hops[0].scid));
            if let Some(deadline) = first_link.and_then(|link| self.find_link_deadline(now, link)) {
                return Err(Step::Delay { delay_ms: deadline.ms_since(now) });
            }
            if route.is_err()
                && self.last_failure.as_deref() == Some(FailureCode::NodeUnavailable.as_str())
                && self.excluded_channels.pop().is_some()
            {
                return Err(Step::RetryLater { delay_ms: UNAVAILABLE_RETRY_DELAY_MS });
            }
            if route.is_err()
                && self.last_failure.as_deref() == Some(FailureCode::NodeOverloaded.as_str())
                && self.excluded_channels.pop().is_some()
            {
                return Err(choose_overload_backoff(context, 1));
            }
        }
        let planner = RoutePlanner::new(context, links, self, attempt_secret);
        if let Some(routes) = planner.split_payment(router, fee_budget, &route) {
            return Err(Step::Split(routes));
        }
        check_deferral(router, route.is_ok())?;
        // A retry hides the channels that have lacked the balance, which the refusal for a slow peer must not cause.
        if route.is_err()
            && self.excluded_channels.is_empty()
            && self
                .last_failure
                .take_if(|reason| !self.slow_nodes.is_empty() && reason == FailureCode::PeerSlow.as_str())
                .is_some()
        {
            return Err(Step::Attempt);
        }
        if route.is_err()
            && let Some((incoming_scid, outgoing_scid)) = self.refused_pairs.pop()
        {
            self.excluded_channels.retain(|scid| *scid != outgoing_scid);
            self.excluded_channels.push(incoming_scid);
            return Err(Step::Attempt);
        }
        if let Ok(PricedRoute { unpaid_scid: Some(scid), .. }) = route {
            return Err(self.exclude_channel(scid, FailureCode::PrepaymentRequired.as_str()));
        }
        if route.is_err()
            && can_delay
            && let Some(step) = self.retry_offline_channels()
        {
            return Err(step);
        }
        route.map_err(|limit| match limit {
            _ if !self.has_refreshed_graph && self.last_failure.is_none() => Step::RefreshGraph,
            Limit::Fee => Step::FailAtLimit("fee_limit_exceeded", limit),
            Limit::Expiry if !matches!(self.terms.expiry, ExpiryTerms::Default) => {
                Step::FailAtLimit(FailureCode::ExpiryOutOfRange.as_str(), limit)
            }
            _ => Step::FailAtLimit("no_route", limit),
        })
    }

    /// Plans an attempt on `route`, or the request for its `reservation`.
    pub(super) fn plan_onion(
        &self,
        context: &mut Context,
        mut route: PricedRoute,
        reservation: Option<Reservation>,
        deadline: Option<(ClaimDeadline, PaymentId)>,
    ) -> PlannedAttempt {
        let InvoiceTerms { payment_hash, payment_secret, amount_msat: amount, .. } = self.invoice;
        let (attempt_secret, claim_deadline) = (route.attempt_secret, deadline.map(|(deadline, _)| deadline));
        let (_, payload) = &mut route.payloads[route.hops.len() - 1];
        let lock_hash = match (reservation, self.lock_kind) {
            (Some(reservation), _) => {
                *payload = HopPayload::Reserve { payment_secret, payment_hash, reservation };
                LockHash::derive_for_reservation(payment_hash, attempt_secret, claim_deadline)
            }
            (None, LockKind::Plain) => LockHash::plain(payment_hash),
            (None, LockKind::Attempt) => {
                if let Some((_, payment_id)) = deadline {
                    *payload = HopPayload::ReceiveByDeadline {
                        payment_secret,
                        payment_hash,
                        attempt_secret,
                        amount,
                        payment_id,
                        flags: 0,
                    };
                }
                LockHash::derive_for_attempt(payment_hash, attempt_secret, claim_deadline)
            }
        };
        PlannedAttempt { route, lock_hash, entropy: context.rng.random() }
    }

    /// Returns the first hop of `plan`, whose onion has been built.
    pub(super) fn build_attempt(&mut self, plan: PlannedAttempt, onion: BuildResult) -> Result<(Offer, Attempt), Step> {
        let final_expiry = Some(plan.route.compute_final_expiry());
        let success_fee = plan.amount() - plan.get_delivered_amount();
        let (hop_ids, PricedRoute { hops, amount, expiry, upfront_fee, prepayments, .. }) =
            (plan.list_hops(), plan.route);
        self.quote_history.vouchers.record_route(&hops, prepayments, plan.lock_hash.kind());
        let (onion, secrets) = onion.map_err(|hop_index| self.exclude_channel(hops[hop_index].scid, "no_route"))?;
        let routing = AddRouting { is_endorsed: self.terms.is_endorsed, headroom: self.terms.headroom.0, onion };
        let lock = HashLock { hash: plan.lock_hash, expiry };
        let offer = Offer { scid: hops[0].scid, amount, lock, upfront_fee, routing };
        Ok((
            offer,
            Attempt {
                hops: hop_ids,
                secrets,
                success_fee,
                final_expiry,
                preimage: None,
                prepayments,
                part_amount: None,
            },
        ))
    }

    /// Handles this node's own refusal to use the channel `scid`.
    pub(super) fn interpret_refusal(&mut self, scid: Scid, error: &ForwardError) -> Step {
        let reason = error.failure_code().as_str();
        match error {
            ForwardError::Draining | ForwardError::LedgerUnreachable | ForwardError::ExpiryOutOfRange { .. } => {
                Step::Fail(reason)
            }
            _ => {
                self.failed_route = Default::default();
                self.exclude_channel(scid, reason)
            }
        }
    }

    /// Handles the `failure` of `attempt`. `expiry_code` is set if its first hop has expired.
    pub(super) fn learn_from_failure(
        &mut self,
        context: &Context,
        router: &mut Router,
        attempt: &Attempt,
        failure: Failure,
        expiry_code: Option<FailureCode>,
    ) -> Step {
        self.record_failed_hop(context.node_id, attempt, failure, expiry_code.is_some());
        self.handle_quote(context, router, attempt, failure).unwrap_or_else(|| match expiry_code {
            Some(code) => self.interpret_expiry(context, router, attempt, 0, code),
            None => self.interpret_failure(context, router, attempt, failure),
        })
    }

    pub(super) fn interpret_failure(
        &mut self,
        context: &Context,
        router: &mut Router,
        attempt: &Attempt,
        failure: Failure,
    ) -> Step {
        use FailureCode::*;
        let reason = failure.code.map_or("unreadable_failure", FailureCode::as_str);
        self.last_failure = Some(reason.into());
        let now = sablewire_proto::Timestamp(context.now().0);
        let hop_count = failure.hop_index + 1;
        let outcome = match failure.code {
            Some(InsufficientBalance) => AttemptOutcome::InsufficientBalance { hop_index: hop_count },
            // Any node up to `hop_index` may have damaged an unreadable failure.
            None => AttemptOutcome::Failed { hop_count: 0 },
            Some(_) => AttemptOutcome::Failed { hop_count },
        };
        router.record_attempt(now, &attempt.hops, attempt.part_amount.unwrap_or(self.invoice.amount_msat), outcome);
        let (incoming_scid, reporter) = attempt.hops[failure.hop_index];
        match (failure.code, attempt.hops.get(failure.hop_index + 1)) {
            (Some(code @ (Expired | ExpiredUnacknowledged)), _) => {
                self.interpret_expiry(context, router, attempt, hop_count, code)
            }
            // The HTLC has reached the receiver nearly expired, and a new attempt has a later expiry.
            (Some(ExpiryOutOfRange), None) if self.terms.expiry.get_final_expiry().is_none() => Step::Attempt,
            (Some(ExpiryOutOfRange), None) => Step::Fail(reason),
            (Some(PaymentRejected | InvoiceAlreadyPaid | InvoiceOutcomeUnknown | InvoicePaymentPending), None) => {
                Step::Fail(reason)
            }
            (Some(FeeInsufficient | ExpiryOutOfRange), Some(_)) if !self.has_refreshed_graph => Step::RefreshGraph,
            // `adapt_to_deadline` decides the retry, and the route is not at fault.
            (Some(DeadlineRefused), None) => Step::Fail(reason),
            (None | Some(NodeUnavailable | DeadlineTooSoon), _) | (_, None) => {
                router.penalize_node(now, &reporter);
                self.exclude_channel(incoming_scid, reason)
            }
            (Some(IncomingChannelCongested | IncomingChannelClosing), _) => {
                let payer = attempt.hops[..failure.hop_index].last().map_or(context.node_id, |(_, node_id)| *node_id);
                router.penalize_pair(now, &payer, &reporter);
                self.exclude_channel(incoming_scid, reason)
            }
            // A forwarder that repeats this failure has ignored `AVOID_SLOW_PEER`.
            (Some(PeerSlow), Some((_, payee))) if self.terms.route.is_none() && !self.slow_nodes.contains(payee) => {
                router.penalize_pair(now, &reporter, payee);
                router.record_unavailable_peer(now, &reporter, payee);
                self.slow_nodes.push(*payee);
                Step::Attempt
            }
            (Some(code), Some((outgoing_scid, payee))) => {
                if code == InsufficientBalance {
                    self.parts.depleted_channels.push(*outgoing_scid);
                    if attempt.part_amount.is_none() {
                        self.grant_extra_attempt();
                    }
                } else {
                    router.penalize_pair(now, &reporter, payee);
                }
                if code == PairCongested {
                    self.refused_pairs.push((incoming_scid, *outgoing_scid));
                }
                if code == PeerUnavailable {
                    router.record_unavailable_peer(now, &reporter, payee);
                }
                match self.exclude_channel(*outgoing_scid, reason) {
                    // Another channel may have replaced it.
                    Step::Attempt if code == UnknownChannel && !self.has_refreshed_graph => Step::RefreshGraph,
                    step => step,
                }
            }
        }
    }

    /// Handles an HTLC that the payee of hop `hop_index` left to expire. A forwarder that does so can be avoided, and so
    /// can a last channel that has not delivered the add.
    pub(super) fn interpret_expiry(
        &mut self,
        context: &Context,
        router: &mut Router,
        attempt: &Attempt,
        hop_index: usize,
        code: FailureCode,
    ) -> Step {
        let reason = code.as_str();
        (self.last_failure, self.has_expired_attempt) = (Some(reason.into()), true);
        let scid = match attempt.hops.get(hop_index..) {
            Some([(scid, payee), _, ..]) => {
                let now = sablewire_proto::Timestamp(context.now().0);
                match attempt.hops[..hop_index].last() {
                    Some((_, reporter)) => {
                        router.penalize_pair(now, reporter, payee);
                        router.record_unavailable_peer(now, reporter, payee);
                    }
                    None => router.penalize_node(now, payee),
                }
                *scid
            }
            Some([(scid, _)]) if code == FailureCode::ExpiredUnacknowledged => *scid,
            _ => return Step::Fail(reason),
        };
        // A given `expiry_tick` has passed.
        if self.terms.expiry.get_final_expiry().is_some() {
            Step::Fail(reason)
        } else {
            self.exclude_channel(scid, reason)
        }
    }

    pub(super) fn exclude_channel(&mut self, scid: Scid, reason: &'static str) -> Step {
        self.last_failure = Some(reason.into());
        self.excluded_channels.push(scid);
        let is_exhausted = self.terms.route.is_some() || self.excluded_channels.len() > MAX_ATTEMPT_COUNT as usize;
        if is_exhausted { Step::Fail(reason) } else { Step::Attempt }
    }
}
