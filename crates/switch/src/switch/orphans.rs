//! Decides the HTLCs whose other half a stale disk has lost.

use sablewire_api::{InvoiceView, OUTCOME_UNKNOWN};
use sablewire_proto::{
    CircuitTag, LockHash, MAX_EXPIRY_TICKS, PaymentHash, Preimage, Scid, Tick,
    ledger::{Claim, MAX_CLAIM_COUNT, Operation},
    lock::Opening,
    proof::{Htlc, SettledHtlc},
    wire::MAX_RECEIVED_SETTLE_COUNT,
};

use super::Switch;
use crate::{
    circuit::{
        HtlcKey, HtlcRef, IncomingHtlc, IncomingState, NO_SOURCE, OWN_PAYMENT, Offer, OutgoingHtlc, OutgoingState,
        Placement, ReleaseDelay, Source, Successor,
    },
    ledger::Purpose,
    link::Link,
    recovery::LostPeriod,
    waits::Task,
};

/// Bounds the work for each of many HTLCs with one lock. One whose successor is missed is held until its expiry.
const MAX_EXAMINED_ORPHAN_COUNT: usize = 64;

impl Switch {
    /// Handles a paid incoming HTLC whose successor is unknown.
    pub(super) fn credit_orphan(&mut self, scid: Scid, settle: SettledHtlc) {
        let Self { context, state, .. } = self;
        // Only this node's own fulfill can have opened an attempt lock of its invoice.
        if state.links.get(scid).info().was_rebuilt || settle.opening.attempt_secret.is_some() {
            state.invoices.mark_paid_invoice_unknown(context, settle.opening.preimage, settle.amount);
        }
        if !state.recovery.is_channel_stale(scid) && !state.recovery.record().has_lost_data {
            state.accounting.book_surplus(settle.amount);
        }
        self.retain_orphan_settle(scid, settle);
    }

