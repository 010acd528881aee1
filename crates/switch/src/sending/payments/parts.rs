//! An attempt in parts: its stored state, and what the failure or the payment of one part means. See journal/parts.md.
//!
//! The parts that have not failed never exceed the payment's amount, and a new attempt starts only when no part is left.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    AttemptSecret, Msat, Preimage, Scid, Tick, Timestamp,
    lock::{ClaimDeadline, PaymentId},
    onion::{Failure, FailureCode, FailurePacket},
    proof::HashLock,
};
use sablewire_routing::{AttemptOutcome, RouteHop, Router};

use super::{ActivePayment, Attempt, OutboundPayments, PaymentState, attempt::Step};
use crate::{
    forwarding::HtlcKey,
    recovery::LostPeriod,
    runtime::{Context, Task},
};

/// What an active payment knows about parts. It is stored in an entry of its own, if it has `max_count` or `set`.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PartState {
    /// The request's `max_parts`.
    pub max_count: Option<u8>,
    pub set: Option<Box<PartSet>>,
    /// Those of the excluded channels that have lacked the balance, and may carry a smaller part.
    #[borsh(skip)]
    pub(super) depleted_channels: Vec<Scid>,
    /// A channel that is not excluded has refused a part for its amount.
    #[borsh(skip)]
    pub(super) has_oversized_part: bool,
    /// What the refused parts with a prepayment would have delivered, since they last counted as one lost attempt.
    #[borsh(skip)]
    lost_prepaid_amount: Msat,
    /// The routes of an attempt that is about to start.
    #[borsh(skip)]
    pub(super) planned_routes: Vec<Vec<RouteHop>>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PartSet {
    pub(super) secret: AttemptSecret,
    pub(super) deadline: ClaimDeadline,
    /// Those that have not failed.
    pub parts: Vec<Part>,
    /// Includes the failed parts.
    pub(super) sent_count: u8,
    /// Set once the node has decided to pay a part.
    pub preimage: Option<Preimage>,
    /// Of the receiver's onion layers. Without it no part is replaced, as after a restart.
    #[borsh(skip)]
    pub(super) payment_id: Option<PaymentId>,
    /// One route would have had no claim deadline.
    #[borsh(skip)]
    pub(super) is_deadline_expiry: bool,
    /// The `sent_count` when a forwarder last reported a slow peer. The parts before it could not know of that.
    #[borsh(skip)]
    pub(super) slow_report_count: u8,
    #[borsh(skip)]
    pub(super) ending: Ending,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    pub key: HtlcKey,
    /// The set's `sent_count` before this part.
    pub(super) ordinal: u8,
    /// What the receiver gets.
    pub(super) amount: Msat,
    pub(super) final_expiry: Option<Tick>,
    pub(super) attempt: Attempt,
    /// The peer or the ledger has the decision to pay it.
    pub(super) is_paid: bool,
}

/// Decides the step that follows a failed set.
#[derive(Clone, Default)]
pub(super) enum Ending {
    /// Parts have only timed out at the receiver.
    #[default]
    Timeout,
    /// A part was refused on its route.
    Refusal,
    OutdatedGraph,
    /// The failure of this part counts as that of the whole attempt.
    Failure(Box<FailedPart>),
}

#[derive(Clone)]
pub(super) struct FailedPart {
    attempt: Attempt,
    lock: HashLock,
    /// The payee's release, or the code of the expiry.
    packet: Result<FailurePacket, FailureCode>,
    priority: FailurePriority,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FailurePriority {
    /// A fulfilled part has expired while it waited for another.
    Consequence,
    Route,
    Receiver,
}

/// What a settled attempt in parts adds to the totals.
pub(crate) struct PartBooking {
    pub amount: Msat,
    pub success_fee: Msat,
    /// The amount of the parts that a cheater has released although the receiver had them.
    pub unpaid_amount: Msat,
}

impl PartState {
    pub fn new(max_count: Option<u8>) -> Self {
        Self { max_count, ..Self::default() }
    }

