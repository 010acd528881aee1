use super::*;

#[test]
fn open_must_satisfy_the_rules_of_the_peer() {
    let mut harness = Harness::new(1);
    let [opener, peer, other] = [A, B, C].map(|node| harness.keys[node].node_id());
    assert_rejected(
        harness.execute_operation(A, create_open(peer, 999_999, 0)),
        "capacity 999999 msat is below min_capacity_msat 1000000",
    );

    let mut rules =
        ChannelRules { min_capacity_msat: Msat(10), max_channels_per_peer: 1, allowed_peers: Some(vec![other]) };
    harness.execute_operation(B, Operation::SetChannelRules(rules.clone()));
    assert_rejected(harness.execute_operation(A, create_open(peer, 10, 0)), "is not in allowed_peers");
    rules.allowed_peers = Some(vec![other, opener]);
    harness.execute_operation(B, Operation::SetChannelRules(rules.clone()));
    harness.restart_service();
    harness.send_request(B, LedgerRequest::Subscribe { node_id: peer, late_settle_count: 0 });
    assert_eq!(harness.drain_events()[0], LedgerEvent::ChannelRules(rules));

    // Neither the genesis channel nor one that B has opened counts.
    assert_eq!(harness.execute_operation(B, create_open(opener, 1_000_000, 0)), Receipt::ChannelOpened(Scid(2)));
    assert_eq!(harness.execute_operation(A, create_open(peer, 10, 0)), Receipt::ChannelOpened(Scid(3)));
    harness.execute_operation(A, create_force_close(create_initial_evidence(Scid(3))));
    assert_rejected(harness.execute_operation(A, create_open(peer, 10, 0)), "max_channels_per_peer is 1");
    harness.advance_ticks(WINDOW);
    assert_eq!(harness.execute_operation(A, create_open(peer, 10, 0)), Receipt::ChannelOpened(Scid(4)));
}

#[test]
fn only_changed_rules_cost_a_fee() {
    let mut harness = Harness::new(0);
    let create_rules = |peer_count: Option<usize>| {
        let allowed_peers = peer_count.map(|count| vec![NodeId([1; 32]); count]);
        Operation::SetChannelRules(ChannelRules { allowed_peers, ..ChannelRules::default() })
    };
    for (peer_count, expected_fee) in [(None, 0), (Some(1024), 1000), (Some(1024), 1000), (None, 2000)] {
        assert_eq!(harness.execute_operation(A, create_rules(peer_count)), Receipt::Applied);
        assert_eq!(harness.get_account(A).fee_paid_msat, Msat(expected_fee));
    }
    assert_rejected(harness.execute_operation(A, create_rules(Some(1025))), "allowed_peers has 1025 entries");
    assert_rejected(harness.execute_operation(C, create_rules(Some(0))), "credit limit of 0");
    assert_eq!(harness.execute_operation(C, create_rules(None)), Receipt::Applied);
    assert_eq!(harness.service.state().accounts().len(), 2);
}

#[test]
fn push_to_an_unknown_peer_needs_the_override() {
    let keys = &Harness::new(0).keys[C];
    let (peer, capacity, policy) = (keys.node_id(), Msat(1_000_000), ChannelPolicy::default());
    let create_checked_open =
        |push| Operation::OpenChannel { peer, capacity, push: Msat(push), policy, allows_unknown_peer: false };
    for (author, operation) in [
        (A, create_checked_open(0)),
        (A, create_open(peer, capacity.0, 1)),
        (A, Operation::Transfer { payee: peer, amount: Msat(1) }),
        (C, create_announcement(keys, "c")),
    ] {
        let mut harness = Harness::new(0);
        assert_rejected(harness.execute_operation(A, create_checked_open(1)), "allow_unknown_peer");
        if author == C {
            // The announcement spends the whole balance.
            harness.execute_operation(A, Operation::Transfer { payee: peer, amount: Msat(1000) });
        }
        harness.execute_operation(author, operation);
        assert!(matches!(harness.execute_operation(A, create_checked_open(1)), Receipt::ChannelOpened(_)));
    }
}

fn grant_nodes(harness: &mut Harness, node_ids: impl IntoIterator<Item = NodeId>) {
    let instance_id = sablewire_proto::InstanceId::default();
    let grants =
        node_ids.into_iter().map(|node_id| NodeGrant { node_id, instance_id, incarnation: 1, base_incarnation: 1 });
    harness.service.apply_block(&Block { grants: grants.map(Signed::without_signature).collect(), ..Block::default() });
}

fn list_identities(count: usize) -> impl Iterator<Item = NodeId> {
    (0..count).map(|index| NodeId(blake3::hash(&index.to_le_bytes()).into()))
}

fn create_allowlist(peer_count: usize) -> Operation {
    let allowed_peers = Some(list_identities(peer_count).collect());
    Operation::SetChannelRules(ChannelRules { allowed_peers, ..ChannelRules::default() })
}

