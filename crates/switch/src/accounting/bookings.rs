//! Books the fees of forwards as their HTLCs end.

use sablewire_api::{ForwardError, ForwardEvent, ForwardStatus};
use sablewire_proto::{Msat, Scid, ledger::LateSettle, lock::LockKind};

use crate::{
    Switch,
    forwarding::{HtlcKey, IncomingHtlc, Successor},
    recovery::LostPeriod,
    runtime::{Output, ReservationEvent},
};

impl Switch {
    /// Books the forward of `key` with `status`, in place of an earlier failure. `complete` can change the event.
    pub(crate) fn book_forward(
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
        if let Some((scid, amount)) = outgoing.filter(|_| status == ForwardStatus::Settled) {
            let (amounts, transaction_fee) = ([amount, event.success_fee_msat], self.ledger.transaction_fee());
            self.state.liquidity.record_forward(
                &mut self.context,
                &self.state.links,
                [key.scid, scid],
                amounts,
                transaction_fee,
            );
        }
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

    pub(crate) fn book_refusal(&mut self, key: HtlcKey, outgoing_scid: Option<Scid>, error: ForwardError) {
        self.book_forward(key, ForwardStatus::LocalFailed, |event| {
            (event.outgoing_scid, event.refusal) = (outgoing_scid, Some(error))
        });
    }

    /// Books what remains of an HTLC that has ended without paying a known successor.
    pub(crate) fn book_upfront_fee(&mut self, key: HtlcKey) {
        let Some(incoming @ &IncomingHtlc { unbooked_fee: Some(fee), .. }) = self.state.circuits.get_incoming(key)
        else {
            return;
        };
        // The outcome belongs to the lost period.
        let is_hidden = self.state.recovery.is_channel_stale(key.scid);
        match &incoming.successor {
            Successor::Unknown { .. } if incoming.is_paid() => self.book_forward(key, ForwardStatus::Settled, |_| {}),
            Successor::Unknown { offer: Some(offer) } => {
                self.book_refusal(key, Some(offer.scid), ForwardError::PeerUnavailable)
            }
            Successor::Unknown { .. } if incoming.secret.is_none() && !is_hidden => {
                self.book_refusal(key, None, ForwardError::InvalidOnion)
            }
            Successor::Forward(_) | Successor::Prepaid { .. } | Successor::Unknown { .. } if !is_hidden => {
                self.book_forward(key, ForwardStatus::Failed, |_| {});
            }
            _ => {
                self.state.circuits.update_incoming(key, |incoming| incoming.unbooked_fee = None);
                self.state.accounting.book_surplus(fee);
            }
        }
    }

    pub(crate) fn book_undelivered_add(&mut self, scid: Scid, fee: Msat) {
        let event = ForwardEvent::new(ForwardStatus::LocalFailed, scid, fee, self.context.clock.wall_time());
        let event = ForwardEvent { refusal: Some(ForwardError::AddNotReceived), ..event };
        self.state.accounting.book_forward(&mut self.context, event);
    }

    /// Books the peer's refund. It pays upfront fees, or returns funds that a lost period had booked.
    pub(crate) fn book_refund(&mut self, refund: LateSettle) {
        if refund.htlc.id == LateSettle::FEE_REFUND_ID {
            self.book_undelivered_add(refund.scid, refund.htlc.amount);
        } else if self.state.recovery.lost_period() == LostPeriod::default() {
            self.state.accounting.book_surplus(refund.htlc.amount);
        } else {
            self.state.recovery.record_data_loss();
        }
    }
}
