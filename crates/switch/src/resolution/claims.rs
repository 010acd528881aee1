//! Registers the openings of unsettled HTLCs, and those of forwards only when their fees pay for it. See journal/payment-flow.md.
//!
//! A forwarder pays its payee only if it is paid, or if the lock is registered, which makes its incoming HTLC owed too.
//! Its own registration therefore gains it no more than the success fee, and the slot.

use sablewire_proto::{
    Msat, Scid, Tick,
    ledger::{Claim, MAX_CLAIM_COUNT},
    lock::Opening,
};

use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef, IncomingHtlc, IncomingState, RegistryProgress, Successor},
    resolution::{compute_claim_delay_ms, measure_ms_until_margin},
    runtime::{Deadline, Task},
};

/// A forward on a crowded channel is claimed this long after its fulfill, so that a withheld settle is no longer than a short hold.
const CROWDED_CLAIM_DELAY_MS: u64 = 8000;

impl Switch {
    /// Claims the overdue forwards if they can share a transaction that is due anyway, or together cover their own.
    pub(super) fn claim_overdue_forwards(&mut self) {
        let Some(keys) = self.registry.take_overdue_forwards() else { return };
        let claims: Vec<_> = keys.into_iter().filter_map(|key| Some((key, self.evaluate_claim(key)?))).collect();
        let count_transactions = |claim_count: usize| claim_count.div_ceil(MAX_CLAIM_COUNT) as u64;
        let due_count = self.registry.count_claims();
        let transaction_count = count_transactions(due_count + claims.len()) - count_transactions(due_count);
        let margin = claims.iter().fold(Msat::ZERO, |sum, (_, (_, margin))| sum.saturating_add(*margin));
        if margin.0 >= transaction_count * self.ledger.transaction_fee().0 {
            claims.into_iter().for_each(|(key, (opening, _))| self.claim_htlc(HtlcRef::Incoming(key), opening));
        } else {
            self.registry.retain_overdue_forwards(claims.into_iter().map(|(key, _)| key));
        }
    }

    /// Returns the unsent claims of incoming HTLCs to `delay_claim`, which defers them on a stale channel.
    pub(crate) fn withdraw_queued_claims(&mut self) {
        for (htlc, claim) in self.registry.take_claims() {
            if matches!(htlc, HtlcRef::Outgoing(_)) {
                self.registry.queue_claim(htlc, claim);
            } else if let Some((_, progress @ RegistryProgress::Claimed)) = self.state.circuits.get_progress_mut(htlc) {
                *progress = RegistryProgress::ClaimDue(self.context.now());
                self.context.waits.wake(Task::Htlc(htlc));
            }
        }
    }

    /// Returns the opening of a forward that can still be claimed, and its fees net of the fee for one claim. They include
    /// the upfront fee, because a prepayment can leave no success fee.
    fn evaluate_claim(&self, key: HtlcKey) -> Option<(Opening, Msat)> {
        let incoming =
            self.state.circuits.get_incoming(key).filter(|_| !self.state.recovery.is_channel_stale(key.scid))?;
        let (&IncomingState::Fulfilled(opening), RegistryProgress::ClaimDue(_)) = (&incoming.state, &incoming.registry)
        else {
            return None;
        };
        let (_, outgoing) = self.state.circuits.find_successor(key, incoming)?;
        let received_amount =
            incoming.htlc.amount + incoming.unbooked_fee.unwrap_or_default() + incoming.get_voucher_amount();
        let margin = received_amount.checked_sub(outgoing.htlc.amount + self.ledger.registration_fee())?;
        (self.context.tick() < incoming.htlc.lock.deadline()).then_some((opening, margin))
    }

