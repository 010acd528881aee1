//! The history of one direction of a channel.

use std::collections::BTreeSet;

use sablewire_proto::{
    HtlcId, MAX_SLOT_COUNT, Msat, PaymentHash, Scid, Side, Tick,
    graph::ChannelPolicy,
    ledger::{ChannelStatus, RecentUpdates},
    onion::{HopPayload, OnionPacket},
    proof::{DirectionEvidence, Htlc, Proof, ProofHeader, hash_htlcs},
    wire::{ProofDelta, RemovalKind, Update},
};
use sablewire_scenario::{Channel, NodeIndex};

use super::{
    CheckResult,
    claim_deadlines::decode_deadline,
    prepayments::{VoucherTerms, peel_voucher_terms},
};
use crate::World;

/// An onion's MAC, which is unique to one hop of one attempt.
pub type OnionId = [u8; 16];
/// That of a carrier, and of an undelivered add of a stale node.
pub const ERASED_ONION_ID: OnionId = [0; 16];

pub fn get_onion_id(packet: &OnionPacket) -> OnionId {
    std::array::from_fn(|index| packet.0[size_of::<sablewire_proto::OnionKey>() + index])
}

/// Returns the onion that `packet` asks `payee` to forward.
pub fn peel_next_onion_id(world: &World, payee: NodeIndex, htlc: &Htlc, packet: &OnionPacket) -> Option<OnionId> {
    let peeled = packet.peel(&world.get_keyring(payee), &htlc.lock.hash)?;
    matches!(peeled.payload, HopPayload::Forward { .. }).then(|| get_onion_id(&peeled.next_packet))
}

fn peel_next_scid(world: &World, payee: NodeIndex, htlc: &Htlc, packet: &OnionPacket) -> Option<Scid> {
    let HopPayload::Forward { scid, .. } = packet.peel(&world.get_keyring(payee), &htlc.lock.hash)?.payload else {
        return None;
    };
    world.get_ledger_state().get_channel(scid).map(|channel| channel.scid)
}

/// Returns the hash of the invoice at the end of the route in `packet`, and whether it only requests a reservation.
pub fn peel_payment_hash(
    world: &World,
    payee: NodeIndex,
    htlc: &Htlc,
    packet: &OnionPacket,
) -> Option<(PaymentHash, bool)> {
    let peeled = packet.peel(&world.get_keyring(payee), &htlc.lock.hash)?;
    match peeled.payload {
        HopPayload::Receive { payment_hash, .. } | HopPayload::ReceiveByDeadline { payment_hash, .. } => {
            Some((payment_hash, false))
        }
        HopPayload::Reserve { payment_hash, .. } => Some((payment_hash, true)),
        HopPayload::Forward { scid, .. } => {
            let ends = world.get_ledger_state().get_channel(scid)?.nodes;
            let next_payee = world
                .list_nodes()
                .find(|node| *node != payee && ends.contains(&world.plan.node_ids[*node as usize]))?;
            peel_payment_hash(world, next_payee, htlc, &peeled.next_packet)
        }
    }
}

#[derive(Clone, Debug)]
pub struct HtlcRecord {
    pub htlc: Htlc,
    /// `None` if the onion is invalid.
    pub payment_hash: Option<PaymentHash>,
    pub is_reservation: bool,
    pub upfront_fee: Msat,
    pub onion_id: OnionId,
    /// `None` at the last hop.
    pub next_onion_id: Option<OnionId>,
    pub next_scid: Option<Scid>,
    pub vouchers: Option<VoucherTerms>,
    /// The onion of the last transmission before the payee stored the add.
    pub sent_onion_id: OnionId,
    pub added_at_ms: u64,
    pub add_sequence: u64,
    pub removal_sequence: Option<u64>,
    pub is_paid: bool,
    /// A removal or a close has left it open to a late settle.
    pub is_detached: bool,
    /// When the payer stored the update that removed it.
    pub removed_at_ms: Option<u64>,
    pub removed_at_tick: Option<Tick>,
    /// A restored disk of the payer holds the removal unacknowledged, so the rebuild drops it from the settle log.
    pub is_acknowledgement_lost: bool,
    /// It funds a late settle.
    pub is_carrier: bool,
    /// The channel was paid out by a proof from before the add, so not even its upfront fee was paid.
    pub is_void: bool,
    /// The payee has sent a fulfill.
    pub is_fulfilled: bool,
    /// The payee has stored a release.
    pub is_released: bool,
    pub released_at_tick: Option<Tick>,
    /// The payee stored that release while a rollback was hidden from it.
    pub is_released_unknowingly: bool,
    /// That rollback included its memory.
    pub is_released_from_snapshot: bool,
}

