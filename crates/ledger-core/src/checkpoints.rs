//! The checkpoints that a state includes.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::ledger::Checkpoint;

/// The last checkpoint of each epoch, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointHistory(Vec<Checkpoint>);

impl CheckpointHistory {
    pub fn get_latest(&self) -> Checkpoint {
        self.0.last().copied().unwrap_or_default()
    }

    pub fn contains(&self, checkpoint: Checkpoint) -> bool {
        self.0.iter().rev().any(|last| last.epoch_id == checkpoint.epoch_id && last.height >= checkpoint.height)
    }

    pub(crate) fn record_block(&mut self, new_epoch_id: Option<u64>) {
        let height = self.get_latest().height;
        self.0.extend(new_epoch_id.map(|epoch_id| Checkpoint { epoch_id, height }));
        if let Some(latest) = self.0.last_mut() {
            latest.height += 1;
        }
    }
}
