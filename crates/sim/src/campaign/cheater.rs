//! Cheating peers. A cheater runs the real switch, and an interceptor drops, changes and adds to what it sends.

use std::{collections::BTreeMap, ops::Range};

use rand::{Rng, seq::IndexedRandom};
use sablewire_api::{InvoiceRequest, PaymentOptions};
use sablewire_proto::{
    HtlcId, LockHash, MAX_AMOUNT, Msat, PaymentHash, Preimage, Scid, Side, Tick,
    channel::Channel,
    crypto::Signable,
    ledger::{Claim, CloseReason, LedgerEvent, LedgerRequest, Operation, RecentUpdates, Transaction},
    lock::Opening,
    onion::OnionPacket,
    proof::{ChannelEvidence, DirectionEvidence, Htlc, SettledHtlc, Signed},
    wire::{PeerMessage, Removal, RemovalKind, Update},
};
use sablewire_scenario::{FaultAction, NodeIndex};

use super::{choose_value, workload::list_swap_preimages};
use crate::{Envelope, LEDGER, Payload, World};

const SPAM_TRANSACTION_COUNT: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cheat {
    /// Force-closes with a mix of old proofs and releases.
    CloseWithOldProofs,
    /// Follows a proof with a different one under the same sequence.
    SignConflictingProof,
    /// Follows a release with one that omits an id.
    RetractRelease,
    /// Releases HTLCs, registers their preimages, and closes without the release.
    ClaimAfterFail,
    /// Signs a proof that removes its pending HTLCs unpaid.
    ExpireEarly,
    /// Sends no proof that settles an HTLC, and no dispute response.
    WithholdSettle,
    /// Sends no fulfill, and registers each preimage around the last tick before its expiry.
    RegisterAtLastTick,
    /// Force-closes, and keeps using the channel as if it were open.
    SettleAfterClose,
    /// Sends the onion of an earlier add in a new one.
    ReplayOnion,
    /// Floods the ledger with transactions, and then closes with old proofs.
    FillBlocks,
    /// Claims on reconnection that the peer has lost a proof, which removed the pending HTLCs unpaid.
    FeignPeerDataLoss,
    /// Drops messages, repeats old ones, sends false acknowledgements and shutdowns, and finally force-closes.
    DropAndRepeatMessages,
}

impl Cheat {
    pub const ALL: [Self; 12] = [
        Self::CloseWithOldProofs,
        Self::SignConflictingProof,
        Self::RetractRelease,
        Self::ClaimAfterFail,
        Self::ExpireEarly,
        Self::WithholdSettle,
        Self::RegisterAtLastTick,
        Self::SettleAfterClose,
        Self::ReplayOnion,
        Self::FillBlocks,
        Self::FeignPeerDataLoss,
        Self::DropAndRepeatMessages,
    ];
}

struct Cheater {
    node: NodeIndex,
    cheat: Cheat,
    is_abusing_splices: bool,
    period_ms: Range<u64>,
    /// The states that each channel has had.
    evidence_history: BTreeMap<Scid, Vec<ChannelEvidence>>,
    closed_scids: Vec<Scid>,
    sent_messages: Vec<PeerMessage>,
    recorded_onions: BTreeMap<(NodeIndex, LockHash), OnionPacket>,
}

/// Makes `node` cheat at each opportunity during `period_ms`. It withholds settles beyond the end of that period.
pub fn install_cheater(
    world: &mut World,
    node: NodeIndex,
    cheat: Cheat,
    is_abusing_splices: bool,
    mut period_ms: Range<u64>,
) {
    world.mark_cheater(node);
    // The restart makes the cheater's switch repeat what was dropped, so that it drains too.
    world.schedule_action(period_ms.end - world.now_ms(), move |world| world.inject_fault(node, FaultAction::Kill, 0));
    if cheat == Cheat::WithholdSettle {
        period_ms.end += 2 * world.config.switch.get_detach_ticks() * world.config.ledger.tick_ms;
        world.schedule_action(period_ms.end - world.now_ms(), move |world| {
            world.inject_fault(node, FaultAction::Kill, 0)
        });
    }
    let (evidence_history, closed_scids, recorded_onions, sent_messages) = Default::default();
    let mut cheater = Cheater {
        node,
        cheat,
        is_abusing_splices,
        period_ms,
        evidence_history,
        closed_scids,
        recorded_onions,
        sent_messages,
    };
    world.set_interceptor(move |world, envelope| cheater.intercept_envelope(world, envelope));
}

