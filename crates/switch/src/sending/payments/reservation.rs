//! The sender's side of a reservation, which precedes each HTLC with a plain lock.

use sablewire_proto::{
    PayerId, Tick, encode,
    lock::{LockKind, Reservation},
};

use super::record::ActivePayment;
use crate::{recovery::LostPeriod, runtime::Context};

/// A reservation outlasts the HTLC that requests it by one to two times this, which covers a delay of the grant.
const RESERVATION_MARGIN_TICKS: u64 = 256;

/// The rounding hides `first_hop_expiry`, and so the length of the route, from the receiver.
pub(crate) fn compute_reservation_expiry(first_hop_expiry: Tick) -> Tick {
    Tick((first_hop_expiry.0 / RESERVATION_MARGIN_TICKS + 2).saturating_mul(RESERVATION_MARGIN_TICKS))
}

impl ActivePayment {
    /// Returns `reservation_expiry`, unless a rollback of the disk can hide an HTLC that has used the grant.
    pub(super) fn get_usable_reservation_expiry(&self) -> Option<Tick> {
        self.reservation_expiry.filter(|_| !self.is_reservation_restored)
    }

    /// Returns the reservation that the payment must obtain before it sends a first hop with `expiry`.
    pub(super) fn find_missing_reservation(
        &self,
        context: &Context,
        lost_period: LostPeriod,
        expiry: Tick,
    ) -> Option<Reservation> {
        (self.lock_kind == LockKind::Plain && self.get_usable_reservation_expiry() < Some(expiry)).then(|| {
            // After a data loss the node is another payer, because the lost period may have an HTLC in flight.
            let identity =
                (context.keyring.circuit_key(), self.invoice.receiver, self.invoice.payment_hash, lost_period.end);
            let hash = blake3::derive_key("sablewire 4 payer id", &encode(&identity));
            let payer_id = PayerId(*hash.first_chunk().expect("a hash is longer than a PayerId"));
            Reservation { payer_id, expiry: compute_reservation_expiry(expiry) }
        })
    }
}
