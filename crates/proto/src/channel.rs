//! One end's view of a channel: which proofs and releases may follow the newest ones.
//!
//! Signatures are checked before a message reaches this module, and this end's own are added when a message is sent.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    HtlcId, LockHash, MAX_AMOUNT, MAX_PROOF_HTLC_COUNT, Msat, NodeId, Scid, Side,
    crypto::Keyring,
    proof::{ChannelEvidence, DirectionEvidence, Htlc, HtlcSetHasher, Proof, ProofHeader, Release, Signed},
    splice::SpliceTotals,
    wire::{Add, ProofDelta, Removal, RemovalKind, Update},
};

/// A correctly signed message that an honest peer never sends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("two different proofs have sequence {0}")]
    ConflictingProof(u64),
    #[error("the header of proof {0} does not follow from its adds and removals")]
    HeaderMismatch(u64),
    #[error("removed HTLC {0} is not in the previous proof, or is out of order")]
    UnknownRemoval(HtlcId),
    #[error("HTLC {0} is removed without its preimage, a release or an expiry statement")]
    UnjustifiedRemoval(HtlcId),
    #[error("added HTLC {0} has an unexpected id or an amount above the maximum")]
    InvalidAdd(HtlcId),
    #[error("the proof has {0} HTLCs, and the limit is {MAX_PROOF_HTLC_COUNT}")]
    TooManyHtlcs(usize),
    #[error("proof {0} spends more than the payer's balance")]
    BalanceExceeded(u64),
    #[error("the release for sequence {0} names a direction, a proof or an HTLC that does not exist, or is unsorted")]
    InvalidRelease(u64),
    #[error("the release omits HTLC {0}, which an earlier release named")]
    ReleaseRetracted(HtlcId),
    #[error("proof {0} follows the close agreement")]
    UpdateAfterAgreement(u64),
}

/// How a valid message relates to the channel's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ordering {
    Next,
    Duplicate,
    /// An earlier update is missing.
    Gap,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Channel {
    pub scid: Scid,
    pub side: Side,
    /// The initial balances.
    pub deposits: [Msat; 2],
    /// A copy from the ledger's record, with which it is stored.
    #[borsh(skip)]
    pub splices: SpliceTotals,
    /// This end's proof and the peer's release.
    pub outgoing: DirectionEvidence,
    /// The peer's proof and this end's release.
    pub incoming: DirectionEvidence,
    /// Sent updates that may not be durable at the peer.
    unacknowledged: VecDeque<Update>,
    /// Released HTLCs that this end has removed, with the sequence of the removing proof. A release of an earlier proof
    /// must still name them.
    removed_releases: Vec<(HtlcId, u64)>,
}

impl Channel {
    pub fn new(scid: Scid, side: Side, deposits: [Msat; 2]) -> Self {
        Self {
            scid,
            side,
            deposits,
            splices: SpliceTotals::default(),
            outgoing: DirectionEvidence::initial(scid, side),
            incoming: DirectionEvidence::initial(scid, side.opposite()),
            unacknowledged: VecDeque::new(),
            removed_releases: Vec::new(),
        }
    }

    pub fn capacity(&self) -> Msat {
        self.splices.compute_capacity(self.deposits)
    }

    pub fn local_balance(&self) -> Msat {
        let received = self.incoming.proof.header.body.transferred;
        let balance = self.compute_balance(self.side, Totals::new(&self.outgoing.proof), received);
        self.clamp_amount(balance, self.capacity())
    }

    /// The proofs of a stale disk can precede a withdrawal. Without a splice, an `amount` out of range shows damaged data.
    fn clamp_amount(&self, amount: i128, limit: Msat) -> Msat {
        let clamped = amount.clamp(0, limit.0.into());
        assert!(
            clamped == amount || !self.splices.is_empty(),
            "the proofs exceed the balances of channel {}",
            self.scid
        );
        Msat(clamped as u64)
    }

    /// The part of the local balance that can be sent without `transferred` overflowing when every HTLC settles.
    pub fn spendable_balance(&self) -> Msat {
        let max_transferred = Msat(u64::MAX) - self.capacity();
        self.local_balance().min(max_transferred.saturating_sub(self.outgoing.proof.header.body.transferred))
    }

    pub fn remote_balance(&self) -> Msat {
        self.capacity() - self.local_balance() - self.in_flight()
    }

    pub fn in_flight(&self) -> Msat {
        let amount = sum_htlcs(&self.outgoing.proof) + sum_htlcs(&self.incoming.proof);
        self.clamp_amount(amount.0.into(), self.capacity() - self.local_balance())
    }