    pub fn is_stored(&self) -> bool {
        self.max_count.is_some() || self.set.is_some()
    }
}

impl PartSet {
    pub fn sum_amounts(&self) -> Msat {
        self.parts.iter().map(|part| part.amount).sum()
    }

    pub(super) fn sum_success_fees(&self) -> Msat {
        self.parts.iter().map(|part| part.attempt.success_fee).sum()
    }

    /// Ends the replacement of parts, unless `step`, which follows the refusal of a part, is another attempt.
    pub(super) fn record_refusal(&mut self, step: &Step) {
        self.payment_id.take_if(|_| !matches!(step, Step::Attempt));
        match (&self.ending, step) {
            (Ending::Failure(_), _) => {}
            (_, Step::RefreshGraph) => self.ending = Ending::OutdatedGraph,
            (Ending::Timeout, _) => self.ending = Ending::Refusal,
            _ => {}
        }
    }
}

impl Part {
    /// Returns the id of this part of the payment `index` at the router, which differs from every payment index.
    pub(super) fn get_router_id(&self, index: u64) -> u64 {
        1 << 63 | index << u8::BITS | u64::from(self.ordinal)
    }
}

impl ActivePayment {
    /// Returns whether an attempt, in parts or not, is in flight.
    pub fn has_attempt(&self) -> bool {
        self.attempt.is_some() || self.parts.set.is_some()
    }

    /// Returns the preimage once the node has decided to pay.
    pub(super) fn find_preimage(&self) -> Option<Preimage> {
        self.attempt.as_ref().map_or_else(|| self.parts.set.as_ref()?.preimage, |attempt| attempt.preimage)
    }

    /// Returns the channel of the attempt's first hop, or of its first part's.
    pub fn find_first_scid(&self) -> Option<Scid> {
        let find_part_scid = || Some(self.parts.set.as_ref()?.parts.first()?.key.scid);
        self.attempt.as_ref().map(|attempt| attempt.hops[0].0).or_else(find_part_scid)
    }

    /// Returns the amount of the HTLC `key` of this payment.
    pub fn find_first_amount(&self, key: HtlcKey) -> Option<Msat> {
        let amount = self.find_part(key).map_or(self.invoice.amount_msat, |part| part.amount);
        Some(amount + self.find_attempt(key)?.success_fee)
    }

    /// Handles the refusal of the part `attempt` of `amount`. A channel that has found it too large stays usable for a
    /// smaller one, within the router's bound, and a lost prepayment counts by the part's share of the payment.
    fn learn_from_refused_part(
        &mut self,
        context: &Context,
        router: &mut Router,
        attempt: &Attempt,
        failure: Failure,
        amount: Msat,
    ) -> Step {
        use FailureCode::*;
        if !attempt.prepayments.is_empty() {
            self.parts.lost_prepaid_amount += amount;
        }
        let is_attempt_lost = self.parts.lost_prepaid_amount >= self.invoice.amount_msat;
        if is_attempt_lost {
            self.parts.lost_prepaid_amount -= self.invoice.amount_msat;
        }
        let lost_attempt_count = self.quote_history.lost_attempt_count + u32::from(is_attempt_lost);
        let counts = (self.excluded_channels.len(), self.parts.depleted_channels.len(), self.refused_pairs.len());
        let step = self.learn_from_failure(context, router, attempt, failure, None);
        self.quote_history.lost_attempt_count = lost_attempt_count;
        let [(_, payer), hop, ..] = attempt.hops[failure.hop_index..] else { return step };
        let is_too_large = match failure.code {
            Some(InsufficientBalance) => true,
            Some(ChannelCongested | PairCongested | PrepaymentRequired) if self.excluded_channels.len() > counts.0 => {
                router.record_excessive_amount(Timestamp(context.now().0), payer, hop, amount)
            }
            _ => false,
        };
        if !is_too_large {
            return step;
        }
        self.excluded_channels.truncate(counts.0);
        self.parts.depleted_channels.truncate(counts.1);
        self.refused_pairs.truncate(counts.2);
        self.parts.has_oversized_part = true;
        Step::Attempt
    }

