use sablewire_proto::{MAX_EXPIRY_TICKS, proof::CloseAgreement};

use super::*;

#[test]
fn payout_follows_the_evidence_of_both_sides() {
    let signer = Harness::new(1);
    let pending = signer.create_proof(A, 1, 10, &[create_htlc(0, 100, 10)]);
    let registered_late = signer.create_proof(A, 1, 10, &[create_htlc(0, 100, 1)]);
    let removed = signer.create_proof(A, 2, 10, &[]);
    let settled = signer.create_proof(A, 2, 110, &[]);
    let conflicting = signer.create_proof(A, 2, 0, &[]);
    let excessive = signer.create_proof(A, 2, u64::MAX, &[create_htlc(0, 100, 10)]);
    for (case_name, payer_proof, release, payee_proof, expected_transfer) in [
        ("registered HTLC", &pending, None, &pending, 110),
        ("registration at the expiry tick", &registered_late, None, &registered_late, 10),
        ("removal without a release", &removed, None, &pending, 110),
        ("claim after a release", &removed, Some((1, &[0][..])), &pending, 10),
        ("proof older than the release", &removed, Some((2, &[][..])), &pending, 10),
        ("transferred amount of a void proof", &conflicting, Some((2, &[][..])), &pending, 10),
        ("settle counts once", &settled, None, &pending, 110),
        ("settle overrides a release", &settled, Some((1, &[0][..])), &pending, 110),
        ("two proofs under one sequence", &conflicting, None, &settled, 110),
        ("clamped to the capacity", &excessive, None, &pending, DEPOSIT),
    ] {
        for order in [[A, B], [B, A]] {
            let mut harness = Harness::new(1);
            harness.execute_operation(B, create_registration(0..1, 10));
            let submissions =
                [harness.create_evidence(&[payer_proof], release), harness.create_evidence(&[payee_proof], None)];
            for side in order {
                assert_eq!(
                    harness.execute_operation(side, create_force_close(submissions[side].clone())),
                    Receipt::Applied
                );
            }
            harness.advance_ticks(WINDOW);
            assert_eq!(
                harness.get_payouts(),
                Some([DEPOSIT - expected_transfer, DEPOSIT + expected_transfer]),
                "{case_name}"
            );
        }
    }
}

#[test]
fn old_proof_with_a_resolved_lock_gains_nothing() {
    for (case_name, transferred, release) in [("settled", 900, None), ("failed", 0, Some((1, &[0][..])))] {
        let mut harness = Harness::new(1);
        let early = harness.create_proof(A, 1, 0, &[create_htlc(0, 900, 10)]);
        let latest =
            [harness.create_proof(A, 2, transferred, &[]), harness.create_proof(B, 5, DEPOSIT + transferred, &[])];
        harness.execute_operation(B, create_registration(0..1, 10));
        harness.execute_operation(B, create_force_close(harness.create_evidence(&[&early], None)));
        harness.execute_operation(A, create_force_close(harness.create_evidence(&latest.each_ref(), release)));
        harness.advance_ticks(WINDOW);
        assert_eq!(harness.get_payouts(), Some([2 * DEPOSIT, 0]), "{case_name}");
    }
}

#[test]
fn responder_settles_alone_and_free_of_charge() {
    for has_outdated_proof in [true, false] {
        let mut harness = Harness::new(1);
        let outdated = harness.create_proof(B, 1, 50, &[]);
        let latest = [harness.create_proof(A, 4, 700, &[]), harness.create_proof(B, 2, 100, &[])];
        let evidence = harness.create_evidence(has_outdated_proof.then_some(&outdated).as_slice(), None);
        harness.execute_operation(A, create_force_close(evidence));
        harness.advance_ticks(WINDOW - 2);
        harness.execute_operation(B, create_force_close(harness.create_evidence(&latest.each_ref(), None)));
        assert_eq!(harness.get_payouts(), None);
        harness.advance_ticks(1);
        assert_eq!(harness.get_payouts(), Some([400, 1600]));
        assert_eq!(harness.get_account(B).balance_msat, BALANCE + Msat(1600));
        assert_eq!(harness.get_account(A).fee_paid_msat, Msat(2000));
    }
}

