//! The last settles that this node has signed on a channel, for a payee that missed or lost them.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    MAX_PROOF_HTLC_COUNT, Tick,
    proof::{Htlc, SettledHtlc},
};

use crate::config::RETAINED_SETTLE_COUNT;

/// Each settle with the sequence of its proof, oldest first.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SettleLog(VecDeque<(u64, SettledHtlc)>);

impl SettleLog {
    pub fn append_settle(&mut self, sequence: u64, settle: SettledHtlc, acknowledged_sequence: u64) {
        // One entry beyond the retained ones would double the capacity.
        if self.0.len() == RETAINED_SETTLE_COUNT {
            self.prune_settles(RETAINED_SETTLE_COUNT - 1, acknowledged_sequence);
        }
        self.0.push_back((sequence, settle));
        self.prune_settles(RETAINED_SETTLE_COUNT, acknowledged_sequence);
    }

    /// Drops the acknowledged settles before the last `retained_count`.
    pub fn prune_settles(&mut self, retained_count: usize, acknowledged_sequence: u64) {
        while self.0.len() > MAX_PROOF_HTLC_COUNT
            || (self.0.len() > retained_count && self.0[0].0 <= acknowledged_sequence)
        {
            self.0.pop_front();
        }
    }

    pub fn truncate_after(&mut self, last_sequence: u64) {
        self.0.retain(|(sequence, _)| *sequence <= last_sequence);
    }

    /// Returns those of `htlcs` that have a settle in the log.
    pub fn select_settles(&self, htlcs: &[Htlc]) -> Vec<SettledHtlc> {
        let settles: BTreeMap<_, _> = self.0.iter().rev().map(|(_, settle)| (settle.id, settle)).collect();
        let find_settle = |htlc: &Htlc| {
            let settle = settles.get(&htlc.id)?;
            // A settle from storage format 1 has no amount and no expiry.
            let is_same =
                settle.to_htlc() == *htlc || (settle.expiry == Tick(0) && settle.to_htlc().lock.hash == htlc.lock.hash);
            is_same.then(|| SettledHtlc::new(htlc, settle.opening))
        };
        htlcs.iter().filter_map(find_settle).collect()
    }

    /// Returns the settles, newest first.
    pub fn list_settles(&self) -> Vec<SettledHtlc> {
        self.0.iter().rev().map(|(_, settle)| *settle).collect()
    }
}
