//! Carries out what `recovery` plans, and relates orphans to each other by their lock.

use std::collections::BTreeMap;

use sablewire_api::{ForwardError, ForwardEvent, ForwardStatus};
use sablewire_proto::{
    LockHash, Scid, Tick,
    ledger::PayoutAnswer,
    lock::LockKind,
    proof::{Htlc, SettledHtlc},
};

use super::Switch;
use crate::{
    books::Counter,
    circuit::{HtlcKey, HtlcRef, IncomingHtlc, IncomingState, Offer, OutgoingHtlc, Placement, Source, Successor},
    link::LinkPhase,
    outbox::Alert,
    payments::PaymentState,
    recovery::{DiskState, LostPeriod, Rebuild, is_loss_proven_by_payout, plan_payout},
    waits::Task,
};

impl Switch {
    pub(super) fn apply_disk_state(&mut self, disk_state: DiskState) {
        let record = self.state.recovery.record();
        match disk_state {
            DiskState::Stale => self.report_stale_disk("it is a backup or a copy, or has lost a durable write".into()),
            DiskState::Empty => self.mark_stale(true),
            // The lost period lasts until a process has run from the restored disk.
            DiskState::Current if record.is_channel_list_stale => self.mark_stale(record.may_be_new_node),
            DiskState::Current => {}
        }
    }

    pub(super) fn report_stale_disk(&mut self, evidence: String) {
        self.context.raise_alert(Alert::StaleDisk { evidence });
        self.mark_stale(false);
    }

    /// Handles this node's own signature, on something of the channel `scid` that the disk lacks.
    pub(super) fn record_data_loss(&mut self, scid: Scid) {
        // A disk that was stale in an earlier run can have been rolled back again.
        if !self.state.recovery.is_channel_stale(scid) || !self.state.recovery.is_marked_since_start() {
            self.report_stale_disk(format!("channel {scid} has a newer signature of this node"));
        }
        self.state.recovery.record_data_loss();
        self.state.links.get_mut(scid).mark_rebuilt();
        self.context.raise_alert(Alert::DataLoss { scid });
    }

    pub(super) fn verify_if_caught_up(&mut self, scid: Scid) {
        let link = self.state.links.get(scid);
        if !self.state.recovery.is_verified(scid) && (link.has_caught_up() || link.info().phase == LinkPhase::PaidOut) {
            if self.state.recovery.is_channel_stale(scid) {
                self.context.outbox.require_commit();
            }
            self.state.recovery.verify_channel(scid);
            self.wake_link(scid);
            self.wake_all_orphans();
        }
    }

    /// Adopts the peer's state of a channel, if `rebuild` has one, before the session starts.
    pub(super) fn rebuild_channel(&mut self, scid: Scid, rebuild: Option<Rebuild>) {
        if let Some(Rebuild { channel, is_loss_proven, settles }) = rebuild {
            if is_loss_proven || self.state.recovery.is_channel_stale(scid) {
                self.record_data_loss(scid);
            } else {
                self.record_unproven_loss(scid);
            }
            let link = self.state.links.get(scid);
            if channel.outgoing.proof != link.channel().outgoing.proof {
                // The adopted proof may supersede the update that detached an HTLC.
                let is_in_doubt = |key: HtlcKey, outgoing: &OutgoingHtlc| {
                    outgoing.placement == Placement::InChannel || link.has_unacknowledged_removal(key.id)
                };
                self.adopt_outgoing_htlcs(
                    scid,
                    self.collect_outgoing(scid, is_in_doubt),
                    &channel.outgoing.proof.htlcs,
                );
                self.repeat_signed_settles(scid, &channel.outgoing.proof.htlcs);
            }
            let (proof, release) = (channel.incoming.proof.clone(), channel.incoming.release.body.clone());
            self.state.links.get_mut(scid).replace_channel(channel);
            self.remove_incoming_htlcs(scid, settles, |key| proof.find_htlc(key.id).is_none());
            for htlc in proof.htlcs {
                self.adopt_incoming_htlc(HtlcKey { scid, id: htlc.id }, htlc, release.contains(htlc.id));
            }
        }
        // The lost period may have failed the source of an add that the peer has not received.
        let link = self.state.links.get_mut(scid);
        if self.state.recovery.is_channel_stale(scid) && !link.channel().unacknowledged_updates().is_empty() {
            let mut channel = link.channel().clone();
            channel.erase_unacknowledged_onions();
            link.replace_channel(channel);
        }
    }

