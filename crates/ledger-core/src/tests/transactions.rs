use sablewire_proto::Timestamp;

use super::*;

fn create_policy_update(scid: Scid, fee_rate_ppm: u32) -> Operation {
    Operation::UpdatePolicy { scid, policy: ChannelPolicy { fee_rate_ppm, ..ChannelPolicy::default() } }
}

#[test]
fn invalid_transactions_are_rejected_without_a_fee() {
    let mut harness = Harness::new(1);
    let [own_id, peer] = [A, B].map(|node| harness.keys[node].node_id());
    for (operation, expected_text) in [
        (create_open(own_id, 10, 0), "both ends"),
        (create_open(peer, 0, 0), "capacity 0"),
        (create_open(peer, u64::MAX, 0), "outside the range"),
        (create_open(peer, 10, 11), "push 11"),
        (create_open(peer, BALANCE.0 - 1999, 0), "account balance"),
        (create_policy_update(Scid(7), 1), "channel 7 does not exist"),
        (create_announcement(&harness.keys[B], "b"), "differs from author"),
        (create_announcement(&harness.keys[A], &"a".repeat(65)), "alias length 65"),
        (create_registration(0..129, 100), "claim count 129"),
    ] {
        assert_rejected(harness.execute_operation(A, operation), expected_text);
    }
    assert_eq!(harness.get_account(A).balance_msat, BALANCE);
}

#[test]
fn only_a_response_with_its_authors_signature_can_be_relayed() {
    let mut harness = Harness::new(1);
    harness.execute_operation(B, create_force_close(create_initial_evidence(SCID)));
    let transfer =
        harness.create_transaction(A, Operation::Transfer { payee: harness.keys[C].node_id(), amount: Msat(1) });
    assert_rejected(harness.execute_transaction(C, &transfer), "differs from author");
    let response = harness.create_transaction(A, create_force_close(create_initial_evidence(SCID)));
    let forged_response = harness.sign(C, response.body.clone());
    assert_rejected(harness.execute_transaction(C, &forged_response), "invalid transaction signature");

    let request = LedgerRequest::Submit(Box::new(forged_response));
    let prepared = prepare_request(&harness, C, &request).unwrap();
    harness.service.handle_prepared_request(ConnectionId(C as u64), request, prepared);
    assert!(matches!(harness.drain_events()[..], [LedgerEvent::Receipt { receipt: Receipt::Rejected(_), .. }]));
    assert_eq!(harness.execute_transaction(C, &response), Receipt::Applied);
}

#[test]
fn session_alone_cannot_spend_a_balance() {
    let mut harness = Harness::new(1);
    let payee = harness.keys[B].node_id();
    let settle = LateSettle { scid: SCID, htlc: create_settled_htlc(1, 5) };
    let transfer = Operation::Transfer { payee, amount: Msat(5) };
    for operation in [transfer, create_open(payee, 1_000_000, 5), Operation::SettleLate(settle)] {
        let signed = harness.create_transaction(A, operation);
        let forged = harness.sign(C, signed.body.clone());
        assert_rejected(harness.execute_transaction(A, &forged), "invalid transaction signature");
        assert!(prepare_request(&harness, A, &LedgerRequest::Submit(Box::new(forged))).is_some());
        assert!(!matches!(harness.execute_transaction(A, &signed), Receipt::Rejected(_)));
    }
}

fn prepare_request(harness: &Harness, sender: usize, request: &LedgerRequest) -> Option<SignatureResult> {
    let task = harness.service.prepare_request(ConnectionId(sender as u64), request)?;
    Some(task.execute(request, &Keys::from_seed(&LEDGER_SEED)))
}

#[test]
fn only_a_close_that_passes_every_other_check_needs_a_verification() {
    let mut harness = Harness::new(1);
    let close = create_force_close(create_initial_evidence(SCID));
    for (author, submitter, operation, expected) in [
        (A, A, close.clone(), true),
        (A, C, close.clone(), false),
        (C, C, close, false),
        (A, A, create_registration(0..1, 9), false),
    ] {
        let request = LedgerRequest::Submit(Box::new(harness.create_transaction(author, operation)));
        assert_eq!(prepare_request(&harness, submitter, &request).is_some(), expected, "{request:?}");
    }
}

