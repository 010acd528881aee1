//! The end of a channel: the evidence of a dispute, the wait for its HTLCs, and the payout.

use std::collections::BTreeSet;

use sablewire_proto::{
    CircuitTag, LockHash, MAX_EXPIRY_TICKS, MAX_PROOF_HTLC_COUNT, Msat, NodeId, Scid, Side, Tick,
    graph::GraphUpdate,
    ledger::{ChannelStatus, CloseReason, PayoutAnswer, RecentUpdates},
    lock::LockKind,
    proof::{ChannelEvidence, DirectionEvidence, HashLock, Htlc, Proof},
};

use crate::{
    LedgerState, RuleSet,
    payout::{compute_payouts, find_claimable_htlcs, select_paid_proof},
    watchtowers::{create_empty_evidence, take_response_proof},
};

/// How often a channel whose dispute window has ended is checked for newly registered HTLCs.
const PAYOUT_RECHECK_TICKS: u64 = 16;

impl LedgerState {
    pub(crate) fn record_evidence(
        &mut self,
        author: &NodeId,
        scid: Scid,
        reason: CloseReason,
        evidence: &ChannelEvidence,
        recent_updates: &RecentUpdates,
        circuit_tags: &[CircuitTag],
    ) {
        let dispute_end = self.tick.saturating_add(self.parameters.dispute_window_ticks);
        let (channel, side) = self.get_checked_channel(author, scid);
        let mut tower_proof = None;
        if let ChannelStatus::Closing { has_submitted, .. } = &mut channel.status {
            if !std::mem::replace(&mut has_submitted[side.index()], true) {
                let submissions = self.disputes.get_mut(&scid);
                tower_proof =
                    submissions.and_then(|stored| take_response_proof(&mut stored[side.index()], side, evidence));
            }
            self.transaction_counts.dispute_response += 1;
        } else {
            let has_submitted = Side::BOTH.map(|submitter| submitter == side);
            channel.status = ChannelStatus::Closing { initiator: side, reason, dispute_end, has_submitted };
            self.transaction_counts.force_close += 1;
            self.payout_schedule.insert((dispute_end, scid));
            self.publish_graph_update(GraphUpdate::RemoveChannel(scid));
        }
        let create_initial = || Box::new([(); 2].map(|()| create_empty_evidence(scid)));
        let stored = &mut self.disputes.entry(scid).or_insert_with(create_initial)[side.index()];
        let get_sequence = |evidence: &ChannelEvidence| evidence[side.index()].sequence();
        let final_state = self.final_states.entry((scid, side)).or_default();
        if get_sequence(evidence) > get_sequence(stored) {
            final_state.recent_updates = recent_updates.clone();
        }
        let received = &evidence[side.opposite().index()];
        let (received_tags, sent_tags) = circuit_tags.split_at(received.proof.htlcs.len().min(circuit_tags.len()));
        // The author needs `sent_tags` if it loses its disk and the payee misses the dispute window.
        if !sent_tags.is_empty() && get_sequence(evidence) > get_sequence(stored) {
            let ids = evidence[side.index()].proof.htlcs.iter().map(|htlc| htlc.id);
            self.circuit_tags.entry((scid, side)).or_insert_with(|| ids.zip(sent_tags.iter().copied()).collect());
        }
        if !received_tags.is_empty() && received.sequence() > stored[side.opposite().index()].sequence() {
            let ids = received.proof.htlcs.iter().map(|htlc| htlc.id);
            self.circuit_tags.insert((scid, side.opposite()), ids.zip(received_tags.iter().copied()).collect());
        }
        *stored = merge_evidence(stored, evidence);
        let incoming = &stored[side.opposite().index()];
        final_state.released_ids = incoming.release.body.htlc_ids.clone();
        final_state.received_release_rank = stored[side.index()].release.body.rank();
        final_state.received_sequence = incoming.sequence();
        if let Some(proof) = tower_proof {
            stored[side.opposite().index()].proof = proof;
        }
    }

