//! Decides the HTLCs whose other half a stale disk has lost.

use sablewire_proto::{
    CircuitTag, LockHash, Scid, Tick,
    proof::{Htlc, SettledHtlc},
};

use crate::{
    Switch,
    channel::Link,
    forwarding::{
        HtlcKey, HtlcRef, IncomingHtlc, IncomingState, NO_SOURCE, OWN_PAYMENT, Offer, OutgoingHtlc, OutgoingState,
        Placement, ReleaseDelay, Source, Successor,
    },
    runtime::Task,
};

/// Bounds the work for each of many HTLCs with one lock. One whose successor is missed is held until its expiry.
const MAX_EXAMINED_ORPHAN_COUNT: usize = 64;

impl Switch {
    /// Handles a paid incoming HTLC whose successor is unknown.
    pub(crate) fn credit_orphan(&mut self, scid: Scid, settle: SettledHtlc) {
        let Self { context, state, .. } = self;
        let is_rebuilt = state.links.get(scid).info().was_rebuilt;
        // Only this node's own fulfill can have opened an attempt lock of its invoice.
        if is_rebuilt || settle.opening.attempt_secret.is_some() {
            state.invoices.mark_paid_invoice_unknown(context, &settle, is_rebuilt);
        }
        if !state.recovery.is_channel_stale(scid) && !state.recovery.record().has_lost_data {
            state.accounting.book_surplus(settle.amount);
        }
        self.retain_orphan_settle(scid, settle);
    }

    /// Handles a paid incoming HTLC that pays for nothing.
    pub(crate) fn credit_surplus(&mut self, scid: Scid, settle: SettledHtlc) {
        if settle.opening.attempt_secret.is_some() {
            self.state.invoices.mark_paid_invoice_unknown(&mut self.context, &settle, false);
        }
        self.state.accounting.book_surplus(settle.amount);
        // A process that has resumed from a memory snapshot may have forwarded the HTLC in its lost period.
        self.retain_orphan_settle(scid, settle);
    }

    /// Stores `settle`, received on the channel `scid`, for an outgoing orphan whose tag names its HTLC.
    fn retain_orphan_settle(&mut self, scid: Scid, settle: SettledHtlc) {
        let Self { context, state, .. } = self;
        state.recovery.add_orphan_settle(scid, context.tag_keys.identify_incoming(scid, &settle.to_htlc()), settle);
        context.schedule_after(Task::FinishRecovery, 0);
        self.wake_outgoing_orphans(settle.opening.compute_lock_hash());
        self.repeat_detachment_queries();
    }

    /// Stores the decision to pay the forward `key`, which a rebuild is about to delete, as an orphan settle. The lost period
    /// may have forwarded the same incoming HTLC with another id.
    pub(super) fn retain_settle_decision(&mut self, key: HtlcKey) {
        if let Some(&OutgoingHtlc { state: OutgoingState::Settling(opening), htlc, tag, .. }) =
            self.state.circuits.get_outgoing(key)
        {
            let source = self.context.tag_keys.read_source(tag, key.scid, &htlc);
            if tag != CircuitTag::CARRIER && ![OWN_PAYMENT, NO_SOURCE].contains(&source) {
                self.state.recovery.add_orphan_settle(key.scid, source, SettledHtlc::new(&htlc, opening));
                self.wake_outgoing_orphans(htlc.lock.hash);
            }
        }
    }

    /// Pays an outgoing orphan if its tag names an incoming HTLC that was paid.
    pub(crate) fn pay_orphan(&mut self, key: HtlcKey) {
        let Some(outgoing) =
            self.state.circuits.get_outgoing(key).filter(|outgoing| outgoing.source == Source::Unknown)
        else {
            return;
        };
        let source = self.context.tag_keys.read_source(outgoing.tag, key.scid, &outgoing.htlc);
        if self.state.recovery.is_verified(key.scid)
            && let Some(opening) = self.state.recovery.take_orphan_settle(source, &outgoing.htlc)
        {
            self.settle_outgoing(key, opening);
        }
    }

    pub(crate) fn orphan_incoming(&mut self, key: HtlcKey, offer: Option<Offer>) {
        self.state
            .circuits
            .update_incoming(key, |incoming| incoming.successor = Successor::Unknown { offer: offer.map(Box::new) });
        self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
    }

    /// Forwards a retransmitted add once its own channel and every channel to the next peer have shown that it was neither
    /// forwarded nor refused before. For an outgoing channel that cannot take it, the witness can show that instead.
    pub(crate) fn forward_deferred_offer(&mut self, key: HtlcKey) {
        self.forward_stored_offer(key, |switch, offer| {
            let recovery = &switch.state.recovery;
            let lacks_successor = |link: &Link| {
                let is_unusable = || !link.is_in_service() || switch.is_channel_full(link.scid(), offer);
                !link.may_be_rolled_back()
                    && (recovery.is_verified(link.scid()) || (recovery.is_witnessed(link.scid()) && is_unusable()))
            };
            !switch.state.links.get(key.scid).may_be_rolled_back()
                && switch.list_parallel_links(offer.scid).all(lacks_successor)
        });
    }

    /// Returns whether the process may have returned to a memory snapshot after forwarding the add `key` as `offer`.
    pub(crate) fn may_have_forwarded_before_rollback(&self, key: HtlcKey, offer: &Offer) -> bool {
        self.state.links.get(key.scid).is_last_update_retransmitted()
            && self.list_parallel_links(offer.scid).any(Link::may_be_rolled_back)
    }

