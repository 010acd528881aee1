//! Decides whether an HTLC may enter or leave: the hard limits, the forwarding terms and the admission policy.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::{
    self as admission, Admission, AdmissionConfig, Grant, Headroom, Receipt, Reputation, Request, Resolution,
    Settlement,
};
use sablewire_api::{ForwardError, NEW_PEER_LIMIT_PREFIX, PeerLimits};
use sablewire_proto::{
    MAX_EXPIRY_TICKS, MAX_PROOF_HTLC_COUNT, MAX_SLOT_COUNT, Msat, NodeId, Scid, Tick,
    graph::ChannelPolicy,
    prepayment::{VoucherId, compute_short_hold_ms},
};

use crate::{
    channel::{Link, LinkTable},
    forwarding::{CircuitMap, Counters, HtlcKey, IncomingHtlc, MIN_EXPIRY_TICKS, Offer, Usage},
    policy::{
        HoldCache, Load, ReplayFilter, ReplayTag,
        prepayments::{measure_prepayment, require_prepayment},
        shedding::{LoadShedder, lacks_credit},
        vouchers::{Voucher, VoucherTable},
    },
    resolution::is_deadline_out_of_range,
    runtime::{Context, clear_buffer},
};

/// The entries of a proof that only HTLCs of a low rank may take, so that withheld settles cannot fill it.
const RESERVED_PROOF_HTLC_COUNT: u32 = 2048;

/// The stored form of a [`ReplayTag`].
pub(crate) type ReplayKey = (Tick, [u8; 16]);

fn shorten_key((expiry, tag): ReplayKey) -> ReplayTag {
    (expiry, u128::from_le_bytes(tag) as u64)
}

/// A change that the same code applies when it happens and when it is replayed.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum AdmissionEvent {
    OnionForwarded(ReplayKey) = 0,
    SlotFreed(Grant, Resolution) = 1,
    SettlementObserved(Grant, Settlement) = 2,
    PeerLimitsSet(NodeId, PeerLimits) = 3,
    PaymentReceived(Receipt) = 4,
    VoucherSet(Voucher) = 5,
}

/// The state of other components that a decision reads.
#[derive(Clone, Copy)]
pub(crate) struct AdmissionInput<'a> {
    pub context: &'a Context,
    pub links: &'a LinkTable,
    pub circuits: &'a CircuitMap,
    /// See `LedgerSession::compute_claim_costs`.
    pub claim_costs: [Msat; 2],
}

pub(crate) struct AdmissionControl {
    admission: Admission,
    peer_limits: BTreeMap<NodeId, PeerLimits>,
    pub forwarded_onions: ReplayFilter,
    vouchers: VoucherTable,
    holds: HoldCache,
    shedder: LoadShedder,
    is_draining: bool,
    unsaved_events: Vec<AdmissionEvent>,
}

impl AdmissionControl {
    pub fn new(config: AdmissionConfig) -> Self {
        Self {
            admission: Admission::new(config, Reputation::default()),
            peer_limits: BTreeMap::new(),
            forwarded_onions: ReplayFilter::default(),
            vouchers: VoucherTable::default(),
            holds: HoldCache::default(),
            shedder: LoadShedder::default(),
            is_draining: false,
            unsaved_events: Vec::new(),
        }
    }

    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    pub fn peer_limits(&self) -> &BTreeMap<NodeId, PeerLimits> {
        &self.peer_limits
    }

    pub fn find_voucher(&self, id: VoucherId) -> Option<Voucher> {
        self.vouchers.find_voucher(id)
    }

    pub fn set_load(&mut self, load: Load) {
        self.shedder.load = load;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
    }

    /// Replaces the policy and the scores. The caller then occupies the pending grants again.
    pub fn reset_admission(&mut self, config: AdmissionConfig, reputation: Option<Reputation>) {
        let reputation = reputation.unwrap_or_else(|| self.admission.reputation().clone());
        self.admission.reset_state(config, reputation);
    }

    /// Gives a new link the reputation and the demand of its peer.
    pub fn add_link(&mut self, link: &Link) {
        self.admission.add_channel(describe_link(link));
    }