/// A history that the payer lost with its disk. Its last updates may still be in transit to the payee.
struct LostHistory {
    proofs: Vec<(ProofHeader, Msat)>,
    htlcs: Vec<HtlcRecord>,
}

pub struct Direction {
    pub scid: Scid,
    pub payer: NodeIndex,
    pub payee: NodeIndex,
    pub deposit: Msat,
    policy: ChannelPolicy,
    /// Each proof that the payer has stored, with the sum of its HTLCs, indexed by sequence.
    pub proofs: Vec<(ProofHeader, Msat)>,
    /// Indexed by id.
    pub htlcs: Vec<HtlcRecord>,
    pending_indices: BTreeSet<usize>,
    /// The newest sequence that the payee has stored.
    pub received_sequence: u64,
    /// The payer's restored disk holds a proof that is not part of this history.
    pub is_diverged: bool,
    /// The payee has sent no `Reestablish` since it resumed from a memory snapshot, so its `is_active` is outdated.
    pub is_payee_session_from_snapshot: bool,
    /// What the ledger has paid by such a proof beyond this history, which includes the upfront fees of its adds.
    pub forked_amount: Msat,
    /// The last proof that every restored disk and the payout still have.
    pub surviving_sequence: u64,
    /// The proofs outside this history that were seen on the payer's disk since its last data loss.
    pub diverged_headers: Vec<ProofHeader>,
    lost_histories: Vec<LostHistory>,
    /// The ids in the release on the payee's restored disk that it may have abandoned. They count once it sends them.
    /// `None` until the checker has seen that disk.
    pub restored_release_ids: Option<Vec<HtlcId>>,
    /// What the ledger has accepted in a force-close.
    pub submitted_evidence: Vec<DirectionEvidence>,
    /// The last proof that the ledger has accepted from the payee's watchtower.
    pub watchtower_proof: Option<Proof>,
    /// The author of each submission, and whether it declared itself stale.
    pub submitters: Vec<(NodeIndex, bool)>,
    /// The settles and upfront fees that the payer has listed with each of its submissions.
    pub submitted_updates: Vec<RecentUpdates>,
}

impl Direction {
    pub fn new(channel: &Channel, side: Side) -> Self {
        Self {
            scid: channel.scid,
            payer: channel.nodes[side.index()],
            payee: channel.nodes[side.opposite().index()],
            deposit: channel.compute_deposits()[side.index()],
            policy: channel.policies[side.index()],
            proofs: vec![(Proof::initial(channel.scid, side).header.body, Msat::ZERO)],
            htlcs: Vec::new(),
            pending_indices: BTreeSet::new(),
            received_sequence: 0,
            is_diverged: false,
            is_payee_session_from_snapshot: false,
            forked_amount: Msat::ZERO,
            surviving_sequence: u64::MAX,
            diverged_headers: Vec::new(),
            lost_histories: Vec::new(),
            restored_release_ids: Some(Vec::new()),
            submitted_evidence: Vec::new(),
            watchtower_proof: None,
            submitters: Vec::new(),
            submitted_updates: Vec::new(),
        }
    }

    /// Records that `node` continues from another disk.
    pub fn record_disk_change(&mut self, node: NodeIndex) {
        if node == self.payer {
            self.is_diverged = true;
            self.diverged_headers.clear();
        } else if node == self.payee {
            self.restored_release_ids = None;
        }
    }

