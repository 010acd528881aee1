//! Pays detached HTLCs through the ledger: from the account, or by a carrier in the open channel.

use rand::Rng;
use sablewire_proto::{
    MAX_EXPIRY_TICKS, Msat, Preimage, Scid,
    ledger::{LateSettle, Operation},
    lock::Opening,
    onion::OnionPacket,
    proof::{CarrierReceipt, HashLock, SettledHtlc, Signed},
    wire::{AddRouting, PeerMessage},
};

use crate::{
    Switch,
    accounting::Counter,
    channel::LinkPhase,
    forwarding::{HtlcKey, Offer, OutgoingHtlc, OutgoingState, Source, Successor},
    ledger::Purpose,
    policy::check_capacity,
};

/// Leaves time for the payee's receipt and for a place in a congested block.
const CARRIER_EXPIRY_TICKS: u64 = 240;

impl Switch {
    /// Submits the late settle of the detached HTLC `key`, if it can. Returns whether to call again after a while.
    pub(crate) fn settle_late(&mut self, key: HtlcKey) -> bool {
        let (link, Some(settle)) = (self.state.links.get(key.scid), self.build_late_settle(key)) else { return false };
        let is_active = link.is_active();
        // While the payee lacks the removal, a backup of this node could settle the HTLC a second time.
        let is_removed = link.info().phase == LinkPhase::PaidOut
            || (self.state.recovery.is_verified(key.scid) && !link.has_unacknowledged_removal(key.id));
        if is_removed
            && self.ledger.is_ready()
            && (self.ledger.account().balance_msat >= settle.htlc.amount
                || !self.offer_carrier(key, settle.htlc.amount))
        {
            self.submissions.submit(&mut self.context, Purpose::LateSettle(key), Operation::SettleLate(settle));
        }
        is_active
    }

    /// Stores `settle` as a detached HTLC of the channel `scid` that this node has decided to pay.
    pub(crate) fn add_late_settle(&mut self, scid: Scid, settle: SettledHtlc) {
        self.adopt_outgoing_htlcs(scid, Vec::new(), &[settle.to_htlc()], |_| None);
        self.settle_outgoing(HtlcKey { scid, id: settle.id }, settle.opening);
        self.detach_outgoing(HtlcKey { scid, id: settle.id });
    }

    /// Drops the detached HTLC `key`, which the ledger has paid.
    pub(crate) fn finish_late_settle(&mut self, key: HtlcKey) {
        self.submissions.cancel(&Purpose::LateSettle(key));
        self.carriers.remove_carrier(key);
        self.delete_outgoing(key);
        self.confirm_own_settle(key);
    }

    /// Tells the payer that this node holds the HTLC `key`, if it is a carrier.
    pub(crate) fn confirm_carrier(&mut self, key: HtlcKey) {
        // A close waits at most `MAX_EXPIRY_TICKS` for an HTLC, so a later registration would not be paid.
        if let Some(incoming) = self.state.circuits.get_incoming(key)
            && matches!(incoming.successor, Successor::Carrier)
            && incoming.is_unanswered()
            && incoming.htlc.lock.expiry.ticks_since(self.context.tick()) <= MAX_EXPIRY_TICKS
        {
            let receipt = Signed::without_signature(CarrierReceipt { scid: key.scid, htlc: incoming.htlc });
            self.state.links.get(key.scid).send_message(&mut self.context, PeerMessage::CarrierHeld(Box::new(receipt)));
        }
    }

    pub(crate) fn handle_carrier_receipt(&mut self, receipt: Box<Signed<CarrierReceipt>>) {
        let carrier_key = HtlcKey { scid: receipt.body.scid, id: receipt.body.htlc.id };
        if let Some((key, opening)) = self.carriers.find_subject(carrier_key)
            && self.state.circuits.get_outgoing(carrier_key).is_some_and(|carrier| carrier.htlc == receipt.body.htlc)
            && let Some(settle) = self.build_late_settle(key)
        {
            let operation = Operation::SettleLateInChannel { settle, receipt, opening };
            self.submissions.submit(&mut self.context, Purpose::CarriedSettle(key), operation);
        }
    }

    pub(crate) fn handle_late_settles(&mut self, first_index: u64, settles: Vec<LateSettle>) {
        for (index, settle) in (first_index..).zip(settles) {
            let booked_count = self.totals().received_late_settle_count;
            if !self.state.received_settles.insert_settle(index, &settle, booked_count) {
                continue;
            }
            self.state.accounting.increment(Counter::ReceivedLateSettle);
            if self.state.links.find(settle.scid).is_none() || self.count_overpayment(settle) {
                continue;
            }
            self.review_refund_request(settle.scid);
            if settle.is_refund() {
                self.book_refund(settle);
            } else {
                self.apply_settle(settle.scid, settle.htlc);
            }
        }
        self.request_heartbeat();
    }

    fn build_late_settle(&self, key: HtlcKey) -> Option<LateSettle> {
        let outgoing = self.state.circuits.get_outgoing(key)?;
        let OutgoingState::Settling(opening) = outgoing.state else { return None };
        Some(LateSettle { scid: key.scid, htlc: SettledHtlc::new(&outgoing.htlc, opening) })
    }

    /// Adds a carrier of `amount` for the detached HTLC `key`. Returns whether one is pending.
    fn offer_carrier(&mut self, key: HtlcKey, amount: Msat) -> bool {
        let Self { context, state, .. } = self;
        let link = state.links.get(key.scid);
        let carrier = self.carriers.find_carrier(key).and_then(|carrier_key| state.circuits.get_outgoing(carrier_key));
        if carrier.is_some_and(OutgoingHtlc::is_undecided) {
            return !link.is_frozen();
        }
        self.submissions.cancel(&Purpose::CarriedSettle(key));
        self.carriers.remove_carrier(key);
        let usage = state.circuits.get_counters(key.scid).outgoing;
        if !link.is_usable(context.now()) || check_capacity(link, usage, amount, Msat::ZERO).is_err() {
            return false;
        }
        let opening = Opening::plain(Preimage(context.rng.random()));
        let lock =
            HashLock { hash: opening.compute_lock_hash(), expiry: context.tick().saturating_add(CARRIER_EXPIRY_TICKS) };
        let routing = AddRouting { is_endorsed: false, headroom: [0; 4], onion: OnionPacket([0; _].into()) };
        if link.needs_proof_before_add(amount) {
            self.sign_updates(key.scid);
        }
        let offer = Offer { scid: key.scid, amount, lock, upfront_fee: Msat::ZERO, routing };
        let carrier_key = self.add_outgoing(Source::None, None, offer);
        self.carriers.insert_carrier(key, carrier_key, opening);
        true
    }
}