    /// Counts a grant from before the last start or reload as pending.
    pub fn occupy_slot(&mut self, grant: &Grant) {
        self.admission.restore_grant(grant);
    }

    /// Checks the limits of the channel `scid`, which already counts the new HTLC.
    pub fn check_incoming_limits(&self, input: AdmissionInput, scid: Scid) -> Result<(), ForwardError> {
        let (link, incoming) = (input.links.get(scid), input.circuits.get_counters(scid).incoming);
        if self.is_draining {
            return Err(ForwardError::Draining);
        }
        if !link.is_in_service() {
            return Err(ForwardError::UnknownChannel);
        }
        if incoming.htlc_count > MAX_SLOT_COUNT.into() {
            return Err(ForwardError::SlotsFull { scid, slot_limit: MAX_SLOT_COUNT.into() });
        }
        let Some(limits) = self.peer_limits.get(&link.peer()) else { return Ok(()) };
        check_incoming_peer_limits(input, link.peer(), limits, "")
    }

    /// Applies `new_peer_limits` to both peers of a forward.
    fn check_new_peer_limits(
        &self,
        input: AdmissionInput,
        incoming_scid: Scid,
        offer: &Offer,
    ) -> Result<(), ForwardError> {
        let (config, now_ms) = (&input.context.config, input.context.now().0);
        let limits = &config.new_peer_limits;
        if *limits == PeerLimits::default() {
            return Ok(());
        }
        let find_new_peer = |scid: Scid| {
            let peer = input.links.get(scid).peer();
            let is_new = self.admission.count_payments(scid.0, now_ms) < f64::from(config.new_peer_payment_count);
            (is_new && !self.peer_limits.contains_key(&peer)).then_some(peer)
        };
        if let Some(peer) = find_new_peer(incoming_scid) {
            check_incoming_peer_limits(input, peer, limits, NEW_PEER_LIMIT_PREFIX)?;
        }
        let Some(peer) = find_new_peer(offer.scid) else { return Ok(()) };
        check_outgoing_peer_limits(input, peer, offer.amount, limits, NEW_PEER_LIMIT_PREFIX)
    }

    /// Checks that `incoming`, of the channel `scid`, pays for `offer`. Returns the key to log once it is forwarded.
    pub fn check_forward(
        &self,
        input: AdmissionInput,
        scid: Scid,
        incoming: &IncomingHtlc,
        offer: &Offer,
    ) -> Result<ReplayKey, ForwardError> {
        let replay_key = (offer.lock.expiry, incoming.secret.ok_or(ForwardError::InvalidOnion)?.compute_replay_tag());
        if self.forwarded_onions.contains(shorten_key(replay_key)) {
            return Err(ForwardError::OnionReplayed);
        }
        self.check_incoming_limits(input, scid)?;
        let info = input.links.find(offer.scid).ok_or(ForwardError::UnknownChannel)?.info();
        let check_policy = |policy| check_fees_and_expiry(input.context, policy, incoming, offer);
        check_policy(&info.policy).or_else(|error| {
            let mut accepted = info.previous_policies.iter().filter(|(_, grace_end)| input.context.now() < *grace_end);
            accepted.find_map(|(policy, _)| check_policy(policy).ok()).ok_or(error)
        })?;
        Ok(replay_key)
    }

