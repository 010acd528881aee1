//! Takes an add from the peer, and forwards it or refuses it.

use sablewire_admission::{Grant, Rule};
use sablewire_api::{ForwardError, ForwardEvent, ForwardStatus};
use sablewire_proto::{
    CircuitTag, MAX_EXPIRY_TICKS, Msat, Scid, Tick,
    lock::LockKind,
    onion::{FailureCode, HopPayload, PeeledOnion},
    proof::HashLock,
    wire::{Add, AddRouting},
};

use super::Switch;
use crate::{
    accounting::Counter,
    admission_control::{AdmissionEvent, AdmissionInput, check_capacity, check_expiry, is_expiry_undecided},
    circuit::{HtlcKey, HtlcRef, IncomingHtlc, OWN_PAYMENT, Offer, OutgoingHtlc, Source, Successor},
    outbox::{Output, ReservationEvent},
    waits::{Deadline, Task},
};

impl Switch {
    /// Takes an add that is already part of the channel. Whatever happens to it, its upfront fee is earned.
    pub(super) fn accept_add(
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
        let HopPayload::Forward { scid, amount, expiry, upfront_fee } = onion.payload else {
            return self.receive_htlc(key, htlc, onion.payload);
        };
        let routing = AddRouting { onion: onion.next_packet, ..routing };
        let offer = Offer { scid, amount, lock: HashLock { expiry, ..htlc.lock }, upfront_fee, routing };
        if is_new && self.may_have_forwarded_before_rollback(key, &offer) {
            return self.hold_retransmitted_add(key, offer);
        }
        if is_new && !self.defer_takeover_forward(key, &offer) {
            self.forward_htlc(key, offer)
        } else {
            self.orphan_incoming(key, (!is_stale).then_some(offer))
        }
    }

    pub(super) fn forward_htlc(&mut self, key: HtlcKey, offer: Offer) {
        let outgoing_scid = offer.scid;
        if let Err(error) = self.try_forward(key, offer) {
            self.refuse_forward(key, Some(outgoing_scid), error);
        }
    }

    /// Stages an outgoing add for a forward or an own payment, or refuses it at once.
    pub(super) fn offer_htlc(&mut self, source: Source, mut offer: Offer) -> Result<HtlcKey, ForwardError> {
        let scid = offer.scid;
        let link =
            self.state.links.find(scid).filter(|link| link.is_in_service()).ok_or(ForwardError::UnknownChannel)?;
        if !self.ledger.has_recent_heartbeat(self.context.now()) {
            return Err(ForwardError::LedgerUnreachable);
        }
        if link.needs_proof_before_add(offer.amount.saturating_add(offer.upfront_fee)) {
            self.sign_updates(scid);
        }
        let Self { context, state, .. } = self;
        let incoming_scid = if let Source::Forward(key) = source { Some(key.scid) } else { None };
        let input = AdmissionInput { context, links: &state.links, circuits: &state.circuits };
        let grant = state.admission_control.admit_offer(input, incoming_scid, &offer)?;
        (offer.routing.is_endorsed, offer.routing.headroom) = (grant.is_endorsed, grant.headroom.0);
        Ok(self.add_outgoing(source, Some(grant), offer))
    }

    /// Stages the add of an admitted `offer`. Only a carrier has no source.
    pub(super) fn add_outgoing(&mut self, source: Source, grant: Option<Grant>, offer: Offer) -> HtlcKey {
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
        context.waits.schedule(Task::Htlc(HtlcRef::Outgoing(key)), Deadline::Tick(htlc.lock.expiry));
        key
    }

    /// Returns whether the channel of `offer` lacks a slot, the balance or the in-flight cap for it.
    pub(super) fn is_channel_full(&self, offer: &Offer) -> bool {
        self.state.links.find(offer.scid).is_some_and(|link| {
            let usage = self.state.circuits.get_counters(offer.scid).outgoing;
            check_capacity(link, usage, offer.amount, offer.upfront_fee).is_err()
        })
    }

