//! The checks after each durable write, message, alert and block.

use sablewire_ledger_core::Block;
use sablewire_proto::{
    CircuitTag, HtlcId, NodeId, Scid, Side,
    channel::Channel,
    ledger::{CloseReason, LedgerRequest, Operation},
    proof::{ChannelEvidence, ProofHeader, Release},
    wire::PeerMessage,
};
use sablewire_scenario::NodeIndex;
use sablewire_switch::Alert;

use super::{
    CheckResult, Checker, DirectionId, NodeRecord, PaymentId, RECONNECT_MARGIN_MS,
    claim_deadlines::compute_decision_tick,
    direction::{ERASED_ONION_ID, OnionId, get_onion_id, peel_next_onion_id, peel_payment_hash},
};
use crate::{Envelope, HostId, LEDGER, Payload, World};

impl Checker {
    /// Called when the state of `host` equals its disk: after a write and after recovery. It covers the channels whose
    /// peers have their sessions with that machine, or only those of `peer`.
    pub fn check_durable_state(&mut self, world: &World, host: HostId, peer: Option<NodeIndex>) -> CheckResult {
        let (node, Some(switch)) = (host.node, world.find_host_switch(host)) else { return Ok(()) };
        let directions = self.nodes[node as usize].outgoing_directions.iter().filter(|id| {
            let payee = self.directions[id].payee;
            world.is_serving(host, payee) && peer.is_none_or(|peer| peer == payee)
        });
        let channels: Vec<_> = directions.filter_map(|(scid, _)| switch.find_channel_state(*scid)).collect();
        for channel in &channels {
            self.record_outgoing_updates(world, host, channel)?;
            self.record_incoming_proof(node, channel)?;
        }
        for channel in channels {
            self.record_releases(world, node, channel)?;
            self.check_known_splices(world, node, channel)?;
            if self.is_reliable(channel.scid) && !self.directions[&(channel.scid, channel.side)].is_diverged {
                self.check_balances(switch, node, channel)?;
            }
        }
        Ok(())
    }