fn sign_value<T: Signable>(world: &World, node: NodeIndex, body: T) -> Signed<T> {
    Signed::new(body, &world.get_keyring(node), &world.network_id)
}

/// Submits a transaction in the name of `node`, without its switch's knowledge.
pub fn submit_operation(world: &mut World, node: NodeIndex, operation: Operation) {
    let transaction = Transaction { author: world.plan.node_ids[node as usize], nonce: world.rng.random(), operation };
    let request = LedgerRequest::Submit(Box::new(sign_value(world, node, transaction)));
    world.inject_payload(node, LEDGER, Payload::Request(request));
}

pub fn submit_force_close(world: &mut World, node: NodeIndex, evidence: ChannelEvidence) {
    let (scid, reason) = (evidence[0].proof.header.body.scid, CloseReason::OperatorRequest);
    // The cheater claims to have settled each HTLC whose preimage is public, and to have paid the largest upfront fee.
    let htlcs = evidence.iter().flat_map(|direction| &direction.proof.htlcs);
    let settles = htlcs.filter_map(|htlc| {
        let registration = world.get_ledger_state().get_registration(&htlc.lock.hash)?;
        Some(SettledHtlc::new(htlc, registration.opening))
    });
    let upfront_fees = vec![(HtlcId(u64::MAX), Msat(u64::MAX)); 2];
    let recent_updates = RecentUpdates { acknowledged_sequence: u64::MAX, settles: settles.collect(), upfront_fees };
    submit_operation(
        world,
        node,
        Operation::ForceClose {
            scid,
            reason,
            evidence: Box::new(evidence),
            recent_updates,
            circuit_tags: Vec::new(),
            is_stale: false,
        },
    );
}

pub fn register_preimages(world: &mut World, node: NodeIndex, preimages: impl IntoIterator<Item = Preimage>) {
    register_openings(world, node, preimages.into_iter().map(Opening::plain));
}

pub fn register_openings(world: &mut World, node: NodeIndex, openings: impl IntoIterator<Item = Opening>) {
    let claims = openings.into_iter().map(|opening| Claim { opening, deadline: Tick(u64::MAX) });
    submit_operation(world, node, Operation::RegisterPreimages(claims.collect()));
}

/// Returns a signed update from `node` that removes every outgoing HTLC of `channel` as `kind`.
pub fn forge_removal(world: &World, node: NodeIndex, channel: &Channel, kind: RemovalKind) -> Update {
    let removals = channel.outgoing.proof.htlcs.iter().map(|htlc| Removal { id: htlc.id, kind }).collect();
    let mut delta = channel.build_delta(removals, Vec::new());
    delta.header = sign_value(world, node, delta.header.body);
    Update { delta, routing: Vec::new(), statements: Vec::new(), tags: Vec::new() }
}

impl Cheater {
    fn intercept_envelope(&mut self, world: &mut World, envelope: &mut Envelope) -> bool {
        let cheat = self.period_ms.contains(&world.now_ms()).then_some(self.cheat);
        if self.is_abusing_splices && cheat.is_some() && world.now_ms() < super::FAULT_END_MS {
            let (is_delivered, abused_scid) = super::splices::abuse_splices(world, self.node, envelope);
            // The cheater's own switch cannot continue from an overdrawn proof.
            if let Some(scid) = abused_scid {
                let (node, delay_ms) = (self.node, self.period_ms.end - world.now_ms() + 1000);
                world.schedule_action(delay_ms, move |world| world.close_channel(node, scid, true));
            }
            if !is_delivered {
                return false;
            }
        }
        match &mut envelope.payload {
            Payload::Event(LedgerEvent::Channels(_)) => {
                envelope.target != self.node || cheat != Some(Cheat::SettleAfterClose)
            }
            _ if envelope.source != self.node => true,
            Payload::Request(LedgerRequest::Submit(transaction)) => !matches!(
                (cheat, &transaction.body.operation),
                (Some(Cheat::WithholdSettle | Cheat::ExpireEarly), Operation::ForceClose { .. })
                    | (Some(Cheat::RegisterAtLastTick), Operation::RegisterPreimages(_))
            ),
            Payload::Peer(message) => {
                let channel = world.find_switch(self.node).and_then(|switch| switch.find_channel_state(message.scid()));
                let channel = channel.expect("the sender of a message has its channel").clone();
                let evidence = channel.sign_evidence(&world.get_keyring(self.node), &world.network_id);
                let initial_evidence = Side::BOTH.map(|payer| DirectionEvidence::initial(channel.scid, payer));
                self.evidence_history.entry(channel.scid).or_insert_with(|| vec![initial_evidence]).push(evidence);
                cheat.is_none() || self.intercept_message(world, envelope.target, channel, message)
            }
            _ => true,
        }
    }

