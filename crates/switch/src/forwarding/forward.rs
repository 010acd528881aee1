//! Takes an add from the peer, and forwards it or refuses it.

use sablewire_admission::Grant;
use sablewire_api::ForwardError;
use sablewire_proto::{
    CircuitTag, MAX_EXPIRY_TICKS, Msat, Scid, Tick,
    lock::LockKind,
    onion::{FailurePacket, HopPayload, PeeledOnion},
    prepayment::VoucherId,
    proof::HashLock,
    wire::{Add, AddRouting},
};

use crate::{
    Switch,
    accounting::Counter,
    channel::Link,
    forwarding::{HtlcKey, HtlcRef, IncomingHtlc, OWN_PAYMENT, Offer, OutgoingHtlc, Source, Successor},
    policy::{AdmissionEvent, AdmissionInput, Voucher, check_expiry},
    resolution::compute_first_action_tick,
    runtime::{Deadline, Output, ReservationEvent, Task},
};

impl Switch {
    /// Takes an add that is already part of the channel. Whatever happens to it, its upfront fee is earned.
    pub(crate) fn accept_add(
        &mut self,
        scid: Scid,
        Add { htlc, upfront_fee }: Add,
        routing: AddRouting,
        onion: Option<PeeledOnion>,
        tag: CircuitTag,
    ) {
        let key = HtlcKey { scid, id: htlc.id };
        let incoming = IncomingHtlc {
            secret: onion.as_ref().map(|onion| onion.secret),
            unbooked_fee: Some(upfront_fee),
            is_endorsed: routing.is_endorsed,
            add_sequence: self.context.outbox.next_sequence(),
            tag,
            ..IncomingHtlc::new(htlc, Successor::None, self.context.clock.wall_time())
        };
        self.state.circuits.replace_incoming(key, Some(incoming));
        self.state.accounting.increment(Counter::IncomingAdd);
        if tag == CircuitTag::CARRIER {
            self.state.circuits.update_incoming(key, |incoming| incoming.successor = Successor::Carrier);
            self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
            return self.confirm_carrier(key);
        }
        // Until the channel is verified, its adds are retransmissions, which a lost period may have forwarded.
        let recovery = &self.state.recovery;
        let (is_new, is_stale) = (recovery.is_verified(scid), recovery.is_channel_stale(scid));
        let onion = match onion {
            Some(onion) => onion,
            None if is_new => return self.refuse_forward(key, None, ForwardError::InvalidOnion),
            None => return self.orphan_incoming(key, None),
        };
        // A close waits at most `MAX_EXPIRY_TICKS` for an HTLC, so a later registration would not be paid.
        if htlc.lock.expiry.ticks_since(self.context.tick()) > MAX_EXPIRY_TICKS
            && let Err(error) = check_expiry(&self.context, htlc.lock.expiry, Tick(u64::MAX))
        {
            return self.refuse_forward(key, None, error);
        }
        let HopPayload::Forward { scid, amount, expiry, voucher_id, upfront_fee, flags } = onion.payload else {
            return self.receive_htlc(key, htlc, onion.payload);
        };
        if voucher_id != VoucherId::default() {
            let voucher = Voucher { id: voucher_id, amount: Msat::ZERO, issued_at: self.context.now() };
            self.state.circuits.update_incoming(key, |incoming| incoming.voucher = Some(Box::new(voucher)));
        }
        let routing = AddRouting { onion: onion.next_packet, ..routing };
        let offer = Offer { scid, amount, lock: HashLock { expiry, ..htlc.lock }, upfront_fee, routing };
        if is_new && self.may_have_forwarded_before_rollback(key, &offer) {
            return self.hold_retransmitted_add(key, offer);
        }
        let is_slow = |link: &Link| link.is_stalled_or_slow(self.context.now()) && link.is_usable(self.context.now());
        let has_slow_peer =
            flags & HopPayload::AVOID_SLOW_PEER != 0 && self.state.links.find(scid).is_some_and(is_slow);
        if !is_new || self.defer_takeover_forward(key, &offer) {
            self.orphan_incoming(key, (!is_stale).then_some(offer))
        } else if has_slow_peer {
            self.issue_voucher(key, scid, (amount, expiry), upfront_fee);
            self.refuse_forward(key, Some(scid), ForwardError::PeerSlow)
        } else {
            self.forward_htlc(key, offer)
        }
    }

    pub(crate) fn forward_htlc(&mut self, key: HtlcKey, offer: Offer) {
        let Offer { scid: outgoing_scid, amount, lock, upfront_fee, .. } = offer;
        if let Err(error) = self.try_forward(key, offer) {
            self.issue_voucher(key, outgoing_scid, (amount, lock.expiry), upfront_fee);
            self.refuse_forward(key, Some(outgoing_scid), error);
        }
    }

    /// Stages the first hop of the own payment `index`, or refuses it at once.
    pub(crate) fn offer_own_htlc(&mut self, index: u64, offer: Offer) -> Result<HtlcKey, ForwardError> {
        let grant = self.admit_htlc(None, &offer)?;
        Ok(self.add_outgoing(Source::Payment { index }, Some(grant), offer))
    }

