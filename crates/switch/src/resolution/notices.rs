//! Ends the detached HTLCs that will never be paid. The payee asks, so the payer stores nothing for it.

use sablewire_proto::{HtlcId, MAX_PROOF_HTLC_COUNT, Scid, wire::PeerMessage};

use crate::{
    Switch,
    channel::LinkPhase,
    forwarding::{HtlcKey, OutgoingHtlc, OutgoingState, Placement, Source},
    runtime::{NodeTime, Output, Task},
};

const MIN_QUERY_INTERVAL_MS: u64 = 1000;
/// Limits the queries of a channel to 800 bytes per second.
const QUERY_INTERVAL_PER_HTLC_MS: u64 = 10;

impl Switch {
    pub(crate) fn query_detached_htlcs(&mut self, scid: Scid) {
        let Self { context, state, .. } = self;
        let peer = state.links.get(scid).peer();
        if state.circuits.get_counters(scid).detached_incoming_count == 0
            || state.links.find_connection_mut(&peer).is_none()
        {
            return;
        }
        let detached =
            state.circuits.list_incoming(scid).filter(|(_, incoming)| incoming.placement == Placement::Detached);
        let ids: Vec<_> = detached.map(|(key, _)| key.id).collect();
        for ids in ids.chunks(MAX_PROOF_HTLC_COUNT) {
            let message = PeerMessage::QueryDetached { scid, ids: ids.to_vec() };
            context.outbox.push_immediate(Output::Message { peer, message });
        }
        context.schedule_after(
            Task::QueryDetached(scid),
            MIN_QUERY_INTERVAL_MS + QUERY_INTERVAL_PER_HTLC_MS * ids.len() as u64,
        );
    }

    /// Returns false while a rebuild or a payout can bring back an HTLC of which the node has no record.
    pub(crate) fn has_all_outgoing_records(&self, scid: Scid) -> bool {
        let link = self.state.links.get(scid);
        (link.is_active() || link.info().phase == LinkPhase::PaidOut)
            && self.state.recovery.is_verified(scid)
            && self.ledger.has_recent_heartbeat(self.context.now())
    }

    pub(crate) fn answer_detached_query(&mut self, scid: Scid, ids: Vec<HtlcId>) {
        let lost_ids = self.send_abandonment(scid, ids);
        self.handle_lost_detachments(scid, lost_ids);
    }

    /// Tells the payee which of `ids` this node will never pay. Returns those that a lost period may have detached.
    pub(crate) fn send_abandonment(&mut self, scid: Scid, ids: Vec<HtlcId>) -> Vec<HtlcId> {
        if !self.has_all_outgoing_records(scid) {
            return Vec::new();
        }
        let first_id = self.state.recovery.record().first_new_htlc_ids.get(&scid).copied().unwrap_or_default();
        let (mut abandoned_ids, mut lost_ids) = (Vec::new(), Vec::new());
        for key in ids.into_iter().take(MAX_PROOF_HTLC_COUNT).map(|id| HtlcKey { scid, id }) {
            if self.state.circuits.get_outgoing(key).is_some() {
                abandoned_ids.extend(self.abandon_orphan(key).then_some(key.id));
            } else if key.id < first_id {
                lost_ids.push(key.id);
            } else {
                abandoned_ids.push(key.id);
            }
        }
        self.send_notice(scid, abandoned_ids);
        lost_ids
    }

    pub(crate) fn send_notice(&mut self, scid: Scid, ids: Vec<HtlcId>) {
        let peer = self.state.links.get(scid).peer();
        if !ids.is_empty() && self.state.links.find_connection_mut(&peer).is_some() {
            self.context.outbox.push_durable(Output::Message { peer, message: PeerMessage::Abandoned { scid, ids } });
        }
    }

    /// Deletes the outgoing HTLC `key` if it is a detached orphan that nobody will pay for. Returns whether it is.
    fn abandon_orphan(&mut self, key: HtlcKey) -> bool {
        let Some(&OutgoingHtlc {
            state: OutgoingState::Failed(_),
            source: Source::Unknown,
            placement: Placement::Detached,
            htlc,
            tag,
            ..
        }) = self.state.circuits.get_outgoing(key)
        else {
            return false;
        };
        let source = self.context.tag_keys.read_source(tag, key.scid, &htlc);
        let is_abandoned = self.rule_out_sources(key.scid, &htlc, &[source]);
        if is_abandoned {
            self.delete_outgoing(key);
        }
        is_abandoned
    }

    /// The payer has no record of an HTLC that it has paid late either, so the notice waits for a later heartbeat.
    pub(crate) fn handle_abandoned(&mut self, scid: Scid, ids: Vec<HtlcId>) {
        for key in ids.into_iter().take(MAX_PROOF_HTLC_COUNT).map(|id| HtlcKey { scid, id }) {
            if self.is_detached(key) {
                self.notice_times.entry(key).or_insert(self.context.now());
                self.context.waits.wake(Task::Heartbeat);
            }
        }
    }

    /// Applies the notices from before `requested_at`, the time of the request for a heartbeat that has arrived.
    pub(crate) fn apply_notices(&mut self, requested_at: NodeTime) {
        self.confirm_source_lists(requested_at);
        for (key, time) in std::mem::take(&mut self.notice_times) {
            if time >= requested_at {
                self.notice_times.insert(key, time);
                self.context.schedule_after(Task::Heartbeat, 1);
            } else if self.is_detached(key) {
                self.delete_incoming(key);
            }
        }
    }

    fn is_detached(&self, key: HtlcKey) -> bool {
        self.state.circuits.get_incoming(key).is_some_and(|incoming| incoming.placement == Placement::Detached)
    }
}