    pub fn record_surviving_proof(&mut self, header: &ProofHeader) {
        let sequence = if self.contains_header(header) { header.sequence } else { 0 };
        self.surviving_sequence = self.surviving_sequence.min(sequence);
    }

    pub fn get_sequence(&self) -> u64 {
        self.proofs.len() as u64 - 1
    }

    pub fn contains_header(&self, header: &ProofHeader) -> bool {
        self.proofs.get(header.sequence as usize).is_some_and(|(stored, _)| stored == header)
    }

    /// Compares the onions of an undelivered update too: after a data loss, another attempt can have the same header.
    pub fn contains_update(&self, update: &Update) -> bool {
        let header = &update.delta.header.body;
        let mut adds = update.delta.adds.iter().zip(&update.routing);
        self.contains_header(header)
            && (header.sequence <= self.received_sequence
                || adds.all(|(add, routing)| {
                    [self.htlcs[add.htlc.id.0 as usize].onion_id, ERASED_ONION_ID]
                        .contains(&get_onion_id(&routing.onion))
                }))
    }

    pub fn find_htlc_mut(&mut self, id: HtlcId) -> Option<&mut HtlcRecord> {
        self.htlcs.get_mut(id.0 as usize)
    }

    /// Truncates the history to `sequence`, and keeps a copy for [`Self::select_received_history`].
    pub fn fork_history(&mut self, sequence: u64) {
        self.lost_histories.push(LostHistory { proofs: self.proofs.clone(), htlcs: self.htlcs.clone() });
        self.truncate_history(sequence);
    }

    /// Returns the amount in flight at `header`, if the payer had stored that in a history that it has abandoned.
    pub fn find_lost_in_flight(&self, header: &ProofHeader) -> Option<Msat> {
        let mut proofs = self.lost_histories.iter().filter_map(|history| history.proofs.get(header.sequence as usize));
        proofs.find(|(stored, _)| stored == header).map(|(_, in_flight)| *in_flight)
    }

    /// Returns to a lost history if it contains both `header`, which the payee has stored, and the payee's previous proof.
    pub fn select_received_history(&mut self, header: &ProofHeader) {
        if self.contains_header(header) || header.sequence <= self.received_sequence {
            return;
        }
        let received_index = self.received_sequence as usize;
        let Some(index) = self.lost_histories.iter().rposition(|history| {
            history.proofs.get(header.sequence as usize).is_some_and(|(stored, _)| stored == header)
                && history.proofs.get(received_index) == self.proofs.get(received_index)
        }) else {
            return;
        };
        let history = self.lost_histories.remove(index);
        self.is_diverged = true;
        self.diverged_headers.extend(self.proofs[received_index + 1..].iter().map(|(stored, _)| *stored));
        self.fork_history(self.received_sequence);
        self.proofs = history.proofs;
        let received_htlcs = std::mem::replace(&mut self.htlcs, history.htlcs);
        for (record, received) in self.htlcs.iter_mut().zip(received_htlcs) {
            (record.is_fulfilled, record.is_released) = (received.is_fulfilled, received.is_released);
            record.released_at_tick = received.released_at_tick;
            record.is_released_unknowingly = received.is_released_unknowingly;
            record.is_released_from_snapshot = received.is_released_from_snapshot;
        }
        self.index_pending_htlcs();
    }

    /// Forgets the proofs after `sequence`, which were lost with the payer's disk before they reached the payee.
    pub fn truncate_history(&mut self, sequence: u64) {
        self.proofs.truncate(sequence as usize + 1);
        self.htlcs.retain(|record| record.add_sequence <= sequence);
        for record in self.htlcs.iter_mut().filter(|record| record.removal_sequence > Some(sequence)) {
            (record.removal_sequence, record.is_paid) = (None, false);
        }
        self.index_pending_htlcs();
    }

