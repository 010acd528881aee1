//! Keeps an own payment `pending` from the decision to pay until the peer or the ledger has a copy of that decision.
//!
//! The settle is signed only in a record after that of the decision. A copy of the disk that holds a signed settle
//! therefore agrees with its original, and one that holds the decision alone can withdraw it.

use sablewire_proto::{Scid, ledger::Claim, lock::Opening};

use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef, OutgoingState, Placement, RegistryProgress, Source},
    resolution::{Registrations, SyncState, compute_claim_delay_ms},
    runtime::{Deadline, Task},
    sending::{OwnSettle, PaymentState},
};

impl Switch {
    /// Stores the decision to pay the HTLC `key` of the payment `payment_index`.
    pub(super) fn start_own_settle(&mut self, key: HtlcKey, payment_index: u64, opening: Opening, is_fulfilled: bool) {
        let Self { context, state, .. } = self;
        let Some(active) = state.payments.get_active(payment_index) else { return };
        let Some((attempt, outgoing)) = active.find_attempt(key).zip(state.circuits.get_outgoing(key)) else { return };
        // Storage formats 1 to 3 lack `attempt.final_expiry`.
        let direct_expiry = (attempt.hops.len() == 1).then_some(outgoing.htlc.lock.expiry);
        let final_expiry = attempt.final_expiry.or(direct_expiry).or(active.terms.expiry.get_final_expiry());
        // Anybody can register a plain lock. A receiver that has not fulfilled it can still release it, which voids that.
        let final_expiry = final_expiry.filter(|_| is_fulfilled || opening.attempt_secret.is_some());
        let is_registered = matches!(outgoing.registry, RegistryProgress::Owed(registration)
            if final_expiry.is_some_and(|expiry| registration.tick < expiry));
        let settle = OwnSettle {
            payment_index,
            opening,
            final_expiry,
            is_owed: outgoing.registry.opening().is_some(),
            sequence: context.outbox.next_sequence(),
            queue: outgoing.queue,
            registry: outgoing.registry.clone(),
        };
        state.own_settles.insert(key, settle);
        state.payments.set_preimage(payment_index, Some(opening.preimage));
        context.outbox.require_commit();
        context.waits.wake(Task::OwnSettle(key));
        if is_registered {
            // A rollback can hide a release, which voids the registration.
            if !context.is_disk_verified && state.recovery.get_sync_state(key.scid) == SyncState::Unverified {
                state.payments.mark_provisional(payment_index);
            }
            self.confirm_own_settle(key);
        }
    }

    /// Confirms the settle `key` if the peer or a close has its proof. Otherwise it registers the opening after a timeout.
    pub(crate) fn advance_own_settle(&mut self, key: HtlcKey) {
        let Self { context, state, .. } = self;
        let Some(settle) = state.own_settles.get(key) else { return };
        let link = state.links.get(key.scid);
        let is_on_ledger = link.has_submitted() && !state.recovery.is_channel_stale(key.scid);
        if state.circuits.get_outgoing(key).is_none() && (is_on_ledger || !link.has_unacknowledged_removal(key.id)) {
            return self.confirm_own_settle(key);
        }
        let Some(expiry) = settle.final_expiry else { return };
        let deadline = settle.opening.claim_deadline.map_or(expiry, |deadline| deadline.to_tick());
        // After the deadline, the claim only asks for an earlier registration, and is not urgent.
        let is_urgent = self.ledger.has_recent_heartbeat(context.now()) && context.tick() < deadline;
        let claim_time = context.now().add_ms(compute_claim_delay_ms(context, settle.opening, expiry, is_urgent));
        let claim_time = claim_time.max(context.now().add_ms(context.config.peer_timeout_ms / 4));
        let claim_time = match settle.registry {
            RegistryProgress::Idle => claim_time,
            RegistryProgress::ClaimDue(previous_time) => claim_time.min(previous_time),
            _ => return,
        };
        if claim_time > context.now() {
            context.waits.schedule(Task::OwnSettle(key), Deadline::Time(claim_time));
            state.own_settles.set_progress(key, RegistryProgress::ClaimDue(claim_time));
        } else {
            self.registry.queue_claim(HtlcRef::Outgoing(key), Claim { opening: settle.opening, deadline });
            state.own_settles.set_progress(key, RegistryProgress::Claimed);
        }
    }

    pub(crate) fn wake_own_settles(&mut self, scid: Scid) {
        self.state
            .own_settles
            .list_keys(scid)
            .into_iter()
            .for_each(|key| self.context.waits.wake(Task::OwnSettle(key)));
    }

    /// Confirms the settle `key` if every hop is owed. After a later registration, a forwarder can still release its HTLC.
    pub(crate) fn confirm_registered_settle(&mut self, key: HtlcKey, registrations: &Registrations) {
        if let Some(settle) = self.state.own_settles.get(key)
            && let Some(registration) = registrations.get(&settle.opening.compute_lock_hash())
            && settle.final_expiry.is_some_and(|expiry| registration.tick < expiry)
        {
            self.confirm_own_settle(key);
        }
    }

    /// Books and reports the payment of the HTLC `key`, if it has one that waits.
    pub(crate) fn confirm_own_settle(&mut self, key: HtlcKey) {
        let Self { context, state, router, .. } = self;
        let Some(OwnSettle { payment_index, opening, queue, .. }) = state.own_settles.remove(key) else { return };
        context.waits.cancel(Task::OwnSettle(key));
        if opening.is_part {
            self.confirm_part(payment_index, key);
        } else if let Some((amount, success_fee)) =
            state.payments.settle_payment(context, payment_index, router, opening.preimage, queue)
        {
            let record = state.payments.history().get(payment_index).expect("the payment was just active");
            state.accounting.book_payment(record.to_movement(), amount, success_fee);
        }
    }

    /// Ends the settles of the channel `scid` whose HTLC is absent from an adopted or paid proof. Unless `is_own_proof`,
    /// another disk has signed that, and may have removed the HTLC unpaid.
    pub(crate) fn finish_removed_settles(&mut self, scid: Scid, is_own_proof: bool) {
        for key in self.state.own_settles.list_keys(scid) {
            let Self { context, state, .. } = self;
            if state
                .circuits
                .get_outgoing(key)
                .is_some_and(|outgoing| matches!(outgoing.state, OutgoingState::Settling(_)))
            {
                continue;
            }
            if is_own_proof {
                self.confirm_own_settle(key);
            } else if let Some(settle) = state.own_settles.remove(key) {
                state.payments.resolve_payment(context, settle.payment_index, PaymentState::OutcomeUnknown);
            }
        }
    }

    /// Withdraws the unsigned decisions of the stale channel `scid`, which a power loss may have dropped from the original.
    pub(crate) fn withdraw_own_settles(&mut self, scid: Scid) {
        for key in self.state.own_settles.list_keys(scid) {
            if self.state.circuits.get_outgoing(key).is_some_and(|outgoing| outgoing.placement == Placement::InChannel)
                && let Some(&OwnSettle { payment_index: index, is_owed: false, .. }) = self.state.own_settles.get(key)
                && !self.has_signed_part(index)
            {
                let state = &mut self.state;
                state.own_settles.remove(key);
                state.payments.set_preimage(index, None);
                state.circuits.update_outgoing(key, |outgoing| {
                    (outgoing.state, outgoing.fulfilled_at) = (OutgoingState::Answered, None);
                    outgoing.source = Source::Payment { index };
                });
            }
        }
    }
}
