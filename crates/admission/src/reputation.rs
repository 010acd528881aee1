//! The durable scores. They belong to accounts: a peer's channels under `headroom`, and one channel otherwise.

use std::{cmp::max_by_key, hash::Hash};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

use crate::{
    decay::{Decay, DecayingSum},
    traffic::{Traffic, TypicalAmount},
    types::Pair,
};

/// The most accounts, and the most pairs, with a score. Beyond it the lower half is dropped.
const MAX_SCORE_COUNT: usize = 1 << 16;
/// Stands for the node itself, in the pairs of the payments that it receives.
pub(crate) const OWN_ACCOUNT_ID: u64 = u64::MAX;

/// The durable scores of all accounts.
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
    /// For late settles. `bolt-1071`: for endorsed HTLCs that resolved slowly.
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
    pub(crate) fn get_score(&self, account_id: u64) -> ChannelScore {
        self.channels.get(&account_id).copied().unwrap_or_default()
    }

    pub(crate) fn get_score_mut(&mut self, account_id: u64) -> &mut ChannelScore {
        self.channels.entry(account_id).or_default()
    }

    pub(crate) fn get_pair_fees_msat(&self, pair: Pair, decay: Decay) -> f64 {
        self.pair_fees.get(&pair).map_or(0.0, |fees| fees.get_value(decay))
    }

    /// Moves the `headroom` scores of `channel_id` to `account_id`. Stored formats 1 and 2 have them by channel.
    pub(crate) fn merge_scores(&mut self, channel_id: u64, account_id: u64, half_life_ms: f64) {
        if channel_id == account_id {
            return;
        }
        let Some(source) = self.channels.remove(&channel_id) else { return };
        let target = self.get_score_mut(account_id);
        for (sum, addend) in [
            (&mut target.incoming_fees, source.incoming_fees),
            (&mut target.incoming_penalty, source.incoming_penalty),
            (&mut target.revenue, source.revenue),
            (&mut target.outgoing_fees, source.outgoing_fees),
            (&mut target.outgoing_penalty, source.outgoing_penalty),
        ] {
            sum.merge_sum(addend, half_life_ms);
        }
        // These two have bounds, which a sum could exceed.
        target.credit = max_by_key(target.credit, source.credit, DecayingSum::updated_at_ms);
        target.jammed_share = max_by_key(target.jammed_share, source.jammed_share, DecayingSum::updated_at_ms);
        target.traffic.merge_traffic(source.traffic, half_life_ms);

        let mut pairs: Vec<_> =
            self.pair_fees.keys().copied().filter(|pair| pair.0 == channel_id || pair.1 == channel_id).collect();
        // The order of the additions affects their rounding.
        pairs.sort_unstable();
        let replace_id = |id| if id == channel_id { account_id } else { id };
        for pair in pairs {
            let fees = self.pair_fees.remove(&pair).unwrap_or_default();
            self.pair_fees.entry((replace_id(pair.0), replace_id(pair.1))).or_default().merge_sum(fees, half_life_ms);
        }
    }

    pub(crate) fn prune_scores(&mut self, decay: Decay) {
        prune_lower_half(&mut self.pair_fees, |fees| fees.get_value(decay));
        prune_lower_half(&mut self.channels, |score| {
            score.incoming_fees.get_value(decay) + score.outgoing_fees.get_value(decay)
        });
    }
}

/// The key breaks ties, so that exactly half is dropped in any iteration order.
pub(crate) fn prune_lower_half<K: Copy + Ord + Hash, V>(scores: &mut HashMap<K, V>, get_value: impl Fn(&V) -> f64) {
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
