//! Decides whether an accepted add is forwarded, and stages the outgoing add.

use sablewire_admission::{self as admission, Grant, Headroom, Request};
use sablewire_proto::{
    HtlcId, MAX_EXPIRY_TICKS, MAX_PROOF_HTLC_COUNT, MAX_SLOT_COUNT, Msat, NodeId, Scid, Tick,
    graph::ChannelPolicy,
    onion::{HopPayload, PeeledOnion},
    proof::{HashLock, Htlc},
    wire::{Add, AddRouting, MAX_UPDATE_ADD_COUNT},
};

use crate::{
    Load, Switch,
    api::{ForwardError, ForwardStatus},
    htlc::{HtlcKey, IncomingHtlc, Offer, OutgoingHtlc, Role, Source},
    link::{Counters, Link, Usage},
    timers::Deadline,
    wal::Event,
};

/// The least ticks from now to an expiry, which leave the payee time to register a preimage.
pub(crate) const MIN_EXPIRY_TICKS: u64 = 3;
/// The fulfilled HTLCs that an incoming channel may leave unsettled.
const MAX_UNSETTLED_COUNT: u32 = 3072;
/// The overdue settles that halve that limit. An honest peer is overdue whenever its own payer is, so a small count
/// would let any sender close that peer's channel to new HTLCs.
const OVERDUE_COUNT_PER_HALVING: u32 = 512;
/// How far ahead of this node a sender's estimate of the tick may be when it computes the upfront fee.
const CLOCK_TOLERANCE_TICKS: u64 = 60;

impl Switch {
    /// Takes an add that is already part of the channel. Whatever happens to it, its upfront fee is earned.
    pub(crate) fn accept_add(
        &mut self,
        scid: Scid,
        add: Add,
        routing: AddRouting,
        onion: Option<PeeledOnion>,
        is_retransmitted: bool,
    ) {
        let key = HtlcKey { scid, id: add.htlc.id };
        let incoming = IncomingHtlc {
            secret: onion.as_ref().map(|onion| onion.secret),
            upfront_fee: add.upfront_fee,
            is_endorsed: routing.is_endorsed,
            ..IncomingHtlc::new(add.htlc, Role::Refused, self.now)
        };
        self.state.replace_incoming(key, Some(incoming));
        self.state.totals.incoming_add_count += 1;
        self.state.totals.upfront_fee_earned_msat += add.upfront_fee;
        let Some(onion) = onion else { return self.refuse_forward(key, None, ForwardError::InvalidOnion) };
        // A close waits at most `MAX_EXPIRY_TICKS` for an HTLC, so a later registration would not be paid.
        if add.htlc.lock.expiry.ticks_since(self.tick()) > MAX_EXPIRY_TICKS
            && let Err(error) = self.check_expiry(add.htlc.lock.expiry, Tick(u64::MAX))
        {
            return self.refuse_forward(key, None, error);
        }
        match onion.payload {
            HopPayload::Receive { amount, expiry, payment_secret } => {
                let is_intact = add.htlc.amount >= amount && add.htlc.lock.expiry >= expiry;
                self.receive_htlc(key, add.htlc, is_intact.then_some(payment_secret));
            }
            HopPayload::Forward { scid, amount, expiry, upfront_fee } => {
                let lock = HashLock { expiry, ..add.htlc.lock };
                let offer = Offer {
                    scid,
                    amount,
                    lock,
                    upfront_fee,
                    routing: AddRouting { onion: onion.next_packet, ..routing },
                };
                if is_retransmitted && self.may_have_sent(&offer) {
                    self.defer_forward(key, offer);
                } else {
                    self.forward_htlc(key, offer);
                }
            }
        }
    }

    pub(crate) fn forward_htlc(&mut self, key: HtlcKey, offer: Offer) {
        let outgoing_scid = offer.scid;
        if let Err(error) = self.try_forward(key, offer) {
            self.refuse_forward(key, Some(outgoing_scid), error);
        }
    }

