//! The token by which the ledger tells a node's current disk from an older state or a clone of it.

use borsh::{BorshDeserialize, BorshSerialize};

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

    pub fn matches_incarnation(&self, incarnation: u64) -> bool {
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