    /// Admits `offer`, which is an own payment if `incoming_key` is `None`, and occupies its slot.
    pub fn admit_offer(
        &mut self,
        input: AdmissionInput,
        incoming_key: Option<HtlcKey>,
        offer: &Offer,
    ) -> Result<Grant, ForwardError> {
        let incoming_scid = incoming_key.map(|key| key.scid);
        let (link, counters) = (input.links.get(offer.scid), input.circuits.get_counters(offer.scid));
        let usage = counters.outgoing;
        check_outgoing_limits(input.context, link, usage, offer)
            .map_err(|error| self.holds.attribute_refusal(input, offer.scid, error))?;
        if let Some(limits) = self.peer_limits.get(&link.peer()) {
            check_outgoing_peer_limits(input, link.peer(), offer.amount, limits, "")?;
        }
        if let Some(incoming_scid) = incoming_scid {
            self.check_new_peer_limits(input, incoming_scid, offer)?;
        }
        let request = build_request(input, incoming_scid.map(|scid| input.links.get(scid)), link, usage, offer);
        let mut grant = self.admission.evaluate(&request).map_err(ForwardError::Admission)?;
        check_unsettled_htlcs(link, counters, offer.amount, &grant)?;
        if incoming_key.is_some()
            && (lacks_credit(input.context.now(), link, usage.htlc_count, &grant)
                || self.shedder.shed_forward(grant.is_endorsed))
        {
            return Err(ForwardError::Overloaded);
        }
        if let Some(key) = incoming_key {
            require_prepayment(&self.admission, input, key, (link, &counters), offer, &request, &mut grant)?;
        }
        self.admission.occupy(&grant);
        Ok(grant)
    }

    pub fn log_event(&mut self, event: AdmissionEvent) {
        self.apply_event(&event);
        self.unsaved_events.push(event);
    }

    pub fn replay_event(&mut self, event: &AdmissionEvent) {
        // Occupancy is restored after the replay, for the HTLCs that are then still pending.
        if let AdmissionEvent::SlotFreed(grant, _) = event {
            self.occupy_slot(grant);
        }
        self.apply_event(event);
    }

    /// Returns events that recreate the state, apart from the scores and the replay tags.
    pub fn list_snapshot_events(&self) -> impl Iterator<Item = AdmissionEvent> {
        let limits = self.peer_limits.iter().map(|(peer, limits)| AdmissionEvent::PeerLimitsSet(*peer, *limits));
        limits.chain(self.vouchers.list_vouchers().map(AdmissionEvent::VoucherSet))
    }

    pub fn has_changes(&self) -> bool {
        !self.unsaved_events.is_empty()
    }

    pub fn drain_events(&mut self, write: impl FnMut(AdmissionEvent)) {
        self.unsaved_events.drain(..).for_each(write);
        clear_buffer(&mut self.unsaved_events);
    }

    fn apply_event(&mut self, event: &AdmissionEvent) {
        match event {
            AdmissionEvent::OnionForwarded(replay_key) => {
                self.forwarded_onions.insert_tag(shorten_key(*replay_key), false)
            }
            AdmissionEvent::SlotFreed(grant, resolution) => self.admission.resolve(grant, resolution),
            AdmissionEvent::SettlementObserved(grant, settlement) => {
                self.admission.record_settlement(grant, settlement)
            }
            AdmissionEvent::PaymentReceived(receipt) => self.admission.record_receipt(receipt),
            AdmissionEvent::VoucherSet(voucher) => self.vouchers.set_voucher(*voucher),
            AdmissionEvent::PeerLimitsSet(peer, limits) if *limits == PeerLimits::default() => {
                _ = self.peer_limits.remove(peer)
            }
            AdmissionEvent::PeerLimitsSet(peer, limits) => _ = self.peer_limits.insert(*peer, *limits),
        }
    }
}

pub(crate) fn check_expiry(context: &Context, expiry: Tick, max_expiry: Tick) -> Result<(), ForwardError> {
    let min_expiry = context.estimate_latest_tick().saturating_add(MIN_EXPIRY_TICKS);
    let max_expiry = max_expiry.min(context.tick().saturating_add(MAX_EXPIRY_TICKS));
    if (min_expiry..=max_expiry).contains(&expiry) {
        return Ok(());
    }
    Err(ForwardError::ExpiryOutOfRange { expiry, min_expiry, max_expiry })
}

/// Returns whether `error` refuses an expiry that is valid if the ledger has stopped since the node's disconnection.
pub(crate) fn is_expiry_undecided(context: &Context, error: &ForwardError) -> bool {
    matches!(*error, ForwardError::ExpiryOutOfRange { expiry, max_expiry, .. }
        if (context.tick().saturating_add(MIN_EXPIRY_TICKS)..=max_expiry).contains(&expiry))
}