    fn refuse_forward(&mut self, key: HtlcKey, outgoing_scid: Option<Scid>, error: ForwardError) {
        let code = error.failure_code();
        self.state.totals.refused_forward_count += 1;
        self.log_forward(key, ForwardStatus::LocalFailed, |event| {
            (event.outgoing_scid, event.refusal) = (outgoing_scid, Some(error));
        });
        self.fail_incoming_with_code(key, code);
    }

    fn try_forward(&mut self, key: HtlcKey, offer: Offer) -> Result<(), ForwardError> {
        let incoming_link = self.state.link(key.scid);
        let incoming = &incoming_link.incoming[&key.id];
        let replay_key = (offer.lock.expiry, incoming.secret.ok_or(ForwardError::InvalidOnion)?.compute_replay_tag());
        if self.state.forwarded_onions.contains(&replay_key) {
            return Err(ForwardError::OnionReplayed);
        }
        self.check_incoming_limits(incoming_link)?;
        let info = &self.state.links.get(&offer.scid).ok_or(ForwardError::UnknownChannel)?.info;
        self.check_terms(&info.policy, incoming, &offer).or_else(|error| match &info.previous_policy {
            Some((policy, grace_end)) if self.now < *grace_end => {
                self.check_terms(policy, incoming, &offer).or(Err(error))
            }
            _ => Err(error),
        })?;

        let passed_fee = offer.upfront_fee;
        let outgoing_key = self.offer_htlc(Source::Forward(key), offer)?;
        self.log_event(Event::OnionForwarded(replay_key));
        self.state.totals.upfront_fee_earned_msat -= passed_fee;
        self.state.update_incoming(key, |incoming| {
            incoming.role = Role::Forward(outgoing_key);
            incoming.upfront_fee -= passed_fee;
        });
        Ok(())
    }

    /// Checks the limits of a link that already counts the new HTLC.
    pub(crate) fn check_incoming_limits(&self, link: &Link) -> Result<(), ForwardError> {
        let Counters { incoming, unsettled, overdue, .. } = &link.counters;
        if self.is_draining {
            return Err(ForwardError::Draining);
        }
        if !link.is_open() {
            return Err(ForwardError::UnknownChannel);
        }
        if incoming.htlc_count > MAX_SLOT_COUNT.into() {
            return Err(ForwardError::SlotsFull { scid: link.channel.scid, slot_limit: MAX_SLOT_COUNT.into() });
        }
        let unsettled_count = unsettled.htlc_count + overdue.htlc_count;
        let limit = MAX_UNSETTLED_COUNT.checked_shr(overdue.htlc_count / OVERDUE_COUNT_PER_HALVING).unwrap_or(0);
        if unsettled_count > limit {
            return Err(ForwardError::SettlesOverdue { unsettled_count, limit });
        }
        let Some(limits) = self.state.peer_limits.get(&link.peer()) else { return Ok(()) };
        let usage = self.sum_peer_usage(&link.peer(), |counters| counters.incoming);
        check_peer_limit(link.peer(), usage, limits.max_incoming_htlc_count, limits.max_incoming_msat)
    }

    /// Checks that the incoming HTLC pays for the outgoing one under `policy`.
    fn check_terms(&self, policy: &ChannelPolicy, incoming: &IncomingHtlc, offer: &Offer) -> Result<(), ForwardError> {
        let expiry_delta = u64::from(policy.cltv_expiry_delta.max(1));
        self.check_expiry(offer.lock.expiry, Tick(incoming.htlc.lock.expiry.0.saturating_sub(expiry_delta)))?;
        let required_msat = offer.amount.saturating_add(policy.compute_success_fee(offer.amount));
        if incoming.htlc.amount < required_msat {
            return Err(ForwardError::FeeInsufficient { offered_msat: incoming.htlc.amount, required_msat });
        }
        let remaining_ticks = offer.lock.expiry.ticks_since(self.tick()).saturating_sub(CLOCK_TOLERANCE_TICKS);
        let required_msat = offer.upfront_fee.saturating_add(policy.compute_upfront_fee(offer.amount, remaining_ticks));
        if incoming.upfront_fee < required_msat {
            return Err(ForwardError::UpfrontFeeInsufficient { offered_msat: incoming.upfront_fee, required_msat });
        }
        Ok(())
    }