    /// Occupies a slot for `offer`, which is an own payment if `incoming_key` is `None`.
    pub(super) fn admit_htlc(&mut self, incoming_key: Option<HtlcKey>, offer: &Offer) -> Result<Grant, ForwardError> {
        let scid = offer.scid;
        let link =
            self.state.links.find(scid).filter(|link| link.is_in_service()).ok_or(ForwardError::UnknownChannel)?;
        if !self.ledger.has_recent_heartbeat(self.context.now()) {
            return Err(ForwardError::LedgerUnreachable);
        }
        if link.needs_proof_before_add(offer.amount.saturating_add(offer.upfront_fee)) {
            self.sign_updates(scid);
        }
        let (claim_costs, Self { context, state, .. }) = (self.ledger.compute_claim_costs(), self);
        let input = AdmissionInput { context, links: &state.links, circuits: &state.circuits, claim_costs };
        state.admission_control.admit_offer(input, incoming_key, offer)
    }

    /// Stages the add of an admitted `offer`. Only a carrier has no source.
    pub(crate) fn add_outgoing(&mut self, source: Source, grant: Option<Grant>, mut offer: Offer) -> HtlcKey {
        if let Some(grant) = &grant {
            (offer.routing.is_endorsed, offer.routing.headroom) = (grant.is_endorsed, grant.headroom.0);
        }
        let (Self { context, state, .. }, scid) = (self, offer.scid);
        let is_plain = offer.lock.hash.kind() == LockKind::Plain && source != Source::None;
        let onion = is_plain.then(|| offer.routing.onion.clone());
        let htlc = state.links.stage_add(offer);
        let (key, keys) = (HtlcKey { scid, id: htlc.id }, &context.tag_keys);
        let tag = match source {
            Source::Forward(source) => {
                let incoming = state.circuits.get_incoming(source).expect("the HTLC is pending");
                keys.compute_tag(keys.identify_incoming(source.scid, &incoming.htlc), scid, &htlc)
            }
            Source::Payment { .. } => keys.compute_tag(OWN_PAYMENT, scid, &htlc),
            Source::None | Source::Unknown => CircuitTag::CARRIER,
        };
        state.circuits.replace_outgoing(
            key,
            Some(OutgoingHtlc { tag, onion, ..OutgoingHtlc::new(htlc, source, grant, context.now()) }),
        );
        state.links.get_mut(scid).record_usage(state.circuits.get_counters(scid).outgoing);
        state.accounting.increment(Counter::OutgoingAdd);
        let action_tick = compute_first_action_tick(context, htlc.lock);
        context.waits.schedule(Task::Htlc(HtlcRef::Outgoing(key)), Deadline::Tick(action_tick));
        key
    }

    fn refuse_forward(&mut self, key: HtlcKey, outgoing_scid: Option<Scid>, error: ForwardError) {
        let (code, quote) = (self.select_failure_code(key.scid, outgoing_scid, &error), error.to_quote());
        self.book_refusal(key, outgoing_scid, error);
        match quote.zip(self.state.circuits.get_incoming(key).and_then(|incoming| incoming.secret)) {
            Some((quote, secret)) => self.fail_incoming(key, FailurePacket::from_quote(&secret, quote)),
            None => self.fail_incoming_with_code(key, code),
        }
    }

    fn try_forward(&mut self, key: HtlcKey, mut offer: Offer) -> Result<(), ForwardError> {
        let (mut incoming, mut voucher) = (self.state.circuits.get_incoming(key).expect("the HTLC is pending"), None);
        if incoming.voucher.is_some() {
            voucher = self.attach_voucher(key);
            incoming = self.state.circuits.get_incoming(key).expect("the HTLC is pending");
        }
        let replay_key =
            self.state.admission_control.check_forward(self.build_admission_input(), key.scid, incoming, &offer)?;
        let (passed_fee, lock_kind) = (offer.upfront_fee, offer.lock.hash.kind());
        let grant = self
            .admit_htlc(Some(key), &offer)
            .or_else(|error| self.admit_on_parallel_channel(key, &mut offer, error))?;
        let outgoing_key = self.add_outgoing(Source::Forward(key), Some(grant), offer);
        if lock_kind == LockKind::Plain {
            let notice =
                ReservationEvent::PlainLockForwarded { incoming_scid: key.scid, outgoing_scid: outgoing_key.scid };
            self.context.outbox.push_notification(Output::Reservation(notice));
        }
        self.state.admission_control.log_event(AdmissionEvent::OnionForwarded(replay_key));
        if let Some(voucher) = voucher {
            self.state
                .admission_control
                .log_event(AdmissionEvent::VoucherSet(Voucher { amount: Msat::ZERO, ..voucher }));
        }
        self.state.circuits.update_incoming(key, |incoming| {
            incoming.successor = Successor::Forward(outgoing_key);
            incoming.unbooked_fee = incoming.unbooked_fee.map(|fee| fee - passed_fee);
        });
        Ok(())
    }
}