    /// Returns the submitted evidence, without the proofs of a stale payer if its payee has submitted current ones.
    pub fn list_valued_evidence(&self) -> Vec<DirectionEvidence> {
        let find_staleness =
            |node| self.submitters.iter().find(|(author, _)| *author == node).map(|(_, is_stale)| *is_stale);
        let is_payer_ignored = [self.payer, self.payee].map(find_staleness) == [Some(true), Some(false)];
        let mut copies = self.submitted_evidence.clone();
        for (copy, _) in
            copies.iter_mut().zip(&self.submitters).filter(|(_, (node, _))| is_payer_ignored && *node == self.payer)
        {
            copy.proof = Proof::initial(self.scid, copy.proof.header.body.payer);
        }
        copies
    }

    /// Marks the HTLCs as paid that the payout has paid to the absent payee by its watchtower's proof.
    pub fn record_watchtower_payout(&mut self, world: &World) {
        let Some(proof) = &self.watchtower_proof else { return };
        let (header, copies) = (proof.header.body, &self.submitted_evidence);
        let is_older = |other: ProofHeader| other.sequence < header.sequence && other.transferred <= header.transferred;
        if self.submitters.iter().all(|(node, _)| *node != self.payee)
            && copies
                .iter()
                .all(|copy| is_older(copy.proof.header.body) && copy.release.body.sequence <= header.sequence)
        {
            for record in self.htlcs.iter_mut().filter(|record| proof.htlcs.contains(&record.htlc)) {
                record.is_paid |= record.is_registered_in_time(world)
                    && copies.iter().all(|copy| !copy.release.body.contains(record.htlc.id));
            }
        }
    }

    /// Returns whether the channel was paid out by evidence from before the add of `record`.
    pub fn is_omitted_from_payout(&self, world: &World, record: &HtlcRecord) -> bool {
        let status = world.get_ledger_state().get_channel(self.scid).map(|channel| channel.status);
        matches!(status, Some(ChannelStatus::Closed { .. }))
            && self.list_valued_evidence().iter().all(|copy| copy.sequence() < record.add_sequence)
    }

    /// Ends the history with the proof `sequence`, by which the channel was paid out.
    pub fn close_history(&mut self, sequence: u64) {
        let later_htlcs = self.htlcs.split_off(self.htlcs.partition_point(|record| record.add_sequence <= sequence));
        self.truncate_history(sequence);
        let void_htlc =
            |record| HtlcRecord { is_void: true, is_paid: false, removal_sequence: Some(sequence), ..record };
        self.htlcs.extend(later_htlcs.into_iter().map(void_htlc));
    }

    fn index_pending_htlcs(&mut self) {
        self.pending_indices =
            (0..self.htlcs.len()).filter(|index| self.htlcs[*index].removal_sequence.is_none()).collect();
    }

    /// Returns whether `delta` is based on the last recorded proof.
    pub fn is_extended_by(&self, delta: &ProofDelta) -> bool {
        let (previous, header) = (self.proofs[self.proofs.len() - 1].0, delta.header.body);
        let settles = delta.removals.iter().filter(|removal| removal.kind.opening().is_some());
        let amounts = settles.map(|removal| self.htlcs[removal.id.0 as usize].htlc.amount);
        let pending_htlcs = self.pending_indices.iter().map(|index| self.htlcs[*index].htlc);
        let kept_htlcs = pending_htlcs.filter(|htlc| delta.removals.iter().all(|removal| removal.id != htlc.id));
        let htlcs: Vec<_> = kept_htlcs.chain(delta.adds.iter().map(|add| add.htlc)).collect();
        header.sequence == previous.sequence + 1
            && header.htlc_set_hash == hash_htlcs(&htlcs)
            && header.next_htlc_id.0 == previous.next_htlc_id.0 + delta.adds.len() as u64
            && delta.removals.iter().all(|removal| self.pending_indices.contains(&(removal.id.0 as usize)))
            && header.transferred
                == previous.transferred + amounts.chain(delta.adds.iter().map(|add| add.upfront_fee)).sum()
    }

