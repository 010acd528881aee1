//! Follows the ledger's record of a channel, and closes the channel cooperatively or by force.

use sablewire_proto::{
    NodeId, Scid, Tick,
    ledger::{ChannelRecord, ChannelStatus, CloseReason, LedgerRequest, Operation},
    lock::LockKind,
    proof::{CloseAgreement, Signed},
    wire::{PeerMessage, RemovalKind},
};

use crate::{
    Switch,
    channel::{LinkInfo, LinkPhase, StagedRemoval},
    forwarding::{HtlcKey, HtlcRef, OutgoingState, Placement},
    ledger::Purpose,
    runtime::{Alert, Deadline, Output, Task},
};

/// How long after a start a force-close waits for a peer, which may show that the disk is stale.
const VERIFICATION_TIMEOUT_MS: u64 = 5000;
/// How long the initiator of a cooperative close has to submit the agreement.
const INITIATOR_TIMEOUT_MS: u64 = 10_000;

impl Switch {
    pub(crate) fn handle_channel_record(&mut self, record: ChannelRecord) {
        let (scid, status) = (record.scid, record.status);
        let Some(side) = record.find_side(&self.context.node_id) else { return };
        self.router.graph.apply_update(record.to_graph_update());
        if let Some(link) = self.state.links.find(scid) {
            // A ledger that lost blocks before storage format 4 can have assigned the scid again.
            if (link.info().record.nodes, link.info().record.deposits) != (record.nodes, record.deposits) {
                return;
            }
            let (previous_splices, previous_policy) = (link.info().record.splices, link.info().policy);
            self.state.links.get_mut(scid).set_record(record);
            self.recognize_raised_fees(scid, previous_policy);
            if self.state.links.get(scid).info().record.splices != previous_splices {
                self.follow_splices(scid, previous_splices);
            }
        } else {
            self.state.set_link_info(LinkInfo::new(record, side, self.context.config.default_policy));
            self.state.recovery.add_channel(scid);
            self.book_channel_open(scid);
            self.recognize_raised_fees(scid, self.context.config.default_policy);
            // The graph has the peer's address.
            self.request_heartbeat();
        }
        let link = self.state.links.get_mut(scid);
        link.expect_first_session(self.context.now());
        // The ledger's operator has accepted the loss of the payout.
        if !link.is_closed()
            && matches!(link.info().phase, LinkPhase::PaidOut | LinkPhase::Frozen(CloseReason::Cooperative))
        {
            link.set_phase(LinkPhase::Frozen(CloseReason::OperatorRequest));
        }
        // A link that was rebuilt in this cycle has not yet repeated the close agreement of its lost period.
        if matches!(status, ChannelStatus::Closed { reason: CloseReason::Cooperative, .. }) {
            link.advance_cooperative_close(&mut self.context);
        }
        if link.has_submitted() && !link.is_frozen() && !link.has_agreed_to_close() {
            self.record_data_loss(scid);
        }
        if let ChannelStatus::Closing { reason, .. } | ChannelStatus::Closed { reason, .. } = status {
            self.freeze_link(scid, reason);
            self.wake_own_settles(scid);
        }
        self.context.waits.wake(Task::Link(scid));
    }

    /// Returns the peers of the closing channels that have a plain lock, whose fulfill still needs a connection.
    pub fn list_closing_peers(&self) -> impl Iterator<Item = NodeId> {
        let links = self.state.links.iter().filter(|link| {
            let channel = link.channel();
            let mut htlcs = channel.incoming.proof.htlcs.iter().chain(&channel.outgoing.proof.htlcs);
            matches!(link.info().record.status, ChannelStatus::Closing { .. })
                && htlcs.any(|htlc| htlc.lock.hash.kind() == LockKind::Plain)
        });
        links.filter(|_| self.get_grant().is_some()).map(|link| link.peer())
    }

    /// Does what the phase of a link requires.
    pub(crate) fn advance_link(&mut self, scid: Scid) {
        let Self { context, submissions, .. } = self;
        let link = self.state.links.get(scid);
        match link.info().phase {
            LinkPhase::PaidOut => self.advance_refund_request(scid),
            LinkPhase::Frozen(_) if link.is_closed() => {
                submissions.cancel(&Purpose::Evidence(scid));
                if self.ledger.is_ready() {
                    let htlcs = link.channel().incoming.proof.htlcs.iter().chain(&link.channel().outgoing.proof.htlcs);
                    let request =
                        LedgerRequest::QueryPayout { scid, lock_hashes: htlcs.map(|htlc| htlc.lock.hash).collect() };
                    context.outbox.push_immediate(Output::Ledger(request));
                }
            }
            LinkPhase::Frozen(reason) => {
                if !link.has_submitted() && !submissions.is_pending(&Purpose::Evidence(scid)) && self.ledger.is_ready()
                {
                    submissions.submit(
                        context,
                        Purpose::Evidence(scid),
                        link.build_force_close(
                            context,
                            &self.state.circuits,
                            self.state.recovery.is_channel_stale(scid),
                            reason,
                        ),
                    );
                }
                self.send_frozen_fulfills(scid);
            }
            phase => {
                if !link.info().is_policy_published && self.ledger.is_ready() {
                    submissions.submit(
                        context,
                        Purpose::Policy(scid),
                        Operation::UpdatePolicy { scid, policy: link.info().policy },
                    );
                }
                self.start_session(scid);
                match phase {
                    LinkPhase::ForceRequested { requested_at } => self.advance_force_close(scid, requested_at),
                    LinkPhase::CloseRequested { service_end } => self.advance_close_request(scid, service_end),
                    _ => {}
                }
            }
        }
    }

