use sablewire_proto::InstanceId;

use super::*;

const NODE_ID: NodeId = NodeId([9; 32]);
const OWNER: ConnectionId = ConnectionId(10);
const OTHER: ConnectionId = ConnectionId(11);
const SESSION: SessionId = SessionId { incarnation: 1, index: 1 };

fn create_token(counter: u64) -> DiskToken {
    DiskToken::new(counter, 1, counter)
}

fn create_pair(newest_counter: u64) -> DiskTokenPair {
    DiskTokenPair { previous: create_token(newest_counter - 1), newest: create_token(newest_counter) }
}

/// Commits the due blocks, and returns the answers about the ownership.
fn send_request(service: &mut LedgerService, connection_id: ConnectionId, request: LedgerRequest) -> Vec<Ownership> {
    service.handle_request(connection_id, request);
    while let Some(block) = service.propose_grants() {
        service.apply_block(&block);
    }
    let events = std::iter::from_fn(|| service.poll_event()).filter(|(id, _)| *id == connection_id);
    events
        .filter_map(|(_, event)| if let LedgerEvent::Ownership(answer) = event { Some(answer) } else { None })
        .collect()
}

/// The disk is one whose witness proves the end of instance 1.
fn build_acquisition(instance_id: u64, disk_claim: DiskClaim, disk_tokens: DiskTokenPair) -> LedgerRequest {
    let (instance_id, predecessors) = (InstanceId(instance_id), vec![(InstanceId(1), true)]);
    let acquisition = Acquisition { instance_id, predecessors, disk_claim, disk_tokens, ..Acquisition::default() };
    LedgerRequest::AcquireNode(Box::new(acquisition))
}

/// Instance 1 is the owner, and has stored token 5 on a ledger that lacked the earlier ones.
fn create_service_with_token() -> LedgerService {
    let mut service = Harness::new(0).service;
    service.set_time(0);
    [OWNER, OTHER].into_iter().for_each(|id| service.open_connection(id, NODE_ID));
    send_request(&mut service, OWNER, build_acquisition(1, DiskClaim::Current, create_pair(5)));
    send_request(&mut service, OWNER, LedgerRequest::StoreDiskToken(create_pair(5)));
    assert_eq!(service.state().get_disk_token(&NODE_ID), create_token(5));
    service
}

#[test]
fn disk_with_the_stored_token_or_a_later_pair_is_current() {
    for (instance_id, counter) in [(1, 5), (1, 6), (1, 9), (2, 5), (2, 6), (2, 9)] {
        let request = build_acquisition(instance_id, DiskClaim::Current, create_pair(counter));
        let answers = send_request(&mut create_service_with_token(), OTHER, request);
        assert!(matches!(answers[..], [Ownership::Granted(_)]), "{instance_id}, {counter}: {answers:?}");
    }
}

#[test]
fn disk_without_the_stored_token_neither_resumes_nor_skips_the_lease() {
    let forked_pair = DiskTokenPair { newest: DiskToken { counter: 5, nonce: 0 }, ..create_pair(5) };
    for pair in [DiskTokenPair::default(), create_pair(4), forked_pair] {
        let acquire_node = |instance_id, claim| {
            let mut service = create_service_with_token();
            let answers = send_request(&mut service, OTHER, build_acquisition(instance_id, claim, pair));
            assert_eq!(service.poll_evicted_connection(), None);
            answers
        };
        assert_eq!(acquire_node(1, DiskClaim::Current), [Ownership::StaleProcess]);
        assert_eq!(acquire_node(2, DiskClaim::Current), [Ownership::Contested]);
        assert!(matches!(acquire_node(2, DiskClaim::Stale)[..], [Ownership::StaleDisk(_), Ownership::Granted(_)]));
    }
}

#[test]
fn member_without_the_stored_token_is_refused_while_its_pair_is_in_sync() {
    for claim in [DiskClaim::Current, DiskClaim::Takeover(SESSION)] {
        for counter in [4, 5] {
            let mut service = create_service_with_token();
            let standby = Some(Member { address: "standby:1".into(), api_address: None });
            let record = StandbyRecord {
                version: 1,
                incarnation: 1,
                standby,
                synced_session: Some(SESSION),
                ..Default::default()
            };
            send_request(&mut service, OWNER, LedgerRequest::Standby(Box::new(StandbyRequest::Update(record))));
            let answers = send_request(&mut service, OTHER, build_acquisition(2, claim, create_pair(counter)));
            let is_expected = matches!(
                (counter, &answers[..]),
                (4, [Ownership::StaleDisk(_), Ownership::Refused]) | (5, [Ownership::Granted(_)])
            );
            assert!(is_expected, "{claim:?}, {counter}: {answers:?}");
        }
    }
}

#[test]
fn only_the_owners_first_matching_pair_replaces_the_token() {
    let mut service = create_service_with_token();
    let forked_pair = DiskTokenPair { newest: DiskToken { counter: 6, nonce: 0 }, ..create_pair(6) };
    for (id, pair) in [(OTHER, forked_pair), (OWNER, create_pair(4)), (OWNER, create_pair(6)), (OWNER, forked_pair)] {
        send_request(&mut service, id, LedgerRequest::StoreDiskToken(pair));
    }
    assert_eq!(service.state().get_disk_token(&NODE_ID), create_token(5), "the block is not due");
    service.set_time(service.poll_timeout().unwrap());
    for _ in 0..2 {
        send_request(&mut service, OWNER, LedgerRequest::StoreDiskToken(forked_pair));
        assert_eq!((service.state().get_disk_token(&NODE_ID), service.poll_timeout()), (create_token(6), None));
    }
}

#[test]
fn only_the_process_with_the_grant_and_the_token_submits_claims_on_a_second_connection() {
    for (instance_id, counter, is_claim, expected_count) in
        [(1, 5, true, 1), (1, 6, true, 1), (1, 4, true, 0), (2, 5, true, 0), (1, 5, false, 0)]
    {
        let mut harness = Harness::new(1);
        let node_id = harness.keys[A].node_id();
        let operation =
            if is_claim { create_registration(0..1, 100) } else { create_announcement(&harness.keys[A], "new") };
        let transaction = Box::new(harness.create_transaction(A, operation));
        let service = &mut harness.service;
        service.set_time(0);
        [OWNER, OTHER].into_iter().for_each(|id| service.open_connection(id, node_id));
        send_request(service, OWNER, build_acquisition(1, DiskClaim::Current, create_pair(5)));
        send_request(service, OWNER, LedgerRequest::StoreDiskToken(create_pair(5)));
        let (instance_id, disk_tokens) = (InstanceId(instance_id), create_pair(counter));
        send_request(service, OTHER, LedgerRequest::SubmitAsOwner { instance_id, disk_tokens, transaction });
        assert_eq!(service.pending_transaction_count(), expected_count, "{instance_id:?}, token {counter}, {is_claim}");
    }
}
