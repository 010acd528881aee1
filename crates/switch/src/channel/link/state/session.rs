//! The session of a link on one connection: its start, acknowledgements, and the timeout of a silent peer.

use sablewire_proto::{
    CircuitTag, HtlcId, MAX_EXPIRY_TICKS, MAX_SLOT_COUNT, Side,
    channel::Channel,
    onion::FailurePacket,
    wire::{PeerMessage, Reestablish, RemovalKind, Update},
};

use super::{Link, Liveness, RoundTripEstimator, Session};
use crate::{
    channel::LinkPhase,
    forwarding::{CircuitMap, HtlcKey, HtlcRef, IncomingState},
    recovery::Recovery,
    runtime::{Context, NodeTime, Output, Task},
};

/// A peer with this many unacknowledged updates receives no new HTLCs.
const MAX_UNACKNOWLEDGED_UPDATE_COUNT: usize = 4096;
/// Keep a message within its size limit. Further failures precede it in `ExcessFailures`.
pub(super) const MAX_RELEASE_FAILURE_COUNT: usize = 4000;
const MAX_REESTABLISH_FAILURE_COUNT: usize = 128;
/// The first, one for a peer that dropped it, and one with the recent settles. A peer must not be able to ask for more,
/// because a `Reestablish` can be 50,000 times the size of a `Ping`.
const MAX_REESTABLISH_COUNT: u8 = 3;
/// How long after a start, an opening or a disconnection own payments wait for the next session.
const CONNECT_TIMEOUT_MS: u64 = 5000;
/// How long after a reconnection the payments that have waited for it can fill the channel.
const CATCH_UP_MS: u64 = 2000;
/// An idle peer is pinged at the end of this many keepalive intervals.
const MAX_SILENT_INTERVAL_COUNT: u8 = 3;
/// The most that a long path adds to the timeout of a ping.
const MAX_PATH_ALLOWANCE_MS: u64 = 10_000;
/// A host daemon reports a silent machine after about this long. Its nodes get as long again to answer.
const HOST_SILENCE_MS: u64 = 500;

fn needs_acknowledgement(update: &Update) -> bool {
    !update.routing.is_empty() || update.delta.removals.iter().any(|removal| removal.kind == RemovalKind::Detached)
}

impl Link {
    pub fn session(&self) -> Session {
        self.session
    }

    pub fn is_active(&self) -> bool {
        matches!(self.session, Session::Active { .. })
    }

    /// The session is active, and the node has every update that the peer signed before it.
    pub fn has_caught_up(&self) -> bool {
        matches!(self.session, Session::Active { retransmitted_sequence, .. }
            if self.channel.incoming.sequence() >= retransmitted_sequence)
    }

    /// The peer answers, or its standby is about to.
    pub fn is_responsive(&self, now: NodeTime) -> bool {
        self.is_answering(now) || (!self.is_active() && now < self.takeover_deadline)
    }

    /// Reports that a process with the same state replaces the peer's.
    pub fn expect_takeover(&mut self, now: NodeTime) {
        if self.is_answering(now) {
            self.takeover_deadline = now.add_ms(crate::channel::TAKEOVER_GRACE_MS);
        }
    }

    fn is_answering(&self, now: NodeTime) -> bool {
        self.is_active()
            && !self.is_answer_overdue(now)
            && self.channel.unacknowledged_updates().len() < MAX_UNACKNOWLEDGED_UPDATE_COUNT
            && self.add_deadlines.front().is_none_or(|(_, deadline)| now < *deadline)
    }

    /// The peer has not answered a `Reestablish`, or a ping within its timeout.
    pub fn is_answer_overdue(&self, now: NodeTime) -> bool {
        matches!(self.session, Session::Reestablishing { .. })
            || matches!(self.liveness, Liveness::Pinged { timeout_at, .. } if timeout_at <= now)
    }

    /// The ledger has listed the channel to this process.
    pub fn is_listed(&self) -> bool {
        self.connecting_until.is_some()
    }

    pub fn is_usable(&self, now: NodeTime) -> bool {
        self.is_in_service() && self.is_answering(now)
    }

    /// Returns until when a link without a session is likely to get one.
    pub fn find_connect_deadline(&self, now: NodeTime) -> Option<NodeTime> {
        self.connecting_until.filter(|deadline| now < *deadline && self.is_in_service() && !self.is_active())
    }