    /// Books the payout of a closed channel. Every HTLC that it leaves unpaid is detached.
    pub(super) fn book_payout(&mut self, answer: &PayoutAnswer) {
        let scid = answer.scid;
        let Some(link) =
            self.state.links.find(scid).filter(|link| link.is_closed() && link.info().phase != LinkPhase::PaidOut)
        else {
            return;
        };
        if is_loss_proven_by_payout(link, answer) {
            self.record_data_loss(scid);
        } else if answer.peer_state.recent_updates.acknowledged_sequence > link.channel().incoming.sequence() {
            self.record_unproven_loss(scid);
        }
        let (link, is_stale) = (self.state.links.get(scid), self.state.recovery.is_channel_stale(scid));
        let mut plan = plan_payout(link, is_stale, answer);
        if is_stale {
            let is_in_doubt = |key: HtlcKey, outgoing: &OutgoingHtlc| {
                outgoing.placement == Placement::InChannel && key.id < plan.next_outgoing_id
            };
            self.adopt_outgoing_htlcs(scid, self.collect_outgoing(scid, is_in_doubt), &plan.outgoing_htlcs);
        }
        // The ledger lacks this node's last proofs if the node missed the dispute window.
        self.repeat_signed_settles(scid, &plan.outgoing_htlcs);
        for (id, opening) in plan.paid_outgoing {
            self.settle_outgoing(HtlcKey { scid, id }, opening);
            self.delete_outgoing(HtlcKey { scid, id });
        }
        self.collect_outgoing(scid, |_, _| true)
            .into_iter()
            .for_each(|htlc| self.detach_outgoing(HtlcKey { scid, id: htlc.id }));
        // Storage format 1 dropped the record of an owed HTLC when it booked it.
        let (proof, circuits) = (&self.state.links.get(scid).channel().incoming.proof, &self.state.circuits);
        plan.settles.retain(|&SettledHtlc { id, .. }| {
            proof.find_htlc(id).is_none() || circuits.get_incoming(HtlcKey { scid, id }).is_some()
        });
        self.remove_incoming_htlcs(scid, plan.settles, |_| true);
        if !is_stale {
            for fee in plan.upfront_fees {
                let event = ForwardEvent::new(ForwardStatus::LocalFailed, scid, fee, self.context.clock.wall_time());
                self.state.books.book_forward(
                    &mut self.context,
                    ForwardEvent { refusal: Some(ForwardError::AddNotReceived), ..event },
                );
            }
            self.state.books.book_surplus(plan.surplus);
        }
        self.state.links.get_mut(scid).set_phase(LinkPhase::PaidOut);
        self.verify_if_caught_up(scid);
    }

    /// Books a settle that reached this node outside an update.
    pub(super) fn apply_settle(&mut self, scid: Scid, settle: SettledHtlc) {
        let key = HtlcKey { scid, id: settle.id };
        if self.state.circuits.get_incoming(key).is_some_and(|incoming| incoming.htlc == settle.to_htlc()) {
            self.credit_incoming(key, settle.opening);
            self.delete_incoming(key);
        } else {
            self.credit_orphan(scid, settle);
        }
    }

    /// Handles a paid incoming HTLC whose successor is unknown.
    pub(super) fn credit_orphan(&mut self, scid: Scid, settle: SettledHtlc) {
        let Self { context, state, .. } = self;
        // Only this node's own fulfill can have opened an attempt lock of its invoice.
        if state.links.get(scid).info().was_rebuilt || settle.opening.attempt_secret.is_some() {
            state.invoices.doubt_paid_invoice(context, settle.opening.preimage, settle.amount);
        }
        if !state.recovery.is_channel_stale(scid) && !state.recovery.record().has_lost_data {
            state.books.book_surplus(settle.amount);
        }
        state.recovery.add_orphan_settle(scid, settle);
        context.schedule_after(Task::FinishRecovery, 0);
        self.wake_outgoing_orphans(settle.opening.compute_lock_hash());
    }

    /// Pays an outgoing orphan if its incoming HTLC was paid. Several payments can share a plain lock, and the paid one is
    /// then the one that its payee has fulfilled.
    pub(super) fn pay_orphan(&mut self, key: HtlcKey) {
        let Some(outgoing) =
            self.state.circuits.get_outgoing(key).filter(|outgoing| outgoing.source == Source::Unknown)
        else {
            return;
        };
        let lock = outgoing.htlc.lock;
        // A route can cross this node twice. The settle of the earlier pass expires more than one delta later, and after
        // the incoming orphan of this pass. The second bound holds even if the operator has raised the delta.
        let delta = self.state.links.get(key.scid).info().policy.cltv_expiry_delta;
        let expiries = self.state.circuits.find_orphans(lock.hash).map(|(expiry, _)| expiry);
        let max_expiry =
            expiries.filter(|expiry| *expiry > lock.expiry).fold(lock.expiry.saturating_add(delta.into()), Tick::min);
        if self.state.recovery.is_verified(key.scid)
            && (lock.hash.kind() == LockKind::Attempt || outgoing.fulfilled_at.is_some())
            && let Some(opening) = self.state.recovery.take_orphan_settle(&outgoing.htlc, max_expiry)
        {
            self.settle_outgoing(key, opening);
        }
    }