    /// Keeps the add `key` until the peer of `offer` answers, or nobody can claim `offer` any more.
    pub(crate) fn hold_retransmitted_add(&mut self, key: HtlcKey, offer: Offer) {
        // No connection from a memory snapshot gets an answer.
        for scid in self.list_parallel_links(offer.scid).map(Link::scid).collect::<Vec<_>>() {
            self.state.links.get_mut(scid).request_acknowledgement(&mut self.context);
        }
        let delay = ReleaseDelay::Until(offer.lock.expiry);
        self.state.circuits.update_incoming(key, |incoming| {
            if offer.lock.expiry < incoming.htlc.lock.expiry {
                incoming.release_delay = delay;
            }
        });
        self.orphan_incoming(key, Some(offer));
    }

    /// Forwards or refuses the offer that the pending HTLC `key` of a verified channel holds, if it `is_ready`.
    pub(super) fn forward_stored_offer(&mut self, key: HtlcKey, is_ready: impl FnOnce(&Self, &Offer) -> bool) {
        if let Some(IncomingHtlc {
            state: IncomingState::Pending,
            successor: Successor::Unknown { offer: Some(offer) },
            placement: Placement::InChannel,
            ..
        }) = self.state.circuits.get_incoming(key)
            && self.state.recovery.is_verified(key.scid)
            && is_ready(self, offer)
        {
            let offer = Offer::clone(offer);
            self.state.circuits.update_incoming(key, |incoming| incoming.successor = Successor::None);
            self.forward_htlc(key, offer);
        }
    }

    /// Returns the tick from which no outgoing HTLC that belongs to the orphan `incoming` can be claimed.
    /// All hops have one claim deadline, so only the expiries order them.
    pub(crate) fn find_last_claim_tick(&self, incoming: &Htlc, offer: Option<&Offer>) -> Tick {
        let (circuits, latest_tick) = (&self.state.circuits, Tick(incoming.lock.expiry.0.saturating_sub(1)));
        // The successor can have used a channel that neither the disk nor the ledger has, or whose payout lacks it.
        let may_be_hidden = || self.has_ledger_lost_blocks() || self.may_payout_omit_successor(incoming);
        if !self.state.recovery.is_complete() || (offer.is_none() && may_be_hidden()) {
            return offer.map_or(latest_tick, |offer| offer.lock.expiry.min(latest_tick));
        }
        let claimable = circuits.find_outgoing_orphans(incoming.lock.hash).filter(|&(expiry, key)| {
            expiry <= latest_tick && circuits.get_outgoing(key).is_some_and(OutgoingHtlc::is_undecided)
        });
        claimable.map(|(expiry, _)| expiry).max().unwrap_or_default()
    }

    /// Returns whether a pending incoming HTLC can belong to the orphan `outgoing`.
    pub(crate) fn may_have_orphan_source(&self, outgoing: &Htlc) -> bool {
        let mut orphans = self.state.circuits.find_incoming_orphans(outgoing.lock.hash);
        !self.state.recovery.is_complete() || orphans.any(|(expiry, _)| expiry > outgoing.lock.expiry)
    }

    pub(crate) fn wake_orphans(&mut self, hash: LockHash) {
        self.state.circuits.find_orphans(hash).for_each(|(_, htlc)| self.context.waits.wake(Task::Htlc(htlc)));
    }

    pub(crate) fn wake_outgoing_orphans(&mut self, hash: LockHash) {
        for (_, key) in self.state.circuits.find_outgoing_orphans(hash) {
            self.context.waits.wake(Task::Htlc(HtlcRef::Outgoing(key)));
        }
    }

    /// Wakes the orphans that have waited for the channel `scid` to be verified. Until it is the last one, those are only the
    /// offers for its peer, so a hub's start takes linear time.
    pub(super) fn wake_orphans_of_channel(&mut self, scid: Scid) {
        if self.state.recovery.is_complete() {
            return self.wake_all_orphans();
        }
        let links = &self.state.links;
        let scids = links.list_peer_scids(&links.get(scid).peer());
        for key in scids.iter().flat_map(|scid| self.state.circuits.list_deferred_offers(*scid)) {
            self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
        }
    }

    pub(crate) fn wake_all_orphans(&mut self) {
        self.state.circuits.list_orphans().for_each(|htlc| self.context.waits.wake(Task::Htlc(htlc)));
        self.context.schedule_after(Task::FinishRecovery, 0);
    }

    /// Returns the first tick at which the `release_delay` of `incoming` allows its release.
    pub(crate) fn find_release_tick(&self, key: HtlcKey, incoming: &IncomingHtlc) -> Tick {
        let lock = incoming.htlc.lock;
        // A lost period may have revealed the opening to the other parts, and a release would leave the payment short.
        let part_tick = if lock.hash.is_part() { lock.deadline() } else { Tick(0) };
        match incoming.release_delay {
            ReleaseDelay::Until(tick) => tick.max(part_tick),
            ReleaseDelay::SwapLeg if !self.has_orphan_successor(key, incoming) => {
                Tick(incoming.htlc.lock.expiry.0.saturating_sub(1))
            }
            ReleaseDelay::SwapLeg | ReleaseDelay::None => part_tick,
        }
    }

    /// Returns whether the tag of an outgoing orphan names the HTLC `key`.
    pub(crate) fn has_orphan_successor(&self, key: HtlcKey, incoming: &IncomingHtlc) -> bool {
        let (circuits, keys) = (&self.state.circuits, &self.context.tag_keys);
        let fingerprint = keys.identify_incoming(key.scid, &incoming.htlc);
        circuits.find_outgoing_orphans(incoming.htlc.lock.hash).take(MAX_EXAMINED_ORPHAN_COUNT).any(
            |(_, outgoing_key)| {
                let outgoing = circuits.get_outgoing(outgoing_key).expect("the index is current");
                keys.read_source(outgoing.tag, outgoing_key.scid, &outgoing.htlc) == fingerprint
            },
        )
    }
}
