//! Turns a payment into a route with each hop's amount, expiry and upfront fee.

use sablewire_proto::{
    AttemptSecret, MAX_EXPIRY_TICKS, Msat, OnionKey, Scid, Tick, Timestamp,
    lock::LockKind,
    onion::{HopPayload, MAX_HOP_COUNT},
};
use sablewire_routing::{
    AttemptKind, ExpiryLimits, FirstHop, HtlcTerms, Limit, Prepayments, RouteHop, RouteQuery, Router, Voucher,
};

use super::record::{ActivePayment, ExpiryTerms};
use crate::{
    channel::{Link, LinkTable},
    forwarding::MIN_EXPIRY_TICKS,
    runtime::{Context, NodeTime},
};

/// Keeps a default expiry below the forwarders' limit even if their clocks are behind.
const EXPIRY_MARGIN_TICKS: u64 = 60;
/// The last hop of a swap's outgoing leg is shortened to no less than this, plus the hold that its default expiry covers.
const MIN_SHORTENED_EXPIRY_TICKS: u64 = 10;
/// What a stalled or slow first hop adds to its round trip. It then costs as much as an unavailable node.
const SLOW_PEER_ROUND_TRIP_MS: u16 = 1000;

/// The first hop's HTLC and the instructions for every hop.
pub(crate) struct PricedRoute {
    pub hops: Vec<RouteHop>,
    pub payloads: Vec<(OnionKey, HopPayload)>,
    pub amount: Msat,
    pub expiry: Tick,
    pub upfront_fee: Msat,
    pub attempt_secret: AttemptSecret,
    pub prepayments: Prepayments,
    /// A channel that has quoted a prepayment which the route lacks.
    pub unpaid_scid: Option<Scid>,
}

impl PricedRoute {
    pub(super) fn compute_final_expiry(&self) -> Tick {
        Tick(self.expiry.0 - (self.hops[0].htlc.expiry_ticks - self.hops[self.hops.len() - 1].htlc.expiry_ticks))
    }

    /// Returns whether the first hop is usable, and cannot pay the upfront fee of a reservation and then the HTLC.
    pub(super) fn lacks_balance_for_reservation(&self, context: &Context, links: &LinkTable) -> bool {
        let required_balance = self.amount.saturating_add(self.upfront_fee).saturating_add(self.upfront_fee);
        links.find(self.hops[0].scid).is_some_and(|link| {
            link.is_usable(context.now()) && link.compute_balance_after_removals() < required_balance
        })
    }
}

pub(super) struct RoutePlanner<'a> {
    pub context: &'a Context,
    pub links: &'a LinkTable,
    pub payment: &'a ActivePayment,
    pub attempt_secret: AttemptSecret,
    /// Treats the channels that the payment would wait for as usable.
    pub includes_connecting_links: bool,
}

impl<'a> RoutePlanner<'a> {
    pub fn new(
        context: &'a Context,
        links: &'a LinkTable,
        payment: &'a ActivePayment,
        attempt_secret: AttemptSecret,
    ) -> Self {
        Self { context, links, payment, attempt_secret, includes_connecting_links: false }
    }

    /// Calls `search` with the query for the whole amount.
    pub fn run_query<R>(&self, fee_budget: Msat, search: impl FnOnce(&RouteQuery) -> R) -> R {
        let Self { context, links, payment, .. } = *self;
        let needs_reservation =
            payment.lock_kind == LockKind::Plain && payment.get_usable_reservation_expiry().is_none();
        let query = RouteQuery {
            source: context.node_id,
            target: payment.invoice.receiver,
            amount: payment.invoice.amount_msat,
            pending_amount: Msat::ZERO,
            now: Timestamp(context.now().0),
            max_fee: fee_budget,
            upfront_fee_count: 1 + u64::from(needs_reservation),
            max_hop_count: MAX_HOP_COUNT,
            max_upfront_fee_ppm: context.config.max_upfront_fee_ppm,
            expiry: self.apply_max_expiry(self.compute_expiry_limits()),
            excluded_channels: &payment.excluded_channels,
            kind: match payment.last_failure {
                Some(_) => AttemptKind::Retry,
                // A plain lock that fails has spent its reservation.
                None if payment.terms.max_attempt_count == 1 || payment.lock_kind == LockKind::Plain => {
                    AttemptKind::Single
                }
                None => AttemptKind::First,
            },
            has_extra_first_hops: self.includes_connecting_links,
            get_spendable_balance: &|scid| {
                links
                    .find(scid)
                    .filter(|link| {
                        link.is_usable(context.now())
                            || (self.includes_connecting_links
                                && payment.find_link_deadline(context.now(), link).is_some())
                    })
                    .map(|link| link.compute_balance_after_removals())
            },
            get_round_trip_ms: &|scid| {
                let first_hop = links.find(scid).map(|link| describe_first_hop(context.now(), link));
                first_hop.map_or(0, |hop| hop.get_round_trip_ms(&payment.invoice.receiver))
            },
        };
        search(&query)
    }

    /// Returns a route whose fees are at most `fee_budget`. Its upfront fee counts twice if the payment lacks a reservation.
    pub fn plan_route(&self, router: &mut Router, fee_budget: Msat) -> Result<PricedRoute, Limit> {
        let payment = self.payment;
        let route = self.run_query(fee_budget, |query| {
            let hops = match &payment.terms.route {
                Some(nodes) => router.resolve_route(query, nodes)?,
                None => router.find_route(query)?,
            };
            Ok(self.price_route(router, query, hops))
        })?;
        // `resolve_route` does not enforce `max_ticks`.
        let is_too_late = payment.terms.expiry.get_max_expiry().is_some_and(|max_expiry| route.expiry > max_expiry);
        if is_too_late { Err(Limit::Expiry) } else { Ok(route) }
    }