#[test]
fn statement_that_was_prepared_before_a_tick_is_signed_again() {
    let (mut harness, locks) = (Harness::new(0), vec![create_lock(0, 0), create_lock(1, 1)]);
    let request = LedgerRequest::QueryRegistry { request_id: 1, locks: locks.clone() };
    let prepared = prepare_request(&harness, A, &request).unwrap();
    harness.advance_ticks(1);
    harness.service.handle_prepared_request(ConnectionId(A as u64), request, prepared);
    let [LedgerEvent::Registry(RegistryAnswer { statement: Some(statement), .. })] = &harness.drain_events()[..] else {
        panic!("expected a statement")
    };
    assert_eq!(statement.body.locks, locks);
    assert!(statement.is_signed_by(&harness.network_id, &harness.keys[A], &harness.network_id));
}

#[test]
fn nothing_is_reported_before_its_block_is_applied() {
    let mut harness = Harness::new(1);
    harness.send_request(A, LedgerRequest::Subscribe { node_id: harness.keys[A].node_id(), late_settle_count: 0 });
    harness.submit_operation(A, create_open(harness.keys[C].node_id(), 1_000_000, 0));
    let block = harness.service.propose_block().unwrap();
    harness.send_request(A, LedgerRequest::Heartbeat { sent_at: Timestamp(5), graph_version: 1 });
    assert!(matches!(
        harness.drain_events()[..],
        [
            LedgerEvent::ChannelRules(_),
            LedgerEvent::Channels(_),
            LedgerEvent::Heartbeat(Heartbeat { tick: Tick(0), .. })
        ]
    ));
    harness.service.apply_block(&block);
    harness.send_request(A, LedgerRequest::Heartbeat { sent_at: Timestamp(6), graph_version: 1 });
    assert!(matches!(
        harness.drain_events()[..],
        [
            LedgerEvent::Channels(_),
            LedgerEvent::Receipt { receipt: Receipt::ChannelOpened(Scid(2)), .. },
            LedgerEvent::GraphUpdates { version: 2, .. },
            LedgerEvent::Heartbeat(Heartbeat { tick: Tick(1), requested_at: Some(Timestamp(6)), .. })
        ]
    ));
}

#[test]
fn replay_after_pruning_opens_no_channel_and_reverts_no_policy() {
    let mut harness = Harness::new(1);
    let open = harness.create_transaction(A, create_open(harness.keys[B].node_id(), 1_000_000, 0));
    let old_policy = harness.create_transaction(A, create_policy_update(SCID, 1));
    harness.execute_transaction(A, &open);
    harness.execute_transaction(A, &old_policy);
    harness.execute_operation(A, create_policy_update(SCID, 2));
    assert_eq!(harness.execute_transaction(A, &old_policy), Receipt::Applied);
    assert_eq!(harness.service.state().get_channel(SCID).unwrap().policies[A].unwrap().fee_rate_ppm, 2);

    let author = harness.keys[A].node_id();
    let transactions = (10..10 + state::MAX_GRAPH_UPDATE_COUNT as u32).map(|index| Transaction {
        author,
        nonce: index.into(),
        operation: create_policy_update(SCID, index),
    });
    harness.service.apply_block(&Block {
        clock: ClockAction::Advance,
        transactions: transactions.collect(),
        ..Block::default()
    });
    let expected: LedgerState = borsh::from_slice(&encode(harness.service.state())).unwrap();
    assert_eq!(expected.accounts[&author].recent_nonces.len(), state::MAX_NONCE_COUNT);
    assert_eq!([3, 4].map(|version| expected.list_graph_updates(version).is_some()), [false, true]);
    let inline_version = expected.graph_version - MAX_INLINE_UPDATE_COUNT;
    assert_eq!([1, 0].map(|count| expected.build_graph_event(inline_version - count).is_some()), [false, true]);

    assert_eq!(harness.execute_transaction(A, &open), Receipt::ChannelOpened(Scid(2)));
    assert_rejected(harness.execute_transaction(B, &old_policy), "differs from author");
    let state = harness.service.state();
    assert!(state.channels == expected.channels && state.accounts == expected.accounts);
}

#[test]
fn channel_party_with_an_empty_account_pays_fees_from_its_payout() {
    let mut harness = Harness::without_min_capacity();
    assert_rejected(harness.execute_operation(D, create_announcement(&harness.keys[D], "d")), "credit limit of 0");
    harness.execute_operation(A, create_open(harness.keys[C].node_id(), 100_000, 50_000));
    for operation in [
        create_announcement(&harness.keys[C], "c"),
        create_announcement(&harness.keys[C], "c"),
        create_policy_update(SCID, 1),
        create_registration(0..2, 100),
        create_force_close(create_initial_evidence(SCID)),
    ] {
        assert!(!matches!(harness.execute_operation(C, operation), Receipt::Rejected(_)));
    }
    assert_eq!(harness.get_account(C).fee_debt_msat, Msat(4200));
    harness.advance_ticks(WINDOW);
    let account = harness.get_account(C);
    assert_eq!([account.balance_msat, account.fee_paid_msat, account.fee_debt_msat], [45_800, 4200, 0].map(Msat));
}