    /// Stores `settle`, received on the channel `scid`, for an outgoing orphan whose tag names its HTLC.
    pub(super) fn retain_orphan_settle(&mut self, scid: Scid, settle: SettledHtlc) {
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
    pub(super) fn pay_orphan(&mut self, key: HtlcKey) {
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

    pub(super) fn orphan_incoming(&mut self, key: HtlcKey, offer: Option<Offer>) {
        self.state
            .circuits
            .update_incoming(key, |incoming| incoming.successor = Successor::Unknown { offer: offer.map(Box::new) });
        self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
    }

    /// Forwards a retransmitted add once its two channels have shown that it was neither forwarded nor refused before.
    /// A full outgoing channel refuses it at once, if the witness shows that instead.
    pub(super) fn forward_deferred_offer(&mut self, key: HtlcKey) {
        self.forward_stored_offer(key, |switch, offer| {
            let recovery = &switch.state.recovery;
            ![key.scid, offer.scid]
                .into_iter()
                .filter_map(|scid| switch.state.links.find(scid))
                .any(Link::may_be_rolled_back)
                && (recovery.is_verified(offer.scid)
                    || (recovery.is_witnessed(offer.scid) && switch.is_channel_full(offer)))
        });
    }

    /// Returns whether the process may have returned to a memory snapshot after forwarding the add `key` as `offer`.
    pub(super) fn may_have_forwarded_before_rollback(&self, key: HtlcKey, offer: &Offer) -> bool {
        let links = &self.state.links;
        links.get(key.scid).is_last_update_retransmitted()
            && links.find(offer.scid).is_some_and(Link::may_be_rolled_back)
    }

    /// Keeps the add `key` until the peer of `offer` answers, or nobody can claim `offer` any more.
    pub(super) fn hold_retransmitted_add(&mut self, key: HtlcKey, offer: Offer) {
        // No connection from a memory snapshot gets an answer.
        self.state.links.get_mut(offer.scid).request_acknowledgement(&mut self.context);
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
    pub(super) fn find_last_claim_tick(&self, incoming: &Htlc, offer: Option<&Offer>) -> Tick {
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
    pub(super) fn may_have_orphan_source(&self, outgoing: &Htlc) -> bool {
        let mut orphans = self.state.circuits.find_incoming_orphans(outgoing.lock.hash);
        !self.state.recovery.is_complete() || orphans.any(|(expiry, _)| expiry > outgoing.lock.expiry)
    }

    pub(super) fn wake_orphans(&mut self, hash: LockHash) {
        self.state.circuits.find_orphans(hash).for_each(|(_, htlc)| self.context.waits.wake(Task::Htlc(htlc)));
    }

    pub(super) fn wake_outgoing_orphans(&mut self, hash: LockHash) {
        for (_, key) in self.state.circuits.find_outgoing_orphans(hash) {
            self.context.waits.wake(Task::Htlc(HtlcRef::Outgoing(key)));
        }
    }

    /// Wakes the possible incoming legs of a swap with `payment_hash`.
    pub(super) fn wake_swap_legs(&mut self, payment_hash: PaymentHash) {
        for (_, key) in self.state.circuits.find_swap_legs(LockHash::new(payment_hash, None)) {
            self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
        }
    }

    pub(super) fn wake_all_orphans(&mut self) {
        self.state.circuits.list_orphans().for_each(|htlc| self.context.waits.wake(Task::Htlc(htlc)));
        self.context.schedule_after(Task::FinishRecovery, 0);
    }

    /// Returns the first tick at which the `release_delay` of `incoming` allows its release.
    pub(super) fn find_release_tick(&self, key: HtlcKey, incoming: &IncomingHtlc) -> Tick {
        match incoming.release_delay {
            ReleaseDelay::Until(tick) => tick,
            ReleaseDelay::SwapLeg if !self.has_orphan_successor(key, incoming) => {
                Tick(incoming.htlc.lock.expiry.0.saturating_sub(1))
            }
            ReleaseDelay::SwapLeg | ReleaseDelay::None => Tick(0),
        }
    }

    /// Registers the openings of the own payments among `settles`, after a data loss. Each may be the outgoing leg of a
    /// swap, whose incoming leg is then owed, even if its channel is not rebuilt before its expiry.
    pub(super) fn register_lost_payments(&mut self, scid: Scid, settles: &[(SettledHtlc, CircuitTag)]) {
        let (recovery, is_stale) = (&self.state.recovery, self.state.recovery.is_channel_stale(scid));
        let was_stale = recovery.record().has_lost_data || recovery.lost_period().first_new_payment_index > 0;
        // A restart can interrupt the registration after the channel has ceased to be stale.
        if !is_stale && (recovery.is_verified(scid) || !was_stale) {
            return;
        }
        let is_known = |preimage: Preimage| {
            self.find_payment_by_hash(&preimage.compute_hash()).is_some_and(|view| view.preimage.is_some())
        };
        let lost = settles.iter().take(MAX_RECEIVED_SETTLE_COUNT).filter(|(settle, tag)| {
            settle.opening.attempt_secret.is_none()
                && self.context.tag_keys.read_source(*tag, scid, &settle.to_htlc()) == OWN_PAYMENT
                && (is_stale || !is_known(settle.opening.preimage))
        });
        let claims: Vec<_> = lost
            .map(|(settle, _)| *settle)
            .chain(self.list_withdrawn_settles(scid))
            .filter(|settle| !self.own_registrations.contains_key(&settle.opening.compute_lock_hash()))
            .map(|settle| Claim { opening: settle.opening, deadline: settle.expiry.saturating_add(MAX_EXPIRY_TICKS) })
            .collect();
        for (batch_index, claims) in claims.chunks(MAX_CLAIM_COUNT).enumerate() {
            let purpose = Purpose::LostPayments { scid, batch_index };
            self.submissions.submit(&mut self.context, purpose, Operation::RegisterPreimages(claims.to_vec()));
        }
    }

    /// Returns the undelivered settles with a plain lock on the channel `scid` whose payment has an unknown outcome, and
    /// therefore does not show the application its preimage.
    fn list_withdrawn_settles(&self, scid: Scid) -> Vec<SettledHtlc> {
        let link = self.state.links.get(scid);
        let mut settles = link.settle_log().list_settles();
        settles.retain(|settle| settle.opening.attempt_secret.is_none() && link.has_unacknowledged_removal(settle.id));
        for (_, outgoing) in self.state.circuits.list_outgoing(scid) {
            if let OutgoingState::Settling(opening) = outgoing.state
                && opening.attempt_secret.is_none()
                && self.context.tag_keys.read_source(outgoing.tag, scid, &outgoing.htlc) == OWN_PAYMENT
            {
                settles.push(SettledHtlc::new(&outgoing.htlc, opening));
            }
        }
        settles.retain(|settle| {
            self.find_payment_by_hash(&settle.opening.preimage.compute_hash())
                .is_some_and(|view| view.failure_reason.as_deref() == Some(OUTCOME_UNKNOWN))
        });
        settles
    }

    /// Spares the incoming legs on the channel `scid` the wait for their expiry.
    /// A forward with the same lock belongs to another payment, so only its outgoing HTLC decides its result.
    pub(super) fn apply_own_registrations(&mut self, scid: Scid) {
        let registrations = std::mem::take(&mut self.own_registrations);
        let incoming = self
            .state
            .circuits
            .list_incoming(scid)
            .filter(|(_, incoming)| !matches!(incoming.successor, Successor::Forward(_)))
            .filter(|(_, incoming)| registrations.contains_key(&incoming.htlc.lock.hash));
        for htlc in incoming.map(|(key, _)| HtlcRef::Incoming(key)).collect::<Vec<_>>() {
            self.apply_registration(htlc, &registrations);
        }
        self.own_registrations = registrations;
    }

    /// Returns the HTLCs that a lost period may have accepted for `invoice`, and makes them pending. That is one whose onion
    /// names `invoice`, or else each that may. Those can be forwards, and so are not assigned to `invoice`.
    pub(super) fn adopt_swap_legs(&mut self, invoice: &InvoiceView) -> Vec<HtlcKey> {
        let hash = LockHash::new(invoice.invoice.payment_hash, None);
        let htlcs = self.state.links.iter().flat_map(|link| self.state.circuits.list_incoming(link.scid()));
        let (last_hops, others): (Vec<_>, Vec<_>) = htlcs
            .filter(|(key, incoming)| {
                let is_last_hop = matches!(incoming.successor, Successor::Invoice { .. });
                let is_adopted =
                    incoming.opening().is_some() && (is_last_hop || incoming.release_delay == ReleaseDelay::SwapLeg);
                incoming.htlc.lock.hash == hash
                    && incoming.htlc.amount >= invoice.invoice.amount_msat
                    && incoming.placement == Placement::InChannel
                    && (is_adopted || self.may_be_swap_leg(*key, incoming))
            })
            .partition(|(_, incoming)| matches!(incoming.successor, Successor::Invoice { .. }));
        let last_hop = last_hops.into_iter().min_by_key(|(_, incoming)| incoming.opening().is_none());
        let keys: Vec<_> = last_hop.map_or(others, |htlc| vec![htlc]).into_iter().map(|(key, _)| key).collect();
        for &key in &keys {
            self.state.circuits.update_incoming(key, |incoming| {
                if incoming.is_unanswered() {
                    incoming.state = IncomingState::Pending;
                }
            });
        }
        keys
    }

    /// Registers the lock of the orphan `key` if it may be the incoming leg of a swap whose outgoing leg this node has
    /// paid. The application cannot settle it if the disk lacks its invoice.
    pub(super) fn claim_swap_leg(&mut self, key: HtlcKey) {
        let Some(incoming) = self.state.circuits.get_incoming(key) else { return };
        let lock = incoming.htlc.lock;
        if incoming.placement == Placement::InChannel
            && self.context.tick() < lock.expiry
            // A peer can create an orphan at any time, by skipping updates.
            && self.state.recovery.lost_period() != LostPeriod::default()
            && incoming.htlc.amount >= self.ledger.transaction_fee().saturating_add(self.ledger.registration_fee())
            && self.may_be_swap_leg(key, incoming)
            && let Some(preimage) = self.find_payment_by_hash(&PaymentHash(lock.hash.0)).and_then(|view| view.preimage)
        {
            self.claim_htlc(HtlcRef::Incoming(key), Opening::plain(preimage));
        }
    }

    pub(super) fn may_be_swap_leg(&self, key: HtlcKey, incoming: &IncomingHtlc) -> bool {
        incoming.is_unanswered()
            && incoming.release_delay == ReleaseDelay::SwapLeg
            && !self.has_orphan_successor(key, incoming)
    }

    /// Returns whether the tag of an outgoing orphan names the HTLC `key`.
    fn has_orphan_successor(&self, key: HtlcKey, incoming: &IncomingHtlc) -> bool {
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
