//! Stores the evidence against a ledger that loses blocks, and follows one whose operator has accepted the loss.

use sablewire_proto::{
    ledger::{CheckpointStatement, LedgerEvent},
    proof::Signed,
};

use super::Switch;

impl Switch {
    pub fn get_ledger_checkpoint(&self) -> Option<&Signed<CheckpointStatement>> {
        self.state.ledger_checkpoint.get_statement()
    }

    /// Stores `statement`, which covers `event`. Call it before [`Self::handle_ledger_event`].
    pub fn record_ledger_checkpoint(&mut self, statement: &Signed<CheckpointStatement>, event: &LedgerEvent) {
        if self.get_ledger_checkpoint().is_some_and(|previous| previous.body.reset_count != statement.body.reset_count)
        {
            self.state.received_settles.rewind_cursor();
        }
        // The API reports these, although they change nothing that is stored.
        let is_record_required = match event {
            LedgerEvent::Receipt { .. } => true,
            LedgerEvent::Heartbeat(heartbeat) => heartbeat.account != self.ledger.account(),
            _ => false,
        };
        self.state.ledger_checkpoint.set_statement(statement, is_record_required);
    }
}
