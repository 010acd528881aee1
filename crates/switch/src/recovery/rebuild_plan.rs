//! Plans the rebuild of a channel from the peer's `Reestablish`. It changes no state.

use std::collections::BTreeSet;

use sablewire_proto::{
    MAX_PROOF_HTLC_COUNT, Msat, Side,
    channel::{Channel, Ordering},
    proof::{ChannelEvidence, DirectionEvidence, Htlc, Proof, ProofHeader, Release, SettledHtlc},
    wire::Reestablish,
};

use super::Recovery;
use crate::{
    channel::{Link, Statement},
    forwarding::{CircuitMap, Placement},
    runtime::Context,
};

pub(crate) struct Rebuild {
    pub channel: Channel,
    /// The peer has shown this node's signature on something that the disk lacks.
    pub is_loss_proven: bool,
    /// That signature is from before the last rebuild of the channel.
    pub is_loss_known: bool,
    /// The incoming HTLCs that the skipped updates have paid.
    pub settles: Vec<SettledHtlc>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum RebuildError {
    /// A later `Reestablish` can succeed.
    #[error("{0}")]
    Refused(&'static str),
    /// The peer has signed two histories, so only the ledger can decide the channel.
    #[error("the peer's proof {0} contradicts an earlier one")]
    Forked(u64),
    /// The peer cheats, or has lost data too. Its older proofs can spend withdrawn funds.
    #[error("neither end has the proofs of the last withdrawal")]
    PrecedesWithdrawal,
}

/// Returns `None` if the peer shows nothing that a retransmission cannot supply. An error ends the connection.
pub(crate) fn plan_rebuild(
    context: &Context,
    link: &Link,
    circuits: &CircuitMap,
    recovery: &Recovery,
    message: &Reestablish,
    has_parallel_channel: bool,
) -> Result<Option<Rebuild>, RebuildError> {
    let (current, scid, side) = (link.channel(), link.scid(), link.info().side);
    let (outgoing, incoming) = (&message.evidence[side.index()], &message.evidence[side.opposite().index()]);
    let (has_newer_proof, has_newer_release) =
        (is_proof_forgotten(current, outgoing), is_release_forgotten(current, incoming));
    let is_loss_proven = has_newer_proof || has_newer_release;
    let has_gap = link.is_behind(message);
    for (payer, stored) in [(side, &current.outgoing), (side.opposite(), &current.incoming)] {
        if stored.sequence().max(message.evidence[payer.index()].sequence()) < current.splices.sequences[payer.index()]
        {
            return Err(RebuildError::PrecedesWithdrawal);
        }
    }
    // The peer has agreed to a close or a withdrawal with another disk of this node, and would take a retransmission for a violation.
    let is_agreed = message.has_agreed_to_close && outgoing.proof.htlcs.is_empty();
    let received_proof = if has_gap { &incoming.proof } else { &current.incoming.proof };
    let reserved = message.splices.reservation.compute_amount(current.splices.withdrawn[side.index()]);
    // A peer that has lost data too can have received the updates, and forwarded their adds, or spent or withdrawn
    // what they transfer. So can a peer that may lack writes, or a copy of its disk. It gets them unless this node has
    // missed a grant, without which only a process that resumed from memory can have replaced an add.
    let can_drop_updates = || {
        !has_peer_lost_data(current, message)
            && (!message.may_lack_writes || recovery.record().has_missed_grant)
            && outgoing.sequence() >= current.splices.sequences[side.index()]
            && current.is_funded(&outgoing.proof, received_proof)
    };
    let has_abandoned_updates = recovery.is_channel_stale(scid)
        && (is_agreed
            || current.has_unfunded_update(&outgoing.proof, received_proof, reserved)
            || (may_have_replaced_add(link, recovery, &outgoing.proof, has_parallel_channel) && can_drop_updates()))
        && (current.acknowledged_sequence()..current.outgoing.sequence()).contains(&outgoing.sequence());
    // The peer adopts a stored proof that conflicts with an unacknowledged one. It cannot withdraw an acknowledged one.
    let must_be_successor = has_gap
        || (message.acknowledged_sequence >= current.incoming.sequence()
            && incoming.proof.header.body != current.incoming.proof.header.body);
    let is_forked =
        must_be_successor && !is_successor(&current.incoming.proof, &incoming.proof.header.body, &incoming.proof.htlcs);
    if !is_loss_proven && !has_gap && !has_abandoned_updates && !is_forked {
        return Ok(None);
    }
    if !has_valid_evidence(context, link, &message.evidence) {
        return Err(RebuildError::Refused("the reestablish message has invalid evidence"));
    }
    if is_forked {
        return Err(RebuildError::Forked(incoming.sequence()));
    }
    let (mut channel, mut settles) = (current.clone(), Vec::new());
    if has_newer_proof || has_abandoned_updates {
        // A peer that withheld the proof of a loss must not use it to remove the HTLCs that were added since.
        let mut added = circuits.list_outgoing(scid).filter(|(_, entry)| {
            (entry.is_added_since_start || recovery.follows_rollback())
                && entry.is_undecided()
                && entry.registry.to_answer().is_none()
        });
        if added.any(|(key, entry)| outgoing.proof.find_htlc(key.id) != Some(&entry.htlc)) {
            return Err(RebuildError::Refused("the peer shows a proof that lacks an HTLC which it may still claim"));
        }
        channel.restore_outgoing_proof(outgoing.proof.clone());
    }
    if has_newer_release {
        channel.incoming.release = incoming.release.clone();
    }
    if has_gap {
        let is_credible = is_loss_proven && !recovery.is_verified(scid);
        let release = is_credible.then_some(&incoming.release.body);
        let listed = message.recent_settles.as_deref().unwrap_or_default();
        let listed = &listed[..listed.len().min(MAX_PROOF_HTLC_COUNT)];
        settles = explain_gap(current, circuits, &incoming.proof, listed, release).map_err(RebuildError::Refused)?;
        channel.incoming.proof = incoming.proof.clone();
    }
    if channel.incoming.release.body.sequence > channel.incoming.sequence()
        || !channel.is_funded(&channel.outgoing.proof, &channel.incoming.proof)
        || (has_gap && !link.is_reservation_funded_by(&channel))
    {
        return Err(RebuildError::Refused("the reestablish message has inconsistent evidence"));
    }
    if channel.validate_outgoing_release(&outgoing.release.body) == Ok(Ordering::Next) {
        channel.apply_outgoing_release(outgoing.release.clone());
    }
    let is_loss_known = is_loss_proven && !shows_new_loss(context, link, message);
    Ok(Some(Rebuild { channel, is_loss_proven, is_loss_known, settles }))
}

/// Returns whether the sender of `message` says that it is stale, or lacks one of its own signatures that `current` has.
fn has_peer_lost_data(current: &Channel, message: &Reestablish) -> bool {
    message.is_stale
        || message.evidence[current.side.opposite().index()].sequence() < current.incoming.sequence()
        || current.outgoing.release.body.is_newer_than(&message.evidence[current.side.index()].release.body)
}

/// Returns whether the stored outgoing proof has an add, beyond `delivered_proof`, whose lock another disk of this node may have
/// let succeed without it: on a parallel channel, or by refusing a part that its sender has replaced. A settle or a registration
/// of that lock would pay a retransmission too.
fn may_have_replaced_add(
    link: &Link,
    recovery: &Recovery,
    delivered_proof: &Proof,
    has_parallel_channel: bool,
) -> bool {
    let next_id = delivered_proof.header.body.next_htlc_id;
    let is_first_session = !recovery.record().first_new_htlc_ids.contains_key(&link.scid());
    // The rebuild after a rollback of the memory drops no undecided HTLC.
    is_first_session
        && !recovery.follows_rollback()
        && (link.channel().outgoing.proof.htlcs.iter())
            .any(|htlc| htlc.id >= next_id && (has_parallel_channel || htlc.lock.hash.is_part()))
}

/// Returns whether `message` shows this node's signature, from after its last rebuild, on something that `link` lacks.
pub(crate) fn is_loss_proven_by_peer(context: &Context, link: &Link, message: &Reestablish) -> bool {
    shows_new_loss(context, link, message) && has_valid_evidence(context, link, &message.evidence)
}

fn shows_new_loss(context: &Context, link: &Link, message: &Reestablish) -> bool {
    let (current, side) = (link.channel(), link.info().side);
    let (outgoing, incoming) = (&message.evidence[side.index()], &message.evidence[side.opposite().index()]);
    (is_proof_forgotten(current, outgoing)
        && !link.precedes_epoch(context, Statement::Proof(&outgoing.proof.header.body)))
        || (is_release_forgotten(current, incoming)
            && !link.precedes_epoch(context, Statement::Release(&incoming.release.body)))
}

pub(crate) fn has_valid_evidence(context: &Context, link: &Link, evidence: &ChannelEvidence) -> bool {
    let (nodes, network_id) = (&link.info().record.nodes, &context.identity.network_id);
    Side::BOTH
        .iter()
        .all(|&payer| evidence[payer.index()].is_valid(link.scid(), payer, nodes, &*context.keyring, network_id))
}

/// Returns those of the peer's `claims` that `funds` pay for, and the remaining funds. A claim must name an HTLC of
/// `known_proof`, or a later one.
pub(super) fn select_funded_settles(
    known_proof: &Proof,
    claims: impl Iterator<Item = SettledHtlc>,
    mut funds: Msat,
) -> (Vec<SettledHtlc>, Msat) {
    let (mut settles, mut settled_ids) = (Vec::new(), BTreeSet::new());
    for claim in claims {
        let settle = match known_proof.find_htlc(claim.id) {
            Some(htlc) if htlc.lock.hash == claim.opening.compute_lock_hash() => SettledHtlc::new(htlc, claim.opening),
            None if claim.id >= known_proof.header.body.next_htlc_id => claim,
            _ => continue,
        };
        if settle.amount <= funds && settled_ids.insert(settle.id) {
            funds -= settle.amount;
            settles.push(settle);
        }
    }
    (settles, funds)
}

/// Returns the settles between the current incoming proof and `proof`. That must first pay every omitted HTLC for
/// which this node may have given value, unless this node's `release` names the HTLC or a proof from the gap.
fn explain_gap(
    current: &Channel,
    circuits: &CircuitMap,
    proof: &Proof,
    listed: &[SettledHtlc],
    release: Option<&Release>,
) -> Result<Vec<SettledHtlc>, &'static str> {
    let known_proof = &current.incoming.proof;
    let funds = proof.header.body.transferred - known_proof.header.body.transferred;
    let (settles, remaining_funds) = select_funded_settles(known_proof, listed.iter().copied(), funds);
    let settled_ids: BTreeSet<_> = settles.iter().map(|settle| settle.id).collect();
    let unpaid = circuits.list_incoming(current.scid).filter(|(key, incoming)| {
        let is_omitted = incoming.placement == Placement::InChannel && proof.find_htlc(key.id).is_none();
        let may_be_released =
            release.is_some_and(|release| release.contains(key.id) || release.sequence > current.incoming.sequence());
        is_omitted && incoming.is_exposed() && !may_be_released && !settled_ids.contains(&key.id)
    });
    if unpaid.map(|(_, incoming)| incoming.htlc.amount).sum::<Msat>() > remaining_funds {
        return Err("the peer skips updates and removes HTLCs that it may owe");
    }
    Ok(settles)
}

fn is_proof_forgotten(current: &Channel, shown: &DirectionEvidence) -> bool {
    is_header_forgotten(current, &shown.proof.header.body)
}

/// Returns whether `shown_header` is newer than the outgoing proof of `current`, or conflicts with an unacknowledged one.
pub(super) fn is_header_forgotten(current: &Channel, shown_header: &ProofHeader) -> bool {
    // A backup can hold updates that were never delivered and were replaced after another loss.
    let mut headers = current.unacknowledged_updates().iter().map(|update| &update.delta.header.body);
    shown_header.sequence > current.outgoing.sequence()
        || headers.any(|header| header.sequence == shown_header.sequence && header != shown_header)
}

fn is_release_forgotten(current: &Channel, shown: &DirectionEvidence) -> bool {
    let (known, shown_release) = (&current.incoming, &shown.release.body);
    shown_release.is_newer_than(&known.release.body)
        || shown_release
            .htlc_ids
            .iter()
            .any(|&id| known.proof.find_htlc(id).is_some() && !known.release.body.contains(id))
}

/// Returns whether some series of updates can lead from `previous` to the proof with `header` and `htlcs`.
pub(super) fn is_successor(previous: &Proof, header: &ProofHeader, htlcs: &[Htlc]) -> bool {
    let previous_header = &previous.header.body;
    (previous_header.sequence + 1..u64::MAX / 2).contains(&header.sequence)
        && header.transferred >= previous_header.transferred
        && header.next_htlc_id >= previous_header.next_htlc_id
        && htlcs.iter().all(|htlc| htlc.id >= previous_header.next_htlc_id || previous.find_htlc(htlc.id) == Some(htlc))
}
