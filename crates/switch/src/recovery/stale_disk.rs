//! Marks the disk as stale, withdraws what its lost period may have contradicted, and verifies its channels.

use sablewire_proto::{HtlcId, MAX_EXPIRY_TICKS, Scid, lock::LockKind, onion::FailureCode, proof::DirectionEvidence};

use crate::{
    Switch,
    channel::LinkPhase,
    forwarding::{HtlcKey, HtlcRef, IncomingState, Placement, ReleaseDelay, Successor},
    ledger::ExitReason,
    receiving::InvoiceState,
    recovery::{DiskState, LostPeriod, ResultIndex},
    runtime::Alert,
    sending::compute_reservation_expiry,
};

impl Switch {
    pub(crate) fn apply_disk_state(&mut self, disk_state: DiskState) {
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

    /// Handles a clock step or a ledger disconnection, either of which can follow a return to a memory snapshot.
    pub(crate) fn suspect_rollback(&mut self) {
        self.state.circuits.mark_fulfills_unknown();
        self.state.payments.renew_payment_ids();
        self.incomplete_sets = Default::default();
    }

    pub(crate) fn report_stale_disk(&mut self, evidence: String) {
        self.context.raise_alert(Alert::StaleDisk { evidence });
        self.mark_stale(false);
    }

    /// Forgets the last results, refusals, releases and closes of a stale disk, which its node may have abandoned. The
    /// peers show the ones that they have. Call it only before the first session.
    pub(crate) fn withdraw_statements(&mut self) {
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

    pub(crate) fn withdraw_policies(&mut self) {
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
    pub(crate) fn withdraw_acceptances(&mut self) {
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
    pub(crate) fn can_reveal_rollback(&self, scid: Scid) -> bool {
        let recovery = &self.state.recovery;
        // No peer can cause a clock step, and a snapshot can precede the channel's first session.
        if self.ledger.has_seen_clock_step() {
            return !recovery.is_channel_stale(scid);
        }
        recovery.is_verified(scid) && !recovery.record().rollback_scids.contains(&scid)
    }

    /// Handles this node's own signature, on something of the channel `scid` that the disk lacks.
    pub(crate) fn record_data_loss(&mut self, scid: Scid) {
        if self.can_reveal_rollback(scid) {
            self.exit_reason = Some(ExitReason::Rollback(scid));
        }
        if !self.state.recovery.is_loss_known(scid) {
            self.report_stale_disk(format!("channel {scid} has a newer signature of this node"));
        }
        self.record_known_loss(scid);
    }

    /// Handles such a signature that the stored lost period explains.
    pub(super) fn record_known_loss(&mut self, scid: Scid) {
        self.state.recovery.record_data_loss();
        self.state.recovery.clear_first_new_htlc_id(scid);
        self.state.links.get_mut(scid).mark_rebuilt();
        self.context.raise_alert(Alert::DataLoss { scid });
    }

    pub(crate) fn verify_if_caught_up(&mut self, scid: Scid) {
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
            self.wake_orphans_of_channel(scid);
        }
    }

    /// Call it after each heartbeat.
    pub(crate) fn review_lost_reservations(&mut self) {
        let tick = self.context.ticks.confirmed_tick;
        let deadline = compute_reservation_expiry(tick.saturating_add(MAX_EXPIRY_TICKS));
        self.context.may_lack_reservations &= tick
            < *self.recovery_session.reservation_deadline.get_or_insert(deadline)
            && !self.state.recovery.unwitnessed_scids().is_empty();
    }

    /// Drops what was kept in case a channel shows a loss, once none can.
    pub(crate) fn finish_recovery(&mut self) {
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
    pub(crate) fn record_unproven_loss(&mut self, scid: Scid) {
        self.state.links.get_mut(scid).mark_rebuilt();
        if !self.state.recovery.is_channel_stale(scid) {
            self.record_feed_loss();
        }
        self.context.raise_alert(Alert::UnprovenDataLoss { scid });
    }

    fn mark_stale(&mut self, may_be_new_node: bool) {
        let may_be_resumed = self.ledger.has_seen_clock_step();
        self.record_feed_loss();
        self.delay_rejected_swap_legs();
        self.withdraw_queued_claims();
        self.recovery_session.source_lists.clear();
        let Self { context, state, .. } = self;
        // A memory snapshot also restores the entries that were created since the start.
        if may_be_resumed {
            state.invoices.history_mut().finish_recovery();
            state.payments.history_mut().finish_recovery();
        }
        let lost_period = LostPeriod {
            end: self
                .recovery_session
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

    /// Bounds the life of the superseded processes by the first heartbeat, which is newer than any of theirs.
    pub(crate) fn bound_predecessors(&mut self) {
        if self.recovery_session.predecessor_deadline.is_none()
            && self.get_grant().is_some_and(|grant| grant.body.incarnation > 1)
        {
            let deadline = self.context.now().add_ms(self.ledger.measure_freshness_ms(self.context.now()));
            self.recovery_session.predecessor_deadline = Some(deadline);
            self.extend_lost_period();
        }
    }

    /// Extends the lost period of a stale node to the current wall time of `predecessor_deadline`.
    pub(crate) fn extend_lost_period(&mut self) {
        if let Some(deadline) = self.recovery_session.predecessor_deadline {
            self.state.recovery.extend_lost_period(self.context.clock.to_wall_time(deadline));
        }
    }
}