    fn find_part(&self, key: HtlcKey) -> Option<&Part> {
        self.parts.set.as_ref()?.parts.iter().find(|part| part.key == key)
    }

    /// Returns the route of the HTLC `key` of this payment.
    pub fn find_attempt(&self, key: HtlcKey) -> Option<&Attempt> {
        self.attempt.as_ref().or_else(|| Some(&self.find_part(key)?.attempt))
    }
}

/// Returns `None` if another route can replace the part `attempt` that has had `failure`.
fn prioritize_failure(attempt: &Attempt, failure: Failure, was_fulfilled: bool) -> Option<FailurePriority> {
    use FailureCode::*;
    match failure.code? {
        _ if was_fulfilled => Some(FailurePriority::Consequence),
        Expired | ExpiredUnacknowledged | DeadlineTooSoon | NodeOverloaded => Some(FailurePriority::Route),
        ChannelCongested | IncomingChannelCongested | IncomingChannelClosing | UnknownChannel => None,
        _ => (failure.hop_index + 1 == attempt.hops.len()).then_some(FailurePriority::Receiver),
    }
}

impl OutboundPayments {
    pub fn get_part_set(&self, index: u64) -> Option<&PartSet> {
        self.get_active(index)?.parts.set.as_deref()
    }

    pub(super) fn get_part_set_mut(&mut self, index: u64) -> Option<&mut PartSet> {
        self.get_active_mut(index)?.parts.set.as_deref_mut()
    }

    /// Returns what the paid parts of pending payments have cost. A payment is booked with its last part.
    pub fn sum_unbooked_parts(&self) -> Msat {
        let sets = self.history.list_live().filter_map(|record| record.active()?.parts.set.as_deref());
        let paid_parts = sets.flat_map(|set| &set.parts).filter(|part| part.is_paid);
        paid_parts.map(|part| part.amount + part.attempt.success_fee).sum()
    }

    pub fn restore_parts(&mut self, index: u64, mut state: PartState) {
        for part in state.set.iter_mut().flat_map(|set| &mut set.parts) {
            part.attempt.final_expiry = part.final_expiry;
        }
        if let Some(active) = self.get_active_mut(index) {
            active.parts = state;
        }
    }

    /// Handles the release of the part `key` of the payment `index`, or its expiry if `packet` is a code.
    pub fn fail_part(
        &mut self,
        context: &Context,
        router: &mut Router,
        (index, key): (u64, HtlcKey),
        lock: HashLock,
        packet: Result<FailurePacket, FailureCode>,
        was_fulfilled: bool,
    ) {
        let Some(active) = self.get_active_mut(index) else { return };
        let Some(mut set) = active.parts.set.take() else { return };
        let position = set.parts.iter().position(|part| part.key == key).expect("the set has each pending part");
        let part = set.parts.remove(position);
        router.finish_attempt(part.get_router_id(index));
        let (attempt, now) = (Attempt { part_amount: Some(part.amount), ..part.attempt }, Timestamp(context.now().0));
        let expiry_code = packet.as_ref().err().copied();
        let failure = packet.clone().map_or(Failure::new(0, expiry_code), |packet| packet.decrypt(&attempt.secrets));
        if failure.code == Some(FailureCode::PartsTimeout) && failure.hop_index + 1 == attempt.hops.len() {
            set.payment_id = None;
            if !attempt.prepayments.is_empty() && set.parts.iter().all(|part| part.attempt.prepayments.is_empty()) {
                active.quote_history.lost_attempt_count += 1;
            }
            if active.last_failure.is_none() {
                active.last_failure = Some(FailureCode::PartsTimeout.as_str().into());
                active.record_failed_hop(context.node_id, &attempt, failure, false);
            }
            let outcome = AttemptOutcome::Failed { hop_count: attempt.hops.len() };
            router.record_attempt(now, &attempt.hops, part.amount, outcome);
            // The part that ends last has arrived last.
            if set.parts.is_empty() && matches!(set.ending, Ending::Timeout) {
                attempt.hops.windows(2).for_each(|hops| router.penalize_pair(now, &hops[0].1, &hops[1].1));
            }
        } else if let Some(priority) = prioritize_failure(&attempt, failure, was_fulfilled) {
            set.payment_id = None;
            if matches!(&set.ending, Ending::Failure(earlier) if earlier.priority >= priority) {
                // Only the lesson about the route remains.
                if priority == FailurePriority::Route {
                    active.learn_from_failure(context, router, &attempt, failure, expiry_code);
                }
            } else {
                set.ending = Ending::Failure(Box::new(FailedPart { attempt, lock, packet, priority }));
            }
        } else if failure.code == Some(FailureCode::PeerSlow) && part.ordinal < set.slow_report_count {
            set.record_refusal(&Step::Attempt);
        } else {
            if failure.code == Some(FailureCode::PeerSlow) {
                set.slow_report_count = set.sent_count;
            }
            set.record_refusal(&active.learn_from_refused_part(context, router, &attempt, failure, part.amount));
        }
        active.parts.set = Some(set);
    }

