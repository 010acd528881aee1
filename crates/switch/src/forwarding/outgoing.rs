//! The transitions of an outgoing HTLC.

use sablewire_proto::{
    Tick,
    lock::{LockKind, Opening},
    onion::{FailureCode, FailurePacket},
    wire::RemovalKind,
};

use crate::{
    Switch,
    accounting::Counter,
    channel::StagedRemoval,
    forwarding::{HtlcKey, HtlcRef, OutgoingHtlc, OutgoingState, Placement, RegistryProgress, Source, Successor},
    resolution::{Answer, Circuit, Decision, SyncState, Upstream, View, is_deadline_out_of_range, resolve},
    runtime::{Deadline, Task},
    sending,
};

/// A removal waits at most this fraction of the time to the HTLC's deadline, so that the settles of a whole route arrive
/// before the receiver has to register.
const REMOVAL_DELAY_DIVISOR: u64 = 20;

impl Switch {
    /// Does what the state of the outgoing HTLC `key` requires.
    pub(crate) fn advance_outgoing(&mut self, key: HtlcKey) {
        self.pay_orphan(key);
        let Some(outgoing) = self.state.circuits.get_outgoing(key) else { return };
        let (link, answer, expiry) =
            (self.state.links.get(key.scid), outgoing.registry.to_answer(), outgoing.htlc.lock.expiry);
        let is_released = !outgoing.awaits_registration()
            && (outgoing.placement == Placement::Detached || link.channel().outgoing.release.body.contains(key.id));
        if outgoing.is_undecided() && (is_released || answer == Some(Answer::Expired)) {
            return self.fail_outgoing(key, None);
        }
        let circuit = Circuit {
            view: View::Outgoing { upstream: self.describe_upstream(key, outgoing), is_released },
            deadline: outgoing.htlc.lock.deadline(),
            // The ledger may have a newer release than a frozen link.
            sync_state: match self.state.recovery.get_sync_state(key.scid) {
                SyncState::Verified if link.is_frozen() => SyncState::Unverified,
                sync_state => sync_state,
            },
            is_endpoint: matches!(outgoing.source, Source::Payment { .. }) && !self.may_be_replaced_part(key, outgoing),
        };
        match (resolve(circuit, answer), &outgoing.state) {
            (Decision::Settle, OutgoingState::Settling(_))
                if !self.state.own_settles.is_durable(key, &self.context.outbox) => {}
            (Decision::Settle, &OutgoingState::Settling(opening)) => {
                self.remove_outgoing(key, RemovalKind::settled(opening))
            }
            (Decision::Settle, _) => self.settle_outgoing(key, outgoing.registry.opening().expect("the HTLC is owed")),
            (Decision::Fail, _) => {
                self.remove_outgoing(key, if is_released { RemovalKind::Released } else { RemovalKind::Expired })
            }
            (Decision::Detach, _) => self.remove_outgoing(key, RemovalKind::Detached),
            (Decision::Ask(tick), _) => {
                if !self.delay_query(key) {
                    self.ask_registry(HtlcRef::Outgoing(key), tick)
                }
            }
            (Decision::Wait, _) => {
                if !self.has_stalled(outgoing) {
                    let stall_end = Deadline::Tick(self.context.compute_stall_end(expiry));
                    self.context.waits.schedule(Task::Htlc(HtlcRef::Outgoing(key)), stall_end);
                }
                self.free_slot(key, false);
            }
        }
    }