    /// Reports that the ledger has listed the channel, after which the node dials its peer.
    pub fn expect_first_session(&mut self, now: NodeTime) {
        self.connecting_until.get_or_insert(now.add_ms(CONNECT_TIMEOUT_MS));
    }

    pub fn is_catching_up(&self, now: NodeTime) -> bool {
        now < self.catching_up_until
    }

    pub fn was_offline_since(&self, start: NodeTime, now: NodeTime) -> bool {
        !self.is_answering(now) || self.responsive_since > start
    }

    /// Sends `message` after this cycle's record, if the session is active. Otherwise the next session resends it.
    pub fn send_message(&self, context: &mut Context, message: PeerMessage) {
        if self.is_active() {
            context.outbox.push_durable(Output::Message { peer: self.peer(), message });
        }
    }

    /// Starts the session, or repeats its first message.
    pub fn send_reestablish(
        &mut self,
        context: &mut Context,
        circuits: &CircuitMap,
        recovery: &Recovery,
        has_recent_settles: bool,
    ) {
        self.session = match self.session {
            Session::Inactive => Session::Reestablishing { sent_count: 1 },
            Session::Reestablishing { sent_count } if sent_count < MAX_REESTABLISH_COUNT => {
                Session::Reestablishing { sent_count: sent_count + 1 }
            }
            Session::Reestablishing { .. } | Session::Active { .. } => return,
        };
        let released_ids = &self.channel.incoming.release.body.htlc_ids;
        let failures = self.send_excess_failures(context, circuits, released_ids, MAX_REESTABLISH_FAILURE_COUNT);
        // No HTLC that was added before a lock's expiry outlasts it by more than `MAX_EXPIRY_TICKS`.
        let settles = self
            .received_settles
            .iter()
            .filter(|(settle, _)| context.tick().ticks_since(settle.expiry) <= MAX_EXPIRY_TICKS);
        let message = PeerMessage::Reestablish(Box::new(Reestablish {
            scid: self.scid(),
            evidence: self.channel.sign_evidence(&*context.keyring, &context.identity.network_id),
            acknowledged_sequence: self.channel.acknowledged_sequence(),
            has_agreed_to_close: self.has_agreed_to_close(),
            failures,
            recent_settles: has_recent_settles.then(|| self.settle_log.list_settles()),
            tags: Side::BOTH.map(|payer| self.list_tags(circuits, payer)),
            received_settles: settles.copied().collect(),
            receiver_incarnation: self.peer_incarnation,
            max_invoice_time: self.peer_invoice_time,
            splices: self.build_splice_status(),
            is_stale: recovery.is_channel_stale(self.scid()),
            may_lack_writes: !recovery.is_witnessed(self.scid()) || self.may_be_rolled_back,
        }));
        self.send_plain_lock_onions(context, circuits);
        let channel = &self.channel;
        self.send_epoch_tags(context, Some(&channel.outgoing.proof.header.body), Some(&channel.incoming.release.body));
        context.outbox.push_durable(Output::Message { peer: self.peer(), message });
    }

    fn send_plain_lock_onions(&self, context: &mut Context, circuits: &CircuitMap) {
        let htlcs = circuits.list_outgoing(self.scid());
        let onions = htlcs.filter_map(|(key, outgoing)| Some((key.id, outgoing.get_retained_onion()?)));
        let onions: Vec<_> = onions.take(MAX_SLOT_COUNT.into()).collect();
        if !onions.is_empty() {
            let message = PeerMessage::PlainLockOnions { scid: self.scid(), onions };
            context.outbox.push_durable(Output::Message { peer: self.peer(), message });
        }
    }

    /// Returns whether this node lacks updates of the sender of `message` that it has acknowledged or used. It must
    /// then adopt the peer's proof, instead of waiting for a retransmission.
    pub fn is_behind(&self, message: &Reestablish) -> bool {
        let incoming = &self.channel.incoming;
        incoming.sequence() < message.acknowledged_sequence
            || self.channel.has_used_later_funds(
                self.info.side,
                &message.evidence[self.info.side.index()].proof,
                &incoming.proof,
            )
    }