    fn record_outgoing_updates(&mut self, world: &World, host: HostId, channel: &Channel) -> CheckResult {
        let (node, switch) = (host.node, world.find_host_switch(host).expect("the node is running"));
        let (direction_id, header) = ((channel.scid, channel.side), &channel.outgoing.proof.header.body);
        let (has_lost_data, is_honest) = (self.has_lost_data(node), self.is_bound(node, channel.scid));
        let direction = &self.directions[&direction_id];
        let sequence = direction.get_sequence();
        // A cheater's switch goes back when it adopts a proof that the cheater forged. Any recorded proof must not.
        let is_forged = !is_honest && !direction.contains_header(header);
        // It also drops proofs that its payee lacks, if they spend what the cheater has withdrawn or a forgery has made it stale.
        let record = &self.nodes[node as usize];
        let is_dropped_by_cheater = record.is_cheater
            && (header.sequence >= direction.received_sequence || self.has_lost_data(direction.payee))
            && (record.overdrawn_scids.contains(&channel.scid)
                || record.stale_start_ms.is_some()
                || switch.get_info().is_stale);
        ensure!(
            has_lost_data || is_forged || is_dropped_by_cheater || header.sequence >= sequence,
            "durability",
            "node {node} went from proof {sequence} to {header:?}"
        );
        let updates = channel.unacknowledged_updates();
        // After a data loss, the same removals in another order lead to a recorded header again.
        let known_count = updates.iter().take_while(|update| direction.contains_update(update)).count();
        // A stale node that must answer a close cannot know that its final proof reuses a sequence.
        let was_diverged = std::mem::take(&mut self.get_direction_mut(direction_id).is_diverged);
        // A cheating payee can hide the proofs that the node has lost.
        let may_be_misled = has_lost_data && !self.is_reliable(channel.scid);
        // A resumed process signs until it notices that its connections are closed.
        let is_resumed = self.nodes[node as usize].is_memory_lost && self.nodes[node as usize].is_loss_hidden;
        let direction = self.get_direction_mut(direction_id);
        if has_lost_data && (header.sequence < sequence || !direction.contains_header(header)) {
            let sequences = channel.acknowledged_sequence() + 1..=header.sequence;
            for record in &mut direction.htlcs {
                record.is_acknowledgement_lost |=
                    record.removal_sequence.is_some_and(|sequence| sequences.contains(&sequence));
            }
        }
        // An acknowledgement is not durable, so a crash restores the diverged updates that precede a recorded `header`.
        let has_restored_diverged_updates = direction.contains_header(header)
            && updates
                .get(known_count)
                .is_some_and(|update| direction.diverged_headers.contains(&update.delta.header.body));
        let may_diverge = was_diverged
            || has_restored_diverged_updates
            || is_resumed
            || may_be_misled
            || (has_lost_data && self.requested_closes.contains(&channel.scid));
        for update in updates.range(known_count..) {
            let (direction, header) = (self.get_direction_mut(direction_id), update.delta.header.body);
            // A cheater's switch leaves the recorded history when it adopts a forged proof of a later or equal sequence.
            if !is_honest && !direction.is_extended_by(&update.delta) {
                break;
            }
            if may_diverge && header.sequence <= direction.received_sequence {
                direction.is_diverged = true;
                direction.diverged_headers =
                    updates.range(known_count..).map(|update| update.delta.header.body).collect();
                break;
            }
            if header.sequence <= direction.get_sequence() {
                ensure!(
                    has_lost_data && header.sequence > direction.received_sequence,
                    "one proof per sequence",
                    "node {node} signed a second {header:?}"
                );
                direction.fork_history(header.sequence - 1);
            }
            if may_be_misled && !direction.is_extended_by(&update.delta) {
                break;
            }
            direction.append_update(world, update)?;
            for id in update.delta.adds.iter().map(|add| add.htlc.id) {
                let record = &self.directions[&direction_id].htlcs[id.0 as usize];
                if self.nodes[node as usize].is_cheater && !self.inner_onions.contains(&record.onion_id) {
                    self.cheater_locks.insert(record.htlc.lock.hash);
                }
                let htlc_keys = self.htlcs_by_onion.entry(record.onion_id).or_default();
                ensure!(
                    htlc_keys.is_empty() || record.onion_id == ERASED_ONION_ID || has_lost_data || !is_honest,
                    "one forward per onion",
                    "node {node} sent the onion of {htlc_keys:?} again as HTLC {id}"
                );
                htlc_keys.retain(|key| *key != (direction_id, id));
                htlc_keys.push((direction_id, id));
                if record.next_onion_id.is_some() {
                    self.deadlines.insert((record.htlc.lock.expiry, direction_id, id));
                }
                if let Some(tick) = compute_decision_tick(world, record.htlc.lock) {
                    self.decision_ticks.insert((tick, direction_id, id));
                }
                if !self.inner_onions.contains(&record.onion_id)
                    && let Some(view) = record.payment_hash.and_then(|hash| switch.find_payment_by_hash(&hash))
                {
                    self.payments_by_onion.entry(record.onion_id).or_insert(PaymentId::new(node, &view));
                    self.record_action(node, view.payment_hash);
                }
            }
        }
        Ok(())
    }

    fn record_incoming_proof(&mut self, node: NodeIndex, channel: &Channel) -> CheckResult {
        let (scid, sequence) = (channel.scid, channel.incoming.proof.header.body.sequence);
        let (direction_id, has_lost_data) = ((scid, channel.side.opposite()), self.has_lost_data(node));
        // A restored disk can hold a proof that the payee's later disk and the payer have both lost.
        let direction = &self.directions[&direction_id];
        let is_unknown =
            sequence > direction.received_sequence || !direction.contains_header(&channel.incoming.proof.header.body);
        if direction.restored_release_ids.is_none() {
            let backup_ms = self.nodes[node as usize].lost_periods_ms.last().map_or(0, |period_ms| *period_ms.start());
            // A proof that causes no output can stay unsynced long after the payer's data loss.
            if is_unknown && self.has_lost_writes(direction.payer, 0..=backup_ms) {
                self.lost_scids.insert(scid);
            }
            for header in [&channel.outgoing.proof, &channel.incoming.proof].map(|proof| proof.header.body) {
                self.get_direction_mut((scid, header.payer)).record_surviving_proof(&header);
            }
        }
        let direction = self.get_direction_mut(direction_id);
        let previous_sequence = direction.received_sequence;
        ensure!(
            has_lost_data || sequence >= previous_sequence,
            "durability",
            "node {node} went from incoming proof {previous_sequence} to {sequence} on channel {scid}"
        );
        direction.select_received_history(&channel.incoming.proof.header.body);
        direction.received_sequence = sequence.max(previous_sequence);
        Ok(())
    }

