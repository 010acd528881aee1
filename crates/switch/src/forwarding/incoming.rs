//! The transitions of an incoming HTLC. Fulfills and failures travel upstream through it, and payment downstream.

use sablewire_api::ForwardStatus;
use sablewire_proto::{
    Scid, Tick,
    lock::Opening,
    onion::{FailureCode, FailurePacket},
    proof::SettledHtlc,
    wire::{PeerMessage, RouteQueue, RouteTiming},
};

use crate::{
    Switch,
    accounting::Counter,
    forwarding::{
        HtlcKey, HtlcRef, IncomingHtlc, IncomingState, MIN_EXPIRY_TICKS, OutgoingHtlc, OutgoingState, Placement,
        Source, Successor,
    },
    receiving,
    resolution::{Answer, Circuit, Decision, Downstream, SyncState, View, resolve},
    runtime::{Output, Task},
};

impl Switch {
    /// Does what the state of the incoming HTLC `key` requires. `open_tick` is set if the registry has just answered
    /// that its lock was unregistered at that tick.
    pub(crate) fn advance_incoming(&mut self, key: HtlcKey, open_tick: Option<Tick>) {
        self.forward_deferred_offer(key);
        self.claim_swap_leg(key);
        let Some(incoming) = self.state.circuits.get_incoming(key) else { return };
        let downstream = match incoming.state {
            _ if incoming.placement == Placement::Detached => {
                let is_retained =
                    self.may_be_paid_late(key, incoming) || self.find_registration_deadline(key).is_some();
                return match (is_retained, incoming.opening()) {
                    (true, Some(_)) => {}
                    (true, None) => self.cancel_expired_hold(key, open_tick),
                    (false, _) => self.delete_incoming(key),
                };
            }
            IncomingState::Paid(_) => return self.close_if_stalled(key, incoming.htlc.lock.expiry),
            IncomingState::Lapsed(_) => return,
            IncomingState::Failed(_) => {
                self.state.links.stage_release(key);
                return self.cancel_expired_hold(key, open_tick);
            }
            IncomingState::Fulfilled(_) => Downstream::Fulfilled,
            IncomingState::Rejected(_) => {
                let leg_expiry = self.find_outgoing_leg_expiry(key, incoming).unwrap_or_default();
                Downstream::HiddenUntil(leg_expiry.max(self.find_release_tick(key, incoming)))
            }
            IncomingState::Pending => self.describe_downstream(key, incoming),
        };
        let invoice_index = if let Successor::Invoice { index, .. } = incoming.successor { Some(index) } else { None };
        let expiry = incoming.htlc.lock.expiry;
        let circuit = Circuit {
            view: View::Incoming(downstream),
            deadline: incoming.htlc.lock.deadline(),
            sync_state: self.state.recovery.get_sync_state(key.scid),
            is_endpoint: invoice_index.is_some(),
        };
        let answer = incoming.registry.to_answer().or(open_tick.map(Answer::Open));
        match (resolve(circuit, answer), incoming.registry.opening()) {
            (decision @ (Decision::Settle | Decision::Wait), Some(opening)) => {
                self.fulfill_incoming(key, opening);
                if decision == Decision::Settle {
                    self.credit_incoming(key, opening);
                    if let (Some(index), SyncState::Unverified) = (invoice_index, circuit.sync_state) {
                        self.state.invoices.mark_provisional(index);
                    }
                }
                self.close_if_stalled(key, expiry);
            }
            (Decision::Fail, _) => self.expire_incoming(key),
            (Decision::Ask(tick), _) if !self.delay_claim(key) => self.ask_registry(HtlcRef::Incoming(key), tick),
            _ => {}
        }
    }

    /// Reveals `opening` to the payer of an unanswered HTLC. A failed one ignores it.
    pub(crate) fn fulfill_incoming(&mut self, key: HtlcKey, opening: Opening) {
        let Some(incoming) = self.state.circuits.get_incoming(key).filter(|incoming| incoming.is_unanswered()) else {
            return;
        };
        let (link, timing) = (self.state.links.get(key.scid), self.measure_timing(key, incoming));
        let message = PeerMessage::Fulfill { scid: key.scid, id: key.id, opening, timing };
        // The payee repeats a forgotten opening.
        if matches!(incoming.successor, Successor::Forward(_))
            && link.is_active()
            && self.context.outbox.is_durable(incoming.add_sequence)
        {
            self.context.outbox.push_immediate(Output::Message { peer: link.peer(), message });
        } else {
            link.send_message(&mut self.context, message);
        }
        self.state.circuits.update_incoming(key, |incoming| incoming.state = IncomingState::Fulfilled(opening));
        self.send_frozen_fulfill(key);
        self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
    }

    /// Repeats the fulfills of the frozen channel `scid`, which has no `Reestablish`.
    pub(crate) fn send_frozen_fulfills(&mut self, scid: Scid) {
        let keys: Vec<_> = self.state.circuits.list_incoming(scid).map(|(key, _)| key).collect();
        keys.into_iter().for_each(|key| self.send_frozen_fulfill(key));
    }