    pub(super) fn orphan_incoming(&mut self, key: HtlcKey, offer: Option<Offer>) {
        self.state
            .circuits
            .update_incoming(key, |incoming| incoming.successor = Successor::Unknown { offer: offer.map(Box::new) });
        self.context.waits.wake(Task::Htlc(HtlcRef::Incoming(key)));
    }

    /// Forwards a retransmitted add once its two channels have shown that it was neither forwarded nor refused before.
    pub(super) fn forward_deferred_offer(&mut self, key: HtlcKey) {
        if let Some(IncomingHtlc {
            state: IncomingState::Pending,
            successor: Successor::Unknown { offer: Some(offer) },
            placement: Placement::InChannel,
            ..
        }) = self.state.circuits.get_incoming(key)
            && self.state.recovery.is_verified(key.scid)
            && self.state.recovery.is_verified(offer.scid)
        {
            let offer = Offer::clone(offer);
            self.state.circuits.update_incoming(key, |incoming| incoming.successor = Successor::None);
            self.forward_htlc(key, offer);
        }
    }

    /// Returns the tick from which no outgoing HTLC that belongs to the orphan `incoming` can be claimed.
    pub(super) fn find_last_claim_tick(&self, incoming: &Htlc, offer: Option<&Offer>) -> Tick {
        let (circuits, latest_tick) = (&self.state.circuits, Tick(incoming.lock.expiry.0.saturating_sub(1)));
        if !self.state.recovery.is_complete() {
            return offer.map_or(latest_tick, |offer| offer.lock.expiry.min(latest_tick));
        }
        let claimable = circuits.find_outgoing_orphans(incoming.lock.hash).filter(|&(expiry, key)| {
            expiry <= latest_tick && circuits.get_outgoing(key).is_some_and(OutgoingHtlc::is_undecided)
        });
        claimable.map(|(expiry, _)| expiry).max().unwrap_or_default()
    }

    /// Returns whether a pending incoming HTLC can belong to the orphan `outgoing`.
    pub(super) fn may_have_orphan_source(&self, outgoing: &Htlc) -> bool {
        let mut orphans = self.state.circuits.find_incoming_orphans(outgoing.lock.hash);
        !self.state.recovery.is_complete() || orphans.any(|(expiry, _)| expiry > outgoing.lock.expiry)
    }

    pub(super) fn wake_orphans(&mut self, hash: LockHash) {
        self.state.circuits.find_orphans(hash).for_each(|(_, htlc)| self.context.waits.wake(Task::Htlc(htlc)));
    }

    pub(super) fn wake_outgoing_orphans(&mut self, hash: LockHash) {
        for (_, key) in self.state.circuits.find_outgoing_orphans(hash) {
            self.context.waits.wake(Task::Htlc(HtlcRef::Outgoing(key)));
        }
    }

    /// Drops what was kept in case a channel shows a loss, once none can.
    pub(super) fn finish_recovery(&mut self) {
        let Self { context, state, .. } = self;
        if state.recovery.is_complete() {
            state.recovery.prune_orphan_settles(|hash| state.circuits.find_orphans(hash).next().is_some());
            if !std::mem::replace(&mut context.is_disk_verified, true) {
                state.invoices.confirm_results();
                state.payments.confirm_failures();
            }
        }
    }

    pub(super) fn wake_all_orphans(&mut self) {
        self.state.circuits.list_orphans().for_each(|htlc| self.context.waits.wake(Task::Htlc(htlc)));
        self.context.schedule_after(Task::FinishRecovery, 0);
    }

    /// Handles the peer's claim that this node has acknowledged updates of the channel `scid` that the disk lacks.
    fn record_unproven_loss(&mut self, scid: Scid) {
        self.state.links.get_mut(scid).mark_rebuilt();
        self.context.raise_alert(Alert::UnprovenDataLoss { scid });
    }

