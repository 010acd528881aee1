//! The valuation of a force-closed channel.

use sablewire_proto::{
    Msat, Side,
    ledger::PaidProof,
    proof::{ChannelEvidence, HashLock, Htlc},
};

/// Returns the HTLCs of `submission`'s proof for the direction of `payer` that the payee has not waived.
pub(crate) fn find_claimable_htlcs<'a>(
    submissions: &'a [ChannelEvidence; 2],
    submission: &'a ChannelEvidence,
    payer: Side,
) -> impl Iterator<Item = &'a Htlc> {
    let proof = &submission[payer.index()].proof;
    let releases = submissions.each_ref().map(|evidence| &evidence[payer.index()].release.body);
    let payee_proof = &submissions[payer.opposite().index()][payer.index()].proof;
    proof.htlcs.iter().filter(move |htlc| {
        // A payer with a stale disk can sign a final proof with an HTLC that the payee's own proof shows to be removed.
        let is_pending =
            htlc.id >= payee_proof.header.body.next_htlc_id || payee_proof.find_htlc(htlc.id) == Some(htlc);
        let is_unreleased =
            releases.iter().all(|release| release.sequence <= proof.header.body.sequence && !release.contains(htlc.id));
        is_pending && is_unreleased
    })
}

/// Returns the value that `payer` owes and the proof that has it. Among proofs of equal value, the one with the higher
/// sequence is chosen, and then the payee's copy.
pub(crate) fn select_paid_proof(
    submissions: &[ChannelEvidence; 2],
    payer: Side,
    is_registered_in_time: impl Fn(&HashLock) -> bool,
) -> (i128, PaidProof) {
    let [payer_copy, payee_copy] = [payer, payer.opposite()].map(|submitter| {
        let submission = &submissions[submitter.index()];
        let proof = &submission[payer.index()].proof;
        let (mut value, mut paid_ids) = (i128::from(proof.header.body.transferred.0), Vec::new());
        for htlc in
            find_claimable_htlcs(submissions, submission, payer).filter(|htlc| is_registered_in_time(&htlc.lock))
        {
            value += i128::from(htlc.amount.0);
            paid_ids.push(htlc.id);
        }
        ((value, proof.header.body.sequence), proof, paid_ids)
    });
    let ((value, _), proof, paid_ids) = if payer_copy.0 > payee_copy.0 { payer_copy } else { payee_copy };
    (value, PaidProof { header: proof.header.body, htlcs: proof.htlcs.clone(), paid_ids })
}

/// Splits a channel's capacity according to the evidence that each side submitted. `funding` is each side's deposits less
/// its withdrawals.
///
/// Each proof is valued separately, and a payee is owed the greater value. A proof can therefore only raise what its
/// signer pays, and a release can only lower what its signer receives.
pub fn compute_payouts(
    funding: [i128; 2],
    submissions: &[ChannelEvidence; 2],
    is_registered_in_time: impl Fn(&HashLock) -> bool,
) -> [Msat; 2] {
    let [owed_by_first, owed_by_second] =
        Side::BOTH.map(|payer| select_paid_proof(submissions, payer, &is_registered_in_time).0);
    let capacity = Msat((funding[0] + funding[1]) as u64);
    let first_balance = funding[0] - owed_by_first + owed_by_second;
    let first_payout = Msat(first_balance.clamp(0, capacity.0.into()) as u64);
    [first_payout, capacity - first_payout]
}
