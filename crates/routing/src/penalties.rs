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
    pub fn get_penalty(&self, now: Timestamp, (payer, payee): Pair) -> f32 {
        let evaluate = |penalty: Option<&Penalty>| penalty.map_or(0.0, |penalty| penalty.evaluate(now));
        evaluate(self.pairs.get(&(payer, payee))) + evaluate(self.nodes.get(&payer))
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

    pub fn remap_nodes(self, remap: &impl Fn(u32) -> Option<u32>) -> Self {
        Self {
            pairs: self.pairs.into_iter().filter_map(|(pair, value)| Some((remap_pair(pair, remap)?, value))).collect(),
            nodes: self.nodes.into_iter().filter_map(|(node, value)| Some((remap(node)?, value))).collect(),
            ..self
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        if now.ms_since(self.pruned_at) >= PENALTY_DURATION_MS {
            self.pruned_at = now;
            self.pairs.retain(|_, penalty| now.ms_since(penalty.updated_at) < PENALTY_DURATION_MS);
            self.nodes.retain(|_, penalty| now.ms_since(penalty.updated_at) < PENALTY_DURATION_MS);
        }
    }
}