    /// Sends the opening of a plain lock on a frozen channel. Its registration may be another payment's, so a sender
    /// would otherwise wait for the payout. A stale channel can have a release that this node does not know.
    fn send_frozen_fulfill(&mut self, key: HtlcKey) {
        let Self { context, state, .. } = self;
        let link = state.links.get(key.scid);
        let peer = link.peer();
        if link.is_frozen()
            && !state.recovery.is_channel_stale(key.scid)
            && let Some(opening) = state.circuits.get_incoming(key).and_then(IncomingHtlc::opening)
            && opening.attempt_secret.is_none()
            && state.links.find_connection_mut(&peer).is_some()
        {
            let message = PeerMessage::Fulfill { scid: key.scid, id: key.id, opening, timing: None };
            context.outbox.push_durable(Output::Message { peer, message });
        }
    }

    /// Books an incoming HTLC as paid, whatever its state, and pays its successor.
    pub(crate) fn credit_incoming(&mut self, key: HtlcKey, opening: Opening) {
        let Some(incoming) = self.state.circuits.get_incoming(key) else { return };

        if incoming.is_paid() {
            // The settle confirms a result that a revealed rollback may have withdrawn.
            if let Successor::Invoice { index, .. } = incoming.successor {
                receiving::confirm_htlc_settle(self, index, opening, incoming.htlc.amount);
            }
            return;
        }
        let (htlc, successor) = (incoming.htlc, incoming.successor.clone());
        if opening.attempt_secret.is_none() {
            self.state.links.get_mut(key.scid).record_plain_settle(SettledHtlc::new(&htlc, opening), incoming.tag);
        }
        let outgoing_key = self.state.circuits.find_successor(key, incoming).map(|(outgoing_key, _)| outgoing_key);
        self.state.circuits.update_incoming(key, |incoming| incoming.state = IncomingState::Paid(opening));
        match (successor, outgoing_key) {
            (_, Some(outgoing_key)) => {
                self.book_forward(key, ForwardStatus::Settled, |_| {});
                self.settle_outgoing(outgoing_key, opening);
                self.observe_settlement(key, outgoing_key, true);
            }
            (Successor::Prepaid { .. }, _) => self.book_forward(key, ForwardStatus::Settled, |_| {}),
            (Successor::Invoice { index, .. }, _) if receiving::handle_htlc_settle(self, index, key.scid, &htlc) => {}
            (Successor::Carrier, _) => {}
            (Successor::Unknown { .. }, _) => self.credit_orphan(key.scid, SettledHtlc::new(&htlc, opening)),
            _ => self.credit_surplus(key.scid, SettledHtlc::new(&htlc, opening)),
        }
    }

    pub(crate) fn fail_incoming_with_code(&mut self, key: HtlcKey, code: FailureCode) {
        let secret = self.state.circuits.get_incoming(key).and_then(|incoming| incoming.secret);
        self.fail_incoming(
            key,
            secret.map_or_else(FailurePacket::unauthenticated, |secret| FailurePacket::new(&secret, code)),
        );
    }

    /// Handles an incoming HTLC that has left its channel unpaid, but that a late settle can still pay.
    pub(crate) fn detach_incoming(&mut self, key: HtlcKey) {
        let Some(incoming) =
            self.state.circuits.get_incoming(key).filter(|incoming| incoming.placement == Placement::InChannel)
        else {
            return;
        };
        if let Successor::Forward(outgoing_key) = incoming.successor {
            self.context.waits.wake(Task::Htlc(HtlcRef::Outgoing(outgoing_key)));
        } else if let Successor::Invoice { index, .. } = incoming.successor {
            self.state.invoices.record_detachment(&self.context, index, key);
        }
        let is_detached_after_rebuild = incoming.is_detached_after_rebuild;
        self.wake_outgoing_orphans(incoming.htlc.lock.hash);
        self.book_upfront_fee(key);
        self.state.accounting.increment(Counter::IncomingRemoval);
        self.state.circuits.update_incoming(key, |incoming| incoming.placement = Placement::Detached);
        self.context.schedule_after(Task::QueryDetached(key.scid), 0);
        if !is_detached_after_rebuild {
            self.mark_restored_hold_unknown(key);
        }
        self.advance_incoming(key, None);
    }