fn check_fees_and_expiry(
    context: &Context,
    policy: &ChannelPolicy,
    incoming: &IncomingHtlc,
    offer: &Offer,
) -> Result<(), ForwardError> {
    let max_expiry = Tick(incoming.htlc.lock.expiry.0.saturating_sub(policy.expiry_delta_ticks())).min(
        context
            .tick()
            .saturating_add(context.ticks.estimate_sender_lead(context.now()))
            .saturating_add(context.config.max_forward_expiry_ticks),
    );
    check_expiry(context, offer.lock.expiry, max_expiry)?;
    if let Some(deadline) = offer.lock.hash.claim_deadline()
        && is_deadline_out_of_range(context, offer.lock, 0)
    {
        let (claim_deadline, tick, expiry) = (deadline.to_tick(), context.tick(), offer.lock.expiry);
        return Err(ForwardError::DeadlineOutOfRange { claim_deadline, tick, expiry });
    }
    let prepayment = measure_prepayment(context, policy, incoming, offer);
    let success_fee = policy.deduct_prepayment(offer.amount, prepayment.clone().unwrap_or_default());
    let required_msat = offer.amount.saturating_add(success_fee);
    if incoming.htlc.amount < required_msat {
        return Err(ForwardError::FeeInsufficient { offered_msat: incoming.htlc.amount, required_msat });
    }
    prepayment.map(drop)
}

fn check_outgoing_limits(context: &Context, link: &Link, usage: Usage, offer: &Offer) -> Result<(), ForwardError> {
    let policy = &link.info().policy;
    if !link.is_responsive(context.now()) {
        return Err(ForwardError::PeerUnavailable);
    }
    check_expiry(context, offer.lock.expiry, Tick(u64::MAX))?;
    let (amount_msat, min_msat, max_msat) = (offer.amount, policy.min_htlc_msat.max(Msat(1)), policy.max_htlc_msat);
    if !(min_msat..=max_msat).contains(&amount_msat) {
        return Err(ForwardError::AmountOutOfRange { amount_msat, min_msat, max_msat });
    }
    check_capacity(link, usage, offer.amount, offer.upfront_fee)
}

/// Checks the slots, the balance and the in-flight cap of `link` for one more HTLC.
pub(crate) fn check_capacity(link: &Link, usage: Usage, amount: Msat, upfront_fee: Msat) -> Result<(), ForwardError> {
    if usage.htlc_count >= link.slot_limit() || link.is_proof_full() {
        return Err(ForwardError::SlotsFull { scid: link.scid(), slot_limit: link.slot_limit() });
    }
    let (balance_msat, required_msat) = (link.spendable_balance(), amount.saturating_add(upfront_fee));
    if required_msat > balance_msat {
        return Err(ForwardError::InsufficientBalance { balance_msat, required_msat });
    }
    check_in_flight_cap(link, usage.amount + amount)
}

fn check_in_flight_cap(link: &Link, required_msat: Msat) -> Result<(), ForwardError> {
    let limit_msat = link.info().policy.max_in_flight_msat;
    if required_msat > limit_msat {
        return Err(ForwardError::InFlightCapReached { required_msat, limit_msat });
    }
    Ok(())
}

/// Counts the unsettled HTLCs against the slots and the in-flight cap of `link`. Any sender can withhold its settles, so
/// an endorsed HTLC instead needs as many free entries in the proof as its rank, or all the reserved ones.
fn check_unsettled_htlcs(link: &Link, counters: Counters, amount: Msat, grant: &Grant) -> Result<(), ForwardError> {
    let Counters { outgoing, unsettled, .. } = counters;
    let max_other_count = if grant.is_endorsed {
        MAX_PROOF_HTLC_COUNT as u32 - grant.get_slot_rank().min(RESERVED_PROOF_HTLC_COUNT)
    } else {
        check_in_flight_cap(link, outgoing.amount + unsettled.amount + amount)?;
        link.slot_limit().saturating_sub(1)
    };
    let limit = max_other_count.saturating_sub(outgoing.htlc_count);
    if unsettled.htlc_count > limit {
        return Err(ForwardError::SettlesOverdue { unsettled_count: unsettled.htlc_count, limit });
    }
    Ok(())
}

