//! Books what the ledger reports, and compares the books with the funds that the ledger and the proofs show.

use sablewire_api::{Movement, MovementKind};
use sablewire_proto::{
    Msat, Scid, Side,
    ledger::{ChannelStatus, Heartbeat},
    splice::SpliceTotals,
};

use super::{MovementReader, books::to_signed};
use crate::{
    Switch,
    channel::{Link, LinkPhase},
    forwarding::{OutgoingState, Placement, Source, Successor},
};

/// A comparison visits every HTLC.
const MIN_INTERVAL_MS: u64 = 1000;

impl Switch {
    /// Adds the movements for the fees of the current second, which would otherwise wait for a later booking.
    pub fn book_recent_fees(&mut self) {
        self.state.accounting.end_period();
    }

    pub fn create_movement_reader(&self) -> MovementReader {
        self.state.accounting.books.log.create_reader()
    }

    /// Returns the sum of the movements and the recent fees, or `None` until the node has first reached the ledger.
    pub fn compute_booked_balance(&self) -> Option<i64> {
        self.state.accounting.books.compute_balance_msat(self.totals())
    }

    /// Call it when the ledger first lists the channel `scid`.
    pub(crate) fn book_channel_open(&mut self, scid: Scid) {
        let info = self.state.links.get(scid).info();
        // The opener has funded both sides.
        let push_msat = to_signed(info.record.deposits[Side::Second.index()]);
        let amount_msat = if info.side == Side::First { -push_msat } else { push_msat };
        let deposit_msat = to_signed(info.record.deposits[info.side.index()]);
        self.book_channel_change(scid, MovementKind::ChannelOpen, amount_msat, deposit_msat);
        self.book_splices(scid, SpliceTotals::default());
    }

    /// Books this node's splices of the channel `scid` that the ledger has applied after the `previous` ones.
    pub(crate) fn book_splices(&mut self, scid: Scid, previous: SpliceTotals) {
        let info = self.state.links.get(scid).info();
        let (totals, index) = (info.record.splices, info.side.index());
        for (kind, change_msat) in [
            (MovementKind::SpliceIn, to_signed(totals.deposited[index]) - to_signed(previous.deposited[index])),
            (MovementKind::SpliceOut, to_signed(previous.withdrawn[index]) - to_signed(totals.withdrawn[index])),
        ] {
            if change_msat != 0 {
                self.book_channel_change(scid, kind, 0, change_msat);
            }
        }
    }

    /// Call it once the payout of the channel `scid` is booked.
    pub(crate) fn book_channel_close(&mut self, scid: Scid) {
        let info = self.state.links.get(scid).info();
        if let ChannelStatus::Closed { payouts, .. } = info.record.status {
            self.book_channel_change(scid, MovementKind::ChannelClose, 0, -to_signed(payouts[info.side.index()]));
        }
    }

    fn book_channel_change(&mut self, scid: Scid, kind: MovementKind, amount_msat: i64, channel_change_msat: i64) {
        let (scid, node_id) = (Some(scid), Some(self.state.links.get(scid).peer()));
        let movement = Movement { kind, amount_msat, channel_change_msat, scid, node_id, ..Movement::default() };
        self.state.accounting.add_movement(movement);
    }

