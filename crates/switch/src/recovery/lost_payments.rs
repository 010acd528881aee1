//! Registers the plain locks that a lost period has paid as a sender.

use sablewire_api::OUTCOME_UNKNOWN;
use sablewire_proto::{
    CircuitTag, MAX_EXPIRY_TICKS, Preimage, Scid,
    ledger::{Claim, MAX_CLAIM_COUNT, Operation},
    proof::SettledHtlc,
    wire::MAX_RECEIVED_SETTLE_COUNT,
};

use crate::{
    Switch,
    forwarding::{HtlcRef, OWN_PAYMENT, OutgoingState, Successor},
    ledger::Purpose,
    resolution::Registrations,
};

impl Switch {
    /// Registers the openings of the own payments among `settles`, after a data loss. Each may be the outgoing leg of a
    /// swap, whose incoming leg is then owed, even if its channel is not rebuilt before its expiry.
    pub(crate) fn register_lost_payments(&mut self, scid: Scid, settles: &[(SettledHtlc, CircuitTag)]) {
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
            .filter(|settle| !self.recovery_session.own_registrations.contains_key(&settle.opening.compute_lock_hash()))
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

    /// Handles the receipt for [`Self::register_lost_payments`].
    pub(crate) fn add_own_registrations(&mut self, registrations: Registrations) {
        self.recovery_session.own_registrations.extend(registrations);
        self.state.links.list_scids().into_iter().for_each(|scid| self.apply_own_registrations(scid));
    }

    /// Spares the incoming legs on the channel `scid` the wait for their expiry.
    /// A forward with the same lock belongs to another payment, so only its outgoing HTLC decides its result.
    pub(super) fn apply_own_registrations(&mut self, scid: Scid) {
        let registrations = std::mem::take(&mut self.recovery_session.own_registrations);
        let incoming = self
            .state
            .circuits
            .list_incoming(scid)
            .filter(|(_, incoming)| !matches!(incoming.successor, Successor::Forward(_)))
            .filter(|(_, incoming)| registrations.contains_key(&incoming.htlc.lock.hash));
        for htlc in incoming.map(|(key, _)| HtlcRef::Incoming(key)).collect::<Vec<_>>() {
            self.apply_registration(htlc, &registrations);
        }
        self.recovery_session.own_registrations = registrations;
    }
}
