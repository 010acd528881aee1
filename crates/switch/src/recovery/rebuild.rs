//! Carries out the rebuild of a channel that `rebuild_plan` has planned.

use sablewire_proto::{
    CircuitTag, HtlcId, Scid, Tick,
    onion::OnionPacket,
    proof::{Htlc, SettledHtlc},
    wire::Reestablish,
};

use crate::{
    Switch,
    accounting::Counter,
    forwarding::{HtlcKey, IncomingHtlc, NO_SOURCE, OutgoingHtlc, Placement, ReleaseDelay, Source, Successor},
    recovery::Rebuild,
    sending::{MAX_CLOCK_SKEW_MS, PaymentState},
};

impl Switch {
    /// Adopts the peer's state of a channel, if `rebuild` has one, before the session starts.
    pub(crate) fn rebuild_channel(&mut self, message: &Reestablish, rebuild: Option<Rebuild>) {
        let scid = message.scid;
        let side = self.state.links.get(scid).info().side;
        let [find_outgoing_tag, find_incoming_tag] = [side, side.opposite()].map(|payer| {
            move |id| {
                let index = message.evidence[payer.index()].proof.htlcs.binary_search_by_key(&id, |htlc| htlc.id);
                message.tags[payer.index()].get(index.ok()?).copied()
            }
        });
        let onions = self.recovery_session.peer_onions.remove(&scid).unwrap_or_default();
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
            self.record_lost_transfers(&channel);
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
    pub(crate) fn apply_settle(&mut self, scid: Scid, settle: SettledHtlc) {
        let key = HtlcKey { scid, id: settle.id };
        if self.state.circuits.get_incoming(key).is_some_and(|incoming| incoming.htlc == settle.to_htlc()) {
            self.credit_incoming(key, settle.opening);
            self.delete_incoming(key);
        } else {
            self.credit_orphan(scid, settle);
        }
    }

    pub(crate) fn collect_outgoing(
        &self,
        scid: Scid,
        is_selected: impl Fn(HtlcKey, &OutgoingHtlc) -> bool,
    ) -> Vec<Htlc> {
        let selected = self.state.circuits.list_outgoing(scid).filter(|(key, outgoing)| is_selected(*key, outgoing));
        selected.map(|(_, outgoing)| outgoing.htlc).collect()
    }

    /// Forgets those of `stored` that the lost period has removed, and adds the new ones of `adopted` as orphans.
    pub(crate) fn adopt_outgoing_htlcs(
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
    pub(crate) fn repeat_signed_settles(&mut self, scid: Scid, pending: &[Htlc]) {
        for settle in self.state.links.get(scid).settle_log().select_settles(pending) {
            self.adopt_outgoing_htlcs(scid, Vec::new(), &[settle.to_htlc()], |_| None);
            self.settle_outgoing(HtlcKey { scid, id: settle.id }, settle.opening);
        }
    }

    pub(crate) fn forget_outgoing(&mut self, key: HtlcKey) {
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
    pub(crate) fn remove_incoming_htlcs(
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
