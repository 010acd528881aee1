//! Keeps an idempotency key that a lost period or a superseded process may have used from starting a second payment.

use std::mem::replace;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::CommandError;
use sablewire_proto::{Scid, Timestamp, invoice::Invoice};

use crate::{
    Switch,
    recovery::LostPeriod,
    runtime::{Clock, NodeTime},
    sending::{MAX_CLOCK_SKEW_MS, MAX_REPEAT_DELAY_MS, PaymentState},
};

/// When the node first had a grant after its last data loss.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct FirstGrant {
    wall_time: Timestamp,
    node_time: NodeTime,
    /// The first heartbeat at which no channel was stale. The lost period had ended by then.
    recovered_at: Option<NodeTime>,
}

/// Returns `wall_time`, which does not follow `node_time`, unless a clock that was far ahead has given it. An event precedes
/// the present by at least the node's running time since. A smaller error may be that of the present clock.
fn correct_wall_time(clock: &Clock, wall_time: Timestamp, node_time: NodeTime) -> Timestamp {
    let bound = Timestamp(clock.wall_time().0.saturating_sub(clock.now().ms_since(node_time)));
    if wall_time.ms_since(bound) > MAX_CLOCK_SKEW_MS { bound } else { wall_time }
}

impl FirstGrant {
    pub(super) fn restart_recovery(self) -> Self {
        Self { recovered_at: None, ..self }
    }
}

impl Switch {
    /// Fails if a key that this node lacks may belong to a lost payment of `invoice`.
    pub(crate) fn check_unknown_key(&mut self, invoice: &Invoice) -> Result<(), CommandError> {
        self.store_grant_time();
        // A peer can put `max_invoice_time` in the future, which must not refuse new invoices.
        let predates_grant = self
            .recovery_session
            .granted_at
            .is_none_or(|time| invoice.created_at_ms < self.context.clock.to_wall_time(time));
        let may_be_lost = self.is_disk_unconfirmed()
            || self.state.recovery.get_first_grant().is_some_and(|grant| {
                invoice.created_at_ms <= correct_wall_time(&self.context.clock, grant.wall_time, grant.node_time)
            })
            || Some(invoice.created_at_ms) <= self.state.recovery.lost_period().max_invoice_time;
        if self.has_known_loss() && predates_grant && may_be_lost {
            let message = "idempotency_key may have been used for this invoice before a data loss; to pay the invoice \
                           unless it is paid, repeat the request without a key";
            return Err(CommandError::Conflict(message.into()));
        }
        Ok(())
    }

    /// Fails if a key that this node lacks may belong to a lost payment around a circle, over the own channels `scids`.
    pub fn check_unknown_circular_key(
        &self,
        scids: [Scid; 2],
        created_at: Option<Timestamp>,
    ) -> Result<(), CommandError> {
        let (clock, recovery) = (&self.context.clock, &self.state.recovery);
        let created_at = created_at.unwrap_or(Timestamp(clock.wall_time().0.saturating_sub(MAX_REPEAT_DELAY_MS)));
        if self.recovery_session.granted_at.is_some_and(|time| created_at >= clock.to_wall_time(time)) {
            Ok(())
        } else if self.has_known_loss() && created_at < recovery.lost_period().end {
            let message = "idempotency_key may have made a circular payment before a data loss; to move the amount anyway, \
                           repeat the request without a key";
            Err(CommandError::Conflict(message.into()))
        // The payment has changed both channels, so either peer would reveal its loss.
        } else if !scids.iter().any(|scid| recovery.is_verified(*scid)) {
            Err(CommandError::Unavailable(format!(
                "the peers of channels {} and {} are not connected",
                scids[0], scids[1]
            )))
        } else {
            Ok(())
        }
    }

    /// Stores the time of this process's grant, if it is the first process after a loss. It does so once, so that a later
    /// step of the wall clock is not stored.
    pub(crate) fn store_grant_time(&mut self) {
        let is_first_process = self.is_disk_unconfirmed()
            || self.state.recovery.get_first_new_incarnation() == self.get_disk_incarnation();
        if let Some(granted_at) = self.recovery_session.granted_at.filter(|_| is_first_process && self.has_known_loss())
            && !replace(&mut self.recovery_session.is_grant_time_stored, true)
        {
            let previous_time = self.state.recovery.get_first_grant().map(|grant| grant.wall_time);
            let wall_time = self.context.clock.to_wall_time(granted_at).max(previous_time.unwrap_or_default());
            self.state.recovery.set_first_grant(FirstGrant { wall_time, node_time: granted_at, recovered_at: None });
        }
    }

    /// Call it after each heartbeat. It stores no correction, so a clock that is behind for a while changes nothing for good.
    pub(crate) fn correct_lost_period(&mut self) {
        let (clock, recovery) = (&self.context.clock, &mut self.state.recovery);
        let Some(grant) = recovery.get_first_grant().filter(|_| !recovery.is_stale()) else { return };
        if grant.recovered_at.is_none() {
            recovery.set_first_grant(FirstGrant { recovered_at: Some(clock.now()), ..grant });
        }
        let recovered_at = grant.recovered_at.unwrap_or(clock.now());
        recovery.corrected_end = Some(correct_wall_time(clock, recovery.record().lost_period.end, recovered_at));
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
