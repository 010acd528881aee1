//! Passes a settle on to an HTLC that a lost period has detached, and that therefore only its payee knows.

use sablewire_proto::{
    CircuitTag, HtlcId, MAX_PROOF_HTLC_COUNT, Scid,
    proof::{Htlc, SettledHtlc},
    wire::PeerMessage,
};

use crate::{
    Switch,
    forwarding::{HtlcKey, Placement},
    runtime::Output,
};

impl Switch {
    /// Handles the payee's query for `ids`, which a lost period may have detached.
    pub(crate) fn handle_lost_detachments(&mut self, scid: Scid, ids: Vec<HtlcId>) {
        if !ids.is_empty() {
            self.recovery_session.lost_detachments.insert(scid, ids.clone());
            self.query_detachment_tags(scid, ids);
        }
    }

    /// Spares a new orphan settle the wait for the payees' next queries.
    pub(super) fn repeat_detachment_queries(&mut self) {
        for (scid, ids) in std::mem::take(&mut self.recovery_session.lost_detachments) {
            self.query_detachment_tags(scid, ids);
        }
    }

    fn query_detachment_tags(&mut self, scid: Scid, ids: Vec<HtlcId>) {
        let peer = self.state.links.get(scid).peer();
        if self.state.links.find_connection_mut(&peer).is_some() {
            let message = PeerMessage::QueryDetachmentTags { scid, ids };
            self.context.outbox.push_immediate(Output::Message { peer, message });
        }
    }

    pub(crate) fn send_detachment_tags(&mut self, scid: Scid, mut ids: Vec<HtlcId>) {
        ids.truncate(MAX_PROOF_HTLC_COUNT);
        ids.sort_unstable();
        ids.dedup();
        let htlcs = ids
            .into_iter()
            .filter_map(|id| self.state.circuits.get_incoming(HtlcKey { scid, id }))
            .filter(|incoming| incoming.placement == Placement::Detached)
            .map(|incoming| (incoming.htlc, incoming.tag))
            .collect();
        let (peer, message) = (self.state.links.get(scid).peer(), PeerMessage::DetachmentTags { scid, htlcs });
        self.context.outbox.push_durable(Output::Message { peer, message });
    }

    /// Pays each of `htlcs` whose tag names a paid incoming HTLC, and abandons those that nobody will pay for.
    /// The ledger ignores a late settle that it has applied before.
    pub(crate) fn pay_lost_detachments(&mut self, scid: Scid, htlcs: Vec<(Htlc, CircuitTag)>) {
        if !self.has_all_outgoing_records(scid) {
            return;
        }
        let mut abandoned_ids = Vec::new();
        for (htlc, tag) in htlcs.into_iter().take(MAX_PROOF_HTLC_COUNT) {
            if self.state.circuits.get_outgoing(HtlcKey { scid, id: htlc.id }).is_some() {
                continue;
            }
            let keys = &self.context.tag_keys;
            // After a payout or a rebuild, the payee has the tag of the add.
            let sources = [keys.read_detachment_source(tag, scid, &htlc), keys.read_source(tag, scid, &htlc)];
            // That tag does not show that the HTLC is unpaid.
            let payable_sources = if self.is_omitted_from_payout(scid, &htlc) { &sources[..] } else { &sources[..1] };
            let recovery = &mut self.state.recovery;
            if let Some(opening) = payable_sources.iter().find_map(|source| recovery.take_orphan_settle(*source, &htlc))
            {
                self.add_late_settle(scid, SettledHtlc::new(&htlc, opening));
            } else if self.rule_out_sources(scid, &htlc, &sources) {
                abandoned_ids.push(htlc.id);
            }
        }
        self.send_notice(scid, abandoned_ids);
    }
}