    /// Drops an incoming HTLC whose result is final.
    pub(crate) fn delete_incoming(&mut self, key: HtlcKey) {
        self.book_upfront_fee(key);
        // The lost period may have received the same removal, and then another payment of the invoice.
        if self.state.recovery.is_channel_stale(key.scid) {
            self.mark_restored_hold_unknown(key);
        }
        let Some(incoming) = self.state.circuits.replace_incoming(key, None) else { return };
        self.context.waits.cancel(Task::Htlc(HtlcRef::Incoming(key)));
        if incoming.placement == Placement::InChannel {
            self.state.accounting.increment(Counter::IncomingRemoval);
        }
        self.wake_outgoing_orphans(incoming.htlc.lock.hash);
        if let Some((outgoing_key, _)) = self.state.circuits.find_successor(key, &incoming) {
            self.observe_settlement(key, outgoing_key, false);
            self.state.circuits.update_outgoing(outgoing_key, |outgoing| outgoing.source = Source::None);
            self.context.waits.wake(Task::Htlc(HtlcRef::Outgoing(outgoing_key)));
        } else if let Successor::Invoice { index, .. } = incoming.successor {
            receiving::handle_htlc_removal(self, index, key, &incoming);
        }
    }

    fn measure_timing(&self, key: HtlcKey, incoming: &IncomingHtlc) -> Option<RouteTiming> {
        let (response_ms, queue) = if let Successor::Invoice { .. } = incoming.successor {
            (self.context.clock.wall_time().0.checked_sub(incoming.received_at.0)?, RouteQueue::default())
        } else {
            let (_, outgoing) = self.state.circuits.find_successor(key, incoming)?;
            (self.context.now().ms_since(outgoing.added_at), outgoing.queue?)
        };
        Some(RouteTiming { response_ms: response_ms.try_into().ok()?, queue })
    }

    fn describe_downstream(&self, key: HtlcKey, incoming: &IncomingHtlc) -> Downstream {
        match &incoming.successor {
            Successor::Forward(_) | Successor::None => match self.state.circuits.find_successor(key, incoming) {
                Some((_, outgoing)) if outgoing.is_undecided() => Downstream::Pending,
                // A payout fails an HTLC without the registry, where a lost period may have claimed this one.
                Some((_, OutgoingHtlc { placement: Placement::Detached, .. })) => Downstream::HiddenUntil(Tick(0)),
                _ => Downstream::Failed,
            },
            Successor::Prepaid { .. } => Downstream::HiddenUntil(Tick(0)),
            // A connected payer gets time to remove the expired HTLC itself.
            Successor::Invoice { .. } | Successor::Carrier => {
                Downstream::HiddenUntil(incoming.htlc.lock.deadline().saturating_add(MIN_EXPIRY_TICKS))
            }
            Successor::Unknown { offer } => {
                let claim_tick = self.find_last_claim_tick(&incoming.htlc, offer.as_deref());
                Downstream::HiddenUntil(claim_tick.max(self.find_release_tick(key, incoming)))
            }
        }
    }

    fn may_be_paid_late(&self, key: HtlcKey, incoming: &IncomingHtlc) -> bool {
        match incoming.successor {
            _ if incoming.is_paid() => false,
            Successor::Forward(_) => self
                .state
                .circuits
                .find_successor(key, incoming)
                .is_some_and(|(_, outgoing)| outgoing.is_undecided() || outgoing.may_be_paid_upstream()),
            Successor::Invoice { index, .. } => incoming.opening().is_some() || self.is_invoice_restored(index),
            Successor::Prepaid { .. } => true,
            Successor::None | Successor::Unknown { .. } | Successor::Carrier => false,
        }
    }

    /// Carries out the decision to fail. A fulfilled HTLC is never released, and only lapses.
    pub(crate) fn expire_incoming(&mut self, key: HtlcKey) {
        let Some(incoming) = self.state.circuits.get_incoming(key) else { return };
        let code = match (&incoming.state, &incoming.successor) {
            (&IncomingState::Fulfilled(opening), _) => {
                self.state.circuits.update_incoming(key, |incoming| incoming.state = IncomingState::Lapsed(opening));
                return;
            }
            (&IncomingState::Rejected(code), _) => code,
            (IncomingState::Pending, Successor::Unknown { offer: None }) => FailureCode::NodeUnavailable,
            (IncomingState::Pending, &Successor::Forward(outgoing_key)) => self.classify_expiry(outgoing_key),
            (IncomingState::Pending, _) => FailureCode::Expired,
            _ => return,
        };
        let successor = self.state.circuits.find_successor(key, incoming).map(|(_, outgoing)| &outgoing.state);
        if successor.is_some() && self.context.tick() >= incoming.htlc.lock.expiry {
            self.state.accounting.increment(Counter::LateFailure);
        }
        match (successor, incoming.secret) {
            (Some(OutgoingState::Failed(Some(packet))), Some(secret)) => {
                let packet = packet.clone().add_layer(&secret);
                self.issue_failure_voucher(key);
                self.fail_incoming(key, packet)
            }
            _ => self.fail_incoming_with_code(key, code),
        }
    }

    pub(super) fn fail_incoming(&mut self, key: HtlcKey, packet: FailurePacket) {
        // A lost period may have fulfilled the HTLC. Its removal then shows the outcome.
        if !self.state.recovery.is_channel_stale(key.scid) {
            self.book_upfront_fee(key);
        }
        self.state.circuits.update_incoming(key, |incoming| incoming.state = IncomingState::Failed(packet));
        self.advance_incoming(key, None);
    }
}