    /// Registers the opening of a fulfilled HTLC once its settle is overdue. Returns whether it waits for that time.
    pub(crate) fn delay_claim(&mut self, key: HtlcKey) -> bool {
        let Some(incoming @ &IncomingHtlc { state: IncomingState::Fulfilled(opening), .. }) =
            self.state.circuits.get_incoming(key)
        else {
            return false;
        };
        // The lost period may have released the HTLC. If the payee can claim, its own registration protects this node.
        // An honest payer settles an invoice late. Only the leg of a swap is due whether or not its fulfill arrived.
        if self.state.recovery.is_channel_stale(key.scid)
            && !matches!(incoming.successor, Successor::Invoice { attempt_secret: None, .. })
        {
            return false;
        }
        let (now, htlc) = (self.context.now(), HtlcRef::Incoming(key));
        let is_tick_known = self.ledger.has_recent_heartbeat(now);
        let mut delay_ms = compute_claim_delay_ms(&self.context, opening, incoming.htlc.lock.expiry, is_tick_known);
        // A receiver's first claim leaves its whole claim window for a failure of the ledger connection.
        if let (Some(deadline), &Successor::Invoice { index, .. }, true) =
            (opening.claim_deadline, &incoming.successor, is_tick_known)
        {
            let remaining_ms = measure_ms_until_margin(&self.context, deadline.to_tick());
            delay_ms = delay_ms.min(remaining_ms.saturating_sub(self.compute_claim_window_ms(index)));
        }
        let is_frozen = self.state.links.get(key.scid).is_frozen();
        let successor = self.state.circuits.find_successor(key, incoming).filter(|_| !is_frozen);
        let is_optional = successor.is_some();
        // A configured timeout is a minimum.
        let can_shorten = self.context.config.registration_timeout_ms.is_none();
        let crowded_time = successor.filter(|_| can_shorten).and_then(|(outgoing_key, outgoing)| {
            let time = outgoing.fulfilled_at?.add_ms(CROWDED_CLAIM_DELAY_MS);
            Some(if time > now || self.is_channel_crowded(outgoing_key.scid) {
                time
            } else {
                now.add_ms(CROWDED_CLAIM_DELAY_MS)
            })
        });
        let claim_time = now.add_ms(if is_frozen { 0 } else { delay_ms });
        let claim_time = match incoming.registry {
            RegistryProgress::Idle => claim_time,
            RegistryProgress::ClaimDue(previous_time) => claim_time.min(previous_time),
            _ => return false,
        };
        if let Some((_, progress)) = self.state.circuits.get_progress_mut(htlc) {
            *progress = RegistryProgress::ClaimDue(claim_time);
        }
        let wake_time = crowded_time.map_or(claim_time, |time| time.min(claim_time));
        if wake_time > now {
            self.context.waits.schedule(Task::Htlc(htlc), Deadline::Time(wake_time));
        } else if is_optional {
            self.registry.add_overdue_forward(key);
        } else {
            self.claim_htlc(htlc, opening);
        }
        wake_time > now
    }

    /// Returns whether pending and unsettled HTLCs hold half of the slots of the channel `scid`.
    fn is_channel_crowded(&self, scid: Scid) -> bool {
        let counters = self.state.circuits.get_counters(scid);
        let htlc_count = counters.outgoing.htlc_count + counters.unsettled.htlc_count;
        self.state.links.find(scid).is_some_and(|link| 2 * htlc_count > link.slot_limit())
    }

    /// Registers `opening` for `htlc`, once: a payee can repeat its fulfill any number of times.
    pub(crate) fn claim_htlc(&mut self, htlc: HtlcRef, opening: Opening) {
        self.claim_htlc_before(htlc, opening, Tick(u64::MAX));
    }

    /// Registers the payee's `opening` for an outgoing HTLC from before a data loss. The lost period may have seen it
    /// expire, which only a timely registration rules out.
    pub(crate) fn claim_restored_htlc(&mut self, key: HtlcKey, opening: Opening) {
        self.claim_htlc(HtlcRef::Outgoing(key), opening);
        self.advance_outgoing(key);
    }

    /// As `claim_htlc`, but the ledger also drops the claim from `deadline` on. Returns whether the claim is new.
    pub(crate) fn claim_htlc_before(&mut self, htlc: HtlcRef, opening: Opening, deadline: Tick) -> bool {
        let Some((lock, progress @ (RegistryProgress::Idle | RegistryProgress::ClaimDue(_)))) =
            self.state.circuits.get_progress_mut(htlc)
        else {
            return false;
        };
        *progress = RegistryProgress::Claimed;
        self.registry.queue_claim(htlc, Claim { opening, deadline: lock.deadline().min(deadline) });
        true
    }
}
