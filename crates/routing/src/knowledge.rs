//! What a sender has learned from its own attempts. Nodes are named by their indices in the graph.

use std::{hash::Hash, sync::Arc};

use foldhash::HashMap;
use sablewire_proto::{Msat, Scid, Timestamp, graph::ChannelPolicy};

use crate::{
    absences::AbsenceTable, in_flight::InFlightTable, latency::LatencyTable, liquidity::LiquidityTable,
    overlay::GraphOverlay, penalties::Penalties, prepayments::QuoteTable,
};

/// The limit on the pairs or nodes of one table.
pub(crate) const MAX_ENTRY_COUNT: usize = 4096;

/// A payer and its payee.
pub(crate) type Pair = (u32, u32);
/// One direction of a channel.
pub(crate) type Hop = (Pair, Scid);

/// What an attempt shows about the liquidity of its channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptOutcome {
    Settled,
    /// The payer of hop `hop_index` lacked the balance.
    InsufficientBalance {
        hop_index: usize,
    },
    /// The HTLC crossed `hop_count` channels and then failed for another reason.
    Failed {
        hop_count: usize,
    },
}

#[derive(Clone, Default)]
pub(crate) struct Knowledge {
    pub penalties: Penalties,
    pub liquidity: LiquidityTable,
    pub in_flight: InFlightTable,
    pub latency: LatencyTable,
    pub quotes: QuoteTable,
    pub absences: Arc<AbsenceTable>,
}

pub(crate) fn remap_pair((payer, payee): Pair, remap: &impl Fn(u32) -> Option<u32>) -> Option<Pair> {
    remap(payer).zip(remap(payee))
}

/// Drops the older half of a full table.
pub(crate) fn limit_entry_count<K: Copy + Ord + Hash, V, T: Ord>(
    table: &mut HashMap<K, V>,
    get_update_time: impl Fn(&V) -> T,
) {
    if table.len() >= MAX_ENTRY_COUNT {
        let mut keys: Vec<_> = table.iter().map(|(key, value)| (get_update_time(value), *key)).collect();
        for (_, key) in keys.select_nth_unstable(MAX_ENTRY_COUNT / 2).0 {
            table.remove(key);
        }
    }
}

/// Returns the parallel channels that the forwarder of `hop` tries for `amount` before it reports a lack of balance.
fn list_substitutes(graph: &GraphOverlay, (pair, scid): Hop, amount: Msat) -> impl Iterator<Item = Scid> {
    let paid_policy = graph.find_edge(pair, scid).map(|(_, edge)| edge.to_policy());
    let is_covered = move |policy: ChannelPolicy| {
        paid_policy.is_some_and(|paid_policy| {
            policy.compute_success_fee(amount) <= paid_policy.compute_success_fee(amount)
                && policy.upfront_fee_ppm <= paid_policy.upfront_fee_ppm
                && policy.cltv_expiry_delta <= paid_policy.cltv_expiry_delta
                && (policy.min_htlc_msat..=policy.max_htlc_msat).contains(&amount)
        })
    };
    let edges = graph.find_edges(pair.0, pair.1).map(|(_, edge)| edge);
    edges.filter(move |edge| edge.scid != scid.0 && is_covered(edge.to_policy())).map(|edge| Scid(edge.scid))
}

impl Knowledge {
    pub fn copy_for_search(&self) -> Self {
        Self {
            penalties: self.penalties.clone(),
            liquidity: self.liquidity.clone(),
            in_flight: self.in_flight.copy_loads(),
            latency: self.latency.clone(),
            quotes: self.quotes.clone(),
            absences: Arc::clone(&self.absences),
        }
    }

    pub fn has_transient_costs(&self) -> bool {
        !self.penalties.is_empty() || !self.liquidity.is_empty() || self.latency.has_queues() || !self.quotes.is_empty()
    }

    /// Learns whether the forwarder of `hop` had the balance for `amount`, and whether the HTLC has moved it.
    pub fn record_hop(&mut self, graph: &GraphOverlay, now: Timestamp, hop: Hop, amount: Msat, result: HopResult) {
        let ((pair @ (payer, payee), scid), amount) = (hop, amount.0 as f32);
        let held_amount = self.in_flight.find_load(pair, || scid).map_or(0.0, |load| load.amount.0 as f32);
        let reverse_hop = ((payee, payer), scid);
        self.liquidity.record_result(now, hop, amount + held_amount, result == HopResult::InsufficientBalance);
        match result {
            HopResult::InsufficientBalance => {
                self.penalties.penalize_refusing_node(now, payer);
                for substitute in list_substitutes(graph, hop, Msat(amount as u64)) {
                    self.liquidity.lower_upper_bound(now, (pair, substitute), amount + held_amount);
                }
                // The rest of the capacity, of which `max_amount` is a lower bound, is the payee's or in flight.
                let capacity = graph.find_edge(pair, scid).map_or(0, |(_, edge)| edge.max_amount().0);
                self.liquidity.raise_lower_bound(now, reverse_hop, capacity as f32 - amount - held_amount);
            }
            HopResult::Settled => {
                self.liquidity.shift_bounds(hop, -amount);
                self.liquidity.shift_bounds(reverse_hop, amount);
                self.liquidity.raise_lower_bound(now, reverse_hop, amount);
            }
            HopResult::Forwarded => {}
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.penalties.remove_expired(now);
        self.liquidity.remove_expired(now);
        self.in_flight.remove_expired(now);
        self.latency.remove_expired(now);
        self.quotes.remove_expired(now);
    }

    /// Returns the same knowledge for the node indices of `new_graph`.
    pub fn remap_nodes(self, old_graph: &GraphOverlay, new_graph: &GraphOverlay) -> Self {
        let remap = |index| new_graph.find_node_index(&old_graph.get_keys(index).0);
        Self {
            penalties: self.penalties.remap_nodes(&remap),
            liquidity: self.liquidity.remap_nodes(&remap),
            latency: self.latency.remap_nodes(&remap),
            quotes: self.quotes.remap_nodes(&remap),
            absences: Arc::new(self.absences.remap_nodes(new_graph)),
            in_flight: self.in_flight.remap_nodes(new_graph, &remap),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HopResult {
    InsufficientBalance,
    /// The HTLC failed at a later hop.
    Forwarded,
    Settled,
}
