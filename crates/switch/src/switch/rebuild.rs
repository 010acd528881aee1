//! Marks the disk as stale, and carries out the rebuild of a channel that `recovery` plans.

use sablewire_proto::{
    CircuitTag, HtlcId, MAX_EXPIRY_TICKS, Scid, Tick,
    lock::LockKind,
    onion::{FailureCode, OnionPacket},
    proof::{DirectionEvidence, Htlc, SettledHtlc},
    wire::Reestablish,
};

use super::{ExitReason, Switch};
use crate::{
    accounting::Counter,
    circuit::{
        HtlcKey, HtlcRef, IncomingHtlc, IncomingState, NO_SOURCE, OutgoingHtlc, Placement, ReleaseDelay, Source,
        Successor,
    },
    invoices::InvoiceState,
    link::LinkPhase,
    outbox::Alert,
    payments::{MAX_CLOCK_SKEW_MS, PaymentState, compute_reservation_expiry},
    recovery::{DiskState, LostPeriod, Rebuild, ResultIndex},
};

impl Switch {
    pub(super) fn apply_disk_state(&mut self, disk_state: DiskState) {
        // The list ends with this process. A witness proves a predecessor's end only if the disk has all its writes.
        let instances = self.state.ownership.build_acquisition(String::new(), false).predecessors;
        self.state.recovery.record_start(matches!(instances[..], [.., (_, true), _]));
        // Nothing is signed on a frozen channel.
        for link in self.state.links.iter().filter(|link| matches!(link.info().phase, LinkPhase::Frozen(_))) {
            self.state.recovery.exclude_later_loss(link.scid());
        }
        match disk_state {
            DiskState::Stale => {
                self.report_stale_disk("it is a backup or a copy, or has lost a durable write".into());
                self.withdraw_statements();
                self.withdraw_policies();
            }
            DiskState::Empty => self.mark_stale(true),
            // The lost period lasts until a process of the restored disk has a grant.
            DiskState::Current if self.is_disk_unconfirmed() => {
                self.state.recovery.extend_lost_period(self.context.clock.compute_start_time())
            }
            DiskState::Current => {}
        }
    }

    pub(super) fn report_stale_disk(&mut self, evidence: String) {
        self.context.raise_alert(Alert::StaleDisk { evidence });
        self.mark_stale(false);
    }

    /// Forgets the last results, refusals, releases and closes of a stale disk, which its node may have abandoned. The
    /// peers show the ones that they have. Call it only before the first session.
    pub(super) fn withdraw_statements(&mut self) {
        self.state.recovery.take_last_results().into_iter().for_each(|result| self.withdraw_result(result));
        for scid in self.state.recovery.record().stale_scids.clone() {
            let link = self.state.links.get_mut(scid);
            match link.info().phase {
                LinkPhase::Agreed { is_initiator } => link.set_phase(LinkPhase::ShuttingDown { is_initiator }),
                LinkPhase::CloseRequested { .. } => link.set_phase(LinkPhase::Open),
                _ => {}
            }
            let (mut channel, proof) = (link.channel().clone(), &link.channel().incoming.proof);
            if channel.incoming.release.body.htlc_ids.iter().any(|id| proof.find_htlc(*id).is_some()) {
                channel.incoming.release = DirectionEvidence::initial(scid, channel.side.opposite()).release;
                link.replace_channel(channel);
            }
            let failed = self.state.circuits.list_incoming(scid).filter(|(_, incoming)| {
                matches!(incoming.state, IncomingState::Failed(_)) && incoming.placement == Placement::InChannel
            });
            failed.map(|(key, _)| key).collect::<Vec<_>>().into_iter().for_each(|key| self.withdraw_failure(key));
            self.withdraw_own_settles(scid);
            self.wake_link(scid);
        }
    }

    pub(super) fn withdraw_policies(&mut self) {
        for scid in self.state.links.list_scids() {
            self.state.links.get_mut(scid).withdraw_stored_policy();
        }
    }