    fn mark_stale(&mut self, may_be_new_node: bool) {
        let Self { context, state, .. } = self;
        let lost_period = LostPeriod {
            end: context.clock.compute_start_time(),
            first_new_invoice_index: state.invoices.history().first_new_index(),
            first_new_payment_index: state.payments.history().first_new_index(),
        };
        state.recovery.mark_stale(lost_period, may_be_new_node);
        state.invoices.doubt_stored_invoices(context);
        state.payments.doubt_failures(context);
        for htlc in state.circuits.list_orphans().collect::<Vec<_>>() {
            if let HtlcRef::Incoming(key) = htlc {
                self.orphan_incoming(key, None);
            }
        }
    }

    fn collect_outgoing(&self, scid: Scid, is_selected: impl Fn(HtlcKey, &OutgoingHtlc) -> bool) -> Vec<Htlc> {
        let selected = self.state.circuits.list_outgoing(scid).filter(|(key, outgoing)| is_selected(*key, outgoing));
        selected.map(|(_, outgoing)| outgoing.htlc).collect()
    }

    /// Forgets those of `stored` that the lost period has removed, and adds the new ones of `adopted` as orphans.
    fn adopt_outgoing_htlcs(&mut self, scid: Scid, stored: Vec<Htlc>, adopted: &[Htlc]) {
        for htlc in stored.iter().filter(|htlc| adopted.binary_search_by_key(&htlc.id, |other| other.id).is_err()) {
            self.forget_outgoing(HtlcKey { scid, id: htlc.id });
        }
        for &htlc in adopted {
            let key = HtlcKey { scid, id: htlc.id };
            if self.state.circuits.get_outgoing(key).is_none_or(|outgoing| outgoing.htlc != htlc) {
                self.forget_outgoing(key);
                self.state
                    .circuits
                    .replace_outgoing(key, Some(OutgoingHtlc::new(htlc, Source::Unknown, None, self.context.now())));
            }
            self.state.circuits.update_outgoing(key, |outgoing| outgoing.placement = Placement::InChannel);
        }
    }

    /// Pays those of `pending` whose settle this node has signed in a proof that never took effect.
    fn repeat_signed_settles(&mut self, scid: Scid, pending: &[Htlc]) {
        let settles = self.state.links.get(scid).settle_log().list_settles();
        let settles: BTreeMap<_, _> = settles.iter().map(|settle| (settle.id, settle)).collect();
        for &htlc in pending {
            // A settle from storage format 1 has no amount and no expiry.
            let is_same = |settle: &SettledHtlc| {
                settle.to_htlc() == htlc || (settle.expiry == Tick(0) && settle.to_htlc().lock.hash == htlc.lock.hash)
            };
            if let Some(opening) = settles.get(&htlc.id).filter(|settle| is_same(settle)).map(|settle| settle.opening) {
                self.adopt_outgoing_htlcs(scid, Vec::new(), &[htlc]);
                self.settle_outgoing(HtlcKey { scid, id: htlc.id }, opening);
            }
        }
    }

    fn forget_outgoing(&mut self, key: HtlcKey) {
        self.free_slot(key, false);
        match self.state.circuits.get_outgoing(key).map(|outgoing| outgoing.source) {
            Some(Source::Forward(incoming_key)) => self.orphan_incoming(incoming_key, None),
            Some(Source::Payment { index }) => {
                self.state.payments.resolve_payment(&mut self.context, index, PaymentState::OutcomeUnknown)
            }
            _ => {}
        }
        self.delete_outgoing(key);
    }

    /// Books `settles`, and detaches the other incoming HTLCs that have left the channel.
    fn remove_incoming_htlcs(&mut self, scid: Scid, settles: Vec<SettledHtlc>, is_removed: impl Fn(HtlcKey) -> bool) {
        settles.into_iter().for_each(|settle| self.apply_settle(scid, settle));
        let keys = self.state.circuits.list_incoming(scid).map(|(key, _)| key);
        keys.filter(|key| is_removed(*key)).collect::<Vec<_>>().into_iter().for_each(|key| self.detach_incoming(key));
    }

    fn adopt_incoming_htlc(&mut self, key: HtlcKey, htlc: Htlc, is_released: bool) {
        if self.state.circuits.get_incoming(key).is_none() {
            let orphan = IncomingHtlc::new(htlc, Successor::Unknown { offer: None }, self.context.clock.wall_time());
            self.state.circuits.replace_incoming(key, Some(orphan));
            self.state.books.increment(Counter::IncomingAdd);
        }
        if is_released {
            self.expire_incoming(key);
        }
    }
}
