//! The quotes of congested forwarders, and the prepayments that they add to a route.

use foldhash::HashMap;
use sablewire_proto::{
    MAX_EXPIRY_TICKS, Msat, NodeId, Scid, Timestamp,
    prepayment::{MAX_SLOT_AMOUNT, Quote, VoucherId},
};

use crate::{
    knowledge::{Pair, limit_entry_count, remap_pair},
    route::{HtlcTerms, RouteHop},
    router::Router,
};

/// For this long after a quote, payments prepay without being asked.
const QUOTE_LIFETIME_MS: u64 = 20_000;
/// The time in which the penalty for a lost prepayment falls linearly to 0.
const LOSS_DURATION_MS: u64 = 600_000;
/// In hops, on every channel of the forwarder that kept a prepayment.
const LOSS_PENALTY: f32 = 2.0;
const MAX_LOSS_PENALTY: f32 = 32.0;
/// A route's cost counts this part of a prepayment as lost.
const LOSS_RISK: f32 = 0.02;
/// The part of a prepayment beyond the success fee is a fee that the forwarder has not advertised. A route's cost counts it
/// this many times, so that quoting it attracts fewer payments than advertising it.
const UNADVERTISED_FEE_WEIGHT: f32 = 4.0;

#[derive(Clone, Copy)]
struct StoredQuote {
    quote: Quote,
    /// The channel's advertised fee terms.
    base_fee: f32,
    fee_rate: f32,
    quoted_at: Timestamp,
}

#[derive(Clone, Default)]
pub(crate) struct QuoteTable {
    quotes: HashMap<Pair, StoredQuote>,
    /// The penalty in hops of each forwarder that has kept a prepayment, and its time.
    losses: HashMap<u32, (f32, Timestamp)>,
    pruned_at: Timestamp,
}

/// The prepayments of one route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Prepayments {
    /// Bit `i` is set if the payer of hop `i` is prepaid.
    hop_mask: u16,
    /// A prepaid channel lacks slots, so the HTLC should be short.
    pub has_scarce_slots: bool,
    /// One has last refused an HTLC that was not.
    pub requires_short_hold: bool,
}

impl Prepayments {
    pub fn is_empty(self) -> bool {
        self.hop_mask == 0
    }

    pub fn includes_hop(self, hop_index: usize) -> bool {
        self.hop_mask.unbounded_shr(hop_index as u32) & 1 == 1
    }
}

/// A prepayment that `forwarder` has kept of a failed attempt, and deducts from the next one.
#[derive(Clone, Copy, Debug)]
pub struct Voucher {
    pub forwarder: NodeId,
    pub id: VoucherId,
    pub amount: Msat,
}

impl Voucher {
    /// Returns the voucher that the payee of `route[hop_index]` redeems. A route that repeats a forwarder names it the first time.
    pub fn find_for_hop<'a>(vouchers: &'a [Self], route: &[RouteHop], hop_index: usize) -> Option<&'a Self> {
        let voucher = vouchers.iter().find(|voucher| voucher.forwarder == route[hop_index].payee)?;
        route[..hop_index].iter().all(|hop| hop.payee != voucher.forwarder).then_some(voucher)
    }
}

impl RouteHop {
    /// Returns the part of the upfront fee of the hop `incoming` that prepays this one.
    pub fn measure_prepayment(&self, incoming: &Self) -> Msat {
        incoming.htlc.upfront_fee.saturating_sub(self.htlc.upfront_fee).saturating_sub(self.compute_upfront_fee())
    }

    fn compute_upfront_fee(&self) -> Msat {
        self.policy.compute_upfront_fee(self.htlc.amount, self.htlc.expiry_ticks.min(MAX_EXPIRY_TICKS))
    }
}

impl QuoteTable {
    pub fn is_empty(&self) -> bool {
        self.quotes.is_empty() && self.losses.is_empty()
    }

    fn find_quote(&self, now: Timestamp, pair: Pair) -> Option<&StoredQuote> {
        self.quotes.get(&pair).filter(|stored| now.ms_since(stored.quoted_at) < QUOTE_LIFETIME_MS)
    }

    /// Returns the expected cost in msat of a quoted prepayment for `amount`.
    #[inline]
    pub fn estimate_cost(&self, now: Timestamp, pair: Pair, amount: f32) -> f32 {
        self.find_quote(now, pair).map_or(0.0, |stored| {
            let fee = stored.base_fee + stored.fee_rate * amount;
            let prepayment = (fee / 2.0).max(stored.quote.min_prepayment.0 as f32);
            LOSS_RISK * prepayment + UNADVERTISED_FEE_WEIGHT * (prepayment - fee).max(0.0)
        })
    }

    /// Returns the penalty of `forwarder` in hops.
    #[inline]
    pub fn get_loss_penalty(&self, now: Timestamp, forwarder: u32) -> f32 {
        self.losses.get(&forwarder).map_or(0.0, |&(penalty, lost_at)| {
            penalty * LOSS_DURATION_MS.saturating_sub(now.ms_since(lost_at)) as f32 / LOSS_DURATION_MS as f32
        })
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        if now.ms_since(self.pruned_at) >= QUOTE_LIFETIME_MS {
            self.pruned_at = now;
            self.quotes.retain(|_, stored| now.ms_since(stored.quoted_at) < QUOTE_LIFETIME_MS);
            self.losses.retain(|_, (_, lost_at)| now.ms_since(*lost_at) < LOSS_DURATION_MS);
        }
    }

