//! Quotes the routes and the fees of a payment, on a copy of the router that another thread can search.

use std::collections::BTreeMap;

use sablewire_api::{QuotedHop, QuotedRoute, RouteQuote};
use sablewire_proto::{Msat, NodeId, Scid, Timestamp, lock::LockKind};
use sablewire_routing::{ExpiryLimits, RouteHop, RouteQuery, Router};

use super::{compute_default_expiry, compute_default_fee_limit};
use crate::Switch;

/// The parts of an invoice and of a payment's options that decide its routes.
#[derive(Clone, Copy, Debug)]
pub struct QuoteTerms {
    pub receiver: NodeId,
    pub amount: Msat,
    pub hold_ms: u64,
    pub lock_kind: LockKind,
    pub fee_limit: Option<Msat>,
    pub max_part_count: usize,
}

/// Everything that a quote needs from the switch.
pub struct QuoteJob {
    terms: QuoteTerms,
    router: Router,
    source: NodeId,
    now: Timestamp,
    expiry: ExpiryLimits,
    max_upfront_fee_ppm: u32,
    /// The spendable balance and the round trip in ms of each usable channel.
    first_hops: BTreeMap<Scid, (Msat, u16)>,
}

impl Switch {
    /// Its time grows with the node's own channels and the changes to its graph, and not with the graph.
    pub fn prepare_quote(&self, terms: QuoteTerms) -> QuoteJob {
        let context = &self.context;
        let links = self.state.links.iter().filter(|link| link.is_usable(context.now()));
        let first_hops =
            links.map(|link| (link.scid(), (link.compute_balance_after_removals(), link.get_round_trip_ms())));
        QuoteJob {
            terms,
            router: self.router.copy_without_cache(),
            source: context.node_id,
            now: Timestamp(context.now().0),
            expiry: compute_default_expiry(context, terms.hold_ms),
            max_upfront_fee_ppm: context.config.max_upfront_fee_ppm,
            first_hops: first_hops.collect(),
        }
    }
}

impl Switch {
    /// Prepares the quote of a payment of `amount` to this node that leaves by `first_scid`, as far as the peer of `last_scid`.
    /// Returns `None` if the last hop exceeds `fee_limit`, or a forwarder could choose a parallel channel.
    pub fn prepare_circular_quote(
        &self,
        first_scid: Scid,
        last_scid: Scid,
        amount: Msat,
        fee_limit: Msat,
    ) -> Option<QuoteJob> {
        let links = &self.state.links;
        let (first, last) = (links.find(first_scid)?, links.find(last_scid)?);
        let count_channels =
            |peer| links.list_peer_scids(&peer).iter().filter(|scid| !links.get(**scid).is_frozen()).count();
        if [first.peer(), last.peer()].map(count_channels) != [1, 1] || last.channel().remote_balance() < amount {
            return None;
        }
        let (fee, upfront_fee) =
            (last.peer_policy().compute_success_fee(amount), last.peer_policy().compute_upfront_fee(amount, 0));
        let mut job = self.prepare_quote(QuoteTerms {
            receiver: last.peer(),
            amount: Some(amount + fee).filter(|amount| *amount <= sablewire_proto::MAX_AMOUNT)?,
            hold_ms: 0,
            lock_kind: LockKind::Attempt,
            fee_limit: Some(fee_limit.checked_sub(fee + upfront_fee)?),
            max_part_count: 1,
        });
        job.first_hops.retain(|scid, _| *scid == first_scid);
        Some(job)
    }
}

impl QuoteJob {
    pub fn compute_quote(mut self) -> RouteQuote {
        let QuoteTerms { receiver, amount, lock_kind, fee_limit, max_part_count, .. } = self.terms;
        let query = RouteQuery {
            now: self.now,
            max_fee: fee_limit.unwrap_or(compute_default_fee_limit(amount)),
            upfront_fee_count: 1 + u64::from(lock_kind == LockKind::Plain),
            max_upfront_fee_ppm: self.max_upfront_fee_ppm,
            expiry: self.expiry,
            get_spendable_balance: &|scid| self.first_hops.get(&scid).map(|(balance, _)| *balance),
            get_round_trip_ms: &|scid| self.first_hops.get(&scid).map_or(0, |(_, round_trip_ms)| *round_trip_ms),
            ..RouteQuery::new(self.source, receiver, amount)
        };
        let result = self.router.plan_payment(&query, max_part_count);
        let (routes, total_fee_msat, probability) = result
            .as_ref()
            .map_or((&[][..], Msat::ZERO, 0.0), |plan| (&plan.routes, plan.fee, plan.success_probability));
        let routes: Vec<_> = routes.iter().map(|route| self.describe_route(route)).collect();
        let success_fee_msat =
            Msat(routes.iter().flat_map(|route| &route.hops).map(|hop| hop.success_fee_msat.0).sum());
        RouteQuote {
            receiver,
            amount_msat: amount,
            fee_limit_msat: query.max_fee,
            route_limit: result.err().map(|limit| limit.as_str().to_owned()),
            success_fee_msat,
            upfront_fee_msat: total_fee_msat - success_fee_msat,
            total_fee_msat,
            success_percent: (100.0 * probability).round() as u8,
            routes,
        }
    }

    fn describe_route(&self, route: &[RouteHop]) -> QuotedRoute {
        let describe_hop = |(hop_index, hop): (usize, &RouteHop)| {
            let next_htlc = route.get(hop_index + 1).unwrap_or(hop).htlc;
            QuotedHop {
                scid: hop.scid,
                node_id: hop.payee,
                alias: self.router.graph.find_node(&hop.payee).map(|node| node.alias).unwrap_or_default(),
                amount_msat: hop.htlc.amount,
                expiry_ticks: hop.htlc.expiry_ticks,
                success_fee_msat: hop.htlc.amount - next_htlc.amount,
                upfront_fee_msat: hop.htlc.upfront_fee - next_htlc.upfront_fee,
            }
        };
        let hops = route.iter().enumerate().map(describe_hop).collect();
        QuotedRoute { amount_msat: route[route.len() - 1].htlc.amount, hops }
    }
}