    /// Marks as unknown a result that a later process may have lacked, and decided otherwise.
    fn withdraw_result(&mut self, result: ResultIndex) {
        let Self { context, state, .. } = self;
        match result {
            ResultIndex::CancelledInvoice(index) => {
                state.invoices.set_state(context, index, InvoiceState::OutcomeUnknown)
            }
            ResultIndex::Payment(index) => state.payments.mark_outcome_unknown(context, index),
            // Only a missed grant shows that another process has run without it.
            ResultIndex::Hold(_) => state.recovery.add_last_result(result),
        }
    }

    /// Rejects the unpaid HTLCs of accepted invoices, which the process of a missed grant may have cancelled. A settle or
    /// a registration still pays them. An HTLC with a plain lock is kept, because it may be the leg of a swap, unless that
    /// process may have lacked its last change.
    pub(super) fn withdraw_acceptances(&mut self) {
        let Self { context, state, .. } = self;
        for scid in state.recovery.record().stale_scids.clone() {
            let accepted = state.circuits.list_incoming(scid).filter_map(|(key, incoming)| {
                let Successor::Invoice { index, attempt_secret } = incoming.successor else { return None };
                if attempt_secret.is_none() && !state.recovery.record().last_results.contains(&ResultIndex::Hold(key)) {
                    return None;
                }
                let is_payable = incoming.placement == Placement::InChannel && !incoming.is_paid();
                (is_payable && state.invoices.is_accepted_for(index, key)).then_some((key, index))
            });
            for (key, index) in accepted.collect::<Vec<_>>() {
                state.circuits.update_incoming(key, |incoming| {
                    incoming.state = IncomingState::Rejected(FailureCode::InvoiceOutcomeUnknown);
                    // A release would void the registration of an outgoing leg.
                    if incoming.htlc.lock.hash.kind() == LockKind::Plain {
                        incoming.release_delay = ReleaseDelay::Until(incoming.htlc.lock.expiry);
                    }
                });
                state.invoices.set_state(context, index, InvoiceState::OutcomeUnknown);
            }
        }
        self.wake_all_links();
    }

    /// Returns whether a loss on the channel `scid` would be one of memory, after which nothing verified still holds.
    pub(super) fn can_reveal_rollback(&self, scid: Scid) -> bool {
        let recovery = &self.state.recovery;
        // No peer can cause a clock step, and a snapshot can precede the channel's first session.
        if self.ledger.has_seen_clock_step() {
            return !recovery.is_channel_stale(scid);
        }
        recovery.is_verified(scid) && !recovery.record().rollback_scids.contains(&scid)
    }

    /// Handles this node's own signature, on something of the channel `scid` that the disk lacks.
    pub(super) fn record_data_loss(&mut self, scid: Scid) {
        if self.can_reveal_rollback(scid) {
            self.exit_reason = Some(ExitReason::Rollback(scid));
        }
        if !self.state.recovery.is_loss_known(scid) {
            self.report_stale_disk(format!("channel {scid} has a newer signature of this node"));
        }
        self.record_known_loss(scid);
    }

    /// Handles such a signature that the stored lost period explains.
    fn record_known_loss(&mut self, scid: Scid) {
        self.state.recovery.record_data_loss();
        self.state.recovery.clear_first_new_htlc_id(scid);
        self.state.links.get_mut(scid).mark_rebuilt();
        self.context.raise_alert(Alert::DataLoss { scid });
    }

    pub(super) fn verify_if_caught_up(&mut self, scid: Scid) {
        let link = self.state.links.get(scid);
        if !self.state.recovery.is_verified(scid) && (link.has_caught_up() || link.info().phase == LinkPhase::PaidOut) {
            if self.state.recovery.is_channel_stale(scid) {
                self.context.outbox.require_commit();
                // A verified channel must not lack the agreement of its lost period, even if the session ends in this cycle.
                self.state.links.get_mut(scid).advance_cooperative_close(&mut self.context);
            }
            let link = self.state.links.get(scid);
            // A payout does not show how far a lost period went.
            let next_id = if link.is_closed() {
                HtlcId(u64::MAX)
            } else {
                link.channel().outgoing.proof.header.body.next_htlc_id
            };
            self.state.recovery.verify_channel(scid, next_id, self.context.clock.wall_time());
            self.apply_own_registrations(scid);
            self.wake_link(scid);
            self.wake_all_orphans();
        }
    }