    fn intercept_message(
        &mut self,
        world: &mut World,
        peer: NodeIndex,
        mut channel: Channel,
        message: &mut PeerMessage,
    ) -> bool {
        let node = self.node;
        let send_next = |world: &mut World, forged_message| {
            world.schedule_action(0, move |world| world.inject_payload(node, peer, Payload::Peer(forged_message)));
        };
        match (self.cheat, message) {
            (Cheat::CloseWithOldProofs | Cheat::SettleAfterClose | Cheat::FillBlocks, _) => {
                self.close_with_old_evidence(world, &channel)
            }
            (Cheat::ClaimAfterFail, PeerMessage::Release { .. }) if !self.closed_scids.contains(&channel.scid) => {
                register_preimages(world, node, list_swap_preimages());
                self.close_with_old_evidence(world, &channel);
            }
            (Cheat::SignConflictingProof, PeerMessage::Update(update)) => {
                let mut update = update.clone();
                update.delta.header.body.transferred.0 ^= 1;
                update.delta.header = sign_value(world, node, update.delta.header.body);
                send_next(world, PeerMessage::Update(update));
            }
            (Cheat::RetractRelease, PeerMessage::Release { release, .. }) => {
                let mut release = release.body.clone();
                release.htlc_ids.pop();
                let release = sign_value(world, node, release);
                send_next(world, PeerMessage::Release { release, failures: Vec::new() });
                register_preimages(world, node, list_swap_preimages());
                self.close_with_old_evidence(world, &channel);
            }
            (Cheat::ExpireEarly, PeerMessage::Update(_)) if !channel.outgoing.proof.htlcs.is_empty() => {
                let kind =
                    choose_value(&mut world.rng, &[RemovalKind::Expired, RemovalKind::Released, RemovalKind::Detached]);
                let update = forge_removal(world, node, &channel, kind);
                send_next(world, PeerMessage::Update(Box::new(update)));
            }
            (Cheat::WithholdSettle, PeerMessage::Update(update)) => {
                return !update.delta.removals.iter().any(|removal| removal.kind.opening().is_some());
            }
            (Cheat::RegisterAtLastTick, &mut PeerMessage::Fulfill { id, opening, .. }) => {
                let deadline = channel.incoming.proof.find_htlc(id).map_or(Tick(0), |htlc| htlc.lock.deadline());
                let tick_count =
                    deadline.ticks_since(world.get_ledger_state().tick()).saturating_sub(world.rng.random_range(1..=3));
                world.schedule_action(tick_count * world.config.ledger.tick_ms, move |world| {
                    register_openings(world, node, [opening])
                });
                return false;
            }
            (Cheat::DropAndRepeatMessages, message) => {
                let extra_message = self.choose_extra_message(world, message);
                send_next(world, extra_message);
                return world.rng.random_bool(0.9);
            }
            (Cheat::ReplayOnion, PeerMessage::Update(update)) => self.replay_onions(world, peer, update),
            (Cheat::FeignPeerDataLoss, PeerMessage::Update(_)) if !self.closed_scids.contains(&channel.scid) => {
                let delay_ms = world.rng.random_range(0..200);
                world.schedule_action(delay_ms, move |world| world.partition_hosts(node, peer, 0));
            }
            (Cheat::FeignPeerDataLoss, PeerMessage::Reestablish(message)) => {
                channel.apply_outgoing_update(forge_removal(world, node, &channel, RemovalKind::Released));
                message.evidence = channel.sign_evidence(&world.get_keyring(node), &world.network_id);
                message.acknowledged_sequence = channel.outgoing.proof.header.body.sequence;
                // The cheater's own switch cannot continue from the forged proof.
                self.close_after_period(world, channel.scid);
                let evidence = message.evidence.clone();
                world.schedule_action(1000, move |world| submit_force_close(world, node, evidence));
            }
            _ => {}
        }
        true
    }

