//! Turns a payment into a route with each hop's amount, expiry and upfront fee.

use sablewire_proto::{
    AttemptSecret, MAX_EXPIRY_TICKS, Msat, OnionKey, Scid, Tick, Timestamp,
    onion::{HopPayload, MAX_HOP_COUNT},
};
use sablewire_routing::{RouteHop, RouteQuery, Router};

use super::record::ActivePayment;
use crate::{circuit::MIN_EXPIRY_TICKS, context::Context, link::LinkTable};

/// Keeps a default expiry below the forwarders' limit even if their clocks are behind.
const EXPIRY_MARGIN_TICKS: u64 = 60;
/// The searches for one attempt. The search is approximate, so a route can fail the exact checks.
const MAX_SEARCH_COUNT: usize = 6;
const LOW_FEE_HOP_WEIGHT: f32 = 1e-4;
const SHORT_ROUTE_HOP_WEIGHT: f32 = 1e3;

/// The first hop's HTLC and the instructions for every hop.
pub(crate) struct PricedRoute {
    pub hops: Vec<RouteHop>,
    pub payloads: Vec<(OnionKey, HopPayload)>,
    pub amount: Msat,
    pub expiry: Tick,
    pub upfront_fee: Msat,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RouteError {
    NoRoute,
    FeeLimitExceeded,
}

pub(super) struct RoutePlanner<'a> {
    pub context: &'a Context,
    pub links: &'a LinkTable,
    pub payment: &'a ActivePayment,
    pub attempt_secret: AttemptSecret,
}

impl RoutePlanner<'_> {
    /// Returns a route whose fees are at most `fee_budget`.
    pub fn plan_route(&self, router: &mut Router, fee_budget: Msat) -> Result<PricedRoute, RouteError> {
        let payment = self.payment;
        let (amount, now) = (payment.invoice.amount_msat, Timestamp(self.context.now().0));
        let mut excluded_channels = payment.excluded_channels.clone();
        let (mut hop_weight, mut error) = (1.0, RouteError::NoRoute);
        for _ in 0..MAX_SEARCH_COUNT {
            let query = RouteQuery {
                source: self.context.node_id,
                target: payment.invoice.receiver,
                amount,
                now,
                hop_weight,
                excluded_channels: &excluded_channels,
                is_first_hop_usable: &|scid| {
                    self.links.find(scid).is_some_and(|link| {
                        link.is_usable(self.context.now())
                            && (link.spendable_balance() >= amount || link.staged_removal_count() > 0)
                    })
                },
            };
            let is_given = payment.terms.route.is_some();
            let hops = match &payment.terms.route {
                Some(nodes) => router.resolve_route(&query, nodes),
                None => router.find_route(&query),
            };
            let Some(hops) = hops else { break };
            if hops.len() > MAX_HOP_COUNT {
                hop_weight = SHORT_ROUTE_HOP_WEIGHT;
                continue;
            }
            match self.price_route(hops, !is_given) {
                Ok(route) if (route.amount - amount).saturating_add(route.upfront_fee) <= fee_budget => {
                    return Ok(route);
                }
                Ok(_) if is_given || hop_weight == LOW_FEE_HOP_WEIGHT => return Err(RouteError::FeeLimitExceeded),
                Ok(_) => (hop_weight, error) = (LOW_FEE_HOP_WEIGHT, RouteError::FeeLimitExceeded),
                Err(_) if is_given => break,
                Err(scid) => excluded_channels.push(scid),
            }
        }
        Err(error)
    }

    /// Works backwards from the receiver. The error is a channel that cannot carry the payment.
    fn price_route(&self, hops: Vec<RouteHop>, is_checked: bool) -> Result<PricedRoute, Scid> {
        let Self { context, payment, attempt_secret, .. } = *self;
        let (invoice, tick) = (&payment.invoice, context.tick());
        let get_delta = |hop: &RouteHop| hop.policy.expiry_delta_ticks();
        let total_delta: u64 = hops[1..].iter().map(get_delta).sum();
        let max_final_ticks = (MAX_EXPIRY_TICKS - EXPIRY_MARGIN_TICKS).saturating_sub(total_delta);
        let hold_ticks = invoice.hold_ms.div_ceil(context.ticks.tick_ms);
        let min_final_ticks = context.config.min_final_expiry_ms.div_ceil(context.ticks.tick_ms);
        let final_ticks =
            context.config.final_expiry_ticks.max(min_final_ticks).saturating_add(hold_ticks).min(max_final_ticks);
        if is_checked
            && final_ticks < context.config.final_expiry_ticks.max(hold_ticks.saturating_add(MIN_EXPIRY_TICKS))
            && let Some(slowest_hop) = hops[1..].iter().max_by_key(|hop| get_delta(hop))
        {
            return Err(slowest_hop.scid);
        }

        let (mut amount, mut upfront_fee) = (invoice.amount_msat, Msat::ZERO);
        let mut expiry = payment.terms.final_expiry.unwrap_or(tick.saturating_add(final_ticks));
        let mut payload = HopPayload::Receive {
            amount,
            expiry,
            payment_secret: invoice.payment_secret,
            payment_hash: invoice.payment_hash,
            attempt_secret,
        };
        let mut payloads = Vec::with_capacity(hops.len());
        for (hop_index, hop) in hops.iter().enumerate().rev() {
            let policy = &hop.policy;
            let is_acceptable = (policy.min_htlc_msat..=policy.max_htlc_msat.min(policy.max_in_flight_msat))
                .contains(&amount)
                && (hop_index == 0 || policy.upfront_fee_ppm <= context.config.max_upfront_fee_ppm);
            payloads.push((hop.onion_key.filter(|_| is_acceptable || !is_checked).ok_or(hop.scid)?, payload));
            if hop_index > 0 {
                payload = HopPayload::Forward { scid: hop.scid, amount, expiry, upfront_fee };
                upfront_fee = upfront_fee
                    .saturating_add(policy.compute_upfront_fee(amount, expiry.ticks_since(tick).min(MAX_EXPIRY_TICKS)));
                amount = amount.saturating_add(policy.compute_success_fee(amount));
                expiry = expiry.saturating_add(get_delta(hop));
            }
        }
        payloads.reverse();
        Ok(PricedRoute { hops, payloads, amount, expiry, upfront_fee })
    }
}