    /// Adopts the peer's state of a channel, if `rebuild` has one, before the session starts.
    pub(super) fn rebuild_channel(&mut self, message: &Reestablish, rebuild: Option<Rebuild>) {
        let scid = message.scid;
        let side = self.state.links.get(scid).info().side;
        let [find_outgoing_tag, find_incoming_tag] = [side, side.opposite()].map(|payer| {
            move |id| {
                let index = message.evidence[payer.index()].proof.htlcs.binary_search_by_key(&id, |htlc| htlc.id);
                message.tags[payer.index()].get(index.ok()?).copied()
            }
        });
        let onions = self.peer_onions.remove(&scid).unwrap_or_default();
        let is_loss_proven = rebuild.as_ref().is_some_and(|rebuild| rebuild.is_loss_proven);
        if let Some(Rebuild { channel, is_loss_known, settles, .. }) = rebuild {
            if is_loss_known && !self.state.recovery.is_channel_stale(scid) {
                self.record_known_loss(scid);
            } else if is_loss_proven || self.state.recovery.is_channel_stale(scid) {
                self.record_data_loss(scid);
            } else {
                self.record_unproven_loss(scid);
            }
            if is_loss_proven && self.state.recovery.is_channel_stale(scid) {
                self.state.recovery.clear_rollback(scid);
            }
            let link = self.state.links.get(scid);
            if channel.outgoing.proof != link.channel().outgoing.proof {
                // The adopted proof may supersede the update that detached an HTLC.
                let is_outcome_unknown = |key: HtlcKey, outgoing: &OutgoingHtlc| {
                    outgoing.placement == Placement::InChannel || link.has_unacknowledged_removal(key.id)
                };
                self.adopt_outgoing_htlcs(
                    scid,
                    self.collect_outgoing(scid, is_outcome_unknown),
                    &channel.outgoing.proof.htlcs,
                    find_outgoing_tag,
                );
                self.repeat_signed_settles(scid, &channel.outgoing.proof.htlcs);
                self.finish_removed_settles(scid, false);
            }
            let (proof, release) = (channel.incoming.proof.clone(), channel.incoming.release.body.clone());
            self.state.links.get_mut(scid).replace_channel(channel);
            self.remove_incoming_htlcs(scid, settles, |key| proof.find_htlc(key.id).is_none());
            for htlc in proof.htlcs {
                self.adopt_incoming_htlc(
                    HtlcKey { scid, id: htlc.id },
                    htlc,
                    find_incoming_tag(htlc.id),
                    onions.get(&htlc.id),
                    release.contains(htlc.id),
                );
            }
        }
        if is_loss_proven || self.state.recovery.is_channel_stale(scid) {
            self.state.links.get_mut(scid).start_epoch(self.state.ownership.get_disk_incarnation());
        }
        if self.state.recovery.is_channel_stale(scid) {
            let limit = self.context.clock.wall_time().add_ms(MAX_CLOCK_SKEW_MS);
            self.state.recovery.raise_max_invoice_time(message.max_invoice_time.min(limit));
        }
        // The payer has computed the tags that an earlier storage format lacked.
        let untagged =
            self.state.circuits.list_incoming(scid).filter(|(_, incoming)| incoming.tag == CircuitTag::EMPTY);
        for (key, tag) in untagged.filter_map(|(key, _)| Some((key, find_incoming_tag(key.id)?))).collect::<Vec<_>>() {
            self.state.circuits.update_incoming(key, |incoming| incoming.tag = tag);
        }
        // The session can add HTLCs before the peer's retransmissions verify the channel.
        let next_htlc_id = self.state.links.get(scid).channel().outgoing.proof.header.body.next_htlc_id;
        self.state.recovery.record_first_new_htlc_id(scid, next_htlc_id);
        self.register_lost_payments(scid, &message.received_settles);
        // The lost period may have failed the source of an add that the peer has not received.
        let link = self.state.links.get_mut(scid);
        if self.state.recovery.is_channel_stale(scid) && !link.channel().unacknowledged_updates().is_empty() {
            let mut channel = link.channel().clone();
            channel.erase_unacknowledged_onions();
            link.replace_channel(channel);
        }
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

    /// Call it after each heartbeat.
    pub(super) fn review_lost_reservations(&mut self) {
        let tick = self.context.ticks.confirmed_tick;
        let deadline = compute_reservation_expiry(tick.saturating_add(MAX_EXPIRY_TICKS));
        self.context.may_lack_reservations &= tick < *self.reservation_deadline.get_or_insert(deadline)
            && !self.state.recovery.unwitnessed_scids().is_empty();
    }

    /// Drops what was kept in case a channel shows a loss, once none can.
    pub(super) fn finish_recovery(&mut self) {
        let Self { context, state, .. } = self;
        if state.recovery.is_complete() {
            state.recovery.prune_orphan_settles(|hash| state.circuits.find_orphans(hash).next().is_some());
            if !std::mem::replace(&mut context.is_disk_verified, true) {
                context.may_lack_reservations = false;
                state.invoices.confirm_results();
                state.payments.confirm_results();
            }
        }
    }

    /// Handles the peer's claim that this node has acknowledged updates of the channel `scid` that the disk lacks.
    pub(super) fn record_unproven_loss(&mut self, scid: Scid) {
        self.state.links.get_mut(scid).mark_rebuilt();
        self.context.raise_alert(Alert::UnprovenDataLoss { scid });
    }

    fn mark_stale(&mut self, may_be_new_node: bool) {
        let may_be_resumed = self.ledger.has_seen_clock_step();
        self.delay_rejected_swap_legs();
        self.withdraw_queued_claims();
        self.source_lists.clear();
        let Self { context, state, .. } = self;
        // A memory snapshot also restores the entries that were created since the start.
        if may_be_resumed {
            state.invoices.history_mut().finish_recovery();
            state.payments.history_mut().finish_recovery();
        }
        let lost_period = LostPeriod {
            end: self
                .predecessor_deadline
                .map_or(context.clock.compute_start_time(), |deadline| context.clock.to_wall_time(deadline)),
            first_new_invoice_index: state.invoices.history().first_new_index(),
            first_new_payment_index: state.payments.history().first_new_index(),
            ..state.recovery.lost_period()
        };
        state.recovery.mark_stale(lost_period, may_be_new_node);
        state.recovery.set_first_new_incarnation(state.ownership.get_min_incarnation());
        state.invoices.mark_stored_invoices_unknown(context);
        state.payments.mark_results_unknown(context);
        for htlc in state.circuits.list_orphans().collect::<Vec<_>>() {
            if let HtlcRef::Incoming(key) = htlc {
                self.orphan_incoming(key, None);
            }
        }
    }

    fn withdraw_failure(&mut self, key: HtlcKey) {
        let Self { state, .. } = self;
        state.circuits.update_incoming(key, |incoming| match incoming.successor {
            // The lost period may have learned the opening first, and registered it.
            Successor::Forward(_) | Successor::Prepaid { .. } | Successor::Carrier => {
                incoming.state = IncomingState::Rejected(FailureCode::Expired)
            }
            // The application decides a swap again.
            Successor::Invoice { index, .. }
                if incoming.htlc.lock.hash.kind() == LockKind::Plain && state.invoices.is_accepted_for(index, key) =>
            {
                incoming.state = IncomingState::Pending
            }
            Successor::Invoice { .. } => incoming.state = IncomingState::Rejected(FailureCode::PaymentRejected),
            Successor::None | Successor::Unknown { .. } => {
                (incoming.state, incoming.successor) = (IncomingState::Pending, Successor::Unknown { offer: None });
                incoming.delay_release_if_plain();
            }
        });
    }

    pub(super) fn collect_outgoing(
        &self,
        scid: Scid,
        is_selected: impl Fn(HtlcKey, &OutgoingHtlc) -> bool,
    ) -> Vec<Htlc> {
        let selected = self.state.circuits.list_outgoing(scid).filter(|(key, outgoing)| is_selected(*key, outgoing));
        selected.map(|(_, outgoing)| outgoing.htlc).collect()
    }

    /// Forgets those of `stored` that the lost period has removed, and adds the new ones of `adopted` as orphans.
    pub(super) fn adopt_outgoing_htlcs(
        &mut self,
        scid: Scid,
        stored: Vec<Htlc>,
        adopted: &[Htlc],
        find_tag: impl Fn(HtlcId) -> Option<CircuitTag>,
    ) {
        for htlc in stored.iter().filter(|htlc| adopted.binary_search_by_key(&htlc.id, |other| other.id).is_err()) {
            self.forget_outgoing(HtlcKey { scid, id: htlc.id });
        }
        for &htlc in adopted {
            let key = HtlcKey { scid, id: htlc.id };
            if self.state.circuits.get_outgoing(key).is_none_or(|outgoing| outgoing.htlc != htlc) {
                self.forget_outgoing(key);
                let tag =
                    find_tag(htlc.id).unwrap_or_else(|| self.context.tag_keys.compute_tag(NO_SOURCE, scid, &htlc));
                let source = if tag == CircuitTag::CARRIER { Source::None } else { Source::Unknown };
                let orphan = OutgoingHtlc { tag, ..OutgoingHtlc::new(htlc, source, None, self.context.now()) };
                self.state.circuits.replace_outgoing(key, Some(orphan));
            }
            self.state.circuits.update_outgoing(key, |outgoing| outgoing.placement = Placement::InChannel);
        }
    }

    /// Pays those of `pending` whose settle this node has signed in a proof that never took effect.
    pub(super) fn repeat_signed_settles(&mut self, scid: Scid, pending: &[Htlc]) {
        for settle in self.state.links.get(scid).settle_log().select_settles(pending) {
            self.adopt_outgoing_htlcs(scid, Vec::new(), &[settle.to_htlc()], |_| None);
            self.settle_outgoing(HtlcKey { scid, id: settle.id }, settle.opening);
        }
    }

    pub(super) fn forget_outgoing(&mut self, key: HtlcKey) {
        self.retain_settle_decision(key);
        self.free_slot(key, false);
        match self
            .state
            .circuits
            .get_outgoing(key)
            .map(|outgoing| (outgoing.source, outgoing.is_undecided(), outgoing.htlc))
        {
            Some((Source::Forward(incoming_key), is_undecided, htlc)) => {
                // The peer may hold another proof of this node, in which the HTLC is still pending.
                if is_undecided {
                    let delay = ReleaseDelay::Until(htlc.lock.expiry);
                    self.state.circuits.update_incoming(incoming_key, |incoming| incoming.release_delay = delay);
                }
                self.orphan_incoming(incoming_key, None)
            }
            Some((Source::Payment { index }, ..)) => {
                self.state.payments.resolve_payment(&mut self.context, index, PaymentState::OutcomeUnknown)
            }
            _ => {}
        }
        self.delete_outgoing(key);
    }

    /// Books `settles`, and detaches the other incoming HTLCs that have left the channel.
    pub(super) fn remove_incoming_htlcs(
        &mut self,
        scid: Scid,
        settles: Vec<SettledHtlc>,
        is_removed: impl Fn(HtlcKey) -> bool,
    ) {
        settles.into_iter().for_each(|settle| self.apply_settle(scid, settle));
        let keys = self.state.circuits.list_incoming(scid).map(|(key, _)| key);
        keys.filter(|key| is_removed(*key)).collect::<Vec<_>>().into_iter().for_each(|key| self.detach_incoming(key));
    }

    fn adopt_incoming_htlc(
        &mut self,
        key: HtlcKey,
        htlc: Htlc,
        tag: Option<CircuitTag>,
        onion: Option<&OnionPacket>,
        is_released: bool,
    ) {
        if self.state.circuits.get_incoming(key).is_none() {
            let tag = tag.unwrap_or(CircuitTag::EMPTY);
            let successor =
                if tag == CircuitTag::CARRIER { Successor::Carrier } else { Successor::Unknown { offer: None } };
            let mut orphan = IncomingHtlc { tag, ..IncomingHtlc::new(htlc, successor, self.context.clock.wall_time()) };
            // If the process has lost memory, the other channels are not as it has verified them either.
            if self.state.recovery.is_verified(key.scid) {
                orphan.release_delay = ReleaseDelay::Until(Tick(htlc.lock.expiry.0.saturating_sub(1)));
            }
            self.classify_orphan(&mut orphan, onion);
            self.state.circuits.replace_incoming(key, Some(orphan));
            self.state.accounting.increment(Counter::IncomingAdd);
        }
        if is_released {
            self.expire_incoming(key);
        }
    }
}
