//! Finds out that nobody will pay for a detached HTLC from a lost period.
//!
//! Its tag identifies the incoming HTLC but not that HTLC's channel, so every peer lists what it may still pay.

use std::collections::BTreeSet;

use sablewire_proto::{
    MAX_EXPIRY_TICKS, MAX_PROOF_HTLC_COUNT, Scid, ledger::ChannelStatus, proof::Htlc, wire::PeerMessage,
};

use crate::{
    Switch,
    forwarding::{Fingerprint, OWN_PAYMENT, Placement},
    runtime::{NodeTime, Output, Task},
};

/// Keeps a list within the size limit of a message.
const MAX_LISTED_HTLC_COUNT: usize = 4 * MAX_PROOF_HTLC_COUNT;
/// Between two queries of one channel. A payer answers twice as often at most.
const MIN_QUERY_INTERVAL_MS: u64 = 800;

/// The incoming HTLCs of one channel that can still be paid.
#[derive(Default)]
pub(crate) struct SourceList {
    fingerprints: Option<BTreeSet<Fingerprint>>,
    /// A newer list with its time of arrival. It omits late settles, which only a later heartbeat rules out.
    unconfirmed: Option<(NodeTime, BTreeSet<Fingerprint>)>,
    is_awaited: bool,
    next_query_time: NodeTime,
    next_answer_time: NodeTime,
}

impl Switch {
    /// Returns whether a closed channel needs a connection for the list of its peer.
    pub fn awaits_former_peer(&self) -> bool {
        self.recovery_session
            .source_lists
            .iter()
            .any(|(scid, list)| list.is_awaited && self.state.links.get(*scid).is_closed())
    }

    pub(crate) fn awaits_source_list(&self, scid: Scid) -> bool {
        self.recovery_session.source_lists.get(&scid).is_some_and(|list| list.is_awaited)
    }

    /// Returns whether none of `sources` is or can be paid, for the outgoing `htlc` of the channel `scid`. Otherwise it
    /// queries the peers whose lists are missing or contain one of them.
    pub(crate) fn rule_out_sources(&mut self, scid: Scid, htlc: &Htlc, sources: &[Fingerprint]) -> bool {
        let Self { context, state, .. } = self;
        if sources.contains(&OWN_PAYMENT) {
            // Another backup can hold a settle that the payout lacks, and would repeat it.
            return !state.links.get(scid).is_closed();
        }
        let mut is_ruled_out = !sources.iter().any(|source| state.recovery.orphan_settles().contains_key(source));
        for scid in state.links.list_scids() {
            let (peer, status) = (state.links.get(scid).peer(), state.links.get(scid).info().record.status);
            if matches!(status, ChannelStatus::Closed { tick, .. } if htlc.lock.expiry.ticks_since(tick) > 2 * MAX_EXPIRY_TICKS)
            {
                continue;
            }
            let list = self.recovery_session.source_lists.entry(scid).or_default();
            if list.fingerprints.as_ref().is_none_or(|listed| sources.iter().any(|source| listed.contains(source))) {
                (is_ruled_out, list.is_awaited) = (false, true);
                if context.now() >= list.next_query_time && state.links.find_connection_mut(&peer).is_some() {
                    list.next_query_time = context.now().add_ms(MIN_QUERY_INTERVAL_MS);
                    context
                        .outbox
                        .push_immediate(Output::Message { peer, message: PeerMessage::QueryPayableHtlcs { scid } });
                }
            }
        }
        is_ruled_out
    }

    pub(crate) fn send_payable_htlcs(&mut self, scid: Scid) {
        let (now, is_complete) = (self.context.now(), self.has_all_outgoing_records(scid));
        let list = self.recovery_session.source_lists.entry(scid).or_default();
        if is_complete && now >= list.next_answer_time {
            list.next_answer_time = now.add_ms(MIN_QUERY_INTERVAL_MS / 2);
            let htlcs = self.collect_outgoing(scid, |_, outgoing| outgoing.placement == Placement::Detached);
            if htlcs.len() <= MAX_LISTED_HTLC_COUNT {
                let (peer, message) = (self.state.links.get(scid).peer(), PeerMessage::PayableHtlcs { scid, htlcs });
                self.context.outbox.push_durable(Output::Message { peer, message });
            }
        }
    }

    pub(crate) fn handle_payable_htlcs(&mut self, scid: Scid, htlcs: &[Htlc]) {
        let link = self.state.links.get(scid);
        let peer = link.peer();
        // An HTLC that `htlcs` omits must be in the channel, or its settle must be booked.
        if !self.awaits_source_list(scid)
            || !self.has_all_outgoing_records(scid)
            || !(link.is_closed() || link.has_caught_up())
        {
            return;
        }
        let Self { context, state, .. } = self;
        let stored = state.circuits.list_incoming(scid).map(|(_, incoming)| &incoming.htlc);
        let fingerprints: BTreeSet<_> =
            stored.chain(htlcs).map(|htlc| context.tag_keys.identify_incoming(scid, htlc)).collect();
        let list = self.recovery_session.source_lists.entry(scid).or_default();
        list.is_awaited = !fingerprints.is_empty();
        list.unconfirmed.get_or_insert((context.now(), fingerprints));
        context.waits.wake(Task::Heartbeat);
        // A payer that has lost its disk too decides an HTLC only when it is queried.
        for htlcs in htlcs.chunks(MAX_PROOF_HTLC_COUNT) {
            let message = PeerMessage::QueryDetached { scid, ids: htlcs.iter().map(|htlc| htlc.id).collect() };
            context.outbox.push_immediate(Output::Message { peer, message });
        }
    }

    /// Confirms the lists from before `requested_at`, the time of the request for a heartbeat that has arrived.
    pub(crate) fn confirm_source_lists(&mut self, requested_at: NodeTime) {
        for list in self.recovery_session.source_lists.values_mut() {
            if let Some((_, fingerprints)) = list.unconfirmed.take_if(|(time, _)| *time < requested_at) {
                list.fingerprints = Some(fingerprints);
            } else if list.unconfirmed.is_some() {
                self.context.schedule_after(Task::Heartbeat, 1);
            }
        }
    }
}
