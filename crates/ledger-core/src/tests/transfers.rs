use super::*;

fn create_late_settle(id: u64, amount: u64) -> LateSettle {
    LateSettle { scid: SCID, htlc: create_settled_htlc(id, amount) }
}

#[test]
fn invalid_transfers_and_late_settles_move_nothing() {
    let mut harness = Harness::new(1);
    let [own_id, payee] = [A, B].map(|node| harness.keys[node].node_id());
    for (author, operation, expected_text) in [
        (C, Operation::SettleLate(create_late_settle(0, 1)), "not a party"),
        (A, Operation::SettleLate(create_late_settle(0, 0)), "amount 0 msat is outside"),
        (A, Operation::SettleLate(create_late_settle(0, u64::MAX)), "outside the range"),
        (A, Operation::Transfer { payee: own_id, amount: Msat(1) }, "is the author"),
        (A, Operation::Transfer { payee, amount: Msat(u64::MAX) }, "outside the range"),
        (A, Operation::Transfer { payee, amount: BALANCE - Msat(999) }, "plus fee 1000 msat"),
    ] {
        assert_rejected(harness.execute_operation(author, operation), expected_text);
    }
    assert_eq!([A, B].map(|node| harness.get_account(node).balance_msat), [BALANCE; 2]);
}

#[test]
fn late_settle_applies_once_per_payer_and_id_and_reaches_the_payee_in_order() {
    let mut harness = Harness::new(1);
    let subscription = LedgerRequest::Subscribe { node_id: harness.keys[B].node_id(), late_settle_count: 0 };
    let settles = [5, 3, 4].map(|id| create_late_settle(id, 100));
    harness.execute_operation(A, Operation::SettleLate(settles[0]));
    harness.execute_operation(A, create_force_close(create_initial_evidence(SCID)));
    harness.advance_ticks(WINDOW);
    harness.send_request(B, subscription.clone());
    harness.drain_events();
    for index in [1, 1, 2] {
        harness.submit_operation(A, Operation::SettleLate(settles[index]));
    }
    harness.advance_ticks(1);
    let events = harness.drain_events();
    assert_eq!(events[0], LedgerEvent::LateSettles { first_index: 1, settles: settles[1..].to_vec() });
    assert_eq!(events[1..], [3, 4, 5].map(|nonce| LedgerEvent::Receipt { nonce, receipt: Receipt::Applied }));

    harness.restart_service();
    for (author, amount) in [(A, 2 * BALANCE.0), (B, 7)] {
        assert_eq!(
            harness.execute_operation(author, Operation::SettleLate(create_late_settle(5, amount))),
            Receipt::Applied
        );
    }
    assert_eq!([A, B].map(|node| harness.get_account(node).fee_paid_msat.0), [5000, 1000]);
    assert_eq!(harness.get_account(B).balance_msat.0, BALANCE.0 + DEPOSIT + 300 - 7 - 1000);
    assert_eq!(harness.service.state().transaction_counts().settle_late, 4);
    harness.send_request(B, subscription);
    assert_eq!(harness.drain_events()[2..], [LedgerEvent::LateSettles { first_index: 0, settles: settles.to_vec() }]);
}

#[test]
fn unfunded_late_settle_succeeds_once_the_balance_covers_its_amount() {
    let mut harness = Harness::new(1);
    let settle = harness.create_transaction(A, Operation::SettleLate(create_late_settle(0, BALANCE.0 + 1)));
    assert_rejected(harness.execute_transaction(A, &settle), "is below amount 1000000001 msat");
    harness.execute_operation(B, Operation::Transfer { payee: harness.keys[A].node_id(), amount: Msat(1) });
    assert_eq!(harness.execute_transaction(A, &settle), Receipt::Applied);
    harness.send_request(A, LedgerRequest::Heartbeat { sent_at: sablewire_proto::Timestamp(1), graph_version: 1 });
    let [LedgerEvent::Heartbeat(heartbeat)] = harness.drain_events()[..] else { panic!("expected a heartbeat") };
    assert_eq!((heartbeat.account.balance_msat, heartbeat.fee_debt), (Msat::ZERO, Msat(1000)));
}

#[test]
fn transfer_is_not_repeated_after_its_nonce_has_left_the_recent_ones() {
    let mut harness = Harness::new(0);
    let [author, payee] = [A, C].map(|node| harness.keys[node].node_id());
    let operation = Operation::Transfer { payee, amount: Msat(1) };
    let first = harness.create_transaction(A, operation.clone());
    let transfer_count = state::MAX_NONCE_COUNT as u64 + 1;
    let transactions = (1..=transfer_count).map(|nonce| Transaction { author, nonce, operation: operation.clone() });
    harness.service.apply_block(&Block { transactions: transactions.collect(), ..Block::default() });
    harness.restart_service();
    assert_eq!(harness.execute_transaction(A, &first), Receipt::Transferred { payee, amount: Msat(1) });
    assert_eq!(harness.get_account(C).balance_msat, Msat(transfer_count));
    assert_eq!(harness.get_account(A).balance_msat, BALANCE - Msat(1001 * transfer_count));
    assert_eq!(harness.service.state().transaction_counts().transfer, transfer_count);
}