    /// Returns whether neither of the two proofs spends more than its payer's balance.
    pub fn is_funded(&self, outgoing: &Proof, incoming: &Proof) -> bool {
        self.is_direction_funded(self.side, outgoing, incoming)
            && self.is_direction_funded(self.side.opposite(), incoming, outgoing)
    }

    fn is_direction_funded(&self, payer: Side, sent: &Proof, received: &Proof) -> bool {
        self.compute_balance(payer, Totals::new(sent), received.header.body.transferred) >= 0
    }

    /// Returns whether `payer` has spent, in its proof `sent`, or has withdrawn funds that it received after `received`.
    pub fn has_used_later_funds(&self, payer: Side, sent: &Proof, received: &Proof) -> bool {
        let precedes_withdrawal =
            |proof: &Proof, side: Side| proof.header.body.sequence < self.splices.sequences[side.index()];
        precedes_withdrawal(received, payer.opposite())
            || (!precedes_withdrawal(sent, payer) && !self.is_direction_funded(payer, sent, received))
    }

    /// Returns whether an unacknowledged update after `delivered` spends funds that this end has withdrawn, or the
    /// `reserved` ones. Only a disk that lacks the withdrawal can hold one.
    pub fn has_unfunded_update(&self, delivered: &Proof, received: &Proof, reserved: Msat) -> bool {
        let (mut proof, sequence) = (delivered.clone(), delivered.header.body.sequence);
        let mut updates = self.unacknowledged.iter().filter(|update| update.delta.header.body.sequence > sequence);
        self.splices.withdrawn[self.side.index()].max(reserved) > Msat::ZERO
            && sequence >= self.splices.sequences[self.side.index()]
            && updates.any(|update| {
                apply_delta(&mut proof, &update.delta);
                self.compute_balance(self.side, Totals::new(&proof), received.header.body.transferred)
                    < reserved.0.into()
            })
    }

    /// Returns the payouts of a [`crate::proof::CloseAgreement`], for proofs without HTLCs.
    pub fn compute_agreed_payouts(&self) -> [Msat; 2] {
        let [sent, received] =
            [&self.outgoing, &self.incoming].map(|direction| direction.proof.header.body.transferred.0);
        Side::BOTH.map(|side| {
            let gain = if side == self.side { received.wrapping_sub(sent) } else { sent.wrapping_sub(received) };
            Msat(self.deposits[side.index()].0.wrapping_add(gain))
        })
    }

    fn compute_balance(&self, payer: Side, sent: Totals, received: Msat) -> i128 {
        self.splices.compute_funding(self.deposits)[payer.index()] + i128::from(received.0)
            - i128::from(sent.transferred.0)
            - sent.pending_msat as i128
    }

    /// Returns the next outgoing proof, without its signature.
    pub fn build_delta(&self, removals: Vec<Removal>, adds: Vec<Add>) -> ProofDelta {
        let (header, _) = compute_next_header(&self.outgoing.proof, &removals, &adds).expect("own updates are valid");
        ProofDelta { header: Signed::without_signature(header), removals, adds }
    }

    pub fn apply_outgoing_update(&mut self, update: Update) {
        let sequence = update.delta.header.body.sequence;
        let released = update.delta.removals.iter().filter(|removal| self.outgoing.release.body.contains(removal.id));
        self.removed_releases.extend(released.map(|removal| (removal.id, sequence)));
        apply_delta(&mut self.outgoing.proof, &update.delta);
        // The record that funds a replayed update can be outdated by a splice.
        assert!(
            !self.splices.is_empty() || self.is_direction_funded(self.side, &self.outgoing.proof, &self.incoming.proof),
            "proof {sequence} exceeds the balance"
        );
        self.unacknowledged.push_back(update);
    }

    pub fn validate_incoming_update(&self, update: &Update) -> Result<Ordering, Violation> {
        self.validate_hashed_update(update, &[])
    }