    /// Returns what `is_behind` does at the sender of `message`.
    pub fn is_peer_behind(&self, message: &Reestablish) -> bool {
        let outgoing = &message.evidence[self.info.side.index()];
        outgoing.sequence() < self.channel.acknowledged_sequence()
            || self.channel.has_used_later_funds(
                self.info.side.opposite(),
                &self.channel.incoming.proof,
                &outgoing.proof,
            )
    }

    /// Accepts the peer's `message`, and retransmits the updates that it lacks.
    pub fn activate_session(&mut self, context: &mut Context, circuits: &CircuitMap, message: &Reestablish) {
        let side = self.info.side;
        let retransmitted_sequence = message.evidence[side.opposite().index()].sequence();
        self.session = Session::Active { retransmitted_sequence, has_peer_shut_down: message.has_agreed_to_close };
        (self.responsive_since, self.takeover_deadline) = (context.now(), NodeTime(0));
        if self.was_disconnected {
            self.catching_up_until = context.now().add_ms(CATCH_UP_MS);
        }
        self.add_deadlines.clear();
        self.backlog = Default::default();
        self.start_splice_session(&message.splices);
        self.may_be_rolled_back = false;
        // A peer that is behind adopts the proof that it was just shown.
        if !self.is_peer_behind(message) {
            self.channel.acknowledge_sequence(message.evidence[side.index()].sequence());
            for update in self.channel.unacknowledged_updates() {
                self.send_update(context, circuits, update);
            }
        }
        self.await_acknowledgement(context);
        self.resend_close_messages(context);
        self.record_answer(context);
        // The path may have changed, and its length is best measured before it has a queue.
        (self.round_trip, self.silent_interval_count) = (RoundTripEstimator::new(context.now()), 0);
        self.record_ping(context);
        self.send_message(context, PeerMessage::Ping { scid: self.scid() });
    }

    pub fn end_session(&mut self, context: &mut Context) {
        if self.is_active() {
            (self.connecting_until, self.was_disconnected) = (Some(context.now().add_ms(CONNECT_TIMEOUT_MS)), true);
            self.record_silence(context.now(), 0);
        }
        (self.session, self.liveness) = (Session::Inactive, Liveness::Idle);
        context.waits.cancel(Task::Ping(self.scid()));
        self.staged.removals.clear();
        self.sums.unpaid_amount.set(None);
        self.staged.failed_ids.clear();
        self.excess_failures = Vec::new();
    }

    /// Acknowledges the updates through `sequence`, except those that are not durable and therefore unsent.
    pub fn acknowledge_sequence(&mut self, context: &mut Context, sequence: u64) {
        let sequence = sequence.min(self.find_durable_proof(&context.outbox).sequence);
        self.apply_acknowledgement(context, |channel| channel.acknowledge_sequence(sequence));
    }

    /// Acknowledges the updates through the one that added `id`.
    pub fn acknowledge_add(&mut self, context: &mut Context, id: HtlcId) {
        if self.is_active() && id < self.find_durable_proof(&context.outbox).next_htlc_id {
            self.apply_acknowledgement(context, |channel| channel.acknowledge_add(id));
        }
    }

    pub fn is_add_acknowledged(&self, id: HtlcId) -> bool {
        let mut adds = self.channel.unacknowledged_updates().iter().flat_map(|update| &update.delta.adds);
        adds.next().is_none_or(|add| id < add.htlc.id)
    }

    pub fn has_unacknowledged_removal(&self, id: HtlcId) -> bool {
        let mut deltas = self.channel.unacknowledged_updates().iter().map(|update| &update.delta);
        deltas.any(|delta| delta.removals.binary_search_by_key(&id, |removal| removal.id).is_ok())
    }

    pub fn ping_peer(&mut self, context: &mut Context) {
        if self.liveness == Liveness::Waiting {
            self.send_ping(context, false);
        }
    }

    /// Starts the timeout of a peer that owes no answer yet.
    pub fn probe_peer(&mut self, context: &mut Context) {
        if self.liveness == Liveness::Idle && self.is_active() {
            self.send_ping(context, true);
        }
    }

    /// Sends a ping behind this cycle's updates, and starts the peer's timeout.
    pub fn request_acknowledgement(&mut self, context: &mut Context) {
        self.record_ping(context);
        self.send_message(context, PeerMessage::Ping { scid: self.scid() });
        self.start_peer_timeout(context);
    }

    pub fn record_clock_step(&mut self) {
        self.may_be_rolled_back = true;
    }