    /// Returns `None` unless the channel `scid` is closed and `node_id` is one of its ends.
    pub(crate) fn answer_payout_query(
        &self,
        node_id: &NodeId,
        scid: Scid,
        lock_hashes: &[LockHash],
    ) -> Option<PayoutAnswer> {
        let (channel, side) = self.find_own_channel(node_id, scid).ok()?;
        let ChannelStatus::Closed { .. } = channel.status else { return None };
        let paid_proofs = self.paid_proofs.get(&scid).map(|proofs| (**proofs).clone());
        let mut lock_hashes: BTreeSet<_> = lock_hashes.iter().take(2 * MAX_PROOF_HTLC_COUNT).copied().collect();
        for proof in paid_proofs.iter().flatten() {
            let paid_htlcs = proof.htlcs.iter().filter(|htlc| proof.paid_ids.binary_search(&htlc.id).is_ok());
            lock_hashes.extend(paid_htlcs.map(|htlc| htlc.lock.hash));
        }
        let peer_proof = paid_proofs.as_ref().map(|proofs| &proofs[side.opposite().index()]);
        let repeated = self.late_settles(*node_id).iter().filter(|settle| {
            let id = settle.htlc.id;
            settle.scid == scid
                && peer_proof.is_some_and(|proof| {
                    id >= proof.header.next_htlc_id || proof.htlcs.binary_search_by_key(&id, |htlc| htlc.id).is_ok()
                })
        });
        Some(PayoutAnswer {
            repeated_amount: repeated.map(|settle| settle.htlc.amount).fold(Msat::ZERO, Msat::saturating_add),
            scid,
            peer_state: self.final_states.get(&(scid, side.opposite())).cloned().unwrap_or_default(),
            paid_proofs,
            is_peer_stale: self.stale_submitters.contains(&(scid, side.opposite())),
            outgoing_tags: self.circuit_tags.get(&(scid, side)).cloned().unwrap_or_default(),
            registrations: lock_hashes.iter().filter_map(|lock_hash| self.get_registration(lock_hash)).collect(),
        })
    }

    /// Returns the owed HTLCs of `payer` with one of the plain `locks` that the evidence of their payee claims.
    pub(crate) fn list_claimed_htlcs(&self, payer: &NodeId, locks: &[HashLock]) -> Vec<(Scid, Htlc)> {
        let is_owed = |lock: &&HashLock| lock.hash.kind() == LockKind::Plain && self.is_registered_in_time(lock);
        let locks: BTreeSet<_> = locks.iter().filter(is_owed).map(|lock| (lock.hash, lock.expiry)).collect();
        let mut claimed_htlcs = Vec::new();
        for (&scid, submissions) in self.disputes.iter().take_while(|_| !locks.is_empty()) {
            if let Some(side) = self.channels[&scid].find_side(payer) {
                let htlcs = find_claimable_htlcs(submissions, &submissions[side.opposite().index()], side);
                let queried = htlcs.filter(|htlc| locks.contains(&(htlc.lock.hash, htlc.lock.expiry)));
                claimed_htlcs.extend(queried.map(|htlc| (scid, *htlc)));
            }
        }
        claimed_htlcs.truncate(MAX_PROOF_HTLC_COUNT);
        claimed_htlcs
    }