    /// `opened_locks` has [`RemovalKind::compute_opened_lock`] of the first removals, or of none.
    pub fn validate_hashed_update(
        &self,
        update: &Update,
        opened_locks: &[Option<LockHash>],
    ) -> Result<Ordering, Violation> {
        let (previous, header) = (&self.incoming.proof, &update.delta.header.body);
        let previous_sequence = previous.header.body.sequence;
        if header.sequence == previous_sequence && *header != previous.header.body {
            return Err(Violation::ConflictingProof(header.sequence));
        }
        if header.sequence <= previous_sequence {
            return Ok(Ordering::Duplicate);
        }
        if header.sequence - 1 > previous_sequence {
            return Ok(Ordering::Gap);
        }
        let (next_header, pending_msat) = compute_next_header(previous, &update.delta.removals, &update.delta.adds)?;
        if next_header != *header {
            return Err(Violation::HeaderMismatch(header.sequence));
        }
        let totals = Totals { transferred: header.transferred, pending_msat };
        if self.compute_balance(self.side.opposite(), totals, self.outgoing.proof.header.body.transferred) < 0 {
            return Err(Violation::BalanceExceeded(header.sequence));
        }
        for (index, removal) in update.delta.removals.iter().enumerate() {
            let lock = previous.find_htlc(removal.id).ok_or(Violation::UnknownRemoval(removal.id))?.lock;
            let is_released = || self.incoming.release.body.contains(removal.id);
            let is_expired = || update.statements.iter().any(|statement| statement.body.locks.contains(&lock));
            let is_justified = match removal.kind {
                RemovalKind::Released => is_released(),
                RemovalKind::Expired => is_expired(),
                RemovalKind::Detached => is_released() || is_expired(),
                RemovalKind::SettledPlain(_)
                | RemovalKind::SettledAttempt(..)
                | RemovalKind::SettledWithDeadline(..)
                | RemovalKind::SettledPart(..) => {
                    opened_locks.get(index).copied().unwrap_or_else(|| removal.kind.compute_opened_lock())
                        == Some(lock.hash)
                }
            };
            if !is_justified {
                return Err(Violation::UnjustifiedRemoval(removal.id));
            }
        }
        Ok(Ordering::Next)
    }

    pub fn apply_incoming_delta(&mut self, delta: &ProofDelta) {
        apply_delta(&mut self.incoming.proof, delta);
    }

    /// Replaces this end's release with one for the newest incoming proof that also names `failed_ids`.
    pub fn release_incoming(&mut self, failed_ids: &[HtlcId]) {
        let DirectionEvidence { proof, release: Signed { body: release, .. } } = &mut self.incoming;
        release.sequence = proof.header.body.sequence;
        release.htlc_ids.extend(failed_ids);
        release.htlc_ids.retain(|id| proof.find_htlc(*id).is_some());
        release.htlc_ids.sort_unstable();
        release.htlc_ids.dedup();
    }

    pub fn validate_outgoing_release(&self, release: &Release) -> Result<Ordering, Violation> {
        let (proof, previous) = (&self.outgoing.proof, &self.outgoing.release.body);
        if (release.scid, release.payer) != (self.scid, self.side)
            || release.sequence > proof.header.body.sequence
            || release.htlc_ids.len() > MAX_PROOF_HTLC_COUNT
            || !release.htlc_ids.is_sorted_by(|left, right| left < right)
            || release.htlc_ids.last().is_some_and(|id| *id >= proof.header.body.next_htlc_id)
        {
            return Err(Violation::InvalidRelease(release.sequence));
        }
        if release.sequence < previous.sequence || release == previous {
            return Ok(Ordering::Duplicate);
        }
        let pending_ids = previous.htlc_ids.iter().filter(|id| proof.find_htlc(**id).is_some());
        let removed_later = self.removed_releases.iter().filter(|(_, sequence)| *sequence > release.sequence);
        match pending_ids.chain(removed_later.map(|(id, _)| id)).find(|id| !release.contains(**id)) {
            Some(id) => Err(Violation::ReleaseRetracted(*id)),
            None => Ok(Ordering::Next),
        }
    }

    pub fn apply_outgoing_release(&mut self, release: Signed<Release>) {
        self.removed_releases.retain(|(_, sequence)| *sequence > release.body.sequence);
        self.acknowledge_sequence(release.body.sequence);
        self.outgoing.release = release;
    }

    /// Adopts a proof of this end that is newer than its disk.
    pub fn restore_outgoing_proof(&mut self, proof: Proof) {
        // They may stem from updates that `proof` supersedes.
        self.removed_releases.clear();
        self.outgoing.proof = proof;
        self.unacknowledged.clear();
    }

    /// Invalidates the onions of the unacknowledged adds, which no signature covers, so that the payee fails them.
    pub fn erase_unacknowledged_onions(&mut self) {
        self.unacknowledged
            .iter_mut()
            .flat_map(|update| &mut update.routing)
            .for_each(|routing| routing.onion.0 = [0; _].into());
    }

    pub fn unacknowledged_updates(&self) -> &VecDeque<Update> {
        &self.unacknowledged
    }

    pub fn acknowledged_sequence(&self) -> u64 {
        self.outgoing.sequence() - self.unacknowledged.len() as u64
    }