    fn choose_extra_message(&mut self, world: &mut World, message: &PeerMessage) -> PeerMessage {
        let scid = message.scid();
        self.close_after_period(world, scid);
        self.sent_messages.push(message.clone());
        match world.rng.random_range(0..20) {
            0 => PeerMessage::Shutdown { scid },
            1..4 => PeerMessage::Ack { scid, sequence: u64::MAX },
            _ => self.sent_messages.choose(&mut world.rng).unwrap_or(message).clone(),
        }
    }

    fn close_after_period(&mut self, world: &mut World, scid: Scid) {
        let (node, delay_ms) = (self.node, self.period_ms.end - world.now_ms() + 1000);
        self.closed_scids.push(scid);
        world.schedule_action(delay_ms, move |world| world.close_channel(node, scid, true));
    }

    /// Closes with an old own proof, a recent proof of the peer, and no own release.
    fn close_with_old_evidence(&mut self, world: &mut World, channel: &Channel) {
        let (node, scid, side) = (self.node, channel.scid, channel.side);
        if self.closed_scids.contains(&scid) {
            return;
        }
        if self.cheat == Cheat::FillBlocks && self.closed_scids.is_empty() {
            for _ in 0..SPAM_TRANSACTION_COUNT {
                let preimage = Preimage(world.rng.random());
                register_preimages(world, node, [preimage]);
                submit_operation(world, node, Operation::AnnounceNode(world.plan.genesis.nodes[node as usize].clone()));
            }
        }
        self.closed_scids.push(scid);
        let history = &self.evidence_history[&scid];
        let mut evidence = Side::BOTH.map(|payer| {
            let candidate_count = choose_value(&mut world.rng, &[1, 3, history.len()]).min(history.len());
            let candidates = &history[history.len() - candidate_count..];
            candidates.choose(&mut world.rng).expect("the history is not empty")[payer.index()].clone()
        });
        evidence[side.opposite().index()].release = DirectionEvidence::initial(scid, side.opposite()).release;
        submit_force_close(world, node, evidence);
    }

    /// Records each new onion and starts an own payment with its hash, in whose add it then substitutes that onion.
    fn replay_onions(&mut self, world: &mut World, peer: NodeIndex, update: &mut Update) {
        for (add, routing) in update.delta.adds.iter().zip(&mut update.routing) {
            let (node, htlc) = (self.node, add.htlc);
            let recorded_onion = self.recorded_onions.entry((peer, htlc.lock.hash)).or_insert_with(|| {
                let delay_ms = super::faults::sample_delay_ms(world, &[50, 300, 1500]);
                world.schedule_action(delay_ms, move |world| send_payment_for_replay(world, node, peer, htlc));
                routing.onion.clone()
            });
            routing.onion = recorded_onion.clone();
        }
    }
}

/// Makes `node` send `peer` an add with the hash of `htlc`, and an amount, an expiry and an upfront fee that cover it.
fn send_payment_for_replay(world: &mut World, node: NodeIndex, peer: NodeIndex, htlc: Htlc) {
    let neighbor = world.list_neighbors(peer).iter().find(|host| ![node, LEDGER].contains(host));
    let detour = neighbor.into_iter().flat_map(|neighbor| [peer, *neighbor].repeat(2));
    let route = detour.chain([peer, node]).map(|index| world.plan.node_ids[index as usize]).collect();
    let payment_hash = PaymentHash(htlc.lock.hash.0);
    let options = PaymentOptions {
        fee_limit_msat: Some(MAX_AMOUNT),
        expiry_tick: Some(htlc.lock.expiry),
        route: Some(route),
        ..PaymentOptions::default()
    };
    let result = world.execute_command(node, |switch| {
        // The invoice grants the reservation without which the node sends no plain lock.
        let request = InvoiceRequest {
            amount_msat: htlc.amount + Msat(1),
            payment_hash: Some(payment_hash),
            ..InvoiceRequest::default()
        };
        let invoice = switch.create_invoice(request)?.invoice;
        switch.send_payment(invoice.clone(), options.clone()).map(|_| invoice)
    });
    // If the detour fails its reservation, the replay never leaves. This route lacks only the upfront fee.
    if let Some(Ok(invoice)) = result {
        let route = [peer, node].map(|index| world.plan.node_ids[index as usize]).into();
        world.schedule_action(300, move |world| {
            world.execute_command(node, |switch| {
                switch.send_payment(invoice, PaymentOptions { route: Some(route), ..options })
            });
        });
    }
}