#[test]
fn rules_of_a_node_that_cannot_pay_for_them_are_enforced() {
    for balance in [Msat::ZERO, Msat(999)] {
        let mut harness = Harness::new(0);
        let peer = harness.keys[C].node_id();
        harness.execute_operation(A, Operation::Transfer { payee: peer, amount: balance });
        grant_nodes(&mut harness, [peer]);
        let accounts = Vec::from_iter(harness.service.state().accounts());
        harness.submit_operation(C, create_allowlist(MAX_ALLOWED_PEER_COUNT));
        for _ in 0..2 {
            assert_rejected(harness.execute_operation(A, create_open(peer, 1_000_000, 0)), "is not in allowed_peers");
            harness.restart_service();
        }
        assert_eq!(Vec::from_iter(harness.service.state().accounts()), accounts);

        grant_nodes(&mut harness, list_identities(grants::MAX_RECENT_IDENTITY_COUNT));
        assert_eq!(harness.service.state().channel_rules.contains_key(&peer), balance > Msat::ZERO);
    }
}

fn fill_long_allowlists() -> Harness {
    let mut harness = Harness::new(0);
    let node_id = harness.keys[C].node_id();
    grant_nodes(&mut harness, list_identities(256).chain([node_id]));
    let transactions =
        list_identities(256).map(|author| Transaction { author, nonce: 0, operation: create_allowlist(17) });
    harness.service.apply_block(&Block { transactions: transactions.collect(), ..Block::default() });
    harness
}

#[test]
fn free_rules_with_long_allowlists_are_limited() {
    let mut harness = fill_long_allowlists();
    assert_rejected(harness.execute_operation(C, create_allowlist(17)), "allowed_peers has 17 entries");
    assert_eq!(harness.execute_operation(C, create_allowlist(16)), Receipt::Applied);
}

#[test]
fn earlier_block_is_replayed_without_free_rules() {
    let mut harness = Harness::new(0);
    let transaction = harness.create_transaction(C, create_allowlist(1)).body;
    grant_nodes(&mut harness, [transaction.author]);
    harness.service.apply_block(&Block {
        rule_set: RuleSet::Format2,
        transactions: vec![transaction],
        ..Block::default()
    });
    assert!(harness.service.state().channel_rules.is_empty());
}

#[test]
fn newer_rules_replace_the_queued_ones() {
    let mut harness = Harness::new(0);
    let node_id = harness.keys[C].node_id();
    grant_nodes(&mut harness, [node_id]);
    for author in [A, C] {
        harness.submit_operation(author, create_allowlist(1));
        harness.submit_operation(author, Operation::SetChannelRules(ChannelRules::default()));
        assert_eq!(harness.service.pending_transaction_count(), 1);
        harness.advance_ticks(1);
        assert!(harness.service.state().channel_rules.is_empty());
    }
}

#[test]
fn grant_drops_the_queued_settings_of_earlier_processes() {
    let mut harness = Harness::new(0);
    let [node_id, payee] = [A, B].map(|node| harness.keys[node].node_id());
    harness.submit_operation(A, create_allowlist(1));
    harness.submit_operation(A, create_announcement(&harness.keys[A], "old"));
    harness.submit_operation(A, Operation::Transfer { payee, amount: Msat(1) });
    harness.submit_operation(B, create_allowlist(1));
    grant_nodes(&mut harness, [node_id]);
    harness.advance_ticks(1);
    let expected = TransactionCounts { transfer: 1, set_channel_rules: 1, ..TransactionCounts::default() };
    assert_eq!(harness.service.state().transaction_counts(), expected);
    assert_eq!(harness.service.pending_transaction_count(), 0);
}

#[test]
fn displaced_rules_allow_no_open_until_their_node_sets_them_again() {
    for (is_granted_again, is_funded) in [(false, false), (true, false), (false, true)] {
        let mut harness = Harness::new(0);
        let [peer, unknown_peer] = [C, D].map(|node| harness.keys[node].node_id());
        harness.send_request(C, LedgerRequest::AcquireNode(Box::default()));
        grant_nodes(&mut harness, [peer]);
        harness.execute_operation(C, create_allowlist(1));
        grant_nodes(&mut harness, list_identities(grants::MAX_RECENT_IDENTITY_COUNT));
        let evicted_id = harness.service.poll_evicted_connection();
        harness.restart_service();
        grant_nodes(&mut harness, is_granted_again.then_some(peer));
        if is_funded {
            harness.execute_operation(A, Operation::Transfer { payee: peer, amount: Msat(1) });
        }
        assert_rejected(harness.execute_operation(A, create_open(peer, 1_000_000, 0)), "is not in allowed_peers");
        assert_eq!(evicted_id, Some(ConnectionId(C as u64)));

        grant_nodes(&mut harness, [peer]);
        harness.execute_operation(C, Operation::SetChannelRules(ChannelRules::default()));
        for peer in [peer, unknown_peer] {
            assert!(matches!(harness.execute_operation(A, create_open(peer, 1_000_000, 0)), Receipt::ChannelOpened(_)));
        }
    }
}

#[test]
#[should_panic(expected = "K118:")]
fn rejected_allowlist_does_not_leave_every_peer_allowed() {
    let mut harness = fill_long_allowlists();
    harness.execute_operation(C, create_allowlist(17));
    let rules = harness.service.state().get_channel_rules(&harness.keys[C].node_id());
    assert!(rules.allowed_peers.is_some(), "K118: the default rules apply");
}
