//! Stores the nodes' disk tokens.

use std::collections::BTreeMap;

use sablewire_proto::{
    NodeId,
    ledger::{DiskToken, DiskTokenPair},
};

use crate::LedgerState;

/// The shortest time between two blocks that only disk tokens cause. No node waits for such a block.
const MIN_BLOCK_INTERVAL_MS: u64 = 50;

/// The tokens that await a block.
#[derive(Clone, Default)]
pub(crate) struct PendingDiskTokens {
    tokens: BTreeMap<NodeId, DiskToken>,
    next_block_time_ms: u64,
    now_ms: u64,
}

impl PendingDiskTokens {
    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    /// Compare-and-swap: of two clones, only the first replaces the stored token.
    pub fn insert_token(&mut self, state: &LedgerState, node_id: NodeId, pair: DiskTokenPair) {
        let stored_token = state.get_disk_token(&node_id);
        if pair.matches_token(stored_token) && pair.newest != stored_token {
            self.tokens.entry(node_id).or_insert(pair.newest);
        }
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        (!self.tokens.is_empty()).then_some(self.next_block_time_ms)
    }

    pub fn is_block_due(&self) -> bool {
        self.poll_timeout().is_some_and(|time_ms| time_ms <= self.now_ms)
    }

    pub fn take_tokens(&mut self) -> BTreeMap<NodeId, DiskToken> {
        if !self.tokens.is_empty() {
            self.next_block_time_ms = self.now_ms + MIN_BLOCK_INTERVAL_MS;
        }
        std::mem::take(&mut self.tokens)
    }
}

impl LedgerState {
    pub fn get_disk_token(&self, node_id: &NodeId) -> DiskToken {
        self.disk_tokens.get(node_id).copied().unwrap_or_default()
    }

    pub(crate) fn store_disk_token(&mut self, node_id: NodeId, token: DiskToken) {
        if self.get_grant(&node_id).is_some() {
            self.disk_tokens.insert(node_id, token);
        }
    }
}