    pub fn remap_nodes(self, remap: &impl Fn(u32) -> Option<u32>) -> Self {
        let quotes = self.quotes.into_iter().filter_map(|(pair, value)| Some((remap_pair(pair, remap)?, value)));
        let losses = self.losses.into_iter().filter_map(|(node, value)| Some((remap(node)?, value)));
        Self { quotes: quotes.collect(), losses: losses.collect(), ..self }
    }
}

impl Router {
    /// Remembers the quote of `payer` for its channels to `payee`. Returns false, and ignores it, if it exceeds what
    /// the channel `scid`'s advertised policy allows.
    pub fn record_quote(
        &mut self,
        now: Timestamp,
        payer: &NodeId,
        (scid, payee): (Scid, NodeId),
        quote: Quote,
    ) -> bool {
        let Some(pair) = self.index_pair(payer, &payee) else { return false };
        let Some((_, edge)) = self.graph.find_edge(pair, scid) else { return false };
        let policy = edge.to_policy();
        if policy.upfront_fee_ppm == 0 || quote.min_prepayment > policy.compute_prepayment(MAX_SLOT_AMOUNT) {
            return false;
        }
        let (base_fee, fee_rate) = (policy.base_fee_msat.0 as f32, policy.fee_rate_ppm as f32 / 1e6);
        let quotes = &mut self.knowledge.quotes.quotes;
        limit_entry_count(quotes, |stored| stored.quoted_at);
        quotes.insert(pair, StoredQuote { quote, base_fee, fee_rate, quoted_at: now });
        true
    }

    /// Records that `forwarder` has kept a prepayment, its own or a later hop's, of an attempt that did not reach its receiver.
    pub fn record_lost_prepayment(&mut self, now: Timestamp, forwarder: &NodeId) {
        let Some(node) = self.graph.find_node_index(forwarder) else { return };
        let table = &mut self.knowledge.quotes;
        let penalty = (table.get_loss_penalty(now, node) + LOSS_PENALTY).min(MAX_LOSS_PENALTY);
        limit_entry_count(&mut table.losses, |(_, lost_at)| *lost_at);
        table.losses.insert(node, (penalty, now));
    }

    /// Returns `route` with `vouchers` deducted, and if `pays_quotes` with the prepayments that its forwarders have recently
    /// quoted, or `None` if neither changes it. A voucher counts towards a prepayment.
    pub fn add_prepayments(
        &self,
        now: Timestamp,
        route: &[RouteHop],
        vouchers: &[Voucher],
        pays_quotes: bool,
    ) -> Option<(Vec<RouteHop>, Prepayments)> {
        let table = &self.knowledge.quotes;
        if vouchers.is_empty() && (table.quotes.is_empty() || !pays_quotes) {
            return None;
        }
        let (mut route, mut prepayments, mut is_changed) = (route.to_vec(), Prepayments::default(), false);
        for hop_index in (1..route.len()).rev() {
            let hop @ RouteHop { policy, payee, htlc, .. } = route[hop_index];
            let voucher = Voucher::find_for_hop(vouchers, &route, hop_index - 1);
            let (incoming, deduction) =
                (&mut route[hop_index - 1], voucher.map_or(Msat::ZERO, |voucher| voucher.amount));
            let pair = self.index_pair(&incoming.payee, &payee).filter(|_| pays_quotes);
            let prepayment = match pair.and_then(|pair| table.find_quote(now, pair)) {
                Some(StoredQuote { quote, .. }) => {
                    prepayments.hop_mask |= 1 << hop_index;
                    prepayments.has_scarce_slots |= quote.min_prepayment > Msat::ZERO;
                    prepayments.requires_short_hold |= quote.requires_short_hold;
                    let min_prepayment = quote.min_prepayment.min(policy.compute_prepayment(MAX_SLOT_AMOUNT));
                    policy.compute_prepayment(htlc.amount).max(min_prepayment).max(deduction)
                }
                None if !is_changed && voucher.is_none() => continue,
                None => deduction,
            };
            is_changed = true;
            let success_fee = policy.deduct_prepayment(htlc.amount, prepayment);
            let min_amount = incoming.policy.min_htlc_msat.min(incoming.htlc.amount);
            incoming.htlc = HtlcTerms {
                amount: htlc.amount.saturating_add(success_fee).max(min_amount),
                upfront_fee: htlc
                    .upfront_fee
                    .saturating_add(hop.compute_upfront_fee())
                    .saturating_add(prepayment - deduction),
                ..incoming.htlc
            };
        }
        is_changed.then_some((route, prepayments))
    }

    fn index_pair(&self, payer: &NodeId, payee: &NodeId) -> Option<Pair> {
        self.graph.find_node_index(payer).zip(self.graph.find_node_index(payee))
    }
}
