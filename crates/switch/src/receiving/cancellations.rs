//! Decides when the invoice of a failed hold becomes `Cancelled`, if its payer has not ended the HTLC.
//!
//! Others can know the preimage of an invoice that was made from a hash. Their registration charges any payer on the route
//! that lacks its release, and that settle then reaches this node.

use sablewire_proto::Tick;

use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef, IncomingHtlc, IncomingState, Placement},
    receiving::InvoiceState,
    resolution::Answer,
    runtime::{Deadline, Task},
};

impl Switch {
    /// Cancels the invoice of the failed or detached HTLC `key` if that has expired, or asks the registry. `answer_tick` is
    /// set if the registry has just answered.
    pub(crate) fn cancel_expired_hold(&mut self, key: HtlcKey, answer_tick: Option<Tick>) {
        let Some((index, incoming)) = self.find_hold(key) else { return };
        if self.is_invoice_restored(index) {
            // The lost period may have revealed the preimage, so only the payer's notice rules out a settle. If it has seen
            // the detachment, it may also have received the late settle, or have cancelled the invoice.
            let deadline = self.find_route_expiry(index, incoming).filter(|_| incoming.is_detached_after_rebuild);
            return match deadline.filter(|deadline| self.context.tick() < *deadline) {
                Some(tick) => self.context.waits.schedule(Task::Htlc(HtlcRef::Incoming(key)), Deadline::Tick(tick)),
                None if incoming.placement == Placement::Detached => self.mark_restored_hold_unknown(key),
                None => {}
            };
        }
        let query_tick = match (self.find_registration_deadline(key), incoming.registry.to_answer()) {
            (Some(deadline), answer) if answer != Some(Answer::Owed) && answer_tick < Some(deadline) => deadline,
            (Some(deadline), _) => self.context.compute_stall_end(deadline),
            (None, Some(Answer::Expired)) => {
                let state = self.select_state_after_failure(index, incoming);
                return self.state.invoices.set_state(&mut self.context, index, state);
            }
            (None, Some(_)) => return,
            (None, None) => incoming.htlc.lock.deadline(),
        };
        self.ask_registry(HtlcRef::Incoming(key), query_tick);
    }

    /// Call it before an update detaches the HTLC `key`.
    pub(crate) fn record_hold_detachment(&mut self, key: HtlcKey) {
        if let Some((index, incoming)) = self.find_hold(key)
            && self.is_invoice_restored(index)
            && self.state.recovery.is_verified(key.scid)
            && incoming.opening().is_none()
        {
            self.state.circuits.update_incoming(key, |incoming| incoming.is_detached_after_rebuild = true);
        }
    }

    /// Cancels the invoice of the HTLC `key` if the registry shows at `answer_tick` that no hop of its route is owed, or if
    /// the route has stalled. A payer that cheats or has lost data never rules out its settle.
    pub(crate) fn cancel_unpaid_hold(&mut self, key: HtlcKey, answer_tick: Tick, registration_tick: Option<Tick>) {
        let Some((deadline, (index, _))) = self.find_registration_deadline(key).zip(self.find_hold(key)) else {
            return;
        };
        let may_be_owed = registration_tick.is_some_and(|tick| tick < deadline);
        if answer_tick >= if may_be_owed { self.context.compute_stall_end(deadline) } else { deadline } {
            self.state.invoices.set_state(&mut self.context, index, InvoiceState::Cancelled);
        }
    }

    /// Returns the tick before which another node's registration can charge the sender of the failed or detached hold `key`.
    /// Returns `None` if only this node knows the preimage, or if the HTLC is owed and its payer has yet to remove it.
    pub(crate) fn find_registration_deadline(&self, key: HtlcKey) -> Option<Tick> {
        let (index, incoming) = self.find_hold(key).filter(|(index, _)| !self.is_invoice_restored(*index))?;
        let has_ended = match incoming.placement {
            Placement::InChannel => {
                matches!(incoming.state, IncomingState::Failed(_)) && incoming.registry.opening().is_none()
            }
            Placement::Detached => incoming.opening().is_none(),
        };
        self.find_route_expiry(index, incoming).filter(|_| has_ended)
    }

    /// Returns the tick by which every hop before `incoming` has expired, if the invoice `index` was made from a hash.
    fn find_route_expiry(&self, index: u64, incoming: &IncomingHtlc) -> Option<Tick> {
        let record = self.state.invoices.history().get(index).filter(|record| record.preimage.is_none())?;
        Some(incoming.htlc.lock.expiry.max(record.lock_terms.get_reservation_expiry()))
    }
}