    pub fn acknowledge_sequence(&mut self, sequence: u64) {
        self.acknowledge_while(|delta| delta.header.body.sequence <= sequence);
    }

    /// Acknowledges the updates through the one that added `id`.
    pub fn acknowledge_add(&mut self, id: HtlcId) {
        self.acknowledge_while(|delta| delta.header.body.next_htlc_id.0 - delta.adds.len() as u64 <= id.0);
    }

    fn acknowledge_while(&mut self, is_acknowledged: impl Fn(&ProofDelta) -> bool) {
        let update_count = self.unacknowledged.partition_point(|update| is_acknowledged(&update.delta));
        self.unacknowledged.drain(..update_count);
    }

    /// Returns both directions with this end's signatures.
    pub fn sign_evidence(&self, keyring: &dyn Keyring, network_id: &NodeId) -> ChannelEvidence {
        let (mut outgoing, mut incoming) = (self.outgoing.clone(), self.incoming.clone());
        if outgoing.sequence() > 0 {
            outgoing.proof.header = Signed::new(outgoing.proof.header.body, keyring, network_id);
        }
        if incoming.release.body.sequence > 0 {
            incoming.release = Signed::new(incoming.release.body, keyring, network_id);
        }
        match self.side {
            Side::First => [outgoing, incoming],
            Side::Second => [incoming, outgoing],
        }
    }
}

fn sum_htlcs(proof: &Proof) -> Msat {
    proof.htlcs.iter().map(|htlc| htlc.amount).sum()
}

/// What a proof has spent.
#[derive(Clone, Copy)]
struct Totals {
    transferred: Msat,
    pending_msat: u128,
}

impl Totals {
    fn new(proof: &Proof) -> Self {
        let pending_msat = proof.htlcs.iter().map(|htlc| u128::from(htlc.amount.0)).sum();
        Self { transferred: proof.header.body.transferred, pending_msat }
    }
}

/// Returns the header of the successor of `previous`, and the sum of that proof's HTLCs.
fn compute_next_header(previous: &Proof, removals: &[Removal], adds: &[Add]) -> Result<(ProofHeader, u128), Violation> {
    let mut header = previous.header.body;
    header.sequence += 1;
    let overflow = Violation::BalanceExceeded(header.sequence);
    let (mut hasher, mut pending_msat) = (HtlcSetHasher::with_capacity(previous.htlcs.len() + adds.len()), 0);
    let mut include_htlc = |htlc: &Htlc| {
        hasher.push(htlc);
        pending_msat += u128::from(htlc.amount.0);
    };
    let mut removals = removals.iter().peekable();
    for htlc in &previous.htlcs {
        match removals.next_if(|removal| removal.id == htlc.id).map(|removal| removal.kind.opening()) {
            None => include_htlc(htlc),
            Some(Some(_)) => {
                header.transferred = header.transferred.checked_add(htlc.amount).ok_or(overflow.clone())?;
            }
            Some(None) => {}
        }
    }
    if let Some(removal) = removals.next() {
        return Err(Violation::UnknownRemoval(removal.id));
    }
    for add in adds {
        if add.htlc.id != header.next_htlc_id || add.htlc.id.0 == u64::MAX || add.htlc.amount > MAX_AMOUNT {
            return Err(Violation::InvalidAdd(add.htlc.id));
        }
        header.next_htlc_id.0 += 1;
        header.transferred = header.transferred.checked_add(add.upfront_fee).ok_or(overflow.clone())?;
        include_htlc(&add.htlc);
    }
    if hasher.htlc_count() > MAX_PROOF_HTLC_COUNT {
        return Err(Violation::TooManyHtlcs(hasher.htlc_count()));
    }
    header.htlc_set_hash = hasher.finish();
    Ok((header, pending_msat))
}

fn apply_delta(proof: &mut Proof, delta: &ProofDelta) {
    let mut removals = delta.removals.iter().peekable();
    proof.htlcs.retain(|htlc| removals.next_if(|removal| removal.id == htlc.id).is_none());
    proof.htlcs.extend(delta.adds.iter().map(|add| add.htlc));
    proof.header = delta.header.clone();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spendable_balance_reaches_zero_before_transferred_overflows() {
        for (transferred, expected) in [(0, 100), (u64::MAX - 230, 30), (u64::MAX - 50, 0)] {
            let mut channel = Channel::new(Scid(1), Side::First, [Msat(100); 2]);
            channel.outgoing.proof.header.body.transferred = Msat(transferred);
            channel.incoming.proof.header.body.transferred = Msat(transferred);
            assert_eq!(channel.spendable_balance(), Msat(expected), "transferred {transferred}");
        }
    }
}
