//! The token by which the ledger tells a node's current disk from an older state or a clone of it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::LedgerState;
use crate::NodeId;

/// The shortest time between two blocks that only disk tokens cause. No node waits for such a block.
const MIN_BLOCK_INTERVAL_MS: u64 = 50;

/// The default stands for a node that has stored none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiskToken {
    pub counter: u64,
    /// Random, so that two clones of one process differ.
    pub nonce: u64,
}

/// A disk's last two tokens. `newest` is durable before the ledger hears of it, and gets a successor only once the ledger
/// has stored it. The ledger therefore has one of the two, whenever either side crashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiskTokenPair {
    pub previous: DiskToken,
    pub newest: DiskToken,
}

impl DiskToken {
    /// Stores the creating process's `incarnation` in the low 16 bits of the nonce.
    pub fn new(counter: u64, incarnation: u64, random_bits: u64) -> Self {
        Self { counter, nonce: (random_bits << u16::BITS) | u64::from(incarnation as u16) }
    }

    pub(super) fn matches_incarnation(&self, incarnation: u64) -> bool {
        self.nonce as u16 == incarnation as u16
    }
}

impl DiskTokenPair {
    /// Returns false if the ledger's `stored_token` proves that the disk lacks a durable write. A token from before
    /// `previous` only shows that the ledger has lost blocks.
    pub fn matches_token(&self, stored_token: DiskToken) -> bool {
        [self.previous, self.newest].contains(&stored_token) || stored_token.counter < self.previous.counter
    }
}

/// The tokens that await a block.
#[derive(Clone, Default)]
pub(super) struct PendingDiskTokens {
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

    pub(super) fn store_disk_token(&mut self, node_id: NodeId, token: DiskToken) {
        if self.get_grant(&node_id).is_some() {
            self.disk_tokens.insert(node_id, token);
        }
    }
}