    /// Pays out a closing channel and returns its scid, or schedules another attempt while an HTLC is unresolved.
    pub(crate) fn settle_dispute(&mut self, scid: Scid, rule_set: RuleSet) -> Option<Scid> {
        let channel = &self.channels[&scid];
        let ChannelStatus::Closing { initiator, reason, dispute_end, has_submitted } = channel.status else {
            return None;
        };
        let is_stale = |side| self.stale_submitters.contains(&(scid, side));
        for payer in Side::BOTH {
            if is_stale(payer) && has_submitted[payer.opposite().index()] && !is_stale(payer.opposite()) {
                let submissions = self.disputes.get_mut(&scid).expect("the channel is closing");
                submissions[payer.index()][payer.index()].proof = Proof::initial(scid, payer);
            }
        }
        let submissions = &*self.disputes[&scid];
        let unresolved_htlcs = submissions
            .iter()
            .flat_map(|submission| Side::BOTH.map(|payer| find_claimable_htlcs(submissions, submission, payer)))
            .flatten()
            .filter(|htlc| !self.is_registered_in_time(&htlc.lock));
        // The bound stops a payer from locking the channel's funds with a self-signed HTLC that never expires.
        let resolution_tick = unresolved_htlcs
            .fold(Tick(0), |latest, htlc| latest.max(htlc.lock.deadline()))
            .min(dispute_end.saturating_add(MAX_EXPIRY_TICKS));
        if resolution_tick > self.tick {
            self.payout_schedule.insert((resolution_tick.min(self.tick.saturating_add(PAYOUT_RECHECK_TICKS)), scid));
            return None;
        }
        let payouts = compute_payouts(channel.compute_funding(), submissions, |lock| self.is_registered_in_time(lock));
        if rule_set != RuleSet::Format1 {
            let proofs = Side::BOTH
                .map(|payer| select_paid_proof(submissions, payer, |lock| self.is_registered_in_time(lock)).1);
            for proof in &proofs {
                if let Some(tags) = self.circuit_tags.get_mut(&(scid, proof.header.payer)) {
                    tags.retain(|(id, _)| {
                        proof.htlcs.binary_search_by_key(id, |htlc| htlc.id).is_ok()
                            && proof.paid_ids.binary_search(id).is_err()
                    });
                }
            }
            self.paid_proofs.insert(scid, Box::new(proofs));
        }
        self.close_channel(scid, initiator, reason, payouts, rule_set);
        Some(scid)
    }

    pub(crate) fn close_channel(
        &mut self,
        scid: Scid,
        initiator: Side,
        reason: CloseReason,
        payouts: [Msat; 2],
        rule_set: RuleSet,
    ) {
        let has_storage_fees = rule_set != RuleSet::Format1 && self.disputes.contains_key(&scid);
        let storage_fees = if has_storage_fees { self.compute_storage_fees(scid) } else { [Msat::ZERO; 2] };
        let channel = self.channels.get_mut(&scid).expect("the caller found the channel");
        let has_submitted =
            if let ChannelStatus::Closing { has_submitted, .. } = channel.status { has_submitted } else { [true; 2] };
        channel.status = ChannelStatus::Closed { initiator, reason, tick: self.tick, payouts, has_submitted };
        for ((node_id, payout), storage_fee) in channel.nodes.into_iter().zip(payouts).zip(storage_fees) {
            let account = self.accounts.entry(node_id).or_default();
            account.credit_limit -= channel.capacity();
            account.deposit(payout);
            account.charge_fee(storage_fee);
        }
        if has_submitted == [true; 2] || rule_set != RuleSet::Format4 {
            Side::BOTH.into_iter().for_each(|side| _ = self.stale_submitters.remove(&(scid, side)));
        }
        // A disputed channel left the graph when its dispute began.
        if self.disputes.remove(&scid).is_none() {
            self.publish_graph_update(GraphUpdate::RemoveChannel(scid));
        }
    }
}

/// Keeps the newer proof and the newer release of each direction, so that a replayed submission changes nothing.
pub fn merge_evidence(stored: &ChannelEvidence, submitted: &ChannelEvidence) -> ChannelEvidence {
    Side::BOTH.map(|payer| {
        let (stored, submitted) = (&stored[payer.index()], &submitted[payer.index()]);
        let is_proof_newer = submitted.sequence() > stored.sequence();
        let is_release_newer = submitted.release.body.is_newer_than(&stored.release.body);
        DirectionEvidence {
            proof: if is_proof_newer { submitted } else { stored }.proof.clone(),
            release: if is_release_newer { submitted } else { stored }.release.clone(),
        }
    })
}