    pub fn may_be_rolled_back(&self) -> bool {
        self.may_be_rolled_back && self.info.phase != LinkPhase::PaidOut
    }

    /// Returns whether the peer has signed its newest stored update before this connection.
    pub fn is_last_update_retransmitted(&self) -> bool {
        matches!(self.session, Session::Active { retransmitted_sequence, .. }
            if self.channel.incoming.sequence() <= retransmitted_sequence)
    }

    /// Ends a keepalive interval. It finds a hung peer before an HTLC does.
    pub fn ping_idle_peer(&mut self, context: &mut Context) {
        self.silent_interval_count = self.silent_interval_count.saturating_add(1);
        if self.is_active()
            && self.liveness == Liveness::Idle
            && self.silent_interval_count >= MAX_SILENT_INTERVAL_COUNT
        {
            self.send_ping(context, true);
        }
    }

    /// Reports that the peer's machine is silent. The peer is stalled, and soon gets no HTLCs at all, until it answers a ping.
    pub fn shorten_peer_timeout(&mut self, context: &mut Context) {
        self.record_silence(context.now(), HOST_SILENCE_MS);
        if self.is_active() && !matches!(self.liveness, Liveness::Pinged { .. }) {
            self.send_ping(context, self.liveness == Liveness::Idle);
        }
        if let Liveness::Pinged { timeout_at, .. } = &mut self.liveness {
            *timeout_at = context.now().add_ms(HOST_SILENCE_MS).min(*timeout_at);
        }
    }

    pub fn receive_ping(&mut self, context: &mut Context) {
        self.silent_interval_count = 0;
        self.send_message(context, PeerMessage::Ack { scid: self.scid(), sequence: self.channel.incoming.sequence() });
    }

    pub fn receive_ack(&mut self, context: &mut Context, sequence: u64) {
        self.round_trip.record_ack(context.now());
        self.may_be_rolled_back = false;
        self.acknowledge_sequence(context, sequence);
    }

    fn compute_path_allowance_ms(&self) -> u64 {
        (2 * self.round_trip.get_minimum_ms()).min(MAX_PATH_ALLOWANCE_MS)
    }

    /// Bounds the queue of a slow connection, which acknowledges often enough but ever later. Settles wait in it too.
    pub(super) fn set_add_deadline(&mut self, context: &Context, sequence: u64) {
        self.add_deadlines.push_back((sequence, self.compute_add_deadline(context)));
    }

    fn compute_add_deadline(&self, context: &Context) -> NodeTime {
        context.now().add_ms(2 * context.config.peer_timeout_ms + self.compute_path_allowance_ms())
    }

    /// Returns the sequence and the age in ms of the oldest unacknowledged update with an add.
    pub fn find_unacknowledged_add(&self, context: &Context) -> Option<(u64, u64)> {
        let (sequence, deadline) = *self.add_deadlines.front()?;
        Some((sequence, self.compute_add_deadline(context).ms_since(deadline)))
    }

    fn send_ping(&mut self, context: &mut Context, is_keepalive: bool) {
        let timeout_ms = context.config.peer_timeout_ms;
        let elapsed_ms =
            if is_keepalive { timeout_ms / 4 } else { context.typical_delays.compute_ping_delay_ms(timeout_ms) };
        let timeout_at = context.now().add_ms(timeout_ms - elapsed_ms + self.compute_path_allowance_ms());
        self.liveness = Liveness::Pinged { timeout_at, is_keepalive };
        self.record_ping(context);
        let message = PeerMessage::Ping { scid: self.scid() };
        // The answer to a ping that overtook an update would not acknowledge it.
        context.outbox.push_after_committed(Output::Message { peer: self.peer(), message });
    }

    /// Starts the peer's timeout if it owes an acknowledgement. Fulfills and releases normally make a ping unnecessary.
    pub(super) fn await_acknowledgement(&mut self, context: &mut Context) {
        if self.liveness == Liveness::Idle
            && self.channel.unacknowledged_updates().iter().rev().any(needs_acknowledgement)
        {
            self.start_peer_timeout(context);
        }
    }

    fn start_peer_timeout(&mut self, context: &mut Context) {
        if self.liveness == Liveness::Idle && self.is_active() {
            self.liveness = Liveness::Waiting;
            let delay_ms = context.typical_delays.compute_ping_delay_ms(context.config.peer_timeout_ms);
            context.schedule_after(Task::Ping(self.scid()), delay_ms);
        }
    }