    /// Appends the payer's next update, and checks that its header adds up.
    pub fn append_update(&mut self, world: &World, update: &Update) -> CheckResult {
        let (scid, header) = (self.scid, update.delta.header.body);
        let (previous, mut in_flight) = self.proofs[self.proofs.len() - 1];
        ensure!(header.sequence == previous.sequence + 1, "proof order", "{header:?} follows {previous:?}");
        let mut transferred = previous.transferred;
        for removal in &update.delta.removals {
            let index = removal.id.0 as usize;
            ensure!(self.pending_indices.remove(&index), "conservation", "channel {scid} removes HTLC {index} twice");
            let record = &mut self.htlcs[index];
            (record.removal_sequence, record.is_detached) =
                (Some(header.sequence), removal.kind == RemovalKind::Detached);
            (record.removed_at_ms, record.removed_at_tick) =
                (Some(world.now_ms()), Some(world.get_ledger_state().tick()));
            record.is_paid = removal.kind.opening().is_some();
            in_flight -= record.htlc.amount;
            if record.is_paid {
                transferred += record.htlc.amount;
            }
        }
        for (add, routing) in update.delta.adds.iter().zip(&update.routing) {
            self.pending_indices.insert(self.htlcs.len());
            let request = peel_payment_hash(world, self.payee, &add.htlc, &routing.onion);
            self.htlcs.push(HtlcRecord {
                is_acknowledgement_lost: false,
                htlc: add.htlc,
                payment_hash: request.map(|(payment_hash, _)| payment_hash),
                is_reservation: matches!(request, Some((_, true))),
                upfront_fee: add.upfront_fee,
                onion_id: get_onion_id(&routing.onion),
                next_onion_id: peel_next_onion_id(world, self.payee, &add.htlc, &routing.onion),
                next_scid: peel_next_scid(world, self.payee, &add.htlc, &routing.onion),
                vouchers: peel_voucher_terms(world, self.payee, add, &routing.onion),
                sent_onion_id: get_onion_id(&routing.onion),
                added_at_ms: world.now_ms(),
                add_sequence: header.sequence,
                removal_sequence: None,
                is_paid: false,
                is_detached: false,
                removed_at_ms: None,
                removed_at_tick: None,
                is_carrier: false,
                released_at_tick: None,
                is_released_unknowingly: false,
                is_released_from_snapshot: false,
                is_void: false,
                is_fulfilled: false,
                is_released: false,
            });
            in_flight += add.htlc.amount;
            transferred += add.upfront_fee;
        }
        self.proofs.push((header, in_flight));
        ensure!(header.transferred == transferred, "conservation", "{header:?} should transfer {transferred} msat");
        if update.delta.adds.is_empty() { Ok(()) } else { self.check_limits(world) }
    }

    /// Counts only the HTLCs whose result the payer cannot know yet.
    fn check_limits(&self, world: &World) -> CheckResult {
        let ledger = world.get_ledger_state();
        let unresolved = self.pending_indices.iter().map(|index| &self.htlcs[*index]).filter(|record| {
            let is_answered = record.is_fulfilled || record.is_released;
            !is_answered && ledger.tick() < decode_deadline(record.htlc.lock) && !record.is_registered_in_time(world)
        });
        let (count, amount) =
            unresolved.fold((0, Msat::ZERO), |(count, sum), record| (count + 1, sum + record.htlc.amount));
        ensure!(
            count <= self.policy.max_htlc_count.min(MAX_SLOT_COUNT) && amount <= self.policy.max_in_flight_msat,
            "channel limits",
            "node {} has {count} HTLCs of {amount} msat on channel {}",
            self.payer,
            self.scid
        );
        Ok(())
    }
}

impl HtlcRecord {
    pub fn is_registered_in_time(&self, world: &World) -> bool {
        let registration = world.get_ledger_state().get_registration(&self.htlc.lock.hash);
        registration.is_some_and(|registration| registration.tick < decode_deadline(self.htlc.lock))
    }

    /// Returns whether the payer has paid this HTLC or can still be made to.
    pub fn is_payable(&self, world: &World) -> bool {
        let can_be_owed =
            world.get_ledger_state().tick() < decode_deadline(self.htlc.lock) || self.is_registered_in_time(world);
        self.is_paid || (self.removal_sequence.is_none() && !self.is_released && can_be_owed)
    }
}