    /// Adds the quoted prepayments that `query` allows to `hops`.
    pub fn price_route(&self, router: &Router, query: &RouteQuery, mut hops: Vec<RouteHop>) -> PricedRoute {
        let prepayments = self.payment.add_prepayments(self.context, router, query, &mut hops);
        let (prepayments, unpaid_scid) = (prepayments.unwrap_or_default(), prepayments.err());
        PricedRoute { prepayments, unpaid_scid, ..self.build_payloads(hops, self.payment.list_vouchers(query)) }
    }

    fn apply_max_expiry(&self, limits: ExpiryLimits) -> ExpiryLimits {
        let Self { context, payment, .. } = *self;
        let ExpiryTerms::Bounded { final_expiry, max_expiry } = payment.terms.expiry else { return limits };
        let hold_ms = if final_expiry.is_some() { 0 } else { payment.invoice.hold_ms };
        let min_ticks = hold_ms.div_ceil(context.ticks.tick_ms).saturating_add(MIN_SHORTENED_EXPIRY_TICKS);
        ExpiryLimits {
            final_ticks: limits.final_ticks,
            min_final_ticks: limits.final_ticks.min(min_ticks),
            max_ticks: limits.max_ticks.min(max_expiry.ticks_since(context.tick())),
        }
    }

    fn compute_expiry_limits(&self) -> ExpiryLimits {
        let Self { context, payment, .. } = *self;
        if let Some(final_expiry) = payment.terms.expiry.get_final_expiry() {
            let final_ticks = final_expiry.ticks_since(context.tick());
            return ExpiryLimits { final_ticks, min_final_ticks: final_ticks, max_ticks: MAX_EXPIRY_TICKS };
        }
        let mut limits = compute_default_expiry(context, payment.invoice.hold_ms);
        limits.final_ticks = limits.final_ticks.saturating_add(payment.estimate_receiver_lead(context));
        if payment.terms.route.is_some() { ExpiryLimits { min_final_ticks: 0, ..limits } } else { limits }
    }

    fn build_payloads(&self, hops: Vec<RouteHop>, vouchers: &[Voucher]) -> PricedRoute {
        let Self { context, payment: ActivePayment { invoice, terms, .. }, attempt_secret, .. } = *self;
        // A given expiry that has passed counts as 0 ticks.
        let base_tick = terms.expiry.get_final_expiry().map_or(context.tick(), |expiry| expiry.min(context.tick()));
        let compute_expiry = |hop: &RouteHop| base_tick.saturating_add(hop.htlc.expiry_ticks);
        let build_payload = |hop_index: usize| match hops.get(hop_index + 1) {
            Some(next_hop) => {
                let HtlcTerms { amount, upfront_fee, .. } = next_hop.htlc;
                HopPayload::Forward {
                    scid: next_hop.scid,
                    amount,
                    expiry: compute_expiry(next_hop),
                    voucher_id: Voucher::find_for_hop(vouchers, &hops, hop_index)
                        .map(|voucher| voucher.id)
                        .unwrap_or_default(),
                    upfront_fee,
                    flags: 0,
                }
            }
            None => HopPayload::Receive {
                amount: invoice.amount_msat,
                expiry: compute_expiry(&hops[hop_index]),
                payment_secret: invoice.payment_secret,
                payment_hash: invoice.payment_hash,
                attempt_secret,
            },
        };
        let payloads =
            hops.iter().enumerate().map(|(hop_index, hop)| (hop.onion_key, build_payload(hop_index))).collect();
        let HtlcTerms { amount, upfront_fee, .. } = hops[0].htlc;
        let (expiry, prepayments) = (compute_expiry(&hops[0]), Prepayments::default());
        PricedRoute { expiry, hops, payloads, amount, upfront_fee, attempt_secret, prepayments, unpaid_scid: None }
    }
}

fn describe_first_hop(now: NodeTime, link: &Link) -> FirstHop {
    let round_trip_ms = link.get_round_trip_ms();
    let penalty_ms = if link.is_stalled_or_slow(now) { SLOW_PEER_ROUND_TRIP_MS } else { 0 };
    let (peer, balance) = (link.peer(), link.compute_balance_after_removals());
    FirstHop { peer, balance, round_trip_ms, forwarding_round_trip_ms: round_trip_ms.saturating_add(penalty_ms) }
}

pub(crate) fn list_first_hops(context: &Context, links: &LinkTable) -> impl Iterator<Item = (Scid, FirstHop)> {
    let now = context.now();
    links.iter().filter(move |link| link.is_usable(now)).map(move |link| (link.scid(), describe_first_hop(now, link)))
}

/// Returns the limits of a payment without a given expiry, whose receiver may hold it for `hold_ms`.
pub(crate) fn compute_default_expiry(context: &Context, hold_ms: u64) -> ExpiryLimits {
    let (config, tick_ms) = (&context.config, context.ticks.tick_ms);
    let hold_ticks = hold_ms.div_ceil(tick_ms);
    let claim_ticks = config.compute_final_expiry_ticks(tick_ms);
    let min_final_ticks = config.final_expiry_ticks.max(hold_ticks.saturating_add(MIN_EXPIRY_TICKS));
    ExpiryLimits {
        // The expiry and the upfront fees must suit every tick that a hop may assume around a ledger outage.
        final_ticks: claim_ticks
            .saturating_add(hold_ticks)
            .saturating_add(context.ticks.estimate_peer_lead(context.now())),
        min_final_ticks,
        max_ticks: MAX_EXPIRY_TICKS - EXPIRY_MARGIN_TICKS,
    }
}