    fn record_releases(&mut self, world: &World, node: NodeIndex, channel: &Channel) -> CheckResult {
        let stored_ids = &channel.incoming.release.body.htlc_ids;
        let direction = self.get_direction_mut((channel.scid, channel.side.opposite()));
        let restored_ids = direction.restored_release_ids.get_or_insert_with(|| stored_ids.clone());
        restored_ids.retain(|id| stored_ids.contains(id));
        let new_ids: Vec<_> = stored_ids.iter().copied().filter(|id| !restored_ids.contains(id)).collect();
        self.check_releases(world, node, channel, &new_ids)
    }

    /// Handles a `release` that became durable together with a later one.
    pub fn check_stored_release(&mut self, world: &World, host: HostId, release: &Release) -> CheckResult {
        let direction = &self.directions[&(release.scid, release.payer)];
        let channel = world.find_host_switch(host).and_then(|switch| switch.find_channel_state(release.scid));
        let Some(channel) = channel.filter(|_| world.is_serving(host, direction.payer)) else { return Ok(()) };
        let mut new_ids = release.htlc_ids.clone();
        new_ids.retain(|id| direction.restored_release_ids.as_ref().is_some_and(|ids| !ids.contains(id)));
        self.check_releases(world, host.node, channel, &new_ids)
    }

    fn check_releases(&mut self, world: &World, node: NodeIndex, channel: &Channel, ids: &[HtlcId]) -> CheckResult {
        let (scid, has_lost_data) = (channel.scid, self.has_lost_data(node));
        let direction_id = (scid, channel.side.opposite());
        let NodeRecord { is_loss_hidden, is_memory_lost, .. } = self.nodes[node as usize];
        for &id in ids {
            let record = self.get_direction_mut(direction_id).find_htlc_mut(id);
            let Some(record) = record.filter(|record| !record.is_released) else { continue };
            (record.is_released, record.released_at_tick) = (true, Some(world.get_ledger_state().tick()));
            (record.is_released_unknowingly, record.is_released_from_snapshot) =
                (is_loss_hidden, is_loss_hidden && is_memory_lost);
            // A cheater that loses its disk reuses ids outside the recorded history.
            let is_reused_id = channel.incoming.proof.find_htlc(id).is_some_and(|htlc| *htlc != record.htlc);
            let payer = self.directions[&direction_id].payer;
            if is_reused_id && !self.is_bound(payer, scid) && self.has_lost_data(payer) {
                continue;
            }
            for (outgoing, successor) in self.find_htlcs(self.find_unbacked_onion(world, direction_id, id)) {
                let may_be_misled = has_lost_data && !(self.is_reliable(scid) && self.is_reliable(outgoing.scid));
                let may_be_lost = has_lost_data && successor.add_sequence > outgoing.received_sequence;
                ensure!(
                    may_be_lost
                        || may_be_misled
                        || self.has_forgotten_forward(
                            node,
                            &self.directions[&direction_id].htlcs[id.0 as usize],
                            successor
                        )
                        || outgoing.is_omitted_from_payout(world, successor)
                        || !self.is_honest(node)
                        || !successor.is_payable(world),
                    "no early upstream failure",
                    "node {node} released HTLC {id} of channel {scid}, but must pay {:?} on channel {}",
                    successor.htlc,
                    outgoing.scid
                );
            }
        }
        Ok(())
    }

