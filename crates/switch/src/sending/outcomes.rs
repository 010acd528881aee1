//! What the end of an attempt's HTLC means for its payment.

use sablewire_proto::{
    Timestamp,
    lock::{LockKind, Opening},
    onion::FailurePacket,
    proof::HashLock,
};
use sablewire_routing::AttemptTiming;

use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef, OutgoingHtlc, RegistryProgress},
    runtime::Task,
};

/// Handles the payee's `opening` for the HTLC `key` of the payment `index`.
pub(crate) fn handle_attempt_fulfill(switch: &mut Switch, index: u64, key: HtlcKey, lock: HashLock, opening: Opening) {
    // The receiver holds a part until the others arrive.
    if !opening.is_part {
        switch.record_round_trip(index, key);
    }
    // From the deadline on, a forgotten retry may have replaced the attempt.
    let may_be_replaced = lock.hash.claim_deadline().is_some()
        && switch.context.ticks.may_have_reached(switch.context.now(), lock.deadline())
        && switch.state.circuits.get_outgoing(key).is_some_and(OutgoingHtlc::may_predate_rollback);
    if switch.register_swap(index, key, lock.deadline(), opening) {
        switch.advance_outgoing(key)
    } else if index >= switch.state.recovery.lost_period().first_new_payment_index && !may_be_replaced {
        if opening.is_part {
            switch.settle_fulfilled_parts(index, key, opening)
        } else {
            switch.settle_outgoing(key, opening)
        }
    } else {
        switch.claim_restored_htlc(key, opening)
    }
}

/// Handles the payee's release of the HTLC `key` of the payment `index` with `packet`, or its expiry if that is `None`.
pub(crate) fn handle_attempt_failure(
    switch: &mut Switch,
    index: u64,
    key: HtlcKey,
    lock: HashLock,
    packet: Option<FailurePacket>,
) {
    let expiry_code = switch.classify_expiry(key);
    let Switch { context, state, router, .. } = switch;
    router.finish_attempt(index);
    // The removal frees the balance for the payment's next HTLC, and so must precede it.
    context.waits.wake(Task::Htlc(HtlcRef::Outgoing(key)));
    let active = state.payments.get_active(index).filter(|active| active.lock_kind == LockKind::Plain);
    let (plain_hash, packet) = (active.map(|active| active.invoice.payment_hash), packet.ok_or(expiry_code));
    if lock.hash.is_part() {
        return switch.fail_part(index, key, lock, packet);
    }
    state.payments.fail_attempt(context, state.recovery.lost_period(), index, router, lock, packet);
    plain_hash.into_iter().for_each(|hash| switch.wake_incoming_leg(hash));
}

/// Handles the decision to pay the HTLC `key` of the payment `index`.
pub(crate) fn handle_attempt_settle(
    switch: &mut Switch,
    index: u64,
    key: HtlcKey,
    lock: HashLock,
    opening: Opening,
    is_fulfilled: bool,
) {
    let payment_hash = switch.state.payments.history().get(index).map(|record| record.payment_hash);
    switch.router.finish_attempt(index);
    if opening.is_part {
        switch.share_part_registration(index, key);
    }
    switch.start_own_settle(key, index, opening, is_fulfilled);
    switch.wake_orphans(lock.hash);
    if let Some(payment_hash) = payment_hash {
        switch.wake_swap_legs(payment_hash);
        switch.fulfill_incoming_leg(payment_hash, opening.preimage);
    }
}

impl Switch {
    /// Lets the router learn from the fulfill of the HTLC `key` of the payment `index`, unless its receiver may have held it.
    fn record_round_trip(&mut self, index: u64, key: HtlcKey) {
        let Self { context, state, router, .. } = self;
        if let Some(active) = state.payments.get_active(index)
            && (active.invoice.hold_ms, active.lock_kind) == (0, LockKind::Attempt)
            && let Some(&OutgoingHtlc { queue: Some(queue), added_at, .. }) = state.circuits.get_outgoing(key)
        {
            let timing = AttemptTiming { first_hop_ms: state.links.get(key.scid).get_round_trip_ms(), queue };
            router.record_fulfill(Timestamp(context.now().0), index, timing);
            let hop_count = state.payments.history().get(index).map_or(1, |record| record.hop_count);
            let path_ms = u64::from(hop_count) * u64::from(timing.first_hop_ms);
            let excess_ms = context.now().ms_since(added_at).saturating_sub(path_ms);
            state.payments.route_delays.record_fulfill(context.now(), key.scid, excess_ms, queue);
        }
    }

    /// Returns whether the registration of an own payment's plain lock is likely to be that of another payment. The
    /// sender then waits for its payee or the payout. A forwarder has a deadline and cannot.
    pub(crate) fn may_share_registration(&self, key: HtlcKey, outgoing: &OutgoingHtlc) -> bool {
        let RegistryProgress::Owed(registration) = outgoing.registry else { return false };
        let link = self.state.links.get(key.scid);
        // A lower bound, because ticks stop while the ledger is down.
        let age_ms = self.context.ticks.to_ms(self.context.tick().ticks_since(registration.tick).saturating_sub(1));
        let is_older_than_add = age_ms > self.context.now().ms_since(outgoing.added_at);
        outgoing.htlc.lock.hash.kind() == LockKind::Plain
            && outgoing.fulfilled_at.is_none()
            && (link.is_frozen()
                || (!self.has_stalled(outgoing) && (is_older_than_add || !link.is_add_acknowledged(key.id))))
    }
}