    fn check_expiry(&self, expiry: Tick, max_expiry: Tick) -> Result<(), ForwardError> {
        let min_expiry = self.tick().saturating_add(MIN_EXPIRY_TICKS);
        let max_expiry = max_expiry.min(self.tick().saturating_add(MAX_EXPIRY_TICKS));
        if (min_expiry..=max_expiry).contains(&expiry) {
            return Ok(());
        }
        Err(ForwardError::ExpiryOutOfRange { expiry, min_expiry, max_expiry })
    }

    /// Stages an outgoing add for a forward or an own payment, or refuses it at once.
    pub(crate) fn offer_htlc(&mut self, source: Source, offer: Offer) -> Result<HtlcKey, ForwardError> {
        let scid = offer.scid;
        let link = self.state.links.get(&scid).filter(|link| link.is_open()).ok_or(ForwardError::UnknownChannel)?;
        let debit = offer.amount.saturating_add(offer.upfront_fee);
        // Staged removals return funds and entries of the proof only once they are signed.
        let needs_removals =
            !link.staged.removals.is_empty() && (debit > link.spendable_balance() || is_proof_full(link));
        if needs_removals || link.staged.adds.len() >= MAX_UPDATE_ADD_COUNT {
            self.send_updates(scid);
        }
        self.check_outgoing_limits(&offer, debit)?;
        let grant = self.request_grant(source, &offer)?;

        let link = self.state.link_mut(scid);
        let id = HtlcId(link.channel.outgoing.proof.header.body.next_htlc_id.0 + link.staged.adds.len() as u64);
        let (key, htlc) = (HtlcKey { scid, id }, Htlc { id, amount: offer.amount, lock: offer.lock });
        link.staged.adds.push(Add { htlc, upfront_fee: offer.upfront_fee });
        link.staged.routing.push(AddRouting {
            is_endorsed: grant.is_endorsed,
            headroom: grant.headroom.0,
            ..offer.routing
        });
        link.staged.added_amount += debit;
        self.admission.occupy(&grant);
        self.state.replace_outgoing(key, Some(OutgoingHtlc::new(htlc, source, Some(grant), self.now)));
        self.state.totals.outgoing_add_count += 1;
        self.timers.by_tick.insert((htlc.lock.expiry, Deadline::QueryOutgoing(key)));
        self.outbox.request_flush(scid);

        let link = self.state.link(scid);
        let (usage, peak) = (link.counters.outgoing, link.info.peak_usage);
        if usage.htlc_count > peak.htlc_count || usage.amount > peak.amount {
            self.state.link_info_mut(scid).peak_usage =
                Usage { htlc_count: usage.htlc_count.max(peak.htlc_count), amount: usage.amount.max(peak.amount) };
        }
        Ok(key)
    }

    fn check_outgoing_limits(&self, offer: &Offer, debit: Msat) -> Result<(), ForwardError> {
        let link = self.state.link(offer.scid);
        let (policy, usage) = (&link.info.policy, link.counters.outgoing);
        if !self.ledger.is_fresh(self.now) {
            return Err(ForwardError::LedgerUnreachable);
        }
        if !link.is_responsive(self.now) {
            return Err(ForwardError::PeerUnavailable);
        }
        self.check_expiry(offer.lock.expiry, Tick(u64::MAX))?;
        let (amount_msat, min_msat, max_msat) = (offer.amount, policy.min_htlc_msat.max(Msat(1)), policy.max_htlc_msat);
        if !(min_msat..=max_msat).contains(&amount_msat) {
            return Err(ForwardError::AmountOutOfRange { amount_msat, min_msat, max_msat });
        }
        if usage.htlc_count >= link.slot_limit() || is_proof_full(link) {
            return Err(ForwardError::SlotsFull { scid: offer.scid, slot_limit: link.slot_limit() });
        }
        if debit > link.spendable_balance() {
            return Err(ForwardError::InsufficientBalance {
                balance_msat: link.spendable_balance(),
                required_msat: debit,
            });
        }
        let required_msat = usage.amount + offer.amount;
        if required_msat > policy.max_in_flight_msat {
            return Err(ForwardError::InFlightCapReached { required_msat, limit_msat: policy.max_in_flight_msat });
        }
        let Some(limits) = self.state.peer_limits.get(&link.peer()) else { return Ok(()) };
        let mut peer_usage = self.sum_peer_usage(&link.peer(), |counters| counters.outgoing);
        peer_usage.add(offer.amount);
        check_peer_limit(link.peer(), peer_usage, limits.max_outgoing_htlc_count, limits.max_outgoing_msat)
    }

