//! The paths that recent searches have found, by receiver.
//!
//! A cached path is rated again for each payment. If it costs no more than when it was the cheapest, it still is, unless
//! another has become cheaper. So a failure or a load on it causes a new search at once, and the rest waits for its expiry.

use foldhash::HashMap;
use sablewire_proto::Timestamp;

use crate::{cost::CostTerms, route::Path, scorer::EdgeScorer};

const LIFETIME_MS: u64 = 10_000;
/// Of a path whose search has avoided something that may end at any time.
const TRANSIENT_LIFETIME_MS: u64 = 1000;
const MAX_RECEIVER_COUNT: usize = 4096;
const MAX_PATH_COUNT: usize = 4;
/// The increase of a path's cost, in hops, that causes no new search.
const COST_TOLERANCE: f32 = 0.01;
/// A path serves amounts that differ by at most this factor from one for which it was the cheapest.
const AMOUNT_TOLERANCE: f32 = 2.0;

struct CachedPath {
    nodes: Vec<u32>,
    cost: CostTerms,
    /// The least and the greatest amount for which it was the cheapest. Fees are linear, so it also is between them.
    amount_range: [f32; 2],
    expires_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct RouteCache {
    /// By the indices of the source and the target. The newest path is the last.
    paths: HashMap<[u32; 2], Vec<CachedPath>>,
    graph_revision: u64,
    pruned_at: Timestamp,
}

impl RouteCache {
    pub fn find_path<'a>(&self, scorer: &EdgeScorer<'a>) -> Option<Path<'a>> {
        let (model, now) = (scorer.model, scorer.query.now);
        let rate_path = |cached: &CachedPath| {
            let [min_amount, max_amount] = cached.amount_range;
            let amounts = min_amount / AMOUNT_TOLERANCE..=max_amount * AMOUNT_TOLERANCE;
            if now >= cached.expires_at || !amounts.contains(&model.amount) {
                return None;
            }
            let (path, cost) = scorer.select_channels(&cached.nodes)?;
            let max_cost = model.evaluate_terms(cached.cost) + COST_TOLERANCE * model.hop_cost;
            Some((model.evaluate_terms(cost), path)).filter(|(cost, _)| *cost <= max_cost)
        };
        let rated_paths = self.paths.get(&scorer.endpoints)?.iter().filter_map(rate_path);
        rated_paths.min_by(|first, second| first.0.total_cmp(&second.0)).map(|(_, path)| path)
    }

    /// Stores the cheapest path that a search with `scorer` has found.
    pub fn insert_path(&mut self, scorer: &EdgeScorer, nodes: Vec<u32>, cost: CostTerms) {
        if self.paths.len() >= MAX_RECEIVER_COUNT && !self.paths.contains_key(&scorer.endpoints) {
            return;
        }
        let paths = self.paths.entry(scorer.endpoints).or_insert_with(|| Vec::with_capacity(1));
        let amount = scorer.model.amount;
        let earlier_path = paths.iter().position(|cached| cached.nodes == nodes).map(|index| paths.remove(index));
        let [min_amount, max_amount] = earlier_path.map_or([amount; 2], |cached| cached.amount_range);
        if paths.len() == MAX_PATH_COUNT {
            paths.remove(0);
        }
        let lifetime_ms = if scorer.has_transient_costs() { TRANSIENT_LIFETIME_MS } else { LIFETIME_MS };
        let (amount_range, expires_at) =
            ([min_amount.min(amount), max_amount.max(amount)], scorer.query.now.add_ms(lifetime_ms));
        paths.push(CachedPath { nodes, cost, amount_range, expires_at });
    }

    pub fn remove_paths(&mut self, scorer: &EdgeScorer) {
        self.paths.remove(&scorer.endpoints);
    }

    /// Drops every path if the graph has changed, and otherwise the receivers without a current path.
    pub fn remove_expired(&mut self, now: Timestamp, graph_revision: u64) {
        if graph_revision != self.graph_revision {
            self.graph_revision = graph_revision;
            self.paths.clear();
        } else if now.ms_since(self.pruned_at) >= TRANSIENT_LIFETIME_MS {
            self.pruned_at = now;
            self.paths.retain(|_, paths| paths.iter().any(|cached| now < cached.expires_at));
        }
    }
}
