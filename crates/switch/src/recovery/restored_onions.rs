//! Distinguishes last hops from forwards among the plain locks that a rebuild adopts. One lock can be on both.

use sablewire_proto::{
    HtlcId, Scid,
    lock::LockKind,
    onion::{FailureCode, HopPayload, OnionPacket},
};

use crate::{
    Switch,
    forwarding::{IncomingHtlc, IncomingState, Successor},
    receiving::{InvoiceState, is_intact},
};

impl Switch {
    /// Retains `onions` for the next `Reestablish` of the channel `scid`.
    pub(crate) fn receive_onions(&mut self, scid: Scid, onions: Vec<(HtlcId, OnionPacket)>) {
        if !self.state.recovery.is_verified(scid) {
            self.recovery_session.peer_onions.insert(scid, onions.into_iter().collect());
        }
    }

    /// Delays the release of `orphan` unless `onion` shows a forward, and assigns it to the restored invoice that it pays.
    pub(super) fn classify_orphan(&self, orphan: &mut IncomingHtlc, onion: Option<&OnionPacket>) {
        let onion = onion.and_then(|onion| onion.peel(&*self.context.keyring, &orphan.htlc.lock.hash));
        let Some(onion) = onion else { return orphan.delay_release_if_plain() };
        orphan.secret = Some(onion.secret);
        let HopPayload::Receive { payment_hash, payment_secret, .. } = onion.payload else { return };
        orphan.delay_release_if_plain();
        if let Some(record) = self.state.invoices.match_htlc(&orphan.htlc, &payment_hash, payment_secret)
            && record.state == InvoiceState::OutcomeUnknown
            && is_intact(&orphan.htlc, onion.payload, LockKind::Plain)
        {
            orphan.successor = Successor::Invoice { index: record.index, attempt_secret: None };
            orphan.state = IncomingState::Rejected(FailureCode::InvoiceOutcomeUnknown);
        }
    }
}
