//! Plans the answer to a `RefundRequest`. It changes no state.
//!
//! The peer gets at most what the same evidence would have gained it in the dispute window.

use sablewire_proto::{
    HtlcId, Msat, Side,
    ledger::{PaidProof, PayoutAnswer},
    proof::{Htlc, SettledHtlc},
    wire::RefundRequest,
};

use crate::channel::Link;

pub(crate) struct RefundPlan {
    pub amount: Msat,
    /// The owed outgoing HTLCs that were added after the paid proof.
    pub omitted_outgoing: Vec<SettledHtlc>,
    /// The first outgoing HTLC that the payout cannot have paid.
    pub first_omitted_id: HtlcId,
}

/// `request.evidence` must be valid, and `answer` must cover the locks of its outgoing proof.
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

    let registrations: foldhash::HashMap<_, _> =
        answer.registrations.iter().map(|entry| (entry.opening.compute_lock_hash(), entry)).collect();
    let omitted = outgoing.proof.htlcs.iter().filter_map(|htlc| {
        let registration = registrations.get(&htlc.lock.hash).filter(|entry| entry.tick < htlc.lock.deadline())?;
        (htlc.id >= paid_outgoing.header.next_htlc_id && !outgoing.release.body.contains(htlc.id))
            .then(|| SettledHtlc::new(htlc, registration.opening))
    });
    Some(RefundPlan {
        amount: request.amount.min(unpaid_amount + released_amount),
        omitted_outgoing: omitted.collect(),
        first_omitted_id: paid_outgoing.header.next_htlc_id,
    })
}

fn sum_paid_htlcs(proof: &PaidProof, is_counted: impl Fn(&Htlc) -> bool) -> Msat {
    let paid = proof.htlcs.iter().filter(|htlc| proof.paid_ids.binary_search(&htlc.id).is_ok());
    paid.filter(|htlc| is_counted(htlc)).map(|htlc| htlc.amount).sum()
}
