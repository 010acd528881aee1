//! The durable scores. They belong to channels, because a channel costs a deposit and a node identity costs nothing.

use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

use crate::{
    decay::{Decay, DecayingSum},
    traffic::{Traffic, TypicalAmount},
    types::Pair,
};

/// The most channels, and the most pairs, with a score. Beyond it the lower half is dropped.
const MAX_SCORE_COUNT: usize = 1 << 16;

/// The durable scores of all channels.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Reputation {
    pub(crate) channels: HashMap<u64, ChannelScore>,
    pub(crate) pair_fees: HashMap<Pair, DecayingSum>,
    /// The sum of all `outgoing_fees`.
    pub(crate) total_fees: DecayingSum,
    pub(crate) typical_amount: TypicalAmount,
    /// Of the last resolved HTLC.
    pub(crate) tick_ms: u32,
    pub(crate) observed_refusal_count: u64,
}

/// Fees and penalties are in msat. `headroom` counts nominal fees in all but the two incoming sums.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChannelScore {
    pub incoming_fees: DecayingSum,
    /// For endorsed HTLCs that resolved slowly, and for late settles.
    pub incoming_penalty: DecayingSum,
    /// `headroom`: the sum of `pair_fees` with this incoming channel. BOLT policies: the revenue threshold.
    pub revenue: DecayingSum,
    /// Net of `outgoing_penalty`.
    pub outgoing_fees: DecayingSum,
    pub outgoing_penalty: DecayingSum,
    /// In payments. Determines the allowance.
    pub credit: DecayingSum,
    /// The sum of `Excess::burst_share` over the HTLCs that failed slowly.
    pub jammed_share: DecayingSum,
    pub traffic: Traffic,
    /// When this outgoing channel last held a congestion slot of `bolt-1280` beyond the resolution period.
    pub congestion_misused_at_ms: Option<u64>,
}

impl Reputation {
    pub(crate) fn get_score(&self, channel_id: u64) -> ChannelScore {
        self.channels.get(&channel_id).copied().unwrap_or_default()
    }

    pub(crate) fn get_score_mut(&mut self, channel_id: u64) -> &mut ChannelScore {
        self.channels.entry(channel_id).or_default()
    }

    pub(crate) fn prune_scores(&mut self, decay: Decay) {
        prune_lower_half(&mut self.pair_fees, |fees| fees.get_value(decay));
        prune_lower_half(&mut self.channels, |score| {
            score.incoming_fees.get_value(decay) + score.outgoing_fees.get_value(decay)
        });
    }
}

/// The key breaks ties, so that exactly half is dropped in any iteration order.
fn prune_lower_half<K: Copy + Ord + Hash, V>(scores: &mut HashMap<K, V>, get_value: impl Fn(&V) -> f64) {
    if scores.len() > MAX_SCORE_COUNT {
        let mut entries: Vec<_> = scores.iter().map(|(&key, score)| (get_value(score), key)).collect();
        let compare = |first: &(f64, K), second: &(f64, K)| first.0.total_cmp(&second.0).then(first.1.cmp(&second.1));
        for (_, key) in entries.select_nth_unstable_by(scores.len() / 2, compare).0 {
            scores.remove(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pruning_keeps_the_upper_half_when_most_scores_are_equal() {
        let mut scores: HashMap<usize, f64> = (1..=MAX_SCORE_COUNT).map(|key| (key, 1.0)).collect();
        prune_lower_half(&mut scores, |&value| value);
        assert_eq!(scores.len(), MAX_SCORE_COUNT);
        scores.insert(0, 2.0);
        prune_lower_half(&mut scores, |&value| value);
        assert_eq!((scores.len(), scores[&0]), (MAX_SCORE_COUNT / 2 + 1, 2.0));
    }
}
