//! Sends the parts of an own payment, and pays all of them or none. See journal/parts.md.

use sablewire_proto::{
    lock::Opening,
    onion::{FailureCode, FailurePacket, OnionPacket},
    proof::HashLock,
};

use super::{PartBooking, PlannedAttempt};
use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef, OutgoingHtlc, Placement, RegistryProgress, Source},
    resolution::index_registrations,
};

impl Switch {
    /// Sends the planned parts of the payment `index`, or replaces its failed ones.
    pub(super) fn send_parts(&mut self, index: u64) {
        let Self { context, state, router, .. } = self;
        let lost_period = state.recovery.lost_period();
        let plans = state.payments.plan_parts(context, lost_period, index, &state.links, router);
        if plans.is_empty() {
            return;
        }
        let requests: Vec<_> = plans.iter().map(PlannedAttempt::to_onion_request).collect();
        let onions = OnionPacket::build_batch(&*context.keyring, &requests);
        for (plan, onion) in plans.into_iter().zip(onions) {
            let Some((offer, part)) = self.state.payments.build_part(index, plan, onion) else { continue };
            let (scid, upfront_fee) = (offer.scid, offer.upfront_fee);
            match self.offer_own_htlc(index, offer) {
                Ok(key) => {
                    self.send_invoice_time(scid, index);
                    self.state.accounting.book_attempt(upfront_fee);
                    self.state.payments.start_part(&self.context, &mut self.router, index, key, part);
                }
                Err(error) => self.state.payments.refuse_part(&mut self.context, lost_period, index, scid, &error),
            }
        }
        self.review_parts(index);
    }

    /// Pays all parts of the payment `index` in one record, if they are complete and fulfilled. `key` has just been fulfilled.
    pub(super) fn settle_fulfilled_parts(&mut self, index: u64, key: HtlcKey, opening: Opening) {
        let Some(active) = self.state.payments.get_active(index) else { return self.claim_restored_htlc(key, opening) };
        let Some(set) = active.parts.set.as_ref().filter(|set| set.sum_amounts() == active.invoice.amount_msat) else {
            return;
        };
        let undecided_parts: Vec<_> = set.parts.iter().filter_map(|part| self.find_undecided_part(part.key)).collect();
        if undecided_parts.iter().all(|(_, outgoing)| outgoing.fulfilled_at.is_some()) {
            let keys: Vec<_> = undecided_parts.into_iter().map(|(key, _)| key).collect();
            keys.into_iter().for_each(|key| self.settle_outgoing(key, opening));
        }
    }

    /// Passes the registration by which the part `key` of the payment `index` is owed to the other parts.
    pub(super) fn share_part_registration(&mut self, index: u64, key: HtlcKey) {
        if let Some(RegistryProgress::Owed(registration)) =
            self.state.circuits.get_outgoing(key).map(|htlc| &htlc.registry)
            && let Some(set) = self.state.payments.get_part_set(index)
        {
            let registrations = index_registrations(vec![*registration]);
            let keys: Vec<_> =
                set.parts.iter().filter_map(|part| Some(self.find_undecided_part(part.key)?.0)).collect();
            keys.into_iter().for_each(|key| self.apply_registration(HtlcRef::Outgoing(key), &registrations));
        }
    }

    /// Handles the release of the part `key` of the payment `index`, or its expiry if `packet` is a code.
    pub(super) fn fail_part(
        &mut self,
        index: u64,
        key: HtlcKey,
        lock: HashLock,
        packet: Result<FailurePacket, FailureCode>,
    ) {
        let Self { context, state, router, .. } = self;
        let was_fulfilled = state.circuits.get_outgoing(key).is_some_and(|outgoing| outgoing.fulfilled_at.is_some());
        state.payments.fail_part(context, router, (index, key), lock, packet, was_fulfilled);
        self.review_parts(index);
    }

    /// Handles the confirmation of the decision to pay the part `key` of the payment `index`.
    pub(super) fn confirm_part(&mut self, index: u64, key: HtlcKey) {
        self.state.payments.confirm_part(&self.context, &mut self.router, index, key);
        self.review_parts(index);
    }

    /// Returns whether the settle of a part of the payment `index` may have left this node. Its decision for the others is
    /// then in the original of a copied disk too.
    pub(super) fn has_signed_part(&self, index: u64) -> bool {
        let mut parts = self.state.payments.get_part_set(index).into_iter().flat_map(|set| &set.parts);
        parts.any(|part| {
            self.state.circuits.get_outgoing(part.key).is_none_or(|outgoing| outgoing.placement == Placement::Detached)
        })
    }

    /// Returns whether a rollback can hide the release of the outgoing HTLC `key`, which is a part that was then replaced.
    pub(crate) fn may_be_replaced_part(&self, key: HtlcKey, outgoing: &OutgoingHtlc) -> bool {
        outgoing.htlc.lock.hash.is_part() && !self.state.recovery.is_witnessed(key.scid)
    }

    fn find_undecided_part(&self, key: HtlcKey) -> Option<(HtlcKey, &OutgoingHtlc)> {
        let outgoing = self.state.circuits.get_outgoing(key)?;
        (outgoing.is_undecided() && matches!(outgoing.source, Source::Payment { .. })).then_some((key, outgoing))
    }

    fn review_parts(&mut self, index: u64) {
        let Self { context, state, router, .. } = self;
        if let Some(PartBooking { amount, success_fee, unpaid_amount }) =
            state.payments.review_parts(context, state.recovery.lost_period(), router, index)
        {
            let record = state.payments.history().get(index).expect("the payment was just active");
            state.accounting.book_payment(record.to_movement(), amount, success_fee);
            state.accounting.book_surplus(unpaid_amount);
        }
    }
}
