//! Plans the booking of a closed channel's payout. It changes no state.
//!
//! The ledger values each side's last proof, whether or not the other side has received it. A payout can therefore
//! contain settles and upfront fees that this node never saw, and can lack some that it has signed.

use sablewire_proto::{
    HtlcId, Msat,
    ledger::{ChannelStatus, PayoutAnswer},
    lock::{LockKind, Opening},
    proof::{Htlc, SettledHtlc},
};

use super::{
    rebuild_plan::{is_header_forgotten, is_successor, select_funded_settles},
    refund_plan::compute_clamped_amount,
};
use crate::{
    channel::Link,
    forwarding::{CircuitMap, HtlcKey, IncomingHtlc, OutgoingState},
};

pub(crate) struct PayoutPlan {
    /// The HTLCs of the outgoing proof that the ledger used, in ascending order of id. Those whose settle the peer has
    /// withdrawn are left out.
    pub outgoing_htlcs: Vec<Htlc>,
    /// The outgoing HTLCs from this id on were not in that proof yet.
    pub next_outgoing_id: HtlcId,
    pub is_own_proof_paid: bool,
    pub paid_outgoing: Vec<(HtlcId, Opening)>,
    /// The unreleased HTLCs of the paid proof that a watchtower's newer release can have voided, in ascending order.
    pub voided_ids: Vec<HtlcId>,
    /// The owed HTLCs that the payout lacks or has voided, because it has neither this node's proof nor a current copy of it.
    pub omitted_outgoing: Vec<SettledHtlc>,
    /// The signed settles of HTLCs that a stale peer's payout lacks, which that peer may never have received.
    pub undelivered_settles: Vec<SettledHtlc>,
    /// The incoming HTLCs that the payout contains, beyond what this node's own incoming proof has transferred.
    pub settles: Vec<SettledHtlc>,
    /// Of the adds that this node never received.
    pub upfront_fees: Vec<Msat>,
    /// The upfront fees of the own adds that the payout lacks, because this node missed the dispute window.
    pub unpaid_fee: Msat,
    /// The rest of the gain.
    pub surplus: Msat,
    /// Present if the ledger paid by the peer's stale evidence alone. See `RecoveryRecord::overpayments`.
    pub overpayment: Option<i128>,
}

/// Returns whether the peer's evidence has a proof or a release of this node that the disk lacks.
pub(crate) fn is_loss_proven_by_payout(link: &Link, answer: &PayoutAnswer) -> bool {
    let paid_header = answer.paid_proofs.as_ref().map(|proofs| &proofs[link.info().side.index()].header);
    answer.peer_state.received_sequence > link.channel().outgoing.sequence()
        || paid_header.is_some_and(|header| is_header_forgotten(link.channel(), header))
        || answer.peer_state.received_release_rank > link.channel().incoming.release.body.rank()
}

/// Returns whether the peer's evidence claims that this node has acknowledged a proof that the disk lacks. A claim beyond the
/// paid proof is false, because the peer would have submitted the acknowledged proof or a later one.
pub(crate) fn is_loss_claimed_by_payout(link: &Link, answer: &PayoutAnswer) -> bool {
    let paid_proof = answer.paid_proofs.as_ref().map(|proofs| &proofs[link.info().side.opposite().index()]);
    let sequence = answer.peer_state.recent_updates.acknowledged_sequence;
    sequence > link.channel().incoming.sequence() && paid_proof.is_none_or(|proof| sequence <= proof.header.sequence)
}

/// Returns whether the ledger has paid out without the evidence of this node, which has all data of the channel.
pub(crate) fn has_missed_dispute(link: &Link, is_stale: bool) -> bool {
    link.is_closed() && !link.has_submitted() && !link.info().was_rebuilt && !is_stale
}

/// Returns `PayoutPlan::voided_ids`. A release voids every HTLC of an older proof, and a watchtower submits it without this
/// node's newest proof, which still has the pending ones.
fn list_voided_ids(link: &Link, answer: &PayoutAnswer) -> Vec<HtlcId> {
    let Some(paid_proofs) = &answer.paid_proofs else { return Vec::new() };
    let (paid_proof, outgoing) = (&paid_proofs[link.info().side.index()], &link.channel().outgoing);
    let is_voided = |htlc: &&Htlc| {
        outgoing.release.body.sequence > paid_proof.header.sequence
            && paid_proof.paid_ids.binary_search(&htlc.id).is_err()
            && outgoing.proof.find_htlc(htlc.id) == Some(htlc)
            && !outgoing.release.body.contains(htlc.id)
            && !answer.peer_state.released_ids.contains(&htlc.id)
    };
    paid_proof.htlcs.iter().filter(is_voided).map(|htlc| htlc.id).collect()
}