    /// Records that the peer or the ledger has the decision to pay the part `key` of the payment `index`.
    pub fn confirm_part(&mut self, context: &Context, router: &mut Router, index: u64, key: HtlcKey) {
        let parts = self.get_part_set_mut(index).into_iter().flat_map(|set| &mut set.parts);
        for part in parts.filter(|part| part.key == key) {
            part.is_paid = true;
            router.finish_attempt(part.get_router_id(index));
            router.record_attempt(Timestamp(context.now().0), &part.attempt.hops, part.amount, AttemptOutcome::Settled);
        }
    }

    /// Ends the attempt of the payment `index` if all its parts have ended, and otherwise lets it replace the failed ones.
    pub fn review_parts(
        &mut self,
        context: &mut Context,
        lost_period: LostPeriod,
        router: &mut Router,
        index: u64,
    ) -> Option<PartBooking> {
        let active = self.get_active(index)?;
        let (set, amount, receiver) = (active.parts.set.as_ref()?, active.invoice.amount_msat, active.invoice.receiver);
        let (success_fee, unpaid_amount) = (set.sum_success_fees(), amount - set.sum_amounts());
        if set.parts.iter().any(|part| !part.is_paid) {
            if set.payment_id.is_some() && unpaid_amount > Msat::ZERO {
                context.waits.wake(Task::Payment { index });
            }
        } else if set.parts.is_empty() {
            self.prepaid_receivers.record_failure(context.now(), index, &receiver);
            let active = self.get_active_mut(index)?;
            match active.parts.set.take()?.ending {
                Ending::Timeout | Ending::Refusal => self.take_step(context, lost_period, index, Step::Attempt),
                Ending::OutdatedGraph => self.take_step(context, lost_period, index, Step::RefreshGraph),
                Ending::Failure(part) => {
                    active.attempt = Some(part.attempt);
                    self.fail_attempt(context, lost_period, index, router, part.lock, part.packet);
                }
            }
        } else if unpaid_amount > Msat::ZERO && index < lost_period.first_new_payment_index {
            self.resolve_payment(context, index, PaymentState::OutcomeUnknown);
        } else {
            // A missing part is owed to the receiver too, because a registration has paid the others.
            let preimage = set.preimage.expect("a paid part has its preimage");
            self.prepaid_receivers.record_settlement(&receiver);
            self.resolve_payment(context, index, PaymentState::Settled { preimage, success_fee });
            return Some(PartBooking { amount, success_fee, unpaid_amount });
        }
        None
    }
}