    /// Handles the payee's `opening`.
    pub(crate) fn fulfill_outgoing(&mut self, key: HtlcKey, opening: Opening) {
        let Some(outgoing) = self.state.circuits.get_outgoing(key).filter(|outgoing| outgoing.is_undecided()) else {
            return;
        };
        let (source, lock, now) = (outgoing.source, outgoing.htlc.lock, self.context.now());
        // Nobody could register a relayed opening in time, so a silent sender would lock the funds until the stall timeout.
        if matches!(source, Source::Forward(_)) && is_deadline_out_of_range(&self.context, lock, 0) {
            return self.ask_registry(HtlcRef::Outgoing(key), Tick(0));
        }
        if outgoing.fulfilled_at.is_none() {
            self.free_slot(key, true);
            self.state.circuits.update_outgoing(key, |outgoing| outgoing.fulfilled_at = Some(now));
        }
        match source {
            Source::Forward(incoming_key) => self.fulfill_incoming(incoming_key, opening),
            Source::Payment { index } => sending::handle_attempt_fulfill(self, index, key, lock, opening),
            Source::Unknown => self.claim_restored_htlc(key, opening),
            Source::None => {}
        }
    }

    /// Handles the payee's release with `packet`, or the expiry if that is `None`.
    pub(crate) fn fail_outgoing(&mut self, key: HtlcKey, mut packet: Option<FailurePacket>) {
        let Some(outgoing) = self.state.circuits.get_outgoing(key) else { return };
        if outgoing.is_undecided() && !(packet.is_some() && outgoing.awaits_registration()) {
            let (mut source, lock) = (outgoing.source, outgoing.htlc.lock);
            if outgoing.holds_slot() && outgoing.registry.to_answer() == Some(Answer::Expired) {
                self.state.accounting.increment(Counter::Expiry);
            }
            self.free_slot(key, false);
            match source {
                Source::Forward(incoming_key) => self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(incoming_key))),
                Source::Payment { index } => {
                    sending::handle_attempt_failure(self, index, key, lock, packet.take());
                    source = Source::None;
                }
                Source::Unknown => self.wake_orphans(lock.hash),
                Source::None => {}
            }
            self.state.circuits.update_outgoing(key, |outgoing| {
                (outgoing.state, outgoing.source) = (OutgoingState::Failed(packet), source)
            });
        }
        self.context.waits.wake(Task::Htlc(HtlcRef::Outgoing(key)));
    }

    /// Decides to pay an outgoing HTLC, even one that is released, expired or detached.
    pub(crate) fn settle_outgoing(&mut self, key: HtlcKey, opening: Opening) {
        let is_fulfilled =
            self.state.circuits.get_outgoing(key).is_some_and(|outgoing| outgoing.fulfilled_at.is_some());
        self.free_slot(key, true);
        let Self { context, state, .. } = self;
        let previous = state.circuits.update_outgoing(key, |outgoing| {
            outgoing.state = OutgoingState::Settling(opening);
            (std::mem::replace(&mut outgoing.source, Source::None), outgoing.htlc)
        });
        context.waits.wake(Task::Htlc(HtlcRef::Outgoing(key)));
        match previous {
            Some((Source::Forward(incoming_key), htlc)) => {
                let successor = Successor::Prepaid { scid: key.scid, amount: htlc.amount };
                state.circuits.update_incoming(incoming_key, |incoming| incoming.successor = successor);
                self.fulfill_incoming(incoming_key, opening);
            }
            Some((Source::Payment { index }, htlc)) => {
                sending::handle_attempt_settle(self, index, key, htlc.lock, opening, is_fulfilled)
            }
            Some((Source::Unknown, htlc)) => self.wake_orphans(htlc.lock.hash),
            Some((Source::None, ..)) | None => {}
        }
    }

    /// Handles an outgoing HTLC that has left its channel unpaid, but may still have to be paid.
    pub(crate) fn detach_outgoing(&mut self, key: HtlcKey) {
        self.state.circuits.update_outgoing(key, |outgoing| outgoing.placement = Placement::Detached);
        self.context.waits.wake(Task::Htlc(HtlcRef::Outgoing(key)));
    }

    pub(crate) fn delete_outgoing(&mut self, key: HtlcKey) {
        self.state.circuits.replace_outgoing(key, None);
        self.context.waits.cancel(Task::Htlc(HtlcRef::Outgoing(key)));
    }

    pub(crate) fn classify_expiry(&self, key: HtlcKey) -> FailureCode {
        let is_acknowledged = self.state.links.find(key.scid).is_none_or(|link| link.is_add_acknowledged(key.id));
        if is_acknowledged { FailureCode::Expired } else { FailureCode::ExpiredUnacknowledged }
    }

    pub(crate) fn has_stalled(&self, outgoing: &OutgoingHtlc) -> bool {
        self.context.tick() >= self.context.compute_stall_end(outgoing.htlc.lock.expiry)
    }

    fn describe_upstream(&self, key: HtlcKey, outgoing: &OutgoingHtlc) -> Upstream {
        // An HTLC that stays in its channel keeps the funds for a late settle, but must not lock them forever.
        let describe_undecided = |is_present: bool| {
            if is_present && !self.has_stalled(outgoing) { Upstream::Undecided } else { Upstream::Absent }
        };
        match outgoing.source {
            _ if matches!(outgoing.state, OutgoingState::Settling(_)) => Upstream::Paid,
            Source::Forward(incoming_key) if outgoing.may_be_relayed() => {
                let incoming = self.state.circuits.get_incoming(incoming_key);
                describe_undecided(incoming.is_some_and(|incoming| incoming.placement == Placement::InChannel))
            }
            // Any sender can cause this case, so it must lock no funds.
            Source::Forward(_) if outgoing.may_be_paid_upstream() => Upstream::Absent,
            Source::Unknown => describe_undecided(self.may_have_orphan_source(&outgoing.htlc)),
            Source::Payment { .. } if self.may_share_registration(key, outgoing) => Upstream::SharedLock,
            Source::Forward(_) | Source::Payment { .. } | Source::None => Upstream::Unpaid,
        }
    }

    /// Takes an HTLC out of its channel, or pays a detached one through the ledger. Without a session it waits for the
    /// next one, or for the payout.
    fn remove_outgoing(&mut self, key: HtlcKey, kind: RemovalKind) {
        let Self { context, state, .. } = self;
        let (outgoing, link) =
            (state.circuits.get_outgoing(key).expect("the HTLC was resolved"), state.links.get(key.scid));
        match (outgoing.placement, kind.opening()) {
            (Placement::InChannel, _) if link.is_active() => {
                let config = &context.config;
                let max_delay_ms = context.ticks.to_ms(outgoing.htlc.lock.deadline().ticks_since(context.tick()))
                    / REMOVAL_DELAY_DIVISOR;
                let is_late = outgoing.fulfilled_at.is_some_and(|time| {
                    context.now().ms_since(time) >= config.compute_registration_timeout_ms(context.ticks.tick_ms) / 2
                });
                let is_awaited = state.own_settles.get(key).is_some();
                let delay_ms = if is_late || is_awaited { 0 } else { config.settle_delay_ms.min(max_delay_ms) };
                let statement = match (&outgoing.registry, kind) {
                    (RegistryProgress::Expired(statement), RemovalKind::Expired | RemovalKind::Detached) => {
                        Some(statement.clone())
                    }
                    _ => None,
                };
                state.links.stage_removal(context, key, StagedRemoval { kind, statement }, delay_ms);
            }
            (Placement::InChannel, _) => {}
            (Placement::Detached, None) if kind == RemovalKind::Detached => {}
            (Placement::Detached, None) => {
                let lock_kind = outgoing.htlc.lock.hash.kind();
                self.delete_outgoing(key);
                // A cancellation at the receiver can be waiting for this notice.
                if lock_kind == LockKind::Plain {
                    self.send_abandonment(key.scid, vec![key.id]);
                }
            }
            (Placement::Detached, Some(_)) => {
                if self.settle_late(key) {
                    self.context
                        .schedule_after(Task::Htlc(HtlcRef::Outgoing(key)), self.context.config.peer_timeout_ms / 4);
                }
            }
        }
    }
}
