//! Plans the answer to a `RefundRequest`. It changes no state.
//!
//! The peer gets at most what the same evidence would have gained it in the dispute window.

use sablewire_proto::{
    HtlcId, Msat, Side,
    ledger::{ChannelStatus, PaidProof, PayoutAnswer},
    proof::{Htlc, SettledHtlc},
    wire::RefundRequest,
};

use crate::channel::Link;

pub(crate) struct RefundPlan {
    /// It is 0 until the payout and the peer's repeated settles cover it.
    pub amount: Msat,
    /// The owed outgoing HTLCs that were added after the paid proof.
    pub omitted_outgoing: Vec<SettledHtlc>,
    /// The first outgoing HTLC that the payout cannot have paid.
    pub first_omitted_id: HtlcId,
}

/// `request.evidence` must be valid, and `answer` must cover the locks of its outgoing proof. Returns `None` if that
/// evidence precedes a withdrawal of the peer.
pub(crate) fn plan_refund(link: &Link, request: &RefundRequest, answer: &PayoutAnswer) -> Option<RefundPlan> {
    let paid_proofs = answer.paid_proofs.as_ref()?;
    let select_direction = |payer: Side| (&paid_proofs[payer.index()], &request.evidence[payer.index()]);
    let side = link.info().side;
    let [(paid_outgoing, outgoing), (paid_incoming, incoming)] = [side, side.opposite()].map(select_direction);

    let release = &incoming.release.body;
    let released_amount = sum_paid_htlcs(paid_incoming, |htlc| {
        release.contains(htlc.id) || release.sequence > paid_incoming.header.sequence
    });
    let removed_amount = sum_paid_htlcs(paid_outgoing, |htlc| outgoing.proof.find_htlc(htlc.id) != Some(htlc));
    let unpaid_amount =
        outgoing.proof.header.body.transferred.saturating_sub(paid_outgoing.header.transferred + removed_amount);

    let ChannelStatus::Closed { payouts, .. } = link.info().record.status else { return None };
    let payout = payouts[side.index()];
    let proven_amount =
        i128::from(unpaid_amount.0) + i128::from(released_amount.0) - compute_clamped_amount(link, answer);
    if proven_amount < 0 {
        return None;
    }
    let amount = request.amount.min(Msat(proven_amount.try_into().unwrap_or(u64::MAX)));

    let registrations: foldhash::HashMap<_, _> =
        answer.registrations.iter().map(|entry| (entry.opening.compute_lock_hash(), entry)).collect();
    let omitted = outgoing.proof.htlcs.iter().filter_map(|htlc| {
        let registration = registrations.get(&htlc.lock.hash).filter(|entry| entry.tick < htlc.lock.deadline())?;
        (htlc.id >= paid_outgoing.header.next_htlc_id && !outgoing.release.body.contains(htlc.id))
            .then(|| SettledHtlc::new(htlc, registration.opening))
    });
    Some(RefundPlan {
        // The true balance is not negative, so a refund never takes what this node has withdrawn.
        amount: if amount <= payout.saturating_add(answer.repeated_amount) { amount } else { Msat::ZERO },
        omitted_outgoing: omitted.collect(),
        first_omitted_id: paid_outgoing.header.next_htlc_id,
    })
}

/// Returns what the peer has withdrawn beyond its balance in the paid proofs. The ledger has taken that from this node's
/// payout, so it must not be paid again.
pub(super) fn compute_clamped_amount(link: &Link, answer: &PayoutAnswer) -> i128 {
    let Some(proofs) = &answer.paid_proofs else { return 0 };
    let (side, peer_side) = (link.info().side, link.info().side.opposite());
    let [sent, received] = [side, peer_side].map(|payer| {
        let proof = &proofs[payer.index()];
        i128::from(proof.header.transferred.0) + i128::from(sum_paid_htlcs(proof, |_| true).0)
    });
    (received - sent - link.info().record.compute_funding()[peer_side.index()]).max(0)
}

fn sum_paid_htlcs(proof: &PaidProof, is_counted: impl Fn(&Htlc) -> bool) -> Msat {
    let paid = proof.htlcs.iter().filter(|htlc| proof.paid_ids.binary_search(&htlc.id).is_ok());
    paid.filter(|htlc| is_counted(htlc)).map(|htlc| htlc.amount).sum()
}