    /// Every change of a channel or a late settle that the heartbeat's account includes has preceded it.
    pub(crate) fn reconcile_books(&mut self, heartbeat: &Heartbeat) {
        // Either clock can stand still for a while.
        let times_ms = [self.context.clock.wall_time().0, self.context.ticks.to_ms(heartbeat.tick.0)];
        let totals = *self.totals();
        let accounting = &mut self.state.accounting;
        accounting.books.book_account(&totals, heartbeat);
        if times_ms
            .iter()
            .zip(accounting.last_comparison_times_ms)
            .all(|(now, last)| now.abs_diff(last) < MIN_INTERVAL_MS)
        {
            return;
        }
        let mut funds_msat = to_signed(heartbeat.account.balance_msat + accounting.prebooked_fee());
        let (mut is_exact, mut unpaid_forwards) = (true, Msat::ZERO);
        for link in self.state.links.iter() {
            funds_msat += self.measure_channel_funds(link, &mut is_exact, &mut unpaid_forwards);
        }
        funds_msat += to_signed(self.state.payments.sum_unbooked_parts());
        // The settle is signed or paid, and is booked once it is confirmed.
        for (key, settle) in self.state.own_settles.iter() {
            let active = self.state.payments.get_active(settle.payment_index);
            funds_msat += match (
                self.state.circuits.get_outgoing(*key),
                active.and_then(|active| active.find_first_amount(*key)),
            ) {
                (Some(outgoing), _) if matches!(outgoing.state, OutgoingState::Settling(_)) => {
                    to_signed(outgoing.htlc.amount)
                }
                (None, Some(amount)) => to_signed(amount),
                _ => 0,
            };
        }
        let accounting = &mut self.state.accounting;
        accounting.books.book_unpaid_forwards(&totals, unpaid_forwards);
        match accounting.books.compute_balance_msat(&totals) {
            None => accounting.books.open_books(&totals, funds_msat),
            Some(_) if !is_exact => return,
            Some(balance_msat) if balance_msat != funds_msat => {
                let (kind, amount_msat) = (MovementKind::Adjustment, funds_msat.wrapping_sub(balance_msat));
                accounting.add_movement(Movement { kind, amount_msat, ..Movement::default() });
            }
            Some(_) => {}
        }
        accounting.last_comparison_times_ms = times_ms;
    }

    /// Returns what the books should have for `link`: the node's share of it, corrected for the HTLCs that are booked earlier
    /// or later than they change the proofs. Clears `is_exact` if a change of the account may be booked in part.
    /// Adds to `unpaid_forwards` what the payer of a detached HTLC owes, since it can do so indefinitely.
    fn measure_channel_funds(&self, link: &Link, is_exact: &mut bool, unpaid_forwards: &mut Msat) -> i64 {
        let (info, channel, circuits) = (link.info(), link.channel(), &self.state.circuits);
        let [received, sent] = [&channel.incoming, &channel.outgoing].map(|side| side.proof.header.body.transferred.0);
        let share_msat = (info.record.compute_funding()[info.side.index()] as i64)
            .wrapping_add(received.wrapping_sub(sent).cast_signed());
        let mut funds_msat = if link.is_closed() { 0 } else { share_msat - to_signed(link.sum_staged_fees()) };
        *is_exact &= !link.is_closed() || info.phase == LinkPhase::PaidOut;
        for (_, incoming) in circuits.list_incoming(link.scid()) {
            funds_msat -= to_signed(incoming.unbooked_fee.unwrap_or_default());
            funds_msat += to_signed(match incoming.successor {
                _ if incoming.is_paid() && incoming.placement == Placement::InChannel => incoming.htlc.amount,
                _ if incoming.is_paid() => Msat::ZERO,
                Successor::Prepaid { amount, .. } if incoming.placement == Placement::Detached => {
                    *unpaid_forwards += amount;
                    Msat::ZERO
                }
                Successor::Prepaid { amount, .. } => amount,
                _ => Msat::ZERO,
            });
            *is_exact &= !matches!(incoming.successor, Successor::Carrier);
        }
        for (_, outgoing) in circuits.list_outgoing(link.scid()) {
            let is_settling = matches!(outgoing.state, OutgoingState::Settling(_));
            let may_be_carrier = outgoing.source == Source::None && outgoing.grant.is_none() && outgoing.is_undecided();
            funds_msat -= if is_settling { to_signed(outgoing.htlc.amount) } else { 0 };
            *is_exact &= !(may_be_carrier || (is_settling && outgoing.placement == Placement::Detached));
        }
        funds_msat
    }
}
