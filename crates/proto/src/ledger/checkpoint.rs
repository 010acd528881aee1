//! Names a prefix of the ledger's blocks, so that a ledger that has lost blocks can be shown to have lost them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::Signable;

/// An *epoch* is a run of blocks that starts when a replica begins to serve. Its id is random, so a ledger that was
/// rolled back never produces an earlier checkpoint again, however many blocks it adds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub epoch_id: u64,
    /// The number of blocks since the start of the first epoch.
    pub height: u64,
}

/// The ledger's statement that `checkpoint` is durable. A ledger that lacks it has been rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointStatement {
    pub checkpoint: Checkpoint,
    /// Starts at 0, and rises whenever the operator accepts a loss of blocks.
    pub reset_count: u64,
}

impl Signable for CheckpointStatement {
    const DOMAIN: &'static str = "checkpoint";
}
