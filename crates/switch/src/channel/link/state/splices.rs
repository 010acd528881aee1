//! What a link's splices keep either end from spending. None of it is stored: the ledger lists the applied splices before
//! the first session, and a new process of the consenting end voids the pending withdrawals.

use sablewire_proto::{
    Msat, Side, Tick,
    channel::Channel,
    splice::{SpliceMessage, SpliceStatus, Withdrawal, WithdrawalReservation},
    wire::{PeerMessage, ProofDelta},
};

use super::Link;
use crate::runtime::Context;

#[derive(Default)]
pub(super) struct SpliceSession {
    /// The own deposits that the peer has seen. `None` before the first session.
    acknowledged_deposits: Option<Msat>,
    /// The own withdrawal that awaits the peer's answer, with the nonce of its command.
    request: Option<(u64, Withdrawal)>,
    /// Indexed by side.
    reservations: [WithdrawalReservation; 2],
    /// The session has started although the peer had seen more splices. The peer may have refused it.
    is_provisional: bool,
}

impl Link {
    /// Returns the part of the local balance that a pending withdrawal or an unacknowledged deposit makes unspendable.
    pub fn compute_unspendable_amount(&self) -> Msat {
        let (index, totals, splices) = (self.info.side.index(), &self.channel.splices, &self.splices);
        let unacknowledged =
            splices.acknowledged_deposits.map_or(Msat::ZERO, |amount| totals.deposited[index].saturating_sub(amount));
        let requested = splices.request.as_ref().map_or(Msat::ZERO, |(_, withdrawal)| withdrawal.amount);
        unacknowledged.saturating_add(self.compute_reserved_amount(self.info.side).max(requested))
    }

    pub fn compute_reserved_amount(&self, side: Side) -> Msat {
        self.splices.reservations[side.index()].compute_amount(self.channel.splices.withdrawn[side.index()])
    }

    /// Returns whether `delta` is the peer's next one, and adds HTLCs with funds that the peer may still withdraw. In a
    /// provisional session they may also be a deposit that this node has acknowledged, and forgotten in a rollback of its memory.
    pub fn is_spending_unconfirmed_funds(&self, delta: &ProofDelta) -> bool {
        let (reserved, incoming) = (self.compute_reserved_amount(self.info.side.opposite()), &self.channel.incoming);
        if reserved == Msat::ZERO && !self.splices.is_provisional {
            return false;
        }
        if delta.header.body.sequence != incoming.sequence() + 1 {
            return false;
        }
        let unpaid = delta.removals.iter().filter(|removal| removal.kind.opening().is_none());
        let returned = unpaid.filter_map(|removal| incoming.proof.find_htlc(removal.id)).map(|htlc| htlc.amount);
        let spent = delta.adds.iter().flat_map(|add| [add.htlc.amount, add.upfront_fee]);
        let available = returned.fold(self.channel.remote_balance(), Msat::saturating_add).saturating_sub(reserved);
        spent.fold(Msat::ZERO, Msat::saturating_add) > available
    }

    /// Returns whether the rebuilt `channel` leaves the peer what it may still withdraw.
    pub fn is_reservation_funded_by(&self, channel: &Channel) -> bool {
        channel.remote_balance() >= self.compute_reserved_amount(self.info.side.opposite())
    }

    pub fn reserve_funds(&mut self, side: Side, reservation: WithdrawalReservation) {
        let stored = &mut self.splices.reservations[side.index()];
        *stored = stored.merge(reservation, self.channel.splices.withdrawn[side.index()]);
    }

    pub fn has_pending_withdrawal(&self) -> bool {
        self.splices.request.is_some() || self.splices.reservations != [WithdrawalReservation::default(); 2]
    }

    /// Drops the reservations that have expired by the ledger's `tick`. The own one lasts `margin_ticks` longer, so that the
    /// peer has dropped it first.
    pub fn expire_reservations(&mut self, tick: Tick, margin_ticks: u64) {
        for (side, reservation) in Side::BOTH.into_iter().zip(&mut self.splices.reservations) {
            if reservation.expiry.saturating_add(if side == self.info.side { margin_ticks } else { 0 }) <= tick {
                *reservation = WithdrawalReservation::default();
            }
        }
    }

    pub fn get_withdrawal_request(&self) -> Option<&(u64, Withdrawal)> {
        self.splices.request.as_ref()
    }

    pub fn request_withdrawal(&mut self, context: &mut Context, nonce: u64, withdrawal: Withdrawal) {
        self.splices.request = Some((nonce, withdrawal));
        self.send_splice_message(context, SpliceMessage::Request(withdrawal));
    }

    /// Ends the request, and returns its nonce. Its amount stays reserved if the peer `may_have_consented`.
    pub fn end_withdrawal_request(&mut self, may_have_consented: bool) -> Option<u64> {
        let (nonce, withdrawal) = self.splices.request.take()?;
        if may_have_consented {
            self.reserve_funds(self.info.side, WithdrawalReservation::new(&withdrawal));
        }
        Some(nonce)
    }

    pub fn send_splice_message(&self, context: &mut Context, message: SpliceMessage) {
        self.send_message(context, PeerMessage::Splice { scid: self.scid(), message: Box::new(message) });
    }

    pub fn acknowledge_deposits(&mut self, total: Msat) {
        self.splices.acknowledged_deposits = self.splices.acknowledged_deposits.max(Some(total));
    }

    pub(super) fn build_splice_status(&self) -> SpliceStatus {
        let (index, totals) = (self.info.side.opposite().index(), &self.channel.splices);
        let (deposited, withdrawn) = (totals.deposited[index], totals.withdrawn[index]);
        SpliceStatus { count: totals.count, deposited, withdrawn, reservation: self.splices.reservations[index] }
    }

    /// Returns whether this node has seen or reserved every own withdrawal that the peer's `status` includes.
    pub fn knows_own_withdrawals(&self, status: &SpliceStatus) -> bool {
        let withdrawn = self.channel.splices.withdrawn[self.info.side.index()];
        status.withdrawn <= withdrawn.saturating_add(self.compute_reserved_amount(self.info.side))
    }

    pub fn is_session_provisional(&self) -> bool {
        self.is_active() && self.splices.is_provisional
    }

    pub(super) fn start_splice_session(&mut self, status: &SpliceStatus) {
        self.splices.acknowledged_deposits = Some(status.deposited);
        self.splices.is_provisional = status.count > self.channel.splices.count;
        self.reserve_funds(self.info.side, status.reservation);
    }
}