    fn request_grant(&self, source: Source, offer: &Offer) -> Result<Grant, ForwardError> {
        let link = self.state.link(offer.scid);
        let (incoming_link, upfront_fee) = match source {
            Source::Forward(key) => {
                let incoming_link = self.state.link(key.scid);
                (Some(incoming_link), incoming_link.incoming[&key.id].upfront_fee - offer.upfront_fee)
            }
            _ => (None, Msat::ZERO),
        };
        let describe = |link: &Link| admission::Link { peer: link.peer().0, channel_id: link.channel.scid.0 };
        let policy = &link.info.policy;
        let request = Request {
            now_ms: self.now.0,
            incoming: incoming_link.map(describe),
            outgoing: describe(link),
            amount_msat: offer.amount.0,
            base_fee_msat: policy.base_fee_msat.0,
            fee_rate_ppm: policy.fee_rate_ppm,
            upfront_fee_msat: upfront_fee.0,
            remaining_ticks: offer.lock.expiry.ticks_since(self.tick()),
            tick_ms: self.ledger.clock.tick_ms,
            is_endorsed: offer.routing.is_endorsed,
            headroom: Headroom(offer.routing.headroom),
            slot_limit: link.slot_limit(),
            liquidity_limit_msat: policy
                .max_in_flight_msat
                .min(link.spendable_balance() + link.counters.outgoing.amount)
                .0,
            max_in_flight_msat: policy.max_in_flight_msat.0,
            incoming_slot_limit: incoming_link
                .map_or(0, |link| link.peer_policy().max_htlc_count.min(MAX_SLOT_COUNT).into()),
            incoming_liquidity_limit_msat: incoming_link
                .map_or(0, |link| link.peer_policy().max_in_flight_msat.min(link.channel.capacity()).0),
        };
        let grant = self.admission.evaluate(&request).map_err(ForwardError::Admission)?;
        match self.load {
            Load::Normal => Ok(grant),
            Load::High if grant.is_endorsed => Ok(grant),
            Load::High | Load::Saturated => Err(ForwardError::Overloaded),
        }
    }

    fn sum_peer_usage(&self, peer: &NodeId, get_usage: impl Fn(&Counters) -> Usage) -> Usage {
        let usages = self.peers[peer].scids.iter().map(|scid| get_usage(&self.state.link(*scid).counters));
        usages.fold(Usage::default(), |sum, usage| Usage {
            htlc_count: sum.htlc_count + usage.htlc_count,
            amount: sum.amount + usage.amount,
        })
    }
}

fn is_proof_full(link: &Link) -> bool {
    link.outgoing.len() >= MAX_PROOF_HTLC_COUNT
}

fn check_peer_limit(
    peer: NodeId,
    usage: Usage,
    max_count: Option<u32>,
    max_amount: Option<Msat>,
) -> Result<(), ForwardError> {
    if max_count.is_some_and(|limit| usage.htlc_count > limit) || max_amount.is_some_and(|limit| usage.amount > limit) {
        return Err(ForwardError::PeerLimitReached { peer, htlc_count: usage.htlc_count, amount_msat: usage.amount });
    }
    Ok(())
}
