//! Peer connections and the messages that arrive on them.

use sablewire_proto::{
    CircuitTag, HtlcId, LockHash, NodeId, Scid,
    channel::{Ordering, Violation},
    ledger::{CloseReason, NodeGrant},
    lock::Opening,
    onion::{FailurePacket, PeeledOnion},
    proof::{Release, Signed},
    wire::{PeerMessage, Reestablish, RemovalKind, RouteTiming, Update},
};

use crate::{
    Switch,
    channel::{Link, Session},
    forwarding::HtlcKey,
    ledger::ConnectError,
    recovery::{RebuildError, is_loss_proven_by_peer, plan_rebuild},
    runtime::{Alert, MessageDigest, Output, VerifiedMessage},
};

impl Switch {
    /// Reports an authenticated connection whose other end has presented `grant`. Unless it is refused, it replaces any
    /// earlier one, whose messages must no longer be delivered.
    pub fn handle_peer_connected(&mut self, peer: NodeId, grant: &Signed<NodeGrant>) -> Result<(), ConnectError> {
        self.admit_peer_process(peer, grant)?;
        self.handle_peer_disconnected(peer);
        self.state.links.set_connected(peer, true);
        self.record_new_connection(&peer);
        self.run_ready_tasks();
        Ok(())
    }

    pub fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.context.outbox.discard_peer_outputs(&peer);
        self.state.links.set_connected(peer, false);
        for scid in self.state.links.list_peer_scids(&peer).to_vec() {
            self.state.links.get_mut(scid).end_session(&mut self.context);
            self.recovery_session.discard_refund_request(scid);
            self.abandon_withdrawal(scid, "has disconnected without an answer");
            self.wake_link(scid);
        }
    }

    /// Returns whether the current connection to `peer` has reestablished a channel.
    pub fn has_active_session(&self, peer: &NodeId) -> bool {
        let links = &self.state.links;
        links.list_peer_scids(peer).iter().any(|scid| links.get(*scid).is_active())
    }

    pub fn handle_peer_message(&mut self, verified: VerifiedMessage) {
        let scid = verified.message.scid();
        self.record_delivery(&verified.peer, &verified.message);
        let get_acknowledged_sequence =
            |switch: &Self| switch.state.links.find(scid).map(|link| link.channel().acknowledged_sequence());
        let previous_sequence = get_acknowledged_sequence(self);
        let was_in_doubt = self.state.links.find(scid).is_some_and(Link::may_be_rolled_back);
        if let Err(violation) = self.dispatch_message(verified) {
            self.close_for_violation(scid, violation.to_string());
        }
        if was_in_doubt && !self.state.links.get(scid).may_be_rolled_back() {
            self.wake_all_orphans();
        }
        if get_acknowledged_sequence(self) != previous_sequence {
            self.wake_own_settles(scid);
        }
        self.run_ready_tasks();
    }

    /// Sends the `Reestablish` once the peer is connected and the ledger shows the channel open.
    pub(super) fn start_session(&mut self, scid: Scid) {
        let link = self.state.links.get(scid);
        let peer = link.peer();
        if link.session() == Session::Inactive
            && link.is_listed()
            && self.ledger.has_recent_heartbeat(self.context.now())
            && let Some(connection) = self.state.links.find_connection_mut(&peer)
        {
            if connection.has_dropped_reestablish {
                self.context.outbox.push_durable(Output::Message { peer, message: PeerMessage::Ping { scid } });
            }
            // Adds that were staged on the previous connection must be in the proof that the peer is shown.
            self.sign_updates(scid);
            self.send_reestablish(scid, false);
        }
    }

    fn dispatch_message(
        &mut self,
        VerifiedMessage { peer, message, digest }: VerifiedMessage,
    ) -> Result<(), Violation> {
        let scid = message.scid();
        let session = self.state.links.find(scid).filter(|link| link.peer() == peer).map(|link| link.session());
        if matches!(session, Some(Session::Active { .. }))
            && matches!(message, PeerMessage::Update(_) | PeerMessage::Release { .. } | PeerMessage::Fulfill { .. })
            && let Some(grant) = self.state.ownership.find_peer_grant(&peer)
        {
            self.state.links.get_mut(scid).record_peer_incarnation(grant.body.incarnation);
        }
        match (session, message) {
            (_, PeerMessage::Unknown) => {}
            (_, PeerMessage::Superseded(grant)) => self.handle_superseded(*grant),
            (Some(_), PeerMessage::QueryDetached { ids, .. }) => self.answer_detached_query(scid, ids),
            (Some(_), PeerMessage::Abandoned { ids, .. }) => self.handle_abandoned(scid, ids),
            // The session can start between this message and its `Reestablish`.
            (Some(_), PeerMessage::ExcessFailures { failures, .. }) => {
                self.state.links.get_mut(scid).receive_excess_failures(failures)
            }
            (Some(_), PeerMessage::PlainLockOnions { onions, .. }) => self.receive_onions(scid, onions),
            (Some(_), PeerMessage::RefundRequest(request)) => self.handle_refund_request(request),
            (Some(_), PeerMessage::QueryPayableHtlcs { .. }) => self.send_payable_htlcs(scid),
            (Some(_), PeerMessage::PayableHtlcs { htlcs, .. }) => self.handle_payable_htlcs(scid, &htlcs),
            (Some(_), PeerMessage::QueryDetachmentTags { ids, .. }) => self.send_detachment_tags(scid, ids),
            (Some(_), PeerMessage::DetachmentTags { htlcs, .. }) => self.pay_lost_detachments(scid, htlcs),
            (Some(_), PeerMessage::EpochTags { tags, .. }) => self.state.links.get_mut(scid).receive_epoch_tags(*tags),
            (Some(_), PeerMessage::InvoiceTime { created_at, .. }) => {
                self.state.links.get_mut(scid).record_invoice_time(created_at)
            }
            // An opening authenticates itself, and is worth learning in any state.
            (Some(_), PeerMessage::Fulfill { id, opening, timing, .. }) => {
                self.handle_fulfill(HtlcKey { scid, id }, opening, digest.fulfilled_lock, timing)
            }
            (None | Some(Session::Inactive), PeerMessage::Reestablish(_)) => {
                let connection = self.state.links.find_connection_mut(&peer);
                connection.into_iter().for_each(|connection| connection.has_dropped_reestablish = true);
            }
            (Some(Session::Inactive), PeerMessage::Ping { .. }) => self.answer_frozen_ping(scid),
            (None | Some(Session::Inactive), _) => {}
            _ if !self.ledger.has_recent_heartbeat(self.context.now()) => {
                self.disconnect_peer(scid, "the ledger heartbeat is too old")
            }
            (Some(Session::Reestablishing { .. }), PeerMessage::Reestablish(message)) => {
                self.handle_reestablish(*message)
            }
            (Some(Session::Reestablishing { sent_count: 1 }), PeerMessage::Ping { .. }) => {
                self.send_reestablish(scid, false)
            }
            (_, PeerMessage::Shutdown { .. }) => self.start_shutdown(scid, false),
            (Some(Session::Reestablishing { .. }), _) | (_, PeerMessage::Reestablish(_)) => {}
            (_, PeerMessage::Update(update)) => self.handle_update(*update, digest)?,
            (_, PeerMessage::Release { release, failures }) => self.handle_release(scid, release, failures)?,
            (_, PeerMessage::Ping { .. }) => self.state.links.get_mut(scid).receive_ping(&mut self.context),
            (_, PeerMessage::Ack { sequence, .. }) => {
                self.state.links.get_mut(scid).receive_ack(&mut self.context, sequence)
            }
            (_, PeerMessage::CloseSigned(agreement)) => self.handle_close_signed(&agreement),
            (_, PeerMessage::CarrierHeld(receipt)) => self.handle_carrier_receipt(receipt),
            (_, PeerMessage::Splice { message, .. }) => self.handle_splice_message(scid, *message),
        }
        Ok(())
    }

    fn send_reestablish(&mut self, scid: Scid, has_recent_settles: bool) {
        let Self { context, state, .. } = self;
        state.links.get_mut(scid).send_reestablish(context, &state.circuits, &state.recovery, has_recent_settles);
    }

    fn handle_reestablish(&mut self, message: Reestablish) {
        let scid = message.scid;
        if message.receiver_incarnation < self.state.recovery.get_first_new_incarnation() {
            self.state.recovery.exclude_later_loss(scid);
        }
        if self.can_reveal_rollback(scid) && is_loss_proven_by_peer(&self.context, self.state.links.get(scid), &message)
        {
            return self.record_data_loss(scid);
        }
        // The end that lacks a splice reconnects once it has it.
        if message.splices.count != self.state.links.get(scid).channel().splices.count
            && !self.can_resume_across_splices(&message)
        {
            return self.register_lost_payments(scid, &message.received_settles);
        }
        if message.has_agreed_to_close {
            self.start_shutdown(scid, false);
        }
        if self.state.links.get(scid).is_peer_behind(&message) {
            self.send_reestablish(scid, true);
        }
        let link = self.state.links.get(scid);
        if link.is_behind(&message) && message.recent_settles.is_none() {
            return;
        }
        let shown_sequence = link.channel().outgoing.sequence();
        let (circuits, recovery) = (&self.state.circuits, &self.state.recovery);
        match plan_rebuild(&self.context, link, circuits, recovery, &message, self.has_parallel_channel(scid)) {
            Ok(rebuild) => self.rebuild_channel(&message, rebuild),
            Err(error) => {
                // The refusal can outlast the incoming leg of a swap. Openings and tags authenticate themselves.
                self.register_lost_payments(scid, &message.received_settles);
                return match error {
                    RebuildError::Refused(reason) => self.disconnect_peer(scid, reason),
                    RebuildError::Forked(_) | RebuildError::PrecedesWithdrawal => {
                        self.close_for_violation(scid, error.to_string())
                    }
                };
            }
        }
        self.repeat_invoice_times(scid);
        let link = self.state.links.get_mut(scid);
        // The peer would wait for the updates that this node has shown and now withdrawn.
        if link.channel().outgoing.sequence() < shown_sequence {
            return self.disconnect_peer(scid, "a proof of the restored disk was superseded");
        }
        link.activate_session(&mut self.context, &self.state.circuits, &message);
        let release = &message.evidence[link.info().side.index()].release;
        if release.body.is_newer_than(&link.channel().outgoing.release.body)
            && release.is_signed_by(&link.peer(), &*self.context.keyring, &self.context.identity.network_id)
        {
            // A peer that has lost data can show a release that contradicts a later one. That is no violation.
            _ = self.handle_release(scid, release.clone(), message.failures);
        }
        let (link, mut carrier_keys) = (self.state.links.get(scid), Vec::new());
        for (key, incoming) in self.state.circuits.list_incoming(scid) {
            carrier_keys.extend((incoming.tag == CircuitTag::CARRIER).then_some(key));
            if let Some(opening) = incoming.opening() {
                link.send_message(&mut self.context, PeerMessage::Fulfill { scid, id: key.id, opening, timing: None });
            }
        }
        carrier_keys.into_iter().for_each(|key| self.confirm_carrier(key));
        self.wake_link(scid);
        self.verify_if_caught_up(scid);
        self.state.payments.wake_delayed_payments(&mut self.context);
    }

    fn handle_update(&mut self, update: Update, digest: MessageDigest) -> Result<(), Violation> {
        let scid = update.delta.header.body.scid;
        let link = self.state.links.get_mut(scid);
        // That is no violation, because the peer can have seen the withdrawal's expiry, or its deposit, first.
        if link.is_spending_unconfirmed_funds(&update.delta) {
            self.request_heartbeat();
            self.disconnect_peer(scid, "a proof spends the funds of a pending withdrawal or an unseen deposit");
            return Ok(());
        }
        match link.receive_update(&update, &digest.opened_locks)? {
            Ordering::Next => self.apply_update(scid, update, digest.onions),
            Ordering::Duplicate => {}
            Ordering::Gap => self.disconnect_peer(scid, "a proof is out of order"),
        }
        Ok(())
    }

    fn apply_update(&mut self, scid: Scid, update: Update, onions: Vec<Option<PeeledOnion>>) {
        let mut detachment_tags = update.tags.iter().skip(update.delta.adds.len());
        for removal in update.delta.removals {
            let key = HtlcKey { scid, id: removal.id };
            if let Some(opening) = removal.kind.opening() {
                self.credit_incoming(key, opening);
            }
            if removal.kind == RemovalKind::Detached {
                if let Some(&tag) = detachment_tags.next() {
                    self.state.circuits.update_incoming(key, |incoming| incoming.tag = tag);
                }
                self.record_hold_detachment(key);
                self.detach_incoming(key)
            } else {
                self.delete_incoming(key)
            }
        }
        let (mut tags, mut routings) = (update.tags.into_iter(), update.routing.into_iter());
        for (add, onion) in update.delta.adds.into_iter().zip(onions) {
            let Some(routing) = routings.next() else { break };
            // A worker has written the packets, which this cycle's record copies.
            routings.as_slice().get(1).into_iter().for_each(|later| sablewire_memory::prefetch_value(&*later.onion.0));
            self.accept_add(scid, add, routing, onion, tags.next().unwrap_or(CircuitTag::EMPTY));
        }
        if !self.state.links.get(scid).is_open() {
            self.state.links.request_flush(scid);
        }
        self.verify_if_caught_up(scid);
    }

    fn handle_fulfill(
        &mut self,
        key: HtlcKey,
        opening: Opening,
        opened_lock: Option<LockHash>,
        timing: Option<RouteTiming>,
    ) {
        let link = self.state.links.get_mut(key.scid);
        // An add that is only staged has not reached the peer, so a fulfill for it is a guess.
        if link.channel().outgoing.proof.find_htlc(key.id).is_some_and(|htlc| Some(htlc.lock.hash) == opened_lock) {
            link.acknowledge_add(&mut self.context, key.id);
            let outgoing = self.state.circuits.get_outgoing(key).filter(|outgoing| outgoing.holds_slot());
            if let Some((outgoing, timing)) = outgoing.zip(timing) {
                let queue = link.measure_queue(&mut self.context, outgoing.added_at, timing);
                self.state.circuits.update_outgoing(key, |outgoing| outgoing.queue = queue);
            }
            self.fulfill_outgoing(key, opening);
        }
    }

    fn handle_release(
        &mut self,
        scid: Scid,
        release: Signed<Release>,
        failures: Vec<(HtlcId, FailurePacket)>,
    ) -> Result<(), Violation> {
        let excess_failures = self.state.links.get_mut(scid).take_excess_failures();
        let mut failures: foldhash::HashMap<_, _> = excess_failures.into_iter().chain(failures).collect();
        for id in self.state.links.get_mut(scid).receive_release(&mut self.context, release)? {
            let packet = failures.remove(&id).unwrap_or_else(FailurePacket::unauthenticated);
            self.fail_outgoing(HtlcKey { scid, id }, Some(packet));
        }
        Ok(())
    }

    fn close_for_violation(&mut self, scid: Scid, description: String) {
        self.context.raise_alert(Alert::ProtocolViolation { scid, description });
        self.freeze_link(scid, CloseReason::ProtocolViolation);
    }

    pub(super) fn disconnect_peer(&mut self, scid: Scid, reason: &str) {
        self.close_connection(self.state.links.get(scid).peer(), format!("channel {scid}: {reason}"));
    }

    pub(crate) fn close_connection(&mut self, peer: NodeId, reason: String) {
        self.handle_peer_disconnected(peer);
        self.context.outbox.push_immediate(Output::Disconnect { peer, reason });
    }
}
