//! The ledger's newest signed checkpoint, with which a later process can prove that the ledger has lost blocks.

use std::mem::take;

use sablewire_proto::{ledger::CheckpointStatement, proof::Signed};

pub(crate) type SignedCheckpoint = Signed<CheckpointStatement>;

/// A new statement is part of the next record, so no stored decision depends on a later block.
#[derive(Default)]
pub(crate) struct LedgerCheckpoint {
    statement: Option<SignedCheckpoint>,
    is_unsaved: bool,
    is_record_required: bool,
}

impl LedgerCheckpoint {
    pub fn get_statement(&self) -> Option<&SignedCheckpoint> {
        self.statement.as_ref()
    }

    pub fn set_statement(&mut self, statement: &SignedCheckpoint, is_record_required: bool) {
        self.is_unsaved |= self.statement.replace(statement.clone()).as_ref() != Some(statement);
        self.is_record_required |= is_record_required && self.is_unsaved;
    }

    pub fn has_changes(&self) -> bool {
        self.is_record_required
    }

    pub fn take_change(&mut self) -> Option<&SignedCheckpoint> {
        self.is_record_required = false;
        self.statement.as_ref().filter(|_| take(&mut self.is_unsaved))
    }
}