#[test]
fn opener_prepays_only_the_first_policy_of_the_peer() {
    let mut harness = Harness::without_min_capacity();
    harness.execute_operation(A, create_open(harness.keys[B].node_id(), 1, 0));
    for (author, fee_rate_ppm, expected_fees) in [(B, 1, [2000, 0]), (B, 2, [2000, 1000]), (A, 1, [3000, 1000])] {
        assert_eq!(harness.execute_operation(author, create_policy_update(SCID, fee_rate_ppm)), Receipt::Applied);
        assert_eq!([A, B].map(|node| harness.get_account(node).fee_paid_msat.0), expected_fees);
    }
}

#[test]
fn node_is_funded_while_it_has_a_balance_or_an_unclosed_channel() {
    let mut harness = Harness::without_min_capacity();
    let list_funded =
        |harness: &Harness| [B, C, D].map(|node| harness.service.state().is_funded(&harness.keys[node].node_id()));
    harness.execute_operation(A, create_open(harness.keys[C].node_id(), 1, 0));
    harness.execute_operation(A, create_force_close(create_initial_evidence(SCID)));
    assert_eq!(list_funded(&harness), [true, true, false]);
    harness.advance_ticks(WINDOW);
    assert_eq!(list_funded(&harness), [true, false, false]);
}

#[test]
fn debt_is_bounded_by_channel_capacity_but_never_blocks_a_close() {
    let mut harness = Harness::without_min_capacity();
    harness.execute_operation(A, create_open(harness.keys[C].node_id(), 1000, 0));
    assert_eq!(harness.execute_operation(C, create_policy_update(SCID, 1)), Receipt::Applied);
    assert_eq!(harness.execute_operation(C, create_policy_update(SCID, 2)), Receipt::Applied);
    assert_rejected(harness.execute_operation(C, create_policy_update(SCID, 3)), "credit limit of 1000");
    assert_eq!(harness.execute_operation(C, create_force_close(create_initial_evidence(SCID))), Receipt::Applied);
}

#[test]
fn statement_names_exactly_the_locks_that_expired_unregistered() {
    let mut harness = Harness::without_min_capacity();
    let registration = Registration { opening: create_opening(0), tick: Tick(1) };
    assert_eq!(harness.execute_operation(A, create_registration(0..1, 2)), Receipt::Registered(vec![registration]));
    assert_eq!(harness.execute_operation(B, create_registration(0..2, 2)), Receipt::Registered(vec![registration]));
    assert_eq!([A, B].map(|node| harness.get_account(node).fee_paid_msat), [Msat(1100), Msat::ZERO]);

    let locks = vec![create_lock(0, 1), create_lock(0, 2), create_lock(1, 2), create_lock(1, 3)];
    harness.send_request(C, LedgerRequest::QueryRegistry { request_id: 9, locks: locks.clone() });
    let Some(LedgerEvent::Registry(answer)) = harness.drain_events().pop() else {
        panic!("expected a registry answer")
    };
    let statement = answer.statement.unwrap();
    assert_eq!(statement.body.locks, [locks[0], locks[2]]);
    assert!(statement.is_signed_by(&harness.network_id, &harness.keys[C], &harness.network_id));
    assert_eq!((answer.request_id, answer.tick, answer.registrations[0]), (9, Tick(2), registration));
}

#[test]
fn registry_answer_shows_a_queued_transaction_of_an_earlier_connection() {
    let mut harness = Harness::without_min_capacity();
    let new_connection = ConnectionId(100);
    harness.service.open_connection(new_connection, harness.keys[A].node_id());
    let has_foreign_submission = |harness: &mut Harness, connection_id| {
        harness.service.handle_request(connection_id, LedgerRequest::QueryRegistry { request_id: 0, locks: vec![] });
        let Some(LedgerEvent::Registry(answer)) = harness.drain_events().pop() else {
            panic!("expected a registry answer")
        };
        answer.has_foreign_submission
    };
    harness.submit_operation(A, Operation::Transfer { payee: harness.keys[B].node_id(), amount: Msat(1) });
    assert!(!has_foreign_submission(&mut harness, new_connection));
    harness.submit_operation(A, create_registration(0..1, 9));
    let connections = [new_connection, ConnectionId(A as u64), ConnectionId(B as u64)];
    assert_eq!(connections.map(|id| has_foreign_submission(&mut harness, id)), [true, false, false]);
    harness.advance_ticks(1);
    assert!(!has_foreign_submission(&mut harness, new_connection));
}