    pub(super) fn send_update(&self, context: &mut Context, circuits: &CircuitMap, update: &Update) {
        let keys = update.delta.adds.iter().map(|add| HtlcKey { scid: self.scid(), id: add.htlc.id });
        let detachments = update.delta.removals.iter().filter(|removal| removal.kind == RemovalKind::Detached);
        let detachment_tags = detachments.map(|removal| {
            circuits.get_outgoing(HtlcKey { scid: self.scid(), id: removal.id }).map_or(CircuitTag::EMPTY, |outgoing| {
                context.tag_keys.compute_detachment_tag(outgoing.tag, self.scid(), &outgoing.htlc)
            })
        });
        let tags = keys.map(|key| circuits.get_tag(HtlcRef::Outgoing(key))).chain(detachment_tags).collect();
        self.send_epoch_tags(context, Some(&update.delta.header.body), None);
        self.send_message(context, PeerMessage::Update(Box::new(Update { tags, ..update.clone() })));
    }

    /// Returns the tag of each HTLC in the newest proof of `payer`.
    pub(super) fn list_tags(&self, circuits: &CircuitMap, payer: Side) -> Vec<CircuitTag> {
        let (direction, to_reference): (_, fn(HtlcKey) -> HtlcRef) = if payer == self.info.side {
            (&self.channel.outgoing, HtlcRef::Outgoing)
        } else {
            (&self.channel.incoming, HtlcRef::Incoming)
        };
        let keys = direction.proof.htlcs.iter().map(|htlc| HtlcKey { scid: self.scid(), id: htlc.id });
        keys.map(|key| circuits.get_tag(to_reference(key))).collect()
    }

    /// Retains those of `failures` that the peer's next release can name.
    pub fn receive_excess_failures(&mut self, mut failures: Vec<(HtlcId, FailurePacket)>) {
        let proof = &self.channel.outgoing.proof;
        failures.retain(|(id, _)| proof.find_htlc(*id).is_some());
        failures.truncate(proof.htlcs.len());
        failures.shrink_to_fit();
        self.excess_failures = failures;
    }

    pub fn take_excess_failures(&mut self) -> Vec<(HtlcId, FailurePacket)> {
        std::mem::take(&mut self.excess_failures)
    }

    /// Returns at most `limit` failures of `ids`, and sends the others.
    pub(super) fn send_excess_failures(
        &self,
        context: &mut Context,
        circuits: &CircuitMap,
        ids: &[HtlcId],
        limit: usize,
    ) -> Vec<(HtlcId, FailurePacket)> {
        let find_failure = |&id| match &circuits.get_incoming(HtlcKey { scid: self.scid(), id })?.state {
            IncomingState::Failed(packet) => Some((id, packet.clone())),
            _ => None,
        };
        let mut failures: Vec<_> = ids.iter().filter_map(find_failure).collect();
        if failures.len() > limit {
            let message = PeerMessage::ExcessFailures { scid: self.scid(), failures: failures.split_off(limit) };
            context.outbox.push_durable(Output::Message { peer: self.peer(), message });
        }
        failures
    }

    /// Applies an acknowledgement, and restarts the peer's timeout if it made progress.
    fn apply_acknowledgement(&mut self, context: &mut Context, apply: impl FnOnce(&mut Channel)) {
        let (previous_sequence, was_responsive) =
            (self.channel.acknowledged_sequence(), self.is_responsive(context.now()));
        apply(&mut self.channel);
        self.backlog.record_acknowledgement(self.channel.acknowledged_sequence());
        self.record_answer(context);
        while self.add_deadlines.front().is_some_and(|(sequence, _)| *sequence <= self.channel.acknowledged_sequence())
        {
            self.add_deadlines.pop_front();
        }
        self.silent_interval_count = 0;
        if self.channel.acknowledged_sequence() > previous_sequence
            || matches!(self.liveness, Liveness::Pinged { is_keepalive: true, .. })
        {
            if !was_responsive {
                self.responsive_since = context.now();
            }
            self.liveness = Liveness::Idle;
            context.waits.cancel(Task::Ping(self.scid()));
            self.await_acknowledgement(context);
        }
    }
}