    pub(super) fn build_admission_input(&self) -> AdmissionInput<'_> {
        AdmissionInput { context: &self.context, links: &self.state.links, circuits: &self.state.circuits }
    }

    /// Books the forward of `key` with `status`, in place of an earlier failure. `complete` can change the event.
    pub(super) fn book_forward(
        &mut self,
        key: HtlcKey,
        status: ForwardStatus,
        complete: impl FnOnce(&mut ForwardEvent),
    ) {
        let circuits = &mut self.state.circuits;
        let upfront_fee = circuits.update_incoming(key, |incoming| incoming.unbooked_fee.take()).flatten();
        let Some(incoming) = circuits.get_incoming(key) else { return };
        let successor = circuits.find_successor(key, incoming);
        let outgoing = match incoming.successor {
            Successor::Prepaid { scid, amount } => Some((scid, amount)),
            _ => successor.map(|(key, outgoing)| (key.scid, outgoing.htlc.amount)),
        };
        let paid_amount = outgoing.filter(|_| status == ForwardStatus::Settled).map(|(_, amount)| amount);
        let grant = successor.and_then(|(_, outgoing)| outgoing.grant.as_ref());
        let mut event = ForwardEvent {
            outgoing_scid: outgoing.map(|(scid, _)| scid),
            amount_msat: incoming.htlc.amount,
            success_fee_msat: paid_amount.map_or(Msat::ZERO, |amount| incoming.htlc.amount - amount),
            is_endorsed: incoming.is_endorsed,
            bucket: grant.map(|grant| grant.bucket),
            refusal: grant.and_then(|grant| grant.observed_refusal()).map(ForwardError::Admission),
            ..ForwardEvent::new(status, key.scid, upfront_fee.unwrap_or_default(), incoming.received_at)
        };
        complete(&mut event);
        let accounting = &mut self.state.accounting;
        if let Some(failed_event) = incoming.failed_event.clone() {
            circuits.update_incoming(key, |incoming| incoming.failed_event = None);
            return accounting.supersede_forward(&mut self.context, *failed_event, event);
        }
        let (hash, forward_index) = (incoming.htlc.lock.hash, accounting.next_forward_index());
        let notice = match (status, hash.kind()) {
            (ForwardStatus::Failed, LockKind::Plain) => Some(ReservationEvent::PlainLockFailed { forward_index }),
            (ForwardStatus::Failed, _) if hash.is_reservation() => {
                Some(ReservationEvent::RequestFailed { forward_index })
            }
            _ => None,
        };
        notice.into_iter().for_each(|notice| self.context.outbox.push_notification(Output::Reservation(notice)));
        let event = accounting.book_forward(&mut self.context, event);
        if status == ForwardStatus::Failed {
            circuits.update_incoming(key, |incoming| incoming.failed_event = Some(Box::new(event)));
        }
    }

    pub(super) fn book_refusal(&mut self, key: HtlcKey, outgoing_scid: Option<Scid>, error: ForwardError) {
        self.book_forward(key, ForwardStatus::LocalFailed, |event| {
            (event.outgoing_scid, event.refusal) = (outgoing_scid, Some(error))
        });
    }

    fn refuse_forward(&mut self, key: HtlcKey, outgoing_scid: Option<Scid>, error: ForwardError) {
        let code = self.select_failure_code(key.scid, &error);
        self.book_refusal(key, outgoing_scid, error);
        self.fail_incoming_with_code(key, code);
    }

    /// Returns the code that tells the sender which channel to avoid after a refusal with `error`.
    fn select_failure_code(&self, incoming_scid: Scid, error: &ForwardError) -> FailureCode {
        let limit_check =
            self.state.admission_control.check_incoming_limits(self.build_admission_input(), incoming_scid);
        let is_incoming = limit_check.as_ref().err() == Some(error)
            || matches!(error, ForwardError::PeerLimitExceeded { limit_name, .. } if limit_name.contains("max_incoming"));
        match error.failure_code() {
            FailureCode::ChannelCongested if is_incoming => FailureCode::IncomingChannelCongested,
            _ if matches!(error, ForwardError::Admission(refusal)
                if !matches!(refusal.rule, Rule::AmountLimit | Rule::HoldLimit)) =>
            {
                FailureCode::PairCongested
            }
            FailureCode::UnknownChannel if is_incoming => FailureCode::IncomingChannelClosing,
            _ if is_expiry_undecided(&self.context, error) => FailureCode::NodeUnavailable,
            code => code,
        }
    }

    fn try_forward(&mut self, key: HtlcKey, offer: Offer) -> Result<(), ForwardError> {
        let incoming = self.state.circuits.get_incoming(key).expect("the HTLC is pending");
        let replay_key =
            self.state.admission_control.check_forward(self.build_admission_input(), key.scid, incoming, &offer)?;
        let (passed_fee, lock_kind) = (offer.upfront_fee, offer.lock.hash.kind());
        let outgoing_key = self.offer_htlc(Source::Forward(key), offer)?;
        if lock_kind == LockKind::Plain {
            let notice =
                ReservationEvent::PlainLockForwarded { incoming_scid: key.scid, outgoing_scid: outgoing_key.scid };
            self.context.outbox.push_notification(Output::Reservation(notice));
        }
        self.state.admission_control.log_event(AdmissionEvent::OnionForwarded(replay_key));
        self.state.circuits.update_incoming(key, |incoming| {
            incoming.successor = Successor::Forward(outgoing_key);
            incoming.unbooked_fee = incoming.unbooked_fee.map(|fee| fee - passed_fee);
        });
        Ok(())
    }
}