    /// Returns the onion of the successor that no incoming HTLC pays for after the release of `id`.
    fn find_unbacked_onion(&self, world: &World, direction_id: DirectionId, id: HtlcId) -> Option<OnionId> {
        let direction = &self.directions[&direction_id];
        let record = &direction.htlcs[id.0 as usize];
        if !self.may_repeat_onions(direction.payer) {
            return record.next_onion_id.filter(|_| !record.is_paid);
        }
        // Such a payer can send one onion in several HTLCs, and the payee may have forwarded any of them.
        let parallel_directions =
            self.directions.values().filter(|other| (other.payer, other.payee) == (direction.payer, direction.payee));
        let mut records = parallel_directions.flat_map(|other| other.htlcs.iter().map(move |record| (other, record)));
        let (_, original) = records.clone().find(|(_, other)| other.onion_id == record.sent_onion_id)?;
        let is_backed = records.any(|(other, copy)| {
            copy.sent_onion_id == record.sent_onion_id
                && copy.add_sequence <= other.received_sequence
                && copy.is_payable(world)
                && self.find_htlcs(original.next_onion_id).all(|(_, successor)| {
                    let (incoming, outgoing) = (copy.htlc, successor.htlc);
                    incoming.lock.hash == outgoing.lock.hash
                        && incoming.lock.expiry > outgoing.lock.expiry
                        && incoming.amount >= outgoing.amount
                })
        });
        original.next_onion_id.filter(|_| !is_backed)
    }

    fn check_balances(&self, switch: &sablewire_switch::Switch, node: NodeIndex, channel: &Channel) -> CheckResult {
        let mut expected = [0; 3];
        for (index, proof) in [&channel.outgoing.proof, &channel.incoming.proof].into_iter().enumerate() {
            let header = &proof.header.body;
            self.check_header_is_stored(header)?;
            let direction = &self.directions[&(header.scid, header.payer)];
            let in_flight =
                direction.find_lost_in_flight(header).unwrap_or_else(|| direction.proofs[header.sequence as usize].1);
            expected[index] += i128::from(direction.deposit.0) - i128::from((header.transferred + in_flight).0);
            expected[index] += super::splices::compute_net_splices(&channel.splices, header.payer);
            expected[1 - index] += i128::from(header.transferred.0);
            expected[2] += i128::from(in_flight.0);
        }
        let actual =
            [channel.local_balance(), channel.remote_balance(), channel.in_flight()].map(|sum| i128::from(sum.0));
        // Until its rebuild, a restored disk can lack the transfers that a withdrawal has taken out.
        let is_outdated = self.has_lost_data(node)
            && channel.splices.withdrawn.iter().any(|amount| amount.0 > 0)
            && expected.iter().any(|sum| *sum < 0)
            && (self.nodes[node as usize].is_loss_hidden
                || switch
                    .find_channel(channel.scid)
                    .is_some_and(|view| !view.is_confirmed || view.state != sablewire_api::ChannelState::Open));
        ensure!(
            actual == expected || (is_outdated && actual.iter().sum::<i128>() == expected.iter().sum()),
            "conservation",
            "node {node} splits channel {} into {actual:?}, expected {expected:?}",
            channel.scid
        );
        Ok(())
    }

