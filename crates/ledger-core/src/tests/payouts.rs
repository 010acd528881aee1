//! What a payout stores, and what that costs.

use sablewire_proto::{LockHash, proof::CloseAgreement};

use super::*;

fn query_payout(harness: &mut Harness, node: usize, lock_hashes: Vec<LockHash>) -> Option<PayoutAnswer> {
    harness.send_request(node, LedgerRequest::QueryPayout { scid: SCID, lock_hashes });
    let LedgerEvent::Payout(answer) = harness.drain_events().pop()? else { panic!("expected a payout") };
    Some(*answer)
}

fn create_close_with_settles(evidence: ChannelEvidence, settle_count: usize) -> Operation {
    let settles = vec![create_settled_htlc(1, 1); settle_count];
    let recent_updates = RecentUpdates { settles, ..RecentUpdates::default() };
    Operation::ForceClose {
        scid: SCID,
        reason: CloseReason::OperatorRequest,
        evidence: Box::new(evidence),
        recent_updates,
        circuit_tags: Vec::new(),
        is_stale: false,
    }
}

#[test]
fn paid_proof_is_chosen_by_value_then_sequence_then_submitter() {
    let signer = Harness::new(1);
    let [paid, released, unregistered] = [0, 1, 2].map(|id| create_htlc(id, 100, 10));
    let payee_proof = signer.create_proof(A, 2, 0, &[paid, released, unregistered]);
    for (case_name, payer_proof, expected_submitter, expected_ids) in [
        ("greater value", signer.create_proof(A, 1, 101, &[]), A, vec![]),
        ("smaller value", signer.create_proof(A, 3, 99, &[]), B, vec![paid.id]),
        ("higher sequence", signer.create_proof(A, 3, 100, &[]), A, vec![]),
        ("lower sequence", signer.create_proof(A, 1, 100, &[]), B, vec![paid.id]),
        ("equal sequence", signer.create_proof(A, 2, 100, &[]), B, vec![paid.id]),
    ] {
        let mut harness = Harness::new(1);
        harness.execute_operation(B, create_registration(0..2, 10));
        harness.execute_operation(A, create_close_with_settles(harness.create_evidence(&[&payer_proof], None), 1));
        harness.execute_operation(B, create_force_close(harness.create_evidence(&[&payee_proof], Some((2, &[1])))));
        assert_eq!(query_payout(&mut harness, B, Vec::new()), None);
        harness.advance_ticks(WINDOW);
        harness.restart_service();
        assert_eq!(query_payout(&mut harness, C, Vec::new()), None);

        let answer = query_payout(&mut harness, B, vec![released.lock.hash, unregistered.lock.hash]).unwrap();
        assert_eq!(answer.registrations.len(), 1 + expected_ids.len(), "{case_name}");
        assert_eq!(answer.peer_state.recent_updates.settles, [create_settled_htlc(1, 1)]);
        let proof = [&payer_proof, &payee_proof][expected_submitter];
        let expected = PaidProof { header: proof.header.body, htlcs: proof.htlcs.clone(), paid_ids: expected_ids };
        assert_eq!(answer.paid_proofs.unwrap()[A], expected, "{case_name}");
    }
}

#[test]
fn each_side_pays_for_the_stored_bytes_that_it_signed() {
    // A settle has 73 bytes, an HTLC 56 and a released id 8. Beyond 40,960 bytes, 72 bytes cost 100 msat.
    for (case_name, settle_count, htlc_count, released_count, expected_fees) in [
        ("a full list and full slots", 512, 483, 483, [0, 0]),
        ("a long list", 2000, 0, 0, [0, 145_889]),
        ("released HTLCs of the peer", 512, 1000, 1000, [32_000, 0]),
        ("released ids that the peer never offered", 512, 0, 1348, [0, 10_000]),
    ] {
        let mut harness = Harness::new(1);
        let htlcs: Vec<_> = (0..htlc_count).map(|id| create_htlc(id, 1, 10)).collect();
        let mut proofs = [harness.create_proof(A, 1, 0, &htlcs), harness.create_proof(B, 1, 0, &[])];
        proofs[A].header = harness.sign(A, ProofHeader { next_htlc_id: HtlcId(htlc_count), ..proofs[A].header.body });
        let evidence = harness.create_evidence(&proofs.each_ref(), Some((1, &Vec::from_iter(0..released_count))));
        assert_eq!(harness.execute_operation(B, create_close_with_settles(evidence, settle_count)), Receipt::Applied);
        harness.advance_ticks(WINDOW);
        let fees = [A, B].map(|node| harness.get_account(node).fee_paid_msat.0);
        assert_eq!([fees[A], fees[B] - 2000], expected_fees, "{case_name}");
    }
}

#[test]
fn storage_fee_refuses_no_response_and_is_due_after_a_cooperative_close_too() {
    let mut harness = Harness::new(0);
    harness.execute_operation(A, create_open(harness.keys[B].node_id(), 1_000_000, 0));
    harness
        .execute_operation(B, Operation::Transfer { payee: harness.keys[A].node_id(), amount: BALANCE - Msat(1000) });
    harness.execute_operation(A, create_force_close(create_initial_evidence(SCID)));
    let evidence = harness.create_evidence(&[&harness.create_proof(B, 1, 0, &[])], None);
    assert_eq!(harness.execute_operation(B, create_close_with_settles(evidence, 2000)), Receipt::Applied);
    let agreement = CloseAgreement { scid: SCID, payouts: [Msat(900_000), Msat(100_000)] };
    let signatures = [A, B].map(|signer| harness.sign(signer, agreement).signature);
    harness.execute_operation(A, Operation::CooperativeClose { agreement, signatures });
    assert_eq!(harness.get_account(B).fee_debt_msat, Msat(45_889));
}

/// A known issue: a peer that is away may need the list, and cannot be charged for it.
#[test]
#[should_panic(expected = "bytes for an unpaid storage fee")]
fn side_without_funds_stores_only_its_allowance() {
    let mut harness = Harness::new(0);
    harness.execute_operation(A, create_open(harness.keys[B].node_id(), 1_000_000, 0));
    harness
        .execute_operation(B, Operation::Transfer { payee: harness.keys[A].node_id(), amount: BALANCE - Msat(1000) });
    let initial_bytes = encode(harness.service.state()).len();
    let evidence = harness.create_evidence(&[&harness.create_proof(B, 1, 0, &[])], None);
    harness.execute_operation(B, create_close_with_settles(evidence, sablewire_proto::MAX_PROOF_HTLC_COUNT));
    harness.advance_ticks(WINDOW);
    let added_bytes = encode(harness.service.state()).len() - initial_bytes;
    let is_paid = harness.get_account(B).fee_debt_msat == Msat::ZERO;
    assert!(
        is_paid || added_bytes <= 80 * 1024,
        "the state has grown by {added_bytes} bytes for an unpaid storage fee"
    );
}