/// `unmatched` is the sum of the peer's late settles for HTLCs of which this node has no record.
pub(crate) fn plan_payout(
    link: &Link,
    circuits: &CircuitMap,
    is_stale: bool,
    unmatched: i128,
    answer: &PayoutAnswer,
) -> PayoutPlan {
    let (channel, side, peer_state) = (link.channel(), link.info().side, &answer.peer_state);
    let ChannelStatus::Closed { payouts, .. } = link.info().record.status else { unreachable!("the link is closed") };
    let registrations: foldhash::HashMap<_, _> = answer
        .registrations
        .iter()
        .map(|registration| (registration.opening.compute_lock_hash(), registration))
        .collect();
    let find_owed = |htlc: &Htlc| {
        let registration =
            registrations.get(&htlc.lock.hash).filter(|registration| registration.tick < htlc.lock.deadline())?;
        Some(SettledHtlc::new(htlc, registration.opening))
    };
    let list_owed = |htlcs: &[Htlc], is_counted: &dyn Fn(HtlcId) -> bool| -> Vec<_> {
        htlcs.iter().filter(|htlc| is_counted(htlc.id)).filter_map(find_owed).collect()
    };
    let [paid_outgoing, paid_incoming] = [side, side.opposite()].map(|payer| {
        let proof = &answer.paid_proofs.as_ref()?[payer.index()];
        Some((proof, list_owed(&proof.htlcs, &|id| proof.paid_ids.binary_search(&id).is_ok())))
    });

    // Without paid proofs, an intact disk has the outgoing one, and a stale disk knows nothing.
    let own_proof = &channel.outgoing.proof;
    let (header, mut outgoing_htlcs, mut paid_outgoing) = match paid_outgoing {
        Some((proof, paid)) => (proof.header, proof.htlcs.clone(), paid),
        None if is_stale => (own_proof.header.body, Vec::new(), Vec::new()),
        None => {
            let is_unreleased =
                |id| !channel.outgoing.release.body.contains(id) && !peer_state.released_ids.contains(&id);
            (own_proof.header.body, own_proof.htlcs.clone(), list_owed(&own_proof.htlcs, &is_unreleased))
        }
    };
    let widen = |amount: Msat| i128::from(amount.0);
    let sent = widen(header.transferred) + paid_outgoing.iter().map(|settle| widen(settle.amount)).sum::<i128>();
    let known_proof = &channel.incoming.proof;
    let gain = widen(payouts[side.index()]) - link.info().record.compute_funding()[side.index()] + sent
        - widen(known_proof.header.body.transferred);

    let has_missed_dispute = has_missed_dispute(link, is_stale);
    let to_key = |id| HtlcKey { scid: link.scid(), id };
    let is_failed = |settle: &SettledHtlc| {
        channel.outgoing.release.body.contains(settle.id)
            && circuits
                .get_outgoing(to_key(settle.id))
                .is_some_and(|htlc| matches!(htlc.state, OutgoingState::Failed(_)))
    };
    // An intact closer that never received the release has treated the HTLC as paid.
    let is_released_htlc_paid =
        paid_incoming.iter().flat_map(|(_, paid)| paid).any(|settle| channel.incoming.release.body.contains(settle.id));
    // The registry can decide an HTLC whose add is unacknowledged. Only a delivered attempt lock can be opened.
    let is_settled_htlc_omitted = link.settle_log().list_settles().iter().any(|settle| {
        settle.id >= header.next_htlc_id && (answer.is_peer_stale || settle.opening.attempt_secret.is_some())
    });
    let withdrawn_amount = compute_clamped_amount(link, answer);
    let is_peer_stale = has_missed_dispute
        && (withdrawn_amount > 0 || (answer.is_peer_stale && is_released_htlc_paid)
            || is_settled_htlc_omitted
            || paid_outgoing.iter().any(is_failed)
            // A withdrawal acknowledges the proofs that have funded it.
            || header.sequence < channel.acknowledged_sequence().max(channel.splices.sequences[side.index()])
            // The proof of an abandoned fork can have any sequence.
            || paid_incoming.as_ref().is_some_and(|(proof, _)| {
                proof.header != known_proof.header.body && !is_successor(known_proof, &proof.header, &proof.htlcs)
            }));
    // What this node has signed away, and pays neither through the payout nor by repeating a settle.
    let (mut shortfall, mut undelivered_settles) = (0, Vec::new());
    if is_peer_stale {
        // A refund has no opening, which the peer needs to pay the next hop. A settle from storage format 1 has no amount.
        undelivered_settles = link.settle_log().list_settles();
        undelivered_settles.retain(|settle| {
            settle.id >= header.next_htlc_id && settle.amount > Msat::ZERO && link.has_unacknowledged_removal(settle.id)
        });
        paid_outgoing.retain(|settle| !is_failed(settle));
        let is_paid = |id| paid_outgoing.binary_search_by_key(&id, |settle| settle.id).is_ok();
        let mut repeated = link.settle_log().select_settles(&outgoing_htlcs);
        repeated.retain(|settle| !is_paid(settle.id));
        let owed = paid_outgoing.iter().filter(|settle| own_proof.find_htlc(settle.id).is_some());
        shortfall = widen(own_proof.header.body.transferred) + owed.map(|settle| widen(settle.amount)).sum::<i128>()
            - sent
            - repeated.iter().chain(&undelivered_settles).map(|settle| widen(settle.amount)).sum::<i128>();
        // The peer has received the settles that it has withdrawn, and a cheater would not refund a repeat.
        for settle in repeated.into_iter().chain(undelivered_settles.clone().into_iter().rev()) {
            if withdrawn_amount > shortfall.max(0) {
                shortfall += widen(settle.amount);
                outgoing_htlcs.retain(|htlc| htlc.id != settle.id);
                undelivered_settles.retain(|other| other.id != settle.id);
            }
        }
    }
    let voided_ids = if has_missed_dispute { list_voided_ids(link, answer) } else { Vec::new() };
    let omitted_outgoing = own_proof.htlcs.iter().filter(|htlc| {
        // Another payment can have registered the plain lock of an add that never arrived. Only an intact peer's evidence
        // shows that, because an acknowledgement can be lost on its way or in a restart.
        let may_be_delivered = htlc.lock.hash.kind() == LockKind::Attempt || is_peer_stale || answer.is_peer_stale;
        let is_omitted = has_missed_dispute
            && htlc.id >= header.next_htlc_id
            && (may_be_delivered || link.is_add_acknowledged(htlc.id))
            && !channel.outgoing.release.body.contains(htlc.id);
        is_omitted || voided_ids.binary_search(&htlc.id).is_ok()
    });

    // The peer's proof pays at least what this node's copy is owed, whether or not the peer lists those settles.
    let owed = list_owed(&known_proof.htlcs, &|id| !is_stale && !channel.incoming.release.body.contains(id));
    // The stale proof can contain HTLCs that have ended since. `known_proof` includes those that were settled.
    let (ended, paid): (Vec<SettledHtlc>, Vec<_>) =
        paid_incoming.into_iter().flat_map(|(_, paid)| paid).partition(|settle| {
            is_peer_stale
                && settle.id < known_proof.header.body.next_htlc_id
                && (known_proof.find_htlc(settle.id).is_none() || channel.incoming.release.body.contains(settle.id))
        });
    let max_overpayment = shortfall + unmatched + widen(ended.iter().map(|settle| settle.amount).sum());
    // An owed HTLC that the ledger has paid, or this node has booked, counts even if a stale proof omits other transfers.
    let owed_amount: Msat = owed.iter().map(|settle| settle.amount).sum();
    let (confirmed, unconfirmed): (Vec<_>, Vec<_>) = owed.into_iter().partition(|settle: &SettledHtlc| {
        paid.binary_search_by_key(&settle.id, |other| other.id).is_ok()
            || (is_peer_stale && circuits.get_incoming(to_key(settle.id)).is_some_and(IncomingHtlc::is_paid))
    });
    let confirmed_amount: Msat = confirmed.iter().map(|settle| settle.amount).sum();
    let listed = peer_state.recent_updates.settles.iter().copied();
    let claims = confirmed.into_iter().chain(unconfirmed).chain(paid).chain(listed);
    let funds = gain + shortfall + unmatched;
    let available_amount = Msat(funds.try_into().unwrap_or(0)).max(confirmed_amount);
    let (settles, mut surplus) = select_funded_settles(known_proof, claims, available_amount);
    let mut upfront_fees = Vec::new();
    for &(id, fee) in &peer_state.recent_updates.upfront_fees {
        if id >= known_proof.header.body.next_htlc_id && (Msat(1)..=surplus).contains(&fee) {
            surplus -= fee;
            upfront_fees.push(fee);
        }
    }
    let own_adds = channel.unacknowledged_updates().iter().flat_map(|update| &update.delta.adds);
    let unpaid_fees = own_adds.filter(|add| add.htlc.id >= header.next_htlc_id).map(|add| add.upfront_fee);
    let unpaid_fee: Msat = unpaid_fees.sum();
    let remaining_funds = funds - widen(confirmed_amount);
    let overpayment = is_peer_stale.then(|| remaining_funds.min(widen(surplus)).min(max_overpayment.max(0)));
    PayoutPlan {
        outgoing_htlcs,
        next_outgoing_id: header.next_htlc_id,
        is_own_proof_paid: answer.paid_proofs.is_some() && header == own_proof.header.body,
        paid_outgoing: paid_outgoing.iter().map(|settle| (settle.id, settle.opening)).collect(),
        undelivered_settles,
        settles,
        upfront_fees,
        // `overpayment` includes it.
        unpaid_fee: if has_missed_dispute && !is_peer_stale { unpaid_fee } else { Msat::ZERO },
        surplus: match overpayment {
            // A partial payment of an owed HTLC is no surplus.
            Some(_) if available_amount < owed_amount => Msat::ZERO,
            Some(overpayment) => surplus - Msat(overpayment.try_into().unwrap_or(0)),
            None if has_missed_dispute => surplus,
            None => surplus.saturating_add(unpaid_fee),
        },
        overpayment,
        omitted_outgoing: omitted_outgoing.filter_map(find_owed).collect(),
        voided_ids,
    }
}
