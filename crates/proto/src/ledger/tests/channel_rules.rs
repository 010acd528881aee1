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