#[test]
fn payout_waits_for_unresolved_htlcs_up_to_a_bound() {
    for (expiry, is_registered, tick_count, expected) in
        [(100, true, 16, [900, 1100]), (100, false, 78, [1000; 2]), (u64::MAX, false, MAX_EXPIRY_TICKS, [1000; 2])]
    {
        let mut harness = Harness::new(1);
        let evidence = harness.create_evidence(&[&harness.create_proof(A, 1, 0, &[create_htlc(0, 100, expiry)])], None);
        harness.execute_operation(A, create_force_close(evidence.clone()));
        harness.advance_ticks(WINDOW - 1);
        assert_rejected(harness.execute_operation(B, create_force_close(evidence)), "ended at tick 21");
        harness.execute_operation(B, create_registration(0..is_registered.into(), expiry));
        assert_eq!(harness.get_payouts(), None);
        harness.advance_ticks(tick_count);
        assert_eq!(harness.get_payouts(), Some(expected), "expiry {expiry}");
    }
}

#[test]
fn third_party_can_relay_a_response_but_not_start_a_close() {
    let mut harness = Harness::new(1);
    let [older, newer] = [1, 2].map(|sequence| {
        create_force_close(harness.create_evidence(&[&harness.create_proof(A, sequence, sequence * 100, &[])], None))
    });
    let delegated = harness.create_transaction(B, older.clone());
    assert_rejected(harness.execute_transaction(C, &delegated), "differs from author");
    harness.execute_operation(A, create_force_close(create_initial_evidence(SCID)));
    assert_eq!(harness.execute_transaction(C, &delegated), Receipt::Applied);
    harness.execute_operation(B, newer);
    harness.execute_operation(B, older);
    harness.advance_ticks(WINDOW);
    assert_eq!(harness.get_payouts(), Some([800, 1200]));
}

#[test]
fn invalid_evidence_is_rejected() {
    let mut harness = Harness::new(1);
    let mut proof = harness.create_proof(A, 1, 0, &[]);
    assert_rejected(
        harness.execute_operation(C, create_force_close(harness.create_evidence(&[&proof], None))),
        "not a party",
    );
    proof.header.body.transferred = Msat(1);
    assert_rejected(
        harness.execute_operation(B, create_force_close(harness.create_evidence(&[&proof], None))),
        "invalid evidence",
    );
}

#[test]
fn cooperative_close_needs_both_signatures_and_pays_once() {
    let mut harness = Harness::new(1);
    let create_close = |harness: &Harness, payouts: [u64; 2], signers: [usize; 2]| {
        let agreement = CloseAgreement { scid: SCID, payouts: payouts.map(Msat) };
        Operation::CooperativeClose {
            agreement,
            signatures: signers.map(|signer| harness.sign(signer, agreement).signature),
        }
    };
    assert_rejected(
        harness.execute_operation(A, create_close(&harness, [1500, 500], [A, A])),
        "invalid close signature",
    );
    assert_rejected(harness.execute_operation(A, create_close(&harness, [u64::MAX, 2001], [A, B])), "do not sum");
    assert_eq!(harness.execute_operation(A, create_close(&harness, [1500, 500], [A, B])), Receipt::Applied);
    assert_eq!(harness.execute_operation(B, create_close(&harness, [1500, 500], [A, B])), Receipt::Applied);
    assert_eq!(harness.execute_operation(B, create_force_close(create_initial_evidence(SCID))), Receipt::Applied);
    harness.advance_ticks(WINDOW);
    assert_eq!([A, B].map(|node| harness.get_account(node).balance_msat), [BALANCE + Msat(500); 2]);
    assert!(harness.service.state().build_graph_snapshot().channels.is_empty());
}