#[test]
fn subscription_resumes_after_the_known_late_settles_in_pages() {
    let mut harness = Harness::new(1);
    (0..100).for_each(|id| harness.submit_operation(A, Operation::SettleLate(create_late_settle(id, 1))));
    harness.advance_ticks(1);
    harness.drain_events();
    for (late_settle_count, expected) in [(10, &[(10, 64), (74, 26)][..]), (100, &[]), (u64::MAX, &[])] {
        harness.send_request(B, LedgerRequest::Subscribe { node_id: harness.keys[B].node_id(), late_settle_count });
        let pages = harness.drain_events().into_iter().filter_map(|event| match event {
            LedgerEvent::LateSettles { first_index, settles } => Some((first_index, settles.len())),
            _ => None,
        });
        assert_eq!(Vec::from_iter(pages), expected);
    }
}

#[test]
fn carrier_pays_one_late_settle_and_only_while_the_payee_can_claim_it() {
    let mut harness = Harness::new(1);
    let create_operation = |harness: &Harness, id, signer, htlc: Htlc| Operation::SettleLateInChannel {
        settle: create_late_settle(id, 100),
        receipt: Box::new(harness.sign(signer, sablewire_proto::proof::CarrierReceipt { scid: SCID, htlc })),
        opening: create_opening(htlc.id.0),
    };
    let receipt = harness.execute_operation(A, create_operation(&harness, 1, B, create_htlc(10, 100, 999)));
    assert_eq!(receipt, Receipt::Registered(vec![Registration { opening: create_opening(10), tick: Tick(1) }]));
    let repeat = harness.execute_operation(A, create_operation(&harness, 1, B, create_htlc(12, 100, 999)));
    assert_eq!(repeat, Receipt::Registered(Vec::new()));
    assert_eq!(harness.execute_operation(A, Operation::SettleLate(create_late_settle(1, 100))), Receipt::Applied);
    for (signer, carrier, expected_text) in [
        (A, create_htlc(12, 100, 999), "invalid carrier receipt"),
        (B, create_htlc(12, 99, 999), "does not match"),
        (B, Htlc { lock: create_lock(14, 999), ..create_htlc(12, 100, 999) }, "does not match"),
        (B, create_htlc(10, 100, 999), "expired, registered or paid out"),
        (B, create_htlc(12, 100, 2), "expired, registered or paid out"),
    ] {
        assert_rejected(harness.execute_operation(A, create_operation(&harness, 2, signer, carrier)), expected_text);
    }
    assert_eq!(harness.get_account(B).balance_msat, BALANCE);
    assert!(harness.service.state().accounts().all(|account| account.net_late_settle_msat.is_none()));

    harness.execute_operation(A, create_force_close(create_initial_evidence(SCID)));
    harness.advance_ticks(WINDOW);
    assert_rejected(
        harness.execute_operation(A, create_operation(&harness, 2, B, create_htlc(12, 100, 999))),
        "paid out",
    );
    assert_eq!(harness.service.state().late_settles(harness.keys[B].node_id()), [create_late_settle(1, 100)]);
}

#[test]
fn resubmission_of_a_queued_transaction_gets_its_final_receipt() {
    let [author, payee] = [A, C].map(|node| Harness::new(0).keys[node].node_id());
    let amount = Msat(BALANCE.0 * 3 / 5);
    for (operation, expected) in [
        (Operation::Transfer { payee, amount }, Receipt::Transferred { payee, amount }),
        (create_open(payee, amount.0, 0), Receipt::ChannelOpened(SCID)),
    ] {
        let mut harness = Harness::new(0);
        let queued = harness.create_transaction(A, operation);
        harness.send_request(A, LedgerRequest::Submit(Box::new(queued.clone())));
        // Blocks without room for `queued` lower its author's balance, and restore it.
        for (payer, payee) in [(A, payee), (B, author)] {
            let transactions = vec![harness.create_transaction(payer, Operation::Transfer { payee, amount }).body];
            harness.service.apply_block(&Block { transactions, ..Block::default() });
            harness.send_request(A, LedgerRequest::Submit(Box::new(queued.clone())));
        }
        harness.advance_ticks(1);
        assert_eq!(harness.drain_events(), [LedgerEvent::Receipt { nonce: queued.body.nonce, receipt: expected }]);
    }
}
