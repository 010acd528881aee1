//! Finds and claims the incoming legs of swaps whose invoice or outgoing leg a data loss has hidden.

use sablewire_api::InvoiceView;
use sablewire_proto::{LockHash, PaymentHash, lock::Opening};

use crate::{
    Switch,
    forwarding::{HtlcKey, HtlcRef, IncomingHtlc, IncomingState, Placement, ReleaseDelay, Successor},
    recovery::LostPeriod,
    runtime::Task,
};

impl Switch {
    /// Wakes the possible incoming legs of a swap with `payment_hash`.
    pub(crate) fn wake_swap_legs(&mut self, payment_hash: PaymentHash) {
        for (_, key) in self.state.circuits.find_swap_legs(LockHash::plain(payment_hash)) {
            self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
        }
    }

    /// Returns the HTLCs that a lost period may have accepted for `invoice`, and makes them pending. That is one whose onion
    /// names `invoice`, or else each that may. Those can be forwards, and so are not assigned to `invoice`.
    pub(crate) fn adopt_swap_legs(&mut self, invoice: &InvoiceView) -> Vec<HtlcKey> {
        let hash = LockHash::plain(invoice.invoice.payment_hash);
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
    pub(crate) fn claim_swap_leg(&mut self, key: HtlcKey) {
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

    /// Applies the release delay of a stale channel to the last hops that were rejected before the disk was found stale.
    pub(crate) fn delay_rejected_swap_legs(&mut self) {
        let htlcs = self.state.links.iter().flat_map(|link| self.state.circuits.list_incoming(link.scid()));
        let rejected = htlcs.filter(|(key, incoming)| {
            matches!(incoming.state, IncomingState::Rejected(_))
                && matches!(incoming.successor, Successor::None | Successor::Invoice { .. })
                && self.find_hold(*key).is_none()
        });
        let keys: Vec<_> = rejected.map(|(key, _)| key).collect();
        for key in keys {
            self.state.circuits.update_incoming(key, IncomingHtlc::delay_release_if_plain);
        }
    }
}