fn describe_link(link: &Link) -> admission::Link {
    admission::Link { peer: link.peer().0, channel_id: link.scid().0 }
}

fn build_request(
    input: AdmissionInput,
    incoming_link: Option<&Link>,
    link: &Link,
    usage: Usage,
    offer: &Offer,
) -> Request {
    let (context, policy) = (input.context, &link.info().policy);
    let incoming_scids = incoming_link.map_or(&[][..], |link| input.links.list_peer_scids(&link.peer()));
    Request {
        now_ms: context.now().0,
        incoming: incoming_link.map(describe_link),
        outgoing: describe_link(link),
        amount_msat: offer.amount.0,
        base_fee_msat: policy.base_fee_msat.0,
        fee_rate_ppm: policy.fee_rate_ppm,
        remaining_ticks: offer.lock.expiry.ticks_since(context.estimate_latest_tick()),
        max_hold_ticks: offer.lock.deadline().ticks_since(context.estimate_latest_tick()),
        tick_ms: context.ticks.tick_ms,
        short_hold_ms: compute_short_hold_ms(context.ticks.tick_ms),
        is_endorsed: offer.routing.is_endorsed,
        headroom: Headroom(offer.routing.headroom),
        slot_limit: link.slot_limit(),
        balance_msat: (link.spendable_balance() + usage.amount).0,
        max_in_flight_msat: policy.max_in_flight_msat.0,
        incoming_slot_limit: incoming_link
            .map_or(0, |link| link.peer_policy().max_htlc_count.min(MAX_SLOT_COUNT).into()),
        incoming_liquidity_limit_msat: incoming_link
            .map_or(0, |link| link.peer_policy().max_in_flight_msat.min(link.channel().capacity()).0),
        unsettled_counts: input.circuits.count_unsettled_forwards(incoming_scids, link.scid()),
    }
}

fn sum_peer_usage(input: AdmissionInput, peer: &NodeId, get_usage: impl Fn(Counters) -> Usage) -> Usage {
    let usages = input.links.list_peer_scids(peer).iter().map(|scid| get_usage(input.circuits.get_counters(*scid)));
    usages.fold(Usage::default(), |sum, usage| Usage {
        htlc_count: sum.htlc_count + usage.htlc_count,
        amount: sum.amount + usage.amount,
    })
}

fn check_incoming_peer_limits(
    input: AdmissionInput,
    peer: NodeId,
    limits: &PeerLimits,
    name_prefix: &str,
) -> Result<(), ForwardError> {
    let usage = sum_peer_usage(input, &peer, |counters| counters.incoming);
    check_peer_limit(peer, name_prefix, "incoming", usage, limits.max_incoming_htlc_count, limits.max_incoming_msat)
}

fn check_outgoing_peer_limits(
    input: AdmissionInput,
    peer: NodeId,
    amount: Msat,
    limits: &PeerLimits,
    name_prefix: &str,
) -> Result<(), ForwardError> {
    let mut usage = sum_peer_usage(input, &peer, |counters| counters.outgoing);
    usage.add(amount);
    check_peer_limit(peer, name_prefix, "outgoing", usage, limits.max_outgoing_htlc_count, limits.max_outgoing_msat)
}

fn check_peer_limit(
    peer: NodeId,
    name_prefix: &str,
    direction: &str,
    usage: Usage,
    max_count: Option<u32>,
    max_amount: Option<Msat>,
) -> Result<(), ForwardError> {
    for (unit, limit, required) in [
        ("htlc_count", max_count.map(u64::from), u64::from(usage.htlc_count)),
        ("msat", max_amount.map(|amount| amount.0), usage.amount.0),
    ] {
        if let Some(limit) = limit.filter(|limit| required > *limit) {
            let limit_name = format!("{name_prefix}max_{direction}_{unit}");
            return Err(ForwardError::PeerLimitExceeded { peer, limit_name, limit, required });
        }
    }
    Ok(())
}