    /// Checks that whatever a message shows or acknowledges is durable.
    pub fn check_sent_message(&mut self, world: &World, envelope: &Envelope) -> CheckResult {
        let source = envelope.source;
        match &envelope.payload {
            Payload::Request(_) if !self.is_honest(source) => Ok(()),
            Payload::Request(LedgerRequest::AcquireNode(acquisition))
                if envelope.source_host() != world.get_primary(source) =>
            {
                self.copy_instance_ids.push(acquisition.instance_id);
                Ok(())
            }
            // The peer has its sessions with the node's other machine.
            Payload::Peer(_) if !world.is_serving(envelope.source_host(), envelope.target) => Ok(()),
            Payload::Peer(message @ (PeerMessage::Update(_) | PeerMessage::Reestablish(_)))
                if !self.is_bound(source, message.scid()) =>
            {
                Ok(())
            }
            Payload::Peer(PeerMessage::Update(update)) => self.check_header_is_stored(&update.delta.header.body),
            Payload::Peer(PeerMessage::Release { release, .. }) => {
                self.check_sent_release(world, envelope.source_host(), &release.body)
            }
            Payload::Peer(PeerMessage::Reestablish(message)) => {
                self.check_fence(source, envelope.target)?;
                for side in Side::BOTH {
                    let direction = self.get_direction_mut((message.scid, side));
                    direction.is_payee_session_from_snapshot &= direction.payee != source;
                }
                self.check_sent_evidence(world, envelope.source_host(), &message.evidence)
            }
            &Payload::Peer(PeerMessage::Fulfill { scid, id, .. }) => {
                let payer =
                    if self.directions[&(scid, Side::First)].payee == source { Side::First } else { Side::Second };
                let direction = self.get_direction_mut((scid, payer));
                let received_sequence = direction.received_sequence;
                let record = direction.find_htlc_mut(id).filter(|record| record.add_sequence <= received_sequence);
                let received_hash = record
                    .as_ref()
                    .filter(|record| record.next_onion_id.is_none())
                    .and_then(|record| record.payment_hash);
                let is_stored = record.map(|record| record.is_fulfilled = true).is_some();
                received_hash.into_iter().for_each(|payment_hash| self.record_action(source, payment_hash));
                ensure!(
                    is_stored || !self.is_bound(envelope.target, scid),
                    "durable before sent",
                    "node {source} fulfilled unsaved HTLC {id} of channel {scid}"
                );
                Ok(())
            }
            Payload::Request(LedgerRequest::Submit(transaction)) => match &transaction.body.operation {
                Operation::ForceClose { evidence, .. } => {
                    self.check_sent_evidence(world, envelope.source_host(), evidence)
                }
                Operation::RegisterPreimages(claims) => {
                    let (record, hashes) = (
                        &mut self.nodes[source as usize],
                        claims.iter().map(|claim| claim.opening.compute_lock_hash()),
                    );
                    self.claimed_locks.extend(hashes.clone());
                    record.unknowingly_claimed_locks.extend(hashes.filter(|_| record.is_loss_hidden));
                    Ok(())
                }
                &Operation::SettleLate(settle) => {
                    self.submitted_settles.push((source, settle));
                    Ok(())
                }
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }

    /// Called before a cheater can drop the message, which it may send later.
    pub fn record_inner_onions(&mut self, world: &World, envelope: &Envelope) {
        let Payload::Peer(PeerMessage::Update(update)) = &envelope.payload else { return };
        for (add, routing) in update.delta.adds.iter().zip(&update.routing) {
            if add.htlc.lock.hash.is_part() {
                self.sent_parts.push((update.delta.header.body.scid, add.htlc));
            }
            if let Some(onion_id) = peel_next_onion_id(world, envelope.target, &add.htlc, &routing.onion) {
                self.inner_onions.insert(onion_id);
            } else if let Some((payment_hash, false)) =
                peel_payment_hash(world, envelope.target, &add.htlc, &routing.onion)
            {
                let hops = self.sent_last_hops.entry((envelope.target, payment_hash)).or_default();
                hops.push((update.delta.header.body.scid, add.htlc));
            }
        }
    }

    /// Called after a cheater has changed the message.
    pub fn record_sent_onions(&mut self, envelope: &Envelope) {
        let Payload::Peer(PeerMessage::Update(update)) = &envelope.payload else { return };
        let header = &update.delta.header.body;
        let direction = self.get_direction_mut((header.scid, header.payer));
        if header.sequence > direction.received_sequence && direction.contains_header(header) {
            for ((add, routing), tag) in update.delta.adds.iter().zip(&update.routing).zip(&update.tags) {
                let record = &mut direction.htlcs[add.htlc.id.0 as usize];
                record.sent_onion_id = get_onion_id(&routing.onion);
                record.is_carrier |= *tag == CircuitTag::CARRIER;
            }
        }
    }

    /// Records the restored ids of `release` first. They are on the disk, and no checked `Reestablish` need have shown them.
    fn check_sent_release(&mut self, world: &World, host: HostId, release: &Release) -> CheckResult {
        if let Some(channel) = world.find_host_switch(host).and_then(|switch| switch.find_channel_state(release.scid)) {
            let direction = &self.directions[&(release.scid, release.payer)];
            let mut restored_ids = direction.restored_release_ids.clone().unwrap_or_default();
            restored_ids.retain(|id| release.contains(*id));
            self.check_releases(world, host.node, channel, &restored_ids)?;
        }
        self.check_release_is_stored(release)
    }

    fn check_sent_evidence(&mut self, world: &World, host: HostId, evidence: &ChannelEvidence) -> CheckResult {
        let scid = evidence[0].proof.header.body.scid;
        let channel = world.find_host_switch(host).and_then(|switch| switch.find_channel_state(scid));
        let channel = channel.expect("the sender of evidence has its channel");
        let incoming = &self.directions[&(scid, channel.side.opposite())];
        if !self.is_bound(host.node, scid) || !world.is_serving(host, incoming.payer) {
            return Ok(());
        }
        let mut restored_ids = incoming.restored_release_ids.clone().unwrap_or_default();
        restored_ids.retain(|id| evidence[channel.side.opposite().index()].release.body.contains(*id));
        self.check_releases(world, host.node, channel, &restored_ids)?;
        self.check_evidence_is_stored(host.node, evidence)
    }

    fn check_evidence_is_stored(&self, node: NodeIndex, evidence: &ChannelEvidence) -> CheckResult {
        evidence.iter().try_for_each(|direction| {
            let header = &direction.proof.header.body;
            let history = &self.directions[&(header.scid, header.payer)];
            if history.payer != node {
                self.check_release_is_stored(&direction.release.body)
            } else if history.diverged_headers.contains(header) {
                // Evidence that was signed before a rebuild is sent after it if both happen in one cycle.
                Ok(())
            } else {
                self.check_header_is_stored(header)
            }
        })
    }

    fn check_header_is_stored(&self, header: &ProofHeader) -> CheckResult {
        let direction = &self.directions[&(header.scid, header.payer)];
        ensure!(
            direction.contains_header(header)
                // A copy of the payee's unsynced write can hold a proof that its restored payer has dropped since.
                || (self.has_lost_data(direction.payee) && direction.find_lost_in_flight(header).is_some())
                || (self.has_lost_data(direction.payer) && !self.is_bound(direction.payee, header.scid))
                || (direction.is_diverged && direction.diverged_headers.contains(header)),
            "durable before sent",
            "node {} has not stored {header:?}",
            direction.payer
        );
        Ok(())
    }

    fn check_release_is_stored(&self, release: &Release) -> CheckResult {
        let direction = &self.directions[&(release.scid, release.payer)];
        let mut records = release.htlc_ids.iter().filter_map(|id| direction.htlcs.get(id.0 as usize));
        ensure!(
            release.sequence <= direction.received_sequence && records.all(|record| record.is_released),
            "durable before sent",
            "node {} has not stored {release:?}",
            direction.payee
        );
        Ok(())
    }

    pub fn record_block(&mut self, block: &Block, node_indices: &foldhash::HashMap<NodeId, NodeIndex>) {
        for grant in block.grants.iter().filter(|grant| self.copy_instance_ids.contains(&grant.body.instance_id)) {
            let record = &mut self.nodes[node_indices[&grant.body.node_id] as usize];
            (record.was_copy_granted, record.has_unreported_grant) = (true, true);
            record.loss_count += 1;
        }
        for transaction in &block.transactions {
            match &transaction.operation {
                Operation::SettleLateInChannel { opening, .. } => {
                    _ = self.used_carrier_locks.insert(opening.compute_lock_hash())
                }
                Operation::RegisterPreimages(claims) if !self.is_honest(node_indices[&transaction.author]) => {
                    self.cheater_locks.extend(claims.iter().map(|claim| claim.opening.compute_lock_hash()));
                }
                Operation::WatchtowerResponse { scid, evidence } => {
                    let direction = self.get_direction_mut((*scid, evidence.proof.header.body.payer));
                    direction.watchtower_proof = Some(evidence.proof.clone());
                }
                _ => {}
            }
            let Operation::ForceClose { scid, evidence, recent_updates, is_stale, .. } = &transaction.operation else {
                continue;
            };
            for (side, evidence) in Side::BOTH.into_iter().zip(evidence.iter()) {
                let direction = self.get_direction_mut((*scid, side));
                direction.submitted_evidence.push(evidence.clone());
                if direction.payer == node_indices[&transaction.author] {
                    direction.submitted_updates.push(recent_updates.clone());
                }
                direction.submitters.push((node_indices[&transaction.author], *is_stale));
            }
        }
    }

    /// Checks that a forwarder that suffered no fault has answered each HTLC that expires now.
    pub fn check_deadlines(&mut self, world: &World) -> CheckResult {
        self.record_missed_grants(world);
        self.check_claim_deadlines(world)?;
        while let Some(&(expiry, direction_id, id)) = self.deadlines.first()
            && expiry <= world.get_ledger_state().tick()
        {
            self.deadlines.pop_first();
            let direction = &self.directions[&direction_id];
            let (scid, payee) = (direction.scid, direction.payee);
            let record = direction.htlcs.get(id.0 as usize).filter(|record| record.htlc.lock.expiry == expiry);
            // After a data loss, the id and the expiry can belong to another HTLC, which may end at the payee.
            let Some(record) = record.filter(|record| record.next_onion_id.is_some()) else { continue };
            // The connections must have been stable before the add, and the add must precede the deadline.
            let start_ms = record.added_at_ms.saturating_sub(RECONNECT_MARGIN_MS);
            let is_exempt = !self.is_reliable(scid)
                || self.has_lost_data(payee)
                || self.has_long_outage
                || self.delayed_rebuild_scids.contains(&scid)
                || self.requested_closes.contains(&scid)
                || world.now_ms() < record.added_at_ms + RECONNECT_MARGIN_MS
                || [direction.payer, LEDGER].iter().any(|host| !world.is_stable_since(payee, *host, start_ms));
            let is_removed_early = self.is_removed_before_answer_was_due(world, record);
            ensure!(
                is_exempt || is_removed_early || record.is_fulfilled || record.is_released || record.is_paid,
                "timely resolution",
                "node {payee} has not answered {:?} on channel {scid}",
                record.htlc
            );
        }
        Ok(())
    }

    /// Returns whether `node` knows of a data loss, and lacks a proof that it has received on the open channel `scid`.
    fn is_knowingly_behind(&self, world: &World, node: NodeIndex, scid: Scid) -> bool {
        let channel = world.find_switch(node).and_then(|switch| switch.find_channel_state(scid));
        let is_behind = |channel: &Channel| {
            let direction = &self.directions[&(scid, channel.side.opposite())];
            direction.submitted_evidence.is_empty() && channel.incoming.sequence() < direction.received_sequence
        };
        !self.nodes[node as usize].is_loss_hidden && channel.is_some_and(is_behind)
    }

    pub fn check_alert(&mut self, world: &World, node: NodeIndex, alert: &Alert) -> CheckResult {
        let is_justified = match alert {
            Alert::StaleDisk { .. } => {
                let record = &mut self.nodes[node as usize];
                record.is_loss_hidden &= record.has_resumed_stale;
                record.stale_start_ms = Some(record.started_at_ms);
                if std::mem::take(&mut record.has_unreported_grant) {
                    record.lost_periods_ms.push(world.now_ms()..=world.now_ms());
                }
                self.has_lost_data(node) || !self.is_honest(node)
            }
            Alert::DataLoss { .. } => self.has_lost_data(node) || !self.is_honest(node),
            Alert::UnprovenDataLoss { scid } => self.has_lost_data(node) || !self.is_reliable(*scid),
            Alert::ProtocolViolation { scid, .. } => !self.is_reliable(*scid),
            Alert::ForceClose { scid, reason } => {
                // For the peer, a delayed rebuild is an outage.
                if *reason == CloseReason::SettleOverdue && self.is_rebuild_delayed(world, *scid) {
                    self.delayed_rebuild_scids.insert(*scid);
                }
                !self.is_reliable(*scid)
                    || (*reason == CloseReason::OperatorRequest && self.requested_closes.contains(scid))
                    || (*reason == CloseReason::SettleOverdue
                        && (self.has_long_outage || self.delayed_rebuild_scids.contains(scid))
                        && !self.is_knowingly_behind(world, node, *scid))
            }
            Alert::RefillFailed { amount, .. } => {
                self.nodes[node as usize].failed_refill_amounts.push(*amount);
                true
            }
            Alert::TransactionRejected { .. } => true,
        };
        ensure!(is_justified, "no unjustified close or alert", "node {node} reports that {alert}");
        Ok(())
    }
}
