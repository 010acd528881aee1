//! One attempt of a payment: its lock and onion, and what its failure means.

use rand::Rng;
use sablewire_api::ForwardError;
use sablewire_proto::{
    AttemptSecret, LockHash, Msat, Scid,
    lock::LockKind,
    onion::{Failure, FailureCode, OnionPacket},
    proof::HashLock,
    wire::AddRouting,
};
use sablewire_routing::Router;

use super::{
    record::{ActivePayment, Attempt},
    route::{PricedRoute, RouteError, RoutePlanner},
};
use crate::{circuit::Offer, context::Context, link::LinkTable};

pub(super) const MAX_ATTEMPT_COUNT: u32 = 64;

/// What follows a failed attempt, or a failed try to start one.
pub(super) enum Step {
    Attempt,
    RefreshGraph,
    /// With this reason, unless the payment has a `last_failure`.
    Fail(&'static str),
}

impl ActivePayment {
    /// Returns the first hop of a new attempt whose fees are at most `fee_budget`.
    pub(super) fn plan_attempt(
        &mut self,
        context: &mut Context,
        links: &LinkTable,
        router: &mut Router,
        fee_budget: Msat,
    ) -> Result<(Offer, Attempt), Step> {
        if self.invoice.expires_at_ms <= context.clock.wall_time() {
            return Err(Step::Fail("invoice_expired"));
        }
        let attempt_secret = AttemptSecret(context.rng.random());
        let route = RoutePlanner { context, links, payment: self, attempt_secret }.plan_route(router, fee_budget);
        let PricedRoute { hops, payloads, amount, expiry, upfront_fee } = route.map_err(|error| match error {
            _ if !self.has_refreshed_graph && self.last_failure.is_none() => Step::RefreshGraph,
            RouteError::NoRoute => Step::Fail("no_route"),
            RouteError::FeeLimitExceeded => Step::Fail("fee_limit_exceeded"),
        })?;
        let hash =
            LockHash::new(self.invoice.payment_hash, (self.lock_kind == LockKind::Attempt).then_some(attempt_secret));
        let (onion, secrets) = OnionPacket::build(&*context.keyring, &context.rng.random(), &hash, &payloads)
            .map_err(|hop_index| self.exclude_channel(hops[hop_index].scid, "no_route"))?;
        let routing = AddRouting { is_endorsed: self.terms.is_endorsed, headroom: self.terms.headroom.0, onion };
        let offer = Offer { scid: hops[0].scid, amount, lock: HashLock { hash, expiry }, upfront_fee, routing };
        let hops = hops.iter().map(|hop| (hop.scid, hop.payee)).collect();
        Ok((offer, Attempt { hops, secrets, success_fee: amount - self.invoice.amount_msat }))
    }

    /// Handles this node's own refusal to use the channel `scid`.
    pub(super) fn interpret_refusal(&mut self, scid: Scid, error: &ForwardError) -> Step {
        let reason = error.failure_code().as_str();
        match error {
            ForwardError::Overloaded | ForwardError::LedgerUnreachable | ForwardError::ExpiryOutOfRange { .. } => {
                Step::Fail(reason)
            }
            _ => self.exclude_channel(scid, reason),
        }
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
        let (incoming_scid, reporter) = attempt.hops[failure.hop_index];
        match (failure.code, attempt.hops.get(failure.hop_index + 1)) {
            // A retry after an overload would add to it.
            (Some(Expired | NodeOverloaded), _)
            | (Some(PaymentRejected | InvoiceAlreadyPaid | InvoiceOutcomeUnknown | InvoicePaymentPending), None) => {
                Step::Fail(reason)
            }
            (Some(FeeInsufficient | ExpiryOutOfRange), Some(_)) if !self.has_refreshed_graph => Step::RefreshGraph,
            (None | Some(NodeUnavailable), _) | (_, None) => {
                router.penalize_node(now, &reporter);
                self.exclude_channel(incoming_scid, reason)
            }
            (Some(code), Some((outgoing_scid, payee))) => {
                let min_amount =
                    if code == InsufficientBalance { Msat(self.invoice.amount_msat.0 / 2) } else { Msat::ZERO };
                router.penalize_channel(now, &reporter, payee, min_amount);
                if code == PeerUnavailable {
                    router.penalize_node(now, payee);
                }
                self.exclude_channel(*outgoing_scid, reason)
            }
        }
    }

    fn exclude_channel(&mut self, scid: Scid, reason: &'static str) -> Step {
        self.last_failure = Some(reason.into());
        self.excluded_channels.push(scid);
        let is_exhausted = self.terms.route.is_some() || self.excluded_channels.len() > MAX_ATTEMPT_COUNT as usize;
        if is_exhausted { Step::Fail(reason) } else { Step::Attempt }
    }
}
