//! A short memory of congested and unavailable forwarders.

use foldhash::HashMap;
use sablewire_proto::Timestamp;

use crate::knowledge::{Pair, remap_pair};

/// The time in which a penalty falls linearly to 0.
const PENALTY_DURATION_MS: u64 = 10_000;
/// Penalties are in hops. They add up over repeated failures.
const PAIR_FAILURE_PENALTY: f32 = 4.0;
/// A node keeps the upfront fees of what it refuses, so each failure also counts against its other channels.
const REFUSING_NODE_PENALTY: f32 = 0.02;
const UNAVAILABLE_NODE_PENALTY: f32 = 8.0;
/// Anyone can open a channel to a node and report it as unavailable. Outside retries, each peer's report therefore counts
/// with this penalty times that peer's share of the node's capacity.
const FULL_REPORT_PENALTY: f32 = 16.0;
const MAX_PENALTY: f32 = 32.0;

#[derive(Clone, Copy, Default)]
struct Penalty {
    hop_count: f32,
    updated_at: Timestamp,
}

#[derive(Clone, Default)]
pub(crate) struct Penalties {
    pairs: HashMap<Pair, Penalty>,
    nodes: HashMap<u32, Penalty>,
    /// The further penalty of reported nodes in a retry.
    reported_nodes: HashMap<u32, Penalty>,
    /// When each reporter's report of each node last counted.
    report_times: HashMap<Pair, Timestamp>,
    pruned_at: Timestamp,
}

impl Penalty {
    fn evaluate(&self, now: Timestamp) -> f32 {
        let remaining_ms = PENALTY_DURATION_MS.saturating_sub(now.ms_since(self.updated_at));
        self.hop_count * remaining_ms as f32 / PENALTY_DURATION_MS as f32
    }

    fn increase(&mut self, now: Timestamp, hop_count: f32) {
        *self = Self { hop_count: (self.evaluate(now) + hop_count).min(MAX_PENALTY), updated_at: now };
    }
}

impl Penalties {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty() && self.nodes.is_empty()
    }

    #[inline]
    pub fn get_penalty(&self, now: Timestamp, (payer, payee): Pair, is_retry: bool) -> f32 {
        let evaluate = |penalty: Option<&Penalty>| penalty.map_or(0.0, |penalty| penalty.evaluate(now));
        evaluate(self.pairs.get(&(payer, payee)))
            + evaluate(self.nodes.get(&payer))
            + if is_retry { evaluate(self.reported_nodes.get(&payer)) } else { 0.0 }
    }

    pub fn penalize_pair(&mut self, now: Timestamp, payer: u32, payee: u32) {
        self.pairs.entry((payer, payee)).or_default().increase(now, PAIR_FAILURE_PENALTY);
    }

    pub fn penalize_refusing_node(&mut self, now: Timestamp, node: u32) {
        self.nodes.entry(node).or_default().increase(now, REFUSING_NODE_PENALTY);
    }

    pub fn penalize_unavailable_node(&mut self, now: Timestamp, node: u32) {
        self.nodes.entry(node).or_default().increase(now, UNAVAILABLE_NODE_PENALTY);
    }

    /// Records the report of the first node of `pair` that `node` is unavailable. Their channels are `capacity_share` of its capacity.
    pub fn record_report(&mut self, now: Timestamp, pair @ (_, node): Pair, capacity_share: f32) {
        self.reported_nodes.insert(node, Penalty { hop_count: UNAVAILABLE_NODE_PENALTY, updated_at: now });
        if self.report_times.get(&pair).is_none_or(|time| now.ms_since(*time) >= PENALTY_DURATION_MS) {
            self.report_times.insert(pair, now);
            self.nodes.entry(node).or_default().increase(now, FULL_REPORT_PENALTY * capacity_share);
        }
    }

    pub fn remap_nodes(self, remap: &impl Fn(u32) -> Option<u32>) -> Self {
        Self {
            pairs: self.pairs.into_iter().filter_map(|(pair, value)| Some((remap_pair(pair, remap)?, value))).collect(),
            nodes: self.nodes.into_iter().filter_map(|(node, value)| Some((remap(node)?, value))).collect(),
            reported_nodes: self
                .reported_nodes
                .into_iter()
                .filter_map(|(node, value)| Some((remap(node)?, value)))
                .collect(),
            report_times: self
                .report_times
                .into_iter()
                .filter_map(|(pair, time)| Some((remap_pair(pair, remap)?, time)))
                .collect(),
            ..self
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        if now.ms_since(self.pruned_at) >= PENALTY_DURATION_MS {
            self.pruned_at = now;
            self.pairs.retain(|_, penalty| now.ms_since(penalty.updated_at) < PENALTY_DURATION_MS);
            self.nodes.retain(|_, penalty| now.ms_since(penalty.updated_at) < PENALTY_DURATION_MS);
            self.reported_nodes.retain(|_, penalty| now.ms_since(penalty.updated_at) < PENALTY_DURATION_MS);
            self.report_times.retain(|_, time| now.ms_since(*time) < PENALTY_DURATION_MS);
        }
    }
}
