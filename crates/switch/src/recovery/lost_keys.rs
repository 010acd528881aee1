//! Keeps an idempotency key that a lost period or a superseded process may have used from starting a second payment.

use std::mem::replace;

use sablewire_api::CommandError;
use sablewire_proto::invoice::Invoice;

use crate::{Switch, recovery::LostPeriod, sending::PaymentState};

impl Switch {
    /// Fails if a key that this node lacks may belong to a lost payment of `invoice`.
    pub(crate) fn check_unknown_key(&mut self, invoice: &Invoice) -> Result<(), CommandError> {
        self.store_grant_time();
        // A wrong clock or a peer can put `max_invoice_time` in the future, which must not refuse new invoices.
        let predates_grant = self
            .recovery_session
            .granted_at
            .is_none_or(|time| invoice.created_at_ms < self.context.clock.to_wall_time(time));
        let may_be_lost = self.is_disk_unconfirmed()
            || Some(invoice.created_at_ms) <= self.state.recovery.lost_period().max_invoice_time;
        if self.has_known_loss() && predates_grant && may_be_lost {
            let message = "idempotency_key may have been used for this invoice before a data loss; to pay the invoice \
                           unless it is paid, repeat the request without a key";
            return Err(CommandError::Conflict(message.into()));
        }
        Ok(())
    }

    /// Raises `max_invoice_time` to the time of this process's grant, if it is the first process after a loss. It does so
    /// once, so that a later step of the wall clock is not stored.
    pub(crate) fn store_grant_time(&mut self) {
        let is_first_process = self.is_disk_unconfirmed()
            || self.state.recovery.get_first_new_incarnation() == self.get_disk_incarnation();
        if let Some(granted_at) = self.recovery_session.granted_at.filter(|_| is_first_process && self.has_known_loss())
            && !replace(&mut self.recovery_session.is_grant_time_stored, true)
        {
            self.state.recovery.raise_max_invoice_time(self.context.clock.to_wall_time(granted_at));
        }
    }

    /// Ends the payments that were accepted with a client's key before the grant revealed a loss, and have no attempt yet.
    pub(crate) fn withdraw_keyed_payments(&mut self) {
        let history = self.state.payments.history();
        let records = history.list_live().filter(|record| {
            record.index >= history.first_new_index() && record.attempt_count == 0 && !record.has_generated_key()
        });
        for index in Vec::from_iter(records.map(|record| record.index)) {
            self.state.payments.resolve_payment(&mut self.context, index, PaymentState::OutcomeUnknown);
        }
    }

    pub(crate) fn has_known_loss(&self) -> bool {
        let recovery = &self.state.recovery;
        recovery.lost_period() != LostPeriod::default() && !recovery.record().may_be_new_node
    }
}