    pub(super) fn start_shutdown(&mut self, scid: Scid, is_initiator: bool) {
        let link = self.state.links.get_mut(scid);
        if !is_initiator {
            link.receive_shutdown();
        }
        if let LinkPhase::Open | LinkPhase::CloseRequested { .. } = link.info().phase {
            link.set_phase(LinkPhase::ShuttingDown { is_initiator });
            // The peer relies on every add preceding the `Shutdown`.
            self.sign_updates(scid);
            self.state.links.get(scid).send_message(&mut self.context, PeerMessage::Shutdown { scid });
        }
        self.state.links.request_flush(scid);
    }

    pub(super) fn handle_close_signed(&mut self, signed: &Signed<CloseAgreement>) {
        let scid = signed.body.scid;
        let link = self.state.links.get_mut(scid);
        link.advance_cooperative_close(&mut self.context);
        if let Some(operation) = link.build_cooperative_close(&self.context, signed) {
            // The initiator pays the fee. The other side submits only if the initiator does not.
            let is_initiator = link.info().phase == LinkPhase::Agreed { is_initiator: true };
            let delay_ms = if is_initiator { 0 } else { INITIATOR_TIMEOUT_MS };
            self.submissions.submit_after(&mut self.context, Purpose::CooperativeClose(scid), operation, delay_ms);
        }
    }

    /// Closes the channel of the owed HTLC `key` if it is still unsettled the force-close timeout after its `expiry`.
    pub(crate) fn close_if_stalled(&mut self, key: HtlcKey, expiry: Tick) {
        // The lost period may have received the settle, and much else.
        if self.state.recovery.is_channel_stale(key.scid) {
            return;
        }
        let context = &mut self.context;
        // After this node's own outage the peer first gets time to reconnect and settle.
        let online_ms = self.ledger.ready_since().map_or(0, |since| context.clock.measure_uptime_since(since));
        let grace_ticks = (context.config.get_detach_ticks() / 8 + 1).saturating_sub(online_ms / context.ticks.tick_ms);
        let timeout_ticks = context.config.compute_force_close_ticks(context.ticks.tick_ms);
        let close_tick = expiry.saturating_add(timeout_ticks).max(context.tick().saturating_add(grace_ticks));
        if close_tick <= context.tick() {
            self.freeze_link(key.scid, CloseReason::SettleOverdue);
        } else {
            context.waits.schedule(Task::Htlc(HtlcRef::Incoming(key)), Deadline::Tick(close_tick));
        }
    }

    /// Fixes the channel's proofs, and leaves its HTLCs to the registry and the payout.
    pub(crate) fn freeze_link(&mut self, scid: Scid, reason: CloseReason) {
        let Self { context, state, .. } = self;
        let link = state.links.get_mut(scid);
        if link.is_frozen() {
            return;
        }
        link.end_session(context);
        link.set_phase(LinkPhase::Frozen(reason));
        if !link.is_closed() {
            context.raise_alert(Alert::ForceClose { scid, reason });
        }
        // A settle in the final proof saves a late one. An unverified channel signs nothing, so it reuses no sequence.
        for (key, outgoing) in state.circuits.list_outgoing(scid).filter(|_| state.recovery.is_verified(scid)) {
            if let (&OutgoingState::Settling(opening), Placement::InChannel) = (&outgoing.state, outgoing.placement)
                && state.own_settles.is_durable(key, &context.outbox)
            {
                state.links.stage_removal(
                    context,
                    key,
                    StagedRemoval { kind: RemovalKind::settled(opening), statement: None },
                    0,
                );
            }
        }
        self.sign_updates(scid);
        self.abandon_withdrawal(scid, "has not answered before the close");
        self.submissions.cancel(&Purpose::Policy(scid));
        self.submissions.cancel(&Purpose::CooperativeClose(scid));
        self.wake_link(scid);
    }

    /// Carries out the operator's force-close once the channel is verified, or its peer has had time to verify it.
    fn advance_force_close(&mut self, scid: Scid, requested_at: crate::runtime::NodeTime) {
        let (context, recovery) = (&mut self.context, &self.state.recovery);
        let mut close_time = self.ledger.ready_since().unwrap_or(context.now()).add_ms(VERIFICATION_TIMEOUT_MS);
        if recovery.is_channel_stale(scid) && recovery.record().has_lost_data {
            close_time = close_time.max(requested_at.add_ms(context.ticks.to_ms(context.config.get_detach_ticks())));
        }
        if recovery.is_verified(scid) || close_time <= context.now() {
            self.freeze_link(scid, CloseReason::OperatorRequest);
        } else {
            context.waits.schedule(Task::Link(scid), Deadline::Time(close_time));
        }
    }
}
